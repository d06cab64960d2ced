//! The calls that end a campaign.

use axum::Json;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Result, query_string};

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use super::trees::Done;
use crate::tokens::Right;

#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Only {
    /// Any other tree of this name is left alone, and gives 404
    #[param(value_type = Option<Incarnation>)]
    pub incarnation: Option<u64>,
}

impl Only {
    pub fn of(call: &Call) -> Result<Only> {
        Ok(Only { incarnation: query_string::parse_incarnation(call.query())?.map(|Incarnation(id)| id) })
    }
}

/// Ends a tree's appends for good
///
/// Needs the admin right. The tree keeps all that was acknowledged, and new nodes get 409 `closed`.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/close", tag = "trees", params(TreeName, Only),
    responses((status = 200, body = Done))
)]
pub async fn close(call: Call) -> Reply<Json<Done>> {
    let (node, Only { incarnation }) = (call.node(Right::Admin)?, Only::of(&call)?);
    call.audited("close", node.close_tree(call.tree()?, incarnation)).await?;
    Ok(Json(Done {}))
}
