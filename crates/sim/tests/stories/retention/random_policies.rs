//! An administrator and a writer act at random, while requests and writes come late and nodes are paused or restarted.
//!
//! No tree may lose a node before its last confirmed policy's time has passed twice since both that setting and the last append.
//! None of these faults may hold a policy.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::identity::Seen;
use rootline_protocol::{Code, Policy, Result};
use rootline_sim::layout::Object;
use rootline_sim::world::Mishap;
use rootline_sim::{Cluster, Tree, persist};
use tokio::time::{Instant, sleep};

use crate::held_policies::describe;
use crate::kit::*;

const LENGTH: Duration = Duration::from_secs(90);

struct Owner {
    tree: Arc<Tree>,
    /// The last confirmed setting and the unconfirmed ones after it, each with when it was sent.
    in_force: Vec<(Instant, Option<Policy>)>,
    appended: Instant,
    /// Any of them may arrive again.
    requests: Vec<(Seen, Option<Policy>)>,
}

impl Owner {
    async fn has_lost_nodes(&self) -> bool {
        let is_dropped = match describe(&self.tree.cluster).await {
            Ok(found) if found.pruned.is_none() => {
                assert!(!found.policy_held, "the policy is held for no reason");
                return false;
            }
            found => found.inspect_err(|error| assert_eq!(error.code, Code::UnknownTree)).is_err(),
        };
        let allows = |(sent, policy): &(Instant, Option<Policy>)| {
            let idle_s = self.appended.max(*sent).elapsed().as_secs();
            policy.as_ref().is_some_and(|policy| policy.drop == is_dropped && idle_s >= 2 * policy.after_s)
        };
        assert!(self.in_force.iter().any(allows), "nodes were removed too early under {:?}", self.in_force);
        true
    }

    async fn loses_nodes_within(&self, time: Duration) -> bool {
        let end = Instant::now() + time;
        while !self.has_lost_nodes().await {
            if Instant::now() >= end {
                return false;
            }
            wait(0.2).await;
        }
        true
    }

    async fn send(&self, (seen, policy): (Seen, Option<Policy>)) -> Result<()> {
        let cluster = &self.tree.cluster;
        cluster
            .call(&cluster.any(), move |node| async move {
                node.set_policy("main", Some(seen), policy.as_ref()).await
            })
            .await
    }

    async fn set(&mut self, policy: Option<Policy>, is_late: bool) {
        let look = || self.tree.cluster.call("query-0", |node| async move { node.identify("main").await });
        let Ok(found) = persist(look).await else { return };
        if self.has_lost_nodes().await {
            return;
        }
        let request = (Seen { incarnation: found.incarnation, revision: found.revision }, policy.clone());
        self.in_force.push((Instant::now(), policy));
        self.requests.push(request.clone());
        if !is_late && self.send(request).await.is_ok() {
            self.in_force.drain(..self.in_force.len() - 1);
        }
    }

    async fn act_until(&mut self, end: Instant, mut pen: Pen) {
        let tree = self.tree.clone();
        let dice = &tree.world().dice;
        while Instant::now() < end && !self.loses_nodes_within(dice.delay(dice.pick(&[1000, 6000]))).await {
            if dice.chance(0.25) {
                let (ids, sent) = (pen.number(1), Instant::now());
                if persist(|| tree.append("query-0", ids.clone())).await.is_ok() {
                    self.appended = sent;
                }
            } else if dice.chance(0.4) && !self.requests.is_empty() {
                let _nobody_waits_for_it = self.send(dice.pick(&self.requests)).await;
            } else {
                let (after_s, drop) = (dice.pick(&[1, 2, 3, 6]), dice.chance(0.5));
                let policy = Policy { after_s, drop, keep: (!drop).then(|| keep("log")) };
                self.set(dice.chance(0.7).then_some(policy), dice.chance(0.25)).await;
            }
        }
    }
}

async fn strike_until(end: Instant, cluster: &Cluster) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    while Instant::now() < end {
        let (keeper, length) = (dice.pick(&["compact-0", "compact-1"]).to_owned(), dice.delay(12_000));
        if dice.chance(0.6) {
            let victims = dice.pick(&[
                vec![keeper.clone()],
                vec![keeper],
                vec![cluster.any()],
                cluster.named(|_| true),
            ]);
            victims.iter().for_each(|victim| cluster.pause(victim));
            sleep(length).await;
            victims.iter().for_each(|victim| cluster.resume(victim));
        } else if dice.chance(0.7) {
            let mishap = dice.pick(&[Mishap::LandsLate, Mishap::SlowRequest, Mishap::LostReply]);
            let late = world.store.trap_next(mishap, |request| request.writes(Object::Descriptor));
            sleep(length).await;
            late.release();
        } else {
            // Nodes that have just been paused cannot vouch for the uptime.
            wait(5.0).await;
            cluster.restart(&dice.pick(&cluster.named(|_| true))).await;
            wait(10.0).await;
        }
        sleep(dice.delay(6000)).await;
    }
}

#[test]
fn no_policy_acts_early_or_is_held_and_the_last_one_is_carried_out() {
    stories(0..64, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 2]).await;
        let mut pen = Pen::start(&tree, 5).await;
        pen.write_alike(1, None, b"kept").await;
        wait(5.0).await;
        tree.model.lock().close_requested = true;
        tree.expect_drop();
        let (appended, end) = (Instant::now(), Instant::now() + LENGTH);
        let mut owner = Owner { tree, in_force: Vec::new(), appended, requests: Vec::new() };
        tokio::join!(biased; owner.act_until(end, pen), strike_until(end, &cluster));
        owner.set(Some(Policy { after_s: 3, drop: false, keep: Some(keep("log")) }), false).await;
        assert!(owner.loses_nodes_within(LENGTH).await, "the policy is never carried out");
    });
}
