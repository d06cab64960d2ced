//! Collects one log, and ends the epochs that its writer has left. The writer's node does that, and a compact node
//! once it is gone.
//!
//! A log loses its slots in order, up to the first that any of its epochs needs. A delete may be on its way when the store
//! goes back to a copy that needs the slot. So a pass deletes only one key of each place, and each pass reads the
//! manifests again. Fences stay, to stop a writer that has stalled.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, Result, Role};
use tokio::time::{Instant, sleep};

use super::{Compactor, SWEEP_PACE};
use crate::base::{Stage, Trace};
use crate::format::manifest::Manifest;
use crate::format::names::{LogId, PartitionKey};
use crate::format::slot::EpochKey;
use crate::jobs::note_manifest;
use crate::log::{KEYS, Writer};
use crate::lsm::{Partition, Storage};
use crate::store::PAGE_OBJECTS;

const READS_IN_FLIGHT: usize = 64;
/// Garbage waits for up to this share of its grace period longer.
const PASSES_IN_A_GRACE: u32 = 16;
/// Past every slot.
const ALL: u64 = u64::MAX;

struct Collector<'a> {
    compactor: &'a Compactor,
    storage: &'a Arc<Storage>,
    log: LogId,
    epochs: BTreeMap<EpochKey, Tracked>,
    /// Since when no epoch has needed the slots before each.
    unneeded: VecDeque<(Instant, u64)>,
    /// For each copy, the slots before this one are gone.
    deleted: [u64; KEYS],
    /// How many slots its writer had saved at the last pass.
    written: Option<u64>,
}

struct Tracked {
    partition: Arc<Partition>,
    /// Its first and last slots.
    slots: (u64, u64),
    is_open: bool,
    /// The first slot that it needed at the last look.
    needs: u64,
    has_watermark: bool,
}

impl Tracked {
    /// As of now. One that has gone back only needs more, or lacks the epoch, so its watermark is not read.
    async fn read_manifest(&self) -> Result<Arc<Manifest>> {
        let (partition, seen, trace) = (&self.partition, self.partition.known(), &Trace::default());
        match partition.storage.store.load(&partition.key.manifest(), trace).await? {
            Manifest { version: 0, .. } => partition.reload_manifest(trace).await?,
            manifest => partition.adopt_manifest(manifest, &seen, trace).await?,
        }
        Ok(partition.known().manifest.clone())
    }
}

impl Compactor {
    /// Whether this node is to collect the log.
    pub(super) fn collects(&self, log: LogId) -> bool {
        let roster = self.membership.roster();
        log.writer == self.membership.me.id
            || !roster.serves(log.writer)
                && self.membership.is_me(roster.member_for(Role::Compact, log.writer, 0, 1))
    }

    pub(super) async fn collect_log(&self, log: LogId) -> Result<()> {
        // A write may have landed after its slot was collected. Or the store has gone back, so it is judged afresh.
        while self.empty_log(log).await? && !self.storage.logs.keys.slots_of(log).await?.is_empty() {}
        Ok(())
    }

    /// False if that has become another node's task.
    async fn empty_log(&self, log: LogId) -> Result<bool> {
        let (storage, writer) = (&self.storage, self.storage.logs.writer(log));
        let (epochs, unneeded) = (BTreeMap::new(), VecDeque::new());
        let mut collector =
            Collector { compactor: self, storage, log, epochs, unneeded, deleted: [0; KEYS], written: None };
        let (interval, mut is_read) =
            (storage.settings.light_merge_interval.max(collector.grace() / PASSES_IN_A_GRACE), false);
        loop {
            sleep(interval).await;
            if !self.collects(log) || storage.runtime.unless_stopped().is_err() {
                return Ok(false);
            }
            let pass = async {
                if writer.is_none() && !is_read {
                    collector.read_log().await?;
                    collector.end_abandoned_epochs().await;
                    is_read = true;
                }
                collector.pass(writer.as_deref()).await
            };
            match pass.await {
                Ok(true) => {
                    storage.logs.forget(log);
                    sleep(interval).await;
                    return Ok(true);
                }
                Ok(false) => {}
                Err(error) => tracing::warn!(%log, %error, "the collection of a log will go on"),
            }
        }
    }
}

