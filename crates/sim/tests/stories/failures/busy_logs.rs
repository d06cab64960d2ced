//! A partition leaves a log whose writer goes on adding to it.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::Settings;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Verb};
use tokio::time::timeout;

use crate::kit::*;

#[test]
fn a_move_waits_for_no_search_for_the_end_of_the_old_log() {
    story(|world| async move {
        let (_cluster, tree) = scene_with(&world, [3, 1, 1], Settings::for_memory(1 << 30)).await;
        tree.grow_to(3).await;
        wait(5.0).await;
        let mut pens = Vec::new();
        for partition in [0, 1, 2].repeat(3) {
            pens.push(pen_in(&tree, partition).await);
            pens.last_mut().unwrap().write(1).await;
        }
        world.store.faults.lock().latency_ms = 20;
        // The first is the coordinator.
        let slow = "ingest-1";
        let (mut trunks, mut branches): (Vec<_>, Vec<_>) =
            pens.into_iter().partition(|pen| pen.owner == slow);
        let trunk = &mut trunks[0];
        trunk.write_slowly(20).await;

        let fork = &Cell::new(trunk.leaf());
        world.network.delays.lock().insert(slow.into(), Duration::from_millis(300));
        let _listings = world.store.trap_all(Mishap::SlowRequest, |request| {
            request.verb == Verb::List && Object::at(request.key.as_ref()) != Some(Object::Probe)
        });
        let write = async {
            while trunk.owner == slow {
                fork.set(timeout(Duration::from_secs(5), trunk.write(1)).await.expect("the move has ended"));
            }
        };
        // Their parents are sought at the heir while it waits for the release.
        let branch = async |(turn, pen): (usize, &mut Pen)| {
            wait(0.15 * turn as f64).await;
            loop {
                pen.tip = Some(fork.get());
                pen.write(1).await;
            }
        };
        tokio::select! {
            biased;
            moved = timeout(Duration::from_secs(20), write) => moved.expect("the slow owner is relieved"),
            _ = join_all(branches.iter_mut().enumerate().map(branch)) => {}
        }
    });
}
