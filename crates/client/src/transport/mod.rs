//! Gets one request answered by some node of the cluster: choosing, waiting and retrying.

mod connections;
mod copy;
mod hang_up;
mod node;
mod paths_in_flight;
mod proof;
mod reply;
mod routing;
mod window;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use http_body_util::Full;
use parking_lot::Mutex;
use rootline_protocol::held::PathTag;
use rootline_protocol::{Code, Error, Format, NodeId, Result, headers, query_string};
use tokio::time::{Instant, sleep, timeout};

use self::connections::Pool;
use self::hang_up::ask;
use self::node::{Node, Rival};
use self::paths_in_flight::Flight;
use self::proof::{Challenge, ProvingConnector, Standing};
use self::reply::Haste;
pub(crate) use self::reply::Reply;
use self::routing::{Cluster, Router};
use self::window::Window;
use crate::Options;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
/// Low, so that service resumes promptly after a takeover. A node can ask for more.
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// A batch that fails after this long may have shared too narrow a link with the others.
const SLOW_FAILURE: Duration = Duration::from_secs(5);
/// A command's first attempt at a node that has been quick gets the timeout divided by this.
const HASTE: u32 = 4;
/// A request's body adds to its timeout as if it moved this slowly.
const SLOW_UPLOAD_BYTES_PER_S: u64 = 256 << 10;

pub(crate) struct Request {
    pub method: Method,
    /// The path and the query.
    pub target: String,
    /// Of the body, if there is one.
    pub format: Format,
    /// The body is a query's text instead.
    pub is_sql: bool,
    /// Of the reply.
    pub accepted: Format,
    pub body: Bytes,
    /// A node may think long about it.
    pub is_query: bool,
    /// It may go to another node than the usual one, if that would answer sooner.
    pub is_path: bool,
    /// If it is no query, its first attempt may be given up early.
    pub is_quick: bool,
    /// Goes to the stream's owner, if one is known.
    pub follows_hint: bool,
    /// Unset by a caller that will know better than a timer when a `sequence_gap` has closed.
    pub retries_gaps: bool,
    /// Of a batch.
    pub ids: Option<Range<NodeId>>,
    /// Of a path: those that the client holds.
    pub held: Vec<PathTag>,
}

impl Request {
    pub fn new(method: Method, target: impl Into<String>) -> Request {
        Request {
            is_query: matches!(method, Method::GET | Method::POST),
            method,
            target: target.into(),
            format: Format::Json,
            is_sql: false,
            accepted: Format::Json,
            body: Bytes::new(),
            is_path: false,
            is_quick: true,
            follows_hint: false,
            retries_gaps: true,
            ids: None,
            held: Vec::new(),
        }
    }

    pub fn with_query(mut self, query: &str) -> Request {
        if !query.is_empty() {
            self.target.extend(["?", query]);
        }
        self
    }

    fn is_retried_after(&self, error: &Error) -> bool {
        error.is_retryable() && (self.retries_gaps || error.code != Code::SequenceGap)
    }
}

/// How a call ended, and how many attempts failed before its last one.
pub(crate) struct Outcome<T> {
    pub result: Result<T>,
    pub retries: u32,
}

type RetryObserver = Arc<dyn Fn(&Error, Duration) + Send + Sync>;

struct Pools {
    given: Pool,
    /// For the nodes that were only hinted.
    proven: Pool<ProvingConnector>,
}

impl Pools {
    fn new(cluster: &Arc<Cluster>) -> Arc<Pools> {
        let proven = connections::pool(&ProvingConnector::Members(cluster.clone()));
        Arc::new(Pools { given: connections::pool(&cluster.connector), proven })
    }
}

/// Clones share their connections and their route.
#[derive(Clone)]
pub(crate) struct Transport {
    router: Arc<Router>,
    pools: Arc<Mutex<Arc<Pools>>>,
    pub(crate) window: Window,
    headers: Arc<HeaderMap>,
    pub deadline: Duration,
    timeout: Duration,
    query_timeout: Duration,
    pub on_retry: Option<RetryObserver>,
}

