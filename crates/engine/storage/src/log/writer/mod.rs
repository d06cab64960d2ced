//! Writes this node's log: gathers the partitions' pieces into slots, and does what [`Commits`] decides.
//!
//! A partition takes a [`Seat`] in the slot that is being gathered, and fills it once that is cut. A fence ends the log for
//! good. So does a request that is given up, since it may still land. None is given up for the store's `stalls`.

mod recorder;
mod requests;
mod stalls;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rootline_protocol::{Error, Result};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep_until};

use self::recorder::Recorder;
use self::stalls::Stalls;
use super::checkpoints::Checkpoints;
use super::commits::Commits;
use super::keys::Keys;
use super::pace::{Load, Pace, Waiting};
use crate::base::sync::Mutex;
use crate::base::{Refresher, Settings};
use crate::format::checkpoint::Start;
use crate::format::file::Extent;
use crate::format::names::{LogId, PartitionKey};
use crate::format::slot::{Directory, Entry, EpochKey, Mark, Replica};

/// A slot with so many entries or bytes is worth its requests.
const BUSY_ENTRIES: usize = 48;
const BUSY_BYTES: usize = 1 << 20;
/// A busy log is **awaited** while its new nodes at once get children elsewhere, in one batch for so many of its own. Then
/// writers wait for each other, and the time of a commit bounds their rate. So it spends more requests on slots of this size.
const ENTRIES_PER_AWAITED: usize = 4;
/// About one in a slot. Writers that have fallen behind gather what is overdue, so their batches become few and large.
const LEAST_AWAITED_ENTRIES: usize = 4;
const AWAITED_BYTES: usize = BUSY_BYTES / 4;
/// With so many slots in flight, a new epoch gets none of its own. Each makes the looks at the later ones longer.
const MOST_HURRIED: usize = 4;
/// A slot that holds this part of the node's memory waits for no more, since appends would soon be refused.
const MEMORY_IN_SLOTS: usize = 256;
/// Appends are refused while a full slot has waited this long behind others: they would outlast their clients' patience.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
/// Other nodes' commits wait for a look that they have asked for, so after this long it runs beside the one before.
const CONFIRMATION_PATIENCE: Duration = Duration::from_millis(20);

pub struct Writer {
    pub id: LogId,
    keys: Keys,
    checkpoints: Arc<Checkpoints>,
    slot_bytes: usize,
    full_bytes: usize,
    stalls: Stalls,
    confirmations: Confirmations,
    state: Mutex<State>,
    woken: Notify,
}

/// The looks that other nodes have asked for.
#[derive(Default)]
struct Confirmations {
    looks: Refresher<()>,
    /// The numbers of the last that has begun, and of the last that has passed.
    begun: AtomicU64,
    passed: AtomicU64,
    has_passed: Notify,
}

struct State {
    commits: Commits,
    pace: Pace,
    /// The slots that are not cut yet.
    waiting: VecDeque<Group>,
    /// Those that are cut, until they wait only for their record.
    sent: VecDeque<Sent>,
    recorder: Recorder,
    /// Of the slots that were acknowledged since the last checkpoint.
    starts: Vec<Start>,
    epochs: BTreeMap<EpochKey, Written>,
    /// When a request last succeeded, or it last got work after a rest.
    moved: Instant,
    /// The batches that its slots have had, and those that have awaited its nodes. Each cut forgets an eighth of both.
    entries: usize,
    awaited: usize,
    /// It opens no more epochs.
    is_retired: bool,
    has_ended: bool,
}

/// What a log holds of one epoch.
#[derive(Clone)]
pub struct Written {
    /// Its first and last slots.
    pub slots: (u64, u64),
    /// Whether it may gain pieces.
    pub is_open: bool,
    last: Signal<Acknowledged>,
}

type Signal<T> = Shared<oneshot::Receiver<T>>;

struct Group {
    bytes: usize,
    entries: usize,
    began: Instant,
    waiting: Waiting,
    pieces: Vec<oneshot::Receiver<Filled>>,
    /// Of the other logs that hold its nodes' parents.
    marks: BTreeMap<LogId, Mark>,
    cut: (oneshot::Sender<Cut>, Signal<Cut>),
    written: (oneshot::Sender<()>, Signal<()>),
    acknowledged: (oneshot::Sender<Acknowledged>, Signal<Acknowledged>),
}

struct Sent {
    cut: Instant,
    stage_began: Instant,
    /// From its cut until it was saved.
    took: Duration,
    /// Once its record is written, if that is before its look has passed.
    recorded: Option<Instant>,
    /// When it began to be gathered, if it is full.
    full_since: Option<Instant>,
    written: Option<oneshot::Sender<()>>,
    acknowledged: oneshot::Sender<Acknowledged>,
    /// Once it is written twice.
    directory: Option<Directory>,
    /// For its checkpoint.
    starts: Vec<Start>,
}

