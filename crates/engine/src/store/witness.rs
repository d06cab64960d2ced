//! Notices a store that was restored or emptied under this node.
//!
//! All that a node caches is right only while the store keeps every write. So each node has an object of its
//! own, whose count it raises while it is in use. A store with a lower count has lost writes, however much
//! other nodes have written since, and the node stops.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{Code, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Store;
use crate::base::{Refresher, Trace};
use crate::format::file::Voucher;
use crate::format::names::WITNESSES;
use crate::format::record::Count;

/// How often a node in use raises its count. A copy of the store that is younger may pass for the store.
const INTERVAL: Duration = Duration::from_secs(4);
/// What a node has learned this long ago is older than its last count.
pub const WITNESSED_AFTER: Duration = INTERVAL.saturating_add(Duration::from_secs(1));
/// A node goes on learning from the store for about this long after it last asked for a confirmation.
const IN_USE_FOR: Duration = Duration::from_secs(6);
/// An idle node raises its count this often, so that it is not taken for one that has ended.
const IDLE_INTERVAL: Duration = Duration::from_hours(6);
const ENDED_AFTER: Duration = Duration::from_hours(7 * 24);

pub struct Witness {
    store: Store,
    id: u64,
    path: Path,
    /// The store has confirmed this count. It stays 0 in a program that only reads.
    written: AtomicU64,
    /// When the request began that last found the count.
    confirmed: Mutex<Instant>,
    used: Mutex<Instant>,
    in_use: Notify,
    reads: Refresher<()>,
}

fn path_of(id: u64) -> Path {
    format!("{WITNESSES}/{id:016x}").into()
}

impl Witness {
    pub fn new(store: Store) -> Arc<Self> {
        let id = store.runtime().random();
        Arc::new(Witness {
            id,
            path: path_of(id),
            store,
            written: 0.into(),
            confirmed: Instant::now().into(),
            used: Instant::now().into(),
            in_use: Notify::new(),
            reads: Refresher::default(),
        })
    }

    /// Writes the object, and keeps it up from then on.
    pub async fn start(self: &Arc<Self>) -> Result<()> {
        self.raise().await?;
        self.store.runtime().spawn(self.clone().keep_raising());
        self.store.runtime().spawn(self.clone().delete_ended());
        Ok(())
    }

    /// Succeeds if the store had lost nothing at a moment since this long `before` the call.
    pub async fn confirm(self: &Arc<Self>, before: Duration, trace: &Trace) -> Result<()> {
        self.store.runtime().unless_stopped()?;
        *self.used.lock() = Instant::now();
        self.in_use.notify_one();
        if self.confirmed.lock().elapsed() < before || self.written.load(SeqCst) == 0 {
            return Ok(());
        }
        let witness = self.clone();
        let read = |trace| async move {
            let (began, written) = (Instant::now(), witness.written.load(SeqCst));
            Ok(witness.judge(began, written, witness.store.load(&witness.path, &trace).await)?)
        };
        self.reads.fresh(self.store.runtime(), trace, read).await
    }

    pub fn voucher(&self) -> Voucher {
        Voucher { witness: self.id, count: self.written.load(SeqCst) }
    }

    /// False if the store has gone back to before another node gave this.
    pub async fn honours(&self, Voucher { witness, count }: Voucher, trace: &Trace) -> Result<bool> {
        Ok(count == 0 || self.store.load::<Count>(&path_of(witness), trace).await?.count >= count)
    }

    async fn keep_raising(self: Arc<Self>) {
        while self.store.runtime().unless_stopped().is_ok() {
            let _either_way = timeout(IDLE_INTERVAL, self.in_use.notified()).await;
            loop {
                let is_last = self.used.lock().elapsed() > IN_USE_FOR;
                if self.raise().await.is_ok() && is_last || self.store.runtime().unless_stopped().is_err() {
                    break;
                }
                sleep(INTERVAL).await;
            }
        }
    }

    async fn raise(&self) -> Result<()> {
        let (began, written) = (Instant::now(), self.written.load(SeqCst));
        let raise = |stored: &mut Count| {
            // One that has fallen is left as it is.
            stored.count += u64::from(stored.count == written);
            Ok(())
        };
        self.judge(began, written + 1, self.store.swap(&self.path, raise).await)?;
        self.written.store(written + 1, SeqCst);
        Ok(())
    }

    fn judge(&self, began: Instant, least: u64, stored: Result<Count>) -> Result<()> {
        match stored {
            Ok(stored) if stored.count >= least => {
                let mut confirmed = self.confirmed.lock();
                *confirmed = began.max(*confirmed);
                Ok(())
            }
            Err(error) if error.code != Code::Corrupt => Err(error),
            _ => Err(self.store.has_lost(&self.path)),
        }
    }

    /// Only the store's own clock is read.
    async fn delete_ended(self: Arc<Self>) -> Result<()> {
        let listed = self.store.list(&WITNESSES.into()).await?;
        let Some(own) = listed.iter().find(|object| object.location == self.path) else { return Ok(()) };
        let ended = listed.iter().filter(|object| object.last_modified + ENDED_AFTER < own.last_modified);
        self.store.delete(&ended.map(|object| object.location.clone()).collect::<Vec<_>>()).await
    }
}
