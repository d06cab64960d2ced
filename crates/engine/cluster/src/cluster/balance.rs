//! Moves partitions from busy ingest nodes to those with room. No I/O.
//!
//! A node's **cost** is how busy one unit of work makes it, so a machine half as fast has twice the cost. That
//! predicts what a move would do to both nodes. A move stops a partition's appends for one takeover, so it
//! is made only for a clear gain, and judged only on windows that began after the last change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use super::detector;
use super::load::{Load, WINDOW};
use super::mover::BUDGET;
use crate::format::names::PartitionKey;
use crate::format::placement::Placement;
use crate::format::roster::{MemberId, StoredRoster};

/// A node with more room than this keeps what it has. So does one that commits as promptly as its peers, until it is full.
const BUSY: f64 = 0.4;
/// Only a node that is this busy loses its last partition, after which its cost can no longer be measured.
const FULL: f64 = 0.8;
/// Such a node is tried again after this long, times its cost against the median.
const COST_KEPT: Duration = Duration::from_secs(120);
/// A cost holds only for work that is within this factor: small batches and what a node does anyway make it higher.
const LIKE_WORK: f64 = 2.5;
/// The weight of the newest measure of a cost. One alone is off by enough to make a useless move look good.
const SMOOTHING: f64 = 0.3;
/// The other node must be less busy by this share.
const LEAST_GAP: f64 = 0.2;
/// The busier of the two must gain this share, or half of what is moved.
const LEAST_GAIN: f64 = 0.1;
/// Both are this much larger once all that has moved has rested. Moves end just short of them, so otherwise
/// the noise in the measures would bring one more now and then.
const INERTIA: f64 = 1.5;
/// A partition that has moved stays for this long.
const REST: Duration = Duration::from_secs(60);
/// A pin goes once its partition has been quiet for this long.
const QUIET: Duration = Duration::from_secs(600);

pub struct Balancer {
    /// Where the partitions are, and since when they have been.
    placement: (u64, Placement, BTreeMap<PartitionKey, MemberId>),
    since: Instant,
    /// Remembered, or a slow node that was relieved would look like any other.
    costs: BTreeMap<MemberId, Cost>,
    pinned: BTreeMap<PartitionKey, Pinned>,
}

#[derive(Clone, Copy)]
struct Cost {
    value: f64,
    /// When it was last measured, at what work, and whether that was not the first time.
    measured: Instant,
    work: f64,
    is_confirmed: bool,
}

impl Cost {
    fn revised(known: Option<Cost>, load: &Load) -> Option<Cost> {
        let is_alike = |known: &Cost| (1.0 / LIKE_WORK..LIKE_WORK).contains(&(load.work / known.work));
        let known = known.filter(|known| load.work == 0.0 || is_alike(known));
        let Some(new) = load.cost() else { return known };
        let value = known.map_or(new, |known| known.value + SMOOTHING * (new - known.value));
        Some(Cost { value, measured: Instant::now(), work: load.work, is_confirmed: known.is_some() })
    }
}

struct Pinned {
    moved: Instant,
    worked: Instant,
}

struct Node {
    id: MemberId,
    busy: f64,
    cost: f64,
    keeps_one: bool,
    /// It loses work only if it is busier.
    most_busy: f64,
    movable: Vec<(PartitionKey, f64)>,
}

/// One partition goes to another node, and perhaps a smaller one comes back. All are positions.
struct Exchange {
    to: usize,
    given: usize,
    taken: Option<usize>,
    work: f64,
}

impl Balancer {
    pub fn new() -> Self {
        let (costs, pinned) = Default::default();
        Balancer { placement: Default::default(), since: Instant::now(), costs, pinned }
    }

    /// Updates the pins from the loads of the ingest nodes that may be given work. The `prompt` ones keep up with their peers.
    pub fn revise(
        &mut self,
        roster: &mut StoredRoster,
        loads: &[(MemberId, &Load)],
        prompt: &BTreeSet<MemberId>,
        may_move: bool,
    ) {
        self.drop_stale_pins(roster, loads);
        let placement = (roster.epoch, roster.placement.clone(), roster.pins.clone());
        if self.placement != placement {
            (self.placement, self.since) = (placement, Instant::now());
        }
        if may_move && self.since.elapsed() > WINDOW.mul_f64(2.2) {
            self.since = Instant::now();
            let last_move = self.pinned.values().map(|pinned| pinned.moved).max();
            let inertia = if last_move.is_some_and(|moved| moved.elapsed() > REST) { INERTIA } else { 1.0 };
            for (key, id) in plan(self.nodes(loads, prompt), inertia) {
                roster.pins.insert(key, id);
                self.pinned.insert(key, Pinned { moved: self.since, worked: self.since });
            }
        }
    }

