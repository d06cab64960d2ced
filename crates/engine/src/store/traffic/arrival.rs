//! Whether the body of a reply is arriving. Such a read is not lost: its link is slow, or only its connection.
//!
//! On a slow link a copy takes the link from the others, and a read that is given up has taken it for nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::{GetResult, GetResultPayload};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each of many transfers on a slow link may go this long without a packet.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);

tokio::task_local! {
    pub static ARRIVAL: Arrival;
}

/// Of all the attempts at one request.
#[derive(Clone, Default)]
pub struct Arrival(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    bodies: usize,
    began: Option<Instant>,
    moved: Option<Instant>,
}

struct Body(Arrival);

impl Arrival {
    /// Until when a body counts as arriving, if no more of it comes.
    pub fn lasts_until(&self) -> Option<Instant> {
        let state = self.0.lock();
        Some(state.moved? + LONGEST_SILENCE).filter(|&until| state.bodies > 0 && until > Instant::now())
    }

    /// Since the first body began.
    pub fn time(&self) -> Duration {
        self.0.lock().began.map_or(Duration::ZERO, |began| began.elapsed())
    }
}

/// Tells the request that this task is making how the body of its `reply` gets on.
pub fn watched(mut reply: GetResult) -> GetResult {
    reply.payload = match (reply.payload, ARRIVAL.try_with(Arrival::clone)) {
        (GetResultPayload::Stream(chunks), Ok(arrival)) => {
            let body = Body::begin(arrival);
            GetResultPayload::Stream(chunks.inspect(move |_| body.note_chunk()).boxed())
        }
        (payload, _) => payload,
    };
    reply
}

impl Body {
    fn begin(arrival: Arrival) -> Body {
        let (mut state, now) = (arrival.0.lock(), Some(Instant::now()));
        *state = State { bodies: state.bodies + 1, began: state.began.or(now), moved: now };
        drop(state);
        Body(arrival)
    }

    fn note_chunk(&self) {
        self.0.0.lock().moved = Some(Instant::now());
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        self.0.0.lock().bodies -= 1;
    }
}
