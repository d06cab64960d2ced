//! What an append pays for parents in other blocks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use rootline_engine::Settings;
use rootline_protocol::{NodeId, Role};
use rootline_sim::bill::{Bill, Load};
use rootline_sim::layout::Object;
use rootline_sim::workload::{fall_silent, inputs};
use rootline_sim::world::{Request, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

/// Numbers a child of each of these.
pub fn fork(tree: &Tree, stream: NodeId, parents: impl Iterator<Item = NodeId>) -> Range<NodeId> {
    let mut model = tree.model.lock();
    let start = model.next_id(stream);
    parents.for_each(|parent| _ = model.add(stream, Some(parent), inputs::payload(tree.dice())));
    start..model.next_id(stream)
}

#[test]
fn old_parents_that_are_read_once_do_not_push_out_the_new() {
    story(|world| async move {
        let settings =
            Settings { block_nodes: 100, most_cache_bytes: 40_000, ..Settings::for_memory(256 << 20) };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut old = Pen::start(&tree, 100).await;
        let wide = fork(&tree, old.stream, (0..10_000).map(|n| old.stream + n % 100));
        old.send(wide.clone()).await;
        fall_silent(&cluster).await;
        cluster.restart("ingest-0").await;
        let (mut new, mut forks) = (Pen::start(&tree, 10).await, Pen::open(&tree, "query-0").await);
        fall_silent(&cluster).await;
        forks.send(fork(&tree, forks.stream, wide.step_by(100))).await;

        let mut requests = world.store.requests_during(async { _ = new.write(10).await }).await;
        requests.retain(|request| request.is_from("ingest-0"));
        assert_eq!(reads_of(&requests, Object::Data), 0);
    });
}

fn with_small_caches(most_cache_bytes: u64) -> Settings {
    let soon = Duration::from_secs(2);
    Settings {
        block_nodes: 50,
        most_cache_bytes,
        light_merge_interval: soon,
        longest_merge_wait: soon,
        ..Settings::for_memory(256 << 20)
    }
}

/// How many parents the `appends` take from depths and from the store, once all earlier nodes are stale.
async fn sources_of_parents(tree: &Tree, appends: impl Future<Output = ()>) -> [usize; 2] {
    let count = |source: &str| -> usize {
        let of_node = |name: &String| {
            let (mut registry, mut text) = (Registry::default(), String::new());
            tree.world().network.listener(name).unwrap().1.register_metrics(&mut registry);
            encode(&mut text, &registry).unwrap();
            let series = format!("parents_from_{source}_total ");
            text.lines().find_map(|line| line.split_once(&series)?.1.parse::<usize>().ok()).unwrap()
        };
        tree.cluster.named(|role| role == Role::Ingest).iter().map(of_node).sum()
    };
    wait(15.0).await;
    let before = [count("depths"), count("store")];
    appends.await;
    [count("depths") - before[0], count("store") - before[1]]
}

#[test]
fn parents_that_have_outgrown_the_cache_need_no_read_and_their_lineages_go_on() {
    story(|world| async move {
        let settings = with_small_caches(12_000);
        let cluster = Cluster::start(&world, settings, [2, 1, 1]).await;
        wait(2.0).await;
        let tree = &Tree::create(&cluster, "main", 2).await;
        let mut pens = [pen_in(tree, 0).await, pen_in(tree, 1).await];
        for pen in &mut pens {
            for _ in 0..8 {
                pen.write(1000).await;
            }
        }
        let old = pens.each_ref().map(|pen| (pen.stream..pen.stream + 3000).step_by(271).collect::<Vec<_>>());
        let [pen, _] = &mut pens;
        let children = fork(tree, pen.stream, old.concat().into_iter());
        let [of_depths, of_store] = sources_of_parents(tree, pen.send(children.clone())).await;
        assert!(of_depths >= 24 && of_store == 0, "{of_depths} from depths, {of_store} from the store");

        // Each fills its trail: batch by batch, within one batch, and in a batch after some others.
        for (child, batches) in children.clone().zip([&[1; 12][..], &[900], &[1, 1, 1, 400, 1]]) {
            pen.tip = Some(child);
            for &nodes in batches {
                let leaf = pen.write(nodes).await;
                tree.path("query-0", leaf).await.unwrap();
            }
        }
        for child in children {
            tree.path("query-0", child).await.unwrap();
        }
        assert_intact(tree).await;
    });
}

#[test]
fn a_path_has_only_a_few_parents_whose_links_were_not_read() {
    story(|world| async move {
        // A path can then pay for three old parents.
        let settings = Settings { runs: Settings::tiny().runs, ..with_small_caches(8000) };
        let (_cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let (mut slow, mut busy, mut sources) =
            (Pen::start(&tree, 3).await, Pen::start(&tree, 1).await, Vec::new());
        for _ in 0..5 {
            busy.write(2500).await;
            sources.push(sources_of_parents(&tree, async { _ = slow.write(3).await }).await);
        }
        assert!(sources[..2] == [[1, 0]; 2] && sources[4][0] == 0, "{sources:?}");
        assert_intact(&tree).await;
    });
}

#[test]
fn a_busy_log_spends_more_requests_on_its_commits_only_while_writers_wait_for_each_other() {
    only_relayed_writers_are_hurried(96, 60_000, 6);
}

#[test]
fn writers_that_wait_for_each_other_are_hurried_although_their_batches_are_few_and_large() {
    only_relayed_writers_are_hurried(8, 600_000, 20);
}

fn only_relayed_writers_are_hurried(writers: usize, batch_bytes: usize, rounds: usize) {
    stories(0..1, move |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(4 << 30), [2, 1, 1]).await;
        wait(2.0).await;
        let (tree, mut pens) = (&Tree::create(&cluster, "main", 2).await, Vec::new());
        for _ in 0..writers {
            pens.push(Pen::open(tree, "query-0").await);
        }
        pens.sort_by_key(|pen| pen.stream);
        let body = &vec![7; batch_bytes];
        for is_relayed in [false, true] {
            let rounds = async {
                for _ in 0..rounds {
                    let mut tips = join_all(pens.iter_mut().map(|pen| pen.write_alike(1, None, body))).await;
                    tips.rotate_left(writers / 2 * usize::from(is_relayed));
                    pens.iter_mut().zip(tips).for_each(|(pen, tip)| pen.tip = Some(tip));
                }
            };
            let requests = world.store.requests_during(rounds).await;
            let [records, copies] =
                [Object::Acks, Object::Slot].map(|sort| requests.iter().filter(|it| it.writes(sort)).count());
            let keys = requests.iter().filter(|it| it.writes(Object::Slot)).map(|it| &it.key);
            let keys = keys.collect::<BTreeSet<_>>().len();
            assert_eq!(
                [3 * records > 2 * keys, 2 * copies > 3 * keys],
                [is_relayed; 2],
                "{records} records and {copies} writes for {keys} keys of slots"
            );
        }
    });
}

