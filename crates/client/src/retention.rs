//! The calls that end a campaign. Each names the tree as it was [`Seen`], so a late or repeated request changes no later
//! tree and undoes no later change. One that might undo another's change gives `conflict`.

use std::time::Duration;

use http::Method;
use rootline_protocol::identity::{Seen, TreeIncarnation};
use rootline_protocol::query_string::format_seen;
use rootline_protocol::{Code, Policy, PruneRequest, PruneResult, PruneStatus, Result};
use serde::Serialize;
use serde::de::IgnoredAny;

use crate::Client;
use crate::client::on_tree;
use crate::transport::Request;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Client {
    /// For a change that is decided on now and made later.
    pub async fn look_at(&self, tree: &str) -> Result<Seen> {
        let TreeIncarnation { incarnation, revision, .. } =
            self.json(on_tree(Method::GET, tree, "/incarnation")?).await?;
        Ok(Seen { incarnation, revision })
    }

    /// Ends the tree's appends for good. It keeps all that was acknowledged, and new nodes get `closed`.
    pub async fn close_tree(&self, tree: &str) -> Result<()> {
        let mut seen = self.look_at(tree).await?;
        loop {
            match self.json::<IgnoredAny>(self.change(Method::POST, tree, "/close", seen).await?).await {
                // It replaces nothing, and its caller still wants it.
                Err(error) if error.code == Code::Conflict => seen.revision = None,
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Reduces a closed tree to some of its paths, and waits for that. The cluster goes on if this call ends early.
    pub async fn prune_tree(&self, tree: &str, request: &PruneRequest) -> Result<PruneResult> {
        self.prune_incarnation(tree, self.look_at(tree).await?, request).await
    }

    /// If the name has another tree by now, that is left alone and the error is `unknown_tree`.
    pub async fn prune_incarnation(
        &self,
        tree: &str,
        seen: impl Into<Seen>,
        request: &PruneRequest,
    ) -> Result<PruneResult> {
        let mut seen = seen.into();
        let status = format!("/prune?{}", format_seen(seen.incarnation.into()));
        loop {
            let begun: PruneStatus =
                self.json(with_json(self.change(Method::POST, tree, "/prune", seen).await?, request)).await?;
            // Someone else's request may take its place.
            while let Some(status) =
                self.json::<Option<PruneStatus>>(on_tree(Method::GET, tree, &status)?).await?
                && (&status.keep, status.dry_run) == (&begun.keep, begun.dry_run)
            {
                match status.result {
                    Some(result) => return Ok(result),
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
            seen.revision = None;
        }
    }

    /// The last one that was asked for. If that has failed, so does this call.
    pub async fn pruning(&self, tree: &str) -> Result<Option<PruneStatus>> {
        self.json(on_tree(Method::GET, tree, "/prune")?).await
    }

    /// Has the cluster drop or prune the tree once it is idle. `None` keeps it for ever.
    pub async fn retain_tree(&self, tree: &str, policy: Option<&Policy>) -> Result<()> {
        self.retain_incarnation(tree, self.look_at(tree).await?, policy).await
    }

    pub async fn retain_incarnation(
        &self,
        tree: &str,
        seen: impl Into<Seen>,
        policy: Option<&Policy>,
    ) -> Result<()> {
        let request = match policy {
            Some(policy) => with_json(self.change(Method::PUT, tree, "/policy", seen.into()).await?, policy),
            None => self.change(Method::DELETE, tree, "/policy", seen.into()).await?,
        };
        self.json::<IgnoredAny>(request).await.map(drop)
    }

    async fn change(&self, method: Method, tree: &str, path: &str, seen: Seen) -> Result<Request> {
        Ok(on_tree(method, tree, path)?.with_query(&format_seen(self.with_revision(tree, seen).await?)))
    }

    /// The present one, unless another was seen.
    pub(crate) async fn with_revision(&self, tree: &str, mut seen: Seen) -> Result<Seen> {
        if seen.revision.is_none() {
            seen.revision = self.look_at(tree).await?.revision;
        }
        Ok(seen)
    }
}

fn with_json(mut request: Request, body: &impl Serialize) -> Request {
    request.body = serde_json::to_vec(body).expect("the body is plain data").into();
    request
}
