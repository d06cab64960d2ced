//! Ties a command's many calls to one tree.
//!
//! Calls name a tree only by its name. Between two of them, the tree may be dropped and made again, or go back to an
//! older state. So a command pins the tree before its first read, and confirms it before it acts on what it has read.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, Error, NodeId, Rows, limits};

use super::READS_IN_FLIGHT;

#[derive(Clone)]
pub struct Pinned {
    pub tree: String,
    pub origin: Incarnation,
    pub predates_births: bool,
    incarnation: Incarnation,
}

impl Pinned {
    pub async fn new(client: &Client, tree: &str) -> rootline_protocol::Result<Pinned> {
        let found = client.identify(tree).await?;
        let (incarnation, origin) = (found.incarnation, found.origin.unwrap_or(found.incarnation));
        Ok(Pinned { tree: tree.into(), origin, predates_births: found.predates_births, incarnation })
    }

    /// Fails unless the name still has this incarnation, and that has these `nodes`. A failover keeps the incarnation,
    /// and a path may come from a tree that was dropped some seconds before it was pinned. Only the nodes show those.
    pub async fn confirm(&self, client: &Client, nodes: impl IntoIterator<Item = NodeId>) -> Result<()> {
        let mut last_of_streams = BTreeMap::new();
        for id in nodes {
            let last = last_of_streams.entry(id >> 32).or_insert(id);
            *last = id.max(*last);
        }
        let nodes = Vec::from_iter(last_of_streams.into_values());
        let look_ups = stream::iter(nodes.chunks(limits::LOOKUP_NAMES))
            .map(async |ids| client.nodes_into(&self.tree, ids, || Unread).await.map(drop))
            .buffer_unordered(READS_IN_FLIGHT);
        let (incarnation, found) = tokio::join!(client.incarnation(&self.tree), look_ups.try_collect::<()>());
        let lacks_one = found.as_ref().is_err_and(|error| error.code == Code::UnknownNode);
        let changed = format!("{} was made anew, pruned or taken back while it was being read", self.tree);
        ensure!(incarnation? == self.incarnation && !lacks_one, Error::unavailable(changed));
        Ok(found?)
    }
}

struct Unread;

impl Extend<Rows> for Unread {
    fn extend<All: IntoIterator<Item = Rows>>(&mut self, _: All) {}
}
