//! Questions about a tree's bugs, and their replies, whose serde form is the contract's JSON.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::bad_request;
use crate::identity::Revision;
use crate::json::{Id, decimal};
use crate::{NodeId, Result, Rule, Signature, limits, rules};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BugsQuery {
    /// The kinds of the events that are crashes. [`crate::ALL_CRASHES`] lets the server choose.
    pub kinds: BTreeSet<String>,
    /// An earlier tree to compare with.
    pub against: Option<String>,
    /// Leaves out the bugs with these statuses, but for those that have returned.
    pub hide: BTreeSet<Status>,
    /// Keeps the largest bugs.
    pub limit: Option<usize>,
}

impl Default for BugsQuery {
    fn default() -> Self {
        BugsQuery { kinds: ["crash".to_owned()].into(), against: None, hide: BTreeSet::new(), limit: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bugs {
    /// The tree's events of these kinds, whatever `hide` and `limit` leave out.
    pub total: u64,
    /// Its bugs, in the same way.
    pub total_bugs: u64,
    /// Those of them that have returned, or that have no status and are not surely in the tree `against`.
    pub new_bugs: u64,
    /// Largest first; then by text.
    pub bugs: Vec<Bug>,
    /// The kinds that were counted.
    #[serde(default)]
    pub kinds: BTreeSet<String>,
    /// Those that `@crash` leaves out, since a pruning of this tree or of `against` has not kept their bugs.
    #[serde(default)]
    pub removed_kinds: BTreeSet<String>,
    /// Each kind that was named but that the tree has never seen, with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

/// The nodes of a bug with a count of 0 are null, and so are those that a pruning has removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bug {
    pub signature: Signature,
    /// What its crashes' bodies have in common.
    pub text: String,
    pub count: u64,
    /// The node that was committed first.
    #[serde(with = "optional_id")]
    #[schema(value_type = Option<Id>)]
    pub first: Option<NodeId>,
    /// When that was, in milliseconds since 1970.
    pub first_ms: Option<u64>,
    /// The node that was committed last.
    #[serde(with = "optional_id")]
    #[schema(value_type = Option<Id>)]
    pub newest: Option<NodeId>,
    pub newest_ms: Option<u64>,
    /// The node of least depth, which is the shortest reproduction; among equals, of least id.
    /// In a pruned tree, it is the shortest that is left.
    #[serde(with = "optional_id")]
    #[schema(value_type = Option<Id>)]
    pub shallowest: Option<NodeId>,
    pub shallowest_depth: Option<u32>,
    /// Null without `against`, unless the bug has returned. Null too if it has a status, and that tree cannot show its age.
    pub trend: Option<Trend>,
    /// Its count in the tree `against`, unless a pruning has lost that.
    pub count_against: Option<u64>,
    pub status: Status,
    pub link: Option<String>,
    /// It is marked as fixed, and has crashed again since.
    pub returned: bool,
    /// Why it may have returned, although it is `ongoing`. A status ends that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// The bug on other lines that it is taken for, since that has no crash in this tree. It has that bug's age or marks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_from: Option<Signature>,
}

impl Bug {
    /// Whether it needs someone's attention.
    pub fn is_new(&self) -> bool {
        self.returned
            || self.doubt.is_some()
            || self.status == Status::None && matches!(self.trend, None | Some(Trend::New))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Trend {
    /// The other tree lacks it, or it has returned.
    New,
    Ongoing,
    /// Only the other tree has it, and at that tree's rate this one would have had three crashes or more.
    Gone,
    /// Only the other tree has it, but this one is too small to tell, or a pruning has left too little of it.
    Unseen,
}

impl Trend {
    pub fn name(self) -> &'static str {
        ["new", "ongoing", "gone", "unseen"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    #[default]
    None,
    Known,
    Fixed,
}

impl Status {
    pub const NAMES: [(&str, Status); 3] =
        [("none", Status::None), ("known", Status::Known), ("fixed", Status::Fixed)];

    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize].0
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MarkQuery {
    pub status: Status,
    /// `None` keeps the bug's link, unless the status is none. An empty one removes it.
    pub link: Option<String>,
    /// Those among which the bug's newest crash is sought. A fixed bug has returned if it has a later one.
    pub kinds: BTreeSet<String>,
}

impl MarkQuery {
    pub fn new(status: Status) -> Self {
        MarkQuery { status, link: None, kinds: BugsQuery::default().kinds }
    }

    /// A page may show a link as one, so it must not be a script.
    pub fn validate(&self) -> Result<()> {
        let Some(link) = self.link.as_ref().filter(|link| !link.is_empty()) else { return Ok(()) };
        rules::at_most(link.len(), limits::LINK_BYTES, "a link", "bytes")?;
        let is_web = link.starts_with("https://") || link.starts_with("http://");
        match is_web && !link.contains(|letter: char| letter.is_whitespace() || letter.is_control()) {
            true => Ok(()),
            false => Err(bad_request("a link begins with http:// or https://, and has no spaces")),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Mark {
    pub signature: Signature,
    pub status: Status,
    pub link: Option<String>,
    /// The tree through which it was made, which may be gone.
    pub tree: String,
    /// When that was, in milliseconds since 1970.
    pub marked_ms: u64,
}

/// What a tree shares with the others of its project.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Project {
    /// The first word of the tree's name.
    pub name: String,
    pub rules: Vec<Rule>,
    /// In the order of signatures.
    pub marks: Vec<Mark>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleList {
    pub rules: Vec<Rule>,
}

/// A change of rules or marks that names it undoes no later one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProjectRevision {
    pub revision: Revision,
}

pub(crate) mod optional_id {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Decimal(#[serde(with = "decimal")] NodeId);

    pub fn serialize<S: Serializer>(id: &Option<NodeId>, serializer: S) -> Result<S::Ok, S::Error> {
        id.map(Decimal).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<NodeId>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(|Decimal(id)| id))
    }
}
