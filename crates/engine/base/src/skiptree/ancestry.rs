//! What a node knows about its ancestors.

use std::ops::Range;

use itertools::Itertools;
use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Levels, Tag};
use crate::base::id;
use crate::base::wire::{Reader, Writer};

/// A trail starts again at this length, which keeps its average cost at half of it.
const TRAIL_LINKS: usize = 8;
const SAME_BLOCK_DISTANCE: u32 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    pub depth: u32,
    pub id: NodeId,
}

impl Link {
    /// For a deeper node of the same path. One that is close below it, on consecutive ids, almost surely is.
    pub fn is_likely_in_block_of(self, below: Link) -> bool {
        let distance = below.depth - self.depth;
        distance < SAME_BLOCK_DISTANCE && self.id.wrapping_add(distance.into()) == below.id
    }
}

/// Each list runs from the root's side to the node's. The default is a root's ancestry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ancestry {
    pub depth: u32,
    pub tower: SmallVec<[Link; 20]>,
    pub trail: SmallVec<[Link; TRAIL_LINKS]>,
    /// The marked anchor, if there is one, and the nearest anchor. They may be the same node. Only formats 1 to 10 chose anchors,
    /// at which their spans end. A later node inherits them unchanged.
    pub anchors: SmallVec<[Link; 2]>,
    /// Where the earlier trails since the nearest anchor began. There are none unless stays are short.
    pub starts: SmallVec<[Link; 0]>,
    /// It lacks the starts, and of the tower all that follows from the trail and from its [`Self::base`].
    pub is_thin: bool,
    /// From a block that has labels. It is packed with the rest, and never stored with it.
    pub tag: Option<Tag>,
}

