//! Answers that are lists of nodes: children, selecting searches and their followers, unions and exports.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::forest::Forest;
use super::judge::Judge;
use super::promises::{Line, Promise};
use super::reads::{is_kept, matches};
use crate::content::{Event, Id};
use crate::history::{Call, Filter, Keys};
use crate::questions::{Nodes, Question};
use crate::rows::Row;

/// The nodes that belong in an answer if they are saved, by position, each with the events that it comes with.
type Scope<'a> = BTreeMap<usize, Vec<&'a Event>>;

fn scope<'a>(forest: &Forest<'a>, question: &Question, got: &Nodes) -> (Promise, Scope<'a>) {
    let with_events = |positions: &mut dyn Iterator<Item = usize>, filter: &Filter| -> Scope<'a> {
        let events = |position: usize| forest.places[position].node.content.events.iter();
        positions.map(|at| (at, events(at).filter(|event| matches(filter, event)).collect())).collect()
    };
    match question {
        Question::Children { parent, filter } => {
            let subtree = forest.subtree(Some(*parent));
            let inside = |position: usize| subtree.contains(&position).then_some(position);
            let mut children =
                std::iter::successors(inside(subtree.start + 1), |&at| inside(forest.places[at].end));
            (Promise::Children, with_events(&mut children, filter))
        }
        Question::Search { filter, selection } => {
            let mut scope = Scope::new();
            forest
                .selected(filter, selection)
                .into_iter()
                .for_each(|(at, event)| scope.entry(at).or_default().push(event));
            (Promise::Selections, scope)
        }
        Question::Paths { leaves, query, .. } => {
            let is_kept = |&at: &usize| is_kept(query, forest.places[at].depth, forest.places[at].node);
            let kept = |&leaf| forest.ancestry(leaf).filter(is_kept).take(query.last.unwrap_or(usize::MAX));
            let positions = BTreeSet::from_iter(leaves.iter().flat_map(kept));
            (Promise::Unions, with_events(&mut positions.into_iter(), &query.filter))
        }
        // Only the parts together are whole, so the rest of the subtree is of no interest.
        Question::Part { under, .. } => {
            let subtree = forest.subtree(*under);
            let mut named = got.ids().filter_map(|id| forest.position(id)).filter(|at| subtree.contains(at));
            (Promise::Exports, with_events(&mut named, &Filter::default()))
        }
        Question::Export { under } => {
            (Promise::Exports, with_events(&mut forest.subtree(*under), &Filter::default()))
        }
        Question::Nodes { ids } => (
            Promise::Exports,
            with_events(&mut ids.iter().filter_map(|&id| forest.position(id)), &Filter::default()),
        ),
        Question::Counts { .. }
        | Question::Sql { .. }
        | Question::Bugs { .. }
        | Question::Signatures
        | Question::Causes { .. }
        | Question::Outcomes { .. }
        | Question::Plan { .. } => (Promise::Errors, Scope::new()),
    }
}

impl Judge<'_> {
    pub fn listing(&mut self, line: Line, question: &Question, got: &Nodes) {
        let forest = self.forest();
        let (promise, scope) = scope(&forest, question, got);
        let (follower, limit, is_whole) = match &line.call {
            Call::Gathered { follower, .. } => (*follower, None, true),
            Call::Ask { paging, .. } => {
                (None, paging.limit, matches!(question, Question::Paths { .. } | Question::Export { .. }))
            }
            _ => return,
        };
        let (promise, ids) = (follower.map_or(promise, |_| Promise::Follows), Vec::from_iter(got.ids()));
        let keys = if let Question::Paths { query, .. } = question { query.keys } else { None };
        self.rows(line, promise, &forest, &scope, keys, got);
        let is_paged = matches!(question, Question::Children { .. } | Question::Search { .. });
        let fits = (!is_paged || ids.is_sorted())
            && limit.is_none_or(|limit| ids.len() <= limit)
            && !matches!(question, Question::Nodes { ids: asked } if asked.len() != ids.len())
            && got.planned.is_none_or(|planned| planned == ids.len() as u64)
            && (!matches!(question, Question::Search { .. }) || got.cursor.is_some() != got.since.is_some());
        self.findings.require(promise, fits, line, || {
            format!("{} rows are out of order, or do not fit their limit, plan or tokens", ids.len())
        });

        // A follower's searches count as one answer that grows.
        let (mut seen, mut skipped) =
            follower.and_then(|follower| self.followed.remove(&follower)).unwrap_or_default();
        let in_scope = || scope.keys().map(|&position| forest.places[position].id);
        if let Call::Gathered { from_now: true, .. } = line.call {
            self.findings.require(promise, ids.is_empty(), line, || "since=now gives nodes".into());
            (seen, skipped) =
                (in_scope().filter(|&id| self.must_see(line, id, line.start)).collect(), line.end);
        }
        let tree = self.tree;
        let lacks = |id: Id, seen: &HashSet<Id>| !seen.contains(&id) && tree.nodes[&id].possible >= skipped;
        let parent_in_scope = |id: Id| {
            let parent =
                forest.places[forest.position(id)?].parent.filter(|parent| scope.contains_key(parent))?;
            Some(forest.places[parent].id)
        };
        let lacks_parent =
            |id: Id, seen: &HashSet<Id>| parent_in_scope(id).is_some_and(|parent| lacks(parent, seen));
        let is_union = matches!(question, Question::Paths { .. });
        let misplaced =
            ids.iter().filter(|&&id| (is_union && lacks_parent(id, &seen)) | !seen.insert(id)).last();
        let misplaced = misplaced.or_else(|| ids.iter().find(|&&id| is_whole && lacks_parent(id, &seen)));
        self.findings.require(promise, misplaced.is_none(), line, || {
            format!("node {misplaced:?} came twice, or without its parent")
        });
        if is_whole {
            in_scope().for_each(|id| self.sighting(line, id, line.start, !lacks(id, &seen)));
            // These are proven by the reply itself.
            let top = if let Question::Export { under } = question { *under } else { None };
            let due = self.closure(line, ids.iter().copied().chain(question.subjects()));
            let missing = Vec::from_iter(
                in_scope()
                    .filter(|&id| (is_union || due.contains(&id) || Some(id) == top) && lacks(id, &seen)),
            );
            self.findings.require(promise, missing.is_empty(), line, || format!("{missing:?} are missing"));
        }
        if let Some(follower) = follower {
            self.followed.insert(follower, (seen, skipped));
        }
    }

    /// Each row belongs in the answer, with its depth, parent, key and events.
    fn rows(
        &mut self,
        line: Line,
        promise: Promise,
        forest: &Forest,
        scope: &Scope,
        keys: Option<Keys>,
        got: &Nodes,
    ) {
        let hash = |id: Id| {
            let position = forest.position(id).ok_or(id)?;
            let (place, events) = (&forest.places[position], scope.get(&position).ok_or(id)?);
            let key = Keys::shown(keys, place.node.content.key.as_deref(), !events.is_empty());
            let row = Row::new(place.depth, id, key, events.iter().copied());
            Ok(Nodes::hash_of(row, place.node.parent))
        };
        let right: Result<u64, Id> =
            got.ids().try_fold(0, |sum: u64, id| hash(id).map(|hash| sum.wrapping_add(hash)));
        self.findings.require(promise, right == Ok(got.hash), line, || match right {
            Ok(_) => "a row has the wrong depth, parent, key or events".into(),
            Err(id) => format!("node {id} does not belong in the answer"),
        });
    }
}
