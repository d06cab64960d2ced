//! Explores the parts of the shared log that `core_model.rs` leaves out, or that were built in another way.
//!
//!     rustc -O --edition 2021 model.rs && ./model
//!
//! Three small models, each with every interleaving. A request that was sent may land at any later time.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

trait Model: Copy + Default + Eq + Hash {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>);
    fn violation(&self, without: &str) -> Option<&'static str>;
    /// A model that never gets this far proves nothing.
    fn is_goal(&self) -> bool;
}

macro_rules! step {
    ($out:ident, $s:expr, $name:expr, $t:ident => $change:expr) => {{
        let mut $t = *$s;
        $change;
        $out.push(($name, $t));
    }};
}

const DATA: u8 = 1;
const FENCE: u8 = 2;

/// One place with its three keys. The writer offers the third its slot once it has won another. Two nodes judge it with no manifest between them, as for two partitions.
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
        [
            (self.is_saved() && ends, "a saved slot is left out"),
            (
                self.found_empty == 3 - (without == "probing the third key") as usize,
                "a query misses a saved slot",
            ),
            (counts && ends, "a slot counts for one partition and not for another"),
            (counts && !self.keys.contains(&DATA), "a slot that counts is gone"),
        ]
        .into_iter()
        .find(|problem| problem.0)
        .map(|problem| problem.1)
    }
    fn is_goal(&self) -> bool {
        self.verdicts == [DATA; 2] && self.is_lost && self.keys.contains(&FENCE)
    }
}

/// A writer with any number of its `SLOTS` in flight, as `log/commits.rs` decides. Another node checks its mark for a parent.
///
/// The keys of a place are alike here, so 0 is the one whose reply comes first. Only the reads that begin after the rollback can fail,
/// and only slots that are cut after it must be kept. So an earlier slot's look is taken to pass, and a later one's reads need no time.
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

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Manifest {
    seal: u8,
    a_ends: Option<u8>,
}
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Stored {
    manifest: Manifest,
    a: u8,
    is_fenced: bool,
    receipt: Option<u8>,
    b: bool,
}

/// A writes pieces, and B takes the partition from it, by a fence or by asking. The store, or only the manifest, goes back.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Handover {
    store: Stored,
    copy: Option<Stored>,
    is_back: bool,
    a_acked: u8,
    a_must_keep: u8,
    is_released: bool,
    b_step: u8,
    end: u8,
    seal: u8,
    b_must_keep: bool,
}

impl Model for Handover {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        let (store, no) = (self.store, |rule| without == rule);
        match self.copy {
            None if !self.is_back => step!(out, self, "COPY", t => t.copy = Some(store)),
            Some(copy) => {
                step!(out, self, "ROLLBACK", t => (t.store, t.copy, t.is_back, t.a_must_keep, t.b_must_keep) = (copy, None, true, 0, false));
                // A manifest from before the takeover is only noticed once B has acknowledged something.
                if self.b_step == 7 {
                    step!(out, self, "MANIFEST GOES BACK", t => (t.store.manifest, t.copy, t.is_back) = (copy.manifest, None, true))
                }
            }
            None => {}
        }
        // A's commit and its look are one step: `Look` has the details.
        if self.a_acked < 2 && !self.is_released && !store.is_fenced && store.a == self.a_acked {
            step!(out, self, "A commits", t => { t.store.a += 1; t.a_acked += 1; t.a_must_keep = t.a_acked });
        }
        let is_final = store.is_fenced || self.is_released;
        match self.b_step {
            0 => {
                step!(out, self, "fence", t => { t.store.is_fenced = true; t.b_step = 1 });
                step!(out, self, "release", t => { t.is_released = true; t.b_step = 1 });
                if no("waiting for the release") {
                    step!(out, self, "ask", t => t.b_step = 2)
                }
            }
            1 if is_final => step!(out, self, "walk", t => { t.end = store.a; t.b_step = 2 }),
            2 if no("the seal") => step!(out, self, "no seal", t => t.b_step = 3),
            2 => {
                step!(out, self, "seal", t => { t.seal = 1 + self.is_back as u8; t.store.manifest.seal = t.seal; t.b_step = 3 })
            }
            3 if no("the second walk")
                || (is_final || no("waiting for the release")) && store.a == self.end =>
            {
                step!(out, self, "walk again", t => t.b_step = 4)
            }
            4 if store.manifest.seal == self.seal => {
                step!(out, self, "swap", t => { t.store.manifest.a_ends = Some(self.end); t.b_step = 5 })
            }
            5 => {
                step!(out, self, "receipt", t => { t.store.receipt = Some(self.end).filter(|_| !no("the receipt")); t.b_step = 6 })
            }
            6 if store.manifest.a_ends.is_some() || no("the look at a new epoch") => {
                step!(out, self, "B commits", t => { t.store.b = true; t.b_must_keep = true; t.b_step = 7 })
            }
            _ => {}
        }
    }
    fn violation(&self, _: &str) -> Option<&'static str> {
        let Stored { manifest, a, receipt, b, .. } = self.store;
        let is_corrupt = manifest.a_ends.map_or(receipt == Some(a), |end| a < end);
        [
            (!is_corrupt && manifest.a_ends.unwrap_or(a) < self.a_must_keep, "A's piece is silently lost"),
            (
                !is_corrupt && self.b_must_keep && !(b && manifest.a_ends.is_some()),
                "B's piece is silently lost",
            ),
            (is_corrupt && !self.is_back, "a loss is reported where there is none"),
        ]
        .into_iter()
        .find(|problem| problem.0)
        .map(|problem| problem.1)
    }
    fn is_goal(&self) -> bool {
        self.b_step == 7 && self.is_back && self.a_acked == 2
    }
}

fn explore<M: Model>(name: &str, without: &str) -> bool {
    let (mut came_from, mut queue) = (HashMap::from([(M::default(), None)]), VecDeque::from([M::default()]));
    let (mut out, mut has_goal) = (Vec::new(), false);
    print!("{name}{}{without}: ", if without.is_empty() { "" } else { " WITHOUT " });
    while let Some(state) = queue.pop_front() {
        if let Some(problem) = state.violation(without) {
            let trail = std::iter::successors(came_from[&state], |(_, before): &(&str, M)| came_from[before]);
            let mut names: Vec<_> = trail.map(|(name, _)| name).collect();
            names.reverse();
            println!("{problem}\n    {}", names.join(", "));
            return false;
        }
        has_goal |= state.is_goal();
        state.steps(without, &mut out);
        for (step, next) in out.drain(..) {
            came_from.entry(next).or_insert_with(|| {
                queue.push_back(next);
                Some((step, state))
            });
        }
    }
    println!("safe in {} states", came_from.len());
    assert!(has_goal);
    true
}

fn check<M: Model>(name: &str, rules: &[&str]) {
    assert!(explore::<M>(name, ""));
    rules.iter().for_each(|rule| assert!(!explore::<M>(name, rule)));
}

fn main() {
    check::<Place>(
        "place",
        &[
            "the third key",
            "the third fence",
            "data beats a fence",
            "a copy before the third",
            "probing the third key",
        ],
    );
    let rules = [
        "the look",
        "a nonce for each request",
        "the mark",
        "the last saved slot",
        "what had not landed before it",
        "both copies of that slot",
    ];
    check::<Look<4>>("look", &rules);
    check::<Handover>(
        "hand-over",
        &["waiting for the release", "the seal", "the second walk", "the receipt", "the look at a new epoch"],
    );
}
