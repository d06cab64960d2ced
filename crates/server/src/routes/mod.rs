//! The HTTP API. Each handler parses, calls the engine and renders; its annotation is its OpenAPI entry.

mod across;
mod appends;
mod bugs;
mod call;
mod causes;
mod compression;
mod homes;
mod lookups;
mod meanings;
mod node;
mod openapi;
mod origin;
mod outline;
mod proofs;
mod queries;
mod refusal;
mod repeats;
mod retention;
mod sql;
mod trees;
mod unread;
mod web;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Router, middleware};
use futures::FutureExt;
use rootline_protocol::Role;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::server::App;
use crate::telemetry::requests::{Record, Requests, observe};
use crate::transport::connections;
use crate::transport::peers::PEER_ROUTE;
use call::Call;
pub use homes::Relay;
pub use proofs::Prover;
pub use refusal::Refusal;

/// The routes of the OpenAPI document.
fn api(role: Role) -> OpenApiRouter<Arc<App>> {
    let any_node = OpenApiRouter::new().routes(routes!(node::health)).routes(routes!(node::metrics));
    if role == Role::Compact {
        return any_node;
    }
    let writes = OpenApiRouter::new()
        .routes(routes!(appends::open_stream))
        .routes(routes!(appends::append))
        .routes(routes!(appends::seal))
        .routes(routes!(appends::stream_state));
    any_node
        .routes(routes!(node::cluster_status))
        .routes(routes!(trees::list_trees))
        .routes(routes!(trees::create_tree, trees::describe_tree, trees::drop_tree))
        .routes(routes!(trees::tree_status))
        .routes(routes!(trees::incarnation))
        .routes(routes!(retention::close))
        .routes(routes!(retention::prune, retention::pruning))
        .routes(routes!(retention::set_policy, retention::remove_policy))
        .routes(routes!(proofs::prove))
        .routes(routes!(proofs::vouch))
        .routes(routes!(queries::path))
        .routes(routes!(outline::outline))
        .routes(routes!(queries::find_key, lookups::find_keys))
        .routes(routes!(across::search))
        .routes(routes!(across::children))
        .routes(routes!(across::counts))
        .routes(routes!(across::outcomes))
        .routes(routes!(across::paths))
        .routes(routes!(sql::sql))
        .routes(routes!(bugs::bugs))
        .routes(routes!(causes::causes))
        .routes(routes!(bugs::mark))
        .routes(routes!(bugs::project))
        .routes(routes!(bugs::project_revision))
        .routes(routes!(bugs::set_rules))
        .routes(routes!(across::export_plan))
        .routes(routes!(across::export, lookups::export_nodes))
        .routes(routes!(queries::common_ancestor))
        .routes(routes!(queries::unknown_kinds))
        .routes(routes!(meanings::meanings))
        .merge(writes)
}

/// A cache may keep a GET's 200 or 404 unless told not to, and would then hide acknowledged appends.
fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

/// A plainly spelled append goes straight to its handler. Axum's layers would be an eighth of all that it costs.
pub fn router(app: Arc<App>, requests: Arc<Requests>) -> connections::Router {
    let layers = connections::through(layers(app.clone(), requests.clone()));
    Arc::new(move |request, client| {
        let Some(tree) = appends::tree_in(&request).filter(|_| app.role != Role::Compact) else {
            return layers(request, client);
        };
        let record = Record::begin(requests.clone(), &request, appends::ROUTE.into(), Some(client.address));
        let (head, body) = request.into_parts();
        let reply = appends::append(Call::on_tree(&app, head, tree, client), Body::new(body));
        let reply = reply.map(|reply| forbid_caching(reply.into_response()));
        AssertUnwindSafe(reply).catch_unwind().map(|outcome| record.follow(outcome)).boxed()
    })
}

fn layers(app: Arc<App>, requests: Arc<Requests>) -> Router {
    let mut router = Router::from(api(app.role))
        .route_layer(middleware::from_fn(unread::refuse))
        .route(PEER_ROUTE, post(node::answer_peer));
    if app.role != Role::Compact {
        router = router.route(proofs::PEER_PROOF_ROUTE, post(proofs::prove_to_peer));
        router = router.route(homes::PEER_PATH_ROUTE, post(homes::answer_peer));
        router = router.route("/openapi.json", get(openapi::serve)).merge(web::routes());
    }
    router
        .fallback(refusal::unknown_route)
        .method_not_allowed_fallback(refusal::wrong_method)
        .layer(middleware::from_fn(compression::compress_json))
        .layer(middleware::map_response_with_state(app.clone(), queries::in_line))
        .layer(middleware::from_fn_with_state(repeats::Questions::default(), repeats::refuse))
        .layer(middleware::map_response(async |response| forbid_caching(response)))
        .layer(middleware::from_fn_with_state(requests, observe))
        .with_state(app)
}
