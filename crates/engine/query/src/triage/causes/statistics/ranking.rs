//! Picks the causes, one after another, each among the crashes that those before leave unexplained.
//!
//! Chance gives some of the many patterns evidence too. So each has a **cost**, which is about the logarithm of the
//! number of patterns like it, and is named only if its evidence is greater.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::earlier::Earlier;
use super::history::{Evidence, History, Trail, Vocabulary};
use super::pattern::{Combination, MOST_FAULTS, Pattern, SPANS, Spans, WINDOWS};
use super::scoring::Study;

/// The cost of any claim, with its choice of a window.
const CLAIM_COST: f64 = 5.0;
/// Of each fault besides the choice of its name, of a span, and of a common target, an order or a trigger.
const DETAIL_COST: f64 = 1.5;
/// In its place, for a change to a pattern that holds already.
const REFINEMENT_COST: f64 = 4.0;
/// What a pattern that is chosen already must show against other controls.
pub(super) const CONFIRMATION_COST: f64 = 4.0;
/// Crashes are late if over this share have their faults in the older half of their histories.
const LATE_SHARE: f64 = 0.25;
/// Fewer crashes than this cannot show that a part of a known cause is enough.
const STRAGGLERS: f64 = 10.0;
const LEAST_CONTROLS: f64 = 10.0;
/// Only the best pairs get a third fault.
const EXTENDED_PAIRS: usize = 8;
/// Of a list of combinations, only so many are tried on all the controls, and so many on the other controls.
const FINALISTS: usize = 20;
const TRIED_CLAIMS: usize = 3;
const MOST_ROUNDS: usize = 12;
const MOST_REFINEMENTS: usize = 6;

/// Faults that together predict some of the crashes.
#[derive(Clone, Debug, PartialEq)]
pub struct Association {
    /// The oldest first if they are ordered.
    pub names: Vec<u32>,
    pub is_ordered: bool,
    pub has_one_target: bool,
    /// They lie within so many depths of one another, and so many above the crash.
    pub span: u32,
    pub within: u32,
    /// Those that it explains. No crash has two causes.
    pub crashes: Vec<Explained>,
    /// Those of them that share none of these faults with one before them. Only they are evidence.
    pub unrelated: usize,
    /// The share of the nodes at such depths that have these faults above them.
    pub base_rate: f64,
    /// Whether it also predicts the earlier crashes.
    pub is_in_earlier: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Explained {
    /// Among the evidence's crashes.
    pub position: usize,
    pub depth: u32,
    /// The positions of the faults in its history, the oldest first.
    pub faults: Vec<usize>,
}

/// Those that explain most come first.
pub fn rank(evidence: &Evidence) -> Vec<Association> {
    let vocabulary = Vocabulary::of(evidence);
    let ((crashes, shared), none) = (vocabulary.trails_of_crashes(&evidence.crashes), Default::default());
    let nodes = vocabulary.trails(&evidence.nodes, &shared);
    let ancestors = evidence.crashes.iter().filter_map(History::older_half).collect_vec();
    let ends = vocabulary.trails(&evidence.ends, &shared);
    let mut controls = [&nodes[..], &ends, &vocabulary.trails(&ancestors, &none)];
    let mut search = Search { spans: Spans::of(&crashes), vocabulary, found: Vec::new() };
    if search.come_at_ends(&search.studies(&crashes, controls)) {
        controls.swap(0, 1);
    }
    let spans = search.spans;
    search.run(&crashes, controls);
    let mut causes = search.describe(&crashes, controls[0]);
    if !causes.is_empty() && !evidence.earlier_crashes.is_empty() {
        let (earlier, _) = search.vocabulary.trails_of_crashes(&evidence.earlier_crashes);
        let ancestors = evidence.earlier_crashes.iter().filter_map(History::older_half).collect_vec();
        let (found, ancestors) =
            (std::mem::take(&mut search.found), search.vocabulary.trails(&ancestors, &none));
        search.run(&earlier, [controls[0], controls[1], &ancestors]);
        let rivals = [&found[..], &search.found].concat();
        let earlier = Earlier { crashes: &earlier, controls: controls[0], rivals: &rivals, spans };
        for cause in &mut causes {
            let names = |pattern: &Pattern| {
                pattern.combination.names.iter().map(|&name| search.vocabulary.names[name]).sorted()
            };
            let own = found.iter().filter(|pattern| names(pattern).eq(cause.names.iter().copied().sorted()));
            cause.is_in_earlier = earlier.is_predicted_by(&own.collect_vec());
        }
    }
    causes
}

struct Search {
    vocabulary: Vocabulary,
    spans: Spans,
    found: Vec<Pattern>,
}

/// A pattern, and how far its evidence exceeds its cost.
type Scored = (f64, Pattern);

/// The crashes against the main controls, against the other of nodes and ends, and against their own ancestors.
type Studies<'a> = [Study<'a>; 3];

