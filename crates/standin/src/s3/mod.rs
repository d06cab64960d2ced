//! S3's protocol, path style, and the course of one request:
//!
//! ```text
//! arrives, gets its Fate ── [stall or hold] ── takes effect ── rest of the delay ── [stall or hold] ── reply
//! ```
//!
//! The disk works during the delay, not after it. A read takes effect at once, so its answer is as stale
//! as S3's may be. A write takes effect halfway through its latency, whether or not its client still waits.

mod list;
mod read;
mod reply;
mod request;
mod write;

use std::sync::Arc;
use std::{io, slice};

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::{Request, StatusCode};
use tokio::task::spawn_blocking;
use tokio::time::sleep_until;

pub use reply::{Reply, document};
use reply::{S3Error, empty};
use request::Call;
pub use request::access_key;
use write::Write;

use crate::behaviour::{Fate, HoldPoint, Loss, Refusal, Verb, wait_until};
use crate::disk::{Condition, Disk};
use crate::server::State;

/// Makes the server close the connection, or reset the HTTP/2 stream.
#[derive(Debug, thiserror::Error)]
#[error("the reply was dropped on purpose")]
pub struct DroppedReply;

pub async fn answer(state: Arc<State>, request: Request<Incoming>) -> Result<Reply, DroppedReply> {
    let (head, mut body) = request.into_parts();
    let call = match Call::parse(&head, &mut body).await {
        Ok(call) => call,
        Err(error) => return Ok(error.into_reply()),
    };
    let Some(mut fate) = admit(&state, &call) else { return Ok(empty(StatusCode::OK)) };
    let outcome = match fate.refusal {
        Some(refusal) => Err(refusal.into()),
        None => perform(&state, call, &head, &mut body, &mut fate).await,
    };
    // A client that is cut off while it sends would see a broken pipe, and not the error.
    while let Some(Ok(_)) = body.frame().await {}

    wait_until(fate.due).await;
    fate.pause_at(HoldPoint::Reply).await;
    match fate.loss.filter(|_| fate.refusal.is_none()) {
        None => Ok(outcome.unwrap_or_else(S3Error::into_reply)),
        Some(Loss::ErrorReply) => Ok(S3Error::injected().into_reply()),
        Some(Loss::ClosedConnection) => Err(DroppedReply),
    }
}

/// Counts the call and draws its fate. A call on a bucket has nothing to do, and no fate.
fn admit(state: &State, call: &Call) -> Option<Fate> {
    let counters = &state.counters;
    let (verb, counter, keys) = match call {
        Call::Bucket => return None,
        Call::Get { key } => (Verb::Get, &counters.gets, slice::from_ref(key)),
        Call::List(listing) => (Verb::List, &counters.lists, &[listing.full_prefix()][..]),
        Call::Put { key, .. } => (Verb::Put, &counters.puts, slice::from_ref(key)),
        Call::Delete { key, .. } => (Verb::Delete, &counters.deletes, slice::from_ref(key)),
        Call::BulkDelete { keys, .. } => (Verb::Delete, &counters.deletes, &keys[..]),
    };
    counter.add(keys.len() as u64);
    let conditional = matches!(
        call,
        Call::Put { condition, .. } | Call::Delete { condition, .. } if *condition != Condition::None
    );
    let fate = state.behaviour.decide(verb, keys, conditional);
    if matches!(fate.refusal, Some(Refusal::Throttled | Refusal::RewrittenTooSoon)) {
        counters.throttled.add(1);
    }
    Some(fate)
}

async fn perform(
    state: &Arc<State>,
    call: Call,
    head: &Parts,
    body: &mut Incoming,
    fate: &mut Fate,
) -> Result<Reply, S3Error> {
    let write = match call {
        Call::Bucket => return Ok(empty(StatusCode::OK)),
        Call::Get { key } => {
            fate.pause_at(HoldPoint::Request).await;
            return read::get(state, key, head, fate).await;
        }
        Call::List(listing) => {
            fate.pause_at(HoldPoint::Request).await;
            return Ok(listing.answer(&state.disk, fate.list_page));
        }
        Call::Put { key, condition } => {
            let upload = write::receive(state, key, body).await?;
            fate.due += fate.profile.transfer(upload.size);
            Write::Put { upload, condition }
        }
        Call::Delete { key, condition } => Write::Delete { key, condition },
        Call::BulkDelete { keys, quiet } => Write::BulkDelete { keys, quiet },
    };
    let landing = tokio::spawn(land(state.clone(), write, fate.clone()));
    if fate.lateness.is_some() {
        return Err(S3Error::injected());
    }
    landing.await.map_err(S3Error::internal)?
}

/// Runs as its own task, which a closed connection does not cancel.
async fn land(state: Arc<State>, write: Write, fate: Fate) -> Result<Reply, S3Error> {
    match fate.lateness {
        Some(lateness) => sleep_until(fate.due + lateness).await,
        None => wait_until(fate.due - fate.latency / 2).await,
    }
    fate.pause_at(HoldPoint::Request).await;
    let apply = move || state.counters.timing_disk(|| write.apply(&state, fate.ignore_conditions));
    spawn_blocking(apply).await.map_err(S3Error::internal)?
}

/// Runs blocking work off the async threads.
async fn on_disk<T: Send + 'static>(
    state: &Arc<State>,
    work: impl FnOnce(&Disk) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let state = state.clone();
    spawn_blocking(move || state.counters.timing_disk(|| work(&state.disk))).await?
}
