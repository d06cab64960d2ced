//! Cuts a stream of bytes into Arrow messages.
//!
//! ```text
//! stream  = message* 0xFFFFFFFF 0x00000000
//! message = 0xFFFFFFFF (header length: 4 bytes) header body     the header gives the body's length
//! ```

use arrow_ipc::Message;
use bytes::{Buf, Bytes};
use flatbuffers::VerifierOptions;

use super::malformed;
use crate::Result;
use crate::error::bad_request;

pub(crate) const END_MARKER: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];
pub(super) const PREFIX: usize = 8;

/// One whole message.
pub(super) struct Frame {
    pub bytes: Bytes,
    body_start: usize,
}

impl Frame {
    pub fn header(&self) -> Result<Message<'_>> {
        parse_header(&self.bytes[PREFIX..self.body_start])
    }

    pub fn body(&self) -> Bytes {
        self.bytes.slice(self.body_start..)
    }
}

fn parse_header(bytes: &[u8]) -> Result<Message<'_>> {
    // A flatbuffer may refer to one table many times, so a small schema can unfold into a huge one.
    let options = VerifierOptions { max_tables: 10_000, max_apparent_size: 8 << 20, ..Default::default() };
    arrow_ipc::root_as_message_with_opts(&options, bytes).map_err(malformed)
}

/// What the first bytes of a message say about it.
enum Extent {
    EndMarker,
    /// It has at least this many bytes, which have not all come.
    NeedsHeader(usize),
    /// It has this many bytes, which have not all come.
    NeedsBody(usize),
    Whole {
        body_start: usize,
        length: usize,
    },
}

fn measure(bytes: &[u8]) -> Result<Extent> {
    let Some(mut prefix) = bytes.get(..PREFIX) else { return Ok(Extent::NeedsHeader(PREFIX)) };
    if prefix.get_u32_le() != u32::MAX {
        return Err(bad_request(
            "a message must start with 0xFFFFFFFF: this is no Arrow IPC stream, or has the legacy framing",
        ));
    }
    let body_start = match prefix.get_u32_le() {
        0 => return Ok(Extent::EndMarker),
        header_length => PREFIX + header_length as usize,
    };
    let Some(header) = bytes.get(PREFIX..body_start) else { return Ok(Extent::NeedsHeader(body_start)) };
    let body_length = usize::try_from(parse_header(header)?.bodyLength());
    let length = body_start + body_length.map_err(|_| malformed("a negative body length"))?;
    Ok(if bytes.len() < length { Extent::NeedsBody(length) } else { Extent::Whole { body_start, length } })
}

pub(crate) fn message_length(start: &[u8]) -> Result<Option<usize>> {
    Ok(match measure(start)? {
        Extent::EndMarker => Some(PREFIX),
        Extent::NeedsHeader(_) => None,
        Extent::NeedsBody(length) | Extent::Whole { length, .. } => Some(length),
    })
}

#[derive(Default)]
pub(super) struct Frames {
    /// The start of a message that spans chunks.
    partial: Vec<u8>,
    ended: bool,
}

impl Frames {
    /// Takes the next whole message off `chunk`; `None` once the chunk is used up.
    pub fn next(&mut self, chunk: &mut Bytes) -> Result<Option<Frame>> {
        while !self.ended {
            let spans_chunks = !self.partial.is_empty();
            let extent = measure(if spans_chunks { &self.partial } else { chunk })?;
            let mut take = |length| match spans_chunks {
                true => std::mem::take(&mut self.partial).into(),
                false => chunk.split_to(length),
            };
            match extent {
                Extent::EndMarker => {
                    take(PREFIX);
                    self.ended = true;
                }
                Extent::Whole { body_start, length } => {
                    return Ok(Some(Frame { bytes: take(length), body_start }));
                }
                Extent::NeedsHeader(_) | Extent::NeedsBody(_) if chunk.is_empty() => return Ok(None),
                Extent::NeedsHeader(length) | Extent::NeedsBody(length) => {
                    let available = chunk.len().min(length - self.partial.len());
                    self.partial.extend_from_slice(&chunk.split_to(available));
                }
            }
        }
        if chunk.is_empty() {
            Ok(None)
        } else {
            Err(bad_request("bytes follow the Arrow stream's end marker"))
        }
    }

    pub fn finish(&self) -> Result<()> {
        match (self.ended, self.partial.is_empty()) {
            (true, _) => Ok(()),
            (false, true) => {
                Err(bad_request("the Arrow stream has no end marker: it was cut, or never closed"))
            }
            (false, false) => Err(bad_request("the Arrow stream is cut inside a message")),
        }
    }
}
