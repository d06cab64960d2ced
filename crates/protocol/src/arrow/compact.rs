//! The compact form of a path: an Arrow stream with one row for each **run** of consecutive ids at
//! consecutive depths. Only a run's last node may have a key or events, which the row holds.
//!
//! ```text
//! gap uint32, jump int64, nodes uint32, key utf8?, events list<struct<kind utf8, time int64?, body binary>>
//! ```
//!
//! A run starts `gap` depths and `jump` ids (modulo 2^64) after the end of the row before. Each record batch
//! counts from depth 0 and id 0, so it can be reused in any reply, and a reader sees if one is out of place.

use std::sync::{Arc, LazyLock};

use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, UInt32Type};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, UInt32Array};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;

use super::{malformed, schema, usual, write};
use crate::collector::Collector;
use crate::{Payloads, Result, Rows, limits};

static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    let columns = [("gap", DataType::UInt32), ("jump", DataType::Int64), ("nodes", DataType::UInt32)];
    schema::with_payload(columns.map(|(name, data_type)| Field::new(name, data_type, false)).into())
});

pub(crate) fn opening() -> Bytes {
    static OPENING: LazyLock<&[u8]> = LazyLock::new(|| write::schema_message(&SCHEMA).leak());
    Bytes::from_static(&OPENING)
}

/// The depths must rise.
pub(crate) fn write_part(rows: &Rows) -> Vec<u8> {
    let most = rows.len();
    let (mut gaps, mut jumps, mut lengths) =
        (Vec::with_capacity(most), Vec::with_capacity(most), Vec::with_capacity(most));
    let mut payloads = Payloads::with_capacity(most, rows.payloads.byte_len());
    let (mut first, mut next_depth, mut next_id) = (0, 0, 0u64);
    for (row, payload) in rows.payloads.iter().enumerate() {
        let after = (rows.depths[row].wrapping_add(1), rows.ids[row].wrapping_add(1));
        let is_continued = row + 1 < rows.len() && (rows.depths[row + 1], rows.ids[row + 1]) == after;
        if !is_continued || !payload.as_bytes().is_empty() {
            gaps.push(rows.depths[first].wrapping_sub(next_depth));
            jumps.push(rows.ids[first].wrapping_sub(next_id) as i64);
            lengths.push((row + 1 - first) as u32);
            payloads.push_payload(payload);
            (first, (next_depth, next_id)) = (row + 1, after);
        }
    }
    let columns: Vec<ArrayRef> = vec![
        Arc::new(UInt32Array::from(gaps)),
        Arc::new(Int64Array::from(jumps)),
        Arc::new(UInt32Array::from(lengths)),
    ];
    write::compressed_message(&write::record_batch(&SCHEMA, columns, &payloads))
}

/// The columns before the keys, for runs of one node each.
pub(super) fn runs_of_one(rows: &Rows) -> Vec<ArrayRef> {
    let next_depths = [0].into_iter().chain(rows.depths.iter().map(|depth| depth.wrapping_add(1)));
    let next_ids = [0].into_iter().chain(rows.ids.iter().map(|id| id.wrapping_add(1)));
    let gaps = rows.depths.iter().zip(next_depths).map(|(depth, next)| depth.wrapping_sub(next));
    let jumps = rows.ids.iter().zip(next_ids).map(|(id, next)| id.wrapping_sub(next) as i64);
    vec![
        Arc::new(UInt32Array::from_iter_values(gaps)),
        Arc::new(Int64Array::from_iter_values(jumps)),
        Arc::new(UInt32Array::from_value(1, rows.len())),
    ]
}

pub(super) fn check_schema(sent: &Schema) -> Result<SchemaRef> {
    (sent.fields() == SCHEMA.fields()).then_some(()).ok_or_else(|| malformed("not a compact path"))?;
    Ok(Arc::new(Schema::new(schema::loosen_all(sent.fields())?)))
}

/// Expands a batch of this format's own schema.
pub(super) fn collect(batch: &RecordBatch, nodes: &mut Collector) -> Result<()> {
    let [gaps, lengths] = [0, 2].map(|column| batch.column(column).as_primitive::<UInt32Type>().values());
    let jumps = batch.column(1).as_primitive::<Int64Type>().values();
    let sent = usual::payloads_of(batch).ok_or_else(|| malformed("a key or an event passes its limits"))?;

    // A few bytes could otherwise expand without bound.
    let too_long = || malformed("a run is empty, or passes the longest path");
    let count = lengths.iter().map(|&length| length as usize).sum::<usize>();
    (nodes.nodes() + count <= limits::PATH_NODES as usize).then_some(()).ok_or_else(too_long)?;
    let (mut depths, mut ids) = (Vec::with_capacity(count), Vec::with_capacity(count));
    let (mut depth, mut id) = (0u32, 0u64);
    for ((&gap, &jump), &length) in gaps.iter().zip(jumps).zip(lengths) {
        let (first, first_id) = (depth.saturating_add(gap), id.wrapping_add_signed(jump));
        (depth, id) = (first.saturating_add(length), first_id.wrapping_add(length.into()));
        if length == 0 || depth > limits::PATH_NODES {
            return Err(too_long());
        }
        depths.extend(first..depth);
        ids.extend((0..u64::from(length)).map(|position| first_id.wrapping_add(position)));
    }
    nodes.add_rows(Rows {
        depths,
        ids,
        parents: Vec::new(),
        payloads: sent.at_ends_of_runs(lengths),
        thinned: false,
    })
}
