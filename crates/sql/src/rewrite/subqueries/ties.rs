//! Finds and replaces the columns that a subquery uses of the queries around it.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};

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

pub fn is_tied(plan: &LogicalPlan, tied: &[Column]) -> Result<bool> {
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

pub fn substitute_one(expr: Expr, value: &impl Fn(&Column) -> Option<Expr>) -> Transformed<Expr> {
    match &expr {
        Expr::OuterReferenceColumn(_, column) if let Some(value) = value(column) => Transformed::yes(value),
        _ => Transformed::no(expr),
    }
}
