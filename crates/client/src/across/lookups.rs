//! Looks up many keys or many ids in one call.

use http::Method;
use rootline_protocol::json::{Id, IdList, KeyList, MatchesOfKeys};
use rootline_protocol::{Format, NodeId, Result, Rows};

use super::{not_whole, read_forest};
use crate::Client;
use crate::client::on_tree;
use crate::decoding::Cores;
use crate::transport::{Reply, Request};

impl Client {
    /// The ids of the nodes that have each key.
    pub async fn find_keys(&self, tree: &str, keys: Vec<String>) -> Result<Vec<Vec<NodeId>>> {
        let found = self.matches_of_keys(tree, keys).await?;
        Ok(found.ids.into_iter().map(|ids| ids.into_iter().map(|id| id.0).collect()).collect())
    }

    /// The same, and whether a pruning may have removed others.
    pub async fn matches_of_keys(&self, tree: &str, keys: Vec<String>) -> Result<MatchesOfKeys> {
        let count = keys.len();
        let body = serde_json::to_vec(&KeyList { keys }).expect("keys are text").into();
        let found: MatchesOfKeys =
            self.json(Request { body, ..on_tree(Method::POST, tree, "/keys")? }).await?;
        if found.ids.len() != count {
            return Err(not_whole(format!("it answers {} keys of {count}", found.ids.len())));
        }
        Ok(found)
    }

    /// These nodes, each once and in no order. The rows go to a sink as they arrive, and every attempt makes a new one.
    pub async fn nodes_into<Sink: Extend<Rows>>(
        &self,
        tree: &str,
        ids: &[NodeId],
        new_sink: impl Fn() -> Sink,
    ) -> Result<Sink> {
        let mut ids = ids.to_vec();
        ids.sort_unstable();
        ids.dedup();
        let body = IdList { ids: ids.iter().copied().map(Id).collect() };
        let body = serde_json::to_vec(&body).expect("ids are text").into();
        let request = Request { body, accepted: Format::Arrow, ..on_tree(Method::POST, tree, "/export")? };
        let read = |reply: Reply| async {
            let (mut sink, mut came) = (new_sink(), Vec::with_capacity(ids.len()));
            let take = |rows: Rows| {
                came.extend_from_slice(&rows.ids);
                sink.extend([rows]);
                Ok(())
            };
            read_forest(reply, Cores::One, take).await?;
            came.sort_unstable();
            if came == ids { Ok(sink) } else { Err(not_whole("it has other nodes than were asked for")) }
        };
        self.transport.call(&request, read).await.result
    }
}
