//! Writes a log slot, and learns whose it is; and the record of a log's end.

use object_store::PutMode;
use object_store::path::Path;
use rootline_protocol::{Error, Result};

use super::traffic::Class;
use super::{Fetched, Store, checking_repeats};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::file::{Extent, File, PRELUDE_BYTES, Prelude};
use crate::format::record::Versioned;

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
        before_repeat: impl Fn() -> F,
    ) -> Result<bool>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.runtime().unless_stopped()?;

        let attempt = || {
            let (store, path, mode) = (self.clone(), path.clone(), mode.clone());
            let (bytes, nonce) = (file.bytes.clone(), file.prelude.nonce);

            async move {
                if store.clone().put(path.clone(), bytes, mode).await? {
                    return Ok(true);
                }
                // Something is there: perhaps our own earlier attempt. Or, after a 409, nothing is.
                let found = store.get(path, Some(Extent::first(PRELUDE_BYTES)), Trace::default()).await?;
                let prelude = found.and_then(|found| Prelude::decode(&found.bytes));
                prelude
                    .map(|prelude| prelude.nonce == nonce)
                    .ok_or_else(|| "a clash left no readable slot".into())
            }
        };
        self.write(Class::Commit, path, file.bytes.len(), checking_repeats(before_repeat, attempt)).await
    }

    /// Changes a record and returns its version, unless another write comes between. Each attempt waits for `check`.
    pub async fn offer_record<T: Versioned, F>(
        &self,
        path: &Path,
        change: impl FnOnce(&mut T),
        check: impl Fn() -> F,
    ) -> Result<u64>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (mut record, mode) = self.load_with_mode(Class::Record, path, &Trace::default()).await?;
        change(&mut record);
        *record.version() += 1;
        let bytes = record.encode();
        check().await?;
        let attempt = || self.clone().put(path.clone(), bytes.clone(), mode.clone());
        let won = self.write(Class::Record, path, bytes.len(), checking_repeats(check, attempt)).await?;
        if won { Ok(*record.version()) } else { Err(Error::unavailable(format!("{path} has changed"))) }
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
