//! Remembers that a request which appends may wait for has stalled, until the node has looked into it.

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Class;

#[derive(Default)]
pub struct Stalls {
    largest_commit: Mutex<usize>,
    noted: Notify,
}

impl Stalls {
    pub fn note(&self, class: Class, bytes: usize) {
        if class == Class::Commit {
            let mut largest = self.largest_commit.lock();
            *largest = bytes.max(*largest);
        }
        if !class.can_wait() {
            self.noted.notify_one();
        }
    }

    /// Waits for one, unless there was one since the last call. Returns the bytes of the largest commit, or 0.
    pub async fn next(&self) -> usize {
        self.noted.notified().await;
        std::mem::take(&mut self.largest_commit.lock())
    }
}
