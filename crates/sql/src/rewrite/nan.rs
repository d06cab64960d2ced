//! There is one NaN, which equals itself and is greater than every number.
//!
//! DataFusion compares floats by their bits, and a NaN's sign depends on the processor. So each NaN is replaced where it
//! is made, and no comparison, sort, group or join needs to know.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray};
use datafusion::arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast, Volatility};

use super::mixed::item_of;
use super::written::is_written;
use super::{columns, function, named_as, project, rewrite_plan};

const NAME: &str = "one NaN";

pub fn make_one(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, of_expr)?.transform_up_with_subqueries(of_aggregates).data()
}

fn of_expr(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let expr = match &expr {
        // Arithmetic passes a NaN on, so once for a whole formula is enough.
        Expr::BinaryExpr(_) | Expr::Negative(_) if expr.get_type(schema)?.is_floating() => {
            expr.map_children(|part| match part {
                Expr::ScalarFunction(mut call) if call.name() == NAME => {
                    Ok(Transformed::yes(call.args.remove(0)))
                }
                part => Ok(Transformed::no(part)),
            })?
            .data
        }
        Expr::Cast(Cast { expr: value, .. }) | Expr::TryCast(TryCast { expr: value, .. })
            if !item_of(&value.get_type(schema)?).is_numeric() =>
        {
            expr
        }
        Expr::ScalarFunction(_) if !is_written(&expr) && expr.get_type(schema)?.is_floating() => expr,
        _ => return Ok(Transformed::no(expr)),
    };
    with_one_nan(expr, schema).map(Transformed::yes)
}

/// The sum of both infinities is NaN. The extension is that of the windows along the tree.
fn of_aggregates(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = plan.schema().clone();
    if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) | LogicalPlan::Extension(_))
        || !schema.fields().iter().any(|field| field.data_type().is_floating())
    {
        return Ok(Transformed::no(plan));
    }
    let is_new = |column: &Expr| match &plan {
        LogicalPlan::Aggregate(it) => !it.group_expr.contains(column),
        plan => !columns(plan.inputs()[0].schema()).contains(column),
    };
    let values =
        columns(&schema).into_iter().map(|it| if is_new(&it) { with_one_nan(it, &schema) } else { Ok(it) });
    let values = named_as(values.collect::<Result<Vec<_>>>()?, &schema);
    project(plan, values).map(Transformed::yes)
}

fn with_one_nan(value: Expr, schema: &DFSchema) -> Result<Expr> {
    let of = value.get_type(schema)?;
    Ok(match item_of(&of).is_floating() {
        true => function::call(NAME, of, Volatility::Immutable, vec![value], |args| Ok(replace(&args[0]))),
        false => value,
    })
}

fn replace(values: &ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float64 => {
            let one = |it: f64| if it.is_nan() { f64::NAN } else { it };
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(one))
        }
        DataType::Float32 => {
            let one = |it: f32| if it.is_nan() { f32::NAN } else { it };
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(one))
        }
        DataType::List(_) => {
            let (item, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::new(item, offsets, replace(&items), nulls))
        }
        _ => values.clone(),
    }
}
