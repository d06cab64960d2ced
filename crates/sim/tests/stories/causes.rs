//! A bug's causes depend only on the tree's nodes: not on its files, the node that is asked, or the store's faults.

use rootline_engine::{Node, Settings};
use rootline_protocol::{Causes, CausesQuery, Code, Event, Keep, Payloads, Rules};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;
use rootline_sim::{Tree, persist};

use crate::kit::*;

const FAULTS: [&str; 6] = ["kill 1", "cut 2", "pause 3", "skew 4", "drop 5", "flip 6"];

/// Each run goes on from an earlier one, and crashes if a cut is followed at once by a kill.
async fn fuzz(pen: &mut Pen, runs: usize) {
    let (tree, mut passed) = (pen.tree.clone(), vec![pen.tip]);
    let dice = &tree.world().dice;
    for _ in 0..runs {
        let (start, mut faults) = (tree.model.lock().next_id(pen.stream), Vec::new());
        pen.tip = dice.pick(&passed);
        for step in 1..=24 {
            let has_crashed = faults.ends_with(&["cut 2", "kill 1"]);
            let (kind, body) = match dice.chance(0.3) {
                _ if has_crashed => ("crash", "lost write 7"),
                true => ("fault", dice.pick(&FAULTS)),
                false => ("log", "step"),
            };
            faults.extend((kind == "fault").then_some(body));
            let mut payload = Payloads::default();
            payload.push(None, [Event { kind, time: None, body: body.as_bytes() }]);
            pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, payload));
            if has_crashed {
                break;
            }
            passed.extend((step == 24).then_some(pen.tip));
        }
        pen.send(start..pen.leaf() + 1).await;
    }
}

async fn causes(tree: &Tree, via: &str) -> Causes {
    let signature = Rules::default().signature(b"lost write 1");
    let ask = move |node: Node| async move { node.causes("main", signature, CausesQuery::default()).await };
    persist(|| tree.cluster.call(via, ask)).await.unwrap()
}

fn assert_planted(found: &Causes) {
    let [cause] = &found.causes[..] else { panic!("{found:?}") };
    assert_eq!(cause.events, ["cut N", "kill N"]);
    assert_eq!(cause.crashes + found.unexplained, found.total);
}

#[test]
fn causes_are_the_same_after_compaction_on_any_node_and_under_faults() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        cluster.kill("compact-0");
        fuzz(&mut Pen::open(&tree, "ingest-0").await, 300).await;
        let first = causes(&tree, "query-0").await;
        assert_planted(&first);

        cluster.restart("compact-0").await;
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;
        world.store.faults.lock().rates = vec![(Mishap::Error, 0.1), (Mishap::Throttle, 0.05)];
        for via in ["query-0", "ingest-0"] {
            assert_eq!(causes(&tree, via).await, first);
        }
    });
}

#[test]
fn causes_hold_while_the_tree_grows_and_count_what_was_acknowledged() {
    stories(0..1, |world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::open(&tree, "ingest-0").await;
        fuzz(&mut pen, 250).await;
        let ask = async {
            for _ in 0..3 {
                let crashes = tree.describe("query-0").await.unwrap().events_by_kind["crash"];
                let found = causes(&tree, "query-0").await;
                assert_planted(&found);
                assert!(found.total >= crashes);
            }
        };
        tokio::join!(biased; fuzz(&mut pen, 100), ask);
    });
}

#[test]
fn causes_outlive_a_pruning_and_one_that_removes_the_crashes() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        fuzz(&mut Pen::open(&tree, "ingest-0").await, 300).await;
        tree.close().await;
        let before = causes(&tree, "query-0").await;
        assert_planted(&before);
        for share in [1.0, 0.5] {
            let keep = Keep { sample: [("crash".to_owned(), share)].into(), ..Keep::default() };
            tree.run_pruning(&keep, false).await.unwrap();
            let (mut expected, example) = (before.clone(), before.causes[0].example.unwrap());
            let path = cluster
                .call("query-0", move |node| async move { node.common_ancestor("main", &[example]).await });
            if path.await.is_err_and(|error| error.code == Code::Removed) {
                (expected.causes[0].example, expected.causes[0].example_events) = Default::default();
            }
            assert_eq!(causes(&tree, "query-0").await, expected);
        }
        let query = CausesQuery { of: ["log".to_owned()].into(), ..CausesQuery::default() };
        let signature = Rules::default().signature(b"lost write 1");
        let biased =
            cluster.call("query-0", |node| async move { node.causes("main", signature, query).await });
        assert_eq!(biased.await.unwrap_err().code, Code::Removed);
    });
}

#[test]
fn a_pruning_that_has_no_memory_for_the_causes_removes_nothing() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(2 << 30)).await;
        let restart_with = async |memory| {
            *cluster.settings.lock() = Settings::for_memory(memory);
            cluster.restart("compact-0").await;
        };
        let mut pen = Pen::open(&tree, "ingest-0").await;
        let mut fault = Payloads::default();
        fault.push(None, [Event { kind: "fault", time: None, body: b"pause 3" }]);
        for _ in 0..130 {
            pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, fault.clone()));
        }
        pen.send(pen.stream..pen.leaf() + 1).await;
        fuzz(&mut pen, 2000).await;
        tree.close().await;
        let before = causes(&tree, "query-0").await;

        restart_with(128 << 20).await;
        let keep = Keep { kinds: ["crash".to_owned()].into(), ..Keep::default() };
        let error = tree.run_pruning(&keep, false).await.unwrap_err();
        assert!(
            error.message.contains("causes would be lost") && error.message.contains("memory"),
            "{error}"
        );
        assert_eq!(causes(&tree, "query-0").await, before);

        restart_with(2 << 30).await;
        tree.run_pruning(&keep, false).await.unwrap();
        assert_eq!(causes(&tree, "query-0").await, before);
    });
}
