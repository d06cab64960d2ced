//! The thread that owns the spool. It takes lines in one order, syncs them in groups, and answers waits.

mod nodes;
mod parked;
mod recent;
mod refusals;
mod waits;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use rangemap::RangeSet;
use rootline_protocol::{Error, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};

use self::parked::Parked;
pub use self::refusals::Refusal;
use self::refusals::Refusals;
use self::waits::{Connection, Progress};
use self::window::Window;
use crate::intake::Chunk;
use crate::line::{KeyHash, Node};
use crate::metrics::Metrics;
use crate::sender::{Demand, Found, Numbering, Unsendable};
use crate::spool::Spool;
use crate::spool::record::Entry;
use crate::{Args, note};

/// Lines are synced when someone waits for them, or when they are this old or this large.
const LINGER: Duration = Duration::from_millis(25);
const COMMIT_BYTES: usize = 2 << 20;
const PARKED_BYTES: usize = 256 << 20;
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
    /// It is answered once the lines are in their file.
    Refused(Vec<Unsendable>, oneshot::Sender<()>),
    Lost(Range<u64>),
    TreeClosed(String),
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
    /// Parents that the cluster has found.
    found: FxHashMap<KeyHash, NodeId>,
    parked: Parked,
    next_ticket: u64,
    parent_wait: Duration,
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
    /// The connections that are blocked. One that has closed keeps its place, which bounds what such can add.
    held: FxHashMap<u64, Option<OwnedSemaphorePermit>>,
    done: Progress,
    wanted_checks: u64,
    /// Without a socket, there is one input, and any refusal fails it.
    is_pipe: bool,

    next_commit: Option<Instant>,
    after_commit: Vec<oneshot::Sender<()>>,
    disk_error: Option<(io::Error, Instant)>,
    last_circle_search: Instant,
    last_note_of_fullness: Option<Instant>,
    /// What was saved when the look-up that is under way began.
    lookup: Option<u64>,
    input_outcome: Option<Result<()>>,
    stuck: Option<Error>,
    stop_at: Option<Instant>,

    demand: watch::Sender<Demand>,
    finder: UnboundedSender<Vec<String>>,
    metrics: Arc<Metrics>,
}

impl Keeper {
    pub fn open(
        args: &Args,
        numbering: &mut Numbering,
        demand: watch::Sender<Demand>,
        finder: UnboundedSender<Vec<String>>,
        metrics: Arc<Metrics>,
    ) -> Result<Keeper> {
        let mut window = Window::open(&args.spool, args.window)?;
        let (mut still_parked, mut next_ticket) = (BTreeMap::new(), 0);
        let spool = Spool::open(&args.spool, args.spool_size.as_u64(), args.accept_loss, |number, entry| {
            let ticket = match *entry {
                Entry::Parked { node, ticket } => {
                    still_parked.insert(ticket, (node.parent_key.map(String::from), node.payload.to_vec()));
                    Some(ticket)
                }
                Entry::Numbered { node, ticket, .. } => {
                    window.replay(number, node.identity());
                    ticket.inspect(|ticket| drop(still_parked.remove(ticket)))
                }
                Entry::Refused { ticket } => Some(ticket).inspect(|ticket| drop(still_parked.remove(ticket))),
            };
            next_ticket = next_ticket.max(ticket.map_or(0, |ticket| ticket + 1));
        })?;
        window.resume(spool.next_number);
        let mut parked = Parked::default();
        for (ticket, (parent_key, payload)) in still_parked {
            parked.add(
                ticket,
                Node { parent_key: parent_key.as_deref(), payload: &payload },
                None,
                spool.synced,
            );
        }
        let refusals = Refusals::open(&args.spool)?;
        metrics.untold.set(refusals.is_marked_untold.into());
        numbering.resume(spool.numbers())?;
        demand.send_replace(Demand { synced: spool.synced, checks: 1 });
        Ok(Keeper {
            done: Progress { saved: numbering.saved, ..Progress::default() },
            first_number: spool.synced,
            spool,
            spool_limit: args.spool_size.as_u64(),
            window,
            window_size: args.window.into(),
            gone: numbering.gone().clone(),
            found: FxHashMap::default(),
            parked,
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
            after_commit: Vec::new(),
            disk_error: None,
            last_circle_search: Instant::now(),
            last_note_of_fullness: None,
            lookup: None,
            input_outcome: None,
            stuck: None,
            stop_at: None,
            demand,
            finder,
            metrics,
        })
    }

