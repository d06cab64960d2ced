//! The thread that owns the spool. It takes lines in one order, syncs them in groups, and answers waits.
//!
//! It lets a line go only on evidence that is younger than the line: an acknowledgement, or a *check*, in which the
//! sender makes sure that the tree still has all that it has acknowledged.

mod ending;
mod holds;
mod nodes;
mod parents;
mod parked;
mod recent;
mod refusals;
mod repeats;
mod waits;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use rangemap::RangeSet;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Error, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};

use self::holds::Hold;
use self::parents::Clock;
use self::parked::Parked;
pub use self::refusals::Refusal;
use self::refusals::Refusals;
use self::repeats::{Repeat, Repeats};
use self::waits::{Connection, Progress, Stretch};
use self::window::{Replay, Window};
use crate::intake::Chunk;
use crate::line::{KeptNode, KeyHash, Until};
use crate::metrics::Metrics;
use crate::sender::{Demand, Found, Lookup, Numbering, Unsendable};
use crate::spool::record::{Entry, Source};
use crate::spool::{self, Spool};
use crate::{Args, note};

/// Lines are synced when someone waits for them, or when they are this old or this large.
const LINGER: Duration = Duration::from_millis(25);
const COMMIT_BYTES: usize = 2 << 20;
const DISK_RETRY: Duration = Duration::from_millis(100);
/// After a signal, the agent goes on saving for this long.
const GRACE: Duration = Duration::from_secs(5);

pub enum Message {
    // From the intake, in each connection's order.
    Opened(u64, watch::Sender<bool>),
    Lines(Chunk),
    /// All lines of one have come. Its waits may last.
    Read,
    /// With its place among the connections.
    Closed(u64, Option<OwnedSemaphorePermit>),
    /// No connection is left waiting, and so many were accepted.
    AllAccepted(u64),
    InputEnded(Result<()>),
    // From the sender.
    /// The nodes below this number are saved or refused.
    Saved(u64),
    Checked(u64),
    /// It is answered once the lines are refused or taken anew, on disk.
    Unsendable(Vec<Unsendable>, oneshot::Sender<()>),
    /// The numbering on disk already has this. It is answered with the [twins](Window::index).
    Restored {
        lost: RangeSet<u64>,
        returned: RangeSet<u64>,
        twins: oneshot::Sender<RangeSet<u64>>,
    },
    /// The spool's tree has this incarnation now.
    Identified(Incarnation),
    /// Why the tree takes no more nodes, or `None` if it does again.
    Closure(Option<String>),
    /// Nothing can be saved until somebody acts.
    Stuck(Error),
    /// The parts of one look-up.
    Found(Vec<Found>),
    /// A signal has come.
    Stop,
}

pub struct Keeper {
    spool: Spool,
    spool_limit: u64,
    /// Earlier runs gave out the numbers below this.
    first_number: u64,
    window: Window,
    window_size: u64,
    /// The numbers of nodes that were refused or lost.
    gone: RangeSet<u64>,
    /// The nodes that the tree has lost, as far as the exit status answers for them.
    known_losses: RangeSet<u64>,
    /// Those of them whose lines were not sent again.
    missing: RangeSet<u64>,
    /// An unsaved node below this number may lie below a lost one, so its children wait for its fate.
    numbered_before_loss: u64,
    /// Once the sender has seen that the tree is the spool's.
    incarnation: Option<Incarnation>,
    /// Parents that the cluster has found in that incarnation.
    found: FxHashMap<KeyHash, NodeId>,
    parked: Parked,
    repeats: Repeats,
    next_ticket: u64,
    parent_wait: Duration,
    refuses_overdue: bool,
    clock: Clock,
    /// On that clock: when the last line or parent came.
    last_news: Duration,
    refusals: Refusals,
    first_cause: Option<String>,
    /// Why the tree takes no more nodes.
    closure: Option<String>,

    /// The intake's messages, while the spool has no room for the first.
    queue: VecDeque<Message>,
    connections: FxHashMap<u64, Connection>,
    accepted_connections: Option<u64>,
    read_connections: u64,
    waiting: FxHashSet<u64>,
    held: FxHashMap<u64, Hold>,
    done: Progress,
    wanted_checks: u64,
    /// Without a socket, there is one input, and any refusal fails it.
    is_pipe: bool,

