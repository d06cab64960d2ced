//! Computes one call for every row of a forest.
//!
//! Each aggregate is a state for one row and a way to join two states. `fold` does the rest, for any frame.

use std::cell::Cell;
use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, make_comparator,
};
use datafusion::arrow::compute::{SortOptions, concat};
use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Float64Type};
use datafusion::common::Result;

use super::forest::{Entry, Forest, NONE};
use super::results::Results;
use super::{Call, Frame, Function};
use crate::rewrite::exactly;

/// By row.
pub struct Operands<'a> {
    pub values: &'a ArrayRef,
    pub filter: Option<&'a BooleanArray>,
    pub defaults: Option<&'a ArrayRef>,
}

pub fn evaluate(call: &Call, forest: &Forest, operands: Operands, result_type: &DataType) -> Result<Results> {
    let Operands { values, filter, defaults } = operands;
    let (frame, nulls) = (call.frame, values.logical_nulls());
    let counts = |row: usize| match call.keeps_nulls() {
        true => filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row)),
        false => nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)),
    };
    // The row that wins among those that count.
    let pick = |later_wins: &dyn Fn(usize, usize) -> bool| {
        let join =
            |a: u32, b: u32| if a == NONE || b != NONE && later_wins(a as usize, b as usize) { b } else { a };
        fold(forest, frame, |row| if counts(row) { row as u32 } else { NONE }, join)
    };
    let count = || fold(forest, frame, |row| u32::from(counts(row)), |a, b| a + b);

    Ok(match call.function {
        Function::Count => {
            Results::Values(Arc::new(Int64Array::from_iter_values(count().into_iter().map(i64::from))))
        }
        Function::Sum | Function::Avg => {
            let sums = sums(call, forest, values, &count())?;
            Results::Values(exactly(&sums, result_type).map_err(|_| call.refuse(TOO_LARGE))?)
        }
        Function::Min | Function::Max => {
            let compare = make_comparator(values, values, SortOptions::default())?;
            let loses = if call.function == Function::Min { Ordering::Greater } else { Ordering::Less };
            Results::Picks { values: values.clone(), picks: pick(&|a, b| compare(a, b) == loses) }
        }
        Function::First => Results::Picks { values: values.clone(), picks: pick(&|_, _| false) },
        Function::Last => Results::Picks { values: values.clone(), picks: pick(&|_, _| true) },
        Function::Lag(rows) => {
            let mut picks = vec![NONE; values.len()];
            for (entry, above) in forest.0.iter().zip(forest.rows_above(rows)) {
                picks[entry.row as usize] = match above {
                    NONE if defaults.is_some() => values.len() as u32 + entry.row,
                    NONE => NONE,
                    _ => forest.0[above as usize].row,
                };
            }
            let values = defaults.map_or(Ok(values.clone()), |defaults| concat(&[values, defaults]))?;
            Results::Picks { values, picks }
        }
        Function::Array => {
            let (lasts, mut earlier) = (pick(&|_, _| true), vec![NONE; values.len()]);
            // An item's predecessor in any list is the last item of the list of the row above it, or lies outside
            // that row's frame and so outside this one's too.
            for entry in forest.0.iter().filter(|entry| entry.above != NONE) {
                earlier[entry.row as usize] = lasts[forest.0[entry.above as usize].row as usize];
            }
            Results::Lists { values: values.clone(), lengths: count(), lasts, earlier }
        }
    })
}

const TOO_LARGE: &str = "the sum is too large for its type. Cast its values to double";

