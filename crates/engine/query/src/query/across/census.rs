//! Where in the whole tree the earlier events of a "preceded by" are, if they are few.
//!
//! Without it, each hit's own last blocks must be read just to find nothing. With it, a range of a path is read only
//! if such an event lies at one of its depths, and under the tower link above the range.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::TryStreamExt;
use itertools::Itertools;
use rootline_protocol::{EventFilter, Keys, NodeId, Result};

use super::hits::Hits;
use super::scan::{Scan, Wanted};
use super::sources::blocks_with;
use super::survey::Survey;
use crate::admission::{Need, Permit};
use crate::catalog::Snapshot;
use crate::query::select::Selector;
use crate::skiptree::{Link, StoredLevels};

pub const MOST_NODES: usize = 100_000;
/// Finding a node's tower takes about as long as decoding this much.
const NODE_WORK_BYTES: usize = 1024;
/// Stand in for a link: every node is listed under the first, and those whose tower is not known under the second.
const ANY: NodeId = NodeId::MAX;
const UNKNOWN: NodeId = NodeId::MAX - 1;

/// The links of a tower that many nodes have: its highest, and those in a stored level.
pub fn shared_links(tower: &[Link], stored: StoredLevels) -> impl Iterator<Item = Link> {
    tower
        .iter()
        .take(1)
        .chain(tower.iter().skip(1).take_while(move |link| stored.reaches(0, link.id)))
        .copied()
}

#[derive(Default)]
pub struct Census {
    /// Both in order.
    pub ids: Vec<NodeId>,
    /// Each node's depth, under each of its shared links.
    below: Vec<(NodeId, u32)>,
    memory: Vec<Permit>,
}

impl Census {
    /// It is not there if there are too many, or memory is short.
    pub async fn take(
        survey: &Arc<Survey>,
        snapshot: &Snapshot,
        filter: &EventFilter,
    ) -> Result<Option<Census>> {
        let scan = Scan::new(survey, Selector::new(filter.clone(), true).with_keys(Keys::None), Wanted::All);
        let (sources, stored) =
            (blocks_with(survey, snapshot, filter.kinds.as_ref(), None), survey.tree.stored_levels());
        let (runtime, found) = (survey.queries.runtime.clone(), Arc::new(AtomicUsize::new(0)));
        let list_if_few = move |hits: Vec<Hits>| {
            let nodes: usize = hits.iter().map(|hits| hits.rows.len()).sum();
            let are_few = found.fetch_add(nodes, Relaxed) + nodes <= MOST_NODES;
            let list = move || are_few.then(|| Census::of(&hits, stored)).transpose();
            runtime.start_computing(if are_few { nodes * NODE_WORK_BYTES } else { 0 }, list)
        };
        let (mut parts, mut all) = (scan.run(sources, 128, list_if_few), Census::default());
        while let Some(part) = parts.try_next().await? {
            let Some(part) = part else { return Ok(None) };
            let bytes = size_of_val(&part.ids[..]) + size_of_val(&part.below[..]);
            let Some(more) = survey.admission.try_take(Need::Spare, bytes) else { return Ok(None) };
            all.memory.push(more);
            all.ids.extend(part.ids);
            all.below.extend(part.below);
        }
        let sort = survey.queries.runtime.compute(size_of_val(&all.below[..]), move || {
            all.ids.sort_unstable();
            all.below.sort_unstable();
            all
        });
        Ok(Some(sort.await))
    }

    fn of(found: &[Hits], stored: StoredLevels) -> Result<Census> {
        let mut census = Census::default();
        for (hits, row) in found.iter().flat_map(|hits| (0..hits.rows.len()).map(move |row| (hits, row))) {
            let (node, (mut ancestry, ids)) = (hits.link(row), hits.stay(row)?);
            ids.0
                .into_iter()
                .for_each(|run| ancestry.descend(run.start..run.end.min(node.id), stored.levels));
            let links = match ancestry.is_thin {
                true => vec![UNKNOWN],
                false => shared_links(&ancestry.tower, stored).map(|link| link.id).collect_vec(),
            };
            census.ids.push(node.id);
            census.below.extend(links.into_iter().chain([ANY]).map(|link| (link, node.depth)));
        }
        Ok(census)
    }

    /// For depths of a path whose nodes all have `above` in their towers.
    pub fn may_be_at(&self, above: Option<Link>, depths: &Range<u32>) -> bool {
        let is_listed = |link| {
            let next = self.below.get(self.below.partition_point(|&entry| entry < (link, depths.start)));
            next.is_some_and(|&entry| entry < (link, depths.end))
        };
        above.map_or_else(|| is_listed(ANY), |above| is_listed(above.id) || is_listed(UNKNOWN))
    }
}
