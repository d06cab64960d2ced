//! A reader proves a view of a partition, as `partition/follow.rs` does, while its owner goes on writing one piece to a slot.
//!
//! A piece counts once it has landed, since another reader may then show it. Merged slots are collected in any order. A successor
//! may take over and write, and the old owner still answers then. The store does not go back.

use crate::explore::{Model, assert_needed, assert_safe, first_of};

const PIECES: u8 = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Reader {
    #[default]
    Idle,
    Called,
    /// For the owner to commit the pieces before this one.
    Waits(u8),
    /// It has the owner's word, and all that it has committed.
    Told,
    /// It has found no slot here.
    Found(u8),
    /// A manifest has then shown that this slot was not collected.
    Reads(u8),
    Done,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Proof {
    sent: u8,
    landed: u8,
    committed: u8,
    floor: u8,
    is_collected: [bool; PIECES as usize],
    has_moved: bool,
    reader: Reader,
    view: u8,
    sees_successor: bool,
    /// As of the call.
    must_see: (u8, bool),
    /// The end that it had when it first knew that all that it must see lies before it.
    bound: Option<u8>,
}

impl Proof {
    fn has_slot(&self, slot: u8) -> bool {
        slot < self.landed && !self.is_collected[slot as usize]
    }

    /// The successor's log is read as this one is.
    fn read_manifest(&mut self, next: Reader) {
        (self.view, self.reader) = (self.view.max(self.floor), next);
        if self.has_moved {
            (self.view, self.sees_successor, self.reader) = (self.landed, true, Reader::Done);
        }
    }

    fn owner_steps(&self, out: &mut Vec<(&'static str, Self)>) {
        if self.sent < PIECES {
            step!(out, self, "send", t => t.sent += 1)
        }
        if self.landed < self.sent && !self.has_moved {
            step!(out, self, "land", t => t.landed += 1)
        }
        if self.committed < self.landed {
            step!(out, self, "commit", t => t.committed += 1)
        }
        if self.floor < self.landed {
            step!(out, self, "merge", t => t.floor += 1)
        }
        for slot in 0..self.floor as usize {
            step!(out, self, "collect", t => t.is_collected[slot] = true)
        }
        step!(out, self, "TAKEOVER", t => t.has_moved = true);
    }
}

impl Model for Proof {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        let no = |rule| without == rule;
        self.owner_steps(out);
        match self.reader {
            Reader::Idle => {
                step!(out, self, "CALL", t => (t.reader, t.must_see) = (Reader::Called, (t.landed, t.has_moved)))
            }
            Reader::Called => {
                let end = if no("the pieces on their way") { self.committed } else { self.sent };
                step!(out, self, "ask", t => t.reader = Reader::Waits(end));
                let end = (self.view..).find(|&slot| !self.has_slot(slot)).expect("a log ends");
                step!(out, self, "search", t => t.reader = Reader::Found(end));
            }
            Reader::Waits(end) => {
                if self.committed >= end {
                    step!(out, self, "ask again", t => { (t.view, t.reader) = (t.view.max(t.committed), Reader::Told); t.bound = Some(end) })
                } else if no("the first answer") {
                    step!(out, self, "ask again", t => (t.reader, t.bound) = (Reader::Waits(t.sent), Some(end)))
                }
                step!(out, self, "give up", t => (t.reader, t.bound) = (Reader::Called, None));
            }
            Reader::Told if no("the manifest") => step!(out, self, "answer", t => t.reader = Reader::Done),
            Reader::Told if no("that a merge undoes no word") && self.floor > self.view => {
                step!(out, self, "manifest", t => t.read_manifest(Reader::Called))
            }
            Reader::Told => step!(out, self, "manifest", t => t.read_manifest(Reader::Done)),
            Reader::Found(end) if self.floor <= end || no("the floor") => {
                step!(out, self, "manifest", t => { t.read_manifest(Reader::Reads(end)); t.bound = Some(end) })
            }
            Reader::Found(_) => step!(out, self, "manifest", t => t.read_manifest(Reader::Called)),
            Reader::Reads(end) if self.view >= end => {
                step!(out, self, "answer", t => t.reader = Reader::Done)
            }
            Reader::Reads(_) if self.has_slot(self.view) => step!(out, self, "read", t => t.view += 1),
            Reader::Reads(end) => step!(out, self, "manifest", t => t.read_manifest(Reader::Reads(end))),
            Reader::Done => {}
        }
    }
    fn violation(&self, _: &str) -> Option<&'static str> {
        let (pieces, successor) = self.must_see;
        let is_done = self.reader == Reader::Done;
        let seeks_more = |bound| match self.reader {
            Reader::Waits(end) => end > bound,
            reader => reader == Reader::Called,
        };
        first_of([
            (is_done && self.view < pieces, "a piece that counted before the call is left out"),
            (is_done && successor && !self.sees_successor, "the successor's pieces are left out"),
            (self.bound.is_some_and(seeks_more), "the reader chases the log"),
        ])
    }
    fn is_goal(&self) -> bool {
        self.reader == Reader::Done && self.must_see.0 > 1 && self.view < self.landed
    }
}

#[test]
fn a_proof_has_all_that_counted_before_its_call_and_waits_for_nothing_later() {
    assert_safe::<Proof>();
    assert_needed::<Proof>(&[
        // The engine's guard `tail-is-no-proof`.
        "the pieces on their way",
        "the manifest",
        "the floor",
        "the first answer",
        "that a merge undoes no word",
    ]);
}
