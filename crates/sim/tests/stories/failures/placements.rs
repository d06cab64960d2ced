//! The roster's placement is struck while it changes. In the end every partition has its first owner again.

use std::sync::Arc;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Cluster, Tree};
use tokio::time::Instant;

use crate::kit::*;

/// More than one step of the mover takes, for each owner.
const PARTITIONS: u16 = 16;
const TREES: usize = 16;

async fn cluster_with_pens(world: &Arc<World>, trees: usize) -> (Arc<Cluster>, Vec<Pen>) {
    let cluster = Cluster::start(world, Settings::for_memory(4 << 30), [4, 1, 1]).await;
    wait(3.0).await;
    let start = async |number| {
        let tree = Tree::create(&cluster, format!("tree-{number}").leak(), PARTITIONS).await;
        let mut pens = Vec::new();
        for _ in 0..PARTITIONS {
            pens.push(Pen::start(&tree, 1).await);
        }
        pens
    };
    let pens = join_all((0..trees).map(start)).await.into_iter().flatten().collect();
    (cluster, pens)
}

/// Returns the longest wait, in seconds.
async fn write_during(pens: &mut [Pen], seconds: f64, fault: impl Future<Output = ()>) -> f64 {
    let began = Instant::now();
    let write = async |pen: &mut Pen| {
        let mut longest = 0.0f64;
        while began.elapsed().as_secs_f64() < seconds {
            wait(pen.tree.dice().roll(2.0..4.0)).await;
            let sent = Instant::now();
            pen.write(1).await;
            longest = longest.max(sent.elapsed().as_secs_f64());
        }
        longest
    };
    let waits = tokio::join!(biased; fault, join_all(pens.iter_mut().map(write))).1;
    waits.into_iter().fold(0.0, f64::max)
}

fn owners(pens: &[Pen]) -> Vec<String> {
    pens.iter().map(|pen| pen.owner.clone()).collect()
}

/// `ingest-1` dies and returns, and the `fault` comes when it has only a part of its partitions back.
fn in_mid_move(most_wait: f64, fault: impl AsyncFn(&Cluster) + Sync) {
    let fault = &fault;
    stories(0..1, |world| async move {
        let (cluster, mut pens) = cluster_with_pens(&world, TREES).await;
        write_during(&mut pens, 6.0, async {}).await;
        let before = owners(&pens);
        let faults = async {
            cluster.kill("ingest-1");
            wait(6.0).await;
            cluster.restart("ingest-1").await;
            wait(1.2).await;
            fault(&cluster).await;
        };
        let longest = write_during(&mut pens, 50.0, faults).await;
        assert!(longest < most_wait, "{longest}");
        assert!(owners(&pens) == before, "{:?}", owners(&pens));
        join_all(pens.iter().map(async |pen| pen.tree.path("query-0", pen.leaf()).await.unwrap())).await;
    });
}

async fn kill_for(cluster: &Cluster, nodes: &[&str], seconds: f64) {
    nodes.iter().for_each(|node| cluster.kill(node));
    wait(seconds).await;
    join_all(nodes.iter().map(|node| cluster.restart(node))).await;
}

#[test]
fn a_move_outlasts_its_coordinator_and_its_roster() {
    in_mid_move(4.0, async |cluster| {
        cluster.world.lose("members/roster");
        kill_for(cluster, &["ingest-0"], 5.0).await;
    });
}

#[test]
fn a_move_outlasts_all_heirs() {
    in_mid_move(6.0, async |cluster| kill_for(cluster, &["ingest-0", "ingest-2", "ingest-3"], 8.0).await);
}

#[test]
fn a_move_outlasts_all_owners() {
    let all = ["ingest-0", "ingest-1", "ingest-2", "ingest-3"];
    in_mid_move(12.0, async |cluster| kill_for(cluster, &all, 5.0).await);
}

#[test]
fn a_move_outlasts_owners_that_all_drain_at_once() {
    in_mid_move(8.0, async |cluster| {
        let roll = async |node| {
            cluster.drain(node).await;
            cluster.restart(node).await;
        };
        join_all(["ingest-0", "ingest-1", "ingest-2", "ingest-3"].map(roll)).await;
    });
}

/// The roster has moved on twice, as after six hours on a store with a limit of 10,000 versions.
fn a_new_node_joins_after_the_loss_of(lost: &'static [&'static str]) {
    story(|world| async move {
        let (cluster, mut pens) = cluster_with_pens(&world, 1).await;
        for key in ["members/roster", "members/roster.1"] {
            let full = world
                .store
                .trap_all(Mishap::OutOfVersions, move |it| it.is_write() && it.key.as_ref() == key);
            wait(5.0).await;
            full.release();
        }
        assert_eq!(world.stored(Object::Roster).len(), 3);
        lost.iter().for_each(|key| world.lose(key));
        wait(10.0).await;
        let new = cluster.add(Role::Ingest).await;
        write_during(&mut pens, 20.0, async {}).await;
        let members = world.network.listener(&new).unwrap().1.cluster_status().members;
        assert_eq!(members.len(), 7, "the new node has founded a second cluster");
    });
}

#[test]
fn a_new_node_finds_a_roster_whose_newest_key_was_lost() {
    a_new_node_joins_after_the_loss_of(&["members/roster.2"]);
}

#[test]
fn a_new_node_finds_a_roster_whose_keys_were_all_lost() {
    a_new_node_joins_after_the_loss_of(&["members/roster", "members/roster.1", "members/roster.2"]);
}

#[test]
fn a_new_node_finds_a_roster_whose_old_keys_were_deleted() {
    a_new_node_joins_after_the_loss_of(&["members/roster", "members/roster.1"]);
}
