//! Lets a tree's bugs and their causes outlive a pruning.
//!
//! Any kind may be that of the crashes, so they are stored for `crash` and for each kind that a pruning names.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{BugsQuery, Causes, CausesQuery, Code, Error, Result, Signature};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::causes::Shared;
use super::copies::Copies;
use super::fix_time::last_runs_ms;
use super::regrouping::{Regrouping, follow_stored};
use super::{Findings, Grouping, Triage};
use crate::admission::in_time;
use crate::base::fault::Fault;
use crate::base::{Backoff, Trace};
use crate::catalog::{Catalog, Tree};
use crate::format::bug_table::{Commit, Group, Summary, UNSURE};
use crate::format::findings::{StoredBug, StoredFindings};
use crate::format::life::KeptKinds;
use crate::format::names;
use crate::format::record::Record;
use crate::query::kinds::all_kinds;

/// Causes are stored for so many of a kind's largest bugs. Each takes about a second to find.
const BUGS_WITH_CAUSES: usize = 32;
const BUGS_AT_ONCE: usize = 8;
/// Fewer crashes never show a cause.
const LEAST_CRASHES: u64 = 3;
const RETRIES: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(1));

pub fn has_findings(tree: &Tree) -> bool {
    !tree.life().pruned.is_empty()
}

