//! Values that are written out. A number that a float would round becomes a decimal.

use datafusion::arrow::compute::kernels::cast_utils::parse_decimal;
use datafusion::arrow::datatypes::Decimal128Type;
use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo, Expr, UnaryOperator, Value};

use super::Result;
use super::syntax::{cast, refuse, text};
use crate::rewrite::EXACT_IN_A_FLOAT;

const PLACES: u8 = 9;

pub fn check(expr: &mut Expr) -> Result {
    let Expr::Value(value) = expr else { return Ok(()) };
    match &value.value {
        Value::Number(digits, false) => {
            if digits.parse::<u64>().is_err() && digits.parse::<u128>().is_ok_and(|it| it < 10u128.pow(38)) {
                *expr = cast(text(digits), DataType::Decimal(ExactNumberInfo::PrecisionAndScale(38, 0)));
            }
            Ok(())
        }
        Value::SingleQuotedString(_) | Value::EscapedStringLiteral(_) | Value::DollarQuotedString(_) => {
            Ok(())
        }
        Value::HexStringLiteral(_) | Value::Boolean(_) | Value::Null => Ok(()),
        other => Err(refuse(value.span, format!("value such as {other}. Write out a number, or text in ''"))),
    }
}

/// For a number that is compared or cast, as in `time > 1.7e18` and `id = 1662223081711411872.0`. Other expressions
/// stay as they are.
pub fn make_exact(expr: &mut Expr) {
    let digits = match expr {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => return make_exact(expr),
        Expr::Value(value) if let Value::Number(digits, _) = &value.value => digits.clone(),
        _ => return,
    };
    if digits.parse::<u64>().is_err()
        && digits.parse::<f64>().is_ok_and(|float| float >= EXACT_IN_A_FLOAT)
        && let Ok(scaled) = parse_decimal::<Decimal128Type>(&digits, 38, PLACES as i8)
    {
        let one = 10i128.pow(PLACES.into());
        let is_whole = scaled % one == 0 && u64::try_from(scaled / one).is_ok();
        let (length, places) = if is_whole { (20, 0) } else { (38, PLACES.into()) };
        *expr = cast(text(digits), DataType::Decimal(ExactNumberInfo::PrecisionAndScale(length, places)));
    }
}
