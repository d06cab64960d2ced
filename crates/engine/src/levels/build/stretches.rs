//! Finds how far up each marked anchor's path must be copied, and cuts that stretch into spans.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Job;
use crate::format::block::Head;
use crate::format::span_row::SpanRow;
use crate::lsm::Visit;
use crate::skiptree::{Ancestry, Link, StoredLevels};

/// A stretch that is longer than this many spans ends early if others have its upper part too. Thin branches of a
/// thick trunk then share that.
const LONG_SPANS: u32 = 2;

/// A block whose file is older than this many jobs of its partition may have rows deep in the tables.
const OLD_JOBS: u64 = 512;

/// What a node's block says of it.
#[derive(Clone, Default)]
pub struct Above {
    /// From the lowest stored level up.
    tower: Vec<Link>,
    anchors: Vec<Link>,
    /// With the starts.
    trail: Vec<Link>,
    sizes: Sizes,
    pub is_old: bool,
}

/// Of a node's payload, on average in its block.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    pub plain: u32,
    pub compressed: u32,
}

/// The path from below `top` down to `end`, both of which belong to the lowest level.
#[derive(Clone)]
pub struct Stretch {
    pub end: Link,
    pub top: Option<Link>,
    /// The end's nearest ancestor in the next level.
    pub cell: Option<NodeId>,
    /// Some of the nodes between.
    pub known: Box<[Link]>,
    pub sizes: Sizes,
}

impl Stretch {
    pub fn depths(&self) -> Range<u32> {
        self.top.map_or(0, |top| top.depth + 1)..self.end.depth + 1
    }

    /// Its spans, given its `ids` and what lies above its top.
    pub fn cut(&self, ids: &[NodeId], above: &Above, stored: StoredLevels) -> Vec<SpanRow> {
        let (mut tower, mut anchors, mut rows) = (above.tower.clone(), above.anchors.clone(), Vec::new());
        let pass = |tower: &mut Vec<Link>, node: Link| {
            tower.retain(|link| stored.levels.of(link.id) > stored.levels.of(node.id));
            tower.push(node);
        };
        if let Some(top) = self.top {
            pass(&mut tower, top);
            anchors.push(top);
        }
        for node in self.depths().zip(ids).map(|(depth, &id)| Link { depth, id }) {
            if stored.reaches(0, node.id) || node == self.end {
                let (key, links) = (stored.key(0, node, &tower), stored.links(0, &tower, &anchors));
                rows.push(SpanRow::hole(key, links));
                pass(&mut tower, node);
            }
        }
        rows
    }
}

impl Job {
    /// The stretches that end at those `ends` that have no span, in the same order, and then the ones above
    /// those that end early.
    pub(super) async fn stretches(&self, mut ends: Vec<Link>) -> Result<Vec<Stretch>> {
        let (mut stretches, mut seen, stored) = (Vec::new(), FxHashSet::default(), self.stored);
        ends.retain(|end| seen.insert(end.id));
        while !ends.is_empty() {
            let above = self.above(ends.iter().map(|end| end.id).collect()).await?;
            let known = ends.drain(..).filter_map(|end| Some((end, above.get(&end.id)?))).collect();
            let key = |(end, above): &(Link, &Above)| (stored.key(0, *end, &above.tower), above.is_old);
            let unbuilt = self.unbuilt(0, known, key).await?;
            let early_top = |end: Link, above: &Above| {
                let is_far = |link: &Link| end.depth - link.depth > LONG_SPANS << stored.numbers[0];
                let at = above
                    .tower
                    .iter()
                    .rposition(is_far)
                    .filter(|&at| above.tower.get(at) > above.anchors.last());
                at.map(|at| stored.key(0, above.tower[at], &above.tower[..at]))
            };
            let mut sharers = FxHashMap::<_, usize>::default();
            unbuilt.iter().for_each(|(_, above)| *sharers.entry(above.anchors.last()).or_default() += 1);
            // A repair asks for every span of a stretch, and those are no branches.
            let alone = unbuilt
                .iter()
                .filter(|(_, above)| sharers[&above.anchors.last()] == 1 || !self.damaged.is_empty());
            let alone = alone.filter_map(|&(end, above)| Some((early_top(end, above)?, above.is_old)));
            let whole = self.unbuilt(0, alone.collect(), |&key| key).await?;
            let whole: FxHashSet<_> = whole.iter().map(|(key, _)| key.node).collect();
            for &(end, above) in &unbuilt {
                let anchor = above.anchors.last().copied();
                let early = early_top(end, above).map(|key| key.node).filter(|top| !whole.contains(top));
                ends.extend(early.filter(|link| seen.insert(link.id)));
                let (top, cell) = (early.or(anchor), stored.nearest(1, &above.tower).map(|root| root.id));
                let known = above.trail.iter().copied().filter(|&link| Some(link) > top).collect();
                stretches.push(Stretch { end, top, cell, known, sizes: above.sizes });
            }
        }
        Ok(stretches)
    }

    /// Leaves out the nodes of damaged blocks.
    pub(super) async fn above(&self, ids: Vec<NodeId>) -> Result<FxHashMap<NodeId, Above>> {
        let (found, stored) = (Arc::new(Mutex::new((FxHashMap::default(), Vec::new()))), self.stored);
        let notes = found.clone();
        let visit = move |visits: &[Visit<()>]| {
            let (mut known, mut thin) = (Vec::new(), Vec::new());
            for (visit, head) in visits.iter().filter_map(|visit| Some((visit, Head::decode(visit.frame)?))) {
                for &(id, ()) in visit.wanted.iter().dedup() {
                    let Some(ancestry) = head.topology.ancestry(id, stored.levels) else { continue };
                    known.push((id, Above::of(&ancestry, visit, &head, stored)));
                    thin.extend(ancestry.is_thin.then_some((id, ancestry)));
                }
            }
            let mut notes = notes.lock();
            notes.0.extend(known);
            notes.1.extend(thin);
            Ok(())
        };
        self.visit_blocks(|entry| entry.head, move || ids.into_iter().map(|id| (id, ())).collect(), visit)
            .await?;

        let (mut known, thin) = std::mem::take(&mut *found.lock());
        if !thin.is_empty() {
            let bases =
                Box::pin(self.above(thin.iter().filter_map(|(_, thin)| thin.base()).collect())).await?;
            for (id, mut ancestry) in thin {
                let base = ancestry.base().and_then(|base| bases.get(&base));
                if let Some((above, base)) = known.remove(&id).zip(base) {
                    let tower = base.tower.iter().copied().collect();
                    ancestry.complete(&Ancestry { tower, ..Ancestry::default() }, stored.levels);
                    known.insert(id, Above { tower: stored.links(0, &ancestry.tower, &[]), ..above });
                }
            }
        }
        Ok(known)
    }
}

impl Above {
    pub fn of<N>(ancestry: &Ancestry, visit: &Visit<N>, head: &Head, stored: StoredLevels) -> Above {
        let each = |bytes: usize| bytes.div_ceil(head.topology.len()) as u32;
        Above {
            tower: stored.links(0, &ancestry.tower, &[]),
            anchors: ancestry.anchors.to_vec(),
            trail: [&ancestry.starts[..], &ancestry.trail].concat(),
            // A chunk keeps where each payload ends.
            sizes: Sizes {
                plain: each(head.contents.bytes) + 4,
                compressed: each(visit.entry.body.len as usize),
            },
            is_old: visit.jobs_ago > OLD_JOBS,
        }
    }

    pub fn without_trail(self) -> Above {
        Above { trail: Vec::new(), ..self }
    }
}
