//! Pairs nodes by their births, and by the ids that earlier imports and copies have recorded.

use anyhow::Result;
use rootline_protocol::NodeId;
use rustc_hash::FxHashSet;

use super::Lookup;
use super::comparison::Comparison;
use super::refusals::Difference;
use super::saved::SavedNodes;
use crate::births::{Bearer, DRAWN_IDS, Name, Provenance, Records, TreeName};
use crate::import::plan::Parent;

/// How much it means that a saved node has one of a node's ids, from the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// It had that id in the same tree, so it is that node.
    SameTree,
    /// One side's tree is unknown. It is that node if it also has the same parent or the same content.
    DrawnId,
    /// Another program may number each file anew. Its ids count only if all that two files share agree.
    Counter,
}

#[derive(Clone, Copy)]
struct Candidate {
    /// The plan's.
    name: Name,
    bearer: Bearer,
    evidence: Evidence,
}

pub struct Changed {
    pub position: usize,
    /// In the tree.
    pub id: NodeId,
    pub difference: Difference,
}

impl Comparison<'_> {
    /// Returns the first node that the tree has with other content or another parent.
    pub async fn pair_by_name(&mut self) -> Result<Option<Changed>> {
        let (plan, positions) = (self.plan, 0..self.plan.ids.len());
        for &(id, saved) in &plan.outside {
            let names = self.provenance.names_of(saved).filter(|name| name.id == id);
            names.for_each(|name| self.learn(plan.tree, name.tree, true));
        }
        let candidates = positions.clone().flat_map(|position| self.candidates(position));
        let saved =
            self.tree.with_ids(candidates.map(|found| found.bearer.id).collect(), self.progress).await?;
        let (renumbered, mut candidates, mut changed) = (self.renumbered(&saved), Vec::new(), None);
        for position in positions {
            let counts = |found: &Candidate| {
                found.evidence != Evidence::Counter || !renumbered.contains(&found.bearer.source)
            };
            candidates.clear();
            candidates.extend(self.candidates(position).filter(counts));
            let Some((id, difference)) = self.choose(position, &candidates, &saved) else { continue };
            changed = changed.or(difference.map(|difference| Changed { position, id, difference }));
            self.pair(position, id);
            for &Candidate { name, bearer, evidence } in
                candidates.iter().filter(|found| found.bearer.id == id)
            {
                let is_own = name == Name { tree: plan.tree, id: plan.ids[position] };
                if evidence != Evidence::Counter {
                    self.learn(name.tree, bearer.source, is_own);
                } else if is_own && !bearer.source.is_real() {
                    self.source.get_or_insert(bearer.source);
                }
            }
        }
        Ok(changed)
    }

    /// `is_own`: `ours` is the tree of the plan's ids.
    fn learn(&mut self, ours: TreeName, recorded: TreeName, is_own: bool) {
        self.synonyms.insert((ours, recorded));
        if is_own {
            self.source = self.source.max(Some(recorded));
        }
    }

    /// Some of them may not be saved.
    fn candidates(&self, position: usize) -> impl Iterator<Item = Candidate> {
        let (provenance, birth) = (self.provenance, self.plan.true_birth(position));
        let of_name = move |name: Name| {
            // The tree may be the source itself, or have been restored from it.
            let is_unplaced = birth.is_none() && !name.tree.is_real() && DRAWN_IDS.contains(&name.id);
            let itself = Bearer { id: name.id, source: provenance.tree(), is_old: false };
            let bearers = provenance
                .bearers_of(name)
                .chain((name.tree == itself.source || is_unplaced).then_some(itself));
            bearers.map(move |bearer| {
                let evidence = match name.tree.is_real() && bearer.source.is_real() {
                    true => Evidence::SameTree,
                    false if DRAWN_IDS.contains(&name.id) => Evidence::DrawnId,
                    false => Evidence::Counter,
                };
                Candidate { name, bearer, evidence }
            })
        };
        self.plan.names(position).flat_map(of_name).filter(move |&Candidate { bearer, evidence, .. }| {
            let is_another =
                |birth| provenance.knows_birth_of(bearer.id) && provenance.births.of(bearer.id) != birth;
            evidence == Evidence::SameTree || bearer.is_old || !birth.is_some_and(is_another)
        })
    }

    /// The sources that have one of the plan's counters for another node.
    fn renumbered(&self, saved: &SavedNodes) -> FxHashSet<TreeName> {
        let mut sources = FxHashSet::default();
        for position in
            (0..self.plan.ids.len()).filter(|&position| !DRAWN_IDS.contains(&self.plan.ids[position]))
        {
            for Candidate { bearer, .. } in self.candidates(position) {
                let Some(node) = saved.get(bearer.id) else { continue };
                let is_placed = match self.parents[position] {
                    Parent::None => node.parent.is_none(),
                    Parent::Saved(id) => node.parent == Some(id),
                    Parent::Planned(parent) => {
                        self.candidates(parent as usize).any(|above| Some(above.bearer.id) == node.parent)
                    }
                };
                if !is_placed || node.content != self.contents[position] {
                    sources.insert(bearer.source);
                }
            }
        }
        sources
    }

    /// The saved node that is this one, and how it differs.
    fn choose(
        &self,
        position: usize,
        candidates: &[Candidate],
        saved: &SavedNodes,
    ) -> Option<(NodeId, Option<Difference>)> {
        let (parent, content) = (self.saved_parent(position), self.contents[position]);
        let same_nodes = candidates.iter().filter_map(|&Candidate { bearer, evidence, .. }| {
            let (node, is_certain) = (saved.get(bearer.id)?, evidence == Evidence::SameTree);
            let is_placed = parent == Some(node.parent);
            // The top of a subtree comes as a root. Earlier releases may have hung a node from its parent's twin.
            let may_lie_elsewhere = parent == Some(None) || (is_certain && bearer.is_old && parent.is_some());
            let difference = match node.content == content {
                true if is_placed || may_lie_elsewhere => None,
                true => Some(Difference::Parent),
                false if node.content.key == content.key => Some(Difference::Events),
                false => Some(Difference::Key),
            };
            let is_confirmed = is_placed || node.content == content;
            let is_same = is_certain || (is_confirmed && !self.taken.contains(&node.id));
            is_same.then_some((difference, !is_placed, evidence, node.id))
        });
        same_nodes.min().map(|(difference, .., id)| (id, difference))
    }
}

