//! Which fault strikes whom, and when. The plan depends on nothing but the seed and the options.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rootline_local::Role;
use serde_json::json;

use super::links::{self, Rule, STORE};
use super::{Loss, rollback};
use crate::history::Harm;

/// The first fault waits until there is something to lose.
const WARM_UP_MS: u64 = 2_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Planned {
    pub at: Duration,
    pub lasts: Duration,
    pub harm: Harm,
    /// Indexes of processes, ascending.
    pub victims: Vec<usize>,
    pub aim: Aim,
    pub family: Family,
}

/// Who coordinates is known only when the fault strikes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Aim {
    Victims,
    CoordinatorInstead,
    CoordinatorToo,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Family {
    /// Of one process at a time, and of the store
    Basic,
    /// Of the coordinator and of several nodes at once, and restart loops
    Groups,
    /// Of the links between nodes and to the store
    Links,
    /// Freezes and cuts that outlast a member's seat
    Long,
    /// Only ends of nodes, after which no object may be left over
    Kills,
    /// One kill, freeze or restart loop at a time. Appends must resume within 3 or 5 s
    TimedStops,
    /// One cut around a node at a time. Appends must resume within 5 s
    TimedCuts,
    /// A third of the owners is killed, frozen, stopped or slowed. Appends must resume within 3 s, or 1.5 s of a stop
    TimedThirds,
    /// One object is lost for 15 s
    Losses,
    /// The objects of one kind are denied or garbled, which may only cost time
    BadReads,
    /// The store goes back to a copy, under a load that expects that
    Rollbacks,
}

impl Family {
    pub fn is_timed(self) -> bool {
        matches!(self, Self::TimedStops | Self::TimedCuts | Self::TimedThirds)
    }

    /// For how long an append may wait, if that is checked.
    pub fn bound(self, harm: &Harm, victims: usize) -> Option<Duration> {
        let ms = match (self, harm, victims) {
            (Self::TimedThirds, Harm::Terminate, _) => 1_500,
            (Self::TimedThirds, ..) | (_, Harm::Kill, 1) => 3_000,
            _ => 5_000,
        };
        self.is_timed().then_some(Duration::from_millis(ms))
    }

    pub fn loses_objects(self) -> bool {
        matches!(self, Self::Losses | Self::Rollbacks)
    }

    /// Its faults strike only a cluster that has had time to recover, so no others go on beside them.
    fn needs_calm(self) -> bool {
        self.is_timed() || self.loses_objects()
    }
}

struct Card {
    family: Family,
    harm: Harm,
    victims: Vec<usize>,
    aim: Aim,
}

/// Deals faults from a shuffled deck to `lanes` lanes that run side by side. No fault comes twice
/// before each has come once, and no process suffers two at a time.
pub fn draw(
    roles: &[Role],
    families: &[Family],
    run: Duration,
    lanes: usize,
    rng: &mut StdRng,
) -> Vec<Planned> {
    let run_ms = run.as_millis() as u64;
    let needs_calm = families.iter().any(|family| family.needs_calm());
    let (lanes, calm_ms) = if needs_calm { (lanes.min(1), 4_000) } else { (lanes, 0) };
    let mut lane_free = vec![WARM_UP_MS + calm_ms; lanes];
    let mut process_free = vec![0; roles.len()];
    let (mut deck, mut plan) = (Vec::new(), Vec::new());
    while let Some(lane) = lane_free.iter_mut().min().filter(|free| **free < run_ms) {
        if deck.is_empty() {
            deck = shuffled_deck(roles, families, rng);
        }
        let at = *lane;
        let Some(card) =
            deck.iter().position(|card: &Card| card.victims.iter().all(|&v| process_free[v] <= at))
        else {
            *lane += 500;
            continue;
        };
        let Card { family, harm, victims, aim } = deck.remove(card);
        let lasts = length_ms(family, &harm, roles[victims[0]], rng).min(run_ms - at);
        *lane = at + lasts + calm_ms + rng.random_range(1_000..3_000);
        victims.iter().for_each(|&victim| process_free[victim] = *lane);
        plan.push(Planned {
            at: Duration::from_millis(at),
            lasts: Duration::from_millis(lasts),
            harm,
            victims,
            aim,
            family,
        });
    }
    plan
}

