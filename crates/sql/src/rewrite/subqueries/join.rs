//! Joins a subquery to the rows around it.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, JoinType, LogicalPlan, MaterializedCte, MaterializedCteId,
    MaterializedCtePlan, MaterializedCteScan, TableType, ident,
};

use super::domain::Domain;
use super::ties::ties;
use super::untie::{self, Untied, joined, or_of_no_rows, same};
use super::{Joiner, columns, project};
use crate::bind::is_steady;

/// The rows around a subquery.
pub struct Outer {
    /// With the subqueries that have been joined so far.
    pub plan: LogicalPlan,
    /// Without them.
    source: LogicalPlan,
}

impl Outer {
    pub fn new(plan: LogicalPlan) -> Outer {
        Outer { source: plan.clone(), plan }
    }

    pub fn schema(&self) -> &DFSchema {
        self.plan.schema()
    }
}

impl Joiner<'_> {
    pub(super) fn join(
        &mut self,
        rows: LogicalPlan,
        how: JoinType,
        on: Option<Expr>,
        outer: &mut Outer,
    ) -> Result<()> {
        self.join_untied(&rows, false, how, outer, |mut untied| {
            untied.conditions.extend(on);
            Ok(untied)
        })
    }

    /// Gives the value of each call for an outer row.
    pub(super) fn join_aggregates(&mut self, aggregate: &Aggregate, outer: &mut Outer) -> Result<Vec<Expr>> {
        let names = Vec::from_iter(aggregate.aggr_expr.iter().map(|_| self.0.names.fresh("result")));
        let row = LogicalPlan::Aggregate(aggregate.clone());
        self.join_untied(&row, true, JoinType::Left, outer, |untied| {
            let results =
                columns(&aggregate.schema).into_iter().zip(&names).map(|(result, name)| result.alias(name));
            Ok(Untied { plan: project(untied.plan, results.chain(untied.keys.clone()))?, ..untied })
        })?;
        (names.into_iter().enumerate()).map(|(at, name)| or_of_no_rows(ident(name), aggregate, at)).collect()
    }

    /// With `may_lack_row`, `rows` is an aggregate without groups, which need not give a row where it has no input.
    fn join_untied(
        &mut self,
        rows: &LogicalPlan,
        may_lack_row: bool,
        how: JoinType,
        outer: &mut Outer,
        finish: impl FnOnce(Untied) -> Result<Untied>,
    ) -> Result<()> {
        let tied = ties(rows, outer.schema())?;
        let join = |left: LogicalPlan, untied| {
            let Untied { plan, conditions, keys: _ } = finish(untied)?;
            joined(left, plan, how, conjunction(conditions))
        };
        if let Some(untied) = untie::by_conditions(rows, &tied, may_lack_row, &mut self.0.names)? {
            outer.plan = join(outer.plan.clone(), untied)?;
            return Ok(());
        }

        // The domain reads the outer rows a second time. If that could give others, they are kept in memory.
        let reads_again =
            tied.iter().all(|it| outer.source.schema().has_column(it)) && is_repeatable(&outer.source)?;
        let id = MaterializedCteId::next();
        let kept = MaterializedCteScan::new(id, "outer rows", outer.plan.schema().clone());
        let kept = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(kept));
        let (source, left) = if reads_again { (&outer.source, &outer.plan) } else { (&kept, &kept) };

        let names = Vec::from_iter(tied.iter().map(|_| self.0.names.fresh("key")));
        let value = |column: &Column| Expr::Column(column.clone());
        let values =
            project(source.clone(), tied.iter().zip(&names).map(|(column, name)| value(column).alias(name)))?;
        let keys = Vec::from_iter(names.into_iter().map(ident));
        let conditions =
            tied.iter().zip(&keys).map(|(column, key)| same(value(column), key.clone())).collect();
        let values = LogicalPlan::Distinct(Distinct::All(Arc::new(values)));
        let mut domain = Domain { tied: &tied, keys: &keys, values, names: &mut self.0.names };
        let Some(plan) = domain.untie(rows, may_lack_row)? else {
            let what = "this column below ROLLUP, CUBE, VALUES or a recursion. Use a join";
            let column = tied.iter().find(|it| self.0.ties.contains_key(&it.flat_name()));
            return Err(self.refuse(column.unwrap_or(&tied[0]), what));
        };
        let plan = join(left.clone(), Untied { plan, keys, conditions })?;
        outer.plan = if reads_again {
            plan
        } else {
            let with =
                MaterializedCte::try_new(id, "outer rows", Arc::new(outer.plan.clone()), Arc::new(plan))?;
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(with))
        };
        Ok(())
    }
}

/// Whether a second run gives the same rows.
fn is_repeatable(plan: &LogicalPlan) -> Result<bool> {
    let is_unsteady = |expr: &Expr| {
        Ok(expr.is_volatile_node()
            || matches!(expr, Expr::AggregateFunction(call) if !is_steady(call.func.name())))
    };
    let search = plan.apply_with_subqueries(|plan| {
        use LogicalPlan::*;
        let is_steady = match plan {
            // The rows of a recursion's last step can be read only once.
            TableScan(scan) => scan.source.table_type() == TableType::Base,
            Projection(_) | Filter(_) | Aggregate(_) | Sort(_) | Join(_) | Union(_) | SubqueryAlias(_) => {
                true
            }
            Subquery(_) | Values(_) | EmptyRelation(_) | Unnest(_) => true,
            Distinct(distinct) => matches!(distinct, self::Distinct::All(_)),
            _ => false,
        };
        let is_steady =
            is_steady && plan.expressions().iter().all(|it| matches!(it.exists(is_unsteady), Ok(false)));
        Ok(if is_steady { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    })?;
    Ok(search != TreeNodeRecursion::Stop)
}
