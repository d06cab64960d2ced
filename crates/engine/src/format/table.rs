//! A table of small sorted rows: the state that a root record embeds, and the files that it names.
//!
//! ```text
//! file:  label | index (page lengths, Bloom filter, first keys) | page | page | ...
//! list:  label | segments
//! ```
//!
//! The **label** has the object's first key, by which a table can tell whether the object is its own.

use std::fmt::Debug;

use bytes::Bytes;
use itertools::Itertools;
use sbbf_rs_safe::Filter;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::file::{Extent, Prelude};
use super::{VERSION, after_header};
use crate::base::id::mix;
use crate::base::wire::{Reader, Writer, compress, decompress, frame, unframe};

/// No label is longer, so a key must not take over 400 bytes.
pub const LABEL_BYTES: u32 = 512;
const FILE_MAGIC: [u8; 4] = *b"RLTF";
const LIST_MAGIC: [u8; 4] = *b"RLTL";
/// About one false positive in 200.
const FILTER_BITS_PER_HASH: usize = 12;

pub trait Row: Clone + Debug + PartialEq + Send + Sync + 'static {
    type Key: Ord + Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn key(&self) -> Self::Key;
    /// What a file's filter knows of this row. They are mixed again, so a plain id will do.
    fn hashes(&self) -> [Option<u64>; 2];
    /// Writes a page of rows that are in order. The table compresses it.
    fn encode(rows: &[Self], page: &mut Vec<u8>);
    fn decode(page: &[u8]) -> Option<Vec<Self>>;

    /// Takes in a row with the same key. By default that is a duplicate.
    fn absorb(&mut self, _other: &Self) {}

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Table<R: Row> {
    /// Small runs of files, which merge with one another.
    pub young: Vec<Vec<Segment<R::Key>>>,
    /// The segments of runs that grew large enough to move into the first level. They may overlap.
    pub ripe: Vec<Segment<R::Key>>,
    /// Each is one run, and may hold several times the rows of the one before.
    pub levels: Vec<Vec<Segment<R::Key>>>,
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        Table { young: Vec::new(), ripe: Vec::new(), levels: Vec::new() }
    }
}

impl<R: Row> Table<R> {
    /// What the root names.
    pub fn segments(&self) -> impl Iterator<Item = &Segment<R::Key>> {
        self.young.iter().chain([&self.ripe]).chain(&self.levels).flatten()
    }
}

/// A key range of one run: a file of rows, or a list of smaller segments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment<K> {
    pub name: u64,
    pub first: K,
    pub last: K,
    /// These three count itself and all that it lists.
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    Rows { index_end: u32 },
    List { entries: u32, bytes: u32 },
}

impl<K> Segment<K> {
    pub fn is_list(&self) -> bool {
        matches!(self.body, Body::List { .. })
    }
}

/// A merge, as a claim describes it. It has the segments that it names to itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Merge {
    /// Whole young runs become one.
    Young { files: Vec<u64> },
    /// Rows move into `level`, from the level before it or from ripe files.
    Down { level: usize, sources: Vec<u64>, targets: Vec<u64> },
    /// Neighbours become one list, which keeps the root small. No row moves.
    Group { level: usize, segments: Vec<u64> },
    /// The `damaged` files and lists leave a segment, or are that segment. Their rows are lost.
    Prune { segment: u64, damaged: Vec<u64> },
}

impl Merge {
    pub fn inputs(&self) -> impl Iterator<Item = u64> {
        let (some, others) = match self {
            Merge::Young { files: names } | Merge::Group { segments: names, .. } => (&names[..], &[][..]),
            Merge::Down { sources, targets, .. } => (&sources[..], &targets[..]),
            Merge::Prune { segment, .. } => (std::slice::from_ref(segment), &[][..]),
        };
        some.iter().chain(others).copied()
    }
}

pub struct FileIndex<K> {
    pub first_keys: Vec<K>,
    pub pages: Vec<Extent>,
    filter: Filter,
}

impl<K: DeserializeOwned> FileIndex<K> {
    pub fn decode(file: &[u8], index_end: u32) -> Option<Self> {
        let fields = unframe(after_label(file.get(..index_end as usize)?, FILE_MAGIC)?)?;
        let ((lengths, filter), keys): ((Vec<u32>, &[u8]), _) = postcard::take_from_bytes(fields).ok()?;
        let first_keys: Vec<K> = postcard::from_bytes(&decompress(keys)?).ok()?;
        let (pages, filter) = (extents(index_end, &lengths), Filter::from_bytes(filter)?);
        (first_keys.len() == pages.len()).then_some(FileIndex { first_keys, pages, filter })
    }

    pub fn may_hold(&self, hash: Option<u64>) -> bool {
        hash.is_none_or(|hash| self.filter.contains_hash(mix(hash)))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.first_keys[..]) + size_of_val(&self.pages[..]) + self.filter.as_bytes().len()
    }
}

fn extents(mut start: u32, lengths: &[u32]) -> Vec<Extent> {
    let next = |&len: &u32| {
        let extent = Extent { start, len };
        start = extent.end();
        extent
    };
    lengths.iter().map(next).collect()
}

