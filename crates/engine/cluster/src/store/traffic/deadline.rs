//! When a request is given up: once it has made no progress for its **patience**. No I/O.
//!
//! A read makes progress while its body arrives. Nothing shows an upload's progress, so until it meets a failure it is
//! presumed to get its share of the slowest link.

use std::time::Duration;

use tokio::time::Instant;

use crate::base::limits::{LARGE_BYTES, LONGEST_TRANSFER};

pub struct Deadline {
    pub sent: Instant,
    patience: Duration,
    progress: Instant,
    moves_until: Instant,
}

impl Deadline {
    pub fn new(patience: Duration, uploaded_bytes: usize) -> Self {
        // guard moving-writes: `/ LARGE_BYTES` -> `$ / 16`
        let (sent, upload) = (Instant::now(), Duration::from_secs((uploaded_bytes / LARGE_BYTES) as u64));
        Deadline { sent, patience, progress: sent, moves_until: sent + upload }
    }

    pub fn note_progress(&mut self, at: Instant) {
        self.progress = self.progress.max(at);
    }

    /// The way to the store was open at that time.
    pub fn presume_progress(&mut self, until: Instant) {
        self.note_progress(until.min(self.moves_until));
    }

    /// For so `long`, so many `uploads` have shared the link.
    pub fn note_sharing(&mut self, long: Duration, uploads: usize) {
        if self.moves_until + long > Instant::now() {
            self.moves_until += long - long / uploads.max(1) as u32;
        }
    }

    pub fn note_failure(&mut self) {
        self.moves_until = self.sent;
    }

    pub fn at(&self) -> Instant {
        (self.progress + self.patience).min(self.sent + self.patience.max(LONGEST_TRANSFER))
    }
}
