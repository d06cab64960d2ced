//! Which levels are stored, and where a node's row stands in one. Does no I/O.

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::{Levels, Link};

/// Stored levels are counted from 0, the lowest.
pub const STORED_LEVELS: usize = 3;

/// The order of a stored level's rows. Those that make up one span of the next level share a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpanKey {
    /// The node itself if it is in the next stored level, else its nearest ancestor there, else 0.
    pub cell: NodeId,
    pub node: Link,
}

#[derive(Clone, Copy, Debug)]
pub struct StoredLevels {
    pub levels: Levels,
    /// The skiptree's level for each, and then the one that makes the cells of the highest.
    pub numbers: [u32; STORED_LEVELS + 1],
}

impl StoredLevels {
    /// Whether the node is high enough. The lowest level also holds anchors, which need not be.
    pub fn reaches(self, level: usize, id: NodeId) -> bool {
        self.levels.of(id) >= self.numbers[level]
    }

    pub fn highest(self, id: NodeId) -> usize {
        (1..STORED_LEVELS).take_while(|&level| self.reaches(level, id)).count()
    }

    /// The last of these ancestors that is in `level`.
    pub fn nearest(self, level: usize, ancestors: &[Link]) -> Option<Link> {
        ancestors.iter().rfind(|link| self.reaches(level, link.id)).copied()
    }

    /// `ancestors` must hold the node's tower from the next level up, in order.
    pub fn key(self, level: usize, node: Link, ancestors: &[Link]) -> SpanKey {
        let root =
            if self.reaches(level + 1, node.id) { Some(node) } else { self.nearest(level + 1, ancestors) };
        SpanKey { cell: root.map_or(0, |root| root.id), node }
    }

    /// What a row of `level` links to, in order: the tower from that level up, and the anchors in its own cell.
    pub fn links(self, level: usize, tower: &[Link], anchors: &[Link]) -> Vec<Link> {
        let cell = self.nearest(1, tower);
        let anchors = anchors.iter().filter(|&&anchor| level == 0 && Some(anchor) > cell);
        let mut links: Vec<_> =
            tower.iter().filter(|link| self.reaches(level, link.id)).chain(anchors).copied().collect();
        links.sort_unstable();
        links.dedup();
        links
    }

    /// The key of each of a row's links, in the highest level that holds it.
    pub fn keys(self, links: &[Link]) -> impl Iterator<Item = SpanKey> {
        links.iter().enumerate().map(move |(at, &link)| self.key(self.highest(link.id), link, &links[..at]))
    }
}
