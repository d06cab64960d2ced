//! Calls to other nodes: a POST of the engine's opaque bytes, on pooled connections.

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::ensure;
use async_trait::async_trait;
use bytes::Bytes;
use reqwest::{Client, StatusCode, Url, redirect};
use rootline_engine::Peers;
use rootline_protocol::{Error, Result};

use super::is_exposed;
use crate::reread::Live;
use crate::telemetry::logs::Throttle;
use crate::{TlsArgs, Tokens};

pub const PEER_ROUTE: &str = "/v1/peer";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Frees the connections that a burst opened.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

static FAILURES: LazyLock<Throttle> = LazyLock::new(Throttle::default);

#[derive(Clone)]
pub struct HttpPeers {
    client: Live<Client>,
    tokens: Live<Tokens>,
    allow_plaintext: bool,
}

impl HttpPeers {
    /// For the node that advertises `own_url`.
    pub fn new(own_url: &str, tls: &TlsArgs, tokens: &Live<Tokens>) -> anyhow::Result<Self> {
        let client = Live::new(Self::client(own_url, tls)?.into());
        Ok(HttpPeers { client, tokens: tokens.clone(), allow_plaintext: tls.allow_plaintext })
    }

    pub fn reread_authorities(&self, own_url: &str, tls: &TlsArgs) -> anyhow::Result<()> {
        *self.client.write() = Self::client(own_url, tls)?;
        Ok(())
    }

    fn client(own_url: &str, tls: &TlsArgs) -> anyhow::Result<Client> {
        let mut builder = Client::builder()
            .http1_only()
            .no_proxy()
            .redirect(redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT);
        if let Some(roots) = tls.peer_roots(own_url)? {
            builder = builder.tls_certs_only(roots);
        }
        Ok(builder.build()?)
    }

    /// The body of a node's prompt 200 to a call that has none.
    pub async fn ask(&self, url: &str, route: &str) -> Option<Bytes> {
        let reply = tokio::time::timeout(2 * CONNECT_TIMEOUT, self.post(url, route, Bytes::new())).await;
        reply.ok()?.ok().and_then(|(status, body)| (status == StatusCode::OK).then_some(body))
    }

    /// The URL was read from the bucket, so it gets no token and no plain text that was not asked for.
    async fn post(&self, url: &str, route: &str, body: Bytes) -> anyhow::Result<(StatusCode, Bytes)> {
        let route = Url::parse(&format!("{url}{route}"))?;
        ensure!(
            self.allow_plaintext || !is_exposed(&route),
            "it has no TLS, and this node was started without --allow-plaintext"
        );
        let mut request = self.client.read().post(route).body(body);
        if let Some(pass) = self.tokens.read().pass_for(url) {
            request = request.bearer_auth(pass);
        }
        let reply = request.send().await?;
        Ok((reply.status(), reply.bytes().await?))
    }
}

#[async_trait]
impl Peers for HttpPeers {
    async fn call(&self, url: &str, request: Bytes) -> Result<Bytes> {
        let cause = match self.post(url, PEER_ROUTE, request).await {
            Ok((StatusCode::OK, answer)) => return Ok(answer),
            Ok((StatusCode::TOO_MANY_REQUESTS, _)) => {
                return Err(Error::overloaded(format!("the node at {url} has no room for more appends")));
            }
            Ok((StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, _)) => {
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
}
