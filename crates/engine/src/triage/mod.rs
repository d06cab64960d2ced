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
//! reply from that, from another tree's and from the project's marks.

mod bugs;
mod scan;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{EventFilter, Result, Rules, Selection};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::base::Trace;
use crate::catalog::{Cut, Tree};
use crate::format::bug_table::Summary;
use crate::jobs::Outbox;
use crate::query::Queries;
use crate::query::across::Survey;

pub struct Triage {
    pub queries: Arc<Queries>,
    tables: table::Tables,
}

/// Which events are crashes, and how they are grouped.
#[derive(Clone)]
pub struct Grouping {
    pub kinds: BTreeSet<String>,
    pub rules: Rules,
}

/// Of one snapshot of a tree.
pub struct Findings {
    pub summary: Summary,
    pub nodes: u64,
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

impl Grouping {
    fn filter(&self) -> EventFilter {
        EventFilter::of_kinds(&self.kinds)
    }

    fn fingerprint(&self) -> u64 {
        let kinds = postcard::to_stdvec(&self.kinds).expect("kinds are plain data");
        xxh3_64_with_seed(&kinds, self.rules.fingerprint())
    }
}

impl Triage {
    pub fn new(queries: Arc<Queries>, outbox: Arc<Outbox>) -> Arc<Self> {
        Arc::new(Triage { queries, tables: table::Tables::new(outbox) })
    }

    /// They cover every append that was acknowledged before the call.
    #[boxed]
    pub async fn findings(self: &Arc<Self>, tree: &Arc<Tree>, grouping: &Grouping) -> Result<Findings> {
        let snapshot = tree.snapshot(&Trace::default()).await?;
        let (table, snapshot) = self.table_within(tree, snapshot, grouping).await?;
        let (survey, after) = (
            Survey::new(&self.queries, tree.clone(), &grouping.filter()),
            Cut::from_ends(table.ends.clone()),
        );
        let (filter, selection) = (grouping.filter(), Selection::default());
        let unknown_kinds = survey.unknown_kinds(&snapshot.views, &filter, &selection).await?;
        let summary = match unknown_kinds.len() == grouping.kinds.len() {
            true => Summary::default(),
            false => {
                scan::add(&survey, grouping, &table.summary, snapshot.cut.regions_since(&after, tree)).await?
            }
        };
        Ok(Findings { summary, nodes: snapshot.nodes, unknown_kinds })
    }
}
