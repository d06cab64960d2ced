//! A fraction is dropped only where the query asks for that.
//!
//! Arithmetic on an id gives a decimal without places, such as `id % 10`. It stands for a whole number, while a
//! `decimal(38, 0)` that the query has written does not. Their types are equal, so their origins tell them apart.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};

use super::mixed::as_decimal;
use super::rewrite_plan;
use super::written::is_written;
use crate::Error;

/// The names of the columns that come from a written decimal.
pub struct Decimals(HashSet<String>);

impl Decimals {
    pub fn of(plan: &LogicalPlan) -> Result<Decimals> {
        let mut decimals = Decimals(HashSet::new());
        // Subqueries and recursions use columns in both directions, so one pass is not enough.
        loop {
            let known = decimals.0.len();
            plan.apply_with_subqueries(|plan| {
                decimals.0.extend(decimals.made_by(plan));
                Ok(TreeNodeRecursion::Continue)
            })?;
            if decimals.0.len() == known {
                return Ok(decimals);
            }
        }
    }

    pub fn is_whole(&self, value: &Expr, schema: &DFSchema) -> bool {
        match value.get_type(schema) {
            Ok(DataType::Decimal128(_, 0)) => !self.reach(value, schema),
            of => of.is_ok_and(|of| of.is_integer()),
        }
    }

    fn made_by(&self, plan: &LogicalPlan) -> Vec<String> {
        let (inputs, values) = (plan.inputs(), plan.expressions());
        let schema = merge_schema(&inputs);
        let mut reached = values.iter().filter(|value| self.reach(value, &schema));
        let outputs = plan.schema().fields().iter().map(|field| field.name().clone());
        match plan {
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                let has = |at| inputs.iter().any(|input| self.0.contains(input.schema().field(at).name()));
                outputs.enumerate().filter(|(at, _)| has(*at)).map(|(_, name)| name).collect()
            }
            LogicalPlan::Values(_) | LogicalPlan::Unnest(_) if reached.next().is_some() => outputs.collect(),
            _ => reached.map(|value| value.qualified_name().1).collect(),
        }
    }

    fn reach(&self, value: &Expr, schema: &DFSchema) -> bool {
        let search = value.apply(|part| {
            let is_decimal = match part {
                Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => self.0.contains(&column.name),
                Expr::ScalarSubquery(it) => self.0.contains(it.subquery.schema().field(0).name()),
                part => is_written(part) && part.get_type(schema).is_ok_and(|of| of.is_decimal()),
            };
            Ok(match part {
                Expr::Cast(it) if it.field.data_type().is_integer() => TreeNodeRecursion::Jump,
                _ if is_decimal && !part.get_type(schema)?.is_integer() => TreeNodeRecursion::Stop,
                _ => TreeNodeRecursion::Continue,
            })
        });
        matches!(search, Ok(TreeNodeRecursion::Stop))
    }
}

/// For the functions that force a fraction into their first argument's type. DataFusion must settle the types after it.
pub fn make_room(plan: LogicalPlan, decimals: &Decimals) -> Result<LogicalPlan> {
    rewrite_plan(plan, |mut expr, schema| {
        let (name, args) = match &mut expr {
            Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
            Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
            _ => return Ok(Transformed::no(expr)),
        };
        let wider = match (name, &args[..]) {
            ("lag" | "lead", [_, Expr::Literal(rows, _), ..]) if rows.is_null() => {
                let message = format!("{name}'s second argument must be a whole number");
                return Err(Error::invalid(message, None).into());
            }
            ("lag" | "lead", [value, _, default]) => with_room_for(default, value.get_type(schema)?, schema)?,
            ("median" | "percentile_cont", [value, ..]) if decimals.is_whole(value, schema) => {
                value.get_type(schema)?.is_decimal().then_some(DataType::Float64)
            }
            _ => None,
        };
        let Some(wider) = wider else { return Ok(Transformed::no(expr)) };
        args[0] = cast(args[0].clone(), wider);
        Ok(Transformed::yes(expr))
    })
}

fn with_room_for(default: &Expr, own: DataType, schema: &DFSchema) -> Result<Option<DataType>> {
    let of = default.get_type(schema)?;
    let is_round = matches!(default.as_literal(), Some(ScalarValue::Float64(Some(it))) if it.fract() == 0.0);
    let may_be_cut = own.is_numeric() && (of.is_floating() || of.is_decimal()) && !is_round;
    let needs_floats = own.is_decimal() && of.is_floating() && as_decimal(default).is_none();
    let wider = if needs_floats { Some(DataType::Float64) } else { comparison_coercion(&own, &of) };
    Ok(wider.filter(|wider| may_be_cut && *wider != own))
}
