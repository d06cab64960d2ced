//! Nodes die, freeze, crawl or are cut off while writers append to every partition. Each story strikes the
//! coordinator, which is `ingest-0`, and in another telling an ordinary member.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_engine::{Node, Settings};
use rootline_protocol::{Code, Role};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::{Mishap, Network, SlowKeys, Verb, World};
use rootline_sim::{Cluster, Tree};
use tokio::time::{Instant, timeout};

use crate::kit::*;

const VICTIMS: [&str; 2] = ["ingest-0", "ingest-1"];
const PARTITIONS: u16 = 6;

/// A writer for each partition.
struct Writers {
    cluster: Arc<Cluster>,
    tree: Arc<Tree>,
    pens: Vec<Pen>,
}

/// What the writers saw.
#[derive(Debug, Default)]
struct Seen {
    /// The longest wait for an acknowledgement, in seconds.
    wait: f64,
    /// How often the partition that moved most changed hands.
    moves: usize,
    /// Those that acknowledged last.
    owners: Vec<String>,
}

impl Writers {
    async fn start(world: &Arc<World>, nodes: [usize; 3]) -> Writers {
        world.store.faults.lock().latency_ms = 60;
        let (cluster, tree) = scene_with(world, nodes, Settings::for_memory(256 << 20)).await;
        tree.grow_to(PARTITIONS).await;
        let (via, mut pens) = (cluster.named(|role| role != Role::Compact).pop().unwrap(), Vec::new());
        tree.describe(&via).await.unwrap();
        for _ in 0..PARTITIONS {
            pens.push(Pen::open(&tree, &via).await);
        }
        let mut writers = Writers { cluster, tree, pens };
        let calm = writers.write_for(5.0 + world.dice.roll(0..1500) as f64 / 1000.0).await;
        assert_eq!(calm.owners.len(), nodes[0].min(PARTITIONS.into()), "every ingest node has work");
        writers
    }

    async fn write_for(&mut self, seconds: f64) -> Seen {
        let (end, seen) = (Instant::now() + Duration::from_secs_f64(seconds), Mutex::new(Seen::default()));
        let write = async |pen: &mut Pen| {
            let mut moves = 0;
            while Instant::now() < end {
                let (began, owner) = (Instant::now(), pen.owner.clone());
                pen.write(1).await;
                moves += usize::from(!owner.is_empty() && pen.owner != owner);
                {
                    let mut seen = seen.lock();
                    (seen.wait, seen.moves) =
                        (seen.wait.max(began.elapsed().as_secs_f64()), seen.moves.max(moves));
                }
                wait(0.1).await;
            }
        };
        join_all(self.pens.iter_mut().map(write)).await;
        let owners = self.pens.iter().map(|pen| pen.owner.clone()).sorted().dedup().collect();
        let seen = Seen { owners, ..seen.into_inner() };
        println!("{seen:?}");
        seen
    }

    /// Appends resume within `seconds`, on the other nodes, and stay there.
    async fn assert_taken_from(&mut self, victim: &str, seconds: f64) {
        let seen = self.write_for(8.0).await;
        assert!(
            seen.wait < seconds && seen.moves == 1 && !seen.owners.contains(&victim.into()),
            "{victim}: {seen:?}"
        );
        self.assert_calm(40.0).await;
    }

    async fn assert_calm(&mut self, seconds: f64) {
        let seen = self.write_for(seconds).await;
        assert!(seen.wait < 1.0 && seen.moves == 0, "{seen:?}");
    }

    async fn assert_given_back_to(&mut self, victim: &str) {
        let seen = self.write_for(8.0).await;
        assert!(seen.wait < 3.0 && seen.owners.contains(&victim.into()), "{victim}: {seen:?}");
        assert_intact(&self.tree).await;
    }

    fn cuts_around(&self, victim: &str, inwards: bool) -> Vec<(String, String)> {
        let others = self.cluster.named(|_| true).into_iter().filter(|other| other != victim);
        others.map(|other| if inwards { (other, victim.into()) } else { (victim.into(), other) }).collect()
    }
}

