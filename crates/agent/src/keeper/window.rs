//! The keys of the latest numbered nodes, by which repeats are skipped and most parents are found.
//!
//! It is a ring, in which a node's slot is its number modulo the size. The file `window` has the same slots. It is
//! brought up to date before a segment is removed, so the two together always hold the whole ring. A node
//! without a key has a slot in the file too, so that any slot which is lost shows.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use super::recent::Recent;
use crate::line::{Identity, KeyHash};
use crate::spool::{judge_loss, open_file, sync_folder};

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
/// Or cut off.
const DAMAGED: Slot = Slot { number: u64::MAX - 1, ..EMPTY };
/// No node has a number from this one on.
const NUMBERS: u64 = 1 << 48;

impl Slot {
    fn new(number: u64, identity: Option<Identity>) -> Slot {
        identity.map_or(Slot { number, ..EMPTY }, |Identity { key, content }| Slot { key, content, number })
    }

    /// Whether it has no node from this number on.
    fn is_before(self, number: u64) -> bool {
        !(number..NUMBERS).contains(&self.number)
    }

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

/// A window that is being read back, from its file and then from the spool's nodes.
pub struct Replay {
    path: PathBuf,
    size: u64,
    ring: Vec<Slot>,
    /// `None` if there is no file.
    file_slots: Option<u64>,
}

impl Replay {
    pub fn open(folder: &Path, size: u32) -> io::Result<Replay> {
        let (path, mut ring, size) = (folder.join("window"), Vec::with_capacity(size as usize), size.into());
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Replay { path, size, ring, file_slots: None });
            }
            file => file?,
        };
        let file_slots = (file.metadata()?.len() / SLOT_BYTES as u64).min(size);
        let mut reader = BufReader::with_capacity(1 << 20, file);
        for place in 0..file_slots {
            let mut bytes = [0; SLOT_BYTES];
            reader.read_exact(&mut bytes)?;
            let is_sound = |slot: &Slot| slot.number < NUMBERS && slot.number % size == place;
            let otherwise = if bytes == [0; SLOT_BYTES] { EMPTY } else { DAMAGED };
            ring.push(Some(Slot::decode(bytes)).filter(is_sound).unwrap_or(otherwise));
        }
        Ok(Replay { path, size, ring, file_slots: Some(file_slots) })
    }

    fn slot(&mut self, number: u64) -> &mut Slot {
        let place = (number % self.size) as usize;
        self.ring.resize(self.ring.len().max(place + 1), DAMAGED);
        &mut self.ring[place]
    }

    /// A node without a key clears its slot, where the file may have a lost node of that number.
    pub fn add(&mut self, number: u64, identity: Option<Identity>) {
        let slot = self.slot(number);
        if slot.is_before(number + 1) {
            *slot = Slot::new(number, identity);
        }
    }

    /// Follow it with [`Window::index`]. `whole_from` is the number from which on nodes without keys have had slots.
    /// Earlier ones were left empty.
    pub fn finish(mut self, next_number: u64, whole_from: u64, accepts_loss: bool) -> Result<Window> {
        let mut lost = 0;
        for number in next_number.saturating_sub(self.size)..next_number {
            let slot = self.slot(number);
            if slot.number != number {
                lost += u64::from(
                    slot.number == DAMAGED.number || number >= whole_from && slot.is_before(number),
                );
                *slot = Slot::new(number, None);
            }
        }
        let Replay { path, size, mut ring, file_slots } = self;
        match file_slots {
            None if next_number > 0 => judge_loss(anyhow!("its file window is missing"), accepts_loss)?,
            _ if lost == 0 => {}
            _ => judge_loss(
                anyhow!("its file window is cut off or damaged, and lacks {lost} keys"),
                accepts_loss,
            )?,
        }
        ring.truncate(next_number as usize);
        let (file, file_slots) = (open_file(&path)?, file_slots.unwrap_or(0));
        path.parent().map_or(Ok(()), sync_folder)?;
        let mut window = Window { size, ring, index: Recent::new(1), file, file_slots, stored: 0 };
        if lost > 0 {
            window.reserve(next_number)?;
            window.store(next_number)?;
        }
        Ok(window)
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
    /// Gives each key its first node that is not `gone`, or else its latest. Returns the *twins*: the later ones that are not
    /// gone either. They were taken while the first was lost, and a second restore has brought that back.
    pub fn index(&mut self, next_number: u64, gone: &RangeSet<u64>) -> RangeSet<u64> {
        self.index = Recent::new(self.size);
        let mut twins = RangeSet::new();
        for number in next_number.saturating_sub(self.size)..next_number {
            let key = self.key_of(number);
            let is_taken = self.get(key).is_some_and(|other| !gone.contains(&other.number));
            twins.extend((is_taken && !gone.contains(&number)).then_some(number..number + 1));
            self.index_key(number, (key != EMPTY.key && !is_taken).then_some(key));
        }
        twins
    }

    pub fn key_of(&self, number: u64) -> KeyHash {
        self.ring[(number % self.size) as usize].key
    }

    fn index_key(&mut self, number: u64, key: Option<KeyHash>) {
        self.index.add(number, key, |other| Some(self.ring[(other % self.size) as usize].key) == key);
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
        let (place, new) = ((number % self.size) as usize, Slot::new(number, identity));
        match self.ring.get_mut(place) {
            Some(slot) => *slot = new,
            None => self.ring.push(new),
        }
        self.index_key(number, identity.map(|identity| identity.key));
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
            let encode = |(number, &slot): (u64, &Slot)| {
                if slot.number == number { slot } else { Slot::new(number, None) }.encode()
            };
            let bytes = Vec::from_iter((number..).zip(slots).map(encode));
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
        let mut replay = Replay::open(folder.path(), 4).unwrap();
        (0..).zip(replayed).for_each(|(number, &identity)| replay.add(number, identity));
        let mut window = replay.finish(1, 0, true).unwrap();
        window.index(1, &RangeSet::new());
        window
    };
    restart(&[Some(lost)]).store(1).unwrap();
    assert!(restart(&[]).get(lost.key).is_some());
    assert!(restart(&[None]).get(lost.key).is_none());
}
