//! Makes a table's rows of the nodes that a scan has found.

use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BinaryArray, BinaryBuilder, Int64Array, RecordBatch, RecordBatchOptions, StringArray,
    TimestampMillisecondArray, UInt64Array,
};
use datafusion::arrow::error::ArrowError;
use rootline_protocol::sql::{Column, Found, Scan, Table, messages};

/// As in DataFusion's own batches.
const BATCH_ROWS: usize = 8192;

#[derive(Default)]
struct Row<'a> {
    node: usize,
    seq: i64,
    kind: &'a [u8],
    time: Option<i64>,
    body: &'a [u8],
}

pub fn batches(scan: &Scan, encoded: &[u8]) -> Result<Vec<RecordBatch>, ArrowError> {
    let found: Found =
        messages::decode(encoded).ok_or_else(|| ArrowError::ParseError("a scan's reply".into()))?;
    let (mut rows, mut batches) = (Vec::with_capacity(BATCH_ROWS.min(found.payloads.len())), Vec::new());
    // In order, as the set's strings are.
    let kinds = scan.kinds.as_ref().map(|kinds| Vec::from_iter(kinds.iter().map(String::as_bytes)));
    for (node, payload) in found.payloads.iter().enumerate() {
        match scan.table {
            Table::Nodes => rows.push(Row { node, ..Row::default() }),
            Table::Events => {
                for (seq, event) in (0..).zip(payload.raw_events()) {
                    if kinds.as_ref().is_none_or(|kinds| kinds.binary_search(&event.kind).is_ok()) {
                        rows.push(Row { node, seq, kind: event.kind, time: event.time, body: event.body });
                    }
                }
            }
        }
        if rows.len() >= BATCH_ROWS || node + 1 == found.payloads.len() {
            for rows in rows.chunks(2 * BATCH_ROWS) {
                let columns = scan.columns.iter().map(|&name| column(name, rows, &found)).collect();
                let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
                batches.push(RecordBatch::try_new_with_options(scan.schema(), columns, &options)?);
            }
            rows.clear();
        }
    }
    Ok(batches)
}

fn column(name: Column, rows: &[Row], found: &Found) -> ArrayRef {
    let (rows, nodes) = (rows.iter(), rows.iter().map(|row| row.node));
    match name {
        Column::Id => Arc::new(UInt64Array::from_iter_values(nodes.map(|node| found.ids[node]))),
        Column::Parent => Arc::new(UInt64Array::from_iter(nodes.map(|node| found.parents[node]))),
        Column::Depth => Arc::new(Int64Array::from_iter_values(nodes.map(|node| found.depths[node].into()))),
        Column::Key => text(binary(nodes.map(|node| found.payloads.get(node).raw_key()))),
        Column::Committed => {
            let times = nodes.map(|node| Some(found.committed[node] as i64).filter(|&ms| ms > 0));
            Arc::new(TimestampMillisecondArray::from_iter(times).with_timezone("UTC"))
        }
        Column::Seq => Arc::new(Int64Array::from_iter_values(rows.map(|row| row.seq))),
        Column::Kind => text(binary(rows.map(|row| Some(row.kind)))),
        Column::Time => Arc::new(Int64Array::from_iter(rows.map(|row| row.time))),
        Column::Body => text(binary(rows.map(|row| Some(row.body)))),
        Column::Bytes => Arc::new(binary(rows.map(|row| Some(row.body)))),
    }
}

/// It has no spare room, which an operator that keeps it would count.
fn binary<'a>(values: impl ExactSizeIterator<Item = Option<&'a [u8]>> + Clone) -> BinaryArray {
    let mut array =
        BinaryBuilder::with_capacity(values.len(), values.clone().flatten().map(<[u8]>::len).sum());
    array.extend(values);
    array.finish()
}

/// Null where it is not UTF-8. Mostly all is, which one pass shows.
fn text(bytes: BinaryArray) -> ArrayRef {
    let one_by_one = |_| bytes.iter().map(|value| str::from_utf8(value?).ok()).collect();
    Arc::new(StringArray::try_from_binary(bytes.clone()).unwrap_or_else(one_by_one))
}
