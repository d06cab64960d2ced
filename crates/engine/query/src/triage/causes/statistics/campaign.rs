//! Random fuzzing campaigns with planted bugs, and groups of nodes that have no cause.

use std::ops::Range;

use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::{Evidence, Fault, HISTORY_FAULTS, History, Values};

const NODES: usize = 300_000;
const TARGETS: u8 = 5;
/// No bug needs these two faults. The second ends a run, in campaigns that heal.
const FAVOURED: u32 = 0;
const HEAL: u32 = 1;

/// Where the next run starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Search {
    Root,
    AnyNode,
    /// Near the end of the latest runs, so that paths grow deep.
    Deepest,
    /// Just after the favoured fault.
    Favouring,
    /// Half of the time from an ancestor of a crash, so that crashes share long prefixes.
    NearCrashes,
    /// Each of a few lineages has its own mix of faults.
    Swarm,
}

pub const SEARCHES: [Search; 6] =
    [Search::Root, Search::AnyNode, Search::Deepest, Search::Favouring, Search::NearCrashes, Search::Swarm];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    OneFault,
    Pair,
    OrderedPair,
    Triple,
    SameTarget,
    Twice,
    OneOfThree,
    OneAndOneOfTwo,
    LateCrash,
    /// The crash comes only with the check at the end of a run.
    FinalCheck,
    TwoBugsInOneMessage,
    /// Two faults damage a target, and a third on it finds that, however much later. It is not among [`BUGS`].
    LatentDamage,
}

pub const BUGS: [Bug; 11] = {
    use Bug::*;
    [
        OneFault,
        Pair,
        OrderedPair,
        Triple,
        SameTarget,
        Twice,
        OneOfThree,
        OneAndOneOfTwo,
        LateCrash,
        FinalCheck,
        TwoBugsInOneMessage,
    ]
};

#[derive(Clone, Copy, Debug)]
pub enum MadeUp {
    Nodes,
    Ends,
    DeepNodes,
    /// The ends of the runs that go through a few nodes.
    Subtrees,
    /// Some nodes of one large subtree.
    Lineage,
}

pub const MADE_UP: [MadeUp; 5] =
    [MadeUp::Nodes, MadeUp::Ends, MadeUp::DeepNodes, MadeUp::Subtrees, MadeUp::Lineage];

struct Trigger {
    names: Vec<u32>,
    is_ordered: bool,
    has_one_target: bool,
    is_latent: bool,
    span: u32,
    delay: Range<u32>,
    chance: f64,
    /// How often its faults came together.
    occasions: usize,
}

#[derive(Clone, Copy, Default)]
struct Node {
    parent: Option<usize>,
    depth: u32,
    lineage: usize,
    /// The last node with a fault, which may be this one.
    last_fault: Option<usize>,
    fault: (u32, u8),
    /// The depth at which the run will crash, and by which trigger.
    doom: Option<(u32, usize)>,
    has_crashed: bool,
}

pub struct Campaign {
    search: Search,
    random: SmallRng,
    gap: f64,
    run_steps: u32,
    heals: bool,
    checks_last: bool,
    /// Targets have names, which are not masked. So each fault is a family.
    pub names_targets: bool,
    /// By lineage, the faults to draw from.
    mixes: Vec<Vec<u32>>,
    triggers: Vec<Trigger>,
    nodes: Vec<Node>,
    ends: Vec<usize>,
    favoured: Vec<usize>,
    /// With their triggers.
    pub crashes: Vec<(usize, usize)>,
}

impl Campaign {
    /// The bug is triggered about so many `times`, if its faults come together that often.
    pub fn run(seed: u64, search: Search, bug: Bug, times: usize) -> Self {
        let mut trial = Campaign::plan(seed, search, bug);
        trial.fuzz();
        let mut campaign = Campaign::plan(seed, search, bug);
        for (trigger, tried) in campaign.triggers.iter_mut().zip(&trial.triggers) {
            trigger.chance = (times as f64 / tried.occasions as f64).min(1.0);
        }
        campaign.fuzz();
        campaign
    }

