//! Lets the oldest replies have a full link.
//!
//! TCP shares a link equally. With 200 replies on it, the largest takes 200 times as long as it would alone. In
//! order, each waits only for the sum of the others. So when many replies are blocked they form a line, and only the
//! oldest few have a **lane**, in which they may send.
//!
//! Nobody knows the link's rate, and many slow clients look just like one full link. So replies are held back only
//! on proof that this helps: the line closes most lanes for a moment, and looks whether the rest get faster. If they
//! do not, it adds lanes, until everybody has one.
//!
//! The **pace** is the mean rate in a lane. A reply that is far slower has a slow or stalled client, and one that is
//! far faster is on another link. Both send without a lane, so neither waits nor keeps another waiting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::unfold;
use futures::{Stream, StreamExt};
use http_body::Frame;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// A line forms once several replies have each waited this long for their sockets. Quicker ones gain little by it.
const BLOCKED: Duration = Duration::from_millis(800);
/// So much of a reply is sent without a lane. Short replies never wait, and long ones show their rate.
const FREE_BYTES: usize = 1 << 20;
/// A reply that has sent so much goes to the back. Any usual path has less.
const BYTES_IN_A_ROW: usize = 32 << 20;
/// In a line, a reply can be stopped after so much.
const PIECE_BYTES: usize = 128 << 10;
/// What a waiting reply sends, and how often, so that no client or proxy takes it for dead.
const SIGN_OF_LIFE: (usize, Duration) = (1 << 10, Duration::from_secs(1));

const FEWEST_LANES: usize = 2;
/// No more replies than this need no line.
const FEW_REPLIES: usize = 4;
/// Nodes that share a link then get shares of it by the lengths of their lines.
const REPLIES_FOR_A_LANE: usize = 24;
/// A quarter of the lanes are 4 times as fast on a link of their own, and 1.6 times if another node sends as much.
const PROOF: f64 = 1.2;
/// Lanes are added only if none of so many attempts proves the link full, since other nodes on it spoil some.
const REMEMBERED_PROOFS: usize = 5;
/// How many times slower or faster than the pace a reply must be to go without a lane.
const FAR: f64 = 4.0;

const TICK: Duration = Duration::from_millis(40);
/// A pace is measured over so much for each lane, since sockets take their bytes in gulps.
const MEASURED_BYTES: usize = 512 << 10;
const LONGEST_MEASUREMENT: Duration = Duration::from_secs(3);
/// Once the lanes are right, they stay as they are for about so long.
const REST: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Line(Arc<Mutex<State>>);

/// A reply's age, and a number that no other has.
type Key = (Instant, u64);

struct State {
    chance: SmallRng,
    replies: BTreeMap<Key, Reply>,
    numbered: u64,
    /// `None` while there is no line.
    lanes: Option<usize>,
    /// In bytes a second, or 0 if it is not known.
    pace: f64,
    /// What replies have sent in lanes since the last tick.
    bytes_in_lanes: usize,
}

struct Reply {
    standing: Standing,
    sent: usize,
    /// How long its socket has kept it waiting.
    blocked: Duration,
    /// What it lacks to have kept up with the slowest rate that deserves a lane.
    lag_bytes: f64,
    /// Its socket emptied while it waited, so what that takes at once says nothing of the link.
    is_refilling: bool,
    called: Arc<Notify>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// It is new, or far faster than the pace.
    Free,
    Waiting,
    InLane,
    Slow,
}

/// Leaves the line when it is dropped.
struct Place {
    line: Line,
    key: Key,
    called: Arc<Notify>,
}

impl Line {
    pub fn new(seed: u64) -> Line {
        let (chance, replies) = (SmallRng::seed_from_u64(seed), BTreeMap::new());
        Line(Arc::new(
            State { chance, replies, numbered: 0, lanes: None, pace: 0.0, bytes_in_lanes: 0 }.into(),
        ))
    }

