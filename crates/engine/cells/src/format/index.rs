//! Where each cell is in a sorted file.
//!
//! ```text
//! index = frame("RLCF", version: u16, compressed(postcard(fences of pages, fences of routes)))
//! ```

use std::ops::{Range, RangeInclusive};

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::base::wire::{compress, decompress, frame, unframe};
use crate::label::Cell;
use crate::stored::file::Extent;

pub(super) const HEADER: &[u8] = b"RLCF\x01\x00";

/// Both lists are in the order of the cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub pages: Vec<PageFence>,
    pub routes: Vec<RouteFence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageFence {
    pub first: Cell,
    pub last: Cell,
    pub nodes: u32,
    /// Of its first frame.
    pub extent: Extent,
    pub copy: Option<CopyFrames>,
}

/// They follow the page's first frame. Those of keys may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyFrames {
    pub head: Extent,
    pub digest_keys: Extent,
    pub keys: Extent,
    pub body: Extent,
}

/// As a row of the spine has them.
impl From<[Extent; 4]> for CopyFrames {
    fn from([head, digest_keys, keys, body]: [Extent; 4]) -> Self {
        CopyFrames { head, digest_keys, keys, body }
    }
}

impl PageFence {
    pub fn whole(&self) -> Extent {
        self.copy.map_or(self.extent, |copy| self.extent.through(copy.body))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteFence {
    pub cell: Cell,
    pub ids: RangeInclusive<NodeId>,
    /// Of the whole cell in this file. The runs of a cell overlap in their ids, and much less in their depths.
    pub depths: Range<u32>,
    pub extent: Extent,
}

impl Index {
    /// The pages that may hold any of these cells.
    pub fn pages_of(&self, cells: RangeInclusive<Cell>) -> &[PageFence] {
        let pages = &self.pages[self.pages.partition_point(|page| page.last < *cells.start())..];
        &pages[..pages.partition_point(|page| page.first <= *cells.end())]
    }

    /// There are none unless the cell is bushy.
    pub fn routes_of(&self, cell: Cell) -> &[RouteFence] {
        let routes = &self.routes[self.routes.partition_point(|routes| routes.cell < cell)..];
        &routes[..routes.partition_point(|routes| routes.cell == cell)]
    }

    pub fn nodes(&self) -> u64 {
        self.pages.iter().map(|page| u64::from(page.nodes)).sum()
    }

    /// The cell with the most nodes in pages of its own, and their number.
    pub fn largest_cell(&self) -> (Cell, u64) {
        let cells =
            self.pages.chunk_by(|a, b| a.first == b.last).filter(|pages| pages[0].first == pages[0].last);
        let nodes =
            |pages: &[PageFence]| (pages[0].first, pages.iter().map(|page| u64::from(page.nodes)).sum());
        cells.map(nodes).max_by_key(|cell| cell.1).unwrap_or_default()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<PageFence>() * self.pages.capacity() + size_of::<RouteFence>() * self.routes.capacity()
    }

    pub fn encode(&self) -> Vec<u8> {
        frame([HEADER, &compress(&postcard::to_stdvec(self).expect("numbers are plain data"))].concat())
    }

    pub fn decode(frame: &[u8]) -> Option<Index> {
        postcard::from_bytes(&decompress(unframe(frame)?.strip_prefix(HEADER)?)?).ok()
    }
}
