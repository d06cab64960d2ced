//! Wakes a busy ingest node's I/O threads once for several appends, as a network card coalesces its interrupts.
//!
//! Threads that are woken for each append spend a quarter of their time on waking. A thread that naps before it parks cannot be
//! woken, so a limit on parking is one on waking. It delays no thread that has work.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// All threads together park once in this time, so new work waits no longer for one to look.
const INTERVAL: Duration = Duration::from_micros(600);
/// So many may park at once after a calm spell, which spares a lightly used node any delay.
const BURST: u32 = 32;

pub fn nap_before_parking() {
    static SPENT_UNTIL: LazyLock<Mutex<Instant>> = LazyLock::new(|| Instant::now().into());
    let nap = take_turn(&mut SPENT_UNTIL.lock(), Instant::now());
    std::thread::sleep(nap);
}

/// Returns the time until that turn.
fn take_turn(spent_until: &mut Instant, now: Instant) -> Duration {
    *spent_until = now.max(*spent_until) + INTERVAL;
    (*spent_until - now).saturating_sub(BURST * INTERVAL)
}

#[test]
fn threads_nap_only_while_they_park_often_and_then_end_their_naps_in_turn() {
    let mut spent_until = Instant::now();
    for _ in 0..2 {
        let now = spent_until + Duration::from_secs(1);
        assert!((0..BURST).all(|_| take_turn(&mut spent_until, now).is_zero()));
        assert_eq!([(); 2].map(|()| take_turn(&mut spent_until, now)), [INTERVAL, 2 * INTERVAL]);
    }
}
