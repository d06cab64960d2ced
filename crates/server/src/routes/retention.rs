//! The calls that end a campaign.

use axum::Json;
use axum::body::Body;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, Policy, PruneRequest, PruneStatus, Result, query_string};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use super::trees::Done;
use crate::admission::{Permit, receive_question};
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

/// Begins to reduce a closed tree to the paths to some kinds of events
///
/// Needs the admin right. The cluster goes on by itself, and a GET of the same path says when it is done.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/prune", tag = "trees", params(TreeName, Only), request_body = PruneRequest,
    responses((status = 200, body = PruneStatus))
)]
pub async fn prune(call: Call, body: Body) -> Reply<Json<PruneStatus>> {
    let (node, Only { incarnation }) = (call.node(Right::Admin)?, Only::of(&call)?);
    let (request, permit) = receive::<PruneRequest>(&call, body).await?;
    let (action, begin) =
        (format!("prune {}", json!(request)), node.begin_pruning(call.tree()?, incarnation, &request));
    Ok(Json(permit.run(call.audited(&action, begin)).await?.0))
}

/// The last pruning that was asked for, or null
///
/// If that has failed, so does this call.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/prune", tag = "trees", params(TreeName),
    responses((status = 200, body = Option<PruneStatus>))
)]
pub async fn pruning(call: Call) -> Reply<Json<Option<PruneStatus>>> {
    let node = call.node(Right::Read)?;
    query_string::parse_nothing(call.query())?;
    Ok(Json(call.admit(node.pruning(call.tree()?)).await?.0))
}

/// Has the cluster drop or prune a tree once it has been idle for some time
///
/// Needs the admin right. It also resumes a policy that is held.
#[utoipa::path(
    put, path = "/v1/trees/{tree}/policy", tag = "trees", params(TreeName, Only), request_body = Policy,
    responses((status = 200, body = Done))
)]
pub async fn set_policy(call: Call, body: Body) -> Reply<Json<Done>> {
    let (node, Only { incarnation }) = (call.node(Right::Admin)?, Only::of(&call)?);
    let (policy, _permit) = receive::<Policy>(&call, body).await?;
    call.audited(
        &format!("retain {}", json!(policy)),
        node.set_policy(call.tree()?, incarnation, Some(&policy)),
    )
    .await?;
    Ok(Json(Done {}))
}

/// Removes a tree's policy
///
/// Needs the admin right.
#[utoipa::path(
    delete, path = "/v1/trees/{tree}/policy", tag = "trees", params(TreeName, Only),
    responses((status = 200, body = Done))
)]
pub async fn remove_policy(call: Call) -> Reply<Json<Done>> {
    let (node, Only { incarnation }) = (call.node(Right::Admin)?, Only::of(&call)?);
    call.audited("retain forever", node.set_policy(call.tree()?, incarnation, None)).await?;
    Ok(Json(Done {}))
}

async fn receive<T: DeserializeOwned>(call: &Call, body: Body) -> Result<(T, Permit)> {
    let mut permit = call.enter()?;
    let parsed = serde_json::from_slice(&receive_question(&mut permit, body).await?);
    Ok((parsed.map_err(|error| Code::BadRequest.error(format!("the body: {error}")))?, permit))
}
