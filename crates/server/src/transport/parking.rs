//! Lets a connection give up its buffers between requests.
//!
//! Hyper keeps about 40 KB for a connection that has carried an append, and a node must hold 10,000 whatever
//! its memory. A **parked** connection is only its socket. It is handed to hyper again when more bytes come.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use hyper::rt::{Sleep, Timer};
use hyper_util::rt::TokioTimer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// What hyper is doing with one connection. As its timer, this sees it wait for a request's head, since
/// nothing else is timed.
#[derive(Clone, Default)]
pub struct Watch(Arc<State>);

#[derive(Default)]
struct State {
    awaits_head: AtomicBool,
    is_replying: AtomicBool,
    is_writing: AtomicBool,
    is_relayed: AtomicBool,
}

/// Lives until hyper has taken the whole reply.
pub struct Replying(Watch);

impl Drop for Replying {
    fn drop(&mut self) {
        self.0.0.is_replying.store(false, Relaxed);
    }
}

impl Watch {
    pub fn note_request(&self) -> Replying {
        self.0.awaits_head.store(false, Relaxed);
        self.0.is_replying.store(true, Relaxed);
        Replying(self.clone())
    }

    /// Says that the reader is a node, which passes the replies on to its clients.
    pub fn note_relay(&self) {
        self.0.is_relayed.store(true, Relaxed);
    }

    pub fn is_relayed(&self) -> bool {
        self.0.is_relayed.load(Relaxed)
    }

    /// Whether a request has come whose reply has not all left.
    pub fn is_busy(&self) -> bool {
        self.0.is_replying.load(Relaxed) || self.0.is_writing.load(Relaxed)
    }

    /// Whether hyper holds nothing but the start of a head.
    pub fn is_between_requests(&self) -> bool {
        self.0.awaits_head.load(Relaxed) && !self.0.is_writing.load(Relaxed)
    }
}

impl Timer for Watch {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(WaitForHead(self.clone(), TokioTimer::new().sleep_until(deadline)))
    }
}

struct WaitForHead(Watch, Pin<Box<dyn Sleep>>);

impl Sleep for WaitForHead {}

impl Future for WaitForHead {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.0.awaits_head.store(true, Relaxed);
        self.1.as_mut().poll(context)
    }
}

/// A socket that can take back what was read from it.
pub struct Socket<S> {
    inner: S,
    pub unread: Vec<u8>,
    watch: Watch,
}

impl<S: AsyncRead + Unpin> Socket<S> {
    pub fn new(inner: S, watch: Watch) -> Self {
        Socket { inner, unread: Vec::new(), watch }
    }

    /// Waits for one more byte, and says whether it came before the end. It `has_more` if hyper has not seen
    /// all that was taken back.
    pub async fn wait_for_more(&mut self, has_more: bool) -> io::Result<bool> {
        // Hyper may finish with no more reading, and must not then seem to wait.
        self.watch.0.awaits_head.store(false, Relaxed);
        if has_more {
            return Ok(true);
        }
        let mut byte = [0];
        let read = self.inner.read(&mut byte).await?;
        self.unread.extend(&byte[..read]);
        Ok(read > 0)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.inner).poll_read(context, into);
        }
        let fits = self.unread.len().min(into.remaining());
        into.put_slice(self.unread.drain(..fits).as_slice());
        if self.unread.is_empty() {
            self.unread = Vec::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.watch.0.is_writing.store(true, Relaxed);
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    /// Hyper flushes only once its own buffer is empty.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.inner).poll_flush(context))?;
        self.watch.0.is_writing.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.watch.0.is_writing.store(true, Relaxed);
        let ended = ready!(Pin::new(&mut self.inner).poll_shutdown(context));
        self.watch.0.is_writing.store(false, Relaxed);
        Poll::Ready(ended)
    }
}