impl Transport {
    pub fn new(urls: &str, options: &Options) -> Result<Transport> {
        let cluster = Cluster::new(urls, options)?;
        // Without it, a gateway may compress replies.
        let mut headers = HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static("identity"))]);
        if let Some(token) = &options.token {
            let mut value = header_value("token", &format!("Bearer {}", token.trim()))?;
            value.set_sensitive(true);
            headers.insert(AUTHORIZATION, value);
        }
        let mut transport = Transport {
            pools: Arc::new(Pools::new(&cluster).into()),
            router: Router::new(cluster).into(),
            window: Window::default(),
            headers: headers.into(),
            deadline: options.deadline,
            timeout: options.timeout,
            query_timeout: options.query_timeout.max(options.timeout),
            on_retry: None,
        };
        options.caller.iter().try_for_each(|caller| transport.set_caller(caller))?;
        Ok(transport)
    }

    pub fn fork(&self) -> Transport {
        self.fork_in(self.router.cluster.clone())
    }

    pub fn detach(&self) -> Result<Transport> {
        Ok(self.fork_in(self.router.cluster.detach()?))
    }

    fn fork_in(&self, cluster: Arc<Cluster>) -> Transport {
        Transport {
            pools: Arc::new(Pools::new(&cluster).into()),
            router: Router::new(cluster).into(),
            window: Window::default(),
            ..self.clone()
        }
    }

    pub fn note_answer(&self) {
        self.router.cluster.note_answer();
    }

    /// How many were given.
    pub fn urls(&self) -> usize {
        self.router.cluster.given.len()
    }

    pub fn set_caller(&mut self, caller: &str) -> Result<()> {
        Arc::make_mut(&mut self.headers).insert(headers::CALLER, header_value("caller's name", caller)?);
        Ok(())
    }

    /// Sends the same request until `read` accepts a reply, an error is final or the deadline passes.
    pub async fn call<T, F>(&self, request: &Request, read: impl Fn(Reply) -> F) -> Outcome<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (mut started, mut worked) = (Instant::now(), Duration::ZERO);
        let mut unused_haste = self.may_ask_twice(request).then(|| Haste::new(self.timeout));
        let (mut retries, place) = (0, request.ids.as_ref().map(|ids| self.window.enter(ids.start)));
        let held = || place.as_ref().filter(|place| place.is_held());
        loop {
            while let Some(place) = held() {
                let time_left = self.deadline.saturating_sub(started.elapsed());
                let _or_one_last_try = timeout(time_left, place.until_free()).await;
                // To wait behind batches that are being saved is not to fail.
                match self.window.last_saved().filter(|&saved| saved > started && !self.deadline.is_zero()) {
                    Some(saved) => started = saved,
                    None => break,
                }
            }
            let (usual, sent) = (self.router.choose(request.follows_hint), Instant::now());
            let node =
                if request.is_path && retries == 0 { self.router.quickest_for_path(usual) } else { usual };
            let flight = request.is_path.then(|| node.paths.begin());
            let (haste, age) = (unused_haste.clone(), (retries > 0).then(|| started.elapsed()));
            let error =
                match async { read(Reply { haste, ..self.send(&node, request, age).await? }).await }.await {
                    Err(error) if request.is_retried_after(&error) => error,
                    result => {
                        result.iter().for_each(|_| self.router.cluster.note_answer());
                        flight.filter(|_| result.is_ok()).into_iter().for_each(Flight::note_answer);
                        let saved = request.ids.iter().filter(|_| result.is_ok());
                        saved.for_each(|ids| self.window.widen(ids, sent.elapsed()));
                        return Outcome { result, retries };
                    }
                };
            drop(flight);
            if let Some(loss) = self.find_loss(request, &error).await {
                return Outcome { result: Err(loss), retries };
            }
            // Another node would only forward an append to the same busy owner.
            if error.code == Code::Unavailable || (error.code == Code::Overloaded && !request.follows_hint) {
                self.router.leave(&node);
            }
            // The retry stands in for the rest of that reply's wait.
            if unused_haste.take_if(|haste| haste.has_cut_off()).is_some() {
                (started, worked) = (Instant::now(), Duration::ZERO);
            } else if request.is_query {
                // A node that worked on the query until it fell silent was not failing until then.
                worked += node.silent_since().map_or(Duration::ZERO, |at| at.saturating_duration_since(sent));
            }
            let pause = pause_before_retry(&error, retries);
            if started.elapsed().saturating_sub(worked) + pause >= self.deadline {
                return Outcome { result: Err(error), retries };
            }
            self.on_retry.iter().for_each(|observe| observe(&error, sent.elapsed()));
            if (error.code == Code::Overloaded || sent.elapsed() >= SLOW_FAILURE) && place.is_some() {
                self.window.narrow();
            }
            if held().is_none() {
                sleep(pause).await;
            }
            retries += 1;
        }
    }

    /// A gap before an acknowledged node may be stale news, as from a replaced owner. Only a query proves the loss.
    async fn find_loss(&self, append: &Request, gap: &Error) -> Option<Error> {
        let id = gap.next_id.filter(|&id| self.window.was_acknowledged(id))?;
        let (tree, _) = append.target.rsplit_once('/')?;
        let query = Request::new(Method::GET, format!("{tree}/common-ancestor?ids={id}"));
        let refusal = Box::pin(self.send(&self.router.choose(false), &query, None)).await.err()?;
        (refusal.code == Code::UnknownNode).then(|| {
            Code::Conflict.error(format!(
                "the tree has lost this writer's nodes from id {id} on, although some were acknowledged: its store has \
                 gone back to an older copy. Append them again with a new writer"
            ))
        })
    }

    /// Whether a request that meets `timeout` of silence is sent again, as the probes may reach another node.
    fn may_ask_twice(&self, request: &Request) -> bool {
        request.is_query && self.timeout < self.query_timeout && !self.deadline.is_zero()
    }

    /// Notes where a reply says that the stream's owner is. Calls go on as before while that is being proven.
    pub fn take_hint(&self, tree: &str, reply: &Reply) {
        let hint = reply.head.headers.get(headers::ROUTE).and_then(|hint| hint.to_str().ok());
        if let Some(owner) = hint.and_then(|hint| self.router.follow(hint, &reply.node)) {
            tokio::spawn(self.clone().prove(format!("/v1/trees/{tree}/proof"), owner));
        }
    }

    async fn prove(self, vouching_route: String, owner: Arc<Node>) -> Option<()> {
        let request =
            Request::new(Method::GET, vouching_route).with_query(&query_string::format_member(&owner.url));
        let proof = self.send(&self.router.choose(false), &request, None).await.ok()?.bytes().await.ok()?;
        let challenge = Challenge::new(&owner.url, serde_json::from_slice(&proof).ok()?)?;
        challenge.connect(self.router.cluster.connector.clone()).await.ok()?;
        *owner.standing.lock() = Standing::Proven(challenge.into());
        Some(())
    }

    /// A retry has an `age`.
    async fn send(&self, node: &Arc<Node>, request: &Request, age: Option<Duration>) -> Result<Reply> {
        let mut sent = http::Request::new(Full::new(request.body.clone()));
        *sent.method_mut() = request.method.clone();
        *sent.uri_mut() = format!("{}{}", node.url, request.target)
            .try_into()
            .map_err(|cause| Code::TooLarge.error(format!("the query does not fit in a URL: {cause}")))?;
        *sent.headers_mut() = HeaderMap::clone(&self.headers);
        sent.headers_mut().insert(ACCEPT, HeaderValue::from_static(request.accepted.accepted()));
        sent.headers_mut().extend(
            age.filter(|_| request.is_query).map(|age| (headers::AGE_MS, (age.as_millis() as u64).into())),
        );
        if !request.held.is_empty() {
            let tags = Vec::from_iter(request.held.iter().map(PathTag::to_string)).join(",");
            sent.headers_mut().insert(headers::HELD_TAGS, tags.try_into().expect("tags are printable"));
        }
        if request.body.is_empty() {
            sent.headers_mut().insert(http::header::TE, HeaderValue::from_static("trailers"));
        } else {
            let media_type =
                if request.is_sql { "application/sql" } else { request.format.media_type_of_batch() };
            sent.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
        }

        let upload = Duration::from_secs(request.body.len() as u64 / SLOW_UPLOAD_BYTES_PER_S);
        let copy = self.may_ask_twice(request).then(|| {
            sent.headers_mut().insert(headers::QUESTION, rand::random::<u64>().into());
            sent.clone()
        });
        let pools = self.pools.lock().clone();
        let response = async {
            let first = async {
                match node.checked_pool().filter(|_| request.is_query) {
                    Some(pool) => ask(&pool, sent).await,
                    None if node.is_given() => ask(&pools.given, sent).await,
                    None => ask(&pools.proven, sent).await,
                }
            };
            let Some(copy) = copy else { return first.await };
            tokio::select! {
                response = first => response,
                response = copy::answer(&self.router.cluster.connector, node, copy, self.timeout) => Ok(response),
            }
        };
        let (began, timeout) =
            (Instant::now(), if request.is_query { self.query_timeout } else { self.timeout });
        let rival = self.may_ask_twice(request).then(|| self.router.next_after(node)).flatten();
        let rival = rival.map(|node| Rival { node, since: began });
        // A firewall may have forgotten the connection, which no probe on another one shows.
        let is_hasty = request.is_quick
            && !request.is_query
            && age.is_none()
            && timeout < self.deadline
            && node.is_quick();
        let silence = if is_hasty { timeout / HASTE } else { timeout };
        let response = reply::wait(node, rival.as_ref(), silence.saturating_add(upload), response).await;
        // Then it has probably forgotten the idle ones too.
        if response.is_err() && began.elapsed() >= LONGEST_BACKOFF {
            *self.pools.lock() = Pools::new(&self.router.cluster);
        }
        let response =
            response.map_err(|error| self.router.cluster.unless_another_is_trusted(node, error))?;
        // Refusals are quick however busy the node is.
        if response.status() == StatusCode::OK {
            node.replied_in(began.elapsed());
        }
        let (head, body) = response.into_parts();
        let reply = Reply { head, body, node: node.clone(), rival, timeout, haste: None };
        if reply.head.status == StatusCode::OK {
            Ok(reply)
        } else {
            Err(reply.into_error(self.router.cluster.has_answered()).await)
        }
    }
}

/// At least what the node asked for, and up to half as much again, so that refused callers spread out.
fn pause_before_retry(error: &Error, retries: u32) -> Duration {
    let backoff = LONGEST_BACKOFF.min(FIRST_BACKOFF * (1 << retries.min(8)));
    let asked = Duration::from_millis(error.retry_after_ms.unwrap_or(0));
    backoff.max(asked).mul_f64(rand::random_range(1.0..1.5))
}

fn header_value(what: &str, text: &str) -> Result<HeaderValue> {
    HeaderValue::from_str(text)
        .map_err(|_| Code::BadRequest.error(format!("the {what} has a control character")))
}

/// A 200 that cannot be read was damaged on the way or comes from a faulty node, so it is retried.
pub(crate) fn unreadable(cause: impl std::fmt::Display) -> Error {
    Code::Unavailable.error(format!("the reply is malformed: {cause}"))
}
