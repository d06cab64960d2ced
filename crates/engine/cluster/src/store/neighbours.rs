//! Which frames one request should read together.

use crate::format::file::Extent;

/// For scans. Reading over a gap of this size costs about as much CPU as another request.
pub const BULK_GAP_BYTES: u32 = 128 << 10;
/// For jobs and for the heads of spans. Larger gaps save requests, and fill a small machine's link with bytes
/// that nobody wants: see journal/write-path.md.
pub const JOB_GAP_BYTES: u32 = 32 << 10;
/// One request moves this much in about as long as it waits for its first byte.
pub(super) const REQUEST_BYTES: u32 = 2 << 20;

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

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::base::id::mix;

    #[test]
    fn a_request_takes_every_next_frame_that_it_can_and_no_other() {
        for seed in 0..200 {
            let roll = |at: u64, below: u64| (mix(seed << 32 | at) % below) as u32;
            let (gap, mut end) = (roll(0, 3) * 1000, 0u32);
            let frame = |at: u64| {
                let start = (end + roll(4 * at, 2500)).saturating_sub(200);
                let extent = Extent { start, len: 1 + roll(4 * at + 1, 1 << roll(4 * at + 2, 23)) };
                end = extent.end();
                (roll(4 * at + 3, 20) / 19, extent)
            };
            let frames = (1..=u64::from(roll(1, 100))).map(frame).collect_vec();
            let fit = |frames: &[(u32, Extent)]| {
                let joins = |[a, b]: &[(u32, Extent); 2]| {
                    a.0 == b.0 && (a.1.end()..=a.1.end() + gap).contains(&b.1.start)
                };
                let bytes = frames[0].1.through(frames[frames.len() - 1].1).len;
                frames.array_windows().all(joins) && (frames.len() == 1 || bytes <= REQUEST_BYTES)
            };
            let requests = neighbours(&frames, gap, |frame| *frame).collect_vec();
            assert_eq!(requests.concat(), frames);
            assert!(requests.iter().all(|request| fit(request)));
            assert!(requests.windows(2).all(|pair| !fit(&[pair[0], &pair[1][..1]].concat())));
        }
    }
}
