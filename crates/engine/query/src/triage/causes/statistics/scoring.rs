//! How much more often the crashes have a pattern than the controls do, as the logarithm of a likelihood ratio.
//!
//! Runs that fork from one state share all its faults, so a hundred crashes may be one piece of evidence. A crash
//! therefore counts for a pattern only if no crash before it in the sample shares the faults that match.

use std::f32::consts::FRAC_1_SQRT_2;

use itertools::Itertools;

use super::history::Trail;
use super::pattern::{Combination, Matcher, Pattern, SPANS, Spans, WINDOWS, window_of};

/// A weaker association is as likely to come from the way the search works.
const LEAST_ODDS_RATIO: f64 = 3.0;
const LEAST_TRIALS: f64 = 3.0;
/// Each crash is compared with this share of the controls: those that are nearest to it in depth.
const NEIGHBOURS: f64 = 0.25;
const PILOT_CRASHES: usize = 150;
const PILOT_CONTROLS: usize = 300;

/// Crashes, and the controls that they are compared with.
pub struct Study<'a> {
    pub crashes: Cohort<'a>,
    /// With weights that give them the crashes' depths.
    pub controls: Cohort<'a>,
    pub spans: Spans,
}

pub struct Cohort<'a>(Vec<Member<'a>>);

#[derive(Clone, Copy)]
struct Member<'a> {
    trail: &'a Trail,
    weight: f32,
    /// The least window that reaches a shared fault.
    shared_from: usize,
}

/// The members of a cohort with a pattern and without it.
#[derive(Clone, Copy, Default)]
struct Counts {
    all: [f64; 2],
    /// Those whose matching faults are their own. Those without count as far as the window is their own.
    unshared: [f64; 2],
}

impl<'a> Study<'a> {
    pub fn new(crashes: Vec<&'a Trail>, controls: impl IntoIterator<Item = &'a Trail>, spans: Spans) -> Self {
        let controls = controls.into_iter().sorted_by_key(|trail| trail.depth).collect_vec();
        let weights = weights(&crashes, &controls);
        let controls = Cohort::new(controls.into_iter().zip(weights).filter(|&(_, weight)| weight > 0.0));
        Study { crashes: Cohort::new(crashes.into_iter().map(|trail| (trail, 1.0))), controls, spans }
    }

    /// The part of it that has the pattern.
    pub fn given(&self, pattern: &Pattern) -> Self {
        let find = pattern.finder(self.spans);
        let [crashes, controls] =
            [&self.crashes, &self.controls].map(|all| all.only(|trail| find(trail).is_some()));
        Study { crashes, controls, spans: self.spans }
    }

    /// A small part of it, which is enough to tell the hopeless combinations from the others.
    pub fn pilot(&self) -> Self {
        let every = self.controls.0.len().div_ceil(PILOT_CONTROLS).max(1);
        let controls = Cohort(self.controls.0.iter().copied().step_by(every).collect());
        let crashes = Cohort(self.crashes.0.iter().copied().take(PILOT_CRASHES).collect());
        Study { crashes, controls, spans: self.spans }
    }

    /// Of the crashes and of the controls that have the pattern.
    pub fn shares(&self, pattern: &Pattern) -> [f64; 2] {
        let having = self.given(pattern);
        [having.crashes.size() / self.crashes.size(), having.controls.size() / self.controls.size()]
    }

    /// The evidence for each of the combination's patterns, by span and window.
    pub fn evidence(&self, combination: &Combination) -> [[f64; WINDOWS]; SPANS] {
        let matcher = combination.matcher(self.spans);
        let [crashes, controls] = [&self.crashes, &self.controls].map(|cohort| cohort.counts(&matcher));
        let weigh = |Counts { all, unshared }: Counts, controls: Counts| {
            if unshared[0] < LEAST_TRIALS {
                return 0.0;
            }
            // Of two ways to allow for the relatives among the crashes without the pattern, this takes the safer.
            let trials = [unshared[0], unshared[1].max(all[1] * unshared[0] / all[0])];
            compare(trials, controls.unshared).min(compare(all, controls.all))
        };
        std::array::from_fn(|span| {
            std::array::from_fn(|window| weigh(crashes[span][window], controls[span][window]))
        })
    }
}

