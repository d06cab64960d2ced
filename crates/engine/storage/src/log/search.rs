//! Finds epochs in all slots of all logs, since one of several stores may have gone back with all else that showed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Logs;
use crate::format::names::{LogId, PartitionKey};
use crate::format::slot::{Directory, EpochKey};

/// What has been read so far. A slot's directory never changes, so the trees and rounds of one recovery share this.
#[derive(Clone, Default)]
pub struct LogSearch(Arc<Mutex<BTreeMap<LogId, Arc<futures::lock::Mutex<SearchedLog>>>>>);

#[derive(Default)]
struct SearchedLog {
    slots: BTreeSet<u64>,
    epochs: BTreeMap<EpochKey, FoundEpoch>,
}

#[derive(Clone, Copy, Default)]
struct FoundEpoch {
    /// The number of its opening.
    start: Option<u64>,
    slot_of_opening: Option<u64>,
    slot_of_first_piece: Option<u64>,
}

impl SearchedLog {
    fn note(&mut self, directory: &Directory) {
        let slot = directory.place.slot;
        self.slots.insert(slot);
        for entry in &directory.entries {
            let found = self.epochs.entry(entry.epoch).or_default();
            match entry.extent.len {
                0 => (found.start, found.slot_of_opening) = (Some(entry.number), Some(slot)),
                _ => found.slot_of_first_piece = Some(found.slot_of_first_piece.unwrap_or(slot).min(slot)),
            }
        }
    }
}

impl Logs {
    /// Before any search of its own.
    pub fn join_search(&self, search: &LogSearch) {
        self.search.get_or_init(|| search.clone());
    }

    /// For each of a tree's partitions that has a piece in any slot, where the epochs with such pieces start. The manifest had
    /// each of those before the call. A lone store goes back as a whole, and is not searched.
    #[boxed]
    pub async fn starts_of_written_epochs(&self, tree: u64) -> Result<BTreeMap<u16, BTreeSet<u64>>> {
        let mut starts = BTreeMap::<_, BTreeSet<_>>::new();
        if self.keys.witness.stores() == 1 {
            return Ok(starts);
        }
        let logs = self.keys.logs_with_slots(None).await?;
        let searches = logs.into_iter().map(|log| self.epochs_in(log, tree)).collect_vec();
        for (partition, found) in try_join_all(searches).await?.concat() {
            // A takeover that has failed leaves only an opening.
            if found.slot_of_first_piece.is_some() {
                starts.entry(partition).or_default().extend(found.start);
            }
        }
        Ok(starts)
    }

    /// Each with its partition's number.
    #[boxed]
    async fn epochs_in(&self, log: LogId, tree: u64) -> Result<Vec<(u16, FoundEpoch)>> {
        let listed = self.keys.slots_of(log).await?;
        let searched = self.search.get_or_init(LogSearch::default).0.lock().entry(log).or_default().clone();
        let mut searched = searched.lock().await;
        let mut unread = self.reader(log).directories(listed.difference(&searched.slots).copied().collect());
        while let Some(directory) = unread.try_next().await? {
            searched.note(&directory);
        }
        let own = searched.epochs.iter().filter(|(key, _)| key.partition.tree == tree);
        Ok(own.map(|(key, &found)| (key.partition.number, found)).collect())
    }

    /// A log's slots, but for those in which a search has found no opening or first piece of the partition.
    pub(crate) async fn slots_that_may_begin(&self, partition: PartitionKey, log: LogId) -> Result<Vec<u64>> {
        let mut listed = self.keys.slots_of(log).await?;
        let searched = self.search.get().and_then(|search| search.0.lock().get(&log).cloned());
        if let Some(searched) = searched {
            let searched = searched.lock().await;
            let mut beginnings = BTreeSet::new();
            for (_, found) in searched.epochs.iter().filter(|(key, _)| key.partition == partition) {
                beginnings.extend(found.slot_of_opening.into_iter().chain(found.slot_of_first_piece));
            }
            // Otherwise one has been collected, and any later piece may now be the first.
            if beginnings.is_subset(&listed) {
                listed.retain(|slot| beginnings.contains(slot) || !searched.slots.contains(slot));
            }
        }
        Ok(Vec::from_iter(listed))
    }
}
