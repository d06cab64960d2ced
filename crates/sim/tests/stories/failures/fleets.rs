//! Nine owners take appends to many trees, while a third of them fail, return, restart or crawl. The settings are those of
//! production. Each story bounds the waits, the takeovers and the requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, World};
use rootline_sim::{Cluster, Tree};
use tokio::time::Instant;

use crate::kit::*;
use crate::stalls::fenced_logs;
use crate::unfit_owners::fail_probes_of;

const TREES: usize = 180;
const PARTITIONS: u16 = 2;
/// In seconds, between a writer's appends.
const INTERVAL: f64 = 2.0;
/// In seconds. The first lets the jobs of the start end, and the second is two rounds of the logs' collectors.
const SETTLING: f64 = 16.0;
const CALM: f64 = 20.0;
/// The first is the coordinator.
const ZONE: [&str; 3] = ["ingest-0", "ingest-3", "ingest-6"];

/// A writer for each partition.
struct Fleet {
    cluster: Arc<Cluster>,
    pens: Vec<Pen>,
    /// A second.
    calm_requests: f64,
}

#[derive(Debug, Default)]
struct Seen {
    /// The longest, in seconds.
    wait: f64,
    /// When the last append ended that took over 1.5 s.
    normal_after: f64,
    takeovers: usize,
    /// The partitions that left each owner for each other.
    moves: BTreeMap<(String, String), usize>,
    /// In any two seconds.
    most_moves_at_once: usize,
    extra_requests: f64,
    fenced_logs: usize,
    fewest_members: usize,
    /// Owners merge their own logs, so a calm fleet has none.
    merges_by_compact_nodes: usize,
}

impl Fleet {
    async fn start(world: &Arc<World>) -> Fleet {
        let cluster = Cluster::start(world, Settings::for_memory(4 << 30), [9, 1, 2]).await;
        wait(3.0).await;
        let start = async |number| {
            let tree = Tree::create(&cluster, format!("light-{number}").leak(), PARTITIONS).await;
            join_all((0..PARTITIONS).map(|partition| pen_in(&tree, partition.into()))).await
        };
        let pens = join_all((0..TREES).map(start)).await.into_iter().flatten().collect();
        world.store.faults.lock().latency_ms = 40;
        let mut fleet = Fleet { cluster, pens, calm_requests: 0.0 };
        fleet.watch(SETTLING, async {}).await;
        fleet.measure_calm().await;
        fleet
    }

    /// The bounds on requests are on top of this.
    async fn measure_calm(&mut self) {
        self.calm_requests = 0.0;
        let seen = self.watch(CALM, async {}).await;
        assert_eq!((seen.takeovers, seen.merges_by_compact_nodes), (0, 0), "it has not settled");
        self.calm_requests = seen.extra_requests / CALM;
    }

