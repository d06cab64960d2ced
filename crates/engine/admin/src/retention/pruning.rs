//! Leads a pruning through its [`Step`]s. Each is one swap of the descriptor, which must find the step before.
//!
//! The tree's keeper leads, and a new keeper goes on with the same copy. It marks again, and finds the finished rewrites stored.
//!
//! The switch may reach a store that has gone back, and lacks some of the copy. So the descriptor is first **sealed**, then
//! the copy is read back, and the switch needs that seal. A store with the seal is younger than the copy, or was the one
//! that was read. No two requests carry the same seal.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{sleep, timeout};

use super::Retention;
use super::policy::is_held;
use super::staging::{has_its_files, stage};
use super::sweep::{Counts, Sweep};
use super::tasks::Tasks;
use crate::admission::in_time;
use crate::base::Trace;
use crate::catalog::{Tree, note_name};
use crate::compact::has_no_jobs;
use crate::format::changes::Change;
use crate::format::descriptor::Descriptor;
use crate::format::life::{Appends, KeptKinds, Life, Phase, Pruned, Pruning, Sizes, Step, Subject};
use crate::format::names;
use crate::query::{Queries, kinds};
use crate::runs::span::usable;
use crate::runs::write::{as_if_done, behind_since_ms};
use crate::verify;

/// A copy whose merges get nowhere for so long is checked for damage.
const MERGE_PATIENCE: Duration = Duration::from_secs(20);

/// A typo would keep nothing.
pub async fn refuse_unknown_kinds(queries: &Queries, tree: &Arc<Tree>, keep: &KeptKinds) -> Result<()> {
    let named = BTreeSet::from_iter(keep.0.keys().cloned());
    let unknown = kinds::absent_kinds(queries, tree, &named).await?;
    let Some((kind, nearest)) = unknown.first_key_value() else { return Ok(()) };
    let hint = nearest.first().map(|near| format!("; did you mean {near:?}?")).unwrap_or_default();
    Err(Code::BadRequest
        .error(format!("{} has no event of the kind {kind:?}, so it is not pruned{hint}", tree.name)))
}

/// Changes nothing if the same is under way, or has been done.
pub fn request_pruning(life: &mut Life, keep: &KeptKinds, is_dry_run: bool) -> Result<()> {
    let earlier = life.pruned.last().map(|pruned| &pruned.keep);
    let is_same = |pruning: &Pruning| {
        pruning.keep == *keep
            && pruning.is_dry_run == is_dry_run
            && !matches!(pruning.step, Step::Failed { .. })
    };
    if life.appends != Appends::Closed {
        return Err(Code::Conflict.error("only a closed tree can be pruned; close it first"));
    } else if life.pruning.as_ref().is_some_and(is_same) {
        return Ok(());
    } else if life.running().is_some_and(|running| is_dry_run || !running.is_dry_run) {
        return Err(Code::Conflict.error("another pruning of this tree is under way; wait for it to end"));
    } else if let Some(kind) = earlier.and_then(|earlier| keep.first_beyond(earlier)) {
        return Err(
            Code::Removed.error(format!("an earlier pruning has kept fewer events of the kind {kind:?}"))
        );
    }
    life.pruning = (is_dry_run || earlier != Some(keep)).then(|| Pruning {
        keep: keep.clone(),
        is_dry_run,
        step: Step::Requested,
    });
    Ok(())
}

fn is_taken_over() -> Error {
    Error::unavailable("the pruning has gone on without this node")
}

struct Leader<'a> {
    retention: &'a Arc<Retention>,
    tree: &'a Arc<Tree>,
    tasks: Arc<Tasks>,
    /// As this node has last read or written it.
    pruning: Pruning,
}

