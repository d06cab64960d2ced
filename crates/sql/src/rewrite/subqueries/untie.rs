//! Makes a plan that has a subquery's rows for all the outer rows at once. Its further columns, the **keys**, say whose
//! each row is. Every operator above their source keeps them apart: it groups or partitions by them too.
//!
//! There are two sources of keys:
//!
//! - [`by_conditions`] takes a condition such as `e.id = n.id` out of the subquery, and `e.id` becomes a key. This is
//!   cheap, and fits most subqueries.
//! - A [`Domain`] has each distinct value of the outer columns, and is joined to the subquery's tables. This fits any
//!   subquery, and is known as unnesting a dependent join.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, NullEquality, Result};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Distinct, Expr, FetchType, Join, JoinConstraint, JoinType, Limit, LogicalPlan,
    MaterializedCte, MaterializedCtePlan, Operator, SkipType, Union, Window, binary_expr, ident, lit,
};

use super::filtered;
use crate::names::Names;
use crate::rewrite::sets::numbered;
use crate::rewrite::{columns, keeping_name, named_as, project};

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

pub struct Domain<'a> {
    pub tied: &'a [Column],
    /// One for each of `tied`.
    pub keys: &'a [Expr],
    /// Its columns are the keys.
    pub values: LogicalPlan,
    pub names: &'a mut Names,
}

/// Gives up where an operator cannot keep the keys apart.
macro_rules! or_give_up {
    ($plan:expr) => {
        match $plan? {
            Some(plan) => plan,
            None => return Ok(None),
        }
    };
}

impl Domain<'_> {
    pub fn untie(&mut self, plan: &LogicalPlan, may_lack_row: bool) -> Result<Option<LogicalPlan>> {
        if !is_tied(plan, self.tied)? {
            return joined(self.values.clone(), plan.clone(), JoinType::Inner, None).map(Some);
        }
        if let Some(plan) = as_window(plan, self.names)? {
            return self.untie(&plan, false);
        }
        let (names, mut with_keys) =
            (NamePreserver::new(plan), |part| Ok(substitute_one(part, &|it| self.key(it))));
        let values =
            plan.expressions().into_iter().map(|expr| keeping_name(expr, &names, &mut with_keys).data());
        let values = values.collect::<Result<Vec<_>>>()?;
        let outputs = [columns(plan.schema()), self.keys.to_vec()].concat();
        match (plan, &plan.inputs()[..]) {
            (LogicalPlan::Join(join), _) => self.join(join, outputs),
            (LogicalPlan::Union(_), inputs) => {
                let mut parts = Vec::new();
                for input in inputs {
                    let values =
                        [named_as(columns(input.schema()), plan.schema()), self.keys.to_vec()].concat();
                    parts.push(Arc::new(project(or_give_up!(self.untie(input, false)), values)?));
                }
                let union = LogicalPlan::Union(Union::try_new_with_loose_types(parts)?);
                let own = named_as(columns(union.schema()), plan.schema());
                project(union, [own, self.keys.to_vec()].concat()).map(Some)
            }
            (LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(with)), _) => self.kept_rows(with),
            (LogicalPlan::Aggregate(aggregate), [input])
                if aggregate.group_expr.is_empty() && !may_lack_row =>
            {
                let groups =
                    or_give_up!(carry(plan, values, or_give_up!(self.untie(input, false)), self.keys));
                let (groups, keys) = self.with_other_keys(groups, plan.schema())?;
                let all = joined(self.values.clone(), groups, JoinType::Left, self.equal(self.keys, &keys))?;
                let results = columns(plan.schema()).into_iter().enumerate();
                let results = results.map(|(at, result)| or_of_no_rows(result, aggregate, at));
                let results = named_as(results.collect::<Result<Vec<_>>>()?, plan.schema());
                project(all, [results, self.keys.to_vec()].concat()).map(Some)
            }
            (_, [input]) => carry(plan, values, or_give_up!(self.untie(input, false)), self.keys),
            _ => Ok(None),
        }
    }

    /// If the rows that are kept in memory are tied, they are kept for all keys, and each reader picks its own.
    fn kept_rows(&mut self, with: &MaterializedCte) -> Result<Option<LogicalPlan>> {
        let (mut rows, mut rest) = (LogicalPlan::clone(&with.cte), LogicalPlan::clone(&with.continuation));
        if is_tied(&rows, self.tied)? {
            let untied = or_give_up!(self.untie(&rows, false));
            let keys;
            (rows, keys) = self.with_other_keys(untied, with.cte.schema())?;
            let fields = self.values.schema().fields().iter().zip(self.tied);
            let outer = Vec::from_iter(
                fields.map(|(field, column)| Expr::OuterReferenceColumn(field.clone(), column.clone())),
            );
            let pick = |plan| match plan {
                LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(mut scan)) if scan.id == with.id => {
                    let own = columns(&scan.schema);
                    scan.schema = rows.schema().clone();
                    let all = Arc::new(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)));
                    project(filtered(all, self.equal(&keys, &outer))?, own).map(Transformed::yes)
                }
                plan => Ok(Transformed::no(plan)),
            };
            rest = rest.transform_up(pick)?.data;
        }
        let with = with.with_new_inputs(Arc::new(rows), Arc::new(or_give_up!(self.untie(&rest, false))));
        Ok(Some(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(with))))
    }

    /// A side needs the keys if it is tied, or if its rows are kept without a match.
    fn join(&mut self, join: &Join, outputs: Vec<Expr>) -> Result<Option<LogicalPlan>> {
        use JoinType::*;
        let how = join.join_type;
        let is_right = matches!(how, Right | RightSemi | RightAnti);
        let in_right = is_right || how == Full || is_tied(&join.right, self.tied)?;
        let in_left = !in_right || !is_right && how != Inner || is_tied(&join.left, self.tied)?;
        let mut side = |plan: &LogicalPlan, has_keys| {
            if has_keys { self.untie(plan, false) } else { Ok(Some(plan.clone())) }
        };
        let (mut left, mut right) =
            (or_give_up!(side(&join.left, in_left)), or_give_up!(side(&join.right, in_right)));

        let op = if join.null_equality == NullEquality::NullEqualsNull {
            Operator::IsNotDistinctFrom
        } else {
            Operator::Eq
        };
        let mut conditions =
            Vec::from_iter(join.on.iter().map(|(a, b)| binary_expr(a.clone(), op, b.clone())));
        conditions.extend(join.filter.clone());
        let conditions = conditions.into_iter().map(|condition| substitute(condition, &|it| self.key(it)));
        let mut conditions = conditions.collect::<Result<Vec<_>>>()?;
        if !(in_left && in_right) {
            return joined(left, right, how, conjunction(conditions)).map(Some);
        }
        let others;
        if is_right {
            (left, others) = self.with_other_keys(left, join.left.schema())?;
        } else {
            (right, others) = self.with_other_keys(right, join.right.schema())?;
        }
        conditions.extend(self.equal(self.keys, &others));
        let mut outputs = outputs;
        if how == Full {
            for (key, other) in outputs.iter_mut().rev().zip(others.into_iter().rev()) {
                *key = coalesce(vec![key.clone(), other]).alias(key.qualified_name().1);
            }
        }
        project(joined(left, right, how, conjunction(conditions))?, outputs).map(Some)
    }

    /// So that it can be joined to another plan with the keys.
    fn with_other_keys(&mut self, plan: LogicalPlan, own: &DFSchema) -> Result<(LogicalPlan, Vec<Expr>)> {
        let names = Vec::from_iter(self.keys.iter().map(|_| self.names.fresh("key")));
        let keys = self.keys.iter().zip(&names).map(|(key, name)| key.clone().alias(name));
        Ok((project(plan, columns(own).into_iter().chain(keys))?, names.into_iter().map(ident).collect()))
    }

    fn key(&self, column: &Column) -> Option<Expr> {
        Some(self.keys[self.tied.iter().position(|it| it == column)?].clone())
    }

    fn equal(&self, keys: &[Expr], others: &[Expr]) -> Option<Expr> {
        conjunction(keys.iter().zip(others).map(|(key, other)| same(key.clone(), other.clone())))
    }
}

