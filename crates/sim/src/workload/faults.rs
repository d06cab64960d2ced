//! Strikes the cluster until the curtain falls, then puts everything right.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootline_protocol::Role;
use tokio::time::{Instant, sleep, sleep_until};

use super::Stage;
use super::losses::{lose_an_object, spoil_reads};
use crate::Cluster;
use crate::layout::Object;
use crate::world::{Mishap, Network, NetworkFaults, SlowKeys, StoreFaults, Verb};

/// Longer than any lease, timeout or grace.
const LONGEST_INCIDENT_MS: u64 = 15_000;

const LONGEST_SURGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub enum Incident {
    Crash,
    Drain,
    Pause,
    /// A node freezes with a conditional write, or a read, on its way: the classic way to lose data.
    PauseMidRequest,
    /// What a node sends to another, or to the store, is lost; or what it is sent.
    OneWayCut,
    /// A node reaches the store, but no other node.
    Isolation,
    /// A node calls the others, but none can call it.
    Unreachable,
    /// A node runs for moments only, or its network is slow.
    Crawl,
    /// A node's link carries from 1 kB to 1 MB a second.
    FullLink,
    /// Every step of a node's tasks takes from 0.05 to 20 ms of its one core.
    SlowMachine,
    /// Part of the store takes up to 8 s for every request.
    SlowKeys,
    /// Many more clients, with little rest.
    Overload,
    ClockJump,
    StoreOutage,
    NewNode,
    /// A file of the levels rots or is lost, or none does, and an operator runs `verify`, perhaps to repair.
    Verify,
    /// A node dies, and one of another cluster has its address for a while, mostly on a copy of the store.
    Stranger,
    /// An object of any kind is lost, and put back later.
    Loss,
    /// Some objects of one kind are listed but denied, or their reads are garbled.
    BadReads,
}

impl Incident {
    pub const ALL: [Incident; 16] = {
        use Incident::*;
        [
            Crash,
            Drain,
            Pause,
            PauseMidRequest,
            OneWayCut,
            Isolation,
            Unreachable,
            Crawl,
            FullLink,
            SlowMachine,
            SlowKeys,
            Overload,
            ClockJump,
            StoreOutage,
            NewNode,
            Verify,
        ]
    };
}

/// Returns the number of incidents.
pub(super) async fn strike(stage: &Arc<Stage>) -> u64 {
    let (cluster, world, plan) = (&stage.cluster, &stage.cluster.world, &stage.plan);
    *world.store.faults.lock() = plan.store.clone();
    *world.network.faults.lock() = plan.network;
    let limit_links =
        |limit| cluster.named(|_| true).iter().for_each(|node| world.network.links.limit(node, limit));
    limit_links(plan.link);

    // One incident at a time for each node.
    let (stricken, mut incidents) = (Arc::new(Mutex::new(BTreeSet::new())), Vec::new());
    if plan.incidents.iter().any(|incident| matches!(incident, Incident::Loss)) {
        world.spawn(restart_stopped_nodes(cluster.clone(), stricken.clone()));
    }
    while stage.goes_on(plan.incident_gap_ms).await {
        let victim = world.dice.pick(&cluster.named(|_| true));
        let serves = world.network.listener(&victim).is_ok();
        if !plan.incidents.is_empty() && serves && stricken.lock().insert(victim.clone()) {
            let (stage, stricken, incident) =
                (stage.clone(), stricken.clone(), world.dice.pick(&plan.incidents));
            incidents.push(world.spawn(async move {
                befall(&stage, incident, &victim).await;
                stricken.lock().remove(&victim);
            }));
        }
    }

    world.note(format_args!("== the faults stop"));
    *world.store.faults.lock() = StoreFaults { latency_ms: plan.store.latency_ms, ..StoreFaults::default() };
    *world.network.faults.lock() =
        NetworkFaults { latency_ms: plan.network.latency_ms, ..Default::default() };
    let count = join_all(incidents).await.len() as u64;
    limit_links(None);
    stage.calm.notify_one();
    count
}

/// As a service manager would.
async fn restart_stopped_nodes(cluster: Arc<Cluster>, stricken: Arc<Mutex<BTreeSet<String>>>) {
    loop {
        sleep(Duration::from_secs(1)).await;
        for name in cluster.named(|_| true) {
            if cluster.has_stopped(&name) && stricken.lock().insert(name.clone()) {
                cluster.restart(&name).await;
                stricken.lock().remove(&name);
            }
        }
    }
}

