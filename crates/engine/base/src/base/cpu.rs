//! How much of its cores a node uses, and how much is left for more work. No I/O.
//!
//! The two do not add up: the kernel's network, other programs and a virtual machine's host take a part too.

use std::time::Duration;

use tokio::time::Instant;

use super::Runtime;

/// The host's counters at one moment.
#[derive(Clone, Copy)]
pub struct CpuTimes {
    pub at: Instant,
    /// Both are for each of the process's cores.
    used: Duration,
    idle: Option<Duration>,
}

/// Shares of a process's cores, over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct CpuUse {
    /// What the process has used, with what the machine's host has taken.
    pub own: f64,
    /// What was not free, whoever had it. The rest is the process's room.
    pub all: f64,
}

impl Runtime {
    pub fn cpu_times(&self) -> CpuTimes {
        let idle = self.host.idle_time().map(|idle| idle / self.cores() as u32);
        CpuTimes { at: Instant::now(), used: self.busy_time(), idle }
    }
}

impl CpuTimes {
    /// Idle time is counted in hundredths of a second, so let at least a tenth pass.
    ///
    /// Under a container's quota the process has fewer cores than it may run on. Then its own use limits its room too.
    pub fn since(&self, earlier: &CpuTimes) -> CpuUse {
        let elapsed = (self.at - earlier.at).max(Duration::from_millis(1));
        let share = |now: Duration, before| now.saturating_sub(before).div_duration_f64(elapsed);
        let own = share(self.used, earlier.used);
        let idle = self.idle.zip(earlier.idle).map_or(1.0, |(now, before)| share(now, before));
        CpuUse { own, all: own.max(1.0 - idle) }
    }
}

#[test]
fn room_is_idle_time_that_the_process_may_use() {
    let start = CpuTimes { at: Instant::now(), used: Duration::ZERO, idle: Some(Duration::ZERO) };
    let after = |used, idle: Option<u64>| {
        let (used, idle) = (Duration::from_secs(used), idle.map(Duration::from_secs));
        CpuTimes { at: start.at + Duration::from_secs(8), used, idle }.since(&start)
    };
    assert_eq!(after(2, Some(1)), CpuUse { own: 0.25, all: 0.875 }, "others use its machine");
    assert_eq!(after(6, Some(100)), CpuUse { own: 0.75, all: 0.75 }, "a quota on a large machine");
    assert_eq!(after(2, None), CpuUse { own: 0.25, all: 0.25 }, "the host does not say");
}
