//! The lock of those flags and hand-offs that are model-checked. See `races.rs`. A release has the plain one.

#[cfg(not(any(test, feature = "testing")))]
pub use parking_lot::Mutex;

#[cfg(any(test, feature = "testing"))]
pub use super::races::Mutex;
