//! Finds the ids of many stretches at once, in a few passes over the heads of their blocks.
//!
//! Each pass looks up every known node whose parent is not known. Trails name the nodes where a path left
//! its blocks, and starts name the trails before, so three passes are enough for most stretches.

use std::sync::Arc;

use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};

use super::Job;
use super::stretches::Stretch;
use crate::format::block::Head;
use crate::lsm::Visit;
use crate::skiptree::Link;

/// No stream is long enough to reach it.
pub const UNKNOWN: NodeId = NodeId::MAX;

/// Where a node stands.
#[derive(Clone, Copy)]
struct Position {
    /// Among the ids of all the stretches.
    index: u32,
    depth: u32,
    /// Of its stretch's first node.
    first_depth: u32,
}

struct Climb {
    ids: Vec<NodeId>,
    /// The nodes that have been looked up. One in a damaged block is not tried again.
    asked: Vec<bool>,
}

impl Job {
    /// The ids of one stretch after another. Those that damage hides are [`UNKNOWN`].
    pub(super) async fn climb(&self, stretches: &Arc<Vec<Stretch>>) -> Result<Vec<NodeId>> {
        let (all, count) = (stretches.clone(), stretches.iter().map(|stretch| stretch.depths().len()).sum());
        let start = move || {
            let mut ids = Vec::with_capacity(count);
            for stretch in all.iter() {
                ids.resize(ids.len() + stretch.depths().len() - 1, UNKNOWN);
                ids.push(stretch.end.id);
            }
            Arc::new(Mutex::new(Climb { ids, asked: vec![false; count] }))
        };
        let climb = self.runtime().compute(count * size_of::<NodeId>(), start).await;
        loop {
            let (known, all) = (climb.clone(), stretches.clone());
            let wanted = self.runtime().compute(count, move || known.lock().next_pass(&all)).await;
            if wanted.is_empty() {
                return Ok(std::mem::take(&mut climb.lock().ids));
            }
            let known = climb.clone();
            let visit = move |visits: &[Visit<Position>]| {
                let found = ancestors(visits);
                let ids = &mut known.lock().ids;
                found.into_iter().for_each(|(index, id)| ids[index as usize] = id);
                Ok(())
            };
            self.visit_blocks(|entry| entry.head, || wanted, visit).await?;
        }
    }
}

impl Climb {
    fn next_pass(&mut self, stretches: &[Stretch]) -> Vec<(NodeId, Position)> {
        let (mut wanted, mut start) = (Vec::new(), 0);
        for depths in stretches.iter().map(Stretch::depths) {
            for (index, depth) in (start..).zip(depths.clone()).skip(1) {
                let is_edge = self.ids[index] != UNKNOWN && self.ids[index - 1] == UNKNOWN;
                if is_edge && !std::mem::replace(&mut self.asked[index], true) {
                    wanted.push((
                        self.ids[index],
                        Position { index: index as u32, depth, first_depth: depths.start },
                    ));
                }
            }
            start += depths.len();
        }
        wanted
    }
}

/// The ancestors in their own stretches that these blocks name, by index.
fn ancestors(visits: &[Visit<Position>]) -> Vec<(u32, NodeId)> {
    let mut found = Vec::new();
    for (visit, head) in visits.iter().filter_map(|visit| Some((visit, Head::decode(visit.frame)?))) {
        for &(id, Position { index, depth, first_depth }) in visit.wanted {
            let Some((entry, ids)) = head.topology.follow(Link { depth, id }) else { continue };
            let stay = (entry.depth..).zip(ids.iter()).map(|(depth, id)| Link { depth, id });
            let links = stay.chain(entry.links()).filter(|link| link.depth >= first_depth);
            found.extend(links.map(|link| (index - (depth - link.depth), link.id)));
        }
    }
    found
}
