//! The last changes that administrators have made to a record. By them, a late or repeated request undoes nothing newer.
//!
//! Each change gives the record a new **revision**, and a request may name the one that its caller saw. The new one is a
//! hash of that and of the request, so a repeat is known without an id of its own.

use rootline_protocol::identity::Revision;
use rootline_protocol::{Code, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const REMEMBERED: usize = 256;

/// Oldest first: each revision, with the subject of the change that made it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Changes<S>(Vec<(u64, S)>);

#[derive(Clone, Copy)]
pub struct Change {
    seen: Option<Revision>,
    makes: Revision,
}

impl Change {
    /// `request` is all that its caller has asked for, and the same in each repeat.
    pub fn new(seen: Option<Revision>, request: &impl Serialize, random: u64) -> Change {
        let hash =
            |seen| xxh3_64(&postcard::to_extend(&(seen, request), Vec::new()).expect("it is plain data"));
        Change { seen, makes: Revision(seen.map_or(random, hash)) }
    }
}

impl<S> Default for Changes<S> {
    fn default() -> Self {
        Changes(Vec::new())
    }
}

impl<S> Changes<S> {
    pub fn revision(&self) -> Revision {
        self.0.last().map(|&(revision, _)| Revision(revision)).unwrap_or_default()
    }

    pub fn has(&self, change: Change) -> bool {
        self.since(change.makes).is_some()
    }

    pub fn latest_first(&self) -> impl Iterator<Item = &S> {
        self.0.iter().rev().map(|(_, subject)| subject)
    }

    /// The subjects of those that came before this one, latest first.
    pub fn before(&self, change: Change) -> impl Iterator<Item = &S> {
        self.0
            .iter()
            .rev()
            .skip_while(move |&&(made, _)| made != change.makes.0)
            .skip(1)
            .map(|(_, subject)| subject)
    }

    /// Whether the record has certainly never had this revision.
    pub fn lacks(&self, revision: Revision) -> bool {
        self.0.len() < REMEMBERED && self.since(revision).is_none()
    }

    /// Records the change, and says whether it is still to be made.
    ///
    /// It gives `conflict` if the change `would_undo` one that its caller has not seen. `None` stands for unknown ones.
    pub fn admit(
        &mut self,
        change: Change,
        subject: S,
        would_undo: impl Fn(Option<&S>) -> bool,
    ) -> Result<bool> {
        if self.has(change) {
            return Ok(false);
        }
        let is_stale = |seen| match self.since(seen) {
            Some(later) => later.iter().any(|(_, subject)| would_undo(Some(subject))),
            None => would_undo(None),
        };
        if change.seen.is_some_and(is_stale) {
            return Err(Code::Conflict
                .error("another change has come first, and this one might undo it; look at the result, and ask again"));
        }
        self.0.push((change.makes.0, subject));
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
        Ok(true)
    }

    fn since(&self, revision: Revision) -> Option<&[(u64, S)]> {
        match self.0.iter().rposition(|&(made, _)| made == revision.0) {
            Some(index) => Some(&self.0[index + 1..]),
            None => (revision == Revision::default() && self.0.len() < REMEMBERED).then_some(&self.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(changes: &mut Changes<usize>, seen: Revision, subject: usize, value: &str) -> Result<bool, Code> {
        let change = Change::new(Some(seen), &(subject, value), 0);
        changes
            .admit(change, subject, |later| later.is_none_or(|&later| later == subject))
            .map_err(|error| error.code)
    }

    #[test]
    fn a_repeat_changes_nothing_and_a_stale_change_of_the_same_subject_fails() {
        let (changes, first) = (&mut Changes::default(), Revision::default());
        assert_eq!(set(changes, first, 1, "a"), Ok(true));
        assert_eq!(set(changes, changes.revision(), 1, "a"), Ok(true));
        assert_eq!(set(changes, first, 1, "a"), Ok(false));
        assert_eq!(set(changes, first, 1, "b"), Err(Code::Conflict));
        assert_eq!(set(changes, first, 2, "b"), Ok(true));
    }

    #[test]
    fn a_revision_that_is_unknown_or_forgotten_is_stale() {
        let (changes, first) = (&mut Changes::default(), Revision::default());
        assert_eq!(set(changes, Revision(7), 0, "a"), Err(Code::Conflict));
        assert!(changes.lacks(Revision(7)));
        for subject in 0..=REMEMBERED {
            assert_eq!(set(changes, changes.revision(), subject, "a"), Ok(true));
        }
        assert_eq!(set(changes, first, 0, "a"), Err(Code::Conflict));
        assert!(!changes.lacks(first));
    }
}
