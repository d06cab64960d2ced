//! Waiting for one node's reply, and reading it.

use std::error::Error as StdError;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::OptionFuture;
use http::HeaderValue;
use http::header::RETRY_AFTER;
use http::response::Parts;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use rootline_protocol::{Code, Error, Result};
use tokio::time::Instant;

use super::node::{Node, Rival};

pub(crate) struct Reply {
    pub head: Parts,
    pub(super) body: Incoming,
    pub(super) node: Arc<Node>,
    pub(super) rival: Option<Rival>,
    pub(super) timeout: Duration,
    pub(super) haste: Option<Arc<Haste>>,
}

/// Behind a balancer, only its silence shows that a node froze in the middle of a reply. A reply may also pause, so a
/// call cuts only one off early.
pub(super) struct Haste {
    timeout: Duration,
    has_cut_off: AtomicBool,
}

impl Haste {
    pub fn new(timeout: Duration) -> Arc<Haste> {
        Arc::new(Haste { timeout, has_cut_off: false.into() })
    }

    pub fn has_cut_off(&self) -> bool {
        self.has_cut_off.load(Relaxed)
    }
}

impl Reply {
    pub fn url(&self) -> &str {
        &self.node.url
    }

    /// The body's next bytes. A broken transfer is an error, never an early end. Trailers replace headers.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let next = async { self.body.frame().await.transpose() };
        let (began, timeout) =
            (Instant::now(), self.haste.as_ref().map_or(self.timeout, |haste| haste.timeout));
        let frame = wait(&self.node, self.rival.as_ref(), timeout, next).await.inspect_err(|_| {
            self.haste.iter().for_each(|haste| haste.has_cut_off.store(began.elapsed() >= timeout, Relaxed));
        });
        let Some(frame) = frame? else { return Ok(None) };
        self.head.headers.extend(frame.trailers_ref().cloned().unwrap_or_default());
        Ok(Some(frame.into_data().unwrap_or_default()))
    }

    pub async fn bytes(mut self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }

    /// The error that a reply other than 200 stands for. It may come from a load balancer.
    ///
    /// A gateway that has no node to send to may answer 404, or redirect. So may a wrong URL, but not one that `has_worked`.
    pub(super) async fn into_error(self, has_worked: bool) -> Error {
        let (status, url) = (self.head.status, self.node.url.clone());
        let retry_after_ms = self.head.headers.get(RETRY_AFTER).and_then(milliseconds_to_wait);
        let body = match self.bytes().await {
            Ok(body) => body,
            Err(broken) => return broken,
        };
        Error::from_json(&body).unwrap_or_else(|| {
            let code = match status.as_u16() {
                401 => Code::Unauthorized,
                403 => Code::Forbidden,
                413 | 414 | 431 => Code::TooLarge,
                429 => Code::Overloaded,
                408 | 500.. => Code::Unavailable,
                other if has_worked && other != 400 => Code::Unavailable,
                _ => Code::BadRequest,
            };
            let error = code.error(format!("{url} answered {status}, and not as a Rootline node would"));
            Error { retry_after_ms, ..error }
        })
    }
}

/// `Retry-After` is a number of seconds, or a date.
fn milliseconds_to_wait(retry_after: &HeaderValue) -> Option<u64> {
    let text = retry_after.to_str().ok()?;
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    let wait = text.parse().ok().map(Duration::from_secs).or_else(until_date)?;
    wait.as_millis().try_into().ok()
}

/// Waits for a node's next bytes, as long as it is alive and `timeout` has not passed.
pub(super) async fn wait<T, E: StdError + 'static>(
    node: &Node,
    rival: Option<&Rival>,
    timeout: Duration,
    next: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    let error = tokio::select! {
        biased;
        result = next => match result {
            Ok(value) => {
                node.heard();
                return Ok(value);
            }
            Err(cause) => transport_error(&cause),
        },
        () = node.found_dead() => Code::Unavailable.error("the node does not answer"),
        Some(()) = OptionFuture::from(rival.map(|rival| node.found_behind(rival))) => {
            Code::Unavailable.error("the node does not answer, while another does")
        }
        () = tokio::time::sleep(timeout) => Code::Unavailable.error(format!("no reply for {timeout:.1?}")),
    };
    node.failed();
    Err(error.at(&node.url))
}

/// Names the innermost cause. A certificate that is refused will be refused again, so that is final.
fn transport_error(error: &(dyn StdError + 'static)) -> Error {
    let mut cause = error;
    // `io::Error::source` skips the error that it wraps.
    while let Some(inner) = match cause.downcast_ref::<std::io::Error>() {
        Some(io) => io.get_ref().map(|inner| inner as &dyn StdError),
        None => cause.source(),
    } {
        cause = inner;
    }
    match cause.downcast_ref() {
        Some(rustls::Error::InvalidCertificate(_)) => {
            Code::Unauthorized.error(format!("{cause}; is the right CA file set?"))
        }
        _ => Code::Unavailable.error(cause.to_string()),
    }
}