    pub fn run(mut self, messages: Receiver<Message>) -> Result<()> {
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
            self.write(now);
            self.waiting.retain(|from| self.connections.get_mut(from).is_some_and(|it| it.answer(self.done)));
            self.report(now);
            let is_saved = self.backlog() == 0 && self.done.checks == self.wanted_checks;
            let has_spooled_all = self.input_outcome.is_some() && self.next_commit.is_none();
            if has_spooled_all && (is_saved || self.stuck.is_some())
                || self.stop_at.is_some_and(|end| end <= now)
            {
                return self.end();
            }
        }
    }

    fn connection(&mut self, number: u64) -> &mut Connection {
        self.connections.get_mut(&number).expect("its lines come before it closes")
    }

    fn backlog(&self) -> u64 {
        self.spool.next_number - self.done.saved + self.parked.len() as u64
    }

    fn is_full(&self) -> bool {
        self.disk_error.is_some() || self.spool.bytes() >= self.spool_limit
    }

    fn has_much_pending(&self) -> bool {
        self.spool.pending_bytes() + self.refusals.pending_bytes() >= COMMIT_BYTES
    }

    fn is_overburdened(&self) -> bool {
        self.parked.bytes > PARKED_BYTES
            || self.parked.spooled_bytes() > self.spool_limit / 2
            || self.refusals.file_bytes() > self.spool_limit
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
            Message::Refused(nodes, kept) => {
                self.refuse_numbered(nodes);
                self.after_commit.push(kept);
                self.next_commit = Some(Instant::now());
            }
            Message::Lost(numbers) => self.note_lost(numbers),
            Message::TreeClosed(cause) => self.closure = Some(cause),
            Message::Stuck(error) => self.give_up_waiting(error, false),
            Message::Found(parts) => {
                let saved = self.lookup.take().expect("it was asked for");
                parts.into_iter().for_each(|(keys, found)| self.take_found(keys, found, saved));
            }
            Message::Stop => self.stop_at = Some(Instant::now() + GRACE),
            from_intake => self.queue.push_back(from_intake),
        }
    }

    /// Ends the waits for `saved` that a final `error` holds up: all, or `only_parked`.
    fn give_up_waiting(&mut self, error: Error, only_parked: bool) {
        let cause = format!("the lines stay in the spool, since they cannot be saved now: {error}");
        self.connections.values_mut().for_each(|connection| connection.give_up_waiting(&cause, only_parked));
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
                self.held.entry(number).and_modify(|held| *held = place);
            }
            Message::InputEnded(outcome) => self.input_outcome = Some(outcome),
            _ => unreachable!("only the intake's messages are queued"),
        }
    }

    fn take_lines(&mut self, chunk: Chunk) {
        let (from, mut is_burden) = (chunk.connection, !chunk.refusals.is_empty());
        chunk.refusals.into_iter().for_each(|refusal| self.refuse_line(refusal, from));
        is_burden |= self.take_nodes(&chunk.nodes, from);
        if is_burden && self.is_overburdened() {
            self.connection(from).hold.send_replace(true);
            if self.held.insert(from, None).is_none() && self.held.len() == 1 {
                note(
                    "warning: a worker is blocked, since too many lines wait for parents or refused.jsonl is full",
                );
            }
        }
        if let Some((until, reply)) = chunk.wait {
            let connection = self.connections.get_mut(&from).expect("its lines come before it closes");
            connection.wait(until, reply, self.done.commits + 1, &mut self.wanted_checks);
            self.waiting.insert(from);
            self.next_commit = Some(Instant::now());
        }
    }

    fn seek_parents(&mut self, now: Instant) {
        // The first check shows that the cluster is the right one.
        if self.lookup.is_none() && self.done.checks > 0 {
            let keys = self.parked.due(now);
            if !keys.is_empty() {
                self.lookup = Some(self.done.saved);
                self.finder.send(keys).ok();
            }
        }
        if now - self.last_circle_search >= Duration::from_secs(5) {
            self.last_circle_search = now;
            for key in self.parked.in_circles() {
                self.refuse_below(key, "the node's ancestors form a circle");
            }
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
        let committed = if self.next_commit.is_some_and(|due| due <= now) { self.commit() } else { Ok(()) };
        let trimmed = self.trim(committed.is_err());
        self.disk_error = committed.and(trimmed).err().map(|error| (error, now));
        self.metrics.disk_errors.inc_by(self.disk_error.is_some().into());
    }

    fn commit(&mut self) -> io::Result<()> {
        // A refused node leaves the spool only once its line is kept.
        self.refusals.commit()?;
        for kept in self.after_commit.drain(..) {
            kept.send(()).ok();
        }
        self.window.reserve(self.spool.next_number)?;
        self.spool.commit()?;
        (self.done.commits, self.next_commit) = (self.done.commits + 1, None);
        let demand = Demand { synced: self.spool.synced, checks: self.wanted_checks };
        self.demand.send_if_modified(|old| std::mem::replace(old, demand) != demand);
        Ok(())
    }

    fn trim(&mut self, lacks_disk: bool) -> io::Result<()> {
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
            let parked = self.parked.spooled_bytes();
            for ticket in
                self.spool.tickets_that_keep(self.done.saved, parked + parked.min(self.spool_limit / 8))
            {
                let node = self.parked.get(ticket).expect("all is synced").node();
                self.spool.push(&Entry::Parked { node, ticket });
            }
        }
        begun
    }

    fn report(&mut self, now: Instant) {
        if !self.held.is_empty() && !self.is_overburdened() {
            for (number, _place) in self.held.drain() {
                self.connections.get(&number).map(|connection| connection.hold.send_replace(false));
            }
        }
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

    fn end(mut self) -> Result<()> {
        let is_spooled = self.commit().is_ok() && self.queue.is_empty();
        let (refused, untold) = (self.metrics.refused.get(), self.metrics.untold.get());
        let backlog = format!("{} nodes stay in the spool, for the agent's next start", self.backlog());
        if untold > 0 || self.is_pipe && refused > 0 {
            self.refusals.mark_told();
            let cause = self.first_cause.as_deref().unwrap_or("an earlier run did not report them");
            let rest = if self.backlog() > 0 { format!(". {backlog}") } else { String::new() };
            bail!(
                "some lines are not saved: {cause}. Refused lines are in {}{rest}",
                self.refusals.path.display()
            );
        }
        self.refusals.mark_told();
        let is_read =
            self.input_outcome.is_some() || self.accepted_connections == Some(self.read_connections);
        if !is_spooled || !is_read {
            bail!(
                "stopped while writers were blocked, so they must send their unconfirmed lines again. {backlog}"
            );
        }
        self.input_outcome.take().transpose()?;
        match self.stuck.take() {
            Some(error) => Err(anyhow!(error).context(backlog)),
            None if self.backlog() > 0 => Err(Error::unavailable(backlog).into()),
            None => Ok(()),
        }
    }
}
