//! A short campaign that is closed under its writers and then pruned, or that its policy ends.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rootline_protocol::identity::Seen;
use rootline_protocol::{Code, Event, Keep, Payloads, Policy, TreeState};
use tokio::time::{Instant, sleep, sleep_until};

use super::plan::Plan;
use super::{Stage, fall_silent, read_back, writer};
use crate::cluster::PATIENCE;
use crate::world::Verb;
use crate::{Cluster, Tree, persist};

const NAME: &str = "ended";
/// Of a policy that is withdrawn before the store goes back, and long before it would drop the tree after this time.
const WITHDRAWN: Duration = Duration::from_secs(120);

pub(super) struct Campaign {
    tree: Arc<Tree>,
    kept_kind: &'static str,
}

pub(super) async fn end_a_campaign(stage: Arc<Stage>) -> Arc<Tree> {
    let has_policy = stage.cluster.world.dice.chance(0.4);
    let campaign = Campaign::write(&stage.cluster, &stage.plan, !has_policy).await;
    if has_policy {
        campaign.expire().await;
    } else {
        campaign.prune().await;
    }
    campaign.tree
}

impl Campaign {
    async fn write(cluster: &Arc<Cluster>, plan: &Plan, closes: bool) -> Campaign {
        let (world, length) = (&cluster.world, plan.length / 3);
        let tree = Tree::create(cluster, NAME, world.dice.roll(1..=3)).await;
        let plan = Plan { think_ms: plan.think_ms / 20, ..plan.clone() };
        let own = Stage::new(cluster, plan, vec![tree.clone()], Instant::now() + length);
        let writers = join_all((0..3).map(|_| world.spawn(writer::write(own.clone()))));
        if closes {
            sleep(length * 3 / 4).await;
            tree.close().await;
        }
        writers.await;
        Campaign { tree, kept_kind: world.dice.pick(&["crash", "fault"]) }
    }

    fn keep(&self) -> Keep {
        Keep { kinds: [self.kept_kind.to_owned()].into(), ..Keep::default() }
    }

    async fn prune(&self) {
        if !self.tree.model.lock().paths_to(&self.keep().kinds).is_empty() {
            self.tree.prune(self.kept_kind).await;
        }
    }

    /// A renewal and one last append come about when the policy would act. After either, nothing may be deleted for twice its time.
    async fn expire(&self) {
        let (tree, cluster, dice) = (&self.tree, &self.tree.cluster, self.tree.dice());
        let (after_s, drop) = (dice.roll(1..=4), dice.chance(0.3));
        tree.seal_all().await;
        let open =
            || async { tree.open_stream(&cluster.any()).await.map_err(|error| tree.until_put_back(error)) };
        let (stream, mut payload) = (persist(open).await.expect("a stream"), Payloads::default());
        payload.push(None, [Event { kind: self.kept_kind, time: None, body: b"last" }]);
        let last = tree.model.lock().add(stream, None, payload);

        let mut idle_since = Instant::now();
        tree.model.lock().close_requested = true;
        if drop {
            tree.expect_drop();
        }
        let policy = Some(Policy { after_s, drop, keep: (!drop).then(|| self.keep()) });
        let seen = tree.look().await;
        tree.set_policy(policy.clone()).await;
        if dice.chance(0.5) {
            sleep(dice.delay(2000 * after_s + 1000)).await;
            self.send_late_drop(seen).await;
            let sent = Instant::now();
            if self.renew(policy).await {
                idle_since = sent;
            }
        }
        sleep(dice.delay(2000 * after_s + 2000)).await;
        let append = || async {
            tree.append(&cluster.any(), last..last + 1).await.map_err(|error| tree.until_put_back(error))
        };
        let sent = Instant::now();
        if persist(append).await.is_ok() {
            idle_since = sent;
        }
        while !self.has_expired().await {
            assert!(idle_since.elapsed() < PATIENCE, "the policy is never carried out");
            sleep(Duration::from_millis(200)).await;
        }
        assert!(idle_since.elapsed().as_secs() >= 2 * after_s, "the policy was carried out early");
        if drop { tree.drop_tree().await } else { self.prune().await }
    }

