//! Encodes nodes as Arrow messages.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use arrow_array::builder::{ArrayBuilder, BinaryBuilder, Int64Builder, StringBuilder};
use arrow_array::{ArrayRef, ListArray, RecordBatch, StringArray, StructArray, UInt32Array, UInt64Array};
use arrow_buffer::OffsetBufferBuilder;
use arrow_ipc::writer::{
    DictionaryTracker, IpcDataGenerator, IpcWriteContext, IpcWriteOptions, write_message,
};
use arrow_ipc::{CompressionType, MetadataVersion};
use arrow_schema::SchemaRef;
use bytes::Bytes;

use super::{END_MARKER, schema};
use crate::{Batch, Payloads, Rows};

static PLAIN: LazyLock<IpcWriteOptions> =
    LazyLock::new(|| IpcWriteOptions::try_new(8, false, MetadataVersion::V5).expect("valid options"));

static ZSTD: LazyLock<IpcWriteOptions> = LazyLock::new(|| {
    let options = PLAIN.clone().try_with_compression(Some(CompressionType::ZSTD));
    options.and_then(|options| options.try_with_compression_level(Some(1))).expect("valid options")
});

thread_local! {
    /// Holds the ZSTD context, which costs more to make than a small part does to compress.
    static CONTEXT: RefCell<IpcWriteContext> = RefCell::default();
}

pub(crate) fn reply_opening() -> Bytes {
    static OPENING: LazyLock<&[u8]> = LazyLock::new(|| schema_message(&schema::REPLY).leak());
    Bytes::from_static(&OPENING)
}

pub(crate) fn forest_opening() -> Bytes {
    schema_message(&schema::FOREST).into()
}

impl Rows {
    /// With the columns of an Arrow reply, and `parent` among them if the rows have parents.
    ///
    /// # Panics
    /// If the bodies pass 2 GiB.
    pub fn to_record_batch(&self) -> RecordBatch {
        match self.parents.is_empty() {
            true => record_batch(&schema::REPLY, self.depths_and_ids(), &self.payloads),
            false => self.to_forest_record_batch(),
        }
    }

    /// The same for rows that are not one path, which has `parent` even if there are no rows.
    pub fn to_forest_record_batch(&self) -> RecordBatch {
        let mut columns = self.depths_and_ids();
        columns.push(Arc::new(UInt64Array::from_iter(&self.parents)));
        record_batch(&schema::FOREST, columns, &self.payloads)
    }

    pub(super) fn depths_and_ids(&self) -> Vec<ArrayRef> {
        vec![Arc::new(UInt32Array::from(self.depths.clone())), Arc::new(UInt64Array::from(self.ids.clone()))]
    }
}

pub(crate) fn write_part(rows: &Rows) -> Vec<u8> {
    compressed_message(&rows.to_record_batch())
}

pub(crate) fn write_plain_part(rows: &Rows) -> Vec<u8> {
    write_between(&[], &rows.to_record_batch(), &PLAIN, &[])
}

pub(super) fn compressed_message(batch: &RecordBatch) -> Vec<u8> {
    write_between(&[], batch, &ZSTD, &[])
}

pub(crate) fn write_batch(batch: &Batch, compress: bool) -> Vec<u8> {
    static OPENING: LazyLock<Vec<u8>> = LazyLock::new(|| schema_message(&schema::APPEND));
    let ids = UInt64Array::from_iter_values((0..batch.len() as u64).map(|n| batch.first_id.wrapping_add(n)));
    let parents = UInt64Array::from_iter(&batch.parents);
    let batch = record_batch(&schema::APPEND, vec![Arc::new(ids), Arc::new(parents)], &batch.payloads);
    write_between(&OPENING, &batch, if compress { &ZSTD } else { &PLAIN }, END_MARKER)
}

/// `columns` are those before the keys and events.
pub(super) fn record_batch(
    schema: &SchemaRef,
    mut columns: Vec<ArrayRef>,
    payloads: &Payloads,
) -> RecordBatch {
    columns.extend([keys(payloads), events(payloads)]);
    RecordBatch::try_new(schema.clone(), columns).expect("every column has one entry a node")
}

pub(super) fn keys(payloads: &Payloads) -> ArrayRef {
    let mut keys = StringBuilder::with_capacity(payloads.len(), 0);
    for (node, payload) in payloads.iter().enumerate() {
        // Nulls cost far less in bulk.
        if let Some(key) = payload.key() {
            keys.append_nulls(node - keys.len());
            keys.append_value(key);
        }
    }
    keys.append_nulls(payloads.len() - keys.len());
    Arc::new(keys.finish())
}

pub(super) fn events(payloads: &Payloads) -> ArrayRef {
    // Guesses that spare most regrowth: about one event a node, with a short kind.
    let events = payloads.len().min(payloads.byte_len() / 3);
    let mut kinds = BinaryBuilder::with_capacity(events, events * 8);
    let mut times = Int64Builder::with_capacity(events);
    let mut bodies = BinaryBuilder::with_capacity(events, payloads.byte_len());
    let mut offsets = OffsetBufferBuilder::new(payloads.len());
    for payload in payloads.iter() {
        let before = times.len();
        for event in payload.raw_events() {
            kinds.append_value(event.kind);
            times.append_option(event.time);
            bodies.append_value(event.body);
        }
        offsets.push_length(times.len() - before);
    }
    let kinds = StringArray::try_from_binary(kinds.finish()).expect("a payload's kinds are text");
    let fields: Vec<ArrayRef> = vec![Arc::new(kinds), Arc::new(times.finish()), Arc::new(bodies.finish())];
    let items = StructArray::new(schema::EVENT_FIELDS.clone(), fields, None);
    Arc::new(ListArray::new(schema::EVENT.clone(), offsets.finish(), Arc::new(items), None))
}

pub(super) fn schema_message(schema: &SchemaRef) -> Vec<u8> {
    let mut tracker = DictionaryTracker::new(false);
    let encoded = IpcDataGenerator {}.schema_to_bytes_with_dictionary_tracker(schema, &mut tracker, &PLAIN);
    let mut message = Vec::new();
    write_message(&mut message, encoded, &PLAIN).expect("writing to memory");
    message
}

fn write_between(before: &[u8], batch: &RecordBatch, options: &IpcWriteOptions, after: &[u8]) -> Vec<u8> {
    let mut tracker = DictionaryTracker::new(false);
    let (_no_dictionaries, encoded) = CONTEXT
        .with_borrow_mut(|context| IpcDataGenerator {}.encode(batch, &mut tracker, options, context))
        .expect("our own columns encode");
    let length = 8 + encoded.ipc_message.len().next_multiple_of(8) + encoded.arrow_data.len();
    let mut output = Vec::with_capacity(before.len() + length + after.len());
    output.extend_from_slice(before);
    write_message(&mut output, encoded, options).expect("writing to memory");
    output.extend_from_slice(after);
    output
}