#[test]
fn parents_come_from_the_former_owner_of_a_partition_that_has_moved() {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [1, 1, 1]).await;
        wait(2.0).await;
        let tree = &Tree::create(&cluster, "main", 2).await;
        let mut pens = [pen_in(tree, 0).await, pen_in(tree, 1).await];
        for pen in &mut pens {
            pen.write(10).await;
        }
        cluster.add(Role::Ingest).await;
        fall_silent(&cluster).await;

        let parents = pens.each_ref().map(Pen::leaf);
        let forks = async {
            for pen in &mut pens {
                pen.send(fork(tree, pen.stream, parents.into_iter())).await;
            }
        };
        let requests = world.store.requests_during(forks).await;
        assert_ne!(pens[0].owner, pens[1].owner);
        let reads_head = |request: &Request| {
            request.reads(Object::Data) && request.range.as_ref().is_some_and(|range| range.start > 0)
        };
        assert!(!requests.iter().any(|request| request.caller.starts_with("ingest") && reads_head(request)));
    });
}

#[test]
fn many_batches_share_a_call_to_their_parents_owner_and_read_no_block() {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [2, 1, 0]).await;
        wait(2.0).await;
        let tree = &Tree::create(&cluster, "main", 2).await;
        let (mut old, mut new) = (pen_in(tree, 0).await, pen_in(tree, 1).await);
        old.write(400).await;
        new.write(1).await;
        assert_ne!(old.owner, new.owner);

        let (owner, calls) = (&new.owner, *world.network.calls.lock());
        let append = |nth: u64| {
            let ids = fork(tree, new.stream, [nth, 399 - nth].into_iter().map(|node| old.stream + node));
            async move {
                wait(nth as f64 / 1000.0).await;
                tree.append(owner, ids).await.unwrap();
            }
        };
        let requests =
            world.store.requests_during(async { drop(join_all((0..200).map(append)).await) }).await;
        let calls = *world.network.calls.lock() - calls;
        assert!(calls < 70, "{calls} calls");
        assert_eq!(reads_of(&requests, Object::Data), 0);
        for leaf in (new.stream + 1..new.stream + 401).step_by(37) {
            tree.path("query-0", leaf).await.unwrap();
        }
    });
}

