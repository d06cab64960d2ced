//! Group commit: everything that is waiting when a slot is due goes into it, one slot at a time.
//!
//! A store that was restored takes any slot, though no reader could reach it. So a commit also needs reads,
//! begun after its batches came, which show that the slots before are still there. On a busy log they run beside
//! the write. Last comes the record of the log's end, beside the next slot.
//!
//! The store may also have lost the descriptor that gave the partition its bank. A slot that came after that descriptor
//! would be lost with it, so until there is one, a commit reads the descriptor too.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared, join, join_all, ready, try_join};
use rootline_protocol::{Error, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::end::EndRecorder;
use super::footing::Footing;
use super::pace::Pace;
use super::put_back::{Kept, lacks_only_fence, lost_among, without_a_gap};
use crate::base::metrics::tree_label;
use crate::base::sync::Mutex;
use crate::base::{Reservation, Runtime, Trace};
use crate::format::epoch::Epoch;
use crate::format::file::{File, FileWriter, Item, SlotHeader, SlotKind};
use crate::format::rows::Row;
use crate::format::tally::Tally;
use crate::format::ties::Ties;
use crate::jobs::Nudger;
use crate::lsm::{MOST_STRAYS, ParentBlock, Partition, RecentSlots};
use crate::skiptree::PackedBlock;
use crate::store::Attempts;

/// A log is busy once it has gone without a silence for a while. Until then its owner looks before it writes: a
/// restore may have spared it and still have lost the parents of its next nodes.
const SILENCE: Duration = Duration::from_millis(400);
const BUSY_AFTER: Duration = Duration::from_secs(1);
/// A slot that holds this part of the node's memory waits for no more, since appends would soon be refused.
const MEMORY_IN_SLOTS: usize = 256;
/// Entries are made once there is this much work. One after another they take far less CPU than each by itself,
/// since they find the compressor in its caches.
const WORK_AT_ONCE: usize = 512 << 10;
/// Appends are refused while a full slot has waited this long: they would outlast their clients' patience.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
/// A slot is acknowledged no sooner after it was stamped. Members' clocks are closer than that, so an append that
/// follows it gets a later stamp in any partition. Only a local store writes faster.
const LEAST_COMMIT: Duration = Duration::from_millis(3);

/// What is committed whole or not at all.
#[derive(Default)]
pub struct Entry {
    pub items: Vec<Item>,
    pub rows: Vec<Row>,
    pub tally: Tally,
    pub ties: Ties,
    /// Both are kept until the commit, for the stream's next batches and against the budget.
    pub blocks: Arc<[PackedBlock]>,
    pub memory: Option<Reservation>,
}

/// The outcome of one slot. Success also proves that this node was the owner when it was written.
#[derive(Clone)]
pub struct Commit(Shared<oneshot::Receiver<()>>);

impl Commit {
    pub async fn wait(self) -> Result<()> {
        self.0.await.map_err(|_| {
            Error::unavailable("the partition changed hands, or the object store does not answer")
        })
    }

    pub fn is_done(&self) -> bool {
        self.0.clone().now_or_never().is_some_and(|result| result.is_ok())
    }
}

pub struct Log {
    partition: Arc<Partition>,
    epoch: Epoch,
    /// When its fence was written.
    fenced_ms: u64,
    pub nudger: Arc<Nudger>,
    pub recent: RecentSlots,
    state: Mutex<State>,
    /// Told when a group becomes worth a slot of its own.
    filled: Notify,
    /// Told of each slot that lands.
    landed: Notify,
}

struct State {
    last: u64,
    /// When the write of the last slot began.
    last_began: Instant,
    last_silence: Instant,
    /// The tree's count of banks at each of the last two slots.
    banks: [usize; 2],
    /// The witness's count when that last changed.
    witnessed_at_growth: u64,
    pace: Pace,
    footing: Footing,
    waiting: VecDeque<Group>,
    writing: bool,
    /// The commits that wait for the record of the log's end.
    unrecorded: Vec<Landed>,
    /// A task has it while any does.
    recorder: Option<EndRecorder>,
    /// The slots before this one are recorded.
    recorded: u64,
    kept: Kept,
    /// A task looks for some of those.
    is_confirming: bool,
    /// A write lost its slot or may still land, so this log may never write again.
    failed: bool,
}

struct Landed {
    number: u64,
    at: Instant,
    succeeded: oneshot::Sender<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    AfterSilence,
    SoonAfterSilence,
    Busy,
}

impl State {
    fn next_slot(&mut self) -> (u64, Turn) {
        let turn = if std::mem::replace(&mut self.last_began, Instant::now()).elapsed() > SILENCE {
            self.last_silence = self.last_began;
            Turn::AfterSilence
        } else if self.last_silence.elapsed() < BUSY_AFTER {
            Turn::SoonAfterSilence
        } else {
            Turn::Busy
        };
        self.last += 1;
        (self.last, turn)
    }
}

struct Group {
    entries: Entries,
    bytes: usize,
    began: Instant,
    /// When an entry last came that was not the first.
    last_joined: Option<Instant>,
    succeeded: oneshot::Sender<()>,
    commit: Commit,
}

#[derive(Default)]
struct Entries {
    begun: Vec<BoxFuture<'static, Vec<Entry>>>,
    /// Those that come after them, and the work of making these.
    unmade: Vec<Box<dyn FnOnce() -> Entry + Send>>,
    work: usize,
}

impl Entries {
    fn begin(&mut self, runtime: &Runtime) {
        let unmade = std::mem::take(&mut self.unmade);
        let make = move || unmade.into_iter().map(|make| make()).collect();
        self.begun.push(runtime.start_computing(std::mem::take(&mut self.work), make).boxed());
    }
}

impl Log {
    /// The tree had so many `banks` before the fence.
    pub async fn after_fence(
        partition: Arc<Partition>,
        epoch: Epoch,
        banks: usize,
        nudger: Arc<Nudger>,
    ) -> Result<Arc<Self>> {
        let fenced_ms = partition.known().slot(epoch.start).map(|fence| fence.header.written_ms);
        let fenced_ms = fenced_ms.unwrap_or_else(|| partition.storage.runtime.unix_ms());
        let recorder = EndRecorder::after_fence(partition.clone(), epoch).await?;
        let state = State {
            // guard fence: `epoch.start` -> `partition.known().end() - 1`
            last: epoch.start,
            last_began: Instant::now(),
            last_silence: Instant::now(),
            banks: [banks; 2],
            witnessed_at_growth: partition.storage.witness.voucher().count,
            pace: Pace::new(partition.storage.settings.commit_interval),
            footing: Footing::default(),
            waiting: VecDeque::new(),
            writing: false,
            unrecorded: Vec::new(),
            recorder: Some(recorder),
            recorded: 0,
            kept: Kept::default(),
            is_confirming: false,
            failed: false,
        };
        let recent = RecentSlots::after(partition.clone(), epoch.start);
        let (filled, landed) = (Notify::new(), Notify::new());
        Ok(Arc::new(Log {
            partition,
            epoch,
            fenced_ms,
            nudger,
            recent,
            state: Mutex::new(state),
            filled,
            landed,
        }))
    }

    pub fn has_failed(&self) -> bool {
        self.state.lock().failed
    }

    pub fn is_congested(&self) -> bool {
        let is_overdue = |group: &Group| self.is_full(group) && group.began.elapsed() > LONGEST_QUEUE;
        self.state.lock().waiting.front().is_some_and(is_overdue)
    }

    /// Queues an entry behind all earlier ones. If one of those fails, so does this.
    pub fn push(self: &Arc<Self>, entry: Entry) -> Commit {
        self.push_unmade(0, 0, Duration::ZERO, || entry)
    }

    /// The same for one of about `bytes` that takes `work` to make, as [`Runtime::compute`] counts it,
    /// and has `waited` so long for its parents.
    pub fn push_unmade(
        self: &Arc<Self>,
        bytes: usize,
        work: usize,
        waited: Duration,
        make: impl FnOnce() -> Entry + Send + 'static,
    ) -> Commit {
        let (storage, make) = (&self.partition.storage, Box::new(make));
        let mut state = self.state.lock();
        state.pace.note_entry(waited);
        let is_first = state.waiting.back().is_none_or(|group| group.bytes >= storage.settings.slot_bytes);
        if is_first {
            let (succeeded, outcome) = oneshot::channel();
            state.waiting.push_back(Group {
                entries: Entries::default(),
                bytes: 0,
                began: Instant::now(),
                last_joined: None,
                succeeded,
                commit: Commit(outcome.shared()),
            });
        }
        let group = state.waiting.back_mut().expect("a group was just ensured");
        group.bytes += bytes;
        group.last_joined = (!is_first).then(Instant::now);
        group.entries.unmade.push(make);
        group.entries.work += work;
        if group.entries.work >= WORK_AT_ONCE {
            group.entries.begin(&storage.runtime);
        }
        if self.is_full(group) {
            self.filled.notify_waiters();
        }
        let commit = group.commit.clone();
        if state.failed {
            state.waiting.clear();
        } else if !std::mem::replace(&mut state.writing, true) {
            storage.runtime.spawn(self.clone().write_waiting());
        }
        commit
    }

    /// Waits until all that is queued is durable, and proves that nobody else has taken the log over.
    pub async fn barrier(self: &Arc<Self>) -> Result<()> {
        self.push(Entry::default()).wait().await
    }

    /// Any copy of the store that has this log also has all that was committed by then.
    pub fn footing(&self) -> Option<Instant> {
        self.state.lock().footing.sent()
    }

    /// Waits until that holds for this `time`.
    pub async fn gain_footing(self: &Arc<Self>, time: Option<Instant>) -> Result<()> {
        let mut asked: Option<Commit> = None;
        loop {
            let landed = self.landed.notified();
            if self.footing() >= time {
                return Ok(());
            }
            let commit = asked.get_or_insert_with(|| self.push(Entry::default())).clone();
            tokio::select! {
                biased;
                committed = commit.wait() => asked = committed.map(|()| None)?,
                () = landed => {}
            }
        }
    }

    async fn write_waiting(self: Arc<Self>) {
        while let Some(group) = self.next_group().await {
            let (began, recorded) = (Instant::now(), self.state.lock().recorded);
            // guard identical-retry: add `let last = self.state.lock().last;`
            let number = match self.write(group.entries, group.bytes).await {
                Ok(number) => number,
                Err(error) => {
                    self.give_up(error);
                    continue;
                }
            };
            self.nudger.nudge();
            let mut state = self.state.lock();
            state.pace.note_slot(began);
            state.kept.note_look(began, recorded);
            state.unrecorded.push(Landed { number, at: Instant::now(), succeeded: group.succeeded });
            if let Some(recorder) = state.recorder.take() {
                self.partition.storage.runtime.spawn(self.clone().record_ends(recorder));
            }
        }
        self.confirm_if_idle();
    }

    async fn record_ends(self: Arc<Self>, mut recorder: EndRecorder) {
        loop {
            let (end, seen, commits) = {
                let mut state = self.state.lock();
                let Some(last) = state.unrecorded.last() else {
                    state.recorder = Some(recorder);
                    break;
                };
                (last.number + 1, last.at, std::mem::take(&mut state.unrecorded))
            };
            let (offered, attempts) = (Instant::now(), Attempts::default());
            let slots = commits[0].number..end;
            let raised = recorder.raise_to(slots.clone(), seen, &attempts).await;
            self.keep_until_answered(slots, attempts);
            match raised {
                Ok(()) => {
                    self.state.lock().recorded = end;
                    commits.into_iter().for_each(|commit| _ = commit.succeeded.send(()))
                }
                Err(error) => self.give_up(error),
            }
            // It may have landed in a tree that was dropped and emptied meanwhile.
            self.nudger.nudge();
            let interval = self.partition.storage.store.rewrite_interval();
            if !interval.is_zero() {
                sleep_until(offered + interval).await;
            }
        }
        self.confirm_if_idle();
    }

    /// For the slots of a record that was sent more than once. They leave half of the memory to the newest slots.
    fn keep_until_answered(self: &Arc<Self>, slots: Range<u64>, attempts: Attempts) {
        let (log, storage) = (self.clone(), &self.partition.storage);
        if attempts.are_settled() || storage.spares.free_bytes() < storage.spares.bytes() / 2 {
            return;
        }
        self.state.lock().kept.begin_doubt(&slots);
        let patience = storage.settings.store_deadline;
        storage.runtime.spawn(async move {
            let _or_given_up = timeout(patience, attempts.answered()).await;
            log.state.lock().kept.end_doubt(&slots, !attempts.are_settled());
            log.confirm_if_idle();
        });
    }

    /// Before the slot is sent, so that none follows that [`Log::put_back_if_lost`] does not know of.
    fn note_sent(&self, number: u64, ties: Ties, bytes: &Bytes) -> Result<()> {
        let storage = &self.partition.storage;
        let spare = storage.spares.try_reserve(bytes.len() as u64).map(|held| (bytes.clone(), held));
        let mut state = self.state.lock();
        storage.runtime.unless_stopped()?;
        state.kept.push(number, ties, spare);
        Ok(())
    }

    /// For a log that rests or has failed, whose slots no later commit looks for.
    fn confirm_if_idle(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.writing || state.recorder.is_none() || state.is_confirming {
            return;
        }
        let (log, began, sent) = (self.clone(), Instant::now(), state.kept.unconfirmed());
        let Some(&(last, _)) = sent.last() else { return };
        state.is_confirming = true;
        self.partition.storage.runtime.spawn(async move {
            let _or_left_to_the_operator = log.put_back_if_lost(sent).await;
            {
                let mut state = log.state.lock();
                state.kept.note_look(began, last + 1);
                state.is_confirming = false;
            }
            log.confirm_if_idle();
        });
    }

    async fn put_back_if_lost(&self, sent: Vec<(u64, Option<Bytes>)>) -> Result<()> {
        let (store, key) = (&self.partition.storage.store, self.partition.key);
        let mut lost = lost_among(&self.partition, self.epoch, sent).await?;
        let Some(&(first, _)) = lost.first() else { return Ok(()) };
        // This stops the node.
        store.has_lost(&key.slot(first).path());
        let Some(ties) = self.state.lock().kept.ties_after(first) else { return Ok(()) };
        // guard parents-of-later-slots: `ties.is_empty()` -> `true`
        if ties.is_empty() || self.nudger.tree.store_has_parents(&ties).await? {
            if first == self.epoch.start + 1 && lacks_only_fence(&self.partition, self.epoch).await? {
                // Only the fence showed that the store has the partition and its banks.
                self.nudger.tree.clone().confirm().await?;
                let fence = File::fence(self.epoch, SlotKind::Fence, self.fenced_ms);
                lost.insert(0, (self.epoch.start, fence.bytes));
            }
            for (number, bytes) in without_a_gap(&self.partition, self.epoch, lost).await? {
                // guard slot-of-an-overtaken-record: `store.upload(&key.slot(number).path(), bytes).await?`
                //   -> `drop(bytes)`
                store.upload(&key.slot(number).path(), bytes).await?;
            }
        }
        Ok(())
    }

    fn give_up(&self, error: Error) {
        tracing::warn!(partition = %self.partition.key.folder(), %error, "giving the partition up");
        // The slot may have landed all the same.
        self.nudger.nudge();
        let mut state = self.state.lock();
        // guard identical-retry: `state.failed = true;`
        //   -> `if error.message.contains("does not answer") { state.last = last; state.writing = false; }
        //   else { $ }`
        state.failed = true;
        state.waiting.clear();
    }

    fn is_full(&self, group: &Group) -> bool {
        let settings = &self.partition.storage.settings;
        group.bytes >= (settings.slot_bytes / 2).min(settings.memory_bytes as usize / MEMORY_IN_SLOTS)
    }

    async fn wait_until_due(&self) {
        let filled = self.filled.notified();
        let (earliest, due) = {
            let State { pace, waiting, .. } = &*self.state.lock();
            let Some(group) = waiting.front() else { return };
            (pace.earliest(), if self.is_full(group) { pace.earliest() } else { pace.due() })
        };
        if due > earliest.max(Instant::now()) && timeout_at(due, filled).await.is_err() {
            let State { pace, waiting, .. } = &mut *self.state.lock();
            pace.note_wait(waiting.front().and_then(|group| group.last_joined));
        }
        if earliest > Instant::now() {
            sleep_until(earliest).await;
        }
    }

    async fn next_group(&self) -> Option<Group> {
        self.wait_until_due().await;
        // guard race-in-log (races): `mut state = self.state.lock(); let group = state.waiting.pop_front();
        //   state`
        //   -> `group = self.state.lock().waiting.pop_front(); self.state.lock()`
        let mut state = self.state.lock();
        let group = state.waiting.pop_front();
        state.writing = group.is_some();
        group
    }

    /// Returns the slot's number.
    async fn write(&self, mut entries: Entries, bytes: usize) -> Result<u64> {
        let storage = &self.partition.storage;
        let (mut items, mut rows, mut tally, mut ties, mut held) =
            (Vec::new(), Vec::new(), Tally::default(), Vec::new(), Vec::new());
        entries.begin(&storage.runtime);
        for entry in join_all(entries.begun).await.into_iter().flatten() {
            items.extend(entry.items);
            rows.extend(entry.rows);
            tally.add(&entry.tally);
            ties.extend(entry.ties.iter());
            held.push((entry.blocks, entry.memory));
        }
        let (nodes, ties) = (tally.nodes(), Ties::from_iter(ties));
        self.nudger.membership().wake_up().await;
        let (number, turn) = self.state.lock().next_slot();
        let (written_ms, spreading) = storage.runtime.clock.stamp();
        let header = SlotHeader {
            number,
            kind: SlotKind::Commit,
            streams: 0,
            written_ms,
            tally,
            epoch: self.epoch,
            voucher: Some(storage.witness.voucher()),
            ties: ties.clone(),
        };
        let earliest = Instant::now() + LEAST_COMMIT + spreading;
        let (nonce, page_rows) = (storage.runtime.random(), storage.settings.page_rows);
        let assemble = move || {
            let mut writer = FileWriter::default();
            items.sort_unstable_by_key(Item::first_id);
            items.into_iter().for_each(|item| writer.push_item(item));
            rows.sort_unstable();
            rows.chunks(page_rows).for_each(|page| writer.push_page(page));
            writer.finish(Some(header), nonce)
        };
        // Mostly copying, which is far cheaper by the byte than the work that `compute` expects.
        let file = storage.runtime.compute(bytes / 16, assemble).await;
        let start = RecentSlots::start_of(&file);
        self.note_sent(number, ties, &file.bytes)?;
        self.commit(file, number, turn).await?;
        self.recent.push(start);
        let blocks = held.iter().flat_map(|(blocks, _)| blocks.iter());
        let blocks = blocks.map(|block| ParentBlock::in_slot(block.clone(), number));
        blocks.for_each(|block| storage.cache_parents(self.partition.key.tree, block));
        storage.metrics.appended_nodes.inc_by(nodes);
        storage.metrics.tree_appended_nodes.get_or_create(&tree_label(&self.nudger.tree.name)).inc_by(nodes);
        storage.metrics.log_slots.inc();
        if earliest > Instant::now() {
            sleep_until(earliest).await;
        }
        Ok(number)
    }

    /// Of several stores the descriptor's may go back alone, which only the witness shows, once it has risen twice.
    async fn confirm_new_banks(&self) -> Result<()> {
        let (tree, witness) = (&self.nudger.tree, &self.partition.storage.witness);
        let (banks, witnessed) = (tree.bank_count(), witness.voucher().count);
        let are_new = {
            let mut state = self.state.lock();
            let [older, last] = state.banks;
            state.banks = [last, banks];
            if last != banks {
                state.witnessed_at_growth = witnessed;
            }
            older != banks || witness.stores() > 1 && witnessed < state.witnessed_at_growth + 2
        };
        if are_new { tree.clone().confirm().await } else { Ok(()) }
    }

    async fn write_slot(&self, file: File) -> Result<bool> {
        let (sent, attempts) = (Instant::now(), Attempts::default());
        let won = self.partition.write_slot(file, &attempts, || ready(Ok(()))).await?;
        if won {
            self.state.lock().footing.add(sent, attempts);
            self.landed.notify_waiters();
        }
        Ok(won)
    }

    async fn commit(&self, file: File, number: u64, turn: Turn) -> Result<()> {
        let (partition, trace) = (&self.partition, Trace::default());
        let first = number.saturating_sub(MOST_STRAYS);
        let look = try_join(partition.confirm_log_through(first..number, &trace), self.confirm_new_banks());
        let began = Instant::now();
        let won = if turn == Turn::Busy {
            // guard slot-before-a-commit: `look)` -> `std::future::ready(Result::<()>::Ok(())))`
            let (won, looked) = join(self.write_slot(file), look).await;
            // guard slot-before-a-commit: `looked` -> `$.or(Ok(()))`
            looked.and(won)?
        } else {
            // guard witness-after-a-silence: `Duration::ZERO` -> `Duration::MAX`
            let trusted_for = if turn == Turn::AfterSilence { Duration::ZERO } else { Duration::MAX };
            try_join(look, partition.storage.witness.confirm(trusted_for, &trace)).await?;
            self.write_slot(file).await?
        };
        if !won {
            return Err(Error::unavailable("another node has taken it over"));
        } else if turn == Turn::AfterSilence || began.elapsed() > SILENCE {
            // There has been time for a takeover, and for the loss of its fence.
            partition.confirm_in_log(number, self.epoch).await?;
        }
        // The drop of a damaged partition may not have found where its log ends.
        // guard closed-manifests-stop-commits: if false
        if partition.known().manifest.closed {
            return Err(Error::unavailable("the tree was dropped"));
        }
        Ok(())
    }
}
