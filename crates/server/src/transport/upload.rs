//! A request's body, which must keep arriving, and is read to its end even if the request is refused.
//!
//! Closing a socket with bytes unread resets it, and a client that writes its whole request before it reads would
//! see that and not our refusal. But no pool counts a refused request. So once the reply has left, the connection
//! is taken from hyper and its buffers, and the [`Rest`] is skipped on the bare socket.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use hyper::Request;
use hyper::body::Incoming;
use hyper::header::EXPECT;
use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};

/// A body holds its room from its first byte, so one that trickles is cut like one that stops.
const MIN_BYTES_PER_SECOND: f64 = 64.0 * 1024.0;
/// The most that is read of a refused body.
const DISCARD_BYTES: u64 = 1 << 30;
const SKIPPED_AT_ONCE: usize = 64 << 10;

#[derive(Clone, Copy)]
struct Pace {
    patience: Duration,
    /// Each byte moves it a little, to at most `patience` from now.
    deadline: Instant,
    received: u64,
}

impl Pace {
    fn note(&mut self, bytes: usize) {
        let earned = Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND);
        self.deadline = (Instant::now() + self.patience).min(self.deadline + earned);
        self.received += bytes as u64;
    }
}

pub struct Upload {
    /// `None` once it has ended or failed.
    body: Option<Incoming>,
    pace: Pace,
    timer: Option<Pin<Box<Sleep>>>,
    /// False while the client waits for our `100 Continue`.
    flowing: bool,
    /// Where it goes if it is dropped before its end.
    leftover: Option<Leftover>,
}

impl Upload {
    pub fn wrap(request: Request<Incoming>, patience: Duration, leftover: &Leftover) -> Request<Upload> {
        let flowing = !request.headers().contains_key(EXPECT);
        let pace = Pace { patience, deadline: Instant::now() + patience, received: 0 };
        // Hyper has passed the end of the body before.
        *leftover.0.lock() = None;
        request.map(|body| Upload {
            body: Some(body),
            pace,
            timer: None,
            flowing,
            leftover: Some(leftover.clone()),
        })
    }

    fn poll_deadline(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(self.pace.deadline)));
        timer.as_mut().reset(self.pace.deadline);
        timer.as_mut().poll(context)
    }
}

/// Anything on the way may cut a body, and the same request succeeds if it is sent again.
fn explain(error: &hyper::Error) -> Error {
    let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<io::Error>());
    match cause.map(io::Error::kind) {
        Some(io::ErrorKind::InvalidInput | io::ErrorKind::InvalidData) => {
            Code::BadRequest.error("the request's body is badly framed")
        }
        _ => Error::unavailable("the request's body was cut before its end"),
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>>>> {
        self.flowing = true;
        let Some(body) = &mut self.body else { return Poll::Ready(None) };
        let end = match Pin::new(body).poll_frame(context) {
            Poll::Ready(Some(Ok(frame))) => {
                self.pace.note(frame.data_ref().map_or(0, Bytes::len));
                return Poll::Ready(Some(Ok(frame)));
            }
            Poll::Ready(Some(Err(error))) => Some(explain(&error)),
            Poll::Ready(None) => None,
            Poll::Pending => {
                ready!(self.poll_deadline(context));
                Some(Error::unavailable("the request's body stopped arriving, or came slower than 64 KiB/s"))
            }
        };
        self.body = None;
        Poll::Ready(end.map(Err))
    }

    fn is_end_stream(&self) -> bool {
        self.body.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or(SizeHint::with_exact(0), Incoming::size_hint)
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(leftover) = self.leftover.take().filter(|_| self.flowing && !self.is_end_stream()) {
            *leftover.0.lock() =
                Some(Upload { body: self.body.take(), timer: None, leftover: None, ..*self });
        }
    }
}

/// The body of a connection's request, if its handler has dropped it unread.
#[derive(Clone, Default)]
pub struct Leftover(Arc<Mutex<Option<Upload>>>);

impl Leftover {
    /// Throws away what hyper has handed over, and says what it has not.
    pub fn discard(&self, context: &mut Context<'_>) -> Option<Rest> {
        let mut slot = self.0.lock();
        while let Some(upload) = slot.as_mut().filter(|upload| !upload.is_end_stream()) {
            match Pin::new(&mut *upload).poll_frame(context) {
                Poll::Pending => return Some(Rest { bytes: upload.size_hint().exact(), pace: upload.pace }),
                Poll::Ready(Some(Ok(_))) if upload.pace.received < DISCARD_BYTES => {}
                Poll::Ready(_) => break,
            }
        }
        *slot = None;
        None
    }

    pub fn is_chunked(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|upload| upload.size_hint().exact().is_none())
    }
}

/// What is still to come of a body that nobody wants.
pub struct Rest {
    /// Only hyper can find the end of a chunked one.
    pub bytes: Option<u64>,
    pace: Pace,
}

impl Rest {
    /// Reads it with no buffer that outlasts a read, and says whether the next byte begins a request.
    pub async fn skip(
        mut self,
        socket: &mut (impl AsyncRead + Unpin),
        on_read: impl Fn(),
    ) -> io::Result<bool> {
        let mut left = self.bytes.unwrap_or(u64::MAX);
        while left > 0 && self.pace.received < DISCARD_BYTES {
            let read = poll_fn(|context| {
                let mut space = [const { MaybeUninit::uninit() }; SKIPPED_AT_ONCE];
                let mut into = ReadBuf::uninit(&mut space[..left.min(SKIPPED_AT_ONCE as u64) as usize]);
                Pin::new(&mut *socket).poll_read(context, &mut into).map_ok(|()| into.filled().len())
            });
            let read = timeout_at(self.pace.deadline, read).await??;
            if read == 0 {
                break;
            }
            left -= read as u64;
            self.pace.note(read);
            on_read();
        }
        Ok(left == 0)
    }
}
