//! A tree's bugs, and the marks and rules of its project.

use axum::Json;
use axum::body::Body;
use axum::response::IntoResponse;
use rootline_engine::Author;
use rootline_protocol::identity::Revision;
use rootline_protocol::json::parse_request;
use rootline_protocol::{
    Bugs, BugsQuery, Code, Mark, MarkQuery, Project, ProjectRevision, RuleList, Signature, query_string,
};

use super::across::render_json;
use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use crate::admission::receive_question;
use crate::tokens::Right;

/// What a bug takes in JSON besides its text and its link.
const BUG_BYTES: usize = 400;

/// Groups the tree's crashes into bugs by their signatures
#[utoipa::path(
    get, path = "/v1/trees/{tree}/bugs", tag = "triage",
    params(
        TreeName,
        ("kinds" = Option<String>, Query, description = "The kinds of the crashes, separated by commas; `crash` by default. `@crash` is all that are named so"),
        ("against" = Option<String>, Query, description = "An earlier tree, against which each bug gets a trend"),
        ("hide" = Option<String>, Query, description = "Leaves out bugs with these statuses, unless they have returned"),
        ("limit" = Option<u32>, Query, minimum = 1, description = "Keeps the largest bugs")
    ),
    responses((status = 200, body = Bugs))
)]
pub async fn bugs(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree, readable) = (call.node(Right::Read)?, call.tree()?, call.require(Right::Read)?);
    let query = BugsQuery::parse(call.query())?;
    if query.against.as_ref().is_some_and(|against| !readable.includes(against)) {
        return Err(Code::Forbidden.error("parameter against: this token may not read that tree").into());
    }
    let (bugs, permit) = call.admit(node.bugs(tree, query, &readable)).await?;
    let bytes =
        bugs.bugs.iter().map(|bug| BUG_BYTES + bug.text.len() + bug.link.as_ref().map_or(0, String::len));
    Ok(render_json(permit, bytes.sum(), bugs).await?)
}

/// Gives a bug a status and a link, in all the trees of the project that the token may append to
#[utoipa::path(
    put, path = "/v1/trees/{tree}/bugs/{signature}/mark", tag = "triage",
    params(
        TreeName, ("signature" = Signature, Path),
        ("status" = String, Query, pattern = "^(known|fixed|none)$"),
        ("link" = Option<String>, Query, description = "An http or https URL. Absent: as before. Empty: none"),
        ("kinds" = Option<String>, Query, description = "The kinds of the bug's crashes; `crash` by default. `@crash` is all that are named so"),
        ("revision" = Option<Revision>, Query, description = "The project's. If the bug was marked since, that gives `conflict`")
    ),
    responses((status = 200, body = Mark))
)]
pub async fn mark(call: Call) -> Reply<Json<Mark>> {
    let (node, tree, (query, seen)) =
        (call.node(Right::Append)?, call.tree()?, MarkQuery::parse(call.query())?);
    let (author, readable) =
        (Author { scope: call.require(Right::Append)?, seen }, call.require(Right::Read)?);
    let signature = call.path_part("signature")?.parse()?;
    let action = format!("mark {signature} {}", query.status.name());
    Ok(Json(
        call.admit(call.audited(&action, node.mark(tree, signature, query, &author, &readable))).await?.0,
    ))
}

/// The rules and the marks that the tree shares with the others of its project
#[utoipa::path(
    get, path = "/v1/trees/{tree}/project", tag = "triage", params(TreeName),
    responses((status = 200, body = Project))
)]
pub async fn project(call: Call) -> Reply<Json<Project>> {
    let (node, tree, readable) = (call.node(Right::Read)?, call.tree()?, call.require(Right::Read)?);
    query_string::parse_nothing(call.query())?;
    Ok(Json(call.admit(node.project(tree, &readable)).await?.0))
}

/// The project's revision, which a change of a mark or of the rules can name
#[utoipa::path(
    get, path = "/v1/trees/{tree}/project/revision", tag = "triage", params(TreeName),
    responses((status = 200, body = ProjectRevision))
)]
pub async fn project_revision(call: Call) -> Reply<Json<ProjectRevision>> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    query_string::parse_nothing(call.query())?;
    Ok(Json(ProjectRevision { revision: call.admit(node.project_revision(tree)).await?.0 }))
}

/// Replaces the tree's rules, and makes the same additions and removals in the project's other trees that the token administers
#[utoipa::path(
    put, path = "/v1/trees/{tree}/project/rules", tag = "triage", request_body = RuleList,
    params(
        TreeName,
        ("revision" = Option<Revision>, Query, description = "The project's. If rules were set since, that gives `conflict`")
    ),
    responses((status = 200, body = RuleList))
)]
pub async fn set_rules(call: Call, body: Body) -> Reply<Json<RuleList>> {
    let (node, tree, scope) = (call.node(Right::Admin)?, call.tree()?, call.require(Right::Admin)?);
    let author = Author { scope, seen: query_string::parse_revision(call.query())? };
    let mut permit = call.enter()?;
    let list: RuleList = parse_request(&receive_question(&mut permit, body).await?)?;
    permit.run(call.audited("set rules", node.set_rules(tree, &list.rules, &author))).await?;
    Ok(Json(list))
}
