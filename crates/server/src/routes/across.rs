//! The questions that look down and across a tree.

use axum::Json;
use axum::body::Body;
use axum::http::header::{CONTENT_TYPE, VARY};
use axum::response::IntoResponse;
use axum::response::IntoResponseParts;
use futures::TryStreamExt;
use rootline_engine::Chunks;
use rootline_protocol::headers::THINNED;
use rootline_protocol::json::{ForestBody, Id, PathsRequest, SearchBody};
use rootline_protocol::{
    ChildrenQuery, Counts, CountsQuery, ExportPlan, ExportQuery, Format, Group, Outcomes,
};
use rootline_protocol::{Code, Leaves};
use rootline_protocol::{
    OutcomesQuery, PathQuery, PathsQuery, Result, SearchPage, SearchQuery, query_string,
};
use serde::Serialize;

use super::call::Call;
use super::openapi::{ArrowStream, EventFilter, Narrowing, Paging, Selection, TreeName};
use super::queries::render;
use super::refusal::Reply;
use crate::admission::{Permit, query_places, receive_question};
use crate::tokens::Right;
use crate::transport::download::in_turns;

/// About what rows grow by in JSON, and what a group or a fork takes there besides its text.
const JSON_GROWTH: usize = 3;
const ENTRY_BYTES: usize = 160;

/// Searches the whole tree's events, or those committed since an earlier search
///
/// Nodes come in id order, with their selected events only. A page may be short, even empty, and still
/// have a cursor; only a null cursor ends the search.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/events", tag = "reading",
    params(
        TreeName, EventFilter, Selection, Paging,
        ("since" = Option<String>, Query, description = "From an earlier search's last page, or `now`"),
        ("until" = Option<String>, Query, description = "Such a token too; keeps what was committed before it")
    ),
    responses((
        status = 200,
        content((SearchBody = "application/json"), (ArrowStream = "application/vnd.apache.arrow.stream"))
    ))
)]
pub async fn search(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    Ok(render_page(&call, call.ask(SearchQuery::parse, |query| node.search(tree, query)).await?).await?)
}

/// A node's children, in id order
///
/// The filter narrows their events, and leaves out no child.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/nodes/{id}/children", tag = "reading",
    params(TreeName, ("id" = Id, Path), EventFilter, Paging),
    responses((
        status = 200,
        content((SearchBody = "application/json"), (ArrowStream = "application/vnd.apache.arrow.stream"))
    ))
)]
pub async fn children(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree, parent) = (call.node(Right::Read)?, call.tree()?, call.id("id")?);
    Ok(render_page(&call, call.ask(ChildrenQuery::parse, |query| node.children(tree, parent, query)).await?)
        .await?)
}

/// Counts the selected events in groups, each with its shallowest and its newest node
#[utoipa::path(
    get, path = "/v1/trees/{tree}/counts", tag = "reading",
    params(
        TreeName, EventFilter, Selection,
        ("group_by" = Option<String>, Query, pattern = "^(kind|body)$", description = "`kind` by default"),
        ("limit" = Option<u32>, Query, minimum = 1, description = "Keeps the largest groups")
    ),
    responses((status = 200, body = Counts))
)]
pub async fn counts(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    let (counts, permit) = call.ask(CountsQuery::parse, |query| node.counts(tree, query)).await?;
    let bytes = |group: &Group| group.body.as_ref().or(group.body_base64.as_ref()).map_or(0, String::len);
    let bytes = counts.groups.iter().map(|group| ENTRY_BYTES + bytes(group)).sum();
    Ok(render_json(permit, bytes, counts).await?)
}

/// Counts the selected events below the root, and below each node of a path at which the counts change
///
/// `kinds` is required. The reply also says where each kind became likely, if the counts show that.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/nodes/{id}/outcomes", tag = "reading",
    params(
        TreeName, ("id" = Id, Path), EventFilter, Selection,
        ("of" = Option<String>, Query,
            description = "The kinds in question, which share a turning point. `contains` and `regex` narrow only these")
    ),
    responses((status = 200, body = Outcomes))
)]
pub async fn outcomes(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree, leaf) = (call.node(Right::Read)?, call.tree()?, call.id("id")?);
    let (outcomes, permit) = call.ask(OutcomesQuery::parse, |query| node.outcomes(tree, leaf, query)).await?;
    Ok(render_json(permit, ENTRY_BYTES * outcomes.forks.len(), outcomes).await?)
}

