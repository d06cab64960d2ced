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
//! collected like a dropped tree. All compact nodes share the `tasks`.

mod attendance;
mod batches;
mod blocks;
mod marking;
mod outline;
mod policy;
mod pruning;
mod reports;
mod rewrite;
mod spill;
mod staging;
mod sweep;
mod tasks;
mod thinning;

use std::collections::BTreeSet;
use std::sync::Arc;

use attendance::Shifts;
pub use batches::BatchAtHand;
use batches::LastBatches;
use parking_lot::Mutex;
pub use pruning::{refuse_unknown_kinds, request_pruning};
use reports::Reports;
pub use rewrite::Indexed;
use rootline_protocol::Result;
pub use thinning::{thin_unstamped, truncate};
use tokio::sync::Semaphore;

use crate::base::metrics::tree_label;
use crate::base::{Budget, Stage, Trace};
use crate::catalog::{Catalog, Tree};
use crate::cluster::Membership;
use crate::format::life::{Appends, Phase};
use crate::format::roster::MemberId;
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
    /// Each tree with work and the keeper that this node has told of it, and each held policy that it has logged.
    told: Mutex<BTreeSet<(u64, MemberId)>>,
    /// The trees that the metrics show as due.
    due: Mutex<BTreeSet<String>>,
    shifts: Mutex<Shifts>,
    pub batches: LastBatches,
    /// The calls that have set a policy and are not answered yet, as if they were batches.
    pub settings: LastBatches,
    reports: Reports,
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
        Arc::new(Retention {
            storage,
            catalog,
            membership,
            outbox,
            triage,
            memory,
            sweeps,
            chores,
            told: Mutex::default(),
            due: Mutex::default(),
            shifts: Shifts::new().into(),
            batches: LastBatches::new(),
            settings: LastBatches::new(),
            reports: Reports::new(),
        })
    }

    /// Takes up the work of the trees that this node has open, or tells their keepers. A new keeper would otherwise
    /// learn of it only from its slow sweep of all trees.
    pub fn keep_up(self: &Arc<Self>) {
        self.note_duty();
        let (roster, mut told) = (self.membership.roster(), self.told.lock());
        let told_before = std::mem::take(&mut *told);
        let (opened, up_since_ms) = (self.catalog.all_opened(), self.membership.up_since_ms());
        for tree in opened.iter().filter(|tree| tree.life().is_policy_held(up_since_ms) && self.keeps(tree)) {
            let own = (tree.id, self.membership.me.id);
            if told.insert(own) && !told_before.contains(&own) {
                tracing::warn!(tree = tree.name, "a policy is held until `rootline retain --resume`");
            }
        }
        self.report_due(&opened);
        let is_counted =
            |tree: &Arc<Tree>| tree.life().active_policy(up_since_ms).is_some() && !tree.is_closed();
        // guard keepers-collect-batches: if $ && false
        if opened.iter().any(|tree| is_counted(tree) && self.keeps(tree)) {
            self.ask_for_reports();
        }
        for tree in opened.iter().filter(|tree| tree.life().has_work(up_since_ms)) {
            let keeper = roster.tree_keeper(&tree.name);
            if self.membership.is_me(keeper) || self.policy_that_misses_a_batch(tree).is_some() {
                let retention = self.clone();
                self.chores.request((tree.name.clone(), tree.id), move |(name, id), _| {
                    let (retention, runtime) = (retention.clone(), &retention.storage.runtime);
                    runtime.in_stage(Stage::Pruning, async move { retention.take_step(&name, id).await })
                });
            } else if let Some(keeper) = keeper {
                told.insert((tree.id, keeper.id));
                // guard new-keepers-are-told: if $ && false
                if !told_before.contains(&(tree.id, keeper.id)) {
                    self.outbox.nudge(tree, None);
                }
            }
        }
    }

    /// Gives each due tree that this node keeps a series in the metrics, and a line in the log.
    fn report_due(&self, opened: &[Arc<Tree>]) {
        let (gauges, up_since_ms) = (&self.storage.metrics.tree_due_seconds, self.membership.up_since_ms());
        let mut due = self.due.lock();
        let mut no_longer_due = std::mem::take(&mut *due);
        for tree in opened {
            let Some(left) = tree.life().due_for(up_since_ms).filter(|_| self.keeps(tree)) else { continue };
            let left_s = left.as_secs() as i64;
            gauges.get_or_create(&tree_label(&tree.name)).set(left_s);
            if due.insert(tree.name.clone()) && !no_longer_due.remove(&tree.name) {
                tracing::warn!(tree = tree.name, left_s, "a tree is due, and its policy will remove nodes");
            }
        }
        no_longer_due.iter().for_each(|name| _ = gauges.remove(&tree_label(name)));
    }

    fn keeps(&self, tree: &Tree) -> bool {
        self.membership.is_me(self.membership.roster().tree_keeper(&tree.name))
    }

    async fn take_step(self: &Arc<Self>, name: &str, id: u64) -> Result<()> {
        let tree = self.catalog.reopen(name, &Trace::default()).await?;
        let (life, up_since_ms) = (tree.life(), self.membership.up_since_ms());
        if tree.id != id {
            Ok(())
        } else if !self.keeps(&tree) {
            let Some(policy) = self.policy_that_misses_a_batch(&tree) else { return Ok(()) };
            self.start_anew(&tree, &policy).await
        } else if life.appends == Appends::Closing {
            tree.finish_close().await
        } else if let Some(pruning) = life.running() {
            self.lead(&tree, pruning.clone()).await
        } else if let Some(policy) = life.active_policy(up_since_ms) {
            match policy.phase {
                // 0.9.0 entered this phase as soon as the tree was due.
                Phase::Expiring if policy.idle.ms >= policy.removal_ms() => self.expire(&tree, policy).await,
                _ => self.count_idle_time(&tree, policy).await,
            }
        } else {
            Ok(())
        }
    }
}
