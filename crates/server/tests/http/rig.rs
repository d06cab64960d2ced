//! A node to test against, and the requests that the tests share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::memory::InMemory;
use reqwest::{Client, ClientBuilder, Method, RequestBuilder, Response};
use rootline_engine::Settings;
use rootline_protocol::{Batch, Event, Format, NodeId, Role, encode_batch, limits};
use rootline_server::{Config, Limits, Server, TlsArgs, Tokens};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

pub const MEMORY: u64 = 4 << 30;
pub const MIB: usize = 1 << 20;
/// What a small append counts for in its pool.
pub const LEAST_CHARGE: usize = 64 << 10;
pub const APPENDS_HELD: &str = r#"rootline_admission_in_use{pool="appends"}"#;
pub const QUERIES_HELD: &str = r#"rootline_admission_in_use{pool="queries"}"#;
/// Only ever reached by a test that is about to fail.
pub const GIVE_UP: Duration = Duration::from_secs(60);

pub fn config(role: Role) -> Config {
    Config {
        role,
        listen: ([127, 0, 0, 1], 0).into(),
        advertise: None,
        memory: MEMORY,
        // Every connection is parked between requests. The end-to-end tests have the usual sort.
        limits: Limits {
            patience: GIVE_UP * 2,
            cpu_wait: GIVE_UP,
            unparked_connections: 0,
            ..Limits::for_memory(MEMORY)
        },
        tokens: Tokens::default(),
        tls: TlsArgs::default(),
        drain: Duration::ZERO,
    }
}

pub fn store() -> Arc<dyn ObjectStore> {
    Arc::new(InMemory::new())
}

fn client() -> ClientBuilder {
    Client::builder().no_proxy().tls_certs_only([])
}

pub struct Rig {
    pub server: Server,
    pub client: Client,
}

impl Rig {
    /// A lone ingest node that has the tree `t`, in eight partitions.
    pub async fn with_tree(adjust: impl FnOnce(&mut Limits)) -> Rig {
        let mut config = config(Role::Ingest);
        adjust(&mut config.limits);
        let rig = Rig::start(config, &store()).await;
        json(rig.request(Method::PUT, "/v1/trees/t?partitions=8")).await;
        rig
    }

    pub fn listen(config: Config) -> Rig {
        Rig { server: Server::listen(config).unwrap(), client: client().build().unwrap() }
    }

    /// Gives each request a new connection. A full node may close a kept one just as a request is sent on it.
    pub fn without_kept_connections(self) -> Rig {
        Rig { client: client().pool_max_idle_per_host(0).build().unwrap(), ..self }
    }

    pub async fn start(config: Config, store: &Arc<dyn ObjectStore>) -> Rig {
        let rig = Rig::listen(config);
        rig.server.start(vec![store.clone()], Settings::for_memory(MEMORY)).await.unwrap();
        rig
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.server.url()))
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    pub fn post(&self, path: &str) -> RequestBuilder {
        self.request(Method::POST, path)
    }

    pub async fn open_stream(&self) -> NodeId {
        id(&json(self.post("/v1/trees/t/streams")).await["first_id"])
    }

    pub fn append(&self, format: Format, batch: &Batch) -> RequestBuilder {
        let request = self.post("/v1/trees/t/nodes").header("content-type", format.media_type());
        request.body(encode_batch(format, batch))
    }

    /// Saves a path whose JSON is far more than sockets can buffer, and returns its route.
    pub async fn large_path(&self) -> String {
        let batch = chain(self.open_stream().await, 24, &[b'x'; MIB]);
        json(self.append(Format::Arrow, &batch)).await;
        path_to(batch.end_id() - 1)
    }

    /// A connection with a small receive buffer, on which this text has been sent.
    pub async fn raw(&self, text: &str) -> TcpStream {
        let address: SocketAddr = self.server.url().split_once("://").unwrap().1.parse().unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut socket = socket.connect(address).await.unwrap();
        socket.write_all(text.as_bytes()).await.unwrap();
        socket
    }

    /// Asks for a large reply, and reads only its head.
    pub async fn stalled_reader(&self, caller: &str, route: &str) -> TcpStream {
        let request = format!("GET {route} HTTP/1.1\r\nHost: localhost\r\nRootline-Caller: {caller}\r\n\r\n");
        let mut socket = self.raw(&request).await;
        assert_eq!(read_head(&mut socket).await.0, 200);
        socket
    }

    /// Announces an append of this size, and sends none of it.
    pub async fn announce(&self, caller: &str, bytes: usize) -> TcpStream {
        let head = "POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost";
        self.raw(&format!("{head}\r\nRootline-Caller: {caller}\r\nContent-Length: {bytes}\r\n\r\n")).await
    }

    pub async fn metric(&self, series: &str) -> Option<f64> {
        let text = self.get("/metrics").send().await.unwrap().text().await.unwrap();
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    pub async fn wait_for(&self, series: &str, value: usize) {
        eventually(&format!("{series} is {value}"), async || self.metric(series).await == Some(value as f64))
            .await;
    }
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(GIVE_UP, wait).await.unwrap_or_else(|_| panic!("it never came true that {what}"));
}

