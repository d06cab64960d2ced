//! What nodes ask of each other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rootline_protocol::{Batch, Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::base::Peers;
use crate::format::record::Record;

/// How often work that waits for a partition's node looks again at who that is.
pub const REROUTE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// To a partition's owner.
    Command { tree: String, command: Command },
    /// To an owner: the ancestries of those of these committed nodes that it has at hand.
    Ancestries { tree: u64, ids: Vec<NodeId> },
    /// To a compact node: there is work in this partition, or (`None`) for the tree as a whole.
    Nudge { tree: String, incarnation: u64, partition: Option<u16> },
}

/// A change to one partition's log.
#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    Open { partition: u16 },
    Append(Arc<Batch>),
    Seal { first_id: NodeId },
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    Id(NodeId),
    /// Encoded, one for each id asked for; empty where it is not at hand.
    Ancestries(Vec<Bytes>),
    Failed(Error),
}

impl Record for Request {
    const MAGIC: [u8; 4] = *b"RLRQ";
}

impl Record for Reply {
    const MAGIC: [u8; 4] = *b"RLRP";
}

#[derive(Clone)]
pub struct Messenger(pub Arc<dyn Peers>);

impl Messenger {
    /// Gives up as soon as the work has moved to another node.
    pub async fn ask_while(
        &self,
        url: &str,
        request: &Request,
        patience: Duration,
        is_keeper: impl Fn() -> bool,
    ) -> Result<Reply> {
        let moved = async {
            while is_keeper() {
                tokio::time::sleep(REROUTE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.ask(url, request, patience) => reply,
            () = moved => Err(Error::unavailable(format!("the partition has left {url}"))),
        }
    }

    pub async fn ask(&self, url: &str, request: &Request, patience: Duration) -> Result<Reply> {
        let reply = tokio::time::timeout(patience, self.0.call(url, request.encode())).await;
        let reply = reply.map_err(|_| Error::unavailable(format!("{url} does not answer")))??;
        match Reply::decode(&reply) {
            Some(Reply::Failed(error)) => Err(error),
            Some(reply) => Ok(reply),
            None => Err(Error::unavailable(format!("{url} sent a reply that this version cannot read"))),
        }
    }
}
