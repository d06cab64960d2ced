//! Judges a member beside its **peers**, the others of its role. No I/O.
//!
//! Moving work helps only if the others do better at the same thing. When they do not, the cause is shared, such
//! as an overload or the store, and fewer nodes would make it worse. So each measure is held against that of the
//! median peer, and of two medians against the worse.

use std::cmp::Reverse;
use std::time::Duration;

use itertools::Itertools;

use super::messages::Report;
use super::pulse::Pulse;
use super::timing::{LATE_AFTER, PROMPT, SILENT_AFTER, STORE_CHECK};

/// A member is slow if it is prompt less often than this percentage of how often its peers are.
pub const LEAST_PROMPTNESS: u32 = 60;
/// A silence, or a wait for the store, must be this many times as long as its peers'.
pub const WORSE: u32 = 3;
/// A member that waits this long for the store, beside a peer that does not, has lost it.
const STORE_LOST_AFTER: Duration = STORE_CHECK.saturating_mul(2);
/// A process that uses this share of its cores has no room: the kernel needs the rest.
const FULL: f64 = 0.75;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    Well,
    /// Worse than its peers, but they may do no better with its work.
    Doubtful,
    Slow,
    /// It gets nothing done, so one peer that reaches the store does better.
    WithoutStore,
    Silent,
}

/// What is known of one member.
#[derive(Clone, Copy)]
pub struct Signs<'a> {
    pub pulse: &'a Pulse,
    pub report: Option<&'a Report>,
    pub is_serving: bool,
}

impl Signs<'_> {
    pub fn beside(self, peers: &[Signs]) -> Health {
        if self.pulse.silence() > self.patience(peers) {
            return Health::Silent;
        }
        let peers = peers.iter().copied().filter(|peer| !peer.pulse.is_silent()).collect_vec();
        if self.store_wait() > STORE_LOST_AFTER {
            // A peer that has not tested the store lately reports no wait at all.
            let prompt = peers.iter().map(|peer| peer.store_wait()).filter(|&wait| wait < PROMPT).max();
            match prompt {
                Some(Duration::ZERO) => return Health::Doubtful,
                Some(_) => return Health::WithoutStore,
                None => {}
            }
        }
        let Some(Reverse(promptness)) = median(&peers, |peer| Reverse(peer.pulse.promptness())) else {
            return Health::Well;
        };
        let store_wait = median(&peers, Signs::store_wait).unwrap_or_default();
        let (is_worse, would_move_help) = if self.store_wait() > STORE_CHECK.max(WORSE * store_wait) {
            (true, most(&peers, |peer| peer.report.is_some_and(|report| report.store.is_final)))
        } else {
            let is_worse = promptness >= LEAST_PROMPTNESS
                && 100 * self.pulse.promptness() < LEAST_PROMPTNESS * promptness;
            (is_worse, most(&peers, |peer| peer.pulse.is_prompt()) && self.fits_into(&peers))
        };
        match (is_worse, would_move_help) {
            (false, _) => Health::Well,
            (true, false) => Health::Doubtful,
            (true, true) => Health::Slow,
        }
    }

    fn patience(self, peers: &[Signs]) -> Duration {
        let peers = peers.iter().copied().filter(|peer| peer.is_serving).collect_vec();
        // Here the better median, since one peer's hiccup must not keep a dead node's partitions waiting.
        let usual_gap = median(&peers, |peer| Reverse(peer.pulse.longest_gap())).map(|Reverse(gap)| gap);
        let usual_gap = usual_gap.filter(|&gap| gap > LATE_AFTER);
        // Peers that are late now may have died with it, so they earn it only a little.
        let is_shared = !most(&peers, |peer| peer.pulse.is_prompt());
        let own = match (is_shared, self.pulse.is_unheard()) {
            (true, _) => 2 * SILENT_AFTER,
            // Its peers have found the new coordinator, so it has probably died with the last.
            (false, true) => SILENT_AFTER,
            (false, false) => self.pulse.patience(),
        };
        // guard shared-stalls: `WORSE` -> `0`
        own.max(WORSE * usual_gap.unwrap_or_default())
    }

    fn store_wait(self) -> Duration {
        self.report.map_or(Duration::ZERO, |report| report.store.wait)
    }

    /// Whether the peers have room for the work that it still gets done. A little does not count.
    fn fits_into(self, peers: &[Signs]) -> bool {
        let reports = peers.iter().filter(|peer| peer.is_serving).filter_map(|peer| peer.report);
        let room: f64 = reports.map(|report| (FULL - report.busy).max(0.0)).sum();
        // guard room-for-the-work: `.max(FULL / 2.0)` -> `+ 100.0`
        self.report.is_none_or(|report| report.busy < room.max(FULL / 2.0))
    }
}

/// The greater one, if there are two.
fn median<'a, T: Ord>(peers: &[Signs<'a>], measure: impl Fn(Signs<'a>) -> T) -> Option<T> {
    // guard shared-slowness: `.sorted().nth(peers.len() / 2)` -> `.min()`
    peers.iter().copied().map(measure).sorted().nth(peers.len() / 2)
}

fn most(peers: &[Signs], holds: impl Fn(&Signs) -> bool) -> bool {
    // guard shared-slowness: `peers.len()` -> `0`
    2 * peers.iter().filter(|peer| holds(peer)).count() > peers.len()
}
