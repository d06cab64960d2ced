//! Runs a job's **tasks** on the compact nodes. A fast node takes more of them, and no task waits long for a slow one.
//!
//! A task reads the store, writes files, and keeps nothing. Only the job has a claim, so however many nodes work on
//! it, the root is swapped twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result, Role};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Membership, Reply, Request};
use crate::format::roster::{Member, MemberId};
use crate::lsm::Storage;

pub struct Crew {
    storage: Arc<Storage>,
    membership: Arc<Membership>,
    seats_on_a_node: usize,
    nodes: Mutex<BTreeMap<MemberId, Node>>,
    queue: tokio::sync::Mutex<()>,
    freed: Notify,
}

#[derive(Default)]
struct Node {
    tasks: usize,
    failed: Option<Instant>,
}

/// Tasks of about one size. One that takes far longer than all that have ended gets a hedge.
#[derive(Default)]
pub struct Round {
    longest: Mutex<Option<Duration>>,
}

struct Seat<'a> {
    crew: &'a Crew,
    member: Member,
    since: Instant,
}

impl Crew {
    pub fn new(storage: Arc<Storage>, membership: Arc<Membership>, seats_on_a_node: usize) -> Self {
        let (nodes, queue, freed) = Default::default();
        Crew { storage, membership, seats_on_a_node, nodes, queue, freed }
    }

    pub fn nodes(&self) -> usize {
        self.membership.roster().count(Role::Compact).max(1)
    }

    /// How many tasks it runs at once.
    pub fn seats(&self) -> usize {
        self.seats_on_a_node * self.nodes()
    }

    pub fn is_me(&self, member: &Member) -> bool {
        *member == self.membership.me
    }

    /// Makes an `attempt` at one task on the least busy node, and more if that fails or is late. It fails only if an
    /// attempt on this node does.
    pub async fn run<T, F>(&self, round: &Round, attempt: impl Fn(Member) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (settings, mut attempts) = (&self.storage.settings, FuturesUnordered::new());
        let mut unhedged = None;
        loop {
            let is_late = |&(_, since): &(MemberId, Instant)| {
                let longest = *round.longest.lock();
                longest.is_some_and(|longest| since.elapsed() > 2 * longest + settings.window_interval / 2)
            };
            let seat = match unhedged.filter(is_late) {
                _ if attempts.is_empty() => Some(self.wait_for_seat().await),
                Some((slow, _)) => self.queue.try_lock().ok().and_then(|_| self.free_seat(Some(slow))),
                None => None,
            };
            if let Some(seat) = seat {
                unhedged = attempts.is_empty().then_some((seat.member.id, seat.since));
                let attempt = attempt(seat.member.clone());
                attempts.push(async move { (attempt.await, seat) });
            }
            match timeout(settings.housekeeping_interval, attempts.select_next_some()).await {
                Ok((Ok(output), seat)) => {
                    let mut longest = round.longest.lock();
                    *longest = (*longest).max(Some(seat.since.elapsed()));
                    return Ok(output);
                }
                Ok((Err(error), seat)) if self.is_me(&seat.member) => return Err(error),
                Ok((Err(error), seat)) => {
                    tracing::info!(node = seat.member.url, %error, "another node takes a task");
                    self.nodes.lock().entry(seat.member.id).or_default().failed = Some(Instant::now());
                }
                Err(_) => {}
            }
        }
    }

    /// A call that may take long, and that ends when the member no longer serves.
    pub async fn ask(&self, member: &Member, request: Request) -> Result<Reply> {
        let settings = &self.storage.settings;
        let leaving = async {
            while self.membership.roster().serves(member.id) {
                sleep(settings.housekeeping_interval / 2).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.membership.messenger.ask(member, request, settings.query_deadline) => reply,
            () = leaving => Err(Error::unavailable(format!("{} no longer serves", member.url))),
        }
    }

    async fn wait_for_seat(&self) -> Seat<'_> {
        let _turn = self.queue.lock().await;
        loop {
            match self.free_seat(None) {
                Some(seat) => return seat,
                None => self.freed.notified().await,
            }
        }
    }

    /// Of equally busy nodes this one is first, and the others follow in a ring. One that has just failed gets no task.
    fn free_seat(&self, not_on: Option<MemberId>) -> Option<Seat<'_>> {
        let (roster, me, mut nodes) = (self.membership.roster(), &self.membership.me, self.nodes.lock());
        let compact = roster.serving().iter().filter(|member| member.role == Role::Compact).chain([me]);
        let free = compact.filter(|member| Some(member.id) != not_on).filter_map(|member| {
            let Node { tasks, failed } = *nodes.entry(member.id).or_default();
            let is_well = failed.is_none_or(|at| at.elapsed() > self.storage.settings.store_deadline);
            (is_well && tasks < self.seats_on_a_node).then_some((tasks, member))
        });
        let (_, member) = free.min_by_key(|(tasks, member)| (*tasks, member.id.wrapping_sub(me.id)))?;
        nodes.entry(member.id).or_default().tasks += 1;
        Some(Seat { crew: self, member: member.clone(), since: Instant::now() })
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.crew.nodes.lock().entry(self.member.id).or_default().tasks -= 1;
        self.crew.freed.notify_one();
    }
}
