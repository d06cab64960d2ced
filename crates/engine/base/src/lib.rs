//! What the engine's other crates build on. Nothing here makes a request.
//!
//! Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `base` | ids, errors, settings, the runtime, budgets and counters |
//! | `admission` | the memory that queries share, and the fair queue for it |
//! | `skiptree` | the index: levels, towers, trails, and the plan of a descent. No I/O |
//! | `format` | the bytes of every stored object. No I/O |

pub mod admission;
pub mod base;
pub mod format;
pub mod skiptree;
