//! A part of a reply, and the names under which its ingredients are cached.

use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::reply::Group;
use rootline_protocol::{Format, Keys, NodeId};

use crate::admission::{Permit, Room};
use crate::query::select::Fingerprint;
use crate::runs::read::RunPart;
use crate::runs::span::FrameName;
use crate::store::Cached;

/// The nodes at some depths on the path to a node. They never change, however they are stored.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PathRange {
    pub tree: u64,
    pub towards: NodeId,
    pub start: u32,
    pub end: u32,
}

/// `Copy`, so that it holds no memory that the cache does not weigh.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum PartKey {
    Stored(FrameName),
    Run(RunPart),
    /// Holds `Columns`. What makes no difference to a group is left at its default, so that questions share it.
    Columns {
        nodes: PathRange,
        group: Group,
        shape: Shape,
    },
    /// Holds an [`Encoded`] part that no other shape of question can use.
    Whole {
        nodes: PathRange,
        shape: Shape,
    },
    /// Holds a `Segment`.
    Segment {
        tree: u64,
        last: NodeId,
        shape: Shape,
    },
}

impl From<FrameName> for PartKey {
    fn from(frame: FrameName) -> Self {
        PartKey::Stored(frame)
    }
}

impl From<RunPart> for PartKey {
    fn from(part: RunPart) -> Self {
        PartKey::Run(part)
    }
}

/// All that decides what a question makes of a node.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Shape {
    pub format: Format,
    pub filter: Fingerprint,
    pub matching_only: bool,
    pub keys: Keys,
}

#[derive(Clone, Default)]
pub struct Encoded {
    /// To be sent one after the other. There are none if there are no rows. JSON may be packed.
    pub chunks: Vec<Bytes>,
    /// The rows' depths, if only matching nodes are kept.
    pub matches: Option<Arc<[u32]>>,
}

impl Encoded {
    pub fn byte_len(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }

    /// The rest of the chunk that has the byte at `offset`.
    pub fn from(&self, mut offset: usize) -> &[u8] {
        for chunk in &self.chunks {
            match offset.checked_sub(chunk.len()) {
                Some(later) => offset = later,
                None => return &chunk[offset..],
            }
        }
        &[]
    }
}

impl Cached for Encoded {
    fn weight(&self) -> usize {
        self.byte_len() + self.matches.as_deref().map_or(0, size_of_val)
    }
}

/// With the permits for its memory.
pub struct Part {
    pub encoded: Encoded,
    pub _memory: (Option<Room>, Option<Permit>),
}