    async fn watch(&mut self, seconds: f64, fault: impl Future<Output = ()>) -> Seen {
        let (world, began, count) = (&self.cluster.world, Instant::now(), self.pens.len());
        let (seen, moved, fenced) = (Mutex::new(Seen::default()), Mutex::new(Vec::new()), fenced_logs(world));
        let now = || began.elapsed().as_secs_f64();
        let write = async |(number, pen): (usize, &mut Pen)| {
            wait(INTERVAL * number as f64 / count as f64).await;
            while now() < seconds {
                let (sent, owner) = (now(), pen.owner.clone());
                pen.write(1).await;
                let took = now() - sent;
                {
                    let mut seen = seen.lock();
                    seen.wait = seen.wait.max(took);
                    seen.normal_after = if took > 1.5 { now() } else { seen.normal_after };
                    if !owner.is_empty() && owner != pen.owner {
                        *seen.moves.entry((owner, pen.owner.clone())).or_default() += 1;
                        moved.lock().push(now());
                    }
                }
                wait((sent + INTERVAL).min(seconds).max(now()) - now()).await;
            }
        };
        let mut fewest_members = usize::MAX;
        let count_members = async {
            while now() < seconds {
                if let Ok((_, node)) = world.network.listener("query-0") {
                    fewest_members = fewest_members.min(node.cluster_status().members.len());
                }
                wait(0.1).await;
            }
        };
        let writers = join_all(self.pens.iter_mut().enumerate().map(write));
        let all = async { drop(tokio::join!(biased; fault, writers, count_members)) };
        let (requests, moved) = (world.store.requests_during(all).await, moved.into_inner());
        // Each epoch leaves a receipt.
        let receipts = requests.iter().filter(|request| request.writes(Object::FolderSlot));
        let runs = requests.iter().filter(|it| it.writes(Object::Data) && it.caller.starts_with("compact"));
        let near = |at: &f64| moved.iter().filter(|other| (*at..at + 2.0).contains(other)).count();
        let seen = Seen {
            takeovers: receipts.unique_by(|request| &request.key).count(),
            most_moves_at_once: moved.iter().map(near).max().unwrap_or(0),
            extra_requests: requests.len() as f64 - self.calm_requests * seconds,
            fenced_logs: fenced_logs(world).saturating_sub(fenced),
            fewest_members,
            merges_by_compact_nodes: runs.unique_by(|request| &request.key).count(),
            ..seen.into_inner()
        };
        println!("{seen:.1?}");
        seen
    }

    /// Goes on until each log has about a thousand slots, on a store with the delays of S3.
    async fn age(&mut self) {
        let faults = &self.cluster.world.store.faults;
        faults.lock().is_like_s3 = true;
        faults.lock().latency_ms = 2;
        self.watch(36.0, async {}).await;
        self.measure_calm().await;
    }

    fn owned_by(&self, nodes: &[&str]) -> usize {
        self.pens.iter().filter(|pen| nodes.contains(&&*pen.owner)).count()
    }

    fn owners(&self) -> Vec<String> {
        self.pens.iter().map(|pen| pen.owner.clone()).collect()
    }

    /// Goes on for so many `rounds` of appends, in which each owner's link holds its slots up by the `delay` for its partitions.
    /// Returns the takeovers.
    async fn watch_limits(&mut self, rounds: usize, delay: impl Fn(&str, usize) -> f64) -> usize {
        let (world, mut takeovers) = (self.cluster.world.clone(), 0);
        for _ in 0..rounds {
            let owned = self.owners().into_iter().counts();
            let crawl = async |(node, &count): (&String, &usize)| {
                let (delay, began) = (delay(node, count), Instant::now());
                while delay > 0.0 && began.elapsed().as_secs_f64() + delay <= INTERVAL {
                    let slots = hold(&world, node, |request| request.writes(Object::Slot));
                    wait(delay).await;
                    slots.release();
                }
            };
            let crawls = join_all(owned.iter().sorted().map(crawl));
            takeovers += self.watch(INTERVAL, async { drop(crawls.await) }).await.takeovers;
        }
        takeovers
    }

    /// The `fault` takes the zone out.
    async fn assert_lost_zone(&mut self, fault: impl Future<Output = ()>) {
        let lost = self.owned_by(&ZONE);
        let seen = self.watch(10.0, fault).await;
        assert!(seen.wait < 3.0 && seen.normal_after < 5.0, "{seen:?}");
        assert_eq!((seen.takeovers, seen.fenced_logs, seen.fewest_members), (lost, 3, 9));
        let heirs = seen.moves.keys().map(|(from, _)| from).counts();
        assert!(heirs.iter().all(|(from, &heirs)| ZONE.contains(&from.as_str()) && heirs <= 3), "{heirs:?}");
        assert_eq!(seen.merges_by_compact_nodes, 0, "{seen:?}");
        assert!(seen.extra_requests < 40.0 * lost as f64, "{seen:?}");
    }

