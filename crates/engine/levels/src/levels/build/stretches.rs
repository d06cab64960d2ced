//! Finds how far up each marked anchor's path must be copied, joins stretches that follow one another, and cuts
//! them into spans.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::Job;
use crate::format::block::Head;
use crate::format::span_row::SpanRow;
use crate::lsm::{Section, Visit};
use crate::skiptree::{Ancestry, Link, STORED_LEVELS, StoredLevels};

/// A stretch that is longer than this many spans ends early if others have its upper part too. Thin branches of a
/// thick trunk then share that.
const LONG_SPANS: u32 = 2;

/// A row links to its top and to the anchors that this one's block names.
const LINKED_ANCHORS: usize = 3;

/// A block whose file is older than this may have rows deep in the tables.
const OLD_MS: u64 = 300_000;

/// What a node's block says of it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Above {
    /// From the lowest stored level up.
    tower: Vec<Link>,
    anchors: Vec<Link>,
    /// With the starts.
    trail: Vec<Link>,
    trail_start: Option<Link>,
    node_bytes: u32,
    pub is_old: bool,
}

/// The path from below `top` down to `end`, both of which belong to the lowest level.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    pub end: Link,
    pub top: Option<Link>,
    /// The ends of the stretches that were joined to it from above, in order.
    joints: Vec<Link>,
    /// The end's nearest ancestor in the next level.
    pub cell: Option<NodeId>,
    /// Some of the nodes between.
    pub known: Vec<Link>,
    /// From here down, those are all at which it leaves a block.
    pub trail_start: Option<Link>,
    /// Of a payload, on average in the end's block.
    pub node_bytes: u32,
}

impl Stretch {
    pub fn depths(&self) -> Range<u32> {
        self.top.map_or(0, |top| top.depth + 1)..self.end.depth + 1
    }

    pub fn ends(&self) -> impl Iterator<Item = &Link> {
        self.joints.iter().chain([&self.end])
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
        let mut ends = self.ends().peekable();
        for node in self.depths().zip(ids).map(|(depth, &id)| Link { depth, id }) {
            let is_end = ends.next_if_eq(&&node).is_some();
            // guard shared-trunks: `stored.reaches(0, node.id) || is_end` -> `is_end`
            if stored.reaches(0, node.id) || is_end {
                let (key, links) = (stored.key(0, node, &tower), stored.links(0, &tower, &anchors));
                rows.push(SpanRow::hole(key, links));
                pass(&mut tower, node);
            }
            if is_end {
                anchors.push(node);
                anchors.drain(..anchors.len().saturating_sub(LINKED_ANCHORS));
            }
        }
        rows
    }
}

/// Makes one of a stretch and the only one below it, until they are long enough for every level. So the more
/// a job has of a path, the fewer copies it makes, and the less the levels above have to copy again.
///
/// Where it is known how the tree ends, it goes on `through_forks`, along the branch that goes deepest.
pub fn join(mut stretches: Vec<Stretch>, stored: StoredLevels, through_forks: bool) -> Vec<Stretch> {
    let (below, mut open) = (stretches.iter().counts_by(|stretch| stretch.top), FxHashMap::default());
    let mut joined = Vec::<Stretch>::new();
    stretches.sort_unstable_by_key(|stretch| stretch.end);
    // For each top, the deepest end below it, and the first on the way there.
    let mut deepest = FxHashMap::<Option<Link>, (Link, Link)>::default();
    for &Stretch { end, top, .. } in stretches.iter().rev() {
        let own = (deepest.get(&Some(end)).map_or(end, |below| below.0), end);
        deepest.entry(top).and_modify(|other| *other = own.max(*other)).or_insert(own);
    }
    for stretch in stretches {
        let (end, mut at) = (stretch.end, joined.len());
        match open.remove(&end) {
            Some(above) => {
                at = above;
                let above = &mut joined[at];
                above.joints.push(std::mem::replace(&mut above.end, end));
                above.joints.extend(stretch.joints);
                above.known.extend(stretch.known);
                above.trail_start = stretch.trail_start;
                above.node_bytes = above.node_bytes.max(stretch.node_bytes);
            }
            None => joined.push(stretch),
        }
        if let Some(&(_, next)) = deepest.get(&Some(end))
            && (through_forks || below[&Some(end)] == 1)
            && !stored.is_long(STORED_LEVELS - 1, joined[at].depths().len())
        {
            open.insert(next, at);
        }
    }
    joined
}

impl Job {
    /// The stretches that end at those `ends` that have no span, and the ones above those that end early.
    pub(super) async fn stretches(&self, mut ends: Vec<Link>) -> Result<Vec<Stretch>> {
        let (mut stretches, mut seen, stored) = (Vec::new(), FxHashSet::default(), self.stored);
        ends.retain(|end| seen.insert(end.id));
        while !ends.is_empty() {
            let above = self.above(ends.iter().map(|end| end.id).collect()).await?;
            self.put_off(0, ends.iter().copied().filter(|end| !above.contains_key(&end.id)));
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
                // guard shared-trunks: `early.or(anchor)` -> `anchor`
                let (top, cell) = (early.or(anchor), stored.nearest(1, &above.tower).map(|root| root.id));
                let known = above.trail.iter().copied().filter(|&link| Some(link) > top).collect();
                let (joints, node_bytes, trail_start) = (Vec::new(), above.node_bytes, above.trail_start);
                stretches.push(Stretch { end, top, joints, cell, known, trail_start, node_bytes });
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
        self.visit_blocks(Section::Head, move || ids.into_iter().map(|id| (id, ())).collect(), visit).await?;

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
    fn of<N>(ancestry: &Ancestry, visit: &Visit<N>, head: &Head, stored: StoredLevels) -> Above {
        Above {
            tower: stored.links(0, &ancestry.tower, &[]),
            anchors: ancestry.anchors.to_vec(),
            trail: [&ancestry.starts[..], &ancestry.trail].concat(),
            trail_start: ancestry.trail.first().copied(),
            // A chunk keeps where each payload ends.
            node_bytes: head.contents.bytes.div_ceil(head.topology.nodes()) as u32 + 4,
            is_old: visit.age_ms > OLD_MS,
        }
    }

    /// `None` if its ancestry is thin.
    pub fn of_top<N>(id: NodeId, visit: &Visit<N>, head: &Head, stored: StoredLevels) -> Option<Above> {
        let whole = head.topology.ancestry(id, stored.levels).filter(|ancestry| !ancestry.is_thin)?;
        Some(Above { trail: Vec::new(), trail_start: None, ..Above::of(&whole, visit, head, stored) })
    }
}
