//! A writer's calls: open a stream, append to it, seal it. Each needs the append right.

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_ENCODING;
use axum::response::IntoResponse;
use rootline_protocol::json::{AppendBody, Id, StreamOpened, StreamSealed};
use rootline_protocol::{Code, Format, headers, query_string};

use super::call::Call;
use super::openapi::{ArrowStream, TreeName};
use super::refusal::Reply;
use super::trees::Done;
use crate::tokens::Right;

/// Opens a stream: one writer's range of node ids
#[utoipa::path(
    post, path = "/v1/trees/{tree}/streams", tag = "appending",
    params(TreeName, ("name" = Option<String>, Query, description = "Every call with this name gets the same stream")),
    responses((
        status = 200, body = StreamOpened,
        headers(("Rootline-Route" = String, description = "Where to send this stream's appends"))
    ))
)]
pub async fn open_stream(call: Call) -> Reply<impl IntoResponse> {
    let node = call.node(Right::Append)?;
    let opened = match query_string::parse_stream_name(call.query())? {
        Some(name) => node.open_named_stream(call.tree()?, &name).await?,
        None => node.open_stream(call.tree()?).await?,
    };
    Ok(([(headers::ROUTE, opened.owner)], Json(StreamOpened { first_id: Id(opened.value) })))
}

/// Appends one batch: consecutive ids of one stream, saved whole or not at all
///
/// 200 means durable. Sending saved nodes again is harmless.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/nodes", tag = "appending", params(TreeName),
    request_body(content(
        (AppendBody = "application/json"),
        (ArrowStream = "application/vnd.apache.arrow.stream")
    )),
    responses((
        status = 200, body = Done,
        headers(("Rootline-Route" = String, description = "Where to send this stream's next append"))
    ))
)]
pub async fn append(call: Call, body: Body) -> Reply<impl IntoResponse> {
    let (node, tree) = (call.node(Right::Append)?, call.tree()?);
    query_string::parse_nothing(call.query())?;
    if call
        .headers
        .get_all(CONTENT_ENCODING)
        .iter()
        .any(|name| !name.as_bytes().eq_ignore_ascii_case(b"identity"))
    {
        let message = "Content-Encoding is not supported; to compress, send Arrow with LZ4 or ZSTD buffers";
        return Err(Code::BadRequest.error(message).into());
    }
    let format = Format::from_content_type(&call.headers);
    let (batch, _permit) = call.app.bodies.receive_batch(call.caller(), format, body).await?;
    let saved = node.append(tree, batch).await?;
    Ok(([(headers::ROUTE, saved.owner)], Json(Done {})))
}

/// Ends a stream for good, and says how much of it is saved
#[utoipa::path(
    post, path = "/v1/trees/{tree}/streams/{first_id}/seal", tag = "appending",
    params(TreeName, ("first_id" = Id, Path)),
    responses((status = 200, body = StreamSealed))
)]
pub async fn seal(call: Call) -> Reply<Json<StreamSealed>> {
    let node = call.node(Right::Append)?;
    query_string::parse_nothing(call.query())?;
    let next_id = node.seal(call.tree()?, call.id("first_id")?).await?;
    Ok(Json(StreamSealed { next_id: Id(next_id) }))
}
