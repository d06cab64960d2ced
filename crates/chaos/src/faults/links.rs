//! Faults of the network between nodes, and between a node and the store.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The index of the store among the processes.
pub const STORE: usize = 0;

/// What happens to some of the requests from one party to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub from: Party,
    pub to: Party,
    pub requests: Requests,
    pub percent: u32,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    Nodes,
    Victims,
    /// The nodes that are not victims.
    Others,
    /// The node at this place among the others.
    Other(usize),
    Store,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Requests {
    All,
    Reads,
    Writes,
    /// Those whose path or query has this text.
    About(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// The request vanishes, and its connection stays silent.
    Swallow,
    /// The connection is closed at once.
    Reset,
    /// The request waits, and is then delivered even if its sender has left.
    Late(Delay),
    /// The request is served, and later delivered once more, as by a gateway that retries.
    Twice(Delay),
    /// The request takes effect, and no reply comes.
    Mute,
    /// The request takes effect, and the connection closes inside the reply.
    Broken,
    /// The request takes effect, and the reply waits.
    Stale(Delay),
    /// A gateway answers with a page of its own and this status.
    Page(u16),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delay {
    UntilHealed,
    Seconds(u32),
    /// A random time, which may outlast the fault.
    UpToSeconds(u32),
}

/// A rule that is in force.
#[derive(Clone)]
pub struct Active {
    pub rule: Rule,
    /// Indexes of processes.
    pub senders: Vec<usize>,
    receivers: Vec<usize>,
    healed: CancellationToken,
}

impl Active {
    pub async fn wait(&self, delay: Delay) {
        match delay {
            Delay::UntilHealed => self.healed.cancelled().await,
            Delay::Seconds(seconds) => sleep(Duration::from_secs(seconds.into())).await,
            Delay::UpToSeconds(most) => sleep(Duration::from_secs(most.into()).mul_f64(rand::random())).await,
        }
    }
}

/// The rules in force, which all proxies share.
#[derive(Clone, Default)]
pub struct Links(Arc<RwLock<Vec<Active>>>);

impl Links {
    /// The rules hold until the guard is dropped.
    pub fn apply(&self, rules: &[Rule], victims: &[usize], processes: usize) -> DropGuard {
        let nodes = || (0..processes).filter(|&index| index != STORE);
        let others = || nodes().filter(|index| !victims.contains(index));
        let members = |party| match party {
            Party::Nodes => nodes().collect(),
            Party::Victims => victims.to_vec(),
            Party::Others => others().collect(),
            Party::Other(place) => others().cycle().skip(place).take(1).collect(),
            Party::Store => vec![STORE],
        };
        let healed = CancellationToken::new();
        let mut active = self.0.write();
        active.retain(|active| !active.healed.is_cancelled());
        active.extend(rules.iter().map(|rule| Active {
            rule: rule.clone(),
            senders: members(rule.from),
            receivers: members(rule.to),
            healed: healed.clone(),
        }));
        healed.drop_guard()
    }

    /// The rules that strike a request to `receiver`, if it is from one of their senders.
    pub fn striking(&self, receiver: usize, method: &str, target: &str) -> Vec<Active> {
        let strikes = |active: &&Active| {
            let is_chosen = match &active.rule.requests {
                Requests::All => true,
                Requests::Reads => method == "GET",
                Requests::Writes => ["PUT", "DELETE", "POST"].contains(&method),
                Requests::About(text) => target.contains(text),
            };
            is_chosen
                && !active.healed.is_cancelled()
                && active.receivers.contains(&receiver)
                && rand::random_ratio(active.rule.percent, 100)
        };
        self.0.read().iter().filter(strikes).cloned().collect()
    }
}

pub fn rule(from: Party, to: Party, effect: Effect) -> Rule {
    Rule { from, to, requests: Requests::All, percent: 100, effect }
}

/// Faults around the victims, with their names.
pub fn around_victims(rng: &mut StdRng) -> Vec<(&'static str, Vec<Rule>)> {
    use Party::{Other, Others, Store, Victims};
    let held = Delay::UntilHealed;
    let effects = [
        Effect::Swallow,
        Effect::Swallow,
        Effect::Reset,
        Effect::Late(held),
        Effect::Mute,
        Effect::Stale(held),
    ];
    let other = Other(rng.random_range(0..64));
    let objects = ["log", "manifest", "/data/", "catalog", "roster", "witnesses", "list-type"];
    let about = Requests::About(objects.choose(rng).expect("there are some").to_string());
    let page = Effect::Page(gateway_status(rng));
    let mut cut = |ways: &[(Party, Party)], requests: Requests| {
        let effect = *effects.choose(rng).expect("there are some");
        ways.iter().map(|&(from, to)| Rule { requests: requests.clone(), ..rule(from, to, effect) }).collect()
    };
    let (outbound, inbound, store) = ((Victims, Others), (Others, Victims), (Victims, Store));
    vec![
        ("calls to peers", cut(&[outbound], Requests::All)),
        ("calls from peers", cut(&[inbound], Requests::All)),
        ("peers both ways", cut(&[outbound, inbound], Requests::All)),
        ("one peer", cut(&[(Victims, other), (other, Victims)], Requests::All)),
        ("the store", cut(&[store], Requests::All)),
        ("the store and peers", cut(&[store, outbound, inbound], Requests::All)),
        ("writes to the store", cut(&[store], Requests::Writes)),
        ("reads of the store", cut(&[store], Requests::Reads)),
        ("one kind of object", cut(&[store], about)),
        ("a gateway's pages", vec![rule(Victims, Store, page)]),
    ]
}

/// Faults that all nodes suffer.
pub fn everywhere(rng: &mut StdRng) -> Vec<(&'static str, Vec<Rule>)> {
    use Delay::UpToSeconds;
    use Party::{Nodes, Store};
    let some = |percent, to, effect| Rule { percent, ..rule(Nodes, to, effect) };
    let writes = |percent, effect| Rule { requests: Requests::Writes, ..some(percent, Store, effect) };
    let broken = [Nodes, Store].map(|to| [some(10, to, Effect::Broken), some(5, to, Effect::Mute)]);
    let page = Effect::Page(gateway_status(rng));
    vec![
        ("late writes", vec![writes(6, Effect::Late(UpToSeconds(40)))]),
        ("repeated writes", vec![writes(30, Effect::Twice(UpToSeconds(40)))]),
        ("stale replies", vec![some(15, Store, Effect::Stale(UpToSeconds(6)))]),
        ("broken replies", broken.concat()),
        (
            "late or repeated calls",
            vec![
                some(10, Nodes, Effect::Late(UpToSeconds(25))),
                some(20, Nodes, Effect::Twice(UpToSeconds(25))),
            ],
        ),
        ("a gateway's pages", vec![some(if rng.random() { 20 } else { 100 }, Store, page)]),
    ]
}

/// Those that are worth keeping up for longer than a member keeps its seat.
pub fn lasting() -> Vec<(&'static str, Vec<Rule>)> {
    use Party::{Nodes, Others, Store, Victims};
    let late = Effect::Late(Delay::UntilHealed);
    let isolated =
        vec![rule(Victims, Others, late), rule(Victims, Store, late), rule(Others, Victims, Effect::Swallow)];
    vec![
        ("all links between nodes", vec![rule(Nodes, Nodes, Effect::Reset)]),
        ("the store and peers", isolated),
        ("writes to the store", vec![Rule { requests: Requests::Writes, ..rule(Victims, Store, late) }]),
    ]
}

/// Each way to cut one node off, with each effect.
pub fn cuts(rng: &mut StdRng) -> Vec<(&'static str, Vec<Rule>)> {
    let mut ways = around_victims(rng);
    ways.retain(|(_, rules)| {
        !matches!(rules[0].requests, Requests::About(_)) && !matches!(rules[0].effect, Effect::Page(_))
    });
    let with = |effect| {
        let mut ways = ways.clone();
        ways.iter_mut().flat_map(|(_, rules)| rules).for_each(|rule| rule.effect = effect);
        ways
    };
    [Effect::Swallow, Effect::Reset, Effect::Mute, Effect::Stale(Delay::Seconds(3))].map(with).concat()
}

fn gateway_status(rng: &mut StdRng) -> u16 {
    *[400, 403, 404, 502].choose(rng).expect("there are some")
}
