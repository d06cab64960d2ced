//! Decides when a slot is saved, what is read beside it, and when it is acknowledged. Does no I/O.
//!
//! ```text
//! acknowledged | saved | written once | in flight | not cut
//!            acked   saved          landed       next
//! ```
//!
//! A slot is **saved** once it and all before it have two copies. It is acknowledged, but for its record, once it is saved and its **look** has
//! passed: reads that began after it was saved have found the slots just before it. Then it has not landed behind a lost slot.
//!
//! For slot N, take the last slot K that was saved when N − 1 was cut. A rollback before that cut fails the look of N − 1. After
//! a later one, a store that has K as it was written also has all that had landed when K was cut. The look reads the rest.
//! It needs only one copy of each, so it seldom outlasts the write of the record.

use std::collections::VecDeque;

use crate::format::names::LogId;
use crate::format::slot::{Mark, Replica};

/// Of one slot at a time. A look that waited for the one before would take two rounds, and a slow store must not get ever more.
const MOST_READS: u8 = 3;

pub struct Commits {
    log: LogId,
    /// From the first that a look may still need, to the last that was cut.
    slots: VecDeque<Slot>,
    first: u64,
    acked: u64,
    saved: u64,
    landed: u64,
}

#[derive(Default)]
struct Slot {
    /// All slots before this one had a copy when it was cut.
    landed_before: u64,
    /// Where the next slot's look begins.
    next_reach: u64,
    /// In the order in which they are read.
    replicas: Vec<Replica>,
    /// It has been found for the looks of the slots before this one.
    found_for: u64,
    /// Those on their way, and the same as `found_for` once they have all passed.
    reads: u8,
    sought_for: u64,
}

/// A search for any of a slot's `replicas`. It serves the looks of all slots that were saved before it.
pub struct Read {
    pub slot: u64,
    pub replicas: Vec<Replica>,
    serves: u64,
}

impl Commits {
    pub fn new(log: LogId) -> Self {
        Commits { log, slots: VecDeque::new(), first: 0, acked: 0, saved: 0, landed: 0 }
    }

    pub fn next(&self) -> u64 {
        self.first + self.slots.len() as u64
    }

    pub fn saved(&self) -> u64 {
        self.saved
    }

    pub fn acked(&self) -> u64 {
        self.acked
    }

    /// Returns the slot's number.
    pub fn cut(&mut self) -> u64 {
        // guard second-slot-before-a-commit: `self.slot(last).landed_before` -> `$.max(self.next())`
        let next_reach = self.saved.checked_sub(1).map_or(0, |last| self.slot(last).landed_before);
        let found_for = self.next() + 1;
        self.slots.push_back(Slot { landed_before: self.landed, next_reach, found_for, ..Slot::default() });
        self.next() - 1
    }

    pub fn note_written(&mut self, slot: u64, replica: Replica) {
        let replicas = &mut self.slot_mut(slot).replicas;
        assert!(replicas.len() < 2 && replicas.iter().all(|other| other.key != replica.key));
        replicas.push(replica);
        let end_of = |from, copies| (from..self.next()).find(|&slot| self.slot(slot).replicas.len() < copies);
        [self.landed, self.saved] =
            [end_of(self.landed, 1), end_of(self.saved, 2)].map(|end| end.unwrap_or(self.next()));
    }

    /// Has looks read the second copy first.
    pub fn prefer_second_copy(&mut self, slot: u64) {
        self.slot_mut(slot).replicas.reverse();
    }

    pub fn next_read(&mut self) -> Option<Read> {
        // guard look-after-the-write: `self.saved` -> `self.next()`
        let serves = self.saved;
        let is_due = |&number: &u64| {
            let Slot { found_for, reads, sought_for, .. } = self.slot(number);
            let next = *found_for.max(sought_for);
            *reads < MOST_READS && next < serves && self.reach(next) <= number
        };
        let slot = (self.first..self.saved).find(is_due)?;
        self.slot_mut(slot).reads += 1;
        self.slot_mut(slot).sought_for = serves;
        Some(Read { slot, replicas: self.slot(slot).replicas.clone(), serves })
    }

    pub fn note_found(&mut self, read: Read) {
        // A later read may have overtaken it.
        if read.slot >= self.first {
            let slot = self.slot_mut(read.slot);
            (slot.found_for, slot.reads) = (read.serves.max(slot.found_for), slot.reads - 1);
        }
    }

