//! One node's life: listen, start the engine, serve, drain, stop.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::FutureExt;
use object_store::ObjectStore;
use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use reqwest::Url;
use rootline_engine::{Node, Queue, Settings};
use rootline_protocol::{Error, Role};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::admission::{Bodies, Limits, Pool, PoolMetrics};
use crate::health::{Health, State};
use crate::reread::{self, Live};
use crate::store::{Checkup, Striped, wait_for_store};
use crate::telemetry::process;
use crate::telemetry::requests::Requests;
use crate::tokens::TokenArgs;
use crate::transport::connections::{Connections, listen};
use crate::transport::is_exposed;
use crate::transport::lanes::Line;
use crate::transport::peers::HttpPeers;
use crate::{TlsArgs, Tokens, host, routes};

/// The two together stay under the 20 to 30 s that supervisors commonly allow before SIGKILL.
const DRAIN_DEADLINE: Duration = Duration::from_secs(12);
/// After a long drain, for the last ingest node to give up its seat.
const LEAVING_TIME: Duration = Duration::from_secs(2);
const LAST_REPLIES_DEADLINE: Duration = Duration::from_secs(8);

pub struct Config {
    pub role: Role,
    pub listen: SocketAddr,
    /// Where other nodes and clients reach this one; by default, where it listens.
    pub advertise: Option<Url>,
    pub memory: u64,
    pub limits: Limits,
    pub tokens: Tokens,
    pub tls: TlsArgs,
    /// The least time for which a node that is stopping fails `/healthz` and still serves.
    pub drain: Duration,
}

impl Config {
    fn check(&self) -> anyhow::Result<()> {
        let (address, tokens) = (self.listen, &self.tokens);
        if tokens.is_open() && !address.ip().to_canonical().is_loopback() {
            bail!(
                "refusing to listen on {address}, beyond loopback, without a token: set ROOTLINE_ADMIN_TOKEN"
            );
        }
        if !tokens.is_open() {
            tokens.check_between_nodes()?;
        }
        ensure!(
            self.advertise.is_some() || !address.ip().is_unspecified(),
            "other nodes cannot call {address}: say where they reach this one with --advertise"
        );
        let speaks_tls = self.tls.tls_cert.is_some();
        ensure!(
            !speaks_tls || self.advertise.as_ref().is_none_or(|url| url.scheme() == "https"),
            "with --tls-cert, --advertise must start with https://"
        );
        let exposed =
            !address.ip().to_canonical().is_loopback() || self.advertise.as_ref().is_some_and(is_exposed);
        ensure!(
            speaks_tls || !exposed || self.tls.allow_plaintext,
            "refusing to serve plain text beyond loopback, where others could read tokens and events: \
             set --tls-cert and --tls-key, or --allow-plaintext if the network is private or encrypts by itself"
        );
        Ok(())
    }
}

/// What the routes share.
pub(crate) struct App {
    pub role: Role,
    /// As advertised.
    pub url: String,
    /// Set once the engine has started.
    pub node: OnceLock<Node>,
    pub tokens: Live<Tokens>,
    pub requests: Arc<Pool>,
    pub bodies: Bodies,
    pub queries: Arc<Pool>,
    pub downloads: Queue,
    /// Of the paths that wait for the link to the clients.
    pub line: Line,
    /// Turns at compiling regular expressions, which can take seconds and cannot be interrupted.
    pub patterns: Queue,
    pub relay: routes::Relay,
    pub prover: routes::Prover,
    pub registry: RwLock<Registry>,
    pub health: Arc<Health>,
}

pub struct Server {
    app: Arc<App>,
    peers: HttpPeers,
    serving: JoinHandle<()>,
    stop: DropGuard,
    unusable_files: Gauge,
    drain: Duration,
}

