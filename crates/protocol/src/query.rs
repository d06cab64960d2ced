//! What a reader may ask for.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::{NodeId, Pattern, Signature};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Format {
    #[default]
    Json,
    Arrow,
    /// Of a path: an Arrow stream in which the nodes without a key or events are runs of ids. Of a batch: its events
    /// as they are stored.
    Compact,
}

/// Which events a reply keeps. The default keeps all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct EventFilter {
    /// `None` keeps every kind, an empty set none.
    pub kinds: Option<BTreeSet<String>>,
    /// Keeps events whose body holds these exact bytes.
    pub contains: Option<Vec<u8>>,
    /// Leaves out those whose body holds these.
    pub not_contains: Option<Vec<u8>>,
    /// Keeps events in whose body this finds a match.
    pub regex: Option<Pattern>,
    /// Both ends are included. With either, an event without a time is left out.
    pub from_time: Option<i64>,
    pub to_time: Option<i64>,
}

impl EventFilter {
    pub fn of_kinds(kinds: impl IntoIterator<Item: Into<String>>) -> Self {
        EventFilter { kinds: Some(kinds.into_iter().map(Into::into).collect()), ..Self::default() }
    }

    /// Whether it looks at bodies.
    pub fn has_text(&self) -> bool {
        self.contains.is_some() || self.not_contains.is_some() || self.regex.is_some()
    }

    /// `None` if time does not matter.
    pub fn times(&self) -> Option<RangeInclusive<i64>> {
        let all = || self.from_time.unwrap_or(i64::MIN)..=self.to_time.unwrap_or(i64::MAX);
        self.from_time.or(self.to_time).map(|_| all())
    }
}

/// Keeps a matching event by where it is in the tree. The default keeps all.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Selection {
    /// In this node's subtree, the node included.
    pub under: Option<NodeId>,
    /// An event of one of these kinds comes earlier on its path, which may be in the same node.
    pub preceded_by: Option<BTreeSet<String>>,
    /// No event of these kinds does. The tree must have each, since a mistyped one would keep every event.
    pub not_preceded_by: Option<BTreeSet<String>>,
    /// For both: only earlier events whose body holds these bytes count.
    pub preceded_by_contains: Option<Vec<u8>>,
    /// Further conditions, each with its own text. All must hold.
    pub also: Vec<Precedence>,
    /// For all of them: only earlier events at most this many depths above count.
    pub within: Option<u32>,
    /// Its body has this signature, under the rules of the tree's project.
    pub signature: Option<Signature>,
}

impl Selection {
    /// All its conditions on earlier events.
    pub fn conditions(&self) -> Vec<Precedence> {
        let named = [(&self.preceded_by, true), (&self.not_preceded_by, false)];
        let contains = &self.preceded_by_contains;
        let named = named.into_iter().filter_map(|(kinds, is_wanted)| {
            Some(Precedence { kinds: kinds.clone()?, contains: contains.clone(), is_wanted })
        });
        named.chain(self.also.iter().cloned()).collect()
    }
}

/// An event of one of these kinds, whose body holds these bytes, must come earlier on the path, or must not.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Precedence {
    pub kinds: BTreeSet<String>,
    pub contains: Option<Vec<u8>>,
    pub is_wanted: bool,
}

impl Precedence {
    pub fn filter(&self) -> EventFilter {
        EventFilter { contains: self.contains.clone(), ..EventFilter::of_kinds(&self.kinds) }
    }
}

/// Which nodes of a reply carry their key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Keys {
    #[default]
    All,
    /// Those with an event that the filter keeps.
    Matching,
    None,
}

impl Keys {
    /// As in a query string.
    pub const NAMES: [(&str, Keys); 3] =
        [("all", Keys::All), ("matching", Keys::Matching), ("none", Keys::None)];
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathQuery {
    pub filter: EventFilter,
    /// Leaves out the nodes with no matching event.
    pub matching_only: bool,
    pub from_depth: Option<u32>,
    /// Inclusive.
    pub to_depth: Option<u32>,
    /// Keeps the last N nodes of what remains.
    pub last: Option<u32>,
    /// In a union with `matching_only`, a node's parent is its nearest ancestor that is kept.
    pub kept_parents: bool,
    pub keys: Keys,
}

impl PathQuery {
    /// The compact format saves only where most nodes of a reply have nothing to say.
    pub fn best_format(&self) -> Format {
        let has_bare_nodes = self.filter != EventFilter::default() && !self.matching_only;
        if has_bare_nodes { Format::Compact } else { Format::Arrow }
    }
}

/// The union of the paths to several nodes, each narrowed by `path`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathsQuery {
    pub leaves: Leaves,
    pub path: PathQuery,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leaves {
    Ids(Vec<NodeId>),
    /// Every node that has one of these keys.
    Keys(Vec<String>),
}

const PAGE_NODES: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchQuery {
    pub filter: EventFilter,
    pub selection: Selection,
    /// The most nodes in one page.
    pub limit: usize,
    /// From the page before.
    pub cursor: Option<String>,
    /// From an earlier search's last page, or [`Self::NOW`]. Keeps what was committed after that.
    pub since: Option<String>,
    /// Such a token too. Keeps what a search with it as `since` leaves out.
    pub until: Option<String>,
}

impl SearchQuery {
    /// As `since`, gives no nodes and a token to go on from.
    pub const NOW: &str = "now";
}

impl Default for SearchQuery {
    fn default() -> Self {
        let (filter, selection) = Default::default();
        SearchQuery { filter, selection, limit: PAGE_NODES, cursor: None, since: None, until: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChildrenQuery {
    /// Narrows each child's events, and leaves out no child.
    pub filter: EventFilter,
    pub limit: usize,
    pub cursor: Option<String>,
}

impl Default for ChildrenQuery {
    fn default() -> Self {
        ChildrenQuery { filter: EventFilter::default(), limit: PAGE_NODES, cursor: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CountsQuery {
    pub filter: EventFilter,
    pub selection: Selection,
    pub group_by: GroupBy,
    /// Keeps the largest groups.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum GroupBy {
    #[default]
    Kind,
    /// By kind and body.
    Body,
}

/// `filter.kinds` is required: it names the outcomes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OutcomesQuery {
    pub filter: EventFilter,
    pub selection: Selection,
    /// Those of the kinds that are in question. They share one turning point, and `contains` and `regex` narrow only
    /// them, so the other kinds stay whole to compare with. If it is empty, the filter narrows every kind.
    pub of: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExportQuery {
    /// The same nodes, with only the events of these kinds.
    OfKinds(Box<ExportQuery>, BTreeSet<String>),
    /// All of a new snapshot, or one node's subtree in it.
    Whole { under: Option<NodeId> },
    /// One of the parts of an [`crate::ExportPlan`].
    Part(String),
    /// These nodes. They travel in a request's body.
    Nodes(Vec<NodeId>),
}
