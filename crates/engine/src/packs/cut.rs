//! Cuts the wanted nodes out of a partition's blocks.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result};
use serde::{Deserialize, Serialize};

use super::stretches::Stay;
use crate::fault::broken_links;
use crate::format::contents::{decode_some, encode_body};
use crate::store::Trace;
use crate::tree::{Body, Partition};

/// A stay, and the slice that wants it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cutting {
    pub stay: Stay,
    pub slice: u32,
}

/// For each slice, the nodes of its cuttings as one body. The cuttings are sorted by block.
pub async fn cut(partition: &Arc<Partition>, cuttings: Vec<Cutting>, slices: usize) -> Result<Vec<Bytes>> {
    let blocks = cuttings.iter().map(|cutting| cutting.stay.block).dedup().collect_vec();
    let mut read = partition.bodies(&blocks).await?;
    if !cuttings.iter().all(|cutting| is_in_one(&read.0, &cutting.stay)) {
        // The node that climbed saw a merge that this one has not. Merges only join blocks.
        drop(read);
        partition.reload_manifest(&Trace::default()).await?;
        read = partition.bodies(&blocks).await?;
    }
    let (bodies, _memory) = read;
    let bytes = bodies.iter().map(|body| 3 * body.frame.len()).sum();
    partition.context.runtime.compute(bytes, move || cut_bodies(&bodies, &cuttings, slices)).await
}

fn is_in_one(bodies: &[Body], stay: &Stay) -> bool {
    let before = &bodies[..bodies.partition_point(|body| body.ids.start <= stay.block)];
    before.last().is_some_and(|body| stay.ids().end <= body.ids.end)
}

fn cut_bodies(bodies: &[Body], mut cuttings: &[Cutting], slices: usize) -> Result<Vec<Bytes>> {
    let mut slices = vec![Payloads::default(); slices];
    for Body { ids, frame } in bodies {
        let inside;
        (inside, cuttings) =
            cuttings.split_at(cuttings.partition_point(|cutting| cutting.stay.block < ids.end));
        let position = |id: NodeId| (id - ids.start) as usize;
        let wanted =
            inside.iter().map(|cutting| cutting.stay.ids()).map(|ids| position(ids.start)..position(ids.end));
        let payloads =
            decode_some(frame, position(ids.end), wanted).ok_or_else(|| broken_links(ids.start))?;
        let mut start = 0;
        for Cutting { stay, slice } in inside {
            slices[*slice as usize].extend_from(&payloads, start..start + stay.positions.len());
            start += stay.positions.len();
        }
    }
    Ok(slices.iter().map(|nodes| encode_body(nodes, 0..nodes.len()).into()).collect())
}
