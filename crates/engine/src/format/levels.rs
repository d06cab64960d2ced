//! A tree's stored levels: their manifest, their rows, and the lists of nodes that wait for a span.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::file::Extent;
use super::jobs::Jobs;
use super::record::{Record, Versioned};
use super::table::{Merge, Row, Table};
use crate::skiptree::{Link, STORED_LEVELS, SpanKey};

/// All that it names is derived. An absent one reads as the default, and everything is then built afresh.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LevelsManifest {
    pub version: u64,
    /// 0 until [`Self::begin`]. Files of earlier jobs belonged to a manifest that was lost.
    pub first_job: u64,
    pub levels: [Level; STORED_LEVELS],
    /// For each partition, the slots whose marks are in the lowest level or in one of its lists.
    pub taken: Vec<RangeSet<u64>>,
    pub jobs: Jobs<Work>,
    /// The key in the folder after which the search for orphans goes on.
    pub searched_to: String,
}

impl LevelsManifest {
    /// Caches are keyed by file name, so no number may come back when a lost manifest is begun again. Each
    /// starts at the store's time in milliseconds, which runs faster than jobs and swaps are counted.
    ///
    /// An absent one is first only created, since a copy of that write may land after it has been lost again.
    pub fn begin(&mut self, unix_ms: u64) {
        if self.version == 0 {
            self.version = 1;
        } else if !self.has_begun() {
            let first = unix_ms.max(1);
            (self.version, self.first_job, self.jobs.next, self.jobs.collected) =
                (first, first, first, first);
        }
    }

    pub fn has_begun(&self) -> bool {
        self.first_job > 0
    }

    /// The first slot of a partition whose marks are not taken.
    pub fn cursor(&self, partition: u16) -> u64 {
        let first = self.taken.get(usize::from(partition)).and_then(|slots| slots.get(&0));
        first.map_or(0, |slots| slots.end)
    }

    /// How many jobs of this member are building spans.
    pub fn builds_of(&self, member: u64) -> usize {
        self.jobs
            .claims
            .iter()
            .filter(|claim| claim.holder == member && claim.work.built_level().is_some())
            .count()
    }

    /// Records that the marks of these slots of each partition need no more work.
    pub fn take(&mut self, window: &[Range<u64>]) {
        self.taken.resize(self.taken.len().max(window.len()), Default::default());
        let taken = self.taken.iter_mut().zip(window).filter(|(_, slots)| !slots.is_empty());
        taken.for_each(|(taken, slots)| taken.insert(slots.clone()));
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
    /// For marks: when the first of their slots was written.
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

impl Work {
    pub fn level(&self) -> usize {
        match self {
            Work::Window(_) => 0,
            Work::Lists { level, .. } | Work::Merge { level, .. } => *level,
        }
    }

    /// `None` for a merge, which builds no span.
    pub fn built_level(&self) -> Option<usize> {
        (!matches!(self, Work::Merge { .. })).then(|| self.level())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeList(pub Vec<Link>);

/// The span that ends at `key.node`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpanRow {
    pub key: SpanKey,
    /// Ancestors that have spans too, from the root's side down. The span starts below the last.
    pub links: Vec<Link>,
    /// `None` if it was too large to copy, or unreadable. The level below then has its nodes.
    pub place: Option<Place>,
    /// If there is one, `place` holds only the nodes below its fork.
    pub shared: Option<Box<Shared>>,
}

/// The start of the spans of many branches, down to the node at which they part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shared {
    pub fork: Link,
    pub place: Place,
}

/// A span, or one of its two parts, as a file holds it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SpanCopy {
    /// The parent of its first node.
    pub top: Option<Link>,
    pub end: Link,
    pub place: Place,
}

impl SpanCopy {
    pub fn depths(&self) -> Range<u32> {
        self.top.map_or(0, |top| top.depth + 1)..self.end.depth + 1
    }
}

impl SpanRow {
    pub fn without_copy(key: SpanKey, links: Vec<Link>) -> Self {
        SpanRow { key, links, place: None, shared: None }
    }

    /// From the root's side down. A hole has none.
    pub fn copies(&self) -> impl DoubleEndedIterator<Item = SpanCopy> + use<> {
        let top = self.links.last().copied();
        let above =
            self.shared.as_ref().map(|shared| SpanCopy { top, end: shared.fork, place: shared.place });
        let top = above.map_or(top, |above| Some(above.end));
        above.into_iter().chain(self.place.map(|place| SpanCopy { top, end: self.key.node, place }))
    }

    pub fn depths(&self) -> Range<u32> {
        self.links.last().map_or(0, |top| top.depth + 1)..self.key.node.depth + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub file: u64,
    pub head: Extent,
    pub body: Extent,
    /// About the memory of its nodes.
    pub weight: u32,
}

impl Row for SpanRow {
    type Key = SpanKey;

    fn key(&self) -> SpanKey {
        self.key
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [Some(self.key.node.id), None]
    }

    /// A span is built again if it was lost, so the later copy is the better one.
    fn absorb(&mut self, other: &Self) {
        if other.place.map(|place| place.file) > self.place.map(|place| place.file) {
            self.clone_from(other);
        }
    }

    /// The rows of a cell repeat most of their links, which compression finds.
    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        *page = postcard::to_extend(rows, std::mem::take(page)).expect("rows are plain data");
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        postcard::from_bytes(page).ok()
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.links[..])
    }
}

impl Record for LevelsManifest {
    const MAGIC: [u8; 4] = *b"RLLM";
}

impl Versioned for LevelsManifest {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

impl Record for NodeList {
    const MAGIC: [u8; 4] = *b"RLNL";
}
