//! Moves partitions from busy ingest nodes to those with room. No I/O.
//!
//! A node's **cost** is how busy one unit of work makes it, so a machine half as fast has twice the cost. That
//! predicts what a move would do to both nodes. A move stops a partition's appends for one takeover, so it
//! is made only for a clear gain, and judged only on windows that began after the last change.
//!
//! An owner whose appends are **strained** holds up every writer that forks from its nodes, so it cannot wait for that. It counts
//! as more than full, whatever its cores say, and loses heavy partitions a few at a time until its appends are like its peers'.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use super::detector::{self, Watch};
use super::load::{INHERITING, Load, WINDOW};
use super::messages::Report;
use super::mover::BUDGET;
use super::timing::{FORGIVEN_AFTER, SLOW_WINDOW};
use crate::format::names::PartitionKey;
use crate::format::placement::Placement;
use crate::format::roster::{MemberId, StoredRoster};

/// A node that uses less than this keeps what it has. So does one that commits as promptly as its peers, until it is full.
const BUSY: f64 = 0.4;
/// How busy a node counts as when it is barely strained.
const STRAINED: f64 = 1.15;
/// A new heir keeps its work up to this strain.
const HEIRS_STRAIN: f64 = 2.0;
/// The strain of an owner that is losing all its shares.
const RESTING: f64 = 16.0;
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

/// An ingest node that serves.
#[derive(Clone, Copy)]
pub struct Carrier<'a> {
    pub id: MemberId,
    pub load: &'a Load,
    pub recent: &'a Load,
    /// Its slots are as quick as its peers', and its cores do not hold its appends up.
    pub keeps_up: bool,
    /// How many times as long as they may its appends take, if that is more than once.
    pub strain: Option<f64>,
}

impl<'a> Carrier<'a> {
    /// `None` until it has reported.
    pub fn of(watch: &'a Watch, keeps_up: bool, strain: Option<f64>) -> Option<Self> {
        let Report { load, recent, .. } = watch.report.as_ref()?;
        let keeps_up = keeps_up && !watch.is_overloaded();
        Some(Carrier { id: watch.member.id, load, recent, keeps_up, strain })
    }
}

pub struct Balancer {
    /// Where the partitions are, and since when they have been.
    placement: (u64, Placement, BTreeMap<PartitionKey, MemberId>),
    since: Instant,
    /// When the costs were last measured, or the placement changed.
    revised: Instant,
    /// Remembered, or a slow node that was relieved would look like any other.
    costs: BTreeMap<MemberId, Cost>,
    limits: BTreeMap<MemberId, Limit>,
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

/// The cost that a node's last strain has implied. Its cores may not show that, so it gets no more work for a while.
struct Limit {
    cost: f64,
    found: Instant,
    holds_for: Duration,
}

impl Limit {
    /// It holds twice as long if the node has been tried again in vain.
    fn after(last: Option<&Limit>, cost: f64) -> Limit {
        let holds_for =
            last.map_or(REST, |last| if last.holds() { last.holds_for } else { 2 * last.holds_for });
        Limit { cost, found: Instant::now(), holds_for: holds_for.min(FORGIVEN_AFTER / 2) }
    }

    fn holds(&self) -> bool {
        // guard limits-hold: `self.holds_for` -> `$.min(SLOW_WINDOW)`
        self.found.elapsed() < self.holds_for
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
    /// It loses work only while it is busier.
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
        let ((placement, costs, limits, pinned), now) = (Default::default(), Instant::now());
        Balancer { placement, since: now, revised: now, costs, limits, pinned }
    }

