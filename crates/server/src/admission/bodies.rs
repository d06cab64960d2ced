//! Takes in request bodies, charging each for its size as sent, as declared and at last as decoded.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use http_body::Body as _;
use http_body_util::BodyExt;
use rootline_protocol::{
    Batch, Code, Error, Format, Result, declared_size, decode_batch, decoded_size, limits,
};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::door::Door;
use super::{Caller, PEERS, Permit, Pool, query_places};
use crate::transport::body_error;

/// A full batch with its parents and the engine's framing.
const PEER_CALL_BYTES: usize = limits::BATCH_BYTES + (16 << 20);
/// Up to this size a body decodes in less time than a hand-over to another thread would take, and a call
/// from another node takes no more memory than its connection does.
const SMALL_BYTES: usize = 64 << 10;
/// While a batch is decoded it exists up to three times, so only this much is decoded at once.
const DECODING_BYTES: usize = 2 * limits::BATCH_BYTES;
/// A decoded node's parent and offset.
const BYTES_PER_NODE: usize = 20;
/// The most that JSON grows by when it is parsed into values.
const PARSED_GROWTH: usize = 16;
/// A body that takes longer to arrive does not keep the next append waiting.
const PROMPT_BODY: Duration = Duration::from_millis(20);

pub struct Bodies {
    pool: Arc<Pool>,
    decoding: Arc<Semaphore>,
    /// The least that a job takes of `decoding`, so that there are no more jobs than cores.
    least_turn: usize,
    door: Arc<Door>,
}

impl Bodies {
    pub fn new(pool: Arc<Pool>, cpu_wait: Duration) -> Self {
        let decoding = Arc::new(Semaphore::new(DECODING_BYTES));
        let cores = crate::host::cores();
        Bodies { pool, decoding, least_turn: DECODING_BYTES / cores, door: Door::new(cores, cpu_wait) }
    }

    /// The permit covers the batch until the caller drops it.
    pub async fn receive_batch(&self, caller: Caller, format: Format, body: Body) -> Result<(Batch, Permit)> {
        let declared = announced_size(&body);
        let permit = self.pool.admit(caller, with_overhead(0) as u64);
        let permit = permit.map_err(|refusal| self.door.defer(refusal, declared))?;
        let ticket = self.door.enter(caller, declared).await?;
        let mut batch = pin!(self.receive_and_decode(format, body, permit));
        let prompt = timeout(PROMPT_BODY, &mut batch).await;
        drop(ticket);
        if let Ok(batch) = prompt { batch } else { batch.await }
    }

    /// For an append that another node has received, or the opening of a stream. Each takes its turn as if it came
    /// from a caller of its own, since one node forwards for many.
    pub async fn wait_for_cpu(&self, bytes: usize) -> Result<()> {
        self.door.enter(Caller { origin: rand::random(), name: 0 }, bytes).await.map(drop)
    }

    async fn receive_and_decode(
        &self,
        format: Format,
        body: Body,
        mut permit: Permit,
    ) -> Result<(Batch, Permit)> {
        let charge = |permit: &mut Permit, size| permit.resize(with_overhead(size) as u64);
        let cure = "a batch also has a limit of 64 MiB once decoded, so send smaller batches";
        let bytes = receive(body, limits::REQUEST_BYTES, cure, |size| charge(&mut permit, size)).await?;
        let declared = declared_size(format, &bytes)?;
        let mut size = declared.bytes.max(bytes.len());
        if declared.may_repeat {
            charge(&mut permit, size)?;
            let body = bytes.clone();
            let measure = move || Ok((decoded_size(format, &body)?.max(size), permit));
            (size, permit) = self.in_turn(size, measure).await?;
        }
        charge(&mut permit, size)?;
        let decode = move || {
            let batch = decode_batch(format, bytes)?;
            charge(&mut permit, batch.payloads.byte_len() + batch.len() * BYTES_PER_NODE)?;
            Ok((batch, permit))
        };
        if size <= SMALL_BYTES { decode() } else { self.in_turn(size, decode).await }
    }

    /// Not on the engine's compute threads, where it would queue behind queries. The turn goes with the job, which
    /// runs on if the client leaves.
    async fn in_turn<T: Send + 'static>(
        &self,
        size: usize,
        decode: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let weight = size.min(limits::BATCH_BYTES).max(self.least_turn);
        let turn = self.decoding.clone().acquire_many_owned(weight as u32).await;
        let decoded = tokio::task::spawn_blocking(move || {
            let _turn = turn.expect("never closed");
            crate::panics::run_contained(decode)
        });
        decoded.await.map_err(|_| Error::unavailable("decoding the batch failed inside the node"))?
    }

    /// Small calls, such as lookups of parents, are never refused.
    pub async fn receive_peer_call(&self, body: Body) -> Result<(Bytes, Permit)> {
        let mut permit = self.pool.empty_permit(PEERS);
        let charge = |size| if size > SMALL_BYTES { permit.resize(size as u64) } else { Ok(()) };
        Ok((receive(body, PEER_CALL_BYTES, "send smaller batches", charge).await?, permit))
    }
}

/// The body of a query, which its own permit covers.
pub async fn receive_question(permit: &mut Permit, body: Body) -> Result<Bytes> {
    let charge = |size| permit.resize(query_places(PARSED_GROWTH * size));
    receive(body, limits::UNION_REQUEST_BYTES, "ask for fewer paths", charge).await
}

/// An append also holds its own state and its connection's buffers, which grow with the body up to a limit.
/// Beside a body of 1 MiB they no longer matter.
fn with_overhead(size: usize) -> usize {
    (size + (2 * size).min(128 << 10)).clamp(64 << 10, 1 << 20).max(size)
}

fn announced_size(body: &Body) -> usize {
    usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX)
}

/// Collects a body. `charge` is asked before it takes memory: once if its length is declared, and
/// otherwise as it grows.
async fn receive(
    mut body: Body,
    most: usize,
    cure: &str,
    mut charge: impl FnMut(usize) -> Result<()>,
) -> Result<Bytes> {
    let mut admit = |size: usize| {
        if size <= most {
            return charge(size);
        }
        Err(Code::TooLarge.error(format!("a request's body may have at most {most} bytes; {cure}")))
    };
    let declared = announced_size(&body);
    admit(declared)?;
    let mut whole = Vec::new();
    while let Some(frame) = body.frame().await {
        let Ok(chunk) = frame.map_err(|error| body_error(&error))?.into_data() else { continue };
        if whole.is_empty() {
            if chunk.len() == declared && body.is_end_stream() {
                return Ok(chunk);
            }
            whole.reserve_exact(declared);
        }
        if whole.len() + chunk.len() > declared {
            admit(whole.len() + chunk.len())?;
        }
        whole.extend_from_slice(&chunk);
    }
    Ok(whole.into())
}
