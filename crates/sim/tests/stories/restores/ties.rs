//! One partition goes back alone. The others still hold children of its nodes.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, CountsQuery, ExportQuery, Format, NodeId, Result, Role, SearchQuery};
use rootline_sim::layout::{Object, SlotKey, partition_at};
use rootline_sim::workload::{fall_silent, read_back};
use rootline_sim::world::{Bucket, Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Two partitions and a pen in each: that of the parents, and that of their children.
async fn two_logs(world: &Arc<World>, nodes: [usize; 3], settings: Settings) -> (Arc<Tree>, Pen, Pen) {
    let (_, tree) = scene_with(world, nodes, settings).await;
    tree.grow_to(2).await;
    wait(2.0).await;
    let (parents, children) = (pen_in(&tree, 1).await, pen_in(&tree, 0).await);
    (tree, parents, children)
}

fn copy_of(world: &World) -> Bucket {
    world.store.bucket.lock().clone()
}

fn is_of_the_parents(key: &str) -> bool {
    partition_at(key) == Some(1)
}

/// Gives the parents' partition and its owners' logs and witnesses the objects that they have in the `copy`, while no node runs. The children's
/// logs stay.
async fn put_in_place(tree: &Tree, copy: &Bucket) {
    let (cluster, world) = (&tree.cluster, tree.world());
    cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
    world.store.all_writes_landed().await;
    let has_children =
        |slot: &&String| world.partitions_in(slot).contains(&0) && world.inspect(slot).contains("Tie {");
    let children = Vec::from_iter(
        world.commits().iter().filter(has_children).filter_map(|slot| Some(SlotKey::parse(slot)?.log)),
    );
    let goes_back = |key: &str| match Object::at(key) {
        Some(Object::Slot | Object::Acks) => !children.iter().any(|log| key.contains(&format!("/{log}/"))),
        sort => is_of_the_parents(key) || sort == Some(Object::Witness),
    };
    for key in copy_of(world).keys().filter(|key| goes_back(key)) {
        world.store.bucket.lock().delete(key);
    }
    for key in copy.keys().filter(|key| goes_back(key)) {
        let bytes = copy.get(key).unwrap().1;
        world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
    }
    *cluster.excuses_corrupt.lock() = true;
    cluster.restart_all().await;
}

async fn fork(pen: &mut Pen, parent: NodeId) {
    pen.tip = Some(parent);
    pen.write(1).await;
}

/// Every question about the whole tree, a backup and `verify` name it.
async fn assert_is_missed(tree: &Tree, parent: NodeId) {
    let (cluster, named) = (&tree.cluster, format!("node {parent} is lost"));
    let ask = |question: usize| async move {
        let ask = move |node: Node| async move {
            match question {
                0 => node.describe_tree("main").await.map(drop),
                1 => node.counts("main", CountsQuery::default()).await.map(drop),
                2 => node.search("main", SearchQuery::default()).await.map(drop),
                3 => node.export_plan("main", None).await.map(drop),
                _ => node.export("main", ExportQuery::Whole { under: None }, Format::Json).await.map(drop),
            }
        };
        persist(|| cluster.call("query-0", ask)).await
    };
    let mut outcomes: Vec<Result<()>> = vec![cluster.back_up("backup", "main").await.map(drop)];
    for question in 0..5 {
        outcomes.push(ask(question).await);
    }
    for outcome in outcomes {
        let error = outcome.expect_err("a child counts without its parent");
        assert!(error.code == Code::Corrupt && error.message.contains(&named), "{error}");
    }
    let problems = cluster.verify("main").await.unwrap().problems;
    assert!(problems.iter().any(|problem| problem.contains(&named)), "{problems:?}");
    assert!(problems.iter().all(|problem| problem.contains(&parent.to_string())), "{problems:?}");
}

/// The parents come from the owner's cache, from a peer's, from the store, and from a block that a merge has joined.
/// The lost one is the younger, although it has the lower id, and the child of the other comes later.
#[test]
fn a_child_that_outlives_its_parent_gives_corrupt_until_that_is_put_back() {
    for (owners, is_cached) in [(1, true), (2, true), (1, false)] {
        for (compact_nodes, is_restarted) in [(0, false), (0, true), (1, false), (1, true)] {
            // One log loses a parent only together with its unmerged children.
            if owners == 1 && compact_nodes == 0 && !is_restarted {
                continue;
            }
            stories(0..1, |world| async move {
                let most_cache_bytes = if is_cached { u64::MAX } else { 0 };
                let idle_after = Duration::from_secs(if compact_nodes == 0 { 120 } else { 18 });
                let settings = Settings { most_cache_bytes, idle_after, ..Settings::for_memory(256 << 20) };
                let (tree, one, mut children) = two_logs(&world, [owners, 1, compact_nodes], settings).await;
                let mut pens = [one, pen_in(&tree, 1).await];
                pens.sort_by_key(|pen| pen.stream);
                let (earlier, kept) = (pens[0].write(1).await, pens[1].write(1).await);
                // Merged epochs end when they are idle, and then need no log.
                wait(45.0 * compact_nodes as f64).await;
                let copy = copy_of(&world);
                let lost = pens[0].write(1).await;
                if is_restarted {
                    wait(15.0).await;
                    tree.cluster.restart_all().await;
                }
                for parent in [earlier, lost, kept] {
                    fork(&mut children, parent).await;
                }
                wait(45.0 * compact_nodes as f64).await;

                let newest = copy_of(&world);
                put_in_place(&tree, &copy).await;
                assert_is_missed(&tree, lost).await;
                put_in_place(&tree, &newest).await;
                *tree.cluster.excuses_corrupt.lock() = false;
                read_back(&tree).await;
            });
        }
    }
}

#[test]
fn no_later_parent_hides_a_lost_one() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_logs(&world, [2, 1, 1], Settings::tiny()).await;
        parents.write(1).await;
        let (copy, lost) = (copy_of(&world), parents.write(1).await);
        fork(&mut children, lost).await;
        // No merge takes a child whose parent is lost already. Once merged, its idle epoch needs no log.
        wait(30.0).await;
        put_in_place(&tree, &copy).await;
        for _ in 0..2 {
            let mut parents = pen_in(&tree, 1).await;
            parents.write_slowly(4).await;
            fork(&mut children, parents.leaf()).await;
            wait(10.0).await;
            tree.cluster.restart_all().await;
        }
        assert!(
            world.commits().iter().all(|slot| !world.partitions_in(slot).contains(&0)),
            "the children are merged"
        );
        assert_is_missed(&tree, lost).await;
    });
}