    /// The same bytes, uncopied, for a request that came `since` then.
    pub fn join<E, S: Stream<Item = Result<Frame<Bytes>, E>> + Unpin>(
        &self,
        since: Instant,
        frames: S,
    ) -> impl Stream<Item = S::Item> + use<E, S> {
        let (mut state, called) = (self.0.lock(), Arc::<Notify>::default());
        state.numbered += 1;
        let place = Place { line: self.clone(), key: (since, state.numbered), called: called.clone() };
        let reply = Reply {
            standing: Standing::Free,
            sent: 0,
            blocked: Duration::ZERO,
            lag_bytes: 0.0,
            is_refilling: false,
            called,
        };
        state.replies.insert(place.key, reply);
        // The next piece is asked for when the socket has taken the last.
        let start = (place, frames, Bytes::new(), None::<(usize, Instant)>);
        unfold(start, async |(mut place, mut frames, mut chunk, last)| {
            last.inspect(|&(bytes, handed_over)| place.has_sent(bytes, handed_over.elapsed()));
            if chunk.is_empty() {
                match frames.next().await?.map(Frame::into_data) {
                    Ok(Ok(data)) => chunk = data,
                    Ok(Err(trailers)) => return Some((Ok(trailers), (place, frames, chunk, None))),
                    Err(error) => return Some((Err(error), (place, frames, chunk, None))),
                }
            }
            let bytes = chunk.len().min(place.allowance().await);
            let piece = Frame::data(chunk.split_to(bytes));
            Some((Ok(piece), (place, frames, chunk, Some((bytes, Instant::now())))))
        })
    }

    /// Looks for the fewest lanes that fill the link, for as long as there is a line.
    async fn steer(self) {
        let (mut lanes, mut failures) = (self.0.lock().replies.len(), 0);
        let (mut narrow, mut last_rate) = ([0.0; REMEMBERED_PROOFS], 0.0);
        while let Some((fewest, most)) = self.bounds() {
            lanes = lanes.clamp(fewest, most);
            let began = Instant::now();
            let wide = self.settled_pace(&mut lanes).await;
            let rate = wide * lanes.min(most) as f64;
            // Those who filled the link have gone, and what they proved says nothing of the slow ones that are left.
            if FAR * rate < std::mem::replace(&mut last_rate, rate) {
                (lanes, narrow, last_rate) = (most, [0.0; REMEMBERED_PROOFS], 0.0);
                continue;
            }
            narrow.rotate_right(1);
            narrow[0] = self.settled_pace(&mut (lanes / 4).max(1)).await;
            self.0.lock().pace = wide;
            tracing::debug!(lanes, wide, narrow = narrow[0], "measured the pace of replies");
            let proves = |&narrow: &f64| wide > 0.0 && narrow >= PROOF * wide;
            if !narrow.iter().any(proves) {
                failures += 1;
                if lanes < most {
                    lanes <<= (failures - 1).clamp(1, 4);
                } else {
                    self.rest(&mut { usize::MAX }, began.elapsed() * 4, 0.0).await;
                }
            } else if std::mem::take(&mut failures) == 0 && lanes > fewest {
                lanes /= 2;
            } else if proves(&narrow[0]) {
                self.rest(&mut lanes, Duration::ZERO, wide / 2.0).await;
            }
        }
    }

    /// For a random time, so that nodes on one link do not keep disturbing each other's proofs.
    async fn rest(&self, lanes: &mut usize, longer: Duration, least_pace: f64) {
        let end = Instant::now() + (REST + longer).mul_f64(self.0.lock().chance.random_range(0.5..1.5));
        while self.measure(lanes).await >= least_pace && Instant::now() < end && self.0.lock().is_crowded() {}
    }

    /// Of the lanes. Ends the line if too few replies are left for one.
    fn bounds(&self) -> Option<(usize, usize)> {
        let state = &mut *self.0.lock();
        let replies = state.replies.len();
        if state.is_crowded() {
            return Some((
                FEWEST_LANES.max((replies + REPLIES_FOR_A_LANE / 2) / REPLIES_FOR_A_LANE),
                replies,
            ));
        }
        (state.lanes, state.pace) = (None, 0.0);
        state.replies.values_mut().for_each(|reply| reply.stand(Standing::Free));
        None
    }

    /// Replies that have lost their lanes first empty their sockets.
    async fn settled_pace(&self, lanes: &mut usize) -> f64 {
        self.measure(lanes).await;
        self.measure(lanes).await
    }

    /// The pace with so many lanes. They are doubled whenever slow replies have taken most, since more may follow.
    async fn measure(&self, lanes: &mut usize) -> f64 {
        let (began, mut bytes, mut lane_seconds) = (Instant::now(), 0, 0.0);
        loop {
            let (taken, then) = (self.0.lock().set_lanes(*lanes), Instant::now());
            sleep(TICK).await;
            let state = &mut *self.0.lock();
            bytes += std::mem::take(&mut state.bytes_in_lanes);
            lane_seconds += taken as f64 * then.elapsed().as_secs_f64();
            if state.find_slow(then.elapsed()) > *lanes / 2 {
                *lanes *= 2;
            }
            let is_enough = bytes >= taken.max(1) * MEASURED_BYTES && began.elapsed() >= 2 * TICK;
            if is_enough || began.elapsed() >= LONGEST_MEASUREMENT || !state.is_crowded() {
                state.pace = if bytes > 0 && lane_seconds > 0.0 { bytes as f64 / lane_seconds } else { 0.0 };
                return state.pace;
            }
        }
    }
}

