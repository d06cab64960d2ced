//! A crash that was copied from another tree has not run again, so it shows no return.

use std::sync::Arc;

use rangemap::RangeSet;
use rootline_macros::boxed;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{COPIED_IDS, Code, CopiedIds, EventFilter, NodeId, Result, SearchQuery, copies_tree};

use super::bugs::Comparison;
use super::marks::Marks;
use super::{Grouping, Triage};
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::Summary;
use crate::query::across::search;

const RECORDS_IN_A_PAGE: usize = 1000;

impl Triage {
    /// The tree's crashes without the copied ones. `None` if that changes no return, or if a pruning has removed some.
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
        if newest.is_empty() || found.remaining.is_some() {
            return Ok(None);
        }
        let skipped = self.copied_ids(catalog, tree).await?;
        if !newest.iter().any(|id| skipped.contains(id)) {
            return Ok(None);
        }
        Ok(Some(self.count(tree, &Grouping { skipped, ..grouping.clone() }).await?.summary))
    }

    async fn copied_ids(&self, catalog: &Arc<Catalog>, tree: &Tree) -> Result<RangeSet<NodeId>> {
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
