//! The calls that end a campaign. Each names the tree's incarnation, so that a late request changes no later tree.

use std::time::Duration;

use http::Method;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Policy, PruneRequest, PruneResult, PruneStatus, Result};
use serde::Serialize;
use serde::de::IgnoredAny;

use crate::Client;
use crate::client::on_tree;
use crate::transport::Request;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Client {
    /// Ends the tree's appends for good. It keeps all that was acknowledged, and new nodes get `closed`.
    pub async fn close_tree(&self, tree: &str) -> Result<()> {
        let target = format!("/close?incarnation={}", self.incarnation(tree).await?);
        self.json::<IgnoredAny>(on_tree(Method::POST, tree, &target)?).await.map(drop)
    }

    /// Reduces a closed tree to some of its paths, and waits for that. The cluster goes on if this call ends early.
    pub async fn prune_tree(&self, tree: &str, request: &PruneRequest) -> Result<PruneResult> {
        self.prune_incarnation(tree, self.incarnation(tree).await?, request).await
    }

    /// If the name has another tree by now, that is left alone and the error is `unknown_tree`.
    pub async fn prune_incarnation(
        &self,
        tree: &str,
        incarnation: Incarnation,
        request: &PruneRequest,
    ) -> Result<PruneResult> {
        let target = format!("/prune?incarnation={incarnation}");
        loop {
            let begun: PruneStatus =
                self.json(with_json(on_tree(Method::POST, tree, &target)?, request)).await?;
            // Someone else's request may take its place.
            while let Some(status) = self.pruning(tree).await?
                && (&status.keep, status.dry_run) == (&begun.keep, begun.dry_run)
            {
                match status.result {
                    Some(result) => return Ok(result),
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
        }
    }

    /// The last one that was asked for. If that has failed, so does this call.
    pub async fn pruning(&self, tree: &str) -> Result<Option<PruneStatus>> {
        self.json(on_tree(Method::GET, tree, "/prune")?).await
    }

    /// Has the cluster drop or prune the tree once it is idle. `None` keeps it for ever.
    pub async fn retain_tree(&self, tree: &str, policy: Option<&Policy>) -> Result<()> {
        self.retain_incarnation(tree, self.incarnation(tree).await?, policy).await
    }

    pub async fn retain_incarnation(
        &self,
        tree: &str,
        incarnation: Incarnation,
        policy: Option<&Policy>,
    ) -> Result<()> {
        let target = format!("/policy?incarnation={incarnation}");
        let request = match policy {
            Some(policy) => with_json(on_tree(Method::PUT, tree, &target)?, policy),
            None => on_tree(Method::DELETE, tree, &target)?,
        };
        self.json::<IgnoredAny>(request).await.map(drop)
    }
}

fn with_json(mut request: Request, body: &impl Serialize) -> Request {
    request.body = serde_json::to_vec(body).expect("the body is plain data").into();
    request
}
