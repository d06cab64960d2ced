//! The checked question for a tree's bugs. As with counts, an answer lies between that of the nodes saved before it was
//! asked and that of all nodes sent.

use std::collections::BTreeMap;

use rootline_engine::Node;
use rootline_protocol::{Bug, Bugs, BugsQuery, NodeId, Result, Rules, Signature, Trees};

use super::Tree;
use super::across::bounds;
use crate::model::Model;

impl Tree {
    /// The project has no rules, and the query only names kinds. It persists.
    pub async fn bugs(&self, query: &BugsQuery) -> Result<Bugs> {
        let (name, what, sent) = (self.name, ("bugs", query), query.clone());
        let ask = move |node: Node| {
            let query = sent.clone();
            async move { node.bugs(name, query, &Trees::All).await }
        };
        let Some((began, bugs)) = self.ask(what, &[], ask).await? else { return Ok(Bugs::default()) };
        let mut model = self.model.lock();
        // The crashes that a pruning has removed still count.
        let removed = Vec::from_iter(model.removed.iter().copied());
        let [mut least, most] =
            bounds(&model, began).map(|ids| crashes_by_text(&model, &[&ids[..], &removed].concat(), query));
        assert_eq!(bugs.total, bugs.bugs.iter().map(|bug| bug.count).sum::<u64>(), "{what:?}");
        assert!(bugs.bugs.is_sorted_by_key(|bug| (u64::MAX - bug.count, &bug.text)), "{what:?}: {bugs:?}");
        for bug in &bugs.bugs {
            let least = least.remove(&bug.text).unwrap_or_default();
            let most = most.get(&bug.text).map_or(&[][..], Vec::as_slice);
            let has_nodes_of = |stays: &dyn Fn(NodeId) -> bool| {
                let [least, left] =
                    [&least[..], most].map(|all| Vec::from_iter(all.iter().filter(|it| stays(it.1))));
                let is_member = |id: &Option<NodeId>| {
                    id.map_or(left.len() < most.len(), |id| left.iter().any(|it| it.1 == id))
                };
                [bug.first, bug.newest].iter().all(is_member)
                    && bug.shallowest_depth.zip(bug.shallowest).map_or(
                        least.is_empty() && left.len() < most.len(),
                        |shallowest| {
                            left.contains(&&shallowest) && least.iter().all(|&&other| shallowest <= other)
                        },
                    )
            };
            let is_right = bug.signature == Signature::of(&bug.text)
                && (least.len()..=most.len()).contains(&(bug.count as usize))
                && (has_nodes_of(&|id| !model.removed.contains(&id))
                    || model.to_be_kept.as_ref().is_some_and(|kept| has_nodes_of(&|id| kept.contains(&id))))
                && bug.first_ms <= bug.newest_ms;
            assert!(is_right, "{what:?} has {bug:?}, which is not from {least:?} to {most:?}");
            if bug.count as usize == most.len() {
                assert_same_ends(&mut model, most, bug);
            }
            [bug.first, bug.newest, bug.shallowest]
                .into_iter()
                .flatten()
                .for_each(|id| model.learn_saved(id));
        }
        assert!(least.is_empty(), "{what:?} lacks {least:?}");
        Ok(bugs)
    }
}

/// The same crashes keep their first and their newest, until a pruning removes that node.
fn assert_same_ends(model: &mut Model, crashes: &[(u32, NodeId)], bug: &Bug) {
    let ends = [bug.first, bug.newest];
    let earlier = *model.ends_of_crashes.entry(crashes.to_vec()).or_insert(ends);
    let may_be_gone =
        |id| model.removed.contains(&id) || model.to_be_kept.as_ref().is_some_and(|kept| !kept.contains(&id));
    let agree = |pair| match pair {
        (Some(id), None) | (None, Some(id)) => may_be_gone(id),
        (before, now) => before == now,
    };
    assert!(std::iter::zip(earlier, ends).all(agree), "{bug:?} had {earlier:?} as its first and newest");
}

/// The depth and the node of each.
fn crashes_by_text(model: &Model, ids: &[NodeId], query: &BugsQuery) -> BTreeMap<String, Vec<(u32, NodeId)>> {
    let (rules, mut crashes) = (Rules::default(), BTreeMap::<_, Vec<_>>::new());
    for &id in ids {
        for event in model[id].payload.get(0).events().filter(|event| query.kinds.contains(event.kind)) {
            crashes
                .entry(rules.text_of_crash(event.kind.as_bytes(), event.body))
                .or_default()
                .push((model[id].depth, id));
        }
    }
    crashes
}
