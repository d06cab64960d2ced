//! The levels of formats 3 to 10, which are only read: their manifest, and the lists of nodes that waited for a span.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::after_header;
use super::jobs::Jobs;
use super::record::{Record, Versioned};
use super::span_row::SpanRow;
use super::table::{Merge, Table};
use crate::base::wire::unframe;
use crate::skiptree::{Link, STORED_LEVELS};

/// All that it names is derived. An absent one reads as the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LevelsManifest {
    pub version: u64,
    /// 0 until it was begun.
    pub first_job: u64,
    pub levels: [Level; STORED_LEVELS],
    /// For each partition, the slots whose marks are in the lowest level or in one of its lists.
    pub taken: Vec<RangeSet<u64>>,
    pub jobs: Jobs<Work>,
    /// The key in the folder after which the search for orphans goes on.
    pub searched_to: String,
}

impl LevelsManifest {
    pub fn has_begun(&self) -> bool {
        self.first_job > 0
    }

    /// The slot after a partition's last whose marks are taken.
    pub fn end(&self, partition: u16) -> u64 {
        self.taken.get(usize::from(partition)).and_then(RangeSet::last).map_or(0, |slots| slots.end)
    }

    pub fn files(&self) -> u64 {
        self.levels.iter().map(Level::files).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.levels.iter().map(Level::bytes).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Level {
    pub table: Table<SpanRow>,
    /// Oldest first.
    pub waiting: Vec<Waiting>,
    pub span_files: u64,
    pub span_bytes: u64,
}

impl Level {
    pub fn files(&self) -> u64 {
        self.table.file_count() + self.span_files
    }

    pub fn bytes(&self) -> u64 {
        self.table.bytes() + self.span_bytes
    }
}

/// A [`NodeList`] in a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    pub file: u64,
    pub bytes: u32,
    pub nodes: u32,
    /// How far the fastest path went during the job that wrote it, in nodes.
    pub gain: u32,
    /// When the first slot was written of the window that it stems from.
    pub since_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    /// Takes the marks in these slots of each partition.
    Window(Vec<Range<u64>>),
    /// Builds the spans that these lists wait for.
    Lists {
        level: usize,
        files: Vec<u64>,
    },
    Merge {
        level: usize,
        merge: Merge,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeList {
    pub nodes: Vec<Link>,
    /// Their rows in the level below, which save looking those up. Formats 1 to 7 end before them.
    #[serde(skip)]
    pub rows: Vec<SpanRow>,
}

impl Record for LevelsManifest {
    const MAGIC: [u8; 4] = *b"RLLM";
    const VERSION: u16 = 4;
}

impl Versioned for LevelsManifest {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

impl Record for NodeList {
    const MAGIC: [u8; 4] = *b"RLNL";

    fn decode(bytes: &[u8]) -> Option<Self> {
        let fields = after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?;
        let (nodes, rest) = postcard::take_from_bytes(fields).ok()?;
        Some(NodeList { nodes, rows: postcard::from_bytes(rest).unwrap_or_default() })
    }
}
