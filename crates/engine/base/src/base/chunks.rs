//! Cuts a list into pieces of work.

/// Each chunk ends with the item that takes its weight to `limit`.
pub fn by_weight<T>(items: &[T], limit: usize, weight: impl Fn(&T) -> usize) -> Vec<&[T]> {
    let mut filled = 0;
    let has_room = |item: &T, _: &T| {
        filled += weight(item);
        filled < limit || std::mem::take(&mut filled) == 0
    };
    items.chunk_by(has_room).collect()
}
