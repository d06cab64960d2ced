//! Questions across a tree: their snapshots, their tokens and their cost. The client checks every answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use rootline_engine::{Node, Settings};
use rootline_protocol::{ChildrenQuery, Leaves, PathQuery, PathsQuery, Payloads, SearchQuery, Selection};
use rootline_protocol::{Code, CountsQuery, Event, EventFilter, Format, GroupBy, NodeId, OutcomesQuery};
use rootline_protocol::{ExportQuery, Precedence, reply};
use rootline_sim::layout::{Object, partition_at};
use rootline_sim::workload::{ask_every_question, fall_silent};
use rootline_sim::world::World;
use rootline_sim::{Follower, Tree};

use crate::kit::*;

/// Appends a chain under the pen's tip, with one event in each node. Its time is the node's depth.
async fn write(tree: &Tree, pen: &mut Pen, events: impl IntoIterator<Item = (&str, &str)>) -> NodeId {
    let start = tree.model.lock().next_id(pen.stream);
    for (kind, body) in events {
        let (mut payload, mut model) = (Payloads::default(), tree.model.lock());
        let time = Some(pen.tip.map_or(0, |tip| i64::from(model[tip].depth) + 1));
        payload.push(None, [Event { kind, time, body: body.as_bytes() }]);
        pen.tip = Some(model.add(pen.stream, pen.tip, payload));
    }
    pen.send(start..pen.leaf() + 1).await;
    pen.leaf()
}

fn logs(nodes: usize) -> impl Iterator<Item = (&'static str, &'static str)> {
    std::iter::repeat_n(("log", "a line that is long enough to stay out of the digests"), nodes)
}

fn crashes(selection: Selection) -> CountsQuery {
    CountsQuery { filter: EventFilter::of_kinds(["crash"]), selection, group_by: GroupBy::Body, limit: None }
}

/// Two pens in different partitions.
async fn two_partitions(world: &Arc<World>, settings: Settings) -> (Arc<Tree>, [Pen; 2]) {
    let (_, tree) = scene_with(world, [1, 1, 1], settings).await;
    tree.grow_to(2).await;
    let pens = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
    (tree, pens)
}

/// The bytes that a cold node reads of data files for a question.
async fn cold_bytes(tree: &Tree, question: impl Future<Output: Sized>) -> u64 {
    fall_silent(&tree.cluster).await;
    tree.cluster.restart_all().await;
    fall_silent(&tree.cluster).await;
    let requests = tree.world().store.requests_during(async { drop(question.await) }).await;
    let reads = requests.iter().filter(|request| request.reads(Object::Data) || request.reads(Object::Spans));
    reads.filter_map(|read| read.range.as_ref()).map(|range| range.end - range.start).sum()
}

/// A manifest is read before each reading of its log, so a slow read delays that.
fn manifests_first() -> Settings {
    Settings { manifest_refresh: std::time::Duration::ZERO, ..Settings::tiny() }
}

#[test]
fn a_snapshot_leaves_out_a_child_whose_parent_came_after_its_log_was_read() {
    story(|world| async move {
        let (tree, [mut first, mut second]) = two_partitions(&world, manifests_first()).await;
        tree.cluster.kill("compact-0");
        write(&tree, &mut first, logs(2)).await;
        let plan =
            || tree.cluster.call("query-0", |node| async move { node.export_plan("main", None).await });
        assert_eq!(plan().await.unwrap().nodes, Some(2));

        let late = hold(&world, "query-0", |request| {
            request.reads(Object::Manifest) && partition_at(request.key.as_ref()) == Some(1)
        });
        let relay = async {
            late.sprung().await;
            wait(0.1).await;
            (first.via, second.via) = ("ingest-0".to_owned(), "ingest-0".to_owned());
            second.tip = Some(write(&tree, &mut first, logs(1)).await);
            write(&tree, &mut second, logs(1)).await;
            late.release();
        };
        let (plan, ()) = tokio::join!(biased; plan(), relay);
        let plan = plan.unwrap();
        assert_eq!(plan.nodes, Some(2), "the parent is not in it, so the child must not be");

        let query = SearchQuery { since: Some(plan.since), ..SearchQuery::default() };
        let later =
            tree.cluster.call("query-0", |node| async move { node.search("main", query).await }).await;
        assert_eq!(later.unwrap().rows.len(), 2);
    });
}

