//! Keeps the token and the nodes from an address that was only hinted, until it is known to lead to a member.
//!
//! A given node says what the member answers to a challenge. Every new connection to the address is asked
//! that first, without the token, so a server that takes the address over later gets nothing either.

use std::error::Error;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use http::Uri;
use http::header::{ACCEPT_ENCODING, HOST};
use http_body_util::{BodyExt, Empty, Limited};
use rootline_protocol::identity::Proof;
use tokio::time::{Instant, timeout};
use tower_service::Service;

use super::connections::Connector;
use super::routing::Cluster;

const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Between attempts to prove one address. It doubles while they fail.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const ANSWER_BYTES: usize = 1024;

type Failure = Box<dyn Error + Send + Sync>;
type Stream = <Connector as Service<Uri>>::Response;

/// Whether appends may go to an address.
pub(super) enum Standing {
    /// The caller named it.
    Given,
    Proven(Arc<Challenge>),
    Unproven {
        next_attempt: Instant,
        pause: Duration,
    },
}

impl Standing {
    pub fn unproven() -> Standing {
        Standing::Unproven { next_attempt: Instant::now(), pause: FIRST_PAUSE }
    }

    /// True once in a while for an address that is not proven. The caller then tries to prove it.
    pub fn begin_attempt(&mut self) -> bool {
        match self {
            Standing::Unproven { next_attempt, pause } if *next_attempt <= Instant::now() => {
                *next_attempt = Instant::now() + *pause;
                *pause = LONGEST_PAUSE.min(*pause * 2);
                true
            }
            _ => false,
        }
    }
}

pub(super) struct Challenge {
    url: Uri,
    answer: String,
}

impl Challenge {
    pub fn new(node_url: &str, proof: Proof) -> Option<Challenge> {
        let url = format!("{node_url}{}", proof.target()).parse().ok()?;
        Some(Challenge { url, answer: proof.answer })
    }

    pub fn is_for(&self, origin: &Uri) -> bool {
        (self.url.scheme(), self.url.authority()) == (origin.scheme(), origin.authority())
    }

    /// A new connection that has given the right answer.
    pub async fn connect(&self, mut connector: Connector) -> Result<Stream, Failure> {
        let attempt = async {
            let mut stream = connector.call(self.url.clone()).await?;
            let is_member = self.ask(&mut stream).await? == self.answer;
            if is_member { Ok(stream) } else { Err("this is not the node that was hinted".into()) }
        };
        timeout(CHALLENGE_TIMEOUT, attempt).await?
    }

    async fn ask(&self, stream: &mut Stream) -> Result<Bytes, Failure> {
        let host = self.url.authority().map_or("", |authority| authority.as_str());
        let request =
            http::Request::get(self.url.path()).header(HOST, host).header(ACCEPT_ENCODING, "identity");
        let request = request.body(Empty::<Bytes>::new())?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let answer = async {
            let body = sender.send_request(request).await?.into_body();
            Ok(Limited::new(body, ANSWER_BYTES).collect().await?.to_bytes())
        };
        tokio::select! {
            answer = answer => answer,
            _ = connection => Err("the connection was closed".into()),
        }
    }
}

/// Makes only connections that have answered a challenge.
#[derive(Clone)]
pub(super) enum ProvingConnector {
    /// The one that has proven the address.
    Members(Arc<Cluster>),
    /// This `/healthz`, which any node that serves answers.
    Healthy(Connector, Uri),
}

impl Service<Uri> for ProvingConnector {
    type Response = Stream;
    type Error = Failure;
    type Future = BoxFuture<'static, Result<Stream, Failure>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, origin: Uri) -> Self::Future {
        let (challenge, connector) = match self.clone() {
            Self::Members(cluster) => (cluster.challenge_for(&origin), cluster.connector.clone()),
            Self::Healthy(connector, url) => {
                (Some(Challenge { url, answer: "ok\n".into() }.into()), connector)
            }
        };
        // As text, so that a certificate that is refused here costs the hint and not the call.
        let retryable = |cause: Failure| cause.to_string().into();
        Box::pin(async move {
            challenge.ok_or("the address is not proven")?.connect(connector).await.map_err(retryable)
        })
    }
}
