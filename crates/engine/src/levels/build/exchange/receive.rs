//! Builds a share from its parcels.

use std::sync::Arc;

use rootline_protocol::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Delivery;
use super::rounds::Gathered;
use crate::levels::build::Job;
use crate::levels::build::climb::{Climbed, UNKNOWN};
use crate::levels::build::gather::{Bucket, Chunk};
use crate::levels::build::stretches::Stretch;
use crate::skiptree::Link;

/// What need not be read from blocks.
#[derive(Default)]
pub struct Received {
    pub climbed: Climbed,
    pub payloads: Arc<Bucket>,
}

/// A delivery whose stretches have been read.
pub struct Expected {
    pub delivery: Delivery,
    /// By plan, the index of its first node.
    starts: FxHashMap<u16, u32>,
    nodes: u32,
}

impl Job {
    /// Returns those of the `marks` that the delivery lacks.
    pub(in crate::levels::build) async fn receive(
        &self,
        delivery: Delivery,
        mut marks: Vec<Link>,
    ) -> Result<Vec<Link>> {
        let (mut stretches, mut starts, mut nodes) = (Vec::new(), FxHashMap::default(), 0);
        for (plan, lot) in self.read_parcels::<(u16, Vec<Stretch>)>(delivery.stretches.clone()).await? {
            starts.insert(plan, nodes as u32);
            nodes += lot.iter().map(|stretch| stretch.depths().len()).sum::<usize>();
            stretches.extend(lot);
        }
        // A node with more memory may have planned it.
        if delivery.bytes.max(stretches.iter().map(Stretch::plain_bytes).sum())
            <= self.memory.held.bytes() / 2
        {
            let ends = FxHashSet::from_iter(stretches.iter().map(|stretch| stretch.end));
            marks.retain(|mark| !ends.contains(mark));
            self.copy_arranged(
                &Arc::new(stretches),
                Some(Expected { delivery, starts, nodes: nodes as u32 }),
            )
            .await?;
        }
        Ok(marks)
    }

    pub(in crate::levels::build) async fn open_delivery(&self, expected: Expected) -> Result<Received> {
        let Expected { delivery, starts, nodes } = expected;
        let parcels = self.read_parcels::<Gathered>(delivery.nodes).await?;
        let sort = move || {
            let (mut climbed, mut chunks) =
                (Climbed { ids: vec![UNKNOWN; nodes as usize + 1], ..Climbed::default() }, Vec::new());
            for Gathered { chains, payloads, tops } in parcels {
                let mut indexes = Vec::with_capacity(payloads.len());
                for (first, chain) in chains {
                    let start = starts.get(&chain.lot.plan);
                    for (index, id) in (chain.index..chain.index + chain.nodes).zip(first..) {
                        // Those whose stretches are lost go past the end.
                        let index = start.map_or(nodes, |start| start + index);
                        climbed.ids[index as usize] = id;
                        indexes.push(index);
                    }
                }
                climbed.tops.extend(tops);
                chunks.push(Chunk::of(indexes, payloads));
            }
            (climbed, chunks)
        };
        let (climbed, chunks) = self.runtime().compute(usize::MAX, sort).await;
        Ok(Received { climbed, payloads: self.open_bucket(chunks, 0..nodes + 1, None).await.into() })
    }
}
