//! Three busy owners have nine heavy partitions, and some of their machines become slower. The writers fork from each
//! other's fresh nodes, so all go at the slowest owner's pace. Each story bounds the waits and the moves.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_engine::Settings;
use rootline_protocol::NodeId;
use rootline_sim::Cluster;
use rootline_sim::world::World;
use tokio::time::Instant;

use crate::kit::*;

const PARTITIONS: u16 = 9;
const WRITERS: usize = 90;
/// In seconds, between a writer's batches.
const INTERVAL: f64 = 0.5;
/// A batch forks from the one that another writer had due so many intervals earlier.
const PARENTS_AGE: usize = 2;
const OWNERS: [&str; 3] = ["ingest-0", "ingest-1", "ingest-2"];
/// What a step of a task costs an owner at first, which makes it about 40% busy.
const STEP: Duration = Duration::from_micros(500);

/// For each batch, when it was due and how much later it was acknowledged. And when each move was first seen.
#[derive(Default)]
struct Seen {
    waits: Vec<(f64, f64)>,
    moves: Vec<(f64, u64, String)>,
}

impl Seen {
    fn longest_wait(&self) -> f64 {
        self.waits.iter().map(|&(_, wait)| wait).fold(0.0, f64::max)
    }

    /// Those in which some batch fell due that waited for over a second.
    fn late_seconds(&self) -> usize {
        self.waits.iter().filter(|(_, wait)| *wait > 1.0).map(|(due, _)| due.floor() as i64).unique().count()
    }
}

/// Writes for so many `seconds`, while each owner's machine needs so many times as long for everything.
async fn write_with(world: &Arc<World>, slowness: [f64; 3], seconds: f64) -> Seen {
    let (cluster, tree) = scene_with(world, [3, 1, 1], Settings::for_memory(4 << 30)).await;
    tree.grow_to(PARTITIONS).await;
    tree.describe("query-0").await.unwrap();
    let mut pens = Vec::new();
    for _ in 0..WRITERS {
        pens.push(Pen::start(&tree, 1).await);
    }
    world.store.faults.lock().latency_ms = 40;
    let slow_down = |cluster: &Cluster, slowness: [f64; 3]| {
        for (owner, times) in OWNERS.into_iter().zip(slowness) {
            cluster.process(owner).set_step_time(Some(STEP.mul_f64(times)));
        }
    };
    slow_down(&cluster, [1.0; 3]);

    let (began, seen) = (Instant::now() + Duration::from_secs(10), Mutex::new(Seen::default()));
    let now = || (Instant::now() + Duration::from_secs(10) - began).as_secs_f64() - 10.0;
    let saved: Vec<Mutex<Vec<NodeId>>> =
        pens.iter().map(|pen| Mutex::new(vec![pen.leaf(); PARENTS_AGE])).collect();
    let write = async |(writer, pen): (usize, &mut Pen)| {
        let due = |batch: usize| (batch as f64 + writer as f64 / WRITERS as f64) * INTERVAL - 10.0;
        let source = |batch: usize| &saved[(writer + 1 + batch % 7) % WRITERS];
        let (partition, mut next) = (world.partition_of(tree.name, pen.stream), 0);
        while due(next) < seconds {
            wait((due(next) - now()).max(0.0)).await;
            while source(next).lock().len() <= next {
                wait(0.02).await;
            }
            // As in the clients, all that is ready goes into one request.
            let ready =
                (next..).take_while(|&it| it == next || due(it) <= now() && source(it).lock().len() > it);
            let (batches, owner) = (ready.collect_vec(), pen.owner.clone());
            let mut fork = |&batch: &usize| {
                pen.tip = Some(source(batch).lock()[batch]);
                pen.number(1).start
            };
            let ids = batches.iter().map(&mut fork).collect_vec();
            pen.send(ids[0]..ids[ids.len() - 1] + 1).await;
            saved[writer].lock().extend(ids);
            next += batches.len();
            let seen = &mut *seen.lock();
            seen.waits.extend(batches.into_iter().map(|batch| (due(batch), now() - due(batch))));
            let last = seen.moves.iter().rfind(|it| it.1 == partition);
            if owner != pen.owner && last.is_none_or(|it| it.2 != pen.owner) {
                seen.moves.push((now(), partition, pen.owner.clone()));
            }
        }
    };
    let fault = async {
        wait(-now()).await;
        slow_down(&cluster, slowness);
    };
    tokio::join!(biased; fault, join_all(pens.iter_mut().enumerate().map(write)));
    seen.into_inner()
}

#[test]
fn a_slower_owner_soon_loses_what_it_cannot_carry_and_does_not_get_it_back() {
    for slowness in [3.5, 5.0] {
        stories(0..2, |world| async move {
            let seen = write_with(&world, [1.0, slowness, 1.0], 60.0).await;
            let (longest, late, moves) = (seen.longest_wait(), seen.late_seconds(), &seen.moves);
            println!("{slowness} times as slow: {longest:.1} s at most, {late} late seconds, {moves:.1?}");
            assert!(moves.len() <= 4 && moves.iter().all(|(_, _, heir)| heir != OWNERS[1]));
            assert!(longest < 5.0 && late <= 15);
        });
    }
}

#[test]
fn owners_that_all_become_slower_keep_their_partitions() {
    stories(0..2, |world| async move {
        let seen = write_with(&world, [3.0; 3], 40.0).await;
        assert!(seen.longest_wait() > 1.0, "they were not slow");
        // As the writers end, one owner is the last to catch up, and is then slower than its peers.
        assert!(seen.moves.iter().all(|&(time, ..)| time > 40.0), "{:?}", seen.moves);
    });
}
