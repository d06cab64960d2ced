//! Builds a share from its parcels.

use std::sync::Arc;

use rootline_protocol::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Delivery;
use super::rounds::Contents;
use crate::levels::build::Job;
use crate::levels::build::climb::{Climbed, UNKNOWN};
use crate::levels::build::gather::Gathered;
use crate::levels::build::stretches::Stretch;
use crate::skiptree::Link;

/// What need not be read from blocks.
#[derive(Default)]
pub struct Received {
    pub climbed: Climbed,
    pub payloads: Gathered,
}

/// A delivery whose stretches have been read.
pub struct Expected {
    pub delivery: Delivery,
    /// By plan, the index of its first node.
    starts: FxHashMap<u16, u32>,
    nodes: usize,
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
            self.copy_arranged(&Arc::new(stretches), Some(Expected { delivery, starts, nodes })).await?;
        }
        Ok(marks)
    }

    pub(in crate::levels::build) async fn open_delivery(&self, expected: Expected) -> Result<Received> {
        let Expected { delivery, starts, nodes } = expected;
        let parcels = self.read_parcels::<Contents>(delivery.nodes).await?;
        let sort = move || {
            let mut received = Received::default();
            let Climbed { ids, tops } = &mut received.climbed;
            ids.resize(nodes, UNKNOWN);
            for parcel in parcels {
                let (mut positions, mut first_position) = (Vec::with_capacity(parcel.payloads.len()), 0);
                for (first_id, chain) in parcel.chains {
                    // Its stretches may be lost.
                    let start = starts.get(&chain.lot.plan).map(|start| start + chain.index);
                    for (step, index) in start.map_or(0..0, |start| start..start + chain.nodes).enumerate() {
                        ids[index as usize] = first_id + step as u64;
                        positions.push((index, first_position + step));
                    }
                    first_position += chain.nodes as usize;
                }
                tops.extend(parcel.tops);
                received.payloads.add(parcel.payloads, positions);
            }
            received
        };
        Ok(self.runtime().compute(usize::MAX, sort).await)
    }
}
