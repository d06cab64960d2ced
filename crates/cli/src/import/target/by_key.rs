//! Pairs by their keys the nodes of a file that has no ids, or only those of another program.
//!
//! The tree may have a key several times, as when it holds two campaigns. The file's other keys then say which is
//! meant: a parent never changes, so a node that is found once also settles its ancestors.

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use super::comparison::Comparison;
use super::refusals::{Difference, Why};
use super::saved::{Saved, SavedNodes};
use crate::import::plan::Parent;

impl Comparison<'_> {
    pub async fn pair_by_key(&mut self) -> Result<()> {
        let open = Vec::from_iter((0..self.partners.len()).filter(|&position| self.is_open(position)));
        if open.iter().all(|&position| self.contents[position].key.is_none()) {
            return Ok(());
        }
        let sought = |position: u32| {
            let content = self.contents[position as usize];
            self.is_open(position as usize).then(|| content.key.unwrap_or(content.whole))
        };
        let mut saved = self.tree.like(self.plan, sought, self.progress).await?;
        saved.0.retain(|node| !self.taken.contains(&node.id));
        let mut by_content = Vec::from_iter(&saved.0);
        by_content.sort_unstable_by_key(|node| (node.content.whole, node.parent));
        let repeated = self.repeated_keys();
        let has_own_key = |this: &Self, position: usize| {
            this.partners[position].is_none()
                && this.contents[position].key.is_some_and(|key| !repeated.contains(&key))
        };

        for &position in open.iter().rev() {
            if let [only] = equal_range(&by_content, |node| node.content.whole, self.contents[position].whole)
                && has_own_key(self, position)
            {
                self.pair(position, only.id);
            }
            self.pair_parent(position, &saved);
        }
        for &position in &open {
            let parent = self.saved_parent(position);
            if let Some(node) = self.partners[position].and_then(|id| saved.get(id)) {
                if parent != Some(node.parent) {
                    // It is refused below, where the cause that lies nearest to the root comes first.
                    self.partners[position] = None;
                    self.taken.remove(&node.id);
                }
            } else if let Some(parent) = parent.filter(|_| has_own_key(self, position)) {
                let place = (self.contents[position].whole, parent);
                match equal_range(&by_content, |node| (node.content.whole, node.parent), place) {
                    [] => {}
                    [only] => self.pair(position, only.id),
                    [first, ..] => return self.refuse(position, first.id, Why::SharedKey),
                }
            }
        }
        self.refuse_changed_keys(&open, &saved, &by_content, &repeated)
    }

    fn is_open(&self, position: usize) -> bool {
        self.partners[position].is_none() && self.plan.goes_by_key(position)
    }

    /// Only a file with ids can have any. Such a key names no node.
    fn repeated_keys(&self) -> FxHashSet<u64> {
        let mut keys =
            Vec::from_iter(self.contents[..self.plan.ids.len()].iter().filter_map(|content| content.key));
        keys.sort_unstable();
        keys.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect()
    }

    fn pair_parent(&mut self, position: usize, saved: &SavedNodes) {
        let above = self.partners[position].and_then(|id| saved.get(saved.get(id)?.parent?));
        if let (Parent::Planned(parent), Some(above)) = (self.parents[position], above)
            && self.is_open(parent as usize)
            && above.content == self.contents[parent as usize]
            && !self.taken.contains(&above.id)
        {
            self.pair(parent as usize, above.id);
        }
    }

    /// A new node must not have the key of a saved one that the file lacks.
    fn refuse_changed_keys(
        &self,
        open: &[usize],
        saved: &SavedNodes,
        by_content: &[&Saved],
        repeated: &FxHashSet<u64>,
    ) -> Result<()> {
        let left = saved.0.iter().filter(|node| !self.taken.contains(&node.id));
        let left = FxHashMap::from_iter(left.filter_map(|node| Some((node.content.key?, node.id))));
        for &position in open.iter().filter(|&&position| self.partners[position].is_none()) {
            let content = self.contents[position];
            let Some((key, &id)) = content.key.and_then(|key| left.get_key_value(&key)) else { continue };
            match equal_range(by_content, |node| node.content.whole, content.whole) {
                [] => return self.refuse(position, id, Why::SameKey(Difference::Events)),
                _ if repeated.contains(key) => {}
                [alike, ..] => return self.refuse(position, alike.id, Why::SameKey(Difference::Parent)),
            }
        }
        Ok(())
    }
}

/// `sorted` is in the order of `by`.
fn equal_range<'a, 'b, T: Ord>(
    sorted: &'a [&'b Saved],
    by: impl Fn(&Saved) -> T,
    value: T,
) -> &'a [&'b Saved] {
    let rest = &sorted[sorted.partition_point(|node| by(node) < value)..];
    &rest[..rest.partition_point(|node| by(node) == value)]
}
