//! Numbers nodes by what they hold, so that the same forest gets one order whatever a file calls its nodes.
//!
//! They are ranked by key, as an edge list's rows are already. Equal or missing keys are ranked by a hash of the
//! subtrees of the node and of all its ancestors. Nodes that agree in that can trade places, and the forest stays the same.

use anyhow::{Result, anyhow};
use rootline_protocol::{Payloads, limits};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::forest::{Nodes, numbered};
use super::order::{self, NONE};
use super::spill::{DAMAGED, Records, Sorter};

/// As [`order::positions`] with ties going by rank, for a forest that has passed it. Gives `parents` back, which it
/// takes to stay within the same memory.
pub fn positions(nodes: &Nodes, parents: Vec<u32>) -> Result<(Vec<u32>, Vec<u32>)> {
    let ranked = rank(nodes, &parents)?;
    let mut ranks = vec![0; parents.len()];
    numbers(&ranked)?.into_iter().zip(0..).for_each(|(node, rank)| ranks[node as usize] = rank);
    let parents = renumber(parents, &ranks);
    drop(ranks);
    let by_rank = order::positions(&parents, limits::PATH_NODES).map_err(|_| anyhow!(DAMAGED))?;
    let (numbers, mut positions) = (numbers(&ranked)?, vec![0; parents.len()]);
    numbers.iter().zip(by_rank).for_each(|(&node, position)| positions[node as usize] = position);
    Ok((renumber(parents, &numbers), positions))
}

fn rank(nodes: &Nodes, parents: &[u32]) -> Result<Records> {
    let upward = order::children_first(parents).map_err(|_| anyhow!(DAMAGED))?;
    let mut hashes = Vec::with_capacity(parents.len());
    nodes.for_each(|payload| {
        hashes.push(xxh3_64(payload));
        Ok(())
    })?;
    let links = upward.iter().map(|&node| (node as usize, parents[node as usize]));
    let links = links.filter(|&(_, parent)| parent != NONE).map(|(node, parent)| (node, parent as usize));
    for (node, parent) in links.clone() {
        hashes[parent] = hashes[parent].wrapping_add(xxh3_64(&hashes[node].to_be_bytes()));
    }
    for (node, parent) in links.rev() {
        hashes[node] = xxh3_64_with_seed(&hashes[node].to_be_bytes(), hashes[parent]);
    }
    let (mut ranked, mut node) = (Sorter::new(), 0u32);
    nodes.for_each(|payload| {
        let payloads = Payloads::from_encoded(vec![payload.len() as u32], payload.into())
            .ok_or_else(|| anyhow!(DAMAGED))?;
        let key = payloads.get(0).key().unwrap_or_default();
        ranked.push(&numbered(key, hashes[node as usize]), &node.to_be_bytes())?;
        node += 1;
        Ok(())
    })?;
    ranked.finish()
}

/// The node of each rank.
fn numbers(ranked: &Records) -> Result<Vec<u32>> {
    let (mut ranked, mut numbers) = (ranked.read()?, Vec::new());
    while let Some((_, node)) = ranked.take()? {
        numbers.push(u32::from_be_bytes(node.try_into()?));
    }
    Ok(numbers)
}

fn renumber(parents: Vec<u32>, new_numbers: &[u32]) -> Vec<u32> {
    let mut renumbered = vec![NONE; parents.len()];
    for (&node, parent) in new_numbers.iter().zip(parents).filter(|&(_, parent)| parent != NONE) {
        renumbered[node as usize] = new_numbers[parent as usize];
    }
    renumbered
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::import::plan::tests::plan_of;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]

        #[test]
        fn the_digest_does_not_depend_on_ids(
            nodes in prop::collection::vec((any::<usize>(), "[ab]?"), 30),
            ids in Just(Vec::from_iter(0..30)).prop_shuffle(),
        ) {
            let digest = |ids: &[usize]| {
                let row = |(node, (pick, key)): (usize, &(usize, String))| {
                    let parent = (pick % (node + 1)).checked_sub(1).map(|parent| ids[parent].to_string());
                    format!("0,{},{},{key}\n", ids[node], parent.unwrap_or_default())
                };
                plan_of(&format!("depth,id,parent,key\n{}", String::from_iter(nodes.iter().enumerate().map(row)))).digest
            };
            prop_assert_eq!(digest(&ids), digest(&Vec::from_iter(0..30)));
        }
    }
}
