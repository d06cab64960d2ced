//! Guards around the parts of DataFusion that a query needs, and that go wrong in known cases.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{FunctionalDependencies, NullEquality, Result};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Aggregate, Distinct, Expr, Filter, LogicalPlan, Projection, ident};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;

use super::{columns, project, rewrite_node};
use crate::Error;
use crate::names::Names;

/// DataFusion gives a repeated key of `GROUP BY` one column in a plan, and two when it runs.
pub fn group_once(plan: LogicalPlan) -> Result<LogicalPlan> {
    let once = |plan| {
        let LogicalPlan::Aggregate(it) = plan else { return Ok(Transformed::no(plan)) };
        let keys = it.group_expr.iter().enumerate().filter(|(at, key)| !it.group_expr[..*at].contains(key));
        let groups = Aggregate::try_new(it.input, keys.map(|(_, key)| key.clone()).collect(), it.aggr_expr)?;
        Ok(Transformed::yes(LogicalPlan::Aggregate(groups)))
    };
    Ok(plan.transform_up_with_subqueries(once)?.data)
}

/// An aggregate names a field after each key of its order, and a subquery's name changes once its value is known. So
/// such a key is worked out below the aggregate.
pub fn sort_by_columns(plan: LogicalPlan, names: &mut Names) -> Result<LogicalPlan> {
    let node = |plan| {
        let LogicalPlan::Aggregate(_) = plan else { return Ok(Transformed::no(plan)) };
        let mut keys = Vec::new();
        let plan = rewrite_node(plan, |mut expr, _| {
            let Expr::AggregateFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
            for key in call.params.order_by.iter_mut().filter(|_| !call.params.distinct) {
                if key.expr.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))))? {
                    let name = names.fresh("key");
                    keys.push(std::mem::replace(&mut key.expr, ident(&name)).alias(name));
                }
            }
            Ok(Transformed::yes(expr))
        })?;
        if keys.is_empty() {
            return Ok(plan);
        }
        plan.data.map_children(|input| {
            let values = [columns(input.schema()), keys.clone()].concat();
            project(input, values).map(Transformed::yes)
        })
    };
    Ok(plan.transform_up_with_subqueries(node)?.data)
}

/// It makes several columns of one output, which the binder cannot foresee.
pub fn refuse_spread_structs(plan: &LogicalPlan) -> Result<()> {
    let check = |plan: &LogicalPlan| match plan {
        LogicalPlan::Unnest(it) if !it.struct_type_columns.is_empty() => {
            Err(Error::invalid("there is no unnest of a struct. Use value['field']", None).into())
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Moves conditions towards the scans. One stays if it is volatile or names no column, or if what is below it makes a
/// row of no rows.
#[derive(Debug)]
pub struct PushFilters;

impl OptimizerRule for PushFilters {
    fn name(&self) -> &str {
        "push_filters"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let (mut input, mut conditions) = (&plan, Vec::new());
        while let LogicalPlan::Filter(filter) = input {
            conditions.splice(..0, split_conjunction_owned(filter.predicate.clone()));
            input = &filter.input;
        }
        let is_closed = match input {
            LogicalPlan::Join(join) => join.filter.as_ref().is_some_and(Expr::is_volatile),
            LogicalPlan::Aggregate(it) => it.group_expr.iter().all(|key| matches!(key, Expr::GroupingSet(_))),
            _ => false,
        };
        if is_closed {
            return Ok(Transformed::no(plan));
        }
        let (held, free): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|it| it.is_volatile() || !it.any_column_refs());
        let Some(held) = conjunction(held) else { return PushDownFilter::new().rewrite(plan, config) };
        let Some(free) = conjunction(free) else { return Ok(Transformed::no(plan)) };
        let below = LogicalPlan::Filter(Filter::try_new(free, Arc::new(input.clone()))?);
        Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(held, Arc::new(below))?)))
    }
}

/// Makes keys of a join's equalities. A join whose keys match nulls gets no further keys.
#[derive(Debug)]
pub struct ExtractKeys;

impl OptimizerRule for ExtractKeys {
    fn name(&self) -> &str {
        "extract_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match &plan {
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
                Ok(Transformed::no(plan))
            }
            _ => ExtractEquijoinPredicate::new().rewrite(plan, config),
        }
    }
}

/// DataFusion takes some columns for unique that are not. With this, `DISTINCT` always groups, and `GROUP BY` keeps all
/// its columns.
#[derive(Debug)]
pub struct ForgetKeys;

impl OptimizerRule for ForgetKeys {
    fn name(&self) -> &str {
        "forget_keys"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        plan.transform_up_with_subqueries(|plan| {
            let (input, keys, calls) = match plan {
                LogicalPlan::Distinct(Distinct::All(input)) if !input.schema().fields().is_empty() => {
                    (input.clone(), columns(input.schema()), Vec::new())
                }
                LogicalPlan::Aggregate(it) if has_keys(&it.input) => (it.input, it.group_expr, it.aggr_expr),
                plan => return Ok(Transformed::no(plan)),
            };
            let groups = Aggregate::try_new(Arc::new(keyless(Arc::unwrap_or_clone(input))?), keys, calls)?;
            Ok(Transformed::yes(LogicalPlan::Aggregate(groups)))
        })
    }
}

/// The same for the planner, which adds to `GROUP BY` the columns that it takes for decided. The flag is set while
/// DataFusion is asked to plan the table itself.
#[derive(Debug, Default)]
pub struct KeylessTables(AtomicBool);

impl RelationPlanner for KeylessTables {
    fn plan_relation(
        &self,
        table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.0.swap(false, Relaxed)
            || !matches!(table, TableFactor::Table { .. } | TableFactor::Derived { .. })
        {
            return Ok(RelationPlanning::Original(Box::new(table)));
        }
        self.0.store(true, Relaxed);
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(keyless(context.plan(table)?)?, None))))
    }
}

fn has_keys(plan: &LogicalPlan) -> bool {
    !plan.schema().functional_dependencies().is_empty()
}

/// The same rows, with no claim that some columns decide others.
fn keyless(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has_keys(&plan) {
        return Ok(plan);
    }
    let schema =
        plan.schema().as_ref().clone().with_functional_dependencies(FunctionalDependencies::empty())?;
    Projection::try_new_with_schema(columns(&schema), Arc::new(plan), Arc::new(schema))
        .map(LogicalPlan::Projection)
}
