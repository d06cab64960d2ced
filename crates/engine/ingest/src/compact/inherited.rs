//! Reads the small pieces that an owner has inherited, for their merges.
//!
//! A slot of the former owner's log holds pieces of hundreds of partitions, which are merged one after another. So the
//! first merge that needs a slot reads the pieces of all this node's partitions in it, and leaves them with their views.
//! Nothing depends on that: a merge reads any piece that it does not find there.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::base::fault::Outcome;
use crate::base::{Flights, Trace};
use crate::format::names::{FileKey, Place};
use crate::lsm::{Partition, Slot, Storage, View};
use crate::store::{JOB_GAP_BYTES, neighbours};

/// Of one merge.
const READS_IN_FLIGHT: usize = 16;

pub struct Inherited {
    storage: Arc<Storage>,
    owned: Mutex<Vec<Weak<Partition>>>,
    reads: Flights<Place, ()>,
}

type Piece = (FileKey, Arc<Slot>);

/// The pieces that are not in memory, and too small to be worth a request each.
fn unread(view: &View) -> impl Iterator<Item = (Place, &Arc<Slot>)> {
    let small = view.tail.iter().filter(|piece| piece.bytes <= JOB_GAP_BYTES.into() && piece.is_unread());
    small.filter_map(|piece| Some((piece.file.place()?, piece)))
}

impl Inherited {
    pub fn new(storage: Arc<Storage>) -> Arc<Self> {
        Arc::new(Inherited { storage, owned: Mutex::default(), reads: Flights::default() })
    }

    pub fn note_owned(&self, partitions: impl Iterator<Item = Arc<Partition>>) {
        *self.owned.lock() = partitions.map(|partition| Arc::downgrade(&partition)).collect();
    }

    /// Before a merge of the view's log.
    pub fn read_for(self: &Arc<Self>, view: &View) -> BoxFuture<'static, ()> {
        let mut slots: BTreeMap<_, Vec<Piece>> = unread(view).map(|(place, _)| (place, Vec::new())).collect();
        if !slots.is_empty() {
            let owned = self.owned.lock().clone();
            for view in owned.iter().filter_map(|partition| Some(partition.upgrade()?.known())) {
                for (place, piece) in unread(&view) {
                    slots.entry(place).and_modify(|pieces| pieces.push((view.file_of(piece), piece.clone())));
                }
            }
        }
        slots.retain(|_, pieces| pieces.len() > 1);
        let inherited = self.clone();
        let read = move |(place, pieces)| {
            let inherited = inherited.clone();
            async move {
                let Inherited { storage, reads, .. } = &*inherited;
                let read = |_| read_slot(storage.clone(), pieces);
                let _or_the_merge_does = reads.run(&storage.runtime, place, &Trace::default(), read).await;
            }
        };
        stream::iter(slots).for_each_concurrent(READS_IN_FLIGHT, read).boxed()
    }
}

async fn read_slot(storage: Arc<Storage>, mut pieces: Vec<Piece>) -> Outcome<()> {
    let Some(budget) = &storage.whole_slots else { return Ok(()) };
    pieces.retain(|(_, piece)| piece.is_unread());
    pieces.sort_by_key(|(_, piece)| piece.offset);
    let gap = if storage.store.is_link_behind() { 0 } else { JOB_GAP_BYTES };
    for together in neighbours(&pieces, gap, |(_, piece)| ((), piece.extent())).collect_vec() {
        let extents = together.iter().map(|(_, piece)| piece.extent()).collect_vec();
        let reply = extents[0].through(extents[extents.len() - 1]);
        let Some(_memory) = budget.try_reserve(reply.len.into()) else { break };
        // A part of the reply would keep all of it in memory.
        let copy = |bytes: Bytes| Some(Bytes::copy_from_slice(&bytes));
        let read = storage.store.read_frames(together[0].0, extents, copy).await?;
        for ((_, piece), bytes) in together.iter().zip(read) {
            *piece.read_ahead.lock() = budget.try_reserve(piece.bytes).map(|memory| (bytes, memory));
        }
    }
    Ok(())
}
