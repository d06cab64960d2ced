//! A row of a stored level: one span's links, and the copies that hold its nodes.
//!
//! ```text
//! rows      (......a](....b](..........c](...d]
//! copies    [.................................]      a long stay: many rows use parts of one copy
//!           [...][...][..][.....][.....][.....]      short stays: one row lists several
//! ```
//!
//! Pages are postcard, and the table's filter holds each row's node id. Of two rows with one key, the later job's counts, unless it is a hole.

use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::{Keys, NodeId};
use serde::{Deserialize, Serialize};

use super::file::Extent;
use super::names::job_of;
use super::span::KeyFrames;
use super::table::Row;
use crate::skiptree::{Link, SpanKey};

/// The span that ends at `key.node`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpanRow {
    pub key: SpanKey,
    /// Ancestors that have spans too, from the root's side down. The span starts below the last.
    pub links: Vec<Link>,
    /// From the root's side down, with no gap. A **hole** has none, and leaves its nodes to the level below.
    pub copies: Vec<SpanCopy>,
    /// That wrote the row.
    pub job: u64,
}

/// A range of one path in a file, which this level or a lower one wrote.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpanCopy {
    /// The depths that are on the row's path. Below them the copy may follow another branch.
    pub used: Range<u32>,
    pub held: Range<u32>,
    pub last_id: NodeId,
    pub head: Place,
    /// In the head's file.
    pub keys: KeyFrames<Extent>,
    pub body: Place,
    /// About the memory of its nodes.
    pub weight: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub file: u64,
    pub extent: Extent,
}

impl SpanCopy {
    /// Uses the depths of `next` too, if that goes on in the same nodes.
    pub fn absorb(&mut self, next: &SpanCopy) -> bool {
        let goes_on =
            (self.last_id, &self.held, self.used.end) == (next.last_id, &next.held, next.used.start);
        if goes_on {
            self.used.end = next.used.end;
        }
        goes_on
    }

    /// The place of the frame that [`KeyFrames::holding`] chooses.
    pub fn keys(&self, keys: Keys) -> Option<Place> {
        self.keys.holding(keys).map(|extent| Place { file: self.head.file, extent })
    }

    /// Of all its frames.
    pub fn places(&self) -> impl Iterator<Item = Place> + use<> {
        let keys = [self.keys(Keys::Matching), self.keys(Keys::All)];
        [self.head].into_iter().chain(keys.into_iter().flatten().dedup()).chain([self.body])
    }
}

impl SpanRow {
    pub fn hole(key: SpanKey, links: Vec<Link>) -> Self {
        SpanRow { key, links, copies: Vec::new(), job: 0 }
    }

    pub fn is_hole(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn depths(&self) -> Range<u32> {
        self.links.last().map_or(0, |top| top.depth + 1)..self.key.node.depth + 1
    }
}

impl Row for SpanRow {
    type Key = SpanKey;

    fn key(&self) -> SpanKey {
        self.key
    }

    fn hashes(&self) -> [Option<u64>; 2] {
        [Some(self.key.node.id), None]
    }

    /// A span is built again if it was lost, so the later row is the better one.
    fn absorb(&mut self, other: &Self) {
        // guard later-copy-wins: `other.job) >` -> `other.job) <`
        if (!other.is_hole(), other.job) > (!self.is_hole(), self.job) {
            self.clone_from(other);
        }
    }

    /// The rows of a cell repeat most of their links, which compression finds. A page of format 3 starts with
    /// its number of rows, so a zero tells this one from it.
    fn encode(rows: &[Self], page: &mut Vec<u8>) {
        page.push(0);
        *page = postcard::to_extend(rows, std::mem::take(page)).expect("rows are plain data");
    }

    fn decode(page: &[u8]) -> Option<Vec<Self>> {
        match page {
            [0, rows @ ..] => postcard::from_bytes(rows).ok(),
            old => Some(postcard::from_bytes::<Vec<RowV3>>(old).ok()?.into_iter().map(upgraded).collect()),
        }
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.links[..]) + size_of_val(&self.copies[..])
    }
}

/// The key, the links, the row's own copy, and one above it that ends at a fork.
type RowV3 = (SpanKey, Vec<Link>, Option<CopyV3>, Option<(Link, CopyV3)>);
/// The file, the head, the body and the weight.
type CopyV3 = (u64, Extent, Extent, u32);

fn upgraded((key, links, own, shared): RowV3) -> SpanRow {
    let mut row = SpanRow::hole(key, links);
    let mut start = row.depths().start;
    for (end, (file, head, body, weight)) in shared.into_iter().chain(own.map(|own| (key.node, own))) {
        let held = std::mem::replace(&mut start, end.depth + 1)..end.depth + 1;
        let [head, body] = [head, body].map(|extent| Place { file, extent });
        let keys = KeyFrames::default();
        row.copies.push(SpanCopy { used: held.clone(), held, last_id: end.id, head, keys, body, weight });
        row.job = job_of(file);
    }
    row
}