/// `rows` must be in order, and not empty.
pub fn encode_file<R: Row>(name: u64, rows: &[R], page_rows: usize) -> (Segment<R::Key>, Bytes) {
    let encode_page = |rows: &[R]| {
        let mut page = Vec::with_capacity(size_of_val(rows));
        R::encode(rows, &mut page);
        frame(compress(&page))
    };
    let pages = rows.chunks(page_rows).map(encode_page).collect_vec();
    let lengths = pages.iter().map(|page| page.len() as u32).collect_vec();
    let first_keys = rows.iter().step_by(page_rows).map(R::key).collect_vec();

    // A hash of the key's start repeats only in neighbours.
    let of_kind = |kind: usize| rows.iter().filter_map(move |row| row.hashes()[kind]).dedup();
    let hashes = of_kind(0).chain(of_kind(1)).collect_vec();
    let mut filter = Filter::new(FILTER_BITS_PER_HASH, hashes.len());
    for hash in hashes {
        filter.insert_hash(mix(hash));
    }

    let mut index = plain(&(lengths, filter.as_bytes()));
    index.extend(compress(&plain(&first_keys)));
    let mut file = [label(FILE_MAGIC, &first_keys[0]), frame(index)].concat();
    let body = Body::Rows { index_end: file.len() as u32 };
    file.extend(pages.concat());
    let (first, last, bytes) = (rows[0].key(), rows[rows.len() - 1].key(), file.len() as u64);
    (Segment { name, first, last, rows: rows.len() as u64, bytes, files: 1, body }, file.into())
}

pub fn decode_page<R: Row>(page: &[u8]) -> Option<Vec<R>> {
    R::decode(&decompress(unframe(page)?)?)
}

pub fn decode_file<R: Row>(file: &Bytes, index_end: u32) -> Option<Vec<R>> {
    let mut rows = Vec::new();
    for page in FileIndex::<R::Key>::decode(file, index_end)?.pages {
        rows.extend(decode_page(&page.within(file, 0)?)?);
    }
    Some(rows)
}

/// `entries` must be in order, and not empty.
pub fn encode_list<K: Clone + Serialize>(name: u64, entries: &[Segment<K>]) -> (Segment<K>, Bytes) {
    let list = [label(LIST_MAGIC, &entries[0].first), frame(compress(&plain(entries)))].concat();
    let total = |count: fn(&Segment<K>) -> u64| entries.iter().map(count).sum::<u64>();
    let segment = Segment {
        name,
        first: entries[0].first.clone(),
        last: entries[entries.len() - 1].last.clone(),
        rows: total(|entry| entry.rows),
        bytes: total(|entry| entry.bytes) + list.len() as u64,
        files: total(|entry| entry.files) + 1,
        body: Body::List { entries: entries.len() as u32, bytes: list.len() as u32 },
    };
    (segment, list.into())
}

pub fn decode_list<K: DeserializeOwned>(list: &[u8]) -> Option<Vec<Segment<K>>> {
    postcard::from_bytes(&decompress(unframe(after_label(list, LIST_MAGIC)?)?)?).ok()
}

/// Whether every checksum of a whole file matches.
pub fn is_sound(file: &Bytes) -> bool {
    let is_sound = |frame: Extent| frame.within(file, 0).is_some_and(|frame| unframe(&frame).is_some());
    let frames = || {
        let index = after_label(file, FILE_MAGIC)?;
        let lengths: Vec<u32> = postcard::from_bytes(index).ok()?;
        let len = lengths.iter().try_fold(index.len() as u32, |rest, page| rest.checked_sub(*page))?;
        let index = Extent { start: (file.len() - index.len()) as u32, len };
        Some(extents(index.end(), &lengths).into_iter().chain([index]))
    };
    frames().is_some_and(|mut frames| frames.all(is_sound))
}

/// What can be told of a sound file or list without knowing its type of row.
pub fn describe(object: &Bytes) -> Option<String> {
    let is_list = after_label(object, LIST_MAGIC).and_then(unframe).is_some();
    let kind = if is_list { "list of files" } else { is_sound(object).then_some("file of rows")? };
    Some(format!("a table's {kind}, of {} bytes\n", object.len()))
}

/// What the start of an object proves it to be.
#[derive(Debug, PartialEq)]
pub enum Label {
    /// A table's file or list, with its encoded first key.
    Table(Vec<u8>),
    Other,
}

impl Label {
    /// Only a checksum counts, since an object that is taken for no table's may be deleted. A record has its
    /// checksum at its end.
    pub fn read(start: &[u8]) -> Option<Label> {
        match [FILE_MAGIC, LIST_MAGIC].into_iter().find_map(|magic| split_label(start, magic)) {
            Some((first_key, _)) => Some(Label::Table(first_key.to_vec())),
            None => (Prelude::decode(start).is_some() || unframe(start).is_some()).then_some(Label::Other),
        }
    }
}

fn label(magic: [u8; 4], first_key: &impl Serialize) -> Vec<u8> {
    let mut label = [&magic[..], &VERSION.to_le_bytes()].concat();
    label.field(&plain(first_key));
    frame(label)
}

/// The key in the label, and what follows the label.
fn split_label(object: &[u8], magic: [u8; 4]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader(after_header(object, magic, VERSION)?);
    let (key, _checksum) = (reader.field()?, reader.bytes(size_of::<u32>())?);
    unframe(&object[..object.len() - reader.0.len()]).map(|_| (key, reader.0))
}

fn after_label(object: &[u8], magic: [u8; 4]) -> Option<&[u8]> {
    Some(split_label(object, magic)?.1)
}

fn plain(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a table is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::span_row::SpanRow;
    use crate::skiptree::{Link, SpanKey};

    #[test]
    fn no_flipped_bit_gives_a_table_another_label() {
        let key = SpanKey { cell: 7, node: Link { depth: 3, id: 9 } };
        let (segment, file) = encode_file(0, &[SpanRow::hole(key, Vec::new())], 4);
        for object in [file, encode_list(1, &[segment]).1] {
            let sound = Label::read(&object);
            assert_eq!(sound, Some(Label::Table(plain(&key))));
            for bit in 0..8 * object.len() {
                let mut damaged = object.to_vec();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!([&None, &sound].contains(&&Label::read(&damaged)), "bit {bit}");
            }
        }
    }
}