impl State {
    fn is_crowded(&self) -> bool {
        let is_late = |reply: &&Reply| reply.blocked >= BLOCKED || reply.standing == Standing::Waiting;
        self.replies.values().filter(is_late).nth(FEW_REPLIES).is_some()
    }

    /// Says how many are taken.
    fn set_lanes(&mut self, lanes: usize) -> usize {
        self.lanes = Some(lanes);
        self.hand_out_lanes()
    }

    fn hand_out_lanes(&mut self) -> usize {
        let (Some(lanes), mut taken) = (self.lanes, 0) else { return 0 };
        let wants_one = |reply: &&mut Reply| matches!(reply.standing, Standing::Waiting | Standing::InLane);
        for reply in self.replies.values_mut().filter(wants_one) {
            reply.stand(if taken < lanes { Standing::InLane } else { Standing::Waiting });
            taken += usize::from(taken < lanes);
        }
        taken
    }

    /// Takes their lanes from replies that lag, and says how many those were.
    fn find_slow(&mut self, elapsed: Duration) -> usize {
        let (least_rate, mut found) = (self.pace / FAR, 0);
        let most_lag = (least_rate * 2.0 * TICK.as_secs_f64()).max(2.0 * PIECE_BYTES as f64);
        for reply in self.replies.values_mut() {
            match reply.standing {
                Standing::Free | Standing::Waiting => continue,
                // It has caught up.
                Standing::Slow if reply.lag_bytes <= 0.0 || least_rate == 0.0 => {
                    reply.stand(Standing::Waiting)
                }
                _ => {
                    reply.lag_bytes =
                        (reply.lag_bytes + least_rate * elapsed.as_secs_f64()).min(2.0 * most_lag)
                }
            }
            if reply.standing == Standing::InLane && reply.lag_bytes > most_lag {
                reply.stand(Standing::Slow);
                found += 1;
            }
        }
        found
    }
}

impl Reply {
    fn stand(&mut self, standing: Standing) {
        if std::mem::replace(&mut self.standing, standing) == Standing::Waiting
            && standing != Standing::Waiting
        {
            (self.lag_bytes, self.is_refilling) = (0.0, true);
            self.called.notify_one();
        }
    }
}

impl Place {
    fn has_sent(&mut self, bytes: usize, blocked: Duration) {
        let state = &mut *self.line.0.lock();
        let reply = state.replies.get_mut(&self.key).expect("it has not left");
        let (was_blocked, rows) = (reply.blocked >= BLOCKED, reply.sent / BYTES_IN_A_ROW);
        reply.sent += bytes;
        reply.blocked += blocked;
        reply.lag_bytes = (reply.lag_bytes - bytes as f64).max(0.0);
        reply.is_refilling &=
            state.pace > 0.0 && bytes as f64 > FAR * FAR * state.pace * blocked.as_secs_f64();
        state.bytes_in_lanes +=
            if reply.standing == Standing::InLane && !reply.is_refilling { bytes } else { 0 };
        let is_fast = state.pace > 0.0 && reply.sent as f64 > FAR * state.pace * reply.blocked.as_secs_f64();
        let is_newly_blocked = !was_blocked && reply.blocked >= BLOCKED;
        let joins =
            state.lanes.is_some() && reply.standing == Standing::Free && reply.sent >= FREE_BYTES && !is_fast;
        if joins {
            reply.stand(Standing::Waiting);
        }
        if reply.sent / BYTES_IN_A_ROW > rows {
            let reply = state.replies.remove(&self.key).expect("it has not left");
            self.key.0 = Instant::now();
            state.replies.insert(self.key, reply);
        }
        if joins {
            state.hand_out_lanes();
        } else if is_newly_blocked && state.lanes.is_none() && state.is_crowded() {
            state.lanes = Some(usize::MAX);
            tokio::spawn(self.line.clone().steer());
        }
    }

    /// Waits until the reply may send, and says how much.
    async fn allowance(&self) -> usize {
        let (sign_bytes, pause) = SIGN_OF_LIFE;
        loop {
            let (has_line, standing) = {
                let state = self.line.0.lock();
                (state.lanes.is_some(), state.replies[&self.key].standing)
            };
            if standing != Standing::Waiting {
                return if has_line { PIECE_BYTES } else { usize::MAX };
            } else if timeout(pause, self.called.notified()).await.is_err() {
                return sign_bytes;
            }
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.line.0.lock();
        state.replies.remove(&self.key);
        state.hand_out_lanes();
    }
}

#[cfg(test)]
mod tests;
