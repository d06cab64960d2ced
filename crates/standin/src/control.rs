//! The calls that S3 does not have. No fault or delay applies to them.

use anyhow::anyhow;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode};
use serde::Serialize;
use serde_json::json;

use crate::s3::{Reply, document};
use crate::server::State;

const MAX_FAULTS_BYTES: usize = 64 << 10;

/// No bucket's name starts with an underscore.
pub fn owns(request: &Request<Incoming>) -> bool {
    let path = request.uri().path();
    path == "/healthz" || path.starts_with("/_")
}

pub async fn answer(state: &State, request: Request<Incoming>) -> Reply {
    let (head, body) = request.into_parts();
    match (head.method, head.uri.path()) {
        (Method::GET | Method::HEAD, "/healthz") => document(StatusCode::OK, "text/plain", "ok\n".into()),
        // Nodes accept several stores only if each gives this answer.
        (Method::GET, "/_standin") => {
            document(StatusCode::OK, "text/plain", "rootline stand-in store\n".into())
        }
        (Method::GET, "/_stats") => json_reply(StatusCode::OK, &state.stats()),
        (Method::GET, "/_faults") => json_reply(StatusCode::OK, &state.behaviour.faults()),
        (Method::PUT, "/_faults") => match replace_faults(state, body).await {
            Ok(()) => json_reply(StatusCode::OK, &state.behaviour.faults()),
            Err(error) => refusal(StatusCode::BAD_REQUEST, &error.to_string()),
        },
        _ => refusal(StatusCode::NOT_FOUND, "the calls are GET /_stats, GET /_faults and PUT /_faults"),
    }
}

async fn replace_faults(state: &State, body: Incoming) -> anyhow::Result<()> {
    let body = Limited::new(body, MAX_FAULTS_BYTES).collect().await.map_err(|error| anyhow!(error))?;
    state.behaviour.replace(serde_json::from_slice(&body.to_bytes())?)
}

fn refusal(status: StatusCode, message: &str) -> Reply {
    json_reply(status, &json!({"error": {"code": "bad_request", "message": message, "retryable": false}}))
}

fn json_reply(status: StatusCode, value: &impl Serialize) -> Reply {
    let text = serde_json::to_string(value).expect("plain structs serialize");
    document(status, "application/json", text + "\n")
}
