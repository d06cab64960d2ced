//! Decides among the marks that one bug has inherited.

use std::collections::BTreeSet;

use itertools::Itertools;
use rootline_protocol::{Mark, Naming, Signature, Status};

use crate::base::MOST_SKEW;
use crate::format::bug_table::Group;
use crate::format::project::{FOREIGN_TIME, StoredMark};
use crate::project;

pub struct Inherited {
    pub mark: StoredMark,
    pub namings: Vec<Naming>,
    /// Otherwise rules may have joined the marked crashes with others.
    pub is_on_the_whole: bool,
    /// It may mean another bug, so it can show a return but gives no status.
    pub is_in_doubt: bool,
    /// See [`old_marks`](super::old_marks).
    pub is_guess: bool,
}

impl Inherited {
    /// Whether it speaks for all of the bug's crashes that the earlier one is on.
    fn overrules(&self, earlier: &Inherited, bug: Signature) -> bool {
        let (own, other) = (&self.mark, earlier.mark.signature);
        let names_it = own.signature == other || own.replaces.contains(&other);
        // A tree that lacks the bug cannot show a fix under a former signature, whose time an import must not make later.
        let are_fixes = [own, &earlier.mark].iter().all(|mark| mark.status == Status::Fixed);
        let is_later = own.fixed_after_ms > earlier.mark.fixed_after_ms;
        if are_fixes && is_later && !names_it && own.replaces.contains(&FOREIGN_TIME) {
            return false;
        }
        let is_covered = |then: &Naming| {
            let has_the_steps = |later: &Naming| match &earlier.mark.text {
                Some(text) => later.steps.agrees_on(text, then.steps),
                None => later.steps == then.steps,
            };
            self.namings.iter().all(|later| has_the_steps(later) && !later.may_be_joined_by(then))
        };
        match self.is_on_the_whole {
            true => names_it || own.signature == bug,
            false => names_it && earlier.namings.iter().any(is_covered),
        }
    }
}

/// The places of the later marks that overrule the one `at` this place.
fn overruling(bug: Signature, all: &[Inherited], at: usize) -> impl Iterator<Item = usize> {
    (at + 1..all.len()).filter(move |&later| !all[later].is_in_doubt && all[later].overrules(&all[at], bug))
}

/// The earliest time among a bug's `fixed` marks that none of the others overrules.
pub fn standing_fix_ms(bug: Signature, fixes: &[Inherited]) -> Option<u64> {
    let standing = (0..fixes.len()).filter(|&at| overruling(bug, fixes, at).next().is_none());
    standing.map(|at| fixes[at].mark.fixed_after_ms).min()
}

/// Whether each fix that these crashes break was marked again through their `tree`, once that had them.
pub fn is_settled(tree: &str, bug: Signature, crashes: &Group, all: &[Inherited]) -> bool {
    let is_broken = |at: usize| has_returned(crashes, &all[at].mark);
    let settles = |at: usize| {
        let mark = &all[at].mark;
        mark.status == Status::Fixed && mark.tree == tree && mark.marked_ms >= crashes.newest.ms
    };
    // A later mark that has only kept the time undoes nothing.
    let is_renewed = |at: usize| {
        let mark = &all[at].mark;
        let renews = |earlier: &Inherited| {
            earlier.is_on_the_whole
                && !earlier.is_in_doubt
                && mark.fixed_after_ms >= earlier.mark.fixed_after_ms
        };
        !mark.replaces.contains(&mark.signature)
            && (0..at).any(|earlier| settles(earlier) && renews(&all[earlier]))
    };
    let is_answered = |at: usize| {
        settles(at)
            || is_renewed(at)
            || overruling(bug, all, at).any(|later| settles(later) || !is_broken(later))
    };
    (0..all.len()).any(settles) && (0..all.len()).filter(|&at| is_broken(at)).all(is_answered)
}

/// A bug's status and link by one project's marks, and whether it has returned.
pub fn verdict(bug: Signature, crashes: Option<&Group>, all: &[Inherited]) -> Option<(Mark, bool)> {
    let marks = all.iter().map(|inherited| &inherited.mark).collect_vec();
    let is_broken = |&at: &usize| {
        crashes.is_some_and(|crashes| has_returned(crashes, marks[at]))
            && overruling(bug, all, at).next().is_none()
    };
    if let Some(broken) = (0..all.len()).rfind(is_broken) {
        return Some((project::shown(&marks[..=broken])?, true));
    }
    let marks = all.iter().filter(|each| !each.is_in_doubt).map(|each| &each.mark).collect_vec();
    // Where rules have joined several bugs, only a mark on the whole replaces those on the others.
    let on_the_whole = marks.iter().rposition(|mark| mark.signature == bug).unwrap_or(0);
    let mut replaced = BTreeSet::new();
    let stands = |mark: &&StoredMark| {
        let stands = replaced.insert(mark.signature);
        replaced.extend(&mark.replaces);
        stands
    };
    let standing = marks[on_the_whole..].iter().copied().rev().filter(stands).collect_vec();
    let deciding = standing.iter().find(|mark| mark.status != Status::None).or(standing.first())?;
    let until_then = marks.iter().copied().take_while_inclusive(|mark| mark != deciding).collect_vec();
    Some((project::shown(&until_then)?, false))
}

pub fn has_returned(crashes: &Group, mark: &StoredMark) -> bool {
    // The marked tree ran by a clock that was ahead, so any crash but its own may have come later.
    let is_uncertain = mark.fixed_after_ms > mark.marked_ms + MOST_SKEW.as_millis() as u64;
    let newest_ms = crashes.newest.ms;
    mark.status == Status::Fixed
        && (newest_ms > mark.fixed_after_ms || is_uncertain && newest_ms < mark.fixed_after_ms)
}
