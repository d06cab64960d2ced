//! Where in the whole tree the earlier events of a "preceded by" are, if they are few.
//!
//! Without it, each hit's own last blocks must be read just to find nothing. With it, a range of a path is read only
//! if such an event lies at one of its depths, and under the tower link above the range.

use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::ready;
use itertools::Itertools;
use rootline_protocol::{EventFilter, Keys, NodeId, Result};

use super::hits::Hits;
use super::scan::{Scan, Wanted};
use super::sources::blocks_with;
use super::survey::Survey;
use crate::catalog::Snapshot;
use crate::query::select::Selector;
use crate::skiptree::{Link, StoredLevels};

pub const MOST_NODES: usize = 100_000;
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
    ids: Vec<NodeId>,
    /// Each node's depth, under each of its shared links.
    below: Vec<(NodeId, u32)>,
}

impl Census {
    /// `None` if there are too many.
    pub async fn take(
        survey: &Arc<Survey>,
        snapshot: &Snapshot,
        filter: &EventFilter,
    ) -> Result<Option<Census>> {
        let scan = Scan::new(survey, Selector::new(filter.clone(), true).with_keys(Keys::None), Wanted::All);
        let (sources, stored) =
            (blocks_with(&survey.tree, snapshot, filter.kinds.as_ref(), None), survey.tree.stored_levels());
        let (mut parts, mut all) =
            (scan.run(sources, 128, move |hits| ready(Census::of(&hits, stored))), Census::default());
        while let Some(part) = parts.try_next().await? {
            let bytes = size_of_val(&part.ids[..]) + size_of_val(&part.below[..]);
            if all.ids.len() + part.ids.len() > MOST_NODES || survey.keep(bytes, "").is_err() {
                return Ok(None);
            }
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
            ids.iter()
                .take_while(|&id| id != node.id)
                .for_each(|id| ancestry.descend(id..id + 1, stored.levels));
            let links = match ancestry.is_thin {
                true => vec![UNKNOWN],
                false => shared_links(&ancestry.tower, stored).map(|link| link.id).collect_vec(),
            };
            census.ids.push(node.id);
            census.below.extend(links.into_iter().chain([ANY]).map(|link| (link, node.depth)));
        }
        Ok(census)
    }

    pub fn among(&self, ids: &Range<NodeId>) -> &[NodeId] {
        &self.ids
            [self.ids.partition_point(|&id| id < ids.start)..self.ids.partition_point(|&id| id < ids.end)]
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
