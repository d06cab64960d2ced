//! The tasks of an exchange. Each reads the store, writes parcels, and keeps nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Payloads, Result, Rows};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::legs::{Chain, Leg, Legs};
use super::{Bounds, Destination, Inbox, Lot, Parcel, Step};
use crate::format::block::Head;
use crate::format::contents::{decode_some, event_bytes};
use crate::format::exchange::{pack, unpack};
use crate::format::file::Extent;
use crate::format::span_row::Place;
use crate::levels::build::forks::SHARERS;
use crate::levels::build::stretches::{Above, Stretch};
use crate::levels::build::{Job, MARK_BYTES, even_parts};
use crate::lsm::{Section, Visit};
use crate::skiptree::Link;

/// What a leg takes while it is sorted and its block is sought. A long one becomes eight.
const LEG_BYTES: u64 = 3 * size_of::<Leg>() as u64 / 2;
const LONG_LEG_BYTES: u64 = 8 * LEG_BYTES;

/// What one task has gathered for one share.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    pub chains: Vec<(NodeId, Chain)>,
    /// Of one chain after another.
    pub payloads: Payloads,
    pub tops: Vec<(NodeId, Above)>,
}

/// A parcel that is not written yet.
struct Packed {
    to: Destination,
    bytes: u64,
    marks: Vec<Link>,
    frame: Vec<u8>,
}

impl Packed {
    fn new(to: Destination, bytes: u64, contents: &impl Serialize) -> Self {
        Packed { to, bytes, marks: Vec::new(), frame: pack(contents) }
    }
}

impl Job {
    /// Writes its parcels into at most so many `files`.
    pub(in crate::levels::build) async fn take_step(&self, step: Step, files: usize) -> Result<Vec<Parcel>> {
        let bytes = match &step {
            Step::Plan { marks, .. } => MARK_BYTES * marks.len() as u64,
            Step::Trace { inbox, .. } | Step::Gather(inbox) => 2 * inbox.bytes + self.heavy_bytes(),
        };
        let _memory = self.memory.held.reserve(bytes).await;
        let packed = match step {
            Step::Plan { number, marks, shares, bounds } => self.plan(number, marks, shares, bounds).await?,
            Step::Trace { inbox, bounds } => self.trace(inbox, bounds).await?,
            Step::Gather(inbox) => self.gather_range(inbox).await?,
        };
        self.post(packed, files).await
    }

    async fn plan(&self, plan: u16, marks: Vec<Link>, shares: u16, bounds: Bounds) -> Result<Vec<Packed>> {
        let mut stretches = self.stretches(marks).await?;
        let plan = move || {
            stretches.sort_unstable_by_key(|stretch| (stretch.cell, stretch.end.id));
            let each = stretches.iter().map(Stretch::plain_bytes).sum::<u64>().div_ceil(shares.into());
            let (mut legs, mut packed) = (Legs::default(), Vec::new());
            for (stretches, share) in even_parts(stretches, each, Stretch::plain_bytes).into_iter().zip(0..) {
                let (lot, mut end) = (Lot { plan, share }, 0);
                for stretch in &stretches {
                    let (nodes, node_bytes) = (stretch.depths().len() as u32, stretch.node_bytes);
                    end += nodes;
                    let whole = Leg { last: stretch.end, nodes, lot, index: end - 1, node_bytes };
                    legs.add(whole, &stretch.known, stretch.trail_start);
                    legs.short.extend(stretch.top.map(|last| Leg { last, nodes: 0, ..whole }));
                }
                let marks = stretches.iter().map(|stretch| stretch.end).collect();
                packed.push(Packed {
                    marks,
                    ..Packed::new(Destination::Stretches(share), 0, &(plan, stretches))
                });
            }
            packed.extend(legs.pack(&bounds));
            packed
        };
        Ok(self.runtime().compute(usize::MAX, plan).await)
    }

