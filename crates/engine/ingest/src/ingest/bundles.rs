//! Sends an ingest node's small questions to the others in **bundles**, since a call costs as much as several batches.
//!
//! If each node called every other, calls would grow with the square of their number. So many form a ring, and a question
//! makes one hop for each octal digit of its distance. A node then calls at most 14 of 64, or 21 of 512.
//!
//! A bundle is answered as a whole, so a late member would hold up questions to others. A hop that is late is therefore
//! passed over for a while, and those questions go directly.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result, Role};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::base::Runtime;
use crate::base::limits::STORE_DEADLINE;
use crate::base::wire::{compress, decompress};
use crate::catalog::OWNER_PATIENCE;
use crate::cluster::{Lookup, Membership, Reply, Request};
use crate::format::roster::MemberId;

/// A question that others pass on is sent directly after this long, in case one of them is late.
const RELAY_PATIENCE: Duration = Duration::from_millis(300);
/// For how long a late hop is passed over.
const SHUNNED_FOR: Duration = Duration::from_secs(2);
/// Between two calls on one line. All together make about two calls in the first figure.
const CALL_INTERVAL: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(24);
/// On one line. A call is answered on one thread, which is too little when every parent is another writer's.
const CALLS_IN_FLIGHT: usize = 16;
/// So many parents take about a millisecond to answer. More are divided among calls that leave together.
const PARENTS_IN_A_CALL: usize = 1024;
const RADIX: usize = 8;
/// A second hop adds 35 ms to an append, so up to this many nodes call each other directly.
const MOST_WITHOUT_A_RING: usize = 20;

/// With the members through which it goes on, the last one first.
pub type Question = (Vec<MemberId>, Request);
/// Slow questions must not hold the others up, so they have lines of their own to the next member.
type Line = (MemberId, Waits);
type Waiting = Vec<(Question, oneshot::Sender<Reply>)>;

/// What an answer waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Waits {
    Nothing,
    Look,
    /// Of this tree, which may in turn wait for its other owners.
    Reads(u64),
}

pub struct Bundles {
    membership: Arc<Membership>,
    runtime: Runtime,
    began: Instant,
    /// A line is present while a task sends its questions.
    waiting: Mutex<BTreeMap<Line, Waiting>>,
    /// When each was last late with a question that had another way.
    late: Mutex<BTreeMap<MemberId, Instant>>,
}

impl Waits {
    fn of(request: &Request) -> Waits {
        match *request {
            Request::Ancestries { lookup: Lookup::AtOnce, .. } => Waits::Nothing,
            Request::Ancestries { incarnation, .. } => Waits::Reads(incarnation),
            _ => Waits::Look,
        }
    }

    fn is_brief(self) -> bool {
        !matches!(self, Waits::Reads(_))
    }
}

fn parents_in(waiting: &Waiting) -> usize {
    let of = |request: &Request| if let Request::Ancestries { ids, .. } = request { ids.len() } else { 0 };
    waiting.iter().map(|((_, request), _)| of(request)).sum()
}

/// How far along the ring each stop of a question lies, the last one first.
fn stops(distance: usize) -> impl Iterator<Item = usize> {
    (0..).map(move |digits| distance - distance % RADIX.pow(digits)).take_while(|&stop| stop > 0).dedup()
}

impl Bundles {
    pub fn new(membership: Arc<Membership>, runtime: Runtime) -> Arc<Self> {
        let (waiting, late) = Default::default();
        Arc::new(Bundles { membership, runtime, began: Instant::now(), waiting, late })
    }

    pub async fn ask(self: &Arc<Self>, to: MemberId, request: impl Fn() -> Request + Sync) -> Result<Reply> {
        let asked = request();
        let route = Waits::of(&asked).is_brief().then(|| self.route_to(to)).flatten().unwrap_or_default();
        let Some((&first, rest)) = route.split_last().filter(|(_, rest)| !rest.is_empty()) else {
            return self.send(to, (Vec::new(), asked)).await;
        };
        match self.pass_on(first, (rest.to_vec(), asked)).await {
            Err(_) => self.send(to, (Vec::new(), request())).await,
            reply => reply,
        }
    }

    /// Fails if the `next` member is late. Each hop waits longer than the one after it, so only the last one is blamed.
    async fn pass_on(self: &Arc<Self>, next: MemberId, question: Question) -> Result<Reply> {
        let is_late = || Error::unavailable("another ingest node is late");
        // guard late-hops-are-passed-over: if $ && false
        if self.late.lock().get(&next).is_some_and(|at| at.elapsed() < SHUNNED_FOR) {
            return Err(is_late());
        }
        let patience = RELAY_PATIENCE + RELAY_PATIENCE / 3 * question.0.len() as u32;
        timeout(patience, self.send(next, question)).await.unwrap_or_else(|_| {
            let mut late = self.late.lock();
            late.retain(|_, at| at.elapsed() < SHUNNED_FOR);
            late.insert(next, Instant::now());
            Err(is_late())
        })
    }