    fn plan(seed: u64, search: Search, bug: Bug) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut pick = |choices: &[u32]| *choices.choose(&mut random).unwrap();
        let (names, gap, run_gaps, span_gaps) =
            (pick(&[8, 15, 25]), pick(&[3, 10, 30]), pick(&[6, 20]), pick(&[2, 4]));
        let (skew, heals) = (pick(&[1, 4]), pick(&[0, 1]) == 1);
        let mut mix = |lineage| {
            let often = |name| match search {
                Search::Swarm if lineage > 0 => random.random_range(0..4u32).pow(2),
                Search::Favouring if name == FAVOURED => 3 * skew,
                _ => random.random_range(1..=skew),
            };
            (0..names).map(often).zip(0..).flat_map(|(often, name)| vec![name; often as usize]).collect()
        };
        let mixes = (0..if search == Search::Swarm { 8 } else { 1 }).map(&mut mix).collect();
        let mut guilty = (HEAL + 1..names).collect_vec();
        guilty.shuffle(&mut random);
        let sets: &[&[usize]] = match bug {
            Bug::OneFault => &[&[0]],
            Bug::Pair | Bug::OrderedPair | Bug::SameTarget | Bug::LateCrash | Bug::FinalCheck => &[&[0, 1]],
            Bug::Triple | Bug::LatentDamage => &[&[0, 1, 2]],
            Bug::Twice => &[&[0, 0]],
            Bug::OneOfThree => &[&[0], &[1], &[2]],
            Bug::OneAndOneOfTwo => &[&[0, 1], &[0, 2]],
            Bug::TwoBugsInOneMessage => &[&[0, 1], &[2, 3]],
        };
        let trigger = |set: &&[usize]| Trigger {
            names: set.iter().map(|&at| guilty[at]).collect(),
            is_ordered: bug == Bug::OrderedPair,
            has_one_target: bug == Bug::SameTarget,
            is_latent: bug == Bug::LatentDamage,
            span: span_gaps * gap,
            delay: if bug == Bug::LateCrash { 5 * gap..15 * gap } else { 0..gap },
            chance: 0.0,
            occasions: 0,
        };
        let (triggers, run_steps) =
            (sets.iter().map(trigger).collect(), gap * if bug == Bug::LateCrash { 30 } else { run_gaps });
        let (nodes, ends, favoured, crashes) = Default::default();
        Campaign {
            search,
            random,
            gap: gap.into(),
            run_steps,
            heals,
            checks_last: bug == Bug::FinalCheck,
            names_targets: false,
            mixes,
            triggers,
            nodes,
            ends,
            favoured,
            crashes,
        }
    }

    fn fuzz(&mut self) {
        self.nodes.extend((0..self.mixes.len()).map(|lineage| Node { lineage, ..Node::default() }));
        'runs: while self.nodes.len() < NODES {
            let mut at = self.start();
            for step in 1..=self.run_steps {
                at = self.step(at, self.heals && step == self.run_steps);
                let is_due = |&(depth, _): &_| {
                    if self.checks_last { step == self.run_steps } else { depth <= self.nodes[at].depth }
                };
                if let Some((_, trigger)) = self.nodes[at].doom.filter(is_due) {
                    self.nodes[at].has_crashed = true;
                    self.crashes.push((at, trigger));
                    continue 'runs;
                }
            }
            self.ends.push(at);
        }
    }

    fn start(&mut self) -> usize {
        let (random, steps) = (&mut self.random, self.run_steps as usize);
        let climb = random.random_range(1..=steps / 2);
        let chosen = match self.search {
            Search::Root => Some(0),
            Search::Deepest => {
                self.ends[self.ends.len().saturating_sub(8)..].choose(random).map(|end| end - climb)
            }
            Search::Favouring => self.favoured.choose(random).copied(),
            Search::NearCrashes if random.random_bool(0.5) => {
                let near = self.crashes.choose(random).copied().filter(|_| self.crashes.len() < 2000);
                near.and_then(|(crash, _)| self.ancestors(crash).nth(climb))
            }
            Search::Swarm if random.random_bool(0.1) => Some(random.random_range(0..self.mixes.len())),
            _ => None,
        };
        let start = chosen.unwrap_or_else(|| self.random.random_range(0..self.nodes.len()));
        if self.nodes[start].has_crashed { 0 } else { start }
    }

    fn step(&mut self, parent: usize, heals: bool) -> usize {
        let (at, above) = (self.nodes.len(), self.nodes[parent]);
        let mut node = Node { parent: Some(parent), depth: above.depth + 1, ..above };
        if heals || self.random.random_bool(1.0 / self.gap) {
            let name = if heals {
                HEAL
            } else {
                *self.mixes[node.lineage].choose(&mut self.random).unwrap_or(&HEAL)
            };
            (node.fault, node.last_fault) = ((name, self.random.random_range(0..TARGETS)), Some(at));
            self.favoured.extend((name == FAVOURED).then_some(at));
        }
        self.nodes.push(node);
        for number in 0..self.triggers.len() {
            if node.last_fault == Some(at) && self.completes(at, &self.triggers[number]) {
                let trigger = &mut self.triggers[number];
                trigger.occasions += 1;
                if node.doom.is_none() && self.random.random_bool(trigger.chance) {
                    self.nodes[at].doom =
                        Some((node.depth + self.random.random_range(trigger.delay.clone()), number));
                }
            }
        }
        at
    }

    /// The last place where the first two faults hit this fault's target one after the other.
    fn damage(&self, at: usize, trigger: &Trigger) -> Option<usize> {
        let wanted = [1, 0].map(|place| (trigger.names[place], self.nodes[at].fault.1));
        let mut pairs = self.faults(at).skip(1).take(HISTORY_FAULTS - 8).tuple_windows();
        pairs
            .find(|&(newer, older)| [newer, older].map(|at| self.nodes[at].fault) == wanted)
            .map(|pair| pair.0)
    }

    fn completes(&self, at: usize, trigger: &Trigger) -> bool {
        let (Node { depth, fault: (last, target), .. }, mut missing) =
            (self.nodes[at], trigger.names.clone());
        let mut take = |name| missing.iter().position(|&wanted| wanted == name).map(|at| missing.remove(at));
        if take(last).is_none() || (trigger.is_ordered && trigger.names.last() != Some(&last)) {
            return false;
        }
        if trigger.is_latent {
            return last == trigger.names[2] && self.damage(at, trigger).is_some();
        }
        let near = self
            .faults(at)
            .skip(1)
            .map(|at| self.nodes[at])
            .take_while(|node| depth - node.depth <= trigger.span);
        let taken = near
            .filter(|node| !trigger.has_one_target || node.fault.1 == target)
            .filter_map(|node| take(node.fault.0));
        taken.count() + 1 == trigger.names.len()
    }

    fn ancestors(&self, at: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(at), |&at| self.nodes[at].parent)
    }

    fn faults(&self, at: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(self.nodes[at].last_fault, |&at| self.nodes[self.nodes[at].parent?].last_fault)
    }

    /// Each trigger's sorted names, with its crashes, and the number of fault nodes that the rarest name has in those.
    pub fn truth(&self) -> Vec<(Vec<u32>, usize, usize)> {
        let of_trigger = |(number, trigger): (usize, &Trigger)| {
            let crashes = self.crashes.iter().filter(|crash| crash.1 == number).map(|crash| crash.0);
            let origin =
                |crash| self.ancestors(crash).take_while(|&at| self.nodes[at].doom.is_some()).last().unwrap();
            let distinct = |(place, &name): (usize, &u32)| {
                let repeats = trigger.names[..place].iter().filter(|&&earlier| earlier == name).count();
                let fault = |origin| match trigger.is_latent {
                    true => self.damage(origin, trigger),
                    false => self.faults(origin).filter(|&at| self.nodes[at].fault.0 == name).nth(repeats),
                };
                crashes.clone().map(origin).map(fault).unique().count()
            };
            let independent = trigger.names.iter().enumerate().map(distinct).min().unwrap();
            (trigger.names.iter().copied().sorted().collect(), crashes.count(), independent)
        };
        self.triggers.iter().enumerate().map(of_trigger).collect()
    }

    pub fn made_up(&mut self, sort: MadeUp, size: usize) -> Vec<usize> {
        let (nodes, random) = (&self.nodes, &mut self.random);
        let mut below = |tops: usize, least_depth: u32, most_depth: u32| {
            let tops = (0..).map(|_| random.random_range(0..nodes.len())).take(tops);
            let mut is_below = vec![false; nodes.len()];
            for top in tops {
                let climb = std::iter::successors(Some(top), |&at| nodes[at].parent);
                let depth = nodes[top].depth * (least_depth + most_depth) / 200;
                is_below[climb.take_while(|&at| nodes[at].depth >= depth).last().unwrap()] = true;
            }
            (0..nodes.len())
                .for_each(|at| is_below[at] |= nodes[at].parent.is_some_and(|parent| is_below[parent]));
            is_below
        };
        let pool = match sort {
            MadeUp::Nodes => (0..nodes.len()).collect_vec(),
            MadeUp::Ends => self.ends.clone(),
            MadeUp::DeepNodes => {
                (0..nodes.len()).sorted_by_key(|&at| nodes[at].depth).skip(nodes.len() * 4 / 5).collect()
            }
            MadeUp::Subtrees => {
                let is_below = below(size / 6, 70, 90);
                self.ends.iter().copied().filter(|&end| is_below[end]).collect()
            }
            MadeUp::Lineage => below(1, 20, 40).into_iter().positions(|is_below| is_below).collect(),
        };
        pool.choose_multiple(&mut self.random, size).copied().collect()
    }

    /// Samples as the engine does.
    pub fn evidence(&mut self, crashes: &[usize]) -> Evidence {
        let mut crashes = crashes.choose_multiple(&mut self.random, 300).copied().collect_vec();
        crashes.shuffle(&mut self.random);
        let nodes = (0..1500).map(|_| self.random.random_range(0..self.nodes.len())).collect_vec();
        let ends = self.ends.choose_multiple(&mut self.random, 400).copied().collect_vec();
        let [crashes, nodes, ends] =
            [crashes, nodes, ends].map(|all| all.into_iter().map(|at| self.history(at)).collect());
        Evidence { crashes, nodes, ends, earlier_crashes: Vec::new() }
    }

    fn history(&self, at: usize) -> History {
        let depth = self.nodes[at].depth;
        let fault = |at: usize| {
            let Node { depth: own, fault: (name, target), .. } = self.nodes[at];
            let (family, name) =
                (name, if self.names_targets { 100 * (1 + u32::from(target)) + name } else { name });
            Fault {
                node: at as u32,
                distance: depth - own,
                name,
                family,
                values: Values::of([target.into()]),
            }
        };
        History { depth, faults: self.faults(at).take(HISTORY_FAULTS).map(fault).collect() }
    }
}
