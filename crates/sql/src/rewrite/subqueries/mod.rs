//! Turns subqueries into joins. DataFusion is left only with a subquery that gives one value for all rows.
//!
//! A subquery is **tied** to the query around it by the columns that it uses of that query. `untie` makes a plan that
//! has its rows for all their values at once, and the condition on which each outer row finds its own. Then:
//!
//! | subquery | join |
//! |---|---|
//! | `[NOT] EXISTS` or `[NOT] IN` that a row must pass | semi or anti |
//! | `LATERAL` | as it is written |
//! | any other | left, with the subquery's one row of aggregates |
//!
//! Inner subqueries come first. What they use of a query further out stays in their plan until its turn.

mod domain;
mod join;
mod ties;
mod untie;

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count_all;
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::expr::{SetQuantifier, in_subquery_tuple_values};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder,
    Operator, Volatility, binary_expr, cast, ident, lit, not, scalar_subquery, when,
};

use self::join::Outer;
use self::ties::{as_outer, outer_columns, outer_columns_of, substitute, ties};
use super::{columns, function, keeping_name, project, rewrite_node, rewrite_plan};
use crate::Error;
use crate::bind::Bound;

pub fn into_joins(plan: LogicalPlan, bound: &mut Bound) -> Result<LogicalPlan> {
    let mut joiner = Joiner(bound);
    let plan = plan.transform_up_with_subqueries(|plan| joiner.node(plan).map(Transformed::yes)).data()?;
    if let Some(column) = outer_columns(&plan)?.first() {
        return Err(joiner.refuse(column, "a column that is not in GROUP BY. Add it there"));
    }
    // The planner has also listed what a subquery's own parts use of each other.
    rewrite_plan(plan, |expr, _| match expr {
        Expr::ScalarSubquery(it) => Ok(Transformed::yes(scalar_subquery(it.subquery))),
        expr => Ok(Transformed::no(expr)),
    })
}

struct Joiner<'a>(&'a mut Bound);

/// `values op ANY (rows)`, or `EXISTS (rows)` if there are no values.
struct Search {
    values: Vec<Expr>,
    op: Operator,
    rows: Arc<LogicalPlan>,
    is_negated: bool,
}

impl Search {
    fn of(expr: &Expr) -> Result<Option<Search>> {
        let (values, op, subquery, is_negated) = match expr {
            Expr::Not(inner) => {
                return Ok(Search::of(inner)?.map(|it| Search { is_negated: !it.is_negated, ..it }));
            }
            Expr::Exists(it) => (Vec::new(), Operator::Eq, &it.subquery, it.negated),
            Expr::InSubquery(it) => {
                let row = in_subquery_tuple_values(&it.expr, &it.subquery.subquery)?;
                (
                    row.map_or(vec![*it.expr.clone()], |row| row.into_owned()),
                    Operator::Eq,
                    &it.subquery,
                    it.negated,
                )
            }
            Expr::SetComparison(it) => match (it.quantifier, it.op.negate()) {
                (SetQuantifier::All, Some(op)) => (vec![*it.expr.clone()], op, &it.subquery, true),
                _ => (vec![*it.expr.clone()], it.op, &it.subquery, false),
            },
            _ => return Ok(None),
        };
        Ok(Some(Search { values, op, rows: subquery.subquery.clone(), is_negated }))
    }

    /// Of one of the rows.
    fn condition(&self, outer: &Outer) -> Result<Option<Expr>> {
        let values = self.values.iter().map(|value| as_outer(value.clone(), outer.schema()));
        let pairs = values.zip(columns(self.rows.schema()));
        let pairs = pairs.map(|(value, column)| Ok(binary_expr(value?, self.op, column)));
        Ok(conjunction(pairs.collect::<Result<Vec<_>>>()?))
    }

    fn matches(&self, outer: &Outer) -> Result<LogicalPlan> {
        filtered(self.rows.clone(), self.condition(outer)?)
    }
}