    next_commit: Option<Instant>,
    /// The next commit answers a wait for `spooled`.
    is_confirming: bool,
    after_commit: Vec<oneshot::Sender<()>>,
    disk_error: Option<(io::Error, Instant)>,
    last_circle_search: Instant,
    last_note_of_fullness: Option<Instant>,
    last_note_of_a_hold: Option<Instant>,
    last_overdue_note: Option<Instant>,
    /// What was saved when the look-up that is under way began.
    lookup: Option<u64>,
    input_outcome: Option<Result<()>>,
    stuck: Option<Error>,
    stop_at: Option<Instant>,

    demand: watch::Sender<Demand>,
    finder: UnboundedSender<Lookup>,
    metrics: Arc<Metrics>,
}

impl Keeper {
    pub fn open(
        args: &Args,
        numbering: &mut Numbering,
        demand: watch::Sender<Demand>,
        finder: UnboundedSender<Lookup>,
        metrics: Arc<Metrics>,
    ) -> Result<Keeper> {
        let mut replay = Replay::open(&args.spool, args.window)?;
        let (mut unnumbered, mut withdrawn, mut next_ticket) = (BTreeMap::new(), Vec::new(), 0);
        let spool = Spool::open(&args.spool, args.spool_size.as_u64(), args.accept_loss, |next, entry| {
            if let Some((ticket, _)) = spool::parking(entry) {
                unnumbered.remove(&ticket);
                next_ticket = next_ticket.max(ticket + 1);
            }
            match *entry {
                Entry::Numbered { node, .. } => replay.add(next, node.identity()),
                Entry::Parked { node, ticket } => {
                    drop(unnumbered.insert(ticket, (KeptNode::from(node), None)))
                }
                Entry::Repeat { node, ticket, number } => {
                    drop(unnumbered.insert(ticket, (node.into(), Some(number))))
                }
                Entry::Withdrawn { number } => withdrawn.push(number),
                Entry::Struck { .. } => {}
            }
        })?;
        let whole_from = numbering.notes.whole_window_from.unwrap_or(spool.synced);
        let mut window = replay.finish(spool.synced, whole_from, args.accept_loss)?;
        let (mut parked, mut repeats) = (Parked::default(), Repeats::default());
        for (ticket, (node, repeated)) in unnumbered {
            match repeated {
                Some(number) => repeats.add(ticket, Repeat { node, number, check: 1, source: None }),
                None => parked.add(ticket, node.get(), None, spool.synced, Duration::ZERO),
            }
        }
        let refusals = Refusals::open(&args.spool)?;
        metrics.untold.set(refusals.is_marked_untold.into());
        numbering.resume(spool.numbers(), withdrawn, args.accept_loss)?;
        numbering.twins = window.index(spool.synced, numbering.gone());
        demand.send_replace(Demand { synced: spool.synced, checks: 1 });
        let mut keeper = Keeper {
            done: Progress { saved: numbering.saved, ..Progress::default() },
            first_number: spool.synced,
            spool,
            spool_limit: args.spool_size.as_u64(),
            window,
            window_size: args.window.into(),
            gone: numbering.gone().clone(),
            known_losses: numbering.notes.unreported_losses.clone(),
            missing: numbering.notes.unreported_losses.clone(),
            numbered_before_loss: 0,
            incarnation: None,
            found: FxHashMap::default(),
            parked,
            repeats,
            refuses_overdue: args.refuse_overdue,
            clock: Clock::new(),
            last_news: Duration::ZERO,
            next_ticket,
            parent_wait: args.parent_wait,
            refusals,
            first_cause: None,
            closure: None,
            queue: VecDeque::new(),
            connections: FxHashMap::default(),
            accepted_connections: None,
            read_connections: 0,
            waiting: FxHashSet::default(),
            held: FxHashMap::default(),
            wanted_checks: 1,
            is_pipe: args.socket.is_none(),
            next_commit: None,
            is_confirming: false,
            after_commit: Vec::new(),
            disk_error: None,
            last_circle_search: Instant::now(),
            last_note_of_fullness: None,
            last_note_of_a_hold: None,
            last_overdue_note: None,
            lookup: None,
            input_outcome: None,
            stuck: None,
            stop_at: None,
            demand,
            finder,
            metrics,
        };
        keeper.note_resent_lines();
        keeper.retake_repeats();
        Ok(keeper)
    }

