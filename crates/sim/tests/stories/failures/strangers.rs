//! Nodes of another cluster turn up, on a copy of the store or on a store of their own. Or one of several
//! stand-ins is emptied.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rootline_engine::{Environment, Node, VerifyOptions, stripe_of};
use rootline_protocol::Role;
use rootline_sim::layout::{Object, SlotKey};
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Bucket, Process, World};
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

async fn members(cluster: &Cluster, via: &str) -> Vec<String> {
    let status = cluster.call(via, |node| async move { Ok(node.cluster_status()) }).await.unwrap();
    status.members.into_iter().map(|member| member.url).collect()
}

async fn open_stream(node: Node) -> rootline_protocol::Result<String> {
    Ok(node.open_stream("main").await?.owner)
}

#[test]
fn a_node_on_a_copy_founds_its_own_cluster_and_takes_no_append_from_the_original() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        tree.grow_to(4).await;
        cluster.add_stranger("copy", Role::Ingest, "copy", copy_of(&world)).await;
        for _ in 0..12 {
            assert_eq!(Pen::start(&tree, 3).await.owner, "ingest-0");
            wait(1.0).await;
        }
        assert_eq!(members(&cluster, "query-0").await, ["ingest-0", "query-0", "compact-0"]);
        assert_eq!(members(&cluster, "copy").await, ["copy"]);
        assert_intact(&tree).await;
    });
}

/// The copy's roster names the original's ingest node, which is running.
#[test]
fn a_node_on_a_copy_forwards_nothing_to_the_original() {
    story(|world| async move {
        let (cluster, _) = scene(&world, [1, 1, 1]).await;
        cluster.add_stranger("copy", Role::Query, "copy", copy_of(&world)).await;
        for _ in 0..3 {
            assert!(cluster.call("copy", open_stream).await.is_err_and(|error| error.is_retryable()));
        }
        assert_eq!(world.stored(Object::Slot), [""; 0]);
    });
}

#[test]
fn a_stranger_at_a_dead_owners_address_takes_no_append() {
    for is_copy in [true, false] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            let mut pen = Pen::start(&tree, 3).await;
            cluster.kill("ingest-0");
            let bucket = if is_copy { copy_of(&world) } else { Bucket::default() };
            let stranger = cluster.add_stranger("ingest-0", Role::Ingest, "ingest-0", bucket).await;
            let ids = pen.number(3);
            for _ in 0..4 {
                assert!(tree.append("query-0", ids.clone()).await.is_err_and(|error| error.is_retryable()));
            }
            assert_eq!(members(&cluster, "query-0").await, ["query-0", "compact-0"]);
            assert_eq!(members(&cluster, "ingest-0").await, ["ingest-0"]);
            stranger.kill();
            cluster.restart("ingest-0").await;
            pen.send(ids).await;
            assert_intact(&tree).await;
        });
    }
}

/// The copy has the witnesses of all who poll the stranger, which has lost the same coordinator as they have.
#[test]
fn a_stranger_has_no_vote_and_takes_no_roster() {
    stories(0..12, |world| async move {
        let (cluster, tree) = scene(&world, [3, 1, 1]).await;
        tree.grow_to(4).await;
        cluster.kill("ingest-0");
        cluster.kill("ingest-1");
        cluster.add_stranger("ingest-1", Role::Ingest, "ingest-1", copy_of(&world)).await;
        for _ in 0..100 {
            wait(0.1).await;
            let roster = world.inspect("members/roster");
            let is_seated = |id: &str| roster.contains(id);
            let witnesses = world.stored(Object::Witness);
            let ids =
                witnesses.iter().map(|key| u64::from_str_radix(&key["witnesses/".len()..], 16).unwrap());
            assert_eq!(ids.filter(|id| is_seated(&id.to_string())).count(), roster.matches("url:").count());
        }
        assert_eq!(members(&cluster, "query-0").await, ["ingest-2", "query-0", "compact-0"]);
        assert_eq!(members(&cluster, "ingest-1").await, ["ingest-1"]);
    });
}

