//! A node's knowledge is old, and it is asked about something that it has not seen.

use std::time::Duration;

use rootline_engine::Settings;
use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::persist;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;

use crate::kit::*;

/// Manifests and descriptors are reread only when a proof needs it.
fn trusting() -> Settings {
    let minute = Duration::from_secs(60);
    Settings { manifest_refresh: minute, idle_after: minute, ..Settings::tiny() }
}

#[test]
fn a_reader_does_not_take_a_collected_slot_for_the_end_of_the_log() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 2, 1], trusting()).await;
        let readers = ["query-0", "query-1"];
        let mut pen = Pen::open(&tree, "ingest-0").await;
        let first = pen.write(5).await;
        for reader in readers {
            tree.path(reader, first).await.unwrap();
            cluster.pause(reader);
        }

        // The slots after those that the readers know are collected, and a newer one stays unmerged.
        pen.write_slowly(3).await;
        fall_silent(&cluster).await;
        cluster.kill("compact-0");
        let newest = pen.write(5).await;

        readers.iter().for_each(|reader| cluster.resume(reader));
        tree.path("query-0", newest).await.unwrap();
        assert_eq!(tree.describe("query-1").await.unwrap().nodes, 40);
    });
}

#[test]
fn a_deposed_owner_refuses_nothing_that_its_successor_saved() {
    for question in ["a new stream", "a new parent", "a new leaf", "a seal"] {
        story(|world| async move {
            let (_, tree) = scene_with(&world, [2, 1, 1], trusting()).await;
            let (mut old_pen, mut moved_pen) = (Pen::start(&tree, 5).await, Pen::start(&tree, 5).await);
            let deposed = old_pen.owner.clone();
            let darkness = keep_in_the_dark(&world, &deposed);
            wait_until_presumed_dead().await;
            let mut new_pen = Pen::start(&tree, 5).await;
            moved_pen.write(5).await;
            assert_eq!(new_pen.owner, rival_of(&deposed));

            match question {
                "a new stream" => {
                    new_pen.via = deposed;
                    new_pen.write(5).await;
                }
                "a new parent" => {
                    (old_pen.via, old_pen.tip) = (deposed, new_pen.tip);
                    old_pen.write(5).await;
                }
                "a new leaf" => drop(tree.path(&deposed, new_pen.leaf()).await.unwrap()),
                _ => assert_eq!(
                    persist(|| tree.seal(&deposed, moved_pen.stream)).await,
                    Ok(moved_pen.leaf() + 1)
                ),
            }
            darkness.release();
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_path_across_two_logs_is_whole_or_an_error_while_one_log_lags() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 0]).await;
        tree.grow_to(2).await;
        let mut pens = [pen_in(&tree, 0).await, pen_in(&tree, 1).await];
        let mut tip = None;
        for turn in 0..12 {
            pens[turn % 2].tip = tip;
            tip = Some(pens[turn % 2].write(3).await);
        }
        assert_ne!(pens[0].owner, pens[1].owner);
        cluster.restart("query-0").await;

        // The leaf's log can be read, but not its parents'.
        let slot = slot_of(&world, 0);
        let lag = hold(&world, "query-0", move |request| request.concerns_log_of(&slot));
        assert_eq!(tree.path("query-0", tip.unwrap()).await.unwrap_err().code, Code::Unavailable);
        lag.release();
        assert_eq!(tree.path("query-0", tip.unwrap()).await.unwrap().nodes, 36);
    });
}

#[test]
fn another_streams_node_is_no_parent_until_it_is_committed() {
    story(|world| async move {
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        tree.grow_to(2).await;
        let (mut parent_pen, mut child_pen) = (pen_in(&tree, 0).await, pen_in(&tree, 1).await);

        // One node owns both partitions, so it has the parent in memory while that commit hangs.
        let commit = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Slot));
        let _saved_later = parent_pen.attempt("ingest-0", 1);
        commit.sprung().await;
        child_pen.tip = parent_pen.tip;
        // The refusal waits for a commit too, which follows the parent's in the log.
        let child = child_pen.attempt("ingest-0", 1);
        wait(0.5).await;
        commit.release();
        let refusal = child.await.unwrap().unwrap_err();
        assert_eq!((refusal.code, refusal.parent), (Code::UnknownParent, parent_pen.tip));
        assert_intact(&tree).await;
    });
}

#[test]
fn a_node_that_remembers_a_dropped_tree_answers_from_its_successor() {
    story(|world| async move {
        let (cluster, old_tree) = scene_with(&world, [1, 3, 1], trusting()).await;
        let old_leaf = Pen::start(&old_tree, 5).await.leaf();
        for reader in ["query-1", "query-2"] {
            old_tree.path(reader, old_leaf).await.unwrap();
        }
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        old_tree.drop_tree().await;
        let tree = old_tree.create_again(1).await;
        let leaf = Pen::start(&tree, 7).await.leaf();

        tree.path("query-1", leaf).await.unwrap();
        assert_eq!(tree.describe("query-2").await.unwrap().nodes, 7);
    });
}

#[test]
fn a_node_that_remembers_a_dropped_tree_gives_receipts_for_its_successor() {
    story(|world| async move {
        let (cluster, _) = scene_with(&world, [1, 2, 1], trusting()).await;
        let open = |via| cluster.call(via, |node| async move { node.open_stream("main").await });
        let old = open("query-1").await.unwrap().tree;
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        cluster.call("query-0", |node| async move { node.create_tree("main", None).await }).await.unwrap();

        let new = open("query-0").await.unwrap().tree;
        assert_ne!(new, old);
        assert_eq!(open("query-1").await.unwrap().tree, new);
    });
}
