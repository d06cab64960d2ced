//! The spool's bytes.
//!
//! ```text
//! segment = record*
//! record  = "RLA1" (length: 4 bytes) (CRC-32 of the body: 4 bytes) body
//! ```
//!
//! A segment's bodies are [`Entry`]s in postcard's encoding. Each record is synced before the next is written, so a
//! crash can tear only the last.

use std::io::{self, Read};

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::line::Node;

const MAGIC: &[u8; 4] = b"RLA1";
pub const HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Parent {
    None,
    /// The node whose number is so much lower.
    Before(u64),
    Saved(NodeId),
}

/// Where a line came from: its connection, and how many waits that had sent before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Source {
    pub connection: u64,
    pub stretch: u32,
}

// It is stored as one integer, which means nothing after a restart.
impl From<u128> for Source {
    fn from(both: u128) -> Source {
        Source { connection: (both >> u32::BITS) as u64, stretch: both as u32 }
    }
}

impl From<Source> for u128 {
    fn from(Source { connection, stretch }: Source) -> u128 {
        u128::from(connection) << u32::BITS | u128::from(stretch)
    }
}

/// A *ticket* names a line while it has no number: a parked node, which waits for its parent, or a repeat.
///
/// New variants go last, since older spools must still be read.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// It has the next number.
    Numbered {
        #[serde(borrow)]
        node: Node<'a>,
        parent: Parent,
        ticket: Option<u64>,
        source: Option<Source>,
    },
    Parked {
        node: Node<'a>,
        ticket: u64,
    },
    /// The line is refused, needless, or taken anew in this same record.
    Struck {
        ticket: u64,
    },
    /// A line that repeats the node with this number.
    Repeat {
        node: Node<'a>,
        ticket: u64,
        number: u64,
    },
    /// The node with this number is never to be sent, since it is taken anew in this same record.
    Withdrawn {
        number: u64,
    },
}

/// Fills in the header, for which the record begins with room.
pub fn seal(record: &mut [u8]) {
    let (header, body) = record.split_at_mut(HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("the agent's memory is bounded");
    header.copy_from_slice(&[*MAGIC, length.to_le_bytes(), crc32fast::hash(body).to_le_bytes()].concat());
}

/// The body of the whole record with which these bytes begin.
pub fn body(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (!body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}

/// Whether a whole record begins anywhere in these bytes.
pub fn has_whole(bytes: &[u8]) -> bool {
    memchr::memmem::find_iter(bytes, MAGIC).any(|start| body(&bytes[start..]).is_some())
}

/// Reads the next record, header and all. Returns false at the file's end.
pub fn read(mut file: impl Read, record: &mut Vec<u8>) -> io::Result<bool> {
    record.clear();
    if file.by_ref().take(HEADER_BYTES as u64).read_to_end(record)? == 0 {
        return Ok(false);
    }
    let length =
        record.get(4..).and_then(<[u8]>::first_chunk).map_or(0, |length| u32::from_le_bytes(*length));
    file.take(length.into()).read_to_end(record)?;
    body(record).map(|_| true).ok_or_else(|| io::Error::other("a record is damaged"))
}

pub fn take_entry<'a>(rest: &mut &'a [u8]) -> io::Result<Entry<'a>> {
    let entry;
    (entry, *rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
    Ok(entry)
}
