//! Decides when a slot may be sent, looked for and acknowledged. Does no I/O.
//!
//! ```text
//! acknowledged | saved | in flight | not cut
//!            acked   saved       next
//! ```
//!
//! A slot is **saved** once it and all before it have both copies. It is acknowledged once it is saved and its **look** has
//! passed, which shows that the store has not gone back to before an earlier slot.
//!
//! A rollback may come between two slots, while the later is on its way and lands in the older copy. So the look for
//! slot N begins once N − 1 is saved, and reaches back to the first slot that N − 2 does not vouch for.

use std::collections::VecDeque;

use crate::format::names::LogId;
use crate::format::slot::Mark;

/// Slots that are cut and not saved.
pub const IN_FLIGHT: u64 = 8;

pub struct Commits {
    log: LogId,
    /// From the first that a look may still need, to the last that was cut.
    slots: VecDeque<Slot>,
    first: u64,
    acked: u64,
    saved: u64,
    /// The first slot whose look has not begun.
    looking: u64,
}

struct Slot {
    vouches: u64,
    nonces: Option<[u64; 2]>,
    has_passed: bool,
}

impl Commits {
    pub fn new(log: LogId) -> Self {
        Commits { log, slots: VecDeque::new(), first: 0, acked: 0, saved: 0, looking: 0 }
    }

    pub fn next(&self) -> u64 {
        self.first + self.slots.len() as u64
    }

    pub fn saved(&self) -> u64 {
        self.saved
    }

    pub fn is_idle(&self) -> bool {
        self.acked == self.next()
    }

    /// Looks that are slow hold up writes too, though later.
    pub fn has_room(&self) -> bool {
        self.next() < (self.saved + IN_FLIGHT).min(self.acked + 2 * IN_FLIGHT)
    }

    /// Returns the slot's number.
    pub fn cut(&mut self) -> u64 {
        assert!(self.has_room(), "too many slots are in flight");
        self.slots.push_back(Slot { vouches: self.saved, nonces: None, has_passed: false });
        self.next() - 1
    }

    pub fn note_written(&mut self, slot: u64, nonces: [u64; 2]) {
        assert!(self.slot_mut(slot).nonces.replace(nonces).is_none(), "a slot is written once");
        while self.saved < self.next() && self.slot(self.saved).nonces.is_some() {
            self.saved += 1;
        }
    }

    /// A slot whose look is due, and what that must find.
    pub fn next_look(&mut self) -> Option<(u64, Mark)> {
        let slot = self.looking;
        (slot < self.next() && slot <= self.saved).then(|| {
            self.looking += 1;
            (slot, self.mark_before(slot))
        })
    }

    pub fn note_passed(&mut self, slot: u64) {
        assert!(slot < self.looking, "a look passes after it has begun");
        self.slot_mut(slot).has_passed = true;
    }

    pub fn next_acknowledgement(&mut self) -> Option<u64> {
        // guard slot-before-a-commit: `&& self.slot(self.acked).has_passed` -> `&& self.acked < self.looking`
        let is_due = self.acked < self.saved && self.slot(self.acked).has_passed;
        is_due.then(|| {
            self.acked += 1;
            let first = self.reach(self.acked);
            self.slots.drain(..(first - std::mem::replace(&mut self.first, first)) as usize);
            self.acked - 1
        })
    }

    /// It stands for all that is acknowledged. No look needs an earlier slot.
    pub fn mark(&self) -> Mark {
        self.mark_before(self.acked)
    }

    fn mark_before(&self, end: u64) -> Mark {
        let first = self.reach(end);
        let nonces = (first..end).map(|slot| self.slot(slot).nonces.expect("it is saved")).collect();
        Mark { log: self.log, first, nonces }
    }

    fn reach(&self, end: u64) -> u64 {
        // guard second-slot-before-a-commit: `self.slot(slot).vouches` -> `$.max(slot + 1)`
        end.checked_sub(2).map_or(0, |slot| self.slot(slot).vouches)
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
    use super::*;

    #[test]
    fn slots_are_saved_and_acknowledged_in_order_and_looks_reach_what_may_have_been_overtaken() {
        let mut commits = Commits::new(LogId { writer: 1, serial: 0 });
        let looks = |commits: &mut Commits| {
            Vec::from_iter(
                std::iter::from_fn(|| commits.next_look()).map(|(slot, mark)| (slot, mark.first..mark.end())),
            )
        };
        assert_eq!([(); 4].map(|()| commits.cut()), [0, 1, 2, 3]);
        assert_eq!(looks(&mut commits), [(0, 0..0)]);

        commits.note_passed(0);
        commits.note_written(1, [1, 1]);
        assert_eq!((commits.saved(), commits.next_acknowledgement()), (0, None));
        commits.note_written(0, [0, 0]);
        assert_eq!(looks(&mut commits), [(1, 0..1), (2, 0..2)]);
        assert_eq!([(); 2].map(|()| commits.next_acknowledgement()), [Some(0), None]);

        assert_eq!([(); 2].map(|()| commits.cut()), [4, 5]);
        (2..6).for_each(|slot| commits.note_written(slot, [slot; 2]));
        assert_eq!(commits.cut(), 6);
        assert_eq!(looks(&mut commits), [(3, 0..3), (4, 0..4), (5, 0..5), (6, 2..6)]);
        (1..7).for_each(|slot| commits.note_passed(slot));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| commits.next_acknowledgement())), [1, 2, 3, 4, 5]);
        assert_eq!(commits.mark().nonces, [[2; 2], [3; 2], [4; 2], [5; 2]]);
        (1..IN_FLIGHT).for_each(|_| _ = commits.cut());
        assert!(!commits.has_room());
    }
}
