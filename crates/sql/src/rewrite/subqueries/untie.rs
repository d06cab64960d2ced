//! Makes a plan that has a subquery's rows for all the outer rows at once. Its further columns, the **keys**, say whose
//! each row is. Every operator above their source keeps them apart: it groups or partitions by them too.
//!
//! There are two sources of keys:
//!
//! - [`by_conditions`] takes a condition such as `e.id = n.id` out of the subquery, and `e.id` becomes a key. This is
//!   cheap, and fits most subqueries.
//! - A [`Domain`](super::domain::Domain) has each distinct value of the outer columns, and is joined to the subquery's tables. This fits any
//!   subquery, and is known as unnesting a dependent join.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Distinct, Expr, FetchType, Join, JoinConstraint, JoinType, Limit, LogicalPlan,
    Operator, SkipType, Window, binary_expr, ident, lit,
};

use super::filtered;
use super::ties::{is_tied, outer_columns_of, substitute};
use crate::names::Names;
use crate::rewrite::sets::numbered;
use crate::rewrite::{columns, named_as, project};

pub struct Untied {
    pub plan: LogicalPlan,
    pub keys: Vec<Expr>,
    /// Of keys and outer columns. They hold between an outer row and its own rows.
    pub conditions: Vec<Expr>,
}

/// What lies above a condition, within the subquery.
#[derive(Clone, Copy, PartialEq)]
enum Above {
    /// Each row is treated by itself, so any condition can wait for the join.
    Rows,
    /// Rows are grouped or numbered. A key must then hold all the rows of an outer row, as an equality's does.
    Groups,
}

pub fn by_conditions(
    plan: &LogicalPlan,
    tied: &[Column],
    may_lack_row: bool,
    names: &mut Names,
) -> Result<Option<Untied>> {
    Conditions { tied, names }.untie(plan, Above::Rows, may_lack_row)
}

struct Conditions<'a> {
    tied: &'a [Column],
    names: &'a mut Names,
}

impl Conditions<'_> {
    fn untie(&mut self, plan: &LogicalPlan, above: Above, may_lack_row: bool) -> Result<Option<Untied>> {
        if !is_tied(plan, self.tied)? {
            return Ok(Some(Untied { plan: plan.clone(), keys: Vec::new(), conditions: Vec::new() }));
        }
        if let Some(plan) = as_window(plan, self.names)? {
            return self.untie(&plan, above, false);
        }
        let above = match plan {
            LogicalPlan::Aggregate(it) if it.group_expr.is_empty() && !may_lack_row => return Ok(None),
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(_) => Above::Groups,
            _ => above,
        };
        let [input] = plan.inputs()[..] else { return Ok(None) };
        let Some(mut untied) = self.untie(input, above, false)? else { return Ok(None) };
        let LogicalPlan::Filter(filter) = plan else {
            if plan.expressions().iter().any(|expr| self.has_tie(expr)) {
                return Ok(None);
            }
            return Ok(carry(plan, plan.expressions(), untied.plan, &untied.keys)?
                .map(|plan| Untied { plan, ..untied }));
        };
        let (taken, left): (Vec<_>, Vec<_>) =
            split_conjunction_owned(filter.predicate.clone()).into_iter().partition(|it| self.has_tie(it));
        // Perhaps only the outer row links its tables.
        if !taken.is_empty() && has_cross_join(input) {
            return Ok(None);
        }
        let rows = filtered(Arc::new(untied.plan), conjunction(left))?;
        let mut values = columns(rows.schema());
        for condition in taken {
            let is_outer = |side: &Expr| !side.any_column_refs();
            let is_equality = matches!(&condition,
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right })
                if is_outer(left) && !self.has_tie(right) || is_outer(right) && !self.has_tie(left));
            if condition.is_volatile() || above == Above::Groups && !is_equality && !is_outer(&condition) {
                return Ok(None);
            }
            let condition = condition.transform_down(|part| {
                if is_outer(&part)
                    || if is_equality { self.has_tie(&part) } else { part.try_as_col().is_none() }
                {
                    return Ok(Transformed::no(part));
                }
                let name = self.names.fresh("key");
                values.push(part.alias(&name));
                untied.keys.push(ident(&name));
                Ok(Transformed::new(ident(name), true, TreeNodeRecursion::Jump))
            })?;
            let own = |column: &Column| self.tied.contains(column).then(|| Expr::Column(column.clone()));
            untied.conditions.push(substitute(condition.data, &own)?);
        }
        Ok(Some(Untied { plan: project(rows, values)?, ..untied }))
    }

    fn has_tie(&self, expr: &Expr) -> bool {
        outer_columns_of(expr).is_ok_and(|used| used.iter().any(|column| self.tied.contains(column)))
    }
}

fn has_cross_join(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(join)
        if join.on.is_empty() && join.filter.is_none() || has_cross_join(&join.left) || has_cross_join(&join.right))
}