fn shuffled_deck(roles: &[Role], families: &[Family], rng: &mut StdRng) -> Vec<Card> {
    let mut deck = Vec::new();
    for &family in families {
        let cards = match family {
            Family::Basic => {
                basic(roles, rng).into_iter().map(|(harm, victims)| (harm, victims, Aim::Victims)).collect()
            }
            Family::Groups => groups(roles, rng),
            Family::Links => on_links(roles, rng),
            Family::Long => long(roles, rng),
            Family::Kills => kills(roles, rng),
            Family::TimedStops => timed_stops(roles, rng),
            Family::TimedCuts => around_an_owner(links::cuts(rng), 3, roles, rng),
            Family::TimedThirds => thirds(roles, rng),
            Family::Losses => Loss::ALL.map(Harm::Lose).map(of_the_store).into(),
            Family::BadReads => bad_reads().map(of_the_store).collect(),
            Family::Rollbacks => {
                [300, 1_500, 3_000, 6_000, 14_000, 20_000].map(Harm::RollBack).map(of_the_store).into()
            }
        };
        deck.extend(cards.into_iter().map(|(harm, victims, aim)| Card { family, harm, victims, aim }));
    }
    deck.retain(|card| !card.victims.is_empty());
    deck.shuffle(rng);
    deck
}

fn with_role(roles: &[Role], role: Role) -> Vec<usize> {
    (0..roles.len()).filter(|&index| roles[index] == role).collect()
}

/// So many of the nodes, ascending.
fn some_nodes(roles: &[Role], count: usize, rng: &mut StdRng) -> Vec<usize> {
    let mut nodes = (0..roles.len()).filter(|&index| index != STORE).choose_multiple(rng, count);
    nodes.sort();
    nodes
}

fn groups(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>, Aim)> {
    let mut cards = Vec::new();
    for harm in [Harm::Kill, Harm::Freeze, Harm::Terminate, Harm::RestartLoop] {
        let role = *[Role::Ingest, Role::Query, Role::Compact].choose(rng).expect("there are some");
        cards.push((harm.clone(), some_nodes(roles, 1, rng), Aim::CoordinatorInstead));
        cards.push((harm.clone(), some_nodes(roles, 2, rng), Aim::CoordinatorToo));
        cards.push((harm, with_role(roles, role), Aim::Victims));
    }
    let owner = with_role(roles, Role::Ingest).choose(rng).copied();
    cards.push((Harm::RestartLoop, owner.into_iter().collect(), Aim::Victims));
    cards
}

fn on_links(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>, Aim)> {
    let mut cards = Vec::new();
    for fault in links::around_victims(rng) {
        let owner = with_role(roles, Role::Ingest).choose(rng).copied().into_iter().collect();
        let (victims, aim) = match rng.random_range(0..10) {
            0..3 => (some_nodes(roles, (roles.len() - 1) / 2, rng), Aim::Victims),
            3..5 => (owner, Aim::CoordinatorInstead),
            5..7 => (some_nodes(roles, 1, rng), Aim::Victims),
            _ => (owner, Aim::Victims),
        };
        cards.push((link_fault(fault), victims, aim));
    }
    cards.extend(
        links::everywhere(rng).into_iter().map(|fault| (link_fault(fault), vec![STORE], Aim::Victims)),
    );
    for faults in [json!({"profile": "one-write-a-second"}), json!({"list_page": 2})] {
        cards.push((Harm::Store(faults), vec![STORE], Aim::Victims));
    }
    cards
}

fn long(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>, Aim)> {
    let mut one = |role| with_role(roles, role).choose(rng).copied();
    let frozen: Vec<_> = one(Role::Ingest).into_iter().chain(one(Role::Compact)).collect();
    let mut cards =
        vec![(Harm::Freeze, frozen.clone(), Aim::Victims), (Harm::Freeze, frozen, Aim::CoordinatorToo)];
    for fault in links::lasting() {
        let owner = with_role(roles, Role::Ingest).choose(rng).copied().into_iter().collect();
        cards.push((
            link_fault(fault),
            owner,
            if rng.random() { Aim::Victims } else { Aim::CoordinatorInstead },
        ));
    }
    cards
}

/// One in `odds` strikes the coordinator instead.
fn around_an_owner(
    faults: Vec<(&str, Vec<Rule>)>,
    odds: u32,
    roles: &[Role],
    rng: &mut StdRng,
) -> Vec<(Harm, Vec<usize>, Aim)> {
    let card = |fault| {
        let aim = if rng.random_ratio(1, odds) { Aim::CoordinatorInstead } else { Aim::Victims };
        (link_fault(fault), one_of_each(&[Role::Ingest], roles, rng), aim)
    };
    faults.into_iter().map(card).collect()
}

