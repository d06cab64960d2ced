//! Compaction: merging each partition's log and runs, and collecting what they replace.
//!
//! A compact node works on a partition only while there is something to do, so an idle tree costs nothing.
//! It hears of work from the partition's owner, and from a `sweep` in case a node
//! died before it could tell or finish. `visit` is one node's work on one partition: `policy` and `log_merges` pick
//! its `jobs`, which `merge` runs or `archive` them. `own_logs` says when an owner merges, and `inherited` reads the pieces that it lacks.
//! `logs` collects the slots that all their partitions have merged.

mod archive;
mod inherited;
mod jobs;
mod log_merges;
mod logs;
mod merge;
mod own_logs;
mod policy;
mod summary;
mod sweep;
mod visit;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, stream};
use inherited::Inherited;
pub use jobs::is_archived;
use merge::Budgets;
pub use merge::write_run;
use own_logs::OwnLogs;
use parking_lot::Mutex;
pub use policy::has_no_jobs;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use rootline_protocol::{Result, Role};
use sweep::{SWEEP_PACE, Sweeps};
use tokio::time::{Instant, sleep, timeout_at};
use visit::Visit;

use crate::base::metrics::tree_label;
use crate::base::{Budget, Settings, Shares, Trace};
use crate::catalog::{Catalog, Tree, lifecycle, unknown_tree};
use crate::cluster::{Membership, Nudge};
use crate::format::descriptor::{Descriptor, Incarnation, State};
use crate::format::life::Appends;
use crate::format::names::{self, LogId, PartitionKey};
use crate::jobs::{Chores, Driver, Interrupted, Load, Outbox, Requests, collect, full_store};
use crate::lsm::Storage;
use crate::runs;
use crate::store::is_full;

const NUDGED_TREES_IN_FLIGHT: usize = 32;
/// Leaves time for one more read before the sender gives a message up. It would then repeat all of it, for ever.
const NUDGES_BEGUN_WITHIN: Duration = Duration::from_secs(2);

pub struct Compactor {
    storage: Arc<Storage>,
    catalog: Arc<Catalog>,
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    chores: Chores<Chore>,
    budgets: Arc<Budgets>,
    sweeps: Mutex<Sweeps>,
    own_logs: Mutex<OwnLogs>,
    /// Its own logs whose collection has failed in the last pass.
    stuck_logs: Mutex<BTreeSet<LogId>>,
    inherited: Arc<Inherited>,
    /// The partitions in work whose owners have last said that they merge the log themselves.
    left_to_owners: Mutex<BTreeSet<PartitionKey>>,
    /// The partitions whose keepers have offered a job that it has room for, and has not looked for yet.
    offered: Mutex<BTreeSet<PartitionKey>>,
    load: Arc<Load>,
    memory_of_levels: Arc<Budget>,
    runs: runs::write::Builder,
    /// Of each partition in work, when the oldest slot that it has not taken in was written.
    waiting_since_ms: Mutex<BTreeMap<PartitionKey, (String, u64)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Sweep,
    /// A write may have landed after its log was collected.
    SweepOwnLogs,
    SweepDescriptors,
    SweepDescriptor {
        tree: String,
    },
    SweepTree {
        tree: String,
    },
    /// Tells the keepers of a tree that a departed node worked on.
    HandOn {
        tree: String,
    },
    /// By the tree's id, so that a dropped tree's work takes no request that is meant for its namesake.
    Partition {
        tree: String,
        id: u64,
        number: u16,
    },
    Levels {
        tree: String,
        id: u64,
    },
    Log(LogId),
    Packs(PartitionKey),
    Ties {
        tree: String,
        key: PartitionKey,
    },
    /// Finishes a drop, and collects dropped incarnations.
    Retire {
        tree: String,
    },
    /// After a job that may have written to a dropped tree.
    RetireAgain {
        tree: String,
        key: PartitionKey,
    },
    /// Waits for what may still be landing in a dropped partition, and deletes it.
    Stragglers {
        tree: String,
        key: PartitionKey,
    },
}

impl Chore {
    fn partition(tree: &Tree, number: u16) -> Chore {
        Chore::Partition { tree: tree.name.clone(), id: tree.id, number }
    }
}

impl Compactor {
    pub fn new(
        storage: Arc<Storage>,
        catalog: Arc<Catalog>,
        membership: Arc<Membership>,
        outbox: Arc<Outbox>,
        shares: &Shares,
    ) -> Arc<Self> {
        let memory_of_levels = Arc::new(Budget::new(shares.levels));
        Arc::new(Compactor {
            chores: Chores::new(storage.store.clone()),
            budgets: Arc::new(Budgets::new(shares.merges, storage.runtime.cores())),
            sweeps: Mutex::default(),
            own_logs: Mutex::default(),
            stuck_logs: Mutex::default(),
            inherited: Inherited::new(storage.clone()),
            left_to_owners: Mutex::default(),
            offered: Mutex::default(),
            runs: runs::write::Builder::new(membership.clone(), outbox.clone(), memory_of_levels.clone()),
            memory_of_levels,
            load: Load::new(storage.runtime.cores(), &storage.settings),
            storage,
            catalog,
            membership,
            outbox,
            waiting_since_ms: Mutex::default(),
        })
    }

