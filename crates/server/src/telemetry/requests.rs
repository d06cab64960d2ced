//! Follows each request to its reply's last byte: gives it an id, counts it, and logs it if it failed
//! or was slow.

use std::borrow::Cow;
use std::net::IpAddr;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderName, HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use http_body::{Body as _, Frame, SizeHint};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use rootline_protocol::{Code, Error};
use tokio::time::Instant;
use tracing::Instrument;

use super::logs::Throttle;
use crate::routes::Refusal;
use crate::transport::body_error;
use crate::transport::connections::Client;

const REQUEST_ID: HeaderName = HeaderName::from_static("rootline-request-id");
const SLOW: Duration = Duration::from_secs(5);
const BUCKETS_S: [f64; 14] = [0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0, 10.0, 30.0];
/// In metrics and logs only: the client left, or stopped reading, before the reply's end.
const CLIENT_GONE: u16 = 499;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Labels {
    method: &'static str,
    route: Cow<'static, str>,
    status: u16,
}

pub struct Requests {
    durations: Family<Labels, Histogram, fn() -> Histogram>,
    counts: Family<Labels, Counter>,
    errors: Family<[(&'static str, String); 1], Counter>,
    sent_bytes: Counter,
    /// One for each class of line, so that a flood of one cannot hide another.
    slow: Throttle,
    refused: Throttle,
    overloaded: Throttle,
    failed: Throttle,
}

impl Requests {
    pub fn new(registry: &mut Registry) -> Arc<Self> {
        let durations = Family::new_with_constructor((|| Histogram::new(BUCKETS_S)) as fn() -> Histogram);
        let (counts, errors, sent_bytes, slow, refused, overloaded, failed) = Default::default();
        let this = Requests { durations, counts, errors, sent_bytes, slow, refused, overloaded, failed };
        registry.register("http_requests", "Requests that have ended", this.counts.clone());
        registry.register("http_request_seconds", "Time to a reply's last byte", this.durations.clone());
        registry.register("http_sent_bytes", "Bytes of reply bodies", this.sent_bytes.clone());
        registry.register("http_errors", "Error replies, by the contract's code", this.errors.clone());
        // A series that is born at 1 shows no rise, and an alert must see the first of these.
        this.errors_with(Code::Corrupt);
        Arc::new(this)
    }

    fn errors_with(&self, code: Code) -> Counter {
        let name = serde_json::json!(code).as_str().expect("a code is text").to_owned();
        self.errors.get_or_create_owned(&[("code", name)])
    }
}

pub async fn observe(State(requests): State<Arc<Requests>>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("other", MatchedPath::as_str).to_owned();
    let client = request.extensions().get::<Client>().map(|client| client.address);
    let record = Record::begin(requests, &request, route.into(), client);
    let span = tracing::info_span!("request", request_id = record.id);
    record.follow(AssertUnwindSafe(next.run(request)).catch_unwind().instrument(span).await)
}

/// Reported on drop, however the request ends.
pub struct Record {
    requests: Arc<Requests>,
    id: String,
    started: Instant,
    method: Method,
    path: String,
    route: Cow<'static, str>,
    client: Option<IpAddr>,
    status: u16,
    error: Option<Error>,
}

impl Record {
    pub fn begin<B>(
        requests: Arc<Requests>,
        request: &Request<B>,
        route: Cow<'static, str>,
        client: Option<IpAddr>,
    ) -> Self {
        Record {
            requests,
            id: format!("{:016x}", rand::random::<u64>()),
            started: Instant::now(),
            method: request.method().clone(),
            path: request.uri().path().to_owned(),
            route,
            client,
            status: CLIENT_GONE,
            error: None,
        }
    }

    /// Takes what the handler has given, or its panic.
    pub fn follow(mut self, outcome: std::thread::Result<Response>) -> Response {
        let bug =
            |_| Refusal(Error::unavailable("the request met a bug; the node's log has it")).into_response();
        let mut response = outcome.unwrap_or_else(bug);
        response.headers_mut().insert(REQUEST_ID, HeaderValue::from_str(&self.id).expect("hex digits"));
        self.status = response.status().as_u16();
        self.error = response.extensions_mut().remove();
        response.map(|body| Body::new(Observed { body, record: self, ended: false }))
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        let (requests, elapsed) = (&self.requests, self.started.elapsed());
        // Labels come from fixed sets, whatever a client sends.
        let method = ["GET", "POST", "PUT", "DELETE"].into_iter().find(|known| self.method == *known);
        let route = std::mem::take(&mut self.route);
        let labels = Labels { method: method.unwrap_or("other"), route, status: self.status };
        requests.counts.get_or_create(&labels).inc();
        requests.durations.get_or_create(&labels).observe(elapsed.as_secs_f64());
        if let Some(error) = &self.error {
            requests.errors_with(error.code).inc();
        }

        macro_rules! log {
            ($level:ident, $suppressed:expr, $message:literal) => {
                tracing::$level!(
                    request_id = self.id,
                    method = self.method.as_str(),
                    path = self.path,
                    status = self.status,
                    ms = elapsed.as_millis() as u64,
                    client = self.client.map(tracing::field::display),
                    error = self.error.as_ref().map(loggable),
                    suppressed = Some($suppressed).filter(|&lines: &u64| lines > 0),
                    $message
                )
            };
        }
        // A node that is starting or draining is asked often, and its 503 is no news.
        let expected = labels.route == "/healthz";
        let throttle = match self.status {
            500.. if !expected => Some(&requests.failed),
            429 => Some(&requests.overloaded),
            400..=498 => Some(&requests.refused),
            _ => (elapsed >= SLOW).then_some(&requests.slow),
        };
        match (throttle.and_then(Throttle::allow), self.status) {
            (Some(suppressed), 500..) => log!(warn, suppressed, "request failed"),
            (Some(suppressed), 400..=498) => log!(info, suppressed, "request refused"),
            (Some(suppressed), _) => log!(info, suppressed, "slow request"),
            (None, _) => log!(debug, 0, "request"),
        }
    }
}

/// The message about a malformed request may quote its query string or its body, so only the caller gets it.
fn loggable(error: &Error) -> &str {
    if error.code == Code::BadRequest { "bad_request" } else { &error.message }
}

struct Observed {
    body: Body,
    record: Record,
    ended: bool,
}

impl http_body::Body for Observed {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let next = ready!(Pin::new(&mut self.body).poll_frame(context));
        // Nobody polls a body after its trailers.
        self.ended = !matches!(&next, Some(Ok(frame)) if frame.is_data());
        match &next {
            Some(Ok(frame)) => {
                self.record.requests.sent_bytes.inc_by(frame.data_ref().map_or(0, Bytes::len) as u64);
            }
            // The 200 is gone, so the failure shows only here.
            Some(Err(error)) => {
                self.record.status = 500;
                self.record.error = Some(body_error(error).at("the reply broke off"));
            }
            None => {}
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Observed {
    fn drop(&mut self) {
        if !self.ended && !self.body.is_end_stream() && self.record.method != Method::HEAD {
            self.record.status = CLIENT_GONE;
        }
    }
}
