//! Lets a mark follow a bug that an edit has [moved](lines::moves) to other lines.

use std::collections::{BTreeMap, BTreeSet};

use rootline_protocol::{Signature, Status, lines};

use crate::format::bug_table::Summary;
use crate::format::project::StoredMark;
use crate::project::Project;

/// Whether the bug with this text has other lines among those `found`, if no other bug of its tree has a better claim.
pub fn may_have_moved(mark: &StoredMark, found: &BTreeSet<&str>) -> bool {
    mark.text.as_deref().is_some_and(|text| !lines::moves(&[text].into(), found).is_empty())
}

/// Those of the `found` bugs that have moved, each from one of the mark's `heirs`.
///
/// The `baseline` may have had another bug beside the marked one. So `known` moves only to a bug that the baseline lacks,
/// or that was the marked one there too.
pub fn moved_heirs(
    mark: &StoredMark,
    heirs: &BTreeSet<Signature>,
    project: &Project,
    marked: Option<&Summary>,
    baseline: &BTreeSet<&str>,
    found: &BTreeSet<&str>,
) -> BTreeMap<Signature, Signature> {
    let of_marks = project
        .marks
        .iter()
        .filter(|other| other.tree == mark.tree)
        .filter_map(|other| other.text.as_deref());
    let before = marked.into_iter().flat_map(Summary::texts).chain(of_marks).collect();
    let moves = lines::moves(&before, found).into_iter();
    let inherits = |moved: &lines::Move| {
        heirs.contains(&Signature::of(moved.from))
            && (mark.status == Status::Fixed
                || moved.is_sure
                    && former_text(moved.to, baseline, found)
                        .is_none_or(|then| former_text(then, &before, baseline) == Some(moved.from)))
    };
    moves.filter(inherits).map(|moved| (Signature::of(moved.to), Signature::of(moved.from))).collect()
}

/// The text that one of the bugs of `now` surely had `before`.
fn former_text<'a>(text: &str, before: &BTreeSet<&'a str>, now: &BTreeSet<&'a str>) -> Option<&'a str> {
    let moved = || lines::moves(before, now).into_iter().find(|moved| moved.is_sure && moved.to == text);
    before.get(text).copied().or_else(|| Some(moved()?.from))
}