/// The union of many paths: each node once, after its parent
///
/// A reply that fails after its 200 ends as a broken transfer.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/paths", tag = "reading",
    params(TreeName, EventFilter, Narrowing), request_body = PathsRequest,
    responses((
        status = 200,
        content((ForestBody = "application/json"), (ArrowStream = "application/vnd.apache.arrow.stream"))
    ))
)]
pub async fn paths(call: Call, body: Body) -> Reply<impl IntoResponse> {
    let (node, tree, format) = (call.node(Right::Read)?, call.tree()?, forest_format(&call)?);
    let (mut permit, query) = (call.enter()?, call.query().to_owned());
    let body = receive_question(&mut permit, body).await?;
    let body_bytes = body.len();
    let ((leaves, query), permit) = permit.run_aside(move || PathsQuery::split(&query, &body)).await?;
    let (path, mut permit) = call.parse(permit, &query, PathQuery::parse).await?;
    permit.resize(query_places(body_bytes))?;
    let is_by_key = matches!(leaves, Leaves::Keys(_));
    let reply = match permit.run(node.paths(tree, PathsQuery { leaves, path }, format)).await {
        Err(error) if error.code == Code::UnknownNode && is_by_key && node.is_pruned(tree).await? => {
            return Err(error.code.error(format!("{}, but it was pruned", error.message)).into());
        }
        reply => reply?,
    };
    Ok((thinned_if(is_by_key && node.is_pruned(tree).await?), stream(reply, format)))
}

/// Cuts a snapshot of the tree into parts that can be exported side by side
#[utoipa::path(
    get, path = "/v1/trees/{tree}/export/plan", tag = "reading",
    params(
        TreeName,
        ("under" = Option<Id>, Query, description = "Keeps this node's subtree"),
        ("since" = Option<String>, Query, description = "Keeps what came after an earlier plan or search")
    ),
    responses((status = 200, body = ExportPlan))
)]
pub async fn export_plan(call: Call) -> Reply<Json<ExportPlan>> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    let (under, since) = query_string::parse_export_plan(call.query())?;
    Ok(Json(call.admit(node.export_plan_since(tree, under, since)).await?.0))
}

/// Every node of a snapshot, or of one part of a plan, in no order
///
/// A reply that fails after its 200 ends as a broken transfer.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/export", tag = "reading",
    params(
        TreeName,
        ("under" = Option<Id>, Query, description = "Keeps this node's subtree"),
        ("part" = Option<String>, Query, description = "From a plan"),
        ("kinds" = Option<String>, Query, description = "Keeps every node, with only the events of these kinds")
    ),
    responses((
        status = 200,
        content((ForestBody = "application/json"), (ArrowStream = "application/vnd.apache.arrow.stream"))
    ))
)]
pub async fn export(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree, format) = (call.node(Right::Read)?, call.tree()?, forest_format(&call)?);
    let reply = call.admit(node.export(tree, ExportQuery::parse(call.query())?, format)).await?;
    Ok((thinned_if(node.is_pruned(tree).await?), stream(reply, format)))
}

fn thinned_if(is_thinned: bool) -> impl IntoResponseParts {
    is_thinned.then_some([(THINNED, "true")])
}

/// The compact format is for paths alone.
pub(super) fn forest_format(call: &Call) -> Result<Format> {
    call.streamed_format().map(|format| if format == Format::Compact { Format::Arrow } else { format })
}

/// Keeps the permit until the last chunk.
pub(super) fn stream((chunks, permit): (Chunks, Permit), format: Format) -> impl IntoResponse {
    let chunks = in_turns(chunks, None).inspect_ok(move |_| {
        let _held = &permit;
    });
    ([(CONTENT_TYPE, format.media_type()), (VARY, "accept")], Body::from_stream(chunks))
}

async fn render_page(call: &Call, (page, permit): (SearchPage, Permit)) -> Result<impl IntoResponse + use<>> {
    let format =
        if Format::from_accept(&call.headers) == Format::Json { Format::Json } else { Format::Arrow };
    let bytes = JSON_GROWTH * page.rows.memory_bytes();
    let write = move || if format == Format::Json { page.to_packed_json() } else { page.to_arrow() };
    Ok(([(VARY, "accept")], render(permit, format, bytes, write).await?))
}

pub async fn render_json(
    permit: Permit,
    bytes: usize,
    reply: impl Serialize + Send + 'static,
) -> Result<impl IntoResponse> {
    render(permit, Format::Json, bytes, move || serde_json::to_vec(&reply).expect("writing to memory")).await
}
