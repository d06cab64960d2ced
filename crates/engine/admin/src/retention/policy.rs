//! Carries a tree's policy out once it has been idle for long enough.
//!
//! Any clock that tells the date can jump ahead, so none is asked. The keeper counts the tree's nodes before and after it
//! has waited. If they are the same, it adds to the descriptor as much of the wait as the `attendance` shows. A restart
//! loses one wait, so errors only delay.
//!
//! ```text
//! Counting ─ the time is up ─► Expiring ─ no epoch is open, and no node has come ─► dropped, or closed and Pruning
//!     ▲─── a takeover, or a node ───┘
//! ```
//!
//! The count goes on past the policy's own time, to [`Policy::removal_ms`]. In between the tree is **due**: it is as usable
//! as before, but its description and a metric tell of what is to come.
//!
//! Each arrow is a swap that must find the policy as the keeper left it. So a new setting, a withdrawal or a writer either
//! comes first and wins, or learns that it is too late.
//!
//! An older copy of the store may have a policy that was later withdrawn or lengthened, or lack the tree's last appends.
//! So a policy acts only in the cluster's uptime in which it was set. After that it is **held** until it is set again.

use std::sync::Arc;
use std::time::Duration;

use rootline_macros::boxed;
use rootline_protocol::{Error, Result, copies_tree};
use tokio::time::{Instant, sleep_until};

use super::{Retention, request_pruning};
use crate::base::Trace;
use crate::catalog::{Tree, lifecycle};
use crate::cluster::Attendance;
use crate::format::descriptor::{Descriptor, State};
use crate::format::life::{Appends, Idle, Phase, Policy, Pruning, Step};
use crate::format::tally::Tally;

impl Retention {
    #[boxed]
    pub(super) async fn count_idle_time(&self, tree: &Arc<Tree>, policy: &Policy) -> Result<()> {
        let (nodes, removal) = (count_nodes(tree).await?, Duration::from_millis(policy.removal_ms()));
        // guard appends-end-idle-time: `policy.idle.nodes == nodes` -> `true`
        let counted = Duration::from_millis(if policy.idle.nodes == nodes { policy.idle.ms } else { 0 });
        let (began, life) = (Instant::now(), tree.life());
        let wait = policy.next_wait(counted);
        while began.elapsed() < wait
            && tree.life() == life
            && life.policy.as_ref() == Some(policy)
            && life.running().is_none()
            && self.keeps(tree)
        {
            // At once, since this node may end too.
            if self.time_since_a_reported_batch(tree).is_some_and(|since| since < counted.min(wait)) {
                return self.start_anew(tree, policy).await;
            }
            sleep_until((began + wait).min(Instant::now() + self.storage.settings.housekeeping_interval))
                .await;
        }
        let Attendance { on_duty, since_last_batch } =
            self.attendance_of_owners(tree, began.elapsed().min(wait)).await?;
        let since_last_batch =
            since_last_batch.into_iter().chain(self.time_since_a_reported_batch(tree)).min();
        if count_nodes(tree).await? != nodes {
            return Ok(());
        }
        // guard outages-are-no-idle-time: `on_duty` -> `wait.max($)`
        let idle = (counted + on_duty).min(since_last_batch.unwrap_or(removal));
        let phase = if idle < removal { Phase::Counting } else { Phase::Expiring };
        // Of two nodes that have waited side by side, only the first adds its time.
        replace(
            tree,
            policy,
            Policy { idle: Idle { nodes, ms: idle.as_millis() as u64 }, phase, ..policy.clone() },
        )
        .await
    }

