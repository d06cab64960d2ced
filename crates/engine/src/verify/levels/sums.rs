//! Order-free checksums of a span's nodes, each with its parent and payload: from its copy, and from the blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Payloads, Result};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::files::damage;
use crate::base::Budget;
use crate::base::fault::{Fault, Outcome};
use crate::base::id::mix;
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::contents::decode_body;
use crate::format::file::{BlockEntry, Extent};
use crate::format::levels::{Place, SpanCopy, SpanRow};
use crate::format::names::Folder;
use crate::format::span::SpanHead;
use crate::format::tally::Sum;
use crate::lsm::{Visit, Visitor};
use crate::skiptree::IdRuns;
use crate::store::{self, BULK_GAP_BYTES};

const READS_IN_FLIGHT: usize = 16;
const BUFFER_BYTES: u64 = 256 << 20;

pub struct Summary {
    pub ids: IdRuns,
    pub sum: Sum,
}

/// By the span's last node. A fault comes with the copy that has it.
pub type Read = FxHashMap<NodeId, Result<Summary, (Place, Fault)>>;

/// Reads the spans of those rows that are no holes. A copy that disagrees with itself or its row is damaged.
pub async fn read(tree: &Arc<Tree>, rows: impl Iterator<Item = &SpanRow>) -> Result<Read> {
    let (rows, at) = (rows.filter(|row| row.place.is_some()).collect_vec(), |copy: &SpanCopy| {
        (copy.place.file, copy.place.body.start)
    });
    let copies = rows.iter().flat_map(|row| row.copies()).sorted_unstable_by_key(at).dedup().collect_vec();
    let read = async |copies: &[SpanCopy]| {
        let (mut read, mut pending) = (FxHashMap::default(), vec![copies]);
        while let Some(copies) = pending.pop() {
            match damage(read_together(tree, copies.to_vec()).await)? {
                Ok(summaries) => read.extend(copies.iter().map(at).zip(summaries)),
                Err(Fault::Damaged(_)) if copies.len() > 1 => {
                    pending.extend(copies.chunks(copies.len().div_ceil(4)))
                }
                Err(fault) => read.extend(copies.iter().map(|copy| (at(copy), Err(fault.clone())))),
            }
        }
        Result::<_>::Ok(read)
    };
    let requests = store::neighbours(&copies, BULK_GAP_BYTES, |copy| (copy.place.file, copy.place.body));
    let read =
        stream::iter(requests.map(read).collect_vec()).buffer_unordered(READS_IN_FLIGHT).try_concat().await?;
    let join = |row: &SpanRow| {
        row.copies().try_fold(Summary { ids: IdRuns::default(), sum: Sum::default() }, |mut whole, copy| {
            let part = read[&at(&copy)].as_ref().map_err(|fault| (copy.place, fault.clone()))?;
            whole.ids.0.extend(part.ids.0.iter().cloned());
            whole.sum += part.sum;
            Ok(whole)
        })
    };
    Ok(rows.into_iter().map(|row| (row.key.node.id, join(row))).collect())
}

async fn read_together(tree: &Tree, spans: Vec<SpanCopy>) -> Outcome<Vec<Outcome<Summary>>> {
    let file = Folder::Levels(tree.id).data(spans[0].place.file);
    let read = |section: fn(&Place) -> Extent| {
        let extents = spans.iter().map(|copy| section(&copy.place)).collect();
        tree.storage.store.read_frames(file, extents, |frame| unframe(&frame).is_some().then_some(frame))
    };
    let (heads, bodies) = tokio::try_join!(read(|place| place.head), read(|place| place.body))?;
    let work = spans.iter().map(|copy| copy.place.weight as usize).sum();
    let summarise = move || {
        let summaries =
            spans.iter().zip(heads).zip(bodies).map(|((copy, head), body)| summary(copy, &head, &body));
        summaries.map(|summary| summary.ok_or_else(|| Fault::Damaged(file.path().into()))).collect()
    };
    Ok(tree.storage.runtime.compute(work, summarise).await)
}

