//! The root limits of time and size. Others are derived from them where they are used. Those that follow from a
//! node's memory are in `settings`.

use std::time::Duration;

/// What a client gives one call.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
/// An append has an answer by then.
pub const COMMAND_DEADLINE: Duration = CLIENT_TIMEOUT.saturating_sub(REFUSAL_DEADLINE);
/// A request that finds no room is refused within this time, or not at all.
pub const REFUSAL_DEADLINE: Duration = Duration::from_secs(2);
/// A store request that someone waits for may go this long without progress. It outlasts one stall of 5 s.
pub const STORE_DEADLINE: Duration = Duration::from_secs(7);
/// No transfer takes longer, however it progresses. The HTTP client's own limit is 300 s.
pub const LONGEST_TRANSFER: Duration = Duration::from_secs(280);
/// A small exchange with a sound node or store ends within this time.
pub const PROMPT: Duration = Duration::from_millis(500);
pub const HEARTBEAT: Duration = Duration::from_millis(200);

/// What the slowest supported link moves in a second. A smaller transfer never waits for a link.
pub const LARGE_BYTES: usize = 4 << 10;

/// A multiple of a limit, for constants.
pub const fn percent(limit: Duration, percent: u64) -> Duration {
    Duration::from_millis(limit.as_millis() as u64 * percent / 100)
}

/// For assertions on how limits relate.
pub const fn ascending(limits: &[Duration]) -> bool {
    match limits {
        [first, rest @ ..] if !rest.is_empty() => first.as_nanos() <= rest[0].as_nanos() && ascending(rest),
        _ => true,
    }
}

// One lost heartbeat makes no node late, and a refusal has time for an exchange with the owner.
const _: () = assert!(ascending(&[percent(HEARTBEAT, 200), PROMPT, percent(REFUSAL_DEADLINE, 25)]));
// An append survives four rounds of the slowest requests.
const _: () = assert!(ascending(&[percent(STORE_DEADLINE, 400), COMMAND_DEADLINE, LONGEST_TRANSFER]));