    /// For one that has been due for all of its time.
    #[boxed]
    pub(super) async fn expire(self: &Arc<Self>, tree: &Arc<Tree>, policy: &Policy) -> Result<()> {
        let quiet_ms = self.time_since_any_batch(tree).await?.map(|time| time.as_millis() as u64);
        if let Some(ms) = quiet_ms.filter(|&ms| ms < policy.removal_ms()) {
            let (idle, anew) =
                (Idle { ms, ..policy.idle }, policy.started_anew(self.storage.runtime.random()));
            return replace(tree, policy, Policy { idle, ..anew }).await;
        }
        tree.end_epochs().await?;
        // guard last-count-of-a-policy: if $ && false
        if count_nodes(tree).await? != policy.idle.nodes {
            return self.start_anew(tree, policy).await;
        }
        let (up_since_ms, removal) =
            (self.membership.up_since_ms(), if policy.keep.is_some() { "prune" } else { "drop" });
        let actions = Vec::from_iter((!tree.is_closed()).then_some("close").into_iter().chain([removal]));
        for action in &actions {
            tracing::info!(target: "audit", action, tree = tree.name, caller = "its policy", "requested");
        }
        let expire = |descriptor: &mut Descriptor| {
            // guard withdrawn-policies: if true
            if descriptor.life.active_policy(up_since_ms) == Some(policy)
                && descriptor.life.running().is_none()
            {
                begin_removal(descriptor, policy);
            }
            Ok(())
        };
        let written = tree.change_if(expire, || self.clone().confirm_uptime(tree.clone(), up_since_ms)).await;
        self.outbox.nudge(tree, None);
        // A write that has failed may have landed.
        let (found, _) = self.catalog.read(&tree.name, &Trace::default()).await?;
        let is_dropped = found.state != State::Live || !found.is_or_was(tree.id);
        let error =
            written.as_ref().err().map_or("the tree or its policy has changed", |error| &error.message);
        for action in actions {
            match action {
                "close" if found.life.appends == Appends::Closed => {
                    tracing::info!(target: "audit", action, tree = tree.name, "done")
                }
                "drop" if is_dropped => tracing::info!(target: "audit", action, tree = tree.name, "done"),
                // Its leader gives the outcome.
                "prune" if found.life.policy_is(Phase::Pruning) => {}
                _ => tracing::info!(target: "audit", action, tree = tree.name, error, "failed"),
            }
        }
        if !is_dropped {
            self.nudge_partitions(tree);
            return written;
        }
        lifecycle::finish_drop(&self.storage, &tree.name, &found).await?;
        if let Some(records) = copies_tree(&tree.name) {
            self.outbox.nudge(&Tree::new(self.storage.clone(), &records, &Descriptor::default()), None);
        }
        Ok(())
    }

    pub(super) async fn start_anew(&self, tree: &Tree, policy: &Policy) -> Result<()> {
        replace(tree, policy, policy.started_anew(self.storage.runtime.random())).await
    }

    /// Comes before each write that cannot be undone. Any member may be the only one to know of a withdrawal that the store
    /// has lost, so all look at the descriptor.
    #[boxed]
    pub(super) async fn confirm_uptime(self: Arc<Self>, tree: Arc<Tree>, up_since_ms: u64) -> Result<()> {
        // guard policies-ask-every-member: `self.time_since_any_batch(&tree).await?` -> `None::<Duration>`
        let quiet = self.time_since_any_batch(&tree).await?;
        let removal = tree.life().policy.as_ref().map(|policy| Duration::from_millis(policy.removal_ms()));
        if quiet.is_some() && quiet < removal {
            return Err(Error::unavailable("a writer has come back"));
        }
        // guard policies-look-first: `confirmed_up_since_ms().await?` -> `up_since_ms()`
        let has_lasted = self.membership.confirmed_up_since_ms().await? == up_since_ms;
        if has_lasted { Ok(()) } else { Err(is_held()) }
    }
}

pub(super) fn is_held() -> Error {
    Error::unavailable("the policy is held")
}

async fn replace(tree: &Tree, policy: &Policy, next: Policy) -> Result<()> {
    tree.change(|descriptor| {
        if descriptor.life.policy.as_ref() == Some(policy) {
            descriptor.set_policy(Some(next.clone()));
        }
        Ok(())
    })
    .await
}

fn begin_removal(Descriptor { state, life, .. }: &mut Descriptor, policy: &Policy) {
    life.appends = Appends::Closed;
    let Some(keep) = &policy.keep else { return *state = State::Dropping };
    if let Err(Error { message, .. }) = request_pruning(life, keep, false) {
        let step = Step::Failed { is_damage: false, message };
        life.pruning = Some(Pruning { keep: keep.clone(), is_dry_run: false, step });
    }
    life.policy = life.running().map(|_| Policy { phase: Phase::Pruning, ..policy.clone() });
}

async fn count_nodes(tree: &Arc<Tree>) -> Result<u64> {
    // It may have grown.
    tree.clone().confirm().await?;
    Ok(tree
        .prove_all(&Trace::default())
        .await?
        .iter()
        .flat_map(|view| view.tallies())
        .map(Tally::nodes)
        .sum())
}
