//! Lowers the priority of scans and SQL only while paths need the CPU.
//!
//! Niceness also counts against other programs, and on a busy machine the lowest gets next to nothing. So on a query node a
//! scan's threads begin level with those of paths, and **yield** once a path is asked for. That lasts until the thread ends,
//! since only root may raise a priority. Other nodes have commits or merges to make, so there they always yield.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, getpriority_process, nice, setpriority_pgrp};

/// Steps of niceness below the node's own. The threads that compute paths have the first.
pub const LEVEL: i32 = 4;
const YIELDING: i32 = 14;
/// Longer than the slowest burst of paths.
const YIELDS_FOR: Duration = Duration::from_secs(10);

static STATE: Mutex<State> = Mutex::new(State { may_be_level: false, last_path: None, level: Vec::new() });

struct State {
    may_be_level: bool,
    last_path: Option<Instant>,
    /// The processes of SQL that have yet to yield. Each leads a process group.
    level: Vec<Pid>,
}

impl State {
    fn must_yield(&self) -> bool {
        !self.may_be_level || self.last_path.is_some_and(|asked| asked.elapsed() < YIELDS_FOR)
    }
}

/// For a query node.
pub fn yield_only_to_paths() {
    STATE.lock().may_be_level = true;
}

/// Call it on a thread that has the node's own priority.
pub fn note_path() {
    let mut state = STATE.lock();
    state.last_path = Some(Instant::now());
    for group in state.level.drain(..) {
        let _or_it_has_ended =
            getpriority_process(None).and_then(|own| setpriority_pgrp(Some(group), own + YIELDING));
    }
}

/// Comes before each job of a thread that has begun level. Only Linux gives each thread its own priority.
pub fn yield_thread_if_due() {
    thread_local!(static HAS_YIELDED: Cell<bool> = const { Cell::new(false) });
    if cfg!(target_os = "linux") && STATE.lock().must_yield() && !HAS_YIELDED.replace(true) {
        let _ = nice(YIELDING - LEVEL);
    }
}

/// While this is kept, a process of SQL is made to yield.
pub struct ProcessPriority {
    group: Pid,
    /// The steps that it should take at its start.
    pub niceness: i32,
}

impl ProcessPriority {
    pub fn of(group: Pid) -> Self {
        let mut state = STATE.lock();
        if state.must_yield() {
            return ProcessPriority { group, niceness: YIELDING };
        }
        state.level.push(group);
        ProcessPriority { group, niceness: LEVEL }
    }
}

impl Drop for ProcessPriority {
    fn drop(&mut self) {
        STATE.lock().level.retain(|&group| group != self.group);
    }
}
