//! One order for whole numbers, decimals and floats, since no type of Arrow's holds them all.
//!
//! A float with a fraction stands for its shortest digits, so that `0.1` equals the decimal `0.10`. A number's **place**
//! is the nearest float, and then its distance from that, in bytes that sort as the numbers do.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Float64Array};
use datafusion::arrow::compute::kernels::cast_utils::parse_decimal;
use datafusion::arrow::datatypes::{DataType, Decimal256Type, Float32Type, Float64Type, i256};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Volatility};

use super::function;
use super::numbers::exactly;

/// It holds any whole number and any decimal of up to 38 digits.
const DIGITS: u8 = 76;
const PLACES: i8 = 38;

pub fn place_of(number: Expr) -> Expr {
    let run = |args: &[ArrayRef]| Ok(Arc::new(places(&args[0])?) as ArrayRef);
    function::call("place", DataType::Binary, Volatility::Immutable, vec![number], run)
}

pub fn places(numbers: &ArrayRef) -> Result<BinaryArray> {
    let nearest = nearest_floats(numbers)?;
    if numbers.data_type().is_floating() {
        return Ok(nearest.iter().map(|float| Some(place(float?, i256::ZERO))).collect());
    }
    let exact = exactly(numbers, &DataType::Decimal256(DIGITS, PLACES))?;
    let one = i256::from_i128(10i128.pow(PLACES as u32));
    let pairs = nearest.iter().zip(exact.as_primitive::<Decimal256Type>());
    let each = pairs.map(|pair| {
        let (Some(float), Some(exact)) = pair else { return Ok(None) };
        let stands_for = match float.fract() {
            0.0 => i256::from_i128(float as i128) * one,
            _ => parse_decimal::<Decimal256Type>(&float.to_string(), DIGITS, PLACES)?,
        };
        Ok(Some(place(float, exact - stands_for)))
    });
    each.collect()
}

fn nearest_floats(numbers: &ArrayRef) -> Result<Float64Array> {
    let numbers = match numbers.data_type() {
        DataType::Float32 => {
            let by_digits = |real: f32| real.to_string().parse().expect("a float's own digits");
            let widen = |real: f32| if real.fract() == 0.0 { real.into() } else { by_digits(real) };
            return Ok(numbers.as_primitive::<Float32Type>().unary(widen));
        }
        // Arrow divides one rounded number by another.
        DataType::Decimal128(_, 1..) => &exactly(numbers, &DataType::Utf8)?,
        _ => numbers,
    };
    Ok(exactly(numbers, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}

fn place(nearest: f64, distance: i256) -> [u8; 40] {
    let nearest = if nearest.is_nan() { f64::NAN } else { nearest + 0.0 };
    let bits = if nearest < 0.0 { !nearest.to_bits() } else { nearest.to_bits() | 1 << 63 };
    let mut place = [0; 40];
    place[..8].copy_from_slice(&bits.to_be_bytes());
    place[8..].copy_from_slice(&(distance ^ i256::MIN).to_be_bytes());
    place
}