impl Retention {
    #[boxed]
    pub(super) async fn lead(self: &Arc<Self>, tree: &Arc<Tree>, pruning: Pruning) -> Result<()> {
        let mut leader = Leader { retention: self, tree, tasks: Tasks::new(self, tree.id), pruning };
        let is_by_policy = tree.life().policy_is(Phase::Pruning);
        let outcome = match leader.take_steps().await {
            Err(error) if !error.is_retryable() && error.code != Code::UnknownTree => {
                self.storage.runtime.unless_stopped()?;
                tracing::info!(target: "audit", action = "prune", tree = tree.name, error = error.message, "failed");
                let failed = Step::Failed { is_damage: error.code == Code::Corrupt, message: error.message };
                leader.end_with(failed).await
            }
            Err(error) if is_by_policy && tree.life().pruning.is_none() => {
                let why = "its policy was withdrawn, replaced or held";
                tracing::info!(target: "audit", action = "prune", tree = tree.name, error = why, "failed");
                leader.delete_scratch().await.and(Err(error))
            }
            outcome => outcome,
        };
        if let Some(staged) = leader.pruning.step.staged().filter(|_| outcome.is_err()) {
            // It may have been collected while this node wrote to it.
            self.nudge_partitions(&tree.with_id(staged));
        }
        // For whatever has been retired.
        self.outbox.nudge(tree, None);
        outcome
    }

    pub(super) fn nudge_partitions(&self, tree: &Arc<Tree>) {
        (0..tree.partition_count()).for_each(|number| self.outbox.nudge(tree, Some(number)));
    }
}

