//! Reads a reply's record batch in bulk, if it has the types that our servers send.
//!
//! Checking a whole column takes a fraction of the time that checking each value does. Whatever is unusual or malformed
//! is left to [`super::columns`], so that it has one meaning and one error.

use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, UInt32Type, UInt64Type};
use arrow_array::{Array, ArrayRef, BinaryArray, RecordBatch};

use crate::collector::check_reply_bytes;
use crate::varint::number_bytes;
use crate::{Payloads, Rows, limits};

pub(super) fn rows_of(batch: &RecordBatch) -> Option<Rows> {
    let column = |name| without_nulls(batch.column_by_name(name));
    let parents = match batch.column_by_name("parent") {
        Some(parents) => parents.as_primitive_opt::<UInt64Type>()?.iter().collect(),
        None => Vec::new(),
    };
    Some(Rows {
        depths: column("depth")?.as_primitive_opt::<UInt32Type>()?.values().to_vec(),
        ids: column("id")?.as_primitive_opt::<UInt64Type>()?.values().to_vec(),
        parents,
        payloads: payloads_of(batch)?,
        thinned: false,
    })
}

pub(super) fn payloads_of(batch: &RecordBatch) -> Option<Payloads> {
    let keys = batch.column_by_name("key")?.as_binary_opt::<i32>()?;
    let lists = without_nulls(batch.column_by_name("events"))?.as_list_opt::<i32>()?;
    let events = without_nulls(Some(lists.values()))?.as_struct_opt()?;
    let kinds = without_nulls(events.column_by_name("kind"))?.as_binary_opt::<i32>()?;
    let times = events.column_by_name("time")?.as_primitive_opt::<Int64Type>()?;
    let bodies = without_nulls(events.column_by_name("body"))?.as_binary_opt::<i32>()?;

    let [(_, key), (_, most_events), (shortest_kind, kind), (_, body)] =
        [keys.value_offsets(), lists.value_offsets(), kinds.value_offsets(), bodies.value_offsets()]
            .map(lengths);
    let is_within_limits = key <= limits::KEY_BYTES
        && most_events <= limits::NODE_EVENTS
        && kind <= limits::KIND_BYTES
        && body <= limits::BODY_BYTES;
    let are_kinds = shortest_kind > 0 && are_text(kinds) && !kinds.value_data().contains(&b',');
    (is_within_limits && are_kinds && are_text(keys)).then_some(())?;

    let widest_time = times.values().iter().fold(0, |widest, &time| widest | (time ^ (time >> 63)));
    let bytes = [keys, kinds, bodies].iter().map(|column| column.value_data().len()).sum::<usize>()
        + number_bytes(key + 1) * keys.len().min(keys.len() - keys.null_count() + events.len() + 1)
        + (1 + number_bytes(2 * body + 1) + number_bytes(widest_time)) * events.len();
    check_reply_bytes(bytes).ok()?;
    let mut payloads = Payloads::with_capacity(keys.len(), bytes);
    for (key, items) in keys.iter().zip(lists.value_offsets().windows(2)) {
        let event = |at| (kinds.value(at), times.is_valid(at).then(|| times.value(at)), bodies.value(at));
        payloads.push_raw(key, (items[0] as usize..items[1] as usize).map(event));
    }
    let fits = |payload: crate::Payload| payload.as_bytes().len() <= limits::BATCH_BYTES;
    (bytes <= limits::BATCH_BYTES || payloads.iter().all(fits)).then_some(payloads)
}

fn without_nulls(column: Option<&ArrayRef>) -> Option<&ArrayRef> {
    column.filter(|column| column.null_count() == 0)
}

/// Of the shortest value and the longest. Arrow has checked that the offsets rise.
fn lengths(offsets: &[i32]) -> (usize, usize) {
    let each = offsets.iter().zip(&offsets[1..]).map(|(start, end)| end - start);
    let (least, most) =
        each.fold((i32::MAX, 0), |(least, most), length| (least.min(length), most.max(length)));
    (least as usize, most as usize)
}

fn are_text(column: &BinaryArray) -> bool {
    column.value_data().is_ascii() || column.iter().flatten().all(|value| str::from_utf8(value).is_ok())
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow_ipc::reader::read_record_batch;
    use arrow_ipc::writer::StreamWriter;
    use bytes::Bytes;

    use super::super::frames::Frames;
    use super::super::{columns, schema, sizes};
    use super::*;
    use crate::Event;
    use crate::collector::{Collector, Side};

    #[test]
    fn a_batch_with_any_byte_changed_is_read_as_it_is_value_by_value_or_is_left_to_that() {
        let mut rows = Rows::default();
        for node in 0..11u8 {
            let time = (node % 4 > 0).then_some(3 - i64::from(node));
            let kind = ["é", "a-b"][usize::from(node / 6)];
            let events = vec![Event { kind, time, body: b"step" }; usize::from(node % 3)];
            rows.payloads.push([Some("kéy"), None, Some(""), None][usize::from(node % 4)], events);
            rows.depths.push(node.into());
            rows.ids.push(node.into());
            rows.parents.push(u64::from(node).checked_sub(1));
        }
        let read = |mut stream: Bytes| {
            let frame = Frames::default().next(&mut stream).ok()??;
            let (header, body) = (frame.header().ok()?, frame.body());
            let (message, none) = (header.header_as_record_batch()?, HashMap::new());
            sizes::declared(message, &body).ok()?;
            let schema = schema::for_decoding(&schema::FOREST, Side::Reply).unwrap();
            let batch =
                read_record_batch(&body.into(), message, schema, &none, None, &header.version()).ok()?;
            let (in_bulk, mut each) = (rows_of(&batch)?, Collector::new(Side::Reply));
            columns::collect_any(&batch, &mut each).unwrap();
            assert_eq!(in_bulk, each.take_rows());
            Some(in_bulk)
        };
        let mut writer = StreamWriter::try_new(Vec::new(), &schema::FOREST).unwrap();
        writer.write(&rows.to_record_batch()).unwrap();
        let mut stream = Bytes::from(writer.into_inner().unwrap());
        Frames::default().next(&mut stream).unwrap();
        assert_eq!(read(stream.clone()), Some(rows));
        for (at, change) in
            (0..stream.len()).flat_map(|at| [1, 2, 4, 8, 0x80, 0xff].map(|change| (at, change)))
        {
            let mut changed = stream.to_vec();
            changed[at] ^= change;
            read(changed.into());
        }
    }
}