#[test]
fn an_export_goes_on_from_an_earlier_one_although_their_slots_were_merged() {
    story(|world| async move {
        let (tree, mut pens) = two_partitions(&world, Settings::tiny()).await;
        let export = async |since: Option<String>| {
            let read = |node: Node| async move {
                let (plan, mut ids) = (node.export_plan_since("main", None, since).await?, Vec::new());
                for part in plan.parts {
                    let chunks = node.export("main", ExportQuery::Part(part), Format::Json).await?;
                    ids.extend(
                        reply::decode_chunks(Format::Json, chunks.try_collect::<Vec<_>>().await?)?.ids,
                    );
                }
                ids.sort_unstable();
                Ok((plan.since, ids))
            };
            tree.cluster.call("query-0", read).await.unwrap()
        };
        let (mut marks, mut written) = (Vec::new(), Vec::new());
        for turn in 0..20 {
            marks.push(export(None).await.0);
            written.push(write(&tree, &mut pens[turn % 2], logs(1)).await);
        }
        fall_silent(&tree.cluster).await;
        for (turn, since) in marks.into_iter().enumerate() {
            let later = BTreeSet::from_iter(written[turn..].iter().copied());
            assert_eq!(export(Some(since)).await.1, Vec::from_iter(later));
        }
    });
}

#[test]
fn a_parent_that_comes_during_a_call_is_not_shown_without_the_child_of_its_batch() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pens = [Pen::open(&tree, "ingest-0").await, Pen::open(&tree, "ingest-0").await];
        pens.sort_by_key(|pen| pen.stream);
        let [lower, upper] = &mut pens;
        tokio::join!(biased; lower.write(1), upper.write(1));
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;

        // Its id lies inside a file's range, so the look for it starts with that file.
        let (parent, late) =
            (lower.leaf() + 1, hold(&world, "query-0", |request| request.reads(Object::Data)));
        let query = ChildrenQuery { filter: EventFilter::default(), limit: 10, cursor: None };
        let ask = move |node: Node| async move { node.children("main", parent, query).await };
        let append = async {
            wait(1.0).await;
            lower.write(2).await;
            late.release();
        };
        match tokio::join!(biased; cluster.call("query-0", ask), append).0 {
            Ok(page) => assert_eq!(page.rows.ids, [parent + 1]),
            Err(error) => assert_eq!(error.code, Code::UnknownNode),
        }
    });
}

#[test]
fn an_excluded_text_and_further_conditions_hold_in_blocks_and_in_the_levels() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        let round = [("fault", "kill"), ("crash", "a"), ("fault", "cut"), ("crash", "b"), ("log", "kill")];
        for _ in 0..60 {
            write(&tree, &mut pen, round.into_iter().chain(logs(4))).await;
        }
        let also = [("fault:kill", true), ("fault:cut", true), ("log:kill", false)];
        let also =
            also.map(|(text, is_wanted)| Precedence::parse(text.as_bytes(), is_wanted).unwrap()).into();
        let selection = Selection { also, within: Some(3), ..Selection::default() };
        for _ in 0..2 {
            assert_eq!(tree.counts(&crashes(selection.clone())).await.unwrap().total, 60);
            for (kinds, matching_only) in
                [(None, false), (None, true), (EventFilter::of_kinds(["fault"]).kinds, true)]
            {
                let filter =
                    EventFilter { kinds, not_contains: Some("kill".into()), ..EventFilter::default() };
                let query = PathQuery { filter, matching_only, ..PathQuery::default() };
                tree.narrowed_path("query-0", pen.leaf(), &query, Format::Arrow).await.unwrap();
            }
            fall_silent(&cluster).await;
        }
        assert_served_by_levels(&tree, pen.leaf()).await;
    });
}

/// Two crashes overlap. Returns the pen of the one that began first and was committed last, and the other crash.
async fn overlapping_crashes(world: &Arc<World>) -> (Arc<Tree>, Pen, NodeId) {
    let (tree, [mut slow, mut quick]) = two_partitions(world, Settings::tiny()).await;
    write(&tree, &mut slow, logs(1)).await;
    // The first piece of an epoch is acknowledged only after its receipt.
    tree.cluster.restart("ingest-0").await;
    let late = hold(world, "ingest-0", |request| {
        request.writes(Object::FolderSlot) && partition_at(request.key.as_ref()) == Some(0)
    });
    let overtake = async {
        late.sprung().await;
        wait(0.1).await;
        let began_last = write(&tree, &mut quick, [("crash", "oom")]).await;
        late.release();
        began_last
    };
    let (_, began_last) = tokio::join!(biased; write(&tree, &mut slow, [("crash", "oom")]), overtake);
    (tree, slow, began_last)
}

