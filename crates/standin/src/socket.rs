//! A connection whose bytes pass at the pace of its caller's link. What has not passed stays in the socket, so
//! the caller sees its upload stall, and a reply arrive bit by bit.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::behaviour::Direction;
use crate::server::State;

pub struct Socket {
    stream: TcpStream,
    state: Arc<State>,
    /// Known from the head of the first request on.
    caller: Arc<OnceLock<String>>,
    turns: [Turn; 2],
}

/// Bytes that are booked on the link, and may move once the wait is over.
#[derive(Default)]
struct Turn {
    bytes: usize,
    wait: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub fn new(stream: TcpStream, state: Arc<State>, caller: Arc<OnceLock<String>>) -> Self {
        Socket { stream, state, caller, turns: Default::default() }
    }

    fn limit(&self) -> Option<f64> {
        self.state.behaviour.link_limit(self.caller.get()?)
    }

    /// How many of `wanted` bytes may move now.
    fn poll_turn(
        &mut self,
        cx: &mut Context,
        direction: Direction,
        wanted: usize,
        limit: f64,
    ) -> Poll<usize> {
        let turn = &mut self.turns[direction as usize];
        if let (0, Some(caller)) = (turn.bytes, self.caller.get()) {
            let (bytes, passed) = self.state.behaviour.links.of(caller).book(direction, wanted, limit);
            *turn = Turn { bytes, wait: (passed > Instant::now()).then(|| Box::pin(sleep_until(passed))) };
        }
        if let Some(wait) = &mut turn.wait {
            ready!(wait.as_mut().poll(cx));
        }
        Poll::Ready(turn.bytes.min(wanted))
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<Result<()>> {
        let Some(limit) = self.limit() else { return Pin::new(&mut self.stream).poll_read(cx, buffer) };
        let room = buffer.initialize_unfilled_to(buffer.remaining().min(64 << 10));
        let waiting = ready!(self.stream.poll_peek(cx, &mut ReadBuf::new(room)))?;
        let allowed = ready!(self.poll_turn(cx, Direction::Up, waiting, limit));
        let mut part = ReadBuf::new(&mut room[..allowed]);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut part))?;
        let read = part.filled().len();
        buffer.advance(read);
        self.turns[Direction::Up as usize].bytes -= read;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<Result<usize>> {
        let (Some(limit), Some(first)) = (self.limit(), slices.iter().find(|slice| !slice.is_empty())) else {
            return Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        };
        // One turn serves a reply's head and its body.
        let wanted = slices.iter().map(|slice| slice.len()).sum();
        let allowed = ready!(self.poll_turn(cx, Direction::Down, wanted, limit)).min(first.len());
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, &first[..allowed]))?;
        self.turns[Direction::Down as usize].bytes -= written;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