#[test]
fn a_parent_that_could_not_be_looked_up_is_missed_once_it_can() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_logs(&world, [2, 1, 1], Settings::tiny()).await;
        parents.write(1).await;
        fall_silent(&tree.cluster).await;
        let (copy, lost) = (copy_of(&world), parents.write(1).await);
        fork(&mut children, lost).await;
        put_in_place(&tree, &copy).await;
        let damage = world.store.trap_all(Mishap::CorruptRead, |request| {
            request.reads(Object::Data) && is_of_the_parents(request.key.as_ref())
        });
        let describe = |node: Node| async move { node.describe_tree("main").await };
        let _in_doubt = tree.cluster.call("query-0", describe).await;
        assert!(damage.catches() > 0);
        damage.release();
        assert_is_missed(&tree, lost).await;
    });
}

#[test]
fn a_partition_that_has_lost_no_parent_may_go_back_alone() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_logs(&world, [2, 1, 1], Settings::tiny()).await;
        let (kept, copy) = (parents.write(5).await, copy_of(&world));
        parents.write(5).await;
        fork(&mut children, kept).await;
        put_in_place(&tree, &copy).await;
        let describe = |node: Node| async move { node.describe_tree("main").await };
        assert_eq!(persist(|| tree.cluster.call("query-0", describe)).await.unwrap().nodes, 6);
    });
}