async fn newest_crash(tree: &Tree) -> NodeId {
    tree.counts(&crashes(Selection::default())).await.unwrap().groups[0].newest
}

#[test]
fn appends_that_overlap_have_one_order_and_a_later_one_is_newer() {
    story(|world| async move {
        let (tree, mut slow, began_last) = overlapping_crashes(&world).await;
        assert_eq!(newest_crash(&tree).await, began_last);
        fall_silent(&tree.cluster).await;
        tree.cluster.restart_all().await;
        assert_eq!(newest_crash(&tree).await, began_last);

        let later = write(&tree, &mut slow, [("crash", "oom")]).await;
        assert_eq!(newest_crash(&tree).await, later);
    });
}

#[test]
fn a_search_finds_the_nodes_of_a_bank_that_was_added_while_it_read_the_log() {
    story(|world| async move {
        let (cluster, tree) =
            scene_with(&world, [1, 1, 1], Settings { bank_streams: 2, ..manifests_first() }).await;
        let search = |since: String| {
            let query = SearchQuery { since: Some(since), ..SearchQuery::default() };
            cluster.call("query-0", |node| async move { node.search("main", query).await })
        };
        let start = search(SearchQuery::NOW.to_owned()).await.unwrap().since.unwrap();
        let late = hold(&world, "query-0", |request| request.reads(Object::Manifest));
        let append = async {
            late.sprung().await;
            wait(0.1).await;
            for _ in 0..5 {
                write(&tree, &mut Pen::open(&tree, "ingest-0").await, logs(1)).await;
            }
            late.release();
        };
        let (first, ()) = tokio::join!(biased; search(start), append);
        let first = first.unwrap();
        assert_eq!(first.rows.len() + search(first.since.unwrap()).await.unwrap().rows.len(), 5);
    });
}

#[test]
fn followers_and_exports_outlast_merges_the_archive_and_a_takeover() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        tree.grow_to(2).await;
        let mut pens = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
        let [mut eager, mut sleepy] = [7, 1000].map(|limit| Follower {
            query: SearchQuery { limit, ..SearchQuery::default() },
            ..Follower::default()
        });
        let mut grow = async |rounds: usize, follower: &mut Follower| {
            for round in 0..rounds {
                pens[round % 2].tip = pens[1 - round % 2].tip;
                pens[round % 2].write(3).await;
                tree.follow(follower).await.unwrap();
                wait(0.05).await;
            }
            pens[0].owner.clone()
        };
        let owner = grow(20, &mut eager).await;
        tree.follow(&mut sleepy).await.unwrap();
        let export = tree.export(None, Some(Duration::from_secs(8)), Format::Arrow);
        let meanwhile = async {
            grow(30, &mut eager).await;
            cluster.restart(&owner).await;
            grow(200, &mut eager).await
        };
        let (exported, _) = tokio::join!(biased; export, meanwhile);
        assert!(exported.unwrap().len() < 100);
        let manifest = world.inspect(&world.stored(Object::Manifest)[0]);
        assert!(!manifest.contains("end: 0,"), "some runs are archived");
        tree.follow(&mut sleepy).await.unwrap();
        assert_eq!(sleepy.seen, eager.seen);
    });
}

#[test]
fn a_follower_gets_only_the_new_nodes_of_an_excerpt() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        cluster.kill("compact-0");
        let query = SearchQuery { filter: EventFilter::of_kinds(["crash"]), ..SearchQuery::default() };
        let (mut pen, mut follower) = (Pen::start(&tree, 1).await, Follower { query, ..Follower::default() });
        pen.write_alike(1000, None, b"").await;
        for _ in 0..2 {
            tree.follow(&mut follower).await.unwrap();
            let mut crash = Payloads::default();
            crash.push(None, [Event { kind: "crash", time: None, body: b"" }]);
            let id = tree.model.lock().add(pen.stream, pen.tip, crash);
            pen.send(id..id + 1).await;
        }
        cluster.restart("compact-0").await;
        fall_silent(&cluster).await;
        assert!(world.stored(Object::Data).iter().any(|key| world.inspect(key).contains("excerpt of")));
        cluster.restart_all().await;
        tree.follow(&mut follower).await.unwrap();
    });
}

