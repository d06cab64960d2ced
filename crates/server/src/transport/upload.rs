//! A request's body, which must keep arriving, and is read to its end even if the request is refused.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use http_body_util::{BodyExt, Limited};
use hyper::Request;
use hyper::body::Incoming;
use hyper::header::EXPECT;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::sync::DropGuard;

/// A body holds its room from its first byte, so one that trickles is cut like one that stops.
const MIN_BYTES_PER_SECOND: f64 = 64.0 * 1024.0;
/// The most that is read of a refused body.
const DISCARD_BYTES: usize = 1 << 30;

pub struct Upload {
    /// `None` once it has ended or failed.
    body: Option<Incoming>,
    patience: Duration,
    /// Each byte moves it a little, to at most `patience` from now.
    deadline: Instant,
    timer: Option<Pin<Box<Sleep>>>,
    /// False while the client waits for our `100 Continue`.
    flowing: bool,
    discarding: bool,
    /// Dropped once the body has been read or thrown away.
    reading: Option<DropGuard>,
}

impl Upload {
    pub fn wrap(
        request: Request<Incoming>,
        patience: Duration,
        reading: Option<DropGuard>,
    ) -> Request<Upload> {
        let flowing = !request.headers().contains_key(EXPECT);
        let deadline = Instant::now() + patience;
        request.map(|body| Upload {
            body: Some(body),
            patience,
            deadline,
            timer: None,
            flowing,
            discarding: false,
            reading,
        })
    }

    fn poll_deadline(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(self.deadline)));
        timer.as_mut().reset(self.deadline);
        timer.as_mut().poll(context)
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
                let earned = frame.data_ref().map_or(0, Bytes::len) as f64 / MIN_BYTES_PER_SECOND;
                let latest = Instant::now() + self.patience;
                self.deadline = latest.min(self.deadline + Duration::from_secs_f64(earned));
                return Poll::Ready(Some(Ok(frame)));
            }
            Poll::Ready(Some(Err(_))) => {
                Some(Code::BadRequest.error("the request's body is cut or badly framed"))
            }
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
    /// Closing a socket with bytes unread resets it, and a client that writes its whole request before
    /// it reads would see that and not our refusal. The refusal itself does not wait for this.
    fn drop(&mut self) {
        if self.flowing && !self.discarding && !self.is_end_stream() {
            let rest = Upload {
                body: self.body.take(),
                timer: None,
                discarding: true,
                reading: self.reading.take(),
                ..*self
            };
            let mut rest = Limited::new(rest, DISCARD_BYTES);
            tokio::spawn(async move { while let Some(Ok(_)) = rest.frame().await {} });
        }
    }
}
