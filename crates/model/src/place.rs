//! One place with its three keys. The writer offers the third its slot once it has won another. Two nodes judge it with no manifest between them, as for two partitions.

use crate::explore::{Model, assert_needed, assert_safe, first_of};

const DATA: u8 = 1;
const FENCE: u8 = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Place {
    keys: [u8; 3],
    is_lost: bool,
    won: [bool; 3],
    offered: [[bool; 2]; 3],
    read: [[Option<u8>; 2]; 2],
    verdicts: [u8; 2],
    found_empty: usize,
}

impl Place {
    fn is_saved(&self) -> bool {
        self.won.iter().filter(|&&won| won).count() >= 2
    }
}

impl Model for Place {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        for key in 0..3 {
            if self.keys[key] == 0 {
                let stands_in = self.won.contains(&true) || without == "a copy before the third";
                if key < 2 || self.offered[key][0] || stands_in {
                    step!(out, self, "data lands", t => t.keys[key] = DATA)
                }
                if key < 2 || self.offered[key][1] {
                    step!(out, self, "fence lands", t => t.keys[key] = FENCE)
                }
            } else if !self.is_lost {
                step!(out, self, "LOSE", t => { t.keys[key] = 0; t.is_lost = true });
            }
            if self.keys[key] == DATA {
                step!(out, self, "reply", t => t.won[key] = true)
            }
        }
        // A query that begins after the acknowledgement.
        if self.is_saved() && self.keys.get(self.found_empty) == Some(&0) {
            step!(out, self, "probe", t => t.found_empty += 1)
        }
        for node in (0..2).filter(|&node| self.verdicts[node] == 0) {
            if self.keys[2] == DATA {
                step!(out, self, "verdict", t => t.verdicts[node] = DATA)
            }
            for key in (0..2).filter(|&key| self.keys[key] != 0) {
                step!(out, self, "read", t => t.read[node][key] = Some(self.keys[key]));
            }
            let [Some(a), Some(b)] = self.read[node] else { continue };
            let offer = a.min(b);
            if [a, b] == [DATA; 2]
                || without == "the third key"
                || without == "the third fence" && offer == FENCE
            {
                step!(out, self, "verdict", t => t.verdicts[node] = offer);
            } else {
                let offer = if without == "data beats a fence" { FENCE } else { offer };
                step!(out, self, "offer", t => t.offered[2][offer as usize - 1] = true);
                if self.keys[2] != 0 {
                    step!(out, self, "verdict", t => t.verdicts[node] = self.keys[2])
                }
            }
        }
    }
    fn violation(&self, without: &str) -> Option<&'static str> {
        let [counts, ends] = [DATA, FENCE].map(|verdict| self.verdicts.contains(&verdict));
        first_of([
            (self.is_saved() && ends, "a saved slot is left out"),
            (
                self.found_empty == 3 - (without == "probing the third key") as usize,
                "a query misses a saved slot",
            ),
            (counts && ends, "a slot counts for one partition and not for another"),
            (counts && !self.keys.contains(&DATA), "a slot that counts is gone"),
        ])
    }
    fn is_goal(&self) -> bool {
        self.verdicts == [DATA; 2] && self.is_lost && self.keys.contains(&FENCE)
    }
}

#[test]
fn all_agree_on_a_slot_whichever_of_its_keys_is_lost() {
    assert_safe::<Place>();
    assert_needed::<Place>(&[
        "the third key",
        "the third fence",
        "data beats a fence",
        "a copy before the third",
        "probing the third key",
    ]);
}
