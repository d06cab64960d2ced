//! A short campaign that is closed under its writers, and then pruned.

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::plan::Plan;
use super::{Stage, writer};
use crate::Tree;

pub(super) async fn end_a_campaign(stage: Arc<Stage>) -> Arc<Tree> {
    let (cluster, world, length) = (&stage.cluster, &stage.cluster.world, stage.plan.length / 3);
    let tree = Tree::create(cluster, "ended", world.dice.roll(1..=3)).await;
    let plan = Plan { think_ms: stage.plan.think_ms / 20, ..stage.plan.clone() };
    let own = Stage::new(cluster, plan, vec![tree.clone()], Instant::now() + length);
    let writers = join_all((0..3).map(|_| world.spawn(writer::write(own.clone()))));
    sleep(length * 3 / 4).await;
    tree.close().await;
    writers.await;
    let kind = world.dice.pick(&["crash", "fault"]);
    if !tree.model.lock().paths_to(&[kind.to_owned()].into()).is_empty() {
        tree.prune(kind).await;
    }
    tree
}
