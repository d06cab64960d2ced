//! Moves a partition's oldest run out of the manifest. Its files stay as they are: the job writes the run's
//! record, and what the archive's tables must know of it.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use crate::base::fault::Outcome;
use crate::base::{Settings, Trace, id};
use crate::format::archive::{Pointer, Target, Totals};
use crate::format::file::{BlockEntry, Extent};
use crate::format::manifest::{Manifest, Run, RunFile};
use crate::format::names;
use crate::format::record::Record;
use crate::format::rows::{self, is_mark, sum_row};
use crate::format::tally::Sum;
use crate::lsm::table::{Files, Row, Segment, Writer};
use crate::lsm::{View, scan};

const INDEXES_IN_FLIGHT: usize = 16;

pub struct Archived {
    totals: Totals,
    pointers: Vec<Segment<Target>>,
    rows: Vec<Segment<rows::Row>>,
}

impl Archived {
    pub fn publish(&self, manifest: &mut Manifest, settings: &Settings) {
        let (run, archive) = (manifest.runs.remove(0), &mut manifest.archive);
        archive.end = run.slots.end;
        archive.totals.add(&self.totals);
        archive.pointers.add_run(self.pointers.clone());
        archive.rows.add_run(self.rows.clone());
        // Runs that filled up behind inherited ones have had to wait for them.
        if run.slots.end <= manifest.inherited_below {
            let last_full = manifest.runs.iter().rfind(|run| run.is_full(settings));
            manifest.inherited_below = manifest.inherited_below.max(last_full.map_or(0, |run| run.slots.end));
        }
    }
}

/// About the most that the job holds at once.
pub fn memory_bytes(run: &Run, settings: &Settings) -> u64 {
    let windows = (scan::WINDOWS_AHEAD + 1) * scan::WINDOW_BYTES as usize;
    (2 * windows + 3 * settings.table.file_rows * size_of::<Pointer>()).min(16 * run.bytes() as usize) as u64
}

pub async fn archive(files: Files, view: &View, run: Run, job: u64) -> Result<Archived> {
    let (storage, writer) = (&files.storage, Writer::new(files.clone(), job));
    let record = run.encode();
    let len = record.len() as u32;
    let record = writer.file(0, |name| (name, record)).await?;

    let of_files = stream::iter(run.files.iter().rev().filter(|file| file.ids.is_some()).collect_vec());
    let of_ids = of_files.map(|file| pointers_to(&files, view, file)).buffered(INDEXES_IN_FLIGHT).boxed();
    let of_job =
        |job, files: usize| Pointer { target: Target::Job(job), file: 0, len: files as u32, heads: None };
    let mut others = vec![Pointer { target: Target::Run(run.slots.end - 1), file: record, len, heads: None }];
    others.extend(run.files.first().map(|file| of_job(names::job_of(file.name), run.files.len())));
    others.push(of_job(job, 1));
    let (pointers, mut of_tables) =
        copy(&writer, of_ids.chain(stream::iter([Ok(others)])), Pointer::sum).await?;

    let with_rows = run.files.iter().filter(|file| file.rows.is_some()).map(|file| view.run_source(file));
    let unmarked = scan::rows(storage, with_rows.collect()).map_ok(|mut rows| {
        rows.retain(|row| !is_mark(row));
        rows
    });
    let (rows, of_rows) = copy(&writer, unmarked, sum_row).await?;
    of_tables += of_rows;

    let totals = Totals {
        runs: 1,
        files: run.files.len() as u64 + 1,
        bytes: run.bytes() + u64::from(len),
        last_ms: run.last_ms,
        last_id: run.files.iter().filter_map(|file| Some(*file.ids.as_ref()?.end())).max(),
        of_runs: run.sum,
        of_tables,
    };
    Ok(Archived { totals, pointers, rows })
}

/// One for each stream in the file, last first.
async fn pointers_to(files: &Files, view: &View, file: &RunFile) -> Outcome<Vec<Pointer>> {
    let index = view.run_source(file).index(&files.storage, &Trace::default()).await?;
    let streams = index.blocks.chunk_by(|a, b| id::same_stream(a.first_id, b.first_id)).rev();
    let pointer = |entries: &[BlockEntry]| {
        let heads =
            entries.iter().filter(|entry| !entry.is_seal()).map(|entry| entry.head).reduce(Extent::through);
        Pointer { target: Target::id(entries[0].first_id), file: file.name, len: file.index_end, heads }
    };
    Ok(streams.map(pointer).collect())
}

/// Writes rows that come in order as one run of a table, and sums them.
async fn copy<R: Row>(
    writer: &Writer,
    mut windows: impl futures::Stream<Item = Outcome<Vec<R>>> + Unpin,
    sum_of: fn(&R) -> Sum,
) -> Result<(Vec<Segment<R::Key>>, Sum)> {
    let file_rows = writer.files.storage.settings.table.file_rows;
    let (mut waiting, mut files, mut sum) = (Vec::new(), Vec::new(), Sum::default());
    while let Some(window) = windows.try_next().await? {
        sum += window.iter().map(sum_of).sum();
        waiting.extend(window);
        let rest = waiting.split_off(waiting.len() / file_rows * file_rows);
        files.extend(writer.run(std::mem::replace(&mut waiting, rest)).await?);
    }
    files.extend(writer.run(waiting).await?);
    Ok((writer.long_run::<R>(files).await?, sum))
}
