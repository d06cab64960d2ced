//! Finds the ids of many stretches at once, in a few passes over the heads of their blocks.
//!
//! Each pass looks up every known node whose parent is not known. Trails name the nodes where a path left
//! its blocks, and starts name the trails before, so two passes are enough for most stretches. Where lineages
//! share their blocks, the first meets nearly all of those. It keeps their [`Steps`], so the second reads little.

use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashMap;

use super::Job;
use super::stretches::{Above, Stretch};
use crate::format::block::Head;
use crate::lsm::{Section, Visit};
use crate::skiptree::{Link, StoredLevels};

/// No stream is long enough to reach it.
pub const UNKNOWN: NodeId = NodeId::MAX;
const PAGE_IDS: usize = 512;

/// Whatever damage hides is left out, or [`UNKNOWN`].
#[derive(Default)]
pub struct Climbed {
    /// Of one stretch after another.
    pub ids: Vec<NodeId>,
    pub tops: FxHashMap<NodeId, Above>,
}

/// The parents within the blocks that have been read, in pages of ids, as `Topology::steps` gives them.
struct Steps {
    pages: FxHashMap<NodeId, Box<[u16; PAGE_IDS]>>,
    most_pages: usize,
}

/// Where a node stands.
#[derive(Clone, Copy)]
struct Position {
    /// Among the ids of all the stretches.
    index: u32,
    depth: u32,
    /// Of its stretch's first node.
    first_depth: u32,
}

impl Job {
    /// Adds to what is `known`. `room` is the memory that it may use beside the ids.
    pub(super) async fn climb(
        &self,
        stretches: &Arc<Vec<Stretch>>,
        known: Climbed,
        room: u64,
    ) -> Result<Climbed> {
        let (all, stored) = (stretches.clone(), self.stored);
        let count = stretches.iter().map(|stretch| stretch.depths().len()).sum();
        // The tops' blocks lie among those of the first pass.
        let tops = stretches.iter().filter_map(|stretch| Some((stretch.top?.id, None)));
        let mut tops = tops.filter(|(top, _)| !known.tops.contains_key(top)).collect_vec();
        let start = move || {
            let (Climbed { mut ids, tops }, mut end) = (known, 0);
            ids.resize(count, UNKNOWN);
            for stretch in all.iter() {
                end += stretch.depths().len();
                for link in stretch.known.iter().chain(stretch.ends()) {
                    ids[end - 1 - (stretch.end.depth - link.depth) as usize] = link.id;
                }
            }
            let most_pages = room as usize / size_of::<[u16; PAGE_IDS]>();
            let steps = Steps { pages: FxHashMap::default(), most_pages };
            Arc::new(Mutex::new((Climbed { ids, tops }, steps)))
        };
        let climbed = self.runtime().compute(count * size_of::<NodeId>(), start).await;
        let mut asked = vec![false; count];
        loop {
            let (known, all, mut edges) = (climbed.clone(), stretches.clone(), std::mem::take(&mut tops));
            let plan = move || {
                let (known, steps) = &mut *known.lock();
                add_edges(&mut known.ids, &all, steps, &mut asked, &mut edges);
                (edges, asked)
            };
            let wanted;
            (wanted, asked) = self.runtime().compute(count, plan).await;
            if wanted.is_empty() {
                break;
            }
            let known = climbed.clone();
            let visit = move |visits: &[Visit<Option<Position>>]| {
                let (ancestors, tops, blocks) = look_up(visits, stored);
                let (known, steps) = &mut *known.lock();
                ancestors.into_iter().for_each(|(index, id)| known.ids[index as usize] = id);
                known.tops.extend(tops);
                blocks.iter().for_each(|(first, block)| steps.keep(*first, block));
                Ok(())
            };
            self.visit_blocks(Section::Head, || wanted, visit).await?;
        }
        let mut climbed = std::mem::take(&mut climbed.lock().0);
        let tops = stretches.iter().filter_map(|stretch| Some(stretch.top?.id));
        let thin = tops.filter(|top| !climbed.tops.contains_key(top)).collect();
        climbed.tops.extend(self.above(thin).await?);
        Ok(climbed)
    }
}

impl Steps {
    fn keep(&mut self, mut first: NodeId, mut steps: &[u16]) {
        while !steps.is_empty() && self.pages.len() < self.most_pages {
            let (page, at) = (first / PAGE_IDS as u64, first as usize % PAGE_IDS);
            let (here, rest) = steps.split_at(steps.len().min(PAGE_IDS - at));
            let page = self.pages.entry(page).or_insert_with(|| Box::new([0; PAGE_IDS]));
            page[at..at + here.len()].copy_from_slice(here);
            (first, steps) = (first + here.len() as u64, rest);
        }
    }

    fn parent(&self, id: NodeId) -> Option<NodeId> {
        let step = self.pages.get(&(id / PAGE_IDS as u64))?[id as usize % PAGE_IDS];
        (step > 0).then(|| id - u64::from(step))
    }
}

/// The known nodes whose parents are not, even from the `steps`. One in a damaged block is asked for only once.
fn add_edges(
    ids: &mut [NodeId],
    stretches: &[Stretch],
    steps: &Steps,
    asked: &mut [bool],
    edges: &mut Vec<(NodeId, Option<Position>)>,
) {
    let mut start = 0;
    for depths in stretches.iter().map(Stretch::depths) {
        for (index, depth) in (start..start + depths.len()).zip(depths.clone()).skip(1).rev() {
            if ids[index] == UNKNOWN || ids[index - 1] != UNKNOWN {
                continue;
            } else if let Some(parent) = steps.parent(ids[index]) {
                ids[index - 1] = parent;
            } else if !std::mem::replace(&mut asked[index], true) {
                edges.push((
                    ids[index],
                    Some(Position { index: index as u32, depth, first_depth: depths.start }),
                ));
            }
        }
        start += depths.len();
    }
}

type Found = (Vec<(u32, NodeId)>, Vec<(NodeId, Above)>, Vec<(NodeId, Vec<u16>)>);

/// The ancestors in their own stretches that these blocks name, by index, the tops that are not thin,
/// and each block's first id and steps.
fn look_up(visits: &[Visit<Option<Position>>], stored: StoredLevels) -> Found {
    let (mut ancestors, mut tops, mut steps) = Found::default();
    for (visit, head) in visits.iter().filter_map(|visit| Some((visit, Head::decode(visit.frame)?))) {
        steps.push((head.ids().start, head.topology.steps()));
        for &(id, position) in visit.wanted {
            let Some(Position { index, depth, first_depth }) = position else {
                tops.extend(Above::of_top(id, visit, &head, stored).map(|top| (id, top)));
                continue;
            };
            let Some((entry, ids)) = head.topology.follow(Link { depth, id }) else { continue };
            let stay = (entry.depth..).zip(ids.iter()).map(|(depth, id)| Link { depth, id });
            let links = stay.chain(entry.links()).filter(|link| link.depth >= first_depth);
            ancestors.extend(links.map(|link| (index - (depth - link.depth), link.id)));
        }
    }
    (ancestors, tops, steps)
}
