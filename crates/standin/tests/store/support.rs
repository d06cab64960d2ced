use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ClientOptions, ObjectStoreExt, RetryConfig};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use reqwest::{Method, RequestBuilder};
use rootline_standin::{Profile, Standin};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// A store with an S3 client for its bucket `b`, and a plain HTTP client.
pub struct Rig {
    pub store: Standin,
    pub s3: AmazonS3,
    http: reqwest::Client,
}

impl Rig {
    pub async fn new() -> Self {
        Self::around(Standin::temporary(Profile::Instant).await.unwrap())
    }

    pub async fn in_dir(dir: &Path) -> Self {
        Self::around(Standin::start(dir, ([127, 0, 0, 1], 0).into(), Profile::Instant).await.unwrap())
    }

    pub fn around(store: Standin) -> Self {
        let s3 = s3_client(&store, ClientOptions::new());
        Self { store, s3, http: reqwest::Client::builder().no_proxy().build().unwrap() }
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.store.url()))
    }

    pub async fn inject(&self, faults: Value) {
        let (status, text) = send(self.request(Method::PUT, "/_faults").body(faults.to_string())).await;
        assert_eq!(status, 200, "{text}");
    }

    /// Returns the ETag.
    pub async fn put(&self, key: &str, content: impl Into<Bytes>) -> String {
        self.s3.put(&key.into(), content.into().into()).await.unwrap().e_tag.unwrap()
    }

    pub async fn get(&self, key: &str) -> Option<Bytes> {
        match self.s3.get(&key.into()).await {
            Err(object_store::Error::NotFound { .. }) => None,
            found => Some(found.unwrap().bytes().await.unwrap()),
        }
    }

    /// Sends `text` on a connection of its own, which stays open.
    pub async fn send_raw(&self, text: &str) -> TcpStream {
        let mut socket = TcpStream::connect(self.store.url().trim_start_matches("http://")).await.unwrap();
        socket.write_all(text.as_bytes()).await.unwrap();
        socket
    }
}

pub fn s3_client(store: &Standin, options: ClientOptions) -> AmazonS3 {
    s3_client_of("test", store, options)
}

pub fn s3_client_of(caller: &str, store: &Standin, options: ClientOptions) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_client_options(options.with_allow_http(true).with_timeout_disabled())
        .with_endpoint(store.url())
        .with_bucket_name("b")
        .with_access_key_id(caller)
        .with_secret_access_key("test")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()
        .unwrap()
}

pub async fn send(request: RequestBuilder) -> (u16, String) {
    let reply = request.send().await.unwrap();
    (reply.status().as_u16(), reply.text().await.unwrap())
}

pub async fn assert_s3_error(request: RequestBuilder, status: u16, code: &str) {
    let reply = send(request).await;
    assert!(reply.0 == status && reply.1.contains(&format!("<Error><Code>{code}</Code>")), "{reply:?}");
}

/// Everything that the store sends before it closes the connection.
pub async fn read_to_close(mut socket: TcpStream) -> String {
    let mut text = String::new();
    socket.read_to_string(&mut text).await.unwrap();
    text
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    for _ in 0..12_000 {
        if holds() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("never happened: {what}");
}

pub fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

/// The names in the store's folder.
pub fn files(dir: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(dir.join("objects")).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}
