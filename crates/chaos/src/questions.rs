//! The questions across a tree and their answers, as a history holds them.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::content::Id;
use crate::history::{Filter, Micros, PathQuery};
use crate::rows::Row;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    Children {
        parent: Id,
        filter: Filter,
    },
    Search {
        filter: Filter,
        selection: Selection,
    },
    Counts {
        filter: Filter,
        selection: Selection,
        by_body: bool,
        limit: Option<usize>,
    },
    /// The same by kind, in SQL. It has conditions or a node that it is under, and not both.
    Sql {
        filter: Filter,
        selection: Selection,
    },
    /// Its bugs are added up, and checked as the count of that kind.
    Bugs {
        kind: String,
    },
    /// The bugs of a campaign, each checked by itself.
    Signatures,
    /// `text` came with the signature, and is not sent.
    Causes {
        signature: String,
        text: String,
    },
    Outcomes {
        leaf: Id,
        filter: Filter,
        selection: Selection,
    },
    /// `by_keys` names each leaf by its key, which no other node has.
    Paths {
        leaves: Vec<Id>,
        by_keys: bool,
        query: PathQuery,
    },
    Export {
        under: Option<Id>,
    },
    /// An export of just these.
    Nodes {
        ids: Vec<Id>,
    },
    Plan {
        under: Option<Id>,
    },
    /// `under` is its plan's, and is not sent.
    Part {
        under: Option<Id>,
        part: String,
    },
}

impl Question {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Children { .. } => "children",
            Self::Search { .. } => "select",
            Self::Counts { .. } => "counts",
            Self::Sql { .. } => "sql",
            Self::Bugs { .. } | Self::Signatures => "bugs",
            Self::Causes { .. } => "causes",
            Self::Outcomes { .. } => "outcomes",
            Self::Paths { .. } => "paths",
            Self::Export { .. } | Self::Nodes { .. } => "export",
            Self::Plan { .. } => "plan",
            Self::Part { .. } => "part",
        }
    }

    /// The nodes that must exist for there to be an answer.
    pub fn subjects(&self) -> Vec<Id> {
        match self {
            Self::Children { parent, .. } => vec![*parent],
            Self::Search { selection, .. } | Self::Counts { selection, .. } | Self::Sql { selection, .. } => {
                Vec::from_iter(selection.under)
            }
            Self::Outcomes { leaf, selection, .. } => selection.under.into_iter().chain([*leaf]).collect(),
            Self::Bugs { .. } | Self::Signatures | Self::Causes { .. } => Vec::new(),
            Self::Paths { leaves: ids, .. } | Self::Nodes { ids } => ids.clone(),
            Self::Export { under } | Self::Plan { under } | Self::Part { under, .. } => {
                Vec::from_iter(*under)
            }
        }
    }

    /// The kinds that must exist for there to be an answer.
    pub fn negated_kinds(&self) -> &[String] {
        match self {
            Self::Search { selection, .. }
            | Self::Counts { selection, .. }
            | Self::Outcomes { selection, .. } => selection.not_preceded_by.as_deref().unwrap_or_default(),
            _ => &[],
        }
    }

    /// Whether the reply is a stream of nodes, in the format that was asked for.
    pub fn is_streamed(&self) -> bool {
        matches!(self, Self::Paths { .. } | Self::Export { .. } | Self::Nodes { .. } | Self::Part { .. })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selection {
    pub under: Option<Id>,
    pub preceded_by: Option<Vec<String>>,
    pub not_preceded_by: Option<Vec<String>>,
    pub preceded_by_contains: Option<Vec<u8>>,
    pub within: Option<u32>,
}

impl Selection {
    pub fn has_conditions(&self) -> bool {
        self.preceded_by.is_some() || self.not_preceded_by.is_some()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Paging {
    pub limit: Option<usize>,
    pub cursor: Option<String>,
    pub since: Option<String>,
    /// Not sent: when the token was given, if that was before a drop.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub given: Option<Range<Micros>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Nodes(Nodes),
    Counts(Counts),
    /// Each group's body is a bug's text. `names` has the signatures, with their texts.
    Bugs {
        counts: Counts,
        names: Vec<(String, String)>,
    },
    /// Of SQL, which says that a pruning may have removed some of its rows.
    Thinned,
    Causes(Causes),
    Forks(Vec<Fork>),
    Plan {
        nodes: Option<u64>,
        parts: Vec<String>,
        since: String,
    },
}

/// Rows with parents, reduced to their ids and one hash.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Nodes {
    /// In the order in which they came: a first id, and how many consecutive ones.
    pub runs: Vec<(Id, u64)>,
    /// The sum of each row's [`Nodes::hash_of`].
    pub hash: u64,
    pub cursor: Option<String>,
    pub since: Option<String>,
    /// How many the plan of an export said that there are.
    pub planned: Option<u64>,
}

impl Nodes {
    pub fn of(rows: impl IntoIterator<Item = (Row, Option<Id>)>) -> Self {
        let mut nodes = Self::default();
        for (row, parent) in rows {
            match nodes.runs.last_mut() {
                Some((first, count)) if first.checked_add(*count) == Some(row.id) => *count += 1,
                _ => nodes.runs.push((row.id, 1)),
            }
            nodes.hash = nodes.hash.wrapping_add(Self::hash_of(row, parent));
        }
        nodes
    }

    pub fn hash_of(row: Row, parent: Option<Id>) -> u64 {
        let mut hasher = Xxh3Default::new();
        (row, parent).hash(&mut hasher);
        hasher.finish()
    }

    pub fn ids(&self) -> impl Iterator<Item = Id> {
        self.runs.iter().flat_map(|&(first, count)| (0..count).map(move |step| first + step))
    }

    /// Adds the next page or part.
    pub fn extend(&mut self, more: Nodes) {
        self.runs.extend(more.runs);
        (self.hash, self.cursor, self.since) = (self.hash.wrapping_add(more.hash), more.cursor, more.since);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counts {
    pub total: u64,
    pub total_groups: u64,
    pub groups: Vec<Group>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub kind: String,
    /// The body's hash.
    pub body: Option<u64>,
    pub count: u64,
    /// Depth and id. These two are absent only for a bug whose crashes were pruned.
    pub shallowest: Option<(u32, Id)>,
    pub newest: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Causes {
    pub total: usize,
    pub sampled: usize,
    pub unexplained: usize,
    pub causes: Vec<Cause>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cause {
    pub events: Vec<String>,
    pub crashes: usize,
    pub example: Option<Id>,
    pub example_depth: u32,
    /// Depth, id and body.
    pub example_events: Vec<(u32, Id, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    pub depth: u32,
    pub id: Id,
    pub counts: BTreeMap<String, u64>,
}
