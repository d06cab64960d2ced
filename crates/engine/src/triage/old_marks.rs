//! Format 8 stored neither the rules of a mark, nor the rules that were removed. So some heirs of its `fixed` marks are
//! **guesses**, which show a return but give no status.

use std::collections::BTreeSet;
use std::sync::Arc;

use rootline_protocol::{ALL_CRASHES, Code, Naming, Result, Rule, Signature, Status, Steps};

use super::marks::heirs_in;
use super::{Grouping, Triage, has_findings};
use crate::base::Trace;
use crate::catalog::{Catalog, Freshness, Tree};
use crate::format::bug_table::Summary;
use crate::format::project::StoredMark;
use crate::project::Project;
use crate::query::kinds::rare_kinds;
use crate::query::meanings::spell_out_crashes;

/// A mark does not name its kinds. So many events of any kinds are few enough to be grouped as crashes.
const RARE_EVENTS: u64 = 10_000;

/// Of the mark that has these namings.
pub fn is_old(namings: &[Naming]) -> bool {
    namings.iter().all(|naming| naming.steps == Steps::Format8)
}

/// If so, the mark may have been made before that rule and mean all parts, or after it and mean one.
pub fn lacks_a_keep_rule(naming: &Naming, of: &Naming) -> bool {
    of.rules.iter().any(|rule| matches!(rule, Rule::Keep(_)) && !naming.rules.contains(rule))
}

/// Whether an old mark may be by a removed rule, and has the time of its last crash.
pub fn may_have_lost_its_rules(mark: &StoredMark, project: &Project) -> bool {
    project.had_old_rules && mark.status == Status::Fixed && mark.fixed_after_ms != mark.marked_ms
}

impl Triage {
    /// If no known rules give the mark a crash in its own tree: the `marked` bugs whose last crash has its time.
    pub(super) async fn heirs_by_time(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        mark: &StoredMark,
        marked: &Summary,
        grouping: &Grouping,
    ) -> Result<BTreeSet<Signature>> {
        let timely = marked.groups.iter().filter(|(_, bug)| bug.newest.ms == mark.fixed_after_ms);
        let timely = BTreeSet::from_iter(timely.map(|(&signature, _)| signature));
        if timely.is_empty() || !heirs_in(marked, mark).is_empty() {
            return Ok(BTreeSet::new());
        }
        // Its crashes may be pruned, or of another kind.
        let is_followed = |tree: Arc<Tree>| async move {
            let mut all = grouping.clone();
            all.kinds.insert(ALL_CRASHES.into());
            spell_out_crashes(&self.queries, &tree, None, &mut all.kinds).await?;
            if !has_findings(&tree) {
                all.kinds.extend(rare_kinds(&self.queries, &tree, RARE_EVENTS).await?);
            }
            Ok(!heirs_in(&self.findings(&tree, &all).await?.summary, mark).is_empty())
        };
        match catalog.with_tree(&mark.tree, Freshness::All, &Trace::default(), is_followed).await {
            Ok(true) => Ok(BTreeSet::new()),
            Err(error) if !matches!(error.code, Code::UnknownTree | Code::Removed | Code::TooLarge) => {
                Err(error)
            }
            _ => Ok(timely),
        }
    }
}
