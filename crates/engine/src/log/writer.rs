//! Writes this node's log: gathers the partitions' pieces into slots, and does what [`Commits`] decides.
//!
//! A partition takes a [`Seat`] in the slot that is being gathered, and fills it once that is cut. Any failure ends the
//! log for good, since a write that was given up may still land.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, OptionFuture, Shared, join_all, try_join, try_join_all, try_join3};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::commits::{Commits, IN_FLIGHT};
use super::keys::{KEYS, Keys};
use super::pace::{Pace, Waiting};
use crate::base::sync::Mutex;
use crate::base::{Settings, Trace};
use crate::format::file::Extent;
use crate::format::names::{LogId, PartitionKey};
use crate::format::slot::{Directory, Entry, EpochKey, Mark};

/// After this long without a slot, the store may have lost much else and no slot, so a look also reads the witness.
const SILENCE: Duration = Duration::from_millis(400);
/// A slot that holds this part of the node's memory waits for no more, since appends would soon be refused.
const MEMORY_IN_SLOTS: usize = 256;
/// Appends are refused while a full slot has waited this long: they would outlast their clients' patience.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
/// Behind a slot that takes this long, only half as many are sent. On a narrow link they would all run out of time together.
const SLOW_SLOT: Duration = Duration::from_secs(1);

pub struct Writer {
    pub id: LogId,
    keys: Keys,
    slot_bytes: usize,
    full_bytes: usize,
    state: Mutex<State>,
    woken: Notify,
}

struct State {
    commits: Commits,
    pace: Pace,
    /// The slots that are not cut yet.
    waiting: VecDeque<Group>,
    /// Those that are cut and not acknowledged.
    sent: VecDeque<Sent>,
    epochs: BTreeMap<EpochKey, Written>,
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
    began: Instant,
    last_joined: Option<Instant>,
    /// Appends wait for that, and then for a slot of their own.
    has_opening: bool,
    pieces: Vec<oneshot::Receiver<(Entry, Bytes)>>,
    /// Of the other logs that hold its nodes' parents.
    marks: BTreeMap<LogId, Mark>,
    cut: (oneshot::Sender<Cut>, Signal<Cut>),
    acknowledged: (oneshot::Sender<Acknowledged>, Signal<Acknowledged>),
}

struct Sent {
    at: Instant,
    acknowledged: oneshot::Sender<Acknowledged>,
    outcome: Option<Acknowledged>,
}

#[derive(Clone)]
struct Acknowledged {
    directory: Arc<Directory>,
    has_marks: bool,
}

/// Room for one piece in one slot.
pub struct Seat {
    pub slot: u64,
    epoch: EpochKey,
    position: usize,
    cut: Signal<Cut>,
    piece: oneshot::Sender<(Entry, Bytes)>,
    acknowledged: Signal<Acknowledged>,
}

/// How the log stood when a slot was cut.
#[derive(Clone, Copy)]
pub struct Cut {
    /// The first slot that was not saved.
    pub saved: u64,
    /// Since the slot before was cut.
    pub silence: Duration,
}

pub struct Committed {
    /// Of the piece in its slot.
    pub extent: Extent,
    /// Whether the store had all the marks that came with the slot. It may lack one only because that was collected.
    pub has_marks: bool,
}

enum Event {
    Written { outcome: Acknowledged, nonces: [u64; 2], took: Duration },
    Passed(u64),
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

    /// Success also proves that the epoch had not ended when the seat was taken.
    pub async fn fill(self, number: u64, piece: Bytes, index_end: u32, heads_end: u32) -> Result<Committed> {
        let entry = Entry { epoch: self.epoch, number, extent: Extent::default(), index_end, heads_end };
        let _or_the_log_has_ended = self.piece.send((entry, piece));
        let Acknowledged { directory, has_marks } =
            self.acknowledged.await.map_err(|_| has_changed_hands())?;
        Ok(Committed { extent: directory.entries[self.position].extent, has_marks })
    }
}

impl Writer {
    pub(super) fn start(id: LogId, keys: Keys, settings: &Settings) -> Arc<Self> {
        let state = State {
            commits: Commits::new(id),
            pace: Pace::new(settings.commit_interval),
            waiting: VecDeque::new(),
            sent: VecDeque::new(),
            epochs: BTreeMap::new(),
            has_ended: false,
        };
        let (slot_bytes, state, woken) = (settings.slot_bytes, Mutex::new(state), Notify::new());
        let full_bytes = (slot_bytes / 2).min(settings.memory_bytes as usize / MEMORY_IN_SLOTS);
        let writer = Arc::new(Writer { id, keys, slot_bytes, full_bytes, state, woken });
        writer.keys.store.runtime().spawn(writer.clone().run());
        writer
    }

