//! The keys of the latest numbered nodes, by which repeats are skipped and most parents are found.
//!
//! It is a ring, in which a node's slot is its number modulo the size. The file `window` has the same slots. It is
//! brought up to date before a segment is removed, so the two together always hold the whole ring.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::recent::Recent;
use crate::line::{Identity, KeyHash};
use crate::spool::open_file;

const SLOT_BYTES: usize = 32;
/// The file grows by so many slots at a time.
const STEP: u64 = 2048;

#[derive(Clone, Copy)]
pub struct Slot {
    key: KeyHash,
    pub content: u64,
    pub number: u64,
}

const EMPTY: Slot = Slot { key: 0, content: 0, number: u64::MAX };

impl Slot {
    /// The number is masked by a hash of the rest, so a damaged slot has one that does not fit its place.
    fn encode(self) -> [u8; SLOT_BYTES] {
        let mut bytes = [0; SLOT_BYTES];
        bytes[..16].copy_from_slice(&self.key.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.content.to_le_bytes());
        let masked = self.number ^ xxh3_64(&bytes[..24]);
        bytes[24..].copy_from_slice(&masked.to_le_bytes());
        bytes
    }

    fn decode(bytes: [u8; SLOT_BYTES]) -> Slot {
        let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let key = u128::from_le_bytes(bytes.as_chunks().0[0]);
        Slot { key, content: word(2), number: word(3) ^ xxh3_64(&bytes[..24]) }
    }
}

pub struct Window {
    size: u64,
    ring: Vec<Slot>,
    index: Recent,
    file: File,
    file_slots: u64,
    /// The file has the nodes below this number.
    stored: u64,
}

impl Window {
    /// Follow it with [`Window::replay`] for the spool's nodes, and then [`Window::resume`].
    pub fn open(folder: &Path, size: u32) -> io::Result<Window> {
        let (file, size) = (open_file(&folder.join("window"))?, u64::from(size));
        let file_slots = (file.metadata()?.len() / SLOT_BYTES as u64).min(size);
        let (mut ring, mut reader) =
            (Vec::with_capacity(size as usize), BufReader::with_capacity(1 << 20, &file));
        for place in 0..file_slots {
            let mut bytes = [0; SLOT_BYTES];
            reader.read_exact(&mut bytes)?;
            let is_sound = |slot: &Slot| slot.number < 1 << 48 && slot.number % size == place;
            ring.push(Some(Slot::decode(bytes)).filter(is_sound).unwrap_or(EMPTY));
        }
        Ok(Window { size, ring, index: Recent::new(size), file, file_slots, stored: 0 })
    }

    fn slot(&mut self, number: u64) -> &mut Slot {
        let place = (number % self.size) as usize;
        if place >= self.ring.len() {
            self.ring.resize(place + 1, EMPTY);
        }
        &mut self.ring[place]
    }

    /// A node without a key clears its slot, where the file may have a lost node of that number.
    pub fn replay(&mut self, number: u64, identity: Option<Identity>) {
        let slot = self.slot(number);
        if slot.number == EMPTY.number || slot.number <= number {
            *slot = identity.map_or(EMPTY, |Identity { key, content }| Slot { key, content, number });
        }
    }

    pub fn resume(&mut self, next_number: u64) {
        for number in next_number.saturating_sub(self.size)..next_number {
            let slot = std::mem::replace(self.slot(number), EMPTY);
            self.add(
                number,
                (slot.number == number).then_some(Identity { key: slot.key, content: slot.content }),
            );
        }
        self.ring.truncate(next_number as usize);
    }

    pub fn get(&self, key: KeyHash) -> Option<Slot> {
        let slot = |number| self.ring[(number % self.size) as usize];
        self.index.get(key, |number| slot(number).key == key).map(slot)
    }

    /// Brings into the CPU's cache what adding these nodes will touch.
    pub fn warm(&self, identities: &[Option<Identity>]) {
        self.index.warm(identities.iter().flatten().map(|identity| identity.key));
    }

    pub fn add(&mut self, number: u64, identity: Option<Identity>) {
        let new = identity.map_or(EMPTY, |Identity { key, content }| Slot { key, content, number });
        *self.slot(number) = new;
        let has_key = |other| self.ring[(other % self.size) as usize].key == new.key;
        self.index.add(number, identity.map(|identity| identity.key), has_key);
    }

    /// Takes the disk's room for the nodes below this number, so that a full disk cannot stop [`Window::store`].
    pub fn reserve(&mut self, next_number: u64) -> io::Result<()> {
        while self.file_slots < next_number.min(self.size) {
            let slots = STEP.min(self.size - self.file_slots);
            self.file
                .write_all_at(&vec![0; slots as usize * SLOT_BYTES], self.file_slots * SLOT_BYTES as u64)?;
            self.file_slots += slots;
        }
        Ok(())
    }

    /// Syncs the slots of the nodes below `synced`.
    pub fn store(&mut self, synced: u64) -> io::Result<()> {
        if self.stored == synced {
            return Ok(());
        }
        let mut number = self.stored.max(synced.saturating_sub(self.size));
        while number < synced {
            let place = number % self.size;
            let slots =
                &self.ring[place as usize..][..(synced - number).min(self.size - place).min(STEP) as usize];
            // A slot may already have a node that is not synced.
            let encode = |slot: &Slot| if slot.number < synced { slot.encode() } else { [0; SLOT_BYTES] };
            let bytes = Vec::from_iter(slots.iter().map(encode));
            self.file.write_all_at(bytes.as_flattened(), place * SLOT_BYTES as u64)?;
            number += slots.len() as u64;
        }
        self.file.sync_data()?;
        self.stored = synced;
        Ok(())
    }
}

#[test]
fn a_lost_nodes_key_does_not_name_the_keyless_node_that_has_taken_its_number() {
    let (folder, lost) = (tempfile::tempdir().unwrap(), Identity { key: 7, content: 1 });
    let restart = |replayed: &[Option<Identity>]| {
        let mut window = Window::open(folder.path(), 4).unwrap();
        (0..).zip(replayed).for_each(|(number, &identity)| window.replay(number, identity));
        window.resume(1);
        window
    };
    restart(&[Some(lost)]).store(1).unwrap();
    assert!(restart(&[]).get(lost.key).is_some());
    assert!(restart(&[None]).get(lost.key).is_none());
}
