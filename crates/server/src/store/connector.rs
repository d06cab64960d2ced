//! The HTTP client under `object_store`, for the store and for the source of its credentials.
//!
//! The library's own would send loopback and metadata requests to the environment's proxy, follow redirects,
//! and need CA certificates for plain HTTP.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::Method;
use hyper::header::{ACCEPT_ENCODING, HeaderValue};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService,
};
use object_store::{ClientConfigKey, ClientOptions, PutPayload};
use rootline_engine::{is_hedge, is_urgent, note_next_page};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::dns::Resolver;
use super::pages;
use super::redaction::Secrets;
use crate::transport::is_loopback_host;

/// Only a backstop: the engine times out, hedges and retries by itself.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Short, so that we close an idle connection before the store does and no request meets a closing one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// The reads in flight and the idle connections that each store gets, however many share them.
const LEAST_CONNECTIONS_EACH: usize = 32;
/// Urgent reads have so many more to themselves, so that they wait behind no backlog.
const URGENT_CONNECTIONS_EACH: usize = 16;
/// Hyper takes up to 16 pieces of a body at a time, and sends those even if the request is given up.
const PIECE_BYTES: usize = 8 << 10;

#[derive(Clone, Debug)]
pub struct Connector {
    connections: usize,
    reads: Arc<Semaphore>,
    urgent_reads: Arc<Semaphore>,
    allow_http: bool,
    /// Made at first use, by whether the URL is plain HTTP and by whether its host is local.
    clients: Arc<[[OnceLock<reqwest::Client>; 2]; 2]>,
}

impl Connector {
    /// For one of so many `stores`, which share these `reads`.
    pub fn new(reads: usize, stores: usize) -> Self {
        let connections = LEAST_CONNECTIONS_EACH.max(reads / stores);
        let [reads, urgent_reads] =
            [connections, URGENT_CONNECTIONS_EACH].map(|most| Semaphore::new(most).into());
        Connector { connections, reads, urgent_reads, allow_http: false, clients: Arc::default() }
    }

    /// Fails now if no such request could ever be sent.
    pub fn prepare(&self, is_plain: bool) -> reqwest::Result<()> {
        self.client(is_plain, false).map(drop)
    }

    /// A copy gets none at a crowded store, which is slow for all its keys. The other stores' reads earn so many
    /// copies that they would multiply its load.
    async fn place_for_read(&self, is_copy: bool, is_urgent: bool) -> OwnedSemaphorePermit {
        if is_copy && self.reads.available_permits() < self.connections * 3 / 4 {
            return std::future::pending().await;
        }
        let place = tokio::select! {
            biased;
            place = self.reads.clone().acquire_owned() => place,
            place = self.urgent_reads.clone().acquire_owned(), if is_urgent => place,
        };
        place.expect("never closed")
    }

    fn client(&self, is_plain: bool, is_local: bool) -> reqwest::Result<&reqwest::Client> {
        let made = &self.clients[usize::from(is_plain)][usize::from(is_local)];
        if let Some(client) = made.get() {
            return Ok(client);
        }
        let mut builder = reqwest::Client::builder()
            .http1_only()
            // A redirect could lead to another host, or to plain text.
            .redirect(reqwest::redirect::Policy::none())
            // Without it, a gateway may compress replies.
            .default_headers([(ACCEPT_ENCODING, HeaderValue::from_static("identity"))].into_iter().collect())
            .no_gzip()
            .no_brotli()
            .no_zstd()
            .no_deflate()
            .dns_resolver(Resolver::system())
            .timeout(REQUEST_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT)
            // The kernel is to drop what a closed connection has not sent.
            .tcp_linger(Duration::ZERO)
            .pool_max_idle_per_host(self.connections)
            .pool_idle_timeout(IDLE_TIMEOUT);
        if is_local {
            builder = builder.no_proxy();
        }
        if is_plain {
            builder = builder.tls_certs_only([]);
        }
        let client = builder.build()?;
        Ok(made.get_or_init(|| client))
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allow_http = options.get_config_value(&ClientConfigKey::AllowHttp).is_some_and(|on| on == "true");
        Ok(HttpClient::new(Connector { allow_http, ..self.clone() }))
    }
}

#[async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let secrets = Secrets::of(&request);
        secrets.redact(self.send(request).await?).await
    }
}

impl Connector {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let host = request.uri().host().unwrap_or_default();
        let (is_plain, is_local) = (request.uri().scheme_str() == Some("http"), is_local(host));
        if is_plain && !self.allow_http && !is_local {
            let refusal = format!("refusing to send credentials to {host} in plain text");
            return Err(HttpError::new_boxed(HttpErrorKind::InvalidRequest, refusal.into()));
        }
        let client = self.client(is_plain, is_local);
        let client = client.map_err(|error| HttpError::new(HttpErrorKind::InvalidRequest, error))?;
        if request.method() != Method::GET {
            return client.call(in_pieces(request).await?).await;
        }
        let place = self.place_for_read(is_hedge(), is_urgent()).await;
        let query = request.uri().query().unwrap_or_default();
        if pages::is_listing(query) {
            let send = || client.call(request.clone()).and_then(pages::unless_foreign);
            if !pages::continues_a_listing(query) {
                return send().await;
            }
            note_next_page();
            return pages::fetch(send).await;
        }
        let hold_until_read = move |frame| {
            let _held = &place;
            frame
        };
        Ok(client.call(request).await?.map(|body| HttpResponseBody::new(body.map_frame(hold_until_read))))
    }
}

