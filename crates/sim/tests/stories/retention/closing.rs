//! A closed tree has all that was ever acknowledged, and nothing comes later.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::Settings;
use rootline_protocol::{Code, TreeState};
use rootline_sim::layout::Object;
use rootline_sim::persist;
use rootline_sim::workload::bare_batch;
use rootline_sim::world::Mishap;

use crate::kit::*;

#[test]
fn a_closed_tree_refuses_what_is_new_and_confirms_what_is_saved() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        let mut pen = Pen::start(&tree, 30).await;
        let (saved, before) = (pen.stream..pen.leaf() + 1, tree.describe("query-0").await.unwrap());
        assert!(
            before.state == TreeState::Open
                && before.created_ms.is_some_and(|ms| Some(ms) <= before.last_write_ms)
        );
        tree.close().await;
        tree.close().await;

        let new = pen.number(3);
        for via in ["ingest-0", "ingest-1", "query-0"] {
            tree.append(via, saved.clone()).await.unwrap();
            for ids in [new.clone(), saved.start..new.end] {
                assert_eq!(tree.append(via, ids).await.unwrap_err().code, Code::Closed);
            }
            tree.append_wrongly(via, bare_batch(saved.start, vec![None; 5]), Code::Conflict).await.unwrap();
            assert_eq!(tree.open_stream(via).await.unwrap_err().code, Code::Closed);
            let create = |partitions| {
                cluster.call(via, move |node| async move { node.create_tree("main", partitions).await })
            };
            assert_eq!((create(None).await, create(Some(1)).await), (Ok(()), Ok(())));
            assert_eq!(create(Some(2)).await.unwrap_err().code, Code::Closed);
        }
        assert_intact(&tree).await;

        tree.drop_tree().await;
        Pen::start(&tree.create_again(1).await, 5).await;
    });
}

#[test]
fn a_close_among_busy_writers_tells_each_what_is_saved() {
    stories(0..12, |world| async move {
        let (cluster, tree) = scene(&world, [2, 1, 1]).await;
        tree.grow_to(3).await;
        let mut writers = Vec::new();
        for partition in 0..3 {
            let mut pen = pen_in(&tree, partition).await;
            writers.push(world.spawn(async move {
                loop {
                    let (ids, tree) = (pen.number(2), &pen.tree);
                    if let Err(error) =
                        persist(|| async { tree.append(&tree.cluster.any(), ids.clone()).await }).await
                    {
                        return error.code;
                    }
                }
            }));
        }
        world.store.faults.lock().rates = vec![(Mishap::LostReply, 0.1), (Mishap::LandsLate, 0.02)];
        tokio::time::sleep(world.dice.delay(2000)).await;
        let crash = async {
            tokio::time::sleep(world.dice.delay(300)).await;
            cluster.restart(&cluster.any()).await
        };
        tokio::join!(biased; tree.close(), crash);
        for writer in writers {
            assert_eq!(writer.await.unwrap(), Code::Closed);
        }
        world.store.faults.lock().rates.clear();
        world.store.all_writes_landed().await;
        cluster.restart_all().await;
        rootline_sim::workload::read_back(&tree).await;
    });
}

#[test]
fn a_stalled_owner_adds_nothing_to_a_closed_tree() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 30).await;
        let commit = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        let append = pen.attempt("ingest-0", 5);
        commit.sprung().await;
        cluster.pause("ingest-0");
        tree.model.lock().close_requested = true;
        cluster.call("query-0", |node| async move { node.close_tree("main", None).await }).await.unwrap();
        commit.release();
        cluster.resume("ingest-0");
        assert!(append.await.unwrap().is_err());
        tree.close().await;
        assert_eq!(tree.model.lock().saved().len(), 30);
        assert_intact(&tree).await;
    });
}

