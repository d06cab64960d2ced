//! Sends one attempt and its hedges, and does what their schedule, the deadline and the link decide.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::attempt::{Body, Progress};
use super::deadline::Deadline;
use super::hedge::{DELAYS, Schedule};
use super::{Answer, Attempt, Failure, REWRITE_INTERVAL, Request, Sender, Traffic};
use crate::base::limits::{LARGE_BYTES, PROMPT};
use crate::base::{QUEUED, Transfer, transfer_time};

/// The loser of a race is left to finish, which keeps its connection, unless it has this many bytes or the link is slow.
const DROPPED_BYTES: usize = 1 << 20;

/// An attempt, which also says whether it was a hedge.
type Running = Abortable<BoxFuture<'static, (Attempt<Answer>, bool)>>;

pub enum End {
    Answered(Answer),
    Failed(Failure),
    TimedOut,
    /// It has left the link to others, and should queue again.
    Yielded,
}

pub struct Race<'a> {
    traffic: &'a Traffic,
    request: Request<'a>,
    send: Sender<'a>,
    running: FuturesUnordered<Running>,
    /// The same attempts, oldest first.
    runners: Vec<Runner>,
}

struct Runner {
    began: Instant,
    /// The time that it has to prove itself.
    trial: Duration,
    progress: Weak<Mutex<Progress>>,
    abort: AbortHandle,
}

impl Runner {
    fn is_running(&self) -> bool {
        self.progress.upgrade().is_some_and(|progress| !progress.lock().has_failed)
            && !self.abort.is_aborted()
    }

    fn arriving_body(&self) -> Option<Body> {
        self.progress.upgrade()?.lock().body.filter(Body::is_arriving)
    }
}

impl<'a> Race<'a> {
    pub fn new(traffic: &'a Traffic, request: Request<'a>, send: Sender<'a>) -> Self {
        let (running, runners) = Default::default();
        Race { traffic, request, send, running, runners }
    }

    /// Hedges outlast a failure, and may win the next run.
    pub async fn run(&mut self, transfer: Transfer, deadline: &mut Deadline) -> End {
        let (traffic, request @ Request { class, bytes, .. }) = (self.traffic, self.request);
        let (hedging, sent, moving) = (&traffic.lane(request).hedging, Instant::now(), transfer_time(bytes));
        let longest = if request.is_large_upload() { traffic.deadline } else { DELAYS.end + 2 * moving };
        let mut schedule = Schedule::new(hedging.lock().delay + moving, class.deadlines() * longest);
        let mut overdue = request.is_large_upload().then(|| sent + traffic.deadline + 4 * moving);
        // guard awaited-commits-ask-twice (units): `traffic.is_sent_twice(request)` -> `$ && false`
        let is_doubled = self.runners.is_empty() && traffic.is_sent_twice(request);
        // The faster of two says nothing of how long one takes.
        let (mut wake, mut is_timed) = (schedule.due(Duration::ZERO), is_doubled);
        let mut time = |is_slow| {
            if !std::mem::replace(&mut is_timed, true) {
                hedging.lock().note_request(bytes, is_slow);
            }
        };
        let first = self.start(transfer, false);
        if is_doubled {
            self.start(traffic.link(request).force(request.load()), true);
        }
        loop {
            let asleep = Instant::now();
            match timeout_at(wake.min(deadline.at()), self.running.next()).await {
                Ok(Some(Ok((Ok(answer), is_hedge)))) => {
                    if is_hedge && bytes >= LARGE_BYTES {
                        *traffic.next_hedge_on_a_full_link.lock() = Instant::now();
                    }
                    time(false);
                    self.leave_losers(is_doubled);
                    return End::Answered(answer);
                }
                Ok(Some(Ok((Err(failure), is_hedge)))) => {
                    if !is_hedge || !self.runners.iter().any(Runner::is_running) {
                        return End::Failed(failure);
                    }
                    traffic.note_failure(&failure, request);
                    deadline.note_failure();
                }
                Ok(None) => return End::Failed("every attempt was dropped".into()),
                _ => time(true),
            }
            let (now, body) = (Instant::now(), self.keep_leader());
            body.inspect(|body| deadline.note_progress(body.moved));
            if request.is_large_upload() && !class.can_wait() {
                deadline.note_sharing(now - asleep, traffic.link(request).transfers());
            }
            deadline.presume_progress(if class.can_wait() { now } else { *traffic.answered.lock() });
            let is_late = now >= deadline.at();
            let is_overdue = overdue.take_if(|at| now >= *at).is_some() || (is_late && bytes >= LARGE_BYTES);
            let should_yield = is_overdue
                && body.is_none()
                && first
                    .upgrade()
                    .is_some_and(|first| first.lock().transfer.should_yield(self.runners.len()));
            if is_late || should_yield {
                tracing::debug!(path = %request.path, bytes, is_late, "giving a request up");
                // Their tasks end a moment later. Until then, others that are overdue would make way for them too.
                self.progress().for_each(|progress| progress.lock().transfer.resize(0));
                return if is_late { End::TimedOut } else { End::Yielded };
            }
            if now >= sent + PROMPT + 4 * moving {
                traffic.note_stall(request, deadline.sent);
            }
            wake = self.hedge_if_due(&mut schedule, body).min(now + PROMPT);
        }
    }

