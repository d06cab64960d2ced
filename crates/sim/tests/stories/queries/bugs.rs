//! Bugs are counted exactly, at a cost that does not grow with the tree, whatever happens to the table of counts.

use std::sync::Arc;

use rootline_engine::{Author, Node, Settings};
use rootline_protocol::{
    Bugs, BugsQuery, Code, Event, MarkQuery, NodeId, Payloads, Rule, Status, Trees, Trend,
};
use rootline_sim::layout::Object;
use rootline_sim::workload::{assert_verified, fall_silent};
use rootline_sim::world::{Mishap, Request, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// Four crashes make a table due, and twelve make a question look for one.
pub async fn with_tables(world: &Arc<World>, compact_nodes: usize) -> (Arc<Tree>, Pen) {
    let (_, tree) =
        scene_with(world, [1, 1, compact_nodes], Settings { bug_table_nodes: 1024, ..Settings::tiny() })
            .await;
    let pen = Pen::open(&tree, "query-0").await;
    (tree, pen)
}

/// Appends a batch of nodes that each have this crash with another number, and returns the first.
pub async fn crash(pen: &mut Pen, nodes: u64, message: &str) -> NodeId {
    let start = pen.tree.model.lock().next_id(pen.stream);
    for id in start..start + nodes {
        let (body, mut payload) = (format!("{message} at {id:#x}"), Payloads::default());
        payload.push(None, [Event { kind: "crash", time: None, body: body.as_bytes() }]);
        pen.tip = Some(pen.tree.model.lock().add(pen.stream, pen.tip, payload));
    }
    pen.send(start..start + nodes).await;
    start
}

async fn counts(tree: &Tree) -> Vec<(String, u64)> {
    let bugs = tree.bugs(&BugsQuery::default()).await.unwrap().bugs;
    bugs.into_iter().map(|bug| (bug.text.replace(" at N", ""), bug.count)).collect()
}

/// Of a question to a node that has just started.
async fn cold_requests(tree: &Tree) -> Vec<Request> {
    tree.cluster.restart("query-0").await;
    let mut requests = tree.world().store.requests_during(async { drop(against(tree, None).await) }).await;
    requests.retain(|request| request.is_from("query-0"));
    requests
}

pub async fn against(tree: &Tree, other: Option<&str>) -> Bugs {
    let (name, query) = (tree.name, BugsQuery { against: other.map(String::from), ..BugsQuery::default() });
    let ask = || {
        let query = query.clone();
        tree.cluster
            .call("query-0", move |node: Node| async move { node.bugs(name, query, &Trees::All).await })
    };
    persist(ask).await.unwrap()
}

#[test]
fn the_cost_of_a_question_does_not_grow_with_the_tree() {
    story(|world| async move {
        let ((tree, mut pen), mut nodes) = (with_tables(&world, 2).await, 0);
        let first = crash(&mut pen, 1, "lost write").await;
        for more in [50, 200, 800] {
            nodes += more;
            crash(&mut pen, more, "lost write").await;
            fall_silent(&tree.cluster).await;
            let newest = crash(&mut pen, 1, "lost write").await;
            nodes += 1;
            let requests = cold_requests(&tree).await;
            assert!(reads_of(&requests, Object::Data) <= 4, "{nodes} nodes: {}", requests.len());
            let bug = &tree.bugs(&BugsQuery::default()).await.unwrap().bugs[0];
            assert_eq!((bug.count, bug.first, bug.newest), (nodes + 1, Some(first), Some(newest)));
        }
        assert!(world.stored(Object::Data).len() > 10);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_small_tree_costs_no_request_for_a_table() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 2).await;
        crash(&mut pen, 3, "lost write").await;
        fall_silent(&tree.cluster).await;
        assert_eq!(counts(&tree).await, [("lost write".into(), 3)]);
        assert!(!world.store.history.lock().iter().any(|request| request.concerns(Object::BugTable)));
    });
}

#[test]
fn the_first_crash_of_a_large_tree_needs_no_scan() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        pen.write_alike(3500, None, b"").await;
        fall_silent(&tree.cluster).await;
        tree.cluster.kill("compact-0");
        crash(&mut pen, 1, "lost write").await;
        assert_eq!(reads_of(&cold_requests(&tree).await, Object::Data), 0);
        assert_eq!(counts(&tree).await, [("lost write".into(), 1)]);
    });
}

