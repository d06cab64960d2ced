//! Scans that are spread over the query nodes. No question here is asked twice: a helper's fate is never an error.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_engine::{Evaluator, Node, Outputs, Reduce};
use rootline_protocol::sql::{Finding, Found, Scan, Within, messages};
use rootline_protocol::{
    CountsQuery, EventFilter, GroupBy, NodeId, OutcomesQuery, Result, Role, SearchQuery, Selection,
};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, World};

use crate::kit::*;
use crate::sql::{assert_agrees, evaluate, events, forest, grow, scanned};

const HELPERS: [&str; 3] = ["query-1", "query-2", "query-3"];
const QUESTIONS: usize = 9;

struct Scene {
    tree: Arc<Tree>,
    pens: Vec<Pen>,
    /// What one query node has answered alone.
    answers: Vec<String>,
}

impl Scene {
    async fn new(world: &Arc<World>) -> Scene {
        let (tree, mut pens) = forest(world).await;
        grow(&tree, &mut pens, 150).await;
        for _ in 0..4 {
            pens[3].write_alike(20, None, b"late").await;
        }
        fall_silent(&tree.cluster).await;
        let mut scene = Scene { tree, pens, answers: Vec::new() };
        for question in 0..QUESTIONS {
            scene.answers.push(scene.ask(question).await.unwrap());
        }
        for _ in HELPERS {
            scene.tree.cluster.add(Role::Query).await;
        }
        wait(2.0).await;
        scene
    }

    async fn ask(&self, question: usize) -> Result<String> {
        let (tree, saved) = (&self.tree, self.tree.model.lock().saved()[..1000].to_vec());
        // A small subtree would be walked by one node.
        let leaf = *saved.iter().max_by_key(|&&id| tree.model.lock()[id].depth).unwrap();
        let root = tree.model.lock().lineage(leaf)[0];
        let kinds = |kinds: &[&str]| EventFilter::of_kinds(kinds.iter().copied());
        let after_fault = Selection { preceded_by: kinds(&["fault"]).kinds, ..Selection::default() };
        let counts = async |filter, selection, group_by| {
            let query = CountsQuery { filter, selection, group_by, limit: None };
            let ask = |node: Node| async move { node.counts("main", query).await };
            Ok(format!("{:?}", tree.cluster.call("query-0", ask).await?))
        };
        match question {
            0 => counts(EventFilter::default(), Selection::default(), GroupBy::Kind).await,
            1 => counts(kinds(&["log"]), Selection { under: Some(root), ..after_fault }, GroupBy::Body).await,
            2 => counts(kinds(&["log"]), Selection { within: Some(3), ..after_fault }, GroupBy::Body).await,
            3 => {
                let selection = Selection { preceded_by_contains: Some("needle".into()), ..after_fault };
                counts(kinds(&["log", "crash"]), selection, GroupBy::Kind).await
            }
            4 => {
                let query = OutcomesQuery { filter: kinds(&["crash", "log"]), ..OutcomesQuery::default() };
                let ask = move |node: Node| async move { node.outcomes("main", leaf, query).await };
                Ok(format!("{:?}", tree.cluster.call("query-0", ask).await?))
            }
            5 => {
                // Only the last ids match, so it comes to a sweep, which finds more than a page.
                let filter = EventFilter { contains: Some("late".into()), ..EventFilter::default() };
                let (mut query, mut ids) =
                    (SearchQuery { filter, limit: 25, ..SearchQuery::default() }, Vec::new());
                loop {
                    let sent = query.clone();
                    let ask = |node: Node| async move { node.search("main", sent).await };
                    let page = tree.cluster.call("query-0", ask).await?;
                    ids.extend(page.rows.ids);
                    query.cursor = page.cursor;
                    if query.cursor.is_none() {
                        assert_eq!(ids.len(), 80);
                        return Ok(format!("{ids:?}"));
                    }
                }
            }
            6 | 7 => {
                let scan = events(if question == 6 { Within::Tree } else { Within::Under(root) });
                let ask = move |Evaluator { tables, .. }| {
                    let scan = scan.clone();
                    async move { scanned(&tables, &scan).await.map(Some) }
                };
                Ok(evaluate(tree, ask).await?.join("\n"))
            }
            _ => {
                let chosen = Vec::from_iter(BTreeSet::from_iter(saved.into_iter().step_by(2)));
                let ask = move |Evaluator { tables, .. }| {
                    let chosen = chosen.clone();
                    async move { tables.ancestors(chosen).await.map(Some) }
                };
                Ok(format!("{:?}", evaluate(tree, ask).await?))
            }
        }
    }

