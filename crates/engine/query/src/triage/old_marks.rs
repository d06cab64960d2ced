//! Format 8 stored neither the rules of a mark, nor the rules that were removed. So some heirs of its `fixed` marks are
//! **guesses**, which show a return but give no status. Where there is not even a guess, any bug may be the marked one.

use std::collections::BTreeSet;
use std::sync::Arc;

use rootline_protocol::{ALL_CRASHES, Code, Error, Naming, Result, Rule, Signature, Status, Steps};

use super::bugs::Comparison;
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

/// Whether only its own tree can show what this old mark means, and no later mark has settled that.
pub fn is_unexplained(mark: &StoredMark, project: &Project, compared: &Comparison) -> bool {
    project.lacks_old_rules
        && mark.status == Status::Fixed
        && project.marks.iter().rfind(|last| last.signature == mark.signature) == Some(mark)
        && compared.earlier.is_some()
        && compared.both().all(|found| heirs_in(&found.summary, mark).is_empty())
}

pub fn doubt_by_mark(StoredMark { signature, tree, .. }: &StoredMark) -> String {
    format!(
        "it may be the fixed bug {signature} of {tree}, whose crashes are not found and whose rules 0.8.0 did not store; \
         mark this bug, or mark that one as fixed again"
    )
}

/// The bugs of the `marked` tree whose last crash has the mark's time.
pub fn heirs_by_time(mark: &StoredMark, marked: &Summary) -> BTreeSet<Signature> {
    let timely = marked.groups.iter().filter(|(_, bug)| bug.newest.ms == mark.fixed_after_ms);
    timely.map(|(&signature, _)| signature).collect()
}

impl Triage {
    /// Whether any known rules give the mark a crash in its own tree, which has the `marked` bugs if it could be read.
    pub(super) async fn is_followed(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        mark: &StoredMark,
        marked: Option<&Summary>,
        grouping: &Grouping,
    ) -> Result<bool> {
        let Some(marked) = marked else { return Ok(false) };
        if !heirs_in(marked, mark).is_empty() {
            return Ok(true);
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
            Err(Error {
                code: Code::UnknownTree | Code::Removed | Code::TooLarge | Code::Corrupt, ..
            }) => Ok(false),
            found => found,
        }
    }
}
