//! Whether the body of a reply is arriving. Such a read is not lost: its link is slow, or only its connection.
//!
//! On a slow link a copy takes the link from the others, and a read that is given up has taken it for nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::{GetResult, GetResultPayload};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::inflow::Inflow;

/// Each of many transfers on a slow link may go this long without a packet.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);

tokio::task_local! {
    pub static ARRIVAL: Arrival;
}

/// Of all the attempts at one request.
#[derive(Clone)]
pub struct Arrival {
    state: Arc<Mutex<State>>,
    inflow: Inflow,
    pub asked: Instant,
    /// A trial has failed, and until then it leaves the node's turn to other reads.
    pub rests_until: Option<Instant>,
}

#[derive(Default)]
struct State {
    bodies: usize,
    bytes: usize,
    began: Option<Instant>,
    moved: Option<Instant>,
}

struct Body {
    arrival: Arrival,
    due: usize,
}

impl Arrival {
    pub fn new(inflow: &Inflow) -> Self {
        Arrival { state: Arc::default(), inflow: inflow.clone(), asked: Instant::now(), rests_until: None }
    }

    /// One for an attempt that is watched apart.
    pub fn beside(&self) -> Self {
        Arrival::new(&self.inflow)
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// Until when a body counts as arriving, if no more of it comes.
    pub fn lasts_until(&self) -> Option<Instant> {
        let state = self.state.lock();
        Some(state.moved? + LONGEST_SILENCE).filter(|&until| state.bodies > 0 && until > Instant::now())
    }

    /// Since the first body began.
    pub fn time(&self) -> Duration {
        self.state.lock().began.map_or(Duration::ZERO, |began| began.elapsed())
    }
}

/// Tells the request that this task is making how the body of its `reply` gets on.
pub fn watched(mut reply: GetResult) -> GetResult {
    reply.payload = match (reply.payload, ARRIVAL.try_with(Arrival::clone)) {
        (GetResultPayload::Stream(chunks), Ok(arrival)) => {
            let mut body = Body::begin(arrival, reply.range.end.saturating_sub(reply.range.start) as usize);
            GetResultPayload::Stream(chunks.inspect_ok(move |chunk| body.note_chunk(chunk.len())).boxed())
        }
        (payload, _) => payload,
    };
    reply
}

impl Body {
    fn begin(arrival: Arrival, due: usize) -> Body {
        let (mut state, now) = (arrival.state.lock(), Some(Instant::now()));
        *state = State { bodies: state.bodies + 1, began: state.began.or(now), moved: now, ..*state };
        drop(state);
        arrival.inflow.expect(due);
        Body { arrival, due }
    }

    fn note_chunk(&mut self, bytes: usize) {
        let (mut state, settled) = (self.arrival.state.lock(), bytes.min(self.due));
        (state.bytes, state.moved) = (state.bytes + bytes, Some(Instant::now()));
        self.due -= settled;
        self.arrival.inflow.settle(settled, bytes);
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        self.arrival.state.lock().bodies -= 1;
        self.arrival.inflow.settle(self.due, 0);
    }
}
