//! Accepts connections, and bounds how many there are and how long a silent one lives.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::panic::AssertUnwindSafe;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Poll, ready};
use std::time::Duration;

use axum::response::Response;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Version};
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
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::download::end_turn;
use super::parking::{Socket, Watch};
use super::patience::Patient;
use super::upload::{Leftover, Rest, Upload};
use crate::Limits;
use crate::admission::{Caller, Permit, Pool};
use crate::panics::contained;
use crate::reread::Live;

/// Thousands of writers connect at once. The kernel lowers this to its own limit.
const BACKLOG: u32 = 65_535;
/// Caps a request's head, and what a connection keeps after a large body. A thousand ids in a URL fit.
const BUFFER_BYTES: usize = 32 << 10;
/// The start of a head takes no more than its parked connection, up to this size.
const SHORT_HEAD_BYTES: usize = 2 << 10;
/// Longer ones may take one part in so many of the memory for bodies.
const HEADS_SHARE: u64 = 4;
/// What a socket takes beyond what is on its way. The kernel would take megabytes, and send them out of turn.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 256 << 10;
/// Longer than clients keep theirs. A full node closes idle connections sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Even a full node leaves a new connection this long for its request to arrive.
const LEAST_LIFE: Duration = Duration::from_millis(100);
const ACCEPT_PAUSE: Duration = Duration::from_millis(250);
const BIND_RETRIES: u32 = 40;
const BIND_PAUSE: Duration = Duration::from_millis(50);

/// The connection that a request came on.
#[derive(Clone)]
pub struct Client {
    pub address: IpAddr,
    pub place: Place,
    pub watch: Watch,
}

/// Answers requests.
pub type Router = Arc<dyn Fn(Request<Upload>, Client) -> BoxFuture<'static, Response> + Send + Sync>;

pub fn through(routes: axum::Router) -> Router {
    let routes = TowerToHyperService::new(routes);
    Arc::new(move |mut request, client| {
        request.extensions_mut().insert(client);
        routes.call(request).unwrap_or_else(|never| match never {}).boxed()
    })
}

/// A request's place among those that keep a connection busy. It is given back once the reply has left.
#[derive(Clone, Default)]
pub struct Place(Arc<Mutex<Option<Permit>>>);

impl Place {
    pub fn take(&self, requests: &Arc<Pool>, caller: Caller) -> rootline_protocol::Result<()> {
        self.free();
        *self.0.lock() = Some(requests.admit(caller, 1)?);
        Ok(())
    }

    fn free(&self) {
        *self.0.lock() = None;
    }
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    // BBR would pace each packet with a timer, though loopback has no link to spare. Connections inherit this.
    #[cfg(target_os = "linux")]
    if address.ip().is_loopback() {
        let _only_faster = rustix::net::sockopt::set_tcp_congestion(&socket, "reno");
    }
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
    all: Mutex<HashMap<u64, Arc<Activity>>>,
    /// Places for those that keep their buffers between requests.
    unparked: Semaphore,
    /// Bytes for the long heads that parked ones have begun.
    heads: Semaphore,
    open: Gauge,
    evicted: Counter,
}

struct Activity {
    /// When it was accepted, began a request or sent some of a refused one, in microseconds since the start.
    last_use: AtomicU64,
    close: CancellationToken,
    watch: Watch,
}

/// Why hyper has given a connection back.
enum Pause {
    BetweenRequests,
    InUnwantedBody { rest: Rest, is_last: bool },
}

impl Connections {
    pub fn new(tls: Live<Option<TlsAcceptor>>, limits: Limits, registry: &mut Registry) -> Arc<Self> {
        let (all, open, evicted): (_, Gauge, Counter) = Default::default();
        registry.register("http_connections", "Open connections from clients and nodes", open.clone());
        registry.register("http_connections_evicted", "Connections closed to make room", evicted.clone());
        let unparked = Semaphore::new(limits.unparked_connections);
        let heads = Semaphore::new((limits.body_bytes / HEADS_SHARE) as usize);
        Arc::new(Connections { tls, limits, unparked, heads, started: Instant::now(), all, open, evicted })
    }

