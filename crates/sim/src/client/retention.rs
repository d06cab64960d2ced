//! The checked calls that end a campaign. Each persists.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use rootline_protocol::identity::Seen;
use rootline_protocol::{Code, ExportQuery, Keep, Policy, PruneRequest, PruneResult, Result, TreeState};
use tokio::time::{Instant, sleep};

use super::{Tree, persist};
use crate::cluster::PATIENCE;

impl Tree {
    /// Afterwards no node is in doubt, and the model fails any later acknowledgement of a new one.
    pub async fn close(&self) {
        self.model.lock().close_requested = true;
        let name = self.name;
        self.administer("close", |node| async move { node.close_tree(name, None).await })
            .await
            .expect("closing");
        let found = self.administer("describe", |node| async move { node.describe_tree(name).await }).await;
        self.seal_all().await;
        let (found, saved) = (found.expect("a description"), self.model.lock().saved().len() as u64);
        assert_eq!(
            (found.state, found.nodes),
            (TreeState::Closed, saved),
            "what {name} had when it was closed"
        );
    }

    pub async fn seal_all(&self) {
        let streams = self.model.lock().streams();
        for ids in streams {
            let seal = || async {
                self.seal(&self.cluster.any(), ids.start).await.map_err(|error| self.until_put_back(error))
            };
            persist(seal).await.expect("a seal");
        }
    }

    pub async fn look(&self) -> Seen {
        let name = self.name;
        let found = self
            .administer("identify", |node| async move { node.identify(name).await })
            .await
            .expect("the tree");
        Seen { incarnation: found.incarnation, revision: found.revision }
    }

    pub async fn set_policy(&self, policy: Option<Policy>) {
        let name = self.name;
        let set = |node: rootline_engine::Node| {
            let policy = policy.clone();
            async move { node.set_policy(name, None, policy.as_ref()).await }
        };
        if let Err(error) = self.administer("retain", set).await {
            // An attempt whose reply was lost may have had the tree dropped.
            assert!(error.code == Code::UnknownTree && !self.is_live(), "setting a policy: {error}");
        }
    }

    /// Begins a pruning and waits for it, as clients do. It leaves the model as it is.
    pub async fn run_pruning(&self, keep: &Keep, dry_run: bool) -> Result<PruneResult> {
        let (name, began) = (self.name, Instant::now());
        let begin = |node: rootline_engine::Node| {
            let request = PruneRequest { keep: keep.clone(), dry_run };
            async move { node.begin_pruning(name, None, &request).await }
        };
        loop {
            let keep = &self.administer("prune", begin).await?.keep;
            let loses_objects = self.cluster.loses_objects.load(Relaxed);
            let ask = |node: rootline_engine::Node| async move {
                match node.pruning(name, None).await {
                    // A pruning that has met the loss has to be asked for again.
                    Err(error) if error.code == Code::Corrupt && loses_objects => Ok(None),
                    status => status,
                }
            };
            let status = || self.administer("pruning", ask);
            assert!(began.elapsed() < 3 * PATIENCE, "the pruning of {name} keeps failing");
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

    /// Prunes a closed tree to the paths to one kind, and reads it in every way all the while.
    pub async fn prune(&self, kind: &str) -> PruneResult {
        let keep = Keep { kinds: [kind.to_owned()].into(), ..Keep::default() };
        let (kept, before) = {
            let model = self.model.lock();
            (model.paths_to(&keep.kinds), model.saved().len())
        };
        self.model.lock().to_be_kept = Some(kept.clone());
        let is_done = AtomicBool::new(false);
        let read = async {
            while !is_done.load(Relaxed) {
                let _right_or_excused = self.read_across_the_switch(&keep, &kept).await;
                sleep(self.dice().delay(500)).await;
            }
        };
        let prune = self.run_pruning(&keep, false).inspect(|_| is_done.store(true, Relaxed));
        let result = tokio::join!(biased; prune, read).0.expect("pruning");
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
        let all = self.model.lock().saved().to_vec();
        let removed = self.model.lock().removed.first().copied();
        if let Some(removed) = removed {
            let export = self.export_part(ExportQuery::Nodes([all, vec![removed]].concat())).await;
            assert_eq!(
                export.map(drop).map_err(|error| error.code),
                Err(Code::Removed),
                "an export of {removed}"
            );
        }
    }
}