fn for_each_victim<F: Future<Output = ()>>(tell: impl Fn(Arc<World>, Writers, &'static str) -> F + Sync) {
    for victim in VICTIMS {
        let tell = &tell;
        story(
            |world| async move { tell(world.clone(), Writers::start(&world, [3, 1, 1]).await, victim).await },
        );
    }
}

async fn serving(cluster: &Cluster, via: &str) -> Vec<String> {
    let status = cluster.call(via, |node: Node| async move { Ok(node.cluster_status()) }).await.unwrap();
    status.members.into_iter().map(|member| member.url).collect()
}

/// In the view of any node, during so many seconds.
async fn fewest_serving(cluster: &Cluster, seconds: u32) -> usize {
    let mut fewest = usize::MAX;
    for _ in 0..5 * seconds {
        wait(0.2).await;
        let views =
            cluster.named(|_| true).into_iter().flat_map(|node| cluster.world.network.listener(&node));
        fewest = views.map(|(_, node)| node.cluster_status().members.len()).fold(fewest, usize::min);
    }
    fewest
}

#[test]
fn appends_resume_within_a_second_and_a_half_of_a_kill() {
    for_each_victim(|_, mut writers, victim| async move {
        writers.cluster.kill(victim);
        writers.assert_taken_from(victim, 1.5).await;
        writers.cluster.restart(victim).await;
        writers.assert_given_back_to(victim).await;
    });
}

/// In some histories an append reaches the new owner before the news of the death does, and is turned away.
#[test]
fn an_append_that_outruns_the_news_of_a_kill_is_soon_sent_again() {
    stories(0..32, |world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        // So that the takeover itself takes little of the time.
        world.store.faults.lock().latency_ms = 2;
        writers.cluster.kill("ingest-0");
        let news = async {
            while serving(&writers.cluster, "query-0").await.contains(&"ingest-0".into()) {
                wait(0.005).await;
            }
            Instant::now()
        };
        let appends = join_all(writers.pens.iter_mut().map(|pen| pen.write(1)));
        let delay = tokio::join!(biased; news, appends).0.elapsed();
        assert!(delay < Duration::from_millis(200), "appends resume {delay:?} after the news");
    });
}

#[test]
fn appends_resume_within_a_second_and_a_half_of_a_freeze() {
    for_each_victim(|_, mut writers, victim| async move {
        writers.cluster.pause(victim);
        writers.assert_taken_from(victim, 1.5).await;
        writers.cluster.resume(victim);
        writers.assert_given_back_to(victim).await;
    });
}

#[test]
fn a_node_that_drains_hands_its_partitions_over_first() {
    for_each_victim(|_, mut writers, victim| async move {
        let cluster = writers.cluster.clone();
        tokio::join!(biased; cluster.drain(victim), writers.assert_taken_from(victim, 1.4));
    });
}

#[test]
fn a_node_that_nobody_can_call_loses_its_partitions() {
    for_each_victim(|world, mut writers, victim| async move {
        world.network.unreachable.lock().insert(victim.into());
        writers.assert_taken_from(victim, 3.0).await;
        world.network.unreachable.lock().clear();
        writers.assert_given_back_to(victim).await;
    });
}

#[test]
fn a_node_that_is_cut_off_one_way_loses_its_partitions() {
    for inwards in [true, false] {
        for_each_victim(|world, mut writers, victim| async move {
            let cuts = writers.cuts_around(victim, inwards);
            cuts.iter().for_each(|(from, to)| world.network.cut(from, to));
            writers.assert_taken_from(victim, 3.0).await;

            // It soon sends its own clients on their way.
            let began = Instant::now();
            assert_eq!(writers.tree.open_stream(victim).await.unwrap_err().code, Code::Unavailable);
            assert!(began.elapsed() < Duration::from_secs(2));
            cuts.iter().for_each(|(from, to)| world.network.mend(from, to));
            writers.assert_given_back_to(victim).await;
        });
    }
}

#[test]
fn a_node_that_cannot_reach_the_store_loses_its_partitions() {
    for_each_victim(|world, mut writers, victim| async move {
        world.network.cut(victim, Network::STORE);
        writers.assert_taken_from(victim, 5.0).await;
        world.network.mend(victim, Network::STORE);
        writers.assert_given_back_to(victim).await;
    });
}

#[test]
fn a_node_that_cannot_reach_the_store_does_not_wait_for_a_peers_probation() {
    for ingest in [2, 3] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [ingest, 1, 1]).await;
            let cluster = writers.cluster.clone();
            for _ in 0..3 {
                while !serving(&cluster, "query-0").await.contains(&"ingest-1".into()) {
                    wait(0.5).await;
                }
                cluster.pause("ingest-1");
                wait(4.0).await;
                cluster.resume("ingest-1");
            }
            writers.write_for(5.0).await;
            assert!(!serving(&cluster, "query-0").await.contains(&"ingest-1".into()));
            let victim = if ingest == 2 { "ingest-0" } else { "ingest-2" };
            world.network.cut(victim, Network::STORE);
            let seen = writers.write_for(8.0).await;
            assert!(seen.wait < 5.0 && !seen.owners.contains(&victim.into()), "{seen:?}");
        });
    }
}

#[test]
fn nodes_that_cannot_reach_the_store_lose_their_partitions_however_many_they_are() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        for victim in ["ingest-1", "ingest-2"] {
            world.network.cut(victim, Network::STORE);
        }
        let seen = writers.write_for(10.0).await;
        assert!(seen.wait < 8.0 && seen.owners == ["ingest-0"], "{seen:?}");
        writers.assert_calm(40.0).await;
        world.network.mend("ingest-1", Network::STORE);
        world.network.mend("ingest-2", Network::STORE);
        writers.assert_given_back_to("ingest-1").await;
    });
}

