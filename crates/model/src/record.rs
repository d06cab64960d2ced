//! A writer saves slots, records how far it has come, and acknowledges. Each slot has a parent in another log.
//!
//! The store may lose both copies of a slot. It may also stall, and come back as an older copy, and the writer then repeats
//! its requests. A slot is one key here, and the record too.

use crate::explore::{Model, assert_needed, assert_safe, first_of};

const SLOTS: usize = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Stored {
    slots: [bool; SLOTS],
    /// How many of the slots have their parents.
    parents: usize,
    record: usize,
}

/// With `SEVERAL` stores, the record can also go back alone.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Record<const SEVERAL: bool> {
    store: Stored,
    copy: Option<Stored>,
    has_lost_a_slot: bool,
    has_older_record: bool,
    is_stalled: bool,
    /// Requests that are older than a stall have failed.
    has_stalled: bool,
    /// The slots that were acknowledged when the store went back, if it has.
    given_up: Option<usize>,
    sent: usize,
    written: [bool; SLOTS],
    recorded: usize,
    acknowledged: usize,
}

impl<const SEVERAL: bool> Record<SEVERAL> {
    fn saved(&self) -> usize {
        self.written.iter().take_while(|&&is_written| is_written).count()
    }

    fn first_gap(&self) -> usize {
        self.store.slots.iter().take_while(|&&is_there| is_there).count()
    }

    fn has_slot_behind_a_gap(&self) -> bool {
        self.store.slots[self.first_gap()..].contains(&true)
    }

    /// Otherwise a reader takes the first gap for the log's end.
    fn shows_loss(&self, without: &str) -> bool {
        let is_whole = !SEVERAL || without == "doubting the record of several stores";
        self.store.record > self.first_gap() && without != "reading the record"
            || self.has_slot_behind_a_gap() && !is_whole && self.has_lost_a_slot
    }

    /// The look before an attempt that comes after a stall.
    fn may_attempt(&self, without: &str) -> bool {
        let sought = match without {
            "the look before a repeat" => 0,
            "looking for unacknowledged slots" => self.acknowledged,
            _ => SLOTS,
        };
        !self.has_stalled || (0..sought).all(|slot| !self.written[slot] || self.store.slots[slot])
    }

    fn fault_steps(&self, out: &mut Vec<(&'static str, Self)>) {
        if self.copy.is_none() && !self.has_stalled && !self.has_older_record {
            step!(out, self, "COPY", t => t.copy = Some(self.store));
        }
        if !self.has_stalled && !self.has_lost_a_slot && !self.has_older_record {
            step!(out, self, "STALL", t => (t.is_stalled, t.has_stalled) = (true, true));
        }
        for slot in (0..self.acknowledged).filter(|_| !self.has_stalled && !self.has_lost_a_slot) {
            step!(out, self, "LOSE", t => (t.store.slots[slot], t.has_lost_a_slot) = (false, true));
        }
        if let Some(copy) = self.copy.filter(|_| SEVERAL && !self.has_stalled) {
            step!(out, self, "RECORD GOES BACK", t => (t.store.record, t.copy, t.has_older_record) = (copy.record, None, true));
        }
        if self.is_stalled {
            step!(out, self, "the stall ends", t => (t.is_stalled, t.copy) = (false, None));
            if let Some(copy) = self.copy {
                step!(out, self, "FAILOVER", t => (t.is_stalled, t.store, t.copy, t.given_up) = (false, copy, None, Some(self.acknowledged)));
            }
        }
    }
}

impl<const SEVERAL: bool> Model for Record<SEVERAL> {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        self.fault_steps(out);
        // It refuses further appends meanwhile, and `parents` has what becomes of later ones.
        if self.is_stalled {
            return;
        }
        if self.sent < SLOTS && !self.has_stalled {
            step!(out, self, "send", t => (t.sent, t.store.parents) = (self.sent + 1, self.sent + 1));
        }
        for slot in (0..self.sent).filter(|&slot| !self.written[slot]) {
            let has_parent = slot < self.store.parents || without == "the parents before a repeat";
            if self.store.slots[slot] {
                step!(out, self, "reply", t => t.written[slot] = true);
            } else if self.may_attempt(without) && has_parent {
                step!(out, self, "slot lands", t => t.store.slots[slot] = true);
            }
        }
        let end = if without == "saving before recording" { self.sent } else { self.saved() };
        if end > self.recorded && self.may_attempt(without) {
            step!(out, self, "record lands", t => (t.store.record, t.recorded) = (end, end));
        }
        let end =
            if without == "waiting for the record" { self.saved() } else { self.recorded.min(self.saved()) };
        if end > self.acknowledged {
            step!(out, self, "ACK", t => t.acknowledged = end);
        }
    }

    fn violation(&self, without: &str) -> Option<&'static str> {
        let is_short = self.given_up.is_none() && self.first_gap() < self.acknowledged;
        // The same bytes as a sound store has, which is a stated limit.
        let cannot_show = self.has_older_record && !self.has_slot_behind_a_gap();
        first_of([
            (is_short && !self.shows_loss(without) && !cannot_show, "an acknowledged slot is silently lost"),
            (self.shows_loss(without) && !self.has_lost_a_slot, "a loss is reported where there is none"),
            (self.store.slots[self.store.parents..].contains(&true), "a repeated slot has no parent"),
        ])
    }

    fn is_goal(&self) -> bool {
        self.given_up.is_some_and(|before| before < SLOTS) && self.acknowledged == SLOTS
    }
}

#[test]
fn the_record_shows_every_lost_slot_and_a_stall_leaves_no_false_one() {
    assert_safe::<Record<false>>();
    assert_needed::<Record<false>>(&[
        "reading the record",
        "waiting for the record",
        "saving before recording",
        "the look before a repeat",
        "looking for unacknowledged slots",
        "the parents before a repeat",
    ]);
}

#[test]
fn a_record_that_can_go_back_alone_proves_no_end() {
    assert_safe::<Record<true>>();
    assert_needed::<Record<true>>(&["doubting the record of several stores"]);
}
