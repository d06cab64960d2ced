//! A window's bytes: a header, a locator from id to position, a table of its roots, and its blocks.

use std::ops::Range;

use rootline_protocol::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::base::wire::{compress, decompress, frame, unframe};
use crate::format::file::Extent;
use crate::skiptree::Link;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub file: u32,
    pub extent: Extent,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    /// For each stream, from its first id here to its last.
    pub streams: Vec<Range<NodeId>>,
    /// The locator's pages, with the first id of each.
    pub pages: Vec<(NodeId, Place)>,
    pub roots: Place,
    pub blocks: Vec<BlockPlace>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BlockPlace {
    pub start: u32,
    pub nodes: u32,
    pub head: Place,
    pub body: Extent,
}

impl Header {
    /// The page that has `id`, if the window does.
    pub fn page_of(&self, id: NodeId) -> Option<usize> {
        self.streams
            .get(self.streams.partition_point(|ids| ids.end <= id))
            .filter(|ids| ids.contains(&id))?;
        self.pages.partition_point(|page| page.0 <= id).checked_sub(1)
    }

    pub fn block_of(&self, position: u32) -> usize {
        self.blocks.partition_point(|block| block.start <= position) - 1
    }
}

/// Consecutive ids at consecutive positions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Located {
    pub id: NodeId,
    pub nodes: u32,
    pub position: u32,
}

pub struct Page(pub Vec<Located>);

impl Page {
    pub fn encode(runs: &[Located]) -> Vec<u8> {
        let mut end = 0;
        let gap = |run: &Located| run.id - std::mem::replace(&mut end, run.id + u64::from(run.nodes));
        let gaps: Vec<_> = runs.iter().map(gap).collect();
        let mut last = 0;
        let step =
            |run: &Located| run.position.wrapping_sub(std::mem::replace(&mut last, run.position)) as i32;
        let steps: Vec<_> = runs.iter().map(step).collect();
        seal(&(gaps, runs.iter().map(|run| run.nodes).collect::<Vec<_>>(), steps))
    }

    pub fn decode(bytes: &[u8]) -> Option<Page> {
        let (gaps, lengths, steps): (Vec<u64>, Vec<u32>, Vec<i32>) = open(bytes)?;
        let (mut end, mut position) = (0, 0u32);
        let runs = itertools::izip!(gaps, lengths, steps).map(|(gap, nodes, step)| {
            let id = end + gap;
            (end, position) = (id + u64::from(nodes), position.wrapping_add_signed(step));
            Located { id, nodes, position }
        });
        Some(Page(runs.collect()))
    }

    pub fn position(&self, id: NodeId) -> Option<u32> {
        let run = self.0[..self.0.partition_point(|run| run.id <= id)].last()?;
        (id - run.id < u64::from(run.nodes)).then(|| run.position + (id - run.id) as u32)
    }
}

/// A root's deepest ancestor in an earlier window of its group.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Exit {
    pub sibling: u8,
    pub position: u32,
    /// Above the root of this window.
    pub distance: u32,
}

/// Where a path goes on above a root: through some exits, nearest first, and then at a node known only by id.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Above {
    pub exits: Vec<Exit>,
    pub beyond: Option<Link>,
}

/// Stands also for the siblings that follow it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Root {
    pub position: u32,
    pub parent: Option<Link>,
    pub above: Above,
}

/// Consecutive positions of a block, each the parent of the next.
#[derive(Serialize, Deserialize)]
pub struct Chain {
    pub nodes: u32,
    pub origin: Origin,
}

#[derive(Serialize, Deserialize)]
pub enum Origin {
    Root {
        parent: Option<Link>,
        above: Above,
    },
    /// A root with the same parent as the block's last one.
    Sibling,
    /// Its parent is so many positions earlier, in this block.
    Near(u32),
    Far {
        position: u32,
        parent: Link,
    },
}

/// In preorder, every ancestor outside a block is an ancestor of its first node. These are those.
#[derive(Default, Serialize, Deserialize)]
pub struct Way {
    pub positions: Vec<Range<u32>>,
    pub depth: u32,
    pub above: Above,
}

#[derive(Serialize, Deserialize)]
pub struct BlockHead {
    pub way: Way,
    pub chains: Vec<Chain>,
    /// Runs of ids, each after the end of the last. Empty for a span, which has its own.
    pub ids: Vec<(i64, u32)>,
}

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    frame(compress(&postcard::to_stdvec(value).expect("windows are plain data")))
}

pub fn open<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(&decompress(unframe(bytes)?)?).ok()
}