#[test]
fn all_pages_of_children_come_from_the_first_ones_snapshot() {
    for is_merged in [false, true] {
        story(|world| async move {
            let (tree, mut pens) = two_partitions(&world, Settings::tiny()).await;
            let parent = pens[0].write(1).await;
            // In each pen, children in five blocks.
            let mut fork = async || {
                let mut children = Vec::new();
                for turn in 0..10 {
                    pens[turn % 2].tip = Some(parent);
                    children.push(pens[turn % 2].write(10).await - 9);
                }
                if is_merged {
                    fall_silent(&tree.cluster).await;
                }
                children.sort_unstable();
                children
            };
            let page = async |cursor| {
                let query = ChildrenQuery { limit: 1, cursor, ..ChildrenQuery::default() };
                let ask = move |node: Node| async move { node.children("main", parent, query).await };
                tree.cluster.call("query-0", ask).await.unwrap()
            };
            let (before, mut last) = (fork().await, page(None).await);
            fork().await;
            let mut found = last.rows.ids;
            while last.cursor.is_some() {
                last = page(last.cursor).await;
                found.extend(last.rows.ids);
            }
            assert_eq!(found, before);
        });
    }
}

#[test]
fn a_token_is_refused_by_another_tree_of_the_same_name() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let search = |since: Option<&str>| {
            let query = SearchQuery { since: since.map(str::to_owned), ..SearchQuery::default() };
            cluster.call("query-0", |node| async move { node.search("main", query).await })
        };
        // It names no history, by which the next tree could tell it from its own.
        let first = search(Some(SearchQuery::NOW)).await.unwrap();
        Pen::start(&tree, 5).await;
        let now = search(Some(SearchQuery::NOW)).await.unwrap();
        assert!(now.rows.is_empty() && search(now.since.as_deref()).await.unwrap().rows.is_empty());
        tree.drop_tree().await;
        Pen::start(&tree.create_again(1).await, 50).await;
        for token in [first.since.as_deref(), now.since.as_deref(), Some("s123"), Some("7")] {
            assert_eq!(search(token).await.unwrap_err().code, Code::BadRequest);
        }
    });
}

#[test]
fn the_newest_crash_is_the_last_committed_whatever_its_id() {
    story(|world| async move {
        let (tree, mut pens) = two_partitions(&world, Settings::tiny()).await;
        for turn in [0, 1, 1, 0, 1, 0] {
            let crash = write(&tree, &mut pens[turn], logs(3).chain([("crash", "boom")])).await;
            for _before_and_after_merges in 0..2 {
                assert_eq!(
                    tree.counts(&crashes(Selection::default())).await.unwrap().groups[0].newest,
                    crash
                );
                fall_silent(&tree.cluster).await;
            }
        }
    });
}

#[test]
fn the_newest_crash_is_the_last_committed_whatever_the_clocks_and_however_fast_the_store() {
    const DAY_MS: i64 = 86_400_000;
    for latency_ms in [10, 0] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 1]).await;
            for (name, days) in [("ingest-0", -1), ("ingest-1", 1), ("query-0", 1), ("compact-0", -1)] {
                cluster.kill(name);
                cluster.restart_with_clock_error(name, days * DAY_MS).await;
            }
            wait(30.0).await;
            tree.grow_to(4).await;
            let mut pens = Vec::new();
            for partition in 0..4 {
                pens.push(pen_in(&tree, partition).await);
            }
            world.store.faults.lock().latency_ms = latency_ms;
            world.network.faults.lock().latency_ms = latency_ms / 10;
            wait(2.0).await;
            for (first, second) in (0..4).flat_map(|first| (0..4).map(move |second| (first, second))) {
                write(&tree, &mut pens[first], [("crash", "boom")]).await;
                let last = write(&tree, &mut pens[second], [("crash", "boom")]).await;
                let group = &tree.counts(&crashes(Selection::default())).await.unwrap().groups[0];
                assert_eq!(group.newest, last);
                assert!(group.newest_ms.abs_diff(world.unix_ms()) < 5000);
            }
            assert!(pens.iter().any(|pen| pen.owner != pens[0].owner));
        });
    }
}