#[test]
fn a_lost_or_damaged_table_costs_one_scan() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 200, "lost write").await;
        fall_silent(&tree.cluster).await;
        let table = world.stored(Object::BugTable).pop().unwrap();
        assert!(world.inspect(&table).contains("200 x \"lost write at N\""));
        for is_lost in [true, false] {
            match is_lost {
                true => world.store.bucket.lock().delete(&table),
                false => world.store.bucket.lock().damage(&table, |bytes| bytes[20] ^= 1),
            }
            assert_verified(&tree).await;
            assert!(reads_of(&cold_requests(&tree).await, Object::Data) > 0);
            assert_eq!(reads_of(&cold_requests(&tree).await, Object::Data), 0);
            assert_eq!(counts(&tree).await, [("lost write".into(), 200)]);
        }
    });
}

#[test]
fn a_question_is_answered_while_its_table_cannot_be_saved() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        let failing = world.store.trap_all(Mishap::Error, |request| request.writes(Object::BugTable));
        crash(&mut pen, 50, "lost write").await;
        wait(5.0).await;
        assert_eq!(counts(&tree).await, [("lost write".into(), 50)]);
        assert!(failing.catches() > 0);
    });
}

#[test]
fn a_table_of_appends_that_the_store_has_lost_is_not_believed() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 20, "kept").await;
        fall_silent(&tree.cluster).await;
        let (copy, tip) = (Backup::of(&tree), pen.tip);
        crash(&mut pen, 20, "lost").await;
        fall_silent(&tree.cluster).await;
        let key = world.stored(Object::BugTable).pop().unwrap();
        let table = world.store.bucket.lock().get(&key).unwrap().1;
        let put_back =
            || world.store.bucket.lock().put(&key.as_str().into(), table.clone(), &Default::default(), 0);

        tree.cluster.named(|_| true).iter().for_each(|name| tree.cluster.kill(name));
        copy.restore(&tree);
        tree.cluster.restart_all().await;
        fall_silent(&tree.cluster).await;
        put_back().unwrap();
        assert_eq!(counts(&tree).await, [("kept".into(), 20)]);

        // Now the log has the table's slots again, with other appends.
        pen.tip = tip;
        for _ in 0..3 {
            crash(&mut pen, 1, "other").await;
        }
        fall_silent(&tree.cluster).await;
        put_back().unwrap();
        assert_eq!(counts(&tree).await, [("kept".into(), 20), ("other".into(), 3)]);
    });
}

#[test]
fn a_restored_tree_has_the_bugs_of_its_backup() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 20, "kept").await;
        fall_silent(&tree.cluster).await;
        let (backup, acknowledged) = back_up(&tree).await.unwrap();
        crash(&mut pen, 20, "lost").await;
        assert_restores(&tree, backup, acknowledged).await;
        assert_eq!(counts(&tree).await, [("kept".into(), 20)]);
    });
}

#[test]
fn a_table_goes_with_its_tree_even_if_it_lands_after_the_collection() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 20, "lost write").await;
        fall_silent(&tree.cluster).await;
        let table = world.stored(Object::BugTable).pop().unwrap();
        world.store.bucket.lock().delete(&table);
        let late = hold(&world, "query-0", |request| request.writes(Object::BugTable));
        let cluster = tree.cluster.clone();
        world.spawn(async move {
            cluster
                .call(
                    "query-0",
                    |node| async move { node.bugs("main", BugsQuery::default(), &Trees::All).await },
                )
                .await
        });
        late.sprung().await;
        tree.drop_tree().await;
        wait(4.0).await;
        assert_eq!(world.stored(Object::Data), [""; 0]);
        late.release();
        wait(0.3).await;
        assert_eq!(world.stored(Object::BugTable).len(), 1);
        wait(30.0).await;
        assert_eq!(world.stored(Object::BugTable), [""; 0]);
    });
}

#[test]
fn too_many_signatures_are_refused_with_an_example_until_a_rule_joins_them() {
    stories(0..1, |world| async move {
        let settings = Settings { bug_table_nodes: 1024, ..Settings::for_memory(64 << 20) };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        let (start, words) = (pen.stream, "no such user ".repeat(60));
        for user in 0..5000u32 {
            let name =
                String::from_iter(user.to_string().bytes().map(|digit| char::from(digit + b'm' - b'0')));
            let (body, mut payload) = (format!("{words}@{name}"), Payloads::default());
            payload.push(None, [Event { kind: "crash", time: None, body: body.as_bytes() }]);
            tree.model.lock().add(start, None, payload);
        }
        pen.send(start..start + 5000).await;
        fall_silent(&cluster).await;
        let ask = |node: Node| async move { node.bugs("main", BugsQuery::default(), &Trees::All).await };
        let refusal = persist(|| cluster.call("query-0", ask)).await.unwrap_err();
        assert!(refusal.code == Code::TooLarge && refusal.message.contains("no such user @"), "{refusal}");

        let rules = [Rule::Mask("@[a-z]+".into())];
        let set = |node: Node| async move { node.set_rules("main", &rules, &Author::UNLIMITED).await };
        cluster.call("query-0", set).await.unwrap();
        assert_eq!(against(&tree, None).await.bugs[0].count, 5000);
    });
}

