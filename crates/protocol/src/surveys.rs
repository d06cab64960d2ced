//! Replies that sum up a whole tree. Their serde form is the contract's JSON.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeId;
use crate::json::{Id, decimal};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    /// The matching events.
    pub total: u64,
    /// Their groups, with those that `limit` leaves out.
    pub total_groups: u64,
    /// Largest first; then by kind and body.
    pub groups: Vec<Group>,
    /// Each kind that was named but that the tree has never seen, with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Group {
    pub kind: String,
    /// Null if events are grouped by kind, or the body is not UTF-8.
    pub body: Option<String>,
    /// A body that is not UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body_base64: Option<String>,
    pub count: u64,
    /// The node of least depth with such an event; among equals, of least id.
    #[serde(with = "decimal")]
    #[schema(value_type = Id)]
    pub shallowest: NodeId,
    pub shallowest_depth: u32,
    /// The one whose write began first, and when.
    #[serde(with = "decimal")]
    #[schema(value_type = Id)]
    pub first: NodeId,
    pub first_ms: u64,
    /// The one whose write began last. It is newer than all that were acknowledged before it was sent.
    #[serde(with = "decimal")]
    #[schema(value_type = Id)]
    pub newest: NodeId,
    /// When that was, in milliseconds since 1970 by the cluster's time.
    pub newest_ms: u64,
}

impl Group {
    pub fn set_body(&mut self, body: Vec<u8>) {
        (self.body, self.body_base64) = match String::from_utf8(body) {
            Ok(text) => (Some(text), None),
            Err(bytes) => (None, Some(BASE64_STANDARD.encode(bytes.as_bytes()))),
        };
    }

    /// From whichever field holds it.
    pub fn body_bytes(&self) -> Option<Vec<u8>> {
        let decoded = || BASE64_STANDARD.decode(self.body_base64.as_ref()?).ok();
        self.body.clone().map(String::into_bytes).or_else(decoded)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcomes {
    /// The root, then each node of the path whose counts differ from its parent's.
    pub forks: Vec<Fork>,
    /// Where each kind became likely. A kind is left out if the counts show no such place.
    pub turning_points: BTreeMap<String, TurningPoint>,
    /// Each kind that was named but that the tree has never seen, with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

impl Outcomes {
    /// The index of the fork at which `kind` became likely, if the counts show one.
    pub fn turning_point(&self, kind: &str) -> Option<usize> {
        self.turning_points.get(kind).map(|point| point.fork)
    }
}

/// No counted branch leaves the path between these depths, so the cause may lie at any of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TurningPoint {
    /// An index into the forks.
    pub fork: usize,
    pub from_depth: u32,
    /// Inclusive.
    pub to_depth: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fork {
    pub depth: u32,
    #[serde(with = "decimal")]
    #[schema(value_type = Id)]
    pub id: NodeId,
    /// For each kind that was asked for, the matching events in this node's subtree, its own included.
    pub counts: BTreeMap<String, u64>,
    /// Those of its parent itself, if it has any. The rest of the difference from the fork before is in other branches.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub in_parent: BTreeMap<String, u64>,
}

/// One snapshot of a tree, cut into parts that any node serves, in any order, for as long as the tree lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExportPlan {
    /// The rows of all parts together. Null with `under` or `since`, where that is not known beforehand.
    pub nodes: Option<u64>,
    pub parts: Vec<String>,
    /// Makes a plan or a search give what was committed after this snapshot.
    pub since: String,
    /// A pruning may have removed nodes that would be here. It is left out unless true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub thinned: bool,
}
