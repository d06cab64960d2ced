//! What a reader may ask for.

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Format {
    #[default]
    Json,
    Arrow,
    /// For paths only: an Arrow stream in which the nodes without a key or events are runs of ids.
    Compact,
}

/// Which events a reply keeps. The default keeps all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct EventFilter {
    /// `None` keeps every kind, an empty set none.
    pub kinds: Option<BTreeSet<String>>,
    /// Keeps events whose body holds these exact bytes.
    pub contains: Option<Vec<u8>>,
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
}

impl PathQuery {
    /// The compact format saves only where most nodes of a reply have nothing to say.
    pub fn best_format(&self) -> Format {
        let has_bare_nodes = self.filter != EventFilter::default() && !self.matching_only;
        if has_bare_nodes { Format::Compact } else { Format::Arrow }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchQuery {
    pub filter: EventFilter,
    /// The most nodes in one page.
    pub limit: usize,
    /// From the page before.
    pub cursor: Option<String>,
}

impl Default for SearchQuery {
    fn default() -> Self {
        SearchQuery { filter: EventFilter::default(), limit: 100, cursor: None }
    }
}