/// The other nodes restart during the pause, and take their time from a store whose clock has stepped forward.
#[test]
fn the_newest_crash_is_the_one_that_a_paused_owner_commits_as_it_wakes() {
    for (paused, other) in [("ingest-0", "ingest-1"), ("ingest-1", "ingest-0")] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 0]).await;
            tree.grow_to(2).await;
            wait(2.0).await;
            let mut pens = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
            for pen in &mut pens {
                write(&tree, pen, logs(1)).await;
            }
            pens.sort_by_key(|pen| pen.owner != paused);
            let [mut sleeper, mut rival] = pens;
            assert_eq!([&*sleeper.owner, &*rival.owner], [paused, other]);
            (sleeper.via, rival.via) = (paused.into(), other.into());

            cluster.pause(paused);
            *world.store.clock_error_ms.lock() = 60_000;
            cluster.kill("query-0");
            cluster.restart(other).await;
            write(&tree, &mut rival, [("crash", "boom")]).await;
            world.network.faults.lock().latency_ms = 0;
            cluster.resume(paused);
            let last = write(&tree, &mut sleeper, [("crash", "boom")]).await;
            cluster.restart("query-0").await;
            assert_eq!(tree.counts(&crashes(Selection::default())).await.unwrap().groups[0].newest, last);
        });
    }
}

/// The store's clock is put right by an hour before each restore, and the cluster's time with it.
#[test]
fn the_newest_crash_is_later_than_all_that_were_restored() {
    story(|world| async move {
        *world.store.clock_error_ms.lock() = 7_200_000;
        let (tree, mut pens) = two_partitions(&world, Settings::tiny()).await;
        let (cluster, mut last) = (&tree.cluster, write(&tree, &mut pens[0], [("crash", "boom")]).await);
        let newest = async || tree.counts(&crashes(Selection::default())).await.unwrap().groups[0].newest;
        for partition in [1, 0] {
            cluster.back_up("backup", "main").await.unwrap();
            cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
            cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
            wait(1.0).await;
            world.stored(Object::Roster).iter().for_each(|key| world.store.bucket.lock().delete(key));
            *world.store.clock_error_ms.lock() -= 3_600_000;
            cluster.restore("main").await.unwrap();
            cluster.restart_all().await;
            assert_eq!(newest().await, last);
            last = write(&tree, &mut pen_in(&tree, partition).await, [("crash", "boom")]).await;
            assert_eq!(newest().await, last);
        }
    });
}

/// A trunk of 3,000 with a fault half way, and 30 branches from another stream that each end in a crash.
async fn campaign(world: &Arc<World>) -> (Arc<Tree>, Vec<NodeId>) {
    let settings = Settings {
        block_nodes: 32,
        block_bytes: 8192,
        file_bytes: 1 << 20,
        page_rows: 64,
        ..Settings::tiny()
    };
    let (tree, [mut trunk, mut branches]) =
        two_partitions(world, Settings { rare_kinds_share: 16, subtree_rounds: 32, ..settings }).await;
    let mut forks = Vec::new();
    for step in 0..30 {
        let fault = (step == 15).then_some(("fault", "kill 3"));
        forks.push(write(&tree, &mut trunk, fault.into_iter().chain(logs(100))).await);
        branches.tip = trunk.tip;
        write(&tree, &mut branches, logs(200).chain([("crash", ["lost", "stuck"][step % 2])])).await;
    }
    (tree, forks)
}

#[test]
fn cost_follows_the_answer_and_not_the_tree() {
    stories(0..1, |world| async move {
        let (tree, forks) = campaign(&world).await;
        let whole = cold_bytes(&tree, tree.export(None, None, Format::Arrow)).await;
        let (all, query) = (EventFilter::default(), crashes(Selection::default()));
        let small = CountsQuery {
            selection: Selection { under: Some(forks[29] - 39), ..Selection::default() },
            ..Default::default()
        };
        let costs = [
            cold_bytes(&tree, async { assert_eq!(tree.counts(&query).await.unwrap().total, 30) }).await,
            cold_bytes(&tree, async {
                assert_eq!(tree.children(forks[7], &all, 100).await.unwrap().len(), 2)
            })
            .await,
            cold_bytes(&tree, async { assert_eq!(tree.counts(&small).await.unwrap().total, 241) }).await,
        ];
        assert!(costs.iter().all(|&cost| cost < whole / 6), "{costs:?} of {whole} bytes");

        let path = |to_time| {
            let filter = EventFilter { regex: "line".parse().ok(), to_time, ..EventFilter::default() };
            let (tree, leaf, query) = (&tree, forks[29], PathQuery { filter, ..PathQuery::default() });
            async move { tree.narrowed_path("query-0", leaf, &query, Format::Json).await.unwrap() }
        };
        let (early, all) = (cold_bytes(&tree, path(Some(100))).await, cold_bytes(&tree, path(None)).await);
        assert!(early < all, "spans of later times are skipped: {early} of {all} bytes");
    });
}

