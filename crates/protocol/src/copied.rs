//! Tells triage which of a tree's nodes are copies, so that their crashes are not taken for new runs.

use std::fmt;
use std::ops::Range;

use crate::NodeId;

/// The kind of an event in a tree's [records of copies](crate::copies_tree). Its node's key is that tree's origin.
pub const COPIED_IDS: &str = "copied-ids";
/// The same for nodes that were born in a tree which the cluster lacked. They may have run elsewhere, or here long ago.
pub const FOREIGN_IDS: &str = "foreign-ids";

/// The body of such an event, `FIRST_ID NEXT_ID`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopiedIds(pub Range<NodeId>);

impl fmt::Display for CopiedIds {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} {}", self.0.start, self.0.end)
    }
}

impl CopiedIds {
    pub fn parse(body: &[u8]) -> Option<CopiedIds> {
        let (first, next) = str::from_utf8(body).ok()?.split_once(' ')?;
        Some(CopiedIds(first.parse().ok()?..next.parse().ok()?))
    }
}
