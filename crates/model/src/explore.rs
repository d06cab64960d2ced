//! Visits every state of a model, the nearest first.

use std::hash::Hash;

use rustc_hash::FxHashSet;

/// It starts in its default state. `without` names the rule that a variant lacks, or is empty.
pub trait Model: Copy + Default + Eq + Hash {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>);
    fn violation(&self, without: &str) -> Option<&'static str>;
    /// A model that never gets this far proves nothing.
    fn is_goal(&self) -> bool;
}

/// Returns the number of states, or the first violation and the steps to it.
fn explore<M: Model>(without: &str) -> Result<usize, String> {
    // Each with the step to it, and the position of the state before.
    let mut states = vec![(M::default(), "", 0)];
    let (mut seen, mut next, mut at) = (FxHashSet::from_iter([M::default()]), Vec::new(), 0);
    while let Some(&(state, ..)) = states.get(at) {
        if let Some(problem) = state.violation(without) {
            let way = std::iter::successors(Some(at), |&at| Some(states[at].2)).take_while(|&at| at > 0);
            let mut steps = Vec::from_iter(way.map(|at| states[at].1));
            steps.reverse();
            return Err(format!("{problem}: {}", steps.join(", ")));
        }
        state.steps(without, &mut next);
        states.extend(next.drain(..).filter(|(_, new)| seen.insert(*new)).map(|(step, new)| (new, step, at)));
        at += 1;
    }
    assert!(states.iter().any(|(state, ..)| state.is_goal()), "it never reaches its goal");
    Ok(states.len())
}

pub fn assert_safe<M: Model>() {
    println!("safe in {} states", explore::<M>("").unwrap_or_else(|violation| panic!("{violation}")));
}

pub fn assert_needed<M: Model>(rules: &[&str]) {
    for rule in rules {
        println!("without {rule}, {}", explore::<M>(rule).expect_err(rule));
    }
}

/// The first of these problems that is there.
pub fn first_of<const N: usize>(problems: [(bool, &'static str); N]) -> Option<&'static str> {
    problems.into_iter().find(|problem| problem.0).map(|problem| problem.1)
}
