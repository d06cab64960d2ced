//! A reader's calls. Each holds a place among the node's queries until its reply has left.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, TRAILER, VARY};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use http_body::Frame;
use http_body_util::{BodyStream, StreamBody};
use rootline_engine::{Caller, PathReply, Queue};
use rootline_protocol::held::Held;
use rootline_protocol::json::{Ancestor, Id, KeyMatches, PathBody, UnknownKinds, unpack, unpacked_len};
use rootline_protocol::{Format, PathQuery, Result, StoreCost, headers, query_string};
use tokio::time::Instant;

use super::call::Call;
use super::homes::after_reads;
use super::openapi::{ArrowStream, EventFilter, Narrowing, TreeName};
use super::refusal::Reply;
use crate::admission::{Permit, query_places};
use crate::scan_priority;
use crate::server::App;
use crate::tokens::Right;
use crate::transport::download::{Ticket, in_turns};

/// The most that an id takes as a number and in JSON.
pub(super) const ID_BYTES: usize = 32;

/// The whole path from the root to a node, in order
///
/// What was asked for comes whole or not at all: a reply that fails after its 200 ends as a broken transfer.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/nodes/{id}/path", tag = "reading",
    params(
        TreeName, ("id" = Id, Path), EventFilter, Narrowing,
        ("Rootline-Held-Tags" = Option<String>, Header, description = "Tags of paths that you hold, separated by commas"),
        ("Rootline-Held" = Option<String>, Header, description = "The same by their leaves, which nothing confirms")
    ),
    responses((
        status = 200,
        content((PathBody = "application/json"), (ArrowStream = "application/vnd.apache.arrow.stream")),
        headers(
            ("Rootline-Nodes" = u64, description = "The whole path's length"),
            ("Rootline-Rows" = u64, description = "The nodes in this reply"),
            ("Rootline-Snapshot" = String, description = "Opaque"),
            ("Rootline-Path-Tag" = String, description = "Opaque. Keep it with the path, if there is one"),
            ("Rootline-Continues" = String, description = "The held path's tag, the depth that it shares, and its new tag"),
            ("Rootline-Store-Reads" = u64, description = "Reads issued to the object store"),
            ("Rootline-Store-Bytes" = u64, description = "Bytes read from the object store"),
            ("Rootline-Store-Rounds" = u32, description = "The longest chain of reads that waited for one another")
        )
    ))
)]
pub async fn path(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree, leaf) = (call.node(Right::Read)?, call.tree()?, call.id("id")?);
    scan_priority::note_path();
    let (format, held) = (call.streamed_format()?, Held::from_headers(&call.headers)?);
    let answer = async |query| {
        let (home, cost) = node.home_of_path(tree, leaf, &query, format).await?;
        if let Some(home) = home.filter(|home| *home != call.app.url)
            && let Some(reply) = call.app.relay.ask(&call, node, home, leaf, &held).await
        {
            return Ok(after_reads(cost, reply));
        }
        let reply = node.rest_of_path(tree, leaf, &held, query, format).await?;
        Ok(after_reads(
            cost,
            send_path(&call.app.downloads, (call.caller(), call.first_asked()), reply, format),
        ))
    };
    let (reply, permit) = call.ask(PathQuery::parse, answer).await?;
    let nodes = reply.headers().get(headers::NODES).and_then(|nodes| nodes.to_str().ok()?.parse().ok());
    node.note_path_length(tree, nodes.unwrap_or(0));
    Ok((Extension(Asked(call.first_asked())), permit.hold_during(reply)))
}

/// Marks a path on its way to a client, with the age of its request.
#[derive(Clone)]
struct Asked(Instant);

/// A path waits for the link as it is sent, so this comes after compression.
pub(super) async fn in_line(State(app): State<Arc<App>>, reply: Response) -> Response {
    let Some(&Asked(since)) = reply.extensions().get() else { return reply };
    reply.map(|body| Body::new(StreamBody::new(app.line.join(since, BodyStream::new(body)))))
}

/// Hands the engine's buffers to the socket as they are.
pub(super) fn send_path(
    queue: &Queue,
    (caller, since): (Caller, Instant),
    reply: PathReply,
    format: Format,
) -> Response {
    let ticket = Ticket { queue: queue.clone(), caller, since, is_queued: reply.is_queued };
    // On an error the connection closes without the last chunk of the chunked encoding.
    let chunks = in_turns(reply.body, Some(ticket)).map_ok(Frame::data);
    let headers = [(CONTENT_TYPE, format.media_type()), (VARY, "accept, rootline-held, rootline-held-tags")];
    let announced = reply.later_cost.is_some().then_some([(TRAILER, StoreCost::TRAILER)]);
    // They are sent only to a client that asks for them with `TE: trailers`.
    let trailers = iter(reply.later_cost).map(|cost| Ok(Frame::trailers(cost().to_headers())));
    let body = Body::new(StreamBody::new(chunks.chain(trailers)));
    (reply.summary.to_headers(), reply.tags.to_headers(), headers, announced, body).into_response()
}

/// The nodes that have a key
#[utoipa::path(
    get, path = "/v1/trees/{tree}/keys", tag = "reading", params(TreeName, ("key" = String, Query)),
    responses((status = 200, body = KeyMatches))
)]
pub async fn find_key(call: Call) -> Reply<impl IntoResponse> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    let (ids, permit) = call.admit(node.find_key(tree, &query_string::parse_key(call.query())?)).await?;
    let (bytes, thinned) = (ID_BYTES * ids.len(), node.is_pruned(tree).await?);
    let write = move || serde_json::to_vec(&KeyMatches { ids: ids.into_iter().map(Id).collect(), thinned });
    Ok(render(permit, Format::Json, bytes, move || write().expect("ids are text")).await?)
}

