//! A pruned tree never passes a part for the whole.

use std::collections::BTreeSet;
use std::sync::Arc;

use rootline_engine::{Node, Settings};
use rootline_protocol::{
    BugsQuery, CausesQuery, ChildrenQuery, Code, CountsQuery, Event, Keep, NodeId, Payloads, SearchQuery,
    Trees,
};
use rootline_sim::Tree;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::World;

use crate::kit::*;

/// Runs below one root, which it returns. Each bug has 20 crashes of this kind after a fault of its own, and 200 runs pass.
async fn campaign(world: &Arc<World>, settings: Settings, kind: &str, bugs: u8) -> (Arc<Tree>, NodeId) {
    let (_, tree) = scene_with(world, [1, 1, 1], settings).await;
    let mut pen = Pen::open(&tree, "query-0").await;
    let (stream, root) = (pen.stream, pen.write_alike(1, None, b"boot").await);
    let add = |parent, kind: &str, body: &str| {
        let mut payload = Payloads::default();
        payload.push(None, [Event { kind, time: None, body: body.as_bytes() }]);
        tree.model.lock().add(stream, Some(parent), payload)
    };
    for _ in 0..20 {
        let start = tree.model.lock().next_id(stream);
        for word in
            (0..bugs).map(|bug| format!("w{}{}", char::from(b'g' + bug / 8), char::from(b'g' + bug % 8)))
        {
            add(
                add(add(root, "log", "fork"), "fault", &format!("{word} disk")),
                kind,
                &format!("{word} failed"),
            );
        }
        for _ in 0..10 {
            add(add(add(root, "restart", "fork"), "fault", "delay packet"), "pass", "ok");
        }
        let end = tree.model.lock().next_id(stream);
        pen.send(start..end).await;
    }
    tree.close().await;
    (tree, root)
}

fn share_of(kind: &str, share: f64) -> Keep {
    Keep { sample: [(kind.to_owned(), share)].into(), ..Keep::default() }
}

fn kinds(names: &str) -> BTreeSet<String> {
    names.split(',').map(String::from).collect()
}

#[test]
fn a_pruned_tree_remembers_its_kinds_and_marks_its_short_lists() {
    stories(0..1, |world| async move {
        let (tree, root) = campaign(&world, Settings::for_memory(1 << 30), "crash", 3).await;
        tree.run_pruning(&share_of("crash", 1.0), false).await.unwrap();
        let check = move |node: Node| async move {
            let unknown = node.unknown_kinds("main", &kinds("pass,restart,panic")).await?;
            assert_eq!(Vec::from_iter(unknown.keys()), ["panic"]);
            let count =
                async |query| node.counts("main", CountsQuery::parse(query)?).await.map(|found| found.total);
            assert_eq!(count("kinds=crash,panic&not_preceded_by=restart").await, Ok(60));
            assert_eq!(count("kinds=crash&not_preceded_by=rstart").await.unwrap_err().code, Code::BadRequest);
            assert_eq!(count("kinds=pass").await.unwrap_err().code, Code::Removed);
            let bugs = node
                .bugs("main", BugsQuery { kinds: kinds("crash,panic"), ..BugsQuery::default() }, &Trees::All)
                .await?;
            assert_eq!((bugs.total, bugs.unknown_kinds.len()), (60, 1));
            for (query, is_thinned) in
                [("kinds=crash,panic", false), ("kinds=fault", true), ("kinds=pass", true), ("", true)]
            {
                assert_eq!(
                    node.search("main", SearchQuery::parse(query)?).await?.thinned,
                    is_thinned,
                    "{query}"
                );
            }
            assert!(node.children("main", root, ChildrenQuery::parse("kinds=crash")?).await?.thinned);
            assert!(node.export_plan("main", None).await?.thinned);
            Ok(())
        };
        tree.cluster.call("query-0", check).await.unwrap();
    });
}

#[test]
fn the_bugs_and_causes_of_a_named_kind_outlive_prunings_and_name_only_kept_nodes() {
    stories(0..2, |world| async move {
        let (tree, _) = campaign(&world, Settings::for_memory(1 << 30), "panic", 3).await;
        let findings = |node: Node| async move {
            let mut found = Vec::new();
            for bug in node
                .bugs("main", BugsQuery { kinds: kinds("crash,panic"), ..BugsQuery::default() }, &Trees::All)
                .await?
                .bugs
            {
                let query = CausesQuery { kinds: kinds("panic"), ..CausesQuery::default() };
                let cause = node.causes("main", bug.signature, query).await?.causes.remove(0);
                for id in [bug.first, bug.newest, bug.shallowest, cause.example].into_iter().flatten() {
                    node.common_ancestor("main", &[id]).await?;
                }
                let left = node
                    .search("main", SearchQuery::parse(&format!("kinds=panic&signature={}", bug.signature))?)
                    .await?;
                assert_eq!(bug.shallowest, left.rows.ids.first().copied());
                found.push((bug.text, bug.count, bug.newest_ms, cause.events));
            }
            Ok(found)
        };
        let before = tree.cluster.call("query-0", findings).await.unwrap();
        assert_eq!(before.len(), 3);
        for share in [1.0, 0.25, 0.01] {
            tree.run_pruning(&share_of("panic", share), false).await.unwrap();
            assert_eq!(tree.cluster.call("query-0", findings).await.unwrap(), before);
        }
    });
}

