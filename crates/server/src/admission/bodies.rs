//! Takes in request bodies, charging each for its size as sent, as declared and at last as decoded.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use rootline_protocol::{
    Error, Format, Received, Result, declared_size, decode_arriving_json, decoded_size, limits, receive_batch,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::arrival::Arrival;
use super::door::Door;
use super::{Caller, PEERS, Permit, Pool, query_places};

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
    pub async fn receive_batch(
        &self,
        caller: Caller,
        format: Format,
        body: Body,
    ) -> Result<(Received, Permit)> {
        let cure = "a batch also has a limit of 64 MiB once decoded, so send smaller batches";
        let body = Arrival::new(body, limits::REQUEST_BYTES, cure);
        let declared = body.size;
        let permit = self.pool.admit(caller, with_overhead(0) as u64);
        let permit = permit.map_err(|refusal| self.door.defer(refusal, declared))?;
        let ticket = self.door.enter(caller, declared).await?;
        let mut batch = pin!(self.receive_and_decode(format, body, permit));
        let prompt = timeout(PROMPT_BODY, &mut batch).await;
        drop(ticket);
        if let Ok(batch) = prompt { batch } else { batch.await }
    }

    /// For an append that another node has received `since` then, or the opening of a stream.
    pub async fn wait_for_cpu(&self, caller: Caller, since: Instant, bytes: usize) -> Result<()> {
        self.door.enter_after(since, caller, bytes).await.map(drop)
    }

    async fn receive_and_decode(
        &self,
        format: Format,
        mut body: Arrival,
        mut permit: Permit,
    ) -> Result<(Received, Permit)> {
        let charge = |permit: &mut Permit, size| permit.resize(with_overhead(size) as u64);
        let settle = move |batch: Received, mut permit| {
            charge(&mut permit, batch.payloads.byte_len() + batch.len() * BYTES_PER_NODE)?;
            Ok((batch, permit))
        };
        let room = if format == Format::Json { self.pool.share() as usize } else { usize::MAX };
        let bytes = body.collect_within(room, |size| charge(&mut permit, size)).await?;
        if body.size > room {
            // It has a whole share, so there is one at a time.
            return aside(move || {
                settle(body.read_rest(|rest| decode_arriving_json(bytes, rest))?.into(), permit)
            })
            .await;
        }
        let declared = declared_size(format, &bytes)?;
        let mut size = declared.bytes.max(bytes.len());
        if declared.may_repeat {
            charge(&mut permit, size)?;
            let body = bytes.clone();
            let measure = move || Ok((decoded_size(format, &body)?.max(size), permit));
            (size, permit) = self.in_turn(size, measure).await?;
        }
        charge(&mut permit, size)?;
        let decode = move || settle(receive_batch(format, bytes)?, permit);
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
        aside(move || {
            let _turn = turn.expect("never closed");
            decode()
        })
        .await
    }

    /// A command that a client sent to another node. It may wait here for as long as if it had come directly, so it costs as much.
    pub async fn receive_forwarded(&self, body: Body) -> Result<(Bytes, Permit)> {
        self.receive_from_peer(body, with_overhead).await
    }

    /// Small calls, such as lookups of parents, are never refused.
    pub async fn receive_peer_call(&self, body: Body) -> Result<(Bytes, Permit)> {
        self.receive_from_peer(body, |size| if size > SMALL_BYTES { size } else { 0 }).await
    }

    async fn receive_from_peer(&self, body: Body, cost: fn(usize) -> usize) -> Result<(Bytes, Permit)> {
        let mut permit = self.pool.empty_permit(PEERS);
        let charge = |size| permit.resize(cost(size) as u64);
        Ok((Arrival::new(body, PEER_CALL_BYTES, "send smaller batches").collect(charge).await?, permit))
    }
}

async fn aside<T: Send + 'static>(decode: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let decoded = tokio::task::spawn_blocking(move || crate::panics::run_contained(decode));
    decoded.await.map_err(|_| Error::unavailable("decoding the batch failed inside the node"))?
}

/// The body of a query, which its own permit covers.
pub async fn receive_question(permit: &mut Permit, body: Body) -> Result<Bytes> {
    let charge = |size| permit.resize(query_places(PARSED_GROWTH * size));
    Arrival::new(body, limits::UNION_REQUEST_BYTES, "ask for fewer paths").collect(charge).await
}

pub async fn receive_sql(permit: &mut Permit, body: Body) -> Result<Bytes> {
    let charge = |size| permit.resize(query_places(PARSED_GROWTH * size));
    Arrival::new(body, limits::SQL_BYTES, "send a shorter query").collect(charge).await
}

/// An append also holds its own state and its connection's buffers, which grow with the body up to a limit.
/// Beside a body of 1 MiB they no longer matter.
fn with_overhead(size: usize) -> usize {
    (size + (2 * size).min(128 << 10)).clamp(64 << 10, 1 << 20).max(size)
}
