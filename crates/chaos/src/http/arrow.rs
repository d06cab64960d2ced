//! The contract's Arrow bodies.

use std::sync::Arc;

use anyhow::Context;
use arrow_array::types::Int32Type;
use arrow_array::{
    Array, ArrayRef, BinaryArray, DictionaryArray, Int64Array, ListArray, RecordBatch, StringArray,
    StructArray, UInt32Array, UInt64Array,
};
use arrow_buffer::OffsetBuffer;
use arrow_ipc::CompressionType;
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow_schema::{ArrowError, DataType, Field};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::content::{Event, Id, NewNode};
use crate::history::Format;
use crate::rows::Row;

/// Small enough that large appends are several record batches.
const RECORD_BATCH_ROWS: usize = 500;

pub fn encode(nodes: &[NewNode], format: Format) -> Vec<u8> {
    try_encode(nodes, format).expect("the columns have matching lengths and types")
}

fn try_encode(nodes: &[NewNode], format: Format) -> Result<Vec<u8>, ArrowError> {
    let compression = match format {
        Format::ArrowLz4 => Some(CompressionType::LZ4_FRAME),
        Format::ArrowZstd => Some(CompressionType::ZSTD),
        _ => None,
    };
    let mut columns: Vec<(_, ArrayRef)> = vec![
        ("id", Arc::new(UInt64Array::from_iter_values(nodes.iter().map(|node| node.id)))),
        ("parent", Arc::new(UInt64Array::from_iter(nodes.iter().map(|node| node.parent)))),
        ("events", Arc::new(event_lists(nodes, compression.is_some())?)),
    ];
    if nodes.iter().any(|node| node.content.key.is_some()) {
        let keys = StringArray::from_iter(nodes.iter().map(|node| node.content.key.as_deref()));
        columns.insert(2, ("key", Arc::new(keys)));
    }
    if compression.is_some() {
        columns.reverse();
    }
    let table = RecordBatch::try_from_iter(columns)?;
    let options = IpcWriteOptions::default().try_with_compression(compression)?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &table.schema(), options)?;
    for start in (0..nodes.len()).step_by(RECORD_BATCH_ROWS) {
        writer.write(&table.slice(start, RECORD_BATCH_ROWS.min(nodes.len() - start)))?;
    }
    writer.into_inner()
}

fn event_lists(nodes: &[NewNode], dictionary: bool) -> Result<ListArray, ArrowError> {
    let events = || nodes.iter().flat_map(|node| &node.content.events);
    let kinds = events().map(|event| event.kind.as_str());
    let kinds: ArrayRef = match dictionary {
        true => Arc::new(DictionaryArray::<Int32Type>::from_iter(kinds)),
        false => Arc::new(StringArray::from_iter(kinds.map(Some))),
    };
    let times: ArrayRef = Arc::new(Int64Array::from_iter(events().map(|event| event.time)));
    let bodies: ArrayRef = Arc::new(BinaryArray::from_iter(events().map(|event| Some(&event.body))));
    let items = StructArray::try_from(vec![("kind", kinds), ("time", times), ("body", bodies)])?;
    let offsets = OffsetBuffer::from_lengths(nodes.iter().map(|node| node.content.events.len()));
    let item = Field::new_list_field(items.data_type().clone(), true);
    ListArray::try_new(Arc::new(item), offsets, Arc::new(items), None)
}

/// Each row with its parent, if the reply is to have them.
pub fn decode_rows(body: &[u8], has_parents: bool) -> anyhow::Result<Vec<(Row, Option<Id>)>> {
    rows_of(StreamReader::try_new(body, None)?, has_parents)
}

