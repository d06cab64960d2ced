//! The listening socket and its connections.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

use crate::behaviour::{Behaviour, Faults, Profile};
use crate::disk::Disk;
use crate::socket::Socket;
use crate::stats::{Counters, Stats};
use crate::{control, s3};

/// A burst of cold queries opens thousands of connections at once, and a dropped SYN costs a second.
const BACKLOG: u32 = 16_384;
/// Of the limit on open files, those that are left for the runtime, the logs and the disk's writer.
const OWN_FILES: u64 = 64;
/// Requests in flight on one HTTP/2 connection, which is all that a client opens.
const HTTP2_STREAMS: u32 = 16_384;
const HTTP2_WINDOW_BYTES: u32 = 4 << 20;

/// What all requests share.
pub struct State {
    pub disk: Disk,
    pub behaviour: Behaviour,
    pub counters: Counters,
}

impl State {
    pub fn stats(&self) -> Stats {
        self.counters.report(self.disk.usage(), self.behaviour.held())
    }
}

/// A running store. Dropping it closes the socket and every connection.
pub struct Standin {
    url: String,
    state: Arc<State>,
    acceptor: JoinHandle<()>,
    temporary_dir: Option<TempDir>,
}

impl Standin {
    /// Opens the objects in `dir` and serves them on the current Tokio runtime.
    pub async fn start(dir: &Path, listen: SocketAddr, profile: Profile) -> anyhow::Result<Self> {
        let owned_dir = dir.to_owned();
        let disk = spawn_blocking(move || Disk::open(&owned_dir))
            .await?
            .with_context(|| format!("cannot open the store's folder {}", dir.display()))?;
        let listener = bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let url = format!("http://{}", listener.local_addr()?);
        let state =
            Arc::new(State { disk, behaviour: Behaviour::new(profile), counters: Counters::default() });
        let acceptor = tokio::spawn(accept(listener, state.clone()));
        Ok(Self { url, state, acceptor, temporary_dir: None })
    }

    /// An empty store on a free loopback port, whose folder is removed when it is dropped.
    pub async fn temporary(profile: Profile) -> anyhow::Result<Self> {
        let dir = TempDir::with_prefix("rootline-standin-")?;
        let mut store = Self::start(dir.path(), (Ipv4Addr::LOCALHOST, 0).into(), profile).await?;
        store.temporary_dir = Some(dir);
        Ok(store)
    }

    /// The endpoint for an S3 client, such as `http://127.0.0.1:9000`.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The same as `PUT /_faults`.
    pub fn set_faults(&self, faults: Faults) -> anyhow::Result<()> {
        self.state.behaviour.replace(faults)
    }

    /// The same as `GET /_stats`.
    pub fn stats(&self) -> Stats {
        self.state.stats()
    }
}

impl Drop for Standin {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    // BBR would pace each packet with a timer, though loopback has no link to spare. Connections inherit this.
    #[cfg(target_os = "linux")]
    if address.ip().is_loopback() {
        let _only_faster = rustix::net::sockopt::set_tcp_congestion(&socket, "reno");
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Each may also have an object's file open. Those beyond wait in the backlog.
fn most_connections() -> usize {
    let files = rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX).min(u32::MAX.into());
    (files.saturating_sub(OWN_FILES) / 2).max(4) as usize
}

async fn accept(listener: TcpListener, state: Arc<State>) {
    let (mut connections, most) = (JoinSet::new(), most_connections());
    let places = Arc::new(Semaphore::new(most));
    loop {
        let place = places.clone().acquire_owned().await.expect("never closed");
        let is_crowded = || place.semaphore().available_permits() < most / 4;
        match listener.accept().await {
            Ok((socket, _)) => drop(connections.spawn(serve(socket, state.clone(), !is_crowded(), place))),
            Err(error) => {
                // Usually the limit on open files, which passes as connections close.
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

/// The last places serve one request each, so idle connections never keep out those that wait.
async fn serve(socket: TcpStream, state: Arc<State>, keeps_alive: bool, _place: OwnedSemaphorePermit) {
    let caller = Arc::new(OnceLock::new());
    let socket = Socket::new(socket, state.clone(), caller.clone());
    let service = service_fn(|request: Request<Incoming>| {
        if let (None, Some(access_key)) = (caller.get(), s3::access_key(request.headers())) {
            caller.get_or_init(|| access_key.to_owned());
        }
        let state = state.clone();
        async move {
            if control::owns(&request) {
                Ok(control::answer(&state, request).await)
            } else {
                s3::answer(state, request).await
            }
        }
    });
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().keep_alive(keeps_alive);
    http.http2()
        .max_concurrent_streams(HTTP2_STREAMS)
        .initial_stream_window_size(HTTP2_WINDOW_BYTES)
        .initial_connection_window_size(HTTP2_WINDOW_BYTES * 16);
    if let Err(error) = http.serve_connection(TokioIo::new(socket), service).await {
        tracing::debug!(%error, "a connection broke");
    }
}