impl Collector<'_> {
    fn grace(&self) -> Duration {
        self.storage.grace(PartitionKey { tree: 0, number: 0 }.folder())
    }

    fn track(&mut self, key: EpochKey, (first, last): (u64, u64), is_open: bool) {
        let partition = || Partition::new(self.storage.clone(), key.partition);
        let tracked = self.epochs.entry(key).or_insert_with(|| Tracked {
            partition: partition(),
            slots: (first, last),
            is_open,
            needs: first,
            has_watermark: false,
        });
        (tracked.slots, tracked.is_open) = ((tracked.slots.0.min(first), tracked.slots.1.max(last)), is_open);
    }

    /// Fences another node's log, and learns its epochs from its slots.
    async fn read_log(&mut self) -> Result<()> {
        let (reader, trace) = (&self.storage.logs.reader(self.log), &Trace::default());
        let (mut read, mut was_fenced) = (BTreeSet::new(), false);
        loop {
            let slots = self.storage.logs.keys.slots_of(self.log).await?;
            let mut directories =
                reader.directories(slots.into_iter().filter(|&slot| read.insert(slot)).collect());
            while let Some(directory) = directories.try_next().await? {
                reader.note_counted(directory.saved);
                directory
                    .entries
                    .iter()
                    .for_each(|entry| self.track(entry.epoch, [directory.place.slot; 2].into(), false));
            }
            // The fence may have taken a place that a living writer had collected. Then the listing has shown later slots.
            if read.is_empty() || was_fenced && reader.find_end(trace).await?.is_fenced {
                return Ok(());
            }
            if !was_fenced {
                // guard fences-spare-ended-epochs: `self.end_by_manifests().await?` -> `$ * 0`
                reader.note_counted(self.end_by_manifests().await?);
            }
            reader.fence().await?;
            was_fenced = true;
        }
    }

    /// The log has come at least so far. If its last slots are lost, a fence in their place would keep them from being put back.
    async fn end_by_manifests(&self) -> Result<u64> {
        let end = async |(key, tracked): (&EpochKey, &Tracked)| match tracked.read_manifest().await {
            Err(error) if error.code == Code::Corrupt => Ok(0),
            manifest => Ok(manifest?
                .log
                .find(key.id)
                .map_or(0, |logged| logged.end.map_or(logged.anchor + 1, |end| end.slot))),
        };
        let ends = stream::iter(self.epochs.iter().map(end).collect_vec()).buffer_unordered(READS_IN_FLIGHT);
        ends.try_fold(0, async |last, end| Ok(end.max(last))).await
    }

    /// Ends those that a writer which is gone has left open, and nobody has taken over. Nothing waits for that, so it goes
    /// at the pace of a sweep.
    async fn end_abandoned_epochs(&self) {
        let is_open =
            |(key, tracked): &(&EpochKey, &Tracked)| tracked.partition.known().manifest.log.is_open(key.id);
        let open = self.epochs.iter().filter(is_open).collect_vec();
        for (turn, of_tree) in
            open.chunk_by(|a, b| a.0.partition.tree == b.0.partition.tree).enumerate().collect_vec()
        {
            sleep(SWEEP_PACE * u32::from(turn > 0)).await;
            let endings =
                of_tree.iter().map(|(key, tracked)| tracked.partition.end_epoch(key.id)).collect_vec();
            let _or_in_a_pass = join_all(endings).await;
        }
    }

    /// Says whether the whole log is gone.
    async fn pass(&mut self, writer: Option<&Writer>) -> Result<bool> {
        let (written, needed_by_looks) = writer.map(Writer::review).unwrap_or_default();
        written.into_iter().for_each(|(key, written)| self.track(key, written.slots, written.is_open));

        let grace = self.grace();
        let due = self
            .unneeded
            .iter()
            .take_while(|(since, _)| since.elapsed() >= grace)
            .last()
            .map_or(0, |&(_, end)| end);
        let deletes = due > self.deleted[0] || self.deleted[0] > self.deleted[KEYS - 1];
        // guard copies-are-deleted-apart: `self.deleted[0], self.deleted[1]` -> `due.max(self.deleted[0]), due.max(self.deleted[0])`
        let ends = [due, self.deleted[0], self.deleted[1]];
        // Before the manifests are read, so that a key which a rollback has brought back is judged by those of the copy.
        let mut listed = Vec::new();
        for (copy, end) in ends.into_iter().enumerate() {
            listed.push(self.list(copy, self.deleted[copy]..end).await?);
        }
        if deletes {
            self.note_manifests().await?;
        }
        // A log that rests makes no more garbage, so its open epochs can wait until they end.
        let rests = needed_by_looks.is_some()
            && std::mem::replace(&mut self.written, writer.map(Writer::saved)) == self.written;
        // The last compact node goes on merging while it is suspended.
        let has_mergers = self.compactor.membership.roster().member_for(Role::Compact, 0, 0, 1).is_some();
        let may_have_changed = |(key, tracked): (&EpochKey, &Tracked)| match tracked.needs {
            ALL => false,
            needs if tracked.is_open => !rests && needs < tracked.slots.1,
            _ => {
                has_mergers
                    || tracked
                        .partition
                        .known()
                        .manifest
                        .log
                        .find(key.id)
                        .is_none_or(|logged| logged.end.is_none())
            }
        };
        let looks = self.epochs.iter().filter(|&epoch| deletes || may_have_changed(epoch));
        let looks =
            looks.map(async |(&key, tracked)| (key, self.needs(key, tracked, writer).await)).collect_vec();
        let (found, mut failure) =
            (stream::iter(looks).buffered(READS_IN_FLIGHT).collect::<Vec<_>>().await, Ok(()));
        for (key, needs) in found {
            let tracked = self.epochs.get_mut(&key).expect("it was just looked at");
            // In doubt it needs all that it has.
            tracked.needs = *needs.as_ref().unwrap_or(&tracked.slots.0);
            failure = failure.and(needs.map(drop));
        }
        let unneeded =
            self.epochs.values().map(|tracked| tracked.needs).chain(needed_by_looks).min().unwrap_or(ALL);
        if self.unneeded.back().is_none_or(|&(_, end)| end < unneeded) {
            self.unneeded.push_back((Instant::now(), unneeded));
        }

        if deletes {
            // guard watermarks-before-slots: drop
            self.note_manifests().await?;
            self.storage.witness.confirm(Duration::ZERO, &Trace::default()).await?;
            for (copy, end) in ends.map(|end| end.min(unneeded)).into_iter().enumerate() {
                self.storage
                    .runtime
                    .in_stage(Stage::Collection, self.delete(copy, &listed[copy], end))
                    .await?;
                self.deleted[copy] = self.deleted[copy].max(end);
            }
            self.unneeded.retain(|&(_, end)| end >= self.deleted[0]);
            let is_gone = |_: &EpochKey, tracked: &mut Tracked| {
                tracked.needs == ALL && tracked.slots.1 < self.deleted[KEYS - 1]
            };
            for (key, _) in self.epochs.extract_if(.., is_gone) {
                writer.inspect(|writer| writer.forget(key));
            }
        }
        failure.map(|()| self.deleted == [ALL; KEYS])
    }

    async fn note_manifests(&mut self) -> Result<()> {
        let is_due = |tracked: &&mut Tracked| {
            let manifest = &tracked.partition.known().manifest;
            !tracked.has_watermark && manifest.floor > 0 && !manifest.closed
        };
        let note = async |tracked: &mut Tracked| {
            note_manifest(self.storage, tracked.partition.key).await.map(|()| tracked.has_watermark = true)
        };
        let notes = self.epochs.values_mut().filter(is_due).map(note).collect_vec();
        stream::iter(notes).buffer_unordered(READS_IN_FLIGHT).try_collect().await
    }

    /// The first slot that the epoch needs, as of now.
    async fn needs(&self, key: EpochKey, tracked: &Tracked, writer: Option<&Writer>) -> Result<u64> {
        let (partition, trace) = (&tracked.partition, &Trace::default());
        if tracked.read_manifest().await?.log.is_open(key.id) && !tracked.is_open {
            partition.end_epoch(key.id).await?;
        }
        let manifest = partition.known().manifest.clone();
        if manifest.closed {
            writer.inspect(|writer| writer.close(key));
            return Ok(ALL);
        } else if let Some(logged) = manifest.log.find(key.id) {
            // Its last piece may have landed after all else had ended.
            if logged.end.is_some() {
                match self.compactor.catalog.open(&manifest.log.tree, trace).await {
                    Ok(tree) if tree.id == key.partition.tree => {
                        self.compactor.outbox.nudge(&tree, Some(key.partition.number))
                    }
                    Err(error) if error.code != Code::UnknownTree => return Err(error),
                    _ => {}
                }
            }
            // guard anchors-stay: `logged.anchor` -> `$ + 1`
            return Ok(logged.anchor);
        } else if tracked.is_open && manifest.log.seal == key.id {
            return Ok(tracked.slots.0);
        } else if tracked.needs != ALL {
            // It is merged, or has never opened, unless the manifest has gone back.
            // guard collectors-look-for-receipts: drop
            partition.prove_even_if_closed(trace).await?;
            if manifest.log.seal == key.id {
                partition.break_seal(key.id).await?;
            }
            if partition.known().manifest.log.find(key.id).is_some() {
                return Ok(tracked.slots.0);
            }
        }
        Ok(ALL)
    }

    /// The places in which this key holds a slot.
    async fn list(&self, copy: usize, Range { start: mut from, end }: Range<u64>) -> Result<Vec<u64>> {
        let mut slots = Vec::new();
        while from < end {
            let page =
                self.storage.logs.keys.list(self.log, copy, from, PAGE_OBJECTS, &Trace::default()).await?;
            // guard fences-stay: `!listed.is_fence && ` -> ``
            let found = page.iter().filter(|listed| !listed.is_fence && listed.slot < end);
            slots.extend(found.map(|listed| listed.slot));
            from = page.get(PAGE_OBJECTS - 1).map_or(ALL, |last| last.slot + 1);
        }
        Ok(slots)
    }

    async fn delete(&self, copy: usize, slots: &[u64], end: u64) -> Result<()> {
        for page in slots[..slots.partition_point(|&slot| slot < end)].chunks(PAGE_OBJECTS) {
            let dead = page.iter().map(|&slot| self.log.at(slot).path(copy)).collect_vec();
            self.storage.store.delete(&dead).await?;
            self.storage.metrics.collected_objects.inc_by(dead.len() as u64);
        }
        Ok(())
    }
}
