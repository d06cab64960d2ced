//! Lets a tree's bugs outlive a pruning that removes crashes.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{BugsQuery, Result, Signature};

use super::{Findings, Grouping, Triage};
use crate::catalog::Tree;
use crate::format::bug_table::{Commit, Group, Sample, Summary};
use crate::format::findings::{StoredBug, StoredFindings};
use crate::format::life::KeptKinds;
use crate::format::names;
use crate::format::record::Record;
use crate::project;

pub fn needs_findings(keep: &KeptKinds) -> bool {
    !BugsQuery::default().kinds.iter().all(|kind| keep.has_all(kind))
}

pub fn has_findings(tree: &Tree) -> bool {
    tree.life().pruned.last().is_some_and(|pruned| needs_findings(&pruned.keep))
}

pub async fn stored_findings(tree: &Tree) -> Result<StoredFindings> {
    let found =
        tree.storage.store.examine(&names::findings(tree.id), |bytes| StoredFindings::decode(&bytes)).await?;
    Ok(found.content?)
}

impl Triage {
    #[boxed]
    pub async fn keep_findings(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        staged: &Tree,
        keep: &KeptKinds,
    ) -> Result<()> {
        if !needs_findings(keep) {
            return Ok(());
        }
        let grouping = Grouping { kinds: BugsQuery::default().kinds, rules: project::rules(tree).await? };
        let store = |Group { text, count, first, newest, shallowest, .. }| {
            let commits = [first, newest].map(|Commit { era, ms, slot, id }| [era as u64, ms, slot, id]);
            StoredBug { text, count, commits, shallowest }
        };
        let bugs = self.findings(tree, &grouping).await?.summary.groups.into_values().map(store).collect();
        let findings = StoredFindings { rules: grouping.rules.fingerprint(), bugs };
        tree.storage.store.upload(&names::findings(staged.id), findings.encode()).await
    }

    /// They cover every append that was acknowledged before the call, also if it has been removed since.
    #[boxed]
    pub async fn findings(self: &Arc<Self>, tree: &Arc<Tree>, grouping: &Grouping) -> Result<Findings> {
        let Some(nodes) = tree.life().pruned.first().map(|first| first.sizes.nodes_before) else {
            return self.count(tree, grouping).await;
        };
        if !has_findings(tree) || grouping.kinds != BugsQuery::default().kinds {
            tree.refuse_if_thinned(Some(&grouping.kinds))?;
            return Ok(Findings { nodes, ..self.count(tree, grouping).await? });
        }
        let (StoredFindings { rules, bugs }, mut summary) =
            (stored_findings(tree).await?, Summary::default());
        let has_other_rules = rules != grouping.rules.fingerprint();
        for StoredBug { text, count, commits, shallowest } in bugs {
            // The messages are gone, so later rules can only apply to the texts.
            let text = if has_other_rules { grouping.rules.text(text.as_bytes()) } else { text };
            let [first, newest] =
                commits.map(|[era, ms, slot, id]| Commit { era: era as usize, ms, slot, id });
            summary.add(
                Signature::of(&text),
                Group { text, count, first, newest, shallowest, sample: Sample::default() },
            );
        }
        Ok(Findings { summary, nodes, unknown_kinds: Default::default() })
    }
}
