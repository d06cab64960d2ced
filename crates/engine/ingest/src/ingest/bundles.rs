//! Sends an ingest node's small questions to the others in **bundles**, since a call costs as much as several batches.
//!
//! If each node called every other, calls would grow with the square of their number. So many form a ring, and a question
//! makes one hop for each octal digit of its distance. A node then calls at most 14 of 64, or 21 of 512.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{join_all, select_ok};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Error, Result, Role};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::base::Runtime;
use crate::base::limits::{COMMAND_DEADLINE, STORE_DEADLINE};
use crate::base::wire::{compress, decompress};
use crate::cluster::{Membership, Reply, Request};
use crate::format::roster::MemberId;

/// Long, because an owner that is merely busy is still far cheaper than the store, and turning to the store
/// makes this node busier too.
const PATIENCE: Duration = Duration::from_millis(700);
/// A question that others pass on is also sent directly after this long, in case one of them has failed.
const RELAY_PATIENCE: Duration = Duration::from_millis(300);
/// Between two calls on one line. All together make about two calls in the first figure.
const CALL_INTERVAL: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(24);
/// On one line. A call is answered on one thread, which is too little when every parent is another writer's.
const CALLS_IN_FLIGHT: usize = 16;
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
    Reads,
}

pub struct Bundles {
    membership: Arc<Membership>,
    runtime: Runtime,
    began: Instant,
    /// A line is present while a task sends its questions.
    waiting: Mutex<BTreeMap<Line, Waiting>>,
}

/// How far along the ring each stop of a question lies, the last one first.
fn stops(distance: usize) -> impl Iterator<Item = usize> {
    (0..).map(move |digits| distance - distance % RADIX.pow(digits)).take_while(|&stop| stop > 0).dedup()
}

impl Bundles {
    pub fn new(membership: Arc<Membership>, runtime: Runtime) -> Arc<Self> {
        Arc::new(Bundles { membership, runtime, began: Instant::now(), waiting: Mutex::default() })
    }

    pub async fn ask(self: &Arc<Self>, to: MemberId, request: impl Fn() -> Request + Sync) -> Result<Reply> {
        let route = self.route_to(to).unwrap_or_default();
        if route.len() < 2 {
            return self.send(to, (Vec::new(), request())).await;
        }
        let (&first, rest) = route.split_last().expect("it has stops");
        let direct = sleep(RELAY_PATIENCE).then(|()| self.send(to, (Vec::new(), request())));
        Ok(select_ok([self.send(first, (rest.to_vec(), request())).boxed(), direct.boxed()]).await?.0)
    }

    /// Answers [`Request::Bundle`].
    pub async fn answer<F>(self: &Arc<Self>, bundle: Vec<Question>, answer: impl Fn(Request) -> F) -> Reply
    where
        F: Future<Output = Result<Reply>>,
    {
        let answer_or_pass_on = |(mut route, request): Question| match route.pop() {
            Some(next) => self.send(next, (route, request)).left_future(),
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
        let waits = match question.1 {
            Request::ConfirmLog(_) => Waits::Look,
            Request::Ancestries { reads: true, .. } => Waits::Reads,
            _ => Waits::Nothing,
        };
        let (line, (reply, replied)) = ((next, waits), oneshot::channel());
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
            let Some(waiting) = self.take_waiting(line, is_quiet) else { return };
            if !waiting.is_empty() {
                self.runtime.spawn(self.clone().call(line, waiting).map(|_| place));
            }
            let lines = self.waiting.lock().len() as u32;
            let interval = (lines * CALL_INTERVAL.start / 2).clamp(CALL_INTERVAL.start, CALL_INTERVAL.end);
            // All lines call at the same moments, since a batch waits for the last of its parents' owners.
            let past = self.began.elapsed().as_micros() % interval.as_micros();
            sleep(interval - Duration::from_micros(past as u64)).await;
        }
    }

    async fn call(self: Arc<Self>, line: Line, waiting: Waiting) -> Option<()> {
        let ((bundle, askers), roster): ((_, Vec<_>), _) =
            (waiting.into_iter().unzip(), self.membership.roster());
        let patience = match line.1 {
            Waits::Nothing => PATIENCE,
            Waits::Look => STORE_DEADLINE,
            // The asker would only read the same log again.
            Waits::Reads => COMMAND_DEADLINE - STORE_DEADLINE,
        };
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
