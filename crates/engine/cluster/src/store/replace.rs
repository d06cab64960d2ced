//! Replaces an object that may be damaged, and only if it is still the one that was judged.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{PutMode, UpdateVersion};
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::{Class, Fetched, Request, SWAP_ATTEMPTS, Store, checking_repeats, keeps_changing};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::unframe;
use crate::format::record::{Record, Versioned};

/// What was under a key.
pub struct Examined<T> {
    /// An error says that it is missing or damaged.
    pub content: Outcome<T>,
    pub(super) unchanged: PutMode,
}

/// A record as this node has read it.
pub struct Held<T> {
    pub record: T,
    pub(super) unchanged: PutMode,
}

impl<T: Default> Held<T> {
    /// For one that nobody else writes, and this node has yet to.
    pub fn absent() -> Self {
        Held { record: T::default(), unchanged: PutMode::Create }
    }
}

impl Store {
    /// The least time between two writes to a name.
    pub fn rewrite_interval(&self) -> Duration {
        self.0.traffic.pacer.interval()
    }

    /// Replaces a record that a commit waits for, with no read. `None` if the store has neither the `held` one nor the `next`.
    /// After a failure, an attempt waits for `before_repeat`.
    pub async fn rewrite<T: Versioned, F>(
        &self,
        path: &Path,
        held: &Held<T>,
        next: &T,
        before_repeat: impl Fn() -> F + Sync,
    ) -> Result<Option<Held<T>>>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let bytes = next.encode();
        for _ in 0..SWAP_ATTEMPTS {
            self.0.traffic.pacer.wait_for_turn(path).await;
            self.runtime().unless_stopped()?;
            let attempt = || self.clone().put_version(path.clone(), bytes.clone(), held.unchanged.clone());
            let request = Request::write(Class::Commit, path, bytes.len());
            let written =
                self.0.traffic.run_in_turn(request, checking_repeats(&before_repeat, attempt)).await?;
            if let Some(version) = written {
                return Ok(Some(Held { record: next.clone(), unchanged: PutMode::Update(version) }));
            }
            // An attempt of this very call may have landed. Or, after a 409, nothing has.
            let found = self.hold::<T>(path).await?;
            if found.record != held.record {
                return Ok(Some(found).filter(|found| found.record == *next));
            }
        }
        Err(keeps_changing(path))
    }

    /// Reads a record that only repeats what others say. So one that is damaged counts as absent, and can be replaced.
    pub async fn hold<T: Versioned>(&self, path: &Path) -> Result<Held<T>> {
        let found = self.examine_in(Class::Record, path, |bytes| T::decode(&bytes)).await?;
        Ok(Held { record: found.content.unwrap_or_default(), unchanged: found.unchanged })
    }

    /// Writes a record's next version. False if another write may have come between, perhaps an attempt of this very call.
    /// After a failure, an attempt waits for `before_repeat`.
    pub async fn offer_record<T: Versioned, F>(
        &self,
        path: &Path,
        Held { mut record, unchanged }: Held<T>,
        before_repeat: impl Fn() -> F + Sync,
    ) -> Result<bool>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        if !self.0.traffic.pacer.take_turn(path).await {
            return Ok(false);
        }
        *record.version() += 1;
        let bytes = record.encode();
        let attempt = || self.clone().put(path.clone(), bytes.clone(), unchanged.clone());
        let request = Request::write(Class::Commit, path, bytes.len());
        self.0.traffic.run_in_turn(request, checking_repeats(before_repeat, attempt)).await
    }

    /// Reads a whole object until `decode` accepts it.
    pub async fn examine<T>(&self, path: &Path, decode: impl Fn(Bytes) -> Option<T>) -> Result<Examined<T>> {
        self.examine_in(Class::Bulk.outside_jobs(), path, decode).await
    }

    pub(super) async fn examine_in<T>(
        &self,
        class: Class,
        path: &Path,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<Examined<T>> {
        let last_read = Mutex::new(PutMode::Create);
        let decode = |Fetched { bytes, meta }| {
            *last_read.lock() = PutMode::Update(UpdateVersion { e_tag: meta.e_tag, version: meta.version });
            decode(bytes)
        };
        match self.read_any(class, std::slice::from_ref(path), None, &Trace::default(), decode).await {
            Err(Fault::Other(error)) => Err(error),
            content @ Err(Fault::Missing(_)) => Ok(Examined { content, unchanged: PutMode::Create }),
            content => Ok(Examined { content, unchanged: last_read.into_inner() }),
        }
    }

    /// A record that fails its checksum. One of a newer format does not.
    pub async fn find_broken(&self, path: &Path) -> Result<Option<Examined<()>>> {
        let found = self.examine(path, |bytes| unframe(&bytes).map(drop)).await?;
        Ok(matches!(found.content, Err(Fault::Damaged(_))).then_some(found))
    }

    /// Writes `sound` in the place of a record that fails its checksum.
    pub async fn mend(&self, path: &Path, sound: &impl Record) -> Result<()> {
        if let Some(broken) = self.find_broken(path).await? {
            self.replace(path, broken, sound.encode()).await?;
        }
        Ok(())
    }

    /// As [`Self::replace`], but a write that has only clashed with another is repeated. Says whether the object then has these bytes.
    pub async fn replace_unless_changed<T: Send>(
        &self,
        path: &Path,
        found: Examined<T>,
        bytes: Bytes,
    ) -> Result<bool> {
        let unchanged = found.unchanged;
        for _ in 0..super::SWAP_ATTEMPTS {
            if self
                .replace(path, Examined { content: Ok(()), unchanged: unchanged.clone() }, bytes.clone())
                .await?
            {
                return Ok(true);
            }
            let now = self.examine(path, Some).await?;
            if now.unchanged != unchanged {
                return Ok(now.content.is_ok_and(|now| now == bytes));
            }
        }
        Err(super::keeps_changing(path))
    }

    /// False if the object has changed since it was `found`, perhaps by an attempt of this very call.
    #[boxed]
    pub async fn replace<T>(&self, path: &Path, found: Examined<T>, bytes: Bytes) -> Result<bool> {
        let Examined { unchanged, .. } = found;
        let request = Request::write(Class::Bulk.outside_jobs(), path, bytes.len());
        self.transfer(request, move |store, path| store.put(path, bytes.clone(), unchanged.clone())).await
    }
}
