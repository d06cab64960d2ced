//! Answers that wait to be checked, and the threads that check them with the CPU time that nobody else wants.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use crossbeam_channel::{Receiver, Sender};
use sysinfo::System;

use super::{Body, check_path};
use crate::tree::{Node, Tree};

/// Unchecked answers may take one part in this many of the memory that is free at the start.
const MEMORY_PARTS: u64 = 4;
/// Waiting polls, because waking a task takes locks that a thread of low priority must not hold.
const POLL: Duration = Duration::from_millis(5);

/// The answer for the whole path to `leaf`, whose headers say that it has `nodes`.
pub struct Unchecked {
    pub tree: Arc<Tree>,
    pub leaf: Node,
    pub nodes: u64,
    pub body: Body,
}

pub struct Backlog {
    queue: Sender<Unchecked>,
    shared: Arc<Shared>,
    limit_bytes: usize,
}

struct Shared {
    queue: Receiver<Unchecked>,
    /// Of the answers that have not passed. Each counts for at least one, so zero means that all have.
    bytes: AtomicUsize,
    first_wrong: OnceLock<String>,
}

impl Default for Backlog {
    fn default() -> Self {
        let mut system = System::new();
        system.refresh_memory();
        let container = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
        Backlog::new((system.available_memory().min(container) / MEMORY_PARTS) as usize)
    }
}

impl Backlog {
    pub fn new(limit_bytes: usize) -> Self {
        let (sender, queue) = crossbeam_channel::unbounded();
        let shared = Arc::new(Shared { queue, bytes: AtomicUsize::new(0), first_wrong: OnceLock::new() });
        for shared in std::iter::repeat_n(shared.clone(), cores()) {
            std::thread::spawn(move || {
                #[cfg(target_os = "linux")]
                run_only_when_idle();
                shared.queue.iter().for_each(|answer| shared.check(answer));
            });
        }
        Backlog { queue: sender, shared, limit_bytes }
    }

    pub fn push(&self, answer: Unchecked) {
        self.shared.bytes.fetch_add(answer.held_bytes(), SeqCst);
        self.queue.send(answer).expect("`shared` has the receiver");
    }

    /// Waits while the backlog is over its limit. Fails once any answer was wrong.
    pub async fn room(&self) -> Result<()> {
        self.shrunk_to(self.limit_bytes).await
    }

    /// Checks what is left at the usual priority. Succeeds only if every answer so far was right.
    pub async fn finish(&self) -> Result<()> {
        for shared in std::iter::repeat_n(self.shared.clone(), cores()) {
            std::thread::spawn(move || shared.queue.try_iter().for_each(|answer| shared.check(answer)));
        }
        self.shrunk_to(0).await
    }

    async fn shrunk_to(&self, bytes: usize) -> Result<()> {
        loop {
            match self.shared.first_wrong.get() {
                Some(wrong) => bail!("{wrong}"),
                None if self.shared.bytes.load(SeqCst) <= bytes => return Ok(()),
                None => tokio::time::sleep(POLL).await,
            }
        }
    }
}

impl Shared {
    fn check(&self, answer: Unchecked) {
        let Unchecked { ref tree, leaf, nodes, ref body } = answer;
        let verdict = catch_unwind(AssertUnwindSafe(|| check_path(tree, leaf, nodes, body)));
        let verdict = verdict.unwrap_or_else(|_| Err(anyhow!("checking it panicked")));
        match verdict.with_context(|| wrong_path(tree, leaf)) {
            Ok(()) => _ = self.bytes.fetch_sub(answer.held_bytes(), SeqCst),
            Err(wrong) => _ = self.first_wrong.set(format!("{wrong:#}")),
        }
    }
}

impl Unchecked {
    fn held_bytes(&self) -> usize {
        size_of::<Self>() + self.body.held_bytes()
    }
}

pub fn wrong_path(tree: &Tree, leaf: Node) -> String {
    format!("WRONG ANSWER for the path to node {}", tree.id(leaf))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

#[cfg(target_os = "linux")]
fn run_only_when_idle() {
    use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
    let (thread, policy) = (thread_priority::thread_native_id(), NormalThreadSchedulePolicy::Idle);
    let policy = ThreadSchedulePolicy::Normal(policy);
    if let Err(cause) = thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, policy) {
        eprintln!("checking competes with the queriers, because its priority cannot be lowered: {cause}");
    }
}
