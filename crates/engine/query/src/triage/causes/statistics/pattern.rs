//! Combinations of faults, and where a history has them.

use itertools::Itertools;

use super::history::Trail;

pub const MOST_FAULTS: usize = 3;
pub const SPANS: usize = 10;
pub const WINDOWS: usize = 48;
/// Stands for the position of a combination that is not there.
const ABSENT: u8 = u8::MAX;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Combination {
    /// The oldest first if it is ordered, and otherwise sorted. A name may come more than once.
    pub names: Vec<usize>,
    pub is_ordered: bool,
    pub has_one_target: bool,
    /// Whether the last name is a **trigger**, such as a restart that finds what the others broke long before. Only its
    /// newest fault counts, and it may lie outside the span.
    pub has_trigger: bool,
}

/// A combination whose faults lie within a span of one another, and within a window above the node.
#[derive(Clone, Debug, PartialEq)]
pub struct Pattern {
    pub combination: Combination,
    pub span: usize,
    pub window: usize,
}

/// The least window that holds this distance. Each is about 1.4 times as long as the one before.
pub fn window_of(distance: u32) -> usize {
    ((u64::from(distance) + 1).pow(2).ilog2() as usize).min(WINDOWS - 1)
}

/// The depths of each span. They double, and the last has no limit.
#[derive(Clone, Copy)]
pub struct Spans(pub [u32; SPANS]);

impl Spans {
    /// Around the usual gap between two faults.
    pub fn of(trails: &[Trail]) -> Self {
        let gap = |trail: &Trail| Some(trail.distances.last()? / trail.distances.len() as u32);
        let gaps = trails.iter().filter_map(gap).sorted().collect_vec();
        let least = gaps.get(gaps.len() / 2).map_or(1, |gap| (gap / 8).max(1));
        Spans(std::array::from_fn(|span| if span + 1 < SPANS { least << span } else { u32::MAX }))
    }
}

impl Combination {
    pub fn of(names: impl IntoIterator<Item = usize>, has_one_target: bool) -> Self {
        let names = names.into_iter().sorted().collect();
        Combination { names, is_ordered: false, has_one_target, has_trigger: false }
    }

    pub fn with_trigger(mut self, name: usize) -> Self {
        self.names.push(name);
        Combination { has_trigger: true, ..self }
    }

    /// Those in which its faults may come.
    pub fn orders(&self) -> Vec<Vec<usize>> {
        if self.is_ordered {
            return vec![self.names.clone()];
        }
        let (free, trigger) = self.names.split_at(self.names.len() - usize::from(self.has_trigger));
        let orders = free.iter().copied().permutations(free.len()).unique();
        orders.map(|order| [&order, trigger].concat()).collect()
    }

    pub fn has_names_of(&self, other: &Combination) -> bool {
        self.names.iter().sorted().eq(other.names.iter().sorted())
    }

    /// Whether it has the faults of `part`, and more.
    pub fn includes(&self, part: &Combination) -> bool {
        let mut parts = self.names.iter().sorted().combinations(part.names.len());
        part.names.len() < self.names.len() && parts.contains(&part.names.iter().sorted().collect_vec())
    }

    pub fn matcher(&self, spans: Spans) -> Matcher {
        let Combination { has_one_target, has_trigger, .. } = *self;
        Matcher { orders: self.orders(), has_one_target, has_trigger, spans }
    }
}

pub struct Matcher {
    orders: Vec<Vec<usize>>,
    has_one_target: bool,
    has_trigger: bool,
    spans: Spans,
}

impl Matcher {
    /// For each span, how far back the trail must be read to find the combination: the position of its oldest fault,
    /// which is `least` or more.
    pub fn reach(&self, trail: &Trail, least: usize) -> [Option<u8>; SPANS] {
        let mut reach = [ABSENT; SPANS];
        for order in &self.orders {
            let mut starts = trail.positions[order[0]] & u128::MAX.unbounded_shl(least as u32);
            // The spans from this one on have a match in this order.
            let mut found_from = SPANS;
            while starts != 0 && starts.trailing_zeros() < reach[0].into() {
                let oldest = starts.trailing_zeros() as usize;
                starts &= starts - 1;
                let Some(depths) = self.follow(trail, oldest, &order[1..], drop) else { continue };
                while found_from > 0 && depths <= self.spans.0[found_from - 1] {
                    found_from -= 1;
                    reach[found_from] = reach[found_from].min(oldest as u8);
                }
            }
        }
        reach.map(|position| (position != ABSENT).then_some(position))
    }

    /// The positions of the faults that make up the match which `reach` gives for this span, the oldest first.
    pub fn positions(&self, trail: &Trail, span: usize) -> Option<Vec<usize>> {
        let oldest = usize::from(self.reach(trail, 0)[span]?);
        self.orders.iter().filter(|order| trail.positions[order[0]] >> oldest & 1 == 1).find_map(|order| {
            let mut positions = vec![oldest];
            let depths = self.follow(trail, oldest, &order[1..], |position| positions.push(position))?;
            (depths <= self.spans.0[span]).then_some(positions)
        })
    }

    /// Takes the next occurrence of each of the `names` in turn, and gives the depths that they span.
    fn follow(
        &self,
        trail: &Trail,
        oldest: usize,
        names: &[usize],
        mut take: impl FnMut(usize),
    ) -> Option<u32> {
        let (mut position, mut targets, mut span) = (oldest, trail.targets[oldest], 0);
        for (at, &name) in names.iter().enumerate() {
            let (all, is_trigger) = (trail.positions[name], self.has_trigger && at + 1 == names.len());
            let choices = if is_trigger { all & all.wrapping_neg() } else { all };
            loop {
                position = (choices & ((1 << position) - 1)).checked_ilog2()? as usize;
                if !self.has_one_target || targets & trail.targets[position] != 0 {
                    break;
                }
            }
            targets &= trail.targets[position];
            take(position);
            if !is_trigger {
                span = trail.distances[oldest] - trail.distances[position];
            }
        }
        Some(span)
    }
}

impl Pattern {
    /// Gives the positions of its faults, the oldest first, for a trail that has the pattern.
    pub fn finder(&self, spans: Spans) -> impl Fn(&Trail) -> Option<Vec<usize>> + use<> {
        let (matcher, span, window) = (self.combination.matcher(spans), self.span, self.window);
        move |trail| {
            matcher.positions(trail, span).filter(|found| window_of(trail.distances[found[0]]) <= window)
        }
    }
}