    /// Beside a body that is arriving or a large upload, the other attempts only take the link. So each is dropped unless
    /// it soon proves much faster. Returns the body that goes on.
    fn keep_leader(&mut self) -> Option<Body> {
        // guard failed-attempts-do-not-lead (units): drop
        self.runners.retain(Runner::is_running);
        let arriving = self.runners.iter().filter_map(|runner| Some((runner.began, runner.arriving_body()?)));
        let leader =
            arriving.reduce(|leader, next| if next.1.is_much_faster_than(&leader.1) { next } else { leader });
        let oldest_upload = self.runners.first().filter(|_| self.request.is_large_upload());
        let kept = leader.map(|(began, _)| began).or(oldest_upload.map(|runner| runner.began));
        self.runners.retain(|runner| {
            if kept.is_some_and(|began| began != runner.began) && runner.began.elapsed() >= runner.trial {
                runner.abort.abort();
            }
            runner.is_running()
        });
        leader.map(|(_, body)| body)
    }

    /// Returns when to ask again.
    fn hedge_if_due(&mut self, schedule: &mut Schedule, body: Option<Body>) -> Instant {
        let (traffic, request @ Request { bytes, path, is_write, .. }) = (self.traffic, self.request);
        let (lane, link, now) = (traffic.lane(request), traffic.link(request), Instant::now());
        let on_the_link = link.delay(bytes);
        // The probe's writes are what shows whether the store limits them.
        let spacing = if request.is_probe() { REWRITE_INTERVAL } else { traffic.pacer.interval() };
        // Several slow connections in a row happen by chance, so the hedges of a slow body thin out only slowly.
        // guard hedges-of-slow-bodies (units): `/ 4` -> `/ 1`
        let thinned = |body: Body| PROMPT.max((schedule.last - body.began) / 4);
        let explained = body
            .map_or(2 * on_the_link, thinned)
            .max(DELAYS.end * lane.quotas.is_throttled(path).into())
            .max(spacing * is_write.into());
        // guard hedging: `schedule.due(explained)` -> `$.max(now + PROMPT)`
        let due = schedule.due(explained);
        if now < due {
            return due;
        }
        // A large upload has one hedge at a time. Those that come seconds apart need no budget.
        let is_replacement = request.is_large_upload() && self.runners.len() > 1;
        let is_free = request.is_large_upload()
            && schedule.has_hedged
            && schedule.last.elapsed() >= traffic.deadline / 2;
        // On a full link, a rare hedge finds out whether only the connections are slow. A quick one raises the estimate.
        // That leaves small transfers out, so they may have filled the link if the first hedge of one has not helped.
        let is_small_and_late = request.load().bytes < LARGE_BYTES && schedule.has_hedged;
        let rest = (on_the_link > QUEUED).then_some(5 * PROMPT).or(is_small_and_late.then_some(2 * PROMPT));
        let mut turn = body.and(rest).map(|_| traffic.next_hedge_on_a_full_link.lock());
        if turn.as_deref() > Some(&now) || !(is_free || lane.hedging.lock().try_spend(bytes)) {
            return now + (now - schedule.last);
        }
        if let Some((mut turn, rest)) = turn.take().zip(rest) {
            *turn = now + rest;
        }
        self.runners.pop_if(|_| is_replacement).inspect(|last| last.abort.abort());
        self.start(link.force(request.load()), true);
        schedule.note_hedge();
        schedule.due(Duration::ZERO)
    }

    fn start(&mut self, transfer: Transfer, is_hedge: bool) -> Weak<Mutex<Progress>> {
        let (metrics, Request { path, bytes, is_write, .. }) = (&self.traffic.runtime.metrics, self.request);
        metrics.store_hedges.inc_by(u64::from(is_hedge));
        metrics.store_hedged_bytes.inc_by(bytes as u64 * u64::from(is_hedge));
        if is_write {
            self.traffic.pacer.note_write(path);
        }
        let progress = Progress::new(transfer, self.request.class, is_hedge);
        let watched = Arc::downgrade(&progress);
        let attempt =
            Progress::watch(progress.clone(), (self.send)()).map(move |outcome| (outcome, is_hedge));
        // A caller that stops polling must not hold the link, nor make it look slow.
        let (attempt, abort) = abortable(match self.request.load().bytes {
            ..LARGE_BYTES => attempt.boxed(),
            _ => {
                let (attempt, outcome) = attempt.remote_handle();
                let (waiting, taken) = oneshot::channel::<()>();
                // One that does poll gets to send its next request before lower priorities get the room.
                let linger = |()| timeout(PROMPT, taken).map(|_| drop(progress));
                self.traffic.runtime.spawn(attempt.then(linger));
                outcome.inspect(|_| drop(waiting)).boxed()
            }
        });
        self.running.push(attempt);
        let upload =
            (2 * transfer_time(bytes)).max(self.traffic.link(self.request).delay(bytes)) * is_write.into();
        let trial = PROMPT + 2 * (self.traffic.lane(self.request).hedging.lock().delay + upload);
        self.runners.push(Runner { began: Instant::now(), trial, progress: watched.clone(), abort });
        watched
    }

    fn progress(&self) -> impl Iterator<Item = Arc<Mutex<Progress>>> {
        self.runners.iter().filter_map(|runner| runner.progress.upgrade())
    }

    /// Attempts that have begun together have both sent their bytes by now.
    fn leave_losers(&mut self, began_together: bool) {
        let (traffic, bytes) = (self.traffic, self.request.bytes);
        if !self.running.is_empty()
            && (bytes < DROPPED_BYTES || began_together)
            && traffic.link(self.request).delay(bytes) < PROMPT
        {
            self.progress().for_each(|progress| progress.lock().has_lost = true);
            let losers = std::mem::take(&mut self.running);
            traffic.runtime.spawn(timeout(traffic.deadline, losers.count()));
        }
    }
}
