//! One direction of the node's network link, and the bytes that are on it.
//!
//! TCP shares a full link evenly between its transfers, whatever they are for. So what can wait is held back
//! here: a class starts a transfer only while it and the classes before it have less than the link's **width**
//! in flight. The width follows what the link is seen to carry. It falls while transfers queue, and rises
//! while they do not.
//!
//! Commits wait for no other class, and not for a store that is merely slow. They have a width of their own, which
//! falls only when they take seconds, so that those which are begun can finish. So have lookups, whose bytes would
//! otherwise all be thrown away at the same deadline.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{CLASSES, Class, transfer_time};

const WIDTHS: RangeInclusive<usize> = 4 << 20..=256 << 20;
/// Two files. Merges of the log go on at some pace when it is the store that is slow.
const LEAST_FOR_MERGES: usize = 24 << 20;
/// A transfer that takes this much longer than its bytes explain has queued.
const QUEUED: Duration = Duration::from_millis(400);

/// A commit that takes this long had too many others beside it.
const SLOW_COMMIT: Duration = Duration::from_secs(4);
/// So had a lookup that takes this much longer than a small request.
const SLOW_LOOKUP: Duration = Duration::from_secs(2);
const LEAST_FOR_LOOKUPS: usize = 1 << 20;
/// A smaller commit or lookup never waits, and its time says little of the link.
const LARGE_BYTES: usize = 64 << 10;
/// What the slowest link moves in a second. Nothing shows that a write is moving, so its size must.
// guard moving-writes: `4` -> `64`
pub const LARGE_WRITE_BYTES: usize = 4 << 10;
/// About what TCP sends in its first round.
const SHARE_BYTES: usize = 16 << 10;

pub struct Link {
    state: Mutex<State>,
    /// Only the first in each class's queue looks at the state.
    turns: [tokio::sync::Mutex<()>; CLASSES],
    freed: Notify,
}

struct State {
    width: usize,
    commit_width: usize,
    /// The last large commit, if that was slow.
    slow_commit: Option<SlowCommit>,
    lookup_width: usize,
    /// What the last small request took.
    latency: Duration,
    /// When the last large lookup began that did not queue.
    quick_lookup: Option<Instant>,
    in_flight: [usize; CLASSES],
    /// The same for all classes, where each transfer counts for up to `SHARE_BYTES`.
    sharing: usize,
}

#[derive(Clone, Copy)]
struct SlowCommit {
    bytes: usize,
    took: Duration,
    ended: Instant,
}

/// Its bytes are on the link until it is dropped.
pub struct Transfer<'a> {
    link: &'a Link,
    class: Class,
    bytes: usize,
}

impl Default for Link {
    fn default() -> Self {
        let state = State {
            width: *WIDTHS.end(),
            commit_width: *WIDTHS.end(),
            slow_commit: None,
            lookup_width: *WIDTHS.end(),
            latency: Duration::ZERO,
            quick_lookup: None,
            in_flight: [0; CLASSES],
            sharing: 0,
        };
        Link { state: Mutex::new(state), turns: Default::default(), freed: Notify::new() }
    }
}

pub fn is_large_commit(class: Class, bytes: usize) -> bool {
    class == Class::Commit && bytes >= LARGE_WRITE_BYTES
}

fn is_large_lookup(class: Class, bytes: usize) -> bool {
    class == Class::Lookup && bytes >= LARGE_BYTES
}

