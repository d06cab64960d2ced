//! `-0.0`, which `round(-0.4)` gives, equals `0.0`. DataFusion's sorts, windows and `DISTINCT` calls tell them apart.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, SortExpr, lit};

use super::rewrite_node;

/// Adding zero makes them one value.
pub fn with_one_zero(key: Expr, schema: &DFSchema) -> Result<Expr> {
    let of = key.get_type(schema)?;
    Ok(if of.is_floating() { key + lit(ScalarValue::new_zero(&of)?) } else { key })
}

pub fn merge_in_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |mut plan: LogicalPlan| {
        let schema = merge_schema(&plan.inputs());
        match &mut plan {
            LogicalPlan::Sort(it) => merge(&mut it.expr, &mut [], &schema)?,
            LogicalPlan::Distinct(Distinct::On(it)) => {
                merge(it.sort_expr.as_deref_mut().unwrap_or_default(), &mut it.on_expr, &schema)?
            }
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => return rewrite_node(plan, in_call),
            _ => return Ok(Transformed::no(plan)),
        }
        Ok(Transformed::yes(plan))
    };
    plan.transform_up_with_subqueries(node).data()
}

fn in_call(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (is_distinct, args, order, partition) = match &mut expr {
        Expr::AggregateFunction(call) => {
            (call.params.distinct, &mut call.params.args, &mut call.params.order_by, &mut [][..])
        }
        Expr::WindowFunction(call) => {
            let it = &mut call.params;
            (it.distinct, &mut it.args, &mut it.order_by, &mut it.partition_by[..])
        }
        _ => return Ok(Transformed::no(expr)),
    };
    merge(order, partition, schema)?;
    if is_distinct {
        merge(&mut [], args, schema)?;
    }
    Ok(Transformed::yes(expr))
}

fn merge(order: &mut [SortExpr], keys: &mut [Expr], schema: &DFSchema) -> Result<()> {
    for key in order.iter_mut().map(|key| &mut key.expr).chain(keys) {
        *key = with_one_zero(std::mem::take(key), schema)?;
    }
    Ok(())
}