    pub fn memory_of_levels(&self) -> Arc<Budget> {
        self.memory_of_levels.clone()
    }

    /// Says of each nudge whether it was taken on. The sender repeats the others.
    pub async fn accept_nudges(self: &Arc<Self>, nudges: Vec<Nudge>) -> Vec<bool> {
        let began = Instant::now();
        let accept = async |nudges: &[Nudge]| {
            if began.elapsed() > NUDGES_BEGUN_WITHIN {
                return vec![false; nudges.len()];
            }
            let (live, mut accepted) =
                (self.catalog.read(&nudges[0].tree, &Trace::default()).await, Vec::new());
            // A tree that is in use does not wait for its turn in a sweep.
            if let Ok((descriptor, tree)) = &live
                && self.comes_to(&nudges[0].tree)
            {
                self.sweep_tree(&nudges[0].tree, descriptor, tree.as_ref());
            }
            for nudge in nudges {
                accepted.push(match &live {
                    Ok((_, live)) => self.accept_nudge(nudge, live.as_ref()).await.is_ok(),
                    Err(_) => false,
                });
            }
            accepted
        };
        let mut trees = Vec::new();
        for of_one_tree in nudges.chunk_by(|a, b| a.tree == b.tree) {
            trees.push(accept(of_one_tree));
        }
        stream::iter(trees).buffered(NUDGED_TREES_IN_FLIGHT).concat().await
    }

    async fn accept_nudge(self: &Arc<Self>, nudge: &Nudge, live: Option<&Arc<Tree>>) -> Result<()> {
        let Nudge { ref tree, incarnation, partition } = *nudge;
        if let Some(number) = partition {
            let Some(live) = &live.and_then(|live| live.incarnation(incarnation)) else {
                // A stalled owner can write a slot again after its dropped tree was emptied.
                let key = PartitionKey { tree: incarnation, number };
                return self.retire_again(tree.clone(), key).await;
            };
            // The sender has not heard that the tree has grown, or one of the two has an old roster.
            if !self.membership.is_me(live.keeper(&self.membership.roster(), Role::Compact, number)) {
                self.outbox.nudge(live, partition);
                return Ok(());
            }
        }
        self.request(match partition {
            Some(number) => Chore::Partition { tree: tree.clone(), id: incarnation, number },
            None => Chore::Retire { tree: tree.clone() },
        });
        Ok(())
    }

    /// Sees to the runs that a partition's owner has made, and leaves the log to it.
    pub fn accept_runs(self: &Arc<Self>, tree: String, key: PartitionKey) {
        self.left_to_owners.lock().insert(key);
        self.start(Chore::Partition { tree, id: key.tree, number: key.number });
    }

    /// Whether this node's job in a tree's levels is making progress.
    pub fn gets_on(&self, tree: u64, job: u64) -> bool {
        self.runs.gets_on(tree, job)
    }

    /// Has a file of the levels checked, which another node could not read.
    pub fn accept_doubt(self: &Arc<Self>, tree: String, id: u64, file: u64) {
        if self.runs.doubt(id, file) {
            self.request(Chore::Levels { tree, id });
        }
    }

    /// Looks for the job that a busier compact node has offered. With no load, it only looks at its own claims.
    pub fn accept_offer(
        self: &Arc<Self>,
        Nudge { tree, incarnation: id, partition }: Nudge,
        their_percent: Option<usize>,
    ) {
        let Some(number) = partition else { return self.request(Chore::Levels { tree, id }) };
        match their_percent {
            Some(theirs) if self.load.percent_with_another() >= theirs => return,
            Some(_) => _ = self.offered.lock().insert(PartitionKey { tree: id, number }),
            None => {}
        }
        self.request(Chore::Partition { tree, id, number })
    }

    pub fn collect_own_logs(self: &Arc<Self>) {
        self.storage.logs.writers().iter().for_each(|writer| self.request(Chore::Log(writer.id)));
    }

