//! Makes the process fail if it ends with nodes that are not saved, and that nobody was told about.
//!
//! A writer that is dropped goes on sending, so its `Drop` cannot know the outcome, and a task has nobody to
//! return an error to. Only the exit status reaches whoever ran the program.

use std::io::{Write, stderr};
use std::sync::Once;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

static WRITERS: AtomicUsize = AtomicUsize::new(0);
/// A forked child inherits the count, but not the duty.
static PROCESS: AtomicU32 = AtomicU32::new(0);

/// Counts one writer as holding such nodes.
pub(super) struct Unsaved(());

impl Unsaved {
    pub fn new() -> Unsaved {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            PROCESS.store(std::process::id(), Ordering::SeqCst);
            #[expect(unsafe_code, reason = "the standard library has no hook at exit")]
            // SAFETY: the function takes nothing, lives as long as the program and does not unwind.
            unsafe {
                libc::atexit(fail_if_any)
            };
        });
        WRITERS.fetch_add(1, Ordering::SeqCst);
        Unsaved(())
    }

    /// The writer is gone, so it stays counted.
    pub fn report(self, loss: impl std::fmt::Display) {
        _ = writeln!(stderr(), "rootline: {loss}");
        std::mem::forget(self);
    }
}

impl Drop for Unsaved {
    fn drop(&mut self) {
        WRITERS.fetch_sub(1, Ordering::SeqCst);
    }
}

extern "C" fn fail_if_any() {
    if WRITERS.load(Ordering::SeqCst) > 0 && PROCESS.load(Ordering::SeqCst) == std::process::id() {
        _ = writeln!(stderr(), "rootline: a writer was not closed, and nodes may be lost; await its close()");
        #[expect(unsafe_code, reason = "`exit` must not be called again from its own hook")]
        // SAFETY: it only ends the process.
        unsafe {
            libc::_exit(1)
        }
    }
}
