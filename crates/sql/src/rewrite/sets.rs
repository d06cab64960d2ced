//! `EXCEPT ALL`, `INTERSECT ALL` and the `UNION` of a recursion, which DataFusion miscounts.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, BooleanArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, Filter, LogicalPlan, SortExpr, Volatility, Window, WindowFrame, cast, ident,
};
use parking_lot::Mutex;

use super::numbers::exactly;
use super::{columns, function, project, with_one_zero};
use crate::Error;
use crate::names::Names;

/// The name of the function that passes each row of a recursion once.
pub const IS_NEW: &str = "is new";

/// `EXCEPT` and `INTERSECT` are joins on all columns. If the copies of a row are numbered, each meets one at most.
pub fn count_copies(plan: LogicalPlan, names: &mut Names) -> Result<LogicalPlan> {
    let count = |plan| match plan {
        LogicalPlan::Join(mut join)
            if join.null_equality == NullEquality::NullEqualsNull
                && !matches!(
                    *join.left,
                    LogicalPlan::Distinct(datafusion::logical_expr::Distinct::All(_))
                ) =>
        {
            let (outputs, (left_keys, right_keys)) = (columns(&join.schema), join.on.iter().cloned().unzip());
            let (left, left_number) = numbered(join.left, left_keys, Vec::new(), names)?;
            let (right, right_number) = numbered(join.right, right_keys, Vec::new(), names)?;
            (join.left, join.right) = (Arc::new(left), Arc::new(right));
            join.on.push((left_number, right_number));
            project(LogicalPlan::Join(join).recompute_schema()?, outputs).map(Transformed::yes)
        }
        plan => Ok(Transformed::no(plan)),
    };
    plan.transform_up_with_subqueries(count).data()
}

/// The rows with their numbers from 1, and the column of those.
pub fn numbered(
    rows: Arc<LogicalPlan>,
    partition: Vec<Expr>,
    order: Vec<SortExpr>,
    names: &mut Names,
) -> Result<(LogicalPlan, Expr)> {
    let name = names.fresh("number");
    let number = row_number()
        .partition_by(partition)
        .order_by(order)
        .window_frame(WindowFrame::new(None))
        .build()?
        .alias(&name);
    Ok((LogicalPlan::Window(Window::try_new(vec![number], rows)?), cast(ident(name), DataType::Int64)))
}

/// Makes a recursive `UNION` a `UNION ALL` of two filters that share their memory.
pub fn remember_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let remember = |plan| {
        let LogicalPlan::RecursiveQuery(mut query) = plan else { return Ok(Transformed::no(plan)) };
        // It would run once in each step, and remember the rows of the step before.
        query.recursive_term.apply_with_subqueries(|inner| match inner {
            LogicalPlan::RecursiveQuery(inner) if inner.is_distinct => {
                let message = "there is no recursive UNION within another recursion's step. Use UNION ALL";
                Err(Error::invalid(message, None).into())
            }
            _ => Ok(TreeNodeRecursion::Continue),
        })?;
        if query.is_distinct {
            let types =
                Vec::from_iter(query.static_term.schema().fields().iter().map(|it| it.data_type().clone()));
            let converter = RowConverter::new(types.iter().cloned().map(SortField::new).collect())?;
            let memory = Arc::new(Seen { types, converter, rows: Mutex::default() });
            for term in [&mut query.static_term, &mut query.recursive_term] {
                let values = columns(term.schema()).into_iter().map(|it| with_one_zero(it, term.schema()));
                let (memory, values) = (memory.clone(), values.collect::<Result<_>>()?);
                let is_new =
                    function::call(IS_NEW, DataType::Boolean, Volatility::Volatile, values, move |values| {
                        memory.add(values)
                    });
                *term = Arc::new(LogicalPlan::Filter(Filter::try_new(is_new, term.clone())?));
            }
            query.is_distinct = false;
        }
        Ok(Transformed::yes(LogicalPlan::RecursiveQuery(query)))
    };
    plan.transform_down_with_subqueries(remember).data()
}

/// Only the limit of the query's process bounds it.
struct Seen {
    types: Vec<DataType>,
    converter: RowConverter,
    rows: Mutex<HashSet<Box<[u8]>>>,
}

impl Seen {
    /// Says of each row whether it is new.
    fn add(&self, values: &[ArrayRef]) -> Result<ArrayRef> {
        let values = values.iter().zip(&self.types).map(|(values, of)| exactly(values, of));
        let (rows, mut seen) =
            (self.converter.convert_columns(&values.collect::<Result<Vec<_>>>()?)?, self.rows.lock());
        Ok(Arc::new(BooleanArray::from_iter(rows.iter().map(|row| Some(seen.insert(row.data().into()))))))
    }
}
