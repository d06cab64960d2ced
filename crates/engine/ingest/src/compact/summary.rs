//! What a manifest takes over from the slots that a merge turns into a run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::Result;
use tokio::time::timeout;

use crate::catalog::Tree;
use crate::format::epoch::Epoch;
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::Place;
use crate::format::tally::{KindCount, KindCounts, Tally, are_few};
use crate::format::ties::{Ties, extended_to};
use crate::lsm::kinds::count_in_slots;
use crate::lsm::table::{Segment, Writer};
use crate::lsm::{Slot, View};

/// No merge waits longer for other partitions. The next one tries again.
const TIES_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LogSummary {
    nodes: Tally,
    /// The slots' counts, in one form or the other.
    few_kinds: BTreeMap<String, u64>,
    many_kinds: Vec<Segment<Arc<str>>>,
    /// Whether those include the manifest's. Only a merge at the floor knows that no other changes these first.
    has_earlier_kinds: bool,
    streams: u32,
    epoch: Epoch,
    /// The manifest's with the slots'.
    ties: Ties,
    /// The manifest's when the merge began. Rebuilt ones and those of earlier merges may join them meanwhile.
    earlier_ties: Ties,
    untied: Vec<u64>,
    /// The slots in the partition's folder that are no fences.
    commits: Vec<u64>,
    /// The last merged piece of each epoch, by its id.
    anchors: BTreeMap<u64, Place>,
}

/// One kind is counted at a time for each of these bytes of the budget. It takes about a fifth of them.
const MEMORY_PER_KIND: u64 = 512;

impl LogSummary {
    /// About what the counts take, if no two blocks share a kind.
    pub fn memory_bytes(slots: &[Arc<Slot>]) -> u64 {
        let uncounted = slots.iter().filter(|slot| slot.header.tally.kinds_truncated);
        uncounted.flat_map(|slot| &slot.index.blocks).map(|entry| 4 * u64::from(entry.head.len)).sum()
    }

    pub async fn of(tree: &Tree, view: &View, slots: &[Arc<Slot>], writer: &Writer) -> Result<Self> {
        let (mut summary, storage) = (LogSummary::default(), &writer.files.storage);
        for Slot { header, index, file, .. } in slots.iter().map(Arc::as_ref) {
            summary.nodes.add_nodes(&header.tally);
            summary.streams = summary.streams.max(header.streams);
            summary.epoch = header.epoch;
            summary.untied.extend(index.lacks_ties.then_some(header.number));
            if let Some(place) = file.place() {
                summary.anchors.insert(header.epoch.id, place);
                continue;
            }
            // guard fences-are-no-garbage: `== SlotKind::Commit` -> `!= SlotKind::Close`
            summary.commits.extend((header.kind == SlotKind::Commit).then_some(header.number));
        }
        let of_slots = slots.iter().flat_map(|slot| slot.header.ties.iter());
        let ties = of_slots.chain(view.manifest.ties.iter()).collect();
        summary.ties = timeout(TIES_PATIENCE, tree.fewer_ties(&ties)).await.unwrap_or(ties);
        summary.earlier_ties.clone_from(&view.manifest.ties);
        let at_once = ((storage.settings.memory_bytes / MEMORY_PER_KIND) as usize)
            .max(rootline_protocol::limits::LISTED_KINDS);
        let earlier_kinds = &view.manifest.tally.kinds;
        // guard kinds-of-earlier-merges: `slots[0].header.number == view.manifest.floor` -> `true`
        summary.has_earlier_kinds = slots[0].header.number == view.manifest.floor;
        let (mut next, mut files) = (Some(KindCounts::first(at_once)), Vec::new());
        while let Some(mut counts) = next {
            if summary.has_earlier_kinds {
                counts.add_all(earlier_kinds);
            }
            let counts = count_in_slots(storage, view, slots, counts).await?;
            let fit_together = || {
                let both = earlier_kinds.iter().chain(&counts.events);
                are_few(&both.map(|(kind, &events)| (kind.clone(), events)).collect())
            };
            if files.is_empty() && are_few(&counts.events) && fit_together() {
                return Ok(LogSummary { few_kinds: counts.events, ..summary });
            }
            next = counts.rest();
            let rows =
                counts.events.into_iter().map(|(kind, events)| KindCount { kind: kind.into(), events });
            files.extend(writer.files_of(rows.collect(), true).await?);
        }
        summary.many_kinds = writer.long_run::<KindCount>(files).await?;
        Ok(summary)
    }

    pub fn publish(&self, manifest: &mut Manifest) {
        manifest.tally.add_nodes(&self.nodes);
        if self.has_earlier_kinds {
            manifest.tally.kinds.clear();
        }
        for (kind, events) in &self.few_kinds {
            *manifest.tally.kinds.entry(kind.clone()).or_default() += events;
        }
        manifest.kinds.add_run(self.many_kinds.clone());
        manifest.streams = manifest.streams.max(self.streams);
        manifest.epoch = self.epoch;
        let rebuilt = manifest.ties.iter().filter(|tie| !self.earlier_ties.as_slice().contains(tie));
        manifest.ties = self.ties.iter().chain(rebuilt).collect();
        manifest.untied = self.untied.iter().copied().fold(manifest.untied.clone(), extended_to);
        manifest.jobs.discard_slots(self.commits.iter().copied());
        self.anchors.iter().for_each(|(&epoch, &place)| manifest.log.move_anchor(epoch, place));
        manifest.log.forget_merged(manifest.floor);
    }
}