/// False if other controls have the pattern much as the crashes do. Then it marks the end of a run, or a lineage.
fn is_confirmed([main, other, ancestors]: &Studies, pattern: &Pattern) -> bool {
    // The ancestors of a late crash have its very cause above them.
    let find = pattern.finder(main.spans);
    let late =
        main.crashes.only(|trail| find(trail).is_some_and(|faults| 2 * faults[0] >= trail.distances.len()));
    let is_late = late.size() > LATE_SHARE * main.given(pattern).crashes.size();
    agrees(main, other, pattern) && (is_late || agrees(main, ancestors, pattern))
}

fn agrees(main: &Study, other: &Study, pattern: &Pattern) -> bool {
    let [of_crashes, of_controls] = main.shares(pattern);
    other.controls.size() < LEAST_CONTROLS
        || other.shares(pattern)[1] < of_crashes.midpoint(of_controls)
        || other.evidence(&pattern.combination)[pattern.span][pattern.window] >= CONFIRMATION_COST
}

impl Search {
    fn run(&mut self, crashes: &[Trail], controls: [&[Trail]; 3]) {
        while self.found.len() < MOST_ROUNDS
            && let Some(pattern) = self.next(&self.studies(crashes, controls))
        {
            self.found.push(pattern);
        }
    }