fn summary(copy: &SpanCopy, head: &[u8], body: &Bytes) -> Option<Summary> {
    let head = SpanHead::decode(head)?;
    let (ids, nodes) = (head.ids()?, head.rows(Some(body))?);
    let is_right = nodes.depths.iter().copied().eq(copy.depths())
        && head.depths() == copy.depths()
        && head.parent == copy.top.map(|top| top.id)
        && [head.id_at(copy.end.depth), nodes.ids.last().copied()] == [Some(copy.end.id); 2]
        && ids.iter().eq(nodes.ids.iter().copied())
        && head_describes(&head, &nodes.payloads);
    let parents = [head.parent].into_iter().chain(ids.iter().map(Some));
    let sums = ids.iter().zip(parents).zip(nodes.payloads.iter());
    let sum = sums
        .flat_map(|((id, parent), payload)| [of_parent(id, parent), of_payload(id, payload.as_bytes())])
        .sum();
    is_right.then_some(Summary { ids, sum })
}

/// Whether the head has the body's kinds and their counts, and the digest all events of the kinds that it claims.
fn head_describes(head: &SpanHead, payloads: &Payloads) -> bool {
    let kinds = head.contents.kinds().map(|kind| (kind.name.as_bytes(), (kind.events, kind.in_digest)));
    let (mut kinds, mut digest, mut is_listed): (BTreeMap<_, _>, _, _) =
        (kinds.collect(), Payloads::default(), true);
    for payload in payloads.iter() {
        digest.push_filtered(payload, |event| match kinds.get_mut(event.kind) {
            Some((unseen, in_digest)) => {
                *unseen = unseen.wrapping_sub(1);
                *in_digest
            }
            None => std::mem::take(&mut is_listed),
        });
    }
    is_listed
        && kinds.values().all(|(unseen, _)| *unseen == 0)
        && head.rows(None).is_some_and(|rows| rows.payloads == digest)
}

/// The sum that each list of ids has in the blocks. An id that is in none adds nothing.
pub async fn of_blocks(tree: &Arc<Tree>, spans: Vec<IdRuns>) -> Result<Vec<Sum>> {
    tree.is_still_live().await?;
    let (sums, spans) = (Arc::new(Mutex::new(vec![Sum::default(); spans.len()])), Arc::new(spans));
    let add = |section: fn(&BlockEntry) -> Extent, sums_in: fn(&Visit<u32>) -> Option<Vec<Sum>>| {
        let (sums, spans, known) = (sums.clone(), spans.clone(), tree.clone());
        let wanted = move || {
            let nodes = (0..).zip(spans.iter()).flat_map(|(span, ids)| ids.iter().map(move |id| (id, span)));
            nodes.filter(|(id, _)| known.known_partition_of(*id).is_some()).collect()
        };
        let visit = move |visits: &[Visit<u32>]| {
            for visit in visits {
                let (found, mut sums) = (sums_in(visit).unwrap_or_default(), sums.lock());
                visit.wanted.iter().zip(found).for_each(|((_, span), sum)| sums[*span as usize] += sum);
            }
            Ok(())
        };
        tree.visit_blocks(wanted, Visitor { section, buffers: Arc::new(Budget::new(BUFFER_BYTES)), visit })
    };
    add(|entry| entry.head, parent_sums).await?;
    add(|entry| entry.body, payload_sums).await?;
    Ok(std::mem::take(&mut sums.lock()))
}

fn parent_sums(visit: &Visit<u32>) -> Option<Vec<Sum>> {
    let parents = Head::decode(visit.frame)?.topology.parents()?;
    visit
        .wanted
        .iter()
        .map(|&(id, _)| Some(of_parent(id, *parents.get((id - visit.entry.first_id) as usize)?)))
        .collect()
}

fn payload_sums(visit: &Visit<u32>) -> Option<Vec<Sum>> {
    let payloads =
        decode_body(visit.frame).filter(|payloads| payloads.len() as u64 == u64::from(visit.entry.nodes))?;
    Some(
        visit
            .wanted
            .iter()
            .map(|&(id, _)| of_payload(id, payloads.get((id - visit.entry.first_id) as usize).as_bytes()))
            .collect(),
    )
}

fn of_parent(id: NodeId, parent: Option<NodeId>) -> Sum {
    Sum(mix(mix(id) ^ parent.unwrap_or(id)))
}

fn of_payload(id: NodeId, payload: &[u8]) -> Sum {
    Sum(xxh3_64_with_seed(payload, id))
}