    /// The `cure` brings it back, and then each partition has its owner of `before`.
    async fn assert_returned(&mut self, before: &[String], cure: impl Future<Output = ()>) {
        let seen = self.watch(20.0, cure).await;
        assert!(self.owners() == before, "{seen:?}");
        assert!(seen.wait < 1.5 && seen.most_moves_at_once < 80 && seen.fenced_logs == 0, "{seen:?}");
        assert_eq!(seen.takeovers, self.owned_by(&ZONE));
        assert_eq!(seen.merges_by_compact_nodes, 0, "{seen:?}");
        assert!(seen.extra_requests < 60.0 * seen.takeovers as f64, "{seen:?}");
    }
}

fn fleet_story(tell: impl AsyncFn(Fleet, Arc<Cluster>) + Sync) {
    let tell = &tell;
    stories(0..1, |world| async move {
        let fleet = Fleet::start(&world).await;
        let cluster = fleet.cluster.clone();
        tell(fleet, cluster).await;
    });
}

#[test]
fn a_third_that_is_killed_moves_its_partitions_once_and_gets_them_back_slowly() {
    fleet_story(async |mut fleet, cluster| {
        let before = fleet.owners();
        fleet.assert_lost_zone(async { ZONE.iter().for_each(|node| cluster.kill(node)) }).await;
        fleet
            .assert_returned(&before, async { drop(join_all(ZONE.map(|it| cluster.restart(it))).await) })
            .await;
    });
}

#[test]
fn a_third_that_is_paused_moves_its_partitions_once_and_gets_them_back_slowly() {
    fleet_story(async |mut fleet, cluster| {
        let before = fleet.owners();
        fleet.assert_lost_zone(async { ZONE.iter().for_each(|node| cluster.pause(node)) }).await;
        fleet.assert_returned(&before, async { ZONE.iter().for_each(|node| cluster.resume(node)) }).await;
    });
}

#[test]
fn owners_that_fail_and_return_one_just_after_another_start_no_job() {
    fleet_story(async |mut fleet, cluster| {
        let pause = async |(turn, node): (usize, &str)| {
            wait(0.45 * turn as f64).await;
            cluster.pause(node);
            wait(8.0).await;
            cluster.resume(node);
        };
        for _ in 0..2 {
            let pauses = join_all(["ingest-1", "ingest-4", "ingest-7"].into_iter().enumerate().map(pause));
            let seen = fleet.watch(36.0, async { drop(pauses.await) }).await;
            assert_eq!(seen.merges_by_compact_nodes, 0, "{seen:?}");
        }
    });
}

#[test]
fn nodes_that_return_get_nothing_while_appends_are_late() {
    fleet_story(async |mut fleet, cluster| {
        fleet.watch(6.0, async { ZONE.iter().for_each(|node| cluster.kill(node)) }).await;
        let slots = cluster.world.store.trap_all(Mishap::SlowRequest, |request| request.writes(Object::Slot));
        let stall = async {
            wait(2.0).await;
            join_all(ZONE.map(|node| cluster.restart(node))).await;
            wait(4.0).await;
            slots.release();
        };
        assert_eq!(fleet.watch(6.0, stall).await.takeovers, 0);
        assert!(fleet.watch(10.0, async {}).await.takeovers > 0);
    });
}

#[test]
fn an_owner_that_has_rested_gets_nothing_while_the_store_is_slow_for_its_peers() {
    fleet_story(async |mut fleet, cluster| {
        fleet.watch_limits(6, |node, _| f64::from(node == "ingest-3")).await;
        fleet.watch(12.0, async {}).await;
        assert_eq!(fleet.owned_by(&["ingest-3"]), 0);
        // Commits stay prompt, as when one of several stores is slow.
        let failing = fail_probes_of(&cluster.world, cluster.named(|role| role == Role::Ingest));
        assert_eq!(fleet.watch(16.0, async {}).await.takeovers, 0);
        failing.release();
        assert!(fleet.watch(16.0, async {}).await.takeovers > 0);
    });
}

