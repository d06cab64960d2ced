//! Breaks the connection of a request that is given up. Hyper would first send the rest of its body, and so take
//! the link from the next attempt.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::MapOk;
use futures::task::AtomicWaker;
use http::{Extensions, Request, Response, Uri};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::Error;
use hyper_util::client::legacy::connect::{
    CaptureConnection, Connect, Connected, Connection, capture_connection,
};
use tower_service::Service;

use super::connections::Pool;

/// Hangs up if it is dropped before the reply has begun.
pub(super) async fn ask<C>(
    pool: &Pool<C>,
    mut request: Request<Full<Bytes>>,
) -> Result<Response<Incoming>, Error>
where
    Breakable<C>: Connect + Clone + Send + Sync + 'static,
{
    let mut unanswered = Unanswered(Some(capture_connection(&mut request)));
    let response = pool.request(request).await?;
    unanswered.0 = None;
    Ok(response)
}

struct Unanswered(Option<CaptureConnection>);

impl Drop for Unanswered {
    fn drop(&mut self) {
        let mut extras = Extensions::new();
        if let Some(captured) = &self.0
            && let Some(connection) = &*captured.connection_metadata()
        {
            connection.poison();
            connection.get_extras(&mut extras);
        }
        if let Some(switch) = extras.get::<Arc<Switch>>() {
            switch.is_off.store(true, SeqCst);
            switch.writer.wake();
        }
    }
}

#[derive(Default)]
struct Switch {
    is_off: AtomicBool,
    writer: AtomicWaker,
}

/// Makes connections that [`ask`] can break.
#[derive(Clone)]
pub(super) struct Breakable<C>(pub C);

impl<C: Service<Uri>> Service<Uri> for Breakable<C> {
    type Response = Switched<C::Response>;
    type Error = C::Error;
    type Future = MapOk<C::Future, fn(C::Response) -> Self::Response>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), C::Error>> {
        self.0.poll_ready(cx)
    }

    fn call(&mut self, origin: Uri) -> Self::Future {
        self.0.call(origin).map_ok(|stream| Switched { stream, switch: Arc::default() })
    }
}

pub(super) struct Switched<S> {
    stream: S,
    switch: Arc<Switch>,
}

impl<S: Unpin> Switched<S> {
    fn unless_off(&mut self, cx: &Context<'_>) -> io::Result<Pin<&mut S>> {
        self.switch.writer.register(cx.waker());
        match self.switch.is_off.load(SeqCst) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(Pin::new(&mut self.stream)),
        }
    }
}

impl<S: Connection> Connection for Switched<S> {
    fn connected(&self) -> Connected {
        self.stream.connected().extra(self.switch.clone())
    }
}

impl<S: Read + Unpin> Read for Switched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl<S: Write + Unpin> Write for Switched<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.unless_off(cx)?.poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.unless_off(cx)?.poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_off(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_off(cx)?.poll_shutdown(cx)
    }
}