#[test]
fn new_rules_regroup_what_a_table_has_counted() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 20, "no account for alice").await;
        crash(&mut pen, 10, "no account for bob").await;
        fall_silent(&tree.cluster).await;
        assert_eq!(counts(&tree).await.len(), 2);
        let rules = [Rule::Mask("alice|bob".into())];
        let set = |node: Node| async move { node.set_rules("main", &rules, &Author::UNLIMITED).await };
        tree.cluster.call("ingest-0", set).await.unwrap();
        let bugs = against(&tree, None).await.bugs;
        assert_eq!((bugs.len(), &*bugs[0].text, bugs[0].count), (1, "no account for N at N", 30));
    });
}

#[test]
fn marks_outlive_their_tree_and_lost_replies_and_a_fixed_bug_that_returns_is_new() {
    story(|world| async move {
        let (monday, mut pen) = with_tables(&world, 1).await;
        for (message, nodes) in [("back", 30), ("gone", 20), ("known", 10), ("rare", 1)] {
            crash(&mut pen, nodes, message).await;
        }
        let tuesday = Tree::create(&monday.cluster, "main-2", 2).await;
        let mut pen = Pen::open(&tuesday, "query-0").await;
        for (message, nodes) in [("back", 30), ("known", 20), ("fresh", 10)] {
            crash(&mut pen, nodes, message).await;
        }
        let trends = |bugs: Bugs| Vec::from_iter(bugs.bugs.iter().map(|bug| bug.trend.unwrap()));
        let [new, ongoing] = [Trend::New, Trend::Ongoing];
        assert_eq!(
            trends(against(&tuesday, Some("main")).await),
            [ongoing, ongoing, new, Trend::Gone, Trend::Unseen]
        );

        world.store.faults.lock().rates = vec![(Mishap::LostReply, 0.3), (Mishap::LandsLate, 0.1)];
        let mark = async |(bug, status): (&rootline_protocol::Bug, Status)| {
            let signature = bug.signature;
            let mark = move |node: Node| async move {
                node.mark("main", signature, MarkQuery::new(status), &Author::UNLIMITED, &Trees::All).await
            };
            persist(|| async { monday.cluster.call(&monday.cluster.any(), mark).await }).await.unwrap()
        };
        let bugs = against(&monday, None).await.bugs;
        futures::future::join_all(bugs.iter().zip([Status::Fixed, Status::Fixed, Status::Known]).map(mark))
            .await;
        world.store.faults.lock().rates.clear();
        assert_eq!(against(&monday, None).await.new_bugs, 1);
        assert_eq!(trends(against(&tuesday, Some("main")).await)[..3], [new, ongoing, new]);

        monday.drop_tree().await;
        fall_silent(&monday.cluster).await;
        monday.cluster.restart_all().await;
        let after = against(&tuesday, None).await;
        let marks = Vec::from_iter(after.bugs.iter().map(|bug| (bug.status, bug.returned)));
        assert_eq!(
            (after.new_bugs, marks),
            (2, vec![(Status::Fixed, true), (Status::Known, false), (Status::None, false)])
        );
    });
}

#[test]
fn marks_survive_the_loss_of_either_copy_of_their_project() {
    story(|world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        for (marked, message) in ["first", "second", "third"].into_iter().enumerate() {
            crash(&mut pen, 1, message).await;
            let bugs = against(&tree, None).await.bugs;
            let signature = bugs.iter().find(|bug| bug.status == Status::None).unwrap().signature;
            let mark = move |node: Node| async move {
                node.mark("main", signature, MarkQuery::new(Status::Known), &Author::UNLIMITED, &Trees::All)
                    .await
            };
            tree.cluster.call(&tree.cluster.any(), mark).await.unwrap();

            let copy = world.stored(Object::Project).remove(marked % 2);
            world.store.bucket.lock().delete(&copy);
            let statuses = Vec::from_iter(against(&tree, None).await.bugs.iter().map(|bug| bug.status));
            assert_eq!(statuses, vec![Status::Known; marked + 1]);
        }
    });
}

#[test]
fn a_node_with_very_little_memory_makes_a_large_table() {
    stories(0..1, |world| async move {
        let settings = Settings { bug_table_nodes: 1, memory_bytes: 1 << 20, ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..200 {
            let word = |_| String::from_iter((0..9).map(|_| world.dice.roll('g'..='z')));
            crash(&mut pen, 1, &Vec::from_iter((0..200).map(word)).join(" ")).await;
        }
        fall_silent(&cluster).await;
        against(&tree, None).await;
    });
}
