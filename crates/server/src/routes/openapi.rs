//! The OpenAPI document, gathered from the routes' annotations, and the parts that they share.

#![expect(dead_code, reason = "these types only describe what the protocol crate parses")]

use std::sync::LazyLock;

use axum::Json;
use rootline_protocol::Role;
use rootline_protocol::json::{ErrorReply, Id};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoParams, OpenApi, ToSchema};

use super::call::Call;
use super::refusal::Reply;
use crate::tokens::Right;

#[derive(OpenApi)]
#[openapi(
    info(title = "Rootline", description = "An event store for branching simulations."),
    components(schemas(ErrorReply, Id)),
    security(("token" = []), ())
)]
struct Frame;

pub static DOCUMENT: LazyLock<utoipa::openapi::OpenApi> = LazyLock::new(|| {
    let mut document = Frame::openapi().merge_from(super::api(Role::Query).into_openapi());
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token);
    let error = ResponseBuilder::new()
        .description("An error. If it is `retryable`, send the same request again after `retry_after_ms`.")
        .content("application/json", Content::new(Some(Ref::from_schema_name(ErrorReply::name()))))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in
            [&mut path.get, &mut path.put, &mut path.post, &mut path.delete].into_iter().flatten()
        {
            // OpenAPI requires a description of every response.
            if let Some(RefOr::T(success)) = operation.responses.responses.get_mut("200")
                && success.description.is_empty()
            {
                success.description = "Success".to_owned();
            }
            operation.responses.responses.insert("default".to_owned(), error.clone().into());
        }
    }
    document
});

pub async fn serve(call: Call) -> Reply<Json<&'static utoipa::openapi::OpenApi>> {
    call.require(Right::Read)?;
    Ok(Json(&DOCUMENT))
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TreeName {
    #[param(pattern = "^[a-z0-9][a-z0-9_-]{0,62}(--rootline-copies)?$")]
    tree: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventFilter {
    /// Keeps events of these kinds, separated by commas. Absent: all. Empty: none.
    kinds: Option<String>,
    /// Keeps events whose body holds these exact bytes.
    contains: Option<String>,
    /// Leaves out events whose body holds these exact bytes.
    not_contains: Option<String>,
    /// Keeps events in whose body this matches, in the syntax of Rust's `regex` crate.
    regex: Option<String>,
    /// Inclusive. With either end, an event without a time is left out.
    from_time: Option<i64>,
    to_time: Option<i64>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Keeps events in this node's subtree, the node included.
    under: Option<String>,
    /// Keeps an event if one of these kinds, separated by commas, comes earlier on its path.
    preceded_by: Option<String>,
    /// Keeps an event if none of these kinds does. A kind that the tree has never seen is refused.
    not_preceded_by: Option<String>,
    /// Only earlier events whose body holds these exact bytes count.
    preceded_by_contains: Option<String>,
    /// A further condition, as `KINDS` or `KINDS:TEXT`. It may be repeated, and all must hold.
    also_preceded_by: Option<Vec<String>>,
    /// The same for events that must not come earlier.
    also_not_preceded_by: Option<Vec<String>>,
    /// Only earlier events at most this many depths above count.
    within: Option<u32>,
    /// Keeps the events of this bug.
    signature: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The most nodes in a page; 100 by default.
    #[param(minimum = 1)]
    limit: Option<u32>,
    /// From the page before.
    cursor: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Narrowing {
    /// `matching` leaves out the nodes with no matching event.
    #[param(pattern = "^(all|matching)$")]
    nodes: Option<String>,
    from_depth: Option<u32>,
    /// Inclusive.
    to_depth: Option<u32>,
    /// Keeps the last N nodes of what remains.
    last: Option<u32>,
    /// Which nodes carry their key: `all` (the default), `matching` (those with a matching event) or `none`.
    #[param(pattern = "^(all|matching|none)$")]
    keys: Option<String>,
    /// In a union with `nodes=matching`, `kept` makes each node's `parent` its nearest ancestor in the reply.
    #[param(pattern = "^(own|kept)$")]
    parents: Option<String>,
}

/// An Arrow IPC stream with one row a node. An append has the columns `id uint64`, `parent uint64?`,
/// `key utf8?` (optional) and `events list<struct<kind utf8, time int64?, body binary>>`. A path has
/// `depth uint32` in place of `parent`, and other replies have both.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct ArrowStream(Vec<u8>);