impl Link {
    pub async fn enter(&self, class: Class, bytes: usize) -> Transfer<'_> {
        let is_large = class == Class::Commit && bytes >= LARGE_BYTES || is_large_lookup(class, bytes);
        // guard link-order: `(class.can_wait() && bytes > 0) || is_large`
        //   -> `class.can_wait() && bytes == usize::MAX`
        let _turn = match (class.can_wait() && bytes > 0) || is_large {
            true => Some(self.wait_for_room(class).await),
            false => None,
        };
        let mut state = self.state.lock();
        state.in_flight[class as usize] += bytes;
        state.sharing += bytes.min(SHARE_BYTES);
        Transfer { link: self, class, bytes }
    }

    /// How many transfers share it, of which the small count in part.
    pub fn shares(&self) -> u32 {
        self.state.lock().sharing.div_ceil(SHARE_BYTES) as u32
    }

    pub fn is_full(&self) -> bool {
        self.state.lock().width < WIDTHS.end() / 2
    }

    /// A lookup's copy would take the link from those that wait for it.
    pub fn has_room_for_copy(&self, class: Class, bytes: usize) -> bool {
        let state = self.state.lock();
        !is_large_lookup(class, bytes) || state.in_flight[class as usize] < state.lookup_width
    }

    /// Zero unless commits were slow just before this one was `sent`, or have been since. A larger commit is given no
    /// more time than the last took, since that may have been latency.
    pub fn commit_time(&self, bytes: usize, sent: Instant) -> Duration {
        let recent = self.state.lock().slow_commit.filter(|slow| sent < slow.ended + slow.took);
        recent.map_or(Duration::ZERO, |slow| slow.took.mul_f64((bytes as f64 / slow.bytes as f64).min(1.0)))
    }

    async fn wait_for_room(&self, class: Class) -> tokio::sync::MutexGuard<'_, ()> {
        let turn = self.turns[class as usize].lock().await;
        let least = if class == Class::LogMerge { LEAST_FOR_MERGES } else { 0 };
        let has_room = |state: &State| match class {
            Class::Commit => state.in_flight[class as usize] < state.commit_width,
            Class::Lookup => state.in_flight[class as usize] < state.lookup_width,
            _ => state.in_flight[..=class as usize].iter().sum::<usize>() < state.width.max(least),
        };
        loop {
            let freed = self.freed.notified();
            if has_room(&self.state.lock()) {
                return turn;
            }
            freed.await;
        }
    }
}

impl Transfer<'_> {
    /// The width settles where a fifth of the bytes queue. If a copy has won, the attempts before it were lost.
    pub fn note_success(&self, took: Duration, winner_took: Duration) {
        self.note_end(winner_took);
        let State { width, latency, .. } = &mut *self.link.state.lock();
        *width = match took > QUEUED + transfer_time(self.bytes) {
            true => width.saturating_sub(self.bytes).max(*WIDTHS.start()),
            false => (*width + self.bytes / 4).min(*WIDTHS.end()),
        };
        if self.bytes < LARGE_BYTES {
            *latency = winner_took;
        }
    }

    /// Also for one that was given up.
    pub fn note_end(&self, took: Duration) {
        if is_large_commit(self.class, self.bytes) {
            let mut state = self.link.state.lock();
            let is_slow = took > SLOW_COMMIT;
            if self.bytes >= LARGE_BYTES {
                let width = if is_slow { state.commit_width / 2 } else { state.commit_width + self.bytes };
                (state.commit_width, state.slow_commit) = (width.clamp(*WIDTHS.start(), *WIDTHS.end()), None);
            }
            if is_slow {
                state.slow_commit = Some(SlowCommit { bytes: self.bytes, took, ended: Instant::now() });
            }
        } else if is_large_lookup(self.class, self.bytes) {
            let (mut state, began) = (self.link.state.lock(), Instant::now().checked_sub(took));
            let queued = took.saturating_sub(state.latency + transfer_time(self.bytes));
            if queued < QUEUED {
                state.lookup_width = (state.lookup_width / 4 * 5).min(*WIDTHS.end());
                state.quick_lookup = state.quick_lookup.max(began);
            } else if queued > SLOW_LOOKUP && state.quick_lookup < began {
                // Had a later one been quick, the key would be slow and not the link.
                state.lookup_width = (state.lookup_width / 2).max(LEAST_FOR_LOOKUPS);
            }
        }
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let mut state = self.link.state.lock();
        state.in_flight[self.class as usize] -= self.bytes;
        state.sharing -= self.bytes.min(SHARE_BYTES);
        drop(state);
        self.link.freed.notify_waiters();
    }
}
