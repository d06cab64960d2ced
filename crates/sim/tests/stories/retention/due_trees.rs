//! A tree is due before its policy removes it. That shows, and an append or a withdrawal still saves the tree.

use std::time::Duration;

use rootline_protocol::{Policy, TreeState};
use rootline_sim::Cluster;
use rootline_sim::world::Mishap;
use tokio::time::Instant;

use crate::held_policies::{assert_dropped_within, describe, drop_after, scene_with_policy};
use crate::kit::*;
use crate::pruning::campaign;

/// Returns how long that has taken.
async fn until_due(cluster: &Cluster) -> Duration {
    let began = Instant::now();
    while !describe(cluster).await.expect("the tree was never due").policy_due {
        wait(0.2).await;
    }
    began.elapsed()
}

async fn assert_due_for(cluster: &Cluster, seconds: u64) {
    for _ in 0..seconds {
        wait(1.0).await;
        let found = describe(cluster).await.expect("the policy has dropped the tree");
        assert!(found.policy_due && found.pruned.is_none(), "{found:?}");
    }
}

#[test]
fn a_tree_is_due_for_as_long_again_before_it_is_dropped_or_pruned() {
    for (drop, is_closed) in [(true, false), (true, true), (false, false), (false, true)] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            Pen::start(&tree, 5).await.write_alike(1, None, b"kept").await;
            if is_closed {
                tree.close().await;
            }
            tree.set_policy(Some(Policy { after_s: 60, drop, keep: (!drop).then(|| keep("log")) })).await;
            assert!((59..75).contains(&until_due(&cluster).await.as_secs()));
            assert!((50..=60).contains(&describe(&cluster).await.unwrap().policy_due_s.unwrap()));
            assert_due_for(&cluster, 55).await;
            assert_eq!(describe(&cluster).await.unwrap().state == TreeState::Open, !is_closed);
            if drop {
                return assert_dropped_within(&cluster, 20.0).await;
            }
            wait(60.0).await;
            let found = describe(&cluster).await.unwrap();
            assert_eq!((found.state, found.policy_due), (TreeState::Pruned, false));
        });
    }
}

#[test]
fn an_append_to_a_due_tree_starts_the_time_anew_even_if_it_is_refused() {
    for is_refused in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 5).await;
            tree.set_policy(drop_after(60)).await;
            until_due(&cluster).await;
            assert_due_for(&cluster, world.dice.pick(&[0, 50])).await;
            if is_refused {
                drop(cluster.call("query-0", |node| async move { Ok(node.note_batch("main")) }).await);
                wait(10.0).await;
            } else {
                pen.write(1).await;
            }
            assert!(until_due(&cluster).await.as_secs() >= if is_refused { 49 } else { 59 });
            assert_due_for(&cluster, 55).await;
            assert_dropped_within(&cluster, 20.0).await;
        });
    }
}

#[test]
fn a_withdrawal_keeps_a_due_tree() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, rootline_engine::Settings::tiny()).await;
        tree.set_policy(drop_after(60)).await;
        until_due(&cluster).await;
        assert_due_for(&cluster, 50).await;
        tree.set_policy(None).await;
        wait(200.0).await;
        let found = describe(&cluster).await.unwrap();
        assert_eq!((found.policy, found.policy_due), (None, false));
        assert_intact(&tree).await;
    });
}

#[test]
fn neither_an_outage_nor_a_new_keeper_shortens_the_due_time() {
    story(|world| async move {
        let (cluster, _) = scene_with_policy(&world, 80).await;
        until_due(&cluster).await;
        let outage = world.store.trap_all(Mishap::Error, |_| true);
        wait(35.0).await;
        outage.release();
        wait(10.0).await;
        cluster.restart("compact-0").await;
        assert_due_for(&cluster, 20).await;
        assert_dropped_within(&cluster, 60.0).await;
    });
}

#[test]
fn a_held_policy_makes_no_tree_due_and_counts_anew_when_it_is_resumed() {
    story(|world| async move {
        let (cluster, tree) = scene_with_policy(&world, 80).await;
        until_due(&cluster).await;
        cluster.kill_all();
        cluster.restart_all().await;
        let found = describe(&cluster).await.unwrap();
        assert_eq!((found.policy_held, found.policy_due), (true, false));
        tree.set_policy(found.policy).await;
        assert!(until_due(&cluster).await.as_secs() >= 39);
    });
}