/// With the time that it took to be saved, or to be recorded if that is longer.
type Acknowledged = (Arc<Directory>, Duration);

/// Succeeds if the store still has what a piece builds on outside this log. It is told whether the store has its slot's
/// [`Marks`]. Only a slot that has waited for long asks.
pub type Recheck = Box<dyn Fn(bool) -> BoxFuture<'static, Result<()>> + Send + Sync>;

type Filled = ((Entry, Bytes), Option<Recheck>);

/// Room for one piece in one slot.
pub struct Seat {
    pub slot: u64,
    epoch: EpochKey,
    position: usize,
    cut: Signal<Cut>,
    piece: oneshot::Sender<Filled>,
    written: Signal<()>,
    acknowledged: Signal<Acknowledged>,
}

/// How the log stood when a slot was cut.
#[derive(Clone)]
pub struct Cut {
    /// The first slot that was not saved.
    pub saved: u64,
    /// Since the slot before was cut.
    pub silence: Duration,
    pub marks: Arc<Marks>,
}

/// Of the other logs that hold the parents of a slot's nodes.
pub struct Marks {
    pub by_log: BTreeMap<LogId, Mark>,
    pub are_kept: BTreeMap<LogId, OnceCell<bool>>,
}

pub fn has_changed_hands() -> Error {
    Error::unavailable("the partition changed hands, or the object store does not answer")
}

fn signal<T: Clone>() -> (oneshot::Sender<T>, Signal<T>) {
    let (sender, receiver) = oneshot::channel();
    (sender, receiver.shared())
}

impl Seat {
    /// Waits until no more can join the slot.
    pub async fn until_cut(&self) -> Result<Cut> {
        self.cut.clone().await.map_err(|_| has_changed_hands())
    }

    /// Ends once the slot has both its copies.
    pub fn until_written(&self) -> impl Future<Output = Result<()>> + use<> {
        self.written.clone().map(|written| written.map_err(|_| has_changed_hands()))
    }

    /// Returns where the piece lies in its slot, and how long its slowest write took. Success also proves that the epoch had
    /// not ended when the seat was taken.
    pub async fn fill(
        self,
        number: u64,
        piece: Bytes,
        index_end: u32,
        heads_end: u32,
        recheck: Option<Recheck>,
    ) -> Result<(Extent, Duration)> {
        let entry = Entry { epoch: self.epoch, number, extent: Extent::default(), index_end, heads_end };
        let _or_the_log_has_ended = self.piece.send(((entry, piece), recheck));
        let (directory, took) = self.acknowledged.await.map_err(|_| has_changed_hands())?;
        Ok((directory.entries[self.position].extent, took))
    }
}

impl Writer {
    pub(super) fn start(
        id: LogId,
        keys: Keys,
        checkpoints: Arc<Checkpoints>,
        settings: &Settings,
    ) -> Arc<Self> {
        let state = State {
            commits: Commits::new(id),
            pace: Pace::new(settings.commit_interval),
            waiting: VecDeque::new(),
            sent: VecDeque::new(),
            epochs: BTreeMap::new(),
            recorder: Recorder::new(),
            starts: Vec::new(),
            moved: Instant::now(),
            entries: 0,
            awaited: 0,
            is_retired: false,
            has_ended: false,
        };
        let writer = Arc::new(Writer {
            id,
            stalls: Stalls::new(keys.store.clone(), settings.store_deadline),
            keys,
            checkpoints,
            slot_bytes: settings.slot_bytes,
            full_bytes: (settings.slot_bytes / 2).min(settings.memory_bytes as usize / MEMORY_IN_SLOTS),
            confirmations: Confirmations {
                looks: Refresher::with_patience(CONFIRMATION_PATIENCE),
                ..Confirmations::default()
            },
            state: Mutex::new(state),
            woken: Notify::new(),
        });
        writer.keys.store.runtime().spawn(writer.clone().run());
        writer
    }

    /// Takes a seat for an epoch's opening. `None` if the log has ended.
    pub(super) fn open(&self, epoch: EpochKey) -> Option<Seat> {
        let mut state = self.state.lock();
        if state.has_ended || state.is_retired {
            return None;
        }
        let slot = self.gather(&mut state, 0, &[], true);
        Some(state.seat(epoch, slot))
    }

