//! Keeps a child out of any copy of the store that lacks its parent.
//!
//! A slot may be on its way when the store goes back, and then lands in the copy. It joins the log there only if the
//! copy has the slot before it. So a parent in another partition must be older than that one:
//!
//! ```text
//! parent's log    P lands                        a look finds P
//! child's log              slot 7 is sent, lands                  slot 8, with the child, is sent
//! ```
//!
//! If the store goes back before the look, that fails. If it does so later, a copy without P also lacks slot 7, and
//! slot 8 is a stray. Slot 7 is the child's **footing**. Most parents are older than the log's last slot, and wait for nothing.

use std::collections::VecDeque;

use tokio::time::Instant;

use crate::store::Attempts;

/// A slot whose write was repeated may still land a second time, in the copy. It counts once that is ruled out, or
/// once so many have followed it, all of which would have to land twice as well.
const MOST_UNSETTLED: usize = 4;

#[derive(Default)]
pub struct Footing {
    sent: Option<Instant>,
    later: VecDeque<(Instant, Attempts)>,
}

impl Footing {
    /// For a slot that has landed.
    pub fn add(&mut self, sent: Instant, attempts: Attempts) {
        self.later.push_back((sent, attempts));
        self.sent();
    }

    /// When the last slot that counts was sent.
    pub fn sent(&mut self) -> Option<Instant> {
        let settled = self.later.iter().rposition(|(_, attempts)| attempts.are_settled());
        let counting =
            settled.map_or(0, |last| last + 1).max(self.later.len().saturating_sub(MOST_UNSETTLED));
        self.sent = self.later.drain(..counting).next_back().map(|(sent, _)| sent).or(self.sent);
        self.sent
    }
}
