//! A node without a partner is new if its birth and those of the saved nodes are known.
//!
//! Files of 0.9.0 and of other programs have no births, and neither have the nodes that came from them. Such a node may
//! be any that has the same parent, key and events, and the top of a subtree may have any parent. The two are surely different only if they have different ids in
//! one tree. Otherwise the plan is refused.
//!
//! Releases before 0.8.0 recorded no imports at all. So in a tree that may be so old, the birth of a root without a record
//! is unknown too.

use anyhow::Result;
use futures::{StreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{Code, NodeId, PathQuery};
use rustc_hash::{FxHashMap, FxHashSet};

use super::comparison::Comparison;
use super::refusals::{Lack, Why};
use super::saved::{Content, Saved};
use crate::births::{DRAWN_IDS, READS_IN_FLIGHT, TreeName};
use crate::exit::is_retryable;

impl Comparison<'_> {
    /// `source` is the tree that the plan was read from, unless it is a file.
    pub async fn refuse_doubts(&mut self, source: Option<&str>) -> Result<()> {
        let (plan, provenance, is_old) = (self.plan, self.provenance, self.tree.pinned.predates_births);
        let is_open = |at: usize| !plan.ids.is_empty() && self.partners[at].is_none();
        let is_decided = |at: usize| provenance.knows_all_births && plan.true_birth(at).is_some();
        // Nodes below a new one are new too, unless the tree has them in a subtree.
        let place = |position: u32| {
            let at = position as usize;
            let parent = self.saved_parent(at).filter(|_| is_open(at))?;
            if is_decided(at) && !(is_old && parent.is_none()) {
                return None;
            }
            let (content, is_top) = (self.contents[at], plan.tops.binary_search(&position).is_ok());
            Some(if is_top { content.whole } else { content.below(parent) })
        };
        let mut saved = self.tree.like(plan, place, self.progress).await?.0;
        let undecided = || (0..plan.nodes as usize).filter(|&at| is_open(at) && !is_decided(at));
        let tops = undecided().next().map(|_| provenance.tops.clone()).unwrap_or_default();
        let tops = self.tree.with_ids(tops, self.progress).await?.0;
        let of_tops = FxHashSet::from_iter(tops.iter().map(|top| top.content.whole));
        let like_tops = undecided().filter(|&at| of_tops.contains(&self.contents[at].whole));
        saved.extend(tops);
        // The nodes of one place and one tree of birth are all in the same doubt.
        let mut places = FxHashMap::<u64, FxHashMap<Option<TreeName>, usize>>::default();
        let placed = (0..plan.nodes).filter_map(|position| Some((position as usize, place(position)?)));
        for (position, place) in placed.chain(like_tops.map(|at| (at, self.contents[at].below(None)))) {
            places
                .entry(place)
                .or_default()
                .entry(plan.birth(position).map(|birth| birth.tree))
                .or_insert(position);
        }
        let (mut sources, mut asked) = (source.map(|tree| vec![tree.to_owned()]), FxHashSet::default());
        for node in saved.iter().filter(|node| !self.taken.contains(&node.id)) {
            let own_places = [node.content.below(node.parent), node.content.whole];
            for &position in
                own_places.iter().filter_map(|place| places.get(place)).flat_map(|all| all.values())
            {
                if self.are_two(position, node) {
                    continue;
                }
                let trees = match &sources {
                    Some(trees) => trees,
                    None => {
                        sources.insert(trees_with(&self.tree.client, plan.ids[position], node.content).await?)
                    }
                };
                let found = self.other_names_of(trees, node, &mut asked).await?;
                self.synonyms.extend(found.into_iter().map(|name| (plan.tree, name)));
                if !self.are_two(position, node) {
                    return self.refuse(position, node.id, Why::LooksAlike(self.lack_of(node)));
                }
            }
        }
        Ok(())
    }

    fn may_be_an_old_import(&self, node: &Saved) -> bool {
        self.tree.pinned.predates_births && node.parent.is_none() && !self.provenance.has_record_of(node.id)
    }

    fn lack_of(&self, node: &Saved) -> Lack {
        let saved = node.id;
        let has_id =
            || self.provenance.names_of(saved).any(|name| name.id != saved && DRAWN_IDS.contains(&name.id));
        match self.provenance.knows_birth_of(saved) {
            _ if self.may_be_an_old_import(node) => Lack::Record,
            true => Lack::SourcesBirth,
            false if has_id() => Lack::SavedBirth,
            false => Lack::SavedId,
        }
    }

    /// For nodes that no name has paired.
    fn are_two(&self, position: usize, node: &Saved) -> bool {
        let saved = node.id;
        let knows_birth = self.provenance.knows_birth_of(saved) && !self.may_be_an_old_import(node);
        let have_one_tree =
            |ours: TreeName, theirs: TreeName| ours == theirs || self.synonyms.contains(&(ours, theirs));
        (self.plan.true_birth(position).is_some() && knows_birth)
            || (self.provenance.names_of(saved))
                .any(|theirs| self.plan.names(position).any(|ours| have_one_tree(ours.tree, theirs.tree)))
    }

    /// What the records call the plan's source, which is one of the `trees`, as far as this node's ids show that.
    async fn other_names_of(
        &self,
        trees: &[String],
        node: &Saved,
        asked: &mut FxHashSet<TreeName>,
    ) -> Result<Vec<TreeName>> {
        let mut found = Vec::new();
        for name in self.provenance.names_of(node.id).filter(|name| asked.insert(name.tree)) {
            for tree in trees {
                found.extend(has(&self.tree.client, tree, name.id, node.content).await?.then_some(name.tree));
            }
        }
        Ok(found)
    }
}

/// The cluster's trees that have a file's node. There are several if one was restored under another name.
pub(super) async fn trees_with(client: &Client, id: NodeId, content: Content) -> Result<Vec<String>> {
    let ask = async |tree: String| (has(client, &tree, id, content).await, tree);
    let mut answers = stream::iter(client.list_trees().await?).map(ask).buffer_unordered(READS_IN_FLIGHT);
    let (mut trees, mut unanswered) = (Vec::new(), None);
    while let Some((answer, tree)) = answers.next().await {
        match answer {
            Ok(true) => trees.push(tree),
            Err(error) if is_retryable(&error) => unanswered = Some((error, tree)),
            // A tree that is dropped or damaged counts as one in another cluster.
            _ => {}
        }
    }
    match unanswered.filter(|_| trees.is_empty()) {
        Some((error, tree)) => Err(error.context(format!("cannot tell whether the file is from {tree}"))),
        None => Ok(trees),
    }
}

/// Whether the tree has drawn this id. Only the key is compared, since an export may leave events out.
async fn has(client: &Client, tree: &str, id: NodeId, content: Content) -> Result<bool> {
    if !DRAWN_IDS.contains(&id) {
        return Ok(false);
    }
    match client.path(tree, id, &PathQuery { last: Some(1), ..PathQuery::default() }).await {
        Err(error) if matches!(error.code, Code::UnknownNode | Code::Removed) => {
            Ok(error.code == Code::Removed)
        }
        path => Ok(Content::of(path?.rows.payloads.get(0)).key == content.key),
    }
}
