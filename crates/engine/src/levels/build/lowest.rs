//! Builds the lowest level from blocks. Each block is read and decompressed once for all that fits in memory.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Code, NodeId, Payloads, Result, Rows};
use rustc_hash::FxHashSet;

use super::climb::UNKNOWN;
use super::copy::Draft;
use super::stretches::{Above, Stretch};
use super::{Job, even_parts};
use crate::format::contents::decode_some;
use crate::format::levels::SpanRow;
use crate::lsm::Visit;
use crate::skiptree::Link;

/// What a node takes besides its payload: its id, its entry among the wanted, and its place.
const NODE_BYTES: u64 = 40;

/// A span, with where its ids are among those of all the stretches.
#[derive(Clone)]
struct Cut {
    row: SpanRow,
    ids: Range<usize>,
    guessed_bytes: u64,
}

/// Payloads in the order of their blocks.
struct Gathered {
    parts: Vec<Payloads>,
    /// For each id, a part and a position in it.
    places: Vec<(u32, u32)>,
    bytes: u64,
}

const NOWHERE: (u32, u32) = (u32::MAX, 0);

impl Job {
    pub(super) async fn build_lowest(&self, nodes: Vec<Link>) -> Result<()> {
        let largest = self.tree.storage.settings.largest_span_bytes;
        let bytes = |stretch: &Stretch| {
            let nodes = stretch.depths().len() as u64;
            nodes * NODE_BYTES + largest.min(nodes * u64::from(stretch.node_bytes))
        };
        for stretches in even_parts(self.stretches(nodes).await?, self.memory.bytes() / 4 * 3, bytes) {
            let guess: u64 = stretches.iter().map(bytes).sum();
            let _memory = self.memory.reserve(guess + guess / 4).await;
            let (ids, cuts) = self.cut(Arc::new(stretches)).await?;
            let cuts = self.unbuilt(0, cuts, |cut| cut.row.key).await?;
            let (cuts, holes) = cuts.into_iter().partition(|cut| cut.guessed_bytes <= largest);
            self.keep_rows(0, Vec::into_iter(holes).map(|cut: Cut| cut.row));
            self.copy_from_blocks(&Arc::new(ids), cuts, guess + 2 * largest).await?;
        }
        Ok(())
    }

    /// The ids of the stretches, and their spans, each once.
    async fn cut(&self, stretches: Arc<Vec<Stretch>>) -> Result<(Vec<NodeId>, Vec<Cut>)> {
        let tops = stretches.iter().filter_map(|stretch| Some(stretch.top?.id)).collect();
        let ((above, ids), stored) =
            (tokio::try_join!(self.above(tops), self.climb(&stretches))?, self.stored);
        let work = size_of_val(&ids[..]);
        let cut = move || {
            let (mut cuts, mut seen, mut end, root) = (Vec::new(), FxHashSet::default(), 0, Above::default());
            for stretch in stretches.iter() {
                let (start, depths) = (end, stretch.depths());
                end += depths.len();
                let above = stretch.top.map_or(Some(&root), |top| above.get(&top.id));
                let Some(above) = above.filter(|_| !ids[start..end].contains(&UNKNOWN)) else { continue };
                for row in stretch.cut(&ids[start..end], above, stored) {
                    let (first, nodes) =
                        (start + (row.depths().start - depths.start) as usize, row.depths().len());
                    let guessed_bytes = nodes as u64 * u64::from(stretch.node_bytes);
                    if seen.insert(row.key.node.id) {
                        cuts.push(Cut { row, ids: first..first + nodes, guessed_bytes });
                    }
                }
            }
            (ids, cuts)
        };
        Ok(self.runtime().compute(work, cut).await)
    }

    /// Where payloads turn out to take more than `room`, half of the spans are tried at a time.
    async fn copy_from_blocks(&self, ids: &Arc<Vec<NodeId>>, cuts: Vec<Cut>, room: u64) -> Result<()> {
        let mut pending = vec![cuts];
        while let Some(mut cuts) = pending.pop() {
            match self.gather(ids, cuts.iter().map(|cut| cut.ids.clone()).collect(), room).await {
                Ok(gathered) => {
                    let ids = ids.clone();
                    let draft = |cut: Cut| {
                        let weight = cut.guessed_bytes + (cut.ids.len() * Rows::ROW_BYTES) as u64;
                        Draft { row: cut.row, weight, source: cut.ids }
                    };
                    let nodes =
                        move |at: &Range<usize>| Some((ids[at.clone()].to_vec(), gathered.payloads(at)?));
                    self.copy(0, cuts.into_iter().map(draft).collect(), nodes).await?;
                }
                Err(error) if error.code != Code::TooLarge => return Err(error),
                Err(_) if cuts.len() == 1 => self.keep_rows(0, cuts.into_iter().map(|cut| cut.row)),
                Err(_) => pending.extend([cuts.split_off(cuts.len() / 2), cuts]),
            }
        }
        Ok(())
    }

    async fn gather(&self, ids: &Arc<Vec<NodeId>>, spans: Vec<Range<usize>>, room: u64) -> Result<Gathered> {
        let gathered = Arc::new(Mutex::new(Gathered { parts: Vec::new(), places: Vec::new(), bytes: 0 }));
        let (ids, all) = (ids.clone(), gathered.clone());
        let wanted = move || {
            all.lock().places = vec![NOWHERE; ids.len()];
            spans.into_iter().flatten().map(|index| (ids[index], index as u32)).collect_vec()
        };
        let all = gathered.clone();
        let visit = move |visits: &[Visit<u32>]| {
            visits.iter().try_for_each(|visit| {
                let offset = |(id, _): &(NodeId, u32)| (id - visit.ids.start) as usize;
                let nodes = visit.wanted.iter().map(offset).dedup().map(|offset| offset..offset + 1);
                let payloads = decode_some(visit.frame, (visit.ids.end - visit.ids.start) as usize, nodes);
                payloads.map_or(Ok(()), |payloads| all.lock().add(payloads, visit.wanted, room))
            })
        };
        self.visit_blocks(|entry| entry.body, wanted, visit).await?;
        let mut gathered = gathered.lock();
        Ok(Gathered {
            parts: std::mem::take(&mut gathered.parts),
            places: std::mem::take(&mut gathered.places),
            bytes: 0,
        })
    }
}

impl Gathered {
    /// `payloads` has one for each distinct id in `wanted`.
    fn add(&mut self, payloads: Payloads, wanted: &[(NodeId, u32)], room: u64) -> Result<()> {
        self.bytes += payloads.byte_len() as u64;
        if self.bytes > room {
            return Err(Code::TooLarge.error("more payloads than were guessed"));
        }
        for (position, copies) in (0..).zip(wanted.chunk_by(|a, b| a.0 == b.0)) {
            copies
                .iter()
                .for_each(|(_, index)| self.places[*index as usize] = (self.parts.len() as u32, position));
        }
        self.parts.push(payloads);
        Ok(())
    }

    fn payloads(&self, indexes: &Range<usize>) -> Option<Payloads> {
        let get =
            |&(part, position): &(u32, u32)| Some(self.parts.get(part as usize)?.get(position as usize));
        let found: Vec<_> = self.places[indexes.clone()].iter().map(get).collect::<Option<_>>()?;
        let mut payloads =
            Payloads::with_capacity(found.len(), found.iter().map(|node| node.as_bytes().len()).sum());
        found.into_iter().for_each(|payload| payloads.push_payload(payload));
        Some(payloads)
    }
}
