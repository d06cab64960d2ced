//! Gathers the events of many stretches, as a shuffle.
//!
//! The stretches of interleaved lineages lie in all the blocks of the last many seconds. So a **batch** of
//! stretches, as large as memory allows, decodes each block once, and sorts the wanted nodes into compressed
//! bodies by **slice**. Only the slice that is being packed is expanded.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use rootline_protocol::{Error, NodeId, Payloads, Result, Rows};
use serde::{Deserialize, Serialize};

use super::errands::{Crew, Errand};
use super::stretches::{Stay, Stretch};
use crate::fault::broken_links;
use crate::format::contents::{decode_body, decode_some, encode_body};
use crate::runtime::Runtime;
use crate::store::Trace;
use crate::tree::{Body, Partition};
use crate::{chunks, id};

/// An errand cuts about this many bytes, where each block also counts for [`BLOCK_BYTES`].
const ERRAND_BYTES: usize = 12 << 20;
const BLOCK_BYTES: usize = 24 << 10;
/// A slice is expanded in tasks of about this many bytes.
const TASK_BYTES: usize = 2 << 20;

/// A stay, and the slice that wants it.
#[derive(Serialize, Deserialize)]
pub struct Cutting {
    stay: Stay,
    slice: u32,
}

/// The nodes that some stretches want, compressed.
pub struct Slice {
    stretches: Vec<Arc<Stretch>>,
    /// One from each errand.
    bodies: Vec<Bytes>,
    /// For each stay of each stretch: its errand, and where it starts in that body.
    sources: Vec<(u32, u32)>,
}

pub async fn gather(crew: &Crew, slices: Vec<Vec<Arc<Stretch>>>) -> Result<Vec<Slice>> {
    let begin = |stretches: Vec<Arc<Stretch>>| {
        let stays = stretches.iter().map(|stretch| stretch.stays.len()).sum();
        Slice { stretches, bodies: Vec::new(), sources: vec![(0, 0); stays] }
    };
    let mut slices = slices.into_iter().map(begin).collect_vec();
    let bytes = slices.iter().map(|slice| 64 * slice.sources.len()).sum();
    let plan = move || (plan_errands(&mut slices), slices);
    let (errands, mut slices) = crew.tree.context.runtime.compute(bytes, plan).await;
    for bodies in crew.run::<Vec<Bytes>>(errands).await? {
        slices.iter_mut().zip_eq(bodies).for_each(|(slice, body)| slice.bodies.push(body));
    }
    Ok(slices)
}

/// Puts all the stays in one block into the same errand, and notes where each will come back.
fn plan_errands(slices: &mut [Slice]) -> Vec<(u16, Errand)> {
    struct Want {
        cutting: Cutting,
        source: u32,
        bytes: u32,
    }
    let mut wants = Vec::with_capacity(slices.iter().map(|slice| slice.sources.len()).sum());
    for (slice, Slice { stretches, .. }) in (0..).zip(&*slices) {
        let stays = stretches.iter().flat_map(|stretch| {
            let node_bytes = stretch.bytes / stretch.nodes() as usize + size_of::<Stay>();
            stretch.stays.iter().map(move |stay| (stay.clone(), (node_bytes * stay.positions.len()) as u32))
        });
        wants.extend((0..).zip(stays).map(|(source, (stay, bytes))| Want {
            cutting: Cutting { stay, slice },
            source,
            bytes,
        }));
    }
    let block = |want: &Want| want.cutting.stay.block;
    wants.sort_unstable_by_key(block);
    let blocks = wants.chunk_by(|a, b| block(a) == block(b)).collect_vec();
    let partition = |wants: &[Want]| id::partition(block(&wants[0]));
    let weight = |wants: &&[Want]| BLOCK_BYTES + wants.iter().map(|want| want.bytes as usize).sum::<usize>();

    let mut errands = Vec::new();
    let by_partition = blocks.chunk_by(|a, b| partition(a) == partition(b));
    for blocks in by_partition.flat_map(|blocks| chunks::by_weight(blocks, ERRAND_BYTES, weight)) {
        let (mut cuttings, mut filled) = (Vec::new(), vec![0; slices.len()]);
        for &Want { cutting: Cutting { ref stay, slice }, source, .. } in blocks.iter().copied().flatten() {
            slices[slice as usize].sources[source as usize] = (errands.len() as u32, filled[slice as usize]);
            filled[slice as usize] += stay.positions.len() as u32;
            cuttings.push(Cutting { stay: stay.clone(), slice });
        }
        errands.push((partition(blocks[0]), Errand::Cut { cuttings, slices: slices.len() }));
    }
    errands
}

/// For each slice, the nodes of its cuttings in their order, as a body.
pub async fn cut(partition: &Arc<Partition>, cuttings: Vec<Cutting>, slices: usize) -> Result<Vec<Bytes>> {
    // Merges only join blocks, so in the newest manifest each of those that were climbed lies in one block.
    partition.reload_manifest(&Trace::default()).await?;
    let blocks = cuttings.iter().map(|cutting| cutting.stay.block).dedup().collect_vec();
    let (bodies, _memory) = partition.bodies(&blocks).await?;
    let bytes = bodies.iter().map(|body| 3 * body.frame.len()).sum();
    partition.context.runtime.compute(bytes, move || cut_bodies(&bodies, &cuttings, slices)).await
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

impl Slice {
    /// The rows of each stretch.
    pub async fn expand(self, runtime: &Runtime) -> Result<Vec<Rows>> {
        let decode = |body: Bytes| runtime.compute(3 * body.len(), move || decode_body(&body));
        let cut: Option<Vec<_>> = join_all(self.bodies.into_iter().map(decode)).await.into_iter().collect();
        let cut =
            Arc::new(cut.ok_or_else(|| Error::unavailable("an errand's result was damaged on its way"))?);

        let mut sources = self.sources.into_iter();
        let start = |stretches: &[Arc<Stretch>]| {
            let stays = stretches.iter().map(|stretch| stretch.stays.len()).sum();
            let (stretches, cut, sources) =
                (stretches.to_vec(), cut.clone(), sources.by_ref().take(stays).collect_vec());
            let bytes = stretches.iter().map(|stretch| stretch.weight()).sum();
            runtime.compute(bytes, move || {
                let mut sources = &sources[..];
                let rows = |stretch: &Arc<Stretch>| {
                    assemble(
                        stretch,
                        sources.split_off(..stretch.stays.len()).expect("each stay has a source"),
                        &cut,
                    )
                };
                stretches.iter().map(rows).collect_vec()
            })
        };
        let tasks = chunks::by_weight(&self.stretches, TASK_BYTES, |stretch| stretch.weight());
        Ok(join_all(tasks.into_iter().map(start).collect_vec()).await.into_iter().flatten().collect())
    }
}

fn assemble(stretch: &Stretch, sources: &[(u32, u32)], cut: &[Payloads]) -> Rows {
    let mut payloads = Payloads::with_capacity(stretch.nodes() as usize, stretch.bytes / 4 * 5);
    let mut ids = Vec::with_capacity(stretch.nodes() as usize);
    for (stay, &(errand, start)) in stretch.stays.iter().zip(sources).rev() {
        payloads.extend_from(&cut[errand as usize], start as usize..start as usize + stay.positions.len());
        ids.extend(stay.ids());
    }
    Rows { depths: (stretch.depth()..=stretch.anchor.depth).collect(), ids, payloads }
}
