//! The object store as the engine needs it: reads that are verified and retried, creates that know
//! whether they won, and swaps.

mod ballast;
mod cache;
mod card;
mod listing;
mod liveness;
mod neighbours;
mod probe;
#[cfg(test)]
mod quirks;
mod replace;
mod replies;
mod roster;
mod slots;
mod suspects;
mod traffic;
mod upgrade;
mod verdict;
mod witness;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use ballast::Ballast;
use bytes::Bytes;
pub use cache::{Cache, Cached, Stored};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, TryStreamExt};
pub use listing::{PAGE_OBJECTS, note_next_page, start_of};
pub use liveness::{Exchange, PROBE_KEYS, PROBE_TIME, Stall};
pub use neighbours::{BULK_GAP_BYTES, JOB_GAP_BYTES, neighbours};
use object_store::path::Path;
use object_store::{Error as StoreError, GetOptions, GetRange, ObjectMeta, ObjectStore, ObjectStoreExt};
use object_store::{PutMode, UpdateVersion};
use parking_lot::Mutex;
pub use replace::{Examined, Held};
pub use replies::{FULL, Throttling, had_no_reply, is_full, refuse_if_it_lists_badly};
use replies::{found, written};
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use suspects::Suspects;
use tokio::time::Instant;
use traffic::{Attempt, Class, Request, Traffic};
pub use traffic::{REWRITE_INTERVAL, UsualTime, is_hedge, is_urgent};
pub use upgrade::refuse_beside_another_release;
use verdict::READS_BEFORE_DAMAGED;
pub use verdict::denied;
pub use witness::{SLOW_KEY, WITNESSED_AFTER, Witness};

use crate::base::fault::{Fault, Outcome};
use crate::base::limits::REFUSAL_DEADLINE;
use crate::base::metrics::{Metrics, Verb};
use crate::base::runtime::Runtime;
use crate::base::{Refreshers, Settings, Trace};
use crate::format::file::Extent;
use crate::format::names::{FileKey, Folder, other_copies, stripe_of};
use crate::format::record::Versioned;

/// A swap that loses this many times in a row reports `unavailable`.
const SWAP_ATTEMPTS: usize = 32;
const SHORTEST_OUTAGE: Duration = Duration::from_millis(400);
/// A caller waits this long for a shared read that began before it asked, and then has a second one run beside that.
pub const SHARED_READ_PATIENCE: Duration = Duration::from_millis(20);
/// Of one caller. With all 512 partitions of a dropped tree at it, each still gets its turn in seconds.
pub const DELETES_IN_FLIGHT: usize = 16;

#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    objects: Arc<dyn ObjectStore>,
    stripes: usize,
    /// Where this node's next log should lie.
    own_stripe: AtomicUsize,
    traffic: Traffic,
    /// Reads of whole records, and looks for one in a listing. All who want the same object share them.
    records: Refreshers<Path, Option<Fetched>>,
    listed: Refreshers<Path, bool>,
    suspects: Suspects,
    roster_keys: roster::Keys,
    card: card::Doubts,
    written_late: Mutex<BTreeSet<Folder>>,
    /// The first object to which this node has found a write lost.
    lost: OnceLock<Path>,
    has_older_record: AtomicBool,
    /// Of the writes that the store has taken.
    stored_bytes: AtomicU64,
}

#[derive(Clone)]
pub struct Fetched {
    pub bytes: Bytes,
    pub meta: ObjectMeta,
}

impl Store {
    pub fn new(
        objects: Arc<dyn ObjectStore>,
        stripes: usize,
        runtime: Runtime,
        settings: &Settings,
        role: Role,
    ) -> Self {
        Store(Arc::new(Inner {
            objects,
            stripes,
            own_stripe: 0.into(),
            traffic: Traffic::new(runtime, settings, role),
            records: Refreshers::with_patience(SHARED_READ_PATIENCE),
            listed: Refreshers::with_patience(SHARED_READ_PATIENCE),
            suspects: Suspects::default(),
            roster_keys: Default::default(),
            card: card::Doubts::new(settings.has_punch_card),
            written_late: Mutex::default(),
            lost: OnceLock::new(),
            has_older_record: false.into(),
            stored_bytes: 0.into(),
        }))
    }

