//! Which frames one request should read together.

use crate::format::file::Extent;

/// For background work. Reading over a gap of this size costs about as much CPU as another request.
pub const BULK_GAP_BYTES: u32 = 128 << 10;
/// One request moves this much in about as long as it waits for its first byte.
const REQUEST_BYTES: u32 = 2 << 20;

/// Cuts `frames` wherever the next is in another file, out of order, or more than `gap` further on.
pub fn neighbours<T, F: PartialEq>(
    mut frames: &[T],
    gap: u32,
    place: impl Fn(&T) -> (F, Extent),
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let (file, first) = place(frames.first()?);
        let mut end = first.end();
        let joins = |frame: &&T| {
            let (other, next) = place(frame);
            let before = std::mem::replace(&mut end, next.end());
            other == file
                && (before..=before.saturating_add(gap)).contains(&next.start)
                && first.through(next).len <= REQUEST_BYTES
        };
        let count = 1 + frames[1..].iter().take_while(joins).count();
        frames.split_off(..count)
    })
}