    pub fn next_acknowledgement(&mut self) -> Option<u64> {
        let slot = self.acked;
        let is_found = |earlier| self.slot(earlier).found_for > slot;
        (slot < self.saved && (self.reach(slot)..slot).all(is_found)).then(|| {
            self.acked += 1;
            let first = self.reach(self.acked);
            self.slots.drain(..(first - std::mem::replace(&mut self.first, first)) as usize);
            slot
        })
    }

    /// It stands for all that is acknowledged. No look needs an earlier slot.
    pub fn mark(&self) -> Mark {
        let both = |slot| self.slot(slot).replicas[..].try_into().expect("it is saved");
        Mark { log: self.log, first: self.first, replicas: (self.first..self.acked).map(both).collect() }
    }

    /// The slots of the mark, and the later ones that have both their copies.
    pub fn written_twice(&self) -> Vec<(u64, [Replica; 2])> {
        let both = |slot| Some((slot, self.slot(slot).replicas[..].try_into().ok()?));
        // guard unacknowledged-slots-before-a-repeat: `self.next()` -> `self.acked`
        (self.first..self.next()).filter_map(both).collect()
    }

    fn reach(&self, slot: u64) -> u64 {
        slot.checked_sub(1).map_or(0, |before| self.slot(before).next_reach)
    }

    fn slot(&self, slot: u64) -> &Slot {
        &self.slots[(slot - self.first) as usize]
    }

    fn slot_mut(&mut self, slot: u64) -> &mut Slot {
        &mut self.slots[(slot - self.first) as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    fn replica(slot: u64, key: u8) -> Replica {
        Replica { key, nonce: 10 * slot + u64::from(key) }
    }

    fn write(commits: &mut Commits, slot: u64, keys: &[u8]) {
        keys.iter().for_each(|&key| commits.note_written(slot, replica(slot, key)));
    }

    /// Lets all due reads find their slots. Returns those slots, and the ones that are then acknowledged.
    fn look(commits: &mut Commits) -> (Vec<u64>, Vec<u64>) {
        let reads = Vec::from_iter(from_fn(|| commits.next_read()));
        let slots = reads.iter().map(|read| read.slot).collect();
        reads.into_iter().for_each(|read| commits.note_found(read));
        (slots, from_fn(|| commits.next_acknowledgement()).collect())
    }

    #[test]
    fn a_look_does_not_wait_for_the_one_before() {
        let commits = &mut Commits::new(LogId { writer: 1, serial: 0 });
        let mut save = || {
            let slot = commits.cut();
            write(commits, slot, &[0, 1]);
            Vec::from_iter(from_fn(|| commits.next_read()))
        };
        let [_, slow, later] = [(); 3].map(|()| save());
        later.into_iter().for_each(|read| commits.note_found(read));
        assert_eq!(Vec::from_iter(from_fn(|| commits.next_acknowledgement())), [0, 1, 2]);
        slow.into_iter().for_each(|read| commits.note_found(read));
        assert_eq!(look(commits), (vec![], vec![]));
    }

    #[test]
    fn slots_are_acknowledged_in_order_and_looks_reach_what_may_have_been_overtaken() {
        let commits = &mut Commits::new(LogId { writer: 1, serial: 0 });
        assert_eq!([(); 3].map(|()| commits.cut()), [0, 1, 2]);
        write(commits, 1, &[1, 2]);
        write(commits, 0, &[0]);
        assert_eq!(look(commits), (vec![], vec![]), "one copy saves nothing");
        write(commits, 0, &[1]);
        assert_eq!(look(commits), (vec![0], vec![0, 1]));

        assert_eq!(commits.cut(), 3);
        assert_eq!(look(commits), (vec![], vec![]), "a look follows its slot's write");
        (2..4).for_each(|slot| write(commits, slot, &[0, 1]));
        assert_eq!(commits.next_acknowledgement(), None, "earlier reads do not count");
        assert_eq!(look(commits), (vec![0, 1, 2], vec![2, 3]));
        for (slot, reach) in [(4, 0), (5, 2), (6, 4), (7, 5)] {
            assert_eq!((commits.mark().first, commits.cut()), (reach, slot));
            write(commits, slot, &[0, 1]);
            assert_eq!(look(commits), (Vec::from_iter(reach..slot), vec![slot]));
        }
        let Mark { first, replicas, .. } = commits.mark();
        assert_eq!((first, replicas), (6, [6, 7].map(|slot| [0, 1].map(|key| replica(slot, key))).to_vec()));
    }
}
