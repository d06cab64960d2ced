//! Records, each a key and a value, kept and sorted in temporary files. The files have no name, so they vanish
//! however the program ends. Sorted records can be cut into **spans** of keys, one for each thread.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;

use anyhow::{Context, Result};

pub use super::blocks::DAMAGED;
use super::blocks::{BLOCK_BYTES, BlockReader, BlockWriter};
use crate::output::Threads;

/// Reading can begin about this often in a run. It is a little less than whole blocks, which leaves no tiny ones.
const MARK_BYTES: usize = 2 * BLOCK_BYTES - (4 << 10);
/// A span has at least so many marks, or it is not worth a thread.
const MARKS_A_SPAN: usize = 8;
/// The cursors of all spans together hold at most so many blocks for each thread, unless one alone needs more.
const BLOCKS_A_THREAD: usize = 2048;

pub type Record<'a> = (&'a [u8], &'a [u8]);

/// Records that are read in the order in which they were written.
struct Run {
    file: Arc<File>,
    /// Where a block begins with a record, and that record's key. The first is the run's start.
    marks: Vec<(u64, Box<[u8]>)>,
    end: u64,
}

/// Keeps records in the order given.
pub struct Spool {
    blocks: BlockWriter,
    marks: Vec<(u64, Box<[u8]>)>,
    bytes_since_mark: usize,
    runs: Vec<Run>,
}

impl Spool {
    pub fn new() -> Result<Spool> {
        let blocks = BlockWriter::new().with_context(no_room)?;
        Ok(Spool { blocks, marks: Vec::new(), bytes_since_mark: 0, runs: Vec::new() })
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if self.marks.is_empty() || self.bytes_since_mark >= MARK_BYTES {
            self.marks.push((self.blocks.end_block().with_context(no_room)?, key.into()));
            self.bytes_since_mark = 0;
        }
        let lengths = [key.len() as u32, value.len() as u32].map(u32::to_le_bytes);
        self.bytes_since_mark += size_of_val(&lengths) + key.len() + value.len();
        [lengths.as_flattened(), key, value]
            .into_iter()
            .try_for_each(|bytes| self.blocks.write(bytes))
            .with_context(no_room)
    }

    pub fn finish(mut self) -> Result<Records> {
        self.end_run()?;
        Ok(Records(self.runs))
    }

    pub fn end_run(&mut self) -> Result<()> {
        let (end, marks) = (self.blocks.end_block().with_context(no_room)?, std::mem::take(&mut self.marks));
        self.runs.extend((!marks.is_empty()).then(|| Run { file: self.blocks.file.clone(), marks, end }));
        Ok(())
    }
}

fn no_room() -> String {
    format!("cannot sort in {}; set TMPDIR to a folder with more room", std::env::temp_dir().display())
}

/// A key's first bytes, which settle most comparisons without a look at the keys.
pub fn prefix(key: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    let length = key.len().min(16);
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}

/// What spools or sorters were given.
pub struct Records(Vec<Run>);

/// The keys from `start` on, and before `end`.
#[derive(Clone, Default)]
pub struct Span {
    start: Box<[u8]>,
    end: Option<Box<[u8]>>,
}

impl FromIterator<Records> for Records {
    fn from_iter<All: IntoIterator<Item = Records>>(all: All) -> Records {
        Records(all.into_iter().flat_map(|records| records.0).collect())
    }
}

impl Records {
    pub fn read(&self) -> io::Result<Cursor> {
        self.read_span(&Span::default())
    }

    /// Spans of about equal bytes that cover all keys, in order. Keys that begin with the same `group` stay together.
    pub fn spans(&self, threads: Threads, group: fn(&[u8]) -> &[u8]) -> Vec<Span> {
        let mut keys = Vec::from_iter(self.0.iter().flat_map(|run| &run.marks).map(|(_, key)| group(key)));
        keys.sort_unstable();
        let fitting = threads.0 * BLOCKS_A_THREAD / self.0.len().max(1);
        let count = threads.0.min(fitting).min(keys.len() / MARKS_A_SPAN);
        let mut cuts = Vec::from_iter((1..count).map(|span| keys[span * keys.len() / count]));
        cuts.dedup();
        let starts = [&[][..]].into_iter().chain(cuts.iter().copied());
        let ends = cuts.iter().map(|&cut| Some(cut.into())).chain([None]);
        starts.zip(ends).map(|(start, end)| Span { start: start.into(), end }).collect()
    }

    pub fn read_span(&self, span: &Span) -> io::Result<Cursor> {
        let open = |run: &Run| {
            let mark = run.marks.partition_point(|(_, key)| *key < span.start).saturating_sub(1);
            BlockReader::new(run.file.clone(), run.marks[mark].0..run.end)
        };
        let (mut runs, mut heads) = (Vec::from_iter(self.0.iter().map(open)), BinaryHeap::new());
        for (run, input) in runs.iter_mut().enumerate() {
            let mut head = Head { run, ..Head::default() };
            while head.advance(input, &span.end)? {
                if head.key[..] >= span.start[..] {
                    heads.push(Reverse(head));
                    break;
                }
                io::copy(&mut input.by_ref().take(head.value_length as u64), &mut io::sink())?;
            }
        }
        Ok(Cursor { runs, heads, end: span.end.clone(), key: Vec::new(), value: Vec::new() })
    }
}

/// Merges the runs.
pub struct Cursor {
    runs: Vec<BlockReader>,
    heads: BinaryHeap<Reverse<Head>>,
    end: Option<Box<[u8]>>,
    key: Vec<u8>,
    value: Vec<u8>,
}

/// A run's next record. Its value, which may be large, stays in the file until its turn.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    prefix: u128,
    key: Vec<u8>,
    run: usize,
    value_length: usize,
}

impl Cursor {
    /// The next record's key and the length of its value.
    pub fn peek(&self) -> Option<(&[u8], usize)> {
        self.heads.peek().map(|Reverse(head)| (&head.key[..], head.value_length))
    }

    pub fn take(&mut self) -> io::Result<Option<Record<'_>>> {
        let Some(mut first) = self.heads.peek_mut() else { return Ok(None) };
        let (input, head) = (&mut self.runs[first.0.run], &mut first.0);
        std::mem::swap(&mut self.key, &mut head.key);
        self.value.resize(head.value_length, 0);
        input.read_exact(&mut self.value)?;
        if !head.advance(input, &self.end)? {
            PeekMut::pop(first);
        }
        Ok(Some((&self.key, &self.value)))
    }

    pub fn skip(&mut self, records: u32) -> io::Result<()> {
        (0..records).try_for_each(|_| self.take().map(drop))
    }
}

impl Head {
    /// False at the run's end, and at the key `end`.
    fn advance(&mut self, input: &mut BlockReader, end: &Option<Box<[u8]>>) -> io::Result<bool> {
        if input.is_at_end() {
            return Ok(false);
        }
        let mut lengths = [[0; 4]; 2];
        input.read_exact(lengths.as_flattened_mut())?;
        let [key_length, value_length] = lengths.map(|length| u32::from_le_bytes(length) as usize);
        self.key.resize(key_length, 0);
        input.read_exact(&mut self.key)?;
        (self.prefix, self.value_length) = (prefix(&self.key), value_length);
        Ok(end.as_ref().is_none_or(|end| self.key[..] < end[..]))
    }
}