    async fn assert_answers(&self, question: usize) {
        assert_eq!(self.ask(question).await.as_ref(), Ok(&self.answers[question]), "question {question}");
    }

    /// The reads of data files by each query node.
    async fn reads_during(&self, period: impl Future<Output = ()>) -> [usize; 4] {
        let requests = self.tree.world().store.requests_during(period).await;
        std::array::from_fn(|node| {
            let name = format!("query-{node}");
            requests.iter().filter(|request| request.is_from(&name) && request.reads(Object::Data)).count()
        })
    }
}

#[test]
fn four_nodes_share_each_question_and_answer_as_one_does() {
    story(|world| async move {
        let scene = Scene::new(&world).await;
        for question in 0..QUESTIONS {
            let reads = scene.reads_during(scene.assert_answers(question)).await;
            assert!(!reads.contains(&0), "question {question} has left a node idle: {reads:?}");
        }
        assert_agrees(&scene.tree, 0.0, false).await;
    });
}

#[test]
fn a_helper_that_dies_pauses_or_is_cut_off_costs_time_and_never_a_row() {
    story(|world| async move {
        let (scene, dice) = (Scene::new(&world).await, &world.dice);
        let (cluster, mut helpers) = (&scene.tree.cluster, HELPERS.map(String::from));
        for (question, fault) in
            (0..QUESTIONS).flat_map(|question| (0..4).map(move |fault| (question, fault)))
        {
            let (place, delay) = (dice.roll(0..helpers.len()), dice.roll(0..40) as f64 / 1000.0);
            let helper = &helpers[place];
            let at_work = hold(&world, helper, |request| request.reads(Object::Data));
            let strike = async {
                at_work.sprung().await;
                at_work.release();
                wait(delay).await;
                match fault {
                    0 => cluster.kill(helper),
                    1 => cluster.pause(helper),
                    2 => world.network.cut(helper, "query-0"),
                    // Its reports arrive, and the parts that it is given do not.
                    _ => world.network.cut("query-0", helper),
                }
            };
            // A helper that has just started may come too late for a small sweep.
            let ask = async {
                while at_work.catches() == 0 {
                    scene.assert_answers(question).await;
                }
            };
            tokio::join!(biased; ask, strike);
            match fault {
                1 => cluster.resume(helper),
                2 => world.network.mend(helper, "query-0"),
                3 => world.network.mend("query-0", helper),
                _ => {}
            }
            // An address that fails again and again is on probation for minutes, and a new one serves at once.
            cluster.kill(helper);
            helpers[place] = cluster.add(Role::Query).await;
            wait_until_presumed_dead().await;
        }
    });
}

#[test]
fn a_slow_helper_only_does_less() {
    story(|world| async move {
        let scene = Scene::new(&world).await;
        let mut times = Vec::new();
        for is_slow in [false, false, true] {
            let stuck = hold(&world, "query-1", move |request| is_slow && request.reads(Object::Data));
            let began = world.now();
            scene.assert_answers(6).await;
            times.push(world.now() - began);
            assert_eq!(stuck.catches() > 0, is_slow);
            stuck.release();
        }
        assert!(times[2] < 2 * times[1], "{times:?}");
    });
}

