//! Takes backups, and restores them into an empty store.

use rootline_engine::Copied;
use rootline_sim::model::Moment;

use super::*;

pub async fn back_up(tree: &Tree) -> Result<(Copied, Moment)> {
    let acknowledged = tree.model.lock().now();
    Ok((tree.cluster.back_up("backup", "main").await?, acknowledged))
}

/// Every node ends, and all is lost but the backups.
pub async fn lose_the_store(tree: &Tree) {
    tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
    wait(1.0).await;
    tree.world().store.all_writes_landed().await;
    let mut bucket = tree.world().store.bucket.lock();
    let lost: Vec<_> = bucket.keys().filter(|key| !key.starts_with("backups/")).map(String::from).collect();
    lost.iter().for_each(|key| bucket.delete(key));
}

/// The tree is one path, so a snapshot without gaps is the first nodes that were saved.
pub async fn assert_restores(tree: &Tree, backup: Copied, acknowledged: Moment) {
    assert!(backup.nodes >= acknowledged.0 as u64, "{backup:?} lacks some of {acknowledged:?}");
    lose_the_store(tree).await;
    assert_eq!(persist(|| tree.cluster.restore("main")).await.unwrap().nodes, backup.nodes);
    tree.model.lock().go_back_to(Moment(backup.nodes as usize));
    assert_intact(tree).await;
}
