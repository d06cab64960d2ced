//! Interrupts an import or a copy at a chosen request.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering};

use axum::extract::Request;
use axum::handler::Handler;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, body};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use super::Http;

/// Returns the URL of a gateway that passes so many `appends` on, and refuses the others for good. If it `loses_reply`,
/// the first of those is saved all the same.
pub async fn failing_gateway(node: Http, appends: i32, loses_reply: bool) -> String {
    let left = Arc::new(AtomicI32::new(appends));
    serve(async move |request: Request| {
        let left =
            if request.uri().path().ends_with("/nodes") { left.fetch_sub(1, Ordering::Relaxed) } else { 1 };
        let error =
            json!({"error": {"code": "bad_request", "message": "the gateway fails", "retryable": false}});
        let failure = (StatusCode::BAD_REQUEST, Json(error)).into_response();
        if left < i32::from(!loses_reply) {
            return failure;
        }
        let reply = pass_on(&node, request).await;
        if left > 0 { reply } else { failure }
    })
    .await
}

/// Returns the URL of a gateway that holds up the request with this number, and a future that ends once it does. The
/// request goes on when that future's result is dropped.
pub async fn pausing_gateway(node: Http, number: usize) -> (String, impl Future<Output = impl Sized>) {
    let (seen, (has_paused, mut paused)) = (Arc::new(AtomicUsize::new(0)), mpsc::unbounded_channel());
    let url = serve(async move |request: Request| {
        if seen.fetch_add(1, Ordering::Relaxed) == number {
            let (pause, has_ended) = oneshot::channel::<()>();
            has_paused.send(pause).ok();
            has_ended.await.ok();
        }
        pass_on(&node, request).await
    });
    (url.await, async move { paused.recv().await })
}

async fn pass_on(node: &Http, request: Request) -> Response {
    let (mut head, content) = request.into_parts();
    head.headers.remove("host");
    let request = node.request(head.method.as_str(), &head.uri.to_string()).headers(head.headers);
    let mut reply = node.send(request.body(body::to_bytes(content, usize::MAX).await.unwrap())).await;
    for name in ["rootline-route", "transfer-encoding"] {
        reply.headers.remove(name);
    }
    (StatusCode::from_u16(reply.status).unwrap(), reply.headers, reply.body).into_response()
}

async fn serve<T: 'static>(handler: impl Handler<T, ()>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(handler)).into_future());
    url
}