    /// Answers [`Request::Bundle`].
    pub async fn answer<F>(self: &Arc<Self>, bundle: Vec<Question>, answer: impl Fn(Request) -> F) -> Reply
    where
        F: Future<Output = Result<Reply>>,
    {
        let answer_or_pass_on = |(mut route, request): Question| match route.pop() {
            Some(next) => self.pass_on(next, (route, request)).left_future(),
            None => answer(request).right_future(),
        };
        let replies = join_all(bundle.into_iter().map(answer_or_pass_on).collect_vec()).await;
        let replies = replies.into_iter().map(|reply| reply.unwrap_or_else(Reply::Failed)).collect_vec();
        Reply::Bundle(compress(&postcard::to_stdvec(&replies).expect("a reply is plain data")).into())
    }

    fn route_to(&self, to: MemberId) -> Option<Vec<MemberId>> {
        let roster = self.membership.roster();
        let ring = roster.serving().iter().filter(|member| member.role == Role::Ingest);
        let ring = ring.map(|member| member.id).collect_vec();
        (ring.len() > MOST_WITHOUT_A_RING).then_some(())?;
        let [from, to] = [self.membership.me.id, to].map(|id| ring.iter().position(|&member| member == id));
        let (from, to) = (from?, to? + ring.len());
        Some(stops((to - from) % ring.len()).map(|stop| ring[(from + stop) % ring.len()]).collect())
    }

    async fn send(self: &Arc<Self>, next: MemberId, question: Question) -> Result<Reply> {
        let (line, (reply, replied)) = ((next, Waits::of(&question.1)), oneshot::channel());
        let open_line = || {
            self.runtime.spawn(self.clone().send_waiting(line));
            Vec::new()
        };
        self.waiting.lock().entry(line).or_insert_with(open_line).push((question, reply));
        match replied.await {
            Ok(Reply::Failed(error)) => Err(error),
            reply => reply.map_err(|_| Error::unavailable("another ingest node does not answer")),
        }
    }

    async fn send_waiting(self: Arc<Self>, line: Line) {
        let calls = Arc::new(Semaphore::new(CALLS_IN_FLIGHT));
        loop {
            let place = calls.clone().acquire_owned().await;
            let is_quiet = calls.available_permits() == CALLS_IN_FLIGHT - 1;
            let Some(mut waiting) = self.take_waiting(line, is_quiet) else { return };
            let shares = (parents_in(&waiting) / PARENTS_IN_A_CALL).min(waiting.len());
            let more = (1..shares).map_while(|_| calls.clone().try_acquire_owned().ok());
            let places = place.into_iter().chain(more).collect_vec();
            for (left, place) in (1..=places.len()).rev().zip(places) {
                let share = waiting.drain(..waiting.len() / left).collect_vec();
                if !share.is_empty() {
                    self.runtime.spawn(self.clone().call(line, share).map(|_| place));
                }
            }
            let lines = self.waiting.lock().keys().filter(|line| line.1.is_brief()).count() as u32;
            let interval = (lines * CALL_INTERVAL.start / 2).clamp(CALL_INTERVAL.start, CALL_INTERVAL.end);
            // All lines call at the same moments, since a batch waits for the last of its parents' owners.
            let past = self.began.elapsed().as_micros() % interval.as_micros();
            sleep(interval - Duration::from_micros(past as u64)).await;
        }
    }

    async fn call(self: Arc<Self>, line: Line, waiting: Waiting) -> Option<()> {
        let ((bundle, askers), roster): ((_, Vec<_>), _) =
            (waiting.into_iter().unzip(), self.membership.roster());
        let patience = if line.1.is_brief() { STORE_DEADLINE } else { OWNER_PATIENCE };
        let asked =
            self.membership.ask_while_it_serves(roster.member(line.0)?, Request::Bundle(bundle), patience);
        let Ok(Reply::Bundle(replies)) = asked.await else {
            // Those that came meanwhile have waited too, so they fail with it.
            return self.take_waiting(line, false).map(drop);
        };
        let replies: Vec<Reply> = postcard::from_bytes(&decompress(&replies)?).ok()?;
        askers.into_iter().zip(replies).for_each(|(asker, reply)| _ = asker.send(reply));
        Some(())
    }

    /// `None` once there are neither questions nor calls, which ends the line's task.
    fn take_waiting(&self, line: Line, is_quiet: bool) -> Option<Waiting> {
        let mut waiting = self.waiting.lock();
        let questions = std::mem::take(waiting.get_mut(&line)?);
        if questions.is_empty() && is_quiet {
            waiting.remove(&line);
            return None;
        }
        Some(questions)
    }
}

#[test]
fn every_route_ends_at_its_member_and_all_together_need_few_lines() {
    for (nodes, lines) in [(9, 8), (64, 14), (512, 21)] {
        assert!((1..nodes).all(|distance| stops(distance).next() == Some(distance)));
        let hops = |distance| stops(distance).chain([0]).tuple_windows().map(|(to, from)| to - from);
        assert_eq!((1..nodes).flat_map(hops).unique().count(), lines);
    }
}
