//! Where in the whole tree the earlier events of a "preceded by" are, if they are few.
//!
//! Without it, each hit's own last blocks must be read just to find nothing. With it, a range of a path is read only
//! if such an event lies at one of its depths, and under the tower link above the range.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rootline_protocol::{EventFilter, Keys, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::hits::Hits;
use super::scan::{Scan, Wanted};
use super::spread::{Job, Work, decode, encode, spread};
use super::survey::Survey;
use crate::admission::{Need, Permit};
use crate::catalog::Snapshot;
use crate::query::select::Selector;
use crate::skiptree::{Link, StoredLevels};

pub const MOST_NODES: usize = 100_000;
/// Finding a node's tower takes about as long as decoding this much.
const NODE_WORK_BYTES: usize = 1024;
const READS_IN_FLIGHT: usize = 128;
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

pub struct Census {
    pub listed: Arc<Listed>,
    _memory: Vec<Permit>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Listed {
    /// In a census, both are in order.
    pub ids: Vec<NodeId>,
    /// Each node's depth, under each of its shared links.
    below: Vec<(NodeId, u32)>,
}

impl Census {
    /// It is not there if there are too many, or memory is short.
    pub async fn take(
        survey: &Arc<Survey>,
        snapshot: &Snapshot,
        filter: &EventFilter,
    ) -> Result<Option<Census>> {
        let (blocks, job) = ((filter.kinds.as_ref(), None), || Job::Census(filter.clone()));
        let mut parts =
            spread(survey, snapshot, blocks, job, listing(survey, filter), |sent| decode(&sent)).await?;
        let (mut all, mut memory) = (Listed::default(), Vec::new());
        while let Some(part) = parts.try_next().await? {
            let Some(part) = part.filter(|part| all.ids.len() + part.ids.len() <= MOST_NODES) else {
                return Ok(None);
            };
            let Some(more) = survey.admission.try_take(Need::Spare, part.bytes()) else { return Ok(None) };
            memory.push(more);
            all.ids.extend(part.ids);
            all.below.extend(part.below);
        }
        let sort = survey.queries.runtime.compute(all.bytes(), move || {
            all.ids.sort_unstable();
            all.below.sort_unstable();
            all
        });
        Ok(Some(Census { listed: Arc::new(sort.await), _memory: memory }))
    }

    /// From another node's.
    pub fn of(survey: &Survey, listed: Arc<Listed>) -> Option<Census> {
        Some(Census { _memory: vec![survey.admission.try_take(Need::Spare, listed.bytes())?], listed })
    }
}

/// It gives `None` once the nodes are too many.
fn listing(survey: &Arc<Survey>, filter: &EventFilter) -> Work<Option<Listed>> {
    let scan = Scan::new(survey, Selector::new(filter.clone(), true).with_keys(Keys::None), Wanted::All);
    let (runtime, stored) = (survey.queries.runtime.clone(), survey.tree.stored_levels());
    let found = Arc::new(AtomicUsize::new(0));
    let list_if_few = move |hits: Vec<Hits>| {
        let nodes: usize = hits.iter().map(|hits| hits.rows.len()).sum();
        let are_few = found.fetch_add(nodes, Relaxed) + nodes <= MOST_NODES;
        let list = move || are_few.then(|| Listed::of(&hits, stored)).transpose();
        runtime.start_computing(if are_few { nodes * NODE_WORK_BYTES } else { 0 }, list)
    };
    Arc::new(move |sources, scans| scan.run(sources, READS_IN_FLIGHT / scans, list_if_few.clone()))
}

pub fn for_leader(survey: &Arc<Survey>, filter: &EventFilter) -> Work<Bytes> {
    let work = listing(survey, filter);
    Arc::new(move |sources, scans| work(sources, scans).map_ok(|listed| encode(&listed)).boxed())
}

impl Listed {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.ids[..]) + size_of_val(&self.below[..])
    }

    fn of(found: &[Hits], stored: StoredLevels) -> Result<Listed> {
        let mut census = Listed::default();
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