    async fn trace(&self, inbox: Inbox, bounds: Bounds) -> Result<Vec<Packed>> {
        let (long, all) = (self.read_legs(inbox).await?, Arc::new(Mutex::new(Vec::new())));
        let short = all.clone();
        let visit = move |visits: &[Visit<Leg>]| {
            let mut legs = Legs::default();
            for (visit, head) in visits.iter().filter_map(|visit| Some((visit, Head::decode(visit.frame)?))) {
                for &(_, leg) in visit.wanted {
                    let Some((entry, _)) = head.topology.follow(leg.last) else { continue };
                    legs.add(leg, &entry.trail, entry.trail.first().copied());
                }
            }
            // One that is still long gives the nodes in its last block.
            short.lock().extend(legs.short.into_iter().chain(legs.long));
            Ok(())
        };
        self.visit_blocks(Section::Head, || long.into_iter().map(|leg| (leg.last.id, leg)).collect(), visit)
            .await?;
        let legs = Legs { short: std::mem::take(&mut all.lock()), long: Vec::new() };
        Ok(self.runtime().compute(usize::MAX, move || legs.pack(&bounds)).await)
    }

    async fn gather_range(&self, inbox: Inbox) -> Result<Vec<Packed>> {
        let (heavy_bytes, stored) = (self.heavy_bytes(), self.stored);
        let (room, legs) = (inbox.bytes * 3 / 2 + heavy_bytes, self.read_legs(inbox).await?);
        let start = move || {
            let mut shares = BTreeMap::new();
            legs.iter().for_each(|leg| _ = shares.entry(leg.lot.share).or_default());
            // A single node needs no head.
            let (chains, legs): (Vec<_>, Vec<_>) = legs.into_iter().partition_map(|leg| match leg {
                Leg { last, nodes: 1, lot, index, .. } => {
                    itertools::Either::Left((last.id, Chain { lot, index, nodes: 1 }))
                }
                _ => itertools::Either::Right((leg.last.id, leg)),
            });
            (Arc::new(Gathering { shares, chains: chains.into(), room: room.into(), heavy_bytes }), legs)
        };
        let (gathering, legs) = self.runtime().compute(usize::MAX, start).await;

        let notes = gathering.clone();
        let follow = move |visits: &[Visit<Leg>]| {
            let mut chains = Vec::new();
            for (visit, head) in visits.iter().filter_map(|visit| Some((visit, Head::decode(visit.frame)?))) {
                let steps = head.topology.steps();
                for &(id, leg) in visit.wanted {
                    leg.follow(head.ids().start, &steps, &mut chains);
                    if leg.nodes == 0 {
                        let top = Above::of_top(id, visit, &head, stored);
                        notes.shares[&leg.lot.share].lock().tops.extend(top.map(|top| (id, top)));
                    }
                }
            }
            notes.chains.lock().extend(chains);
            Ok(())
        };
        self.visit_blocks(Section::Head, || legs, follow).await?;
        let (chains, notes) = (std::mem::take(&mut *gathering.chains.lock()), gathering.clone());
        let deal = move |visits: &[Visit<Chain>]| {
            visits.iter().for_each(|visit| _ = notes.deal(visit));
            Ok(())
        };
        self.visit_blocks(Section::Body, || chains, deal).await?;

        let pack = gathering.shares.iter().map(|(&share, gathered)| {
            let gathered = std::mem::take(&mut *gathered.lock());
            let bytes = gathered.payloads.byte_len() + Rows::ROW_BYTES * gathered.payloads.len();
            let pack = move || Packed::new(Destination::Nodes(share), bytes as u64, &gathered);
            self.runtime().start_computing(bytes, pack)
        });
        Ok(join_all(pack.collect_vec()).await)
    }

    async fn read_legs(&self, Inbox { places, part, parts, .. }: Inbox) -> Result<Vec<Leg>> {
        let parcels = self.read_parcels::<Vec<Leg>>(places).await?;
        // Each is in the order of ids.
        let own = move |legs: &Vec<Leg>| legs.len() * part / parts..legs.len() * (part + 1) / parts;
        let join = move || parcels.iter().flat_map(|legs| &legs[own(legs)]).copied().collect();
        Ok(self.runtime().compute(usize::MAX, join).await)
    }

