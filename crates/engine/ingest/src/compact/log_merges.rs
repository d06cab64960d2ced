//! Which slots of a log are merged next. Does no I/O.
//!
//! A log that fills faster than it is merged has several merges claimed at once, which are published in order:
//!
//! ```text
//!  floor
//!    [ A runs ][ B has ended, and waits ][ a gap: its merge failed ][ C runs ][ free, due once it is full ...
//!    [ B races A ]
//! ```
//!
//! Two claims have the same slots or none in common. The first of two to be published revokes the other.

use std::ops::Range;

use itertools::Itertools;

use super::policy;
use crate::base::Settings;
use crate::format::jobs::Claim;
use crate::format::manifest::{Manifest, Work};
use crate::lsm::View;

/// Of one log. The largest that default memory allows then cover all that may wait.
const MOST_AT_ONCE: usize = 8;

/// `None` unless the work is a merge of the log.
pub fn slots_of<'a>(manifest: &Manifest, work: &'a Work) -> Option<&'a Range<u64>> {
    match work {
        Work::Merge(slots) if slots.start >= manifest.floor => Some(slots),
        _ => None,
    }
}

/// Whether the work is a merge of the log that cannot be published before another.
pub fn is_ahead(manifest: &Manifest, work: &Work) -> bool {
    slots_of(manifest, work).is_some_and(|slots| slots.start > manifest.floor)
}

/// The merges of the log that are claimed, by their slots.
pub fn claims(manifest: &Manifest) -> impl DoubleEndedIterator<Item = (&Range<u64>, &Claim<Work>)> {
    let claims =
        manifest.jobs.claims.iter().filter_map(|claim| Some((slots_of(manifest, &claim.work)?, claim)));
    claims.sorted_by_key(|(slots, _)| slots.start)
}

/// Of those that the view has.
pub fn bytes(view: &View, slots: &Range<u64>) -> u64 {
    slots.clone().filter_map(|number| view.slot(number)).map(|slot| slot.bytes).sum()
}

/// The first slots that are free, and whether a later merge will have to wait for them. Only the last may pass `room` bytes.
fn first_free(view: &View, room: u64) -> (Range<u64>, bool) {
    let (mut start, mut next_claimed) = (view.manifest.floor, None);
    for (slots, _) in claims(&view.manifest) {
        if slots.start > start {
            next_claimed = Some(slots.start);
            break;
        }
        start = start.max(slots.end);
    }
    let (mut end, mut bytes) = (start, 0);
    while let Some(slot) = view.slot(end).filter(|_| bytes < room && Some(end) != next_claimed) {
        (end, bytes) = (end + 1, bytes + slot.bytes);
    }
    (start..end, next_claimed.is_some())
}

/// The slots that a merge which is claimed lacks before it.
pub fn gap(view: &View, room: u64) -> Option<Range<u64>> {
    let (slots, is_gap) = first_free(view, room);
    (is_gap && !slots.is_empty()).then_some(slots)
}

/// The slots that are due to become a run. Behind other merges, they are due only from `least_ahead` bytes on.
pub fn due(
    view: &View,
    has_waited: bool,
    room: u64,
    least_ahead: u64,
    settings: &Settings,
) -> Option<Range<u64>> {
    let (slots, is_gap) = first_free(view, room);
    let is_due = match claims(&view.manifest).count() {
        0 => has_waited || policy::is_full(view, settings) || slots.end < view.end(),
        claimed => is_gap || claimed < MOST_AT_ONCE && bytes(view, &slots) >= least_ahead.min(room),
    };
    (is_due && !slots.is_empty()).then_some(slots)
}

/// The merge at the floor, unless it is raced already.
pub fn first(manifest: &Manifest) -> Option<(&Range<u64>, &Claim<Work>)> {
    claims(manifest).filter(|(slots, _)| slots.start == manifest.floor).exactly_one().ok()
}