#[test]
fn an_outage_of_the_store_suspends_nobody_as_it_begins_or_ends() {
    stories(0..8, |world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        let cluster = writers.cluster.clone();
        let outage = async {
            world.store.faults.lock().outage = true;
            wait(world.dice.roll(6.0..10.0)).await;
            world.store.faults.lock().outage = false;
        };
        let (_, (), fewest) =
            tokio::join!(biased; writers.write_for(20.0), outage, fewest_serving(&cluster, 20));
        assert_eq!(fewest, 5);
    });
}

async fn offer_to_leave(cluster: &Cluster, name: &str) {
    let offer = |node: Node| async move {
        node.offer_to_leave();
        Ok(())
    };
    cluster.call(name, offer).await.unwrap();
}

#[test]
fn ingest_nodes_that_drain_keep_their_partitions_until_another_can_take_them() {
    for ingest in [1, 2] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [ingest, 1, 1]).await;
            for name in writers.cluster.named(|role| role == Role::Ingest) {
                offer_to_leave(&writers.cluster, &name).await;
            }
            assert!(writers.write_for(15.0).await.wait < 3.0);
            let successor = writers.cluster.add(Role::Ingest).await;
            assert_eq!(writers.write_for(8.0).await.owners, [successor]);
        });
    }
}

#[test]
fn a_node_that_drains_follows_a_new_coordinator() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        offer_to_leave(&writers.cluster, "query-0").await;
        writers.assert_calm(4.0).await;
        writers.cluster.kill("ingest-0");
        writers.assert_taken_from("ingest-0", 3.0).await;
        assert!(!serving(&writers.cluster, "ingest-1").await.contains(&"query-0".into()));
    });
}

#[test]
fn a_lost_roster_is_written_again_and_stops_nobody() {
    for is_coordinator_dead in [false, true] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [3, 1, 1]).await;
            if is_coordinator_dead {
                writers.cluster.kill("ingest-0");
            }
            world.store.bucket.lock().delete("members/roster");
            assert!(writers.write_for(10.0).await.wait < 3.0);
            writers.assert_calm(10.0).await;
            assert_intact(&writers.tree).await;
        });
    }
}

/// A known issue: the member numbers it from an earlier version than the coordinator did, which takes that for a rollback.
#[test]
#[should_panic(expected = "has lost a write to members/roster")]
fn a_roster_that_is_lost_twice_and_then_written_by_a_member_that_was_cut_off_stops_nobody() {
    story(|world| async move {
        let (cluster, _) = scene(&world, [1, 1, 1]).await;
        let reads = hold(&world, "compact-0", |request| request.concerns(Object::Roster));
        for node in ["ingest-0", "query-0"] {
            world.network.cut("compact-0", node);
            world.network.cut(node, "compact-0");
        }
        world.lose("members/roster");
        wait(5.0).await;
        let others = ["ingest-0", "query-0"].map(|node| hold(&world, node, |it| it.concerns(Object::Roster)));
        world.lose("members/roster");
        reads.release();
        while !exists(&world, "members/roster") {
            wait(0.05).await;
        }
        others.iter().for_each(|trap| trap.release());
        wait(5.0).await;
        assert!(!cluster.has_stopped("ingest-0"));
    });
}

#[test]
fn a_coordinator_that_alone_cannot_read_the_roster_is_replaced_and_learns_of_it() {
    for mishap in [Mishap::CorruptRead, Mishap::Error] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [3, 1, 1]).await;
            let is_garbled = mishap == Mishap::CorruptRead;
            let fault = world.store.trap_all(mishap, move |request| {
                let key = request.key.as_ref();
                let is_struck = key == "members/roster" || (is_garbled && key.starts_with("probes/"));
                request.is_from("ingest-0") && request.verb == Verb::Get && is_struck
            });
            let newcomer = writers.cluster.add(Role::Ingest).await;
            writers.write_for(25.0).await;
            for via in ["query-0", "ingest-0"] {
                assert!(serving(&writers.cluster, via).await.contains(&newcomer), "{via}");
            }
            writers.assert_calm(20.0).await;
            fault.release();
            assert_intact(&writers.tree).await;
        });
    }
}

#[test]
fn a_coordinator_that_alone_cannot_upload_the_roster_is_replaced() {
    for mishap in [Mishap::Error, Mishap::SlowRequest] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [1, 1, 1]).await;
            // The one that stays becomes the coordinator.
            for node in ["ingest-0", "compact-0"] {
                cluster.drain(node).await;
            }
            wait(5.0).await;
            for node in ["ingest-0", "compact-0"] {
                cluster.restart(node).await;
            }
            wait(5.0).await;
            let fault = world
                .store
                .trap_all(mishap, |request| request.is_from("query-0") && request.uploaded_bytes > 60);
            let newcomer = cluster.add(Role::Ingest).await;
            wait(25.0).await;
            assert_eq!(fault.sprung().await.key.as_ref(), "members/roster");
            for via in ["compact-0", "query-0"] {
                assert!(serving(&cluster, via).await.contains(&newcomer), "{via}");
            }
            fault.release();
            Pen::start(&tree, 3).await;
            assert_intact(&tree).await;
        });
    }
}

