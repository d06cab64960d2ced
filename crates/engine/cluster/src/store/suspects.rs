//! A builder of the levels goes by how long an object has been unreadable, whether it is damaged or garbled.
//!
//! At first its jobs fail, and are tried again. Then it treats the object as damaged: it puts off what needs that, and goes on.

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

    /// For an object whose reads have all failed their checksums. `None` for any other reader.
    pub(super) fn for_a_builder(&self, path: &Path) -> Option<Fault> {
        let Suspects { patience, failing } = &self.0.suspects;
        let &patience = patience.get().filter(|_| Class::Lookup.outside_jobs() == Class::Derived)?;
        let (mut failing, now) = (failing.lock(), Instant::now());
        failing.retain(|_, failed| now - failed.end < patience);
        let failed = failing.entry(path.clone()).or_insert(now..now);
        failed.end = now;
        Some(match now - failed.start < patience {
            true => Error::unavailable(format!("{path} is damaged, or its reads are garbled")).into(),
            false => Fault::Damaged(path.to_string()),
        })
    }
}
