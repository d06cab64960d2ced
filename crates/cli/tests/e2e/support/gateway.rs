//! Interrupts an import or a copy at a chosen request.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Json, Router, body};
use serde_json::json;
use tokio::net::TcpListener;

use super::Http;

/// Returns the URL of a gateway that passes so many `appends` on, and refuses the others for good. If it `loses_reply`,
/// the first of those is saved all the same.
pub async fn failing_gateway(node: Http, appends: i32, loses_reply: bool) -> String {
    let left = Arc::new(AtomicI32::new(appends));
    let pass_on = async move |request: Request| {
        let (mut head, content) = request.into_parts();
        let left = if head.uri.path().ends_with("/nodes") { left.fetch_sub(1, Ordering::Relaxed) } else { 1 };
        let error =
            json!({"error": {"code": "bad_request", "message": "the gateway fails", "retryable": false}});
        let failure = (StatusCode::BAD_REQUEST, Json(error)).into_response();
        if left < i32::from(!loses_reply) {
            return failure;
        }
        head.headers.remove("host");
        let request = node.request(head.method.as_str(), &head.uri.to_string()).headers(head.headers);
        let mut reply = node.send(request.body(body::to_bytes(content, usize::MAX).await.unwrap())).await;
        for name in ["rootline-route", "transfer-encoding"] {
            reply.headers.remove(name);
        }
        let status = StatusCode::from_u16(reply.status).unwrap();
        if left > 0 { (status, reply.headers, reply.body).into_response() } else { failure }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(pass_on)).into_future());
    url
}
