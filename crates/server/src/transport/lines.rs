//! Connections to other nodes, of which only so many are open, whether in use or idle.
//!
//! The HTTP libraries' pools bound the idle ones of each host, and not those of all hosts together.
//!
//! A firewall may forget an open one, and drop what is sent on it. Clients wait long for a forwarded command, so a
//! kept line must first show that it lives, in a way that waits for no commit and no large body. While a call waits for its
//! reply, TCP keepalive watches the line, since the kernel answers that however slow the node is.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::client::conn::TrySendError;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, EXPECT, HOST, HeaderValue, TE};
use hyper::{Request, Response, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};
use tokio_rustls::rustls::ClientConfig;
use tokio_util::task::AbortOnDropHandle;
use tower_service::Service;

use super::names::Names;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Frees the connections that a burst opened.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A kept line that gives no sign of life for so long is taken for forgotten.
const SILENCE: Duration = Duration::from_secs(3);
/// Enough to outlast the queue of a slow link.
const KEEPALIVE_PROBES: u32 = 6;
pub const SMALL_BYTES: usize = 64 << 10;

type Outcome = Result<Response<Incoming>, TrySendError<Request<Full<Bytes>>>>;

pub struct Lines {
    connector: HttpsConnector<HttpConnector<Names>>,
    /// Whoever calls keeps those in use below this. With 0, each call has a new line.
    most: usize,
    /// Each line holds a clone.
    open: Arc<()>,
    /// By scheme and host, oldest first.
    idle: Mutex<HashMap<String, VecDeque<(Instant, Line)>>>,
}

struct Line {
    sender: SendRequest<Full<Bytes>>,
    /// Left to itself, hyper would keep a body until it has sent it all, although its caller has gone.
    _connection: AbortOnDropHandle<hyper::Result<()>>,
    _open: Arc<()>,
}

impl Lines {
    pub fn new(tls: ClientConfig, names: Names, most: usize) -> Arc<Self> {
        let mut tcp = HttpConnector::new_with_resolver(names);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        // The kernel, too, is to drop what a closed connection has not sent.
        tcp.set_linger(Some(Duration::ZERO));
        tcp.set_keepalive(Some(SILENCE));
        tcp.set_keepalive_interval(Some(SILENCE / 3));
        tcp.set_keepalive_retries(Some(KEEPALIVE_PROBES));
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let secure = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1();
        let connector = secure.wrap_connector(tcp);
        Arc::new(Lines { connector, most, open: Arc::default(), idle: Mutex::default() })
    }

    /// A call that is given up closes its connection.
    /// A forwarded command has `until_head`, which is dropped when the reply begins.
    pub async fn post(
        self: Arc<Self>,
        url: Uri,
        bearer: Option<String>,
        body: Bytes,
        until_head: Option<oneshot::Sender<()>>,
    ) -> anyhow::Result<Response<axum::body::Body>> {
        let target = url.path_and_query().context("its URL has no path")?.as_str();
        let (scheme, host) = url.scheme().zip(url.authority()).context("its URL has no host")?;
        let (node, mut head) = (
            format!("{scheme}://{host}"),
            Request::post(target).header(HOST, host.as_str()).header(TE, "trailers"),
        );
        if let Some(bearer) = bearer {
            head = head.header(AUTHORIZATION, format!("Bearer {bearer}"));
        }
        let (request, began) = (head.body(Full::new(body))?, Instant::now());
        let mut suspects_kept = until_head.is_some();
        loop {
            let (mut line, is_new) = match self.take_idle(&node) {
                Some(line) => (line, false),
                None => (Box::pin(self.connect(&url)).await?, true),
            };
            let outcome = match suspects_kept && !is_new {
                true => line.send_if_alive(request.clone()).await,
                false => Some(line.send(request.clone()).await),
            };
            match outcome {
                Some(Ok(reply)) => {
                    drop((until_head, request));
                    let free_the_line = async move {
                        if self.most > 0 {
                            self.idle.lock().entry(node).or_default().push_back((Instant::now(), line));
                        }
                        None
                    };
                    return Ok(reply.map(|body| axum::body::Body::new(body.with_trailers(free_the_line))));
                }
                // One that has closed gives the request back unsent.
                Some(Err(failure)) if failure.message().is_some() && !is_new => {}
                Some(Err(failure)) => return Err(failure.into_error().into()),
                None => {
                    // The others of that time are forgotten too.
                    if let Some(lines) = self.idle.lock().get_mut(&node) {
                        lines.retain(|&(since, _)| since > began);
                    }
                    suspects_kept = false;
                }
            }
        }
    }

