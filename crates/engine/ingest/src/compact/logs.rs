//! Collects one log, and ends the epochs that its writer has left. The writer's node does that, and a compact node
//! once it is gone, or is suspended and does not say that it gets on with it.
//!
//! A log loses its slots in order, up to the first that any of its epochs needs. A delete may be on its way when the store
//! goes back to a copy that needs the slot. So a pass deletes only one key of each place, and each pass reads the
//! manifests again. Fences stay, to stop a writer that has stalled.
//!
//! It asks for the merge of an epoch that has ended only if the partition has no heir, who would merge it in its turn.
//!
//! A slot goes only if all its epochs are known: from its writer, or from a `survey` that has read it.

mod survey;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::{Instant, sleep};

use self::survey::Survey;
use super::Compactor;
use crate::base::limits::COMMAND_DEADLINE;
use crate::base::{Settings, Stage, Trace};
use crate::cluster::Request;
use crate::format::acks::section_of;
use crate::format::manifest::Manifest;
use crate::format::names::{LogId, PartitionKey};
use crate::format::roster::Member;
use crate::format::slot::EpochKey;
use crate::jobs::note_manifest;
use crate::log::{KEYS, Writer};
use crate::lsm::{Partition, Storage};
use crate::store::PAGE_OBJECTS;

const READS_IN_FLIGHT: usize = 64;
/// Garbage waits for up to this share of its grace period longer.
const PASSES_IN_A_GRACE: u32 = 16;
/// A pass reads each epoch's manifest. So while a log grows, its passes are this far apart for each of them.
const PAUSE_FOR_AN_EPOCH: Duration = Duration::from_millis(250);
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
    /// The same for the record of acknowledgements, and the checkpoints.
    deleted_acks: u64,
    /// How many slots its writer had saved at the last pass.
    written: Option<u64>,
    /// Of another node's log.
    survey: Option<Survey>,
}

enum Progress {
    GoesOn,
    IsDone,
    /// It has a slot that the survey has not met.
    HasGrown,
}

struct Tracked {
    partition: Arc<Partition>,
    /// Its first and last slots.
    slots: (u64, u64),
    is_open: bool,
    /// The first slot that it needed at the last look.
    needs: u64,
    /// By the first slot that it needed, the earliest version of the manifest that was seen to need no more, and when.
    versions: BTreeMap<u64, (u64, Instant)>,
    /// The partition's watermark is at least this.
    watermark: AtomicU64,
    damaged_since: Option<Instant>,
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

