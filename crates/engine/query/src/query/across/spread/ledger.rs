//! Who holds which part of a scan. It decides, and does no I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::MOST_PARTS_AT_ONCE;

/// One part computes while the others wait for the store.
const LEAST_PARTS_AT_ONCE: usize = 3;

/// A member's id.
pub type Worker = u64;

/// A part is waiting, held by one worker, or finished.
pub struct Ledger {
    waiting: VecDeque<usize>,
    workers: BTreeMap<Worker, Account>,
    unfinished: usize,
}

#[derive(Default)]
struct Account {
    held: BTreeSet<usize>,
    finished: usize,
}

impl Ledger {
    pub fn new(parts: usize, workers: impl IntoIterator<Item = Worker>) -> Self {
        let workers = workers.into_iter().map(|worker| (worker, Account::default())).collect();
        Ledger { waiting: (0..parts).collect(), workers, unfinished: parts }
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished == 0
    }

    /// Lets a worker hold about its share of what is waiting, by its pace so far, so that all end together. `None` if
    /// it was dismissed.
    pub fn give(&mut self, worker: Worker) -> Option<Vec<usize>> {
        let all: usize = self.workers.values().map(|account| account.finished + 1).sum();
        let account = self.workers.get_mut(&worker)?;
        let share = (self.waiting.len() * (account.finished + 1)).div_ceil(all);
        let more = share.clamp(LEAST_PARTS_AT_ONCE, MOST_PARTS_AT_ONCE).saturating_sub(account.held.len());
        let given = Vec::from_iter(self.waiting.drain(..more.min(self.waiting.len())));
        account.held.extend(&given);
        Some(given)
    }

    /// Whether this result counts.
    #[must_use]
    pub fn finish(&mut self, worker: Worker, part: usize) -> bool {
        let Some(account) = self.workers.get_mut(&worker) else { return false };
        let counts = account.held.remove(&part);
        account.finished += usize::from(counts);
        self.unfinished -= usize::from(counts);
        counts
    }

    /// Its parts wait again. Gives how many they are.
    pub fn dismiss(&mut self, worker: Worker) -> usize {
        let held = self.workers.remove(&worker).unwrap_or_default().held;
        self.waiting.extend(&held);
        held.len()
    }

    /// Of those that hold parts, the one that has finished the fewest.
    pub fn slowest_holder(&self) -> Option<Worker> {
        let holders = self.workers.iter().filter(|(_, account)| !account.held.is_empty());
        holders.min_by_key(|(_, account)| account.finished).map(|(&worker, _)| worker)
    }
}

#[test]
fn each_part_counts_once_whatever_workers_report_and_whenever_they_are_dismissed() {
    use rand::{Rng, SeedableRng};
    for seed in 0..200 {
        let mut dice = rand::rngs::StdRng::seed_from_u64(seed);
        let parts = dice.random_range(0..60);
        let (mut ledger, mut counted, mut given) = (Ledger::new(parts, 0..4), Vec::new(), Vec::new());
        while !ledger.is_finished() {
            let worker = dice.random_range(0..4);
            match dice.random_range(0..40) {
                0 if worker > 0 => drop(ledger.dismiss(worker)),
                1..10 => given.extend(ledger.give(worker).into_iter().flatten().map(|part| (worker, part))),
                // It stays in the list, so it is reported again.
                _ if !given.is_empty() => {
                    let (worker, part) = given[dice.random_range(0..given.len())];
                    counted.extend(ledger.finish(worker, part).then_some(part));
                }
                _ => {}
            }
        }
        counted.sort_unstable();
        assert_eq!(counted, Vec::from_iter(0..parts), "seed {seed}");
    }
}
