//! Sorts records in runs, which a cursor merges.

use std::mem::take;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::Result;

use super::spill::{Records, Spool, prefix};
use crate::output::Threads;

/// Sorted at once.
const RUN_BYTES: usize = 16 << 20;
/// More than one thread can fill runs for.
const MOST_HELPERS: usize = 4;

/// Keeps records in the order of their keys.
pub struct Sorter {
    run: Unsorted,
    /// For the runs that this thread sorts itself.
    spool: Option<Spool>,
    /// They take turns, and each begins with its first run.
    helpers: Vec<Option<Helper>>,
}

/// A thread that sorts and writes one run while the next is filled.
struct Helper {
    full: SyncSender<Unsorted>,
    emptied: Receiver<Unsorted>,
    thread: JoinHandle<Result<Records>>,
}

#[derive(Default)]
struct Unsorted {
    bytes: Vec<u8>,
    /// Each record's [`prefix`], and where its key starts, its value starts and it ends.
    index: Vec<(u128, [u32; 3])>,
}

impl Sorter {
    pub fn new() -> Sorter {
        Sorter::with(Threads(2))
    }

    /// The caller's is one of the `threads`.
    pub fn with(threads: Threads) -> Sorter {
        let helpers = (1..threads.0).take(MOST_HELPERS).map(|_| None).collect();
        Sorter { run: Unsorted::default(), spool: None, helpers }
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let Unsorted { bytes, index } = &mut self.run;
        let start = bytes.len();
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value);
        index.push((prefix(key), [start, start + key.len(), bytes.len()].map(|offset| offset as u32)));
        if bytes.len() + size_of_val(&index[..]) < RUN_BYTES {
            return Ok(());
        }
        let Some(turn) = self.helpers.first_mut() else { return self.write_run() };
        let helper = turn.get_or_insert_with(Helper::start);
        match helper.emptied.recv() {
            Ok(emptied) => drop(helper.full.send(std::mem::replace(&mut self.run, emptied))),
            // A helper ends early only with an error.
            Err(_) => turn.take().into_iter().try_for_each(|helper| helper.finish().map(drop))?,
        }
        self.helpers.rotate_left(1);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Records> {
        self.write_run()?;
        let helped = take(&mut self.helpers).into_iter().flatten().map(Helper::finish);
        self.spool.map(Spool::finish).into_iter().chain(helped).collect()
    }

    fn write_run(&mut self) -> Result<()> {
        if self.run.index.is_empty() {
            return Ok(());
        }
        let spool = self.spool.take().map_or_else(Spool::new, Ok)?;
        self.run.drain_into(self.spool.insert(spool))
    }
}

impl Helper {
    fn start() -> Helper {
        let ((full, received), (give_back, emptied)) = (sync_channel::<Unsorted>(1), sync_channel(1));
        let thread = thread::spawn(move || {
            let mut spool = Spool::new()?;
            give_back.send(Unsorted::default()).ok();
            for mut run in received {
                run.drain_into(&mut spool)?;
                give_back.send(run).ok();
            }
            spool.finish()
        });
        Helper { full, emptied, thread }
    }

    fn finish(self) -> Result<Records> {
        drop(self.full);
        self.thread.join().expect("a helper does not panic")
    }
}

impl Unsorted {
    /// It keeps its memory, since the kernel would clear new pages for each run.
    fn drain_into(&mut self, spool: &mut Spool) -> Result<()> {
        let between = |start: u32, end: u32| &self.bytes[start as usize..end as usize];
        self.index.sort_unstable_by(|(a, [a_key, a_value, _]), (b, [b_key, b_value, _])| {
            a.cmp(b).then_with(|| between(*a_key, *a_value).cmp(between(*b_key, *b_value)))
        });
        for (_, [key, value, end]) in self.index.drain(..) {
            spool.push(between(key, value), between(value, end))?;
        }
        self.bytes.clear();
        self.bytes.shrink_to(2 * RUN_BYTES);
        spool.end_run()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn records_of_several_runs_come_back_sorted_also_in_spans() {
        let mut random = StdRng::seed_from_u64(1);
        // Short keys that differ only in their trailing zeros, and long ones that differ only past the prefix.
        let key = |random: &mut StdRng| {
            (0..random.random_range(0..24)).map(|_| random.random_ratio(1, 9).into()).collect()
        };
        let value = |key: &Vec<u8>| key.repeat(400);
        for (sorting, reading) in [(1, 1), (2, 5), (4, 16)] {
            let mut keys: Vec<Vec<u8>> = (0..20_000).map(|_| key(&mut random)).collect();
            let mut sorter = Sorter::with(Threads(sorting));
            keys.iter().for_each(|key| sorter.push(key, &value(key)).unwrap());
            let records = sorter.finish().unwrap();
            let spans = records.spans(Threads(reading), |key| key);
            assert!(spans.len() > reading / 2 && keys.concat().len() * 400 > 2 * RUN_BYTES);

            keys.sort();
            let mut keys = keys.iter();
            for span in &spans {
                let mut cursor = records.read_span(span).unwrap();
                while let Some(record) = cursor.take().unwrap() {
                    let key = keys.next().unwrap();
                    assert_eq!(record, (&key[..], &value(key)[..]));
                }
            }
            assert_eq!(keys.next(), None);
        }
    }
}
