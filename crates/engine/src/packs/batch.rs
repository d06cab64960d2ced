//! Gathers the events of many stretches, as a shuffle.
//!
//! The stretches of interleaved lineages lie in all the blocks of the last many seconds. So a **batch** of
//! stretches, as large as memory allows, decodes each block once, and sorts the wanted nodes into compressed
//! bodies by **slice**. Only the slice that is being packed is expanded.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use rootline_protocol::{Error, Payloads, Result, Rows};

use super::cut::Cutting;
use super::errands::{Crew, Errand};
use super::stretches::Stretch;
use crate::format::contents::decode_body;
use crate::store::Reservation;
use crate::tree::Tree;
use crate::{chunks, id};

/// A slice's rows take this share of the packer's memory, and a batch has so many slices. One that is being
/// gathered then fits beside one that is compressed.
const SLICE_SHARE: u64 = 12;
const BATCH_SLICES: usize = 9;
/// An errand cuts about this many bytes, where each block also counts for [`BLOCK_BYTES`].
const ERRAND_BYTES: usize = 12 << 20;
const BLOCK_BYTES: usize = 24 << 10;
/// A slice is expanded in tasks of about this many bytes.
const TASK_BYTES: usize = 2 << 20;

pub struct Batch {
    slices: VecDeque<Slice>,
    _memory: Option<Reservation>,
}

struct Slice {
    /// Each with the source of every stay, unless it is too large to copy.
    stretches: Vec<(Arc<Stretch>, Option<Vec<Source>>)>,
    /// One from each errand.
    bodies: Vec<Bytes>,
}

/// Where a stay's nodes start among a slice's bodies.
#[derive(Clone, Copy, Default)]
struct Source {
    errand: u32,
    node: u32,
}

/// The bytes that copying a stretch takes; `None` if it is too large.
fn weight(tree: &Tree, stretch: &Stretch) -> Option<usize> {
    (stretch.bytes <= tree.context.settings.largest_pack_bytes).then(|| stretch.memory_bytes())
}

fn divide<'a>(tree: &Tree, stretches: &'a [Arc<Stretch>], slices: usize) -> Vec<&'a [Arc<Stretch>]> {
    let bytes = slices * (tree.context.pack_budget.bytes() / SLICE_SHARE) as usize;
    chunks::by_weight(stretches, bytes, |stretch| weight(tree, stretch).unwrap_or(0))
}

impl Batch {
    /// The stretches of each batch.
    pub fn divide<'a>(tree: &Tree, stretches: &'a [Arc<Stretch>]) -> Vec<&'a [Arc<Stretch>]> {
        divide(tree, stretches, BATCH_SLICES)
    }

    pub async fn gather(crew: &Arc<Crew>, stretches: &[Arc<Stretch>]) -> Result<Batch> {
        let (tree, context) = (crew.tree.clone(), &crew.tree.context);
        let bytes: usize = stretches.iter().filter_map(|stretch| weight(&tree, stretch)).sum();
        let mut memory = context.pack_budget.reserve(bytes as u64).await;
        let stretches = stretches.to_vec();
        let (mut slices, errands) =
            context.runtime.compute(bytes / 16, move || plan_errands(&tree, &stretches)).await;
        for bodies in crew.run::<Vec<Bytes>>(errands).await? {
            slices.iter_mut().zip_eq(bodies).for_each(|(slice, body)| slice.bodies.push(body));
        }
        let held: usize = slices.iter().flat_map(|slice| &slice.bodies).map(Bytes::len).sum();
        Ok(Batch {
            slices: slices.into(),
            _memory: memory.split(memory.num_permits() * held / bytes.max(held).max(1)),
        })
    }

    /// The next stretches, each with its rows unless it is too large to copy.
    pub async fn next_slice(&mut self, tree: &Tree) -> Result<Option<Vec<(Arc<Stretch>, Option<Rows>)>>> {
        let Some(Slice { stretches, bodies }) = self.slices.pop_front() else { return Ok(None) };
        let runtime = &tree.context.runtime;
        let decode = |body: Bytes| runtime.compute(3 * body.len(), move || decode_body(&body));
        let cut: Option<Vec<_>> = join_all(bodies.into_iter().map(decode)).await.into_iter().collect();
        let cut =
            Arc::new(cut.ok_or_else(|| Error::unavailable("an errand's result was damaged on its way"))?);

        let start = |task: &[(Arc<Stretch>, Option<Vec<Source>>)]| {
            let (task, cut) = (task.to_vec(), cut.clone());
            let with_rows = move |(stretch, sources): (Arc<Stretch>, Option<Vec<Source>>)| {
                let rows = sources.map(|sources| assemble(&stretch, &sources, &cut));
                (stretch, rows)
            };
            runtime.compute(TASK_BYTES, || task.into_iter().map(with_rows).collect_vec())
        };
        let tasks = chunks::by_weight(&stretches, TASK_BYTES, |(stretch, _)| stretch.memory_bytes());
        Ok(Some(join_all(tasks.into_iter().map(start).collect_vec()).await.into_iter().flatten().collect()))
    }
}