fn ties_of_the_children(world: &World) -> usize {
    world.inspect(&world.stored(Object::Manifest)[0]).matches("Tie {").count()
}

#[test]
fn takeovers_add_no_ties_for_good_and_a_warm_question_reads_nothing_for_them() {
    story(|world| async move {
        let settings = Settings { idle_after: Duration::from_secs(600), ..Settings::tiny() };
        let (tree, mut parents, mut children) = two_logs(&world, [1, 1, 1], settings).await;
        for _ in 0..4 {
            fork(&mut children, parents.write(1).await).await;
            tree.cluster.restart("ingest-0").await;
        }
        parents.write(1).await;
        fall_silent(&tree.cluster).await;
        assert_eq!(ties_of_the_children(&world), 1);
        tree.describe("query-0").await.unwrap();
        let requests =
            world.store.requests_during(async { _ = tree.describe("query-0").await.unwrap() }).await;
        assert_eq!(reads_of(&requests, Object::Data), 0);
    });
}

#[test]
fn a_merge_waits_for_parents_that_cannot_be_read_even_when_appends_must_be_refused() {
    story(|world| async move {
        let settings =
            Settings { backlog_slots: 200, idle_after: Duration::from_secs(60), ..Settings::tiny() };
        let (tree, mut parents, mut children) = two_logs(&world, [1, 1, 0], settings).await;
        for _ in 0..2 {
            fork(&mut children, parents.write(1).await).await;
            tree.cluster.restart("ingest-0").await;
        }
        // The new owner answers nothing before it has found the parents of what it has inherited.
        children.tip = None;
        children.write(1).await;
        let outage =
            world.store.trap_all(Mishap::SlowRequest, |request| is_of_the_parents(request.key.as_ref()));
        tree.cluster.add(Role::Compact).await;
        children.write_slowly(2).await;
        wait(20.0).await;
        assert_eq!(ties_of_the_children(&world), 0);
        let mut refused = None;
        for _ in 0..250 {
            let ids = children.number(1);
            if let Err(error) = tree.append("ingest-0", ids.clone()).await {
                refused = (error.code == Code::Overloaded).then_some(ids);
                break;
            }
            wait(0.2).await;
        }
        assert_eq!(ties_of_the_children(&world), 0, "a merge has not waited for its parents");
        outage.release();
        children.send(refused.expect("a retryable refusal")).await;
        assert_eq!(ties_of_the_children(&world), 1);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_closed_tree_with_a_merged_orphan_is_pruned_only_after_its_recovery() {
    story(|world| async move {
        let (tree, mut parents, mut children) = two_logs(&world, [2, 1, 1], Settings::tiny()).await;
        fork(&mut children, parents.write_alike(3, None, b"kept").await).await;
        wait(45.0).await;
        let (copy, lost) = (copy_of(&world), parents.write(1).await);
        // With no event, no pruning keeps it or looks for its parent.
        let mut payload = rootline_protocol::Payloads::default();
        payload.push(None, []);
        let orphan = tree.model.lock().add(children.stream, Some(lost), payload);
        children.send(orphan..orphan + 1).await;
        wait(45.0).await;
        let close = |node: Node| async move { node.close_tree("main", None).await };
        persist(|| tree.cluster.call("query-0", close)).await.unwrap();
        put_in_place(&tree, &copy).await;
        let keep = rootline_protocol::Keep { kinds: ["log".to_owned()].into(), ..Default::default() };
        assert_eq!(tree.run_pruning(&keep, false).await.unwrap_err().code, Code::Corrupt);
        tree.model.lock().forget(&[lost, orphan].into());
        assert!(recover(&tree).await);
        tree.close().await;
        assert_intact(&tree).await;
        tree.prune("log").await;
        assert_intact(&tree).await;
    });
}