/// Ascending.
fn one_of_each(wanted: &[Role], roles: &[Role], rng: &mut StdRng) -> Vec<usize> {
    let mut nodes =
        Vec::from_iter(wanted.iter().filter_map(|&role| with_role(roles, role).choose(rng).copied()));
    nodes.sort();
    nodes
}

fn kills(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>, Aim)> {
    let mut cards = groups(roles, rng);
    cards.retain(|(harm, ..)| *harm != Harm::Freeze);
    for harm in [Harm::Kill, Harm::Terminate, Harm::RestartLoop] {
        let victims = [
            one_of_each(&[Role::Compact], roles, rng),
            some_nodes(roles, 1, rng),
            some_nodes(roles, roles.len(), rng),
        ];
        cards.extend(victims.map(|victims| (harm.clone(), victims, Aim::Victims)));
    }
    cards
}

fn timed_stops(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>, Aim)> {
    let (owner, several) = (&[Role::Ingest][..], &[Role::Ingest, Role::Query, Role::Compact][..]);
    let aims = [
        (owner, Aim::Victims),
        (owner, Aim::CoordinatorInstead),
        (owner, Aim::CoordinatorToo),
        (several, Aim::CoordinatorToo),
    ];
    let mut cards = Vec::new();
    for (harm, aims) in [(Harm::Kill, &aims[..]), (Harm::Freeze, &aims[..]), (Harm::RestartLoop, &aims[..2])]
    {
        cards.extend(aims.iter().map(|&(wanted, aim)| (harm.clone(), one_of_each(wanted, roles, rng), aim)));
    }
    cards
}

fn thirds(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>, Aim)> {
    let owners = with_role(roles, Role::Ingest);
    let card = |harm| {
        let mut third = owners.iter().copied().choose_multiple(rng, owners.len().div_ceil(3));
        third.sort();
        (harm, third, Aim::Victims)
    };
    [Harm::Kill, Harm::Freeze, Harm::Terminate, Harm::Slow(50)].map(card).into()
}

fn bad_reads() -> impl Iterator<Item = Harm> {
    let kinds = [
        "/log-",
        "/log-a/",
        "/acks/",
        "/manifest",
        "/log/",
        "/data/",
        "/catalog/",
        "/witnesses/",
        "/members/",
    ];
    let faults = |keys| [json!({"denied_keys": keys}), json!({"garbled_keys": keys})];
    kinds.into_iter().flat_map(faults).map(Harm::Store)
}

fn of_the_store(harm: Harm) -> (Harm, Vec<usize>, Aim) {
    (harm, vec![STORE], Aim::Victims)
}

fn link_fault((name, rules): (&str, Vec<Rule>)) -> Harm {
    Harm::Links { name: name.into(), rules }
}

fn basic(roles: &[Role], rng: &mut StdRng) -> Vec<(Harm, Vec<usize>)> {
    let all = |role| with_role(roles, role);
    let mut deck = vec![(Harm::Kill, (0..roles.len()).collect()), (Harm::Kill, all(Role::Ingest))];
    for role in [Role::Store, Role::Ingest, Role::Ingest, Role::Query, Role::Compact] {
        for harm in [Harm::Kill, Harm::Freeze, Harm::Terminate] {
            deck.push((harm, all(role).choose(rng).copied().into_iter().collect()));
        }
    }
    for role in [Role::Ingest, Role::Query, Role::Compact] {
        let skew = Harm::Skew(rng.random_range(-86_400..86_400));
        let slow = Harm::Slow(rng.random_range(5..50));
        let mut harms = vec![Harm::Unreachable, Harm::OneWayCut, Harm::Crawl, slow, skew];
        harms.extend((role != Role::Compact).then_some(Harm::Overload));
        deck.extend(
            harms.into_iter().map(|harm| (harm, all(role).choose(rng).copied().into_iter().collect())),
        );
    }
    let mut percent = |range| f64::from(rng.random_range::<u8, Range<u8>>(range)) / 100.0;
    let store_faults = [
        json!({"outage": true}),
        json!({"late_write_rate": percent(5..30), "conflict_rate": 0.1, "list_page": 3}),
        json!({"hold": {"method": "PUT", "count": 4, "at": "request"}}),
        json!({"error_rate": percent(5..40)}),
        json!({"lost_reply_rate": percent(5..40)}),
        json!({"stall_rate": percent(1..10)}),
        json!({"corrupt_read_rate": percent(2..20)}),
        json!({"error_rate": 0.05, "lost_reply_rate": 0.05, "stall_rate": 0.01, "corrupt_read_rate": 0.02}),
        json!({"slow_key_rate": percent(5..30), "slow_key_ms": (percent(10..100) * 4000.0) as u32}),
        json!({"links": {"ingest-0": percent(2..50) * 1e6}}),
        json!({"links": {"compact": percent(2..50) * 1e6}}),
        json!({"links": {"*": percent(10..100) * 1e6}}),
    ];
    deck.extend(store_faults.map(|faults| (Harm::Store(faults), all(Role::Store))));
    deck
}