    /// Its caller has not seen the policy.
    async fn send_late_drop(&self, seen: Seen) {
        let cluster = &self.tree.cluster;
        let late = cluster
            .call(&cluster.any(), move |node| async move { node.drop_tree(NAME, Some(seen)).await })
            .await;
        assert!(
            late.is_err() || self.has_expired().await && !self.tree.is_live(),
            "a late drop has undone a policy"
        );
    }

    /// Sets the policy again, and says whether that was confirmed before the tree had lost a node.
    async fn renew(&self, policy: Option<Policy>) -> bool {
        let renew = |node: rootline_engine::Node| async move {
            let found = node.identify(NAME).await?;
            if node.describe_tree(NAME).await?.policy.is_none() {
                return Ok(false);
            }
            let seen = Seen { incarnation: found.incarnation, revision: found.revision };
            node.set_policy(NAME, Some(seen), policy.as_ref()).await.map(|()| true)
        };
        self.tree.cluster.call(&self.tree.cluster.any(), renew).await == Ok(true)
    }

    async fn has_expired(&self) -> bool {
        let cluster = &self.tree.cluster;
        match cluster.call(&cluster.any(), |node| async move { node.describe_tree(NAME).await }).await {
            Ok(found) if found.policy_held => {
                // A node has stopped for a loss, or has come or gone while the others were out of touch.
                let has_changed = cluster.last_change.lock().is_some_and(|at| at.elapsed() < PATIENCE);
                assert!(
                    has_changed || cluster.excuses_stops.load(Relaxed),
                    "the policy is held for no reason"
                );
                self.tree.set_policy(found.policy).await;
                false
            }
            Ok(found) => {
                matches!(found.state, TreeState::Pruning | TreeState::Pruned) || found.prune_failure.is_some()
            }
            Err(error) => error.code == Code::UnknownTree,
        }
    }

    /// It is closed and at rest, so that every copy of the store from now on has all its nodes.
    pub async fn closed(cluster: &Arc<Cluster>, plan: &Plan) -> Campaign {
        let campaign = Campaign::write(cluster, plan, true).await;
        fall_silent(cluster).await;
        if cluster.world.dice.chance(0.3) {
            campaign
                .tree
                .set_policy(Some(Policy { after_s: WITHDRAWN.as_secs() / 2, drop: true, keep: None }))
                .await;
        }
        campaign
    }

    /// Has the tree pruned at some time before the store goes back. Returns the keys whose deletes were sent by then.
    pub async fn prune_before_going_back(&self, stage: &Stage) -> Vec<String> {
        let prune = async {
            sleep(self.tree.dice().delay(stage.plan.length.as_millis() as u64)).await;
            self.tree.set_policy(None).await;
            let _may_lack_the_kind = self.tree.run_pruning(&self.keep(), false).await;
            std::future::pending().await
        };
        tokio::select! { biased; () = sleep_until(stage.curtain) => {}, () = prune => {} }
        let history = self.tree.world().store.history.lock();
        let deletes = history.iter().filter(|request| request.verb == Verb::Delete);
        deletes.map(|request| request.key.to_string()).collect()
    }

    /// Whatever the older copy has of the pruning, it has every kept path. Only a delete that was on its way may have
    /// taken a file, since the copy is older than the replica's lag.
    pub async fn prune_after_going_back(self, deleted: &[String]) -> Arc<Tree> {
        let cluster = &self.tree.cluster;
        *cluster.excuses_corrupt.lock() = true;
        let problems = persist(|| cluster.verify(NAME)).await.expect("verifying").problems;
        if problems.is_empty() {
            cluster.loses_objects.store(true, Relaxed);
            self.prune().await;
            let describe = || async {
                cluster.call(&cluster.any(), |node| async move { node.describe_tree(NAME).await }).await
            };
            if persist(describe).await.expect("a description").policy.is_some() {
                sleep(WITHDRAWN * 3 / 2).await;
            }
            cluster.loses_objects.store(false, Relaxed);
            read_back(&self.tree).await;
        } else {
            let is_excused = problems.iter().any(|problem| deleted.iter().any(|key| problem.contains(key)));
            assert!(is_excused, "going back has damaged a tree that was being pruned: {problems:?}");
            self.tree.drop_tree().await;
        }
        *cluster.excuses_corrupt.lock() = false;
        self.tree
    }
}