    /// After a look. The slots before `due` may go already.
    fn note_version(&mut self, due: u64) {
        let manifest = self.partition.known().manifest.clone();
        self.versions.retain(|needs, _| (due..=self.needs).contains(needs));
        if manifest.floor > 0 && self.needs > self.slots.0 {
            let seen = (manifest.version, Instant::now());
            self.versions.entry(self.needs).and_modify(|first| *first = seen.min(*first)).or_insert(seen);
        }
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

    /// Answers [`Request::CollectsLog`]. A node that does not know of its suspension would keep its epochs open.
    pub fn confirm_collection(&self, log: LogId) -> Result<()> {
        let gets_on = self.storage.logs.writer(log).is_some()
            && !self.membership.roster().serves(log.writer)
            && !self.stuck_logs.lock().contains(&log);
        gets_on.then_some(()).ok_or_else(|| Error::unavailable("the log is left to a compact node"))
    }

    /// Then it needs no fence, and nobody has to read it.
    async fn is_collected_by(&self, writer: Option<&Member>, log: LogId, patience: Duration) -> bool {
        let Some(writer) = writer else { return false };
        // guard suspended-owners-collect: `.is_ok()` -> `$ && false`
        self.membership.messenger.ask(writer, Request::CollectsLog(log), patience).await.is_ok()
    }

    pub(super) async fn collect_log(&self, log: LogId) -> Result<()> {
        // A write may have landed after its slot was collected. Or the store has gone back, so it is judged afresh.
        while let Some(kept) = self.empty_log(log).await?
            && !self.storage.logs.keys.slots_of(log).await?.is_subset(&kept)
        {}
        Ok(())
    }

    /// Returns the slots that stay since they cannot be read. `None` if the log has become another node's task.
    async fn empty_log(&self, log: LogId) -> Result<Option<BTreeSet<u64>>> {
        let (storage, writer) = (&self.storage, self.storage.logs.writer(log));
        let mut collector = Collector {
            compactor: self,
            storage,
            log,
            epochs: BTreeMap::new(),
            unneeded: VecDeque::new(),
            deleted: [0; KEYS],
            deleted_acks: 0,
            written: None,
            survey: None,
        };
        let interval = storage.settings.light_merge_interval.max(collector.grace() / PASSES_IN_A_GRACE);
        let is_of_another = log.writer != self.membership.me.id;
        let suspended = self.membership.recent_member(log.writer).filter(|_| is_of_another);
        let (mut passed, saved) = (Instant::now(), || writer.as_deref().map(Writer::saved));
        loop {
            let saved_before = saved();
            let asked = suspended.as_ref().filter(|_| collector.survey.is_none());
            let (is_in_hand, ()) = join(self.is_collected_by(asked, log, interval), sleep(interval)).await;
            if !self.collects(log) || storage.runtime.unless_stopped().is_err() {
                return Ok(None);
            }
            let pause =
                (PAUSE_FOR_AN_EPOCH * collector.epochs.len() as u32).min(storage.settings.longest_merge_wait);
            // guard passes-of-many-epochs: `passed.elapsed() < pause` -> `$ && false`
            if is_in_hand || saved() != saved_before && passed.elapsed() < pause {
                continue;
            }
            passed = Instant::now();
            let pass = async {
                if writer.is_none() && collector.survey.is_none() {
                    collector.survey = Some(collector.survey().await?);
                }
                collector.pass(writer.as_deref()).await
            };
            let progress = pass.await;
            match progress.is_err() && writer.is_some() {
                true => self.stuck_logs.lock().insert(log),
                false => self.stuck_logs.lock().remove(&log),
            };
            match progress {
                Ok(Progress::IsDone) => {
                    storage.logs.forget(log);
                    sleep(interval).await;
                    return Ok(Some(collector.survey.unwrap_or_default().damaged));
                }
                Ok(Progress::HasGrown) => return Ok(Some(BTreeSet::new())),
                Ok(Progress::GoesOn) => {}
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
            versions: BTreeMap::new(),
            watermark: 0.into(),
            damaged_since: None,
        });
        (tracked.slots, tracked.is_open) = ((tracked.slots.0.min(first), tracked.slots.1.max(last)), is_open);
    }

    async fn pass(&mut self, writer: Option<&Writer>) -> Result<Progress> {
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
        // guard only-read-slots-go: `&self.survey` -> `self.survey.as_ref().filter(|_| false)`
        if let Some(survey) = &self.survey {
            if !listed.iter().flatten().all(|&slot| survey.knows(slot)) {
                return Ok(Progress::HasGrown);
            }
            listed.iter_mut().for_each(|slots| slots.retain(|slot| survey.read.contains(slot)));
        }
        // In a log that rests, only the epochs that hold its collection up are looked at, and only if a compact node may merge them.
        let rests = needed_by_looks.is_some()
            && std::mem::replace(&mut self.written, writer.map(Writer::saved)) == self.written;
        let has_keepers = self.compactor.membership.roster().count(Role::Compact) > 0;
        let held_at = self.epochs.values().map(|tracked| tracked.needs).min().filter(|_| has_keepers);
        // The last compact node goes on merging while it is suspended.
        let has_mergers = self.compactor.membership.roster().member_for(Role::Compact, 0, 0, 1).is_some();
        let may_have_changed = |(key, tracked): (&EpochKey, &Tracked)| match tracked.needs {
            ALL => false,
            needs if tracked.is_open => (!rests || Some(needs) == held_at) && needs < tracked.slots.1,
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
        let look = async |key, tracked| {
            let needs = self.needs(key, tracked, writer).await?;
            // guard watermarks-before-slots: if false && $
            if deletes && self.note_manifest(tracked, due).await? {
                return self.needs(key, tracked, writer).await;
            }
            Ok(needs)
        };
        let looks = looks.map(async |(&key, tracked)| (key, look(key, tracked).await)).collect_vec();
        let (found, mut failure) =
            (stream::iter(looks).buffer_unordered(READS_IN_FLIGHT).collect::<Vec<_>>().await, Ok(()));
        for (key, needs) in found {
            let tracked = self.epochs.get_mut(&key).expect("it was just looked at");
            // In doubt it needs all that it has. Only its writer knows where that begins.
            tracked.needs = needs.clone().unwrap_or(writer.map_or(0, |_| tracked.slots.0));
            if needs.is_ok() {
                tracked.note_version(due);
            }
            let is_damaged = needs.as_ref().is_err_and(|error| error.code == Code::Corrupt);
            tracked.damaged_since = is_damaged.then(|| tracked.damaged_since.unwrap_or_else(Instant::now));
            failure = failure.and(needs.map(drop));
        }
        let unneeded =
            self.epochs.values().map(|tracked| tracked.needs).chain(needed_by_looks).min().unwrap_or(ALL);
        // The other epochs may have been merged too.
        self.written.take_if(|_| held_at.is_some_and(|held_at| held_at < unneeded));
        if self.unneeded.back().is_none_or(|&(_, end)| end < unneeded) {
            self.unneeded.push_back((Instant::now(), unneeded));
        }
        if let Some(writer) = writer {
            writer.note_needed_from(unneeded);
            self.leave_damage_behind(writer);
        }

        if deletes {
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
        let deleted = self.deleted[KEYS - 1];
        if section_of(deleted) > self.deleted_acks {
            self.storage.logs.checkpoints.delete_before(self.log.at(deleted)).await?;
            self.storage.logs.keys.delete_acks_before(self.log.at(deleted)).await?;
            self.deleted_acks = deleted;
        }
        failure.map(|()| if deleted == ALL { Progress::IsDone } else { Progress::GoesOn })
    }

    /// A damaged partition keeps all later slots of its log, so the sound ones move to a new log.
    fn leave_damage_behind(&self, writer: &Writer) {
        let Settings { idle_after, store_deadline, .. } = self.storage.settings;
        let patience = self.grace().max(idle_after / 2).max(store_deadline);
        let is_stuck =
            |tracked: &Tracked| tracked.damaged_since.is_some_and(|since| since.elapsed() > patience);
        // guard damage-is-left-behind: if $ && false
        if self.epochs.values().any(is_stuck) {
            writer.retire();
        }
    }

    /// Before the slots below `due` go. Says whether it has had to, so that the last look is old.
    async fn note_manifest(&self, tracked: &Tracked, due: u64) -> Result<bool> {
        let Tracked { partition, slots, versions, watermark, .. } = tracked;
        let manifest = partition.known().manifest.clone();
        let needed = versions.range(due..).next().filter(|_| slots.0 < due).map(|(_, seen)| seen);
        // Any that has outlasted the grace period spares a later pass its requests.
        let ripe = versions.values().filter(|(_, seen)| seen.elapsed() >= self.grace());
        let version =
            ripe.chain(needed).map(|&(version, _)| version.min(manifest.version)).max().unwrap_or(0);
        let is_due = slots.0 < due && version > watermark.load(Relaxed) && !manifest.closed;
        if is_due {
            note_manifest(self.storage, partition.key, version).await?;
            watermark.store(version, Relaxed);
        }
        Ok(is_due)
    }

    /// The first slot that the epoch needs, as of now.
    async fn needs(&self, key: EpochKey, tracked: &Tracked, writer: Option<&Writer>) -> Result<u64> {
        let (partition, trace) = (&tracked.partition, &Trace::default());
        let is_left_open = tracked.read_manifest().await?.log.is_open(key.id) && !tracked.is_open;
        // The heir's takeover will end it. To do so here would break that one's seal, and start a merge.
        // Where many have moved, the writers of some may come back although they had fallen silent.
        let is_amid_moves = self.epochs.len() > READS_IN_FLIGHT
            && self.compactor.membership.owners_changed().elapsed() < COMMAND_DEADLINE;
        // guard collectors-wait-for-moves: `!is_amid_moves` -> `($ || true)`
        // guard moved-epochs-await-their-heirs: `self.compactor.outbox.awaits_heir(key.partition)` -> `$ && false`
        if is_left_open && !is_amid_moves && !self.compactor.outbox.awaits_heir(key.partition) {
            partition.end_epoch(key.id).await?;
        }
        let manifest = partition.known().manifest.clone();
        if manifest.closed {
            writer.inspect(|writer| writer.close(key));
            return Ok(ALL);
        }
        self.leave_to_heir_or_keeper(key, tracked, &manifest, writer).await?;
        if let Some(logged) = manifest.log.find(key.id) {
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

    /// Sees to it that some node does the work which an epoch has left, if that has ended.
    async fn leave_to_heir_or_keeper(
        &self,
        key: EpochKey,
        tracked: &Tracked,
        manifest: &Manifest,
        writer: Option<&Writer>,
    ) -> Result<()> {
        let Compactor { catalog, outbox, .. } = self.compactor;
        let is_unmerged = manifest.log.find(key.id).is_some();
        let needs_its_keeper = match manifest.log.open() {
            Some(open) if open.epoch.id == key.id => false,
            Some(heir) => {
                if heir.log.writer != self.compactor.membership.me.id {
                    outbox.withdraw(key.partition);
                }
                // A store that has gone back may name an heir who knows nothing of it.
                is_unmerged && self.storage.runtime.age(heir.opened_ms) > 2 * self.storage.settings.idle_after
            }
            // A writer that is gone may have merged it all, and told nobody of the runs.
            None => is_unmerged || writer.is_none() && tracked.needs != ALL && manifest.floor > 0,
        };
        if needs_its_keeper && !manifest.log.tree.is_empty() {
            match catalog.open(&manifest.log.tree, &Trace::default()).await {
                Ok(tree) if tree.id == key.partition.tree => outbox.nudge(&tree, Some(key.partition.number)),
                Err(error) if error.code != Code::UnknownTree => return Err(error),
                _ => {}
            }
        }
        Ok(())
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
