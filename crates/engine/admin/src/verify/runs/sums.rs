//! Order-free checksums of nodes, each with its parent and payload: from a copy, and from the blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootline_protocol::{EventFilter, Keys, NodeId, Payloads, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::base::Budget;
use crate::base::id::mix;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::contents::decode_body;
use crate::format::span::SpanHead;
use crate::format::span_row::{Place, SpanCopy};
use crate::format::tally::Sum;
use crate::lsm::{Section, Visit, Visitor};
use crate::skiptree::IdRuns;

const BUFFER_BYTES: u64 = 256 << 20;

/// A whole copy's ids, and for each position the sum of the nodes before it.
type Checked = (IdRuns, Vec<Sum>);

pub fn check<'a>(copy: &SpanCopy, frame: impl Fn(Place) -> Option<&'a Bytes>) -> Option<Checked> {
    let (head, keys) = (SpanHead::decode(frame(copy.head)?)?, |keys| copy.keys(keys).and_then(&frame));
    let (ids, nodes) = (head.ids()?, head.all_rows(frame(copy.body)?, keys(Keys::All))?);
    let is_right = nodes.depths.iter().copied().eq(copy.held.clone())
        && head.depths() == copy.held
        && [head.id_at(copy.held.end - 1), nodes.ids.last().copied()] == [Some(copy.last_id); 2]
        && head.repeats(&nodes, frame(copy.body)?, keys(Keys::All))
        && head.contents.has_keys_apart() == keys(Keys::All).is_some()
        && head_describes(&head, keys(Keys::Matching), &nodes.payloads);
    let (parents, mut sums) = ([head.parent].into_iter().chain(ids.iter().map(Some)), vec![Sum::default()]);
    for ((id, parent), payload) in ids.iter().zip(parents).zip(nodes.payloads.iter()) {
        sums.push([sums[sums.len() - 1], of_node(id, parent, payload.as_bytes())].into_iter().sum());
    }
    is_right.then_some((ids, sums))
}

/// Whether the head has the body's kinds and their counts, and the digest all events of the kinds that it claims,
/// with their nodes' `keys`.
fn head_describes(head: &SpanHead, keys: Option<&Bytes>, payloads: &Payloads) -> bool {
    let kinds = head.contents.kinds().map(|kind| (kind.name.as_bytes(), (kind.events, kind.in_digest)));
    let (mut kinds, mut digest, mut is_listed): (BTreeMap<_, _>, _, _) =
        (kinds.collect(), Payloads::default(), true);
    let needed = if keys.is_some() { Keys::Matching } else { Keys::All };
    for payload in payloads.iter() {
        digest.push_narrowed(payload, needed, |event| match kinds.get_mut(event.kind) {
            Some((unseen, in_digest)) => {
                *unseen = unseen.wrapping_sub(1);
                *in_digest
            }
            None => std::mem::take(&mut is_listed),
        });
    }
    is_listed
        && kinds.values().all(|(unseen, _)| *unseen == 0)
        && head.rows(&EventFilter::default(), None, keys).is_some_and(|rows| {
            let mut stored = Payloads::default();
            rows.payloads.iter().for_each(|payload| stored.push_narrowed(payload, needed, |_| true));
            stored == digest
        })
}

/// The sum that each list of ids has in the blocks. An id that is in none adds nothing.
pub async fn of_blocks(tree: &Arc<Tree>, spans: Vec<IdRuns>) -> Result<Vec<Sum>> {
    tree.is_still_live().await?;
    let (sums, spans) = (Arc::new(Mutex::new(vec![Sum::default(); spans.len()])), Arc::new(spans));
    let add = |section: Section, sums_in: fn(&Visit<u32>) -> Option<Vec<Sum>>| {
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
        let [buffers, scratch] = [BUFFER_BYTES; 2].map(|bytes| Arc::new(Budget::new(bytes)));
        tree.visit_blocks(
            wanted,
            Visitor { section, buffers, scratch, has_met_damage: Arc::default(), visit },
        )
    };
    add(Section::Head, parent_sums).await?;
    add(Section::Body, payload_sums).await?;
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

pub fn of_node(id: NodeId, parent: Option<NodeId>, payload: &[u8]) -> Sum {
    [of_parent(id, parent), of_payload(id, payload)].into_iter().sum()
}

fn of_parent(id: NodeId, parent: Option<NodeId>) -> Sum {
    Sum(mix(mix(id) ^ parent.unwrap_or(id)))
}

fn of_payload(id: NodeId, payload: &[u8]) -> Sum {
    Sum(xxh3_64_with_seed(payload, id))
}
