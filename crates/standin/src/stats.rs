//! Running totals since the process started.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::disk::Usage;

/// Longer than 99% of S3's writes take in all.
const SLOW_DISK_CALL: Duration = Duration::from_millis(250);

/// The reply of `GET /_stats`. A request counts when it arrives, whatever its outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// GET and HEAD requests for objects.
    pub gets: u64,
    pub puts: u64,
    /// Pages listed.
    pub lists: u64,
    /// Keys named in single and bulk deletes.
    pub deletes: u64,
    /// Requests answered with 503 SlowDown.
    pub throttled: u64,
    /// Object bytes that reads asked for and found.
    pub bytes_read: u64,
    /// Object bytes of writes that took effect.
    pub bytes_written: u64,
    /// Calls to the disk that took so long that the store was slower than its profile.
    pub slow_disk_calls: u64,
    pub objects: u64,
    pub bytes_stored: u64,
    /// Requests that the current `hold` has caught.
    pub held: u64,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub struct Counters {
    pub gets: Counter,
    pub puts: Counter,
    pub lists: Counter,
    pub deletes: Counter,
    pub throttled: Counter,
    pub bytes_read: Counter,
    pub bytes_written: Counter,
    slow_disk_calls: Counter,
}

impl Counters {
    pub fn timing_disk<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = call();
        self.slow_disk_calls.add((began.elapsed() > SLOW_DISK_CALL).into());
        outcome
    }

    pub fn report(&self, usage: Usage, held: u64) -> Stats {
        Stats {
            gets: self.gets.get(),
            puts: self.puts.get(),
            lists: self.lists.get(),
            deletes: self.deletes.get(),
            throttled: self.throttled.get(),
            bytes_read: self.bytes_read.get(),
            bytes_written: self.bytes_written.get(),
            slow_disk_calls: self.slow_disk_calls.get(),
            objects: usage.objects,
            bytes_stored: usage.bytes,
            held,
        }
    }
}

#[test]
fn a_slow_call_to_the_disk_is_counted() {
    let counters = Counters::default();
    counters.timing_disk(|| std::thread::sleep(SLOW_DISK_CALL * 2));
    assert_eq!(counters.slow_disk_calls.get(), 1);
}