#[test]
fn a_roster_that_nobody_can_read_or_write_moves_nothing() {
    for verb in [Verb::Get, Verb::Swap] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [3, 1, 1]).await;
            let fault = world.store.trap_all(Mishap::Error, move |request| {
                request.verb == verb && request.key.as_ref() == "members/roster"
            });
            writers.assert_calm(world.dice.roll(30.0..40.0)).await;
            fault.release();
            writers.assert_calm(20.0).await;
        });
    }
}

#[test]
fn a_roster_whose_key_takes_no_more_versions_goes_on_under_the_next() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        let fill = |key: &'static str| {
            world.store.trap_all(Mishap::OutOfVersions, move |it| it.is_write() && it.key.as_ref() == key)
        };
        let first = fill("members/roster");
        writers.assert_calm(5.0).await;
        // Its old versions expire, and the coordinator dies just as the second key is full.
        first.release();
        let _second = fill("members/roster.1");
        writers.cluster.kill("ingest-0");
        writers.assert_taken_from("ingest-0", 1.5).await;
        assert_eq!(world.stored(Object::Roster).len(), 3);
        writers.cluster.restart("ingest-0").await;
        writers.assert_given_back_to("ingest-0").await;
    });
}

#[test]
fn a_coordinator_that_goes_on_with_a_key_that_the_others_have_left_follows_them() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        let is_refused = |it: &rootline_sim::world::Request| it.is_write() && !it.is_from("ingest-0");
        let _full = world
            .store
            .trap_all(Mishap::OutOfVersions, move |it| is_refused(it) && it.key.as_ref() == "members/roster");
        let cuts = [true, false].map(|inwards| writers.cuts_around("ingest-0", inwards)).concat();
        cuts.iter().for_each(|(from, to)| world.network.cut(from, to));
        writers.assert_taken_from("ingest-0", 3.0).await;
        let writes = world.store.requests_during(wait(5.0)).await;
        assert!(!writes.iter().any(|it| it.is_write() && it.key.as_ref() == "members/roster"));
        cuts.iter().for_each(|(from, to)| world.network.mend(from, to));
        writers.assert_given_back_to("ingest-0").await;
    });
}

/// A known issue: the manifest decides who owns a partition, so it cannot move as the roster does.
#[test]
#[should_panic(expected = "as many versions as the object store allows")]
fn a_partition_whose_manifest_takes_no_more_versions_gets_a_new_owner() {
    story(|world| async move {
        let Writers { cluster, mut pens, .. } = Writers::start(&world, [2, 1, 1]).await;
        let full = world.stored(Object::Manifest);
        let _limit = world
            .store
            .trap_all(Mishap::OutOfVersions, move |it| it.is_write() && full.contains(&it.key.to_string()));
        cluster.kill(&pens[0].owner);
        wait(30.0).await;
        pens[0].attempt("query-0", 1).await.unwrap().unwrap();
    });
}

fn delete_all(world: &World, object: Object) {
    world.stored(object).iter().for_each(|key| world.store.bucket.lock().delete(key));
}

#[test]
fn lost_witnesses_are_written_again_and_stop_nobody() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        for _ in 0..2 {
            delete_all(&world, Object::Witness);
            writers.assert_calm(10.0).await;
            assert!(world.stored(Object::Witness).len() >= 4);
        }
        assert_eq!(serving(&writers.cluster, "query-0").await.len(), 5);
        assert_intact(&writers.tree).await;
    });
}

#[test]
fn a_node_whose_witness_takes_no_more_versions_still_notices_a_store_that_goes_back() {
    story(|world| async move {
        let Writers { cluster, tree, .. } = Writers::start(&world, [1, 1, 0]).await;
        let full = [Object::Witness, Object::Birth].map(|sort| world.stored(sort)).concat();
        let _limit = world
            .store
            .trap_all(Mishap::OutOfVersions, move |it| it.is_write() && full.contains(&it.key.to_string()));
        let use_for = async |seconds| {
            for _ in 0..seconds {
                let _until_it_stops = tree.describe("query-0").await;
                wait(1.0).await;
            }
        };
        use_for(30).await;
        let copy = |key: String| (world.store.bucket.lock().get(&key).unwrap().1, key);
        let older = Vec::from_iter(world.stored(Object::Witness).into_iter().map(copy));
        use_for(10).await;
        assert!(!cluster.has_stopped("query-0"));
        cluster.excuses_stops.store(true, Ordering::Relaxed);
        for (bytes, key) in older {
            world.store.bucket.lock().damage(&key, |stored| *stored = bytes.to_vec());
        }
        use_for(5).await;
        assert!(cluster.has_stopped("query-0"));
    });
}

