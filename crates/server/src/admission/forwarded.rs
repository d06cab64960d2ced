//! Who has sent a forwarded command, and when. The call's query string says so.

use std::time::Duration;

use tokio::time::Instant;

use super::Caller;

/// For the command that this task forwards.
pub fn describe_sender() -> String {
    let (Caller { origin, name }, since) = Caller::asking();
    format!("sender={origin}-{name}-{}", since.elapsed().as_millis())
}

/// One that is not described counts as a caller of its own, since one node forwards for many.
pub fn sender(query: &str) -> (Caller, Instant) {
    let described = || {
        let mut numbers = query.strip_prefix("sender=")?.split('-').map(|number| number.parse().ok());
        let caller = Caller { origin: numbers.next()??, name: numbers.next()?? };
        Some((caller, Instant::now().checked_sub(Duration::from_millis(numbers.next()??))?))
    };
    described().unwrap_or_else(|| (Caller { origin: rand::random(), name: rand::random() }, Instant::now()))
}

#[tokio::test(start_paused = true)]
async fn a_forwarded_command_keeps_its_caller_and_its_age() {
    let (caller, since) = (Caller { origin: u64::MAX, name: 7 }, Instant::now());
    tokio::time::sleep(Duration::from_millis(1234)).await;
    assert_eq!(sender(&caller.asks(since, async { describe_sender() }).await), (caller, since));
    assert_ne!(sender("").0, sender("").0);
}
