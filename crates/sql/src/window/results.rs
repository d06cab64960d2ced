//! Builds a call's column for each batch.
//!
//! One long value can be the result of a million rows, and the lists along a path grow with the square of its length.
//! So their memory is reserved before they are built.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, UInt32Array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{cast, take};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;

use super::forest::NONE;

/// Every vector is by row.
pub enum Results {
    Values(ArrayRef),
    /// Indices into `values`.
    Picks {
        values: ArrayRef,
        picks: Vec<u32>,
    },
    /// A list is read backwards: from its last item, through `earlier`, for its length.
    Lists {
        values: ArrayRef,
        lengths: Vec<u32>,
        lasts: Vec<u32>,
        earlier: Vec<u32>,
    },
}

impl Results {
    pub fn columns(
        &self,
        batch_sizes: impl Iterator<Item = usize>,
        of: &DataType,
        memory: &MemoryReservation,
    ) -> Result<Vec<ArrayRef>> {
        if let Results::Lists { lengths, .. } = self {
            // Refuses lists that are far too long before the first is built.
            memory
                .new_empty()
                .try_grow(lengths.iter().map(|&length| length as usize).sum::<usize>().saturating_mul(4))?;
        }
        let mut end = 0;
        let rows = batch_sizes.map(|size| {
            end += size;
            end - size..end
        });
        rows.map(|rows| self.column(rows, of, memory)).collect()
    }

    fn column(&self, rows: Range<usize>, of: &DataType, memory: &MemoryReservation) -> Result<ArrayRef> {
        match self {
            // A slice would be counted as the whole column by each operator that holds it.
            Results::Values(values) => gather(values, rows.map(|row| row as u32).collect(), of, memory),
            Results::Picks { values, picks } => gather(values, picks[rows].to_vec(), of, memory),
            Results::Lists { values, lengths, lasts, earlier } => {
                let DataType::List(item) = of else { return internal_err!("array_agg cannot give {of}") };
                let lengths = &lengths[rows.clone()];
                let total: usize = lengths.iter().map(|&length| length as usize).sum();
                if total > i32::MAX as usize {
                    return resources_err!("the lists of one batch are too long");
                }
                let for_items = memory.new_empty();
                for_items.try_grow(total * size_of::<u32>())?;
                let mut items = Vec::with_capacity(total);
                for (&length, &last) in lengths.iter().zip(&lasts[rows]) {
                    let (start, mut item) = (items.len(), last);
                    for _ in 0..length {
                        items.push(item);
                        item = earlier[item as usize];
                    }
                    items[start..].reverse();
                }
                memory.try_grow(size_of_val(lengths))?;
                Ok(Arc::new(ListArray::try_new(
                    item.clone(),
                    OffsetBuffer::from_lengths(lengths.iter().map(|&length| length as usize)),
                    gather(values, items, item.data_type(), memory)?,
                    Some(lengths.iter().map(|&length| length > 0).collect()),
                )?))
            }
        }
    }
}

fn gather(values: &ArrayRef, picks: Vec<u32>, of: &DataType, memory: &MemoryReservation) -> Result<ArrayRef> {
    let picked = picks.iter().filter(|&&pick| pick != NONE);
    let bytes = picked.map(|&pick| bytes_of(values, pick as usize..pick as usize + 1));
    memory.try_grow(bytes.sum::<usize>() + picks.len() * of.primitive_width().unwrap_or(4))?;
    let nulls = picks.contains(&NONE).then(|| picks.iter().map(|&pick| pick != NONE).collect());
    Ok(cast(&take(values, &UInt32Array::new(picks.into(), nulls), None)?, of)?)
}

/// What a copy of some values takes beyond their fixed width.
fn bytes_of(values: &dyn Array, range: Range<usize>) -> usize {
    let between = |offsets: &[i32]| offsets[range.start] as usize..offsets[range.end] as usize;
    let with_width = |values: &ArrayRef, range: Range<usize>| {
        range.len() * values.data_type().primitive_width().unwrap_or(4) + bytes_of(values, range)
    };
    match values.data_type() {
        DataType::Utf8 => between(values.as_string::<i32>().value_offsets()).len(),
        DataType::Binary => between(values.as_binary::<i32>().value_offsets()).len(),
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            with_width(lists.values(), between(lists.value_offsets()))
        }
        DataType::Struct(_) => {
            values.as_struct().columns().iter().map(|field| with_width(field, range.clone())).sum()
        }
        of if of.is_primitive() => 0,
        // The tables have no such type, so the mean will do.
        _ => range.len() * values.get_buffer_memory_size().div_ceil(values.len().max(1)),
    }
}
