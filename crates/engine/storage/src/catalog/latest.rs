//! A swapped record whose old versions are still of use, kept fresh by being used.

use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::Instant;

use crate::base::fault::Outcome;
use crate::base::{Refresher, Trace};
use crate::format::record::Versioned;
use crate::store::Store;

/// A version that has missed this many renewals is not worth trying.
const STALE_RENEWALS: u32 = 3;

pub struct Latest<T> {
    store: Store,
    path: Path,
    renewal: Duration,
    state: Mutex<State<T>>,
    reads: Refresher<()>,
}

#[derive(Default)]
struct State<T> {
    record: Arc<T>,
    version: u64,
    read: Option<Instant>,
    renewed: Option<Instant>,
    /// When the last read found it damaged, and how.
    damage: Option<(Instant, Error)>,
}

impl<T: Versioned + Send + Sync + 'static> Latest<T> {
    pub fn new(store: Store, path: Path, renewal: Duration) -> Arc<Self> {
        Arc::new(Latest { store, path, renewal, state: Mutex::default(), reads: Refresher::default() })
    }

    /// Waits for a read only if the version at hand is stale. Damage takes many reads to find, so a recent finding stands.
    #[boxed]
    pub async fn recent(self: &Arc<Self>, trace: &Trace) -> Result<Arc<T>> {
        if self.is_stale() {
            // guard known-damage-is-not-awaited: `self.recent_damage()` -> `$.filter(|_| false)`
            if let Some(damage) = self.recent_damage() {
                self.renew(trace);
                return Err(damage);
            }
            self.load(trace).await?;
        }
        self.renew(trace);
        Ok(self.state.lock().record.clone())
    }

    /// Whatever is at hand, without a read.
    pub fn known(&self) -> Arc<T> {
        self.state.lock().record.clone()
    }

    /// As of the last read.
    pub fn is_damaged(&self) -> bool {
        self.state.lock().damage.is_some()
    }

    pub fn is_stale(&self) -> bool {
        self.state.lock().read.is_none_or(|read| read.elapsed() > STALE_RENEWALS * self.renewal)
    }

    /// Rereads it in the background if that is due.
    pub fn renew(self: &Arc<Self>, trace: &Trace) {
        let mut state = self.state.lock();
        if state.read.max(state.renewed).is_none_or(|last| last.elapsed() > self.renewal) {
            state.renewed = Some(Instant::now());
            let (latest, trace) = (self.clone(), trace.shared());
            self.store.runtime().spawn(async move { latest.load(&trace).await });
        }
    }

    /// As of now.
    pub async fn reload(self: &Arc<Self>, trace: &Trace) -> Result<Arc<T>> {
        self.reads.fresh(self.store.runtime(), trace, |trace| self.clone().read(trace)).await?;
        Ok(self.state.lock().record.clone())
    }

    pub fn install(&self, mut record: T) {
        let mut state = self.state.lock();
        (state.read, state.damage) = (Some(Instant::now()), None);
        if *record.version() > state.version {
            (state.version, state.record) = (*record.version(), Arc::new(record));
        }
    }

    fn recent_damage(&self) -> Option<Error> {
        let (found, damage) = self.state.lock().damage.clone()?;
        (found.elapsed() <= STALE_RENEWALS * self.renewal).then_some(damage)
    }

    async fn load(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        self.reads.any(self.store.runtime(), trace, |trace| self.clone().read(trace)).await
    }

    async fn read(self: Arc<Self>, trace: Trace) -> Outcome<()> {
        let seen = self.state.lock().version;
        let note_damage = |error: &Error| {
            if error.code == Code::Corrupt {
                self.state.lock().damage = Some((Instant::now(), error.clone()));
            }
        };
        let mut record: T = self.store.glance(&self.path, &trace).await.inspect_err(note_damage)?;
        let mut state = self.state.lock();
        // guard deleted-levels: `state.version == seen` -> `false`
        if *record.version() < seen && state.version == seen {
            // It has been deleted, which derived data may be.
            *state = State::default();
        }
        drop(state);
        self.install(record);
        Ok(())
    }
}
