//! Connections to other nodes, of which only so many are open, whether in use or idle.
//!
//! The HTTP libraries' pools bound the idle ones of each host, and not those of all hosts together.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, HOST};
use hyper::{Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tokio_rustls::rustls::ClientConfig;
use tokio_util::task::AbortOnDropHandle;
use tower_service::Service;

use super::names::Names;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Frees the connections that a burst opened.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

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
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let secure = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1();
        let connector = secure.wrap_connector(tcp);
        Arc::new(Lines { connector, most, open: Arc::default(), idle: Mutex::default() })
    }

    /// A call that is given up closes its connection.
    /// `until_head` is dropped when the reply begins.
    pub async fn post(
        &self,
        url: Uri,
        bearer: Option<String>,
        body: Bytes,
        until_head: Option<oneshot::Sender<()>>,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let target = url.path_and_query().context("its URL has no path")?.as_str();
        let (scheme, host) = url.scheme().zip(url.authority()).context("its URL has no host")?;
        let (node, mut head) =
            (format!("{scheme}://{host}"), Request::post(target).header(HOST, host.as_str()));
        if let Some(bearer) = bearer {
            head = head.header(AUTHORIZATION, format!("Bearer {bearer}"));
        }
        let mut request = head.body(Full::new(body))?;
        loop {
            let (mut line, is_new) = match self.take_idle(&node) {
                Some(line) => (line, false),
                None => (Box::pin(self.connect(&url)).await?, true),
            };
            // One that has closed gives the request back unsent.
            _ = line.sender.ready().await;
            match line.sender.try_send_request(request).await {
                Ok(reply) => {
                    drop(until_head);
                    let (status, body) = (reply.status(), reply.collect().await?.to_bytes());
                    if self.most > 0 {
                        self.idle.lock().entry(node).or_default().push_back((Instant::now(), line));
                    }
                    return Ok((status, body));
                }
                Err(mut failure) => {
                    request =
                        failure.take_message().filter(|_| !is_new).ok_or_else(|| failure.into_error())?;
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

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
                    join_all((0..8).map(|n| lines.post(url.clone(), None, vec![n].into(), None))).await;
                assert!((0..).zip(replies).all(|(n, reply)| reply.unwrap().1 == vec![n]));
                assert_eq!(Arc::strong_count(&lines.open) - 1, 8);
            }
        }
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
            _ = lines.post(url, None, body.clone(), None) => panic!("nobody has answered"),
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
