//! Gives a part of a reply the key column of another, and leaves every buffer compressed as it is.

use arrow_ipc::{BodyCompression, BodyCompressionArgs, Buffer, FieldNode, Message, MessageArgs};
use arrow_ipc::{MessageHeader, MetadataVersion, RecordBatch, RecordBatchArgs};
use bytes::Bytes;
use flatbuffers::FlatBufferBuilder;

use super::frames::{Frame, Frames};
use super::malformed;
use crate::Result;

/// It follows `depth` and `id`, which have two buffers each.
const KEY_COLUMN: usize = 2;
const KEY_BUFFERS: std::ops::Range<usize> = 4..7;
const ALIGNMENT: usize = 8;

pub(crate) fn with_keys(part: Bytes, keys: Bytes) -> Result<Vec<u8>> {
    let frame =
        |mut bytes| Frames::default().next(&mut bytes)?.ok_or_else(|| malformed("a part is cut short"));
    splice(&frame(part)?, &frame(keys)?).ok_or_else(|| malformed("the keys are not those of the part"))
}

fn splice(part: &Frame, keys: &Frame) -> Option<Vec<u8>> {
    let [ours, theirs] = [part, keys].map(|frame| frame.header().ok()?.header_as_record_batch());
    let (ours, theirs) = (ours?, theirs.filter(|theirs| Some(theirs.length()) == ours.map(|b| b.length()))?);
    let mut columns: Vec<FieldNode> = ours.nodes()?.iter().copied().collect();
    *columns.get_mut(KEY_COLUMN)? = *theirs.nodes()?.iter().nth(KEY_COLUMN)?;

    let (mut buffers, mut contents, mut body_bytes) = (Vec::new(), Vec::new(), 0);
    for (number, (own, other)) in ours.buffers()?.iter().zip(theirs.buffers()?).enumerate() {
        let (body, buffer) =
            if KEY_BUFFERS.contains(&number) { (keys.body(), other) } else { (part.body(), own) };
        let bytes = body.get(buffer.offset().try_into().ok()?..)?.get(..buffer.length().try_into().ok()?)?;
        buffers.push(Buffer::new(body_bytes as i64, buffer.length()));
        body_bytes += bytes.len().next_multiple_of(ALIGNMENT);
        contents.push(body.slice_ref(bytes));
    }

    let mut builder = FlatBufferBuilder::new();
    let (codec, method) = ours.compression().map(|used| (used.codec(), used.method()))?;
    let batch = RecordBatchArgs {
        length: ours.length(),
        nodes: Some(builder.create_vector(&columns)),
        buffers: Some(builder.create_vector(&buffers)),
        compression: Some(BodyCompression::create(&mut builder, &BodyCompressionArgs { codec, method })),
        variadicBufferCounts: None,
    };
    let message = MessageArgs {
        version: MetadataVersion::V5,
        header_type: MessageHeader::RecordBatch,
        header: Some(RecordBatch::create(&mut builder, &batch).as_union_value()),
        bodyLength: body_bytes as i64,
        custom_metadata: None,
    };
    let message = Message::create(&mut builder, &message);
    builder.finish(message, None);
    let header = builder.finished_data();
    let header_bytes = header.len().next_multiple_of(ALIGNMENT);

    let prefix = [u32::MAX, header_bytes as u32].map(u32::to_le_bytes).concat();
    let mut spliced = Vec::with_capacity(prefix.len() + header_bytes + body_bytes);
    for bytes in [&prefix[..], header].into_iter().chain(contents.iter().map(|bytes| &bytes[..])) {
        spliced.extend_from_slice(bytes);
        spliced.resize(spliced.len().next_multiple_of(ALIGNMENT), 0);
    }
    Some(spliced)
}