    /// Takes a seat for an epoch's opening. `None` if the log has ended.
    pub(super) fn open(&self, epoch: EpochKey) -> Option<Seat> {
        let mut state = self.state.lock();
        if state.has_ended {
            return None;
        }
        let slot = self.gather(&mut state, 0, &[]);
        state.waiting.back_mut().expect("one is gathered").has_opening = true;
        self.woken.notify_one();
        Some(state.seat(epoch, slot))
    }

    /// Makes room for so many more `bytes` of an epoch, whose parents come with these `marks`. They belong to the piece of
    /// its last seat, unless this returns another.
    pub fn join(&self, epoch: EpochKey, bytes: usize, marks: &[Mark]) -> Result<Option<Seat>> {
        let mut state = self.state.lock();
        // guard released-epochs: `written.is_open && ` -> ``
        let written = state.epochs.get(&epoch).filter(|written| written.is_open && !state.has_ended);
        let last = written.ok_or_else(has_changed_hands)?.slots.1;
        let slot = self.gather(&mut state, bytes, marks);
        Ok((slot > last).then(|| state.seat(epoch, slot)))
    }

    pub fn is_open(&self, epoch: EpochKey) -> bool {
        let state = self.state.lock();
        !state.has_ended && state.epochs.get(&epoch).is_some_and(|written| written.is_open)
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

    pub fn is_congested(&self) -> bool {
        let is_overdue =
            |group: &Group| group.bytes >= self.full_bytes && group.began.elapsed() > LONGEST_QUEUE;
        self.state.lock().waiting.front().is_some_and(is_overdue)
    }

    /// For its collector: the epochs that it has not been told to forget, and the first slot that its looks still need.
    /// A log with no open epoch ends here, and then needs none.
    pub fn review(&self) -> (BTreeMap<EpochKey, Written>, Option<u64>) {
        let mut state = self.state.lock();
        let is_unused = state.epochs.values().all(|written| !written.is_open);
        if is_unused && state.commits.is_idle() && state.waiting.is_empty() {
            state.has_ended = true;
            self.woken.notify_one();
        }
        let mut epochs = state.epochs.clone();
        epochs.values_mut().for_each(|written| written.is_open &= !state.has_ended);
        (epochs, (!state.has_ended).then(|| state.commits.mark().first))
    }

    pub fn forget(&self, epoch: EpochKey) {
        self.state.lock().epochs.remove(&epoch);
    }

    /// Returns the slot that takes them.
    fn gather(&self, state: &mut State, bytes: usize, marks: &[Mark]) -> u64 {
        let is_first = state.waiting.back().is_none_or(|group| group.bytes >= self.slot_bytes);
        if is_first {
            state.waiting.push_back(Group {
                bytes: 0,
                began: Instant::now(),
                last_joined: None,
                has_opening: false,
                pieces: Vec::new(),
                marks: BTreeMap::new(),
                cut: signal(),
                acknowledged: signal(),
            });
        }
        let group = state.waiting.back_mut().expect("a group was just ensured");
        if is_first || (group.bytes..=group.bytes + bytes).contains(&self.full_bytes) {
            self.woken.notify_one();
        }
        group.bytes += bytes;
        group.last_joined = (!is_first).then(Instant::now);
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
                Some(event) = running.next() => self.state.lock().note(event?),
                () = self.woken.notified() => {}
                Some(()) = OptionFuture::from(due.map(sleep_until)) => {}
            }
        }
    }

    /// Starts all that is due, and says when the next slot will be.
    fn advance(
        self: &Arc<Self>,
        state: &mut State,
        start: impl Fn(BoxFuture<'static, Result<Event>>),
    ) -> Option<Instant> {
        while state.commits.next_acknowledgement().is_some() {
            let Sent { acknowledged, outcome, .. } = state.sent.pop_front().expect("it was sent");
            let _or_nobody_waits = acknowledged.send(outcome.expect("it is saved"));
        }
        let due = loop {
            let Some(group) = state.waiting.front().filter(|_| state.has_room()) else { break None };
            let is_urgent = group.has_opening || group.bytes >= self.full_bytes;
            let waiting = Waiting { is_urgent, last_joined: group.last_joined };
            let due = state.pace.due(waiting, state.commits.is_idle());
            if due > Instant::now() {
                break Some(due);
            }
            let Group { pieces, marks, cut, acknowledged, .. } = state.waiting.pop_front().expect("it waits");
            let (saved, slot, silence) =
                (state.commits.saved(), state.commits.cut(), state.pace.note_cut(waiting));
            state.sent.push_back(Sent { at: Instant::now(), acknowledged: acknowledged.0, outcome: None });
            let _or_nobody_waits = cut.0.send(Cut { saved, silence });
            start(self.clone().write(slot, saved, pieces, marks, silence > SILENCE).boxed());
        };
        while let Some((slot, mark)) = state.commits.next_look() {
            let writer = self.clone();
            start(async move { writer.look(&mark).await.map(|()| Event::Passed(slot)) }.boxed());
        }
        due
    }

    /// Stops the node if the store has lost any of this mark.
    #[boxed]
    async fn look(&self, mark: &Mark) -> Result<()> {
        let (keys, trace) = (&self.keys, &Trace::default());
        let check = || async {
            keys.store.runtime().unless_stopped()?;
            let Some(place) = keys.lacks(mark).await? else { return Ok(()) };
            let is_fenced = keys
                .list(self.id, KEYS - 1, place.slot, usize::MAX, trace)
                .await?
                .iter()
                .any(|key| key.is_fence);
            // A look before a repeated request may come after that has ended, and this node's collector has moved on.
            let state = self.state.lock();
            Err(match is_fenced || state.has_ended || place.slot < state.commits.mark().first {
                true => Error::unavailable("its slots have been collected"),
                false => keys.store.has_lost(&place.path(0)),
            })
        };
        keys.store.steadily(check).await
    }

    async fn write(
        self: Arc<Self>,
        slot: u64,
        saved: u64,
        pieces: Vec<oneshot::Receiver<(Entry, Bytes)>>,
        marks: BTreeMap<LogId, Mark>,
        follows_silence: bool,
    ) -> Result<Event> {
        let (keys, place) = (&self.keys, self.id.at(slot));
        // A failure may be a restore under way, and the slot would prove a loss in the copy.
        let look_again = || {
            let (writer, mark) = (self.clone(), self.mark());
            async move { try_join(writer.look(&mark), writer.keys.confirm_witness(place)).await.map(drop) }
        };
        let write = async {
            let pieces =
                try_join_all(pieces).await.map_err(|_| Error::unavailable("a piece was not made"))?;
            let (began, (directory, body)) = (Instant::now(), Directory::assemble(place, saved, pieces));
            let offer = async |copy| {
                let held = keys.store.offer(&place.path(copy), Some(&body), look_again).await?;
                held.nonce().ok_or_else(|| Error::unavailable("another node has fenced it"))
            };
            let nonces = try_join(offer(0), offer(1)).await?;
            keys.store.metrics().log_slots.inc();
            Result::<_>::Ok((directory, nonces.into(), began.elapsed()))
        };
        let beside = async {
            let witnessed = OptionFuture::from(follows_silence.then(|| keys.confirm_witness(place)));
            // guard witness-after-a-silence: `witnessed.map(Option::transpose)` -> `std::future::ready(Ok(witnessed))`
            witnessed.map(Option::transpose).await.map(drop)
        };
        let find_marks = join_all(marks.values().map(|mark| keys.lacks(mark))).map(Ok);
        let ((directory, nonces, took), (), lacking) = try_join3(write, beside, find_marks).await?;
        // guard look-at-parents: `*lacks == Ok(None)` -> `$ || true`
        let has_marks = lacking.iter().all(|lacks| *lacks == Ok(None));
        Ok(Event::Written {
            outcome: Acknowledged { directory: Arc::new(directory), has_marks },
            nonces,
            took,
        })
    }
}