#[test]
fn a_repair_of_a_copy_tells_no_node_of_the_original() {
    story(|world| async move {
        let (tree, _) = built_trunk(&world, rootline_engine::Settings::tiny()).await;
        let manifest = world.stored(Object::LevelsManifest).remove(0);
        let repair = async |site: &Arc<World>| {
            site.store.bucket.lock().damage(&manifest, Vec::clear);
            let (process, peers) =
                (Process::new(site, "verify"), Process::new(&world, "verify").environment().peers);
            let options = VerifyOptions {
                repair: true,
                levels_only: true,
                settings: tree.cluster.settings.lock().clone(),
            };
            let found =
                rootline_engine::verify(Environment { peers, ..process.environment() }, "main", options);
            process.call(found).await.unwrap().waits_for_cluster
        };
        assert!(repair(&world.elsewhere(copy_of(&world))).await);
        assert!(!repair(&world).await);
        fall_silent(&tree.cluster).await;
        assert_eq!(world.stored(Object::Witness).len(), 3);
    });
}

const STRIPES: usize = 3;

async fn striped_scene(world: &Arc<World>) -> (Arc<Cluster>, Arc<Tree>) {
    *world.store.stripes.lock() = Some(STRIPES);
    let (cluster, tree) = scene(world, [1, 1, 0]).await;
    cluster.excuses_stops.store(true, Ordering::Relaxed);
    (cluster, tree)
}

/// Spares the roster, which would give the loss away.
fn empty_stripe(world: &World, stripe: usize) {
    let is_lost = |key: &&str| stripe_of(&(*key).into(), STRIPES) == stripe && *key != "members/roster";
    copy_of(world).keys().filter(is_lost).for_each(|key| world.store.bucket.lock().delete(key));
}

#[test]
fn a_node_stops_whichever_of_several_stores_is_emptied() {
    for stripe in 0..STRIPES {
        story(|world| async move {
            let (cluster, _) = striped_scene(&world).await;
            empty_stripe(&world, stripe);
            wait(2.0).await;
            for name in ["ingest-0", "query-0"] {
                let asked = cluster.call(name, |node| async move { node.incarnation("other").await }).await;
                assert!(asked.is_err_and(|error| error.is_retryable()) && cluster.has_stopped(name));
            }
        });
    }
}

#[test]
fn a_witness_that_one_of_several_stores_has_lost_stops_nobody() {
    story(|world| async move {
        let (cluster, tree) = striped_scene(&world).await;
        let lost = world.stored(Object::Witness).remove(0);
        world.store.bucket.lock().delete(&lost);
        wait(2.0).await;
        for name in ["ingest-0", "query-0"] {
            let _either_way = cluster.call(name, |node| async move { node.incarnation("other").await }).await;
            assert!(!cluster.has_stopped(name), "a lost witness stops nobody");
        }
        cluster.add(rootline_protocol::Role::Compact).await;
        Pen::start(&tree, 3).await;
        assert_intact(&tree).await;
    });
}

/// The two slots before may both be in other stores.
#[test]
fn a_busy_owner_acknowledges_nothing_into_an_emptied_store() {
    stories(0..24, |world| async move {
        let (cluster, tree) = striped_scene(&world).await;
        let mut pen = Pen::open(&tree, "ingest-0").await;
        for _ in 0..world.dice.roll(60..70) {
            pen.write(1).await;
        }
        *cluster.excuses_corrupt.lock() = true;
        let last = SlotKey::parse(&world.stored(Object::Slot).pop().unwrap()).unwrap();
        let next = last.next().keys()[world.dice.roll(0..2usize)].clone();
        empty_stripe(&world, stripe_of(&next.into(), STRIPES));
        assert!(tree.append("ingest-0", pen.number(1)).await.is_err());
    });
}

/// Files are replaced and collected with no grace.
#[test]
fn merges_in_several_stores_stop_nobody() {
    story(|world| async move {
        *world.store.stripes.lock() = Some(STRIPES);
        let (_, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 5).await;
        for _ in 0..100 {
            pen.write(3).await;
        }
        assert_intact(&tree).await;
    });
}
