//! Unties any subquery, by joining its tables to each distinct value of the outer columns.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality, Result};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, Join, JoinType, LogicalPlan, MaterializedCte, MaterializedCtePlan, Operator, Union, binary_expr,
    ident,
};

use super::filtered;
use super::ties::{is_tied, substitute, substitute_one};
use super::untie::{as_window, carry, joined, or_of_no_rows, same};
use crate::names::Names;
use crate::rewrite::{columns, keeping_name, named_as, project};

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
