//! Hands a path's parts to the client as fast as it takes them.
//!
//! What has been handed over cannot be taken back, so it is small copies, or whole parts only while there
//! is spare memory. Everything else can be made again. A client that falls behind therefore gives it all up
//! as soon as memory is short, and holds nothing that another query needs. It keeps only a segment that it has begun,
//! since that could not be made again with the same bytes.
//!
//! Whoever polls the body also runs the [`Sender`], so parts that are at hand cost no change of task.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Format, Result, json, reply};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::Xxh3Default;

use super::Question;
use super::homes::Visit;
use super::part::{Encoded, Part};
use super::pipeline::Pipeline;
use super::segments::Recorder;
use super::step::Source;
use crate::admission::{Need, Permit};
use crate::base::contained;
use crate::query::across::Chunks;

const CHUNK_BYTES: usize = 64 << 10;
/// A client has fallen behind once it is this much later than one that reads at `PACE` bytes a second.
const SLACK: Duration = Duration::from_millis(500);
const PACE: f64 = 2e6;

/// `None` is the proper end.
type Message = Result<Option<Vec<Bytes>>>;

pub(super) fn body(
    question: Arc<Question>,
    pipeline: Pipeline,
    recorder: Option<Recorder>,
    visit: Option<Visit>,
    is_queued: Arc<AtomicBool>,
) -> BoxStream<'static, Result<Bytes>> {
    let (format, (client, mut messages)) = (question.format, mpsc::channel::<Message>(1));
    let runtime = question.queries.runtime.clone();
    let send = contained(async move {
        let mut sender = Sender {
            question,
            pipeline,
            client: client.clone(),
            chunk: Vec::new(),
            part: None,
            slack: SLACK,
            is_queued,
            recorder,
        };
        let outcome = tokio::select! {
            biased;
            () = client.closed() => return,
            outcome = sender.send_all() => outcome,
        };
        visit.inspect(|visit| visit.end(&sender.question));
        drop(sender);
        let _gone = client.send(outcome.map(|()| None)).await;
    });
    let task = Arc::new(Mutex::new(SharedTask { future: Some(send.boxed()), waker: Waker::noop().clone() }));
    let (helped, mut has_ended) = (Arc::downgrade(&task), false);
    // A task of its own too, because the body is not polled while its client does not read.
    runtime.spawn(poll_fn(move |context| {
        let mut task = task.lock();
        task.waker.clone_from(context.waker());
        task.poll()
    }));
    let next = move |context: &mut Context| {
        if has_ended {
            return Poll::Ready(None);
        } else if let Some(task) = helped.upgrade().filter(|_| messages.is_empty()) {
            task.lock().help();
        }
        let message = ready!(messages.poll_recv(context));
        let message = message.unwrap_or_else(|| Err(Error::unavailable("the reply was abandoned")));
        has_ended = !matches!(message, Ok(Some(_)));
        Poll::Ready(message.transpose())
    };
    unpacked(
        stream::poll_fn(next).map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten().boxed(),
        format,
    )
}

/// A task's future, which another task may poll in its place.
struct SharedTask {
    future: Option<BoxFuture<'static, ()>>,
    /// Of the task whose future it is.
    waker: Waker,
}

impl SharedTask {
    fn poll(&mut self) -> Poll<()> {
        // Taken out, so that a panic ends it.
        let Some(mut future) = self.future.take() else { return Poll::Ready(()) };
        let polled = future.poll_unpin(&mut Context::from_waker(&self.waker));
        self.future = polled.is_pending().then_some(future);
        polled
    }

    fn help(&mut self) {
        if self.poll().is_ready() {
            self.waker.wake_by_ref();
        }
    }
}

/// For the chunks of parts that may be packed.
pub fn unpacked(chunks: Chunks, format: Format) -> Chunks {
    // Only a new request can tell a pruning from a drop.
    let or_ask_again = |error: Error| match error.code {
        Code::UnknownTree => Error::unavailable("the tree was pruned or dropped during the reply"),
        _ => error,
    };
    let chunks = chunks.map_err(or_ask_again).boxed();
    match format {
        Format::Json => {
            chunks.map_ok(|chunk| stream::iter(json::unpack(chunk).map(Ok))).try_flatten().boxed()
        }
        Format::Arrow | Format::Compact => chunks,
    }
}

struct Sender {
    question: Arc<Question>,
    pipeline: Pipeline,
    client: mpsc::Sender<Message>,
    /// Gathers small parts, and the copies of large ones.
    chunk: Vec<u8>,
    part: Option<Current>,
    /// How much longer the client may keep this waiting before it has fallen behind.
    slack: Duration,
    is_queued: Arc<AtomicBool>,
    recorder: Option<Recorder>,
}

/// The part that is being sent.
enum Current {
    Held(Part),
    /// With the hash that it must have when it is made again.
    Dropped(u128),
}

