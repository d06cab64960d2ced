//! The periods of liveness, which depend on each other. A dead owner's appends resume after its silence, one beat of
//! the coordinator and one takeover.

use std::time::Duration;

pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// An answer that takes longer counts towards "slow".
pub const PROMPT: Duration = Duration::from_millis(500);
/// After this much silence the others get ready to act.
pub const LATE_AFTER: Duration = Duration::from_millis(500);
/// This long with no sign of life is too long for a node that has not been late for `STEADY_AFTER`. Any other
/// silence may last twice as long.
pub const SILENT_AFTER: Duration = Duration::from_millis(700);
pub const STEADY_AFTER: Duration = Duration::from_secs(20);
/// Nodes are compared by their answers in this time. One pause that is too short to be silence makes none slow.
pub const SLOW_WINDOW: Duration = Duration::from_secs(4);
/// A node may also be slow if a small write and read take it longer than this, whatever the key.
pub const STORE_CHECK: Duration = Duration::from_millis(1250);

/// Some stores refuse to rewrite a name more often.
pub const WRITE_GAP: Duration = Duration::from_secs(1);
/// The coordinator rewrites the roster this often, which is all that an idle cluster asks of the store.
pub const RENEWAL: Duration = Duration::from_millis(1500);
/// A renewal waits this long for a late member, whose suspension would otherwise wait for `WRITE_GAP`.
pub const LATEST_RENEWAL: Duration = Duration::from_millis(2700);
/// Anyone may replace a coordinator that has written nothing for this long.
pub const ABANDONED_AFTER: Duration = Duration::from_millis(3200);
/// A coordinator that hears only a minority is probably the one cut off. It waits this long to be replaced.
pub const MINORITY_PATIENCE: Duration = Duration::from_secs(4);

/// A member that is silent for this long loses its seat.
pub const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// A member that is well for this long loses its strikes.
pub const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// How long a suspended member must be well to serve again: 2 s, 8 s, 32 s, 128 s, then 5 minutes.
pub fn probation(strikes: u8) -> Duration {
    Duration::from_secs((2 << (2 * strikes.clamp(1, 5) - 2)).min(300))
}
