//! A writer's calls: open a stream, append to it, seal it, ask about it. Each needs the append right.

use std::ops::Range;

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_ENCODING;
use axum::http::{HeaderName, Method, Request};
use axum::response::IntoResponse;
use rootline_protocol::identity::{Incarnation, Receipt};
use rootline_protocol::json::{AppendBody, Id, StreamOpened, StreamSealed, StreamState};
use rootline_protocol::{Code, Format, NodeId, headers, query_string, validate_tree_name};

use super::call::Call;
use super::openapi::{ArrowStream, TreeName};
use super::refusal::Reply;
use super::trees::Done;
use crate::admission::Caller;
use crate::tokens::Right;

pub const ROUTE: &str = "/v1/trees/{tree}/nodes";

/// Where the tree's name lies in the path, if this is an append with no escapes.
pub fn tree_in<B>(request: &Request<B>) -> Option<Range<usize>> {
    let before = "/v1/trees/";
    let name = request.uri().path().strip_prefix(before)?.strip_suffix("/nodes")?;
    (request.method() == Method::POST && validate_tree_name(name).is_ok())
        .then(|| before.len()..before.len() + name.len())
}

/// Opens a stream: one writer's range of node ids
#[utoipa::path(
    post, path = "/v1/trees/{tree}/streams", tag = "appending",
    params(TreeName, ("name" = Option<String>, Query, description = "Every call with this name gets the same stream")),
    responses((
        status = 200, body = StreamOpened,
        headers(
            ("Rootline-Route" = String, description = "Where to send this stream's appends"),
            ("Rootline-Receipt" = String, description = "The tree, its incarnation, and `first_id` twice")
        )
    ))
)]
pub async fn open_stream(call: Call) -> Reply<impl IntoResponse> {
    let node = call.node(Right::Append)?;
    let _at_hand = node.note_batch(call.tree()?);
    // It does not queue behind its caller's appends.
    let opener = Caller { name: !call.caller().name, ..call.caller() };
    call.app.bodies.wait_for_cpu(opener, call.since, 0).await?;
    let opened = match query_string::parse_stream_name(call.query())? {
        Some(name) => opener.asks(call.since, node.open_named_stream(call.tree()?, &name)).await?,
        None => opener.asks(call.since, node.open_stream(call.tree()?)).await?,
    };
    let receipt = receipt(call.tree()?, opened.tree, opened.value..opened.value);
    Ok(([(headers::ROUTE, opened.owner), receipt], Json(StreamOpened { first_id: Id(opened.value) })))
}

/// Appends one batch: consecutive ids of one stream, saved whole or not at all
///
/// 200 means durable. Sending saved nodes again is harmless.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/nodes", tag = "appending",
    params(
        TreeName,
        ("wait_for_parents_ms" = Option<u32>, Query, description = "How long the batch waits for parents that other writers have not had saved yet")
    ),
    request_body(content(
        (AppendBody = "application/json"),
        (ArrowStream = "application/vnd.apache.arrow.stream")
    )),
    responses((
        status = 200, body = Done,
        headers(
            ("Rootline-Route" = String, description = "Where to send this stream's next append"),
            ("Rootline-Receipt" = String, description = "The tree, its incarnation, the batch's first id and the next")
        )
    ))
)]
pub async fn append(call: Call, body: Body) -> Reply<impl IntoResponse> {
    let (node, tree) = (call.node(Right::Append)?.clone(), call.tree()?.to_owned());
    let wait = query_string::parse_parent_wait(call.query())?;
    if call
        .headers
        .get_all(CONTENT_ENCODING)
        .iter()
        .any(|name| !name.as_bytes().eq_ignore_ascii_case(b"identity"))
    {
        let message = "Content-Encoding is not supported; to compress, send Arrow with LZ4 or ZSTD buffers";
        return Err(Code::BadRequest.error(message).into());
    }
    let (format, caller, since) = (Format::from_content_type(&call.headers), call.caller(), call.since);
    let _at_hand = node.note_batch(&tree);
    let received = call.app.bodies.receive_batch(caller, format, body).await;
    // Its headers lie in the connection's buffer, and hyper would take a second one.
    drop(call);
    let (batch, _permit) = received.inspect_err(|error| node.note_refusal(error))?;
    let ids = batch.first_id..batch.end_id();
    let save = match wait {
        Some(wait) => node.append_after_parents(&tree, batch, wait),
        None => node.append(&tree, batch),
    };
    let saved = caller.asks(since, save).await?;
    Ok(([(headers::ROUTE, saved.owner), receipt(&tree, saved.tree, ids)], Json(Done {})))
}

/// Ends a stream for good, and says how much of it is saved
#[utoipa::path(
    post, path = "/v1/trees/{tree}/streams/{first_id}/seal", tag = "appending",
    params(TreeName, ("first_id" = Id, Path)),
    responses((
        status = 200, body = StreamSealed,
        headers(("Rootline-Receipt" = String, description = "The tree, its incarnation, `first_id` and `next_id`"))
    ))
)]
pub async fn seal(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree, first_id) = (call.node(Right::Append)?, call.tree()?, call.id("first_id")?);
    query_string::parse_nothing(call.query())?;
    let _at_hand = node.note_batch(tree);
    let sealed = call.command(node.seal(tree, first_id)).await?;
    let receipt = receipt(tree, sealed.tree, first_id..sealed.value);
    Ok(([receipt], Json(StreamSealed { next_id: Id(sealed.value) })))
}

/// Says whether a stream is sealed, and changes nothing
#[utoipa::path(
    get, path = "/v1/trees/{tree}/streams/{first_id}", tag = "appending",
    params(TreeName, ("first_id" = Id, Path)),
    responses((status = 200, body = StreamState))
)]
pub async fn stream_state(call: Call) -> Reply<Json<StreamState>> {
    let (node, tree, first_id) = (call.node(Right::Append)?, call.tree()?, call.id("first_id")?);
    query_string::parse_nothing(call.query())?;
    let (sealed, _permit) = call.admit(node.is_sealed(tree, first_id)).await?;
    Ok(Json(StreamState { sealed }))
}

fn receipt(tree: &str, incarnation: u64, ids: Range<NodeId>) -> (HeaderName, String) {
    let receipt = Receipt { tree: tree.to_owned(), incarnation: Incarnation(incarnation), ids };
    (headers::RECEIPT, receipt.to_string())
}