/// Whether they lack the bugs of crashes that the tree's last pruning has removed, and so are of an earlier one.
pub fn are_of_an_earlier_pruning(findings: &StoredFindings, tree: &Tree) -> bool {
    let life = tree.life();
    let was_thinned = |kind: &String| life.pruned.last().is_some_and(|last| !last.keep.has_all(kind));
    // Format 8 has no list, and neither has what stands in for lost ones.
    findings.rule_list.is_some()
        && BugsQuery::default()
            .kinds
            .iter()
            .any(|kind| was_thinned(kind) && !findings.bugs.contains_key(kind))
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
        catalog: &Arc<Catalog>,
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
            let findings = self.findings_to_keep(catalog, tree, keep).await.map_err(explained)?;
            store.replace(path, found, findings.encode()).await?;
        }
    }

    async fn findings_to_keep(
        self: &Arc<Self>,
        catalog: &Arc<Catalog>,
        tree: &Arc<Tree>,
        keep: &KeptKinds,
    ) -> Result<StoredFindings> {
        let grouping = Grouping::of(tree, &BTreeSet::new()).await?;
        let naming = grouping.rules.naming();
        let (kinds, causes) = match has_findings(tree) {
            true => tree.stored_findings().await.map(|earlier| (earlier.kinds, earlier.causes))?,
            false => (persist(tree, || all_kinds(&self.queries, tree)).await?, BTreeMap::new()),
        };
        let copies = &persist(tree, || self.copies_in(catalog, tree)).await?;
        let mut kept = StoredFindings {
            rules: naming.fingerprint(),
            rule_list: Some(naming.rules.clone()),
            renamings: BTreeSet::new(),
            bugs: BTreeMap::new(),
            causes,
            kinds,
            last_runs_ms: persist(tree, || last_runs_ms(tree, copies)).await?,
            runs_before_copies: BTreeMap::new(),
        };
        let (life, crashes) = (tree.life(), BugsQuery::default().kinds);
        let named = life.pruned.first().map_or(keep, |first| &first.keep).0.keys();
        for kind in BTreeSet::from_iter(named.chain(&crashes)) {
            let grouping = Grouping { kinds: [kind.clone()].into(), ..grouping.clone() };
            match self.add_findings(tree, kind, &grouping, copies, keep, &mut kept).await {
                // The events of a kind such as `pass` may well be too many to be crashes.
                Err(error)
                    if matches!(error.code, Code::TooLarge | Code::Removed) && !crashes.contains(kind) =>
                {
                    tracing::warn!(tree = tree.name, kind, %error, "a pruning keeps no bugs or no causes of a kind");
                }
                added => added?,
            }
        }
        Ok(kept)
    }

    async fn add_findings(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        kind: &str,
        grouping: &Grouping,
        copies: &Copies,
        keep: &KeptKinds,
        kept: &mut StoredFindings,
    ) -> Result<()> {
        let query = CausesQuery { kinds: grouping.kinds.clone(), ..CausesQuery::default() };
        let (needs_bugs, needs_causes) =
            (!keep.has_all(kind), !has_findings(tree) && !query.of.contains(kind));
        if !needs_bugs && !needs_causes {
            return Ok(());
        }
        let found = persist(tree, || self.findings(tree, grouping)).await?;
        if needs_bugs {
            let runs = persist(tree, || self.runs_before_copies(tree, grouping, &found, copies)).await?;
            kept.runs_before_copies.insert(kind.to_owned(), runs);
        }
        let Summary { groups, renamings, .. } = found.summary;
        kept.renamings.extend(renamings);
        let large = groups.iter().filter(|(_, group)| group.count >= LEAST_CRASHES);
        let large = large.map(|(&signature, group)| (Reverse(group.count), signature));
        let largest = large.k_smallest(BUGS_WITH_CAUSES).map(|(_, signature)| signature).collect();
        let store = |Group { text, count, first, newest, shallowest, .. }| {
            let commits = [first, newest].map(|Commit { era, ms, slot, id }| [era as u64, ms, slot, id]);
            StoredBug { text, count, commits, shallowest }
        };
        if needs_bugs {
            kept.bugs.insert(kind.to_owned(), groups.into_values().map(store).collect());
        }
        if needs_causes {
            kept.causes.insert(kind.to_owned(), self.causes_to_keep(tree, &query, largest).await?);
        }
        Ok(())
    }

    /// Each attempt gets the time of one query. The first bug finds the controls, and the others share its lookups side by side.
    /// One that fails in company is tried again alone.
    async fn causes_to_keep(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        query: &CausesQuery,
        bugs: Vec<Signature>,
    ) -> Result<Vec<String>> {
        let (shared, mut replies) = (&Shared::default(), Vec::new());
        let ask = |signature| async move {
            let causes = self.find_causes(tree.clone(), None, signature, query, shared);
            let too_slow = |_| Code::TooLarge.error("that takes too long; ask a node with more cores");
            let causes = timeout(tree.storage.settings.query_deadline, causes).await.map_err(too_slow);
            // The next attempt may wait for the very memory that this one has taken.
            causes.and_then(|causes| causes).inspect_err(|_| shared.forget_paths())
        };
        let (first, others) = bugs.split_at(bugs.len().min(1));
        let turns = &Semaphore::new(BUGS_AT_ONCE);
        let attempt = |bug| async move {
            let _turn = turns.acquire().await;
            in_time(move || ask(bug)).await
        };
        for bugs in [first, others] {
            let attempts = join_all(bugs.iter().copied().map(attempt).collect_vec()).await;
            for (&signature, attempt) in bugs.iter().zip(attempts) {
                let causes = match attempt {
                    Ok(causes) => causes,
                    Err(_) => {
                        shared.forget_paths();
                        persist(tree, || ask(signature)).await?
                    }
                };
                replies.push(serde_json::to_string(&causes).expect("a reply is plain data"));
            }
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
        if query.of != CausesQuery::default().of || query.against.is_some() {
            return Err(refuse(
                "has its causes only among the events of the kind fault, and not against another tree",
            ));
        }
        let (mut grouping, mut stored) =
            (Grouping::of(tree, &query.kinds).await?, tree.stored_findings().await?);
        let replies = query.kinds.iter().filter_map(|kind| stored.causes.remove(kind)).concat();
        let replies: Vec<Causes> = (replies.iter().map(|reply| serde_json::from_str(reply)).try_collect())
            .map_err(|_| Fault::Damaged(names::findings(tree.id).into()))?;
        let former = |reply: &Causes| Signature::of(reply.text.as_deref().unwrap_or_default());
        if let Some(made_by) = follow_stored(&mut grouping, tree, &stored).await? {
            let signatures = replies.iter().map(former).collect();
            grouping.follow(&made_by, signatures, &tree.storage.runtime).await?;
        }
        let Findings { summary, unknown_kinds, .. } = self.findings(tree, &grouping).await?;
        let Some(bug) = summary.groups.get(&signature) else {
            return Ok(Causes { unknown_kinds, ..Causes::default() });
        };
        for mut reply in replies {
            // A later rule may have joined other crashes to the bug, or taken some away.
            if !summary.heirs(former(&reply)).contains(&signature) || reply.total != bug.count {
                continue;
            }
            reply.text = Some(bug.text.clone());
            for cause in &mut reply.causes {
                if let Some(example) = cause.example
                    && tree
                        .head(example, &Trace::default())
                        .await?
                        .is_none_or(|head| !head.topology.holds(example))
                {
                    (cause.example, cause.example_events) = (None, Vec::new());
                }
            }
            reply.unknown_kinds.extend(unknown_kinds);
            return Ok(reply);
        }
        Err(refuse("has the causes only of its largest bugs, as they were grouped then"))
    }

    /// They cover every append that was acknowledged before the call, also if it has been removed since.
    #[boxed]
    pub async fn findings(self: &Arc<Self>, tree: &Arc<Tree>, grouping: &Grouping) -> Result<Findings> {
        let Some(nodes) = tree.life().pruned.first().map(|first| first.sizes.nodes_before) else {
            return self.count(tree, grouping).await;
        };
        if !tree.is_thinned(Some(&grouping.kinds)).await? {
            return Ok(Findings { nodes, ..self.count(tree, grouping).await? });
        }
        let (stored, mut whole, mut bugs) = (&tree.stored_findings().await?, grouping.clone(), Vec::new());
        for kind in &grouping.kinds {
            if tree.has_thinned(kind).await?
                && let Some(of_kind) = stored.bugs.get(kind)
            {
                bugs.extend(of_kind.iter().map(|bug| (kind, bug)));
                whole.kinds.remove(kind);
            }
        }
        tree.refuse_if_thinned(Some(&whole.kinds)).await?;
        let mut following = grouping.clone();
        let made_by = follow_stored(&mut following, tree, stored).await?;
        let Findings { summary: remaining, unknown_kinds, .. } = self.count(tree, &following).await?;
        let mut found = Findings { nodes, unknown_kinds, ..self.count(tree, &whole).await? };
        let total = |summary: &Summary| summary.groups.values().map(|group| group.count).sum::<u64>();
        let has_lost_crashes =
            total(&remaining) < total(&found.summary) + bugs.iter().map(|(_, bug)| bug.count).sum::<u64>();
        found.stored_by =
            made_by.clone().filter(|_| !stored.renamings.iter().any(|&(from, _)| from == UNSURE));
        let regrouping = Regrouping { grouping, made_by, stored, remaining: &remaining, has_lost_crashes };
        bugs.into_iter().for_each(|(kind, bug)| regrouping.add(kind, bug, &mut found));
        Ok(Findings { remaining: Some(remaining), ..found })
    }
}