#[test]
fn counts_by_kind_read_few_events_and_equal_those_that_read_all() {
    story(|world| async move {
        let settings = Settings { block_nodes: 16, ..Settings::for_memory(1 << 30) };
        let (tree, mut pens) = two_partitions(&world, settings).await;
        let line = || String::from_iter((0..3000).map(|_| char::from(b'a' + tree.dice().roll(0..26u8))));
        for round in 0..12 {
            // The shallowest, first and newest of each kind lie in blocks that others fill.
            let kind = |at| match (round, at) {
                (3..9, 150..155) => "fault",
                (_, ..20) => "boot",
                _ => "log",
            };
            let (lines, pen) = (Vec::from_iter((0..300).map(|at| (kind(at), line()))), &mut pens[round % 2]);
            pen.tip.take_if(|_| round == 6);
            write(&tree, pen, lines.iter().map(|(kind, line)| (*kind, &line[..]))).await;
        }
        for kinds in [None, EventFilter::of_kinds(["log", "fault"]).kinds] {
            let [quick, slow] = [None, Some("!".into())].map(|not_contains| {
                let filter = EventFilter { kinds: kinds.clone(), not_contains, ..EventFilter::default() };
                CountsQuery { filter, ..CountsQuery::default() }
            });
            assert_eq!(tree.counts(&quick).await.unwrap(), tree.counts(&slow).await.unwrap());
            let costs =
                [cold_bytes(&tree, tree.counts(&quick)).await, cold_bytes(&tree, tree.counts(&slow)).await];
            assert!(costs[0] < costs[1] / 2, "{costs:?}");
        }
    });
}

#[test]
fn a_triage_finds_the_fault_with_or_without_excerpts() {
    stories(0..1, |world| async move {
        let (tree, forks) = campaign(&world).await;
        fall_silent(&tree.cluster).await;
        let triage = async || {
            let after_kill = |within| Selection {
                preceded_by: Some(["fault".to_owned()].into()),
                preceded_by_contains: Some(b"kill".into()),
                within,
                ..Selection::default()
            };
            for (within, total) in [(None, 15), (Some(501), 3), (Some(500), 2)] {
                assert_eq!(tree.counts(&crashes(after_kill(within))).await.unwrap().total, total);
            }
            let query =
                OutcomesQuery { filter: EventFilter::of_kinds(["crash"]), ..OutcomesQuery::default() };
            assert_eq!(tree.outcomes(forks[29], &query).await.unwrap().forks.len(), 30);
            ask_every_question(&tree).await;
        };
        triage().await;

        // A file ends with its excerpts.
        let files =
            world.stored(Object::Data).into_iter().filter(|key| world.inspect(key).contains("excerpt of"));
        let files = Vec::from_iter(files);
        files
            .iter()
            .for_each(|key| world.store.bucket.lock().damage(key, |bytes| *bytes.last_mut().unwrap() ^= 1));
        tree.cluster.restart_all().await;
        triage().await;
        assert!(
            !files.is_empty() && tree.cluster.verify(tree.name).await.unwrap().problems.len() == files.len()
        );
    });
}

#[test]
fn a_crowd_of_heavy_questions_on_a_small_node_all_get_their_answers() {
    story(|world| async move {
        let settings =
            Settings { memory_bytes: 8 << 20, block_nodes: 2, block_bytes: 16 << 10, ..Settings::tiny() };
        let (tree, [mut pen, _]) = two_partitions(&world, settings).await;
        let dump = "x".repeat(4 << 10);
        for _ in 0..20 {
            write(&tree, &mut pen, (0..50).map(|node| (["fault", "crash"][node % 2], &*dump))).await;
        }
        let ask = async |turn: u32| {
            let (preceded_by, within) =
                (Some(["fault".to_owned()].into()), turn.is_multiple_of(2).then_some(1));
            let query = crashes(Selection { preceded_by, within, ..Selection::default() });
            assert_eq!(tree.counts(&query).await.unwrap().total, 500);
            assert_eq!(tree.export(None, None, Format::Arrow).await.unwrap().len(), 1000);
        };
        futures::future::join_all((0..10).map(ask)).await;
    });
}