    /// If there is none for this node, makes room for a new one.
    fn take_idle(&self, node: &str) -> Option<Line> {
        let (mut idle, now) = (self.idle.lock(), Instant::now());
        idle.retain(|_, lines| {
            lines.drain(..lines.partition_point(|&(since, _)| since + IDLE_TIMEOUT < now));
            !lines.is_empty()
        });
        let line = idle.get_mut(node).and_then(VecDeque::pop_back);
        if line.is_none() && Arc::strong_count(&self.open) > self.most {
            idle.values_mut().max_by_key(|lines| lines.len()).and_then(VecDeque::pop_front);
        }
        line.map(|(_, line)| line)
    }

    async fn connect(&self, url: &Uri) -> anyhow::Result<Line> {
        let open = self.open.clone();
        let socket = timeout(CONNECT_TIMEOUT, self.connector.clone().call(url.clone())).await;
        let socket =
            socket.map_err(|_| anyhow!("connecting timed out"))?.map_err(anyhow::Error::from_boxed)?;
        let (sender, connection) = handshake(socket).await?;
        Ok(Line { sender, _connection: AbortOnDropHandle::new(tokio::spawn(connection)), _open: open })
    }
}

impl Line {
    async fn send(&mut self, request: Request<Full<Bytes>>) -> Outcome {
        _ = self.sender.ready().await;
        self.sender.try_send_request(request).await
    }

    /// A small request asks for `100 Continue`, and does not wait for it. A large one follows an empty one, since a
    /// node that refuses it would not read it to its end if it had asked.
    async fn send_if_alive(&mut self, mut request: Request<Full<Bytes>>) -> Option<Outcome> {
        if request.body().size_hint().lower() > SMALL_BYTES as u64 {
            let knock = async {
                self.send(request.clone().map(|_| Full::default())).await.ok()?.collect().await.ok()
            };
            let _may_have_closed = timeout(SILENCE, knock).await.ok()?;
            return Some(self.send(request).await);
        }
        let heard = Arc::new(Notify::new());
        let hear = heard.clone();
        request.headers_mut().insert(EXPECT, HeaderValue::from_static("100-continue"));
        hyper::ext::on_informational(&mut request, move |_| hear.notify_one());
        tokio::select! {
            biased;
            outcome = self.send(request) => Some(outcome),
            Err(_silent) = timeout(SILENCE, heard.notified()) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    async fn echo_of(
        lines: &Arc<Lines>,
        url: Uri,
        body: Bytes,
        until_head: Option<oneshot::Sender<()>>,
    ) -> anyhow::Result<Bytes> {
        Ok(lines.clone().post(url, None, body, until_head).await?.collect().await?.to_bytes())
    }

    #[tokio::test]
    async fn idle_lines_are_used_again_and_make_way_for_those_to_other_nodes() {
        let lines = Lines::new(crate::TlsArgs::default().for_calling().unwrap(), Names::default(), 8);
        for _node in 0..4 {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url: Uri = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
            let router = axum::Router::new().route("/", axum::routing::post(async |body: Bytes| body));
            tokio::spawn(axum::serve(listener, router).into_future());
            for _burst in 0..3 {
                let replies =
                    join_all((0..8).map(|n| echo_of(&lines, url.clone(), vec![n].into(), None))).await;
                assert!((0..).zip(replies).all(|(n, reply)| reply.unwrap() == vec![n]));
                assert_eq!(Arc::strong_count(&lines.open) - 1, 8);
            }
        }
    }

    /// Echoes bodies after `commit`, but never reads on the first `forgotten` connections again once they have served a
    /// call. Returns its address, and the bodies that it has had.
    async fn owner(forgotten: usize, commit: Duration) -> (Uri, Arc<Mutex<Vec<Bytes>>>) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        let bodies = Arc::<Mutex<Vec<Bytes>>>::default();
        let had = bodies.clone();
        tokio::spawn(async move {
            for number in 0.. {
                let (socket, had, is_used) =
                    (listener.accept().await.unwrap().0, had.clone(), Arc::new(Mutex::new(false)));
                let echo = hyper::service::service_fn(move |request: Request<Incoming>| {
                    let (had, was_used) = (had.clone(), std::mem::replace(&mut *is_used.lock(), true));
                    async move {
                        if was_used && number < forgotten {
                            std::future::pending::<()>().await;
                        }
                        let body = request.collect().await?.to_bytes();
                        if !body.is_empty() {
                            had.lock().push(body.clone());
                            tokio::time::sleep(commit).await;
                        }
                        hyper::Result::Ok(Response::new(Full::new(body)))
                    }
                });
                let socket = hyper_util::rt::TokioIo::new(socket);
                tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(socket, echo));
            }
        });
        (url, bodies)
    }

