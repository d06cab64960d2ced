//! Carries a tree's policy out once it has been idle for long enough.
//!
//! Any clock that tells the date can jump ahead, so none is asked. The keeper counts the tree's nodes before and after it
//! has waited, and adds the wait to the descriptor if they are the same. A restart loses one wait, so errors only delay.
//!
//! An older copy of the store may have a policy that was later withdrawn or lengthened, or lack the tree's last appends.
//! So a policy acts only in the cluster's uptime in which it was set. After that it is **held** until it is set again.
//! A close, pruning or drop that has begun goes on, since nobody could have withdrawn that.

use std::sync::Arc;
use std::time::Duration;

use rootline_macros::boxed;
use rootline_protocol::{Error, Result, copies_tree};
use tokio::time::{Instant, sleep_until};

use super::{Retention, request_pruning};
use crate::base::Trace;
use crate::catalog::{Tree, lifecycle};
use crate::format::descriptor::{Descriptor, State};
use crate::format::life::{Appends, Idle, Policy, Pruning, Step};
use crate::format::tally::Tally;

/// A policy's time is counted in so many waits, each of which costs a write.
const WAITS: u32 = 64;
const WAIT: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(3600);

impl Retention {
    #[boxed]
    pub(super) async fn apply(&self, tree: &Arc<Tree>, policy: &Policy) -> Result<()> {
        // In this order, so that the count of a closed tree is final.
        let (is_closed, nodes) = (tree.life().appends == Appends::Closed, count_nodes(tree).await?);
        // guard appends-end-idle-time: `policy.idle.nodes == nodes` -> `true`
        let idle_ms = if policy.idle.nodes == nodes { policy.idle.ms } else { 0 };
        if idle_ms >= policy.after_ms {
            return self.expire(tree, policy, is_closed).await;
        }
        let [after, left] = [policy.after_ms, policy.after_ms - idle_ms].map(Duration::from_millis);
        let (began, life) = (Instant::now(), tree.life());
        let end = began + (after / WAITS).clamp(WAIT.start, WAIT.end).min(left);
        while Instant::now() < end
            && tree.life() == life
            && life.policy.as_ref() == Some(policy)
            && life.running().is_none()
            && self.keeps(tree)
        {
            sleep_until(end.min(Instant::now() + self.storage.settings.housekeeping_interval)).await;
        }
        let idle = Idle { nodes, ms: idle_ms + began.elapsed().as_millis() as u64 };
        if count_nodes(tree).await? != nodes {
            return Ok(());
        }
        // Of two nodes that have waited side by side, only the first adds its time.
        let add = |descriptor: &mut Descriptor| {
            descriptor
                .life
                .policy
                .iter_mut()
                .filter(|stored| *stored == policy)
                .for_each(|stored| stored.idle = idle);
            Ok(())
        };
        tree.change(add).await
    }

    /// It first only closes the tree. If that has let a last append in, the time is counted anew.
    async fn expire(&self, tree: &Arc<Tree>, policy: &Policy, is_closed: bool) -> Result<()> {
        if !is_closed {
            let close = |descriptor: &mut Descriptor| {
                descriptor.life.appends = descriptor.life.appends.max(Appends::Closing)
            };
            return self.carry_out(tree, policy, "close", close).await;
        }
        let Some(keep) = &policy.keep else { return self.drop_tree(tree, policy).await };
        let prune = |descriptor: &mut Descriptor| {
            let life = &mut descriptor.life;
            if life.running().is_none() {
                life.policy = None;
                if let Err(Error { message, .. }) = request_pruning(life, keep, false) {
                    let step = Step::Failed { is_damage: false, message };
                    life.pruning = Some(Pruning { keep: keep.clone(), is_dry_run: false, step });
                }
            }
        };
        self.carry_out(tree, policy, "prune", prune).await
    }

    async fn drop_tree(&self, tree: &Arc<Tree>, policy: &Policy) -> Result<()> {
        let begun =
            self.carry_out(tree, policy, "drop", |descriptor| descriptor.state = State::Dropping).await;
        self.outbox.nudge(tree, None);
        begun?;
        let (dropping, _) = self.catalog.read(&tree.name, &Trace::default()).await?;
        lifecycle::finish_drop(&self.storage, &tree.name, &dropping).await?;
        if let Some(records) = copies_tree(&tree.name) {
            self.outbox.nudge(&Tree::new(self.storage.clone(), &records, &Descriptor::default()), None);
        }
        Ok(())
    }

    /// Makes the change only while the descriptor has this policy.
    async fn carry_out(
        &self,
        tree: &Tree,
        policy: &Policy,
        action: &str,
        change: impl Fn(&mut Descriptor),
    ) -> Result<()> {
        // guard policies-look-first: `confirmed_up_since_ms().await?` -> `up_since_ms()`
        let up_since_ms = self.membership.confirmed_up_since_ms().await?;
        tracing::info!(target: "audit", action, tree = tree.name, caller = "its policy", "requested");
        let change = |descriptor: &mut Descriptor| {
            // guard withdrawn-policies: if true
            if descriptor.life.active_policy(up_since_ms) == Some(policy) {
                change(descriptor);
            }
            Ok(())
        };
        tree.change(change).await
    }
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
