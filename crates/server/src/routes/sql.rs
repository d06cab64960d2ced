//! SQL over one snapshot of a tree.

use std::sync::Arc;

use axum::body::Body;
use axum::response::IntoResponse;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rootline_protocol::sql::JsonAnswer;
use rootline_protocol::{Code, query_string};

use super::across::{forest_format, stream as send};
use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use crate::admission::{query_places, receive_sql};
use crate::sql_process::evaluate;
use crate::tokens::Right;

/// Answers one SQL `SELECT` from one snapshot of the tree
///
/// The tables are `nodes`, `events`, `path_to(ID)` and `under(ID)`, and the windows `path` and `subtree` are always
/// defined. In Arrow, the schema's metadata has `thinned` and `unknown_kinds` under `rootline.sql`.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/sql", tag = "reading", params(TreeName),
    request_body(content = String, content_type = "application/sql", example = "SELECT count(*) FROM nodes"),
    responses((
        status = 200,
        content((JsonAnswer = "application/json"), (SqlArrowStream = "application/vnd.apache.arrow.stream"))
    ))
)]
pub async fn sql(call: Call, body: Body) -> Reply<impl IntoResponse> {
    let (node, tree, format) = (call.node(Right::Read)?, call.tree()?, forest_format(&call)?);
    query_string::parse_nothing(call.query())?;
    let mut permit = call.enter()?;
    let text = String::from_utf8(receive_sql(&mut permit, body).await?.into());
    let text = text.map_err(|_| Code::BadRequest.error("the query is not UTF-8"))?;
    if text.trim().is_empty() {
        return Err(Code::BadRequest.error("the request's body must be the query's text").into());
    }
    let of_answer = Arc::new(Mutex::new(call.app.queries.empty_permit(call.caller())));
    let attempt = |evaluator| {
        let of_answer = of_answer.clone();
        let hold = move |bytes| of_answer.lock().resize_to_finish(query_places(bytes) - 1);
        evaluate(evaluator, text.clone(), format, hold).boxed()
    };
    let (answer, permit) = permit.run(node.sql(tree, &attempt)).await?;
    let chunks = stream::iter(answer).map(move |chunk| {
        let _held = &of_answer;
        Ok(chunk)
    });
    Ok(send((chunks.boxed(), permit), format))
}

/// An Arrow IPC stream with the query's columns.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
struct SqlArrowStream(#[expect(dead_code, reason = "it only describes the reply")] Vec<u8>);
