//! A writer with any number of its `SLOTS` in flight, as `log/commits.rs` decides. Another node checks its mark for a parent.
//!
//! The keys of a place are alike here, so 0 is the one whose reply comes first. Only the reads that begin after the rollback can fail,
//! and only slots that are cut after it must be kept. So an earlier slot's look is taken to pass, and a later one's reads need no time.

use crate::explore::{Model, assert_needed, assert_safe};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Look<const SLOTS: usize> {
    keys: [[u8; 2]; 5],
    copy: Option<[[u8; 2]; 5]>,
    is_back: bool,
    late_from: u8,
    sent: u8,
    acked: u8,
    won: [[u8; 2]; 5],
    landed_before: [u8; 5],
    next_reach: [u8; 5],
}

impl<const SLOTS: usize> Look<SLOTS> {
    fn length(&self) -> usize {
        self.keys.iter().take_while(|keys| **keys != [0, 0]).count()
    }
    /// The first slot with no reply from this key.
    fn end(&self, key: usize) -> usize {
        self.won.iter().take_while(|won| won[key] != 0).count()
    }
    fn finds(&self, from: usize, end: usize) -> bool {
        (from..end).all(|n| (0..2).any(|key| self.keys[n][key] == self.won[n][key]))
    }
    fn reach(&self, end: usize) -> usize {
        if end == 0 { 0 } else { self.next_reach[end - 1] as usize }
    }
}

impl<const SLOTS: usize> Model for Look<SLOTS> {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        let (sent, acked, landed, saved) =
            (self.sent as usize, self.acked as usize, self.end(0), self.end(1));
        for (n, key) in (0..sent).flat_map(|n| [(n, 0), (n, 1)]) {
            let nonce = 1 + (self.is_back && without != "a nonce for each request") as u8;
            if self.keys[n][key] == 0 {
                step!(out, self, "land", t => t.keys[n][key] = nonce)
            } else if self.won[n][key] == 0 && (key == 0 || self.won[n][0] != 0) {
                step!(out, self, "reply", t => t.won[n][key] = self.keys[n][key])
            }
        }
        match self.copy {
            None if !self.is_back => step!(out, self, "COPY", t => t.copy = Some(self.keys)),
            Some(copy) => {
                step!(out, self, "ROLLBACK", t => (t.keys, t.copy, t.is_back, t.late_from) = (copy, None, true, self.sent))
            }
            None => {}
        }
        let reach = match without {
            _ if saved == 0 => 0,
            "the last saved slot" => saved as u8,
            "what had not landed before it" => saved as u8 - 1,
            "both copies of that slot" => self.landed_before[landed - 1],
            _ => self.landed_before[saved - 1],
        };
        if sent < SLOTS {
            step!(out, self, "cut", t => { (t.landed_before[sent], t.next_reach[sent]) = (landed as u8, reach); t.sent += 1 })
        }
        let is_late = self.is_back && self.acked >= self.late_from && without != "the look";
        if acked < saved && (!is_late || self.finds(self.reach(acked), acked)) {
            step!(out, self, "ACK", t => t.acked += 1)
        }
    }
    fn violation(&self, without: &str) -> Option<&'static str> {
        if self.is_back && self.acked > self.late_from && self.length() < self.acked as usize {
            return Some("an append that came after the rollback is lost");
        }
        // The mark may have been given at any earlier acknowledgement.
        let is_fooled =
            |end| (without == "the mark" || self.finds(self.reach(end), end)) && self.length() < end;
        (1..=self.acked as usize).any(is_fooled).then_some("a child is acknowledged on a lost parent")
    }
    fn is_goal(&self) -> bool {
        self.is_back && self.late_from > 1 && self.acked as usize == SLOTS
    }
}

#[test]
fn looks_and_marks_notice_every_rollback() {
    assert_safe::<Look<3>>();
    assert_needed::<Look<3>>(&[
        "the look",
        "a nonce for each request",
        "the mark",
        "the last saved slot",
        "what had not landed before it",
        "both copies of that slot",
    ]);
}

#[test]
#[ignore = "it has 12 million states, which take 2 GB"]
fn so_they_do_with_four_slots() {
    assert_safe::<Look<4>>();
}