/// Nothing precedes any hit, so each one's whole path must be looked at, as each leaf's must for a union.
#[test]
fn a_node_without_a_cache_does_not_look_up_the_same_ancestors_for_each_path() {
    for stored_levels in [[12, 13, 14, 17], [1, 2, 3, 4]] {
        story(move |world| async move {
            let starved = Settings { most_cache_bytes: 0, lookups_in_flight: 2, ..Settings::tiny() };
            let settings = Settings { memory_bytes: 1 << 20, block_nodes: 2, stored_levels, ..starved };
            let (tree, [mut pen, _]) = two_partitions(&world, settings).await;
            for _ in 0..10 {
                write(&tree, &mut pen, logs(40)).await;
            }
            write(&tree, &mut pen, [("crash", "at last")]).await;
            fall_silent(&tree.cluster).await;
            world.store.faults.lock().latency_ms = 30;
            let selection =
                Selection { preceded_by: Some(["crash".to_owned()].into()), ..Selection::default() };
            let query = SearchQuery { selection, limit: 1000, ..SearchQuery::default() };
            let search = async {
                tree.follow(&mut Follower { query, ..Follower::default() }).await.unwrap();
            };
            let requests = world.store.requests_during(search).await.len();
            assert!(requests < 4 * 400, "{requests} requests for a search of 400 nodes");

            let leaves = Leaves::Ids((0..100).map(|above| pen.leaf() - above).collect());
            let query = PathsQuery { leaves, path: PathQuery::default() };
            let union = async { tree.paths(&query, Format::Json).await.unwrap() };
            let requests = world.store.requests_during(union).await.len();
            assert!(requests < 4 * 400, "{requests} requests for a union of 400 nodes");
        });
    }
}

/// No path here has a link in a stored level, so hits share only their highest.
#[test]
fn a_node_with_hardly_any_cache_counts_what_is_preceded_in_time() {
    story(|world| async move {
        let starved = Settings {
            memory_bytes: 8 << 20,
            most_cache_bytes: 20_000,
            lookups_in_flight: 2,
            ..Settings::tiny()
        };
        let settings = Settings { block_nodes: 2, stored_levels: [12, 13, 14, 17], ..starved };
        let (tree, mut pens) = two_partitions(&world, settings).await;
        for turn in 0..100 {
            pens[turn % 2].tip = pens[1 - turn % 2].tip.filter(|_| turn % 10 > 0);
            pens[turn % 2].write(24).await;
        }
        fall_silent(&tree.cluster).await;
        world.store.faults.lock().latency_ms = 30;
        let selection = Selection { preceded_by: Some(["metric".to_owned()].into()), ..Selection::default() };
        let began = tokio::time::Instant::now();
        tree.counts(&CountsQuery { selection, ..CountsQuery::default() }).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
    });
}

/// One fork has a child in each of 40 streams, which nobody has in memory.
#[test]
fn a_walk_down_a_subtree_looks_its_branches_up_side_by_side() {
    story(|world| async move {
        let (cluster, tree) =
            scene_with(&world, [1, 1, 1], Settings { most_cache_bytes: 0, ..Settings::tiny() }).await;
        let fork = Pen::start(&tree, 5).await.leaf();
        for _ in 0..40 {
            let mut pen = Pen::open(&tree, "query-0").await;
            pen.tip = Some(fork);
            pen.write(1).await;
        }
        fall_silent(&cluster).await;
        world.store.faults.lock().latency_ms = 100;
        let began = world.now();
        let plan =
            cluster.call("query-0", move |node| async move { node.export_plan("main", Some(fork)).await });
        assert_eq!(plan.await.unwrap().parts.len(), 1);
        assert!(world.now() - began < Duration::from_secs(4), "it took {:?}", world.now() - began);
    });
}

