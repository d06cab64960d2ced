//! A checkpoint: a copy of the starts of all pieces in some consecutive slots of a log, sorted by partition.
//!
//! ```text
//! prelude | contents | page | page | ...
//! ```

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::after_header;
use super::file::Extent;
use super::names::Place;
use super::slot::{Entry, EpochKey};
use crate::base::wire::{frame, unframe};

const MAGIC: [u8; 4] = *b"RLCP";
const VERSION: u16 = 11;
const PRELUDE_BYTES: u32 = 14;
/// Larger heads stay out. They are a tenth of a busy log, and its heir needs few of them.
const MOST_START_BYTES: u32 = 4 << 10;

/// A piece's index, and its heads if they are small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub slot: u64,
    pub entry: Entry,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub first: Place,
    /// The slot after its last.
    pub end: u64,
    /// All that have an opening or a piece in those slots, in order.
    pub epochs: Vec<Copied>,
    /// Stored extents count from the end of the contents. These count from the start of the checkpoint.
    pub pages: Vec<Extent>,
}

/// What a checkpoint has of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copied {
    pub epoch: EpochKey,
    /// Its first and last slots.
    pub slots: (u64, u64),
    /// The one with all its starts.
    pub page: u32,
}

impl Start {
    /// Copies what it keeps, so that the rest of the `piece` is freed.
    pub fn of(slot: u64, entry: Entry, piece: &[u8]) -> Start {
        let len = if entry.heads_end <= MOST_START_BYTES { entry.heads_end } else { entry.index_end };
        Start { slot, entry, bytes: Bytes::copy_from_slice(&piece[..len as usize]) }
    }
}

/// From the `starts` of all entries in the slots from `first` to before `end`. A page ends once it has `page_bytes`.
pub fn encode(first: Place, end: u64, mut starts: Vec<Start>, page_bytes: usize) -> Bytes {
    starts.sort_unstable_by_key(|start| (start.entry.epoch, start.slot));
    let mut contents = Contents { first, end, epochs: Vec::new(), pages: Vec::new() };
    let (mut pages, mut page, mut bytes) = (Vec::new(), Vec::<&Start>::new(), 0);
    let mut by_epoch = starts.chunk_by(|a, b| a.entry.epoch == b.entry.epoch).peekable();
    while let Some(of_epoch) = by_epoch.next() {
        let (epoch, slots) = (of_epoch[0].entry.epoch, (of_epoch[0].slot, of_epoch[of_epoch.len() - 1].slot));
        contents.epochs.push(Copied { epoch, slots, page: contents.pages.len() as u32 });
        page.extend(of_epoch);
        bytes += of_epoch.iter().map(|start| start.bytes.len()).sum::<usize>();
        if bytes >= page_bytes || by_epoch.peek().is_none() {
            let encoded = framed(&std::mem::take(&mut page));
            contents.pages.push(Extent { start: pages.len() as u32, len: encoded.len() as u32 });
            pages.extend(encoded);
            bytes = 0;
        }
    }
    let contents = framed(&contents);
    let contents_end = PRELUDE_BYTES + contents.len() as u32;
    let prelude = frame([&MAGIC[..], &VERSION.to_le_bytes(), &contents_end.to_le_bytes()].concat());
    [prelude, contents, pages].concat().into()
}

fn framed(value: &impl Serialize) -> Vec<u8> {
    frame(postcard::to_stdvec(value).expect("a checkpoint is plain data"))
}

/// Where the contents end, from the start of a checkpoint.
pub fn contents_end(checkpoint: &[u8]) -> Option<u32> {
    let field = after_header(unframe(checkpoint.get(..PRELUDE_BYTES as usize)?)?, MAGIC, VERSION)?;
    Some(u32::from_le_bytes(field.try_into().ok()?))
}