    /// Serves until `stop`, and then until the requests in flight have their replies.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, router: Router, stop: CancellationToken) {
        let room = Arc::new(Semaphore::new(self.limits.connections));
        let accept = async {
            for id in 0.. {
                let place = loop {
                    self.make_room();
                    if let Ok(place) = timeout(LEAST_LIFE, room.clone().acquire_owned()).await {
                        break place.expect("never closed");
                    }
                };
                let (socket, address) = accept(&listener).await;
                let activity = self.keep(id, stop.child_token());
                let (this, router) = (self.clone(), router.clone());
                tokio::spawn(async move {
                    this.open.inc();
                    let conversation = contained(this.converse(socket, address.ip(), router, &activity));
                    if let Ok(Err(error)) = AssertUnwindSafe(conversation).catch_unwind().await {
                        tracing::debug!(client = %address, "connection failed: {error:#}");
                    }
                    this.all.lock().remove(&id);
                    this.open.dec();
                    drop(place);
                });
            }
        };
        stop.run_until_cancelled(accept).await;
        drop(listener);
        let _all_closed = room.acquire_many(self.limits.connections as u32).await;
    }

    /// Near the limit, closes the least recently used connections, so that idle clients can never lock out busy
    /// ones, or other nodes. One that is busy closes after its reply, and so makes no room now.
    fn make_room(&self) {
        let (all, spare) = (self.all.lock(), self.limits.connections.div_ceil(16));
        let Some(excess) = (all.len() + spare).checked_sub(self.limits.connections) else { return };
        let (mut wanted, newest) = (excess + spare, self.now().saturating_sub(LEAST_LIFE.as_micros() as u64));
        let last_uses = all.values().map(|one| (one.last_use.load(Relaxed), one));
        let mut by_age = Vec::from_iter(last_uses.filter(|&(last_use, _)| last_use < newest));
        by_age.sort_unstable_by_key(|&(last_use, _)| last_use);
        for (_, oldest) in by_age {
            self.evicted.inc_by((!oldest.close.is_cancelled()).into());
            oldest.close.cancel();
            wanted -= usize::from(!oldest.watch.is_busy());
            if wanted == 0 {
                return;
            }
        }
    }

    fn keep(&self, id: u64, close: CancellationToken) -> Arc<Activity> {
        let activity = Arc::new(Activity { last_use: self.now().into(), close, watch: Watch::default() });
        self.all.lock().insert(id, activity.clone());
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
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        // Dropping a connection that stopped reading drops its reply, and all that the reply holds.
        let socket = Patient::new(socket, self.limits.patience, activity.watch.clone());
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
        let (mut socket, mut has_more) = (Socket::new(socket, activity.watch.clone()), false);
        let mut is_first = true;
        loop {
            // On a busy machine, a first request may have waited for this task for longer than the least life.
            let serves_what_came = std::mem::take(&mut is_first) || !activity.close.is_cancelled();
            let begun = if has_more || socket.unread.len() <= SHORT_HEAD_BYTES {
                0
            } else {
                socket.unread.capacity()
            };
            // Nothing of its request has been done, so its client can send it again.
            let Ok(room) = self.heads.try_acquire_many(begun as u32) else { return Ok(()) };
            let patience = if begun == 0 { IDLE_TIMEOUT } else { self.limits.patience };
            let more = tokio::select! {
                biased;
                more = timeout(patience, socket.wait_for_more(has_more)), if serves_what_came => more.ok(),
                () = activity.close.cancelled() => None,
            };
            drop(room);
            if !more.unwrap_or(Ok(false))? {
                return Ok(timeout(self.limits.patience, socket.shutdown()).await??);
            }
            let pause;
            (socket, pause) =
                match Box::pin(self.speak_http(socket, client, router.clone(), activity)).await? {
                    Some(paused) => paused,
                    None => return Ok(()),
                };
            has_more = false;
            if let Pause::InUnwantedBody { rest, is_last } = pause {
                if is_last {
                    socket.shutdown().await?;
                }
                let skip = Box::pin(rest.skip(&mut socket, || activity.last_use.store(self.now(), Relaxed)));
                if !activity.close.run_until_cancelled(skip).await.unwrap_or(Ok(false))? || is_last {
                    return Ok(());
                }
                has_more = !socket.unread.is_empty();
            }
        }
    }

    /// Serves requests until the connection ends, or can do without hyper's buffers.
    async fn speak_http<S: AsyncRead + AsyncWrite + Unpin + 'static>(
        &self,
        socket: Socket<S>,
        client: IpAddr,
        router: Router,
        activity: &Activity,
    ) -> anyhow::Result<Option<(Socket<S>, Pause)>> {
        let watch = &activity.watch;
        let (leftover, place, is_used, is_last): &(Leftover, Place, AtomicBool, AtomicBool) =
            &Default::default();
        let service = service_fn(|request| {
            activity.last_use.store(self.now(), Relaxed);
            is_used.store(true, Relaxed);
            is_last.store(is_its_last(&request), Relaxed);
            let client = Client { address: client, place: place.clone(), watch: watch.clone() };
            let replying = watch.note_request();
            let reply =
                router(Upload::wrap(request, self.limits.patience, leftover), client).map(|mut reply| {
                    if leftover.is_chunked() && !reply.status().is_success() {
                        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                        is_last.store(true, Relaxed);
                    }
                    reply.map(|body| {
                        body.map_err(move |error| {
                            let _held = &replying;
                            error
                        })
                    })
                });
            reply.never_error()
        });
        let mut builder = http1::Builder::new();
        builder.timer(watch.clone()).header_read_timeout(IDLE_TIMEOUT);
        builder.max_buf_size(BUFFER_BYTES).max_header_size(BUFFER_BYTES);
        let mut connection = builder.serve_connection(TokioIo::new(socket), service);
        let (unparked, mut closing) = (self.unparked.try_acquire(), pin!(activity.close.cancelled().fuse()));
        let pause = poll_fn(|context| {
            loop {
                let polled = connection.poll_unpin(context);
                end_turn();
                if let Poll::Ready(ended) = polled {
                    return Poll::Ready(ended.map(|()| None));
                }
                let (rest, is_last) = (leftover.discard(context), is_last.load(Relaxed));
                if !watch.is_busy() {
                    place.free();
                    if let Some(rest) = rest.filter(|rest| is_last || rest.bytes.is_some()) {
                        return Poll::Ready(Ok(Some(Pause::InUnwantedBody { rest, is_last })));
                    }
                    if unparked.is_err() && watch.is_between_requests() {
                        return Poll::Ready(Ok(Some(Pause::BetweenRequests)));
                    }
                }
                ready!(closing.as_mut().poll(context));
                // A graceful close would wait for a first request that has only half arrived.
                if !is_used.load(Relaxed) {
                    return Poll::Ready(Ok(None));
                }
                Pin::new(&mut connection).graceful_shutdown();
            }
        });
        Ok(pause.await?.map(|pause| {
            let http1::Parts { io, read_buf, .. } = connection.into_parts();
            let mut socket = io.into_inner();
            socket.unread.splice(..0, read_buf);
            (socket, pause)
        }))
    }
}

/// Whether the client wants the connection closed after this request.
fn is_its_last<B>(request: &Request<B>) -> bool {
    let options = request.headers().get_all(CONNECTION).iter().filter_map(|options| options.to_str().ok());
    let mut options = options.flat_map(|options| options.split(',')).map(str::trim);
    request.version() < Version::HTTP_11 || options.any(|option| option.eq_ignore_ascii_case("close"))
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
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test]
    async fn a_first_request_that_has_come_is_answered_although_its_connection_is_evicted() {
        let all = Connections::new(Live::default(), Limits::for_memory(1 << 30), &mut Registry::default());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        let (socket, address) = listener.accept().unwrap();
        socket.peek(&mut [0]).unwrap();
        socket.set_nonblocking(true).unwrap();
        // The runtime gets no turn in which to hear that the socket is readable.
        let (socket, activity) =
            (TcpStream::from_std(socket).unwrap(), all.keep(0, CancellationToken::new()));
        activity.close.cancel();
        all.converse(socket, address.ip(), through(axum::Router::new()), &activity).await.unwrap();
        let mut reply = String::new();
        client.read_to_string(&mut reply).unwrap();
        assert!(reply.starts_with("HTTP/1.1 404"), "{reply:?}");
    }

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