/// As in a store that is emptied slowly, where each could be written again before the other goes.
#[test]
fn nodes_that_have_seen_both_their_witness_and_the_roster_go_stop() {
    for [first, second] in [[Object::Witness, Object::Roster], [Object::Roster, Object::Witness]] {
        for gap in [0.0, 0.3, 2.0, 10.0] {
            story(|world| async move {
                let Writers { cluster, tree, .. } = Writers::start(&world, [2, 1, 0]).await;
                cluster.excuses_stops.store(true, Ordering::Relaxed);
                let names = cluster.named(|_| true);
                let use_for = async |seconds: f64| {
                    let end = Instant::now() + Duration::from_secs_f64(seconds);
                    while Instant::now() < end {
                        let _either_way = timeout(
                            Duration::from_millis(300),
                            join_all(names.iter().map(|name| tree.describe(name))),
                        )
                        .await;
                        wait(0.1).await;
                    }
                };
                delete_all(&world, first);
                use_for(gap).await;
                delete_all(&world, second);
                use_for(7.0).await;
                assert!(
                    names.iter().all(|name| cluster.has_stopped(name)),
                    "{first:?}, and {second:?} after {gap} s"
                );
            });
        }
    }
}

#[test]
fn a_node_that_founds_a_lost_roster_anew_stops_nobody_and_joins_the_others() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        let renewal = hold(&world, "ingest-0", |request| request.reads(Object::Roster));
        renewal.sprung().await;
        world.store.bucket.lock().delete("members/roster");
        writers.cluster.add(Role::Query).await;
        renewal.release();
        assert!(writers.write_for(10.0).await.wait < 3.0);
        assert_eq!(serving(&writers.cluster, "query-1").await.len(), 6);
        writers.assert_calm(10.0).await;
        assert_intact(&writers.tree).await;
    });
}

#[test]
fn a_node_on_a_very_slow_network_loses_its_partitions() {
    for_each_victim(|world, mut writers, victim| async move {
        world.network.delays.lock().insert(victim.into(), Duration::from_millis(400));
        writers.assert_taken_from(victim, 5.0).await;
    });
}

#[test]
fn a_node_that_is_starved_of_cpu_loses_its_partitions() {
    for_each_victim(|_, mut writers, victim| async move {
        let cluster = writers.cluster.clone();
        let crawl = async {
            loop {
                cluster.pause(victim);
                wait(1.0).await;
                cluster.resume(victim);
                wait(0.02).await;
            }
        };
        tokio::select! { biased; () = crawl => {}, () = writers.assert_taken_from(victim, 5.0) => {} }
    });
}

#[test]
fn appends_go_round_a_cut_between_two_nodes() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        world.network.cut("query-0", "ingest-1");
        let seen = writers.write_for(5.0).await;
        assert!(seen.wait < 3.0 && seen.moves == 0, "{seen:?}");
        writers.assert_calm(40.0).await;
    });
    // The coordinator suspends the query node, which still serves its clients.
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        world.network.cut("ingest-0", "query-0");
        let seen = writers.write_for(8.0).await;
        assert!(seen.wait < 3.0 && seen.moves == 0, "{seen:?}");
        writers.assert_calm(40.0).await;
    });
}

#[test]
fn a_node_that_keeps_failing_is_kept_out_for_longer_each_time() {
    for_each_victim(|_, mut writers, victim| async move {
        let cluster = writers.cluster.clone();
        let flicker = async {
            loop {
                cluster.pause(victim);
                wait(3.0).await;
                cluster.resume(victim);
                wait(7.0).await;
            }
        };
        let seen = tokio::select! { biased; () = flicker => unreachable!(), seen = writers.write_for(120.0) => seen };
        assert!(seen.moves <= 3 && !seen.owners.contains(&victim.into()), "{seen:?}");
    });
}

#[test]
fn when_every_node_is_slow_none_is_suspended() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        world.store.faults.lock().outage = true;
        wait(20.0).await;
        world.store.faults.lock().outage = false;
        assert_eq!(writers.write_for(10.0).await.moves, 0);
    });
    // The coordinator itself is well.
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        let slow = ["ingest-1", "ingest-2"].map(|node| (node.to_owned(), Duration::from_millis(300)));
        world.network.delays.lock().extend(slow);
        assert_eq!(writers.write_for(30.0).await.moves, 0);
    });
}

#[test]
fn slow_keys_in_the_store_suspend_nobody() {
    for (one_in, seconds) in [(8, 2), (3, 2)] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [6, 1, 1]).await;
            let (salt, delay) = (world.dice.roll(0..=u64::MAX), Duration::from_secs(seconds));
            world.store.faults.lock().slow_keys = Some(SlowKeys { one_in, salt, delay });
            let cluster = writers.cluster.clone();
            let (seen, fewest) = tokio::join!(biased; writers.write_for(60.0), fewest_serving(&cluster, 60));
            assert_eq!((seen.moves, fewest), (0, 8));
        });
    }
}

#[test]
fn a_store_that_is_slow_for_all_is_not_tested_more_for_it() {
    for delay_ms in [400, 1500] {
        story(|world| async move {
            let mut writers = Writers::start(&world, [3, 1, 1]).await;
            world.store.faults.lock().slow_keys =
                Some(SlowKeys { one_in: 1, salt: 0, delay: Duration::from_millis(delay_ms) });
            writers.write_for(10.0).await;
            let began = Instant::now();
            let requests = world.store.requests_during(async { drop(writers.write_for(30.0).await) }).await;
            let keys =
                requests.iter().map(|request| request.key.as_ref()).filter(|key| key.starts_with("probes/"));
            let each_second = keys.unique().count() as f64 / began.elapsed().as_secs_f64();
            assert!(each_second < 5.0, "five nodes tried {each_second} keys a second");
        });
    }
}

