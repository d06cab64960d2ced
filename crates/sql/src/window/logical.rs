//! Replaces the marked windows of one `SELECT` by a `TreeWindow`, once DataFusion has settled their types.
//!
//! Their expressions go into a projection below it. So they are computed side by side, and the window holds
//! `body->>'type'` but not `body`.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Extension, LogicalPlan, LogicalPlanBuilder, Projection, UserDefinedLogicalNodeCore,
    lit, when,
};

use super::syntax::MARK;
use super::{Call, Function};
use crate::rewrite::with_one_zero;

/// Where the keys of a marked window's order have these.
const ID: usize = 1;
const SEQ: usize = 2;
const FILTER: usize = 3;

/// With the query's calls, by their numbers.
struct Rewrite<'a>(&'a [Call]);

/// Gives its input's columns, and then one for each call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TreeWindow {
    input: LogicalPlan,
    /// The input's columns that it reads. `Work` refers to them by their index here.
    pub operands: Vec<Column>,
    pub work: Work,
    schema: DFSchemaRef,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Work {
    pub id: usize,
    pub seq: Option<usize>,
    pub calls: Vec<BoundCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct BoundCall {
    pub call: Call,
    /// Null in rows that fail the filter.
    pub value: usize,
    /// Only if the call keeps nulls.
    pub filter: Option<usize>,
    /// Of `lag`.
    pub default: Option<usize>,
    pub partition: Vec<usize>,
}

pub fn replace_marked(plan: LogicalPlan, calls: &[Call]) -> Result<LogicalPlan> {
    plan.transform_down_with_subqueries(|plan| Rewrite(calls).replace(plan)).data()
}

/// A marked window without the `seq` that only orders its rows. Other expressions stay as they are.
pub fn without_seq(mut expr: Expr) -> Expr {
    if let Expr::WindowFunction(function) = &mut expr
        && number_of(&function.params).is_some()
    {
        function.params.order_by.remove(SEQ);
    }
    expr
}

fn number_of(params: &WindowFunctionParams) -> Option<usize> {
    let mark = params.order_by.first()?.expr.as_literal()?.try_as_str()??;
    mark.strip_prefix(MARK)?.parse().ok().filter(|_| params.order_by.len() > SEQ)
}

impl Rewrite<'_> {
    fn replace(&self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        // Calls with different marks have different orders, so DataFusion has stacked them.
        let (mut input, mut marked) = (&plan, Vec::new());
        while let LogicalPlan::Window(window) = input
            && let Some(calls) =
                window.window_expr.iter().map(|expr| self.call_of(expr)).collect::<Option<Vec<_>>>()
        {
            marked.splice(..0, calls);
            input = &window.input;
        }
        let Some(&(first, of_first)) = marked.first() else { return Ok(Transformed::no(plan)) };
        if !plan.all_out_ref_exprs().is_empty() {
            return Err(
                first.refuse("a subquery with path or subtree cannot use a column of the query around it")
            );
        }

        let mut operands = Operands::default();
        let id = whole_number(&of_first.order_by[ID].expr, "id", DataType::UInt64, input, first)?;
        let mut seqs = marked.iter().map(|(call, params)| (call, &params.order_by[SEQ].expr));
        let seq = seqs.find(|(_, seq)| seq.as_literal().is_none());
        let seq =
            seq.map(|(call, seq)| whole_number(seq, "seq", DataType::Int64, input, call)).transpose()?;
        let work = Work {
            id: operands.add(id),
            seq: seq.map(|seq| operands.add(seq)),
            calls: (marked.iter().map(|(call, params)| operands.bind(call, params, input.schema())))
                .collect::<Result<_>>()?,
        };

        let name = |at| Column::from_name(format!("{MARK}operand {at}"));
        let names: Vec<Column> = (0..operands.0.len()).map(name).collect();
        let computed = operands.0.into_iter().zip(&names).map(|(expr, column)| expr.alias(&column.name));
        let below = input.schema().columns().into_iter().map(Expr::Column).chain(computed).collect();
        let below = LogicalPlan::Projection(Projection::try_new(below, Arc::new(input.clone()))?);
        let node = TreeWindow::new(below, names, work, plan.schema())?;
        let above = LogicalPlanBuilder::from(LogicalPlan::Extension(Extension { node: Arc::new(node) }))
            .project(plan.schema().columns().into_iter().map(Expr::Column))?;
        Ok(Transformed::yes(above.build()?))
    }

    fn call_of<'a>(&'a self, mut expr: &'a Expr) -> Option<(&'a Call, &'a WindowFunctionParams)> {
        while let Expr::Alias(alias) = expr {
            expr = &alias.expr;
        }
        let Expr::WindowFunction(function) = expr else { return None };
        Some((self.0.get(number_of(&function.params)?)?, &function.params))
    }
}