    /// Updates the pins, which go only to `carriers`. Unless it `may_move`, it only relieves strained owners.
    ///
    /// The `resting` are losing their shares. Their heavy partitions are pinned meanwhile, so that they do not come back with those.
    pub fn revise(
        &mut self,
        roster: &mut StoredRoster,
        carriers: &[Carrier],
        resting: &[Carrier],
        may_move: bool,
    ) {
        self.drop_stale_pins(roster, carriers);
        self.limits.retain(|_, limit| limit.found.elapsed() < FORGIVEN_AFTER);
        let placement = (roster.epoch, roster.placement.clone(), roster.pins.clone());
        if self.placement != placement {
            (self.placement, self.since, self.revised) = (placement, Instant::now(), Instant::now());
        }
        // A move needs this long to show in the appends' times.
        let is_settled = self.since.elapsed() > SLOW_WINDOW;
        let counts = |carrier| is_settled && !self.is_inheriting(roster, carrier);
        let working = carriers.iter().map(|it| Carrier { strain: it.strain.filter(|_| counts(it)), ..*it });
        // guard heavy-partitions-stay-away: `Some(RESTING)` -> `$.filter(|_| false)`
        let resting = resting.iter().map(|&it| Carrier { strain: Some(RESTING), ..it });
        let all = working.chain(resting).collect_vec();
        let mut moves = self.relieve(roster, &all);
        if moves.is_empty() && may_move && self.revised.elapsed() > WINDOW.mul_f64(2.2) {
            self.revised = Instant::now();
            let last_move = self.pinned.values().map(|pinned| pinned.moved).max();
            let inertia = if last_move.is_some_and(|moved| moved.elapsed() > REST) { INERTIA } else { 1.0 };
            moves = plan(self.measure(carriers), inertia);
        }
        for (key, id) in moves {
            roster.pins.insert(key, id);
            self.pinned.insert(key, Pinned { moved: Instant::now(), worked: Instant::now() });
        }
    }

    /// An heir is a little slow while it takes over and its writers catch up.
    fn is_inheriting(&self, roster: &StoredRoster, Carrier { id, strain, .. }: &Carrier) -> bool {
        let is_new = |key| self.pinned.get(key).is_some_and(|pinned| pinned.moved.elapsed() < INHERITING);
        *strain < Some(HEIRS_STRAIN) && roster.pins.iter().any(|(key, heir)| heir == id && is_new(key))
    }

    /// The moves away from strained owners.
    fn relieve(&mut self, roster: &StoredRoster, carriers: &[Carrier]) -> Vec<(PartitionKey, MemberId)> {
        // One second may hold a merge or a burst, and the long window may be from before the last move.
        let loads = carriers.iter().map(|it| it.load.blended_with(it.recent)).collect_vec();
        // More work also costs time in the kernel, but none in other programs. The least disturbed node shows how much.
        let measured = || loads.iter().filter(|load| load.cost().is_some());
        let overhead = measured().map(|load| load.busy.all / load.busy.own).reduce(f64::min).unwrap_or(1.0);
        let cost_of = |load: &Load| overhead * load.busy.own / load.work;
        let guess = measured().map(cost_of).reduce(f64::min).unwrap_or(0.0);
        let mut nodes = Vec::new();
        for (&Carrier { id, recent, strain, .. }, load) in carriers.iter().zip(&loads) {
            let is_here = |key| roster.pins.get(&key).is_none_or(|&owner| owner == id);
            // guard strained-owners-shed: `strain.is_some()` -> `$ && false`
            let movable = recent.heavy().filter(|&(key, _)| strain.is_some() && is_here(key)).collect_vec();
            // Waits rise much faster than the load, once that is near the limit.
            let strained = strain.map(|strain| STRAINED * strain.sqrt());
            if let Some(busy) = strained.filter(|_| !movable.is_empty()) {
                self.limits.insert(id, Limit::after(self.limits.get(&id), busy / recent.work));
            }
            let least = self.least_cost(id);
            nodes.push(Node {
                id,
                busy: strained.unwrap_or(load.busy.all.max(least * load.work)),
                cost: load.cost().map_or(guess, |_| cost_of(load)).max(least),
                keeps_one: false,
                most_busy: detector::FULL,
                movable,
            });
        }
        let moves = plan(nodes, 1.0);
        if !moves.is_empty() {
            tracing::warn!(
                partitions = moves.len(),
                "an owner's appends are slow, so some of its partitions move"
            );
        }
        moves
    }

