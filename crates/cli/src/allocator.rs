//! The program's allocator.

use rootline_protocol::Role;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Under load the allocator keeps about 100 MiB of freed memory, to spare page faults. A budget below this
/// has no such slack.
const SMALL_BUDGET: u64 = 1 << 30;

/// A compact node's jobs free and take hundreds of MiB every few seconds. Giving that back in between cost an eighth
/// of its CPU, and hardly lowered its peak.
const COMPACT_DELAY_MS: std::ffi::c_long = 10_000;

/// Says how soon freed memory is given back. Call it before starting any thread.
pub fn fit_to(budget: u64, role: Role) {
    let delay_ms = match role {
        _ if budget < SMALL_BUDGET => 0,
        Role::Compact if budget >= 2 * SMALL_BUDGET => COMPACT_DELAY_MS,
        _ => return,
    };
    #[expect(unsafe_code, reason = "mimalloc's options have no safe interface")]
    // SAFETY: the option exists, and no other thread reads it yet.
    unsafe {
        libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, delay_ms);
    }
}
