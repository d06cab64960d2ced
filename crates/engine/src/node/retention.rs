//! The calls that end a campaign. With `only`, a tree of another incarnation is left alone, and counts as unknown.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{
    self as protocol, Code, Error, PruneRequest, PruneStatus, Result, Role, validate_tree_name,
};
use tokio::time::sleep;

use super::Node;
use crate::base::{Settings, Trace};
use crate::catalog::{Freshness, Tree, unknown_tree};
use crate::format::descriptor::Descriptor;
use crate::format::life::{Idle, KeptKinds, Policy, Pruning, Step};
use crate::format::names;
use crate::query::describe::prune_status;
use crate::retention::{refuse_unknown_kinds, request_pruning};
use crate::store::WITNESSED_AFTER;

impl Node {
    /// Afterwards the tree holds every append that is ever acknowledged.
    #[boxed]
    pub async fn close_tree(&self, tree: &str, only: Option<u64>) -> Result<()> {
        let close = |tree: Arc<Tree>| async move {
            tree.begin_close().await?;
            tree.finish_close().await?;
            (0..tree.partition_count()).for_each(|number| self.0.outbox.nudge(&tree, Some(number)));
            Ok(())
        };
        self.change_tree(tree, only, close).await
    }

    /// The compact nodes go on with it, and [`Self::pruning`] tells when they are done.
    #[boxed]
    pub async fn begin_pruning(
        &self,
        tree: &str,
        only: Option<u64>,
        request: &PruneRequest,
    ) -> Result<PruneStatus> {
        request.keep.validate()?;
        if self.0.membership.roster().count(Role::Compact) == 0 {
            return Err(Error::unavailable("no compact node is running, and only those prune"));
        }
        let keep = &KeptKinds::from(&request.keep);
        let begin = |tree: Arc<Tree>| async move {
            refuse_unknown_kinds(&self.0.queries, &tree, keep).await?;
            tree.change(|descriptor| request_pruning(&mut descriptor.life, keep, request.dry_run)).await
        };
        self.change_tree(tree, only, begin).await?;
        Ok(prune_status(keep, request.dry_run, None))
    }

    /// The last one that was asked for. If that has failed, so does this call.
    #[boxed]
    pub async fn pruning(&self, tree: &str) -> Result<Option<PruneStatus>> {
        validate_tree_name(tree)?;
        let life = self.0.catalog.reopen(tree, &Trace::default()).await?.life();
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

    /// Idle time counts from now, unless the tree has this policy already and it is not held.
    #[boxed]
    pub async fn set_policy(
        &self,
        tree: &str,
        only: Option<u64>,
        policy: Option<&protocol::Policy>,
    ) -> Result<()> {
        policy.map(protocol::Policy::validate).transpose()?;
        let wanted = &policy.map(|policy| Policy {
            after_ms: 1000 * policy.after_s,
            keep: policy.keep.as_ref().map(Into::into),
            idle: Idle::default(),
        });
        let up_since_ms = self.0.membership.settled_up_since_ms().await;
        let set = |Descriptor { life, .. }: &mut Descriptor| {
            let stored = life.policy.clone().map(|stored| Policy { idle: Idle::default(), ..stored });
            if stored != *wanted || life.is_policy_held(up_since_ms) {
                (life.policy, life.policy_uptime) = (wanted.clone(), Some(up_since_ms));
            }
            Ok(())
        };
        let change = |tree: Arc<Tree>| async move {
            tree.change(set).await?;
            // guard policies-are-read-back: drop
            self.0.storage.runtime.spawn(read_back_later(tree));
            Ok(())
        };
        self.change_tree(tree, only, change).await
    }

    /// A write that has failed may have landed, so the tree's keeper is told in any case.
    async fn change_tree<F: Future<Output = Result<()>>>(
        &self,
        name: &str,
        only: Option<u64>,
        change: impl Fn(Arc<Tree>) -> F,
    ) -> Result<()> {
        let change = |tree: Arc<Tree>| async {
            let tree = tree;
            if only.is_some_and(|id| !tree.descriptor().is_or_was(id)) {
                return Err(unknown_tree(name));
            }
            let outcome = change(tree.clone()).await;
            self.0.outbox.nudge(&tree, None);
            outcome
        };
        self.0.catalog.with_tree(name, Freshness::Refusals, &Trace::default(), change).await
    }
}

/// Stops this node if the store goes back so little that neither the roster nor a witness shows it.
async fn read_back_later(tree: Arc<Tree>) -> Result<()> {
    let (store, path, written) =
        (&tree.storage.store, names::descriptor(&tree.name), tree.descriptor().version);
    tree.storage.witness.note_use();
    sleep(WITNESSED_AFTER).await;
    let found: Descriptor = store.load(&path, &Trace::default()).await?;
    if (1..written).contains(&found.version) { Err(store.has_lost(&path)) } else { Ok(()) }
}