#[test]
fn a_takeover_that_has_passed_all_its_checks_opens_no_epoch_in_a_closed_tree() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        // The first write seals the manifest, and the second opens the epoch.
        let writes = AtomicUsize::new(0);
        let opening = hold(&world, "ingest-0", move |request| {
            request.writes(Object::Manifest) && writes.fetch_add(1, Relaxed) > 0
        });
        let opener = tree.clone();
        let open = world.spawn(async move { opener.open_stream("ingest-0").await });
        opening.sprung().await;
        tree.model.lock().close_requested = true;
        cluster.call("query-0", |node| async move { node.close_tree("main", None).await }).await.unwrap();
        opening.release();
        assert_eq!(open.await.unwrap().unwrap_err().code, Code::Closed);
    });
}

#[test]
fn a_writer_finishes_a_close_whose_node_has_died() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        // So that the close loses no race with the owner's own write.
        wait(1.0).await;
        tree.model.lock().close_requested = true;
        let begun = world.store.trap_next(Mishap::SlowReply, |request| {
            request.is_from("query-0") && request.writes(Object::Descriptor)
        });
        let close = cluster.call("query-0", |node| async move { node.close_tree("main", None).await });
        let kill = async {
            begun.sprung().await;
            cluster.kill("query-0");
        };
        assert!(tokio::join!(biased; close, kill).0.is_err());
        wait(10.0).await;
        assert_eq!(pen.attempt("ingest-0", 5).await.unwrap().unwrap_err().code, Code::Closed);
        assert_eq!(tree.describe("ingest-0").await.unwrap().state, TreeState::Closed);
    });
}

#[test]
fn a_late_close_leaves_the_names_next_tree_alone_and_a_restored_tree_stays_closed() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let first = cluster.call("query-0", |node| async move { node.identify("main").await }).await;
        let first = Some(first.unwrap().incarnation.into());
        tree.drop_tree().await;
        let tree = tree.create_again(1).await;
        let late = cluster.call("query-0", move |node| async move { node.close_tree("main", first).await });
        assert_eq!(late.await.unwrap_err().code, Code::UnknownTree);
        let pen = Pen::start(&tree, 5).await;

        tree.close().await;
        cluster.back_up("backup", "main").await.unwrap();
        cluster.call("query-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        cluster.restore("main").await.unwrap();
        assert_eq!(tree.open_stream("query-0").await.unwrap_err().code, Code::Closed);
        tree.path("query-0", pen.leaf()).await.unwrap();
    });
}

#[test]
fn a_close_waits_for_a_hanging_upload_only_until_its_owner_gives_that_up() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        let _hangs = hold(&world, "ingest-0", |request| request.writes(Object::Slot));
        tree.model.lock().close_requested = true;
        let _append = pen.attempt("query-0", 1);
        wait(0.5).await;
        let began = world.now();
        persist(|| cluster.call("query-0", |node| async move { node.close_tree("main", None).await }))
            .await
            .unwrap();
        let took = world.now() - began;
        assert!(took.as_secs() < cluster.settings.lock().store_deadline.as_secs() + 3, "{took:?}");
    });
}

/// As when other closers and a merge take each of its turns.
#[test]
fn a_close_outlasts_refused_writes_where_a_name_takes_one_write_a_second() {
    for (object, passing) in [(Object::Manifest, 0), (Object::Descriptor, 0), (Object::Descriptor, 1)] {
        story(|world| async move {
            let settings = Settings { one_write_a_second: true, ..Settings::for_memory(512 << 20) };
            let (cluster, tree) = scene_with(&world, [1, 1, 0], settings.clone()).await;
            Pen::start(&tree, 5).await;
            wait(2.0).await;
            let writes = AtomicUsize::new(0);
            let refusals = world.store.trap_all(Mishap::Throttle, move |request| {
                request.writes(object) && writes.fetch_add(1, Relaxed) >= passing
            });
            let relent = async {
                refusals.sprung().await;
                wait(settings.store_deadline.as_secs_f64() + 1.0).await;
                refusals.release();
            };
            let close = cluster.call("query-0", |node| async move { node.close_tree("main", None).await });
            tokio::join!(biased; close, relent).0.unwrap();
            assert_eq!(tree.describe("query-0").await.unwrap().state, TreeState::Closed);
        });
    }
}