#[test]
fn streams_of_large_nodes_take_turns_and_a_stalled_one_holds_up_none() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let mut pen = Pen::start(&tree, 3).await;
        for _ in 0..2 {
            pen.write_alike(1, None, &vec![b'x'; 4 << 20]).await;
        }
        let leaf = pen.write(3).await;
        let read = |is_union: bool, pause: f64| {
            cluster.call("query-0", move |node| async move {
                let paths = PathsQuery { leaves: Leaves::Ids(vec![leaf]), path: PathQuery::default() };
                let mut chunks = match is_union {
                    true => node.paths("main", paths, Format::Json).await?,
                    false => node.export("main", ExportQuery::Whole { under: None }, Format::Json).await?,
                };
                let (began, mut body) = (tokio::time::Instant::now(), Vec::new());
                while let Some(chunk) = chunks.try_next().await? {
                    assert!(chunk.len() <= 1 << 20, "a client holds {} bytes", chunk.len());
                    body.push(chunk);
                    wait(if body.len() == 20 { pause } else { 0.02 }).await;
                }
                Ok((reply::decode_chunks(Format::Json, body)?, began.elapsed()))
            })
        };
        for stalls_union in [false, true] {
            let (stalled, steady) = tokio::join!(biased; read(stalls_union, 15.0), read(!stalls_union, 0.0));
            let ((stalled, _), (steady, took)) = (stalled.unwrap(), steady.unwrap());
            assert!(took < Duration::from_secs(10), "{took:?}");
            for rows in [stalled, steady] {
                let model = tree.model.lock();
                assert_eq!(BTreeSet::from_iter(&rows.ids).len(), 8);
                assert!(
                    rows.ids
                        .iter()
                        .zip(rows.payloads.iter())
                        .all(|(&id, got)| got == model[id].payload.get(0))
                );
            }
        }
    });
}

#[test]
fn paths_whose_spans_list_megabytes_of_kinds_are_resolved_a_stretch_at_a_time() {
    stories(0..1, |world| async move {
        let sizes = Settings { block_bytes: 1 << 20, file_bytes: 1 << 20, ..Settings::tiny() };
        let settings = Settings { page_rows: 1024, table: Settings::for_memory(0).table, ..sizes };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::start(&tree, 1).await;
        let kind = |number: u64| format!("{number:0250}");
        let write_wide = async |pen: &mut Pen, nodes: u64| {
            let start = tree.model.lock().next_id(pen.stream);
            for node in 0..nodes {
                let (kinds, mut payload) =
                    (Vec::from_iter((0..60).map(|at| kind(node % 80 * 60 + at))), Payloads::default());
                payload.push(None, kinds.iter().map(|kind| Event { kind, time: None, body: b"" }));
                pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, payload));
            }
            pen.send(start..start + nodes).await;
            write(&tree, pen, [("crash", "boom")]).await
        };
        let fork = write_wide(&mut pen, 100).await;
        let leaf = write_wide(&mut pen, 500).await;
        pen.tip = Some(fork);
        let other = write_wide(&mut pen, 500).await;
        fall_silent(&cluster).await;

        let filter = EventFilter::of_kinds(["crash"]);
        for (matching_only, last) in [(false, None), (true, None), (true, Some(2))] {
            let path = PathQuery { filter: filter.clone(), matching_only, last, ..PathQuery::default() };
            tree.narrowed_path("query-0", leaf, &path, Format::Arrow).await.unwrap();
            tree.paths(&PathsQuery { leaves: Leaves::Ids(vec![leaf, other]), path }, Format::Arrow)
                .await
                .unwrap();
        }
        let ancestor =
            cluster.call("query-0", |node| async move { node.common_ancestor("main", &[leaf, other]).await });
        assert_eq!(ancestor.await.unwrap().map(|ancestor| ancestor.id), Some(fork));
        let preceded_by = Some([kind(7)].into());
        tree.counts(&crashes(Selection { preceded_by, under: Some(fork), ..Selection::default() }))
            .await
            .unwrap();
        tree.search(&EventFilter::of_kinds((0..40).map(|at| kind(121 * at))), 100).await.unwrap();
        let description =
            cluster.call("query-0", |node| async move { node.describe_tree("main").await }).await.unwrap();
        let wide = description.events_by_kind.iter().filter(|(kind, _)| kind.len() == 250);
        assert_eq!((wide.clone().count(), wide.map(|(_, events)| events).sum::<u64>()), (4800, 1100 * 60));
    });
}

#[test]
fn questions_that_come_together_check_no_old_slot_for_their_snapshots() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        Pen::start(&tree, 1).await.write_slowly(40).await;
        let slots_read = async |questions: u32| {
            cluster.restart("query-0").await;
            let plan = async |number: u32| {
                wait(0.01 * f64::from(number)).await;
                cluster
                    .call("query-0", |node| async move { node.export_plan("main", None).await })
                    .await
                    .unwrap()
            };
            let ask = async { drop(futures::future::join_all((0..questions).map(plan)).await) };
            reads_of(&world.store.requests_during(ask).await, Object::Slot)
        };
        let (alone, together) = (slots_read(1).await, slots_read(20).await);
        assert!(together < alone + 5 * 20, "{together} reads together and {alone} alone");
    });
}
