//! A bug's causes depend only on the tree's nodes: not on its files, the node that is asked, or the store's faults.

use rootline_engine::{Node, Settings};
use rootline_protocol::{Causes, CausesQuery, Code, Event, Keep, Payloads, Rules};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Dice, Mishap};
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

/// Each step is a parent's position, and perhaps an event.
type Steps = Vec<(Option<usize>, Option<(&'static str, &'static str)>)>;

/// Many of its runs begin alike, and some are equal throughout.
fn runs_with_twins(dice: &Dice) -> Steps {
    let (mut steps, mut starts) = (Steps::new(), vec![None]);
    for _ in 0..1500 {
        let (mut tip, mut faults) = (dice.pick(&starts), Vec::new());
        for _ in 0..6 {
            let fault = dice.chance(0.6).then(|| dice.pick(&FAULTS[..3]));
            let has_crashed = faults.ends_with(&["cut 2", "kill 1"]);
            let event =
                if has_crashed { Some(("crash", "lost write 7")) } else { fault.map(|it| ("fault", it)) };
            steps.push((tip.replace(steps.len()), event));
            faults.extend(fault);
            if has_crashed {
                break;
            }
            starts.extend((faults.is_empty() && dice.chance(0.2)).then_some(tip));
        }
    }
    steps
}

#[test]
fn trees_that_differ_only_in_their_ids_have_the_same_causes() {
    stories(0..1, |world| async move {
        let (_, mut tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        let (steps, mut answers, mut depths) = (runs_with_twins(&world.dice), Vec::new(), Vec::new());
        steps.iter().for_each(|(parent, _)| depths.push(parent.map_or(0, |parent| depths[parent] + 1)));
        for is_by_depth in [false, true] {
            let (mut pen, mut ids) = (Pen::open(&tree, "ingest-0").await, vec![0; steps.len()]);
            let mut order = Vec::from_iter(0..steps.len());
            order.sort_by_key(|&at| is_by_depth.then(|| (depths[at], !at)));
            for at in order {
                let ((parent, event), mut payload) = (steps[at], Payloads::default());
                payload
                    .push(None, event.map(|(kind, body)| Event { kind, time: None, body: body.as_bytes() }));
                ids[at] = tree.model.lock().add(pen.stream, parent.map(|parent| ids[parent]), payload);
            }
            pen.send(pen.stream..pen.stream + ids.len() as u64).await;
            let mut found = causes(&tree, "query-0").await;
            for cause in &mut found.causes {
                cause.example = None;
                cause.example_events.iter_mut().for_each(|event| event.id = 0);
            }
            assert!(found.sampled < found.total && !found.causes.is_empty(), "{found:?}");
            answers.push(found);
            tree.drop_tree().await;
            tree = tree.create_again(1).await;
        }
        assert_eq!(answers[0], answers[1]);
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
