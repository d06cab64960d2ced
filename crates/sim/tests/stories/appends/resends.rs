//! A batch that its owner remembers as saved is acknowledged again only if the store still has it and its parents.

use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::{Batch, Code, Result};
use rootline_sim::layout::Object;
use rootline_sim::world::Mishap;
use rootline_sim::{Cluster, persist};
use tokio::time::timeout;

use crate::kit::*;

/// With no check against the model.
async fn resend(cluster: &Cluster, via: &str, batch: &Batch) -> Result<()> {
    let batch = batch.clone();
    cluster.call(via, |node: Node| async move { node.append("main", batch).await.map(drop) }).await
}

#[test]
fn a_slow_attempts_success_is_not_passed_on_once_the_store_has_lost_it() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::start(&tree, 5).await;
        let (copy, ids) = (Backup::of(&tree), pen.number(5));
        let batch = tree.model.lock().batch(ids);
        let write = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        assert!(timeout(Duration::from_secs(4), resend(&cluster, "ingest-0", &batch)).await.is_err());
        write.release();
        wait(0.5).await;
        copy.restore_unwitnessed(&tree);
        resend(&cluster, "ingest-0", &batch).await.expect_err("no reader could find it");
    });
}

#[test]
fn a_saved_child_whose_parent_is_lost_is_not_acknowledged_again() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 0], Settings::for_memory(256 << 20)).await;
        tree.grow_to(2).await;
        wait(2.0).await;
        let (mut parents, mut children) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);
        parents.write(1).await;
        let no_record = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Witness));
        children.tip = Some(parents.write(1).await);
        let (lost, child) = (slot_of(&world, 0), children.write(1).await);
        assert_ne!(parents.owner, children.owner);
        cluster.kill_all();
        world.lose(&lost);
        *cluster.excuses_corrupt.lock() = true;
        no_record.release();
        cluster.restart_all().await;
        wait(5.0).await;

        let batch = tree.model.lock().batch(child..child + 1);
        let refusal = persist(|| resend(&cluster, &children.owner, &batch)).await.unwrap_err();
        assert_eq!(refusal.code, Code::Corrupt, "{refusal}");
    });
}
