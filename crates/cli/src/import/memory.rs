//! Refuses a file before it would end with the process killed, or aborted, for its memory.

use std::hint::black_box;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use rlimit::Resource;
use sysinfo::System;

use crate::output::{Threads, count};

/// For the sorts, the longest row and the batches in flight.
const BUFFER_BYTES: u64 = 192 << 20;
/// Ordering takes five numbers for each node.
const BYTES_A_NODE: u64 = 20;
/// An exported node's birth and its ids in both trees, what the target has for it, and its part of the record.
const BYTES_AN_ID: u64 = 112;
/// Memory is taken in about this many pieces. The allocator may grant those, and deny their sum as one.
const PIECES: u64 = 6;
/// A thread usually needs 40 MB, but may meet the largest node.
const BYTES_A_THREAD: u64 = 1 << 30;
const MOST_THREADS: usize = 16;

/// What the machine or the container has.
#[derive(Clone, Copy)]
pub struct Memory(pub(super) u64);

impl Memory {
    pub fn of_machine() -> Memory {
        let mut system = System::new();
        system.refresh_memory();
        Memory(system.total_memory().min(rootline_server::cgroup_memory_limit().unwrap_or(u64::MAX)))
    }

    /// Only where memory is plentiful does an import use several, since [`Memory::check`] reckons with one.
    pub fn threads(self) -> Threads {
        let is_free = |resource: Resource| resource.get_soft().is_ok_and(|bytes| bytes == rlimit::INFINITY);
        let room = if is_free(Resource::AS) && is_free(Resource::DATA) { self.0 / BYTES_A_THREAD } else { 1 };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Threads(cores.min(room as usize).clamp(1, MOST_THREADS))
    }

    /// For a plan of at least so many nodes.
    pub fn check_nodes(self, nodes: u64, have_ids: bool) -> Result<()> {
        let bytes = nodes.saturating_mul(if have_ids { BYTES_AN_ID } else { BYTES_A_NODE });
        self.check(bytes, &format!("ordering {}", count(nodes, "node")))
    }

    /// `doing` takes `bytes` beside the buffers.
    pub fn check(self, bytes: u64, doing: &str) -> Result<()> {
        let needed = BUFFER_BYTES.saturating_add(bytes);
        let refusal = format!("{doing} takes {} of memory", HumanBytes(needed));
        ensure!(needed <= self.0, "{refusal}, and this machine has {}; use a larger one", HumanBytes(self.0));
        // Only the allocator knows what `ulimit` and strict overcommit leave. The pages are never touched.
        let reserve = |bytes: u64| {
            let mut trial = Vec::<u8>::new();
            trial.try_reserve_exact(bytes as usize).map(|()| trial)
        };
        let pieces = [BUFFER_BYTES / PIECES, bytes / PIECES].repeat(PIECES as usize);
        let is_granted = black_box(pieces.into_iter().map(reserve).collect::<Result<Vec<_>, _>>()).is_ok();
        ensure!(is_granted, "{refusal}, which this process is not given; see `ulimit -v` and `ulimit -d`");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::{Options, Plan, Progress};

    #[test]
    fn an_export_that_does_not_fit_is_refused_before_its_end_is_read() {
        let rows = String::from_iter((0..70_000).map(|id| format!("0,{id},,\n")));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("depth,id,parent,key\n{rows}\"never closed")).unwrap();
        let memory = Memory(BUFFER_BYTES + 60_000 * BYTES_AN_ID);
        let plan = Plan::new(file.path(), &Options::default(), None, memory, &Progress::new());
        let refusal = format!("{:#}", plan.err().unwrap());
        assert!(refusal.contains("ordering 65,536 nodes takes"), "{refusal}");
    }

    #[test]
    fn a_file_that_does_not_fit_in_the_machine_is_refused() {
        let plan = |rows: &str, bytes| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("key,parent_key,kind,body\n{rows}")).unwrap();
            let memory = Memory(BUFFER_BYTES + bytes);
            let plan = Plan::new(file.path(), &Options::default(), None, memory, &Progress::new());
            plan.map(|plan| plan.nodes).map_err(|error| format!("{error:#}"))
        };
        assert_eq!(plan("a,\nb,a\n", 40), Ok(2));
        assert!(plan("a,\nb,a\n", 39).unwrap_err().contains("2 nodes takes 192.00 MiB of memory"));
        let large_node = format!("a,,log,{}\n", "b".repeat(1 << 20)).repeat(9);
        assert!(plan(&large_node, 9 << 20).unwrap_err().contains("a node of this size takes"));
    }
}