    pub fn runtime(&self) -> &Runtime {
        &self.0.traffic.runtime
    }

    pub fn metrics(&self) -> &Metrics {
        &self.runtime().metrics
    }

    /// Leaves the other `nodes` their part of what the stores can take.
    pub fn share(&self, nodes: usize) {
        self.0.traffic.share(self.0.stripes, nodes);
    }

    /// Spreads the logs of so many `owners` evenly over the stores. By chance, some would get three and hold all up.
    pub fn place_logs(&self, rank: usize, owners: usize) {
        self.0.own_stripe.store(rank * self.0.stripes / owners, SeqCst);
    }

    pub fn is_in_own_stripe(&self, path: &Path) -> bool {
        stripe_of(path, self.0.stripes) == self.0.own_stripe.load(SeqCst)
    }

    /// Waits until no read of a manifest or a log is queueing.
    pub async fn until_it_has_room(&self) {
        self.0.traffic.until_it_has_room(Class::Record).await;
        self.0.traffic.until_it_has_room(Class::Lookup).await;
    }

    /// Most small lookups have lately taken less.
    pub fn slow_lookup(&self) -> Duration {
        self.0.traffic.slow_read(Class::Lookup)
    }

    /// What the node's link carries in this time, as far as is known.
    pub fn uploadable_in(&self, time: Duration) -> u64 {
        self.0.traffic.links[1].bytes_in(time)
    }

    /// Whether a write may have been refused because its name has just had one.
    fn is_names_limit(&self, refusal: &(dyn std::error::Error + 'static)) -> bool {
        Throttling::of(refusal) == Some(Throttling::TooManyRequests) && self.0.traffic.pacer.may_be_limited()
    }

    pub fn limits_writes(&self) -> bool {
        !self.0.traffic.pacer.interval().is_zero()
    }

    /// Waits for this node's next turn at the name, and does not take it.
    pub async fn until_writable(&self, path: &Path) {
        self.0.traffic.pacer.until_turn(path).await;
    }

    /// Until the result is dropped, this node's writes to the name go first on a store that limits them.
    pub fn hurry(&self, path: Path) -> impl Send + '_ {
        self.0.traffic.pacer.hurry(path)
    }

    /// Whether the reads in flight, or one more of a scan, need the node's link for seconds.
    pub fn is_link_behind(&self) -> bool {
        let link = &self.0.traffic.links[0];
        link.backlog().max(link.delay(neighbours::REQUEST_BYTES as usize)) > REFUSAL_DEADLINE
    }

    /// Reads an extent, which may pass the object's end, until `decode` accepts it.
    pub async fn read<T>(
        &self,
        path: &Path,
        extent: Extent,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T>,
    ) -> Outcome<T> {
        self.read_in(Class::Lookup.outside_jobs(), path, Some(extent), trace, decode).await
    }