/// A root and its descendants in a line, each with one event.
pub fn chain(first_id: NodeId, nodes: usize, body: &[u8]) -> Batch {
    let mut batch = Batch { first_id, ..Batch::default() };
    for index in 0..nodes as u64 {
        batch.parents.push(index.checked_sub(1).map(|previous| first_id + previous));
        batch.payloads.push(None, [Event { kind: "log", time: None, body }]);
    }
    batch
}

/// A chain whose keys, kinds and bodies take exactly this many bytes.
pub fn batch_of_size(first_id: NodeId, bytes: usize, fill: u8) -> Batch {
    let body = vec![fill; limits::BODY_BYTES];
    let mut batch = chain(first_id, bytes / (3 * MIB), &body[..3 * MIB - 1000]);
    let rest = bytes - batch.payloads.byte_len();
    let overhead = chain(0, 1, &body[..rest]).payloads.byte_len() - rest;
    batch.parents.push(Some(batch.end_id() - 1));
    batch.payloads.extend_from(&chain(0, 1, &body[..rest - overhead]).payloads, 0..1);
    assert_eq!(batch.payloads.byte_len(), bytes);
    batch
}

pub fn path_to(leaf: NodeId) -> String {
    format!("/v1/trees/t/nodes/{leaf}/path")
}

pub fn id(text: &Value) -> NodeId {
    text.as_str().unwrap().parse().unwrap()
}

/// The body of a reply that must be a 200.
pub async fn json(request: RequestBuilder) -> Value {
    let response = request.send().await.unwrap();
    let (status, text) = (response.status(), response.text().await.unwrap());
    assert_eq!(status, 200, "{text}");
    serde_json::from_str(&text).unwrap()
}

/// Checks that the reply is the contract's error, and returns its message.
pub async fn refused(request: RequestBuilder, status: u16, code: &str) -> String {
    check_refusal(request.send().await.unwrap(), status, code).await
}

pub async fn check_refusal(response: Response, status: u16, code: &str) -> String {
    let (found, headers, text) =
        (response.status(), response.headers().clone(), response.text().await.unwrap());
    assert_eq!(found, status, "{}", &text[..text.len().min(500)]);
    assert_eq!(headers["content-type"], "application/json");
    assert!(headers.contains_key("rootline-request-id"));
    let error = &serde_json::from_str::<Value>(&text).unwrap()["error"];
    assert_eq!(error["code"], code, "{text}");
    let waits = matches!(status, 429 | 503);
    assert_eq!(error["retryable"], waits || code == "sequence_gap");
    assert_eq!((headers.contains_key("retry-after"), error["retry_after_ms"].is_u64()), (waits, waits));
    error["message"].as_str().unwrap().to_owned()
}

/// A reply's status and its headers, in lower case.
pub async fn read_head(socket: &mut TcpStream) -> (u16, String) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(tokio::time::timeout(GIVE_UP, socket.read_u8()).await.unwrap().unwrap());
    }
    let head = String::from_utf8(head).unwrap().to_lowercase();
    (head[9..12].parse().unwrap(), head)
}

/// The status and body of a reply that has a length.
pub async fn read_reply(socket: &mut TcpStream) -> (u16, String) {
    let (status, head) = read_head(socket).await;
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    socket.read_exact(&mut body).await.unwrap();
    (status, String::from_utf8(body).unwrap())
}

/// What remains on a connection that the server closes or resets.
pub async fn read_until_closed(socket: &mut TcpStream) -> Vec<u8> {
    let mut rest = Vec::new();
    let closed = tokio::time::timeout(GIVE_UP, socket.read_to_end(&mut rest)).await;
    assert!(closed.is_ok(), "it stayed open after {} bytes", rest.len());
    rest
}
