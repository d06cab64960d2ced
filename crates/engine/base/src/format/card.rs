//! The **punch card** records a drop in a store that takes no write, by deletes alone.
//!
//! It is a set of tiny objects. A drop deletes those that a hash of its tree's incarnation and revision picks. One absent
//! object proves nothing, but no accident takes just these 32 of 256. A later change of the tree picks others, so a drop
//! that has lost against it leaves nothing behind that counts.

use std::collections::BTreeSet;

use itertools::Itertools;
use object_store::path::Path;
use rootline_protocol::identity::Revision;
use xxhash_rust::xxh3::xxh3_64;

use super::descriptor::{Descriptor, State};
use super::names::CARD;

const HOLES_OF_A_DROP: usize = 32;
/// No drop begins that would leave more. That is room for four or five.
const MOST_PUNCHED: usize = 128;
/// With more, the card counts as lost. The difference is for drops that begin together.
const MOST_HOLES: usize = 160;

/// The objects that stand for the drop of one revision of a tree.
#[derive(Debug, PartialEq)]
pub struct Pattern(BTreeSet<u8>);

impl Pattern {
    pub fn new(incarnation: u64, revision: Revision) -> Pattern {
        // The count is no seed of the hash, which would only shift so short an input, and make patterns overlap.
        let picks = (0..)
            .map(|count| xxh3_64(&[incarnation, revision.0, count].map(u64::to_le_bytes).concat()) as u8);
        Pattern(picks.unique().take(HOLES_OF_A_DROP).collect())
    }

    pub fn of(descriptor: &Descriptor) -> Pattern {
        Pattern::new(descriptor.current.id, descriptor.life.changes.revision())
    }

    pub fn paths(&self) -> Vec<Path> {
        self.0.iter().copied().map(path_of).collect()
    }
}

/// As one listing has shown it.
#[derive(Debug)]
pub struct Card {
    holes: BTreeSet<u8>,
    /// Until then, its holes are only objects that have yet to be written.
    pub is_issued: bool,
}

impl Card {
    /// It is written after all the others.
    pub fn issue_path() -> Path {
        format!("{CARD}/issued").into()
    }

    pub fn from_listing(listed: &BTreeSet<Path>) -> Card {
        let holes = (0..=u8::MAX).filter(|&number| !listed.contains(&path_of(number))).collect();
        Card { holes, is_issued: listed.contains(&Card::issue_path()) }
    }

    pub fn holes(&self) -> Vec<Path> {
        self.holes.iter().copied().map(path_of).collect()
    }

    pub fn is_whole(&self) -> bool {
        self.is_issued && self.holes.is_empty()
    }

    pub fn may_have_drops(&self) -> bool {
        self.is_issued && (HOLES_OF_A_DROP..=MOST_HOLES).contains(&self.holes.len())
    }

    pub fn has_room_for(&self, pattern: &Pattern) -> bool {
        self.is_issued && self.holes.union(&pattern.0).count() <= MOST_PUNCHED
    }

    pub fn has(&self, pattern: &Pattern) -> bool {
        self.may_have_drops() && pattern.0.is_subset(&self.holes)
    }

    /// Whether the tree is dropped, although its descriptor does not say so. That must have been read after the card.
    pub fn drops(&self, descriptor: &Descriptor) -> bool {
        descriptor.state == State::Live && self.has(&Pattern::of(descriptor))
    }
}

fn path_of(number: u8) -> Path {
    format!("{CARD}/{number:03}").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pattern(incarnation: u64, revision: u64) -> Pattern {
        Pattern::new(incarnation, Revision(revision))
    }

    #[test]
    fn a_card_shows_the_drops_that_were_punched_and_no_other() {
        let mut card = Card { holes: BTreeSet::new(), is_issued: true };
        let mut punched = 0;
        while card.has_room_for(&pattern(punched, 0)) {
            card.holes.extend(pattern(punched, 0).0);
            punched += 1;
        }
        assert!(punched >= 4);
        for tree in 0..10_000 {
            assert_eq!(card.has(&pattern(tree, 0)), tree < punched);
            assert!(!card.has(&pattern(tree, 1)));
        }
    }

    #[test]
    fn a_card_that_is_lost_unfinished_or_half_punched_shows_none() {
        let dropped = pattern(1, 0);
        let cards = [
            Card::from_listing(&BTreeSet::new()),
            Card::from_listing(&[Card::issue_path()].into()),
            Card { holes: dropped.0.clone(), is_issued: false },
            Card { holes: dropped.0.iter().skip(1).copied().collect(), is_issued: true },
        ];
        assert!(!cards.iter().any(|card| card.has(&dropped)));
    }
}
