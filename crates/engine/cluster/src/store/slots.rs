//! Writes and reads the keys of a log's places.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error as StoreError, PutMode, PutPayload};
use rootline_protocol::Result;

use super::traffic::{Attempt, Class};
use super::{Fetched, Store, checking_repeats};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::metrics::Verb;
use crate::format::file::{self, Extent, PRELUDE_BYTES};
use crate::format::slot::{Body, Prelude};

impl Store {
    /// Offers a slot, or with no `body` a fence, to an empty key. Returns what the key then holds, whoever wrote it.
    /// After a failure, an attempt waits for `before_repeat`. After an error, an attempt may still land.
    pub async fn offer<F>(
        &self,
        path: &Path,
        body: Option<&Body>,
        before_repeat: impl Fn() -> F + Sync,
    ) -> Result<Prelude>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        // guard stopped-nodes-write-no-slots (units): drop
        self.runtime().unless_stopped()?;
        let attempt = || {
            let offered = body.map_or(Prelude::Fence, |body| Prelude::Slot {
                nonce: self.runtime().random(),
                directory_end: body.directory_end,
            });
            let parts = body.iter().flat_map(|body| body.parts.iter().cloned());
            let payload = [offered.encode()].into_iter().chain(parts).collect();
            let (store, path) = (self.clone(), path.clone());
            async move {
                let if_empty = match store.clone().try_create(path.clone(), payload).await {
                    Ok(true) => return Ok(offered),
                    Ok(false) => "a clash left no readable slot".into(),
                    // Successors fence a log together, and the first takes the key's turn.
                    Err(refusal) if offered == Prelude::Fence && store.is_names_limit(&*refusal) => refusal,
                    Err(failure) => return Err(failure),
                };
                // Something is there: perhaps our own earlier attempt. Or, after a 409, nothing is.
                let found = store.get(path, Some(Extent::first(PRELUDE_BYTES)), Trace::default()).await?;
                found.and_then(|found| Prelude::decode(&found.bytes)).ok_or(if_empty)
            }
        };
        let bytes = body.map_or(0, Body::byte_len);
        self.write(Class::Commit, path, bytes, checking_repeats(before_repeat, attempt)).await
    }

    /// For a moment, the requests of a commit are each sent twice.
    pub fn hurry_commits(&self) {
        *self.0.traffic.awaited_slot.lock() = Some(tokio::time::Instant::now());
    }

    /// Creates a small object that a commit waits for. False if the key is taken, perhaps by an attempt of this very call.
    pub async fn create(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        self.runtime().unless_stopped()?;
        let attempt = || {
            let (store, path, payload) = (self.clone(), path.clone(), bytes.clone().into());
            async move {
                if store.clone().try_create(path.clone(), payload).await? {
                    return Ok(true);
                }
                // After a 409, nothing may be there.
                let found = store.get(path, Some(Extent::first(1)), Trace::default()).await?;
                found.map(|_| false).ok_or_else(|| "the write clashed with another".into())
            }
        };
        self.write(Class::Commit, path, bytes.len(), attempt).await
    }

    /// Reads the start of this very key, and not of its other copies. `None` is only the store's word.
    pub async fn read_start<T>(
        &self,
        path: &Path,
        bytes: u32,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T>,
    ) -> Outcome<Option<T>> {
        let class = if bytes == PRELUDE_BYTES { Class::Record } else { Class::Lookup.outside_jobs() };
        self.read_key(class, path, Some(Extent::first(bytes)), trace, decode).await
    }

    /// The nonce of a slot in a partition's folder. `None` is a confirmed absence.
    pub async fn slot_nonce(&self, path: &Path, trace: &Trace) -> Result<Option<u64>> {
        let decode = |read: Fetched| Some(file::Prelude::decode(&read.bytes)?.nonce);
        match self.read_in(Class::Record, path, Some(Extent::first(PRELUDE_BYTES)), trace, decode).await {
            Err(Fault::Missing(_)) => Ok(None),
            nonce => Ok(Some(nonce?)),
        }
    }

    /// One request. False if the key is taken, or if it clashed with another write.
    async fn try_create(self, path: Path, payload: PutPayload) -> Attempt<bool> {
        self.metrics().count_request(Verb::Put);
        let length = payload.content_length();
        self.metrics().count_written_bytes(length);
        match self.0.objects.put_opts(&path, payload, PutMode::Create.into()).await {
            Ok(_) => {
                self.0.stored_bytes.fetch_add(length as u64, std::sync::atomic::Ordering::SeqCst);
                Ok(true)
            }
            Err(StoreError::AlreadyExists { .. } | StoreError::Precondition { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

#[tokio::test]
async fn a_node_that_has_stopped_offers_nothing_to_a_log() {
    use crate::base::{Runtime, Settings, testing};

    let environment = testing::environment(std::sync::Arc::new(object_store::memory::InMemory::new()), 1);
    let (runtime, role) = (Runtime::new(&environment), rootline_protocol::Role::Ingest);
    let store = Store::new(environment.store.clone(), 1, runtime, &Settings::tiny(), role);
    let offer = async |key: &str| store.offer(&key.into(), None, || async { Ok(()) }).await.is_ok();
    assert!(offer("log/0").await);
    store.has_lost(&"witness".into());
    assert!(!offer("log/1").await);
    assert_eq!(store.list(&"log".into()).await.unwrap().len(), 1);
}