    fn least_cost(&self, id: MemberId) -> f64 {
        self.limits.get(&id).filter(|limit| limit.holds()).map_or(0.0, |limit| limit.cost)
    }

    fn drop_stale_pins(&mut self, roster: &mut StoredRoster, carriers: &[Carrier]) {
        let now = Instant::now();
        roster.pins.retain(|key, pinned_to| {
            let pinned = self.pinned.entry(*key).or_insert(Pinned { moved: now, worked: now });
            let Some(Carrier { load, .. }) = carriers.iter().find(|it| it.id == *pinned_to) else {
                return false;
            };
            if load.largest.iter().any(|(reported, _)| reported == key) {
                pinned.worked = now;
            }
            pinned.worked.elapsed() < QUIET
        });
        self.pinned.retain(|key, _| roster.pins.contains_key(key));
    }

    fn measure(&mut self, carriers: &[Carrier]) -> Vec<Node> {
        let cost = |&Carrier { id, load, .. }: &Carrier| {
            Some((id, Cost::revised(self.costs.get(&id).copied(), load)?))
        };
        self.costs = carriers.iter().filter_map(cost).collect();
        let costs = self.costs.values().map(|cost| cost.value).sorted_by(f64::total_cmp).collect_vec();
        let Some(&median) = costs.get(costs.len() / 2) else { return Vec::new() };
        self.costs
            .retain(|_, cost| cost.measured.elapsed().div_duration_f64(COST_KEPT) <= cost.value / median);
        let is_rested = |key| self.pinned.get(key).is_none_or(|pinned| pinned.moved.elapsed() > REST);
        let mut nodes = Vec::new();
        for &Carrier { id, load, keeps_up, .. } in carriers {
            // One window is not enough: all writers may just have started, or its host been busy.
            let is_sure = self.costs.get(&id).is_some_and(|cost| cost.is_confirmed);
            let movable =
                load.largest.iter().filter(|(key, _)| is_sure && is_rested(key)).copied().collect_vec();
            let cost = self.costs.get(&id).map_or(median, |cost| cost.value).max(self.least_cost(id));
            let busy = load.cost().map_or(load.busy.all, |_| cost * load.work);
            let keeps_one = load.busy.all < FULL && movable.len() == load.largest.len();
            // guard prompt-owners-keep-their-work: `if keeps_up` -> `$ && false`
            let most_own = if keeps_up { detector::FULL } else { BUSY };
            let most_busy = most_own + load.busy.all - load.busy.own;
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
    let heir_after = |&Exchange { to, work, .. }: &Exchange| nodes[to].busy + work * nodes[to].cost;
    let gain = |exchange: &Exchange| (exchange.work * from.cost).min(from.busy - heir_after(exchange));
    let is_worthwhile = |exchange: &Exchange| {
        gain(exchange)
            > inertia * (LEAST_GAIN * from.busy).min(from.movable[exchange.given].1 * from.cost / 2.0)
    };
    // An heir that is overfull would hold the writers up in its turn, which is better only than a far slower owner.
    // guard heirs-have-room: `(from.busy / 2.0).max(1.0)` -> `f64::MAX`
    let fits = |exchange: &Exchange| heir_after(exchange) <= (from.busy / 2.0).max(1.0);
    let is_better = |a: &Exchange, b: &Exchange| {
        gain(a).total_cmp(&gain(b)).then(heir_after(b).total_cmp(&heir_after(a)))
    };
    exchanges.filter(fits).filter(is_worthwhile).max_by(is_better)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::base::CpuUse;

    fn using(share: f64) -> CpuUse {
        CpuUse { own: share, all: share }
    }

    fn carriers(loads: &[Load]) -> Vec<Carrier<'_>> {
        (0..)
            .zip(loads)
            .map(|(id, load)| Carrier { id, load, recent: load, keeps_up: false, strain: None })
            .collect()
    }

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
                busy: using(peak * pace * work(node) / speeds[node] * random.random_range(0.95..1.05)),
                work: pace * work(node),
                largest: parts(node).map(|part| (key(part), pace * sizes[part])).collect(),
                partitions: parts(node).count(),
            };
            let (loads, before) = ((0..speeds.len()).map(load).collect_vec(), roster.pins.clone());
            balancer.revise(&mut roster, &carriers(&loads), &[], true);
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
                Load {
                    busy: using(work + if node == 0 { other_work } else { 0.0 }),
                    work,
                    largest,
                    partitions: 2,
                }
            };
            let loads = (0..8).map(load).collect_vec();
            counts.extend((second % 60 == 59).then_some(loads[0].largest.len()));
            balancer.revise(&mut roster, &carriers(&loads), &[], true);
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