    /// Makes room for so many more `bytes` of an epoch, whose parents come with these `marks`. They belong to the piece of
    /// its last seat, unless this returns another.
    pub fn join(&self, epoch: EpochKey, bytes: usize, marks: &[Mark]) -> Result<Option<Seat>> {
        let mut state = self.state.lock();
        // guard released-epochs: `written.is_open && ` -> ``
        let written = state.epochs.get(&epoch).filter(|written| written.is_open && !state.has_ended);
        let (opening, last) = written.ok_or_else(has_changed_hands)?.slots;
        let slot = self.gather(&mut state, bytes, marks, opening == last);
        Ok((slot > last).then(|| state.seat(epoch, slot)))
    }

    pub fn is_open(&self, epoch: EpochKey) -> bool {
        let state = self.state.lock();
        !state.has_ended && state.epochs.get(&epoch).is_some_and(|written| written.is_open)
    }

    /// A batch has had to wait for a parent that this log has only just acknowledged.
    pub fn note_awaited(&self) {
        self.state.lock().awaited += 1;
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().has_ended
    }

    pub fn close(&self, epoch: EpochKey) {
        self.state.lock().epochs.entry(epoch).and_modify(|written| written.is_open = false);
    }

    /// Closes a partition's epoch with this id, or all its epochs, and waits for their pieces. Returns a slot before
    /// which they all lie and all are saved. `None` if one may still land.
    pub async fn release(&self, partition: PartitionKey, id: Option<u64>) -> Option<u64> {
        let (last, saved) = {
            let State { epochs, commits, .. } = &mut *self.state.lock();
            let of_partition = EpochKey { partition, id: id.unwrap_or(0) }..=EpochKey {
                partition,
                id: id.unwrap_or(u64::MAX),
            };
            let released = epochs.range_mut(of_partition);
            let close = |(_, written): (_, &mut Written)| {
                written.is_open = false;
                written.clone()
            };
            (released.map(close).max_by_key(|written| written.slots.1), commits.saved())
        };
        let Some(Written { slots, last, .. }) = last else { return Some(saved) };
        // guard waiting-for-the-release: `last.await.ok()` -> `Some(last)`
        last.await.ok().map(|_| slots.1 + 1)
    }

    /// Stands for all that is acknowledged.
    pub fn mark(&self) -> Mark {
        self.state.lock().commits.mark()
    }

    /// The first slot that is not saved.
    pub fn saved(&self) -> u64 {
        self.state.lock().commits.saved()
    }

    /// The first slot that is not cut.
    pub fn next(&self) -> u64 {
        self.state.lock().commits.next()
    }

    pub fn is_congested(&self) -> bool {
        let state = self.state.lock();
        let sent = state.sent.iter().skip(1).find_map(|sent| sent.full_since);
        let waiting = state.waiting.front().filter(|group| group.bytes >= self.full_bytes);
        sent.or(waiting.map(|group| group.began)).is_some_and(|began| began.elapsed() > LONGEST_QUEUE)
    }

    /// Fails while the log waits for a store that has stalled.
    pub fn unless_stalled(&self) -> Result<()> {
        self.stalls.since(self.moved()).map_or(Ok(()), Err)
    }

    /// For a check that a piece waits for, and whose failure would end its epoch. After a stall it is made again, but only
    /// once the store works. So it adds nothing to a stall's load, and sees the store that has come back.
    pub async fn outlast_stalls<T, F>(&self, check: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let began = Instant::now();
        let attempt = || async {
            // guard checks-wait-for-the-store: if $ && false
            if began.elapsed() >= self.stalls.deadline {
                self.stalls.until_over().await;
            }
            check().await
        };
        self.stalls.outlast(attempt, || began).await
    }

    fn moved(&self) -> Instant {
        let state = self.state.lock();
        if state.is_idle() { Instant::now() } else { state.moved }
    }

    /// For its collector: the epochs that it has not been told to forget, and the first slot that its looks still need.
    /// A log with no open epoch ends here, and then needs none.
    pub fn review(&self) -> (BTreeMap<EpochKey, Written>, Option<u64>) {
        let mut state = self.state.lock();
        let is_unused = state.epochs.values().all(|written| !written.is_open);
        if is_unused && state.is_idle() {
            state.has_ended = true;
            self.woken.notify_one();
        }
        let mut epochs = state.epochs.clone();
        epochs.values_mut().for_each(|written| written.is_open &= !state.has_ended);
        (epochs, (!state.has_ended).then(|| state.commits.mark().first))
    }

    /// Closes every epoch, so that their partitions go on in another log.
    pub fn retire(&self) {
        let mut state = self.state.lock();
        state.is_retired = true;
        state.epochs.values_mut().for_each(|written| written.is_open = false);
    }

