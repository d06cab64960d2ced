//! Matches regular expressions in such a way that the work ends with its request.
//!
//! A match takes up to a step for each state of the pattern and each byte of the body, which within the limits is
//! minutes for one event. The `regex` crate cannot be interrupted, so it gets only what is surely short. Otherwise a
//! lazy DFA is tried until its cache is full, and then the pattern's states are followed here, a byte at a time.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock, Weak};

use futures::FutureExt;
use regex_automata::Input;
use regex_automata::hybrid::dfa::DFA;
use regex_automata::nfa::thompson::{NFA, State, WhichCaptures};
use regex_automata::util::syntax;
use rootline_protocol::Pattern;

use crate::base::{Runtime, Stage};

/// About a tenth of a second at worst.
const UNINTERRUPTED_STEPS: usize = 1 << 24;

thread_local! {
    /// Alive while somebody waits for the job that this thread runs.
    static CALLER: RefCell<Weak<()>> = RefCell::default();
}

/// What a job unwinds with. No hook sees it, since it is no panic.
struct Abandoned;

/// Runs a job that matches, on threads apart from other queries'. It ends soon after its caller has left.
pub async fn compute<T: Send + 'static>(runtime: &Runtime, job: impl FnOnce() -> T + Send + 'static) -> T {
    let waiting = Arc::new(());
    let caller = Arc::downgrade(&waiting);
    let job = move || {
        CALLER.set(caller);
        match catch_unwind(AssertUnwindSafe(job)) {
            Err(cause) if !cause.is::<Abandoned>() => resume_unwind(cause),
            outcome => outcome.ok(),
        }
    };
    runtime
        .in_stage(Stage::Matching, runtime.compute(usize::MAX, job))
        .boxed()
        .await
        .expect("its caller is still here")
}

/// Unwinds, so that nothing can take an interrupted match for an answer.
fn end_if_abandoned() {
    if CALLER.with_borrow(Weak::strong_count) == 0 {
        resume_unwind(Box::new(Abandoned));
    }
}

pub struct Matcher {
    pattern: Pattern,
    dfa: OnceLock<DFA>,
}

impl Matcher {
    pub fn new(pattern: Pattern) -> Self {
        Matcher { pattern, dfa: OnceLock::new() }
    }

    /// Only within [`compute`].
    pub fn is_match(&self, body: &[u8]) -> bool {
        end_if_abandoned();
        let dfa = self.dfa.get_or_init(|| compile(&self.pattern));
        if dfa.get_nfa().states().len() * body.len() <= UNINTERRUPTED_STEPS {
            return self.pattern.is_match(body);
        }
        is_match_of_any_length(dfa, body)
    }
}

/// With the options of `regex::bytes`.
fn compile(pattern: &Pattern) -> DFA {
    let gives_up = DFA::config().minimum_cache_clear_count(Some(0)).unicode_word_boundary(true);
    DFA::builder()
        .configure(gives_up.skip_cache_capacity_check(true))
        .syntax(syntax::Config::new().utf8(false))
        .thompson(NFA::config().utf8(false).which_captures(WhichCaptures::None))
        .build(pattern.as_str())
        .expect("it has compiled before")
}

fn is_match_of_any_length(dfa: &DFA, body: &[u8]) -> bool {
    match dfa.try_search_fwd(&mut dfa.create_cache(), &Input::new(body).earliest(true)) {
        Ok(found) => found.is_some(),
        Err(_) => follow_states(dfa.get_nfa(), body),
    }
}

fn follow_states(nfa: &NFA, body: &[u8]) -> bool {
    let (mut here, mut after) = (vec![nfa.start_unanchored()], Vec::new());
    let mut last_met_at = vec![usize::MAX; nfa.states().len()];
    for at in 0..=body.len() {
        end_if_abandoned();
        while let Some(state) = here.pop() {
            if std::mem::replace(&mut last_met_at[state], at) == at {
                continue;
            }
            match nfa.state(state) {
                State::Match { .. } => return true,
                State::Fail => {}
                State::ByteRange { trans } => after.extend(trans.matches(body, at).then_some(trans.next)),
                State::Sparse(transitions) => after.extend(transitions.matches(body, at)),
                State::Dense(transitions) => after.extend(transitions.matches(body, at)),
                &State::Look { look, next } => {
                    here.extend(nfa.look_matcher().matches(look, body, at).then_some(next))
                }
                State::Union { alternates } => here.extend(alternates),
                &State::BinaryUnion { alt1, alt2 } => here.extend([alt1, alt2]),
                &State::Capture { next, .. } => here.push(next),
            }
        }
        std::mem::swap(&mut here, &mut after);
    }
    false
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_way_to_match_agrees_with_the_regex_crate() {
        const ATOMS: &str = r"a b ö . (?s:.) \w \W \b \B (?-u:\b) ^ $ (?m:^) (?m:$) (?-u:\xff) (?i:Ö) [^a] (a|) (?:ab|b) [a&&b]";
        let atoms = Vec::from_iter(ATOMS.split(' '));
        let letters: [&[u8]; 7] = [b"a", b"b", b" ", b"\n", "ö".as_bytes(), b"\xff", b"\xc3"];
        let (mut random, waiting, mut matches) = (StdRng::seed_from_u64(1), Arc::new(()), 0);
        CALLER.set(Arc::downgrade(&waiting));
        for _ in 0..1000 {
            let parts = (0..random.random_range(1..5)).flat_map(|_| {
                [&atoms[..], &["", "", "", "*", "+?", "{2}", "|"]]
                    .map(|some| *some.choose(&mut random).unwrap())
            });
            let pattern = Pattern::new(&String::from_iter(parts)).unwrap();
            let dfa = compile(&pattern);
            for length in (0..8).cycle().take(40) {
                let body =
                    Vec::from_iter((0..length).map(|_| *letters.choose(&mut random).unwrap())).concat();
                let (expected, found) = (pattern.is_match(&body), follow_states(dfa.get_nfa(), &body));
                assert_eq!(
                    [found, is_match_of_any_length(&dfa, &body)],
                    [expected; 2],
                    "{pattern:?} in {body:?}"
                );
                matches += usize::from(expected);
            }
        }
        assert!((10_000..30_000).contains(&matches), "{matches}");
    }
}
