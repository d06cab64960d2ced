//! One node's life: listen, start the engine, serve, drain, stop.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use object_store::ObjectStore;
use parking_lot::RwLock;
use prometheus_client::registry::Registry;
use reqwest::Url;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Error, Result, Role};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::admission::{Bodies, Limits, Pool, PoolMetrics};
use crate::store::Striped;
use crate::telemetry::process;
use crate::telemetry::requests::Requests;
use crate::transport::connections::{Connections, listen};
use crate::transport::is_exposed;
use crate::transport::peers::HttpPeers;
use crate::{TlsArgs, Tokens, host, routes};

const START_PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));
/// The two together stay under the 20 to 30 s that supervisors commonly allow before SIGKILL.
const DRAIN_DEADLINE: Duration = Duration::from_secs(10);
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
}

impl Config {
    fn check(&self) -> anyhow::Result<()> {
        let (address, tokens) = (self.listen, &self.tokens);
        if tokens.is_open() && !address.ip().to_canonical().is_loopback() {
            bail!(
                "refusing to listen on {address}, beyond loopback, without a token: set ROOTLINE_ADMIN_TOKEN"
            );
        }
        ensure!(
            tokens.is_open() || !tokens.between_nodes().is_empty(),
            "nodes need a token for each other too: set ROOTLINE_CLUSTER_TOKEN or ROOTLINE_ADMIN_TOKEN"
        );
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
    pub tokens: Tokens,
    pub bodies: Bodies,
    pub queries: Arc<Pool>,
    pub registry: RwLock<Registry>,
    draining: AtomicBool,
}

impl App {
    pub fn health(&self) -> Result<()> {
        match (self.node.get(), self.draining.load(Ordering::Relaxed)) {
            (None, _) => Err(Error::unavailable("the node is starting")),
            (Some(_), true) => Err(Error::unavailable("the node is draining")),
            (Some(_), false) => Ok(()),
        }
    }
}

pub struct Server {
    app: Arc<App>,
    peers: HttpPeers,
    serving: JoinHandle<()>,
    stop: DropGuard,
}

impl Server {
    /// Starts to listen. Until [`Server::start`] returns, `/healthz` and the API answer 503.
    pub fn listen(config: Config) -> anyhow::Result<Self> {
        config.check()?;
        let Config { role, listen: address, advertise, memory, limits, tokens, tls } = config;
        let acceptor = tls.acceptor()?;
        let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        let url = match advertise {
            Some(url) => url.as_str().trim_end_matches('/').to_owned(),
            None => {
                format!("{}://{}", if acceptor.is_some() { "https" } else { "http" }, listener.local_addr()?)
            }
        };
        let peers = HttpPeers::new(&url, &tls, &tokens)?;

        let mut registry = Registry::with_prefix("rootline");
        process::register_metrics(role, memory, &mut registry);
        let pools = PoolMetrics::new(&mut registry);
        let bodies = Bodies::new(Pool::new("appends", limits.body_bytes, &pools), limits.cpu_wait);
        let queries = Pool::new("queries", limits.queries, &pools);
        let requests = Requests::new(&mut registry);
        let connections = Connections::new(acceptor, limits, &mut registry);

        let (node, draining, registry) = (OnceLock::new(), false.into(), registry.into());
        let app = Arc::new(App { role, url, node, tokens, bodies, queries, registry, draining });
        let stop = CancellationToken::new();
        let router = routes::router(app.clone(), requests);
        let serving = tokio::spawn(connections.serve(listener, router, stop.clone()));
        Ok(Server { app, peers, serving, stop: stop.drop_guard() })
    }

    pub fn url(&self) -> &str {
        &self.app.url
    }

    /// Starts the engine over these stores, and waits for them as long as they are down.
    pub async fn start(&self, stores: Vec<Arc<dyn ObjectStore>>, settings: Settings) -> anyhow::Result<()> {
        let store = Arc::new(Striped::new(stores));
        let attempt = async || {
            store.claim().await?;
            let environment = host::environment(store.clone(), self.peers.clone());
            Node::start(self.app.role, self.app.url.clone(), environment, settings.clone()).await
        };
        let (mut pause, longest_pause) = START_PAUSES;
        let node = loop {
            match attempt().await {
                Ok(node) => break node,
                Err(error) if error.is_retryable() => tracing::warn!(%error, "waiting for the object store"),
                Err(error) => return Err(error).context("cannot use this object store"),
            }
            sleep(pause).await;
            pause = longest_pause.min(pause * 2);
        };
        node.register_metrics(&mut self.app.registry.write());
        ensure!(self.app.node.set(node).is_ok(), "the server was started twice");
        tracing::info!(role = ?self.app.role, url = self.app.url, "serving");
        Ok(())
    }

    /// Ends when the started engine has found that it must not go on, and gives the cause.
    pub async fn stopped(&self) -> Error {
        self.app.node.get().expect("the server has started").stopped().await
    }

    /// Hands this node's work to others while still serving, then lets the requests in flight finish.
    pub async fn shut_down(self) {
        self.app.draining.store(true, Ordering::Relaxed);
        tracing::info!("draining");
        if let Some(node) = self.app.node.get()
            && timeout(DRAIN_DEADLINE, node.drain()).await.is_err()
        {
            tracing::warn!("the hand-over did not finish; other nodes take over as after a crash");
        }
        drop(self.stop);
        if timeout(LAST_REPLIES_DEADLINE, self.serving).await.is_err() {
            tracing::warn!("stopping with requests still in flight");
        }
    }
}
