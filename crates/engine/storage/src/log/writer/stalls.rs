//! Decides whether a request that has run out of time is repeated.
//!
//! A new log or epoch costs takeovers, and helps only if the fault lies with this one's keys or sizes. Time alone cannot show
//! that. So while a request holds appends up, a small write and read of a scratch key **probe** the store.
//!
//! | the probe | the request | it is given up |
//! |---|---|---|
//! | has not passed, so the store has **stalled** | | never |
//! | passed at once | is refused | at its deadline |
//! | passed at once | has no reply, as on a slow link | after [`LONGEST_WAIT`] |
//! | passed after a stall | | after [`LONGEST_WAIT`] |
//!
//! A store that says that it is full passes the probe.
//!
//! A stall may be this node's alone. The coordinator sees that, and the heirs then fence the log.

use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::time::{Instant, sleep};

use crate::base::limits::{COMMAND_DEADLINE, PROMPT, percent};
use crate::base::{Refresher, Trace};
use crate::store::{Store, had_no_reply, is_full};

/// From a probe that has passed. The attempt that ends after this is the last that an append could wait for.
const LONGEST_WAIT: Duration = percent(COMMAND_DEADLINE, 50);

/// A final error is an answer, and is about one tree. That of a stall is shown to the writers of all.
fn may_be_a_stall(error: &Error) -> bool {
    error.is_retryable() && !is_full(error)
}

pub(super) struct Stalls {
    store: Store,
    pub deadline: Duration,
    probes: Refresher<bool>,
    /// When a request last ran out of time in a stall, and its error. A probe that passes clears it.
    last: Mutex<Option<(Instant, Error)>>,
}

impl Stalls {
    pub fn new(store: Store, deadline: Duration) -> Self {
        Stalls { store, deadline, probes: Refresher::default(), last: Mutex::new(None) }
    }

    /// The error of a stall that was met after this time, and has not been seen to end.
    pub fn since(&self, time: Instant) -> Option<Error> {
        self.last.lock().as_ref().filter(|(at, _)| *at > time + self.deadline / 2).map(|(_, it)| it.clone())
    }

    /// Repeats a `request` as the table says. `moved` says when its caller last got on, and up to then it held nothing up.
    pub async fn outlast<T, F: Future<Output = Result<T>>>(
        &self,
        mut request: impl FnMut() -> F,
        moved: impl Fn() -> Instant,
    ) -> Result<T> {
        // The first of the probes that have passed in a row.
        let (pause, passed) = (self.deadline / 3, Mutex::new(None));
        let works_since = || {
            let passed = *passed.lock();
            passed.filter(|&passed| passed > moved())
        };
        let probing = async {
            loop {
                sleep(pause).await;
                if moved().elapsed() > pause / 2 {
                    let works_since = self.probe().await.then(|| works_since().unwrap_or_else(Instant::now));
                    *passed.lock() = works_since;
                }
            }
        };
        let repeating = async {
            let first = Instant::now();
            loop {
                let began = Instant::now();
                let error = match request().await {
                    Err(error) if began.elapsed() >= self.deadline && may_be_a_stall(&error) => error,
                    outcome => return outcome,
                };
                // guard stalls-end-no-log: `works_since()` -> `$.or(Some(first - LONGEST_WAIT))`
                let Some(works_since) = works_since() else {
                    *self.last.lock() = Some((Instant::now(), error));
                    continue;
                };
                let has_stalled = works_since > first.max(moved()) + 2 * pause;
                // guard slow-links-keep-their-logs: `had_no_reply(&error)` -> `($ && false)`
                let patience = if has_stalled || had_no_reply(&error) { LONGEST_WAIT } else { pause };
                // guard faulty-keys-end-the-log: if $ && false
                if works_since.elapsed() > patience {
                    return Err(error);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = repeating => outcome,
            never = probing => never,
        }
    }

    /// Ends once a probe has passed.
    pub async fn until_over(&self) {
        while !self.probe().await {
            sleep(PROMPT).await;
        }
    }

    /// All requests share one.
    async fn probe(&self) -> bool {
        let probe = |_| {
            let store = self.store.clone();
            async move { Ok(!store.has_stalled().await) }
        };
        let has_passed = self.probes.any(self.store.runtime(), &Trace::default(), probe).await == Ok(true);
        self.last.lock().take_if(|_| has_passed);
        has_passed
    }
}
