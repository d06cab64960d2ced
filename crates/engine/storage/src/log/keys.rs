//! Small questions about the keys of any log.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::time::{Instant, timeout};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::names::Place;
use crate::format::slot::{Mark, PRELUDE_BYTES, Prelude, Replica};
use crate::store::{Fetched, SLOW_KEY, Store, Witness};

/// A slot is saved in any two of its place's keys. The third stands in for one that is slow, or that a fence has taken.
pub const KEYS: usize = 3;

#[derive(Clone)]
pub struct Keys {
    pub store: Store,
    pub(super) witness: Arc<Witness>,
    /// What a read of one key has lately taken. It rises slowly, so that one slow key stands out.
    pub(super) usual_read: Arc<Mutex<Duration>>,
    pub(super) omits_unsaved: Arc<AtomicBool>,
}

impl Keys {
    /// For a backup, which must hold nothing that the loss of one object could undo.
    pub fn omit_unsaved_slots(&self) {
        self.omits_unsaved.store(true, SeqCst);
    }

    /// Whether any key holds the slot.
    #[boxed]
    pub async fn has(&self, place: Place, trace: &Trace) -> Result<bool> {
        let mut absent = Vec::new();
        for copy in 0..KEYS {
            if self.nonce(place, copy, trace, &mut absent).await?.is_some() {
                return Ok(true);
            }
        }
        self.confirm_absent(place, absent).await.map(|()| false)
    }

    /// For those keys of a place that reads have found absent.
    #[boxed]
    pub(super) async fn confirm_absent(&self, place: Place, copies: Vec<usize>) -> Result<()> {
        let paths = Vec::from_iter(copies.into_iter().map(|copy| place.path(copy)));
        try_join_all(paths.iter().map(|path| self.store.confirm_absent(path))).await.map(drop)
    }

    /// Whether the store has one copy of each of the mark's slots, as it was written.
    #[boxed]
    pub async fn has_mark(&self, mark: &Mark) -> Result<bool> {
        let slots = (mark.first..).zip(&mark.replicas);
        let finds = Vec::from_iter(slots.map(|(slot, replicas)| self.has_any(mark.log.at(slot), replicas)));
        Ok(try_join_all(finds).await?.into_iter().all(|has| has))
    }

    /// Reads each once the one before has missed, or is slow.
    #[boxed]
    pub(super) async fn has_any(&self, place: Place, replicas: &[Replica]) -> Result<bool> {
        let read = async |Replica { key, nonce }| {
            let (began, mut absent) = (Instant::now(), Vec::new());
            let found = self.nonce(place, key.into(), &Trace::default(), &mut absent).await?;
            self.note_read(began.elapsed());
            // guard nonces-of-a-look: `found == Some(nonce)` -> `$ || found.is_some()`
            if found == Some(nonce) {
                return Ok(None);
            }
            self.confirm_witness(place).await.map(|()| Some(absent))
        };
        let (mut unread, mut reads, mut absent) = (replicas.iter(), FuturesUnordered::new(), Vec::new());
        loop {
            reads.extend(unread.next().map(|&replica| read(replica)));
            let patience = SLOW_KEY.max(3 * *self.usual_read.lock());
            let next = match unread.len() {
                0 => Ok(reads.try_next().await),
                _ => timeout(patience, reads.try_next()).await,
            };
            match next.ok().transpose()? {
                Some(Some(None)) => return Ok(true),
                Some(Some(Some(missed))) => absent.extend(missed),
                Some(None) => return self.confirm_absent(place, absent).await.map(|()| false),
                None => {}
            }
        }
    }

    fn note_read(&self, took: Duration) {
        let mut usual = self.usual_read.lock();
        *usual = took.min(*usual + SLOW_KEY / 4);
    }

    /// In the stores that hold this place.
    #[boxed]
    pub(super) async fn confirm_witness(&self, place: Place) -> Result<()> {
        let paths = Vec::from_iter((0..self.witness.stores().min(2)).map(|copy| place.path(copy)));
        try_join_all(paths.iter().map(|path| self.witness.confirm_store_of(path))).await.map(drop)
    }

    /// `None` for a fence or damage, and for a key that it adds to the `absent` ones.
    #[boxed]
    async fn nonce(
        &self,
        place: Place,
        copy: usize,
        trace: &Trace,
        absent: &mut Vec<usize>,
    ) -> Result<Option<u64>> {
        let decode = |read: Fetched| Prelude::decode(&read.bytes);
        match self.store.read_start(&place.path(copy), PRELUDE_BYTES, trace, decode).await {
            Ok(found) => {
                absent.extend(found.is_none().then_some(copy));
                Ok(found.and_then(Prelude::nonce))
            }
            Err(Fault::Other(error)) => Err(error),
            Err(_) => Ok(None),
        }
    }
}
