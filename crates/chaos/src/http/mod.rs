//! Raw HTTP to the cluster, with every attempt recorded. It shares no code with the project's client.

mod arrow;
mod command;
mod drain;
mod json;
mod request;
pub mod sql;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::StatusCode;
use reqwest::header::{CONTENT_TYPE, HeaderMap};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::content::Id;
use crate::history::{Call, Entry, Format, Micros, Op, Outcome, PathReply, Problem, Recorder, Reply};
use crate::questions::{Answer, Nodes};
use crate::rows::{Row, stretches};
use crate::tokens::{Right, Tokens};
pub use arrow::encode as encode_arrow;
pub use command::Python;

/// Longer than any freeze, so that what a thawed node says to an old request is on the record.
pub const TIMEOUT: Duration = Duration::from_secs(40);
/// How long a caller waits in silence before it also tries the next node.
const APPEND_PATIENCE: Duration = Duration::from_secs(1);
const OTHER_PATIENCE: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// For calls that are not recorded, to local processes.
pub fn plain_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build()
}

fn media_type(format: Format) -> &'static str {
    match format {
        Format::Json => "application/json",
        Format::Compact => "application/vnd.rootline.compact-path",
        _ => "application/vnd.apache.arrow.stream",
    }
}

#[derive(Clone)]
pub struct Request {
    pub tree: String,
    pub call: Call,
    pub format: Format,
}

impl Request {
    pub fn json(tree: &str, call: Call) -> Self {
        Self { tree: tree.into(), call, format: Format::Json }
    }

    fn patience(&self) -> Duration {
        if self.stream().is_some() { APPEND_PATIENCE } else { OTHER_PATIENCE }
    }

    fn stream(&self) -> Option<(String, Id)> {
        match &self.call {
            Call::Append(batch) => Some((self.tree.clone(), batch.stream)),
            _ => None,
        }
    }
}

pub struct Api {
    pub recorder: Arc<Recorder>,
    /// Cancelled when the time allowed for recovery has run out.
    pub give_up: CancellationToken,
    client: reqwest::Client,
    pub tokens: Tokens,
    urls: Vec<String>,
    turn: AtomicUsize,
    /// Each stream's last `Rootline-Route`, as an index into `urls`.
    routes: Mutex<HashMap<(String, Id), usize>>,
    attempts: TaskTracker,
    /// Of a restored copy: the time within which its backup was taken, at which all its answers are recorded.
    taken: Option<Range<Micros>>,
}

impl Api {
    pub fn new(urls: &[String], tokens: Tokens, recorder: Arc<Recorder>) -> anyhow::Result<Arc<Self>> {
        Self::with_time(urls, tokens, None, recorder)
    }

    pub fn of_copy(url: &str, taken: Range<Micros>, recorder: Arc<Recorder>) -> anyhow::Result<Arc<Self>> {
        Self::with_time(&[url.into()], Tokens::default(), Some(taken), recorder)
    }