/// So that an upload which is given up, or replaced, leaves the link to the others.
async fn in_pieces(request: HttpRequest) -> Result<HttpRequest, HttpError> {
    if request.body().content_length() <= PIECE_BYTES {
        return Ok(request);
    }
    let ((head, mut body), mut pieces) = (request.into_parts(), Vec::new());
    // Joining its parts would copy a slot for each of its keys.
    while let Some(frame) = body.frame().await {
        let part = frame?.into_data().unwrap_or_default();
        pieces.extend(part.chunks(PIECE_BYTES).map(|piece| part.slice_ref(piece)));
    }
    Ok(HttpRequest::from_parts(head, PutPayload::from_iter(pieces).into()))
}

/// This machine, or a metadata service, which a proxy would answer with its own machine's role.
fn is_local(host: &str) -> bool {
    let is_metadata = match host.trim_matches(['[', ']']).parse() {
        Ok(IpAddr::V4(address)) => address.is_link_local(),
        Ok(IpAddr::V6(address)) => address.segments()[..2] == [0xfd00, 0xec2],
        Err(_) => host == "metadata.google.internal",
    };
    is_metadata || is_loopback_host(host)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use object_store::client::HttpRequestBody;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_store_that_is_slow_gets_no_more_connections_for_it() {
        let store = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, connector) = (
            format!("http://{}/", store.local_addr().unwrap()),
            Connector::new(crate::Limits::MOST_STORE_READS, 1000),
        );
        let read = async |_| {
            let request = hyper::Request::get(&url).body(HttpRequestBody::empty()).unwrap();
            connector.call(request).await.unwrap().into_body().bytes().await.unwrap()
        };
        let answer_late = async {
            let mut sockets = Vec::new();
            while sockets.len() < LEAST_CONNECTIONS_EACH + URGENT_CONNECTIONS_EACH {
                let mut socket = store.accept().await.unwrap().0;
                assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
                socket
                    .write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n.")
                    .await
                    .unwrap();
                sockets.push(socket);
            }
            assert!(timeout(Duration::from_millis(200), store.accept()).await.is_err());
            // One read ends, and its connection with it.
            sockets.remove(0).write_all(b".").await.unwrap();
            store.accept().await.unwrap()
        };
        tokio::select! {
            _ = join_all((0..100).map(read)) => panic!("most were never answered"),
            _next = answer_late => {}
        }
    }

    #[tokio::test]
    async fn an_upload_that_is_given_up_sends_no_more() {
        const BYTES: usize = 64 << 20;
        let store = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let upload = hyper::Request::put(format!("http://{}/", store.local_addr().unwrap()));
        let upload =
            upload.header("content-length", BYTES).body(PutPayload::from(vec![0; BYTES]).into()).unwrap();
        let under_way = async {
            let socket = store.accept().await.unwrap().0;
            socket.peek(&mut [0]).await.unwrap();
            socket
        };
        let connector = Connector::new(crate::Limits::MOST_STORE_READS, 1);
        let mut socket = tokio::select! {
            _ = connector.call(upload) => panic!("nobody has answered"),
            socket = under_way => socket,
        };
        let mut arrived = Vec::new();
        let _or_reset = tokio::io::copy(&mut socket, &mut arrived).await;
        assert!(arrived.len() < BYTES / 2, "{}", arrived.len());
    }

    #[tokio::test]
    async fn copies_go_only_to_a_store_that_is_not_crowded() {
        let connector = Connector::new(crate::Limits::MOST_STORE_READS, 1000);
        let places = |is_copy| {
            Vec::from_iter((0..99).map_while(|_| connector.place_for_read(is_copy, false).now_or_never()))
        };
        assert_eq!([true, false].map(|is_copy| places(is_copy).len()), [9, LEAST_CONNECTIONS_EACH]);
    }

    #[tokio::test]
    async fn an_urgent_read_waits_behind_no_backlog() {
        let connector = Connector::new(crate::Limits::MOST_STORE_READS, 1000);
        let mut backlog = join_all((0..99).map(|_| connector.place_for_read(false, false)));
        assert!(tokio::task::unconstrained(&mut backlog).now_or_never().is_none());
        assert!(connector.place_for_read(false, false).now_or_never().is_none());
        assert!(connector.place_for_read(false, true).now_or_never().is_some());
    }

    #[test]
    fn only_loopback_and_metadata_services_go_past_the_proxy() {
        assert!(
            ["localhost", "[::1]", "169.254.170.23", "[fd00:ec2::23]", "metadata.google.internal"]
                .into_iter()
                .all(is_local)
        );
        assert!(!["s3.example", "10.0.0.1", "[fd00::1]"].into_iter().any(is_local));
    }
}
