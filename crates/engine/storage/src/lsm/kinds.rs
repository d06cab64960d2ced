//! Counts a partition's events by kind, exactly, however many kinds there are.
//!
//! A slot's header has its counts while they are few. Otherwise only its blocks' heads do. The manifest has
//! the counts of the runs while they are few, and a table takes them over whenever they are not.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::{Partition, Slot, Storage, View};
use crate::base::fault::Outcome;
use crate::base::{Trace, chunks};
use crate::format::block::Head;
use crate::format::tally::KindCounts;
use crate::lsm::table::ReadTable;

/// A slot has an index row for each kind, and about so many in a page.
const PAGE_ROWS: usize = 1024;
const WINDOW_BYTES: usize = 1 << 20;
const WINDOWS_IN_FLIGHT: usize = 8;
const ROWS_AT_ONCE: usize = 4096;

impl Partition {
    /// A view's slots and tables may be gone, like any of its files.
    pub async fn count_kinds(
        &self,
        view: &View,
        mut counts: KindCounts,
        trace: &Trace,
    ) -> Outcome<KindCounts> {
        let manifest = &view.manifest;
        counts.add_all(&manifest.tally.kinds);
        let (mut from, end) = (Arc::from(""), Arc::<str>::from(char::MAX.to_string().repeat(64)));
        loop {
            let rows =
                manifest.kinds.first(&self.files(), from..=end.clone(), None, ROWS_AT_ONCE, trace).await?;
            rows.iter().for_each(|row| counts.add(&row.kind, row.events));
            let Some(last) = rows.get(ROWS_AT_ONCE - 1).filter(|last| !counts.is_past(&last.kind)) else {
                break;
            };
            from = format!("{}\0", last.kind).into();
            tokio::task::yield_now().await;
        }
        count_in_slots(&self.storage, view, &view.tail, counts).await
    }
}

impl View {
    /// At least the number of kinds that its tallies lack.
    pub fn most_kinds(&self) -> u64 {
        let in_table: u64 = self.manifest.kinds.segments().map(|segment| segment.rows).sum();
        let slots = self.tail.iter().filter(|slot| slot.header.tally.kinds_truncated);
        let pages: usize = slots.map(|slot| slot.index.pages.len()).sum();
        in_table + (pages * PAGE_ROWS) as u64
    }

    /// Whether [`Self::tallies`] have every kind of the partition.
    pub fn tallies_have_all_kinds(&self) -> bool {
        self.manifest.kinds.segments().next().is_none() && self.tallies().all(|tally| !tally.kinds_truncated)
    }
}

/// Adds the events of these slots of `view`.
pub async fn count_in_slots(
    storage: &Storage,
    view: &View,
    slots: &[Arc<Slot>],
    mut counts: KindCounts,
) -> Outcome<KindCounts> {
    let mut reads = Vec::new();
    for slot @ Slot { header, index, .. } in slots.iter().map(Arc::as_ref) {
        if header.tally.kinds_truncated {
            let heads =
                index.blocks.iter().filter(|entry| !entry.is_seal()).map(|entry| entry.head).collect_vec();
            let windows = chunks::by_weight(&heads, WINDOW_BYTES, |head| head.len as usize).into_iter();
            let file = view.file_of(slot);
            reads.extend(windows.map(|heads| storage.store.read_frames(file, heads.to_vec(), decode)));
        } else {
            counts.add_all(&header.tally.kinds);
        }
    }
    let mut windows = stream::iter(reads).buffered(WINDOWS_IN_FLIGHT);
    while let Some(heads) = windows.try_next().await? {
        let bytes = heads.iter().map(|head| head.contents.byte_len()).sum();
        let count = move || {
            heads
                .iter()
                .flat_map(|head| head.contents.kinds())
                .for_each(|kind| counts.add(kind.name, kind.events));
            counts
        };
        counts = storage.runtime.compute(bytes, count).await;
    }
    Ok(counts)
}

fn decode(head: bytes::Bytes) -> Option<Head> {
    Head::decode(&head)
}
