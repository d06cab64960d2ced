//! The checked question for a tree's bugs. As with counts, an answer lies between that of the nodes saved before it was
//! asked and that of all nodes sent.

use std::collections::BTreeMap;

use rootline_engine::Node;
use rootline_protocol::{Bugs, BugsQuery, NodeId, Result, Rules, Signature, Trees};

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
            let [first, newest, shallowest] = [bug.first, bug.newest, bug.shallowest].map(Option::unwrap);
            let shallowest = (bug.shallowest_depth.unwrap(), shallowest);
            let is_right = bug.signature == Signature::of(&bug.text)
                && (least.len()..=most.len()).contains(&(bug.count as usize))
                && most.contains(&shallowest)
                && least.iter().all(|&other| shallowest <= other)
                && [first, newest].iter().all(|id| most.iter().any(|member| member.1 == *id))
                && bug.first_ms <= bug.newest_ms;
            assert!(is_right, "{what:?} has {bug:?}, which is not from {least:?} to {most:?}");
            [first, newest, shallowest.1]
                .into_iter()
                .filter(|id| !removed.contains(id))
                .for_each(|id| model.learn_saved(id));
        }
        assert!(least.is_empty(), "{what:?} lacks {least:?}");
        Ok(bugs)
    }
}

/// The depth and the node of each.
fn crashes_by_text(model: &Model, ids: &[NodeId], query: &BugsQuery) -> BTreeMap<String, Vec<(u32, NodeId)>> {
    let (rules, mut crashes) = (Rules::default(), BTreeMap::<_, Vec<_>>::new());
    for &id in ids {
        for event in model[id].payload.get(0).events().filter(|event| query.kinds.contains(event.kind)) {
            crashes.entry(rules.text(event.body)).or_default().push((model[id].depth, id));
        }
    }
    crashes
}
