//! The racer against stores with quotas, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use object_store::memory::InMemory;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::pace::Pacer;
use super::race::{Attempt, Lane, Racer};
use crate::base::metrics::Metrics;
use crate::base::runtime::Runtime;
use crate::base::{Environment, Host, Peers};

const QUOTA: u64 = 5500;

struct Alone;

impl Host for Alone {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn unix_ms(&self) -> u64 {
        0
    }
}

#[async_trait::async_trait]
impl Peers for Alone {
    async fn call(&self, _: &str, _: bytes::Bytes) -> rootline_protocol::Result<bytes::Bytes> {
        unreachable!("a racer calls no node")
    }
}

fn racer(metrics: &Metrics, pacer: Pacer) -> Racer {
    let (store, alone) = (Arc::new(InMemory::new()), Arc::new(Alone));
    let runtime = Runtime::new(&Environment { store, peers: alone.clone(), host: alone, seed: 1 });
    Racer::new(runtime, metrics.clone(), Duration::from_secs(7), pacer)
}

/// Allows [`QUOTA`] reads in each second, which take 25 ms on average.
struct Bucket {
    started: Instant,
    second_and_spent: Mutex<(u64, u64)>,
}

impl Bucket {
    fn read(&self, runtime: &Runtime) -> impl Future<Output = Attempt<()>> + use<> {
        let (mut state, second) = (self.second_and_spent.lock(), self.started.elapsed().as_secs());
        *state = (second, if state.0 == second { state.1 + 1 } else { 1 });
        let allowed = state.1 <= QUOTA;
        let is_slow = runtime.random().is_multiple_of(20);
        let latency = runtime.jitter(Duration::from_millis(if is_slow { 100 } else { 21 }));
        async move {
            sleep(latency).await;
            if allowed { Ok(()) } else { Err("503 Service Unavailable: SlowDown".into()) }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn throttling_slows_reads_to_the_quota_and_does_not_multiply_them() {
    for (nodes, most_extra) in [(1, 0.10), (2, 0.15), (8, 0.25)] {
        let (metrics, started) = (Metrics::default(), Instant::now());
        let bucket = Bucket { started, second_and_spent: Mutex::default() };
        let nodes: Vec<_> =
            (0..nodes).map(|_| (racer(&metrics, Pacer::new(false)), Lane::new(2048, 0.9))).collect();
        let reader = async |(racer, lane): &(Racer, Lane)| {
            for _ in 0..20 {
                racer.run(lane, 0, || bucket.read(racer.runtime())).await.unwrap();
            }
        };
        join_all(nodes.iter().cycle().take(QUOTA as usize).map(reader)).await;
        let extra = (metrics.store_throttled.get() + metrics.store_hedges.get()) as f64 / (20 * QUOTA) as f64;
        let took = started.elapsed();
        println!("{} nodes: {extra} more requests, in {took:?}", nodes.len());
        assert!(extra < most_extra && took < Duration::from_secs(22), "{extra} more requests, in {took:?}");

        sleep(Duration::from_secs(3)).await;
        let ((racer, lane), calm) = (&nodes[0], Instant::now());
        join_all((0..2000).map(|_| racer.run(lane, 0, || bucket.read(racer.runtime())))).await;
        assert!(calm.elapsed() < Duration::from_millis(250), "the window stayed narrow");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_to_one_name_keep_a_second_apart_from_the_start_or_from_the_first_refusal() {
    for is_known in [true, false] {
        let metrics = Metrics::default();
        let (racer, lane, path) = (racer(&metrics, Pacer::new(is_known)), Lane::new(8, 0.6), Path::from("a"));
        let last_write = Mutex::new(None::<Instant>);
        let attempt = || {
            let mut last = last_write.lock();
            let too_soon = last.is_some_and(|last| last.elapsed() < Duration::from_secs(1));
            *last = if too_soon { *last } else { Some(Instant::now()) };
            async move {
                if too_soon {
                    return Err("429 Too Many Requests".into());
                }
                // Slow enough to be copied.
                sleep(Duration::from_millis(400)).await;
                Ok(())
            }
        };
        racer.write(&lane, &path, 0, attempt).await.unwrap();
        for written in join_all((0..10).map(|_| racer.write(&lane, &path, 0, attempt))).await {
            written.unwrap();
        }
        assert_eq!(metrics.store_throttled.get(), u64::from(!is_known));
    }
}