#[test]
fn a_rolling_restart_hands_over_by_releases() {
    fleet_story(async |mut fleet, cluster| {
        let (before, owned) = (fleet.owners(), fleet.owned_by(&ZONE));
        let roll = async {
            for node in ZONE {
                cluster.drain(node).await;
                cluster.restart(node).await;
                wait(2.0).await;
            }
        };
        let seen = fleet.watch(36.0, roll).await;
        assert!(fleet.owners() == before && seen.wait < 1.5, "{seen:?}");
        assert_eq!(seen.merges_by_compact_nodes, 0, "{seen:?}");
        assert!(
            seen.takeovers <= 5 * owned / 2 && seen.extra_requests < 50.0 * seen.takeovers as f64,
            "{seen:?}"
        );
    });
}

#[test]
fn hosts_that_take_half_of_a_thirds_time_move_nothing() {
    fleet_story(async |mut fleet, cluster| {
        let limp = async |node| {
            for _ in 0..30 {
                let spell = cluster.world.dice.roll(0.1..0.45);
                cluster.pause(node);
                wait(spell).await;
                cluster.resume(node);
                wait(spell).await;
            }
        };
        let seen = fleet.watch(20.0, async { drop(join_all(ZONE.map(limp)).await) }).await;
        assert_eq!((seen.takeovers, seen.fewest_members), (0, 12));
        assert!(seen.extra_requests < 0.1 * 20.0 * fleet.calm_requests, "{seen:?}");
    });
}

#[test]
fn slow_owners_release_their_partitions_one_after_another() {
    fleet_story(async |mut fleet, cluster| {
        let (slow, delays) = (["ingest-3", "ingest-6"], &cluster.world.network.delays);
        let owned = fleet.owned_by(&slow);
        delays.lock().extend(slow.map(|node| (node.into(), Duration::from_millis(300))));
        let seen = fleet.watch(24.0, async {}).await;
        assert_eq!(fleet.owned_by(&slow), 0);
        assert!(seen.wait < 3.0 && seen.most_moves_at_once < 50, "{seen:?}");
        assert_eq!((seen.takeovers, seen.fenced_logs), (owned, 0));
        assert_eq!(seen.merges_by_compact_nodes, 0, "{seen:?}");
        assert_eq!(fleet.watch(20.0, async {}).await.fenced_logs, 0);
    });
}

#[test]
fn an_owner_that_is_slow_for_a_while_is_not_suspended_and_gets_its_work_back() {
    fleet_story(async |mut fleet, cluster| {
        let (before, delays) = (fleet.owners(), &cluster.world.network.delays);
        let crawl = async {
            delays.lock().insert("ingest-3".into(), Duration::from_millis(300));
            wait(4.0).await;
            delays.lock().clear();
        };
        let seen = fleet.watch(36.0, crawl).await;
        assert_eq!((seen.fenced_logs, seen.fewest_members), (0, 12));
        assert!(fleet.owners() == before && seen.takeovers <= 2 * fleet.owned_by(&["ingest-3"]), "{seen:?}");
        assert!(seen.wait < 3.0 && seen.extra_requests < 0.1 * 36.0 * fleet.calm_requests, "{seen:?}");
    });
}

#[test]
fn an_owner_whose_commits_are_slow_releases_its_partitions_although_it_answers_promptly() {
    fleet_story(async |mut fleet, cluster| {
        let owned = fleet.owned_by(&["ingest-3"]);
        let crawl = async {
            for _ in 0..14 {
                let slots = hold(&cluster.world, "ingest-3", |request| request.writes(Object::Slot));
                wait(1.0).await;
                slots.release();
            }
        };
        let seen = fleet.watch(14.0, crawl).await;
        assert_eq!(fleet.owned_by(&["ingest-3"]), 0, "{seen:?}");
        assert_eq!((seen.takeovers, seen.fenced_logs, seen.fewest_members), (owned, 0, 12));
    });
}

