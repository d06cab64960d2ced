//! The JSON bodies, with their OpenAPI schemas.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use super::{OPENING, read_nodes, write_part};
use crate::collector::{Collector, Side};
use crate::error::bad_request;
use crate::{Code, CommonAncestor, Error, NodeId, Result, SearchPage, rules};

/// A node's id: an unsigned 64-bit number, written as a decimal string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, example = "7")]
pub struct Id(pub NodeId);

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        rules::decimal_id(&String::deserialize(deserializer)?).map(Id).map_err(serde::de::Error::custom)
    }
}

/// For `#[serde(with)]` on a plain id.
pub(crate) mod decimal {
    use super::*;

    pub fn serialize<S: Serializer>(id: &NodeId, serializer: S) -> Result<S::Ok, S::Error> {
        Id(*id).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeId, D::Error> {
        Id::deserialize(deserializer).map(|id| id.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StreamOpened {
    /// The writer numbers its nodes from here.
    pub first_id: Id,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StreamSealed {
    /// The stream's ids before this one are saved; the others never will be.
    pub next_id: Id,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StreamState {
    /// Somebody has sealed it. A stream that a restore has ended, or that the tree lacks, is not sealed.
    pub sealed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyMatches {
    pub ids: Vec<Id>,
    /// A pruning may have removed nodes that would be here. It is left out unless true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub thinned: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TreeList {
    pub trees: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnknownKinds {
    /// Each kind that the tree has never seen, with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
}

/// Both fields are null if the nodes share no root.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Ancestor {
    pub id: Option<Id>,
    pub depth: Option<u32>,
}

impl From<Option<CommonAncestor>> for Ancestor {
    fn from(found: Option<CommonAncestor>) -> Self {
        Ancestor { id: found.map(|found| Id(found.id)), depth: found.map(|found| found.depth) }
    }
}

impl From<Ancestor> for Option<CommonAncestor> {
    fn from(reply: Ancestor) -> Self {
        Some(CommonAncestor { id: reply.id?.0, depth: reply.depth? })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorReply {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    pub code: Code,
    pub message: String,
    /// The same request may succeed later.
    pub retryable: bool,
    /// With `sequence_gap`: the first id of the stream that is not saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_id: Option<Id>,
    /// With `unknown_parent` and `parent_pending`: that parent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<Id>,
    /// With `overloaded` and `unavailable`: how long to wait.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl Error {
    pub fn to_json(&self) -> Vec<u8> {
        let error = ErrorDetail {
            code: self.code,
            message: self.message.clone(),
            retryable: self.is_retryable(),
            next_id: self.next_id.map(Id),
            parent: self.parent.map(Id),
            retry_after_ms: self.advised_wait_ms(),
        };
        serde_json::to_vec(&ErrorReply { error }).expect("writing to memory")
    }

    /// `None` if this is not the contract's error body.
    pub fn from_json(json: &[u8]) -> Option<Error> {
        let ErrorReply { error } = serde_json::from_slice(json).ok()?;
        Some(Error {
            next_id: error.next_id.map(|id| id.0),
            parent: error.parent.map(|id| id.0),
            retry_after_ms: error.retry_after_ms,
            ..error.code.error(error.message)
        })
    }
}

/// What a search reply holds besides its nodes.
#[derive(Serialize, Deserialize)]
struct SearchTail {
    cursor: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    since: Option<String>,
    #[serde(default)]
    unknown_kinds: BTreeMap<String, Vec<String>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    thinned: bool,
}

impl SearchPage {
    pub fn to_json(&self) -> Vec<u8> {
        self.around(write_part(&self.rows))
    }

    /// For [`super::unpack`].
    pub fn to_packed_json(&self) -> Vec<u8> {
        self.around(super::pack_part(&self.rows))
    }

    fn around(&self, mut json: Vec<u8>) -> Vec<u8> {
        let tail = self.tail();
        let tail_after_its_brace = &tail.as_bytes()[1..];
        json.splice(..0, OPENING.iter().copied());
        json.extend([b"],", tail_after_its_brace].concat());
        json.shrink_to_fit();
        json
    }

    pub fn from_json(json: &[u8]) -> Result<SearchPage> {
        let mut nodes = Collector::new(Side::Reply);
        read_nodes(json, &mut nodes)?;
        SearchPage::with_tail(nodes.take_rows(), json)
    }

    /// All but its nodes, as a JSON object.
    pub(crate) fn tail(&self) -> String {
        let (cursor, since) = (self.cursor.clone(), self.since.clone());
        let tail =
            SearchTail { cursor, since, unknown_kinds: self.unknown_kinds.clone(), thinned: self.thinned };
        serde_json::to_string(&tail).expect("writing to memory")
    }

    pub(crate) fn with_tail(rows: crate::Rows, json: &[u8]) -> Result<SearchPage> {
        let SearchTail { cursor, since, unknown_kinds, thinned } =
            serde_json::from_slice(json).map_err(|error| bad_request(format!("search page: {error}")))?;
        Ok(SearchPage { rows, cursor, since, unknown_kinds, thinned })
    }
}

// The types below only describe, for OpenAPI, what `read` and `write` do without them.

/// Consecutive ids of one stream, saved whole or not at all. An unknown field is refused, at any level.
#[derive(ToSchema)]
pub struct AppendBody {
    pub nodes: Vec<AppendedNode>,
}

#[derive(ToSchema)]
pub struct AppendedNode {
    pub id: Id,
    /// Null for a root.
    #[schema(required)]
    pub parent: Option<Id>,
    /// Your own name for the state; it need not be unique.
    pub key: Option<String>,
    pub events: Option<Vec<NodeEvent>>,
}

/// Nodes in order from the root.
#[derive(ToSchema)]
pub struct PathBody {
    pub nodes: Vec<FoundNode>,
}

/// Either `ids` or `keys`. A path's filters may stand here as well as in the query string.
#[derive(ToSchema)]
pub struct PathsRequest {
    pub ids: Option<Vec<Id>>,
    /// Every node that has one of these keys is a leaf.
    pub keys: Option<Vec<String>>,
}

/// Each node once, with its parent.
#[derive(ToSchema)]
pub struct ForestBody {
    pub nodes: Vec<FoundNode>,
}

/// Nodes in id order, each with its matching events.
#[derive(ToSchema)]
pub struct SearchBody {
    pub nodes: Vec<FoundNode>,
    /// Asks for the next page. Only null ends the search: a page may be short and still have one.
    pub cursor: Option<String>,
    /// On a search's last page: asks for what is committed after this search.
    pub since: Option<String>,
    /// Each kind that the tree has never seen, with the nearest ones that it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
    /// A pruning may have removed nodes that would be here. It is left out unless true.
    pub thinned: Option<bool>,
}

#[derive(ToSchema)]
pub struct FoundNode {
    /// 0 for a root.
    pub depth: u32,
    pub id: Id,
    /// Null for a root. A path's nodes have no such field.
    pub parent: Option<Id>,
    pub key: Option<String>,
    pub events: Vec<NodeEvent>,
}

/// An event has either `body` or `body_base64`.
#[derive(ToSchema)]
pub struct NodeEvent {
    /// Not empty, and without commas.
    pub kind: String,
    /// The simulation's clock; it orders nothing.
    pub time: Option<i64>,
    pub body: Option<String>,
    /// For bytes that are not UTF-8.
    pub body_base64: Option<String>,
}
