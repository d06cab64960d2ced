//! Orders a forest depth first, each node followed by its largest subtree.
//!
//! ```text
//! a ─┬─ b                      a c d b
//!    └─ c ── d
//! ```
//!
//! A path leaves that order only by stepping into a subtree at most half as large, so it lies in at most
//! log2(nodes) ranges of ids.

/// In place of a parent or a child that does not exist.
pub const NONE: u32 = u32::MAX;

#[derive(Debug, PartialEq, Eq)]
pub enum Fault {
    /// Each node is followed by its parent, and the last one's is the first.
    Cycle(Vec<u32>),
    /// The path to this node is longer than allowed.
    TooDeep(u32),
}

/// The position of each node, given each node's parent. Ties go by node number, so the order depends on nothing else.
pub fn positions(parents: &[u32], longest_path: u32) -> Result<Vec<u32>, Fault> {
    let upward = children_first(parents)?;
    let parent_of = |node: u32| Some(parents[node as usize]).filter(|&parent| parent != NONE);
    let mut sizes = vec![1; parents.len()];
    let mut heaviest = vec![NONE; parents.len()];
    for &node in &upward {
        if let Some(parent) = parent_of(node) {
            sizes[parent as usize] += sizes[node as usize];
            let best = &mut heaviest[parent as usize];
            if *best == NONE || sizes[node as usize] > sizes[*best as usize] {
                *best = node;
            }
        }
    }
    // Once a node has its position, its size gives way to the end of the room left for its lighter children.
    let (mut positions, mut room_ends, mut roots_end) = (vec![0; parents.len()], sizes, parents.len() as u32);
    for &node in upward.iter().rev() {
        let size = room_ends[node as usize];
        let position = match parent_of(node) {
            Some(parent) if heaviest[parent as usize] == node => positions[parent as usize] + 1,
            parent => {
                let end = parent.map_or(&mut roots_end, |parent| &mut room_ends[parent as usize]);
                *end -= size;
                *end
            }
        };
        positions[node as usize] = position;
        room_ends[node as usize] = position + size;
    }
    let mut lengths = heaviest;
    for &node in upward.iter().rev() {
        lengths[node as usize] = parent_of(node).map_or(0, |parent| lengths[parent as usize]) + 1;
        if lengths[node as usize] > longest_path {
            return Err(Fault::TooDeep(node));
        }
    }
    Ok(positions)
}

/// Peels off leaves until nothing is left, or only cycles.
fn children_first(parents: &[u32]) -> Result<Vec<u32>, Fault> {
    let mut children = vec![0u32; parents.len()];
    for &parent in parents.iter().filter(|&&parent| parent != NONE) {
        children[parent as usize] += 1;
    }
    let mut order = Vec::with_capacity(parents.len());
    order.extend((0..parents.len() as u32).filter(|&node| children[node as usize] == 0));
    let mut next = 0;
    while let Some(&node) = order.get(next) {
        let parent = parents[node as usize];
        if parent != NONE {
            children[parent as usize] -= 1;
            if children[parent as usize] == 0 {
                order.push(parent);
            }
        }
        next += 1;
    }
    let Some(start) = children.iter().position(|&left| left > 0).map(|node| node as u32) else {
        return Ok(order);
    };
    let up = |&node: &u32| Some(parents[node as usize]).filter(|&parent| parent != start);
    Err(Fault::Cycle(std::iter::successors(Some(start), up).collect()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_largest_subtree_follows_its_parent() {
        assert_eq!(positions(&[NONE, 0, 0, 2], 3), Ok(vec![0, 3, 1, 2]));
    }

    #[test]
    fn a_cycle_is_named_without_what_hangs_from_it() {
        assert_eq!(positions(&[1, 2, 3, 1, NONE], 9), Err(Fault::Cycle(vec![1, 2, 3])));
        assert_eq!(positions(&[0], 9), Err(Fault::Cycle(vec![0])));
    }

    #[test]
    fn a_path_one_past_the_limit_is_refused() {
        assert_eq!(positions(&[NONE, 0, 0, 2], 2), Err(Fault::TooDeep(3)));
    }

    proptest! {
        #[test]
        fn parents_come_first_and_paths_lie_in_few_ranges(picks in prop::collection::vec(any::<u32>(), 1..300)) {
            let count = picks.len() as u32;
            // Parents have higher numbers; a pick past the last node makes a root.
            let parent = |(node, pick): (u32, &u32)| Some(node + 1 + pick % 9).filter(|&p| p < count).unwrap_or(NONE);
            let parents: Vec<u32> = (0..).zip(&picks).map(parent).collect();
            let positions = positions(&parents, count).unwrap();
            let mut sorted = positions.clone();
            sorted.sort();
            prop_assert_eq!(sorted, (0..count).collect::<Vec<_>>());
            for leaf in 0..count {
                let up = |&node: &u32| Some(parents[node as usize]).filter(|&parent| parent != NONE);
                let path: Vec<_> = std::iter::successors(Some(leaf), up).map(|n| positions[n as usize]).collect();
                prop_assert!(path.windows(2).all(|pair| pair[0] > pair[1]));
                prop_assert!(path.windows(2).filter(|pair| pair[0] != pair[1] + 1).count() as u32 <= count.ilog2());
            }
        }
    }
}