    fn with_time(
        urls: &[String],
        tokens: Tokens,
        taken: Option<Range<Micros>>,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            taken,
            recorder,
            give_up: CancellationToken::new(),
            client: reqwest::Client::builder().no_proxy().build()?,
            tokens,
            urls: urls.iter().map(|url| url.trim_end_matches('/').into()).collect(),
            turn: AtomicUsize::new(0),
            routes: Mutex::default(),
            attempts: TaskTracker::new(),
        }))
    }

    /// The time to record for a call that starts now.
    pub fn start_time(&self) -> Micros {
        self.taken.as_ref().map_or_else(|| self.recorder.now(), |taken| taken.start)
    }

    pub fn end_time(&self) -> Micros {
        self.taken.as_ref().map_or_else(|| self.recorder.now(), |taken| taken.end)
    }

    pub fn node_count(&self) -> usize {
        self.urls.len()
    }

    /// Nodes take turns, except that two appends in three follow the route hint.
    fn choose_node(&self, request: &Request) -> usize {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let hint = request.stream().and_then(|stream| self.routes.lock().get(&stream).copied());
        hint.filter(|_| !(turn / self.urls.len()).is_multiple_of(3)).unwrap_or(turn)
    }

    /// One attempt, which runs on and is recorded even if the caller stops waiting.
    pub fn send(self: &Arc<Self>, request: Request, timeout: Duration) -> JoinHandle<Outcome> {
        self.send_to(self.choose_node(&request), request, timeout, None)
    }

    fn send_to(
        self: &Arc<Self>,
        node: usize,
        request: Request,
        timeout: Duration,
        first_try: Option<Micros>,
    ) -> JoinHandle<Outcome> {
        let api = self.clone();
        self.attempts.spawn(async move {
            let op = api.attempt(node, Right::needed_for(&request.call), request, timeout).await;
            let outcome = op.outcome.clone();
            api.recorder.record(&Entry::Op(Op { first_try, ..op }));
            outcome
        })
    }

    /// One attempt, with a token that lacks the right to it.
    pub fn send_with_only(self: &Arc<Self>, right: Right, request: Request) {
        let api = self.clone();
        self.attempts.spawn(async move {
            let Op { call, outcome, .. } =
                api.attempt(api.choose_node(&request), right, request, TIMEOUT).await;
            api.recorder.record(&Entry::Unentitled { call: call.name().into(), right, outcome });
        });
    }

    /// Tries node after node until one gives a reply (`Ok`) or a final refusal (`Err`).
    pub async fn insist(self: &Arc<Self>, request: Request) -> Result<Reply, Outcome> {
        self.insist_from(self.choose_node(&request), request.patience(), request, 1).await
    }

    /// Like `insist`, but on one node only.
    pub async fn insist_on(self: &Arc<Self>, node: usize, request: Request) -> Result<Reply, Outcome> {
        self.insist_from(node, request.patience(), request, 0).await
    }

    /// Like `insist`, but waits only so long for a silent node.
    pub async fn hurry(self: &Arc<Self>, request: Request, patience: Duration) -> Result<Reply, Outcome> {
        self.insist_from(self.choose_node(&request), patience, request, 1).await
    }

    async fn insist_from(
        self: &Arc<Self>,
        mut node: usize,
        patience: Duration,
        request: Request,
        step: usize,
    ) -> Result<Reply, Outcome> {
        let first_try = Some(self.start_time());
        let mut attempts = FuturesUnordered::new();
        let mut next_attempt = Instant::now();
        let mut last = Outcome::Unknown(Problem::Transport("no reply".into()));
        loop {
            tokio::select! {
                biased;
                () = self.give_up.cancelled() => {
                    let what = format!("{} on {}: {last:?}", request.call.name(), request.tree);
                    self.recorder.record(&Entry::GaveUp { at: self.recorder.now(), what });
                    return Err(last);
                }
                Some(outcome) = attempts.next() => match Result::expect(outcome, "an attempt does not panic") {
                    Outcome::Ok(reply) => return Ok(reply),
                    outcome @ Outcome::Failed(Problem::Refused(_)) => return Err(outcome),
                    outcome => {
                        last = outcome;
                        next_attempt = next_attempt.min(Instant::now() + RETRY_PAUSE);
                    }
                },
                () = sleep_until(next_attempt) => {
                    attempts.push(self.send_to(node, request.clone(), TIMEOUT, first_try));
                    node += step;
                    next_attempt = Instant::now() + patience;
                }
            }
        }
    }

    /// Every node of a tree that the history does not have. It tries node after node until one gives them.
    pub async fn export_unrecorded(&self, tree: &str) -> anyhow::Result<Vec<(Row, Option<Id>)>> {
        while !self.give_up.is_cancelled() {
            let url = &self.urls[rand::random_range(0..self.urls.len())];
            let request = self.client.get(format!("{url}/v1/trees/{tree}/export")).timeout(TIMEOUT);
            if let Ok(reply) = self.tokens.sign(request, Right::Read).send().await
                && let (status, Ok(body)) = (reply.status(), reply.bytes().await)
                && !(status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS)
            {
                ensure!(status.is_success(), "{}", String::from_utf8_lossy(&body));
                return json::decode_rows(&body);
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        bail!("no node exports it")
    }

    /// Waits until every attempt is on the record.
    pub async fn settle(&self) {
        self.attempts.close();
        self.attempts.wait().await;
    }

    async fn attempt(&self, node: usize, right: Right, request: Request, timeout: Duration) -> Op {
        let url = self.urls[node % self.urls.len()].clone();
        let http = request::build(&self.client, &url, &request.tree, &request.call, request.format);
        let http = self.tokens.sign(http, right).timeout(timeout).build();
        let is_get = http.as_ref().is_ok_and(|http| http.method() == "GET");
        let start = self.start_time();
        let received = async {
            let response = self.client.execute(http?).await?;
            reqwest::Result::Ok((response.status(), response.headers().clone(), response.bytes().await?))
        };
        let received = received.await;
        let end = self.end_time();
        let receipt = received.as_ref().ok().and_then(|(_, headers, _)| header(headers, "rootline-receipt"));
        let outcome = match received {
            Ok((status, headers, body)) => {
                self.note_route(&request, &headers);
                interpret(&request, is_get, status, &headers, &body).unwrap_or_else(|error| {
                    let opening = String::from_utf8_lossy(&body[..body.len().min(200)]);
                    Outcome::Unknown(Problem::Malformed(format!("{status}: {error:#}: {opening:?}")))
                })
            }
            Err(error) => {
                let outcome = if error.is_connect() { Outcome::Failed } else { Outcome::Unknown };
                outcome(Problem::Transport(anyhow::Error::from(error).root_cause().to_string()))
            }
        };
        let Request { tree, call, format } = request;
        Op { start, end, first_try: None, url, tree, format, call, outcome, receipt }
    }

    /// A hint that names none of the given URLs is ignored.
    fn note_route(&self, request: &Request, headers: &HeaderMap) {
        let hinted =
            headers.get("rootline-route").and_then(|hint| self.urls.iter().position(|url| hint == url));
        if let (Some(stream), Some(node)) = (request.stream(), hinted) {
            self.routes.lock().insert(stream, node);
        }
    }
}

fn header<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

fn interpret(
    request: &Request,
    is_get: bool,
    status: StatusCode,
    headers: &HeaderMap,
    body: &[u8],
) -> anyhow::Result<Outcome> {
    ensure!(headers.contains_key("rootline-request-id"), "no request id");
    ensure!(!is_get || header(headers, "cache-control") == Some("no-store".to_owned()), "it may be cached");
    if status != StatusCode::OK {
        let refusal = json::decode_refusal(status.as_u16(), header(headers, "retry-after"), body)?;
        let in_doubt = refusal.retryable || status.is_server_error();
        let outcome = if in_doubt { Outcome::Unknown } else { Outcome::Failed };
        return Ok(outcome(Problem::Refused(refusal)));
    }
    if !matches!(request.call, Call::Path { .. }) {
        if matches!(request.call, Call::Ask { .. }) && request.format == Format::Arrow {
            let nodes = Nodes::of(arrow::decode_rows(body, true)?);
            return Ok(Outcome::Ok(Reply::Across(Answer::Nodes(nodes))));
        }
        return Ok(Outcome::Ok(json::decode_reply(&request.call, body)?));
    }
    let content_type = headers.get(CONTENT_TYPE).map_or(Ok(""), |value| value.to_str())?;
    ensure!(content_type.starts_with(media_type(request.format)), "Content-Type is {content_type:?}");
    let rows = match request.format {
        Format::Json => json::decode_page(body)?.rows,
        Format::Compact => arrow::decode_compact(body)?,
        _ => arrow::decode_rows(body, false)?.into_iter().map(|(row, _)| row).collect(),
    };
    let ours = headers.iter().filter_map(|(name, value)| {
        Some((name.as_str().strip_prefix("rootline-")?.into(), value.to_str().ok()?.into()))
    });
    Ok(Outcome::Ok(Reply::Path(PathReply { stretches: stretches(&rows), headers: ours.collect() })))
}
