//! Looks up many keys or many ids in one call.

use axum::body::Body;
use axum::response::IntoResponse;
use rootline_protocol::json::{ForestBody, Id, IdList, KeyList, MatchesOfKeys};
use rootline_protocol::{ExportQuery, Result, query_string};

use super::across::{forest_format, stream};
use super::call::Call;
use super::openapi::{ArrowStream, TreeName};
use super::queries::{ID_BYTES, render};
use super::refusal::Reply;
use crate::admission::{Permit, query_places, receive_question};
use crate::tokens::Right;

/// The nodes that have each of these keys
#[utoipa::path(
    post, path = "/v1/trees/{tree}/keys", tag = "reading", params(TreeName), request_body = KeyList,
    responses((status = 200, body = MatchesOfKeys))
)]
pub async fn find_keys(call: Call, body: Body) -> Reply<impl IntoResponse> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    let (keys, permit) = receive(&call, body, KeyList::parse).await?;
    let (ids, permit) = permit.run(node.find_keys(tree, keys)).await?;
    let bytes = ids.iter().map(|ids| ID_BYTES * (1 + ids.len())).sum();
    let thinned = node.is_pruned(tree).await?;
    let write = move || {
        let ids = ids.into_iter().map(|ids| ids.into_iter().map(Id).collect()).collect();
        serde_json::to_vec(&MatchesOfKeys { ids, thinned }).expect("ids are text")
    };
    Ok(render(permit, rootline_protocol::Format::Json, bytes, write).await?)
}

/// These nodes with all their events, each once and in no order
///
/// A reply that fails after its 200 ends as a broken transfer.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/export", tag = "reading", params(TreeName), request_body = IdList,
    responses((
        status = 200,
        content((ForestBody = "application/json"), (ArrowStream = "application/vnd.apache.arrow.stream"))
    ))
)]
pub async fn export_nodes(call: Call, body: Body) -> Reply<impl IntoResponse> {
    let (node, tree, format) = (call.node(Right::Read)?, call.tree()?, forest_format(&call)?);
    let (ids, permit) = receive(&call, body, IdList::parse).await?;
    Ok(stream(permit.run(node.export(tree, ExportQuery::Nodes(ids), format)).await?, format))
}

async fn receive<T: Send + 'static>(
    call: &Call,
    body: Body,
    parse: fn(&[u8]) -> Result<T>,
) -> Result<(T, Permit)> {
    query_string::parse_nothing(call.query())?;
    let mut permit = call.enter()?;
    let body = receive_question(&mut permit, body).await?;
    let places = query_places(body.len());
    let (question, mut permit) = permit.run_aside(move || parse(&body)).await?;
    permit.resize(places).map(|()| (question, permit))
}