#[test]
fn helpers_read_the_leaders_snapshot_although_later_appends_are_merged_in() {
    story(|world| async move {
        let Scene { tree, mut pens, .. } = Scene::new(&world).await;
        let later = async {
            wait(1.0).await;
            grow(&tree, &mut pens, 20).await;
        };
        tokio::join!(biased; assert_agrees(&tree, 6.0, false), later);
    });
}

#[test]
fn helpers_stop_when_the_caller_leaves() {
    story(|world| async move {
        let scene = Scene::new(&world).await;
        let never_read = |Evaluator { tables, .. }| async move {
            let _paused = tables.scan(events(Within::Tree)).await?;
            wait(0.5).await;
            Ok(Some(()))
        };
        let stuck = HELPERS.map(|helper| hold(&world, helper, |request| request.reads(Object::Data)));
        evaluate(&scene.tree, never_read).await.unwrap();
        wait(1.5).await;
        assert!(stuck.iter().all(|trap| trap.catches() > 0));
        stuck.iter().for_each(|trap| trap.release());
        assert_eq!(scene.reads_during(wait(10.0)).await, [0; 4]);
    });
}

#[test]
fn helpers_send_what_the_steps_of_a_scan_leave() {
    story(|world| async move {
        let scene = Scene::new(&world).await;
        let ids_in = |encoded: &[u8]| messages::decode::<Found>(encoded).unwrap().ids;
        let add_up = move |findings: Outputs<Bytes>| {
            let sum = findings.try_fold(0, move |sum: NodeId, found| {
                std::future::ready(Ok(ids_in(&found).into_iter().fold(sum, NodeId::wrapping_add)))
            });
            stream::once(sum).map_ok(|sum| Bytes::from(messages::encode(&sum))).boxed()
        };
        // The third has no way to take them, so it does not help.
        for helper in &HELPERS[..2] {
            let start = move |_: &Scan, _| Ok(Box::new(add_up) as Reduce);
            world.network.listener(helper).unwrap().1.reduce_with(Box::new(start));
        }
        let sum = async |steps: Option<Bytes>| {
            let scan = Scan { steps, ..events(Within::Tree) };
            let ask = move |Evaluator { tables, .. }| {
                let scan = scan.clone();
                async move {
                    let ids = tables.scan(scan).await?.1.map_ok(|finding| match finding {
                        Finding::Rows(found) => ids_in(&found),
                        Finding::Totals(_) => panic!("it does not count"),
                        Finding::Reduced(sum) => vec![messages::decode(&sum).unwrap()],
                    });
                    Ok(Some(ids.try_concat().await?.into_iter().fold(0, NodeId::wrapping_add)))
                }
            };
            evaluate(&scene.tree, ask).await.unwrap()
        };
        let whole = sum(None).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let reads = scene.reads_during(async { assert_eq!(sum(Some("add".into())).await, whole) }).await;
        assert_eq!(reads.map(|reads| reads > 0), [true, true, true, false]);
    });
}

/// A known issue: nobody takes over the share of the node that was asked.
#[test]
#[should_panic(expected = "the scan waits for its leader")]
fn a_slow_leader_only_does_less() {
    story(|world| async move {
        let scene = Scene::new(&world).await;
        // It reads what it needs for the plan, and is stuck once a helper is at work.
        let has_begun = OnceLock::new();
        let stuck = world.store.trap_all(Mishap::SlowRequest, move |request| {
            if request.reads(Object::Data) && HELPERS.contains(&&*request.caller) {
                has_begun.get_or_init(|| ());
            }
            request.reads(Object::Data) && request.is_from("query-0") && has_begun.get().is_some()
        });
        let answered = tokio::time::timeout(Duration::from_secs(20), scene.ask(6)).await;
        assert!(stuck.catches() > 0);
        assert!(answered == Ok(Ok(scene.answers[6].clone())), "the scan waits for its leader");
    });
}
