//! Picks an end for each partition's log, such that every node before the ends has its parent there too.
//!
//! The logs cannot be read at one instant, so they are read three times. All that was acknowledged is in the
//! first reading, and every parent of the second is in the third. The snapshot is the second, less each slot that
//! needs one outside it. That never reaches into the first, since the logs as they stood at an instant between the
//! first two readings lacked no parent.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::{Itertools, izip};
use rootline_protocol::{NodeId, Result};

use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::catalog::{Tree, unknown_tree};
use crate::format::backup::BackupRecord;
use crate::format::block::Head;
use crate::format::descriptor::Descriptor;
use crate::format::file::SlotKind;
use crate::format::manifest::Manifest;
use crate::format::names::{self, FileKey, PartitionKey};
use crate::format::record::Record;
use crate::lsm::{Slot, Storage, View};

pub struct Snapshot {
    pub unix_ms: u64,
    pub nodes: u64,
    pub descriptor: Descriptor,
    pub partitions: Vec<Cut>,
}

/// One partition up to a slot.
pub struct Cut {
    pub key: PartitionKey,
    pub manifest: Arc<Manifest>,
    /// Of the slots from the floor on.
    pub nonces: Vec<u64>,
}

impl Cut {
    pub fn end(&self) -> u64 {
        self.manifest.floor + self.nonces.len() as u64
    }
}

impl Snapshot {
    /// `None` if the tree grew meanwhile.
    pub async fn take(tree: &Tree) -> Outcome<Option<Snapshot>> {
        let (storage, trace) = (&tree.storage, &Trace::default());
        let (unix_ms, banks) = (storage.runtime.unix_ms(), tree.bank_count());
        let whole = async |number| tree.partition(number).prove_for_absence(trace).await;
        let first = try_join_all((0..tree.partition_count()).map(whole).collect_vec()).await?;
        let (second, third) = (tree.prove_all(trace).await?, tree.prove_all(trace).await?);
        let descriptor: Descriptor = storage.store.load(&names::descriptor(&tree.name), trace).await?;
        if !tree.is_still_live().await? {
            return Err(unknown_tree(&tree.name).into());
        } else if tree.bank_count() != banks {
            return Ok(None);
        }

        let logs =
            izip!(&first, &second, &third).map(|(first, second, third)| log(tree, [first, second, third]));
        let logs = try_join_all(logs.collect_vec()).await?;
        let late = izip!(&first, &logs).map(|(first, log)| &log[first.tail.len()..]).collect_vec();
        let holders = Holders::of(&late);
        let needs = izip!(&first, &second, &late).map(|(first, second, late)| {
            let slots = &late[..(second.end() - first.end()) as usize];
            try_join_all(slots.iter().map(|slot| holders.needed_by(storage, first.key, slot)).collect_vec())
        });
        let kept = closed_prefixes(&try_join_all(needs.collect_vec()).await?);

        let mut snapshot = Snapshot { unix_ms, nodes: 0, descriptor, partitions: Vec::new() };
        for (first, log, kept) in izip!(&first, &logs, kept) {
            let (mut manifest, slots) = (Manifest::clone(&first.manifest), &log[..first.tail.len() + kept]);
            manifest.jobs.forget_garbage_before(u64::MAX);
            snapshot.nodes +=
                manifest.tally.nodes() + slots.iter().map(|slot| slot.header.tally.nodes()).sum::<u64>();
            let nonces = slots.iter().map(|slot| slot.nonce).collect();
            snapshot.partitions.push(Cut { key: first.key, manifest: manifest.into(), nonces });
        }
        Ok(Some(snapshot))
    }

    /// The committed one, and the version of its record, which is 0 if there is none.
    pub async fn load(backup: &Storage) -> Result<(u64, Option<Snapshot>)> {
        let record: BackupRecord = backup.store.load(&names::BACKUP_RECORD.into(), &Trace::default()).await?;
        if record.version == 0 {
            return Ok((0, None));
        }
        let snapshot =
            Snapshot::decode(&record).ok_or_else(|| Fault::Damaged(names::BACKUP_RECORD.into()))?;
        Ok((record.version, Some(snapshot)))
    }

