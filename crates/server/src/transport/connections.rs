//! Accepts connections, and bounds how many there are and how long a silent one lives.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use futures::FutureExt;
use futures::future::join;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::parking::Socket;
use super::upload::Upload;
use crate::Limits;
use crate::panics::contained;
use crate::reread::Live;

/// Thousands of writers connect at once. The kernel lowers this to its own limit.
const BACKLOG: u32 = 65_535;
/// Caps a request's head, and what a connection keeps after a large body. A thousand ids in a URL fit.
const BUFFER_BYTES: usize = 32 << 10;
/// Longer than clients keep theirs. A full node closes idle connections sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A connection whose first request is slow to arrive lets another wake after this long.
const LONGEST_WAKING: Duration = Duration::from_millis(500);
const LEAST_WAKING: usize = 32;
const ACCEPT_PAUSE: Duration = Duration::from_millis(250);
const BIND_RETRIES: u32 = 40;
const BIND_PAUSE: Duration = Duration::from_millis(50);

/// Where a request came from.
#[derive(Clone, Copy)]
pub struct ClientAddress(pub IpAddr);

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    // A node that was just killed looks gone a moment before its last thread lets go of the address.
    for _ in 0..BIND_RETRIES {
        match socket.bind(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => std::thread::sleep(BIND_PAUSE),
            bound => return bound.and_then(|()| socket.listen(BACKLOG)),
        }
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub struct Connections {
    tls: Live<Option<TlsAcceptor>>,
    limits: Limits,
    started: Instant,
    /// Those that have not been asked to close.
    kept: Mutex<HashMap<u64, Arc<Activity>>>,
    /// Places for those that keep their buffers between requests.
    unparked: Semaphore,
    /// Places for those that are reading their first request since they were parked, which no pool counts yet.
    waking: Semaphore,
    open: Gauge,
    evicted: Counter,
}

struct Activity {
    /// When it was accepted or last began a request, in microseconds since the start.
    last_use: AtomicU64,
    close: CancellationToken,
}

impl Connections {
    pub fn new(tls: Live<Option<TlsAcceptor>>, limits: Limits, registry: &mut Registry) -> Arc<Self> {
        let (kept, open, evicted): (_, Gauge, Counter) = Default::default();
        registry.register("http_connections", "Open connections from clients and nodes", open.clone());
        registry.register("http_connections_evicted", "Connections closed to make room", evicted.clone());
        let unparked = Semaphore::new(limits.unparked_connections);
        let waking = Semaphore::new(LEAST_WAKING.max(limits.unparked_connections / 4));
        Arc::new(Connections { tls, limits, unparked, waking, started: Instant::now(), kept, open, evicted })
    }

    /// Serves until `stop`, and then until the requests in flight have their replies.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, router: Router, stop: CancellationToken) {
        let room = Arc::new(Semaphore::new(self.limits.connections));
        let accept = async {
            for id in 0.. {
                let place = room.clone().acquire_owned().await.expect("never closed");
                let (socket, address) = accept(&listener).await;
                let activity = self.keep(id, stop.child_token());
                let (this, router) = (self.clone(), router.clone());
                tokio::spawn(async move {
                    this.open.inc();
                    let conversation = contained(this.converse(socket, address.ip(), router, &activity));
                    if let Ok(Err(error)) = AssertUnwindSafe(conversation).catch_unwind().await {
                        tracing::debug!(client = %address, "connection failed: {error:#}");
                    }
                    this.kept.lock().remove(&id);
                    this.open.dec();
                    drop(place);
                });
            }
        };
        stop.run_until_cancelled(accept).await;
        drop(listener);
        let _all_closed = room.acquire_many(self.limits.connections as u32).await;
    }

    /// Notes a new connection. Near the limit it closes the least recently used ones, so that idle clients
    /// can never lock out busy ones, or other nodes.
    fn keep(&self, id: u64, close: CancellationToken) -> Arc<Activity> {
        let mut kept = self.kept.lock();
        let spare = self.limits.connections.div_ceil(16);
        if kept.len() + spare >= self.limits.connections {
            let mut by_age: Vec<_> = kept.iter().map(|(&id, one)| (one.last_use.load(Relaxed), id)).collect();
            by_age.sort_unstable();
            for oldest in by_age.iter().take(spare).filter_map(|(_, id)| kept.remove(id)) {
                oldest.close.cancel();
                self.evicted.inc();
            }
        }
        let activity = Arc::new(Activity { last_use: self.now().into(), close });
        kept.insert(id, activity.clone());
        activity
    }

    fn now(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    async fn converse(
        &self,
        socket: TcpStream,
        client: IpAddr,
        router: Router,
        activity: &Activity,
    ) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        // Dropping a connection that stopped reading drops its reply, and all that the reply holds.
        let mut socket = TimeoutWriter::new(socket);
        socket.set_timeout(Some(self.limits.patience));
        let socket = Box::pin(socket);
        let tls = self.tls.read().clone();
        match tls {
            None => self.serve_or_park(socket, client, router, activity).await,
            Some(tls) => {
                let secure = async {
                    let handshake = Box::pin(timeout(self.limits.patience, tls.accept(socket)));
                    match activity.close.run_until_cancelled(handshake).await {
                        Some(secured) => self.serve_or_park(secured??, client, router, activity).await,
                        None => Ok(()),
                    }
                };
                Box::pin(secure).await
            }
        }
    }

    async fn serve_or_park(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
        client: IpAddr,
        router: Router,
        activity: &Activity,
    ) -> anyhow::Result<()> {
        let mut socket = Socket::new(socket);
        loop {
            let more = timeout(IDLE_TIMEOUT, socket.wait_for_more());
            if !activity.close.run_until_cancelled(more).await.and_then(Result::ok).unwrap_or(Ok(false))? {
                return Ok(timeout(self.limits.patience, socket.shutdown()).await??);
            }
            let (waking, awake) = (self.waking.acquire().await, CancellationToken::new());
            let reading = awake.clone().drop_guard();
            let speak = Box::pin(self.speak_http(socket, client, router.clone(), activity, reading));
            let wake = timeout(LONGEST_WAKING, awake.cancelled()).map(|_| drop(waking));
            match join(speak, wake).await.0? {
                Some(parked) => socket = parked,
                None => return Ok(()),
            }
        }
    }

    /// Serves requests until the connection ends, or is to be parked.
    async fn speak_http<S: AsyncRead + AsyncWrite + Unpin + 'static>(
        &self,
        socket: Socket<S>,
        client: IpAddr,
        router: Router,
        activity: &Activity,
        reading: DropGuard,
    ) -> anyhow::Result<Option<Socket<S>>> {
        let reading = Mutex::new(Some(reading));
        let (router, watch, used) =
            (TowerToHyperService::new(router), socket.watch.clone(), AtomicBool::new(false));
        let service = service_fn(|mut request| {
            activity.last_use.store(self.now(), Relaxed);
            used.store(true, Relaxed);
            watch.note_request();
            request.extensions_mut().insert(ClientAddress(client));
            router.call(Upload::wrap(request, self.limits.patience, reading.lock().take()))
        });
        let mut builder = http1::Builder::new();
        builder.timer(watch.clone()).header_read_timeout(IDLE_TIMEOUT);
        builder.max_buf_size(BUFFER_BYTES).max_header_size(BUFFER_BYTES);
        let mut connection = builder.serve_connection(TokioIo::new(socket), service);
        let place = self.unparked.try_acquire();
        let until_parked = poll_fn(|context| match connection.poll_unpin(context) {
            Poll::Pending if place.is_err() && watch.is_between_requests() => Poll::Ready(Ok(true)),
            ended => ended.map_ok(|()| false),
        });
        tokio::select! {
            biased;
            is_parked = until_parked => return Ok(is_parked?.then(|| {
                let http1::Parts { io, read_buf, .. } = connection.into_parts();
                let mut socket = io.into_inner();
                socket.unread = read_buf.to_vec();
                socket
            })),
            () = activity.close.cancelled() => {}
        }
        // A graceful close would wait for a first request that has only half arrived.
        if used.load(Relaxed) {
            Pin::new(&mut connection).graceful_shutdown();
            connection.await?;
        }
        Ok(None)
    }
}

async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_is_taken_once_its_last_holder_lets_go_and_refused_if_it_never_does() {
        let holder = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = holder.local_addr().unwrap();
        assert_eq!(listen(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        std::thread::spawn(move || {
            std::thread::sleep(BIND_PAUSE);
            drop(holder);
        });
        assert_eq!(listen(address).unwrap().local_addr().unwrap(), address);
    }
}
