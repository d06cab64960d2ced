//! A whole number is exact, or the query fails. Left to itself, DataFusion wraps sums around.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal128Array};
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::compute::{CastOptions, cast_with_options, try_binary};
use datafusion::arrow::datatypes::{DataType, Decimal128Type};
use datafusion::arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Volatility, cast, lit,
};

use super::fractions::Decimals;
use super::{columns, function, named_as, project, rewrite_node, rewrite_plan};
use crate::Error;

/// Up to here, a float holds every whole number.
pub const EXACT_IN_A_FLOAT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
/// It holds any id and any `bigint`.
const WIDE: DataType = DataType::Decimal128(20, 0);
const WIDEST: DataType = DataType::Decimal128(38, 0);
const TOO_LARGE: &str = "is too large for its type. Cast its values to decimal(38, 0) or double";

/// A parent's id may be the greater one. This changes types, so DataFusion must settle them again.
pub fn sign_differences(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, |expr, schema| match &expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Minus, right })
            if expr.get_type(schema)? == DataType::UInt64 =>
        {
            Ok(Transformed::yes(cast(*left.clone(), WIDE) - cast(*right.clone(), WIDE)))
        }
        _ => Ok(Transformed::no(expr)),
    })
}

pub fn check_arithmetic(plan: LogicalPlan, decimals: &Decimals) -> Result<LogicalPlan> {
    rewrite_plan(plan, |expr, schema| arithmetic(expr, schema, decimals))?
        .transform_up_with_subqueries(sums)
        .data()
}

fn arithmetic(expr: Expr, schema: &DFSchema, decimals: &Decimals) -> Result<Transformed<Expr>> {
    use Operator::{BitwiseShiftLeft, BitwiseShiftRight, Divide, Minus, Multiply, Plus};
    let (left, op, right) = match &expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if !op.is_logic_operator() => {
            (&**left, *op, &**right)
        }
        Expr::Negative(value) => (&lit(0), Minus, &**value),
        _ => return Ok(Transformed::no(expr)),
    };
    if !matches!(op, Plus | Minus | Multiply | Divide | BitwiseShiftLeft | BitwiseShiftRight) {
        return Ok(Transformed::no(expr));
    }
    let is_whole = |operand: &Expr| {
        decimals.is_whole(if let Expr::Cast(cast) = operand { &cast.expr } else { operand }, schema)
    };
    let (of, args) = (expr.get_type(schema)?, vec![left.clone(), right.clone()]);
    Ok(Transformed::yes(match op {
        Plus if of.is_integer() => checked(op, of, args, |a, b| numeric::add(a, b)),
        Minus if of.is_integer() => checked(op, of, args, |a, b| numeric::sub(a, b)),
        Multiply if of.is_integer() => checked(op, of, args, |a, b| numeric::mul(a, b)),
        // It drops the fraction, as for other whole numbers.
        Divide if of.is_decimal() && is_whole(left) && is_whole(right) => {
            let of = match left.get_type(schema)? {
                DataType::Decimal128(digits, _) => DataType::Decimal128(digits.max(20), 0),
                _ => WIDEST,
            };
            widely(op, of, args, i128::checked_div)
        }
        BitwiseShiftLeft if of.is_integer() => {
            widely(op, of, args, |value, by| value.checked_mul(2i128.checked_pow(by.try_into().ok()?)?))
        }
        BitwiseShiftRight if of.is_integer() => {
            widely(op, of, args, |value, by| Some(value >> u64::try_from(by).ok()?.min(127)))
        }
        _ => return Ok(Transformed::no(expr)),
    }))
}

type Kernel = fn(&ArrayRef, &ArrayRef) -> Result<ArrayRef, ArrowError>;

fn checked(op: Operator, of: DataType, args: Vec<Expr>, kernel: Kernel) -> Expr {
    function::call(op.to_string(), of.clone(), Volatility::Immutable, args, move |args| {
        let result = kernel(&exactly(&args[0], &of)?, &exactly(&args[1], &of)?);
        Ok(result.map_err(|_| Error::invalid(format!("the result of {op} {TOO_LARGE}"), None))?)
    })
}

fn widely(op: Operator, of: DataType, args: Vec<Expr>, apply: fn(i128, i128) -> Option<i128>) -> Expr {
    function::call(op.to_string(), of.clone(), Volatility::Immutable, args, move |args| {
        let (left, right) = (exactly(&args[0], &WIDEST)?, exactly(&args[1], &WIDEST)?);
        let (left, right) = (left.as_primitive::<Decimal128Type>(), right.as_primitive::<Decimal128Type>());
        let fail = |a, b| ArrowError::ComputeError(format!("{a} {op} {b} has no value"));
        let results: Decimal128Array = try_binary(left, right, |a, b| apply(a, b).ok_or_else(|| fail(a, b)))?;
        let results: ArrayRef = Arc::new(results.with_data_type(WIDEST));
        Ok(exactly(&results, &of)
            .map_err(|_| Error::invalid(format!("the result of {op} {TOO_LARGE}"), None))?)
    })
}

/// Fails where Arrow's `cast` would give null.
pub fn exactly(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() })?)
}

/// Adds in a type that no number of rows can fill, and checks the result on its way back.
fn sums(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
        return Ok(Transformed::no(plan));
    }
    let before = plan.schema().clone();
    let widened = rewrite_node(plan, |mut expr, schema| {
        let (name, args) = match &mut expr {
            Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
            Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
            _ => return Ok(Transformed::no(expr)),
        };
        let ("sum" | "avg", [value]) = (name, &mut args[..]) else { return Ok(Transformed::no(expr)) };
        let wider = match value.get_type(schema)? {
            of if of.is_integer() => WIDE,
            DataType::Decimal128(29.., places) => DataType::Decimal256(50, places),
            _ => return Ok(Transformed::no(expr)),
        };
        *value = cast(value.clone(), wider);
        Ok(Transformed::yes(expr))
    })?;
    if !widened.transformed {
        return Ok(widened);
    }
    let plan = widened.data.recompute_schema()?;
    let narrowed = columns(plan.schema()).into_iter().enumerate().map(|(at, column)| {
        let of = before.field(at).data_type().clone();
        if of == *plan.schema().field(at).data_type() {
            return column;
        }
        function::call("narrow", of.clone(), Volatility::Immutable, vec![column], move |args| {
            Ok(exactly(&args[0], &of).map_err(|_| Error::invalid(format!("a sum {TOO_LARGE}"), None))?)
        })
    });
    let narrowed = named_as(narrowed, &before);
    project(plan, narrowed).map(Transformed::yes)
}