    pub fn record(&self, version: u64) -> BackupRecord {
        let partitions =
            self.partitions.iter().map(|cut| (cut.manifest.encode(), cut.nonces.clone())).collect();
        BackupRecord {
            version,
            unix_ms: self.unix_ms,
            nodes: self.nodes,
            descriptor: self.descriptor.encode(),
            partitions,
        }
    }

    fn decode(record: &BackupRecord) -> Option<Snapshot> {
        let (descriptor, mut partitions) = (Descriptor::decode(&record.descriptor)?, Vec::new());
        for (number, (manifest, nonces)) in (0..).zip(&record.partitions) {
            let key = PartitionKey { tree: descriptor.current.id, number };
            partitions.push(Cut {
                key,
                manifest: Manifest::decode(manifest)?.into(),
                nonces: nonces.clone(),
            });
        }
        Some(Snapshot { unix_ms: record.unix_ms, nodes: record.nodes, descriptor, partitions })
    }
}

/// The slots from the first view's floor to the last one's end.
async fn log(tree: &Tree, views: [&Arc<View>; 3]) -> Outcome<Vec<Arc<Slot>>> {
    let partition = tree.partition(views[0].key.number);
    let slot = async |number: u64| {
        let in_view =
            |view: &&Arc<View>| view.tail.get(number.checked_sub(view.manifest.floor)? as usize).cloned();
        if let Some(slot) = views.iter().find_map(in_view) {
            return Ok(slot);
        }
        // It was merged between two readings. A fence may have refilled it since, but no commit can.
        let read = partition.clone().read_slot(number, Trace::default()).await?;
        let commit = read.filter(|slot| slot.header.kind == SlotKind::Commit);
        commit.map(Arc::new).ok_or_else(|| Fault::Missing(partition.key.slot(number).path().into()))
    };
    try_join_all((views[0].manifest.floor..views[2].end()).map(slot).collect_vec()).await
}

/// A partition, and a position among its slots after the first reading.
type LateSlot = (usize, usize);

/// By its first id, the end and the slot of each block that came after the first reading.
struct Holders(BTreeMap<NodeId, (NodeId, LateSlot)>);

impl Holders {
    fn of(late: &[&[Arc<Slot>]]) -> Holders {
        let mut blocks = BTreeMap::new();
        for (partition, slots) in late.iter().enumerate() {
            for (position, slot) in slots.iter().enumerate() {
                let entries = slot.index.blocks.iter().filter(|block| !block.is_seal());
                blocks
                    .extend(entries.map(|block| (block.first_id, (block.ids().end, (partition, position)))));
            }
        }
        Holders(blocks)
    }

    /// The late slots that hold parents of this one's nodes.
    async fn needed_by(&self, storage: &Storage, key: PartitionKey, slot: &Slot) -> Outcome<Vec<LateSlot>> {
        let file: FileKey = key.slot(slot.header.number);
        let heads =
            slot.index.blocks.iter().filter(|block| !block.is_seal()).map(|block| block.head).collect();
        let parents =
            storage.store.read_frames(file, heads, |frame| Head::decode(&frame)?.topology.parents()).await?;
        let holder = |parent: NodeId| {
            let (_, &(end, slot)) = self.0.range(..=parent).next_back()?;
            (parent < end).then_some(slot)
        };
        Ok(parents
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(holder)
            .dedup()
            .sorted_unstable()
            .dedup()
            .collect())
    }
}

/// The most slots of each partition that need none but one another.
fn closed_prefixes(needs: &[Vec<Vec<LateSlot>>]) -> Vec<usize> {
    let mut kept = needs.iter().map(Vec::len).collect_vec();
    loop {
        let is_met =
            |needs: &&Vec<LateSlot>| needs.iter().all(|&(partition, position)| position < kept[partition]);
        let fewer = izip!(needs, &kept).map(|(slots, &most)| slots[..most].iter().take_while(is_met).count());
        let fewer = fewer.collect_vec();
        if fewer == kept {
            return kept;
        }
        kept = fewer;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaving_a_slot_out_leaves_out_all_that_need_it_in_turn() {
        let needs = [
            vec![vec![], vec![(1, 0)], vec![(2, 1)], vec![]],
            vec![vec![(0, 0)], vec![(0, 3)]],
            vec![vec![(0, 1), (2, 0)]],
        ];
        assert_eq!(closed_prefixes(&needs), [2, 1, 1]);
    }
}