async fn befall(stage: &Stage, incident: Incident, victim: &str) {
    let (cluster, world, dice) = (&stage.cluster, &stage.cluster.world, &stage.cluster.world.dice);
    let length = Duration::from_millis(dice.roll(0..LONGEST_INCIDENT_MS) >> dice.pick(&[0, 1, 2, 5]));
    let over = sleep_until(stage.curtain.min(Instant::now() + length));
    world.note(format_args!("== {incident:?} at {victim} for {length:?}"));
    cluster.note_incident();
    match incident {
        Incident::Crash | Incident::Drain => {
            if matches!(incident, Incident::Drain) {
                cluster.drain(victim).await;
            }
            cluster.kill(victim);
            over.await;
            cluster.restart(victim).await;
        }
        Incident::Pause => {
            cluster.pause(victim);
            over.await;
            cluster.resume(victim);
        }
        Incident::PauseMidRequest => {
            let (process, verb) =
                (cluster.process(victim), dice.pick(&[Verb::Create, Verb::Swap, Verb::Get]));
            let hold = dice.pick(&[Mishap::SlowRequest, Mishap::SlowReply]);
            let trap = world
                .store
                .trap_next(hold, move |request| request.caller == process.name && request.verb == verb);
            let freeze = async {
                trap.sprung().await;
                cluster.pause(victim);
                std::future::pending().await
            };
            tokio::select! { biased; () = over => {}, () = freeze => {} }
            trap.release();
            cluster.resume(victim);
        }
        Incident::OneWayCut | Incident::Isolation => {
            let mut others = cluster.named(|_| true);
            others.retain(|other| other != victim);
            let both_ways =
                |other: &String| [(victim.to_owned(), other.clone()), (other.clone(), victim.to_owned())];
            let mut cuts: Vec<_> = others.iter().flat_map(both_ways).collect();
            if matches!(incident, Incident::OneWayCut) {
                cuts = vec![dice.pick(&dice.pick(&[cuts, both_ways(&Network::STORE.to_owned()).to_vec()]))];
            }
            cuts.iter().for_each(|(from, to)| world.network.cut(from, to));
            over.await;
            cuts.iter().for_each(|(from, to)| world.network.mend(from, to));
        }
        Incident::Unreachable => {
            world.network.unreachable.lock().insert(victim.to_owned());
            over.await;
            world.network.unreachable.lock().remove(victim);
        }
        Incident::Crawl if dice.chance(0.5) => {
            world.network.delays.lock().insert(victim.to_owned(), dice.delay(1500));
            over.await;
            world.network.delays.lock().remove(victim);
        }
        Incident::Crawl => {
            while Instant::now() < over.deadline() {
                cluster.pause(victim);
                sleep_until(over.deadline().min(Instant::now() + dice.delay(1500))).await;
                cluster.resume(victim);
                sleep(Duration::from_millis(20)).await;
            }
        }
        Incident::FullLink => {
            world.network.links.limit(victim, Some(1000 * dice.skewed(1000)));
            over.await;
            world.network.links.limit(victim, stage.plan.link);
        }
        Incident::SlowMachine => {
            cluster.process(victim).set_step_time(Some(Duration::from_micros(50 * dice.skewed(400))));
            over.await;
            cluster.process(victim).set_step_time(None);
        }
        Incident::SlowKeys => {
            let (one_in, salt) = (dice.roll(2..=16), dice.roll(0..=u64::MAX));
            world.store.faults.lock().slow_keys =
                Some(SlowKeys { one_in, salt, delay: 100 * dice.delay(80) });
            over.await;
            world.store.faults.lock().slow_keys = None;
        }
        Incident::Overload => stage.surge(over.deadline().min(Instant::now() + LONGEST_SURGE)).await,
        Incident::ClockJump => {
            // Up to a day, either way, and the clock stays wrong.
            cluster.process(victim).set_clock_error(dice.skewed(86_400_000) as i64 * dice.pick(&[-1, 1]));
        }
        Incident::StoreOutage => {
            world.store.faults.lock().outage = true;
            over.await;
            world.store.faults.lock().outage = false;
        }
        Incident::Verify => {
            if dice.chance(0.6) {
                damage_levels(stage);
            }
            over.await;
            // Only damage to the levels is repaired, so a repair that is cut short is made up for at the end.
            let repairs = *stage.has_damaged_levels.lock() && dice.chance(0.5);
            match if repairs { cluster.repair("main").await } else { cluster.verify("main").await } {
                Ok(found) => {
                    assert_eq!(found.problems, [""; 0], "verify finds damage to primary data");
                    let is_excused = *stage.has_damaged_levels.lock();
                    assert!(is_excused || found.level_problems.is_empty(), "{:?}", found.level_problems);
                }
                Err(error) => assert!(error.is_retryable(), "verify fails with {:?}: {error}", error.code),
            }
        }
        Incident::Stranger => {
            cluster.kill(victim);
            let bucket = dice.maybe(0.8, || world.store.bucket.lock().clone()).unwrap_or_default();
            let (name, role) =
                (format!("stranger-at-{victim}"), dice.pick(&[Role::Ingest, Role::Query, Role::Compact]));
            let stranger = cluster.add_stranger(&name, role, victim, bucket).await;
            world.network.shared_addresses.lock().insert(victim.to_owned(), vec![name.clone()]);
            over.await;
            world.network.shared_addresses.lock().remove(victim);
            stranger.kill();
            world.network.unplug(&name);
            cluster.restart(victim).await;
        }
        Incident::Loss => lose_an_object(stage, over).await,
        Incident::BadReads => spoil_reads(stage, over).await,
        Incident::NewNode => {
            if cluster.named(|_| true).len() < 9 {
                cluster.add(dice.pick(&[Role::Ingest, Role::Query, Role::Compact])).await;
            }
        }
    }
}

fn damage_levels(stage: &Stage) {
    let (world, dice) = (&stage.cluster.world, &stage.cluster.world.dice);
    let sort = if dice.chance(0.2) { Object::RunsManifest } else { Object::Cells };
    let stored = world.stored(sort);
    if stored.is_empty() {
        return;
    }
    let key = dice.pick(&stored);
    if dice.chance(0.4) {
        world.note(format_args!("== {key} is lost"));
        world.store.bucket.lock().delete(&key);
    } else {
        world.note(format_args!("== {key} rots"));
        world.store.bucket.lock().damage(&key, |bytes| {
            let at = dice.roll(0..bytes.len());
            bytes[at] = bytes[at].wrapping_add(1);
        });
    }
    *stage.has_damaged_levels.lock() = true;
}
