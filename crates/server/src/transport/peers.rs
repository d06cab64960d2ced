//! Calls to other nodes: a POST of the engine's opaque bytes, on pooled connections.
//!
//! A call that is given up closes its connection, whose port is then out of use for a minute. A slow node has
//! many calls given up, and this one would run out of ports for it just when it needs them. So a small call goes
//! on without its caller, which keeps the connection, and the ports for each node are counted.
//!
//! So are the files. Clients' commands have two thirds of them, and a node that does not answer cannot take all.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::ensure;
use async_trait::async_trait;
use axum::body::to_bytes;
use axum::response::Response;
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use rootline_engine::{Holdings, Peers};
use rootline_protocol::{Error, Result};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::is_exposed;
use super::lines::{CONNECT_TIMEOUT, Lines, SMALL_BYTES};
use super::names::Names;
use crate::admission::{Permit, Pool, PoolMetrics, caller, forwarded};
use crate::reread::Live;
use crate::telemetry::logs::Throttle;
use crate::{Limits, TlsArgs, Tokens};

pub const PEER_ROUTE: &str = "/v1/peer";
/// Several heartbeats.
const LATELY: Duration = Duration::from_secs(3);

/// For calls to one node, and for the connections that those have closed lately. Linux has 28,232.
const PORTS: usize = 16_000;
/// Of the files, for forwarded commands.
const FORWARDS_THIRDS: u64 = 2;
const PORT_REST: Duration = Duration::from_secs(60);
/// How long a call of up to `SMALL_BYTES` outlives its caller.
const LINGERING: Duration = Duration::from_secs(3);

static FAILURES: LazyLock<Throttle> = LazyLock::new(Throttle::default);

enum Sort {
    /// It may have something to drop once the reply begins.
    Usual(Option<oneshot::Sender<()>>),
    /// With lines of their own, they always find one that is open.
    Urgent,
    Afresh,
}

#[derive(Clone)]
pub struct HttpPeers {
    /// For each `Sort` of call.
    lines: Live<[Arc<Lines>; 3]>,
    most_lines: usize,
    forwards: Arc<Pool>,
    calls: Arc<Pool>,
    /// When another node last accepted this one's token, and when one refused it.
    verdicts: Arc<Mutex<[Option<Instant>; 2]>>,
    ports: Arc<Mutex<HashMap<String, Arc<Semaphore>>>>,
    tokens: Live<Tokens>,
    allow_plaintext: bool,
}

impl HttpPeers {
    /// For a program that makes few calls.
    pub fn new(tls: &TlsArgs, tokens: &Live<Tokens>) -> anyhow::Result<Self> {
        Self::with_files(tls, tokens, Limits::MOST_CALLS, &PoolMetrics::default())
    }

    pub fn with_files(
        tls: &TlsArgs,
        tokens: &Live<Tokens>,
        files: usize,
        metrics: &PoolMetrics,
    ) -> anyhow::Result<Self> {
        let pool = |name, thirds| Pool::new(name, Self::share(files, thirds), metrics);
        Ok(HttpPeers {
            lines: Live::new(Self::lines(tls, files)?.into()),
            most_lines: files,
            forwards: pool("forwards", FORWARDS_THIRDS),
            calls: pool("calls", 3 - FORWARDS_THIRDS),
            verdicts: Arc::default(),
            ports: Arc::default(),
            tokens: tokens.clone(),
            allow_plaintext: tls.allow_plaintext,
        })
    }

    pub fn reread_authorities(&self, tls: &TlsArgs) -> anyhow::Result<()> {
        *self.lines.write() = Self::lines(tls, self.most_lines)?;
        Ok(())
    }

    fn lines(tls: &TlsArgs, most: usize) -> anyhow::Result<[Arc<Lines>; 3]> {
        let (config, names) = (tls.for_calling()?, Names::default());
        Ok([most, Limits::MOST_CALLS, 0].map(|most| Lines::new(config.clone(), names.clone(), most)))
    }

    /// Whether other nodes have lately refused this one's token, and none has accepted it.
    pub fn is_refused(&self) -> bool {
        self.verdicts.lock().map(|at| at.is_some_and(|at| at.elapsed() < LATELY)) == [false, true]
    }

