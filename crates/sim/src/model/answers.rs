//! The right answer to each query, by a walk along parents.

use rootline_protocol::{CommonAncestor, Event, EventFilter, Keys, NodeId, PathQuery, Rows, TreeDescription};

use super::{Model, Node};

/// The node's events that pass the filter.
pub fn matches<'a>(node: &'a Node, filter: &'a EventFilter) -> impl Iterator<Item = Event<'a>> {
    node.payload.get(0).events().filter(|event| passes(event, filter))
}

pub fn passes(event: &Event, filter: &EventFilter) -> bool {
    let holds = |text: &Vec<u8>| (0..=event.body.len()).any(|at| event.body[at..].starts_with(text));
    filter.kinds.as_ref().is_none_or(|kinds| kinds.contains(event.kind))
        && filter.contains.as_ref().is_none_or(holds)
        && !filter.not_contains.as_ref().is_some_and(holds)
        && filter.regex.as_ref().is_none_or(|regex| regex.is_match(event.body))
        && filter.from_time.is_none_or(|from| event.time.is_some_and(|time| from <= time))
        && filter.to_time.is_none_or(|to| event.time.is_some_and(|time| time <= to))
}

/// The same rows with only these of their keys.
pub fn with_only(keys: Keys, mut rows: Rows) -> Rows {
    for payload in std::mem::take(&mut rows.payloads).iter() {
        let has_key = keys == Keys::All || keys == Keys::Matching && payload.events().next().is_some();
        rows.payloads.push(payload.key().filter(|_| has_key), payload.events());
    }
    rows
}

impl Model {
    /// From the root to `leaf`.
    pub fn lineage(&self, leaf: NodeId) -> Vec<NodeId> {
        let mut ids: Vec<_> = std::iter::successors(Some(leaf), |&id| self[id].parent).collect();
        ids.reverse();
        ids
    }

    pub fn path(&self, leaf: NodeId, query: &PathQuery) -> Rows {
        let depths = query.from_depth.unwrap_or(0)..=query.to_depth.unwrap_or(u32::MAX);
        let mut ids = self.lineage(leaf);
        ids.retain(|&id| depths.contains(&self[id].depth));
        ids.retain(|&id| !query.matching_only || matches(&self[id], &query.filter).next().is_some());
        let skipped = query.last.map_or(0, |last| ids.len().saturating_sub(last as usize));
        with_only(query.keys, self.rows(&ids[skipped..], &query.filter))
    }

    pub fn rows(&self, ids: &[NodeId], filter: &EventFilter) -> Rows {
        let mut rows = Rows { ids: ids.to_vec(), ..Rows::default() };
        for node in ids.iter().map(|&id| &self[id]) {
            rows.depths.push(node.depth);
            rows.payloads.push(node.payload.get(0).key(), matches(node, filter));
        }
        rows
    }

    pub fn common_ancestor(&self, ids: &[NodeId]) -> Option<CommonAncestor> {
        let lineages: Vec<_> = ids.iter().map(|&id| self.lineage(id)).collect();
        let shared =
            |&(depth, id): &(usize, &NodeId)| lineages.iter().all(|other| other.get(depth) == Some(id));
        let (depth, &id) = lineages[0].iter().enumerate().take_while(shared).last()?;
        Some(CommonAncestor { id, depth: depth as u32 })
    }

    /// The counts of a tree that holds just these nodes.
    pub fn describe(&self, ids: impl IntoIterator<Item = NodeId>) -> TreeDescription {
        let mut description = TreeDescription::default();
        for node in ids.into_iter().map(|id| &self[id]) {
            description.nodes += 1;
            description.max_depth = description.max_depth.max(node.depth);
            for event in node.payload.get(0).events() {
                *description.events_by_kind.entry(event.kind.to_owned()).or_default() += 1;
            }
        }
        description
    }
}

impl std::ops::Index<NodeId> for Model {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        self.node(id).unwrap_or_else(|| panic!("a reply holds node {id}, which nobody sent"))
    }
}