    fn studies<'a>(&self, crashes: &'a [Trail], controls: [&'a [Trail]; 3]) -> Studies<'a> {
        controls.map(|controls| Study::new(self.unexplained(crashes), self.unexplained(controls), self.spans))
    }

    /// Whether the crashes follow a fault that ends every run, such as a healing before the last check.
    fn come_at_ends(&self, [main, ends, _]: &Studies) -> bool {
        let singles = self.best_first(main, self.singles().collect(), |single| self.cost(single));
        let mut claims = singles.iter().take_while(|(score, _)| *score > CLAIM_COST);
        ends.controls.size() >= LEAST_CONTROLS
            && claims
                .any(|(_, single)| ends.shares(single)[1] > main.shares(single).iter().sum::<f64>() / 2.0)
    }

    fn next(&self, studies: &Studies) -> Option<Pattern> {
        let main = &studies[0];
        let pattern = self.refine(
            studies,
            best_claim(self.candidates(main), CLAIM_COST, |claim| is_confirmed(studies, claim))?,
        );
        // A part of a known cause is that cause's slower crashes, if it holds for them with a longer window.
        let wholes = self.found.iter().filter(|found| found.combination.includes(&pattern.combination));
        let again =
            wholes.map(|whole| fit(main, whole.combination.clone())).max_by(|a, b| a.0.total_cmp(&b.0));
        match again {
            Some((evidence, whole)) if evidence > CONFIRMATION_COST => Some(whole),
            Some(_) if main.given(&pattern).crashes.size() < STRAGGLERS => None,
            _ => Some(pattern),
        }
    }

    fn unexplained<'a>(&self, trails: &'a [Trail]) -> Vec<&'a Trail> {
        let finders = self.found.iter().map(|pattern| pattern.finder(self.spans)).collect_vec();
        trails.iter().filter(|trail| finders.iter().all(|find| find(trail).is_none())).collect()
    }

    /// The best first.
    fn candidates(&self, study: &Study) -> Vec<Scored> {
        if study.crashes.size() < 3.0 {
            return Vec::new();
        }
        let fit_all = |combinations: BTreeSet<_>| self.best_first(study, combinations, |c| self.cost(c));
        let pairs = fit_all(self.singles().flat_map(|single| self.extensions(&single)).collect());
        let best_pairs = pairs.iter().map(|(_, pair)| &pair.combination).unique_by(|pair| &pair.names);
        let triples = best_pairs.take(EXTENDED_PAIRS).flat_map(|pair| self.extensions(pair));
        let known = self.found.iter().map(|found| &found.combination);
        let again =
            known.flat_map(|known| [self.variants(known.names.clone()), vec![known.clone()]].concat());
        let others = [fit_all(triples.collect()), fit_all(again.chain(self.singles()).collect())];
        [pairs].into_iter().chain(others).kmerge_by(|a, b| a.0 > b.0).collect()
    }

    /// Adds each further fault, common target or order that sets the crashes apart among all that have the pattern.
    /// That also finds a fault which few unrelated crashes show, and one which only some of them need.
    fn refine(&self, studies: &Studies, mut pattern: Pattern) -> Pattern {
        let mut narrowed = given(studies, &pattern);
        for _ in 0..MOST_REFINEMENTS {
            let now = &pattern.combination;
            let orders = now.orders().into_iter().filter(|_| now.orders().len() > 1);
            let ordered = orders.map(|names| Combination { names, is_ordered: true, ..now.clone() });
            // A mere change of the window competes, or an innocent fault would stand in for it.
            let rivals =
                self.extensions(now).into_iter().chain(self.variants(now.names.clone())).chain(ordered);
            let rivals = rivals
                .chain(self.triggered(now))
                .filter(|rival| rival.has_one_target || !now.has_one_target)
                .chain([now.clone()]);
            let further_cost = |rival: &Combination| (self.full_cost(rival) - self.full_cost(now)).max(0.0);
            let ranked = self.best_first(&narrowed[0], rivals.collect(), further_cost);
            // The ancestors have no say, since they share the crashes' older faults.
            let is_confirmed = |rival: &Pattern| agrees(&narrowed[0], &narrowed[1], rival);
            let Some(best) = best_claim(ranked, REFINEMENT_COST, is_confirmed) else { break };
            if best.combination == *now {
                narrowed = given(&narrowed, &best);
            } else {
                pattern = fit(&studies[0], best.combination).1;
                narrowed = given(studies, &pattern);
            }
        }
        pattern
    }

    fn best_first(
        &self,
        study: &Study,
        all: BTreeSet<Combination>,
        cost: impl Fn(&Combination) -> f64,
    ) -> Vec<Scored> {
        let rank = |study: &Study, all: Vec<Combination>| {
            let fitted = all.into_iter().map(|combination| fit(study, combination));
            let scored = fitted.map(|(evidence, pattern)| (evidence - cost(&pattern.combination), pattern));
            scored.sorted_by(|a, b| b.0.total_cmp(&a.0))
        };
        let promising = rank(&study.pilot(), Vec::from_iter(all)).take(FINALISTS);
        rank(study, promising.map(|(_, pattern)| pattern.combination).collect()).collect()
    }

    fn singles(&self) -> impl Iterator<Item = Combination> {
        (0..self.vocabulary.names.len()).map(|name| Combination::of([name], false))
    }

    /// With one more fault, in any order.
    fn extensions(&self, Combination { names, .. }: &Combination) -> Vec<Combination> {
        let further = (0..self.vocabulary.names.len()).filter(|_| names.len() < MOST_FAULTS);
        further.flat_map(|name| self.variants([&names[..], &[name]].concat())).collect()
    }

    /// A single fault as the trigger of any pair, or a pair with any trigger.
    fn triggered(&self, Combination { names, .. }: &Combination) -> Vec<Combination> {
        let all = 0..self.vocabulary.names.len();
        let (pairs, triggers) = match names[..] {
            [single] => (all.combinations_with_replacement(2).collect(), single..single + 1),
            [_, _] => (vec![names.clone()], all),
            _ => return Vec::new(),
        };
        let pairs = pairs.into_iter().flat_map(|pair| self.variants(pair));
        pairs.cartesian_product(triggers).map(|(pair, trigger)| pair.with_trigger(trigger)).collect()
    }

    /// With and without a common target.
    fn variants(&self, names: Vec<usize>) -> Vec<Combination> {
        let can_share = names.iter().filter(|&&name| self.vocabulary.has_target(name)).count() > 1;
        let choices = [false, true].into_iter().filter(|&shares| can_share || !shares);
        choices.map(|shares| Combination::of(names.iter().copied(), shares)).collect()
    }

    /// Faults that are known to be a cause are not paid for again when they come up with a longer window.
    fn cost(&self, combination: &Combination) -> f64 {
        let is_known = self.found.iter().any(|found| found.combination.has_names_of(combination));
        if is_known { 0.0 } else { self.full_cost(combination) }
    }

    fn full_cost(&self, Combination { names, is_ordered, has_one_target, has_trigger }: &Combination) -> f64 {
        let details =
            names.len() + [is_ordered, has_one_target, has_trigger].iter().filter(|is| ***is).count();
        names.len() as f64 * (self.vocabulary.size as f64).ln() + details as f64 * DETAIL_COST
    }

    /// Patterns with the same faults make one cause.
    fn describe(&self, crashes: &[Trail], nodes: &[Trail]) -> Vec<Association> {
        let study = Study::new(crashes.iter().collect(), nodes, self.spans);
        let (mut rest, mut causes) = ((0..crashes.len()).collect_vec(), Vec::new());
        let names = |pattern: &Pattern| pattern.combination.names.iter().copied().sorted().collect_vec();
        for first in self.found.iter().unique_by(|pattern| names(pattern)) {
            let alike = self.found.iter().filter(|other| names(other) == names(first)).collect_vec();
            let finders = alike.iter().map(|pattern| pattern.finder(self.spans)).collect_vec();
            let find = |trail: &Trail| finders.iter().filter_map(|find| find(trail)).min();
            let explain = |&position: &usize| {
                let crash = &crashes[position];
                Some(Explained { position, depth: crash.depth, faults: find(crash)? })
            };
            let explained = rest.iter().filter_map(explain).collect_vec();
            rest.retain(|&crash| find(&crashes[crash]).is_none());
            let distance =
                |crash: &Explained, fault: usize| crashes[crash.position].distances[crash.faults[fault]];
            let Some(within) = explained.iter().map(|crash| distance(crash, 0)).max() else { continue };
            let span = explained
                .iter()
                .map(|crash| distance(crash, 0) - distance(crash, crash.faults.len() - 1))
                .max();
            let base_rate =
                study.controls.only(|trail| find(trail).is_some()).size() / study.controls.size().max(1.0);
            let is_ordered = alike.iter().all(|other| {
                other.combination.is_ordered && other.combination.names == first.combination.names
            });
            let names = if is_ordered { first.combination.names.clone() } else { names(first) };
            causes.push(Association {
                span: span.unwrap_or(0),
                names: names.into_iter().map(|name| self.vocabulary.names[name]).collect(),
                is_ordered,
                has_one_target: alike.iter().all(|pattern| pattern.combination.has_one_target),
                within,
                unrelated: explained
                    .iter()
                    .filter(|crash| crash.faults[0] < crashes[crash.position].unshared)
                    .count(),
                crashes: explained,
                base_rate,
                is_in_earlier: false,
            });
        }
        causes.sort_by_key(|cause| std::cmp::Reverse(cause.crashes.len()));
        causes
    }
}

/// `ranked` has the best first.
fn best_claim(ranked: Vec<Scored>, cost: f64, is_confirmed: impl Fn(&Pattern) -> bool) -> Option<Pattern> {
    let claims = ranked.into_iter().take_while(|(score, _)| *score > cost).take(TRIED_CLAIMS);
    claims.map(|(_, pattern)| pattern).find(is_confirmed)
}

fn given<'a>(studies: &Studies<'a>, pattern: &Pattern) -> Studies<'a> {
    studies.each_ref().map(|study| study.given(pattern))
}

/// The span and window with the most evidence, and that evidence.
fn fit(study: &Study, combination: Combination) -> Scored {
    let evidence = study.evidence(&combination);
    let worth = |&(span, window): &(usize, usize)| {
        evidence[span][window] - if span + 1 < SPANS { DETAIL_COST } else { 0.0 }
    };
    let all = (0..SPANS).cartesian_product((0..WINDOWS).rev());
    let (span, window) =
        all.max_by(|a, b| worth(a).total_cmp(&worth(b))).expect("there are spans and windows");
    (worth(&(span, window)), Pattern { combination, span, window })
}