/// Most node faults outlast the 5 s allowed for takeover. Some freezes and held writes also outlast the
/// collection of the files and log slots that were current when they began.
fn length_ms(family: Family, harm: &Harm, role: Role, rng: &mut StdRng) -> u64 {
    let range = match (harm, role, rng.random_range(0..4)) {
        (Harm::Freeze, _, 0) if family == Family::Long => 28_000..40_000,
        _ if family == Family::Long => 65_000..75_000,
        _ if matches!(family, Family::TimedStops | Family::TimedThirds) => return 8_000,
        _ if family == Family::TimedCuts => return 10_000,
        _ if family == Family::Kills => 0..4_000,
        (Harm::Lose(_), _, _) => return 15_000,
        (Harm::RollBack(ms), _, _) => return ms + 2 * rollback::UNNOTICED.as_millis() as u64,
        (Harm::Links { .. }, _, _) => 1_000..18_000,
        (Harm::Store(faults), _, 0 | 1) if faults.get("hold").is_some() => 20_000..28_000,
        (Harm::Store(faults), _, 0 | 1) if faults.get("links").is_some() => 10_000..20_000,
        (Harm::Skew(_), _, _) => 100..500,
        (Harm::Store(_) | Harm::Overload, _, _) => 2_000..6_000,
        (_, Role::Store, _) => 200..4_000,
        (Harm::Freeze, _, 0) => 20_000..28_000,
        (_, _, 1) => 100..3_000,
        _ => 6_000..8_000,
    };
    rng.random_range(range)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const ROLES: [Role; 6] =
        [Role::Store, Role::Query, Role::Ingest, Role::Ingest, Role::Compact, Role::Compact];

    fn plan(seed: u64) -> Vec<Planned> {
        draw(&ROLES, &[Family::Basic], Duration::from_secs(200), 3, &mut StdRng::seed_from_u64(seed))
    }

    #[test]
    fn a_seed_gives_one_plan() {
        assert_eq!(plan(1), plan(1));
        assert_ne!(plan(1), plan(2));
    }

    #[test]
    fn the_other_families_reach_the_coordinator_the_links_and_past_a_seat() {
        let families = [Family::Groups, Family::Links, Family::Long];
        let plan = draw(&ROLES, &families, Duration::from_secs(900), 2, &mut StdRng::seed_from_u64(1));
        assert!(
            plan.iter().any(|fault| fault.harm == Harm::RestartLoop && fault.aim == Aim::CoordinatorInstead)
        );
        assert!(
            plan.iter().any(|fault| matches!(fault.harm, Harm::Links { .. }) && fault.victims == [STORE])
        );
        assert!(plan.iter().any(|fault| fault.harm == Harm::Freeze && fault.lasts > Duration::from_secs(60)));
    }

    #[test]
    fn every_role_suffers_every_harm_and_no_process_two_at_once() {
        let plan = plan(1);
        for role in ROLES {
            for harm in [Harm::Kill, Harm::Freeze, Harm::Terminate] {
                assert!(plan.iter().any(|fault| fault.harm == harm && ROLES[fault.victims[0]] == role));
            }
        }
        for harm in [Harm::Unreachable, Harm::OneWayCut, Harm::Crawl, Harm::Overload] {
            assert!(plan.iter().any(|fault| fault.harm == harm && ROLES[fault.victims[0]] == Role::Ingest));
        }
        assert!(plan.iter().any(|fault| matches!(fault.harm, Harm::Skew(_))));
        assert!(plan.iter().any(|fault| matches!(fault.harm, Harm::Slow(_))));
        for process in 0..ROLES.len() {
            let own: Vec<_> = plan.iter().filter(|fault| fault.victims.contains(&process)).collect();
            assert!(own.windows(2).all(|pair| pair[0].at + pair[0].lasts < pair[1].at));
        }
    }
}
