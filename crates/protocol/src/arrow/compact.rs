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
use arrow_array::{Array, ArrayRef, Int64Array, RecordBatch, UInt32Array};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;

use super::{malformed, schema, write};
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
pub(super) fn runs_of_one(rows: &Rows) -> (SchemaRef, Vec<ArrayRef>) {
    let next_depths = [0].into_iter().chain(rows.depths.iter().map(|depth| depth.wrapping_add(1)));
    let next_ids = [0].into_iter().chain(rows.ids.iter().map(|id| id.wrapping_add(1)));
    let gaps = rows.depths.iter().zip(next_depths).map(|(depth, next)| depth.wrapping_sub(next));
    let jumps = rows.ids.iter().zip(next_ids).map(|(id, next)| id.wrapping_sub(next) as i64);
    let columns: Vec<ArrayRef> = vec![
        Arc::new(UInt32Array::from_iter_values(gaps)),
        Arc::new(Int64Array::from_iter_values(jumps)),
        Arc::new(UInt32Array::from_value(1, rows.len())),
    ];
    (Arc::new(Schema::new(&SCHEMA.fields()[..columns.len()])), columns)
}

pub(super) fn check_schema(sent: &Schema) -> Result<SchemaRef> {
    (sent.fields() == SCHEMA.fields()).then(|| SCHEMA.clone()).ok_or_else(|| malformed("not a compact path"))
}

/// Expands a batch of this format's own schema.
pub(super) fn collect(batch: &RecordBatch, nodes: &mut Collector) -> Result<()> {
    let [gaps, lengths] = [0, 2].map(|column| batch.column(column).as_primitive::<UInt32Type>());
    let (jumps, keys) = (batch.column(1).as_primitive::<Int64Type>(), batch.column(3).as_string::<i32>());
    let lists = batch.column(4).as_list::<i32>();
    let (offsets, events) = (lists.value_offsets(), lists.values().as_struct());
    let (kinds, times) = (events.column(0).as_string::<i32>(), events.column(1).as_primitive::<Int64Type>());
    let bodies = events.column(2).as_binary::<i32>();

    let (mut depth, mut id) = (0u32, 0u64);
    for row in 0..batch.num_rows() {
        let (first, length) = (depth.saturating_add(gaps.value(row)), lengths.value(row));
        let (first_id, most) = (id.wrapping_add_signed(jumps.value(row)), limits::PATH_NODES);
        (depth, id) = (first.saturating_add(length), first_id.wrapping_add(length.into()));
        // A few bytes could otherwise expand without bound.
        if length == 0 || depth > most || nodes.nodes() + length as usize > most as usize {
            return Err(malformed("a run is empty, or passes the longest path"));
        }
        let items = offsets[row] as usize..offsets[row + 1] as usize;
        let key = keys.is_valid(row).then(|| keys.value(row).as_bytes());
        if items.is_empty() && key.is_none() {
            nodes.add_bare_nodes(first_id, first..depth);
            continue;
        }
        nodes.add_bare_nodes(first_id, first..depth - 1);
        for item in items {
            let time = times.is_valid(item).then(|| times.value(item));
            nodes.add_event(kinds.value(item).as_bytes(), time, bodies.value(item))?;
        }
        nodes.end_node(id.wrapping_sub(1), Some(u64::from(depth) - 1), key)?;
    }
    Ok(())
}
