//! Every node that may ever have been saved, depth first, so that a subtree is a range of positions.
//!
//! Whether an event is selected depends only on its node's ancestors, which never change. So the answer in any snapshot
//! is the answer here, less the nodes that the snapshot lacks.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use super::model::{NEVER, Node, Tree};
use super::reads::matches;
use crate::content::{Event, Id};
use crate::history::Filter;
use crate::questions::Selection;

pub struct Place<'a> {
    pub id: Id,
    pub node: &'a Node<'a>,
    pub depth: u32,
    pub parent: Option<usize>,
    /// The position after its subtree.
    pub end: usize,
}

/// For each position, the depth of the nearest node at or above it that has some sort of event.
type Nearest = Rc<[Option<u32>]>;

#[derive(Default)]
pub struct Forest<'a> {
    pub places: Vec<Place<'a>>,
    positions: HashMap<Id, usize>,
    with_kind: HashMap<&'a str, Vec<usize>>,
    nearest: RefCell<HashMap<Filter, Nearest>>,
}

impl<'a> Forest<'a> {
    pub fn new(tree: &'a Tree<'a>) -> Self {
        let mut children = HashMap::<Option<Id>, Vec<_>>::new();
        for (&id, node) in tree.nodes.iter().filter(|(_, node)| node.possible != NEVER) {
            children.entry(node.parent).or_default().push((id, node));
        }
        let (mut forest, mut waiting) = (Self::default(), children.remove(&None).unwrap_or_default());
        while let Some((id, node)) = waiting.pop() {
            let (position, parent) =
                (forest.places.len(), node.parent.map(|parent| forest.positions[&parent]));
            let depth = parent.map_or(0, |parent| forest.places[parent].depth + 1);
            forest.places.push(Place { id, node, depth, parent, end: position + 1 });
            forest.positions.insert(id, position);
            node.content
                .events
                .iter()
                .for_each(|event| forest.with_kind.entry(&event.kind).or_default().push(position));
            waiting.extend(children.remove(&Some(id)).unwrap_or_default());
        }
        for position in (0..forest.places.len()).rev() {
            if let Place { parent: Some(parent), end, .. } = forest.places[position] {
                forest.places[parent].end = forest.places[parent].end.max(end);
            }
        }
        forest
    }

    pub fn position(&self, id: Id) -> Option<usize> {
        self.positions.get(&id).copied()
    }

    /// Of the whole forest, if there is no top.
    pub fn subtree(&self, top: Option<Id>) -> Range<usize> {
        let Some(top) = top else { return 0..self.places.len() };
        self.position(top).map_or(0..0, |top| top..self.places[top].end)
    }

    /// From the leaf up.
    pub fn ancestry(&self, leaf: Id) -> impl Iterator<Item = usize> {
        std::iter::successors(self.position(leaf), |&position| self.places[position].parent)
    }

    /// In order of position, and within a node in its own order.
    pub fn selected(&self, filter: &Filter, selection: &Selection) -> Vec<(usize, &'a Event)> {
        let subtree = self.subtree(selection.under);
        let mut candidates: Vec<usize> = match &filter.kinds {
            Some(kinds) => {
                kinds.iter().filter_map(|kind| self.with_kind.get(kind.as_str())).flatten().copied().collect()
            }
            None => subtree.clone().collect(),
        };
        candidates.retain(|position| subtree.contains(position));
        candidates.sort();
        candidates.dedup();

        let condition = |(kinds, wanted): (&Option<Vec<String>>, bool)| {
            let contains = selection.preceded_by_contains.clone();
            let earlier = Filter { kinds: Some(kinds.clone()?), contains, ..Filter::default() };
            Some((self.nearest(&earlier), earlier, wanted))
        };
        let conditions = [(&selection.preceded_by, true), (&selection.not_preceded_by, false)].map(condition);
        let mut selected = Vec::new();
        for position in candidates {
            let Place { node, depth, parent, .. } = self.places[position];
            for (index, event) in node.content.events.iter().enumerate() {
                let holds = |(nearest, earlier, wanted): &(Nearest, Filter, bool)| {
                    let is_near = |above: u32| selection.within.is_none_or(|most| depth - above <= most);
                    let in_own_node =
                        node.content.events[..index].iter().any(|event| matches(earlier, event));
                    *wanted == (in_own_node || parent.and_then(|parent| nearest[parent]).is_some_and(is_near))
                };
                if matches(filter, event) && conditions.iter().flatten().all(holds) {
                    selected.push((position, event));
                }
            }
        }
        selected
    }

    fn nearest(&self, filter: &Filter) -> Nearest {
        let walk = || {
            let mut nearest = Vec::<Option<u32>>::with_capacity(self.places.len());
            for Place { node, depth, parent, .. } in &self.places {
                let own = node.content.events.iter().any(|event| matches(filter, event)).then_some(*depth);
                nearest.push(own.or_else(|| nearest[(*parent)?]));
            }
            nearest.into()
        };
        self.nearest.borrow_mut().entry(filter.clone()).or_insert_with(walk).clone()
    }
}
