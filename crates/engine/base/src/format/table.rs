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
use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::file::{Extent, Prelude};
use super::{LATEST, after_header};
use crate::base::TableSettings;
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

    /// A page as it is stored, but for its checksum.
    fn pack(rows: &[Self]) -> Vec<u8> {
        compressed(rows)
    }

    fn unpack(page: &[u8]) -> Option<Vec<Self>> {
        Self::decode(&decompress(page)?)
    }

    /// Takes in a row with the same key. By default that is a duplicate.
    fn absorb(&mut self, _other: &Self) {}

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
    }

    /// How a table of these differs from the `usual` one.
    fn settings(usual: &TableSettings) -> TableSettings {
        *usual
    }
}

/// Segments that are in order and do not overlap.
pub type Run<K> = Vec<Segment<K>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Table<R: Row> {
    /// None is empty.
    pub runs: Vec<Run<R::Key>>,
    pub merging: Vec<Merging<R::Key>>,
}

/// A merge that takes several jobs. All the keys of its output are before those that are left in its inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merging<K> {
    pub inputs: Vec<Run<K>>,
    pub output: Run<K>,
}

impl<K> Merging<K> {
    pub fn runs(&self) -> impl Iterator<Item = &Run<K>> {
        self.inputs.iter().chain([&self.output])
    }
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        Table { runs: Vec::new(), merging: Vec::new() }
    }
}

impl<R: Row> Table<R> {
    pub fn all_runs(&self) -> impl Iterator<Item = &Run<R::Key>> {
        self.runs.iter().chain(self.merging.iter().flat_map(Merging::runs))
    }

    /// What the root names.
    pub fn segments(&self) -> impl Iterator<Item = &Segment<R::Key>> {
        self.all_runs().flatten()
    }
}

/// It starts with a list of one empty run, which no table of format 3 does.
impl<R: Row> Serialize for Table<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (vec![Run::<R::Key>::new()], &self.runs, &self.merging).serialize(serializer)
    }
}

impl<'de, R: Row> Deserialize<'de> for Table<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Table::default())
    }
}

impl<'de, R: Row> Visitor<'de> for Table<R> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a table")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
        fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
            fields.next_element()?.ok_or_else(|| serde::de::Error::custom("a table has three fields"))
        }
        let young: Vec<Run<R::Key>> = next(&mut fields)?;
        if young == [[]] {
            return Ok(Table { runs: next(&mut fields)?, merging: next(&mut fields)? });
        }
        // Format 3 had young runs, segments that may overlap, and a run for each level.
        let (ripe, levels): (Run<R::Key>, Vec<Run<R::Key>>) = (next(&mut fields)?, next(&mut fields)?);
        let ripe = ripe.chunk_by(|a, b| a.last < b.first).map(<[_]>::to_vec);
        let runs = young.into_iter().chain(ripe).chain(levels).filter(|run| !run.is_empty());
        Ok(Table { runs: runs.collect(), merging: Vec::new() })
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
    /// Whole runs become one, or a merge that has begun goes on.
    Runs {
        segments: Vec<u64>,
    },
    /// Only format 3 claimed these two. Their holders are gone, so they are revoked.
    Down {
        level: usize,
        sources: Vec<u64>,
        targets: Vec<u64>,
    },
    Group {
        level: usize,
        segments: Vec<u64>,
    },
    /// The `damaged` files and lists leave a segment, or are that segment. Their rows are lost.
    Prune {
        segment: u64,
        damaged: Vec<u64>,
    },
}

impl Merge {
    pub fn inputs(&self) -> impl Iterator<Item = u64> {
        let (some, others) = match self {
            Merge::Runs { segments: names } | Merge::Group { segments: names, .. } => (&names[..], &[][..]),
            Merge::Down { sources, targets, .. } => (&sources[..], &targets[..]),
            Merge::Prune { segment, .. } => (std::slice::from_ref(segment), &[][..]),
        };
        some.iter().chain(others).copied()
    }

    pub fn takes<K>(&self, run: &Run<K>) -> bool {
        run.first().is_some_and(|first| self.inputs().contains(&first.name))
    }
}

pub struct FileIndex<K> {
    pub first_keys: Vec<K>,
    pub pages: Vec<Extent>,
    filter: Option<Filter>,
}