#[test]
fn a_slow_key_for_the_roster_neither_unseats_its_coordinator_nor_delays_a_takeover() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [3, 1, 1]).await;
        let keys = (0..).map(|salt| SlowKeys { one_in: 100_000, salt, delay: Duration::from_secs(2) });
        let roster = world.stored(Object::Roster).remove(0);
        world.store.faults.lock().slow_keys = keys.into_iter().find(|keys| keys.include(&roster));
        let requests = world.store.requests_during(async { drop(writers.write_for(30.0).await) }).await;
        let swaps = requests.iter().filter(|request| request.writes(Object::Roster));
        assert!(swaps.map(|request| &request.caller).all(|caller| &**caller == "ingest-0"));
        writers.cluster.kill("ingest-1");
        assert!(writers.write_for(8.0).await.wait < 3.0);
    });
}

#[test]
fn a_node_in_a_restart_loop_gets_no_partitions() {
    for life in [1.0, 5.0] {
        for_each_victim(|_, mut writers, victim| async move {
            let cluster = writers.cluster.clone();
            let restart = async {
                loop {
                    cluster.restart(victim).await;
                    wait(life).await;
                }
            };
            let write = async {
                assert!(writers.write_for(10.0).await.wait < 4.0);
                let seen = writers.write_for(60.0).await;
                assert!(
                    seen.wait < 1.0 && seen.moves == 0 && !seen.owners.contains(&victim.into()),
                    "{seen:?}"
                );
            };
            tokio::select! { biased; () = restart => {}, () = write => {} }
            cluster.restart(victim).await;
            assert!(writers.write_for(30.0).await.owners.contains(&victim.into()), "it has stayed up");
        });
    }
}

#[test]
fn a_cluster_that_restarts_again_and_again_serves_at_once_with_all_its_nodes() {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::tiny(), [3, 3, 3]).await;
        for _ in 0..5 {
            wait(5.0).await;
            assert_eq!(serving(&cluster, "query-0").await.len(), 9);
            cluster.restart_all().await;
        }
    });
}

/// As on one machine with too few cores for them all.
#[test]
fn members_do_not_melt_away_when_all_keep_stalling() {
    stories(0..2, |world| async move {
        let mut writers = Writers::start(&world, [9, 9, 9]).await;
        let cluster = writers.cluster.clone();
        let stall = async |node: String| {
            loop {
                wait(world.dice.roll(0.0..0.3)).await;
                cluster.pause(&node);
                tokio::time::sleep(world.dice.delay(100) * 30).await;
                cluster.resume(&node);
            }
        };
        let watch = async { tokio::join!(biased; writers.write_for(120.0), fewest_serving(&cluster, 120)).1 };
        let fewest = tokio::select! {
            biased;
            _ = join_all(cluster.named(|_| true).into_iter().map(stall)) => unreachable!(),
            fewest = watch => fewest,
        };
        assert!(fewest >= 18, "{fewest} of 27");
        cluster.named(|_| true).iter().for_each(|node| cluster.resume(node));
        wait(30.0).await;
        assert_eq!(serving(&cluster, "query-0").await.len(), 27);
    });
}

/// Until the first of them are back, nothing tells such a stall from so many deaths.
#[test]
fn a_short_stall_of_many_members_of_a_role_takes_the_work_of_a_third_at_most() {
    story(|world| async move {
        let cluster = Writers::start(&world, [1, 1, 12]).await.cluster;
        wait(25.0).await;
        let stalling = &cluster.named(|role| role == Role::Compact)[..5];
        stalling.iter().for_each(|node| cluster.pause(node));
        let resume = async {
            wait(0.95).await;
            stalling.iter().for_each(|node| cluster.resume(node));
        };
        assert_eq!(tokio::join!(biased; fewest_serving(&cluster, 5), resume).0, 10);
    });
}

#[test]
fn appends_resume_within_3_s_of_the_deaths_of_over_a_third_of_the_owners() {
    story(|world| async move {
        let victims = ["ingest-1", "ingest-2", "ingest-3", "ingest-4"];
        let mut writers = Writers::start(&world, [9, 1, 1]).await;
        victims.iter().for_each(|victim| writers.cluster.kill(victim));
        assert!(writers.write_for(8.0).await.wait < 3.0);
    });
}

#[test]
fn a_pause_of_the_coordinator_alone_delays_no_later_takeover_from_half_of_the_owners() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [6, 1, 1]).await;
        writers.cluster.pause("ingest-0");
        wait(0.45).await;
        writers.cluster.resume("ingest-0");
        writers.write_for(10.0).await;
        ["ingest-1", "ingest-2", "ingest-3"].iter().for_each(|victim| writers.cluster.kill(victim));
        assert!(writers.write_for(8.0).await.wait < 3.0);
    });
}

