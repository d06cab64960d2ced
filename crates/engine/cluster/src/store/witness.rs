//! Notices a store that was restored or emptied under this node.
//!
//! All that a node caches is right only while the store keeps every write. So each node has an object of its
//! own, whose count it raises while it is in use. A store with a lower count has lost writes, however much
//! other nodes have written since, and the node stops. Of several stores any may go back alone, so each has one.
//!
//! A witness may also be deleted alone. Then the record of its **birth**, which is written after it, shows that the store has not
//! gone back to before it, and it is written again. But a store that is being emptied loses the roster or that record too, one
//! after the other, so a node that has seen two of them go stops.
//!
//! An ingest node raises a count in that record too, so that it can stand in for a witness whose key is slow.
//! A node that has started on a full store has no witness yet, and goes by the roster's version.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Store;
use super::replies::is_full_of_versions;
use crate::base::{Refresher, Trace};
use crate::format::file::Voucher;
use crate::format::names::{self, LogId, WITNESSES};
use crate::format::record::{Count, Record};
use crate::format::roster::StoredRoster;
use crate::format::witness::StoredWitness;

/// Nothing waits longer for one key if another will do.
pub const SLOW_KEY: Duration = Duration::from_millis(250);
/// How often a node in use raises its count. A copy of the store that is younger may pass for the store.
const INTERVAL: Duration = Duration::from_secs(4);
/// What a node has learned this long ago is older than its last count.
pub const WITNESSED_AFTER: Duration = INTERVAL.saturating_add(Duration::from_secs(1));
/// A node goes on learning from the store for about this long after it last asked for a confirmation.
const IN_USE_FOR: Duration = Duration::from_secs(6);
/// An idle node raises its count this often, so that it is not taken for one that has ended.
const IDLE_INTERVAL: Duration = Duration::from_hours(6);
const ENDED_AFTER: Duration = Duration::from_hours(7 * 24);
/// Raises that must fail in a row before the object itself is suspected.
const FAILURES_BEFORE_DAMAGED: u32 = 3;

pub struct Witness {
    pub store: Store,
    pub id: u64,
    /// One for each store.
    paths: Mutex<Vec<Path>>,
    /// The store has confirmed this count. It stays 0 in a program that only reads.
    written: AtomicU64,
    /// It may have this one.
    offered: AtomicU64,
    /// The records of its birth got this count before the witness did.
    births: AtomicU64,
    /// One of them has stood in for it at the last check.
    is_slow: AtomicBool,
    /// When the request began that last found the count.
    confirmed: Mutex<Instant>,
    used: Mutex<Instant>,
    in_use: Notify,
    reads: Refresher<()>,
    /// The version of the newest roster that this node knows.
    roster: AtomicU64,
    was_deleted: AtomicBool,
    was_roster_deleted: AtomicBool,
}

fn paths_of(id: u64, stripes: usize) -> Vec<Path> {
    (0..stripes).map(|stripe| names::witness_in(stripe, stripes, id)).collect()
}

impl Witness {
    pub fn new(store: Store, stripes: usize) -> Arc<Self> {
        let id = store.runtime().random();
        Arc::new(Witness {
            id,
            paths: paths_of(id, stripes).into(),
            store,
            written: 0.into(),
            offered: 0.into(),
            births: 0.into(),
            is_slow: false.into(),
            confirmed: Instant::now().into(),
            used: Instant::now().into(),
            in_use: Notify::new(),
            reads: Refresher::default(),
            roster: 0.into(),
            was_deleted: false.into(),
            was_roster_deleted: false.into(),
        })
    }

    /// Writes the object, and keeps it up from then on.
    pub async fn start(self: &Arc<Self>, role: Role) -> Result<()> {
        self.raise().await?;
        self.confirm_roster().await?;
        let births = Vec::from_iter(self.paths().iter().map(|path| names::birth_of(path, self.stores())));
        try_join_all(births.iter().map(|birth| self.store.create(birth, Count::ONE.encode()))).await?;
        self.births.store((role == Role::Ingest).into(), SeqCst);
        self.store.runtime().spawn(self.clone().keep_raising());
        self.store.runtime().spawn(self.clone().delete_ended());
        Ok(())
    }

