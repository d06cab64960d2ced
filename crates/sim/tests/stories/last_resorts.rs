//! The last node of a role has its work, although the coordinator cannot call it.

use tokio::time::Instant;

use crate::kit::*;

#[test]
fn the_only_ingest_node_restarts_while_it_is_cut_off_from_the_coordinator() {
    for (coordinator, is_both_ways) in [("compact-0", false), ("compact-0", true), ("query-0", true)] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            // The one that stays becomes the coordinator.
            let others = cluster.named(|_| true).into_iter().filter(|node| node != coordinator);
            let others = Vec::from_iter(others);
            others.iter().for_each(|node| cluster.kill(node));
            wait(10.0).await;
            for node in &others {
                cluster.restart(node).await;
            }
            wait(5.0).await;
            let mut pen = Pen::open(&tree, "query-0").await;
            if is_both_ways {
                world.network.cut(coordinator, "ingest-0");
            } else {
                world.network.unreachable.lock().insert("ingest-0".into());
                pen.via = "ingest-0".into();
            }
            for _ in 0..3 {
                wait(5.0).await;
                cluster.restart("ingest-0").await;
                let began = Instant::now();
                pen.write(1).await;
                let took = began.elapsed().as_secs_f64();
                assert!(took < 10.0, "{took}");
            }
        });
    }
}