    /// Whether the log goes on, and has not forgotten this epoch.
    pub fn holds(&self, epoch: EpochKey) -> bool {
        let state = self.state.lock();
        !state.has_ended && state.epochs.contains_key(&epoch)
    }

    pub fn forget(&self, epoch: EpochKey) {
        self.state.lock().epochs.remove(&epoch);
    }

    /// Returns the slot that takes them. The first appends of a new epoch have waited long already.
    fn gather(&self, state: &mut State, bytes: usize, marks: &[Mark], is_new_epoch: bool) -> u64 {
        if state.is_idle() {
            state.moved = Instant::now();
        }
        let is_first = state.waiting.back().is_none_or(|group| group.bytes >= self.slot_bytes);
        if is_first {
            state.waiting.push_back(Group {
                bytes: 0,
                entries: 0,
                began: Instant::now(),
                waiting: Waiting { load: Load::Light, last_joined: None },
                pieces: Vec::new(),
                marks: BTreeMap::new(),
                cut: signal(),
                written: signal(),
                acknowledged: signal(),
            });
        }
        // guard takeovers-share-slots: `state.sent.len() < MOST_HURRIED` -> `($ || true)`
        let hurries = is_new_epoch && state.sent.len() < MOST_HURRIED;
        // guard awaited-logs-hurry: `state.is_awaited()` -> `$ && false`
        let is_awaited = state.is_awaited();
        state.entries += 1;
        let group = state.waiting.back_mut().expect("a group was just ensured");
        (group.bytes, group.entries) = (group.bytes + bytes, group.entries + 1);
        let load = match group.bytes {
            bytes if bytes >= self.full_bytes || hurries => Load::Urgent,
            bytes if bytes >= AWAITED_BYTES && is_awaited => Load::Awaited,
            bytes if bytes >= BUSY_BYTES || group.entries >= BUSY_ENTRIES || is_new_epoch => Load::Busy,
            _ => Load::Light,
        };
        if is_first || load > group.waiting.load {
            self.woken.notify_one();
        }
        group.waiting =
            Waiting { load: load.max(group.waiting.load), last_joined: (!is_first).then(Instant::now) };
        for mark in marks.iter().filter(|mark| mark.log != self.id) {
            if group.marks.get(&mark.log).is_none_or(|known| known.end() < mark.end()) {
                group.marks.insert(mark.log, mark.clone());
            }
        }
        state.commits.next() + state.waiting.len() as u64 - 1
    }

    async fn run(self: Arc<Self>) {
        let Err(error) = self.commit_until_ended().await else { return };
        tracing::warn!(log = %self.id, %error, "giving the log up");
        let mut state = self.state.lock();
        state.has_ended = true;
        state.waiting.clear();
        state.sent.clear();
        state.recorder.waiting.clear();
        state.starts = Vec::new();
    }

    async fn commit_until_ended(self: &Arc<Self>) -> Result<()> {
        let mut running = FuturesUnordered::new();
        loop {
            let due = {
                let mut state = self.state.lock();
                if state.has_ended {
                    return Ok(());
                }
                self.advance(&mut state, |task| running.push(task))
            };
            tokio::select! {
                biased;
                Some(outcome) = running.next() => outcome?,
                () = self.woken.notified() => {}
                Some(()) = OptionFuture::from(due.map(sleep_until)) => {}
            }
        }
    }