    /// Three owners have three heavy partitions each, and are so `busy`. The first has this `strain`. Returns how many each gets.
    async fn after_strain(strain: f64, busy: [f64; 3]) -> [usize; 3] {
        let (mut balancer, mut roster) = (Balancer::new(), StoredRoster::default());
        let load = |node: usize| {
            let largest =
                (0..3).map(|part| (PartitionKey { tree: node as u64, number: part }, 1.0)).collect();
            Load { busy: CpuUse { own: 0.4, all: busy[node] }, work: 3.0, largest, partitions: 3 }
        };
        let loads = [0, 1, 2].map(load);
        let mut carriers = carriers(&loads);
        carriers[0].strain = Some(strain);
        tokio::time::advance(2 * SLOW_WINDOW).await;
        balancer.revise(&mut roster, &carriers, &[], false);
        [0, 1, 2].map(|node| roster.pins.values().filter(|&&heir| heir == node).count())
    }

    #[tokio::test(start_paused = true)]
    async fn a_strained_owner_loses_more_the_slower_it_is_and_only_to_heirs_with_room() {
        assert_eq!(after_strain(1.5, [1.0, 0.7, 0.65]).await, [0, 0, 1]);
        assert_eq!(after_strain(3.0, [1.0, 0.7, 0.65]).await, [0, 1, 1]);
        assert_eq!(after_strain(3.0, [1.0, 0.9, 0.9]).await, [0, 0, 0], "others use the heirs' machines");
        assert_eq!(after_strain(25.0, [1.0, 0.9, 0.85]).await, [0, 1, 1], "even full heirs do far better");
    }

    #[tokio::test(start_paused = true)]
    async fn the_heavy_partitions_of_a_resting_owner_are_pinned_and_stay_away_while_its_limit_holds() {
        let (mut balancer, mut roster) = (Balancer::new(), StoredRoster::default());
        let load = |tree: u64, count: u16, busy| {
            let largest = (0..count).map(|number| (PartitionKey { tree, number }, 1.0)).collect();
            Load { busy: using(busy), work: count.into(), largest, partitions: count.into() }
        };
        let loads = [load(0, 3, 0.1), load(1, 3, 0.5), load(2, 3, 0.5)];
        let all = carriers(&loads);
        balancer.revise(&mut roster, &all[1..], &all[..1], false);
        assert_eq!(roster.pins.len(), 3);

        let (loads, began) = ([load(0, 0, 0.0), load(1, 4, 0.8), load(2, 5, 0.95)], Instant::now());
        while !roster.pins.values().contains(&0) {
            assert!(began.elapsed() < 2 * REST, "it is never tried again");
            tokio::time::advance(Duration::from_secs(1)).await;
            balancer.revise(&mut roster, &carriers(&loads), &[], true);
        }
        assert!(began.elapsed() >= REST);
    }
}