impl Ancestry {
    pub fn parent(&self) -> Option<NodeId> {
        self.tower.last().map(|link| link.id)
    }

    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.tower.iter().chain(&self.trail).chain(&self.anchors).chain(&self.starts).copied()
    }

    /// The nearest anchor that is known to be on a trunk.
    pub fn marked_anchor(&self) -> Option<Link> {
        self.anchors.iter().rev().nth(1).copied()
    }

    /// Turns the ancestry of the first of these nodes, each the parent of the next, into that of the last one's child
    /// in the same block.
    pub fn descend(&mut self, nodes: Range<NodeId>, levels: Levels) {
        // Only a node that is higher than all below it stays in the tower.
        let (mut stays, mut lowest) = (SmallVec::<[Link; 16]>::new(), 0);
        for id in nodes.clone().rev() {
            let level = levels.of(id);
            if level >= lowest {
                stays.push(Link { depth: self.depth + (id - nodes.start) as u32, id });
                lowest = level + 1;
            }
        }
        if let Some(highest) = stays.pop() {
            self.push_on_tower(highest, levels);
            self.tower.extend(stays.into_iter().rev());
        }
        self.depth += (nodes.end - nodes.start) as u32;
    }

    /// Of a node of which only the depth is known. Its child is thin, and has the node as its base.
    pub fn of_depth(depth: u32, tag: Tag) -> Ancestry {
        Ancestry { depth, is_thin: true, tag: Some(tag), ..Ancestry::default() }
    }

    /// The base by which a thin one must be completed before it can [cross](Self::cross), since that fills its trail.
    pub fn base_to_cross(&self) -> Option<NodeId> {
        self.base().filter(|_| self.trail.len() + 1 >= TRAIL_LINKS)
    }

    /// Turns the ancestry of `node` into that of a child in another block. A thin one stays thin.
    ///
    /// A full trail starts again at `node`.
    pub fn cross(&mut self, node: NodeId, levels: Levels) {
        let exit = Link { depth: self.depth, id: node };
        if self.trail.len() >= TRAIL_LINKS {
            self.push_start(self.trail.first().copied());
            self.trail.clear();
        }
        self.trail.push(exit);
        self.push_on_tower(exit, levels);
        self.depth += 1;
    }

    /// Drops what [`Self::complete`] can restore. One with a full trail stays whole: it is the next ones' base.
    pub fn thin(&mut self) {
        if (1..TRAIL_LINKS).contains(&self.trail.len()) {
            let (parent, trail) = (self.tower.last().copied(), &self.trail[..]);
            self.tower.drain(..self.tower.partition_point(|link| *link < trail[0]));
            self.tower.retain(|link| Some(*link) == parent || !trail.contains(link));
            self.starts.clear();
            self.is_thin = true;
        }
    }

    /// If this one is thin, the node whose ancestry completes it: the trail's start. That may be thin too,
    /// if its own block was replaced by a merge or its child was appended from [its depth alone](Self::of_depth).
    pub fn base(&self) -> Option<NodeId> {
        self.trail.first().filter(|_| self.is_thin).map(|start| start.id)
    }

    /// Makes a thin ancestry whole, given the whole one of its [`Self::base`].
    pub fn complete(&mut self, base: &Ancestry, levels: Levels) {
        let near = std::mem::replace(&mut self.tower, base.tower.clone());
        for link in near.into_iter().merge(self.trail.clone()) {
            self.push_on_tower(link, levels);
        }
        self.starts.clone_from(&base.starts);
        self.push_start(base.trail.first().copied());
        self.is_thin = false;
    }

    /// Each link is relative to the one below it, and the first to `near`, which is best the node's own id.
    pub fn encode(&self, near: NodeId, out: &mut Vec<u8>) {
        let node = Link { depth: self.depth, id: near };
        let is_parent_in_trail = self.is_thin && self.tower.last() == self.trail.last();
        out.number(self.depth);
        encode_links(&self.tower[..self.tower.len() - usize::from(is_parent_in_trail)], node, out);
        encode_links(&self.trail, node, out);
        encode_links(&self.anchors, node, out);
        // A whole ancestry omits an empty list of starts, so one that is there says "thin".
        if self.is_thin || !self.starts.is_empty() {
            encode_links(&self.starts, node, out);
        }
    }

    pub fn decode(near: NodeId, bytes: &[u8]) -> Option<Self> {
        let mut ancestry = Ancestry::default();
        ancestry.decode_over(near, bytes)?;
        Some(ancestry)
    }

    /// Only the depth and the parent, which is the nearest link of the tower or of the trail.
    pub fn decode_place(near: NodeId, bytes: &[u8]) -> Option<(u32, Option<NodeId>)> {
        let mut reader = Reader(bytes);
        let node = Link { depth: reader.number()?, id: near };
        for _tower_then_trail in 0..2 {
            let mut below = node;
            for _ in 0..reader.count()? {
                below = decode_link(below, &mut reader)?;
                if below.depth + 1 == node.depth {
                    return Some((node.depth, Some(below.id)));
                }
            }
        }
        (node.depth == 0).then_some((0, None))
    }

    /// In place, since moving an ancestry costs about as much as decoding it.
    pub fn decode_over(&mut self, near: NodeId, bytes: &[u8]) -> Option<()> {
        let mut reader = Reader(bytes);
        (self.depth, self.tag) = (reader.number()?, None);
        let node = Link { depth: self.depth, id: near };
        decode_links(&mut self.tower, node, &mut reader)?;
        decode_links(&mut self.trail, node, &mut reader)?;
        decode_links(&mut self.anchors, node, &mut reader)?;
        self.is_thin = reader.0 == [0];
        self.starts.clear();
        if !reader.0.is_empty() {
            decode_links(&mut self.starts, node, &mut reader)?;
        }
        if self.is_thin && self.tower.last() < Some(self.trail.last()?) {
            self.tower.extend(self.trail.last().copied());
        }
        Some(())
    }

    pub(super) fn push_on_tower(&mut self, ancestor: Link, levels: Levels) {
        let level = levels.of(ancestor.id);
        while self.tower.last().is_some_and(|link| levels.of(link.id) <= level) {
            self.tower.pop();
        }
        self.tower.push(ancestor);
    }

    fn push_start(&mut self, start: Option<Link>) {
        if self.starts.len() >= TRAIL_LINKS {
            self.starts.remove(0);
        }
        self.starts.extend(start);
        self.starts.retain(|start| Some(&*start) > self.anchors.last());
    }
}

fn encode_links(links: &[Link], mut below: Link, out: &mut Vec<u8>) {
    out.number(links.len());
    for &link in links.iter().rev() {
        encode_link(link, below, out);
        below = link;
    }
}

/// The distance in depth, and in its low two bits the cheapest of three ways to give the id. Formats 1 and 2
/// had a fourth, which gives its parts in full.
fn encode_link(link: Link, below: Link, out: &mut Vec<u8>) {
    let distance = u64::from(below.depth - link.depth);
    if link.id.wrapping_add(distance) == below.id {
        out.number(distance << 2);
    } else if id::same_stream(link.id, below.id) {
        out.number(distance << 2 | 1);
        out.number(below.id.wrapping_sub(link.id));
    } else {
        out.number(distance << 2 | 3);
        out.number(i64::from(id::bank(link.id)) - i64::from(id::bank(below.id)));
        out.number(i64::from(id::stream(link.id)) - i64::from(id::stream(below.id)));
        out.number(i64::from(id::sequence(link.id)) - i64::from(id::sequence(below.id)));
    }
}

