//! A snapshot has whole batches, each with its parents and the earlier batches of its stream.

use std::collections::{BTreeMap, HashSet};

use super::judge::Judge;
use super::promises::Line;
use crate::content::Id;

/// Past these, the search for a snapshot gives up, and only the bounds of the counts are checked.
const MOST_IN_DOUBT: usize = 128;
const MOST_STEPS: usize = 3000;

impl Judge<'_> {
    /// All that a snapshot with these nodes must have too, less what was saved before the call.
    pub fn closure(&self, line: Line, shown: impl IntoIterator<Item = Id>) -> HashSet<Id> {
        let (mut waiting, mut all) = (Vec::from_iter(shown), HashSet::new());
        while let Some(id) = waiting.pop() {
            let node = self.tree.nodes.get(&id).filter(|node| !node.proven_before(line.start));
            let Some(node) = node.filter(|_| all.insert(id)) else { continue };
            waiting.extend(node.parent);
            waiting.extend((id > node.stream).then(|| id - 1));
            waiting.extend((node.possibly_last >= line.end).then_some(id + 1));
        }
        all
    }

    /// Whether some snapshot has just so many of each group's events. `in_doubt` has each event's node and group.
    pub fn has_snapshot<G: Ord + Copy>(
        &self,
        line: Line,
        in_doubt: &[(Id, G)],
        wanted: &BTreeMap<G, i64>,
    ) -> bool {
        if in_doubt.len() > MOST_IN_DOUBT {
            return true;
        }
        // Each set of events is a mask.
        let those = |holds: &dyn Fn(&(Id, G)) -> bool| {
            in_doubt.iter().rev().fold(0u128, |mask, event| mask << 1 | u128::from(holds(event)))
        };
        let needs = Vec::from_iter(in_doubt.iter().map(|&(id, _)| {
            let closure = self.closure(line, [id]);
            those(&|(other, _)| *other == id || closure.contains(other))
        }));
        let groups = Vec::from_iter(in_doubt.iter().map(|(_, group)| {
            (those(&|(_, other)| other == group), wanted.get(group).copied().unwrap_or(0))
        }));
        let mut choices = vec![(0u128, those(&|_| true))];
        for _ in 0..MOST_STEPS {
            let Some((taken, free)) = choices.pop() else { return false };
            let fits = |&(members, count): &(u128, i64)| {
                let [least, most] =
                    [taken, taken | free].map(|events| i64::from((events & members).count_ones()));
                (least..=most).contains(&count)
            };
            if !groups.iter().all(fits) {
                continue;
            }
            let Some(&needed) = needs.get(free.trailing_zeros() as usize) else { return true };
            choices.push((taken, free & (free - 1)));
            choices.extend((needed & !(taken | free) == 0).then_some((taken | needed, free & !needed)));
        }
        true
    }
}
