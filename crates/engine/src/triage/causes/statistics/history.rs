//! The last faults on the paths of the sampled nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rustc_hash::FxHashSet;

/// A set of positions in a history is one number.
pub const HISTORY_FAULTS: usize = u128::BITS as usize;
/// Only so many names are combined: those that most set the crashes apart.
const MOST_NAMES: usize = 32;
const VALUES: usize = 4;

#[derive(Clone, Default)]
pub struct Evidence {
    pub crashes: Vec<History>,
    /// Random nodes of the tree.
    pub nodes: Vec<History>,
    /// The last nodes of random runs that did not crash.
    pub ends: Vec<History>,
    /// The same bug's crashes in the tree to compare with.
    pub earlier_crashes: Vec<History>,
}

#[derive(Clone, Default)]
pub struct History {
    pub depth: u32,
    /// The nearest first.
    pub faults: Arc<[Fault]>,
}

#[derive(Clone, Copy)]
pub struct Fault {
    /// A hash of its node's id.
    pub node: u32,
    /// The depths between it and the sampled node.
    pub distance: u32,
    /// Stands for its masked body.
    pub name: u32,
    pub values: Values,
}

/// The first values that were masked in a body, modulo 64. One of them may be the fault's target.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Values([u8; VALUES]);

impl Values {
    const NONE: u8 = u8::MAX;

    pub fn of(values: impl IntoIterator<Item = u64>) -> Self {
        let mut values = values.into_iter().fuse();
        Values(std::array::from_fn(|_| values.next().map_or(Self::NONE, |value| (value % 64) as u8)))
    }
}

/// A history in the form in which patterns are matched.
pub struct Trail {
    pub depth: u32,
    pub distances: Vec<u32>,
    /// For each fault, a bit for each value that may be its target. All are set if it has none.
    pub targets: Vec<u64>,
    /// For each of the [`Vocabulary`]'s names, a bit for each position that has it.
    pub positions: Vec<u128>,
    /// So many of the nearest faults are on the path of no crash. For a crash, only those before it in the sample count.
    pub unshared: usize,
}

/// The names that patterns are made of.
pub struct Vocabulary {
    pub names: Vec<u32>,
    /// For each, which of its values vary. The others, such as most of an address, name no target.
    varying: Vec<[bool; VALUES]>,
    /// With those that were left out.
    pub size: usize,
}

impl Vocabulary {
    pub fn of(Evidence { crashes, nodes, .. }: &Evidence) -> Self {
        let (in_crashes, in_nodes) = (nearness(crashes), nearness(nodes));
        let excess = |name: &u32| in_crashes[name] - in_nodes.get(name).unwrap_or(&0.0);
        let ranked = in_crashes.keys().copied().sorted_by(|a, b| excess(b).total_cmp(&excess(a)));
        let names = ranked.take(MOST_NAMES).sorted().collect_vec();
        let (mut first, mut varying) = (vec![None; names.len()], vec![[false; VALUES]; names.len()]);
        for fault in crashes.iter().chain(nodes).flat_map(|history| history.faults.iter()) {
            if let Ok(name) = names.binary_search(&fault.name) {
                let first = first[name].get_or_insert(fault.values.0);
                (0..VALUES).for_each(|at| varying[name][at] |= first[at] != fault.values.0[at]);
            }
        }
        Vocabulary { names, varying, size: in_crashes.keys().merge(in_nodes.keys()).dedup().count() }
    }

    pub fn has_target(&self, name: usize) -> bool {
        self.varying[name].contains(&true)
    }

    /// `shared` has the nodes of the crashes' faults.
    pub fn trails(&self, histories: &[History], shared: &FxHashSet<u32>) -> Vec<Trail> {
        histories.iter().map(|history| self.trail(history, shared)).collect()
    }

    /// Gives the nodes of their faults too.
    pub fn trails_of_crashes(&self, histories: &[History]) -> (Vec<Trail>, FxHashSet<u32>) {
        let mut shared = FxHashSet::default();
        let trail = |history: &History| {
            let trail = self.trail(history, &shared);
            shared.extend(history.faults.iter().map(|fault| fault.node));
            trail
        };
        (histories.iter().map(trail).collect(), shared)
    }

    fn trail(&self, History { depth, faults }: &History, shared: &FxHashSet<u32>) -> Trail {
        let (mut positions, mut targets) = (vec![0; self.names.len()], vec![u64::MAX; faults.len()]);
        for (position, fault) in faults.iter().enumerate() {
            let Ok(name) = self.names.binary_search(&fault.name) else { continue };
            positions[name] |= 1 << position;
            let values = fault.values.0.into_iter().zip(self.varying[name]);
            let bits = values
                .filter(|&(value, varies)| varies && value != Values::NONE)
                .map(|(value, _)| 1 << value);
            targets[position] = bits.reduce(|a, b| a | b).unwrap_or(u64::MAX);
        }
        let distances = faults.iter().map(|fault| fault.distance).collect();
        let unshared = faults.iter().take_while(|fault| !shared.contains(&fault.node)).count();
        Trail { depth: *depth, distances, targets, positions, unshared }
    }
}

/// For each name, how near to these nodes its last occurrence is on average, from 0 to 1.
fn nearness(histories: &[History]) -> BTreeMap<u32, f64> {
    let (mut sums, farthest) = (BTreeMap::new(), (2 * HISTORY_FAULTS) as f64);
    for history in histories {
        for (position, fault) in history.faults.iter().enumerate().unique_by(|(_, fault)| fault.name) {
            *sums.entry(fault.name).or_default() +=
                (1.0 - (1.0 + position as f64).log(farthest)) / histories.len() as f64;
        }
    }
    sums
}

impl History {
    /// That of an ancestor, above the nearer half of the faults.
    pub fn older_half(&self) -> Option<History> {
        let (near, far) = self.faults.split_at(self.faults.len() / 2);
        let climb = near.last()?.distance.midpoint(far[0].distance);
        let faults = far.iter().map(|fault| Fault { distance: fault.distance - climb, ..*fault }).collect();
        Some(History { depth: self.depth - climb, faults })
    }
}
