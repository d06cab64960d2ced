//! The lock of those flags and hand-offs that are model-checked. See `races.rs`.

#[cfg(not(test))]
pub use parking_lot::Mutex;

#[cfg(test)]
pub use super::races::Mutex;