/// The deepest node that is an ancestor of all these
///
/// A node counts as its own ancestor.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/common-ancestor", tag = "reading",
    params(TreeName, ("ids" = String, Query, description = "Node ids, separated by commas")),
    responses((status = 200, body = Ancestor))
)]
pub async fn common_ancestor(call: Call) -> Reply<Json<Ancestor>> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    let ids = query_string::parse_ids(call.query())?;
    let (ancestor, _permit) = call.admit(node.common_ancestor(tree, &ids)).await?;
    Ok(Json(ancestor.into()))
}

/// Points out the kinds that a tree has never seen, with the nearest ones
#[utoipa::path(
    get, path = "/v1/trees/{tree}/kinds", tag = "reading",
    params(TreeName, ("kinds" = String, Query, description = "Kinds, separated by commas")),
    responses((status = 200, body = UnknownKinds))
)]
pub async fn unknown_kinds(call: Call) -> Reply<Json<UnknownKinds>> {
    let (node, tree) = (call.node(Right::Read)?, call.tree()?);
    let kinds = query_string::parse_kinds(call.query())?;
    let (unknown_kinds, _permit) = call.admit(node.unknown_kinds(tree, &kinds)).await?;
    Ok(Json(UnknownKinds { unknown_kinds }))
}

/// Writes a reply of about `bytes` off the I/O threads, and keeps the permit for as long as it lives. JSON may be packed.
pub(super) async fn render(
    mut permit: Permit,
    format: Format,
    bytes: usize,
    write: impl FnOnce() -> Vec<u8> + Send + 'static,
) -> Result<impl IntoResponse> {
    struct Rendered {
        content: Vec<u8>,
        _permit: Permit,
    }
    impl AsRef<[u8]> for Rendered {
        fn as_ref(&self) -> &[u8] {
            &self.content
        }
    }
    permit.resize_to_finish(query_places(bytes))?;
    let write = move || {
        Ok(write()).map(|content| {
            (Some(&content).filter(|_| format == Format::Json).and_then(|text| unpacked_len(text)), content)
        })
    };
    let ((unpacked_len, content), mut permit) = permit.run_aside(write).await?;
    permit.resize_to_finish(query_places(content.len()))?;
    let content = Bytes::from_owner(Rendered { content, _permit: permit });
    let body = match unpacked_len {
        None => Body::from(content),
        Some(_) => Body::from_stream(in_turns(iter(unpack(content).map(Ok)), None)),
    };
    Ok(([(CONTENT_TYPE, format.media_type())], unpacked_len.map(|length| [(CONTENT_LENGTH, length)]), body))
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use axum::{Router, middleware};
    use futures::stream::once;
    use prometheus_client::registry::Registry;
    use rootline_protocol::{Code, PathSummary, reply};
    use tokio::sync::Notify;
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::admission::{Limits, Pool, PoolMetrics};
    use crate::telemetry::requests::{Requests, observe};
    use crate::transport::connections::{Connections, listen, through};

    /// An Arrow stream that is cut between messages would read as a whole, shorter one.
    #[tokio::test]
    async fn a_path_that_fails_after_its_200_breaks_the_transfer() {
        let mut registry = Registry::default();
        let pool = Pool::new("queries", 1, &PoolMetrics::default());
        let client_has_the_200 = Arc::new(Notify::new());
        let (queries, fail) = (pool.clone(), client_has_the_200.clone());
        let failing_path = async move || {
            let failure = once(async move {
                fail.notified().await;
                Err(Code::Corrupt.error("a block is damaged"))
            });
            let (opening, closing) = (reply::opening(Format::Arrow), reply::closing(Format::Arrow));
            let body = iter([Ok(opening)]).chain(failure).chain(iter([Ok(closing)])).boxed();
            let permit = queries.admit(Caller::named(0), 1).unwrap();
            let reply = PathReply {
                summary: PathSummary::default(),
                tags: Default::default(),
                body,
                later_cost: None,
                is_queued: Arc::default(),
            };
            permit.hold_during(send_path(&Queue::of_turns(1), Caller::asking(), reply, Format::Arrow))
        };
        let observed = middleware::from_fn_with_state(Requests::new(&mut registry), observe);
        let router = Router::new().route("/", get(failing_path)).layer(observed);
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let connections = Connections::new(Default::default(), Limits::for_memory(1 << 30), &mut registry);
        tokio::spawn(connections.serve(listener, through(router), CancellationToken::new()));

        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let response = client.get(url).send().await.unwrap();
        assert_eq!(response.status(), 200);
        assert!(pool.admit(Caller::named(0), 1).is_err(), "the place is held while the reply flows");
        client_has_the_200.notify_one();
        assert!(response.bytes().await.is_err());
        assert!(pool.admit(Caller::named(0), 1).is_ok());

        let mut metrics = String::new();
        prometheus_client::encoding::text::encode(&mut metrics, &registry).unwrap();
        assert!(
            metrics.contains(r#"http_requests_total{method="GET",route="/",status="500"} 1"#),
            "{metrics}"
        );
        assert!(metrics.contains(r#"http_errors_total{code="corrupt"} 1"#), "{metrics}");
    }
}