impl State {
    fn has_room(&self) -> bool {
        let is_slow = self.sent.front().is_some_and(|oldest| oldest.at.elapsed() > SLOW_SLOT);
        self.commits.has_room() && !(is_slow && self.commits.next() >= self.commits.saved() + IN_FLIGHT / 2)
    }

    /// In the last group, which is this `slot`'s.
    fn seat(&mut self, epoch: EpochKey, slot: u64) -> Seat {
        let (group, (piece, filled)) =
            (self.waiting.back_mut().expect("one is gathered"), oneshot::channel());
        let (position, cut, acknowledged) =
            (group.pieces.len(), group.cut.1.clone(), group.acknowledged.1.clone());
        group.pieces.push(filled);
        let first = self.epochs.get(&epoch).map_or(slot, |written| written.slots.0);
        self.epochs
            .insert(epoch, Written { slots: (first, slot), is_open: true, last: acknowledged.clone() });
        Seat { slot, epoch, position, cut, piece, acknowledged }
    }

    fn note(&mut self, event: Event) {
        match event {
            Event::Passed(slot) => self.commits.note_passed(slot),
            Event::Written { outcome, nonces, took } => {
                let slot = outcome.directory.place.slot;
                self.commits.note_written(slot, nonces);
                self.pace.note_write(took);
                let position = self.sent.len() - (self.commits.next() - slot) as usize;
                self.sent[position].outcome = Some(outcome);
            }
        }
    }
}