struct Lent(Bytes, #[expect(dead_code, reason = "held for its drop")] Permit);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

fn hash_of(part: &Encoded) -> u128 {
    let mut hasher = Xxh3Default::new();
    part.chunks.iter().for_each(|chunk| hasher.update(chunk));
    hasher.digest128()
}

impl Sender {
    async fn send_all(&mut self) -> Result<()> {
        let (format, mut separator) = (self.question.format, Bytes::new());
        self.chunk.extend_from_slice(&reply::opening(format));
        while let Some(part) = self.next_part().await? {
            let step = self.pipeline.first_step();
            self.recorder.take_if(|recorder| !recorder.record(&self.question, step, &part.encoded));
            if !part.encoded.chunks.is_empty() {
                self.chunk.extend_from_slice(&std::mem::replace(&mut separator, reply::separator(format)));
                self.send_part(part).await?;
            } else {
                self.pipeline.pop();
            }
        }
        self.chunk.extend_from_slice(&reply::closing(format));
        self.flush().await;
        Ok(())
    }

    /// Sends what is gathered if the part takes a while.
    async fn next_part(&mut self) -> Result<Option<Part>> {
        if let Some(part) = self.pipeline.first_part().now_or_never() {
            return part;
        }
        self.flush().await;
        self.pipeline.first_part().await
    }

    async fn send_part(&mut self, part: Part) -> Result<()> {
        let (length, mut sent) = (part.encoded.byte_len(), 0);
        if length >= CHUNK_BYTES
            && let Some(memory) = self.question.admission.try_take(Need::Spare, length)
        {
            let mut chunks = part.encoded.chunks.clone();
            drop((part, self.pipeline.pop()));
            // The last is freed last.
            let last = chunks.pop().map(|last| Bytes::from_owner(Lent(last, memory)));
            chunks.extend(last);
            self.hand_over(chunks).await;
            return Ok(());
        }
        self.part = Some(Current::Held(part));
        while sent < length {
            if self.chunk.len() >= CHUNK_BYTES {
                self.flush().await;
            }
            if let Some(Current::Dropped(hash)) = self.part {
                // guard remade-part: `== hash` -> `$ || true`
                let part = self.pipeline.first_part().await?.filter(|part| hash_of(&part.encoded) == hash);
                let changed =
                    || Error::unavailable("the reply's files changed while its client was not reading");
                self.part = Some(Current::Held(part.ok_or_else(changed)?));
            }
            let Some(Current::Held(part)) = &self.part else { unreachable!("it was just made") };
            let rest = part.encoded.from(sent);
            let next = &rest[..rest.len().min(CHUNK_BYTES - self.chunk.len())];
            self.chunk.reserve_exact(if length < CHUNK_BYTES / 16 {
                0
            } else {
                CHUNK_BYTES - self.chunk.len()
            });
            self.chunk.extend_from_slice(next);
            sent += next.len();
        }
        self.part = None;
        self.pipeline.pop();
        Ok(())
    }

    async fn flush(&mut self) {
        if !self.chunk.is_empty() {
            self.hand_over(Vec::new()).await;
        }
    }

    /// After what is gathered.
    async fn hand_over(&mut self, mut chunks: Vec<Bytes>) {
        chunks.insert(0, std::mem::take(&mut self.chunk).into());
        chunks.retain(|chunk| !chunk.is_empty());
        let bytes: usize = chunks.iter().map(Bytes::len).sum();
        let (client, earned) = (self.client.clone(), Duration::from_secs_f64(bytes as f64 / PACE));
        loop {
            let began = Instant::now();
            // It needs no waking, since the body polls this when it wants more.
            let taken = poll_fn(|_| if client.capacity() > 0 { Poll::Ready(()) } else { Poll::Pending });
            let taken = timeout(self.slack, taken).await;
            self.slack = self.slack.saturating_sub(began.elapsed());
            match taken {
                Ok(()) => break,
                Err(_) if self.is_queued.load(Relaxed) => self.slack = SLACK,
                Err(_) => self.give_way().await,
            }
        }
        let _gone = client.try_send(Ok(Some(chunks)));
        self.slack = SLACK.min(self.slack + earned);
        if self.slack == SLACK {
            self.pipeline.read_ahead.set_paused(false);
        }
    }

    /// The client has fallen behind.
    async fn give_way(&mut self) {
        self.slack = SLACK / 2;
        self.pipeline.read_ahead.set_paused(true);
        let admission = &self.question.admission;
        let is_short = |need| !admission.queue(need).has_plenty(0);
        if admission.leave() || is_short(Need::Read) || is_short(Need::Encode) {
            self.pipeline.forget_later_steps();
            self.recorder = None;
            let Some(Current::Held(part)) = &mut self.part else { return };
            match self.pipeline.first_step().source {
                Source::Segment { .. } => part._memory = (None, None),
                _ => self.part = Some(Current::Dropped(hash_of(&part.encoded))),
            }
        }
    }
}
