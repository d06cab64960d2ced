//! Creating, listing, describing and dropping trees.

use std::collections::HashSet;

use axum::Json;
use rootline_protocol::identity::{Incarnation, TreeIncarnation};
use rootline_protocol::json::TreeList;
use rootline_protocol::{Code, TreeDescription, TreeStatus, copies_target, query_string};
use serde::Serialize;

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use super::retention::Only;
use crate::tokens::Right;

/// The reply of a call that has nothing to say: `{}`.
#[derive(Serialize, utoipa::ToSchema)]
pub struct Done {}

/// Lists the trees
///
/// The records of copies into a tree show only if that tree is gone.
#[utoipa::path(get, path = "/v1/trees", tag = "trees", responses((status = 200, body = TreeList)))]
pub async fn list_trees(call: Call) -> Reply<Json<TreeList>> {
    let node = call.node(Right::Read)?;
    query_string::parse_nothing(call.query())?;
    let (mut trees, _permit) = call.admit(node.list_trees()).await?;
    let readable = call.require(Right::Read)?;
    let all = HashSet::<String>::from_iter(trees.iter().cloned());
    trees.retain(|tree| {
        readable.includes(tree) && copies_target(tree).is_none_or(|target| !all.contains(target))
    });
    Ok(Json(TreeList { trees }))
}

/// Creates a tree, unless it exists
///
/// Needs the append right, and with `partitions` the admin right.
#[utoipa::path(
    put, path = "/v1/trees/{tree}", tag = "trees",
    params(TreeName, ("partitions" = Option<u16>, Query, minimum = 1, description = "Also grows a live tree to this many")),
    responses((status = 200, body = Done))
)]
pub async fn create_tree(call: Call) -> Reply<Json<Done>> {
    let node = call.node(Right::Append)?;
    let partitions = query_string::parse_partitions(call.query())?;
    if partitions.is_some() {
        call.require(Right::Admin)?;
    }
    node.create_tree(call.tree()?, partitions).await?;
    Ok(Json(Done {}))
}

/// Counts a tree's nodes, events and files
#[utoipa::path(
    get, path = "/v1/trees/{tree}", tag = "trees", params(TreeName),
    responses((status = 200, body = TreeDescription))
)]
pub async fn describe_tree(call: Call) -> Reply<Json<TreeDescription>> {
    let node = call.node(Right::Read)?;
    query_string::parse_nothing(call.query())?;
    let (description, _permit) = call.admit(node.describe_tree(call.tree()?)).await?;
    Ok(Json(description))
}

/// Says which of the trees that have had this name is the present one, and gives its revision
#[utoipa::path(
    get, path = "/v1/trees/{tree}/incarnation", tag = "trees", params(TreeName),
    responses((status = 200, description = "The tree's incarnation", body = TreeIncarnation))
)]
pub async fn incarnation(call: Call) -> Reply<Json<TreeIncarnation>> {
    let node = call.node(Right::Read)?;
    query_string::parse_nothing(call.query())?;
    let tree = call.tree()?;
    let find = async {
        match node.identify(tree).await {
            Err(error) if error.code == Code::Corrupt => {
                let incarnation = Incarnation(node.incarnation_if_damaged(tree).await?.ok_or(error)?);
                Ok(TreeIncarnation { incarnation, origin: None, revision: None, predates_births: false })
            }
            found => found,
        }
    };
    Ok(Json(call.admit(find).await?.0))
}

/// Drops a tree for good
///
/// Needs the admin right. Appends stop at once, reads within 10 s, and the name can be used again.
#[utoipa::path(
    delete, path = "/v1/trees/{tree}", tag = "trees",
    params(TreeName, Only),
    responses((status = 200, body = Done))
)]
pub async fn drop_tree(call: Call) -> Reply<Json<Done>> {
    let node = call.node(Right::Admin)?;
    let seen = query_string::parse_seen(call.query())?;
    keep_records_with_their_tree(&call, Code::Conflict).await?;
    call.audited("drop", node.drop_tree(call.tree()?, seen)).await?;
    Ok(Json(Done {}))
}

/// Refuses a call that may remove the records of copies of a tree that is still there. Nothing would show their loss, so
/// the next import would add its nodes again. Closed records would end all imports into the tree.
pub(super) async fn keep_records_with_their_tree(call: &Call, refusal: Code) -> Reply<()> {
    let (node, records) = (call.node(Right::Admin)?, call.tree()?);
    let Some(target) = copies_target(records) else { return Ok(()) };
    match node.identify(target).await {
        Err(error) if error.code == Code::UnknownTree => Ok(()),
        Err(error) if error.is_retryable() => Err(error.into()),
        _ => Err(refusal
            .error(format!(
                "{records} says where the nodes of {target} came from, so it goes only with that tree. If it is damaged, \
                 put back what `rootline verify {target}` names, or drop {target} and restore that"
            ))
            .into()),
    }
}

/// Shows each partition's owner, compactor and lag
#[utoipa::path(
    get, path = "/v1/trees/{tree}/status", tag = "operating", params(TreeName),
    responses((status = 200, body = TreeStatus))
)]
pub async fn tree_status(call: Call) -> Reply<Json<TreeStatus>> {
    let node = call.node(Right::Read)?;
    query_string::parse_nothing(call.query())?;
    let (status, _permit) = call.admit(node.tree_status(call.tree()?)).await?;
    Ok(Json(status))
}
