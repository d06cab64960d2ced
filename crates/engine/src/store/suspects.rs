//! Whether an object that fails its reads is damaged.
//!
//! A builder of the levels passes over damage for good, but it may be only its reads that are garbled. So an object must go on
//! failing for a while before the builder is told that it is damaged. Until then its jobs fail, and are tried again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::{Class, Request, Store};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::names;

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

    /// A gateway that is down may answer with a page of its own, and does so also for a key that nothing writes.
    #[boxed]
    pub(super) async fn rule_out_a_gateway(&self, class: Class, path: &Path) -> Result<()> {
        let absent = names::absent_beside(path, self.0.stripes);
        let request = Request::read(class, &absent, 0);
        match self.transfer(request, |store, path| store.get(path, None, Trace::default())).await? {
            None => Ok(()),
            Some(_) => {
                Err(Error::unavailable(format!("something in front of the object store answers for {path}")))
            }
        }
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