    fn drop_stale_pins(&mut self, roster: &mut StoredRoster, loads: &[(MemberId, &Load)]) {
        let now = Instant::now();
        roster.pins.retain(|key, pinned_to| {
            let pinned = self.pinned.entry(*key).or_insert(Pinned { moved: now, worked: now });
            let Some((_, load)) = loads.iter().find(|(id, _)| id == pinned_to) else { return false };
            if load.largest.iter().any(|(reported, _)| reported == key) {
                pinned.worked = now;
            }
            pinned.worked.elapsed() < QUIET
        });
        self.pinned.retain(|key, _| roster.pins.contains_key(key));
    }

    fn nodes(&mut self, loads: &[(MemberId, &Load)], prompt: &BTreeSet<MemberId>) -> Vec<Node> {
        let cost =
            |&(id, load): &(MemberId, &Load)| Some((id, Cost::revised(self.costs.get(&id).copied(), load)?));
        self.costs = loads.iter().filter_map(cost).collect();
        let costs = self.costs.values().map(|cost| cost.value).sorted_by(f64::total_cmp).collect_vec();
        let Some(&median) = costs.get(costs.len() / 2) else { return Vec::new() };
        self.costs
            .retain(|_, cost| cost.measured.elapsed().div_duration_f64(COST_KEPT) <= cost.value / median);
        let is_rested = |key| self.pinned.get(key).is_none_or(|pinned| pinned.moved.elapsed() > REST);
        let mut nodes = Vec::new();
        for &(id, load) in loads {
            // One window is not enough: all writers may just have started, or its host been busy.
            let is_sure = self.costs.get(&id).is_some_and(|cost| cost.is_confirmed);
            let movable =
                load.largest.iter().filter(|(key, _)| is_sure && is_rested(key)).copied().collect_vec();
            let cost = self.costs.get(&id).map_or(median, |cost| cost.value);
            let busy = load.cost().map_or(load.busy, |_| cost * load.work);
            let keeps_one = load.busy < FULL && movable.len() == load.largest.len();
            // guard prompt-owners-keep-their-work: `prompt.contains(&id)` -> `$ && false`
            let most_busy = if prompt.contains(&id) { detector::FULL } else { BUSY };
            nodes.push(Node { id, busy, cost, keeps_one, most_busy, movable });
        }
        nodes
    }
}

/// Relieves each busy node, the busiest first. No partition moves twice.
fn plan(mut nodes: Vec<Node>, inertia: f64) -> Vec<(PartitionKey, MemberId)> {
    let mut moves = Vec::new();
    nodes.sort_by(|a, b| b.busy.total_cmp(&a.busy));
    for from in 0..nodes.len() {
        while moves.len() < BUDGET
            && let Some(Exchange { to, given, taken, work }) = best_exchange(&nodes, &nodes[from], inertia)
        {
            moves.push((nodes[from].movable.remove(given).0, nodes[to].id));
            moves.extend(taken.map(|taken| (nodes[to].movable.remove(taken).0, nodes[from].id)));
            nodes[from].busy -= work * nodes[from].cost;
            nodes[to].busy += work * nodes[to].cost;
        }
    }
    moves
}

