//! Merges identical work in flight: all callers share one result, or one failure.

use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use rootline_protocol::{Error, Result};
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use super::{Trace, containment};
use crate::base::fault::Outcome;
use crate::base::runtime::Runtime;
use crate::base::sync::Mutex;

/// The result, and what it cost.
type Landing<V> = Shared<oneshot::Receiver<(Outcome<V>, Trace)>>;

pub struct Flights<K, V> {
    running: Arc<Mutex<FxHashMap<K, Landing<V>>>>,
}

impl<K, V> Default for Flights<K, V> {
    fn default() -> Self {
        Flights { running: Arc::default() }
    }
}

impl<K: Hash + Eq + Clone + Send + 'static, V: Clone + Send + Sync + 'static> Flights<K, V> {
    /// Joins the flight for `key`, or starts `work`, which then runs to its end even if all callers leave.
    pub async fn run<F>(
        &self,
        runtime: &Runtime,
        key: K,
        trace: &Trace,
        work: impl FnOnce(Trace) -> F,
    ) -> Outcome<V>
    where
        F: Future<Output = Outcome<V>> + Send + 'static,
    {
        // guard merged-reads: add `if std::any::type_name::<K>().contains("FileKey") ||
        //   std::any::type_name::<K>().contains("Stored") { return work(trace.clone()).await; }`
        let mut work = Some(work);
        let mut start = |trace| work.take().expect("a flight starts once")(trace).boxed();
        let landing = self.join(runtime, key, trace, &mut start);
        // It may hold memory that others wait for, and this future may not be polled until they have it.
        drop(work);
        let (result, strand) =
            landing.await.map_err(|_| Error::unavailable("a shared read was abandoned"))?;
        trace.join(&strand);
        result
    }

    /// Not generic in the work, so that it is compiled once for each kind of flight.
    fn join(
        &self,
        runtime: &Runtime,
        key: K,
        trace: &Trace,
        work: &mut dyn FnMut(Trace) -> BoxFuture<'static, Outcome<V>>,
    ) -> Landing<V> {
        let (sender, receiver) = oneshot::channel();
        let mut first = false;
        let landing = (self.running.lock().entry(key.clone()))
            .or_insert_with(|| {
                first = true;
                receiver.shared()
            })
            .clone();
        if first {
            let (running, strand) = (self.running.clone(), trace.shared());
            let work = containment::inherited(work(strand.clone()));
            runtime.spawn(async move {
                let result = std::panic::AssertUnwindSafe(work).catch_unwind().await;
                // guard race-in-flights (races): `running.lock().remove(&key); result.map(|result|
                //   sender.send((result, strand)).is_ok())`
                //   -> `drop(result.map(|result| sender.send((result, strand)).is_ok()));
                //   running.lock().remove(&key);`
                running.lock().remove(&key);
                result.map(|result| sender.send((result, strand)).is_ok())
            });
        }
        landing
    }
}

fn raise(begun: &mut u64, ticket: u64) {
    *begun = ticket.max(*begun);
}

/// Shares the reads of something that changes.
pub struct Refresher<V> {
    begun: Arc<Mutex<u64>>,
    /// The second is only for a read that has waited so long for the first.
    turns: Arc<[tokio::sync::Mutex<()>; 2]>,
    patience: Option<Duration>,
    flights: Flights<Option<u64>, V>,
}

impl<V> Default for Refresher<V> {
    fn default() -> Self {
        Refresher {
            begun: Arc::default(),
            turns: Arc::default(),
            patience: None,
            flights: Flights::default(),
        }
    }
}

