//! A crash that was copied from another tree has not run again, so it shows no return.

use std::sync::Arc;

use rangemap::RangeSet;
use rootline_macros::boxed;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{
    COPIED_IDS, Code, CopiedIds, EventFilter, FOREIGN_IDS, NodeId, Result, SearchQuery, copies_tree,
};

use super::bugs::Comparison;
use super::marks::Marks;
use super::verdict::is_settled;
use super::{Grouping, Triage};
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::{Group, Summary};
use crate::query::across::search;

const RECORDS_IN_A_PAGE: usize = 1000;

/// The ids of a tree's nodes that were born in another.
#[derive(Default)]
pub struct Copies {
    /// The cluster had that tree, so they have not run again.
    pub local: RangeSet<NodeId>,
    /// They may have.
    pub foreign: RangeSet<NodeId>,
}

impl Copies {
    pub fn all(&self) -> RangeSet<NodeId> {
        &self.local | &self.foreign
    }
}

impl Triage {
    /// The tree's crashes without the copied ones. `None` if that changes no return.
    ///
    /// A foreign crash may have run, and so may one that an earlier release has pruned from before a copy. Such a bug
    /// keeps all its crashes, until it is marked as fixed through this tree.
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
        let Copies { local, foreign } = self.copies_in(catalog, tree).await?;
        let is_copy = |id| local.contains(id) || foreign.contains(id);
        if !newest.iter().any(is_copy) {
            return Ok(None);
        }
        let left = self.count(tree, &Grouping { skipped: local.clone(), ..grouping.clone() }).await?.summary;
        let has_lost_its_own = found.remaining.is_some() && !had_only(&local, tree, found.nodes).await?;
        let own = found.summary.groups.iter().filter_map(|(bug, crashes)| {
            let mut broken = marks.iter().filter(|marks| marks.are_broken_by(bug, crashes)).peekable();
            if broken.peek().is_some()
                && is_copy(&crashes.newest.id)
                && broken.all(|marks| {
                    is_settled(&tree.name, *bug, crashes, marks.by_bug.get(bug).map_or(&[], |all| all))
                })
            {
                return None;
            }
            if found.pruned_runs.has(bug) {
                let newest = found.pruned_runs.newest(bug, &left, &local)?;
                return Some((*bug, Group { newest, ..crashes.clone() }));
            }
            let are_all_left = !found.of_other_rules.contains(bug)
                && found
                    .remaining
                    .iter()
                    .all(|all| all.groups.get(bug).is_some_and(|all| all.count == crashes.count));
            let is_known = !has_lost_its_own || are_all_left || crashes.count == 1;
            let own =
                if is_known && local.contains(&crashes.newest.id) { left.groups.get(bug)? } else { crashes };
            Some((*bug, own.clone()))
        });
        Ok(Some(Summary { groups: own.collect(), ..Summary::default() }))
    }

    pub(super) async fn copies_in(&self, catalog: &Arc<Catalog>, tree: &Tree) -> Result<Copies> {
        let Some(name) = copies_tree(&tree.name) else { return Ok(Copies::default()) };
        let (origin, trace) = (&Incarnation(tree.salt).to_string(), &Trace::default());
        let read = |records: Arc<Tree>| async move {
            let filter = EventFilter::of_kinds([COPIED_IDS, FOREIGN_IDS]);
            let mut query = SearchQuery { filter, limit: RECORDS_IN_A_PAGE, ..SearchQuery::default() };
            let mut copies = Copies::default();
            loop {
                let page = search(&self.queries, records.clone(), &query, trace).await?;
                for record in page.rows.payloads.iter().filter(|record| record.key() == Some(origin)) {
                    for event in record.events() {
                        let sort =
                            if event.kind == COPIED_IDS { &mut copies.local } else { &mut copies.foreign };
                        sort.extend(
                            CopiedIds::parse(event.body).map(|ids| ids.0).filter(|ids| !ids.is_empty()),
                        );
                    }
                }
                query.cursor = page.cursor;
                if query.cursor.is_none() {
                    return Ok(copies);
                }
            }
        };
        match catalog.with_tree(&name, Freshness::All, trace, read).await {
            Err(error) if error.code == Code::UnknownTree => Ok(Copies::default()),
            copies => copies,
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