    /// Succeeds if the store had lost nothing at a moment since this long `before` the call.
    #[boxed]
    pub async fn confirm(self: &Arc<Self>, before: Duration, trace: &Trace) -> Result<()> {
        self.store.runtime().unless_stopped()?;
        self.note_use();
        if self.confirmed.lock().elapsed() < before
            || self.written.load(SeqCst).max(self.roster.load(SeqCst)) == 0
        {
            return Ok(());
        }
        let witness = self.clone();
        let read = |trace: Trace| async move {
            let (began, written) = (Instant::now(), witness.written.load(SeqCst));
            let paths = witness.paths();
            let check = |path| witness.check(path, written, trace.fork());
            match written {
                // guard rosters-stand-in-for-witnesses: `witness.confirm_roster().await?` -> `()`
                0 => witness.confirm_roster().await?,
                _ => _ = try_join_all(paths.iter().map(check)).await?,
            }
            witness.note_found(began);
            Ok(())
        };
        self.reads.fresh(self.store.runtime(), trace, read).await
    }

    /// Whether the witness or the roster is older than this node knows it. Unlike the other checks, it writes nothing.
    #[boxed]
    pub async fn shows_a_rollback(&self) -> Result<bool> {
        let (written, known) = (self.written.load(SeqCst), self.roster.load(SeqCst));
        // This comes first, since an upgrade lowers the witness too, and makes this read fail.
        if (1..known).contains(&self.store.load_roster().await?.version) {
            return Ok(true);
        }
        for path in self.paths() {
            let count = self.store.load::<StoredWitness>(&path, &Trace::default()).await?.count;
            if count < written
                && (count > 0 || !self.store.lists(&names::birth_of(&path, self.stores())).await?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Succeeds if the store that holds `object` has lost nothing.
    pub async fn confirm_store_of(&self, object: &Path) -> Result<()> {
        let written = self.written.load(SeqCst);
        // guard witness-in-the-slots-store: if true
        if written == 0 {
            return Ok(());
        }
        self.check(&self.paths()[names::stripe_of(object, self.stores())], written, Trace::default()).await
    }

    /// The first slot of a log that its writer's witness does not vouch for. Only those of formats 8 and 9 vouch for any.
    #[boxed]
    pub async fn end_of(&self, log: LogId, trace: &Trace) -> Result<u64> {
        let stripe = names::stripe_of(&log.folder(0), self.stores());
        match self
            .store
            .glance::<StoredWitness>(&names::witness_in(stripe, self.stores(), log.writer), trace)
            .await
        {
            Err(error) if error.code == Code::Corrupt => Ok(0),
            // guard witnesses-vouch: `.copied()` -> `$.filter(|_| false)`
            stored => Ok(stored?.log_ends.get(&log.serial).copied().unwrap_or(0)),
        }
    }

    pub fn note_roster(&self, roster: &StoredRoster) {
        self.roster.store(roster.version, SeqCst);
    }

    /// Stops the node if its witness has been deleted too.
    pub fn note_deleted_roster(&self) -> Result<()> {
        self.was_roster_deleted.store(true, SeqCst);
        // guard witness-and-roster-both-lost: if false
        if self.was_deleted.load(SeqCst) { Err(self.store.has_lost(&self.paths()[0])) } else { Ok(()) }
    }

    /// Whether each of this node's stores has the witness `id`.
    pub async fn finds(&self, id: u64, trace: &Trace) -> Result<bool> {
        Ok(self.counts_of(id, trace).await?.iter().all(|found| found.count > 0))
    }

    /// Lets a program that is no node make `calls` to nodes, under the id of a witness that lasts as long.
    pub async fn visit<T, F: Future<Output = T>>(&self, calls: impl FnOnce(u64) -> F) -> Result<T> {
        let visitor = Witness::new(self.store.clone(), self.stores());
        visitor.raise().await?;
        let outcome = calls(visitor.id).await;
        let _or_in_a_week = self.store.delete(&visitor.paths()).await;
        Ok(outcome)
    }

    pub fn is_of_a_node(&self) -> bool {
        self.written.load(SeqCst) > 0
    }

    pub fn stores(&self) -> usize {
        self.paths.lock().len()
    }

    fn paths(&self) -> Vec<Path> {
        self.paths.lock().clone()
    }

    /// Whether all the stores have gone back to before another node gave this. A witness that is gone shows nothing.
    #[boxed]
    pub async fn refutes(&self, Voucher { witness, count }: Voucher, trace: &Trace) -> Result<bool> {
        // guard strays-need-a-witness (formats): `1..count` -> `0..count`
        // guard witnesses-refute-strays (formats): `1..count` -> `count..count`
        Ok(self.counts_of(witness, trace).await?.iter().all(|found| (1..count).contains(&found.count)))
    }

    async fn counts_of(&self, id: u64, trace: &Trace) -> Result<Vec<StoredWitness>> {
        let paths = paths_of(id, self.stores());
        try_join_all(paths.iter().map(|path| self.store.load(path, trace))).await
    }

    async fn keep_raising(self: Arc<Self>) {
        while self.store.runtime().unless_stopped().is_ok() {
            let _either_way = timeout(IDLE_INTERVAL, self.in_use.notified()).await;
            let mut failures = 0;
            loop {
                let is_last = self.used.lock().elapsed() > IN_USE_FOR;
                failures = if self.raise().await.is_ok() { 0 } else { failures + 1 };
                if failures >= FAILURES_BEFORE_DAMAGED {
                    join_all(self.paths().iter().map(|path| self.stop_if_damaged(path))).await;
                }
                if failures == 0 && is_last || self.store.runtime().unless_stopped().is_err() {
                    break;
                }
                sleep(INTERVAL).await;
            }
        }
    }

    async fn raise(&self) -> Result<()> {
        let (began, written) = (Instant::now(), self.written.load(SeqCst));
        let has_births = self.raise_births(written + 1).await;
        self.offered.store(written + 1, SeqCst);
        let raise = |stored: &mut StoredWitness| {
            // One that has fallen is left as it is.
            if stored.count == written {
                stored.count += 1;
            }
            Ok(())
        };
        let paths = self.paths();
        let raise_one = |path| self.find(path, written + 1, move || self.store.swap(path, raise));
        match try_join_all(paths.iter().map(raise_one)).await {
            // guard witnesses-move-on: `is_full_of_versions(&error)` -> `$ && false`
            Err(error) if is_full_of_versions(&error) => return self.move_on(written).await,
            raised => raised?,
        };
        if self.was_deleted.load(SeqCst) {
            try_join_all(self.paths().iter().map(|path| self.confirm_birth(path))).await?;
        }
        self.note_found(began);
        self.written.store(written + 1, SeqCst);
        if has_births {
            self.births.store(written + 1, SeqCst);
        }
        Ok(())
    }

    /// Goes on with a new witness, since the store keeps no more versions of this one. Only this node reads the count. The first
    /// stays, to show others that the node belongs here.
    #[boxed]
    async fn move_on(&self, written: u64) -> Result<()> {
        let (next, mut witness) =
            (paths_of(self.store.runtime().random(), self.stores()), StoredWitness::default());
        let mut birth = Count::ONE;
        (witness.count, birth.count) = (written + 1, written + 1);
        for path in &next {
            self.store.create(path, witness.encode()).await?;
            self.store.create(&names::birth_of(path, next.len()), birth.encode()).await?;
        }
        // The new one may have landed in an older copy of the store.
        try_join_all(self.paths().iter().map(|path| self.check(path, written, Trace::default()))).await?;
        *self.paths.lock() = next;
        [&self.offered, &self.written].iter().for_each(|count| count.store(witness.count, SeqCst));
        if self.births.load(SeqCst) > 0 {
            self.births.store(witness.count, SeqCst);
        }
        Ok(())
    }

    /// One that is lost, or has gone back, stays so and stands in no more.
    #[boxed]
    async fn raise_births(&self, count: u64) -> bool {
        let last = self.births.load(SeqCst);
        let raise = |birth: &mut Count| {
            birth.count = if birth.count >= last { count } else { birth.count };
            Ok(())
        };
        let is_raised = async |path| {
            let birth = self.store.swap(&names::birth_of(path, self.stores()), raise).await;
            birth.is_ok_and(|birth| birth.count == count)
        };
        last > 0 && !join_all(Vec::from_iter(self.paths().iter().map(is_raised))).await.contains(&false)
    }

    #[boxed]
    async fn confirm_roster(&self) -> Result<()> {
        let known = self.roster.load(SeqCst);
        match known > 0 && self.store.load_roster().await?.version < known {
            true => Err(self.store.has_lost(&names::ROSTER.into())),
            false => Ok(()),
        }
    }

    #[boxed]
    async fn check(&self, path: &Path, least: u64, trace: Trace) -> Result<()> {
        let birth_stands_in = async {
            if !self.is_slow.load(SeqCst) {
                sleep(SLOW_KEY).await;
            }
            let (birth, trace) = (names::birth_of(path, self.stores()), &Trace::default());
            // guard births-stand-in: `self.births.load(SeqCst) >= least` -> `false`
            self.births.load(SeqCst) >= least
                && self.store.glance::<Count>(&birth, trace).await.is_ok_and(|birth| birth.count >= least)
        };
        let (found, is_slow) = tokio::select! {
            biased;
            found = self.find(path, least, || self.store.load(path, &trace)) => (found, false),
            true = birth_stands_in => (Ok(()), true),
        };
        self.is_slow.store(is_slow, SeqCst);
        found
    }

    /// Succeeds if `request` finds a count of at `least` this, if need be after the witness is written again.
    async fn find<F>(&self, path: &Path, least: u64, request: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<StoredWitness>>,
    {
        let mut stored = request().await;
        if stored.as_ref().is_ok_and(|stored| stored.count == 0) {
            Box::pin(self.write_again(path)).await?;
            stored = request().await;
        }
        self.judge(path, least, stored)
    }

    async fn write_again(&self, path: &Path) -> Result<()> {
        self.was_deleted.store(true, SeqCst);
        let put_back = |stored: &mut StoredWitness| {
            if stored.count == 0 {
                stored.count = self.offered.load(SeqCst);
            }
            Ok(())
        };
        self.store.swap_if(path, put_back, |_, _| self.confirm_lost_alone(path)).await?;
        // A restore may have overtaken the write.
        self.confirm_lost_alone(path).await?;
        tracing::warn!("something has deleted {path}; it is written again");
        Ok(())
    }

    /// Succeeds if the store has lost the witness and nothing else that would show it to have gone back.
    fn confirm_lost_alone(&self, path: &Path) -> impl Future<Output = Result<()>> + use<> {
        let (store, birth, path) = (self.store.clone(), self.confirm_birth(path), path.clone());
        let (known, was_roster_deleted) = (self.roster.load(SeqCst), self.was_roster_deleted.load(SeqCst));
        async move {
            birth.await?;
            let continues = !was_roster_deleted && store.load_roster().await?.version >= known;
            if continues { Ok(()) } else { Err(store.has_lost(&path)) }
        }
    }

    fn confirm_birth(&self, path: &Path) -> impl Future<Output = Result<()>> + use<> {
        let (store, birth, path) = (self.store.clone(), names::birth_of(path, self.stores()), path.clone());
        async move { if store.lists(&birth).await? { Ok(()) } else { Err(store.has_lost(&path)) } }
    }

    pub fn note_use(&self) {
        *self.used.lock() = Instant::now();
        self.in_use.notify_one();
    }

    fn note_found(&self, began: Instant) {
        let mut confirmed = self.confirmed.lock();
        *confirmed = began.max(*confirmed);
    }

    fn judge(&self, path: &Path, least: u64, stored: Result<StoredWitness>) -> Result<()> {
        match stored {
            // guard witness: `stored.count >= least` -> `$ || least > 0`
            Ok(stored) if stored.count >= least => Ok(()),
            Ok(_) => Err(self.store.has_lost(path)),
            // Garbled reads say nothing of what is stored, and a damaged witness nothing of any tree.
            Err(error) if error.code == Code::Corrupt => Err(Error::unavailable(error.message)),
            Err(error) => Err(error),
        }
    }

    /// Stops the node if the stored bytes themselves are damaged. The count that they had cannot be known, so to write it
    /// again might hide a restore.
    async fn stop_if_damaged(&self, path: &Path) -> Result<()> {
        if self.store.find_broken(path).await?.is_some() {
            self.store.runtime().stop(Error::unavailable(format!(
                "{path} is damaged, so this node could not tell if the store lost writes. It must be started again"
            )));
        }
        Ok(())
    }

    /// Each store has its own clock, which may be wrong or leap. So all must agree, and a member is always spared.
    async fn delete_ended(self: Arc<Self>) -> Result<()> {
        let listed = self.store.list(&WITNESSES.into()).await?;
        let written =
            |path: &Path| listed.iter().find(|own| own.location == *path).map(|own| own.last_modified);
        let now = Vec::from_iter(self.paths().iter().map(written));
        let (old, recent): (Vec<_>, Vec<_>) = listed.iter().partition(|object| {
            Some(object.last_modified + ENDED_AFTER) < now[names::stripe_of(&object.location, now.len())]
        });
        if old.is_empty() {
            return Ok(());
        }
        let seated = self.store.load_roster().await?.seats.into_iter().map(|seat| seat.member.id);
        let living: BTreeSet<_> = recent
            .iter()
            .filter_map(|object| names::node_of_witness(&object.location))
            .chain(seated)
            .collect();
        let has_ended = |path: &Path| names::node_of_witness(path).is_none_or(|id| !living.contains(&id));
        let ended = Vec::from_iter(old.iter().map(|object| object.location.clone()).filter(has_ended));
        self.store.delete(&Vec::from_iter(ended.iter().map(|path| names::birth_of(path, now.len())))).await?;
        self.store.delete(&ended).await
    }
}
