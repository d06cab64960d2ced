//! Cuts off a client that has stopped reading.
//!
//! Linux calls a socket writable only once a third of its buffer has drained, and that may be over a megabyte.
//! A slow reader would look like one that has stopped. But a write succeeds as soon as there is any room, so one
//! is tried now and then without being called.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::{Errno, read, writev};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::parking::Watch;

const TRIES: u32 = 20;
/// A relaying node's buffers hide a slow client's progress, and that node watches the client itself.
const TIMES_FOR_A_RELAY: u32 = 100;

/// A socket whose writes fail once it has taken nothing for `patience`.
pub struct Patient {
    socket: TcpStream,
    patience: Duration,
    watch: Watch,
    /// Since when it takes nothing, and the next try.
    stall: Option<(Instant, Pin<Box<Sleep>>)>,
    /// The last try succeeded, so there may be more room.
    is_filling: bool,
    /// The runtime has yet to call the socket readable, although a request may have waited in it for long.
    is_new: bool,
}

impl Patient {
    pub fn new(socket: TcpStream, patience: Duration, watch: Watch) -> Self {
        Patient { socket, patience, watch, stall: None, is_filling: false, is_new: true }
    }
}

impl AsyncRead for Patient {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let polled = Pin::new(&mut self.socket).poll_read(context, into);
        self.is_new &= polled.is_pending();
        if !self.is_new {
            return polled;
        }
        // Only the kernel knows, and a full node closes a connection that seems silent.
        match read(&self.socket, into.initialize_unfilled()) {
            Err(Errno::AGAIN) => Poll::Pending,
            bytes => Poll::Ready(bytes.map(|bytes| into.advance(bytes)).map_err(Into::into)),
        }
    }
}

impl AsyncWrite for Patient {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Patient { socket, patience, watch, stall, is_filling, .. } = self.get_mut();
        if let Poll::Ready(written) = Pin::new(&mut *socket).poll_write_vectored(context, slices) {
            (*stall, *is_filling) = (None, false);
            return Poll::Ready(written);
        }
        let pause = *patience / TRIES;
        let patience = *patience * if watch.is_relayed() { TIMES_FOR_A_RELAY } else { 1 };
        loop {
            let (since, next_try) = stall.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(pause))));
            if !std::mem::take(is_filling) {
                ready!(next_try.as_mut().poll(context));
            }
            match writev(&*socket, slices) {
                Err(Errno::AGAIN) if since.elapsed() < patience => {
                    next_try.as_mut().reset(Instant::now() + pause)
                }
                Err(Errno::AGAIN) => return Poll::Ready(Err(io::ErrorKind::TimedOut.into())),
                written => {
                    (*stall, *is_filling) = (None, true);
                    return Poll::Ready(Ok(written?));
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
