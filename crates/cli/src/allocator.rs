//! The program's allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Under load the allocator keeps about 100 MiB of freed memory, to spare page faults. A budget below this
/// has no such slack.
const SMALL_BUDGET: u64 = 1 << 30;

/// Has a small node give freed memory back at once. Call it before starting any thread.
pub fn fit_to(budget: u64) {
    if budget < SMALL_BUDGET {
        #[expect(unsafe_code, reason = "mimalloc's options have no safe interface")]
        // SAFETY: the option exists, and no other thread reads it yet.
        unsafe {
            libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, 0);
        }
    }
}
