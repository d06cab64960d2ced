//! The checked calls that end a campaign. Each persists.

use std::time::Duration;

use rootline_protocol::{Code, Keep, Policy, PruneRequest, PruneResult, Result, TreeState};
use tokio::time::{Instant, sleep};

use super::{Tree, persist};
use crate::cluster::PATIENCE;

impl Tree {
    /// Afterwards no node is in doubt, and the model fails any later acknowledgement of a new one.
    pub async fn close(&self) {
        self.model.lock().close_requested = true;
        let (name, cluster) = (self.name, &self.cluster);
        self.administer("close", |node| async move { node.close_tree(name, None).await })
            .await
            .expect("closing");
        let found = self.administer("describe", |node| async move { node.describe_tree(name).await }).await;
        let streams = self.model.lock().streams();
        for ids in streams {
            let seal = || async {
                self.seal(&cluster.any(), ids.start).await.map_err(|error| self.until_put_back(error))
            };
            persist(seal).await.expect("a seal");
        }
        let (found, saved) = (found.expect("a description"), self.model.lock().saved().len() as u64);
        assert_eq!(
            (found.state, found.nodes),
            (TreeState::Closed, saved),
            "what {name} had when it was closed"
        );
    }

    pub async fn set_policy(&self, policy: Option<Policy>) {
        let name = self.name;
        let set = |node: rootline_engine::Node| {
            let policy = policy.clone();
            async move { node.set_policy(name, None, policy.as_ref()).await }
        };
        self.administer("retain", set).await.expect("setting a policy");
    }

    /// Begins a pruning and waits for it, as clients do. It leaves the model as it is.
    pub async fn run_pruning(&self, keep: &Keep, dry_run: bool) -> Result<PruneResult> {
        let (name, began) = (self.name, Instant::now());
        let begin = |node: rootline_engine::Node| {
            let request = PruneRequest { keep: keep.clone(), dry_run };
            async move { node.begin_pruning(name, None, &request).await }
        };
        loop {
            self.administer("prune", begin).await?;
            let status = || self.administer("pruning", |node| async move { node.pruning(name).await });
            while let Some(status) =
                status().await?.filter(|status| (&status.keep, status.dry_run) == (keep, dry_run))
            {
                if let Some(result) = status.result {
                    return Ok(result);
                }
                assert!(began.elapsed() < 3 * PATIENCE, "the pruning of {name} does not end");
                sleep(Duration::from_millis(500)).await;
            }
        }
    }

    /// Prunes a closed tree to the paths to one kind, and reads kept paths all the while.
    pub async fn prune(&self, kind: &str) -> PruneResult {
        let keep = Keep { kinds: [kind.to_owned()].into(), ..Keep::default() };
        let (kept, before) = {
            let model = self.model.lock();
            (model.paths_to(&keep.kinds), model.saved().len())
        };
        let leaves = Vec::from_iter(kept.iter().copied());
        let read = async {
            loop {
                let _right_or_retryable = self.path(&self.cluster.any(), self.dice().pick(&leaves)).await;
                sleep(self.dice().delay(1000)).await;
            }
        };
        let result = tokio::select! { biased; result = self.run_pruning(&keep, false) => result.expect("pruning"), never = read => never };
        assert_eq!((result.nodes_before, result.nodes_kept), (before as u64, kept.len() as u64));
        self.model.lock().prune_to(&kept, keep.kinds);
        self.assert_removed().await;
        result
    }

    /// Asks for some of the removed nodes, and for the id after each stream.
    pub async fn assert_removed(&self) {
        let expected = {
            let model = self.model.lock();
            let removed =
                model.removed.iter().step_by(model.removed.len() / 30 + 1).map(|&id| (id, Code::Removed));
            let unsaved = model
                .streams()
                .into_iter()
                .filter_map(|ids| Some((model.sealed_at(ids.start)?, Code::UnknownNode)));
            Vec::from_iter(removed.chain(unsaved))
        };
        for (id, code) in expected {
            let name = self.name;
            let ask = |node: rootline_engine::Node| async move { node.common_ancestor(name, &[id]).await };
            assert_eq!(
                self.administer("find", ask).await.map_err(|error| error.code),
                Err(code),
                "node {id}"
            );
        }
    }
}
