//! The periods of liveness. A dead owner's appends resume after its silence and one takeover.

use std::time::Duration;

pub use crate::base::limits::{HEARTBEAT, PROMPT};
use crate::base::limits::{STORE_DEADLINE, ascending, percent};

/// After this much silence a heartbeat's answer is overdue.
pub const MISSED_AFTER: Duration = percent(LATE_AFTER, 50);
/// After this much silence the others get ready to act.
pub const LATE_AFTER: Duration = PROMPT;
/// This long with no sign of life is too long for a node that has not been late for `STEADY_AFTER`. Any other
/// silence may last twice as long.
pub const SILENT_AFTER: Duration = LATE_AFTER.saturating_add(HEARTBEAT);
pub const STEADY_AFTER: Duration = HEARTBEAT.saturating_mul(100);
/// Nodes are compared by their answers in this time. One pause that is too short to be silence makes none slow.
pub const SLOW_WINDOW: Duration = HEARTBEAT.saturating_mul(20);
/// Heartbeats keep their connections. So this often, the coordinator and each owner also call each other on a new one.
pub const RECONNECT: Duration = HEARTBEAT.saturating_mul(5);

/// Some stores refuse to rewrite a name more often.
pub const WRITE_GAP: Duration = Duration::from_secs(1);
/// The coordinator rewrites the roster this often, which is all that an idle cluster asks of the store.
pub const RENEWAL: Duration = percent(WRITE_GAP, 150);
/// Anyone may replace a lost coordinator that has written nothing for this long.
pub const ABANDONED_AFTER: Duration = percent(RENEWAL, 200).saturating_add(HEARTBEAT);
/// A coordinator that hears only a minority is probably the one cut off. It waits this long to be replaced.
pub const MINORITY_PATIENCE: Duration = percent(ABANDONED_AFTER, 125);
/// One that answers counts as lost if it writes nothing for longer than the slowest read and write explain.
pub const STALE_AFTER: Duration = percent(STORE_DEADLINE, 200).saturating_add(RENEWAL);

/// A member that is silent for this long loses its seat.
pub const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// A member that is well for this long loses its strikes.
pub const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

const _: () = assert!(ascending(&[percent(SILENT_AFTER, 200), ABANDONED_AFTER, SLOW_WINDOW, STALE_AFTER]));

/// How long a suspended member must be well to serve again: 2 s, 8 s, 32 s, 128 s, then 5 minutes.
pub fn probation(strikes: u8) -> Duration {
    Duration::from_secs((2 << (2 * strikes.clamp(1, 5) - 2)).min(300))
}