    /// Reads frames that lie in order and close together with one request.
    pub async fn read_frames<T>(
        &self,
        file: FileKey,
        extents: Vec<Extent>,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Outcome<Vec<T>> {
        let Some(whole) = extents.first().zip(extents.last()).map(|(first, last)| first.through(*last))
        else {
            return Ok(Vec::new());
        };
        let decode_all = |read: Fetched| {
            extents.iter().map(|extent| decode(extent.within(&read.bytes, whole.start)?)).collect()
        };
        self.read_in(Class::Bulk.outside_jobs(), &file.path(), Some(whole), &Trace::default(), decode_all)
            .await
    }

    pub async fn read_whole<T>(&self, file: FileKey, decode: impl Fn(Bytes) -> Option<T>) -> Outcome<T> {
        let decode = |read: Fetched| decode(read.bytes);
        self.read_in(Class::Bulk.outside_jobs(), &file.path(), None, &Trace::default(), decode).await
    }

    /// Reads a swapped record as of now. One that was never written is the default.
    #[boxed]
    pub async fn load<T: Versioned>(&self, path: &Path, trace: &Trace) -> Result<T> {
        Ok(self.load_with_mode(Class::Record, path, trace).await?.0)
    }

    /// The same, but it takes the store's word for an absence. For a caller that only goes slower then, or confirms it.
    #[boxed]
    pub async fn glance<T: Versioned>(&self, path: &Path, trace: &Trace) -> Result<T> {
        let decode = |read: Fetched| T::decode(&read.bytes);
        Ok(self.read_key(Class::Record, path, None, trace, decode).await?.unwrap_or_default())
    }

    /// Applies `change` to a record atomically, and returns the result.
    ///
    /// A write whose reply was lost may have landed, so `change` must do nothing to a record that it has
    /// already changed. After an error, the change may still land later.
    pub async fn swap<T: Versioned>(
        &self,
        path: &Path,
        change: impl FnMut(&mut T) -> Result<()>,
    ) -> Result<T> {
        self.swap_if(path, change, |_, _| ready(Ok(()))).await
    }

    /// The same, but the write, and each repeat after a failure, waits for a `check` of the record before and after.
    pub async fn swap_if<T: Versioned, F>(
        &self,
        path: &Path,
        mut change: impl FnMut(&mut T) -> Result<()>,
        check: impl Fn(&T, &T) -> F + Sync,
    ) -> Result<T>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        for _ in 0..SWAP_ATTEMPTS {
            // guard manifest-swap: `self.load_with_mode::<T>(Class::Record, path, &Trace::default()).await?`
            //   -> `($.0, PutMode::Overwrite)`
            let (before, mode) = self.load_with_mode::<T>(Class::Record, path, &Trace::default()).await?;
            let mut after = before.clone();
            change(&mut after)?;
            if after == before {
                return Ok(after);
            }
            check(&before, &after).await?;
            if !self.0.traffic.pacer.take_turn(path).await {
                continue;
            }
            // guard version-counter: `*after.version() += 1;`
            //   -> `if path.as_ref().ends_with("manifest") { $ }`
            *after.version() += 1;
            let bytes = after.encode();
            let write = || self.clone().put(path.clone(), bytes.clone(), mode.clone());
            let write = checking_repeats(|| check(&before, &after), write);
            let request = Request::write(Class::Record, path, bytes.len());
            if self.0.traffic.run_in_turn(request, write).await? {
                return Ok(after);
            }
        }
        Err(keeps_changing(path))
    }

