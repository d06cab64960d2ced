//! The last faults on the paths of the sampled nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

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
    /// Stands for the first word of that. `kill alpha` and `kill beta` are one **family**, which can be a cause too.
    pub family: u32,
    pub values: Values,
}

impl Fault {
    /// In the history of a node of this depth. Among all sampled faults, a few pairs of nodes have the same hash.
    fn identity(&self, depth: u32) -> u64 {
        u64::from(self.node) << 32 | u64::from((depth - self.distance) ^ self.name)
    }
}

/// The first values of a body, modulo 64. One of them may be the fault's target.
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

/// The names that patterns are made of. Some may be those of families.
pub struct Vocabulary {
    pub names: Vec<u32>,
    /// For every name, which of its values vary. The others, such as most of an address, name no target.
    varying: FxHashMap<u32, [bool; VALUES]>,
    /// The names that come with a target.
    with_target: FxHashSet<u32>,
    /// With those that were left out.
    pub size: usize,
}

impl Vocabulary {
    pub fn of(Evidence { crashes, nodes, .. }: &Evidence) -> Self {
        let all = || crashes.iter().chain(nodes).flat_map(|history| history.faults.iter());
        let (mut firsts, mut varying) = (FxHashMap::default(), FxHashMap::<_, [bool; VALUES]>::default());
        let mut families = FxHashSet::default();
        for (fault, name) in all().flat_map(|fault| [(fault, fault.name), (fault, fault.family)]) {
            let (first, varies): (&Fault, _) =
                (firsts.entry(name).or_insert(*fault), varying.entry(name).or_default());
            (0..VALUES).for_each(|at| varies[at] |= first.values.0[at] != fault.values.0[at]);
            families.extend((first.name != fault.name).then_some(name));
        }
        let (in_crashes, in_nodes) = (nearness(crashes, &families), nearness(nodes, &families));
        let excess = |name: &u32| in_crashes[name] - in_nodes.get(name).unwrap_or(&0.0);
        let ranked = in_crashes.keys().copied().sorted_by(|a, b| excess(b).total_cmp(&excess(a)));
        let mut vocabulary = Vocabulary {
            names: ranked.take(MOST_NAMES).sorted().collect(),
            varying,
            with_target: FxHashSet::default(),
            size: in_crashes.keys().merge(in_nodes.keys()).dedup().count(),
        };
        let aimed = firsts.into_iter().filter(|(_, first)| vocabulary.targets(first).is_some());
        vocabulary.with_target = aimed.map(|(name, _)| name).collect();
        vocabulary
    }

    pub fn has_target(&self, name: usize) -> bool {
        self.with_target.contains(&self.names[name])
    }

    /// A bit for each value that varies among the faults of this name or, if none does, of this family.
    fn targets(&self, fault: &Fault) -> Option<u64> {
        [fault.name, fault.family].iter().find_map(|name| {
            let values = fault.values.0.into_iter().zip(*self.varying.get(name)?);
            let varying = values.filter(|&(value, varies)| varies && value != Values::NONE);
            varying.map(|(value, _)| 1 << value).reduce(|a, b| a | b)
        })
    }

    /// `shared` has the identities of the crashes' faults.
    pub fn trails(&self, histories: &[History], shared: &FxHashSet<u64>) -> Vec<Trail> {
        histories.iter().map(|history| self.trail(history, shared)).collect()
    }

    /// Gives the identities of their faults too.
    pub fn trails_of_crashes(&self, histories: &[History]) -> (Vec<Trail>, FxHashSet<u64>) {
        let mut shared = FxHashSet::default();
        let trail = |history: &History| {
            let trail = self.trail(history, &shared);
            shared.extend(history.faults.iter().map(|fault| fault.identity(history.depth)));
            trail
        };
        (histories.iter().map(trail).collect(), shared)
    }

    fn trail(&self, History { depth, faults }: &History, shared: &FxHashSet<u64>) -> Trail {
        let mut positions = vec![0; self.names.len()];
        for (position, fault) in faults.iter().enumerate() {
            for name in
                [fault.name, fault.family].iter().filter_map(|name| self.names.binary_search(name).ok())
            {
                positions[name] |= 1 << position;
            }
        }
        let targets = faults.iter().map(|fault| self.targets(fault).unwrap_or(u64::MAX)).collect();
        let distances = faults.iter().map(|fault| fault.distance).collect();
        let unshared = faults.iter().take_while(|fault| !shared.contains(&fault.identity(*depth))).count();
        Trail { depth: *depth, distances, targets, positions, unshared }
    }
}

/// For each name and each of these `families`, how near to these nodes its last occurrence is on average, from 0 to 1.
fn nearness(histories: &[History], families: &FxHashSet<u32>) -> BTreeMap<u32, f64> {
    let (mut sums, farthest) = (BTreeMap::new(), (2 * HISTORY_FAULTS) as f64);
    for history in histories {
        let names = history.faults.iter().enumerate().flat_map(|(position, fault)| {
            let family = families.get(&fault.family).copied();
            family.into_iter().chain([fault.name]).map(move |name| (position, name))
        });
        for (position, name) in names.unique_by(|&(_, name)| name) {
            *sums.entry(name).or_default() +=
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
