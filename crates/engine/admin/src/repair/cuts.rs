//! Ends a manifest's log at some piece of a view. It makes no request.

use crate::format::epoch::Recovery;
use crate::format::manifest::{Manifest, Work};
use crate::format::names::Place;
use crate::partition::View;

/// The record of giving up the pieces from this one on.
pub fn recovery_from(view: &View, first_piece: u64, unix_ms: u64, readable_nodes: u64) -> Recovery {
    Recovery { unix_ms, first_piece, kept_until_ms: written_before(view, first_piece), readable_nodes }
}

/// When the piece before this one was written.
pub fn written_before(view: &View, piece: u64) -> Option<u64> {
    Some(view.slot(piece.checked_sub(1)?).map_or(view.manifest.floor_ms(), |last| last.header.written_ms))
}

/// Whether no takeover, merge of the log or recovery lies between the view and this manifest.
pub fn has_log_of(view: &View, manifest: &Manifest) -> bool {
    (&manifest.log, manifest.floor) == (&view.manifest.log, view.manifest.floor)
}

/// Ends such a manifest's log before the piece `end`.
pub fn cut(view: &View, manifest: &mut Manifest, end: u64, seal: u64) {
    manifest.log.cut_at(end, place_before(view, end));
    manifest.log.forget_merged(manifest.floor);
    manifest.log.seal = seal;
    // guard recovery-revokes-merges: drop
    manifest.jobs.revoke(|claim| matches!(&claim.work, Work::Merge(pieces) if pieces.end > end));
}

pub fn place_before(view: &View, piece: u64) -> Option<Place> {
    view.slot(piece.checked_sub(1)?)?.file.place()
}
