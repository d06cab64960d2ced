//! The pauses between retries.

use std::time::Duration;

use super::Runtime;

/// Pauses that double, with jitter so that those who failed together do not return together.
#[derive(Clone)]
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Backoff { next: first, longest }
    }

    pub fn pause(&mut self, runtime: &Runtime) -> Duration {
        let pause = runtime.jitter(self.next);
        self.next = self.longest.min(2 * self.next);
        pause
    }
}