/// A known issue: only a slot's first copy counts towards a lag.
#[test]
#[should_panic(expected = "the slow owner keeps")]
fn an_owner_whose_second_copies_are_slow_releases_its_partitions() {
    fleet_story(async |mut fleet, cluster| {
        let crawl = async {
            for _ in 0..7 {
                let copies = hold(&cluster.world, "ingest-3", |request| {
                    request.writes(Object::Slot) && !request.key.as_ref().starts_with("log-a/")
                });
                wait(2.0).await;
                copies.release();
            }
        };
        let seen = fleet.watch(14.0, crawl).await;
        assert!(seen.wait > 1.5, "no commit was slow: {seen:?}");
        let kept = fleet.owned_by(&["ingest-3"]);
        assert!(kept == 0, "the slow owner keeps {kept} partitions: {seen:?}");
    });
}

#[test]
fn owners_whose_commits_are_slow_release_their_partitions_although_a_third_is_back_with_no_work() {
    fleet_story(async |mut fleet, cluster| {
        fleet.watch(6.0, async { ZONE.iter().for_each(|node| cluster.kill(node)) }).await;
        let slow = ["ingest-1", "ingest-4"];
        let crawl = async |node| {
            for _ in 0..16 {
                let slots = hold(&cluster.world, node, |request| request.writes(Object::Slot));
                wait(1.5).await;
                slots.release();
            }
        };
        let back = async {
            wait(2.0).await;
            join_all(ZONE.map(|node| cluster.restart(node))).await;
        };
        let seen =
            fleet.watch(24.0, async { drop(tokio::join!(biased; join_all(slow.map(crawl)), back)) }).await;
        assert_eq!((fleet.owned_by(&slow), seen.fenced_logs), (0, 0), "{seen:?}");
    });
}

#[test]
fn a_lagging_owner_is_relieved_although_the_coordinator_keeps_stalling() {
    fleet_story(async |mut fleet, cluster| {
        let limp = async {
            for _ in 0..7 {
                cluster.pause(ZONE[0]);
                wait(0.42).await;
                cluster.resume(ZONE[0]);
                wait(1.58).await;
            }
        };
        tokio::join!(biased; limp, fleet.watch_limits(7, |node, _| f64::from(node == "ingest-3")));
        assert_eq!(fleet.owned_by(&["ingest-3"]), 0);
    });
}

#[test]
fn an_heir_that_lags_only_while_it_takes_over_keeps_its_partitions() {
    fleet_story(async |mut fleet, cluster| {
        let lost = fleet.owned_by(&ZONE);
        ZONE.iter().for_each(|node| cluster.kill(node));
        let takeovers = fleet.watch_limits(4, |node, _| f64::from(node == "ingest-1")).await;
        assert_eq!(takeovers + fleet.watch(10.0, async {}).await.takeovers, lost);
    });
}

#[test]
fn the_work_of_a_lagging_owner_makes_no_heir_lag() {
    fleet_story(async |mut fleet, _| {
        let (before, owned) = (fleet.owners().into_iter().counts(), fleet.owned_by(&["ingest-3"]));
        // Together the others have room for twice its work.
        let delay = |node: &str, count| f64::from(node == "ingest-3" || count > before[node] + owned / 4);
        let takeovers = fleet.watch_limits(9, delay).await;
        assert_eq!((fleet.owned_by(&["ingest-3"]), takeovers), (0, owned));
    });
}

