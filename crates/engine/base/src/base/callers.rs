//! Who asks, and how much of a resource each may have.
//!
//! A caller's **name** is its own word, so callers are also counted by their **origin**, which they cannot invent.
//! One name may hold a **share**. The names of one origin may hold an eighth more together, and a sixteenth more
//! is there for other origins.
//!
//! ```text
//! |---------------- one name ----------------|- its origin -|- others -|
//! ```
//!
//! Each gets more only while it holds less than a multiple of what is free. So the largest holder is the first
//! to be refused, those that all want more converge on equal parts, and a newcomer finds room.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::context::Context;
use super::limits::{PROMPT, REFUSAL_DEADLINE, percent};

const HELD_PER_FREE: u64 = 8;
/// With the way there and back, a later refusal would miss its deadline.
const LATEST_REFUSAL: Duration = REFUSAL_DEADLINE.saturating_sub(percent(PROMPT, 50));

/// Whether a request that came at that moment may still be refused for want of room. Otherwise it must wait.
pub fn may_be_refused(since: Instant) -> bool {
    since.elapsed() <= LATEST_REFUSAL
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    pub origin: u64,
    pub name: u64,
}

impl Caller {
    /// One of the default origin.
    pub const fn named(name: u64) -> Self {
        Caller { origin: 0, name }
    }

    /// Runs a request that this caller has been waiting for `since` then.
    pub fn asks<F: Future>(self, since: Instant, query: F) -> impl Future<Output = F::Output> + use<F> {
        Context { request: Some((self, since)), ..Context::current() }.scope(query)
    }

    /// Whose request this task runs, and since when.
    pub fn asking() -> (Caller, Instant) {
        Context::current().request.unwrap_or_else(|| (Caller::default(), Instant::now()))
    }
}

/// What each caller has of one resource.
pub struct Holdings {
    share: u64,
    total: u64,
    by_origin: FxHashMap<u64, u64>,
    by_name: FxHashMap<u64, u64>,
}

impl Holdings {
    pub fn new(share: u64) -> Self {
        Holdings { share, total: 0, by_origin: FxHashMap::default(), by_name: FxHashMap::default() }
    }

    /// The share with which all callers together hold about `total`.
    pub fn share_of(total: u64) -> u64 {
        (total.saturating_mul(2 * HELD_PER_FREE) / (2 * HELD_PER_FREE + 3)).max(1)
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn names(&self) -> usize {
        self.by_name.len()
    }

    /// By its origin, and by its name.
    pub fn held(&self, Caller { origin, name }: Caller) -> (u64, u64) {
        (self.by_origin.get(&origin).copied().unwrap_or(0), self.by_name.get(&name).copied().unwrap_or(0))
    }

    /// Whether a request that holds `from` may go on to hold `to`. The caller's other requests decide, so that
    /// one that is let in can finish.
    pub fn has_room(&self, caller: Caller, from: u64, to: u64) -> bool {
        let (by_origin, by_name) = self.held(caller);
        let (by_origin, by_name) = (by_origin - from, by_name - from);
        let [for_origin, for_all] = self.limits();
        let free = for_all.saturating_sub(self.total - from);
        let free_for_origin = for_origin.saturating_sub(by_origin);
        // The last of a few places is for one that has none.
        let leaves = |held: u64, free: u64, per_free: u64| held == 0 || (free > 1 && held < per_free * free);
        to <= free.min(free_for_origin)
            && by_name < self.share
            && leaves(by_name, free_for_origin, HELD_PER_FREE)
            && leaves(by_name, free, 2 * HELD_PER_FREE)
            && leaves(by_origin, free, 2 * HELD_PER_FREE + 2)
    }

    pub fn is_full(&self) -> bool {
        self.total >= self.limits()[1]
    }

    /// For one origin, and for all.
    fn limits(&self) -> [u64; 2] {
        let for_origin = self.share + self.share.div_ceil(HELD_PER_FREE);
        [for_origin, for_origin + self.share.div_ceil(2 * HELD_PER_FREE)]
    }

    /// Notes that a request which held `from` now holds `to`.
    pub fn change(&mut self, caller: Caller, from: u64, to: u64) {
        self.total = self.total - from + to;
        for (holders, holder) in [(&mut self.by_origin, caller.origin), (&mut self.by_name, caller.name)] {
            let held = holders.entry(holder).or_default();
            *held = *held - from + to;
            if *held == 0 {
                holders.remove(&holder);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(holdings: &mut Holdings, caller: Caller) -> bool {
        holdings.has_room(caller, 0, 1).then(|| holdings.change(caller, 0, 1)).is_some()
    }

    #[test]
    fn greedy_origins_leave_a_place_for_another_under_any_names() {
        for (share, origins) in (1..100).flat_map(|share| [(share, 1), (share, 2)]) {
            let mut holdings = Holdings::new(share);
            (0..1000).for_each(|name| _ = take(&mut holdings, Caller { origin: name % origins, name }));
            assert!(holdings.held(Caller::named(0)).0 <= share + share.div_ceil(8));
            assert!(take(&mut holdings, Caller { origin: 9, name: 1000 }), "{share} {origins}");
        }
    }

    #[test]
    fn an_origin_of_many_names_and_one_of_a_single_name_converge() {
        let (mut holdings, plain) = (Holdings::new(1024), Caller { origin: 1, name: 0 });
        let (mut names, mut invented) = ((1..).map(Caller::named), Vec::new());
        for _ in 0..2000 {
            invented.extend(names.by_ref().take_while(|&caller| take(&mut holdings, caller)));
            while take(&mut holdings, plain) {}
            holdings.change(invented.pop().unwrap(), 1, 0);
            holdings.change(plain, 1, 0);
        }
        assert!(holdings.held(plain).0 > 500, "{:?} beside {}", holdings.held(plain), invented.len());
    }
}