impl Lookup {
    /// The tree's node for each of these ids of a `source`, by which a later export names its nodes' parents.
    /// `None` for one that the records do not settle.
    pub async fn recorded(&self, source: TreeName, ids: &[NodeId]) -> Result<Vec<Option<NodeId>>> {
        let records = Records::list(&self.client, &self.tree, self.pinned.origin).await?.read_all().await?;
        let provenance = &Provenance::new(self.pinned.origin, &records);
        let bearers = |id: NodeId| {
            let is_telling = |tree: TreeName| DRAWN_IDS.contains(&id) || (tree.is_real() && tree == source);
            let recorded =
                provenance.bearers_of(Name { tree: source, id }).map(|bearer| (bearer.source, bearer.id));
            let mut all = Vec::from_iter(recorded.filter(|&(tree, _)| is_telling(tree)));
            if all.is_empty() && source.may_be(provenance.tree()) && is_telling(provenance.tree()) {
                all.push((provenance.tree(), id));
            }
            all
        };
        let saved = self.existing(ids.iter().flat_map(|&id| bearers(id)).map(|(_, id)| id).collect()).await?;
        let settle = |&id: &NodeId| {
            let mut all = bearers(id);
            all.retain(|(_, id)| saved.binary_search(id).is_ok());
            if all.iter().any(|&(tree, _)| tree == source) {
                all.retain(|&(tree, _)| tree == source);
            }
            all.first().map(|&(_, id)| id).filter(|&id| all.iter().all(|&(_, other)| other == id))
        };
        Ok(ids.iter().map(settle).collect())
    }
}
