//! Decodes a stream message by message, adding up what each would expand to before expanding it.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow_array::ArrayRef;
use arrow_buffer::Buffer;
use arrow_ipc::reader::{read_dictionary, read_record_batch};
use arrow_schema::SchemaRef;
use bytes::Bytes;

use super::frames::{END_MARKER, Frame, Frames};
use super::{columns, compact, last_schema, malformed, plain, schema, sizes};
use crate::collector::{Collector, Side};
use crate::{Result, limits, rules};

/// One record batch of a reply. Its 32-bit offsets could not hold much more.
const REPLY_MESSAGE_BYTES: usize = 4 << 30;
/// Each delta copies its whole dictionary, so many small ones could cost without bound.
const DICTIONARY_COPY_BYTES: usize = 16 * limits::BATCH_BYTES;

#[derive(Default)]
pub(crate) struct Reader {
    frames: Frames,
    messages: usize,
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
    expanded_bytes: usize,
    copied_bytes: usize,
    is_compact: bool,
}

impl Reader {
    pub fn compact() -> Self {
        Reader { is_compact: true, ..Reader::default() }
    }

    /// Reads messages that were cut out of a reply.
    pub fn read_part(part: Bytes, nodes: &mut Collector) -> Result<()> {
        static SCHEMA: LazyLock<SchemaRef> =
            LazyLock::new(|| schema::for_decoding(&schema::REPLY, Side::Reply).expect("our own schema"));
        let mut reader = Reader { schema: Some(SCHEMA.clone()), ..Reader::default() };
        reader.push(part, nodes)?;
        reader.push(Bytes::from_static(END_MARKER), nodes)?;
        reader.finish()
    }

    /// Reads a whole request body.
    pub fn read_append(mut body: Bytes, nodes: &mut Collector) -> Result<()> {
        let schema = last_schema::skip(&mut body);
        let mut reader = Reader { messages: schema.iter().len(), schema, ..Reader::default() };
        reader.push(body, nodes)?;
        reader.finish()
    }

    pub fn push(&mut self, mut chunk: Bytes, nodes: &mut Collector) -> Result<()> {
        loop {
            let read = match self.frames.next(&mut chunk) {
                Ok(Some(frame)) => self.read(&frame, nodes),
                Ok(None) => return Ok(()),
                Err(error) => Err(error),
            };
            read.map_err(|error| error.at(format_args!("Arrow message {}", self.messages)))?;
            self.messages += 1;
        }
    }

    pub fn finish(self) -> Result<()> {
        self.frames.finish()?;
        self.schema.map(drop).ok_or_else(|| malformed("the stream has no schema"))
    }

    fn read(&mut self, frame: &Frame, nodes: &mut Collector) -> Result<()> {
        let header = frame.header()?;
        let Some(schema) = self.schema.clone() else {
            let sent = header.header_as_schema().ok_or_else(|| malformed("a schema must come first"))?;
            if !sent.endianness().equals_to_target_endianness() {
                return Err(malformed("big-endian streams are not supported"));
            }
            let sent = arrow_ipc::convert::try_fb_to_schema(sent).map_err(malformed)?;
            let schema = self.schema.insert(match self.is_compact {
                true => compact::check_schema(&sent)?,
                false => schema::for_decoding(&sent, nodes.side)?,
            });
            if nodes.side == Side::Append {
                last_schema::remember(&frame.bytes, schema);
            }
            return Ok(());
        };
        let (body, version) = (Buffer::from(frame.body()), header.version());
        if let Some(batch) = header.header_as_record_batch() {
            self.admit(batch, &body, nodes.side)?;
            if Arc::ptr_eq(&schema, &schema::LOOSE_APPEND)
                && let Some(collected) = plain::collect(batch, &body, nodes)
            {
                return collected;
            }
            let decoded = read_record_batch(&body, batch, schema, &self.dictionaries, None, &version);
            let decoded = decoded.map_err(|cause| sizes::undecodable(cause, batch, &body))?;
            nodes.reserve(decoded.num_rows(), body.len());
            return if self.is_compact {
                compact::collect(&decoded, nodes)
            } else {
                columns::collect(&decoded, nodes)
            };
        }
        let dictionary = header.header_as_dictionary_batch();
        let dictionary = dictionary.ok_or_else(|| malformed("expected a record batch or a dictionary"))?;
        let values = dictionary.data().ok_or_else(|| malformed("an empty dictionary"))?;
        self.admit(values, &body, nodes.side)?;
        read_dictionary(&body, dictionary, &schema, &mut self.dictionaries, &version)
            .map_err(|cause| sizes::undecodable(cause, values, &body))?;
        if dictionary.isDelta() {
            let extended = self.dictionaries.get(&dictionary.id());
            let copied = extended.and_then(|values| values.to_data().get_slice_memory_size().ok());
            self.copied_bytes += copied.unwrap_or_default();
        }
        rules::at_most(
            self.copied_bytes,
            DICTIONARY_COPY_BYTES,
            "a dictionary",
            "bytes summed over its deltas",
        )
    }

    /// Refuses a message whose buffers would pass the limit once decompressed.
    fn admit(&mut self, batch: arrow_ipc::RecordBatch<'_>, body: &[u8], side: Side) -> Result<()> {
        let bytes = sizes::declared(batch, body)?;
        self.expanded_bytes = self.expanded_bytes.saturating_add(bytes);
        match side {
            Side::Append => sizes::check_total(self.expanded_bytes, batch),
            Side::Reply => rules::at_most(bytes, REPLY_MESSAGE_BYTES, "a record batch", "bytes"),
        }
    }
}