impl Leader<'_> {
    async fn take_steps(&mut self) -> Result<()> {
        let (membership, runtime) = (&self.retention.membership, &self.tree.storage.runtime);
        loop {
            let life = self.tree.life();
            if let Some(policy) = life.policy.as_ref().filter(|policy| policy.phase == Phase::Pruning)
                && life.is_policy_held(membership.up_since_ms())
            {
                return self.retention.start_anew(self.tree, policy).await.and(Err(is_held()));
            }
            match self.pruning.step {
                Step::Requested if self.pruning.is_dry_run => {
                    let sizes = self.while_leading(self.sweep(None)).await?;
                    self.end_with(Step::Counted(sizes)).await?;
                }
                Step::Requested | Step::Copying { .. } => {
                    // guard resumed-copies: `self.pruning.step.staged()` -> `$.filter(|_| false)`
                    let staged = match self.pruning.step.staged() {
                        Some(staged) if has_its_files(&self.tree.with_id(staged)).await? => staged,
                        _ => runtime.random(),
                    };
                    self.step_to(Step::Copying { leader: membership.me.id, staged }).await?;
                    let sizes = self.while_leading(self.sweep(Some(&self.tree.with_id(staged)))).await?;
                    self.step_to(Step::Copied { staged, sizes, seal: 0 }).await?;
                }
                Step::Copied { staged, sizes, .. } => {
                    self.seal(staged, sizes).await?;
                    let staged = self.tree.incarnation(staged).ok_or_else(is_taken_over)?;
                    // Their keepers search for the files of attempts that have lost.
                    self.retention.nudge_partitions(&staged);
                    // A spill tells runs apart by their files, so none may be merged during the check.
                    self.while_leading(self.until_merged(&staged, sizes)).await?;
                    let ready = try_join(self.check(&staged, sizes), self.until_settled(&staged, true));
                    let ((), bytes_kept) = self.while_leading(ready).await?;
                    return self.switch(staged.id, Sizes { bytes_kept, ..sizes }).await;
                }
                Step::Counted(_) | Step::Failed { .. } => return Ok(()),
            }
        }
    }

    /// Counts the nodes to keep, and copies them into `staged` if that is given.
    #[boxed]
    async fn sweep(&self, staged: Option<&Tree>) -> Result<Sizes> {
        let Leader { retention, tree, tasks, pruning: Pruning { keep, .. } } = self;
        in_time(|| refuse_unknown_kinds(&retention.triage.queries, tree, keep)).await?;
        // The last step of the close may have reached a store that had gone back.
        tree.end_epochs().await?;
        let bytes_before = self.until_settled(tree, false).await?;
        let _turn = retention.sweeps.acquire().await;
        let Counts { nodes, kept } = match staged {
            Some(staged) => {
                let findings = retention.triage.keep_findings(&retention.catalog, tree, staged, keep);
                try_join(stage(tasks, tree, staged, keep).boxed(), findings).await?.0
            }
            None => Sweep::new(tasks, tree, keep, false).await?.count().await?,
        };
        tracing::info!(tree = tree.name, nodes, kept, "swept a tree for its pruning");
        let bytes_kept = (bytes_before as f64 * kept as f64 / nodes.max(1) as f64) as u64;
        Ok(Sizes { nodes_before: nodes, nodes_kept: kept, bytes_before, bytes_kept })
    }

    /// Reads the copy back. Pruning it again must find every parent, and keep every node.
    #[boxed]
    async fn check(&self, staged: &Arc<Tree>, sizes: Sizes) -> Result<()> {
        let (keep, _turn) = (&self.pruning.keep, self.retention.sweeps.acquire().await);
        // What this node remembers of it may be of a store that has gone back since.
        let staged = &staged.with_id(staged.id);
        for (view, old) in staged.manifests().await?.iter().zip(self.tree.prove_all(&Trace::default()).await?)
        {
            let mut problems = verify::fences::problems(&staged.partition(view.key.number)).await?;
            problems
                .extend((view.end() != old.end()).then(|| format!("{} lacks slots", view.key.manifest())));
            problems.first().map_or(Ok(()), |problem| Err(Code::Corrupt.error(problem)))?;
        }
        staged.stored_findings().await?;
        let Counts { nodes, kept } = Sweep::new(&self.tasks, staged, keep, true).await?.count().await?;
        if ![nodes, kept, sizes.nodes_kept].iter().all_equal() {
            let message = format!(
                "the pruned copy has {nodes} nodes, {kept} of them on kept paths, and should have {}",
                sizes.nodes_kept
            );
            return Err(Code::Corrupt.error(message));
        }
        tracing::info!(tree = staged.name, "checked the copy of a pruning");
        Ok(())
    }

    /// The merges of a damaged copy never end. The check tells, if no run changes under it.
    #[boxed]
    async fn until_merged(&self, staged: &Arc<Tree>, sizes: Sizes) -> Result<()> {
        let runs = async || {
            let views = staged.prove_all(&Trace::default()).await?;
            Result::<_>::Ok(views.iter().map(|view| view.manifest.runs.clone()).collect_vec())
        };
        loop {
            let before = runs().await?;
            if let Ok(settled) = timeout(MERGE_PATIENCE, self.until_settled(staged, false)).await {
                return settled.map(drop);
            }
            if runs().await? == before
                && let Err(damage) = self.check(staged, sizes).await
                && runs().await? == before
            {
                return Err(damage);
            }
        }
    }

    /// Waits until no run of the tree will change again, and returns its bytes.
    #[boxed]
    async fn until_settled(&self, tree: &Arc<Tree>, needs_levels: bool) -> Result<u64> {
        let (settings, trace) = (&tree.storage.settings, &Trace::default());
        loop {
            let views = tree.prove_all(trace).await?;
            let busy =
                views.iter().filter(|view| !view.tail.is_empty() || !has_no_jobs(&view.manifest, settings));
            let mut busy = busy.map(|view| view.key.number).collect_vec();
            if busy.is_empty() {
                let runs = usable(tree, tree.runs_manifest.reload(trace).await.map_err(Into::into))?;
                // Levels are derived, so damaged ones are not waited for.
                let (needs_levels, runs) = (needs_levels && runs.is_some(), runs.unwrap_or_default());
                if !needs_levels || behind_since_ms(tree, &as_if_done(&runs), &views, trace).await?.is_none()
                {
                    let spans = match tree.may_have_spans() {
                        true => usable(tree, tree.levels_manifest.reload(trace).await.map_err(Into::into))?,
                        false => None,
                    };
                    let levels = runs.bytes() + spans.unwrap_or_default().bytes();
                    return Ok(levels + views.iter().map(|view| view.manifest.stored().1).sum::<u64>());
                }
                // A visit to a partition leads to one to the levels.
                busy.push(0);
            }
            busy.into_iter().for_each(|number| self.retention.outbox.nudge(tree, Some(number)));
            sleep(settings.merge_interval / 2).await;
        }
    }

    async fn while_leading<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let watch = async {
            loop {
                sleep(self.tree.storage.settings.descriptor_lifetime).await;
                let is_live = self.tree.is_still_live().await != Ok(false);
                if !is_live || self.tree.life().pruning.as_ref() != Some(&self.pruning) {
                    return Err(is_taken_over());
                }
            }
        };
        tokio::select! { biased; outcome = work => outcome, lost = watch => lost }
    }

    /// For an end that leaves the incarnation in place. Otherwise its scratch files are collected with it.
    async fn end_with(&mut self, step: Step) -> Result<()> {
        self.delete_scratch().await?;
        self.step_to(step).await
    }

    async fn delete_scratch(&self) -> Result<()> {
        let store = &self.tree.storage.store;
        let scratch = store.list(&names::scratch(self.tree.id)).await?;
        store.delete(&scratch.into_iter().map(|file| file.location).collect_vec()).await
    }

    async fn step_to(&mut self, step: Step) -> Result<()> {
        let next = Pruning { step, ..self.pruning.clone() };
        let change = |descriptor: &mut Descriptor| {
            if descriptor.life.pruning.as_ref() == Some(&self.pruning) {
                descriptor.set_pruning(Some(next.clone()));
            }
            Ok(())
        };
        self.tree.change(change).await?;
        self.take_if_stored(next)
    }

    async fn seal(&mut self, staged: u64, sizes: Sizes) -> Result<()> {
        let (storage, offered) = (&self.tree.storage, Mutex::new(Vec::new()));
        let seal = |descriptor: &mut Descriptor| {
            if let Some(pruning) = descriptor.life.pruning.as_mut().filter(|stored| **stored == self.pruning)
            {
                pruning.step = Step::Copied { staged, sizes, seal: storage.runtime.random() };
                offered.lock().push(pruning.clone());
            }
            Ok(())
        };
        let sealed = storage.store.swap_anew(&names::descriptor(&self.tree.name), seal).await?;
        self.tree.learn(&sealed);
        let own = sealed.life.pruning.filter(|stored| offered.lock().contains(stored));
        self.take_if_stored(own.ok_or_else(is_taken_over)?)
    }

    fn take_if_stored(&mut self, pruning: Pruning) -> Result<()> {
        let is_stored = self.tree.life().pruning.as_ref() == Some(&pruning);
        is_stored.then(|| self.pruning = pruning).ok_or_else(is_taken_over)
    }

    async fn switch(&self, staged: u64, sizes: Sizes) -> Result<()> {
        let (tree, runtime) = (self.tree, &self.tree.storage.runtime);
        let pruned =
            Pruned { replaced: tree.id, keep: self.pruning.keep.clone(), sizes, unix_ms: runtime.unix_ms() };
        let (up_since_ms, is_by_policy) =
            (self.retention.membership.up_since_ms(), tree.life().policy_is(Phase::Pruning));
        let check = || {
            let confirmed = self.retention.clone().confirm_uptime(tree.clone(), up_since_ms);
            async move { if is_by_policy { confirmed.await } else { Ok(()) } }
        };
        let has_runs = |&number: &u16| tree.partition(number).known().manifest.floor > 0;
        let written = (0..tree.partition_count()).filter(has_runs).collect();
        let switch = |descriptor: &mut Descriptor| {
            let life = &mut descriptor.life;
            life.pruning.take_if(|stored| *stored == self.pruning).ok_or_else(is_taken_over)?;
            if life.policy_is(Phase::Pruning) {
                life.active_policy(up_since_ms).ok_or_else(is_held)?;
                life.policy = None;
                life.changes.admit(Change::new(None, &(), staged), Subject::Expiry, |_| false)?;
            }
            descriptor.retired.push(descriptor.current);
            descriptor.current.id = staged;
            descriptor.note_written(&written);
            descriptor.life.pruned.push(pruned.clone());
            Ok(())
        };
        runtime.unless_stopped()?;
        let switched = tree.change_if(switch, check).await;
        // After a lost reply, the swap finds another incarnation.
        if self.retention.catalog.reopen(&tree.name, &Trace::default()).await?.id != staged {
            return switched;
        }
        let Sizes { nodes_before, nodes_kept, .. } = sizes;
        tracing::info!(target: "audit", action = "prune", tree = tree.name, nodes_before, nodes_kept, "switched");
        note_name(&tree.storage, &tree.name, staged).await
    }
}
