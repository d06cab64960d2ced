//! Calls about this node and its cluster.

use std::convert::Infallible;

use axum::Json;
use axum::body::Body;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::FutureExt;
use rootline_engine::LARGE_FORWARD_BYTES;
use rootline_protocol::{ClusterStatus, Code, query_string};

use super::call::Call;
use super::refusal::Reply;
use crate::admission::{caller, forwarded};
use crate::telemetry::exposition::as_prometheus_text;
use crate::tokens::Right;

/// Says whether to send this node requests
///
/// 503 while it starts, drains, cannot use the object store, or is refused by the other nodes. Needs no token.
#[utoipa::path(get, path = "/healthz", tag = "operating", security(()), responses((status = 200, body = String)))]
pub async fn health(call: Call) -> Reply<&'static str> {
    call.app.health.check()?;
    Ok("ok\n")
}

/// This node's metrics, as Prometheus text
#[utoipa::path(get, path = "/metrics", tag = "operating", responses((status = 200, body = String)))]
pub async fn metrics(call: Call) -> Reply<impl IntoResponse> {
    if !call.require(Right::Read)?.is_all() {
        return Err(Code::Forbidden.error("the metrics name trees, and need a token for all of them").into());
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &call.app.registry.read())
        .expect("writing to a string cannot fail");
    let accept = call.headers.get(ACCEPT).and_then(|accept| accept.to_str().ok()).unwrap_or_default();
    let (content_type, text) = match accept.contains("application/openmetrics-text") {
        true => ("application/openmetrics-text; version=1.0.0; charset=utf-8", text),
        false => ("text/plain; version=0.0.4; charset=utf-8", as_prometheus_text(&text)),
    };
    Ok(([(CONTENT_TYPE, content_type)], text))
}

/// Lists the live nodes
#[utoipa::path(get, path = "/v1/status", tag = "operating", responses((status = 200, body = ClusterStatus)))]
pub async fn cluster_status(call: Call) -> Reply<Json<ClusterStatus>> {
    let node = call.node(Right::Read)?;
    query_string::parse_nothing(call.query())?;
    Ok(Json(node.cluster_status()))
}

pub async fn answer_peer(call: Call, body: Body) -> Reply<Body> {
    let node = call.node(Right::Cluster)?.clone();
    let (sender, since) = forwarded::sender(call.query());
    let is_forwarded = !call.query().is_empty();
    let (request, permit) = match is_forwarded {
        true => call.app.bodies.receive_forwarded(body).await?,
        false => call.app.bodies.receive_peer_call(body).await?,
    };
    let bytes = request.len();
    // The reply's head tells the sender of a batch that it has arrived. Senders that say nothing of it do not look.
    let begins_at_once = bytes >= LARGE_FORWARD_BYTES && is_forwarded;
    let answer = async move {
        let _held = permit;
        let turn = async {
            call.take_place(caller("forwarded", "forwarded"))?;
            call.app.bodies.wait_for_cpu(sender, since, bytes).await
        };
        sender.asks(since, node.answer_peer_in_turn(request, Box::pin(turn))).await
    };
    Ok(match begins_at_once {
        true => Body::from_stream(answer.map(Ok::<_, Infallible>).into_stream()),
        false => answer.await.into(),
    })
}