/// The command line's Parquet, whose types depend on the values.
pub fn decode_parquet(file: Bytes, has_parents: bool) -> anyhow::Result<Vec<(Row, Option<Id>)>> {
    let fields = [("kind", DataType::Utf8), ("time", DataType::Int64), ("body", DataType::Binary)];
    let event = DataType::Struct(
        fields.into_iter().map(|(name, data_type)| Field::new(name, data_type, true)).collect(),
    );
    let events = DataType::new_list(event, true);
    let as_in_a_reply = |batch: RecordBatch| {
        let (schema, mut columns) = (batch.schema(), Vec::new());
        for (field, column) in schema.fields().iter().zip(batch.columns()) {
            let data_type = match field.name().as_str() {
                "depth" => &DataType::UInt32,
                "id" | "parent" => &DataType::UInt64,
                "events" => &events,
                _ => field.data_type(),
            };
            columns.push((field.name(), arrow_cast::cast(column, data_type)?));
        }
        RecordBatch::try_from_iter(columns)
    };
    let batches = ParquetRecordBatchReaderBuilder::try_new(file)?.build()?;
    rows_of(batches.map(|batch| as_in_a_reply(batch?)), has_parents)
}

fn rows_of(
    batches: impl Iterator<Item = Result<RecordBatch, ArrowError>>,
    has_parents: bool,
) -> anyhow::Result<Vec<(Row, Option<Id>)>> {
    let mut rows = Vec::new();
    for batch in batches {
        let table = StructArray::from(batch?);
        let depths: &UInt32Array = column(&table, "depth")?;
        let ids: &UInt64Array = column(&table, "id")?;
        let parents: Option<&UInt64Array> = has_parents.then(|| column(&table, "parent")).transpose()?;
        for (row, (key, events)) in contents(&table)?.enumerate() {
            let parent = parents.filter(|parents| parents.is_valid(row)).map(|parents| parents.value(row));
            rows.push((Row::new(depths.value(row), ids.value(row), key, &events), parent));
        }
    }
    Ok(rows)
}

/// Each row is a run of nodes, of which only the last has a key or events.
pub fn decode_compact(body: &[u8]) -> anyhow::Result<Vec<Row>> {
    let mut rows = Vec::new();
    for batch in StreamReader::try_new(body, None)? {
        let table = StructArray::from(batch?);
        let (gaps, lengths): (&UInt32Array, &UInt32Array) =
            (column(&table, "gap")?, column(&table, "nodes")?);
        let jumps: &Int64Array = column(&table, "jump")?;
        let (mut depth, mut id): (u32, Id) = (0, 0);
        for (row, (key, events)) in contents(&table)?.enumerate() {
            (depth, id) = (depth + gaps.value(row), id.wrapping_add_signed(jumps.value(row)));
            for is_last in (0..lengths.value(row)).rev().map(|left| left == 0) {
                rows.push(Row::new(depth, id, key.filter(|_| is_last), events.iter().filter(|_| is_last)));
                (depth, id) = (depth + 1, id + 1);
            }
        }
    }
    Ok(rows)
}

/// Each row's key and events.
fn contents(table: &StructArray) -> anyhow::Result<impl Iterator<Item = (Option<&str>, Vec<Event>)>> {
    let keys: &StringArray = column(table, "key")?;
    let lists: &ListArray = column(table, "events")?;
    let items = lists.values().as_any().downcast_ref().context("events are not structs")?;
    let kinds: &StringArray = column(items, "kind")?;
    let times: &Int64Array = column(items, "time")?;
    let bodies: &BinaryArray = column(items, "body")?;
    let event = |at: usize| Event {
        kind: kinds.value(at).into(),
        time: times.is_valid(at).then(|| times.value(at)),
        body: bodies.value(at).into(),
    };
    let events = move |span: &[i32]| (span[0] as usize..span[1] as usize).map(event).collect();
    Ok(keys.iter().zip(lists.offsets().windows(2).map(events)))
}

fn column<'a, T: 'static>(table: &'a StructArray, name: &str) -> anyhow::Result<&'a T> {
    let column = table.column_by_name(name).with_context(|| format!("no column `{name}`"))?;
    column.as_any().downcast_ref().with_context(|| format!("column `{name}` is {}", column.data_type()))
}
