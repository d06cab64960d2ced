//! Triage: from a tree's crashes to its bugs.
//!
//! ```text
//!             the table's cut      the snapshot
//! slots  ────────────┼───────────────────┤
//!         in `table`    `scan`ned now
//! ```
//!
//! A **summary** has each bug's count, its notable nodes and a sample. Summaries add up, so a stored one and a scan
//! of what came after it give an exact and fresh answer, whose cost does not grow with the tree. `bugs` makes the
//! reply from that, from a `baseline`'s and from the project's `marks`.

mod baseline;
mod bugs;
mod causes;
mod copies;
mod fix_time;
mod grouping;
mod kept;
mod marks;
mod moves;
mod old_marks;
mod pruned_runs;
mod regrouping;
mod scan;
mod table;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use grouping::Grouping;
pub use kept::{are_of_an_earlier_pruning, has_findings};
use rootline_macros::boxed;
use rootline_protocol::{Naming, Result, Selection, Signature};

use crate::base::Trace;
use crate::catalog::{Cut, Tree};
use crate::format::bug_table::Summary;
use crate::jobs::Outbox;
use crate::query::Queries;
use crate::query::across::Survey;

pub struct Triage {
    pub queries: Arc<Queries>,
    tables: table::Tables,
    histories: causes::HistoryCache,
}

/// Of one snapshot of a tree.
#[derive(Default)]
pub struct Findings {
    pub summary: Summary,
    /// If a pruning has removed some of the crashes: that of the others.
    pub remaining: Option<Summary>,
    /// Those of its bugs that are named by other rules, since the remaining crashes give no one name.
    pub of_other_rules: BTreeSet<Signature>,
    /// What has made the texts of its stored bugs, if that is known and is the same for all.
    pub stored_by: Option<Naming>,
    pruned_runs: pruned_runs::PrunedRuns,
    pub nodes: u64,
    pub cut: Cut,
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

impl Triage {
    pub fn new(queries: Arc<Queries>, outbox: Arc<Outbox>, histories: causes::HistoryCache) -> Arc<Self> {
        Arc::new(Triage { queries, tables: table::Tables::new(outbox), histories })
    }

    /// Of the nodes that the tree has now.
    #[boxed]
    async fn count(self: &Arc<Self>, tree: &Arc<Tree>, grouping: &Grouping) -> Result<Findings> {
        let (snapshot, filter) = (tree.snapshot(&Trace::default()).await?, grouping.filter());
        // No survey is kept while the table is made, which needs a place of its own.
        let survey = || Survey::new(&self.queries, tree.clone(), &filter);
        let unknown_kinds = survey().unknown_kinds(&snapshot.views, &filter, &Selection::default()).await?;
        if unknown_kinds.len() == grouping.kinds.len() {
            return Ok(Findings {
                nodes: snapshot.nodes,
                cut: snapshot.cut,
                unknown_kinds,
                ..Findings::default()
            });
        }
        let (table, snapshot) = self.table_within(tree, snapshot, grouping).await?;
        let later = snapshot.cut.regions_since(&Cut::from_ends(table.ends.clone()), tree);
        let summary = scan::add(&survey(), grouping, &table.summary, later).await?;
        Ok(Findings {
            summary,
            nodes: snapshot.nodes,
            cut: snapshot.cut,
            unknown_kinds,
            ..Findings::default()
        })
    }
}
