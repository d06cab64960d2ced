//! Keeps writes to one name apart, on a store that takes only one a second, as Google's and R2 do.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::{Mutex, MutexGuard};
use rootline_macros::boxed;
use tokio::time::{Instant, sleep_until};

use crate::base::limits::percent;

const LIMIT: Duration = Duration::from_secs(1);
/// A tenth more than the limit, since requests do not arrive as evenly as they leave.
pub const REWRITE_INTERVAL: Duration = percent(LIMIT, 110);

/// A 429 may also have had another cause. A store that does have the limit refuses one write in this time.
const LEARNED_FOR: Duration = Duration::from_secs(60);

pub struct Pacer {
    is_limited: bool,
    recent: Mutex<Recent>,
}

struct Recent {
    is_ruled_out: bool,
    refused: Option<Instant>,
    next_turns: BTreeMap<Path, Instant>,
    /// Each with whether its last write was refused.
    hurried: BTreeMap<Path, bool>,
    pruned: Instant,
}

/// While it lasts, swaps of its name are tried until the store takes them. So they come before those of other nodes.
pub struct Hurry<'a>(&'a Pacer, Path);

impl Drop for Hurry<'_> {
    fn drop(&mut self) {
        self.0.recent.lock().hurried.remove(&self.1);
    }
}

impl Pacer {
    /// Unless it `is_limited` for certain, only a refusal shows that.
    pub fn new(is_limited: bool) -> Self {
        Pacer {
            is_limited,
            recent: Recent {
                is_ruled_out: false,
                refused: None,
                next_turns: BTreeMap::new(),
                hurried: BTreeMap::new(),
                pruned: Instant::now(),
            }
            .into(),
        }
    }

    /// The least time between two writes to a name.
    pub fn interval(&self) -> Duration {
        if self.while_pacing().is_some() { REWRITE_INTERVAL } else { Duration::ZERO }
    }

    /// The store has taken many writes to one name at once. Unless it has refused any, its 429s have other causes.
    pub fn rule_out_limit(&self) {
        let mut recent = self.recent.lock();
        recent.is_ruled_out = recent.refused.is_none();
    }

    /// The store has refused a write as those with the limit do.
    pub fn learn_limit(&self) {
        if self.recent.lock().is_ruled_out {
            return;
        }
        if self.while_pacing().is_none() {
            tracing::info!(
                "the store limits writes, so for a while each name is written at most once a second"
            );
        }
        self.recent.lock().refused = Some(Instant::now());
    }

    pub fn hurry(&self, path: Path) -> Hurry<'_> {
        self.recent.lock().hurried.insert(path.clone(), false);
        Hurry(self, path)
    }

    /// For a write that the store has refused. True if the next need not wait for its turn.
    pub fn retry_at_once(&self, path: &Path) -> bool {
        // guard takeovers-write-first: `self.may_be_limited()` -> `$ && false`
        self.may_be_limited()
            && self.recent.lock().hurried.get_mut(path).map(|was_refused| *was_refused = true).is_some()
    }

    pub fn may_be_limited(&self) -> bool {
        self.is_limited || !self.recent.lock().is_ruled_out
    }

    pub fn note_write(&self, path: &Path) {
        if let Some(mut recent) = self.while_pacing() {
            recent.put_off(path, REWRITE_INTERVAL);
        }
    }

    /// The store may have taken a slow write only just now.
    pub fn note_answer(&self, path: &Path) {
        if let Some(mut recent) = self.while_pacing() {
            recent.put_off(path, LIMIT);
        }
    }

    /// True at once if the caller may write now. Otherwise waits until it is worth asking again.
    #[boxed]
    pub async fn take_turn(&self, path: &Path) -> bool {
        if self.recent.lock().hurried.get_mut(path).is_some_and(std::mem::take) {
            return true;
        }
        let next_turn = {
            let Some(mut recent) = self.while_pacing() else { return true };
            match recent.next_turns.get(path) {
                Some(&turn) if Instant::now() < turn => turn,
                _ => {
                    recent.put_off(path, REWRITE_INTERVAL);
                    return true;
                }
            }
        };
        sleep_until(next_turn).await;
        false
    }

    pub async fn until_turn(&self, path: &Path) {
        let turn = self.while_pacing().and_then(|recent| recent.next_turns.get(path).copied());
        if let Some(turn) = turn {
            sleep_until(turn).await;
        }
    }

    pub async fn wait_for_turn(&self, path: &Path) {
        while !self.take_turn(path).await {}
    }

    fn while_pacing(&self) -> Option<MutexGuard<'_, Recent>> {
        let recent = self.recent.lock();
        (self.is_limited || recent.refused.is_some_and(|refused| refused.elapsed() < LEARNED_FOR))
            .then_some(recent)
    }
}

impl Recent {
    fn put_off(&mut self, path: &Path, by: Duration) {
        let now = Instant::now();
        if self.pruned.elapsed() > REWRITE_INTERVAL {
            self.next_turns.retain(|_, turn| now < *turn);
            self.pruned = now;
        }
        let turn = self.next_turns.entry(path.clone()).or_insert(now);
        *turn = (now + by).max(*turn);
    }
}