/// Applies one operator to an input that has keys, for each value of the keys by itself. `values` stand for its
/// expressions.
fn carry(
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
fn as_window(plan: &LogicalPlan, names: &mut Names) -> Result<Option<LogicalPlan>> {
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

/// The columns that a plan uses of all queries around it.
pub fn outer_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    plan.apply(|plan| plan.apply_expressions(|expr| add_outer_columns(expr, &mut columns)))?;
    Ok(columns)
}

pub fn outer_columns_of(expr: &Expr) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    add_outer_columns(expr, &mut columns).map(|_| columns)
}

fn add_outer_columns(expr: &Expr, columns: &mut Vec<Column>) -> Result<TreeNodeRecursion> {
    expr.apply(|part| {
        if let Expr::OuterReferenceColumn(_, column) = part
            && !columns.contains(column)
        {
            columns.push(column.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })
}

/// The columns that a plan uses of these outer rows. No two tables of a query share a name.
pub fn ties(plan: &LogicalPlan, outer: &DFSchema) -> Result<Vec<Column>> {
    let is_there = |column: &Column| outer.iter().any(|own| Column::from(own) == *column);
    Ok(outer_columns(plan)?.into_iter().filter(is_there).collect())
}

fn is_tied(plan: &LogicalPlan, tied: &[Column]) -> Result<bool> {
    Ok(!tied.is_empty() && outer_columns(plan)?.iter().any(|column| tied.contains(column)))
}

/// An expression of the outer rows, as a subquery would name it.
pub fn as_outer(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    let refer = |part| match part {
        Expr::Column(column) => Ok(Transformed::yes(Expr::OuterReferenceColumn(
            outer.field_from_column(&column)?.clone(),
            column,
        ))),
        part => Ok(Transformed::no(part)),
    };
    expr.transform_up(refer).data()
}

/// Replaces the outer columns that have a value.
pub fn substitute(expr: Expr, value: &impl Fn(&Column) -> Option<Expr>) -> Result<Expr> {
    expr.transform_up(|part| Ok(substitute_one(part, value))).data()
}

fn substitute_one(expr: Expr, value: &impl Fn(&Column) -> Option<Expr>) -> Transformed<Expr> {
    match &expr {
        Expr::OuterReferenceColumn(_, column) if let Some(value) = value(column) => Transformed::yes(value),
        _ => Transformed::no(expr),
    }
}