#[test]
fn a_node_that_is_slow_from_its_load_keeps_it_unless_the_others_have_room() {
    for (others_busy_ms, is_kept) in [(140, true), (20, false)] {
        for_each_victim(|world, mut writers, victim| async move {
            let cluster = writers.cluster.clone();
            let work = async {
                loop {
                    for node in cluster.named(|role| role == Role::Ingest) {
                        let busy = if node == victim { 180 } else { others_busy_ms };
                        cluster.process(&node).add_busy_time(Duration::from_millis(busy));
                    }
                    wait(0.2).await;
                }
            };
            let watch = async {
                for queue_ms in [0, 100, 200, 280] {
                    world.network.delays.lock().insert(victim.into(), Duration::from_millis(queue_ms));
                    writers.write_for(1.0).await;
                }
                fewest_serving(&cluster, 20).await
            };
            let fewest = tokio::select! { biased; () = work => unreachable!(), fewest = watch => fewest };
            assert_eq!(fewest, if is_kept { 5 } else { 4 }, "{victim}");
        });
    }
}

#[test]
fn a_third_of_a_role_at_most_is_kept_from_work() {
    story(|world| async move {
        let writers = Writers::start(&world, [6, 1, 1]).await;
        for node in ["ingest-1", "ingest-2", "ingest-3", "ingest-4"].repeat(3) {
            writers.cluster.pause(node);
            wait(2.0).await;
            writers.cluster.resume(node);
            wait(6.0).await;
            assert!(serving(&writers.cluster, "query-0").await.len() >= 6);
        }
    });
}

#[test]
fn a_coordinator_that_stood_still_blames_nobody() {
    stories(0..12, |world| async move {
        let cluster = Cluster::start(&world, Settings::tiny(), [3, 1, 1]).await;
        wait(5.0).await;
        let nodes = cluster.named(|_| true);
        nodes.iter().for_each(|node| cluster.pause(node));
        wait(10.0).await;
        nodes.iter().for_each(|node| cluster.resume(node));
        for _ in 0..50 {
            wait(0.1).await;
            assert_eq!(serving(&cluster, "query-0").await.len(), 5);
        }
    });
}

/// It still reaches the store, and so could write them out of the roster.
#[test]
fn a_coordinator_that_is_cut_off_suspends_none_of_the_others() {
    stories(0..12, |world| async move {
        let cluster = Cluster::start(&world, Settings::for_memory(256 << 20), [3, 1, 1]).await;
        world.store.faults.lock().latency_ms = 60;
        wait(5.0 + world.dice.roll(0..1500) as f64 / 1000.0).await;
        for other in cluster.named(|_| true).iter().filter(|&node| node != "ingest-0") {
            world.network.cut("ingest-0", other);
            world.network.cut(other, "ingest-0");
        }
        assert_eq!(fewest_serving(&cluster, 10).await, 4);
    });
}

#[test]
fn of_two_nodes_that_lose_each_other_the_one_with_clients_goes_on() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [2, 0, 0]).await;
        world.network.cut("ingest-0", "ingest-1");
        writers.assert_taken_from("ingest-0", 5.0).await;
    });
}

/// The longest wait for an acknowledgement after the `victims` are killed together. The coordinator has had a client too.
async fn wait_after_killing(world: &Arc<World>, nodes: [usize; 3], victims: &[&str]) -> f64 {
    let mut writers = Writers::start(world, nodes).await;
    let via = std::mem::replace(&mut writers.pens[0].via, "ingest-0".into());
    writers.write_for(3.0).await;
    writers.pens[0].via = via;
    victims.iter().for_each(|victim| writers.cluster.kill(victim));
    let seen = writers.write_for(8.0).await;
    assert!(seen.wait < 6.0 && seen.moves == 1, "{seen:?}");
    seen.wait
}

#[test]
fn the_other_of_two_nodes_takes_over_within_3_s() {
    stories(0..8, |world| async move {
        let wait = wait_after_killing(&world, [2, 0, 0], &["ingest-0"]).await;
        assert!(wait < 3.0, "appends resume within 3 s, not {wait}");
    });
}

#[test]
fn half_of_the_nodes_take_over_within_3_s_from_a_coordinator_that_dies_with_an_owner() {
    stories(0..8, |world| async move {
        let wait = wait_after_killing(&world, [3, 1, 0], &["ingest-0", "ingest-1"]).await;
        assert!(wait < 3.0, "appends resume within 3 s, not {wait}");
    });
}

#[test]
fn most_of_the_nodes_take_over_within_3_s_from_a_coordinator_that_dies_with_an_owner() {
    stories(0..8, |world| async move {
        let wait = wait_after_killing(&world, [3, 1, 1], &["ingest-0", "ingest-1"]).await;
        assert!(wait < 3.0, "appends resume within 3 s, not {wait}");
    });
}

#[test]
fn the_last_node_alive_takes_all_the_work() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [4, 0, 1]).await;
        ["ingest-0", "ingest-1", "ingest-2", "compact-0"].iter().for_each(|node| writers.cluster.kill(node));
        let seen = writers.write_for(15.0).await;
        assert!(seen.wait < 10.0 && seen.owners == ["ingest-3"], "{seen:?}");
    });
}

