//! Which kinds are crashes, passes and faults.

use axum::Json;
use rootline_protocol::{Meanings, query_string};

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use crate::tokens::Right;

/// The kinds that are named like a crash, a pass or a fault
#[utoipa::path(
    get, path = "/v1/trees/{tree}/kinds/meanings", tag = "triage",
    params(
        TreeName,
        ("kinds" = Option<String>, Query, description = "Any names, separated by commas; by default all that the tree has had")
    ),
    responses((status = 200, body = Meanings))
)]
pub async fn meanings(call: Call) -> Reply<Json<Meanings>> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    if call.query().is_empty() {
        return Ok(Json(call.admit(node.meanings(tree)).await?.0));
    }
    let mut meanings = Meanings::default();
    meanings.extend(query_string::parse_kinds(call.query())?);
    Ok(Json(meanings))
}