/// `crawl` goes on for so many rounds, with the owner's slots held up by the delay for its share of the work, and returns the
/// takeovers. The delay is `slight` while the owner has only a part.
fn relieve_an_owner(
    slight: f64,
    crawl: impl AsyncFn(&mut Fleet, usize, &dyn Fn(usize) -> f64) -> usize + Sync,
) {
    fleet_story(async |mut fleet, _| {
        let owned = fleet.owned_by(&["ingest-3"]);
        let delay = |count| match 100 * count / owned {
            ..10 => 0.0,
            10..85 => slight,
            _ => 1.0,
        };
        crawl(&mut fleet, 20, &delay).await;
        let kept = fleet.owned_by(&["ingest-3"]);
        assert!((1..owned).contains(&kept), "it keeps {kept} of {owned}");
        assert_eq!(crawl(&mut fleet, 20, &delay).await, 0, "its partitions go on moving");
        fleet.watch(16.0, async {}).await;
        assert_eq!(fleet.owned_by(&["ingest-3"]), owned);
    });
}

#[test]
fn an_owner_that_was_relieved_gets_only_as_much_back_as_it_keeps_up_with() {
    relieve_an_owner(0.18, async |fleet, rounds, delay| {
        let (world, mut takeovers) = (fleet.cluster.world.clone(), 0);
        // Each slot of a round takes about `delay` longer.
        let drag = async |delay: f64, turn: u32| {
            wait(0.05 * f64::from(turn)).await;
            let until = Instant::now() + Duration::from_millis(50);
            let slots = hold(&world, "ingest-3", move |request| {
                request.writes(Object::Slot) && Instant::now() < until
            });
            tokio::spawn(async move {
                wait(delay).await;
                slots.release();
            });
        };
        for _ in 0..rounds {
            let delay = delay(fleet.owned_by(&["ingest-3"]));
            let drags = join_all((0..40).map(|turn| drag(delay, turn)));
            takeovers += fleet.watch(INTERVAL, async { drop(drags.await) }).await.takeovers;
        }
        takeovers
    });
}

/// A known issue: some of its slots are quick, so it seems to keep up, and gets more than it can keep.
#[test]
#[should_panic(expected = "its partitions go on moving")]
fn an_owner_that_stalls_in_bursts_gets_only_as_much_back_as_it_keeps_up_with() {
    relieve_an_owner(0.4, async |fleet, rounds, delay| {
        fleet.watch_limits(rounds, |node, count| if node == "ingest-3" { delay(count) } else { 0.0 }).await
    });
}

#[test]
fn an_owner_that_stands_still_for_just_too_long_costs_little() {
    fleet_story(async |mut fleet, cluster| {
        let before = fleet.owners();
        let stand_still = async {
            cluster.pause("ingest-3");
            wait(0.75).await;
            cluster.resume("ingest-3");
        };
        let seen = fleet.watch(30.0, stand_still).await;
        assert!(fleet.owners() == before && seen.fewest_members == 11 && seen.wait < 3.0, "{seen:?}");
        assert!(seen.extra_requests < 0.1 * 30.0 * fleet.calm_requests, "{seen:?}");
    });
}

#[test]
fn a_cold_start_takes_each_partition_over_once() {
    fleet_story(async |mut fleet, cluster| {
        let before = fleet.owners();
        let seen = fleet.watch(16.0, cluster.restart_all()).await;
        assert!(fleet.owners() == before && seen.normal_after < 5.0, "{seen:?}");
        assert!(
            seen.takeovers == before.len() && seen.extra_requests < 70.0 * before.len() as f64,
            "{seen:?}"
        );
    });
}

#[test]
fn a_third_with_long_logs_costs_no_more_than_one_with_short_logs() {
    fleet_story(async |mut fleet, cluster| {
        fleet.age().await;
        fleet.assert_lost_zone(async { ZONE.iter().for_each(|node| cluster.kill(node)) }).await;
    });
}

#[test]
fn a_cold_start_reads_few_slots_of_long_logs() {
    fleet_story(async |mut fleet, cluster| {
        fleet.age().await;
        let seen = fleet.watch(20.0, cluster.restart_all()).await;
        assert!(seen.normal_after < 5.0 && seen.extra_requests < 90.0 * fleet.pens.len() as f64, "{seen:?}");
    });
}