impl Joiner<'_> {
    fn node(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if let LogicalPlan::Aggregate(aggregate) = &plan {
            // SQL gives such a call to the outer query.
            for call in aggregate.aggr_expr.iter().filter(|call| !call.any_column_refs()) {
                if let Some(column) = outer_columns_of(call)?.first() {
                    return Err(self.refuse(
                        column,
                        "an aggregate of only outer columns. Work it out in the outer query",
                    ));
                }
            }
        }
        let has_subquery = plan.expressions().iter().any(needs_join);
        match plan {
            LogicalPlan::Join(join) => self.join_node(join, has_subquery),
            // The planner's mark of a `LATERAL`, which it also gives to some that use no outer column.
            LogicalPlan::SubqueryAlias(mut table) => {
                if let LogicalPlan::Subquery(lateral) = &*table.input {
                    table.input = lateral.subquery.clone();
                }
                Ok(LogicalPlan::SubqueryAlias(table))
            }
            LogicalPlan::Filter(filter) if has_subquery => self.filter(filter.input, filter.predicate),
            // `with_new_exprs` would not take its order.
            LogicalPlan::Distinct(Distinct::On(ref it)) if has_subquery => {
                let mut outer = Outer::new(LogicalPlan::clone(&it.input));
                let plan = rewrite_node(plan, |expr, _| self.value(expr, &mut outer))?.data;
                plan.map_children(|_| Ok(Transformed::yes(outer.plan.clone())))?.data.recompute_schema()
            }
            plan if has_subquery => {
                let [input] = plan.inputs()[..] else {
                    return Err(
                        Error::invalid("there is no such subquery in VALUES. Use SELECT", None).into()
                    );
                };
                let (mut outer, outputs) = (Outer::new(input.clone()), columns(plan.schema()));
                let (names, mut join) = (NamePreserver::new(&plan), |expr| self.value(expr, &mut outer));
                let values =
                    plan.expressions().into_iter().map(|expr| keeping_name(expr, &names, &mut join).data());
                let plan = plan.with_new_exprs(values.collect::<Result<_>>()?, vec![outer.plan])?;
                if plan.schema().fields().len() == outputs.len() { Ok(plan) } else { project(plan, outputs) }
            }
            plan => Ok(plan),
        }
    }

    fn filter(&mut self, input: Arc<LogicalPlan>, condition: Expr) -> Result<LogicalPlan> {
        let outputs = columns(input.schema());
        let (with_subqueries, plain): (Vec<_>, Vec<_>) =
            split_conjunction_owned(condition).into_iter().partition(needs_join);
        let mut outer = Outer::new(filtered(input, conjunction(plain))?);
        for condition in with_subqueries {
            let rest = match Search::of(&condition)? {
                Some(search)
                    if !search.values.iter().any(needs_join)
                        && !ties(&search.matches(&outer)?, outer.schema())?.is_empty() =>
                {
                    let how = if search.is_negated { JoinType::LeftAnti } else { JoinType::LeftSemi };
                    self.join(search.matches(&outer)?, how, None, &mut outer)?;
                    if search.is_negated { self.has_doubt(&search, &mut outer)?.map(not) } else { None }
                }
                _ => Some(condition.transform_up(|expr| self.value(expr, &mut outer))?.data),
            };
            outer.plan = filtered(Arc::new(outer.plan), rest)?;
        }
        project(outer.plan, outputs)
    }

    fn join_node(&mut self, mut join: Join, has_subquery: bool) -> Result<LogicalPlan> {
        let is_lateral = !ties(&join.right, join.left.schema())?.is_empty();
        if !is_lateral && !has_subquery {
            return Ok(LogicalPlan::Join(join));
        }
        let (outputs, mut condition) = (columns(&join.schema), join.filter.take());
        let after = condition.take_if(|_| has_subquery && join.join_type == JoinType::Inner);
        let mut sides = [&join.left, &join.right].map(|side| Outer::new(LogicalPlan::clone(side)));
        // An outer join keeps the rows that fail its condition, so each subquery is joined to the side that it uses.
        let on_a_side = |expr: Expr| {
            if !is_joined(&expr) {
                return Ok(Transformed::no(expr));
            }
            let mut used = Vec::from_iter(expr.column_refs().into_iter().cloned());
            used.extend(subquery_of(&expr).map(outer_columns).transpose()?.into_iter().flatten());
            match sides.each_ref().map(|side| used.iter().find(|it| side.schema().has_column(it))) {
                [Some(column), Some(_)] => {
                    Err(self.refuse(column, "both sides of an outer join in its ON. Use LEFT JOIN LATERAL"))
                }
                [_, right] => self.value(expr, &mut sides[usize::from(right.is_some())]),
            }
        };
        let condition = condition.map(|condition| condition.transform_up(on_a_side).data()).transpose()?;
        let [mut left, right] = sides;
        self.join(right.plan, join.join_type, condition, &mut left)?;
        let joined = project(left.plan, outputs)?;
        match after {
            Some(condition) => self.filter(Arc::new(joined), condition),
            None => Ok(joined),
        }
    }

    /// Replaces a subquery by an expression of the columns that it adds to `outer`.
    fn value(&mut self, expr: Expr, outer: &mut Outer) -> Result<Transformed<Expr>> {
        if !is_joined(&expr) {
            return Ok(Transformed::no(expr));
        }
        let Some(search) = Search::of(&expr)? else {
            let rows = subquery_of(&expr).expect("it is a subquery").clone();
            return self.scalar(rows, outer).map(Transformed::yes);
        };
        let mut found = self.exists(search.matches(outer)?, outer)?;
        if let Some(has_doubt) = self.has_doubt(&search, outer)? {
            found = found.or(has_doubt.and(lit(ScalarValue::Boolean(None))));
        }
        Ok(Transformed::yes(if search.is_negated { not(found) } else { found }))
    }

    /// Whether the comparison is null for some row, unless it never can be.
    fn has_doubt(&mut self, search: &Search, outer: &mut Outer) -> Result<Option<Expr>> {
        let Some(condition) = search.condition(outer)? else { return Ok(None) };
        let is_whole = |value: &Expr| {
            value.try_as_col().is_some() && matches!(value.nullable(outer.schema()), Ok(false))
        };
        if search.values.iter().all(is_whole)
            && search.rows.schema().fields().iter().all(|it| !it.is_nullable())
        {
            return Ok(None);
        }
        let [value] = &search.values[..] else {
            return self.exists(filtered(search.rows.clone(), Some(condition.is_null()))?, outer).map(Some);
        };
        // Two for a null among the rows, and one for any other row, which only a null value makes doubtful.
        let calls = [count_all(), count(columns(search.rows.schema()).remove(0))];
        let weigh = |[rows, known]: [Expr; 2]| {
            when(rows.clone().gt(known), lit(2i64)).when(rows.gt(lit(0i64)), lit(1i64)).otherwise(lit(0i64))
        };
        let weight = self.of_aggregates(search.rows.clone(), calls, weigh, outer)?;
        Ok(Some((weight + cast(value.clone().is_null(), DataType::Int64)).gt_eq(lit(2i64))))
    }

    fn exists(&mut self, mut rows: LogicalPlan, outer: &mut Outer) -> Result<Expr> {
        if outer_columns(&rows)?.is_empty() {
            rows = LogicalPlanBuilder::from(rows).limit(0, Some(1))?.build()?;
        }
        self.of_aggregates(Arc::new(rows), [count_all()], |[rows]| Ok(rows.gt(lit(0i64))), outer)
    }

    fn scalar(&mut self, rows: LogicalPlan, outer: &mut Outer) -> Result<Expr> {
        if let LogicalPlan::Projection(shown) = &rows {
            let (having, below) = match &*shown.input {
                LogicalPlan::Filter(filter) => (Some(filter.predicate.clone()), &*filter.input),
                below => (None, below),
            };
            if let Some(value) = self.of_one_row(shown.expr[0].clone().unalias(), having, below, outer)? {
                return Ok(value);
            }
        }
        let of = rows.schema().field(0).data_type().clone();
        let calls = [count_all(), first_value(columns(rows.schema()).remove(0), Vec::new())];
        let only = |args: [Expr; 2]| {
            Ok(function::call("only", of, Volatility::Immutable, args.into(), |args| {
                if args[0].as_primitive::<Int64Type>().iter().flatten().any(|rows| rows > 1) {
                    let message =
                        "a subquery that stands for a value gave several rows. Add LIMIT 1 or an aggregate";
                    return Err(Error::invalid(message, None).into());
                }
                Ok(args[1].clone())
            }))
        };
        self.of_aggregates(Arc::new(rows), calls, only, outer)
    }

    /// `SELECT value(calls) FROM rows`.
    fn of_aggregates<const N: usize>(
        &mut self,
        rows: Arc<LogicalPlan>,
        calls: [Expr; N],
        value: impl FnOnce([Expr; N]) -> Result<Expr>,
        outer: &mut Outer,
    ) -> Result<Expr> {
        let names = calls.each_ref().map(|_| self.0.names.fresh("aggregate"));
        let calls = calls.into_iter().zip(&names).map(|(call, name)| call.unalias().alias(name));
        let row = LogicalPlan::Aggregate(Aggregate::try_new(rows, Vec::new(), calls.collect())?);
        let value = value(names.map(ident))?;
        if outer_columns(&row)?.is_empty() {
            return Ok(scalar_subquery(Arc::new(project(row, [value.alias(self.0.names.fresh("value"))])?)));
        }
        Ok(self.of_one_row(value, None, &row, outer)?.expect("it is an aggregate without groups"))
    }

    /// If `row` is an aggregate without groups. `value` and `having` are worked out after the join, so that they also
    /// apply to the outer rows for which the aggregate had no input.
    fn of_one_row(
        &mut self,
        value: Expr,
        having: Option<Expr>,
        row: &LogicalPlan,
        outer: &mut Outer,
    ) -> Result<Option<Expr>> {
        let LogicalPlan::Aggregate(aggregate) = row else { return Ok(None) };
        if !aggregate.group_expr.is_empty() {
            return Ok(None);
        }
        let results = self.join_aggregates(aggregate, outer)?;
        let value = match having {
            Some(having) => when(having, value).end()?,
            None => value,
        };
        let value = value.transform_up(|part| match part.try_as_col() {
            Some(column) => Ok(Transformed::yes(results[row.schema().index_of_column(column)?].clone())),
            None => Ok(Transformed::no(part)),
        })?;
        let own = |column: &_| outer.schema().has_column(column).then(|| Expr::Column(Clone::clone(column)));
        substitute(value.data, &own).map(Some)
    }

    fn refuse(&self, column: &datafusion::common::Column, what: &str) -> datafusion::common::DataFusionError {
        let place = self.0.ties.get(&column.flat_name()).copied().flatten();
        Error::invalid(format!("a subquery cannot use {what}"), place).into()
    }
}

fn subquery_of(expr: &Expr) -> Option<&LogicalPlan> {
    match expr {
        Expr::Exists(it) => Some(&it.subquery.subquery),
        Expr::InSubquery(it) => Some(&it.subquery.subquery),
        Expr::SetComparison(it) => Some(&it.subquery.subquery),
        Expr::ScalarSubquery(it) => Some(&it.subquery),
        _ => None,
    }
}

fn is_joined(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarSubquery(it) => !outer_columns(&it.subquery).is_ok_and(|columns| columns.is_empty()),
        expr => subquery_of(expr).is_some(),
    }
}

fn needs_join(expr: &Expr) -> bool {
    expr.exists(|part| Ok(is_joined(part))).unwrap_or(true)
}

fn filtered(rows: Arc<LogicalPlan>, condition: Option<Expr>) -> Result<LogicalPlan> {
    match condition {
        Some(condition) => Filter::try_new(condition, rows).map(LogicalPlan::Filter),
        None => Ok(Arc::unwrap_or_clone(rows)),
    }
}
