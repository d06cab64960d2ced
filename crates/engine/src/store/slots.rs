//! Writes a log slot, and learns whose it is; and the record of a log's end.

use std::time::Duration;

use futures::TryFutureExt;
use object_store::PutMode;
use object_store::path::Path;
use rootline_protocol::Result;
use tokio::sync::watch;

use super::traffic::{Attempt, Class, Request};
use super::{Fetched, Store, checking_repeats};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::file::{Extent, File, PRELUDE_BYTES, Prelude};
use crate::format::record::Versioned;

/// A record as this node has last read or written it.
pub struct Held<T> {
    pub record: T,
    unchanged: PutMode,
    is_own_write: bool,
}

/// Counts the attempts at one write. They may outlast the call.
#[derive(Clone, Default)]
pub struct Attempts(watch::Sender<Counts>);

#[derive(Default)]
struct Counts {
    /// One that has failed stays so, since it may land later.
    unanswered: usize,
    landed: usize,
}

impl Attempts {
    /// For a write that has landed: whether the store has refused every other attempt.
    pub fn are_settled(&self) -> bool {
        let Counts { unanswered, landed } = *self.0.borrow();
        // guard settled-footing: `<= 1` -> `<= 99`
        unanswered + landed <= 1
    }

    /// Waits until the store has taken or refused each.
    pub async fn answered(&self) {
        _ = self.0.subscribe().wait_for(|counts| counts.unanswered == 0).await;
    }

    fn count<T, F>(&self, put: F) -> impl Future<Output = F::Output> + use<T, F>
    where
        F: Future<Output = Attempt<Option<T>>>,
    {
        let counts = self.0.clone();
        counts.send_modify(|counts| counts.unanswered += 1);
        put.inspect_ok(move |written| {
            counts.send_modify(|counts| {
                counts.unanswered -= 1;
                counts.landed += usize::from(written.is_some());
            })
        })
    }
}

impl Store {
    /// Offers a file to a slot under the condition `mode`, and says whether the slot holds it or another
    /// writer's. After a failure, an attempt waits for `before_repeat`.
    ///
    /// Every attempt sends the same bytes. After an error the file may have landed, or may land later, so
    /// the caller must never offer the slot anything else.
    pub async fn offer_slot<F>(
        &self,
        path: &Path,
        file: &File,
        mode: PutMode,
        attempts: &Attempts,
        before_repeat: impl Fn() -> F + Sync,
    ) -> Result<bool>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        // guard stopped-nodes-write-no-slots: drop
        self.runtime().unless_stopped()?;

        let attempt = || {
            let (store, path, nonce) = (self.clone(), path.clone(), file.prelude.nonce);
            let put =
                attempts.count(self.clone().put_version(path.clone(), file.bytes.clone(), mode.clone()));
            async move {
                if put.await?.is_some() {
                    return Ok(true);
                }
                // Something is there: perhaps our own earlier attempt. Or, after a 409, nothing is.
                // guard read-back: add `if nonce != 0 { return Ok(false); }`
                let found = store.get(path, Some(Extent::first(PRELUDE_BYTES)), Trace::default()).await?;
                let prelude = found.and_then(|found| Prelude::decode(&found.bytes));
                prelude
                    .map(|prelude| prelude.nonce == nonce)
                    .ok_or_else(|| "a clash left no readable slot".into())
            }
        };
        // guard commit-lane: `Class::Commit` -> `Class::Lookup`
        self.write(Class::Commit, path, file.bytes.len(), checking_repeats(before_repeat, attempt)).await
    }

    /// Reads a record that only repeats what others say. So one that is damaged counts as absent, and can be replaced.
    pub async fn hold<T: Versioned>(&self, path: &Path) -> Result<Held<T>> {
        let found = self.examine_in(Class::Record, path, |bytes| T::decode(&bytes)).await?;
        Ok(Held {
            record: found.content.unwrap_or_default(),
            unchanged: found.unchanged,
            is_own_write: false,
        })
    }

    /// Writes a record's next version. `None` if another write may have come between, perhaps an attempt of this very call.
    /// After a failure, an attempt waits for `before_repeat`.
    pub async fn offer_record<T: Versioned, F>(
        &self,
        path: &Path,
        Held { mut record, unchanged, is_own_write }: Held<T>,
        attempts: &Attempts,
        before_repeat: impl Fn() -> F + Sync,
    ) -> Result<Option<Held<T>>>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let traffic = &self.0.traffic;
        if is_own_write {
            traffic.pacer.wait_for_turn(path).await;
        } else if !traffic.pacer.take_turn(path).await {
            return Ok(None);
        }
        *record.version() += 1;
        let bytes = record.encode();
        let attempt =
            || attempts.count(self.clone().put_version(path.clone(), bytes.clone(), unchanged.clone()));
        let request = Request::write(Class::Commit, path, bytes.len());
        let written = traffic.run_in_turn(request, checking_repeats(before_repeat, attempt)).await?;
        Ok(written.map(|version| Held { record, unchanged: PutMode::Update(version), is_own_write: true }))
    }

    /// The least time between two writes to a name.
    pub fn rewrite_interval(&self) -> Duration {
        self.0.traffic.pacer.interval()
    }

    /// The nonce of a log slot, if it is there.
    pub async fn slot_nonce(&self, path: &Path, trace: &Trace) -> Result<Option<u64>> {
        let decode = |read: Fetched| Prelude::decode(&read.bytes);
        match self.read_in(Class::Record, path, Some(Extent::first(PRELUDE_BYTES)), trace, decode).await {
            Err(Fault::Missing(_)) => Ok(None),
            prelude => Ok(Some(prelude?.nonce)),
        }
    }
}
