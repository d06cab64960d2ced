//! The body of a streamed reply: `opening, part, separator, part, ..., closing`.
//!
//! A part depends on nothing but its own rows, so it can be encoded once and reused in any reply.

use bytes::Bytes;

pub use crate::arrow::{Columns, Group};
use crate::collector::{Collector, Side};
use crate::{Format, Result, Rows, arrow, json};

pub fn opening(format: Format) -> Bytes {
    match format {
        Format::Json => Bytes::from_static(json::OPENING),
        Format::Arrow => arrow::reply_opening(),
        Format::Compact => arrow::compact::opening(),
    }
}

/// For rows with parents, which have no compact form.
pub fn forest_opening(format: Format) -> Bytes {
    match format {
        Format::Json => opening(format),
        Format::Arrow | Format::Compact => arrow::forest_opening(),
    }
}

pub fn separator(format: Format) -> Bytes {
    match format {
        Format::Json => Bytes::from_static(b","),
        Format::Arrow | Format::Compact => Bytes::new(),
    }
}

pub fn closing(format: Format) -> Bytes {
    match format {
        Format::Json => Bytes::from_static(json::CLOSING),
        Format::Arrow | Format::Compact => Bytes::from_static(arrow::END_MARKER),
    }
}

/// Encodes rows, of which there must be at least one. In Arrow a part is one record batch with ZSTD
/// buffers. The result holds no spare capacity, so its length is its cost in a cache.
///
/// # Panics
/// In Arrow, if the rows' bodies pass 2 GiB.
pub fn encode_part(format: Format, rows: &Rows) -> Bytes {
    let part = match format {
        Format::Json => json::write_part(rows),
        Format::Arrow => arrow::write_part(rows),
        Format::Compact => arrow::compact::write_part(rows),
    };
    part.into_boxed_slice().into()
}

/// The same for a part that waits for its client. JSON must pass through [`json::unpack`] on its way there.
pub fn pack_part(format: Format, rows: &Rows) -> Bytes {
    match format {
        Format::Json => json::pack_part(rows).into_boxed_slice().into(),
        Format::Arrow | Format::Compact => encode_part(format, rows),
    }
}

/// A part in Arrow that is not compressed, for a file that is read more often than it is written.
pub fn plain_arrow_part(rows: &Rows) -> Bytes {
    arrow::write_plain_part(rows).into()
}

pub fn decode_arrow_part(part: Bytes) -> Result<Rows> {
    let mut nodes = Collector::new(Side::Reply);
    arrow::Reader::read_part(part, &mut nodes)?;
    Ok(nodes.take_rows())
}

/// The length of the Arrow message or end marker that begins with these bytes; `None` if they end in its header.
pub fn arrow_message_length(start: &[u8]) -> Result<Option<usize>> {
    arrow::message_length(start)
}

/// Decodes a whole reply.
pub fn decode(format: Format, body: Bytes) -> Result<Rows> {
    decode_chunks(format, [body])
}

/// Decodes a whole reply that is cut into chunks anywhere.
pub fn decode_chunks(format: Format, chunks: impl IntoIterator<Item = Bytes>) -> Result<Rows> {
    let mut decoder = Decoder::new(format);
    chunks.into_iter().try_for_each(|chunk| decoder.read(chunk))?;
    decoder.finish()
}

/// Decodes a reply as it arrives. The rows are a whole reply only once [`Decoder::finish`] succeeds.
pub struct Decoder {
    reader: Reader,
    nodes: Collector,
}

enum Reader {
    Json(json::Reader),
    Arrow(arrow::Reader),
}

impl Decoder {
    pub fn new(format: Format) -> Self {
        let reader = match format {
            Format::Json => Reader::Json(json::Reader::default()),
            Format::Arrow => Reader::Arrow(arrow::Reader::default()),
            Format::Compact => Reader::Arrow(arrow::Reader::compact()),
        };
        Decoder { reader, nodes: Collector::new(Side::Reply) }
    }

    /// Returns the rows that this chunk completes, which may be none.
    pub fn push(&mut self, chunk: Bytes) -> Result<Rows> {
        self.read(chunk)?;
        if let Reader::Json(reader) = &mut self.reader {
            reader.read_whole_nodes(&mut self.nodes)?;
        }
        Ok(self.nodes.take_rows())
    }

    /// Returns the last rows, or an error if the reply was cut short.
    pub fn finish(mut self) -> Result<Rows> {
        match self.reader {
            Reader::Json(reader) => reader.finish(&mut self.nodes)?,
            Reader::Arrow(reader) => reader.finish()?,
        }
        Ok(self.nodes.take_rows())
    }

    /// Like [`Decoder::push`], but keeps the rows for a later `push` or `finish` to return.
    pub fn read(&mut self, chunk: Bytes) -> Result<()> {
        match &mut self.reader {
            Reader::Json(reader) => reader.buffer(&chunk),
            Reader::Arrow(reader) => reader.push(chunk, &mut self.nodes)?,
        }
        Ok(())
    }
}