    #[tokio::test]
    async fn a_forwarded_command_leaves_forgotten_lines_but_is_not_sent_twice_for_a_slow_commit() {
        let try_one = async |(forgotten, commit, bytes)| {
            let lines = Lines::new(crate::TlsArgs::default().for_calling().unwrap(), Names::default(), 8);
            let ((url, bodies), body) = (owner(forgotten, commit).await, Bytes::from(vec![7; bytes]));
            join_all((0..4).map(|_| echo_of(&lines, url.clone(), Bytes::new(), None))).await;
            let reply = echo_of(&lines, url, body.clone(), Some(oneshot::channel().0));
            assert!(timeout(Duration::from_secs(25), reply).await.unwrap().unwrap() == body);
            assert_eq!(bodies.lock().len(), 1);
            assert_eq!(Arc::strong_count(&lines.open) - 1, if forgotten > 0 { 1 } else { 4 });
        };
        let cases = [100, 1 << 20].map(|bytes| [(4, Duration::ZERO, bytes), (0, SILENCE * 3 / 2, bytes)]);
        join_all(cases.into_iter().flatten().map(try_one)).await;
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_call_fails_soon_if_its_line_is_forgotten_before_the_reply() {
        use socket2::{SockFilter, SockRef};
        const DROP_EVERY_PACKET: SockFilter = SockFilter::new(6, 0, 0, 0);

        let owner = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", owner.local_addr().unwrap()).parse().unwrap();
        let lines = Lines::new(crate::TlsArgs::default().for_calling().unwrap(), Names::default(), 8);
        let forget = async {
            let socket = owner.accept().await.unwrap().0;
            socket.peek(&mut [0]).await.unwrap();
            SockRef::from(&socket).attach_filter(&[DROP_EVERY_PACKET]).unwrap();
            socket
        };
        let call = timeout(Duration::from_secs(25), echo_of(&lines, url, Bytes::new(), None));
        assert!(tokio::join!(call, forget).0.expect("it still waits").is_err());
    }

    #[tokio::test]
    async fn a_call_that_is_given_up_frees_its_body_although_the_node_is_frozen() {
        let frozen = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", frozen.local_addr().unwrap()).parse().unwrap();
        let (lines, body) = (
            Lines::new(crate::TlsArgs::default().for_calling().unwrap(), Names::default(), 8),
            Bytes::from(vec![0; 64 << 20]),
        );
        let under_way = async {
            let socket = frozen.accept().await.unwrap().0;
            socket.peek(&mut [0]).await.unwrap();
            socket
        };
        let _unread = tokio::select! {
            _ = echo_of(&lines, url, body.clone(), None) => panic!("nobody has answered"),
            socket = under_way => socket,
        };
        let freed = async {
            while !body.is_unique() {
                tokio::task::yield_now().await;
            }
        };
        timeout(Duration::from_secs(10), freed).await.unwrap();
    }
}
