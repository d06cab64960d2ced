//! Makes the process fail if it ends with nodes that are not saved, and that nobody was told about.
//!
//! A writer that is dropped goes on sending, so its `Drop` cannot know the outcome, and a task has nobody to
//! return an error to. Only the exit status reaches whoever ran the program.

use std::io::{Write, stderr};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};

/// A process's id in the upper half, and how many such writers it has. A forked child inherits the count, but not the duty.
static WRITERS: AtomicU64 = AtomicU64::new(0);

/// Counts one writer as holding such nodes.
pub(super) struct Unsaved {
    process: u32,
}

fn own_writers(writers: u64) -> u32 {
    if (writers >> 32) as u32 == std::process::id() { writers as u32 } else { 0 }
}

fn count(change: i32) {
    let process = u64::from(std::process::id()) << 32;
    let changed = |writers| Some(process | u64::from(own_writers(writers).saturating_add_signed(change)));
    _ = WRITERS.fetch_update(Ordering::SeqCst, Ordering::SeqCst, changed);
}

impl Unsaved {
    pub fn new() -> Unsaved {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            #[expect(unsafe_code, reason = "the standard library has no hook at exit")]
            // SAFETY: the function takes nothing, lives as long as the program and does not unwind.
            unsafe {
                libc::atexit(fail_if_any)
            };
        });
        count(1);
        Unsaved { process: std::process::id() }
    }

    /// The writer is gone, so it stays counted.
    pub fn report(self, loss: impl std::fmt::Display) {
        _ = writeln!(stderr(), "rootline: {loss}");
        std::mem::forget(self);
    }
}

impl Drop for Unsaved {
    fn drop(&mut self) {
        if self.process == std::process::id() {
            count(-1);
        }
    }
}

extern "C" fn fail_if_any() {
    if own_writers(WRITERS.load(Ordering::SeqCst)) > 0 {
        _ = writeln!(stderr(), "rootline: a writer was not closed, and nodes may be lost; await its close()");
        #[expect(unsafe_code, reason = "`exit` must not be called again from its own hook")]
        // SAFETY: it only ends the process.
        unsafe {
            libc::_exit(1)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forked_child_answers_for_its_own_writers_only() {
        let parent = std::process::id() + 1;
        WRITERS.store(u64::from(parent) << 32 | 1, Ordering::SeqCst);
        let counted = || own_writers(WRITERS.load(Ordering::SeqCst));
        assert_eq!(counted(), 0);
        let own = Unsaved::new();
        drop(Unsaved { process: parent });
        assert_eq!(counted(), 1);
        drop(own);
        assert_eq!(counted(), 0);
    }
}
