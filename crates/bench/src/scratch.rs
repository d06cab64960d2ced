//! The temporary folder of a local cluster. A disk can stall under the main job's 400 MB/s, as S3 does not.

use std::io;
use std::path::Path;

use sysinfo::System;
use tempfile::TempDir;

const IN_MEMORY: &str = "/dev/shm";
/// A node in the log twice, in a run and in the levels, since a short run ends before garbage is deleted.
const BYTES_PER_NODE: u64 = 300;

/// In memory, unless the nodes would take over half of what is free there.
pub fn folder_for(nodes: u64) -> io::Result<TempDir> {
    let fits = nodes.saturating_mul(BYTES_PER_NODE) <= room_in_memory().unwrap_or(0) / 2;
    let parent = if fits { Path::new(IN_MEMORY) } else { &std::env::temp_dir() };
    TempDir::with_prefix_in("rootline-bench-", parent)
}

fn room_in_memory() -> Option<u64> {
    let folder = rustix::fs::statvfs(IN_MEMORY).ok()?;
    let mut system = System::new();
    system.refresh_memory();
    let allowed =
        system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
    Some((folder.f_bavail * folder.f_frsize).min(system.available_memory()).min(allowed))
}

#[test]
fn a_run_that_memory_cannot_hold_goes_to_the_temporary_folder() {
    assert_eq!(folder_for(u64::MAX).unwrap().path().parent(), Some(&*std::env::temp_dir()));
}
