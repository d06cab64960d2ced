//! A piece of ballast, which only takes up room in the store, or of the punch card.

/// In ballast, random bytes follow.
pub const HEADER: &[u8] = b"RLBA\x01\0";