fn whole_number(
    column: &Expr,
    name: &str,
    as_type: DataType,
    input: &LogicalPlan,
    call: &Call,
) -> Result<Expr> {
    match column.get_type(input.schema())? {
        // Arithmetic on an id gives a decimal without a fraction.
        of if of.is_integer() || matches!(of, DataType::Decimal128(_, 0)) => {
            column.clone().cast_to(&as_type, input.schema())
        }
        of => Err(call.refuse(format!("{name} must be a whole number for path and subtree, not {of}"))),
    }
}

#[derive(Default)]
struct Operands(Vec<Expr>);

impl Operands {
    fn add(&mut self, expr: Expr) -> usize {
        self.0.iter().position(|other| *other == expr).unwrap_or_else(|| {
            self.0.push(expr);
            self.0.len() - 1
        })
    }

    fn bind(&mut self, call: &Call, params: &WindowFunctionParams, schema: &DFSchema) -> Result<BoundCall> {
        let filter = params.order_by.get(FILTER).map(|key| key.expr.clone());
        let mut value = match params.args.first() {
            Some(value) => value.clone(),
            None if call.function == Function::Count => lit(true),
            None => return Err(call.refuse("this function needs an argument")),
        };
        let default =
            params.args.get(2).map(|default| default.clone().cast_to(&value.get_type(schema)?, schema));
        if call.function == Function::Count {
            value = when(value.is_not_null(), lit(true)).end()?;
        }
        if let Some(filter) = &filter {
            if filter.get_type(schema)? != DataType::Boolean {
                return Err(call.refuse("FILTER needs a condition that is true or false"));
            }
            // A cast must not fail on a row that the filter leaves out.
            let null = ScalarValue::try_new_null(&value.get_type(schema)?)?;
            value = when(filter.clone(), value).otherwise(lit(null))?;
        }
        Ok(BoundCall {
            call: call.clone(),
            value: self.add(value),
            filter: filter.filter(|_| call.keeps_nulls()).map(|filter| self.add(filter)),
            default: default.transpose()?.map(|default| self.add(default)),
            partition: (params
                .partition_by
                .iter()
                .map(|key| Ok(self.add(with_one_zero(key.clone(), schema)?))))
            .collect::<Result<_>>()?,
        })
    }
}

impl TreeWindow {
    /// The last columns of `results` are those of the calls.
    fn new(input: LogicalPlan, operands: Vec<Column>, work: Work, results: &DFSchema) -> Result<Self> {
        let results = results.iter().skip(results.fields().len() - work.calls.len());
        let fields =
            input.schema().iter().chain(results).map(|(table, field)| (table.cloned(), field.clone()));
        let schema = DFSchema::new_with_metadata(fields.collect(), input.schema().metadata().clone())?;
        Ok(TreeWindow { input, operands, work, schema: Arc::new(schema) })
    }
}

impl PartialOrd for TreeWindow {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let order = (&self.input, &self.work).partial_cmp(&(&other.input, &other.work));
        order.filter(|order| order.is_ne() || self == other)
    }
}

impl UserDefinedLogicalNodeCore for TreeWindow {
    fn name(&self) -> &str {
        "TreeWindow"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        self.operands.iter().cloned().map(Expr::Column).collect()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TreeWindow: {:?}", self.work)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        TreeWindow::new(inputs.remove(0), self.operands.clone(), self.work.clone(), &self.schema)
    }

    fn necessary_children_exprs(&self, outputs: &[usize]) -> Option<Vec<Vec<usize>>> {
        Some(vec![outputs.iter().copied().filter(|&at| at < self.input.schema().fields().len()).collect()])
    }
}