    /// Also returns the losses that its outcome answers for.
    pub fn run(mut self, messages: Receiver<Message>) -> (Result<()>, RangeSet<u64>) {
        loop {
            let is_busy = self.next_commit.is_some() || self.parked.len() > 0 || self.disk_error.is_some();
            let pause = match is_busy {
                _ if !self.queue.is_empty() && !self.is_full() => Duration::ZERO,
                true => Duration::from_millis(5),
                false => Duration::from_millis(250),
            };
            for message in messages.recv_timeout(pause).into_iter().chain(messages.try_iter()) {
                self.receive(message);
            }
            while !self.has_much_pending()
                && (!self.is_full() || !matches!(self.queue.front(), Some(Message::Lines(_))))
                && let Some(message) = self.queue.pop_front()
            {
                self.take(message);
            }
            let now = Instant::now();
            self.seek_parents(now);
            self.strike_proven_repeats();
            self.write(now);
            let demand = Demand { synced: self.spool.synced, checks: self.wanted_checks };
            self.demand.send_if_modified(|old| std::mem::replace(old, demand) != demand);
            self.end_holds();
            self.report(now);
            let answer = |it: &mut Connection| it.answer(self.done, &self.missing, &self.metrics);
            self.waiting.retain(|from| self.connections.get_mut(from).is_some_and(answer));
            if self.is_over(now) {
                return (self.end(), self.known_losses);
            }
        }
    }

    /// Returns the number of a check that has not begun yet.
    fn want_check(&mut self) -> u64 {
        self.wanted_checks += 1;
        self.wanted_checks
    }

    fn commit_now(&mut self) {
        self.next_commit = Some(Instant::now());
    }

    fn backlog(&self) -> u64 {
        self.spool.next_number - self.done.saved + (self.parked.len() + self.repeats.by_ticket.len()) as u64
    }

    fn is_full(&self) -> bool {
        self.disk_error.is_some() || self.spool.bytes() >= self.spool_limit + self.excess_bytes()
    }

    fn has_much_pending(&self) -> bool {
        self.spool.pending_bytes() + self.refusals.pending_bytes() >= COMMIT_BYTES
    }

    fn receive(&mut self, message: Message) {
        match message {
            Message::Saved(number) => {
                (self.done.saved, self.stuck) = (number, None);
                let oldest = self.spool.next_number.saturating_sub(self.window_size);
                if oldest > 0 {
                    self.gone.remove(0..oldest);
                }
            }
            Message::Checked(checks) => self.done.checks = checks,
            Message::Unsendable(nodes, kept) => {
                self.take_back(nodes);
                self.after_commit.push(kept);
                self.commit_now();
            }
            Message::Restored { lost, returned, twins } => {
                drop(twins.send(self.note_restore(lost, returned)))
            }
            Message::Identified(incarnation) => {
                if self.incarnation.replace(incarnation) != Some(incarnation) {
                    self.found.clear();
                }
            }
            Message::Closure(cause) => self.closure = cause,
            Message::Stuck(error) => self.give_up_waiting(error, false),
            Message::Found(parts) => self.take_lookup(parts),
            Message::Stop => {
                self.stop_at = Some(Instant::now() + GRACE);
                self.want_check();
            }
            from_intake => self.queue.push_back(from_intake),
        }
    }

    /// Ends the waits for `saved` that a final `error` holds up: all, or `only_parked`.
    fn give_up_waiting(&mut self, error: Error, only_parked: bool) {
        let cause = format!("the lines stay in the spool, since they cannot be saved now: {error}");
        let is_parked = |&ticket: &u64| self.parked.get(ticket).is_some();
        let cause_of = |stretch: &Stretch| {
            (!only_parked || stretch.tickets.iter().any(is_parked)).then(|| cause.clone())
        };
        self.connections
            .values_mut()
            .for_each(|connection| connection.give_up_waiting(Duration::MAX, cause_of));
        if !only_parked || self.done.saved == self.spool.next_number {
            self.stuck = self.input_outcome.is_some().then_some(error);
        }
    }

    fn take(&mut self, message: Message) {
        match message {
            Message::Opened(number, hold) => drop(self.connections.insert(number, Connection::new(hold))),
            Message::Lines(chunk) => self.take_lines(chunk),
            Message::Read => self.read_connections += 1,
            Message::AllAccepted(count) => self.accepted_connections = Some(count),
            Message::Closed(number, place) => {
                self.connections.remove(&number);
                self.held.entry(number).and_modify(|hold| hold.place = place);
            }
            Message::InputEnded(outcome) => {
                self.input_outcome = Some(outcome);
                self.want_check();
            }
            _ => unreachable!("only the intake's messages are queued"),
        }
    }

