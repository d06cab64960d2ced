//! Looks at the tree that run beside the batches. They only notice a change, and [`Sender::prepare`] deals with it.

use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId, Result};
use tokio::time::sleep;

use super::{RETRY, Sender};

/// What the sender believes of the tree.
pub struct Check {
    client: Client,
    tree: String,
    incarnation: Incarnation,
    last_saved_ids: Vec<NodeId>,
}

impl Sender {
    pub(super) fn check(&self) -> Check {
        Check {
            client: self.client.clone(),
            tree: self.numbering.tree.clone(),
            incarnation: self.numbering.incarnation,
            last_saved_ids: self.numbering.last_saved_ids(),
        }
    }
}

/// A final error is a no.
fn answered(outcome: Result<bool>) -> Result<bool> {
    outcome.or_else(|error| if error.is_retryable() { Err(error) } else { Ok(false) })
}

impl Check {
    async fn has_incarnation(&self) -> Result<bool> {
        answered(self.client.incarnation(&self.tree).await.map(|found| found == self.incarnation))
    }

    /// A recovery keeps the incarnation, and may take nodes from any stream. A stream has no holes, so its last node
    /// stands for all. False also if that cannot be shown, as in a pruned tree.
    pub async fn has_all_saved(&self) -> Result<bool> {
        if self.last_saved_ids.is_empty() {
            return Ok(true);
        }
        answered(self.client.common_ancestor(&self.tree, &self.last_saved_ids).await.map(|_| true))
    }

    /// Whether the tree still has all that it has acknowledged. It outlasts an outage.
    pub async fn passes(self) -> bool {
        loop {
            match tokio::join!(self.has_incarnation(), self.has_all_saved()) {
                (Ok(true), Ok(true)) => return true,
                (Ok(false), _) | (_, Ok(false)) => return false,
                _ => sleep(RETRY).await,
            }
        }
    }

    async fn is_closed(&self) -> Result<bool> {
        if !self.has_incarnation().await? {
            return Ok(false);
        }
        match self.client.open_stream(&self.tree).await {
            Err(error) if matches!(error.code, Code::Closed | Code::Removed) => Ok(true),
            opened => answered(opened.map(|_| false)),
        }
    }

    /// Ends once a closed tree may take nodes again, as after a restore or a failover.
    pub async fn until_reopened(self) {
        while self.is_closed().await.unwrap_or(true) {
            sleep(2 * RETRY).await;
        }
    }
}