impl<V: Clone + Send + Sync + 'static> Refresher<V> {
    /// One whose next read runs beside the last, once it has waited this long.
    pub fn with_patience(patience: Duration) -> Self {
        Refresher { patience: Some(patience), ..Refresher::default() }
    }

    /// The result of a read that began after this call. One such read runs at a time, or two with patience, and one waits.
    pub async fn fresh<F>(&self, runtime: &Runtime, trace: &Trace, read: impl FnOnce(Trace) -> F) -> Result<V>
    where
        F: Future<Output = Outcome<V>> + Send + 'static,
    {
        let ticket = *self.begun.lock() + 1;
        let flight = |trace| {
            let (begun, turns, patience, read) =
                (self.begun.clone(), self.turns.clone(), self.patience, read(trace));
            async move {
                let beside = async {
                    sleep(patience?).await;
                    Some(turns[1].lock().await)
                };
                let _turn = tokio::select! {
                    biased;
                    turn = turns[0].lock() => turn,
                    Some(turn) = beside => turn,
                };
                // guard race-in-refresher (races): `raise(&mut begun.lock(), ticket); read.await`
                //   -> `let value = read.await; raise(&mut begun.lock(), ticket); value`
                raise(&mut begun.lock(), ticket);
                read.await
            }
        };
        Ok(self.flights.run(runtime, Some(ticket), trace, flight).await?)
    }

    /// The result of a read that may have begun a moment ago.
    pub async fn any<F>(&self, runtime: &Runtime, trace: &Trace, read: impl FnOnce(Trace) -> F) -> Result<V>
    where
        F: Future<Output = Outcome<V>> + Send + 'static,
    {
        Ok(self.flights.run(runtime, None, trace, read).await?)
    }
}

/// A [`Refresher`] for each key, which lasts for as long as it has a read.
pub struct Refreshers<K: Hash + Eq, V> {
    patience: Duration,
    in_use: ByKey<K, InUse<K, V>>,
}

type ByKey<K, T> = Arc<Mutex<FxHashMap<K, Weak<T>>>>;

struct InUse<K: Hash + Eq, V> {
    key: K,
    refresher: Refresher<V>,
    all: ByKey<K, Self>,
}

impl<K: Hash + Eq + Clone + Send + Sync + 'static, V: Clone + Send + Sync + 'static> Refreshers<K, V> {
    /// See [`Refresher::with_patience`].
    pub fn with_patience(patience: Duration) -> Self {
        Refreshers { patience, in_use: Arc::default() }
    }

    /// The result of a read of `key` that began after this call.
    pub async fn fresh<F>(
        &self,
        runtime: &Runtime,
        key: K,
        trace: &Trace,
        read: impl FnOnce(Trace) -> F,
    ) -> Result<V>
    where
        F: Future<Output = Outcome<V>> + Send + 'static,
    {
        let in_use = self.of(key);
        let read = |trace| {
            let in_use = in_use.clone();
            read(trace).inspect(move |_| drop(in_use))
        };
        in_use.refresher.fresh(runtime, trace, read).await
    }

    fn of(&self, key: K) -> Arc<InUse<K, V>> {
        let mut all = self.in_use.lock();
        all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let refresher = Refresher::with_patience(self.patience);
            let new = Arc::new(InUse { key: key.clone(), refresher, all: self.in_use.clone() });
            all.insert(key, Arc::downgrade(&new));
            new
        })
    }
}

impl<K: Hash + Eq, V> Drop for InUse<K, V> {
    fn drop(&mut self) {
        let mut all = self.all.lock();
        // The key may have a successor already.
        if all.get(&self.key).is_some_and(|in_use| in_use.strong_count() == 0) {
            all.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::pending;
    use object_store::memory::InMemory;

    use super::*;
    use crate::base::testing;

    /// A reply polls a later part only after its earlier ones, which may be waiting for that memory.
    #[tokio::test]
    async fn a_caller_that_joins_a_flight_frees_the_memory_of_its_own_work_at_once() {
        let runtime = Runtime::new(&testing::environment(Arc::new(InMemory::new()), 1));
        let (flights, trace) = (Flights::<(), ()>::default(), Trace::default());
        let memory = Arc::new(tokio::sync::Semaphore::new(2));
        let mut callers = [(); 2].map(|()| {
            let permit = memory.clone().try_acquire_owned().unwrap();
            flights.run(&runtime, (), &trace, |_| pending().inspect(|_| drop(permit))).boxed()
        });
        assert!(callers.iter_mut().all(|caller| caller.now_or_never().is_none()));
        assert_eq!(memory.available_permits(), 1);
    }
}
