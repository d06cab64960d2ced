//! Mocks of a cloud's services, on loopback.

use std::sync::{Arc, Mutex};

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};

use super::*;

/// Serves every request with `answer`, and returns its URL.
pub async fn mock<F>(answer: impl Fn(Request) -> F + Clone + Send + Sync + 'static) -> String
where
    F: Future<Output = Response> + Send + 'static,
{
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(answer);
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).map_or("", |value| value.to_str().unwrap())
}

pub async fn forward(store: &str, head: Parts, body: Body) -> Response {
    static CLIENT: Mutex<Option<reqwest::Client>> = Mutex::new(None);
    let client = CLIENT.lock().unwrap().get_or_insert_with(http_client_without_pool).clone();
    let Ok(body) = to_bytes(body, usize::MAX).await else { return StatusCode::BAD_REQUEST.into_response() };
    let request = client.request(head.method, format!("{store}{}", head.uri)).headers(head.headers);
    let Ok(reply) = request.body(body).send().await else { return StatusCode::BAD_GATEWAY.into_response() };
    (reply.status(), reply.headers().clone(), reply.bytes().await.unwrap_or_default()).into_response()
}

/// A pooled connection would belong to the runtime of whichever test opened it.
fn http_client_without_pool() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).pool_max_idle_per_host(0).build().unwrap()
}

/// An error's status and S3's code for it, or a page of HTML.
pub type Refusal = (u16, &'static str);
type Rule = Box<dyn Fn(&Parts) -> Option<Refusal> + Send>;

/// A stand-in store behind a rule that refuses requests as S3 would.
pub struct Guarded {
    pub url: String,
    rule: Arc<Mutex<Rule>>,
    _store: Standin,
}

impl Guarded {
    pub async fn start() -> Guarded {
        let (store, rule) = (store().await, Arc::new(Mutex::new(Box::new(|_: &Parts| None) as Rule)));
        let (behind, current) = (store.url().to_owned(), rule.clone());
        let url = mock(move |request| {
            let ((head, body), behind) = (request.into_parts(), behind.clone());
            let refusal = current.lock().unwrap()(&head);
            async move {
                let Some((status, code)) = refusal else { return forward(&behind, head, body).await };
                _ = to_bytes(body, usize::MAX).await;
                let error = match code.starts_with("<html>") {
                    true => code.to_owned(),
                    false => format!("<Error><Code>{code}</Code></Error>"),
                };
                (StatusCode::from_u16(status).unwrap(), error).into_response()
            }
        });
        Guarded { url: url.await, rule, _store: store }
    }

    pub fn refuse(&self, rule: impl Fn(&Parts) -> Option<Refusal> + Send + 'static) {
        *self.rule.lock().unwrap() = Box::new(rule);
    }

    pub fn serve(&self) -> Command {
        let mut command = serve(&[]);
        command.args(["--endpoint", &self.url]);
        command
    }
}