    pub fn report_lag(&self) {
        let Storage { metrics, runtime, .. } = &*self.storage;
        let report = |waiting: &[(String, u64)], by_tree: &Family<_, Gauge>, longest: &Gauge| {
            let lag = |since_ms: &u64| runtime.age(*since_ms).as_millis() as i64;
            by_tree.clear();
            for (tree, since_ms) in waiting {
                let gauge = by_tree.get_or_create(&tree_label(tree));
                gauge.set(lag(since_ms).max(gauge.get()));
            }
            longest.set(waiting.iter().map(|(_, since_ms)| lag(since_ms)).max().unwrap_or(0));
        };
        let mut waiting: Vec<_> = self.waiting_since_ms.lock().values().cloned().collect();
        report(&waiting, &metrics.tree_merge_lag_milliseconds, &metrics.merge_lag_milliseconds);
        waiting.extend(self.runs.behind_since_ms());
        report(&waiting, &metrics.tree_pack_lag_milliseconds, &metrics.pack_lag_milliseconds);
    }

    fn note_waiting(&self, tree: &Tree, key: PartitionKey, since_ms: Option<u64>) {
        let mut waiting = self.waiting_since_ms.lock();
        match since_ms {
            Some(since_ms) => waiting.insert(key, (tree.name.clone(), since_ms)),
            None => waiting.remove(&key),
        };
    }

    fn request(self: &Arc<Self>, chore: Chore) {
        if let Chore::Partition { id, number, .. } = chore {
            self.left_to_owners.lock().remove(&PartitionKey { tree: id, number });
        }
        self.start(chore);
    }

    fn start(self: &Arc<Self>, chore: Chore) {
        let (compactor, interrupted) = (self.clone(), Arc::default());
        self.chores.request(chore, move |chore, requests| {
            let (compactor, interrupted) = (compactor.clone(), Arc::clone(&interrupted));
            async move { compactor.run(&chore, requests, &interrupted).await }
        });
    }

    async fn run(
        self: &Arc<Self>,
        chore: &Chore,
        requests: Arc<Requests>,
        interrupted: &Mutex<Option<Interrupted>>,
    ) -> Result<()> {
        match chore {
            Chore::Sweep => self.sweep_trees(&requests).await,
            Chore::SweepOwnLogs => self.sweep_logs(Some(self.membership.me.id)).await,
            Chore::HandOn { tree } => self.hand_on(tree).await,
            Chore::SweepDescriptors => self.sweep_descriptors().await,
            Chore::SweepDescriptor { tree: name } => {
                // Retention sees to each tree that is open.
                let (descriptor, _) = self.catalog.read(name, &Trace::default()).await?;
                self.sweep_tree(name, &descriptor, None);
                Ok(())
            }
            Chore::SweepTree { tree: name } => {
                let (descriptor, tree) = self.catalog.read(name, &Trace::default()).await?;
                self.sweep_tree(name, &descriptor, tree.as_ref());
                Ok(())
            }
            Chore::Partition { tree, id, number } => {
                let tree = self.open(tree, *id).await?;
                let was_keeper =
                    self.membership.is_me(tree.keeper(&self.membership.roster(), Role::Compact, *number));
                let driver = Driver::new(tree.clone(), Some(*number), self.outbox.clone(), requests);
                let result = driver.run(&mut Visit::new(self, &tree, *number), interrupted).await;
                let key = PartitionKey { tree: tree.id, number: *number };
                self.note_waiting(&tree, key, None);
                self.left_to_owners.lock().remove(&key);
                if !tree.is_still_live().await? {
                    self.request(Chore::RetireAgain { tree: tree.name.clone(), key });
                } else if was_keeper && !self.keeps(&tree, *number).await? {
                    // The next keeper may not know that there is work: growth changes no members.
                    self.outbox.nudge(&tree, Some(*number));
                } else if was_keeper {
                    tree.ensure_noted(*number);
                }
                result
            }
            Chore::Levels { tree, id } => {
                let tree = self.open_recent(tree, *id).await?;
                let result = self.runs.build(&tree, requests, interrupted).await;
                if !tree.is_still_live().await? {
                    // guard levels-of-dropped-trees: `tree.id` -> `!$`
                    let key = PartitionKey { tree: tree.id, number: 0 };
                    self.request(Chore::RetireAgain { tree: tree.name.clone(), key });
                }
                result
            }
            Chore::Log(log) => self.collect_log(*log).boxed().await,
            Chore::Packs(key) => collect::collect_packs(&self.storage, *key).await,
            Chore::Ties { tree, key } => self.open(tree, key.tree).await?.rebuild_ties(key.number).await,
            Chore::Retire { tree } => {
                let result = self.retire(tree, &requests).await;
                if result.as_ref().is_err_and(is_full) {
                    full_store::make_room(&self.storage, tree).await?;
                }
                result
            }
            Chore::RetireAgain { tree, key } => self.retire_again(tree.clone(), *key).await,
            Chore::Stragglers { tree, key } => {
                let _retried_by_retire = collect::collect_stragglers(self.storage.clone(), *key).await;
                self.request(Chore::Retire { tree: tree.clone() });
                Ok(())
            }
        }
    }