#[test]
fn the_only_ingest_node_serves_its_clients_while_no_node_can_reach_it() {
    story(|world| async move {
        let mut writers = Writers::start(&world, [1, 1, 1]).await;
        writers.pens.iter_mut().for_each(|pen| pen.via = "ingest-0".into());
        world.network.unreachable.lock().insert("ingest-0".into());
        writers.assert_calm(90.0).await;
    });
}

#[test]
fn a_first_node_that_nobody_can_call_does_not_keep_the_others_apart() {
    story(|world| async move {
        world.network.unreachable.lock().insert("ingest-0".into());
        let (cluster, tree) = scene(&world, [3, 1, 1]).await;
        assert_ne!(Pen::start(&tree, 5).await.owner, "ingest-0");
        wait(5.0).await;
        assert_eq!(serving(&cluster, "query-0").await, ["ingest-1", "ingest-2", "query-0", "compact-0"]);
    });
}

#[test]
fn of_two_nodes_that_advertise_one_address_one_stops() {
    for leads_to in [&["victim"][..], &["twin"], &["victim", "twin"]] {
        for_each_victim(|world, mut writers, victim| async move {
            let cluster = writers.cluster.clone();
            let mut pens = Vec::new();
            for _ in 0..2 * PARTITIONS {
                pens.push(Pen::open(&writers.tree, "query-0").await);
            }
            cluster.excuses_stops.store(true, Ordering::Relaxed);
            let twin = cluster.add_advertising(Role::Ingest, victim).await;
            let name = |&which: &&str| if which == "twin" { twin.clone() } else { victim.to_owned() };
            world.network.shared_addresses.lock().insert(victim.into(), leads_to.iter().map(name).collect());

            // Each has clients of its own, so each tries to take the address's partitions.
            let epochs_before = receipts(&world);
            let vias = [victim, &twin].into_iter().flat_map(|via| [via; PARTITIONS as usize]);
            pens.iter_mut().zip(vias).for_each(|(pen, via)| pen.via = via.into());
            let clients = join_all(pens.iter_mut().map(|pen| pen.write_slowly(1000)));
            let stop = |name: String| {
                let node = world.network.listener(&name).unwrap().1;
                Box::pin(async move { (node.stopped().await, name) })
            };
            let stopped = futures::future::select_all([stop(victim.into()), stop(twin.clone())]);
            let (cause, stopped) = tokio::select! {
                biased;
                stopped = timeout(Duration::from_secs(60), stopped) => stopped.expect("neither node stops").0,
                _ = clients => unreachable!(),
            };
            assert!(cause.is_retryable() && cause.message.contains("--advertise"), "{cause}");
            assert!(receipts(&world) - epochs_before <= 3 * usize::from(PARTITIONS));

            cluster.kill(&stopped);
            let survivor = if stopped == twin { victim.to_owned() } else { twin };
            world.network.shared_addresses.lock().insert(victim.into(), vec![survivor]);
            writers.write_for(15.0).await;
            writers.assert_calm(20.0).await;
        });
    }
}

#[test]
fn a_hundred_idle_nodes_cost_little_and_outlive_their_coordinator() {
    const DOLLARS_A_MILLION_READS: f64 = 0.4;
    stories(0..1, |world| async move {
        let mut writers = Writers::start(&world, [34, 33, 33]).await;
        fall_silent(&writers.cluster).await;
        assert_eq!(serving(&writers.cluster, "query-0").await.len(), 100);

        let requests = world.store.requests_during(wait(30.0)).await;
        let reads: f64 =
            requests.iter().map(|request| if request.verb == Verb::Get { 1.0 } else { 12.5 }).sum();
        let dollars_a_month = reads * 86_400.0 * DOLLARS_A_MILLION_READS / 1e6;
        println!("${dollars_a_month:.2} a month");
        assert!(dollars_a_month < 10.0);

        writers.cluster.kill("ingest-0");
        writers.cluster.kill(&writers.pens[0].owner);
        assert!(writers.write_for(6.0).await.wait < 5.0);
    });
}

#[test]
fn the_roster_is_rewritten_at_most_once_a_second() {
    story(|world| async move {
        let cluster = Cluster::start(&world, Settings::tiny(), [3, 3, 3]).await;
        let watch = async {
            let version = || world.inspect(&world.stored(Object::Roster)[0]);
            let (mut last, mut changed) = (version(), None::<Instant>);
            loop {
                wait(0.001).await;
                if std::mem::replace(&mut last, version()) != last {
                    assert!(changed.replace(Instant::now()).is_none_or(|at| at.elapsed().as_millis() >= 999));
                }
            }
        };
        let churn = async {
            for node in cluster.named(|_| true) {
                cluster.restart(&node).await;
                wait(0.7).await;
            }
            wait(5.0).await;
        };
        tokio::select! { biased; () = watch => {}, () = churn => {} }
        assert_eq!(serving(&cluster, "query-0").await.len(), 9);
    });
}