/// Puts all the stays in one block into the same errand, and notes where each will come back.
fn plan_errands(tree: &Tree, stretches: &[Arc<Stretch>]) -> (Vec<Slice>, Vec<(u16, Errand)>) {
    struct Want<'a> {
        cutting: Cutting,
        bytes: usize,
        source: &'a mut Source,
    }
    let with_sources = |stretch: &Arc<Stretch>| {
        (stretch.clone(), weight(tree, stretch).map(|_| vec![Source::default(); stretch.stays.len()]))
    };
    let begin =
        |slice: &[_]| Slice { stretches: slice.iter().map(with_sources).collect(), bodies: Vec::new() };
    let mut slices = divide(tree, stretches, 1).into_iter().map(begin).collect_vec();
    let (count, mut wants) = (slices.len(), Vec::new());
    for (slice, Slice { stretches, .. }) in (0..).zip(&mut slices) {
        for (stretch, sources) in stretches {
            let node_bytes = stretch.memory_bytes() / stretch.nodes() as usize;
            wants.extend(stretch.stays.iter().zip(sources.iter_mut().flatten()).map(|(stay, source)| Want {
                cutting: Cutting { stay: stay.clone(), slice },
                bytes: node_bytes * stay.positions.len(),
                source,
            }));
        }
    }
    wants.sort_unstable_by_key(|want| want.cutting.stay.block);

    let (mut errands, mut cuttings, mut filled, mut bytes) = (Vec::new(), Vec::new(), vec![0; count], 0);
    let mut wants = wants.into_iter().peekable();
    while let Some(Want { cutting, bytes: more, source }) = wants.next() {
        let (block, filled_nodes) = (cutting.stay.block, &mut filled[cutting.slice as usize]);
        *source = Source { errand: errands.len() as u32, node: *filled_nodes };
        *filled_nodes += cutting.stay.positions.len() as u32;
        cuttings.push(cutting);
        let next = wants.peek().map(|want| want.cutting.stay.block);
        bytes += more + if next == Some(block) { 0 } else { BLOCK_BYTES };
        if next.map(id::partition) != Some(id::partition(block))
            || (next != Some(block) && bytes >= ERRAND_BYTES)
        {
            errands.push((
                id::partition(block),
                Errand::Cut { cuttings: std::mem::take(&mut cuttings), slices: count },
            ));
            (filled, bytes) = (vec![0; count], 0);
        }
    }
    (slices, errands)
}

fn assemble(stretch: &Stretch, sources: &[Source], cut: &[Payloads]) -> Rows {
    let mut payloads = Payloads::with_capacity(stretch.nodes() as usize, stretch.bytes / 4 * 5);
    let mut ids = Vec::with_capacity(stretch.nodes() as usize);
    for (stay, &Source { errand, node }) in stretch.stays.iter().zip(sources).rev() {
        payloads.extend_from(&cut[errand as usize], node as usize..node as usize + stay.positions.len());
        ids.extend(stay.ids());
    }
    Rows { depths: (stretch.depth()..=stretch.anchor.depth).collect(), ids, payloads }
}
