//! A log gains slots faster than a node can read the store. The checked client sees to it that no answer lacks an acknowledged node.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_protocol::{Code, NodeId};
use rootline_sim::Tree;
use rootline_sim::world::World;
use tokio::time::timeout;

use crate::kit::*;

const READER: &str = "query-1";
/// What each of its requests to the store takes, in which the log gains about nine slots.
const ROUND: Duration = Duration::from_millis(350);

/// Runs `read` beside writers and merges, and gives it the newest acknowledged node and the owner's name.
async fn beside_a_busy_log(world: &Arc<World>, read: impl AsyncFnOnce(&Tree, &Cell<NodeId>, &str)) {
    let settings = Settings {
        commit_interval: Duration::from_millis(40),
        merge_interval: Duration::from_secs(1),
        light_merge_interval: Duration::from_secs(1),
        ..Settings::for_memory(256 << 20)
    };
    let (_cluster, tree) = scene_with(world, [2, 2, 1], settings).await;
    let mut pens = join_all((0..8).map(|_| Pen::start(&tree, 1))).await;
    let (newest, owner) = (&Cell::new(pens[0].leaf()), pens[0].owner.clone());
    world.store.faults.lock().is_like_s3 = true;
    let write = async |pen: &mut Pen| {
        loop {
            // Short paths, so that their rounds are those of finding the leaf.
            pen.tip = None;
            newest.set(pen.write(1).await);
        }
    };
    let read = async {
        tree.describe(READER).await.unwrap();
        world.store.faults.lock().slow_callers.insert(READER.into(), ROUND);
        wait(3.0).await;
        read(&tree, newest, &owner).await;
    };
    tokio::select! {
        biased;
        () = read => {}
        _ = join_all(pens.iter_mut().map(write)) => {}
    }
}

/// Asks each sort of question that needs the log's end.
async fn assert_answered_in(rounds: u32, tree: &Tree, newest: &Cell<NodeId>) {
    let kinds = BTreeSet::from(["never".to_owned()]);
    for question in ["description", "fresh leaf", "no node", "no key", "no kind"].repeat(3) {
        let ask = async {
            match question {
                "description" => drop(tree.describe(READER).await.unwrap()),
                "fresh leaf" => drop(tree.path(READER, newest.get()).await.unwrap()),
                "no node" => {
                    let absent = tree.path(READER, newest.get() + 100_000).await.map(drop);
                    assert_eq!(absent.unwrap_err().code, Code::UnknownNode);
                }
                "no key" => tree.find_key(READER, "never").await.unwrap(),
                _ => drop(tree.unknown_kinds(READER, &kinds).await.unwrap()),
            }
        };
        timeout(rounds * ROUND, ask).await.unwrap_or_else(|_| panic!("{question}: over {rounds} rounds"));
        wait(tree.dice().roll(0.0..2.0)).await;
    }
}

#[test]
fn a_proof_waits_only_for_the_pieces_that_were_on_their_way() {
    story(|world| async move {
        beside_a_busy_log(&world, async |tree, newest, _| assert_answered_in(15, tree, newest).await).await;
    });
}

#[test]
fn a_proof_does_not_chase_the_log_of_an_owner_that_it_cannot_ask() {
    story(|world| async move {
        beside_a_busy_log(&world, async |tree, newest, _| {
            // Any other node would pass its calls on.
            for node in ["ingest-0", "ingest-1", "query-0", "compact-0"] {
                world.network.cut(READER, node);
            }
            assert_answered_in(40, tree, newest).await;
        })
        .await;
    });
}

#[test]
fn a_proof_follows_a_busy_partition_to_its_next_owner() {
    story(|world| async move {
        beside_a_busy_log(&world, async |tree, newest, owner| {
            let freeze = async {
                wait(tree.dice().roll(0.0..3.0)).await;
                tree.cluster.pause(owner);
                wait_until_presumed_dead().await;
                tree.cluster.resume(owner);
            };
            futures::join!(assert_answered_in(40, tree, newest), freeze);
        })
        .await;
    });
}