impl Contents {
    /// From the start of a checkpoint.
    pub fn decode(checkpoint: &[u8]) -> Option<Contents> {
        let end = contents_end(checkpoint)?;
        let encoded = unframe(checkpoint.get(PRELUDE_BYTES as usize..end as usize)?)?;
        let mut contents: Contents = postcard::from_bytes(encoded).ok()?;
        contents.pages.iter_mut().for_each(|page| page.start = page.start.saturating_add(end));
        let has_page = |copied: &Copied| (copied.page as usize) < contents.pages.len();
        contents.epochs.iter().all(has_page).then_some(contents)
    }

    /// `None` if it has nothing of this epoch.
    pub fn page_of(&self, epoch: EpochKey) -> Option<Extent> {
        let position = self.epochs.binary_search_by_key(&epoch, |copied| copied.epoch).ok()?;
        Some(self.pages[self.epochs[position].page as usize])
    }

    /// Its starts are in the order of their epochs, and then of their slots.
    pub fn decode_page(&self, extent: Extent, page: &[u8]) -> Option<Vec<Start>> {
        let starts: Vec<Start> = postcard::from_bytes(unframe(page)?).ok()?;
        let is_at_home = |start: &Start| {
            (self.first.slot..self.end).contains(&start.slot)
                && self.page_of(start.entry.epoch) == Some(extent)
        };
        starts.iter().all(is_at_home).then_some(starts)
    }
}

pub(super) fn describe(checkpoint: &Bytes) -> Option<String> {
    let contents = Contents::decode(checkpoint)?;
    let Contents { first: Place { log, slot }, end, epochs, pages } = &contents;
    let describe_page = |&extent: &Extent| {
        let starts = extent.within(checkpoint, 0).and_then(|page| contents.decode_page(extent, &page));
        starts.map_or("DAMAGED\n".to_owned(), |starts| format!("a page of {} entries\n", starts.len()))
    };
    let pages = pages.iter().map(describe_page).join("");
    Some(format!(
        "a checkpoint of the log {log}, from {slot} to before {end}, with {} epochs\n{pages}",
        epochs.len()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::names::{LogId, PartitionKey};

    fn start(slot: u64, tree: u64, heads_end: u32) -> Start {
        let epoch = EpochKey { partition: PartitionKey { tree, number: 0 }, id: 7 };
        let entry = Entry { epoch, number: slot, extent: Extent::first(9000), index_end: 50, heads_end };
        Start::of(slot, entry, &[slot as u8; 9000])
    }

    fn starts_in(checkpoint: &Bytes) -> Option<Vec<Start>> {
        let contents = Contents::decode(checkpoint)?;
        let page = |&extent: &Extent| contents.decode_page(extent, &extent.within(checkpoint, 0)?);
        Some(contents.pages.iter().map(page).collect::<Option<Vec<_>>>()?.concat())
    }

    #[test]
    fn a_checkpoint_sorts_its_starts_by_partition_and_shows_any_damage() {
        let starts = [start(4, 2, 80), start(4, 1, 80), start(5, 3, 5000), start(6, 1, 90)];
        let checkpoint = encode(LogId { writer: 1, serial: 0 }.at(4), 8, starts.to_vec(), 150);
        assert_eq!(starts_in(&checkpoint).unwrap(), [1, 3, 0, 2].map(|at| starts[at].clone()));
        assert_eq!(starts.each_ref().map(|start| start.bytes.len()), [80, 80, 50, 90]);
        let epochs = Contents::decode(&checkpoint).unwrap().epochs;
        assert_eq!(
            epochs.iter().map(|it| (it.slots, it.page)).collect_vec(),
            [((4, 6), 0), ((4, 4), 1), ((5, 5), 1)]
        );
        for at in 0..checkpoint.len() {
            let mut flipped = checkpoint.to_vec();
            flipped[at] ^= 1;
            assert_eq!((starts_in(&flipped.into()), starts_in(&checkpoint.slice(..at))), (None, None));
        }
    }
}
