//! The faults that predict a bug.

use axum::Json;
use rootline_protocol::{Causes, CausesQuery, Code, Signature};

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use crate::tokens::Right;

/// Ranks the combinations of earlier faults that predict a bug
///
/// It compares a sample of the bug's crashes with random nodes of the tree. The list is empty where the data shows no cause.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/bugs/{signature}/causes", tag = "triage",
    params(
        TreeName, ("signature" = Signature, Path),
        ("kinds" = Option<String>, Query, description = "The kinds of the crashes, separated by commas; `crash` by default. `@crash` is all that are named so"),
        ("of" = Option<String>, Query, description = "The kinds of the events that may cause them; `fault` by default. `@fault` is all that are named so"),
        ("against" = Option<String>, Query, description = "An earlier tree, against which each cause is new or ongoing")
    ),
    responses((status = 200, body = Causes))
)]
pub async fn causes(call: Call) -> Reply<Json<Causes>> {
    let (node, tree, readable) = (call.node(Right::Read)?, call.tree()?, call.require(Right::Read)?);
    let (signature, query) = (call.path_part("signature")?.parse()?, CausesQuery::parse(call.query())?);
    if query.against.as_ref().is_some_and(|against| !readable.includes(against)) {
        return Err(Code::Forbidden.error("parameter against: this token may not read that tree").into());
    }
    Ok(Json(call.admit(node.causes(tree, signature, query)).await?.0))
}