    /// A swap that calls `change` anew for each request, be it a copy or a repeat. So no two need have the same bytes.
    pub async fn swap_anew<T: Versioned + Send + 'static>(
        &self,
        path: &Path,
        change: impl Fn(&mut T) -> Result<()> + Sync,
    ) -> Result<T> {
        self.swap_anew_from(path, None, change).await
    }

    /// The same, but its first attempt needs no read if the record is `held`.
    pub async fn swap_anew_from<T: Versioned + Send + 'static>(
        &self,
        path: &Path,
        mut held: Option<Held<T>>,
        change: impl Fn(&mut T) -> Result<()> + Sync,
    ) -> Result<T> {
        for _ in 0..SWAP_ATTEMPTS {
            let (before, mode) = match held.take() {
                Some(Held { record, unchanged }) => (record, unchanged),
                None => self.load_with_mode::<T>(Class::Record, path, &Trace::default()).await?,
            };
            let changed = || {
                let mut after = before.clone();
                change(&mut after).map(|()| after)
            };
            if changed()? == before {
                return Ok(before);
            }
            let write = || {
                let (store, path, mode, after) = (self.clone(), path.clone(), mode.clone(), changed());
                async move {
                    let mut after = after?;
                    *after.version() += 1;
                    Ok(store.put(path, after.encode(), mode).await?.then_some(after))
                }
            };
            let request = Request::write(Class::Record, path, before.encode().len());
            if self.0.traffic.pacer.take_turn(path).await
                && let Some(after) = self.0.traffic.run_in_turn(request, write).await?
            {
                return Ok(after);
            }
        }
        Err(keeps_changing(path))
    }

    /// For a check that the store has not gone back, which takes several reads. If an outage has come between them,
    /// the first ones say nothing of the store after it, so it is made again.
    pub async fn steadily<T, F: Future<Output = Result<T>>>(&self, check: impl Fn() -> F) -> Result<T> {
        let (began, failures) = (Instant::now(), self.metrics().store_errors.get());
        let outcome = check().await?;
        let had_outage = began.elapsed() > SHORTEST_OUTAGE && self.metrics().store_errors.get() > failures;
        if had_outage { check().await } else { Ok(outcome) }
    }

    /// Stops this node, which has seen a later state of the object than the store has.
    pub fn has_lost(&self, path: &Path) -> Error {
        let cause = Error::unavailable(format!(
            "the object store has lost a write to {path}: it was restored, emptied or replaced by an older \
             copy. This node must be started again, since what it remembers no longer holds"
        ));
        self.0.lost.get_or_init(|| path.clone());
        self.runtime().stop(cause.clone());
        cause
    }

    /// The same for a record of which the store has an older version again. No loss of one object does that, and no recovery.
    pub fn has_older(&self, record: &Path) -> Error {
        self.0.has_older_record.store(true, SeqCst);
        self.has_lost(record)
    }

    pub fn has_shown_an_older_record(&self) -> bool {
        self.0.has_older_record.load(SeqCst)
    }

    /// The object for which this node has stopped in that way.
    pub fn lost_object(&self) -> Option<&Path> {
        self.0.lost.get()
    }

    /// Creates an object that never changes. The same bytes may be there already, but no others are replaced.
    #[boxed]
    pub async fn upload(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let request = Request::write(Class::Bulk.outside_jobs(), path, bytes.len());
        let attempt = move |store: Store, path: Path| {
            let bytes = bytes.clone();
            async move {
                if store.clone().put(path.clone(), bytes.clone(), PutMode::Create).await? {
                    return Ok(true);
                }
                // Something is there: perhaps our own earlier attempt. Or, after a 409, nothing is.
                let found = store.get(path, None, Trace::default()).await?;
                Ok(found.ok_or("the write clashed with another")?.bytes == bytes)
            }
        };
        for _ in 0..READS_BEFORE_DAMAGED {
            if self.transfer(request, attempt.clone()).await? {
                return Ok(());
            }
        }
        Err(Code::Conflict.error(format!("{path} is there already with other content, and is left as it is")))
    }

    /// Where, since the last call, the loser of a race has created a file. The winner's may have been collected by then.
    pub fn take_written_late(&self) -> BTreeSet<Folder> {
        std::mem::take(&mut self.0.written_late.lock())
    }

    /// One request for each object, so that a failure repeats only that one. S3 charges for none.
    pub async fn delete(&self, paths: &[Path]) -> Result<()> {
        self.delete_if(paths, |_| ready(Ok(true))).await.map(drop)
    }

    /// The same, but each request, repeated or not, is sent only if `is_due` has just said so. Counts those that were.
    pub async fn delete_if<F>(&self, paths: &[Path], is_due: impl Fn(&Path) -> F + Sync) -> Result<u64>
    where
        F: Future<Output = Result<bool>> + Send + 'static,
    {
        let is_due = &is_due;
        let delete = |path: Path| async move {
            self.runtime().unless_stopped()?;
            let request = Arc::new(());
            let attempt = || {
                let (store, is_due, path) = (self.clone(), is_due(&path), path.clone());
                let request = Arc::downgrade(&request);
                async move {
                    let is_due = is_due.await;
                    // The check may have outlasted the race.
                    if is_due == Ok(true) && request.strong_count() > 0 {
                        store.metrics().count_request(Verb::Delete);
                        found(store.0.objects.delete(&path).await)?;
                    }
                    Ok(is_due)
                }
            };
            self.write(Class::Bulk, &path, 0, attempt).await?
        };
        futures::stream::iter(paths.to_vec())
            .map(delete)
            .buffer_unordered(DELETES_IN_FLIGHT)
            .try_fold(0, |count, was_due| ready(Ok(count + u64::from(was_due))))
            .await
    }

    #[boxed]
    async fn load_with_mode<T: Versioned>(
        &self,
        class: Class,
        path: &Path,
        trace: &Trace,
    ) -> Result<(T, PutMode)> {
        let decode = |Fetched { bytes, meta }| {
            Some((
                T::decode(&bytes)?,
                PutMode::Update(UpdateVersion { e_tag: meta.e_tag, version: meta.version }),
            ))
        };
        match self.read_in(class, path, None, trace, decode).await {
            Err(Fault::Missing(_)) => Ok((T::default(), PutMode::Create)),
            loaded => Ok(loaded?),
        }
    }

    /// Reads any copy of an object.
    async fn read_in<T>(
        &self,
        class: Class,
        path: &Path,
        extent: Option<Extent>,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T>,
    ) -> Outcome<T> {
        // guard other-copies: `other_copies(path)` -> `$.filter(|_| false)`
        let keys = Vec::from_iter([path.clone()].into_iter().chain(other_copies(path)));
        self.read_any(class, &keys, extent, trace, decode).await
    }

    #[boxed]
    async fn fetch(
        &self,
        class: Class,
        path: &Path,
        extent: Option<Extent>,
        trace: &Trace,
    ) -> Outcome<Option<Fetched>> {
        let read = |trace: Trace| {
            let (store, path) = (self.clone(), path.clone());
            async move {
                let traced = trace.clone();
                let attempt = move |store: Store, path| store.get(path, extent, traced.clone());
                // Only the reply tells the size of a whole object.
                // guard reads-of-unknown-size: `extent.len < u32::MAX` -> `$ || true`
                let bytes =
                    extent.filter(|extent| extent.len < u32::MAX).map_or(0, |extent| extent.len as usize);
                let fetched = store.transfer(Request::read(class, &path, bytes), attempt).await?;
                trace.add_rounds(1);
                Outcome::Ok(fetched)
            }
        };
        // guard shared-records: `(Class::Record, None)` -> `$ if false`
        let fetched = match (class, extent) {
            (Class::Record, None) => self.0.records.fresh(self.runtime(), path.clone(), trace, read).await?,
            _ => read(trace.clone()).await?,
        };
        tracing::trace!(%path, ?extent, round = trace.rounds(), "read");
        Ok(fetched)
    }

    async fn write<T, F>(
        &self,
        class: Class,
        path: &Path,
        bytes: usize,
        attempt: impl Fn() -> F + Sync,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        self.0.traffic.run(Request::write(class, path, bytes), attempt).await
    }

    async fn transfer<T, F>(
        &self,
        request: Request<'_>,
        attempt: impl Fn(Store, Path) -> F + Sync,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Attempt<T>> + Send + 'static,
    {
        self.0.traffic.run(request, || attempt(self.clone(), request.path.clone())).await
    }

    /// One request. `None` if there is no such object.
    #[boxed]
    async fn get(self, path: Path, extent: Option<Extent>, trace: Trace) -> Attempt<Option<Fetched>> {
        self.metrics().count_request(Verb::Get);
        trace.count_read();
        let range = extent.map(|extent| GetRange::Bounded(extent.start.into()..extent.end().into()));
        let reply =
            match found(self.0.objects.get_opts(&path, GetOptions { range, ..Default::default() }).await) {
                Ok(Some(reply)) => reply,
                Ok(None) => {
                    traffic::note_empty_reply();
                    return Ok(None);
                }
                Err(error) => return self.explain_failed_get(&path, extent, error).await,
            };
        let meta = reply.meta.clone();
        // guard arriving-bodies: `traffic::watched(reply)` -> `(if false { $ } else { reply })`
        let bytes = traffic::watched(reply).bytes().await?;
        self.metrics().count_read_bytes(bytes.len());
        trace.count_bytes(bytes.len());
        Ok(Some(Fetched { bytes, meta }))
    }

    /// An extent past the end of a truncated object is damage, which no retry will cure.
    #[boxed]
    async fn explain_failed_get(
        &self,
        path: &Path,
        extent: Option<Extent>,
        error: StoreError,
    ) -> Attempt<Option<Fetched>> {
        if let Some(extent) = extent
            && error.to_string().to_lowercase().contains("range")
            && let Ok(meta) = self.0.objects.head(path).await
            && meta.size <= extent.start.into()
        {
            return Ok(Some(Fetched { bytes: Bytes::new(), meta }));
        }
        Err(error.into())
    }

    /// One request. False if its condition failed, or if it clashed with another write.
    #[boxed]
    async fn put(self, path: Path, bytes: Bytes, mode: PutMode) -> Attempt<bool> {
        Ok(self.put_version(path, bytes, mode).await?.is_some())
    }

    /// The same, with the version that it has written.
    #[boxed]
    async fn put_version(self, path: Path, bytes: Bytes, mode: PutMode) -> Attempt<Option<UpdateVersion>> {
        self.metrics().count_request(Verb::Put);
        let length = bytes.len();
        self.metrics().count_written_bytes(length);
        let written = match written(self.0.objects.put_opts(&path, bytes.into(), mode.into()).await) {
            // Whoever has had the name's turn may have changed it, and a write whose condition fails would waste the next.
            Err(refusal) if self.is_names_limit(&refusal) && self.0.traffic.pacer.retry_at_once(&path) => {
                tokio::time::sleep(3 * REWRITE_INTERVAL / 2 / SWAP_ATTEMPTS as u32).await;
                None
            }
            written => written?,
        };
        self.0.stored_bytes.fetch_add(if written.is_some() { length as u64 } else { 0 }, SeqCst);
        // guard late-losers: if $ && false
        if written.is_some() && traffic::has_lost_its_race() {
            self.0.written_late.lock().extend(Folder::of_file(&path));
        }
        Ok(written.map(UpdateVersion::from))
    }
}

fn keeps_changing(path: &Path) -> Error {
    Error::unavailable(format!("{path} keeps changing"))
}

/// Once an attempt has failed, has each further one wait for `check`: it may reach a store that has been restored.
fn checking_repeats<T, C, F>(
    check: impl Fn() -> C,
    attempt: impl Fn() -> F,
) -> impl Fn() -> BoxFuture<'static, Attempt<T>>
where
    C: Future<Output = Result<()>> + Send + 'static,
    F: Future<Output = Attempt<T>> + Send + 'static,
{
    let has_failed = Arc::new(AtomicBool::new(false));
    move || {
        let (check, attempt, has_failed) =
            (has_failed.load(SeqCst).then(&check), attempt(), Arc::downgrade(&has_failed));
        async move {
            if let Some(check) = check {
                check.await?;
            }
            // The check may have outlasted the race, and the object its collection.
            drop(has_failed.upgrade().ok_or("the request has ended")?);
            let note_failure = |has_failed: Arc<AtomicBool>| has_failed.store(true, SeqCst);
            attempt.await.inspect_err(|_| has_failed.upgrade().into_iter().for_each(note_failure))
        }
        .boxed()
    }
}
