//! Records, each a key and a value, kept and sorted in temporary files. The files have no name, so they vanish
//! however the program ends.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};

pub use super::blocks::DAMAGED;
use super::blocks::{BlockReader, BlockWriter};

/// Sorted at once. One such run fills while another is sorted and written.
const RUN_BYTES: usize = 32 << 20;

pub type Record<'a> = (&'a [u8], &'a [u8]);

/// Keeps records in the order given.
pub struct Spool {
    blocks: BlockWriter,
    runs: Vec<Range<u64>>,
}

impl Spool {
    pub fn new() -> Result<Spool> {
        Ok(Spool { blocks: BlockWriter::new().with_context(no_room)?, runs: Vec::new() })
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let lengths = [key.len() as u32, value.len() as u32].map(u32::to_le_bytes);
        [lengths.as_flattened(), key, value]
            .into_iter()
            .try_for_each(|bytes| self.blocks.write(bytes))
            .with_context(no_room)
    }

    pub fn finish(mut self) -> Result<Records> {
        self.end_run()?;
        Ok(Records { file: Arc::new(self.blocks.file), runs: self.runs })
    }

    fn end_run(&mut self) -> Result<()> {
        let run =
            self.runs.last().map_or(0, |last| last.end)..self.blocks.end_block().with_context(no_room)?;
        self.runs.extend((!run.is_empty()).then_some(run));
        Ok(())
    }
}

fn no_room() -> String {
    format!("cannot sort in {}; set TMPDIR to a folder with more room", std::env::temp_dir().display())
}

/// Keeps records in the order of their keys.
pub struct Sorter {
    run: Run,
    full_runs: SyncSender<Run>,
    writer: JoinHandle<Result<Records>>,
}

#[derive(Default)]
struct Run {
    bytes: Vec<u8>,
    /// Each record's [`prefix`], and where its key starts, its value starts and it ends.
    index: Vec<(u128, [u32; 3])>,
}

impl Sorter {
    pub fn new() -> Sorter {
        let (full_runs, received) = sync_channel::<Run>(0);
        let writer = thread::spawn(move || {
            let mut spool = Spool::new()?;
            for run in received {
                run.write_sorted(&mut spool)?;
                spool.end_run()?;
            }
            spool.finish()
        });
        Sorter { run: Run::default(), full_runs, writer }
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let Run { bytes, index } = &mut self.run;
        let start = bytes.len();
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value);
        index.push((prefix(key), [start, start + key.len(), bytes.len()].map(|offset| offset as u32)));
        let is_full = bytes.len() + size_of_val(&index[..]) >= RUN_BYTES;
        if is_full && self.full_runs.send(std::mem::take(&mut self.run)).is_err() {
            // The writer ends early only with an error.
            std::mem::replace(self, Sorter::new()).finish()?;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Records> {
        self.full_runs.send(self.run).ok();
        drop(self.full_runs);
        self.writer.join().expect("the writer does not panic")
    }
}

impl Run {
    fn write_sorted(mut self, spool: &mut Spool) -> Result<()> {
        let between = |start: u32, end: u32| &self.bytes[start as usize..end as usize];
        self.index.sort_unstable_by(|(a, [a_key, a_value, _]), (b, [b_key, b_value, _])| {
            a.cmp(b).then_with(|| between(*a_key, *a_value).cmp(between(*b_key, *b_value)))
        });
        self.index
            .iter()
            .try_for_each(|&(_, [key, value, end])| spool.push(between(key, value), between(value, end)))
    }
}

/// A key's first bytes, which settle most comparisons without a look at the keys.
fn prefix(key: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    let length = key.len().min(16);
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}

/// What a [`Spool`] or a [`Sorter`] was given.
pub struct Records {
    file: Arc<File>,
    runs: Vec<Range<u64>>,
}

impl Records {
    pub fn read(&self) -> io::Result<Cursor> {
        let mut runs =
            Vec::from_iter(self.runs.iter().map(|run| BlockReader::new(self.file.clone(), run.clone())));
        let mut heads = BinaryHeap::new();
        for (run, input) in runs.iter_mut().enumerate() {
            let mut head = Head { run, ..Head::default() };
            if head.advance(input)? {
                heads.push(Reverse(head));
            }
        }
        Ok(Cursor { runs, heads, key: Vec::new(), value: Vec::new() })
    }
}

/// Merges the runs.
pub struct Cursor {
    runs: Vec<BlockReader>,
    heads: BinaryHeap<Reverse<Head>>,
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
        if !head.advance(input)? {
            PeekMut::pop(first);
        }
        Ok(Some((&self.key, &self.value)))
    }

    pub fn skip(&mut self, records: u32) -> io::Result<()> {
        (0..records).try_for_each(|_| self.take().map(drop))
    }
}

impl Head {
    /// False at the run's end.
    fn advance(&mut self, input: &mut BlockReader) -> io::Result<bool> {
        if input.is_at_end() {
            return Ok(false);
        }
        let mut lengths = [[0; 4]; 2];
        input.read_exact(lengths.as_flattened_mut())?;
        let [key_length, value_length] = lengths.map(|length| u32::from_le_bytes(length) as usize);
        self.key.resize(key_length, 0);
        input.read_exact(&mut self.key)?;
        (self.prefix, self.value_length) = (prefix(&self.key), value_length);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn records_of_several_runs_come_back_sorted() {
        let mut random = StdRng::seed_from_u64(1);
        // Short keys that differ only in their trailing zeros, and long ones that differ only past the prefix.
        let key = |random: &mut StdRng| {
            (0..random.random_range(0..24)).map(|_| random.random_ratio(1, 9).into()).collect()
        };
        let value = |key: &Vec<u8>| key.repeat(400);
        let mut keys: Vec<Vec<u8>> = (0..20_000).map(|_| key(&mut random)).collect();
        let mut sorter = Sorter::new();
        keys.iter().for_each(|key| sorter.push(key, &value(key)).unwrap());
        let records = sorter.finish().unwrap();
        assert!(records.runs.len() > 2);

        keys.sort();
        let mut cursor = records.read().unwrap();
        keys.iter().for_each(|key| assert_eq!(cursor.take().unwrap(), Some((&key[..], &value(key)[..]))));
        assert_eq!(cursor.take().unwrap(), None);
    }
}