/// Each ingest node's calls and reads of slots a second, while 800 batches a second at each fork from any other's.
async fn calls_and_reads_of_each(world: &Arc<World>, owners: usize, most_ms: u64) -> [f64; 2] {
    let load = Load {
        trees: 1,
        partitions: Some(2 * owners as u16),
        writers: 40 * owners,
        batch_nodes: 1,
        batch_interval: Duration::from_millis(50),
        forks: 1.0,
        warmup: Duration::from_secs(3),
        measured: Duration::from_secs(1),
    };
    let cluster = Cluster::start(world, Settings::for_memory(4 << 30), [owners, 0, 0]).await;
    wait(5.0).await;
    let count = async {
        wait(5.0).await;
        let (calls, requests) = (*world.network.calls.lock(), world.store.requests_during(wait(1.0)));
        let reads = reads_of(&requests.await, Object::Slot) as u64;
        [*world.network.calls.lock() - calls, reads].map(|count| count as f64 / owners as f64)
    };
    let (bill, counts) = join(Bill::of(&cluster, load), count).await;
    println!("{owners} owners: {counts:?}\n{bill}");
    assert!(bill.acknowledgement(0.99) < Duration::from_millis(most_ms), "over its bound: {bill}");
    counts
}

/// Were each to read the last slots of all the others, that would be about 3,000 reads.
#[test]
fn an_owner_among_many_makes_few_calls_and_reads_for_parents() {
    many_owners(420);
}

/// A known issue.
#[test]
#[should_panic(expected = "over its bound")]
fn one_round_trip_bound_of_many_owners() {
    many_owners(350);
}

fn many_owners(most_ms: u64) {
    stories(0..4, |world| async move {
        let [calls, reads] = calls_and_reads_of_each(&world, 32, most_ms).await;
        assert!(calls < 700.0 && reads < 500.0, "{calls} calls, {reads} reads");
    });
}

/// A known issue: the depths are only in memory.
#[test]
#[should_panic(expected = "parents were read")]
fn old_parents_need_no_read_after_their_owner_has_restarted() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], with_small_caches(12_000)).await;
        let mut old = Pen::open(&tree, "query-0").await;
        for _ in 0..8 {
            old.write(1000).await;
        }
        fall_silent(&cluster).await;
        cluster.restart("ingest-0").await;
        let mut new = Pen::start(&tree, 1).await;
        let children = fork(&tree, new.stream, (old.stream..old.stream + 3000).step_by(271));
        let [_, of_store] = sources_of_parents(&tree, new.send(children)).await;
        assert_eq!(of_store, 0, "parents were read");
    });
}

/// A pen at each of two owners. The second one's next node is a child of the first one's last.
async fn parent_and_child(world: &Arc<World>) -> [Pen; 2] {
    let cluster = Cluster::start(world, Settings::for_memory(256 << 20), [2, 1, 1]).await;
    wait(2.0).await;
    let tree = &Tree::create(&cluster, "main", 2).await;
    let (mut parents, mut children) = (pen_in(tree, 0).await, pen_in(tree, 1).await);
    children.write(1).await;
    children.tip = Some(parents.write(5).await);
    assert_ne!(parents.owner, children.owner);
    [parents, children]
}

/// A known issue: the call is repeated only when it has timed out.
#[test]
#[should_panic(expected = "the append took")]
fn a_lost_call_about_parents_is_soon_repeated() {
    // Only some losses are silent.
    stories(0..48, |world| async move {
        let [parents, mut children] = parent_and_child(&world).await;
        let (began, from) = (world.now(), children.owner.clone());
        world.network.cut(&from, &parents.owner);
        let mend = async {
            wait(0.05).await;
            world.network.mend(&from, &parents.owner);
        };
        join(children.write(1), mend).await;
        let took = world.now() - began;
        assert!(took < Duration::from_secs(4), "the append took {took:?}");
    });
}

/// A known issue: an owner that is not writing the parent's partition is asked again after the child's write.
#[test]
#[should_panic(expected = "the bystander waits")]
fn a_parents_owner_that_turns_late_holds_up_only_the_child() {
    stories(0..4, |world| async move {
        let [parents, mut children] = parent_and_child(&world).await;
        let (tree, owner) = (&parents.tree, children.owner.clone());
        // The owners stop writing partitions that are idle.
        wait(400.0).await;
        let mut bystander = pen_in(tree, 1).await;
        bystander.write(1).await;

        let upload = hold(&world, &owner, |request| request.writes(Object::Slot));
        children.attempt(&owner, 1);
        upload.sprung().await;
        tree.cluster.pause(&parents.owner);
        upload.release();
        let append = bystander.attempt(&owner, 1);
        wait(0.3).await;
        assert!(append.is_finished(), "the bystander waits");
    });
}
