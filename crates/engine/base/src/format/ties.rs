//! What a log needs of the other logs of its tree: the youngest parent in each.
//!
//! A log that has that parent has all the earlier ones too. Slots are ordered only within one history, so there is
//! a tie for each epoch that the parents' log was seen in.

use std::collections::BTreeMap;
use std::ops::Range;

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::base::id;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tie {
    pub parent: NodeId,
    /// Where it was committed, or 0 if that is not known.
    pub slot: u64,
    /// The id of that slot's epoch or of a later one, or 0 if none is known.
    pub epoch: u64,
}

/// At most one for each bank and epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ties(Vec<Tie>);

impl Ties {
    /// Those of one bank are neighbours.
    pub fn as_slice(&self) -> &[Tie] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = Tie> {
        self.0.iter().copied()
    }
}

impl FromIterator<Tie> for Ties {
    fn from_iter<I: IntoIterator<Item = Tie>>(ties: I) -> Self {
        let mut youngest = BTreeMap::new();
        for tie in ties {
            let kept = youngest.entry((id::bank(tie.parent), tie.epoch)).or_insert(tie);
            if (tie.slot, tie.parent) > (kept.slot, kept.parent) {
                *kept = tie;
            }
        }
        Ties(youngest.into_values().collect())
    }
}

/// The least range with these untied `slots` and a later one.
pub fn extended_to(slots: Range<u64>, slot: u64) -> Range<u64> {
    (if slots.is_empty() { slot } else { slots.start })..slot + 1
}
