//! One attempt at a request, which the store's client can ask about and report to.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::{GetResult, GetResultPayload};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Class;
use crate::base::Transfer;
use crate::base::limits::{STORE_DEADLINE, percent};

/// Each of many transfers on a slow link may go this long without a packet.
const LONGEST_SILENCE: Duration = percent(STORE_DEADLINE, 50);
/// A much faster body moves this many times as much, besides what any new connection may get at once.
const FASTER: usize = 4;
const FIRST_ROUND_BYTES: usize = 16 << 10;

tokio::task_local! {
    static PROGRESS: Arc<Mutex<Progress>>;
}

pub struct Progress {
    pub transfer: Transfer,
    class: Class,
    is_hedge: bool,
    pub has_lost: bool,
    pub has_failed: bool,
    pub body: Option<Body>,
}

/// Of the reply.
#[derive(Clone, Copy)]
pub struct Body {
    pub began: Instant,
    pub moved: Instant,
    pub bytes: usize,
}

/// Whether another attempt has already answered the request that this task is making.
pub fn has_lost_its_race() -> bool {
    PROGRESS.try_with(|progress| progress.lock().has_lost).unwrap_or(false)
}

/// Tells a store's client that the request which it is sending need not be sent.
pub fn is_hedge() -> bool {
    PROGRESS.try_with(|progress| progress.lock().is_hedge).unwrap_or(false)
}

/// Tells a store's client that commits or the failure detector wait for the request which it is sending.
pub fn is_urgent() -> bool {
    // Probes are sent with no attempt around them.
    PROGRESS.try_with(|progress| progress.lock().class <= Class::Record).unwrap_or(true)
}

/// Reports how the body of this task's `reply` gets on.
pub fn watched(mut reply: GetResult) -> GetResult {
    reply.payload = match (reply.payload, PROGRESS.try_get()) {
        (GetResultPayload::Stream(chunks), Ok(progress)) => {
            progress.lock().note_head(reply.range.end.saturating_sub(reply.range.start) as usize);
            GetResultPayload::Stream(
                chunks.inspect_ok(move |chunk| progress.lock().note(chunk.len())).boxed(),
            )
        }
        (payload, _) => payload,
    };
    reply
}

/// This task's reply has no body, and so says nothing of the link.
pub fn note_empty_reply() {
    let _or_is_a_probe = PROGRESS.try_with(|progress| progress.lock().transfer.resize(0));
}

impl Progress {
    pub fn new(transfer: Transfer, class: Class, is_hedge: bool) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Progress {
            transfer,
            class,
            is_hedge,
            has_lost: false,
            has_failed: false,
            body: None,
        }))
    }

    pub async fn watch<T, E>(
        progress: Arc<Mutex<Self>>,
        attempt: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let answer = PROGRESS.scope(progress.clone(), attempt).await;
        let answer = answer.inspect_err(|_| progress.lock().has_failed = true)?;
        let Progress { transfer, body, .. } = &*progress.lock();
        transfer.note_end(body.map(|body| body.moved - body.began));
        Ok(answer)
    }

    fn note_head(&mut self, body_bytes: usize) {
        self.transfer.resize(body_bytes);
        self.body = Some(Body { began: Instant::now(), moved: Instant::now(), bytes: 0 });
    }

    fn note(&mut self, bytes: usize) {
        let body = self.body.as_mut().expect("the head has come");
        (body.moved, body.bytes) = (Instant::now(), body.bytes + bytes);
        if !self.is_hedge {
            self.transfer.note_progress(body.bytes, body.began.elapsed());
        }
    }
}

impl Body {
    pub fn is_arriving(&self) -> bool {
        self.moved.elapsed() < LONGEST_SILENCE
    }

    pub fn is_much_faster_than(&self, earlier: &Body) -> bool {
        let meanwhile = earlier.bytes as f64 * self.began.elapsed().div_duration_f64(earlier.began.elapsed());
        self.bytes > FASTER * meanwhile as usize + FIRST_ROUND_BYTES
    }
}