fn best_exchange(nodes: &[Node], from: &Node, inertia: f64) -> Option<Exchange> {
    // guard balance: `from.busy > from.most_busy` -> `$ && false`
    let with_room = nodes
        .iter()
        .positions(|to| from.busy > from.most_busy && to.busy < (1.0 - inertia * LEAST_GAP) * from.busy);
    let exchanges = with_room.cartesian_product(0..from.movable.len()).flat_map(|(to, given)| {
        let returns = nodes[to].movable.iter().enumerate().map(|(taken, &(_, work))| (Some(taken), work));
        let exchange = move |(taken, back)| Exchange { to, given, taken, work: from.movable[given].1 - back };
        let may_shed = from.movable.len() > usize::from(from.keeps_one);
        may_shed.then_some((None, 0.0)).into_iter().chain(returns).map(exchange)
    });
    let gain = |exchange: &Exchange| {
        let (to, shed) = (&nodes[exchange.to], exchange.work * from.cost);
        shed.min(from.busy - to.busy - exchange.work * to.cost)
    };
    let is_worthwhile = |exchange: &Exchange| {
        gain(exchange)
            > inertia * (LEAST_GAIN * from.busy).min(from.movable[exchange.given].1 * from.cost / 2.0)
    };
    exchanges.filter(is_worthwhile).max_by(|a, b| gain(a).total_cmp(&gain(b)))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Runs half an hour in which the busiest node sets the pace, and each measure is off by up to 5%.
    /// Returns the share of all capacity in use at first and at the end, and the moves after 5 minutes.
    async fn balance(speeds: &[f64], sizes: &[f64], peak: f64) -> (f64, f64, usize) {
        let (mut balancer, mut roster) = (Balancer::new(), StoredRoster::default());
        let (mut random, mut shares, mut late_moves) = (StdRng::seed_from_u64(1), Vec::new(), 0);
        let key = |part: usize| PartitionKey { tree: 1, number: part as u16 };
        for second in 0..1800 {
            let keeper = |part| roster.pins.get(&key(part)).map_or(part % speeds.len(), |&id| id as usize);
            let parts = |node| (0..sizes.len()).filter(move |&part| keeper(part) == node);
            let work = |node| parts(node).fold(0.0, |sum, part| sum + sizes[part]);
            let pace = (0..speeds.len()).map(|node| speeds[node] / work(node)).fold(f64::MAX, f64::min);
            shares.push(pace * sizes.iter().sum::<f64>() / speeds.iter().sum::<f64>());
            let load = |node| Load {
                busy: peak * pace * work(node) / speeds[node] * random.random_range(0.95..1.05),
                work: pace * work(node),
                largest: parts(node).map(|part| (key(part), pace * sizes[part])).collect(),
                partitions: parts(node).count(),
            };
            let (loads, before) = ((0..speeds.len()).map(load).collect_vec(), roster.pins.clone());
            balancer.revise(&mut roster, &(0..).zip(&loads).collect_vec(), &BTreeSet::new(), true);
            late_moves += usize::from(second > 300 && roster.pins != before);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        println!("{:.2} to {:.2}, {late_moves} late moves", shares[0], shares[1799]);
        (shares[0], shares[1799], late_moves)
    }

    #[tokio::test(start_paused = true)]
    async fn machines_half_as_fast_get_less() {
        for partitions in [32, 64, 256] {
            let (before, after, late_moves) =
                balance(&[1.0, 0.5].repeat(8), &vec![1.0; partitions], 1.0).await;
            assert!(before < 0.67 && after > 0.85 && late_moves == 0, "{partitions} partitions");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uneven_partitions_on_uneven_machines_settle_evenly() {
        let mut random = StdRng::seed_from_u64(2);
        let speeds = (0..16).map(|_| random.random_range(0.5..1.0)).collect_vec();
        let sizes = (0..64).map(|_| random.random_range(0.2..2.0)).collect_vec();
        let (before, after, late_moves) = balance(&speeds, &sizes, 1.0).await;
        assert!(before < 0.67 && after > 0.85 && late_moves == 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_too_slow_for_any_partition_is_not_tried_again() {
        let (_, after, late_moves) = balance(&[1.0, 1.0, 0.05], &[1.0; 6], 1.0).await;
        assert!(after > 0.95 && late_moves == 0);
    }

    /// Eight equal nodes have two partitions each. For 40 s each partition has `early_work`, and the first node is
    /// busy with `other_work` too. Returns how many it has after each minute.
    async fn after_other_work(early_work: f64, other_work: f64) -> Vec<usize> {
        let (mut balancer, mut roster, mut counts) = (Balancer::new(), StoredRoster::default(), Vec::new());
        for second in 0..1200 {
            let (work, other_work) = if second < 40 { (early_work, other_work) } else { (0.42, 0.0) };
            let load = |node: u64| {
                let keys = (0..16).map(|number| PartitionKey { tree: 1, number });
                let own =
                    keys.filter(|key| *roster.pins.get(key).unwrap_or(&(key.number as u64 % 8)) == node);
                let largest = own.map(|key| (key, work)).collect_vec();
                let work = work * largest.len() as f64;
                Load { busy: work + if node == 0 { other_work } else { 0.0 }, work, largest, partitions: 2 }
            };
            let loads = (0..8).map(load).collect_vec();
            counts.extend((second % 60 == 59).then_some(loads[0].largest.len()));
            balancer.revise(&mut roster, &(0..).zip(&loads).collect_vec(), &BTreeSet::new(), true);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn a_cost_from_a_calm_time_moves_nothing_when_the_load_comes() {
        assert_eq!(after_other_work(0.01, 0.3).await, [2; 20]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_busy_with_other_work_gets_its_partitions_back() {
        for (other_work, kept) in [(0.55, 1), (0.95, 0)] {
            let counts = after_other_work(0.08, other_work).await;
            assert_eq!((counts[0], counts[19]), (kept, 2), "{counts:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_moves_without_need_or_gain() {
        for (speeds, partitions, peak) in [([1.0, 0.5, 1.0], 6, 0.3), ([1.0; 3], 4, 1.0)] {
            let (before, after, late_moves) = balance(&speeds, &vec![1.0; partitions], peak).await;
            assert_eq!((before, late_moves), (after, 0));
        }
    }
}
