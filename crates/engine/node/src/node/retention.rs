//! The calls that end a campaign. A tree of another incarnation than the one `seen` is left alone, and counts as unknown.
//!
//! Each is written even if the tree is as it asks already, so that no earlier request or write can take effect after it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use rootline_macros::boxed;
use rootline_protocol::identity::Seen;
use rootline_protocol::{
    self as protocol, Code, Error, PruneRequest, PruneStatus, Result, Role, validate_tree_name,
};
use serde::Serialize;
use tokio::time::sleep;

use super::Node;
use super::drops::Replaced;
use crate::base::{Settings, Trace};
use crate::catalog::{Freshness, Tree, unknown_tree};
use crate::format::changes::Change;
use crate::format::descriptor::Descriptor;
use crate::format::life::{Appends, KeptKinds, Phase, Policy, Pruning, Step, Subject};
use crate::format::names;
use crate::query::describe::prune_status;
use crate::retention::{BatchAtHand, refuse_unknown_kinds, request_pruning};
use crate::store::WITNESSED_AFTER;

impl Node {
    /// Afterwards the tree holds every append that is ever acknowledged.
    #[boxed]
    pub async fn close_tree(&self, tree: &str, seen: Option<Seen>) -> Result<()> {
        let change = self.change_of(seen, &Subject::Close);
        let begin = &|Descriptor { life, .. }: &mut Descriptor| {
            life.changes.admit(change, Subject::Close, |_| life.appends == Appends::Open)?;
            life.appends = life.appends.max(Appends::Closing);
            Ok(())
        };
        let close = |tree: Arc<Tree>| async move {
            let replaced = Replaced::default();
            tree.change_despite_races(&replaced.by(begin)).await?;
            self.yield_to_punched_drop(&tree, &replaced).await?;
            tree.finish_close().await?;
            (0..tree.partition_count()).for_each(|number| self.0.outbox.nudge(&tree, Some(number)));
            Ok(())
        };
        self.change_tree(tree, seen, close).await
    }

    /// The compact nodes go on with it, and [`Self::pruning`] tells when they are done.
    #[boxed]
    pub async fn begin_pruning(
        &self,
        tree: &str,
        seen: Option<Seen>,
        request: &PruneRequest,
    ) -> Result<PruneStatus> {
        request.keep.validate()?;
        if self.0.membership.roster().count(Role::Compact) == 0 {
            return Err(Error::unavailable("no compact node is running, and only those prune"));
        }
        let keep = &KeptKinds::from(&request.keep);
        let change = self.change_of(seen, &(Subject::Pruning, keep));
        let ask = &|Descriptor { life, .. }: &mut Descriptor| {
            if !request.dry_run {
                let would_undo = |later: Option<&Subject>| later != Some(&Subject::Close);
                let is_no_news = life.is_or_will_be_pruned_to(keep);
                if !life.changes.admit(change, Subject::Pruning, |later| !is_no_news && would_undo(later))? {
                    return Ok(());
                }
                // It no longer depends on the policy that has begun it.
                life.policy.take_if(|policy| policy.phase == Phase::Pruning);
            }
            request_pruning(life, keep, request.dry_run)
        };
        let begin = |tree: Arc<Tree>| async move {
            // A sample may have kept no event of its kind.
            let life = tree.life();
            if !life.changes.has(change) && life.pruned.last().is_none_or(|last| last.keep != *keep) {
                refuse_unknown_kinds(&self.0.queries, &tree, keep).await?;
            }
            let replaced = Replaced::default();
            tree.change(replaced.by(ask)).await?;
            self.yield_to_punched_drop(&tree, &replaced).await
        };
        self.change_tree(tree, seen, begin).await?;
        Ok(prune_status(keep, request.dry_run, None))
    }

    /// The last one that was asked for. If that has failed, so does this call.
    #[boxed]
    pub async fn pruning(&self, tree: &str, seen: Option<Seen>) -> Result<Option<PruneStatus>> {
        validate_tree_name(tree)?;
        let tree = self.0.catalog.reopen(tree, &Trace::default()).await?;
        refuse_another(&tree, seen)?;
        let life = tree.life();
        match (&life.pruning, life.pruned.last()) {
            (Some(Pruning { step: Step::Failed { is_damage, message }, .. }), _) => {
                Err(if *is_damage { Code::Corrupt } else { Code::Conflict }
                    .error(format!("nothing was removed: {message}")))
            }
            (Some(Pruning { keep, step: Step::Counted(sizes), .. }), _) => {
                Ok(Some(prune_status(keep, true, Some(*sizes))))
            }
            (Some(Pruning { keep, is_dry_run, .. }), _) => Ok(Some(prune_status(keep, *is_dry_run, None))),
            (None, Some(pruned)) => {
                // For so long after the switch, another node may answer from the replaced incarnation.
                let Settings { descriptor_lifetime, query_deadline, .. } = self.0.storage.settings;
                if self.0.storage.runtime.age(pruned.unix_ms) < query_deadline {
                    sleep(descriptor_lifetime).await;
                }
                Ok(Some(prune_status(&pruned.keep, false, Some(pruned.sizes))))
            }
            (None, None) => Ok(None),
        }
    }

    /// For a batch that has just come, before it can be refused. No policy takes its tree for idle while the result is held.
    pub fn note_batch(&self, tree: &str) -> BatchAtHand {
        self.0.retention.batches.note(tree)
    }

