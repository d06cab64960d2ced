//! A cast that the query has not written changes no number, or the query fails.
//!
//! The one exception is a calculation with floats. `time / 1e9` must work, so it may round any number but an id.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::cast as cast_or_null;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast, Volatility, cast};

use super::numbers::exactly;
use super::places::places;
use super::written::is_written;
use super::{function, rewrite_plan};
use crate::Error;

const CALCULATING: &str = "
    acos acosh asin asinh atan atan2 atanh cbrt cos cosh cot degrees exp isnan iszero ln log log10 log2 power radians
    signum sin sinh sqrt tan tanh to_timestamp
";

pub fn check(plan: LogicalPlan) -> Result<LogicalPlan> {
    let outermost = |plan: LogicalPlan| {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        plan.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(checked(expr, false, &schema)?.update_data(|expr| name.restore(expr)))
        })
    };
    let plan = rewrite_plan(plan, of_parts)?.transform_up_with_subqueries(outermost).data()?;
    rewrite_plan(plan, by_digits)
}

/// It looks at the casts right below `expr`, since their use decides.
fn of_parts(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_calculation = match &expr {
        _ if is_written(&expr) => return Ok(Transformed::no(expr)),
        Expr::BinaryExpr(it) => it.op.is_numerical_operators(),
        Expr::ScalarFunction(call) => CALCULATING.split_whitespace().any(|name| name == call.name()),
        Expr::AggregateFunction(_) => true,
        Expr::WindowFunction(call) => !["lag", "lead"].contains(&call.fun.name()),
        _ => false,
    };
    expr.map_children(|part| checked(part, is_calculation, schema))
}

fn checked(mut expr: Expr, is_calculation: bool, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Cast(Cast { expr: value, field }) = &mut expr else { return Ok(Transformed::no(expr)) };
    let (from, to) = (value.get_type(schema)?, field.data_type().clone());
    let is_id = matches!(from, DataType::UInt64 | DataType::Decimal128(20.., 0));
    if !may_change(&from, &to) || is_calculation && !is_id {
        return Ok(Transformed::no(expr));
    }
    let (name, args) = (format!("fits {to}"), vec![std::mem::take(&mut **value)]);
    **value = function::call(name, from, Volatility::Immutable, args, move |args| {
        refuse_changes(&args[0], &to, true).map(|()| args[0].clone())
    });
    Ok(Transformed::yes(expr))
}

fn may_change(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => may_change(from.data_type(), to.data_type()),
        (DataType::Struct(from), DataType::Struct(to)) => from.iter().any(|from| {
            to.find(from.name()).is_some_and(|(_, to)| may_change(from.data_type(), to.data_type()))
        }),
        _ if from.is_floating() => to.is_decimal(),
        _ => from.is_numeric() && to.is_floating(),
    }
}

/// Only a value that is in no list or struct is cast by its digits.
fn refuse_changes(values: &ArrayRef, to: &DataType, is_outermost: bool) -> Result<()> {
    match to {
        _ if !may_change(values.data_type(), to) => Ok(()),
        DataType::List(item) => (values.as_list::<i32>().iter().flatten())
            .try_for_each(|items| refuse_changes(&items, item.data_type(), false)),
        DataType::Struct(fields) => fields.iter().try_for_each(|field| {
            let values = values.as_struct().column_by_name(field.name());
            values.map_or(Ok(()), |values| refuse_changes(values, field.data_type(), false))
        }),
        _ => {
            let has_digits = is_outermost && needs_digits(values.data_type(), to);
            let source = if has_digits { &exactly(values, &DataType::Utf8)? } else { values };
            let (before, after) = (places(values)?, places(&cast_or_null(source, to)?)?);
            let Some(at) = before.iter().zip(&after).position(|(before, after)| before != after) else {
                return Ok(());
            };
            let value = array_value_to_string(values, at)?;
            let message = match to.is_floating() {
                true => {
                    format!("{value} would be rounded to a float. Use whole numbers, or cast it to double")
                }
                false => {
                    format!("{value} would be rounded to a decimal. Cast the decimals beside it to double")
                }
            };
            Err(Error::invalid(message, None).into())
        }
    }
}

/// Arrow goes by a float's bits, and 0.1 is 0.1000000000000000055 in those. It also rounds a long decimal twice.
fn needs_digits(from: &DataType, to: &DataType) -> bool {
    from.is_floating() && to.is_decimal()
        || matches!(from, DataType::Decimal128(16.., 1..)) && to.is_floating()
}

/// For written casts too.
fn by_digits(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) = &mut expr
    {
        let (from, to) = (value.get_type(schema)?, field.data_type());
        // It would count nanoseconds, where a whole number counts seconds.
        if from.is_floating() && matches!(to, DataType::Timestamp(..)) {
            let message = "there is no cast of a float to a time. Use to_timestamp(seconds)";
            return Err(Error::invalid(message, None).into());
        }
        if needs_digits(&from, to) {
            **value = cast(std::mem::take(&mut **value), DataType::Utf8);
            return Ok(Transformed::yes(expr));
        }
    }
    Ok(Transformed::no(expr))
}
