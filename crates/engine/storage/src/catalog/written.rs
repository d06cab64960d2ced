//! Notes in the descriptor which partitions have had a commit.
//!
//! A store may hide all that was written in some period, as MinIO does once too few drives hold that. All of a young partition can
//! vanish so. The descriptor then either vanishes with it, or shows that it is not empty.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use futures::TryFutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Tree;
use crate::base::Trace;
use crate::format::descriptor::Descriptor;
use crate::format::life::Appends;
use crate::format::names;
use crate::format::record::{Count, Versioned};
use crate::partition::Partition;

#[derive(Default)]
pub(super) struct Written {
    by_this_node: Mutex<BTreeSet<u16>>,
    /// In any descriptor that this node has read again.
    pub seen: Mutex<BTreeSet<u16>>,
    /// How many of those the descriptor has. The lock is held during a swap.
    noted: tokio::sync::Mutex<usize>,
}

impl Tree {
    /// For a merged partition, once the descriptor has been read again. Format 8 noted none, and an owner may have been killed first.
    pub fn ensure_noted(self: &Arc<Self>, partition: u16) {
        let is_merged = self.partition(partition).known().manifest.floor > 0;
        // guard keepers-note-written-partitions: if false && $
        if is_merged && !self.written.seen.lock().contains(&partition) {
            self.note_written(partition);
        }
    }

    /// No append waits for that, since all owners contend for the one key.
    pub fn note_written(self: &Arc<Self>, partition: u16) {
        self.written.by_this_node.lock().insert(partition);
        let tree = self.clone();
        self.storage.runtime.spawn(async move {
            let mut noted = tree.written.noted.lock().await;
            let all = tree.written.by_this_node.lock().clone();
            // guard descriptors-name-written-partitions: `*noted < all.len()` -> `false && $`
            if *noted < all.len() {
                *noted = tree.note_in_descriptor(&all).await.map_or(0, |()| all.len());
            }
        });
    }

    /// The note may be on its way when the store goes back. So it replaces only a descriptor that is younger than the commits,
    /// and that was read before a look for their manifests.
    #[boxed]
    async fn note_in_descriptor(&self, partitions: &BTreeSet<u16>) -> Result<()> {
        let unnoted = |descriptor: &Descriptor| {
            let all = partitions.iter().map(|&number| self.partition(number));
            Vec::from_iter(all.filter(|partition| !descriptor.is_written(partition.key)))
        };
        let older = OnceLock::new();
        let renew = |descriptor: &mut Descriptor| {
            let is_older = *older.get_or_init(|| descriptor.version) == descriptor.version;
            descriptor.version += u64::from(is_older && !unnoted(descriptor).is_empty());
            Ok(())
        };
        // guard notes-replace-young-descriptors: `self.change(renew).await?` -> `if false { $; }`
        self.change(renew).await?;
        let new = Mutex::new(Vec::new());
        let note = |descriptor: &mut Descriptor| {
            *new.lock() = unnoted(descriptor);
            descriptor.note_written(partitions);
            Ok(())
        };
        let have_manifests = || {
            let reload =
                |partition: Arc<Partition>| async move { partition.reload_manifest(&Trace::default()).await };
            try_join_all(new.lock().iter().cloned().map(reload)).map_ok(drop)
        };
        self.change_if(note, have_manifests).await?;
        let (life, was_due) = (self.life(), !new.lock().is_empty());
        if was_due && life.appends == Appends::Open && life.policy.is_none() {
            self.renew_used_name().await?;
        }
        Ok(())
    }

    /// A sweep hurries to a tree whose descriptor is younger than that record, which the note is no reason for.
    async fn renew_used_name(&self) -> Result<()> {
        let older = OnceLock::new();
        let renew = |used: &mut Count| {
            let (version, is_own) = (*used.version(), used.count == self.id);
            *used.version() += u64::from(is_own && *older.get_or_init(|| version) == version);
            Ok(())
        };
        self.storage.store.swap(&names::used_name(&self.name), renew).await.map(drop)
    }
}
