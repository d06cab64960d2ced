//! Nodes as a caller names them: by id or by key.

use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{NodeId, Result, Selection};

use crate::Client;

const LOOKUPS_IN_FLIGHT: usize = 32;

/// Made from an id, or from text, which is a key. A key costs a query, and must name exactly one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeName {
    Id(NodeId),
    Key(String),
}

impl From<NodeId> for NodeName {
    fn from(id: NodeId) -> Self {
        NodeName::Id(id)
    }
}

impl From<String> for NodeName {
    fn from(key: String) -> Self {
        NodeName::Key(key)
    }
}

impl From<&str> for NodeName {
    fn from(key: &str) -> Self {
        NodeName::Key(key.to_owned())
    }
}

impl From<&String> for NodeName {
    fn from(key: &String) -> Self {
        NodeName::Key(key.clone())
    }
}

impl Client {
    /// Selects this node's subtree.
    pub async fn under(&self, tree: &str, top: impl Into<NodeName>) -> Result<Selection> {
        Ok(Selection { under: Some(self.resolve(tree, top.into()).await?), ..Selection::default() })
    }

    pub(crate) async fn resolve(&self, tree: &str, name: NodeName) -> Result<NodeId> {
        match name {
            NodeName::Id(id) => Ok(id),
            NodeName::Key(key) => self.node(tree, &key).await,
        }
    }

    pub(crate) async fn resolve_all(&self, tree: &str, names: Vec<NodeName>) -> Result<Vec<NodeId>> {
        let ids = stream::iter(names).map(|name| self.resolve(tree, name));
        ids.buffered(LOOKUPS_IN_FLIGHT).try_collect().await
    }
}
