//! Refuses a body on a call that takes none. Its sender meant something by it, such as the name of a stream or the
//! incarnation to drop, and would get the answer to another request.

use std::collections::HashSet;
use std::error::Error as _;
use std::sync::LazyLock;
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::LengthLimitError;
use rootline_protocol::{Code, Error};
use tokio::time::timeout;

use super::openapi::DOCUMENT;
use super::refusal::Reply;
use crate::transport::body_error;

/// Some clients send `{}` or `null` for nothing. No parameter fits in so little.
const EMPTY_BYTES: usize = 5;
const ARRIVES_WITHIN: Duration = Duration::from_secs(5);

static WITH_BODY: LazyLock<HashSet<(Method, &str)>> = LazyLock::new(|| {
    let calls = DOCUMENT.paths.paths.iter().flat_map(|(route, calls)| {
        [(Method::PUT, &calls.put), (Method::POST, &calls.post)].map(|(method, call)| (method, route, call))
    });
    let with_body = calls.filter(|(_, _, call)| call.iter().any(|call| call.request_body.is_some()));
    with_body.map(|(method, route, _)| (method, route.as_str())).collect()
});

pub async fn refuse(route: MatchedPath, request: Request, next: Next) -> Reply<Response> {
    if request.body().is_end_stream() || WITH_BODY.contains(&(request.method().clone(), route.as_str())) {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    match timeout(ARRIVES_WITHIN, to_bytes(body, EMPTY_BYTES)).await {
        Ok(Ok(_)) => Ok(next.run(Request::from_parts(head, Body::empty())).await),
        Ok(Err(cut)) if !cut.source().is_some_and(|cause| cause.is::<LengthLimitError>()) => {
            Err(body_error(&cut).into())
        }
        Ok(Err(_)) => Err(Code::BadRequest
            .error("this call takes no body; put its parameters in the query string")
            .into()),
        Err(_) => Err(Error::unavailable("the request's body stalled").into()),
    }
}
