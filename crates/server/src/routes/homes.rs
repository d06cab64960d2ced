//! Passes a path query to the home of its trunk or tree, and relays the reply. If that node fails, this one answers.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use futures::stream::try_unfold;
use http_body_util::{BodyExt, StreamBody};
use parking_lot::Mutex;
use rootline_engine::{Address, Node, PATIENCE};
use rootline_protocol::held::Held;
use rootline_protocol::{Code, Error, Format, NodeId, PathQuery, Result, StoreCost, headers};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::call::Call;
use super::queries::send_path;
use super::refusal::Reply;
use crate::admission::forwarded;
use crate::scan_priority;
use crate::tokens::Right;
use crate::transport::body_error;
use crate::transport::peers::HttpPeers;

pub const PEER_PATH_ROUTE: &str = "/v1/peer/path/{tree}";
/// How often a node that waits for a home looks whether that is still a member.
const GLANCE: Duration = Duration::from_millis(100);
/// A home that is shutting down finishes its replies, which may pause for so long.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A home that could not be reached is left alone for so long.
const SHUNNED_FOR: Duration = Duration::from_secs(30);

pub struct Relay {
    peers: HttpPeers,
    shunned: Mutex<HashMap<String, Instant>>,
}

#[derive(Serialize, Deserialize)]
struct Question {
    address: Address,
    sender: String,
    leaf: NodeId,
    held: Vec<Held>,
    format: Format,
}

impl Relay {
    pub fn new(peers: HttpPeers) -> Self {
        Relay { peers, shunned: Mutex::default() }
    }

    /// The home's 200.
    pub async fn ask(
        &self,
        call: &Call,
        node: &Node,
        home: String,
        leaf: NodeId,
        held: &[Held],
    ) -> Option<Response> {
        self.shunned.lock().retain(|_, since| since.elapsed() < SHUNNED_FOR);
        let address = node.address_of(&home).filter(|_| !self.shunned.lock().contains_key(&home))?;
        let (sender, format) = (forwarded::describe_sender(), call.streamed_format().ok()?);
        let question =
            serde_json::to_vec(&Question { address, sender, leaf, held: held.into(), format }).ok()?;
        let route = format!("{}?{}", PEER_PATH_ROUTE.replace("{tree}", call.tree().ok()?), call.query());
        let home = Home { node: node.clone(), url: home, address };
        let asked = timeout(
            2 * PATIENCE,
            home.unless_gone(GLANCE, self.peers.stream(&home.url, &route, question.into())),
        );
        let Ok(Ok(Some((reply, file)))) = asked.await else {
            self.shunned.lock().insert(home.url, Instant::now());
            return None;
        };
        let next_frame = async |(mut body, home, file): (Body, Home, _)| {
            let frame = home
                .unless_gone(LONGEST_PAUSE, body.frame())
                .await?
                .transpose()
                .map_err(|error| body_error(&error))?;
            Result::<_>::Ok(frame.map(|frame| (frame, (body, home, file))))
        };
        (reply.status() == StatusCode::OK)
            .then(|| reply.map(|body| Body::new(StreamBody::new(try_unfold((body, home, file), next_frame)))))
    }
}

struct Home {
    node: Node,
    url: String,
    address: Address,
}

impl Home {
    /// Fails if the home has been `silent` for so long, and no longer serves.
    async fn unless_gone<T>(&self, silent: Duration, next: impl Future<Output = T>) -> Result<T> {
        let (mut next, began) = (pin!(next), Instant::now());
        loop {
            match timeout(GLANCE, &mut next).await {
                Ok(next) => return Ok(next),
                Err(_) if began.elapsed() < silent => {}
                Err(_) if self.node.address_of(&self.url) == Some(self.address) => {}
                Err(_) => return Err(Error::unavailable(format!("the node at {} has gone", self.url))),
            }
        }
    }
}

/// Counts the reads that came before a path's own, in its headers and its trailers.
pub fn after_reads(before: StoreCost, mut reply: Response) -> Response {
    let add = move |fields: &mut HeaderMap| {
        let costs = [
            (headers::STORE_READS, before.reads),
            (headers::STORE_BYTES, before.bytes),
            (headers::STORE_ROUNDS, before.rounds.into()),
        ];
        for (name, more) in costs {
            let own: Option<u64> = fields.get(&name).and_then(|value| value.to_str().ok()?.parse().ok());
            fields.insert(name, (own.unwrap_or(0) + more).into());
        }
    };
    add(reply.headers_mut());
    reply.map(|body| {
        Body::new(body.map_frame(move |mut frame| {
            frame.trailers_mut().map(add);
            frame
        }))
    })
}

pub async fn answer_peer(call: Call, body: Body) -> Reply<Response> {
    let (node, tree) = (call.node(Right::Cluster)?, call.tree()?);
    let (body, _) = call.app.bodies.receive_peer_call(body).await?;
    let Question { address, sender, leaf, held, format } =
        serde_json::from_slice(&body).map_err(|_| Code::BadRequest.error("the call names no path"))?;
    node.admit(address).await?;
    scan_priority::note_path();
    let (caller, since) = forwarded::sender(&sender);
    call.take_place(caller)?;
    call.client.watch.note_relay();
    let (query, permit) =
        call.parse(call.app.queries.admit(caller, 1)?, call.query(), PathQuery::parse).await?;
    let (reply, permit) = permit.run(node.rest_of_path(tree, leaf, &held, query, format)).await?;
    Ok(permit.hold_during(send_path(&call.app.downloads, (caller, since), reply, format)))
}
