//! The requests that wait in a queue, sorted so that finding the next takes no longer when there are thousands.

use std::collections::BTreeMap;

use itertools::Itertools;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::base::{Caller, Holdings};

/// When a request came, and its number.
type Age = (Instant, u64);

#[derive(Clone, Copy)]
pub struct Turn {
    pub caller: Caller,
    pub age: Age,
}

/// By origin, and then by name.
pub struct Waiters<R>(Groups<Groups<BTreeMap<Age, R>>>);

/// No group is empty. Its place in the line is that of its oldest request, unless it has been sent to the back since.
struct Groups<G> {
    groups: FxHashMap<u64, (G, Option<Age>)>,
    line: BTreeMap<Age, u64>,
}

impl<R> Default for Waiters<R> {
    fn default() -> Self {
        Waiters(Groups::default())
    }
}

impl<G> Default for Groups<G> {
    fn default() -> Self {
        Groups { groups: FxHashMap::default(), line: BTreeMap::new() }
    }
}

impl<R> Waiters<R> {
    pub fn is_empty(&self) -> bool {
        self.0.line.is_empty()
    }

    pub fn insert(&mut self, turn: Turn, request: R) {
        self.change(turn.caller, None, |requests| requests.insert(turn.age, request));
    }

    /// The other requests of its caller and its origin then count as no older than `back`.
    pub fn remove(&mut self, turn: Turn, back: Option<Age>) -> Option<R> {
        self.change(turn.caller, back, |requests| requests.remove(&turn.age))
    }

    /// The oldest request of the first admitted caller that holds the least. The search ends at one that holds nothing.
    pub fn first(&self, holdings: &Holdings, admits: impl Fn(Caller) -> bool) -> Option<(Turn, &R)> {
        let first_of = |&origin: &u64| {
            (self.0.groups[&origin].0.line.values())
                .map(|&name| Caller { origin, name })
                .map(|caller| (holdings.held(caller), caller))
                .take_while_inclusive(|&((_, by_name), _)| by_name > 0)
                .filter(|&(_, caller)| admits(caller))
                .min_by_key(|&(held, _)| held)
        };
        let (_, caller) = (self.0.line.values().filter_map(first_of))
            .take_while_inclusive(|&((by_origin, _), _)| by_origin > 0)
            .min_by_key(|&(held, _)| held)?;
        let (&age, request) = self.0.groups[&caller.origin].0.groups[&caller.name].0.first_key_value()?;
        Some((Turn { caller, age }, request))
    }

    fn change<T>(
        &mut self,
        caller: Caller,
        back: Option<Age>,
        change: impl FnOnce(&mut BTreeMap<Age, R>) -> T,
    ) -> T {
        let of_name = |names: &mut Groups<_>| names.change(caller.name, back, oldest, change);
        self.0.change(caller.origin, back, |names| oldest(&names.line), of_name)
    }
}

impl<G: Default> Groups<G> {
    fn change<T>(
        &mut self,
        key: u64,
        back: Option<Age>,
        oldest: fn(&G) -> Option<Age>,
        change: impl FnOnce(&mut G) -> T,
    ) -> T {
        let (group, sent_back) = self.groups.entry(key).or_default();
        oldest(group).max(*sent_back).and_then(|place| self.line.remove(&place));
        let outcome = change(group);
        *sent_back = back.or(*sent_back);
        match oldest(group) {
            Some(age) => _ = self.line.insert(sent_back.map_or(age, |back| back.max(age)), key),
            None => _ = self.groups.remove(&key),
        }
        outcome
    }
}

fn oldest<V>(by_age: &BTreeMap<Age, V>) -> Option<Age> {
    by_age.keys().next().copied()
}

#[test]
fn the_next_request_is_found_without_looking_at_most_of_them() {
    let crowds: [fn(u64) -> Caller; 3] =
        [Caller::named, |name| Caller { origin: name, name }, |number| Caller::named(number % 3)];
    for caller_of in crowds {
        let (mut waiters, mut holdings, now) = (Waiters::default(), Holdings::new(0), Instant::now());
        (0..5000).for_each(|number| {
            waiters.insert(Turn { caller: caller_of(number), age: (now, number) }, number)
        });
        (0..2).for_each(|number| holdings.change(caller_of(number), 0, 1));
        let looks = std::cell::Cell::new(0);
        let admits = |_| looks.replace(looks.get() + 1) < 3;
        assert_eq!((waiters.first(&holdings, admits).unwrap().1, looks.get()), (&2, 3));
        assert!((0..5000).all(|number| {
            waiters.remove(Turn { caller: caller_of(number), age: (now, number) }, None).is_some()
        }));
        assert!(waiters.is_empty() && waiters.0.groups.is_empty());
    }
}