/// Sums or means, by row. Whole numbers and decimals are added exactly.
fn sums(call: &Call, forest: &Forest, values: &ArrayRef, counts: &[u32]) -> Result<ArrayRef> {
    let exact_scale = match values.data_type() {
        DataType::Decimal128(_, scale) => Some(*scale),
        of if of.is_integer() => Some(0),
        of if of.is_numeric() || of.is_null() => None,
        of => return Err(call.refuse(format!("path and subtree add only numbers, not {of}"))),
    };
    if let Some(scale) = exact_scale.filter(|_| call.function == Function::Sum) {
        let wide = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale);
        let (values, has_overflowed) = (exactly(values, &wide)?, Cell::new(false));
        let values = values.as_primitive::<Decimal128Type>();
        let add = |a: i128, b: i128| {
            let (sum, overflows) = a.overflowing_add(b);
            has_overflowed.set(has_overflowed.get() || overflows);
            sum
        };
        let sums =
            fold(forest, call.frame, |row| if values.is_valid(row) { values.value(row) } else { 0 }, add);
        if has_overflowed.get() {
            return Err(call.refuse(TOO_LARGE));
        }
        let sums = Decimal128Array::new(sums.into(), Some(counts.iter().map(|&count| count > 0).collect()));
        return Ok(Arc::new(sums.with_data_type(wide)));
    }
    let values = exactly(values, &DataType::Float64)?;
    let values = values.as_primitive::<Float64Type>();
    let mut sums = fold(
        forest,
        call.frame,
        |row| if values.is_valid(row) { values.value(row) } else { 0.0 },
        |a, b| a + b,
    );
    if call.function == Function::Avg {
        sums.iter_mut().zip(counts).for_each(|(sum, &count)| *sum /= f64::from(count));
    }
    Ok(Arc::new(Float64Array::new(sums.into(), Some(counts.iter().map(|&count| count > 0).collect()))))
}

/// By row, the join of the states of its frame's rows. `join` is associative, and on a path gets the earlier first.
fn fold<S: Copy>(
    forest: &Forest,
    frame: Frame,
    of_row: impl Fn(usize) -> S,
    join: impl Fn(S, S) -> S,
) -> Vec<S> {
    let entries = &forest.0[..];
    let mut states: Vec<S> = entries.iter().map(|entry| of_row(entry.row as usize)).collect();
    let links = || entries.iter().enumerate().filter(|(_, entry)| entry.above != NONE);
    match frame {
        Frame::Path | Frame::Preceding(u32::MAX) => {
            for (at, entry) in links() {
                states[at] = join(states[entry.above as usize], states[at]);
            }
            // Of the rows at one place, only the last has seen them all.
            for (at, entry) in links().rev() {
                if entries[entry.above as usize].place == entry.place {
                    states[entry.above as usize] = states[at];
                }
            }
        }
        Frame::Subtree => {
            for (at, entry) in links().rev() {
                states[entry.above as usize] = join(states[entry.above as usize], states[at]);
            }
            // Of the rows of one node, only the first has seen them all.
            for (at, entry) in links() {
                if entries[entry.above as usize].node == entry.node {
                    states[at] = states[entry.above as usize];
                }
            }
        }
        Frame::Preceding(rows) => slide(entries, &mut states, rows as usize + 1, join),
    }
    let mut by_row = states.clone();
    entries.iter().zip(states).for_each(|(entry, state)| by_row[entry.row as usize] = state);
    by_row
}

/// Joins each state with those above it, `width` in all.
///
/// A state cannot be taken out of a minimum, or exactly out of a sum of floats. So each row of the current path keeps
/// the join of a **span** of 1, 3, 7, 15, … rows that ends with it, as in a skew-binary list. A frame is then about
/// 2 log(width) spans, whatever the tree's shape.
fn slide<S: Copy>(entries: &[Entry], states: &mut [S], width: usize, join: impl Fn(S, S) -> S) {
    #[derive(Clone, Copy)]
    struct Step<S> {
        own: S,
        span: S,
        span_rows: u32,
    }
    let mut path: Vec<Step<S>> = Vec::new();
    for (entry, state) in entries.iter().zip(states) {
        let level = entry.level as usize;
        path.truncate(level);
        let mut step = Step { own: *state, span: *state, span_rows: 1 };
        if let Some(near) = path.last()
            && let Some(far) = path[..level - near.span_rows as usize].last()
            && near.span_rows == far.span_rows
        {
            step.span = join(join(far.span, near.span), step.own);
            step.span_rows = 2 * near.span_rows + 1;
        }
        // The frame's rows that are still to be joined.
        let mut rest = &path[(level + 1).saturating_sub(width)..];
        while let Some(last) = rest.last() {
            let fits = last.span_rows as usize <= rest.len();
            *state = join(if fits { last.span } else { last.own }, *state);
            rest = &rest[..rest.len() - if fits { last.span_rows as usize } else { 1 }];
        }
        path.push(step);
    }
}
