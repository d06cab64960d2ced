//! A crash that was copied from another tree has not run again, so it shows no return.

use std::sync::Arc;

use rangemap::RangeSet;
use rootline_macros::boxed;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{
    COPIED_IDS, Code, CopiedIds, EventFilter, NodeId, Result, SearchQuery, Status, copies_tree,
};

use super::bugs::Comparison;
use super::marks::Marks;
use super::verdict::Inherited;
use super::{Grouping, Triage};
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::Summary;
use crate::query::across::search;

const RECORDS_IN_A_PAGE: usize = 1000;

impl Triage {
    /// The tree's crashes without the copied ones. `None` if that changes no return.
    ///
    /// A pruning may have removed a crash that did run from before a copy. Such a bug keeps all its crashes, until it is
    /// marked as fixed through this tree.
    #[boxed]
    pub(super) async fn own_crashes(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: &Arc<Tree>,
        Comparison { grouping, found, .. }: &Comparison,
        marks: &[Marks],
    ) -> Result<Option<Summary>> {
        let groups = found.summary.groups.iter();
        let returned =
            groups.filter(|(bug, crashes)| marks.iter().any(|marks| marks.are_broken_by(bug, crashes)));
        let newest = Vec::from_iter(returned.map(|(_, crashes)| crashes.newest.id));
        if newest.is_empty() {
            return Ok(None);
        }
        let skipped = self.copied_ids(catalog, tree).await?;
        if !newest.iter().any(|id| skipped.contains(id)) {
            return Ok(None);
        }
        let mut own =
            self.count(tree, &Grouping { skipped: skipped.clone(), ..grouping.clone() }).await?.summary;
        if let Some(remaining) = &found.remaining
            && !had_only(&skipped, tree, found.nodes).await?
        {
            for (bug, crashes) in &found.summary.groups {
                let are_all_left = !found.of_other_rules.contains(bug)
                    && remaining.groups.get(bug).is_some_and(|left| left.count == crashes.count);
                let mut marks = marks.iter().filter_map(|marks| marks.by_bug.get(bug)).flatten();
                let is_settled = marks.any(|Inherited { mark, .. }| {
                    mark.status == Status::Fixed
                        && mark.tree == tree.name
                        && mark.marked_ms >= crashes.newest.ms
                });
                let is_known = crashes.count == 1 || are_all_left || is_settled;
                if !(is_known && skipped.contains(&crashes.newest.id)) {
                    own.groups.insert(*bug, crashes.clone());
                }
            }
        }
        Ok(Some(own))
    }

    pub(super) async fn copied_ids(&self, catalog: &Arc<Catalog>, tree: &Tree) -> Result<RangeSet<NodeId>> {
        let Some(name) = copies_tree(&tree.name) else { return Ok(RangeSet::new()) };
        let (origin, trace) = (&Incarnation(tree.salt).to_string(), &Trace::default());
        let read = |records: Arc<Tree>| async move {
            let filter = EventFilter::of_kinds([COPIED_IDS]);
            let mut query = SearchQuery { filter, limit: RECORDS_IN_A_PAGE, ..SearchQuery::default() };
            let mut copied = RangeSet::new();
            loop {
                let page = search(&self.queries, records.clone(), &query, trace).await?;
                for record in page.rows.payloads.iter().filter(|record| record.key() == Some(origin)) {
                    let ids = record.events().filter_map(|event| CopiedIds::parse(event.body));
                    copied.extend(ids.map(|ids| ids.0).filter(|ids| !ids.is_empty()));
                }
                query.cursor = page.cursor;
                if query.cursor.is_none() {
                    return Ok(copied);
                }
            }
        };
        match catalog.with_tree(&name, Freshness::All, trace, read).await {
            Err(error) if error.code == Code::UnknownTree => Ok(RangeSet::new()),
            copied => copied,
        }
    }
}

/// Whether these ids cover all the `nodes` that the tree had before it was pruned. A copy may have stopped early.
async fn had_only(ids: &RangeSet<NodeId>, tree: &Tree, nodes: u64) -> Result<bool> {
    let mut covered = 0;
    for ids in ids.iter() {
        let saved = tree.saved_from(ids.start, 1, &Trace::default()).await?;
        covered += saved
            .first()
            .map_or(0, |saved| saved.end.min(ids.end).saturating_sub(saved.start.max(ids.start)));
    }
    Ok(covered == nodes)
}
