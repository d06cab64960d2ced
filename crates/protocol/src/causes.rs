//! The question of which faults predict a bug, and its reply, whose serde form is the contract's JSON.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::{Id, decimal};
use crate::{BugsQuery, NodeId, Trend};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CausesQuery {
    /// The kinds of the events that are crashes.
    pub kinds: BTreeSet<String>,
    /// The kinds of those that may cause them.
    pub of: BTreeSet<String>,
    /// An earlier tree to compare with.
    pub against: Option<String>,
}

impl Default for CausesQuery {
    fn default() -> Self {
        CausesQuery { kinds: BugsQuery::default().kinds, of: ["fault".to_owned()].into(), against: None }
    }
}

/// An estimate from a sample of the bug's crashes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Causes {
    /// The bug's text. Null if the tree has no crash with this signature.
    pub text: Option<String>,
    /// Its crashes in the whole tree.
    pub total: u64,
    /// Those that were examined. Each has one cause, or is unexplained.
    pub sampled: u64,
    pub unexplained: u64,
    /// Those that explain most come first. Empty where the data shows no cause.
    pub causes: Vec<Cause>,
    /// Each kind that was named but that the tree has never seen, with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

/// Earlier events that together predict the crash. It is an association, and no proof.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cause {
    /// Their masked bodies: the oldest first if they are `ordered`, and otherwise sorted.
    pub events: Vec<String>,
    /// The data shows that their order matters.
    pub ordered: bool,
    /// It shows that they must share a masked value, such as the number of a node.
    pub same_target: bool,
    /// They lie at most this many depths apart.
    pub span: u32,
    /// They all lie at most this many depths above the crash.
    pub within: u32,
    /// The sampled crashes that they explain.
    pub crashes: u64,
    /// How many are left if those that share these very events count once. Below about ten, the cause is uncertain.
    pub unrelated: u64,
    /// The share of random nodes at such depths that have them too.
    pub base_rate: f64,
    /// The shallowest of those crashes. Null if a pruning has removed it, and then it has no events.
    #[serde(with = "crate::bugs::optional_id")]
    #[schema(value_type = Option<Id>)]
    pub example: Option<NodeId>,
    pub example_depth: u32,
    /// The events on its path, the oldest first.
    pub example_events: Vec<CauseEvent>,
    /// With `against`: `ongoing` if they predict this bug in that tree too, and otherwise `new`.
    pub trend: Option<Trend>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CauseEvent {
    #[serde(with = "decimal")]
    #[schema(value_type = Id)]
    pub id: NodeId,
    pub depth: u32,
    pub kind: String,
    /// Its body, masked.
    pub text: String,
    /// The start of its body, as text.
    pub body: String,
}
