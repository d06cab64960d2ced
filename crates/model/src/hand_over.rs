//! A writes pieces, and B takes the partition from it, by a fence or by asking. The store, or only the manifest, goes back.

use crate::explore::{Model, assert_needed, assert_safe, first_of};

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
        first_of([
            (!is_corrupt && manifest.a_ends.unwrap_or(a) < self.a_must_keep, "A's piece is silently lost"),
            (
                !is_corrupt && self.b_must_keep && !(b && manifest.a_ends.is_some()),
                "B's piece is silently lost",
            ),
            (is_corrupt && !self.is_back, "a loss is reported where there is none"),
        ])
    }
    fn is_goal(&self) -> bool {
        self.b_step == 7 && self.is_back && self.a_acked == 2
    }
}

#[test]
fn a_takeover_loses_nothing_unreported() {
    assert_safe::<Handover>();
    assert_needed::<Handover>(&[
        "waiting for the release",
        "the seal",
        "the second walk",
        "the receipt",
        "the look at a new epoch",
    ]);
}