/// The seeds in which a pruning did not end in time were finding the causes of one bug after another.
#[test]
fn a_pruning_without_a_cache_on_a_slow_store_finds_the_causes_of_many_bugs_side_by_side() {
    stories(0..1, |world| async move {
        let (tree, _) =
            campaign(&world, Settings { most_cache_bytes: 0, ..Settings::tiny() }, "crash", 32).await;
        fall_silent(&tree.cluster).await;
        world.store.faults.lock().latency_ms = 150;
        let signature = tree.bugs(&BugsQuery::default()).await.unwrap().bugs[0].signature;
        let began = world.now();
        tree.cluster
            .call("query-0", move |node| async move {
                node.causes("main", signature, CausesQuery::default()).await
            })
            .await
            .unwrap();
        let (one_bug, began) = (world.now() - began, world.now());
        let stored = world.store.trap_next(rootline_sim::world::Mishap::SlowReply, |request| {
            request.is_write() && request.key.as_ref().ends_with("/findings")
        });
        let keep = share_of("crash", 1.0);
        tokio::select! { biased; _ = stored.sprung() => {}, _ = tree.run_pruning(&keep, false) => panic!("it has ended") };
        let all_bugs = world.now() - began;
        assert!(all_bugs < 8 * one_bug, "{all_bugs:?} for 32 bugs, and {one_bug:?} for one");
    });
}

#[test]
fn a_recovery_gives_up_lost_findings_and_a_backup_keeps_its_copy_of_them() {
    stories(0..2, |world| async move {
        let (tree, _) = campaign(&world, Settings::for_memory(1 << 30), "crash", 3).await;
        tree.run_pruning(&share_of("crash", 0.25), false).await.unwrap();
        let cluster = &tree.cluster;
        let bugs = async || {
            cluster.restart_all().await;
            let ask = |node: Node| async move { node.bugs("main", BugsQuery::default(), &Trees::All).await };
            let found = rootline_sim::persist(|| cluster.call("query-0", ask)).await;
            found
                .map(|found| Vec::from_iter(found.bugs.iter().map(|bug| bug.count)))
                .map_err(|error| error.code)
        };
        let findings = world.stored(rootline_sim::layout::Object::Findings).remove(0);
        cluster.back_up("backup", "main").await.unwrap();
        world.lose(&findings);
        let done = cluster.recover("main").await.unwrap();
        assert_eq!((done.replaced.len(), done.problems), (1, Vec::new()));
        assert_eq!(bugs().await, Err(Code::Removed));
        cluster.back_up("backup", "main").await.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        assert_eq!(bugs().await, Ok(vec![20; 3]));
    });
}

#[test]
fn a_recovery_and_its_dry_run_name_findings_that_read_as_damaged_and_leave_them() {
    stories(0..2, |world| async move {
        let (tree, _) = campaign(&world, Settings::for_memory(1 << 30), "crash", 3).await;
        tree.run_pruning(&share_of("crash", 0.25), false).await.unwrap();
        let findings = world.stored(rootline_sim::layout::Object::Findings).remove(0);
        let flip = || world.store.bucket.lock().damage(&findings, |bytes| *bytes.last_mut().unwrap() ^= 1);
        let sound = world.inspect(&findings);
        flip();
        for dry_run in [true, false] {
            let recover = |environment| rootline_engine::recover(environment, "main", dry_run);
            let done = tree.cluster.command("recover", recover).await.unwrap();
            assert_eq!(done.replaced, [""; 0]);
            assert!(done.problems.concat().contains(&findings), "{done:?}");
        }
        flip();
        assert_eq!(world.inspect(&findings), sound);
    });
}

#[test]
fn findings_of_an_earlier_pruning_are_damage_and_replace_no_backups_copy() {
    story(|world| async move {
        let (tree, _) = campaign(&world, Settings::for_memory(1 << 30), "crash", 3).await;
        let (cluster, mut stored) = (&tree.cluster, Vec::new());
        for rule in [keep("crash"), share_of("crash", 0.25)] {
            tree.run_pruning(&rule, false).await.unwrap();
            wait(60.0).await;
            let [key] = &world.stored(rootline_sim::layout::Object::Findings)[..] else { panic!() };
            stored.push((key.clone(), world.store.bucket.lock().get(key).unwrap().1));
        }
        cluster.back_up("backup", "main").await.unwrap();
        let (key, earlier) = (stored[1].0.as_str(), stored[0].1.clone());
        world.store.bucket.lock().put(&key.into(), earlier, &Default::default(), 0).unwrap();
        assert!(cluster.verify("main").await.unwrap().problems.concat().contains(key));
        cluster.back_up("backup", "main").await.unwrap();
        lose_the_store(&tree).await;
        cluster.restore("main").await.unwrap();
        assert_eq!(cluster.verify("main").await.unwrap().problems, [""; 0]);
    });
}