impl Server {
    /// Starts to listen. Until [`Server::start`] returns, `/healthz` and the API answer 503.
    pub fn listen(config: Config) -> anyhow::Result<Self> {
        config.check()?;
        let Config { role, listen: address, advertise, memory, limits, tokens, tls, drain } = config;
        let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        let url = match advertise {
            Some(url) => url.as_str().trim_end_matches('/').to_owned(),
            None => {
                let scheme = if tls.tls_cert.is_some() { "https" } else { "http" };
                format!("{scheme}://{}", listener.local_addr()?)
            }
        };
        let (tokens, acceptor) = (Live::new(tokens.into()), Live::new(tls.acceptor(&url)?.into()));
        // A node may also trust only the others' authorities, and then cannot judge its own renewals.
        let trusts_itself = tls.trusts_itself(&url);

        let mut registry = Registry::with_prefix("rootline");
        process::register_metrics(role, memory, &mut registry);
        let pools = PoolMetrics::new(&mut registry);
        let peers = HttpPeers::with_files(&tls, &tokens, limits.calls, &pools)?;
        let requests = Pool::new("requests", limits.requests(), &pools);
        let bodies = Bodies::new(Pool::new("appends", limits.body_bytes, &pools), limits.cpu_wait);
        let queries = Pool::new("queries", limits.queries, &pools);
        let telemetry = Requests::new(&mut registry);
        let connections = Connections::new(acceptor.clone(), limits, &mut registry);
        let unusable_files = Gauge::default();
        let help = "Changes to token files or certificates that this node could not apply";
        registry.register("unusable_secrets", help, unusable_files.clone());

        let health = Health::new(process::role_label(role), &mut registry);
        let (node, registry, prover) = (OnceLock::new(), registry.into(), routes::Prover::new(peers.clone()));
        let downloads = Queue::of_turns(tokio::runtime::Handle::current().metrics().num_workers());
        let app = Arc::new(App {
            role,
            url,
            node,
            tokens,
            requests,
            bodies,
            queries,
            downloads,
            line: Line::new(rand::random()),
            patterns: Queue::of_turns((crate::host::cores() / 2).max(1)),
            relay: routes::Relay::new(peers.clone()),
            prover,
            registry,
            health,
        });
        let stop = CancellationToken::new();
        let router = routes::router(app.clone(), telemetry);
        let serving = tokio::spawn(connections.serve(listener, router, stop.clone()));
        let (url, callers) = (app.url.clone(), peers.clone());
        let server = Server { app, peers, serving, stop: stop.drop_guard(), drain, unusable_files };
        server.spawn(reread::follow(tls.files(), server.unusable_files.clone(), move || {
            let renewed = tls.acceptor(&url)?;
            if trusts_itself {
                tls.verify_own_chain(&url)?;
            }
            callers.reread_authorities(&tls)?;
            *acceptor.write() = renewed;
            Ok(())
        }));
        Ok(server)
    }

    /// Replaces the tokens whenever their files change. No change can leave the node open.
    pub(crate) fn follow_tokens(&self, sources: TokenArgs) {
        let tokens = self.app.tokens.clone();
        self.spawn(reread::follow(sources.files(), self.unusable_files.clone(), move || {
            let changed = sources.reload()?;
            changed.check_between_nodes()?;
            *tokens.write() = changed;
            Ok(())
        }));
    }

    pub fn url(&self) -> &str {
        &self.app.url
    }

    /// Starts the engine over these stores, and waits for them as long as they are down.
    pub async fn start(&self, stores: Vec<Arc<dyn ObjectStore>>, settings: Settings) -> anyhow::Result<()> {
        self.start_if(stores, settings, || std::future::ready(Ok(()))).await
    }

    /// The same, with a `check` between the stores' first answer and the engine's first request.
    pub(crate) async fn start_if<F: Future<Output = Result<(), Error>>>(
        &self,
        stores: Vec<Arc<dyn ObjectStore>>,
        settings: Settings,
        check: impl Fn() -> F,
    ) -> anyhow::Result<()> {
        let mut store = Striped::new(stores);
        store.limit_rewrites = settings.one_write_a_second;
        let checkup = Checkup::new(store.clone());
        let attempt = async || {
            store.claim().await?;
            check().await?;
            let environment = host::environment(store.clone(), self.peers.clone());
            match Node::start(self.app.role, self.app.url.clone(), environment, settings.clone()).await {
                // The engine retries whatever fails, and does not tell a refusal from an outage.
                Err(error) if error.is_retryable() => checkup.run().await.and(Err(error)),
                started => started,
            }
        };
        let node = wait_for_store(attempt).await?;
        node.reduce_with(Box::new(crate::sql_process::start_reducing));
        node.register_metrics(&mut self.app.registry.write());
        ensure!(self.app.node.set(node.clone()).is_ok(), "the server was started twice");
        if node.until_seated().now_or_never().is_some() {
            self.app.health.set(State::Ready);
        }
        self.spawn(self.app.health.clone().follow(node, self.app.url.clone(), checkup, self.peers.clone()));
        tracing::info!(role = ?self.app.role, url = self.app.url, "serving");
        Ok(())
    }

    /// Runs a task until the server stops.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.token().clone().run_until_cancelled_owned(task));
    }

    /// Ends when the started engine has found that it must not go on, and gives the cause.
    pub async fn stopped(&self) -> Error {
        self.app.node.get().expect("the server has started").stopped().await
    }

    /// Hands this node's work to others while still serving, then lets the requests in flight finish.
    /// Fails at once if the node finds meanwhile that it must not go on.
    pub async fn shut_down(self) -> Result<(), Error> {
        let Some(node) = self.app.node.get().cloned() else {
            self.drain().await;
            return Ok(());
        };
        tokio::select! {
            biased;
            cause = node.stopped() => Err(cause),
            () = self.drain() => Ok(()),
        }
    }

    async fn drain(self) {
        self.app.health.set(State::Draining);
        let began = Instant::now();
        tracing::info!("draining");
        if let Some(node) = self.app.node.get() {
            node.offer_to_leave();
            sleep(self.drain).await;
            if timeout_at(began + DRAIN_DEADLINE.max(self.drain + LEAVING_TIME), node.drain()).await.is_err()
            {
                tracing::warn!("the hand-over did not finish; other nodes take over as after a crash");
            }
        }
        drop(self.stop);
        if timeout(LAST_REPLIES_DEADLINE, self.serving).await.is_err() {
            tracing::warn!("stopping with requests still in flight");
        }
    }
}
