//! Reduces a run to what marking needs: who is whose parent, and which nodes have an event that is kept.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use rootline_protocol::{NodeId, Result};
use serde::{Deserialize, Serialize};

use super::blocks::{self, FILES_IN_MEMORY};
use crate::base::fault::{Outcome, broken_links};
use crate::format::block::Head;
use crate::format::contents::decode_body;
use crate::format::life::KeptKinds;
use crate::format::soundness::if_sound;
use crate::lsm::{FileBlocks, Partition, StampedHead};

#[derive(Clone, Serialize, Deserialize)]
pub struct OutlineTask {
    pub slots: Range<u64>,
    pub keep: KeptKinds,
    /// It also reads every file whole, and checks its checksums.
    pub checks_files: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Outline {
    /// In the order of ids.
    pub chains: Vec<Chain>,
}

/// Consecutive ids, each the parent of the next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chain {
    pub first: NodeId,
    /// A root is its own.
    pub parent: NodeId,
    pub nodes: u32,
    /// A kept node's ancestors are kept, so these are the chain's first nodes.
    pub kept: u32,
}

impl Chain {
    pub fn ids(&self) -> Range<NodeId> {
        self.first..self.first + u64::from(self.nodes)
    }

    pub fn kept_ids(&self) -> Range<NodeId> {
        self.first..self.first + u64::from(self.kept)
    }
}

impl OutlineTask {
    pub async fn run(&self, partition: &Arc<Partition>, salt: u64) -> Outcome<Outline> {
        let (storage, runs) = (&partition.storage, blocks::runs(partition, &self.slots).await?);
        let kinds = &BTreeSet::from_iter(self.keep.0.keys().cloned());
        let outline = |file: FileBlocks| async move {
            let needs_body = |head: &Head| !head.contents.digest_has(Some(kinds));
            let (blocks, keep, kinds) =
                (blocks::read(file, needs_body).await?, self.keep.clone(), kinds.clone());
            let outline = move || {
                let mut chains = Vec::new();
                for (block, body) in &blocks {
                    let seeds = seeds(&block.head, body.as_ref(), (&keep, &kinds), salt);
                    let added = seeds.and_then(|seeds| add_chains(&mut chains, block, &seeds));
                    added.ok_or_else(|| broken_links(block.entry.first_id))?;
                }
                Result::<_>::Ok(chains)
            };
            Outcome::Ok(storage.runtime.compute(usize::MAX, outline).await?)
        };
        let chains =
            blocks::files(partition, &self.slots).map_ok(outline).try_buffered(FILES_IN_MEMORY).try_concat();
        let mut chains = chains.await?;
        chains.sort_by_key(|chain| chain.first);
        if self.checks_files {
            for file in runs.iter().flat_map(|run| &run.files).collect::<Vec<_>>() {
                storage.store.read_whole(partition.key.data(file.name), if_sound).await?;
            }
        }
        Ok(Outline { chains })
    }
}

/// The positions of the block's nodes that are kept for their own events. `None` if it is malformed.
fn seeds(
    head: &Head,
    body: Option<&Bytes>,
    (keep, kinds): (&KeptKinds, &BTreeSet<String>),
    salt: u64,
) -> Option<Vec<usize>> {
    if !head.contents.has_any(Some(kinds)) {
        return Some(Vec::new());
    }
    let nodes = head.topology.len();
    let payloads = match body {
        Some(body) => decode_body(body).filter(|payloads| payloads.len() == nodes)?,
        None => head.contents.digest(nodes)?,
    };
    let is_seed = |&node: &usize| {
        let id = head.ids().start + node as u64;
        payloads.get(node).events().any(|event| keep.keeps(event.kind, id, salt))
    };
    Some((0..nodes).filter(is_seed).collect())
}

fn add_chains(chains: &mut Vec<Chain>, block: &StampedHead, seeds: &[usize]) -> Option<()> {
    let places = block.head.topology.places()?;
    for node in block.nodes.iter().flat_map(|(nodes, _)| nodes.clone()) {
        let id = block.entry.first_id + node as u64;
        let parent = places[node].1.unwrap_or(id);
        if parent + 1 != id || chains.last().is_none_or(|last| last.ids().end != id) {
            chains.push(Chain { first: id, parent, nodes: 0, kept: 0 });
        }
        let chain = chains.last_mut()?;
        chain.nodes += 1;
        if seeds.binary_search(&node).is_ok() {
            chain.kept = chain.nodes;
        }
    }
    Some(())
}