    /// Leaves out those that are lost.
    pub(super) async fn read_parcels<T: DeserializeOwned + Send + 'static>(
        &self,
        places: Vec<Place>,
    ) -> Result<Vec<T>> {
        let frames = self.read(places).await?.into_values();
        let values =
            frames.map(|frame| self.runtime().start_computing(4 * frame.len(), move || unpack(&frame)));
        Ok(join_all(values.collect_vec()).await.into_iter().flatten().collect())
    }

    async fn post(&self, packed: Vec<Packed>, files: usize) -> Result<Vec<Parcel>> {
        let size = |parcel: &Packed| parcel.frame.len() as u64;
        let each = packed.iter().map(size).sum::<u64>().div_ceil(files as u64);
        let write = |packed: Vec<Packed>| {
            let length = packed.iter().map(size).sum::<u64>() as usize;
            self.writer.file(length, move |file| {
                let mut content = Vec::with_capacity(length);
                let add = |Packed { to, bytes, marks, frame }| {
                    let extent = Extent { start: content.len() as u32, len: frame.len() as u32 };
                    content.extend(frame);
                    Parcel { to, place: Place { file, extent }, bytes, marks }
                };
                (packed.into_iter().map(add).collect_vec(), content.into())
            })
        };
        Ok(try_join_all(even_parts(packed, each, size).into_iter().map(write).collect_vec())
            .await?
            .into_iter()
            .concat())
    }
}

impl Legs {
    /// A parcel for each range of ids and each length.
    fn pack(self, bounds: &Bounds) -> Vec<Packed> {
        let mut packed = Vec::new();
        for (mut legs, bounds, are_long) in
            [(self.short, &bounds.of_gathers, false), (self.long, &bounds.of_traces, true)]
        {
            let range = |leg: &Leg| bounds.partition_point(|&bound| bound <= leg.last.id);
            legs.sort_unstable_by_key(|leg| leg.last.id);
            // A trunk that many paths share is copied once, so its share had better read it once.
            let unshared = legs.chunk_by(|a, b| a.last == b.last).filter(|same| same.len() < SHARERS);
            let legs = unshared.flatten().copied().collect_vec();
            let mut rest = &legs[..];
            while let Some(number) = rest.first().map(range) {
                let legs =
                    rest.split_off(..rest.partition_point(|leg| range(leg) == number)).expect("it is within");
                let payloads = |leg: &Leg| LEG_BYTES + u64::from(leg.nodes) * u64::from(leg.node_bytes);
                let (to, bytes) = match are_long {
                    true => (Destination::Trace(number), LONG_LEG_BYTES * legs.len() as u64),
                    false => (Destination::Gather(number), legs.iter().map(payloads).sum()),
                };
                packed.push(Packed::new(to, bytes, &legs));
            }
        }
        packed
    }
}

struct Gathering {
    shares: BTreeMap<u16, Mutex<Contents>>,
    chains: Mutex<Vec<(NodeId, Chain)>>,
    /// For more payloads.
    room: AtomicU64,
    heavy_bytes: u64,
}

impl Gathering {
    /// Leaves out a block that is damaged or heavy, and what there is no room for.
    fn deal(&self, visit: &Visit<Chain>) -> Option<()> {
        event_bytes(visit.frame).filter(|&bytes| bytes <= self.heavy_bytes)?;
        // Chains may overlap, and each node is decoded once.
        let (mut wanted, mut positions, mut count) = (Vec::<Range<usize>>::new(), Vec::new(), 0);
        for (id, chain) in visit.wanted {
            let (start, done) =
                ((id - visit.entry.first_id) as usize, wanted.last().map_or(0, |last| last.end));
            let new = start.max(done)..(start + chain.nodes as usize).max(done);
            positions.push(count - (new.start - start));
            count += new.len();
            wanted.push(new);
        }
        let payloads = decode_some(visit.frame, visit.entry.nodes as usize, wanted.iter().cloned())?;
        for (&(id, chain), at) in visit.wanted.iter().zip(positions) {
            let nodes = at..at + chain.nodes as usize;
            let bytes = payloads.bytes_of(nodes.clone()).len() as u64;
            self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).ok()?;
            let mut gathered = self.shares[&chain.lot.share].lock();
            gathered.chains.push((id, chain));
            gathered.payloads.extend_from(&payloads, nodes);
        }
        Some(())
    }
}