impl<'a> Cohort<'a> {
    fn new(members: impl Iterator<Item = (&'a Trail, f64)>) -> Self {
        let member = |(trail, weight): (&'a Trail, f64)| {
            let shared_from = trail.distances.get(trail.unshared).map_or(WINDOWS, |&own| window_of(own));
            Member { trail, weight: weight as f32, shared_from }
        };
        Cohort(members.map(member).collect())
    }

    pub fn size(&self) -> f64 {
        self.0.iter().fold(0.0, |sum, member| sum + f64::from(member.weight))
    }

    pub fn only(&self, keeps: impl Fn(&Trail) -> bool) -> Self {
        Cohort(self.0.iter().copied().filter(|member| keeps(member.trail)).collect())
    }

    fn counts(&self, matcher: &Matcher) -> [[Counts; WINDOWS]; SPANS] {
        // By span, the least window with a match, and the least with a shared fault.
        let mut members = vec![[[0.0f32; WINDOWS + 1]; WINDOWS + 1]; SPANS];
        let mut own = [[0.0; WINDOWS + 1]; SPANS];
        for &Member { trail, weight, shared_from } in &self.0 {
            let window =
                |at: Option<u8>| at.map_or(WINDOWS, |at| window_of(trail.distances[usize::from(at)]));
            let any = matcher.reach(trail, 0);
            let is_all_shared = any.iter().flatten().all(|&at| usize::from(at) >= trail.unshared);
            let shared = if is_all_shared { any } else { matcher.reach(trail, trail.unshared) };
            for span in 0..SPANS {
                let (any, shared) = (window(any[span]), window(shared[span]));
                members[span][any][shared_from] += weight;
                own[span][any] += f64::from(weight);
                own[span][shared] -= f64::from(weight);
            }
        }
        let size = self.size();
        std::array::from_fn(|span| {
            let (mut counts, mut without) = ([Counts::default(); WINDOWS], members[span][WINDOWS]);
            let mut with_own: f64 = own[span][..WINDOWS].iter().sum();
            for window in (0..WINDOWS).rev() {
                let all: f32 = without.iter().sum();
                let exposed = (0..window).rev().fold((all, 1.0), |(exposed, share), shorter| {
                    let share = share * FRAC_1_SQRT_2;
                    (exposed - without[shorter] * (1.0 - share), share)
                });
                let all = f64::from(all);
                counts[window] = Counts {
                    all: [(size - all).max(0.0), all],
                    unshared: [with_own.max(0.0), exposed.0.max(0.0).into()],
                };
                with_own -= own[span][window];
                without.iter_mut().zip(members[span][window]).for_each(|(sum, more)| *sum += more);
            }
            counts
        })
    }
}

/// Deeper nodes have more faults above them, and often other ones. `controls` are in the order of their depths. The
/// weights add up to the number of equal controls that would tell as much.
fn weights(crashes: &[&Trail], controls: &[&Trail]) -> Vec<f64> {
    let (mut weights, neighbours) =
        (vec![0.0; controls.len()], (controls.len() as f64 * NEIGHBOURS) as usize);
    for crash in crashes {
        let rank = controls.partition_point(|control| control.depth < crash.depth);
        let first = rank.saturating_sub(neighbours / 2).min(controls.len() - neighbours);
        weights[first..first + neighbours].iter_mut().for_each(|weight| *weight += 1.0);
    }
    let squares: f64 = weights.iter().map(|weight| weight * weight).sum();
    let scale = weights.iter().sum::<f64>() / squares.max(1.0);
    weights.into_iter().map(|weight| weight * scale).collect()
}

/// Each argument counts those with the pattern and those without. It is 0 unless the crashes have it far more often.
fn compare(crashes: [f64; 2], controls: [f64; 2]) -> f64 {
    if crashes[0] * controls[1] <= LEAST_ODDS_RATIO * crashes[1] * controls[0] {
        return 0.0;
    }
    let log_likelihood = |[with, without]: [f64; 2]| {
        let term = |part: f64| if part > 0.0 { part * (part / (with + without)).ln() } else { 0.0 };
        term(with) + term(without)
    };
    log_likelihood(crashes) + log_likelihood(controls)
        - log_likelihood([crashes[0] + controls[0], crashes[1] + controls[1]])
}
