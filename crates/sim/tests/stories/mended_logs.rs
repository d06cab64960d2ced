//! `verify --repair` replaces slots of a log. However late it is, it replaces none that the log needs.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rootline_engine::{Node, VerifyOptions, verify};
use rootline_protocol::{Role, SearchQuery};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Process, Request, World};

use crate::kit::*;
use crate::restores::Backup;

/// A stopped cluster's log with a gap, and these two slots after it. Nothing shows that they are strays.
async fn log_with_a_gap(world: &Arc<World>) -> (Arc<Tree>, Pen, Vec<String>) {
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    let mut pen = Pen::start(&tree, 5).await;
    let (backup, tip) = (Backup::of(&tree), pen.tip);
    for _ in 0..3 {
        pen.write(5).await;
    }
    cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
    wait(1.0).await;
    let (later, before) =
        (world.commits().last_chunk::<2>().unwrap().to_vec(), world.store.bucket.lock().clone());
    backup.restore(&tree);
    pen.tip = tip;
    let evidence = [Object::Witness, Object::LogEnd].map(|object| world.stored(object)).concat();
    let mut bucket = world.store.bucket.lock();
    evidence.iter().for_each(|key| bucket.delete(key));
    for key in &later {
        bucket.put(&key.as_str().into(), before.get(key).unwrap().1, &Default::default(), 0).unwrap();
    }
    drop(bucket);
    (tree, pen, later)
}

#[test]
fn a_late_repair_spares_the_slots_that_were_acknowledged_after_another() {
    let steps: [fn(&Request) -> bool; 2] = [Request::is_write, |request| request.range.is_none()];
    for is_held in steps {
        story(|world| async move {
            let (tree, mut pen, later) = log_with_a_gap(&world).await;
            let step = hold(&world, "slow", move |request| {
                later.iter().any(|key| key == request.key.as_ref()) && is_held(request)
            });
            let process = Process::new(&world, "slow");
            let slow = world.spawn(async move {
                let options = VerifyOptions { repair: true, ..Default::default() };
                process.call(verify(process.environment(), "main", options)).await
            });
            step.sprung().await;
            let found = tree.cluster.repair("main").await.unwrap();
            assert!(found.problems.is_empty() && found.repairs[1].contains("has moved"), "{found:?}");

            tree.cluster.restart_all().await;
            for _ in 0..3 {
                pen.write(5).await;
            }
            step.release();
            assert_eq!(slow.await.unwrap().unwrap().problems, [""; 0]);
            tree.cluster.add(Role::Compact).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_repairs_request_that_lands_again_spares_the_slots_that_were_acknowledged_since() {
    story(|world| async move {
        let (tree, mut pen, later) = log_with_a_gap(&world).await;
        let late = world.store.trap_next(Mishap::LandsLate, move |request| {
            request.is_write() && request.key.as_ref() == later[1]
        });
        assert_eq!(tree.cluster.repair("main").await.unwrap().problems, [""; 0]);
        late.sprung().await;

        tree.cluster.restart_all().await;
        for _ in 0..3 {
            pen.write(5).await;
        }
        late.release();
        world.store.all_writes_landed().await;
        tree.cluster.add(Role::Compact).await;
        assert_intact(&tree).await;
    });
}

#[test]
fn a_repair_writes_a_damaged_newest_fence_again_and_keeps_its_bytes() {
    let harms: [fn(&mut Vec<u8>); 4] =
        [|bytes| bytes[0] ^= 1, |bytes| *bytes.last_mut().unwrap() ^= 1, |bytes| bytes.push(0), Vec::clear];
    for harm in harms {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            Pen::start(&tree, 5).await;
            fall_silent(&cluster).await;
            let fence = world.stored(Object::Slot).pop().unwrap();
            let bytes = |key: &String| world.store.bucket.lock().get(key).unwrap().1;
            world.store.bucket.lock().damage(&fence, harm);
            let damaged = bytes(&fence);

            let found = cluster.repair("main").await.unwrap();
            assert!(found.problems.is_empty() && found.repairs[0].contains(&fence), "{found:?}");
            assert_eq!(Vec::from_iter(world.stored(Object::SetAside).iter().map(bytes)), [damaged]);
            assert_intact(&tree).await;
        });
    }
}

/// A gap takes a repair. The last slots are given up with the record of the log's end alone.
#[test]
fn a_merge_of_slots_that_were_given_up_is_not_published() {
    for is_gap in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 0]).await;
            let mut pen = Pen::start(&tree, 5).await;
            let (backup, tip) = (Backup::of(&tree), pen.tip);
            for _ in 0..3 {
                pen.write(5).await;
            }
            let later = world.commits().last_chunk::<2>().unwrap().to_vec();

            // The claim and its seal pass.
            let swaps = AtomicUsize::new(0);
            let publish = hold(&world, "compact-0", move |request| {
                request.writes(Object::Manifest) && swaps.fetch_add(1, Relaxed) >= 2
            });
            cluster.add(Role::Compact).await;
            publish.sprung().await;
            cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
            let (commits, mut store) = (world.commits(), world.store.bucket.lock().clone());
            let lost = commits[commits.len() - 3..].iter().filter(|key| !is_gap || !later.contains(key));
            lost.chain(&world.stored(Object::LogEnd)).for_each(|key| store.delete(key));
            backup.restore(&tree);
            (*world.store.bucket.lock(), pen.tip) = (store, tip);
            if is_gap {
                assert_eq!(cluster.repair("main").await.unwrap().problems, [""; 0]);
                assert!(!world.inspect(&world.stored(Object::Manifest)[0]).contains("Merge("));
            }

            for name in ["ingest-0", "query-0"] {
                cluster.restart(name).await;
            }
            pen.write(5).await;
            publish.release();
            world.store.all_writes_landed().await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_void_that_lands_below_the_floor_spares_a_token() {
    story(|world| async move {
        let (tree, mut pen, later) = log_with_a_gap(&world).await;
        let cluster = &tree.cluster;
        cluster.repair("main").await.unwrap();
        let void = world.store.bucket.lock().get(&later[1]).unwrap().1;

        cluster.restart_all().await;
        pen.write(5).await;
        let plan = |node: Node| async move { node.export_plan("main", None).await };
        let since = Some(cluster.call("query-0", plan).await.unwrap().since);
        pen.write(5).await;
        cluster.restart("ingest-0").await;
        pen.write(5).await;
        cluster.add(Role::Compact).await;
        fall_silent(cluster).await;
        assert!(!exists(&world, &later[1]));
        world.store.bucket.lock().put(&later[1].as_str().into(), void, &Default::default(), 0).unwrap();

        let query = SearchQuery { since, ..Default::default() };
        cluster.call("query-0", |node: Node| async move { node.search("main", query).await }).await.unwrap();
        assert_intact(&tree).await;
    });
}

#[test]
fn verify_names_a_file_with_bytes_after_its_last_frame() {
    for compact_nodes in [0, 1] {
        stories(0..2, |world| async move {
            let (cluster, tree) = scene(&world, [1, 1, compact_nodes]).await;
            Pen::start(&tree, 5).await;
            wait(20.0).await;
            let key = if compact_nodes == 0 { world.commits() } else { world.stored(Object::Data) }.remove(0);
            world.store.bucket.lock().damage(&key, |bytes| bytes.push(0));
            let problems = cluster.verify("main").await.unwrap().problems;
            assert!(problems.iter().any(|problem| problem.contains(&key)), "{problems:?}");
        });
    }
}
