//! Lets a tree's bugs and their causes outlive a pruning.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{BugsQuery, Causes, CausesQuery, Code, Error, Result, Signature};
use tokio::time::{sleep, timeout};

use super::causes::Controls;
use super::{Findings, Grouping, Triage};
use crate::admission::in_time;
use crate::base::Backoff;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::bug_table::{Commit, Group, Sample};
use crate::format::findings::{StoredBug, StoredFindings};
use crate::format::life::KeptKinds;
use crate::format::names;
use crate::format::record::Record;
use crate::project;

/// Causes are stored for so many of the largest bugs. Each takes about a second to find.
const BUGS_WITH_CAUSES: usize = 32;
/// Fewer crashes never show a cause.
const LEAST_CRASHES: u64 = 3;
const RETRIES: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(1));

fn removes_crashes(keep: &KeptKinds) -> bool {
    !BugsQuery::default().kinds.iter().all(|kind| keep.has_all(kind))
}

pub fn has_findings(tree: &Tree) -> bool {
    !tree.life().pruned.is_empty()
}

pub async fn stored_findings(tree: &Tree) -> Result<StoredFindings> {
    let found =
        tree.storage.store.examine(&names::findings(tree.id), |bytes| StoredFindings::decode(&bytes)).await?;
    Ok(found.content?)
}

/// Asks as a client would. Failing the whole pruning instead would repeat its marking.
async fn persist<T, F: Future<Output = Result<T>>>(tree: &Tree, query: impl Fn() -> F) -> Result<T> {
    let (runtime, mut retries) = (&tree.storage.runtime, RETRIES);
    loop {
        match in_time(&query).await {
            Err(error) if error.is_retryable() => {
                tracing::info!(%error, "a pruning asks for its findings again")
            }
            outcome => return outcome,
        }
        runtime.unless_stopped()?;
        sleep(retries.pause(runtime)).await;
    }
}

fn explained(error: Error) -> Error {
    match error.code {
        Code::TooLarge => error.code.error(format!(
            "its bugs or their causes would be lost, since a compact node could not find them: {}",
            error.message
        )),
        _ => error,
    }
}

impl Triage {
    #[boxed]
    pub async fn keep_findings(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        staged: &Tree,
        keep: &KeptKinds,
    ) -> Result<()> {
        let (store, path) = (&tree.storage.store, &names::findings(staged.id));
        loop {
            // An earlier leader may have stored them.
            let found = store.examine(path, |bytes| StoredFindings::decode(&bytes)).await?;
            if found.content.is_ok() {
                return Ok(());
            }
            let findings = self.findings_to_keep(tree, keep).await.map_err(explained)?;
            store.replace(path, found, findings.encode()).await?;
        }
    }

    async fn findings_to_keep(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        keep: &KeptKinds,
    ) -> Result<StoredFindings> {
        let grouping = Grouping { kinds: BugsQuery::default().kinds, rules: project::rules(tree).await? };
        let groups = persist(tree, || self.findings(tree, &grouping)).await?.summary.groups;
        let large = groups.iter().filter(|(_, group)| group.count >= LEAST_CRASHES);
        let large = large.map(|(&signature, group)| (Reverse(group.count), signature));
        let largest = large.k_smallest(BUGS_WITH_CAUSES).map(|(_, signature)| signature).collect();
        let causes = match has_findings(tree) {
            true => stored_findings(tree).await?.causes,
            false => self.causes_to_keep(tree, largest).await?,
        };
        let store = |Group { text, count, first, newest, shallowest, .. }| {
            let commits = [first, newest].map(|Commit { era, ms, slot, id }| [era as u64, ms, slot, id]);
            StoredBug { text, count, commits, shallowest }
        };
        let bugs = groups.into_values().filter(|_| removes_crashes(keep)).map(store).collect();
        Ok(StoredFindings { rules: grouping.rules.fingerprint(), bugs, causes })
    }

    /// Each attempt gets the time of one query.
    async fn causes_to_keep(self: &Arc<Self>, tree: &Arc<Tree>, bugs: Vec<Signature>) -> Result<Vec<String>> {
        let (query, controls, mut replies) = (&CausesQuery::default(), &Controls::default(), Vec::new());
        for signature in bugs {
            let ask = || async move {
                let causes = self.find_causes(tree.clone(), None, signature, query, controls);
                let too_slow = |_| Code::TooLarge.error("that takes too long; ask a node with more cores");
                timeout(tree.storage.settings.query_deadline, causes).await.map_err(too_slow)?
            };
            replies.push(serde_json::to_string(&persist(tree, ask).await?).expect("a reply is plain data"));
        }
        Ok(replies)
    }

    /// A pruned tree lacks the runs that went well, so it only has the answers from before.
    #[boxed]
    pub(super) async fn stored_causes(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        signature: Signature,
        query: &CausesQuery,
    ) -> Result<Causes> {
        let refuse = |reason: &str| Code::Removed.error(format!("{} was pruned, and {reason}", tree.name));
        if *query != CausesQuery::default() {
            return Err(refuse("has its causes only for the default kinds, and not against another tree"));
        }
        let grouping = Grouping { kinds: query.kinds.clone(), rules: project::rules(tree).await? };
        let Some(bug) = self.findings(tree, &grouping).await?.summary.groups.remove(&signature) else {
            return Ok(Causes::default());
        };
        for reply in stored_findings(tree).await?.causes {
            let damaged = |_| Fault::Damaged(names::findings(tree.id).into());
            let reply: Causes = serde_json::from_str(&reply).map_err(damaged)?;
            // A later rule may have joined other crashes to the bug.
            if reply.text.as_ref() == Some(&bug.text) && reply.total == bug.count {
                return Ok(reply);
            }
        }
        Err(refuse("has the causes only of its largest bugs, as they were grouped then"))
    }

    /// They cover every append that was acknowledged before the call, also if it has been removed since.
    #[boxed]
    pub async fn findings(self: &Arc<Self>, tree: &Arc<Tree>, grouping: &Grouping) -> Result<Findings> {
        let Some(nodes) = tree.life().pruned.first().map(|first| first.sizes.nodes_before) else {
            return self.count(tree, grouping).await;
        };
        let has_all_crashes = !tree.life().pruned.iter().any(|pruned| removes_crashes(&pruned.keep));
        if has_all_crashes || grouping.kinds != BugsQuery::default().kinds {
            tree.refuse_if_thinned(Some(&grouping.kinds))?;
            return Ok(Findings { nodes, ..self.count(tree, grouping).await? });
        }
        let (StoredFindings { rules, bugs, .. }, mut summary) =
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
