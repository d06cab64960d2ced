//! What it costs to take the partitions of a dead node over.

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_sim::layout::Object;
use rootline_sim::{Cluster, Tree};

use crate::kit::*;

#[test]
fn many_light_trees_share_the_reads_of_their_dead_owners_log() {
    const TREES: usize = 100;
    const APPENDS: usize = 30;
    stories(0..1, |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(4 << 30), [1, 1, 0]).await;
        wait(2.0).await;
        let write = async |number| {
            let mut pen =
                Pen::start(&Tree::create(&cluster, format!("light-{number}").leak(), 1).await, 1).await;
            for _ in 0..APPENDS {
                pen.write(1).await;
            }
            pen
        };
        let mut pens = join_all((0..TREES).map(write)).await;
        let slot = world.commits().remove(0);
        cluster.restart("ingest-0").await;

        let resume = async { drop(join_all(pens.iter_mut().map(|pen| pen.write(1))).await) };
        let requests = world.store.requests_during(resume).await;
        let reads = requests
            .iter()
            .filter(|request| request.reads(Object::Slot) && request.concerns_log_of(&slot))
            .count();
        assert!(reads < TREES * APPENDS / 2, "{reads} reads");
        for pen in pens {
            assert_eq!(pen.tree.describe("query-0").await.unwrap().nodes, APPENDS as u64 + 2);
        }
    });
}