    /// Ends once this node can vouch for the uptime, so that the next may restart and no policy be held. It gives up on a
    /// seat after some seconds.
    #[boxed]
    pub async fn until_seated(&self) {
        self.0.membership.settled_up_since_ms().await;
    }

    /// As of this node's last answer about the tree, or later.
    #[boxed]
    pub async fn is_pruned(&self, tree: &str) -> Result<bool> {
        self.0.catalog.open(tree, &Trace::default()).await?.is_thinned(None).await
    }

    /// Idle time counts from now. A pruning that the last policy has begun ends, and removes nothing. The first
    /// withdrawal after such a pruning is written too, and then fails.
    #[boxed]
    pub async fn set_policy(
        &self,
        tree: &str,
        seen: Option<Seen>,
        policy: Option<&protocol::Policy>,
    ) -> Result<()> {
        policy.map(protocol::Policy::validate).transpose()?;
        let period = self.0.storage.runtime.random();
        let wanted = policy
            .map(|policy| Policy::new(1000 * policy.after_s, policy.keep.as_ref().map(Into::into), period));
        let terms = wanted.as_ref().map(Policy::terms);
        let change = self.change_of(seen, &(Subject::Policy, terms));
        let up_since_ms = self.0.membership.settled_up_since_ms().await;
        let may_replace_one = &AtomicBool::new(policy.is_none());
        let set = &|descriptor: &mut Descriptor| {
            let life = &mut descriptor.life;
            may_replace_one.fetch_or(life.policy_uptime == Some(up_since_ms), SeqCst);
            let is_no_news =
                life.policy.as_ref().map(Policy::terms) == terms && !life.is_policy_held(up_since_ms);
            let would_undo = |later: Option<&Subject>| match later {
                None | Some(Subject::Policy) => !is_no_news,
                // It comes too late to stop that, and must say so.
                Some(Subject::Expiry) => true,
                Some(Subject::Close | Subject::Pruning | Subject::Drop) => false,
            };
            // One that only gives the spent policy another time leaves its pruning to be reported.
            let is_spent = life.changes.latest_first().find(of_policies) == Some(&Subject::Expiry)
                && terms.and_then(|(_, keep)| keep).is_some_and(|keep| life.is_or_will_be_pruned_to(keep));
            if life.changes.admit(
                change,
                if is_spent { Subject::Expiry } else { Subject::Policy },
                would_undo,
            )? {
                life.policy_uptime = Some(up_since_ms);
                descriptor.set_policy(wanted.clone());
            }
            Ok(())
        };
        let change = |tree: Arc<Tree>| async move {
            let replaced = Replaced::default();
            tree.change(replaced.by(set)).await?;
            self.yield_to_punched_drop(&tree, &replaced).await?;
            let mut renewed = Ok(());
            // A store that loses this write brings that policy back.
            if may_replace_one.load(SeqCst) {
                let _unanswered = policy.map(|_| self.0.retention.settings.note(&tree.name));
                self.0.outbox.nudge(&tree, None);
                renewed = self.0.membership.until_roster_is_renewed().await;
            }
            // guard policies-are-read-back: drop
            self.0.storage.runtime.spawn(read_back_later(tree.clone()));
            renewed?;
            if policy.is_none()
                && tree.life().changes.before(change).find(of_policies) == Some(&Subject::Expiry)
            {
                return Err(Code::Conflict.error(format!(
                    "the policy has pruned {} already, and no node comes back; the tree has no policy now",
                    tree.name
                )));
            }
            Ok(())
        };
        self.change_tree(tree, seen, change).await
    }

    fn change_of(&self, seen: Option<Seen>, request: &impl Serialize) -> Change {
        Change::new(seen.and_then(|seen| seen.revision), request, self.0.storage.runtime.random())
    }

    /// A write that has failed may have landed, so the tree's keeper is told in any case.
    async fn change_tree<F: Future<Output = Result<()>>>(
        &self,
        name: &str,
        seen: Option<Seen>,
        change: impl Fn(Arc<Tree>) -> F,
    ) -> Result<()> {
        let change = |tree: Arc<Tree>| async {
            let tree = tree;
            refuse_another(&tree, seen)?;
            let outcome = change(tree.clone()).await;
            self.0.outbox.nudge(&tree, None);
            outcome
        };
        self.0.catalog.with_tree(name, Freshness::Refusals, &Trace::default(), change).await
    }
}

fn of_policies(subject: &&Subject) -> bool {
    matches!(subject, Subject::Policy | Subject::Expiry)
}

fn refuse_another(tree: &Tree, seen: Option<Seen>) -> Result<()> {
    let is_seen = seen.is_none_or(|seen| tree.descriptor().is_or_was(seen.incarnation.0));
    if is_seen { Ok(()) } else { Err(unknown_tree(&tree.name)) }
}

/// Stops this node if the store goes back so little that neither the roster nor a witness shows it.
async fn read_back_later(tree: Arc<Tree>) -> Result<()> {
    let (store, path, written) = (&tree.storage.store, names::descriptor(&tree.name), tree.version());
    tree.storage.witness.note_use();
    sleep(WITNESSED_AFTER).await;
    let found: Descriptor = store.load(&path, &Trace::default()).await?;
    tree.learn(&found);
    if (1..written).contains(&found.version) { Err(store.has_older(&path)) } else { Ok(()) }
}
