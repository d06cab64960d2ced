//! The commit protocol. Each ingest node writes one log for all its partitions.
//!
//! ```text
//!            slot 7         slot 8       slot 9
//! log-a   [ P:41  Q:12 ]   [ P:42 ]     fence
//! log-b   [ P:41  Q:12 ]                fence
//! log-c                    [ P:42 ]     fence
//! ```
//!
//! A slot holds a numbered **piece** for each partition with work, and is written under two keys side by side. A third stands in if
//! one is slow. So the loss of one object loses nothing. Then a record of `acks` is written, so that the loss of both shows.
//! A partition's manifest says which log continues it.
//!
//! `commits` decides what is saved and acknowledged, `pace` when a slot is cut, and the `writer` does it. A `reader` finds a
//! log's end, or makes one with a fence. Both ask about single `keys`. `checkpoints` spare an heir most slots.

mod acks;
mod checkpoints;
mod commits;
mod keys;
mod listing;
mod looks;
mod pace;
mod pieces;
mod reader;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

pub use acks::USUAL_ACK_KEYS;
use checkpoints::Checkpoints;
use futures::lock::OwnedMutexLockFuture;
pub use keys::{KEYS, Keys};
use parking_lot::Mutex;
pub use reader::{End, Reader, Search};
use rootline_protocol::Result;
pub use writer::{Cut, Marks, Recheck, Seat, Writer, has_changed_hands};

use crate::base::{Budget, Refreshers, Settings};
use crate::format::names::{LogId, PartitionKey, Place};
use crate::format::slot::EpochKey;
use crate::store::{Cache, SHARED_READ_PATIENCE, Witness};

/// Directories get one part in this many of the memory, and gaps twice as much.
const DIRECTORIES_SHARE: u64 = 200;

/// A node's own logs, and its readers of any.
pub struct Logs {
    pub keys: Keys,
    pub checkpoints: Arc<Checkpoints>,
    settings: Settings,
    own: Mutex<Own>,
    readers: Mutex<BTreeMap<LogId, Weak<Reader>>>,
    directories: Arc<Cache<Place>>,
    /// For what is read between the pieces that are wanted.
    gaps: Budget,
    looks: Refreshers<Place, bool>,
    long_looks: Refreshers<Place, Vec<listing::Listed>>,
    turns: Mutex<BTreeMap<PartitionKey, Weak<futures::lock::Mutex<()>>>>,
    /// The trees in which this node has found appends to be lost.
    losses: Mutex<BTreeSet<String>>,
}

#[derive(Default)]
struct Own {
    /// Until they are collected. Only the last can still be written.
    writers: BTreeMap<LogId, Arc<Writer>>,
    begun: u32,
}

impl Logs {
    pub fn new(witness: Arc<Witness>, settings: &Settings) -> Self {
        let bytes = (settings.memory_bytes / DIRECTORIES_SHARE).min(settings.most_cache_bytes);
        let keys = Keys {
            store: witness.store.clone(),
            witness,
            usual_read: Arc::default(),
            omits_unsaved: Arc::default(),
        };
        Logs {
            checkpoints: Checkpoints::new(keys.clone(), settings),
            directories: Arc::new(Cache::new(bytes, keys.store.runtime().clone())),
            gaps: Budget::new(2 * settings.memory_bytes / DIRECTORIES_SHARE),
            looks: Refreshers::with_patience(SHARED_READ_PATIENCE),
            long_looks: Refreshers::with_patience(SHARED_READ_PATIENCE),
            keys,
            settings: settings.clone(),
            own: Mutex::default(),
            readers: Mutex::default(),
            turns: Mutex::default(),
            losses: Mutex::default(),
        }
    }

    pub fn note_loss(&self, tree: &str) {
        self.losses.lock().insert(tree.to_owned());
    }

    pub fn take_losses(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.losses.lock())
    }

    /// Held while this node ends or opens one of the partition's epochs, so that it breaks no seal of its own.
    pub fn turn_at_epochs(&self, partition: PartitionKey) -> OwnedMutexLockFuture<()> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&partition).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(partition, Arc::downgrade(&turn));
        turn.lock_owned()
    }

    /// Takes a seat for an epoch's opening in this node's log, which is begun if need be.
    pub fn open(&self, epoch: EpochKey) -> (Arc<Writer>, Seat) {
        let mut own = self.own.lock();
        loop {
            let last = own.writers.values().next_back();
            if let Some(opened) = last.and_then(|writer| Some((writer.clone(), writer.open(epoch)?))) {
                return opened;
            }
            let id = LogId { writer: self.keys.witness.id, serial: own.begun };
            own.begun += 1;
            if self.keys.store.is_in_own_stripe(&id.folder(0)) {
                own.writers.insert(
                    id,
                    Writer::start(id, self.keys.clone(), self.checkpoints.clone(), &self.settings),
                );
            }
        }
    }

    pub fn writer(&self, log: LogId) -> Option<Arc<Writer>> {
        self.own.lock().writers.get(&log).cloned()
    }

    /// As [`Writer::release`]. With no `epoch`, it releases any that the partition has here.
    pub async fn release(&self, partition: PartitionKey, epoch: Option<(LogId, u64)>) -> Option<u64> {
        let writer = match epoch {
            Some((log, _)) => self.writer(log)?,
            None => self.writers().pop()?,
        };
        writer.release(partition, epoch.map(|(_, id)| id)).await
    }

    pub fn writers(&self) -> Vec<Arc<Writer>> {
        self.own.lock().writers.values().cloned().collect()
    }

    /// Succeeds if the store has all that this node's newest log has acknowledged. Returns how many logs it has begun.
    pub async fn confirm_newest(&self) -> Result<u32> {
        if let Some(writer) = self.writers().pop() {
            // guard writers-confirm-their-logs: `writer.confirm().await?` -> `drop(writer)`
            writer.confirm().await?;
        }
        Ok(self.own.lock().begun)
    }

    /// For one that is collected.
    pub fn forget(&self, log: LogId) {
        self.own.lock().writers.remove(&log);
    }

    pub fn has_forgotten_any(&self) -> bool {
        let own = self.own.lock();
        own.writers.len() < own.begun as usize
    }

    pub fn reader(&self, log: LogId) -> Arc<Reader> {
        let mut readers = self.readers.lock();
        readers.get(&log).and_then(Weak::upgrade).unwrap_or_else(|| {
            let reader = Arc::new(Reader::new(log, self.keys.clone(), self.directories.clone()));
            readers.retain(|_, reader| reader.strong_count() > 0);
            readers.insert(log, Arc::downgrade(&reader));
            reader
        })
    }
}
