//! Ends campaigns: prunes closed trees, and carries their policies out.
//!
//! The descriptor says what is to be done, and the tree's keeper sees to it. Its `policy` closes an idle tree, and
//! `pruning` leads one through these steps:
//!
//! ```text
//! runs ─ outline ─► marking ─ rewrite ─► staging ─► check ─► levels ─► switch
//!        any node   leader    any node   leader     any node  any node  leader
//! ```
//!
//! The kept nodes are copied into a new incarnation, so the old one stays whole until one swap replaces it. It is then
//! collected like a dropped tree. The `crew` hands the tasks to all compact nodes.

mod blocks;
mod crew;
mod marking;
mod outline;
mod policy;
mod pruning;
mod rewrite;
mod spill;
mod staging;
mod sweep;
mod thinning;

use std::sync::Arc;

pub use pruning::{refuse_unknown_kinds, request_pruning};
use rootline_protocol::Result;
use tokio::sync::Semaphore;

use crate::base::{Budget, Stage, Trace};
use crate::catalog::{Catalog, Tree};
use crate::cluster::Membership;
use crate::format::life::Appends;
use crate::jobs::{Chores, Outbox};
use crate::lsm::Storage;
use crate::triage::Triage;

/// A node leads the sweeps of so many trees at once, since each holds outlines in its memory.
const SWEEPS: usize = 2;

pub struct Retention {
    storage: Arc<Storage>,
    catalog: Arc<Catalog>,
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    triage: Arc<Triage>,
    /// For the tasks that it runs. It is shared with the levels.
    memory: Arc<Budget>,
    sweeps: Semaphore,
    /// By the tree's name and id.
    chores: Chores<(String, u64)>,
}

impl Retention {
    pub fn new(
        storage: Arc<Storage>,
        catalog: Arc<Catalog>,
        membership: Arc<Membership>,
        outbox: Arc<Outbox>,
        triage: Arc<Triage>,
        memory: Arc<Budget>,
    ) -> Arc<Self> {
        let (chores, sweeps) = (Chores::new(storage.store.clone()), Semaphore::new(SWEEPS));
        Arc::new(Retention { storage, catalog, membership, outbox, triage, memory, sweeps, chores })
    }

    /// On a compact node, takes up the trees that have work. It goes by the descriptors that nudges and sweeps have read.
    pub fn keep_up(self: &Arc<Self>) {
        for tree in self.catalog.all_opened().iter().filter(|tree| self.has_work_in(tree)) {
            let retention = self.clone();
            self.chores.request((tree.name.clone(), tree.id), move |(name, id), _| {
                let (retention, runtime) = (retention.clone(), &retention.storage.runtime);
                runtime.in_stage(Stage::Pruning, async move { retention.take_step(&name, id).await })
            });
        }
    }

    fn has_work_in(&self, tree: &Tree) -> bool {
        let life = tree.life();
        (life.appends == Appends::Closing || life.running().is_some() || life.policy.is_some())
            && self.keeps(tree)
    }

    fn keeps(&self, tree: &Tree) -> bool {
        self.membership.is_me(self.membership.roster().tree_keeper(&tree.name))
    }

    async fn take_step(self: &Arc<Self>, name: &str, id: u64) -> Result<()> {
        let tree = self.catalog.reopen(name, &Trace::default()).await?;
        let life = tree.life();
        if tree.id != id || !self.keeps(&tree) {
            Ok(())
        } else if life.appends == Appends::Closing {
            tree.finish_close().await
        } else if let Some(pruning) = life.running() {
            self.lead(&tree, pruning.clone()).await
        } else if let Some(policy) = &life.policy {
            self.apply(&tree, policy).await
        } else {
            Ok(())
        }
    }
}
