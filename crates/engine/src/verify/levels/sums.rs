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
use crate::format::levels::{Place, SpanRow};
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

/// By the span's last node.
pub type Read = FxHashMap<NodeId, Outcome<Summary>>;

/// Reads the copies of those rows that have one. A copy that disagrees with itself or its row is damaged.
pub async fn read(tree: &Arc<Tree>, rows: impl Iterator<Item = &SpanRow>) -> Result<Read> {
    let placed = rows.filter_map(|row| Some((row.place?, row.clone())));
    let placed = placed.sorted_unstable_by_key(|(place, _)| (place.file, place.body.start)).collect_vec();
    let read = async |spans: &[(Place, SpanRow)]| {
        let mut read = Read::default();
        let mut pending = vec![spans];
        while let Some(spans) = pending.pop() {
            let ids = spans.iter().map(|(_, row)| row.key.node.id);
            match damage(read_together(tree, spans.to_vec()).await)? {
                Ok(summaries) => read.extend(ids.zip(summaries)),
                Err(Fault::Damaged(_)) if spans.len() > 1 => {
                    pending.extend(spans.chunks(spans.len().div_ceil(4)))
                }
                Err(fault) => read.extend(ids.map(|id| (id, Err(fault.clone())))),
            }
        }
        Ok(read)
    };
    let requests = store::neighbours(&placed, BULK_GAP_BYTES, |(place, _)| (place.file, place.body));
    stream::iter(requests.map(read).collect_vec()).buffer_unordered(READS_IN_FLIGHT).try_concat().await
}

async fn read_together(tree: &Tree, spans: Vec<(Place, SpanRow)>) -> Outcome<Vec<Outcome<Summary>>> {
    let file = Folder::Levels(tree.id).data(spans[0].0.file);
    let read = |section: fn(&Place) -> Extent| {
        let extents = spans.iter().map(|(place, _)| section(place)).collect();
        tree.storage.store.read_frames(file, extents, |frame| unframe(&frame).is_some().then_some(frame))
    };
    let (heads, bodies) = tokio::try_join!(read(|place| place.head), read(|place| place.body))?;
    let work = spans.iter().map(|(place, _)| place.weight as usize).sum();
    let summarise = move || {
        let summaries =
            spans.iter().zip(heads).zip(bodies).map(|(((_, row), head), body)| summary(row, &head, &body));
        summaries.map(|summary| summary.ok_or_else(|| Fault::Damaged(file.path().into()))).collect()
    };
    Ok(tree.storage.runtime.compute(work, summarise).await)
}

fn summary(row: &SpanRow, head: &[u8], body: &Bytes) -> Option<Summary> {
    let head = SpanHead::decode(head)?;
    let (ids, nodes) = (head.ids()?, head.rows(Some(body))?);
    let is_right = nodes.depths.iter().copied().eq(row.depths())
        && head.depths() == row.depths()
        && head.parent == row.links.last().map(|top| top.id)
        && [head.id_at(row.key.node.depth), nodes.ids.last().copied()] == [Some(row.key.node.id); 2]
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
