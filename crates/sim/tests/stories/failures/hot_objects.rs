//! Many callers want one object, and the store takes only so many requests for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Batch, Code, Event, Payloads, Result};
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Request, Verb, World};
use rootline_sim::{Cluster, Tree, persist};
use tokio::time::{Instant, sleep};

use crate::kit::*;

const HOT: &str = "campaign";

async fn scene_like_s3(world: &Arc<World>) -> (Arc<Cluster>, Pen) {
    let (cluster, tree) = scene_with(world, [3, 1, 1], Settings::for_memory(4 << 30)).await;
    world.store.faults.lock().is_like_s3 = true;
    (cluster, Pen::start(&tree, 1).await)
}

/// The slowest acknowledgement of a writer that appends for as long as `crowd` lasts.
async fn slowest_beside(pen: &mut Pen, crowd: impl Future<Output = ()>) -> Duration {
    let mut slowest = Duration::ZERO;
    let write = async {
        loop {
            let began = Instant::now();
            pen.write(1).await;
            slowest = slowest.max(began.elapsed());
        }
    };
    let mut crowd = Box::pin(crowd);
    let mut write = Box::pin(write);
    tokio::select! { biased; () = &mut crowd => {}, () = &mut write => {} }
    // An append that is still waiting counts too.
    tokio::select! { biased; () = wait(10.0) => {}, () = &mut write => {} }
    drop(write);
    slowest
}

/// So many callers, who begin within a second and each go to one of the ingest nodes.
async fn crowd<F>(cluster: &Arc<Cluster>, callers: u32, call: fn(Node) -> F)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let caller = |number| {
        let (cluster, via) = (cluster.clone(), format!("ingest-{}", number % 3));
        async move {
            sleep(Duration::from_secs(1) * number / callers).await;
            persist(|| cluster.call(&via, call)).await
        }
    };
    for outcome in join_all((0..callers).map(|number| cluster.world.spawn(caller(number)))).await {
        outcome.unwrap().unwrap();
    }
}

async fn start_worker(node: Node) -> Result<()> {
    node.create_tree(HOT, None).await?;
    let first_id = node.open_stream(HOT).await?.value;
    node.incarnation(HOT).await?;
    let mut payloads = Payloads::default();
    payloads.push(None, [Event { kind: "log", time: None, body: b"boot" }]);
    node.append(HOT, Batch { first_id, parents: vec![None], payloads }).await.map(drop)
}

fn most_for_one_key(requests: &[Request]) -> (usize, String) {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    requests.iter().for_each(|request| *counts.entry(request.key.to_string()).or_default() += 1);
    counts.into_iter().map(|(key, count)| (count, key)).max().unwrap()
}

#[test]
fn a_fleet_that_starts_within_a_second_shares_its_reads_and_delays_no_other_tree() {
    stories(0..1, |world| async move {
        let (cluster, mut pen) = scene_like_s3(&world).await;
        let (mut took, mut requests) = (Duration::ZERO, Vec::new());
        let start = async {
            let began = Instant::now();
            requests = world.store.requests_during(crowd(&cluster, 50_000, start_worker)).await;
            took = began.elapsed();
        };
        let slowest = slowest_beside(&mut pen, start).await;
        let (most, key) = most_for_one_key(&requests);
        println!(
            "{took:?}, {} requests, {most} for {key}; the other tree waited {slowest:?}",
            requests.len()
        );
        assert!(took < Duration::from_secs(15) && slowest < Duration::from_secs(1));
        // S3 is good for about 1,000 reads of an object a second.
        assert!((most as f64) < 500.0 * took.as_secs_f64() && requests.len() < 5000);
    });
}

#[test]
fn callers_share_the_requests_that_list_trees_find_keys_or_show_a_tree_absent() {
    async fn ask(node: Node) -> Result<()> {
        assert_eq!(node.list_trees().await?, ["main"]);
        assert_eq!(node.find_key("main", "no such key").await?, Vec::<u64>::new());
        assert_eq!(node.incarnation(HOT).await.unwrap_err().code, Code::UnknownTree);
        Ok(())
    }
    stories(0..1, |world| async move {
        let (cluster, _) = scene_like_s3(&world).await;
        let requests = world.store.requests_during(crowd(&cluster, 3000, ask)).await;
        let listings = requests.iter().filter(|request| request.verb == Verb::List).count();
        let reads = reads_of(&requests, Object::Descriptor);
        assert!(listings < 900 && reads < 900, "{listings} listings and {reads} reads of descriptors");
    });
}

#[test]
fn a_shared_read_began_after_each_of_its_callers_asked() {
    story(|world| async move {
        let (cluster, _) = scene(&world, [1, 1, 1]).await;
        let find = || {
            let cluster = cluster.clone();
            world
                .spawn(async move { cluster.call("query-0", async |node| node.incarnation(HOT).await).await })
        };
        Tree::create(&cluster, HOT, 1).await;
        let old_id = find().await.unwrap().unwrap();
        let is_held = |request: &Request| request.is_from("query-0") && request.reads(Object::Descriptor);
        let trap = world.store.trap_all(Mishap::SlowReply, is_held);
        let early = find();
        trap.sprung().await;
        let replace = async |node: Node| {
            node.drop_tree(HOT, None).await?;
            node.create_tree(HOT, None).await
        };
        cluster.call("ingest-0", replace).await.unwrap();
        let late = find();
        wait(0.01).await;
        trap.release();
        assert_ne!(late.await.unwrap().unwrap(), old_id);
        let _of_either_tree = early.await;
    });
}

#[test]
fn a_tree_whose_objects_are_throttled_delays_no_other() {
    async fn open_by_name(node: Node) -> Result<()> {
        static NAMES: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
        let name = format!("worker-{}", NAMES.fetch_add(1, std::sync::atomic::Ordering::Relaxed));
        let _is_refused = node.open_named_stream(HOT, &name).await;
        Ok(())
    }
    stories(0..1, |world| async move {
        let (cluster, mut pen) = scene_like_s3(&world).await;
        Tree::create(&cluster, HOT, 1).await;
        let trap = world.store.trap_all(Mishap::Throttle, |request| request.concerns(Object::StreamName));
        let slowest = slowest_beside(&mut pen, crowd(&cluster, 3000, open_by_name)).await;
        assert!(trap.catches() > 1000 && slowest < Duration::from_secs(1), "{slowest:?}");
    });
}