    /// The body of a node's prompt 200 to a small call.
    pub async fn ask(&self, url: &str, route: &str, body: Bytes) -> Option<Bytes> {
        let _file = self.forwards.admit(caller(url, url), 1).ok()?;
        let reply = timeout(2 * CONNECT_TIMEOUT, self.post(url, route, body, Sort::Usual(None))).await;
        reply.ok()?.ok().and_then(|(status, body)| (status == StatusCode::OK).then_some(body))
    }

    /// A node's reply, with a body that is read as it comes, and the permit for its connection.
    pub async fn stream(&self, url: &str, route: &str, body: Bytes) -> Option<(Response, Permit)> {
        let file = self.forwards.admit(caller(url, url), 1).ok()?;
        Some((self.begin(url, route, body, Sort::Usual(None)).await.ok()?, file))
    }

    async fn post(
        &self,
        url: &str,
        route: &str,
        body: Bytes,
        sort: Sort,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let reply = self.begin(url, route, body, sort).await?;
        Ok((reply.status(), to_bytes(reply.into_body(), usize::MAX).await?))
    }

    /// The URL was read from the bucket, so it gets no token and no plain text that was not asked for.
    async fn begin(&self, url: &str, route: &str, body: Bytes, sort: Sort) -> anyhow::Result<Response> {
        let route = Url::parse(&format!("{url}{route}"))?;
        ensure!(
            self.allow_plaintext || !is_exposed(&route),
            "it has no TLS, and this node was started without --allow-plaintext"
        );
        let (lines, until_head) = match sort {
            Sort::Usual(until_head) => (0, until_head),
            Sort::Urgent => (1, None),
            Sort::Afresh => (2, None),
        };
        let (lines, pass) = (self.lines.read()[lines].clone(), self.tokens.read().pass_for(url));
        lines.post(route.as_str().parse()?, pass, body, until_head).await
    }

    /// One node's, of so many thirds of the files.
    fn share(files: usize, thirds: u64) -> u64 {
        Holdings::share_of(files as u64 / 3 * thirds)
    }

    fn ports_for(&self, url: &str) -> Arc<Semaphore> {
        let mut ports = self.ports.lock();
        if !ports.contains_key(url) {
            ports.retain(|_, ports| Arc::strong_count(ports) > 1);
        }
        ports.entry(url.to_owned()).or_insert_with(|| Arc::new(Semaphore::new(PORTS))).clone()
    }

    async fn exchange(&self, url: &str, route: &str, request: Bytes, sort: Sort) -> Result<Bytes> {
        let cause = match self.post(url, route, request, sort).await {
            Ok((StatusCode::OK, answer)) => {
                self.verdicts.lock()[0] = Some(Instant::now());
                return Ok(answer);
            }
            Ok((StatusCode::TOO_MANY_REQUESTS, _)) => {
                return Err(Error::overloaded(format!("the node at {url} has no room for more appends")));
            }
            Ok((StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, _)) => {
                self.verdicts.lock()[1] = Some(Instant::now());
                "it refuses this node's cluster token".to_owned()
            }
            Ok((status, _)) => format!("it answered {status}"),
            Err(error) => error.root_cause().to_string(),
        };
        if let Some(suppressed) = FAILURES.allow() {
            tracing::warn!(peer = url, cause, suppressed, "a call to another node failed");
        }
        Err(Error::unavailable(format!("the call to the node at {url} failed: {cause}")))
    }

    async fn call_within(
        &self,
        files: &Arc<Pool>,
        url: &str,
        route: String,
        request: Bytes,
        until_head: Option<oneshot::Sender<()>>,
    ) -> Result<Bytes> {
        let crowded = || Error::overloaded(format!("too many calls to the node at {url} are unanswered"));
        let port = self.ports_for(url).try_acquire_owned().map_err(|_| crowded())?;
        let file = files.admit(caller(url, url), 1).map_err(|_| crowded())?;
        let lingering = if request.len() <= SMALL_BYTES { LINGERING } else { Duration::ZERO };
        let (peers, url, (mut sender, answer)) = (self.clone(), url.to_owned(), oneshot::channel());
        tokio::spawn(async move {
            let given_up = async {
                sender.closed().await;
                sleep(lingering).await;
            };
            tokio::select! {
                answer = Box::pin(peers.exchange(&url, &route, request, Sort::Usual(until_head))) => return drop(sender.send(answer)),
                () = given_up => {}
            }
            drop(file);
            sleep(PORT_REST).await;
            drop(port);
        });
        answer.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}

#[async_trait]
impl Peers for HttpPeers {
    async fn call(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.call_within(&self.calls, url, PEER_ROUTE.into(), request, None).await
    }

