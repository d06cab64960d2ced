//! Reading one path after another, and fetching only what the last one lacks.

use rootline_protocol::{Code, EventFilter, Keys, NodeId, PathQuery, Result, Rows};

use crate::{Client, NodeName};

/// Holds one whole path, and moves it from leaf to leaf.
pub struct HeldPath {
    client: Client,
    tree: String,
    query: PathQuery,
    rows: Rows,
}

impl Client {
    /// It holds nothing yet.
    pub fn held_path(&self, tree: &str, filter: EventFilter, keys: Keys) -> HeldPath {
        let query = PathQuery { filter, keys, ..PathQuery::default() };
        HeldPath { client: self.clone(), tree: tree.to_owned(), query, rows: Rows::default() }
    }
}

impl HeldPath {
    /// The same rows as [`Client::path`] gives. A call that fails or is cancelled leaves the held path as it was.
    pub async fn move_to(&mut self, leaf: impl Into<NodeName>) -> Result<&Rows> {
        let leaf = self.client.resolve(&self.tree, leaf.into()).await?;
        let shared = self.shared_nodes(leaf).await?;
        let query = PathQuery { from_depth: Some(shared), ..self.query.clone() };
        let rest = self.client.path(&self.tree, leaf, &query).await?.rows;
        let shared = shared as usize;
        if u32::try_from(self.rows.payloads.bytes_of(0..shared).len() + rest.payloads.byte_len()).is_err() {
            return Err(Code::TooLarge.error("the path is too large to hold at once; narrow it"));
        }
        self.rows.truncate(shared);
        self.rows.extend_from(&rest, 0..rest.len());
        Ok(&self.rows)
    }

    async fn shared_nodes(&self, leaf: NodeId) -> Result<u32> {
        let Some(&held) = self.rows.ids.last() else { return Ok(0) };
        match self.client.common_ancestor(&self.tree, &[held, leaf]).await {
            Ok(Some(shared)) if self.rows.ids.get(shared.depth as usize) == Some(&shared.id) => {
                Ok(shared.depth + 1)
            }
            Err(error) if error.is_retryable() => Err(error),
            // The held leaf may be gone. If the fault is the new leaf's, its path meets it again.
            _ => Ok(0),
        }
    }
}