    /// Starts all that is due, and says when the next slot will be.
    fn advance(
        self: &Arc<Self>,
        state: &mut State,
        start: impl Fn(BoxFuture<'static, Result<()>>),
    ) -> Option<Instant> {
        while state.commits.next_acknowledgement().is_some() {
            let mut sent = state.sent.pop_front().expect("it was sent");
            self.end_stage(&mut sent, "look");
            state.recorder.waiting.push_back((sent.directory.take().expect("it is saved"), sent));
        }
        while let Some((directory, mut sent)) = state.recorder.next_acknowledgement() {
            self.keys.witness.note_use();
            let took = sent.took.max(sent.recorded.unwrap_or_else(Instant::now) - sent.cut - sent.took);
            self.end_stage(&mut sent, "record");
            self.keys.store.note_commit(sent.cut);
            state.starts.append(&mut sent.starts);
            self.checkpoints.note_acknowledged(directory.place, &mut state.starts);
            let _or_nobody_waits = sent.acknowledged.send((directory.into(), took));
        }
        let next_record = self.record_saved(&mut state.recorder, &start);
        let due = loop {
            let due = state.waiting.front().and_then(|group| state.pace.due(group.waiting.load));
            if due.is_none_or(|due| due > Instant::now()) {
                break due;
            }
            start(self.cut(state));
        };
        while let Some(read) = state.commits.next_read() {
            start(self.clone().read(read).boxed());
        }
        due.into_iter().chain(next_record).min()
    }

    /// Cuts the first waiting slot, and returns its write.
    fn cut(self: &Arc<Self>, state: &mut State) -> BoxFuture<'static, Result<()>> {
        let Group {
            bytes, began, waiting, pieces, marks, cut, written, acknowledged: (acknowledged, _), ..
        } = state.waiting.pop_front().expect("it waits");
        if bytes >= AWAITED_BYTES && state.is_awaited() {
            self.keys.store.hurry_commits();
        }
        (state.entries, state.awaited) = (state.entries * 7 / 8, state.awaited * 7 / 8);
        let (saved, reach, silence) =
            (state.commits.saved(), state.commits.mark().first, state.pace.note_cut(waiting));
        let directory =
            Directory { place: self.id.at(state.commits.cut()), saved, reach, entries: Vec::new() };
        let are_kept = marks.keys().map(|&log| (log, OnceCell::new())).collect();
        let marks = Arc::new(Marks { by_log: marks, are_kept });
        let _or_nobody_waits = cut.0.send(Cut { saved, silence, marks: marks.clone() });
        let full_since = (bytes >= self.full_bytes).then_some(began);
        let mut sent = Sent {
            cut: Instant::now(),
            stage_began: began,
            took: Duration::ZERO,
            recorded: None,
            full_since,
            written: Some(written.0),
            acknowledged,
            directory: None,
            starts: Vec::new(),
        };
        self.end_stage(&mut sent, "gather");
        self.keys.store.note_cut(sent.cut);
        state.sent.push_back(sent);
        self.clone().write(directory, pieces, marks, began, silence).boxed()
    }

    fn note_first_copy(&self, slot: u64, replica: Replica) {
        let state = &mut *self.state.lock();
        self.keys.store.note_first_copy(state.sent(slot).cut.elapsed());
        state.commits.note_written(slot, replica);
    }

    fn note_second_copy(&self, directory: Directory, replica: Replica, is_prompt: bool) {
        let (state, slot) = (&mut *self.state.lock(), directory.place.slot);
        self.end_stage(state.sent(slot), "write");
        state.sent(slot).directory = Some(directory);
        let _or_nobody_waits = state.sent(slot).written.take().map(|written| written.send(()));
        let saved = state.commits.saved();
        state.commits.note_written(slot, replica);
        // Slots take turns at the key that is read, so that both stores are looked at. But no look waits for a slow key.
        if is_prompt && u64::from(replica.key) == slot % 2 {
            state.commits.prefer_second_copy(slot);
        }
        for slot in saved..state.commits.saved() {
            let sent = &mut state.sent[(slot - state.commits.acked()) as usize];
            self.end_stage(sent, "order");
            sent.took = sent.cut.elapsed();
            state.recorder.note_saved(sent.directory.as_ref().expect("it is saved"), sent.took);
            state.pace.note_acknowledgement();
        }
    }

    fn end_stage(&self, sent: &mut Sent, stage: &'static str) {
        let took = std::mem::replace(&mut sent.stage_began, Instant::now()).elapsed();
        let stages = &self.keys.store.metrics().log_slot_microseconds;
        stages.get_or_create(&[("stage", stage)]).inc_by(took.as_micros() as u64);
    }
}

impl State {
    fn is_awaited(&self) -> bool {
        self.entries >= LEAST_AWAITED_ENTRIES && self.awaited * ENTRIES_PER_AWAITED >= self.entries
    }

    fn is_idle(&self) -> bool {
        self.sent.is_empty() && self.waiting.is_empty() && self.recorder.waiting.is_empty()
    }

    fn sent(&mut self, slot: u64) -> &mut Sent {
        &mut self.sent[(slot - self.commits.acked()) as usize]
    }

    /// In the last group, which is this `slot`'s.
    fn seat(&mut self, epoch: EpochKey, slot: u64) -> Seat {
        let (group, (piece, filled)) =
            (self.waiting.back_mut().expect("one is gathered"), oneshot::channel());
        let (position, cut, acknowledged) =
            (group.pieces.len(), group.cut.1.clone(), group.acknowledged.1.clone());
        group.pieces.push(filled);
        let written = group.written.1.clone();
        let first = self.epochs.get(&epoch).map_or(slot, |written| written.slots.0);
        self.epochs
            .insert(epoch, Written { slots: (first, slot), is_open: true, last: acknowledged.clone() });
        Seat { slot, epoch, position, cut, piece, written, acknowledged }
    }
}