impl<K: DeserializeOwned> FileIndex<K> {
    pub fn decode(file: &[u8], index_end: u32) -> Option<Self> {
        let fields = unframe(after_label(file.get(..index_end as usize)?, FILE_MAGIC)?)?;
        let ((lengths, filter), keys): ((Vec<u32>, &[u8]), _) = postcard::take_from_bytes(fields).ok()?;
        let first_keys: Vec<K> = postcard::from_bytes(&decompress(keys)?).ok()?;
        let filter = if filter.is_empty() { None } else { Some(Filter::from_bytes(filter)?) };
        let pages = extents(index_end, &lengths);
        (first_keys.len() == pages.len()).then_some(FileIndex { first_keys, pages, filter })
    }

    pub fn may_hold(&self, hash: Option<u64>) -> bool {
        hash.zip(self.filter.as_ref()).is_none_or(|(hash, filter)| filter.contains_hash(mix(hash)))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.first_keys[..])
            + size_of_val(&self.pages[..])
            + self.filter.as_ref().map_or(0, |filter| filter.as_bytes().len())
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
pub fn encode_file<R: Row>(
    name: u64,
    rows: &[R],
    page_rows: usize,
    has_filter: bool,
) -> (Segment<R::Key>, Bytes) {
    let pages = rows.chunks(page_rows).map(|rows| frame(R::pack(rows))).collect_vec();
    let lengths = pages.iter().map(|page| page.len() as u32).collect_vec();
    let first_keys = rows.iter().step_by(page_rows).map(R::key).collect_vec();

    let filter = has_filter.then(|| filter_of(rows));
    let mut index = plain(&(lengths, filter.as_ref().map_or(&[][..], Filter::as_bytes)));
    index.extend(compress(&plain(&first_keys)));
    let mut file = [label(FILE_MAGIC, &first_keys[0]), frame(index)].concat();
    let body = Body::Rows { index_end: file.len() as u32 };
    file.reserve_exact(pages.iter().map(Vec::len).sum());
    pages.iter().for_each(|page| file.extend_from_slice(page));
    let (first, last, bytes) = (rows[0].key(), rows[rows.len() - 1].key(), file.len() as u64);
    (Segment { name, first, last, rows: rows.len() as u64, bytes, files: 1, body }, file.into())
}

pub(super) fn compressed<R: Row>(rows: &[R]) -> Vec<u8> {
    let mut page = Vec::with_capacity(size_of_val(rows));
    R::encode(rows, &mut page);
    compress(&page)
}

fn filter_of<R: Row>(rows: &[R]) -> Filter {
    // A hash of the key's start repeats only in neighbours.
    let of_kind = |kind: usize| rows.iter().filter_map(move |row| row.hashes()[kind]).dedup();
    let hashes = of_kind(0).chain(of_kind(1)).collect_vec();
    let mut filter = Filter::new(FILTER_BITS_PER_HASH, hashes.len());
    for hash in hashes {
        filter.insert_hash(mix(hash));
    }
    filter
}

pub fn decode_page<R: Row>(page: &[u8]) -> Option<Vec<R>> {
    R::unpack(unframe(page)?)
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
    let mut label = [&magic[..], &LATEST.to_le_bytes()].concat();
    label.field(&plain(first_key));
    frame(label)
}

/// The key in the label, and what follows the label.
fn split_label(object: &[u8], magic: [u8; 4]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader(after_header(object, magic, LATEST)?);
    let (key, _checksum) = (reader.field()?, reader.bytes(size_of::<u32>())?);
    unframe(&object[..object.len() - reader.0.len()]).map(|_| (key, reader.0))
}

fn after_label(object: &[u8], magic: [u8; 4]) -> Option<&[u8]> {
    Some(split_label(object, magic)?.1)
}

fn plain(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a table is plain data")
}

impl<R: Row> Table<R> {
    /// Duplicates count until they meet in a merge.
    pub fn rows(&self) -> u64 {
        rows_of(self.segments())
    }

    pub fn bytes(&self) -> u64 {
        self.segments().map(|segment| segment.bytes).sum()
    }

    pub fn file_count(&self) -> u64 {
        self.segments().map(|segment| segment.files).sum()
    }

    pub fn add_run(&mut self, run: Run<R::Key>) {
        self.runs.extend(Some(run).filter(|run| !run.is_empty()));
    }
}

pub fn rows_of<'a, K: 'a>(segments: impl IntoIterator<Item = &'a Segment<K>>) -> u64 {
    segments.into_iter().map(|segment| segment.rows).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::span_row::SpanRow;
    use crate::skiptree::{Link, SpanKey};

    #[test]
    fn no_flipped_bit_gives_a_table_another_label() {
        let key = SpanKey { cell: 7, node: Link { depth: 3, id: 9 } };
        let (segment, file) = encode_file(0, &[SpanRow::hole(key, Vec::new())], 4, true);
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
