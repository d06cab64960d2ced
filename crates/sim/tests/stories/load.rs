//! Work is spread by what it costs, and a flood of small jobs ends.

use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;

use crate::kit::*;

#[test]
fn a_machine_half_as_fast_ends_up_with_half_the_partitions() {
    stories(0..2, |world| async move {
        let (cluster, tree) = scene_with(&world, [2, 1, 1], Settings::for_memory(256 << 20)).await;
        tree.grow_to(6).await;
        tree.describe("query-0").await.unwrap();
        let mut pens = Vec::new();
        for _ in 0..6 {
            pens.push(Pen::open(&tree, "query-0").await);
        }
        let mut write_for = async |seconds: usize| {
            let (fences_before, mut on_slow) = (fences(&world), 0);
            for _ in 0..2 * seconds {
                tokio::join!(biased; wait(0.5), join_all(pens.iter_mut().map(|pen| pen.write(1))));
                on_slow = pens.iter().filter(|pen| pen.owner == "ingest-1").count();
                cluster.process("ingest-0").add_busy_time(Duration::from_millis(75) * (6 - on_slow) as u32);
                cluster.process("ingest-1").add_busy_time(Duration::from_millis(150) * on_slow as u32);
            }
            (on_slow, fences(&world) - fences_before)
        };
        assert_eq!(write_for(2).await, (3, 0));
        assert_eq!(write_for(30).await, (2, 1));
        assert_eq!(write_for(150).await, (2, 0));

        // A partition that was moved leaves a dead node like any other.
        cluster.kill("ingest-0");
        join_all(pens.iter_mut().map(|pen| pen.write(1))).await;
        assert_intact(&tree).await;
    });
}
