//! A node that records each request and answers as the test says.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{ConnectInfo, Request};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use rootline_client::protocol::identity::{Incarnation, Receipt};
use rootline_client::protocol::{Error, Format, NodeId, Result};
use rootline_client::{Client, DiskCache, EncodedBatch, Options};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::Instant;

pub const INCARNATION: Incarnation = Incarnation(0xabc);
/// The ids that [`append`] sends.
pub const BATCH: Range<NodeId> = 7..9;

#[derive(Clone)]
pub struct Seen {
    /// Such as `GET /v1/trees`.
    pub line: String,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub peer: SocketAddr,
    pub at: Instant,
    /// How many calls came before.
    pub number: usize,
}

#[derive(Clone)]
pub struct Mock {
    pub address: SocketAddr,
    pub url: String,
    cache: Arc<tempfile::TempDir>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    calls: Vec<Seen>,
    frozen: bool,
}

impl Mock {
    /// `/healthz` is answered here and not recorded.
    pub async fn start<F>(answer: impl Fn(Seen) -> F + Clone + Send + Sync + 'static) -> Mock
    where
        F: Future<Output = Response> + Send + 'static,
    {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let cache = Arc::new(tempfile::tempdir().unwrap());
        let mock = Mock { address, url: format!("http://{address}"), state: Arc::default(), cache };
        let state = mock.state.clone();
        let handler = move |ConnectInfo(peer): ConnectInfo<SocketAddr>, request: Request| async move {
            while state.lock().frozen {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            if request.uri() == "/healthz" {
                return ok("ok\n");
            }
            let (head, body) = request.into_parts();
            let Ok(body) = axum::body::to_bytes(body, usize::MAX).await else { return ok("") };
            let seen = {
                let calls = &mut state.lock().calls;
                let (line, at, number) =
                    (format!("{} {}", head.method, head.uri), Instant::now(), calls.len());
                calls.push(Seen { line, headers: head.headers, body, peer, at, number });
                calls[number].clone()
            };
            answer(seen).await
        };
        let service =
            axum::Router::new().fallback(handler).into_make_service_with_connect_info::<SocketAddr>();
        tokio::spawn(axum::serve(listener, service).into_future());
        mock
    }

    pub async fn answering(answer: impl Fn(Seen) -> Response + Clone + Send + Sync + 'static) -> Mock {
        Mock::start(move |seen| std::future::ready(answer(seen))).await
    }

    /// Lists no trees, and acknowledges [`append`].
    pub async fn agreeable() -> Mock {
        Mock::answering(|_| saved(BATCH)).await
    }

    /// It has a cache on disk, as a user's client has.
    pub fn client(&self) -> Client {
        let disk =
            DiskCache { folder: self.cache.path().join("paths"), most_bytes: DiskCache::DEFAULT_BYTES };
        Client::new(&self.url).unwrap().with_disk_cache(Some(disk))
    }

    pub fn calls(&self) -> Vec<Seen> {
        self.state.lock().calls.clone()
    }

    /// A frozen node takes connections and answers nothing, like a stopped process.
    pub fn freeze(&self, frozen: bool) {
        self.state.lock().frozen = frozen;
    }
}

/// An address that refuses connections for as long as the socket is kept.
pub fn refusing() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket, url)
}

pub fn ok(body: impl Into<String>) -> Response {
    body.into().into_response()
}

/// A 200 with a receipt for these ids of the tree `t`.
pub fn saved(ids: Range<NodeId>) -> Response {
    with_receipt(Receipt { tree: "t".into(), incarnation: INCARNATION, ids })
}

pub fn with_receipt(receipt: Receipt) -> Response {
    ([("rootline-receipt", receipt.to_string())], r#"{"trees": []}"#).into_response()
}

/// Returns the number of attempts that failed.
pub async fn append(client: &Client) -> Result<u32> {
    let batch = EncodedBatch { ids: BATCH, format: Format::Json, body: "batch".into() };
    Ok(client.append_prepared("t", &batch).await?.retries)
}

/// Only a probe can make this client leave a silent node.
pub fn patient(urls: &str) -> Client {
    let options = Options { timeout: Duration::MAX, token: Some("secret".into()), ..Options::default() };
    Client::with_options(urls, options).unwrap()
}

pub fn refuse(error: Error) -> Response {
    (StatusCode::from_u16(error.code.http_status()).unwrap(), error.to_headers(), error.to_json())
        .into_response()
}

/// Fails the test, rather than hanging it, if something never happens.
pub async fn eventually(mut happened: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !happened().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never happened");
}
