//! Works out constants, and gives conditions the form that a scan's hints look for.
//!
//! It stands in for DataFusion's simplifier, whose hundreds of rewrites have gone wrong on nulls, casts and patterns.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_expr::create_physical_expr;

/// DataFusion runs these only in another form, such as `CASE`.
const SPELLED_OUT: [&str; 4] = ["coalesce", "current_date", "now", "nvl2"];

#[derive(Debug)]
pub struct Fold;

impl OptimizerRule for Fold {
    fn name(&self) -> &str {
        "fold_constants"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::TableScan(_) = plan {
            return Ok(Transformed::no(plan));
        }
        let context = SimplifyContext::builder()
            .with_config_options(config.options())
            .with_query_execution_start_time(config.query_execution_start_time())
            .build();
        super::rewrite_node(plan, |expr, schema| match value_of(&expr, config) {
            Some(value) => Ok(Transformed::yes(lit(value))),
            None => Ok(plainer(&expr, schema, &context)?.map_or(Transformed::no(expr), Transformed::yes)),
        })
    }
}

/// What fails is left for the rows that reach it, which may be none.
fn value_of(expr: &Expr, config: &dyn OptimizerConfig) -> Option<ScalarValue> {
    use Expr::*;
    let is_computed = match expr {
        BinaryExpr(_) | Not(_) | Negative(_) | IsNull(_) | IsNotNull(_) | Between(_) | InList(_) => true,
        Cast(_) | TryCast(_) | Case(_) | Like(_) => true,
        ScalarFunction(_) => !expr.is_volatile_node(),
        _ => false,
    };
    is_computed.then_some(())?;
    let parts = expr.apply_children(|part| {
        Ok(if is_constant(part) { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    });
    (parts.ok()? == TreeNodeRecursion::Continue).then_some(())?;
    let mut properties = ExecutionProps::new();
    properties.config_options = Some(config.options());
    let expr = create_physical_expr(expr, &DFSchema::empty(), &properties, &Default::default()).ok()?;
    let one_row = RecordBatchOptions::new().with_row_count(Some(1));
    let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &one_row).ok()?;
    ScalarValue::try_from_array(&expr.evaluate(&row).ok()?.to_array(1).ok()?, 0).ok()
}

fn is_constant(expr: &Expr) -> bool {
    if let Expr::Alias(alias) = expr { is_constant(&alias.expr) } else { expr.as_literal().is_some() }
}

fn plainer(expr: &Expr, schema: &DFSchema, context: &SimplifyContext) -> Result<Option<Expr>> {
    Ok(match expr {
        Expr::ScalarFunction(call) if SPELLED_OUT.contains(&call.name()) => {
            match call.func.simplify(call.args.clone(), context)? {
                ExprSimplifyResult::Simplified(expr) => Some(expr),
                ExprSimplifyResult::Original(_) => None,
            }
        }
        Expr::Between(Between { expr, negated: false, low, high }) if !expr.is_volatile() => {
            Some(expr.clone().gt_eq(*low.clone()).and(expr.clone().lt_eq(*high.clone())))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            let decides = *op == Operator::Or;
            [(left, right), (right, left)].into_iter().find_map(|(side, other)| match side.as_literal()? {
                ScalarValue::Boolean(Some(value)) => {
                    Some(if *value == decides { lit(decides) } else { *other.clone() })
                }
                _ => None,
            })
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_comparison(*op) => match op.swap() {
            Some(swapped) if left.as_literal().is_some() && right.as_literal().is_none() => {
                Some(binary_expr(*right.clone(), swapped, *left.clone()))
            }
            _ => in_own_type(left, std::slice::from_ref(right), schema)
                .map(|(column, mut values)| binary_expr(column, *op, values.remove(0))),
        },
        Expr::InList(InList { expr, list, negated }) => {
            in_own_type(expr, list, schema).map(|(column, values)| column.in_list(values, *negated))
        }
        _ => None,
    })
}

fn is_comparison(op: Operator) -> bool {
    use Operator::*;
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
}

/// Takes a cast that changes no value off a column, if the column's type holds the values that it is compared with.
fn in_own_type(column: &Expr, values: &[Expr], schema: &DFSchema) -> Option<(Expr, Vec<Expr>)> {
    let Expr::Cast(cast) = column else { return None };
    cast.expr.try_as_col()?;
    let (own, wider) = (cast.expr.get_type(schema).ok()?, cast.field.data_type());
    let changes_nothing = own.is_integer() && matches!(wider, DataType::Decimal128(20.., 0))
        || own.is_string() && wider.is_string();
    changes_nothing.then_some(())?;
    let values = values.iter().map(|value| Some(lit(value.as_literal()?.cast_to(&own).ok()?)));
    Some((*cast.expr.clone(), values.collect::<Option<_>>()?))
}