#[inline]
fn decode_link(below: Link, reader: &mut Reader) -> Option<Link> {
    let tagged: u64 = reader.number()?;
    let distance = u32::try_from(tagged >> 2).ok()?;
    let id = match tagged & 3 {
        0 => below.id.wrapping_sub(distance.into()),
        1 => below.id.wrapping_sub(reader.number()?),
        2 => id::new(reader.number()?, reader.number()?, reader.number()?),
        _ => {
            let mut step = |unit| Some(reader.number::<i64>()?.cast_unsigned().wrapping_mul(unit));
            let (banks, streams) = (step(id::new(1, 0, 0))?, step(id::new(0, 1, 0))?);
            below.id.wrapping_add(banks).wrapping_add(streams).wrapping_add(step(1)?)
        }
    };
    Some(Link { depth: below.depth.checked_sub(distance)?, id })
}

fn decode_links<const N: usize>(
    links: &mut SmallVec<[Link; N]>,
    mut below: Link,
    reader: &mut Reader,
) -> Option<()> {
    links.clear();
    let count = reader.count()?;
    links.reserve(count);
    for _ in 0..count {
        below = decode_link(below, reader)?;
        links.push(below);
    }
    links.reverse();
    Some(())
}

#[cfg(test)]
impl Ancestry {
    /// As formats 1 to 10 did when a trail had started again: its start becomes the nearest anchor.
    pub(super) fn choose_anchor(&mut self) {
        self.anchors = self.anchors.last().into_iter().chain(self.trail.first()).copied().collect();
        self.starts.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_descent_through_many_nodes_is_one_through_each() {
        let (levels, mut at_once, mut singly) =
            (Levels { salt: 7 }, Ancestry::default(), Ancestry::default());
        for nodes in (0..500).map(|n| n << 32..(n << 32) + id::mix(n) % 300) {
            nodes.clone().for_each(|node| singly.descend(node..node + 1, levels));
            at_once.descend(nodes, levels);
            assert_eq!(at_once, singly);
        }
    }

    #[test]
    fn a_tower_holds_the_nearest_ancestor_of_every_level() {
        let levels = Levels { salt: 7 };
        let path: Vec<NodeId> = (0..3000).map(|n| id::new(n / 30 % 5, 9, n.into())).collect();
        let mut ancestry = Ancestry::default();
        for (depth, &node) in path.iter().enumerate() {
            let mut nearest: Vec<_> =
                (0..64).filter_map(|k| path[..depth].iter().rev().find(|&&a| levels.of(a) >= k)).collect();
            nearest.dedup();
            assert!(ancestry.tower.iter().rev().map(|link| &link.id).eq(nearest));
            assert!(ancestry.links().all(|link| path[link.depth as usize] == link.id));

            let mut bytes = Vec::new();
            ancestry.encode(node, &mut bytes);
            assert_eq!(Ancestry::decode(node, &bytes).as_ref(), Some(&ancestry));

            if depth % 30 == 29 {
                ancestry.cross(node, levels);
            } else {
                ancestry.descend(node..node + 1, levels);
            }
        }
    }

    /// The ids and ancestries of a path that stays `mean_stay` nodes in a block.
    fn scattered_path(mean_stay: u64, levels: Levels) -> Vec<(NodeId, Ancestry)> {
        let (mut path, mut ancestry) = (Vec::new(), Ancestry::default());
        for depth in 0..3000 {
            let node = id::new((id::mix(depth) % 5) as u16, 9, 0) + 7 * depth;
            path.push((node, ancestry.clone()));
            if id::mix(!depth).is_multiple_of(mean_stay) {
                ancestry.cross(node, levels);
                if depth % 5 == 0 && ancestry.trail.len() == 1 {
                    ancestry.choose_anchor();
                }
            } else {
                ancestry.descend(node..node + 1, levels);
            }
        }
        path
    }

    #[test]
    fn a_thin_ancestry_and_its_base_give_the_whole_one() {
        let levels = Levels { salt: 7 };
        for mean_stay in [1, 3, 20] {
            let path = scattered_path(mean_stay, levels);
            for (node, whole) in &path {
                let (mut thin, mut bytes) = (whole.clone(), Vec::new());
                thin.thin();
                thin.encode(*node, &mut bytes);
                assert_eq!(Ancestry::decode(*node, &bytes).as_ref(), Some(&thin));
                assert_eq!(Ancestry::decode_place(*node, &bytes), Some((whole.depth, whole.parent())));
                assert_eq!((thin.parent(), thin.marked_anchor()), (whole.parent(), whole.marked_anchor()));

                if thin.is_thin {
                    let (id, mut base) = path[thin.trail[0].depth as usize].clone();
                    base.thin();
                    assert_eq!((thin.base(), base.base()), (Some(id), None));
                    thin.complete(&base, levels);
                }
                assert_eq!(&thin, whole);
            }
        }
    }
}
