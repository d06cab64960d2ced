//! The right answer to each question across a tree, by a walk along parents.

use std::collections::{BTreeMap, BTreeSet};

use rootline_protocol::{
    CountsQuery, Event, EventFilter, GroupBy, NodeId, OutcomesQuery, Rows, Rules, Selection,
};

use super::answers::passes;
use super::{Model, matches};

/// A group's kind and body.
pub type GroupName = (String, Option<Vec<u8>>);

impl Model {
    /// From the node itself up.
    pub fn ancestors(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::successors(Some(id), |&id| self[id].parent)
    }

    pub fn selected(&self, id: NodeId, filter: &EventFilter, selection: &Selection) -> Vec<Event<'_>> {
        let events: Vec<_> = self[id].payload.get(0).events().collect();
        let is_preceded_by = |position: usize, kinds: &BTreeSet<String>, contains: &Option<Vec<u8>>| {
            let earlier = EventFilter { contains: contains.clone(), ..EventFilter::of_kinds(kinds) };
            let is_within = |depth: u32| selection.within.is_none_or(|most| self[id].depth - depth <= most);
            events[..position].iter().any(|event| passes(event, &earlier))
                || self.depth_of_match_above(id, &earlier).is_some_and(is_within)
        };
        let is_preceded = |position, kinds| is_preceded_by(position, kinds, &selection.preceded_by_contains);
        let is_selected = |&position: &usize| {
            passes(&events[position], filter)
                && selection.signature.is_none_or(|bug| {
                    let crash = &events[position];
                    rootline_protocol::Signature::of(
                        &Rules::default().text_of_crash(crash.kind.as_bytes(), crash.body),
                    ) == bug
                })
                && selection.under.is_none_or(|top| self.ancestors(id).any(|above| above == top))
                && selection.preceded_by.as_ref().is_none_or(|kinds| is_preceded(position, kinds))
                && selection.not_preceded_by.as_ref().is_none_or(|kinds| !is_preceded(position, kinds))
                && selection
                    .also
                    .iter()
                    .all(|also| is_preceded_by(position, &also.kinds, &also.contains) == also.is_wanted)
        };
        (0..events.len()).filter(is_selected).map(|position| events[position]).collect()
    }

    /// The nearest one. Each node remembers it, or a question about a long chain would take minutes.
    fn depth_of_match_above(&self, id: NodeId, filter: &EventFilter) -> Option<u32> {
        let question = format!("{filter:?}");
        let (mut walked, mut found) = (Vec::new(), None);
        for node in self.ancestors(id).skip(1).map(|above| &self[above]) {
            if let Some(&known) = node.nearest_matches.borrow().get(&question) {
                found = known;
                break;
            }
            walked.push(node);
            if matches(node, filter).next().is_some() {
                found = Some(node.depth);
                break;
            }
        }
        for node in walked {
            node.nearest_matches.borrow_mut().insert(question.clone(), found);
        }
        found
    }

    /// With their parents.
    pub fn forest(&self, ids: &[NodeId], filter: &EventFilter, selection: &Selection) -> Rows {
        let mut rows = Rows { ids: ids.to_vec(), ..Rows::default() };
        for &id in ids {
            rows.depths.push(self[id].depth);
            rows.parents.push(self[id].parent);
            rows.payloads.push(self[id].payload.get(0).key(), self.selected(id, filter, selection));
        }
        rows
    }

    /// For each group among these nodes, the depth and the node of each of its events, least first.
    pub fn groups(&self, ids: &[NodeId], query: &CountsQuery) -> BTreeMap<GroupName, Vec<(u32, NodeId)>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &id in ids {
            for event in self.selected(id, &query.filter, &query.selection) {
                let body = (query.group_by == GroupBy::Body).then(|| event.body.to_vec());
                groups.entry((event.kind.to_owned(), body)).or_default().push((self[id].depth, id));
            }
        }
        groups.values_mut().for_each(|members| members.sort_unstable());
        groups
    }

    /// For each node of the path, the events among these nodes that are in its subtree.
    pub fn outcomes(
        &self,
        ids: &[NodeId],
        leaf: NodeId,
        query: &OutcomesQuery,
    ) -> Vec<BTreeMap<String, u64>> {
        let (path, kinds) = (self.lineage(leaf), query.filter.kinds.iter().flatten());
        let mut counts = vec![kinds.map(|kind| (kind.clone(), 0)).collect::<BTreeMap<_, _>>(); path.len()];
        for &id in ids {
            for event in self.selected(id, &query.filter, &query.selection) {
                for above in
                    self.ancestors(id).filter(|above| path.get(self[*above].depth as usize) == Some(above))
                {
                    *counts[self[above].depth as usize].get_mut(event.kind).expect("a named kind") += 1;
                }
            }
        }
        counts
    }
}
