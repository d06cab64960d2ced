//! Counts the parts of sorted files that queries hold, since the cache cannot free those.
//!
//! Many queries hold the same parts, so each part counts once, and all its holders get the same copy. Nobody waits for room:
//! a query that finds none resolves fewer depths at a time, or reads blocks.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Opened;
use crate::cells::format::Address;
use crate::store::Cached;

const SHARDS: usize = 16;
/// What a part takes besides its contents: its entries here and in the cache, and the task that reads it.
const PART_BYTES: usize = 512;

/// The parts that are held, by their tree and address.
pub struct HeldParts {
    most_bytes: usize,
    bytes: AtomicUsize,
    shards: [Mutex<FxHashMap<(u64, Address), Part>>; SHARDS],
}

struct Part {
    holders: u32,
    /// An estimate, until it has been read.
    bytes: usize,
    opened: Option<Opened>,
}

/// What one query holds of one tree. That may be half of all the room.
pub struct Hold {
    all: Arc<HeldParts>,
    tree: u64,
    own: FxHashMap<Address, (usize, Option<Opened>)>,
    bytes: usize,
}

pub struct NoRoom;

impl HeldParts {
    pub fn new(most_bytes: usize) -> Arc<Self> {
        Arc::new(HeldParts { most_bytes, bytes: 0.into(), shards: Default::default() })
    }

    pub fn hold(self: &Arc<Self>, tree: u64) -> Hold {
        Hold { all: self.clone(), tree, own: FxHashMap::default(), bytes: 0 }
    }

    fn shard(&self, address: Address) -> &Mutex<FxHashMap<(u64, Address), Part>> {
        &self.shards[(FxBuildHasher.hash_one(address) >> 32) as usize % SHARDS]
    }

    /// Changes a part's size, unless that takes more than is left.
    fn resize(&self, from: usize, to: usize) -> Result<(), NoRoom> {
        let resized =
            |bytes: usize| Some(bytes - from + to).filter(|&new| to <= from || new <= self.most_bytes);
        self.bytes.fetch_update(Relaxed, Relaxed, resized).map(drop).map_err(|_| NoRoom)
    }
}

impl Hold {
    pub fn most_bytes(&self) -> usize {
        self.all.most_bytes / 2
    }

    pub fn get(&self, address: Address) -> Option<Opened> {
        self.own.get(&address)?.1.clone()
    }

    /// Holds a part. If another query holds it already, it gives that one's copy.
    pub fn keep(&mut self, address: Address, opened: Opened) -> Result<Opened, NoRoom> {
        Ok(self.add(address, opened.weight(), Some(opened))?.expect("it was just given"))
    }

    /// Makes room for parts that are about to be read, each with its likely size. It does so for all or for none.
    pub fn reserve(&mut self, parts: impl IntoIterator<Item = (Address, usize)>) -> Result<(), NoRoom> {
        let mut added = Vec::new();
        for (address, bytes) in parts {
            if !self.own.contains_key(&address) {
                if self.add(address, bytes, None).is_err() {
                    added.into_iter().for_each(|address| self.release(address));
                    return Err(NoRoom);
                }
                added.push(address);
            }
        }
        Ok(())
    }

    pub fn release(&mut self, address: Address) {
        if let Some((bytes, _)) = self.own.remove(&address) {
            self.bytes -= bytes;
            self.leave(address);
        }
    }

    fn add(
        &mut self,
        address: Address,
        bytes: usize,
        opened: Option<Opened>,
    ) -> Result<Option<Opened>, NoRoom> {
        let (before, bytes) = (self.own.get(&address).map(|own| own.0), PART_BYTES + bytes);
        let own_bytes = self.bytes - before.unwrap_or(0) + bytes;
        if own_bytes > self.most_bytes() {
            return Err(NoRoom);
        }
        let mut shard = self.all.shard(address).lock();
        let part = match shard.entry((self.tree, address)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.all.resize(0, bytes)?;
                entry.insert(Part { holders: 0, bytes, opened: opened.clone() })
            }
        };
        if part.opened.is_none() && opened.is_some() {
            self.all.resize(part.bytes, bytes)?;
            (part.bytes, part.opened) = (bytes, opened);
        }
        part.holders += u32::from(before.is_none());
        self.own.insert(address, (bytes, part.opened.clone()));
        self.bytes = own_bytes;
        Ok(part.opened.clone())
    }

    fn leave(&self, address: Address) {
        let mut shard = self.all.shard(address).lock();
        let Entry::Occupied(mut part) = shard.entry((self.tree, address)) else { unreachable!("it is held") };
        part.get_mut().holders -= 1;
        if part.get().holders == 0 {
            self.all.bytes.fetch_sub(part.remove().bytes, Relaxed);
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.own.keys().for_each(|&address| self.leave(address));
    }
}

#[test]
fn a_part_counts_once_and_no_query_takes_over_half_of_the_room() {
    use crate::format::file::Extent;

    let all = HeldParts::new(4 << 20);
    let parts = |files: std::ops::Range<u64>| {
        files.map(|file| (Address { file, extent: Extent::first(1) }, (1 << 20) - PART_BYTES))
    };
    let mut holds = Vec::from_iter((0..100).map(|_| all.hold(1)));
    assert!(holds[0].reserve(parts(0..3)).is_err());
    assert_eq!(all.bytes.load(Relaxed), 0);
    assert!(holds.iter_mut().all(|hold| hold.reserve(parts(0..2)).is_ok()));

    let (mut other, mut last) = (all.hold(2), all.hold(1));
    assert!(other.reserve(parts(0..2)).is_ok() && last.reserve(parts(1..3)).is_err());
    drop(holds);
    assert!(last.reserve(parts(1..3)).is_ok());
    drop((other, last));
    assert_eq!(all.bytes.load(Relaxed), 0);
}