/// Applies one operator to an input that has keys, for each value of the keys by itself. `values` stand for its
/// expressions.
pub fn carry(
    operator: &LogicalPlan,
    mut values: Vec<Expr>,
    input: LogicalPlan,
    keys: &[Expr],
) -> Result<Option<LogicalPlan>> {
    let (input, with_keys) = (Arc::new(input), |values: Vec<Expr>| [values, keys.to_vec()].concat());
    Ok(Some(match operator {
        LogicalPlan::Sort(_) | LogicalPlan::Subquery(_) => Arc::unwrap_or_clone(input),
        LogicalPlan::Filter(_) => filtered(input, values.pop())?,
        LogicalPlan::Projection(it) => project(input, with_keys(named_as(values, &it.schema)))?,
        LogicalPlan::SubqueryAlias(it) => {
            project(input, with_keys(named_as(columns(it.input.schema()), &it.schema)))?
        }
        LogicalPlan::Distinct(Distinct::All(_)) => LogicalPlan::Distinct(Distinct::All(input)),
        LogicalPlan::Aggregate(it)
            if !it.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) =>
        {
            let calls = values.split_off(it.group_expr.len());
            LogicalPlan::Aggregate(Aggregate::try_new(input, with_keys(values), calls)?)
        }
        LogicalPlan::Window(_) => {
            let partition = |call: &Expr| {
                let (name, mut call) = (call.qualified_name().1, call.clone().unalias_nested().data);
                if let Expr::WindowFunction(call) = &mut call {
                    call.params.partition_by.extend_from_slice(keys);
                }
                call.alias(name)
            };
            LogicalPlan::Window(Window::try_new(values.iter().map(partition).collect(), input)?)
        }
        LogicalPlan::Unnest(it) => {
            unnest_with_options(Arc::unwrap_or_clone(input), it.exec_columns.clone(), it.options.clone())?
        }
        _ => return Ok(None),
    }))
}

/// `LIMIT` and `DISTINCT ON` as a filter on the rows' numbers, which can be counted for each key.
pub fn as_window(plan: &LogicalPlan, names: &mut Names) -> Result<Option<LogicalPlan>> {
    match plan {
        LogicalPlan::Limit(limit) => {
            let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
                (limit.get_skip_type()?, limit.get_fetch_type()?)
            else {
                return Ok(None);
            };
            let (rows, order) = match &*limit.input {
                // The order lies below these.
                LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                    let limited = |input| {
                        Ok(Transformed::yes(LogicalPlan::Limit(Limit {
                            input: Arc::new(input),
                            ..limit.clone()
                        })))
                    };
                    return LogicalPlan::clone(&limit.input).map_children(limited).data().map(Some);
                }
                LogicalPlan::Sort(sort) => (sort.input.clone(), sort.expr.clone()),
                _ => (limit.input.clone(), Vec::new()),
            };
            let (rows, number) = numbered(rows, Vec::new(), order, names)?;
            let last = (skip as i64).saturating_add(fetch.map_or(i64::MAX, |fetch| fetch as i64));
            let is_taken = number.clone().gt(lit(skip as i64)).and(number.lt_eq(lit(last)));
            project(filtered(Arc::new(rows), Some(is_taken))?, columns(plan.schema())).map(Some)
        }
        LogicalPlan::Distinct(Distinct::On(it)) => {
            let order = it.sort_expr.clone().unwrap_or_default();
            let (rows, number) = numbered(it.input.clone(), it.on_expr.clone(), order, names)?;
            let firsts = filtered(Arc::new(rows), Some(number.eq(lit(1i64))))?;
            let firsts = match &it.sort_expr {
                Some(order) => LogicalPlan::Sort(datafusion::logical_expr::Sort {
                    expr: order.clone(),
                    input: Arc::new(firsts),
                    fetch: None,
                }),
                None => firsts,
            };
            project(firsts, named_as(it.select_expr.clone(), &it.schema)).map(Some)
        }
        _ => Ok(None),
    }
}

/// The result of an aggregate's call, which a left join has made null if the call had no input.
pub fn or_of_no_rows(result: Expr, aggregate: &Aggregate, call: usize) -> Result<Expr> {
    let Expr::AggregateFunction(function) = aggregate.aggr_expr[call].clone().unalias_nested().data else {
        return datafusion::common::internal_err!("an aggregate holds something else than a call");
    };
    let of_none = function.func.default_value(aggregate.schema.field(call).data_type())?;
    Ok(if of_none.is_null() { result } else { coalesce(vec![result, lit(of_none)]) })
}

pub fn joined(left: LogicalPlan, right: LogicalPlan, how: JoinType, on: Option<Expr>) -> Result<LogicalPlan> {
    let on = on.or((how != JoinType::Inner).then(|| lit(true)));
    let (left, right, nulls) = (Arc::new(left), Arc::new(right), NullEquality::NullEqualsNothing);
    Join::try_new(left, right, Vec::new(), on, how, JoinConstraint::On, nulls, false).map(LogicalPlan::Join)
}

pub fn same(left: Expr, right: Expr) -> Expr {
    binary_expr(left, Operator::IsNotDistinctFrom, right)
}