    /// As of now. One that has been dropped is unknown, whatever has its name.
    async fn open(&self, name: &str, id: u64) -> Result<Arc<Tree>> {
        let tree = self.catalog.reopen(name, &Trace::default()).await?;
        tree.incarnation(id).ok_or_else(|| unknown_tree(name))
    }

    /// The same as of a few seconds ago.
    async fn open_recent(&self, name: &str, id: u64) -> Result<Arc<Tree>> {
        match self.catalog.open(name, &Trace::default()).await? {
            known if known.id == id => Ok(known),
            _ => self.open(name, id).await,
        }
    }

    /// Whether the partition falls to this node. The tree is opened again, because it may have grown.
    async fn keeps(&self, tree: &Tree, number: u16) -> Result<bool> {
        let newest = self.catalog.open(&tree.name, &Trace::default()).await?;
        let roster = self.membership.roster();
        Ok(newest
            .incarnation(tree.id)
            .is_some_and(|newest| self.membership.is_me(newest.keeper(&roster, Role::Compact, number))))
    }

    /// Records that a dropped partition needs collecting again, so that a crash of this node does not lose that.
    ///
    /// One that has not been collected yet is either still retired, or was never dropped: its descriptor may be lost.
    async fn retire_again(self: &Arc<Self>, name: String, key: PartitionKey) -> Result<()> {
        let partitions = key.number + 1;
        let record = |descriptor: &mut Descriptor| {
            // A drop that is still closing the logs retires the incarnation itself.
            let is_retired = descriptor.current.id != key.tree || descriptor.state == State::Absent;
            // The collection of the first entry may be past its last listing.
            let entries =
                descriptor.retired.iter().filter(|old| old.id == key.tree && old.partitions >= partitions);
            // A new descriptor in the place of a lost one would hide the name's live tree.
            if descriptor.version > 0 && is_retired && entries.count() < 2 {
                descriptor.retired.push(Incarnation { id: key.tree, partitions });
            }
            Ok(())
        };
        // guard lost-descriptors: if true
        if collect::is_closed(&self.storage, key).await? {
            // guard durable-stragglers: `self.storage.store.swap(&names::descriptor(&name), record).await?`
            //   -> `let _: Result<()> = record(&mut Descriptor::default())`
            self.storage.store.swap(&names::descriptor(&name), record).await?;
        }
        self.request(Chore::Stragglers { tree: name, key });
        Ok(())
    }

    async fn retire(&self, name: &str, requests: &Requests) -> Result<()> {
        let (store, path) = (&self.storage.store, names::descriptor(name));
        lifecycle::finish_drop(&self.storage, name, &store.load(&path, &Trace::default()).await?).await?;
        let Descriptor { state, current, mut retired, life, .. } =
            store.load(&path, &Trace::default()).await?;
        // guard grace-of-pruned-trees: if false && $
        if state == State::Live && life.appends == Appends::Closed && !retired.is_empty() {
            // A pruning has left these. Readers and a replica may not have seen its switch, and its uploads may still land.
            let Settings { descriptor_lifetime, store_deadline, replica_lag, .. } = self.storage.settings;
            let (replicated, mut was_requested) = (Instant::now() + replica_lag, false);
            sleep(descriptor_lifetime.max(store_deadline)).await;
            // A drop does not wait for the replica, since it may be meant to free a full store.
            while Instant::now() < replicated && timeout_at(replicated, requests.until_made()).await.is_ok() {
                was_requested |= requests.take();
                let now: Descriptor = store.load(&path, &Trace::default()).await?;
                if now.state != State::Live || !now.is_or_was(current.id) {
                    requests.make();
                    return Ok(());
                }
            }
            if was_requested {
                requests.make();
            }
            let now: Descriptor = store.load(&path, &Trace::default()).await?;
            retired.retain(|old| now.retired.contains(old));
        }
        for old in retired {
            let partitions = (0..old.partitions).map(|number| PartitionKey { tree: old.id, number });
            let collect = |key| collect::collect_dropped(&self.storage, name, key);
            let had_claims = try_join_all(partitions.clone().map(collect)).await?;
            collect::collect_derived(&self.storage, old.id).await?;
            let with_jobs = partitions.zip(had_claims).filter(|(_, had_claims)| *had_claims);
            try_join_all(with_jobs.map(|(key, _)| collect::collect_stragglers(self.storage.clone(), key)))
                .await?;
            let forget = |descriptor: &mut Descriptor| {
                if let Some(first) = descriptor.retired.iter().position(|retired| *retired == old) {
                    descriptor.retired.remove(first);
                }
                Ok(())
            };
            store.swap(&path, forget).await?;
        }
        Ok(())
    }
}
