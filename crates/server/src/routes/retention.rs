//! The calls that end a campaign.

use axum::Json;
use axum::body::Body;
use rootline_protocol::identity::{Incarnation, Revision};
use rootline_protocol::json::parse_request;
use rootline_protocol::query_string::parse_seen;
use rootline_protocol::{Code, Policy, PruneRequest, PruneStatus, Result};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use super::trees::Done;
use super::trees::keep_records_with_their_tree;
use crate::admission::{Permit, receive_question};
use crate::tokens::Right;

#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it describes what `parse_seen` reads")]
pub struct Only {
    /// Any other tree of this name is left alone, and gives 404
    incarnation: Option<Incarnation>,
    /// The one that came with the incarnation. A change then takes effect once, and gives 409 if it might undo a later one
    revision: Option<Revision>,
}

/// Ends a tree's appends for good
///
/// Needs the admin right. The tree keeps all that was acknowledged, and new nodes get 409 `closed`.
#[utoipa::path(
    post, path = "/v1/trees/{tree}/close", tag = "trees", params(TreeName, Only),
    responses((status = 200, body = Done))
)]
pub async fn close(call: Call) -> Reply<Json<Done>> {
    let (node, seen) = (call.node(Right::Admin)?, parse_seen(call.query())?);
    // Clients repeat a close that gets a conflict.
    keep_records_with_their_tree(&call, Code::BadRequest).await?;
    call.audited("close", node.close_tree(call.tree()?, seen)).await?;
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
    let (node, seen) = (call.node(Right::Admin)?, parse_seen(call.query())?);
    keep_records_with_their_tree(&call, Code::Conflict).await?;
    let (request, permit) = receive::<PruneRequest>(&call, body).await?;
    let (action, begin) =
        (format!("prune {}", json!(request)), node.begin_pruning(call.tree()?, seen, &request));
    Ok(Json(permit.run(call.audited(&action, begin)).await?.0))
}

/// The last pruning that was asked for, or null
///
/// If that has failed, so does this call.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/prune", tag = "trees", params(TreeName, Only),
    responses((status = 200, body = Option<PruneStatus>))
)]
pub async fn pruning(call: Call) -> Reply<Json<Option<PruneStatus>>> {
    let node = call.node(Right::Read)?;
    let seen = parse_seen(call.query())?;
    Ok(Json(call.admit(node.pruning(call.tree()?, seen)).await?.0))
}

/// Has the cluster drop or prune a tree once it has been idle for some time
///
/// Needs the admin right. The time starts anew, and a policy that is held resumes.
#[utoipa::path(
    put, path = "/v1/trees/{tree}/policy", tag = "trees", params(TreeName, Only), request_body = Policy,
    responses((status = 200, body = Done))
)]
pub async fn set_policy(call: Call, body: Body) -> Reply<Json<Done>> {
    let (node, seen) = (call.node(Right::Admin)?, parse_seen(call.query())?);
    keep_records_with_their_tree(&call, Code::Conflict).await?;
    let (policy, _permit) = receive::<Policy>(&call, body).await?;
    call.audited(&format!("retain {}", json!(policy)), node.set_policy(call.tree()?, seen, Some(&policy)))
        .await?;
    Ok(Json(Done {}))
}

/// Removes a tree's policy
///
/// Needs the admin right. A pruning that the policy has begun ends, and removes nothing.
#[utoipa::path(
    delete, path = "/v1/trees/{tree}/policy", tag = "trees", params(TreeName, Only),
    responses((status = 200, body = Done))
)]
pub async fn remove_policy(call: Call) -> Reply<Json<Done>> {
    let (node, seen) = (call.node(Right::Admin)?, parse_seen(call.query())?);
    call.audited("retain forever", node.set_policy(call.tree()?, seen, None)).await?;
    Ok(Json(Done {}))
}

async fn receive<T: DeserializeOwned>(call: &Call, body: Body) -> Result<(T, Permit)> {
    let mut permit = call.enter()?;
    Ok((parse_request(&receive_question(&mut permit, body).await?)?, permit))
}
