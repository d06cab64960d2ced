//! Lets a client make sure that an address leads to a member of this cluster, before it sends a token there.
//!
//! Each process answers challenges with a secret that it made up and never stores, so not even a copy of the
//! cluster's bucket can answer for it. The client asks a node that it trusts what the member answers, and
//! then asks the address itself. The trusted node's call names the member and itself, as all calls between
//! nodes do. So no server that has taken over a dead member's address answers it, and no node of another store.

use axum::Json;
use axum::body::Body;
use rootline_engine::Address;
use rootline_protocol::identity::{Incarnation, Proof};
use rootline_protocol::{Code, Error, query_string};
use sha2::{Digest, Sha256};

use super::call::Call;
use super::openapi::TreeName;
use super::refusal::Reply;
use crate::tokens::Right;
use crate::transport::peers::HttpPeers;

/// Where one node asks another for a proof.
pub const PEER_PROOF_ROUTE: &str = "/v1/peer/proof/{tree}";

pub struct Prover {
    secret: [u8; 32],
    peers: HttpPeers,
}

impl Prover {
    pub fn new(peers: HttpPeers) -> Prover {
        Prover { secret: rand::random(), peers }
    }

    fn answer(&self, challenge: u128) -> String {
        hex::encode(Sha256::new().chain_update(self.secret).chain_update(challenge.to_be_bytes()).finalize())
    }

    fn own_proof(&self, incarnation: Incarnation) -> Proof {
        let challenge = rand::random();
        Proof { incarnation, challenge: format!("{challenge:032x}"), answer: self.answer(challenge) }
    }

    async fn proof_of(&self, url: &str, address: Address, tree: &str) -> Option<Proof> {
        let (route, body) = (PEER_PROOF_ROUTE.replace("{tree}", tree), serde_json::to_vec(&address).ok()?);
        let reply = self.peers.ask(url, &route, body.into()).await?;
        let (admitted, proof): (Address, Proof) = serde_json::from_slice(&reply).ok()?;
        (admitted == address).then_some(proof)
    }
}

/// Answers a challenge as only this process does
///
/// Needs no token.
#[utoipa::path(
    get, path = "/v1/proof/{challenge}", tag = "appending", security(()),
    params(("challenge" = String, Path, pattern = "^[0-9a-f]{1,32}$")),
    responses((status = 200, description = "The answer", body = String))
)]
pub async fn prove(call: Call) -> Reply<String> {
    let challenge = u128::from_str_radix(call.path_part("challenge")?, 16)
        .map_err(|_| Code::BadRequest.error("a challenge is up to 32 hexadecimal digits"))?;
    Ok(call.app.prover.answer(challenge))
}

/// Gives a new challenge, and what a member answers to it
///
/// Needs the append right. Use it before following `Rootline-Route`.
#[utoipa::path(
    get, path = "/v1/trees/{tree}/proof", tag = "appending",
    params(TreeName, ("member" = String, Query, description = "The URL that `Rootline-Route` named")),
    responses((status = 200, description = "What to ask that address, and what it must say", body = Proof))
)]
pub async fn vouch(call: Call) -> Reply<Json<Proof>> {
    let (node, tree, prover) = (call.node(Right::Append)?, call.tree()?, &call.app.prover);
    let url = query_string::parse_member(call.query())?;
    let incarnation = Incarnation(node.incarnation(tree).await?);
    let proof = if url == call.app.url {
        Some(prover.own_proof(incarnation))
    } else if let Some(address) = node.address_of(&url) {
        prover.proof_of(&url, address, tree).await.filter(|proof| proof.incarnation == incarnation)
    } else {
        None
    };
    Ok(Json(proof.ok_or_else(|| Error::unavailable("no member of this cluster answers at that URL"))?))
}

pub async fn prove_to_peer(call: Call, body: Body) -> Reply<Json<(Address, Proof)>> {
    let node = call.node(Right::Cluster)?;
    let (body, _permit) = call.app.bodies.receive_peer_call(body).await?;
    let address =
        serde_json::from_slice(&body).map_err(|_| Code::BadRequest.error("the call names no member"))?;
    node.admit(address).await?;
    let incarnation = Incarnation(node.incarnation(call.tree()?).await?);
    Ok(Json((address, call.app.prover.own_proof(incarnation))))
}