    fn take_lines(&mut self, chunk: Chunk) {
        let from = chunk.connection;
        let source = Source { connection: from, stretch: self.connections[&from].sent_waits };
        let (first_ticket, refused) = (self.next_ticket, self.metrics.refused.get());
        chunk.refusals.into_iter().for_each(|refusal| self.refuse_line(refusal, [source]));
        self.take_nodes(&chunk.nodes, source);
        self.hold_if_burdensome(from, first_ticket..self.next_ticket, self.metrics.refused.get() > refused);
        self.last_news = self.clock.now;
        if let Some((until, reply)) = chunk.wait {
            let checks = if until == Until::Saved { self.want_check() } else { 0 };
            let next = Progress { commits: self.done.commits + 1, checks, saved: 0 };
            let connection = self.connections.get_mut(&from).expect("its lines come before it closes");
            connection.wait(until, reply, next, self.clock.now);
            self.waiting.insert(from);
            self.is_confirming |= until == Until::Spooled;
            self.commit_now();
        }
    }

    fn write(&mut self, now: Instant) {
        if self.has_much_pending() || self.is_full() && self.spool.pending_bytes() > 0 {
            self.next_commit = Some(now);
        } else if self.spool.pending_bytes() + self.refusals.pending_bytes() > 0 {
            self.next_commit.get_or_insert(now + LINGER);
        }
        if self.disk_error.as_ref().is_some_and(|(_, at)| now < *at + DISK_RETRY) {
            return;
        }
        let committed = if self.next_commit.is_some_and(|due| due <= now) {
            self.commit()
        } else {
            self.refusals.follow_move()
        };
        let trimmed = self.trim(committed.is_err());
        self.disk_error = committed.and(trimmed).err().map(|error| (error, now));
        self.metrics.disk_errors.inc_by(self.disk_error.is_some().into());
    }

    fn commit(&mut self) -> io::Result<()> {
        // A refused node leaves the spool only once its line is kept.
        self.refusals.commit()?;
        if !self.spool.is_withdrawing() {
            // This lets the sender go on emptying a full disk.
            self.after_commit.drain(..).for_each(|kept| kept.send(()).unwrap_or_default());
        }
        self.window.reserve(self.spool.next_number)?;
        self.spool.commit()?;
        self.after_commit.drain(..).for_each(|kept| kept.send(()).unwrap_or_default());
        if self.is_confirming {
            self.spool.confirm()?;
        }
        (self.done.commits, self.next_commit, self.is_confirming) = (self.done.commits + 1, None, false);
        Ok(())
    }

    fn trim(&mut self, lacks_disk: bool) -> io::Result<()> {
        if lacks_disk {
            self.spool.free_needless();
        }
        let is_cramped = lacks_disk || self.spool.bytes() >= self.spool_limit;
        let begun = if is_cramped && self.done.saved == self.spool.synced {
            self.spool.begin_segment()
        } else {
            Ok(())
        };
        let synced = self.spool.synced;
        self.spool.trim(self.done.saved, || self.window.store(synced))?;
        if self.spool.pending_bytes() == 0 {
            // Copying the parked nodes must free enough to be worth it.
            let parked = self.burden().spooled_bytes();
            for ticket in
                self.spool.tickets_that_keep(self.done.saved, parked + parked.min(self.spool_limit / 8))
            {
                self.spool.push(&match self.repeats.by_ticket.get(&ticket) {
                    Some(repeat) => Entry::Repeat { node: repeat.node.get(), ticket, number: repeat.number },
                    None => Entry::Parked {
                        node: self.parked.get(ticket).expect("all is synced").node.get(),
                        ticket,
                    },
                });
            }
        }
        begun
    }

    fn report(&mut self, now: Instant) {
        if self.metrics.untold.get() == 0 {
            self.refusals.mark_told();
        }
        let Keeper { metrics, spool, .. } = &*self;
        metrics.backlog.set(self.backlog() as i64);
        metrics.parked.set(self.parked.len() as i64);
        metrics.spool_bytes.set(spool.bytes() as i64);
        metrics.connections.set(self.connections.len() as i64);
        metrics.held_connections.set(self.held.len() as i64);
        metrics.spool_full.set(self.is_full().into());
        if self.is_full() && self.last_note_of_fullness.is_none_or(|at| now - at > Duration::from_secs(10)) {
            self.last_note_of_fullness = Some(now);
            note(format_args!("warning: {}; writers are blocked until there is room", self.why_full()));
        }
    }

    fn why_full(&self) -> String {
        match &self.disk_error {
            Some((error, _)) => format!("the spool's disk is full or failing: {error}"),
            None => format!("the spool is full, with {} bytes", self.spool.bytes()),
        }
    }
}
