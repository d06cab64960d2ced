//! Writes each epoch's receipt into its partition's folder. It shows a manifest that has gone back, and says for good
//! where the epoch began.

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use super::Partition;
use crate::base::Trace;
use crate::format::epoch::LoggedEpoch;
use crate::format::file::{File, Index, SlotKind};
use crate::format::manifest::Manifest;
use crate::format::old::log_end::LogEnd;
use crate::format::record::Record;

impl Partition {
    /// For an epoch that the manifest has. A reader looks for a receipt only where its manifest ends, so earlier epochs
    /// that never came to a commit get theirs too.
    #[boxed]
    pub async fn write_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        let manifest = self.known().manifest.clone();
        // guard earlier-receipts: `earlier.epoch.start < logged.epoch.start` -> `$ && false`
        let earlier = manifest.log.unmerged.iter().filter(|earlier| earlier.epoch.start < logged.epoch.start);
        let earlier = try_join_all(earlier.map(|earlier| self.ensure_receipt(earlier)));
        try_join(self.store_receipt(logged), earlier).await?;
        // The manifest may have been lost meanwhile, and written again from the other receipts.
        let confirm = async {
            // guard manifest-after-a-receipt: `self.confirm_epoch(logged).await` -> `if false { $ } else { Ok(()) }`
            if self.unwritten.may_be_rebuilt() { self.confirm_epoch(logged).await } else { Ok(()) }
        };
        try_join(confirm, self.note_first_epoch(&manifest)).await.map(drop)
    }

    /// Outside the partition's folder, so that one which has lost all of that does not pass for one that was never written.
    async fn note_first_epoch(&self, manifest: &Manifest) -> Result<()> {
        // guard written-partitions-are-noted: `== 0` -> `$ && false`
        if let Some(first) = manifest.log.unmerged.first().filter(|first| first.epoch.start == 0)
            && self.known().end_of_commits() == 0
        {
            let record = LogEnd { version: 1, end: 1, epoch: first.epoch, ..LogEnd::default() };
            self.storage.store.create(&self.key.log_end(), record.encode()).await?;
        }
        Ok(())
    }

    async fn confirm_epoch(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        self.reload_manifest(&Trace::default()).await?;
        let gone = || Error::unavailable("the partition has gone on without this epoch");
        self.known().manifest.log.find(logged.epoch.id).map(drop).ok_or_else(gone)
    }

    /// Whatever else has the key is of a history that was lost.
    #[boxed]
    async fn store_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        let (store, path, receipt) =
            (&self.storage.store, self.key.slot(logged.epoch.start).path(), logged.receipt().bytes);
        let mut is_written = store.create(&path, receipt.clone()).await?;
        while !is_written {
            let found = store.examine(&path, |bytes| Index::decode(&bytes).map(|_| bytes)).await?;
            if found.content.as_ref().is_ok_and(|bytes| *bytes == receipt) {
                break;
            }
            self.confirm_epoch(logged).await?;
            is_written = store.replace(&path, found, receipt.clone()).await?;
        }
        Ok(())
    }

    /// The same, where it is likely to be there. Once an epoch is merged, only its receipt says where it began.
    pub async fn ensure_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        try_join(self.find_or_store_receipt(logged), self.ensure_merged_receipt(logged)).await.map(drop)
    }

    /// A store that has gone back may have the merge of an epoch, and lack the receipt that the merge wrote. The manifest
    /// says all that matters of it, until the `next` epoch is merged.
    #[boxed]
    async fn ensure_merged_receipt(&self, next: &LoggedEpoch) -> Result<()> {
        let (store, manifest) = (&self.storage.store, self.known().manifest.clone());
        let path = self.key.slot(manifest.epoch.start).path();
        // Any other has had a commit, whose owner wrote the receipt.
        let was_empty = manifest.epoch.id != 0
            && (manifest.epoch.id, manifest.epoch.start + 1) == (next.epoch.follows, next.epoch.start);
        if was_empty && store.slot_nonce(&path, &Trace::default()).await == Ok(None) {
            store
                .create(&path, File::fence(manifest.epoch, SlotKind::Fence, manifest.floor_ms()).bytes)
                .await?;
        }
        Ok(())
    }

    async fn find_or_store_receipt(self: &Arc<Self>, logged: &LoggedEpoch) -> Result<()> {
        match self
            .storage
            .store
            .slot_nonce(&self.key.slot(logged.epoch.start).path(), &Trace::default())
            .await
        {
            Ok(Some(nonce)) if nonce == logged.epoch.id => Ok(()),
            Err(error) if error.code != Code::Corrupt => Err(error),
            _ => self.store_receipt(logged).await,
        }
    }

    pub(super) fn lacks_epoch(&self, start: u64) -> Error {
        let (manifest, receipt) = (self.key.manifest(), self.key.slot(start).path());
        self.lost(format!("{manifest} is missing or has gone back, since it lacks the epoch of {receipt}"))
    }
}