    async fn forward(&self, url: &str, request: Bytes, on_its_way: oneshot::Sender<()>) -> Result<Bytes> {
        let route = format!("{PEER_ROUTE}?{}", forwarded::describe_sender());
        self.call_within(&self.forwards, url, route, request, Some(on_its_way)).await
    }

    fn most_forwards(&self) -> usize {
        PORTS.min(Self::share(self.most_lines, FORWARDS_THIRDS) as usize)
    }

    /// There are a few a second, so they need no count.
    async fn call_urgently(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.exchange(url, PEER_ROUTE, request, Sort::Urgent).await
    }

    async fn call_afresh(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.exchange(url, PEER_ROUTE, request, Sort::Afresh).await
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::SocketAddr;

    use axum::extract::{ConnectInfo, RawQuery};
    use futures::FutureExt;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn forwarded_commands_get_only_their_part_of_the_files() {
        let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = &format!("http://{}", silent.local_addr().unwrap());
        let peers = HttpPeers::with_files(&TlsArgs::default(), &Live::default(), 30, &PoolMetrics::default())
            .unwrap();
        let mut forwards =
            Vec::from_iter((0..100).map(|_| peers.forward(url, Bytes::new(), oneshot::channel().0)));
        forwards.retain_mut(|forward| forward.now_or_never().is_none());
        assert_eq!([forwards.len(), peers.most_forwards()], [16; 2]);
        assert!(peers.call(url, Bytes::new()).now_or_never().is_none(), "another call was refused");
    }

    #[tokio::test]
    async fn the_owner_learns_whose_a_forwarded_command_is_and_how_old() {
        let echo = async |RawQuery(query): RawQuery| query.unwrap_or_default();
        let router = axum::Router::new().route(PEER_ROUTE, axum::routing::post(echo));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = &format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let peers = HttpPeers::new(&TlsArgs::default(), &Live::new(Tokens::default().into())).unwrap();
        let (sender, age) = (caller("origin", "name"), Duration::from_secs(3));
        let forward = peers.forward(url, Bytes::new(), oneshot::channel().0);
        let query = sender.asks(Instant::now() - age, forward).await.unwrap();
        let (told, since) = forwarded::sender(str::from_utf8(&query).unwrap());
        assert!(told == sender && since.elapsed() >= age);
    }

    #[tokio::test]
    async fn small_calls_that_are_given_up_keep_their_connection_and_large_ones_count_against_the_ports() {
        let (arrive, mut arrived) = mpsc::unbounded_channel();
        let hold = async move |ConnectInfo(from): ConnectInfo<SocketAddr>, _: Bytes| {
            let (release, released) = oneshot::channel::<()>();
            arrive.send((from.port(), release)).unwrap();
            _ = released.await;
        };
        let router = axum::Router::new().route(PEER_ROUTE, axum::routing::post(hold));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = &format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(
            axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).into_future(),
        );
        let peers = HttpPeers::new(&TlsArgs::default(), &Live::new(Tokens::default().into())).unwrap();
        let mut give_up = async |bytes: usize| {
            tokio::select! {
                answer = peers.call(url, vec![0; bytes].into()) => panic!("{answer:?}"),
                held = arrived.recv() => held.unwrap(),
            }
        };

        let mut used = HashSet::new();
        for _ in 0..50 {
            used.insert(give_up(100).await.0);
            while peers.ports_for(url).available_permits() < PORTS {
                sleep(Duration::from_millis(1)).await;
            }
        }
        assert!(used.len() < 10, "{used:?}");

        let _others = peers.ports_for(url).try_acquire_many_owned(PORTS as u32 - 1).unwrap();
        let (_, mut release) = give_up(SMALL_BYTES + 1).await;
        release.closed().await;
        assert_eq!(
            peers.call(url, Bytes::new()).await.unwrap_err().code,
            rootline_protocol::Code::Overloaded
        );
    }
}
