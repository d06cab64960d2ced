//! Has a builder of the levels doubt damage for a while, since it passes over that for good.
//!
//! Until then its jobs fail, and are tried again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::Error;
use tokio::time::Instant;

use super::{Class, Store};
use crate::base::fault::Fault;

#[derive(Default)]
pub(super) struct Suspects {
    /// Unset in a program that an operator has told to repair.
    patience: OnceLock<Duration>,
    /// From each one's first failure to its last.
    failing: Mutex<BTreeMap<Path, Range<Instant>>>,
}

impl Store {
    pub fn doubt_damage_for(&self, patience: Duration) {
        self.0.suspects.patience.get_or_init(|| patience);
    }

    /// For an object whose reads have all failed their checksums.
    pub(super) fn judge_unreadable(&self, path: &Path) -> Fault {
        let Suspects { patience, failing } = &self.0.suspects;
        if let Some(&patience) = patience.get().filter(|_| Class::Lookup.outside_jobs() == Class::Derived) {
            let (mut failing, now) = (failing.lock(), Instant::now());
            failing.retain(|_, failed| now - failed.end < patience);
            let failed = failing.entry(path.clone()).or_insert(now..now);
            failed.end = now;
            if now - failed.start < patience {
                return Error::unavailable(format!("{path} is damaged, or its reads are garbled")).into();
            }
        }
        Fault::Damaged(path.to_string())
    }
}
