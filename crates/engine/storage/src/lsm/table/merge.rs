//! Does a table's merges, and publishes them.
//!
//! A job takes rows off the front of its runs, and adds them to the end of the output. Once it has written its
//! share it stores the rows that it has read and not used, so what it leaves are plain runs for the next job.

use std::collections::VecDeque;
use std::mem::take;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;

use super::{Merge, Row, Run, Segment, Table, Writer, in_order, rows_of};
use crate::base::fault::Outcome;
use crate::base::{TableSettings, Trace};
use crate::format::table::Merging;
use crate::format::table_merges::rows_ahead;

/// What a merge wrote.
pub struct Merged<R: Row> {
    /// Takes the place of all that was claimed.
    result: Merging<R::Key>,
    /// The files that are garbage once this is published.
    pub replaced: Vec<u64>,
}

/// The two halves of a merge.
#[async_trait]
pub trait MergeTable<R: Row> {
    /// Does a merge that was claimed in this state of the table.
    async fn merge(&self, merge: &Merge, writer: &Writer) -> Outcome<Merged<R>>;

    /// The merge's claim must have stood since it was planned.
    fn publish(&mut self, merge: &Merge, merged: &Merged<R>);
}

#[async_trait]
impl<R: Row> MergeTable<R> for Table<R> {
    async fn merge(&self, merge: &Merge, writer: &Writer) -> Outcome<Merged<R>> {
        let settings = R::settings(&writer.table);
        let job = Job { writer, settings, replaced: Mutex::default() };
        let result = match merge {
            Merge::Prune { segment, damaged } => {
                let named = self.segments().filter(|held| held.name == *segment).cloned().collect();
                Merging { inputs: Vec::new(), output: job.prune::<R>(named, damaged).await? }
            }
            _ => {
                let begun = self.merging.iter().find(|merging| merging.runs().any(|run| merge.takes(run)));
                let inputs = self.runs.iter().filter(|run| merge.takes(run)).cloned().collect();
                job.go_on::<R>(begun.cloned().unwrap_or(Merging { inputs, output: Vec::new() })).await?
            }
        };
        Ok(Merged { result, replaced: job.replaced.into_inner() })
    }

    fn publish(&mut self, merge: &Merge, merged: &Merged<R>) {
        if let Merge::Prune { segment, .. } = merge {
            let begun = self
                .merging
                .iter_mut()
                .flat_map(|merging| merging.inputs.iter_mut().chain([&mut merging.output]));
            for run in self.runs.iter_mut().chain(begun) {
                if let Some(at) = run.iter().position(|held| held.name == *segment) {
                    run.splice(at..=at, merged.result.output.iter().cloned());
                }
            }
        } else {
            self.runs.retain(|run| !merge.takes(run));
            self.merging.retain(|merging| !merging.runs().any(|run| merge.takes(run)));
            self.merging.push(merged.result.clone());
        }
        self.merging.iter_mut().for_each(|merging| merging.inputs.retain(|run| !run.is_empty()));
        let finished = self.merging.extract_if(.., |merging| merging.inputs.is_empty());
        self.runs.extend(finished.map(|merging| merging.output));
        self.runs.retain(|run| !run.is_empty());
    }
}

struct Job<'a> {
    writer: &'a Writer,
    settings: TableSettings,
    replaced: Mutex<Vec<u64>>,
}

/// A run that is being read from its front.
struct Input<R: Row> {
    rows: Vec<R>,
    /// What is left of the run, and then of each list that is open in it.
    unread: Vec<VecDeque<Segment<R::Key>>>,
}

impl<R: Row> Input<R> {
    /// The key up to which its rows are at hand, unless all are.
    fn known_to(&self) -> Option<R::Key> {
        self.rows.last().map(R::key).filter(|_| self.unread.iter().any(|segments| !segments.is_empty()))
    }

    fn take_to(&mut self, end: Option<&R::Key>) -> Vec<R> {
        let later =
            self.rows.split_off(self.rows.partition_point(|row| end.is_none_or(|end| row.key() <= *end)));
        std::mem::replace(&mut self.rows, later)
    }
}

impl Job<'_> {
    #[boxed]
    async fn go_on<R: Row>(&self, merging: Merging<R::Key>) -> Outcome<Merging<R::Key>> {
        let TableSettings { file_rows, merge_bytes, filtered_rows, .. } = self.settings;
        let has_filters = rows_of(merging.runs().flatten()) <= filtered_rows;
        let open = |run: Run<R::Key>| Input::<R> { rows: Vec::new(), unread: vec![run.into()] };
        let mut inputs = merging.inputs.into_iter().map(open).collect_vec();
        let (mut merged, mut files) = (Vec::new(), Vec::new());
        self.refill(&mut inputs).await?;
        loop {
            let end = inputs.iter().filter_map(Input::known_to).min();
            let taken = inputs.iter_mut().map(|input| input.take_to(end.as_ref())).collect_vec();
            let count = taken.iter().map(Vec::len).sum();
            let join = move || {
                merged.reserve_exact(count);
                merged.extend(in_order(taken.into_iter().map(Vec::into_iter)));
                merged
            };
            merged = self.writer.files.storage.runtime.compute(count * size_of::<R>(), join).await;
            if end.is_none() || files.iter().map(|file: &Segment<_>| file.bytes).sum::<u64>() >= merge_bytes {
                break;
            }
            let later = merged.split_off(merged.len() / file_rows * file_rows);
            let write = async { Ok(self.writer.files_of(merged, has_filters).await?) };
            files.extend(try_join(write, self.refill(&mut inputs)).await?.0);
            merged = later;
        }
        files.extend(self.writer.files_of(merged, has_filters).await?);
        let output =
            async { Ok(self.writer.long_run::<R>(self.append::<R>(merging.output, files).await?).await?) };
        let left = try_join_all(inputs.into_iter().map(|input| self.close(input, has_filters)));
        let (output, inputs) = try_join(output, left).await?;
        Ok(Merging { inputs, output })
    }

    async fn refill<R: Row>(&self, inputs: &mut [Input<R>]) -> Outcome<()> {
        let least = rows_ahead::<R>(inputs.len(), &self.settings);
        try_join_all(inputs.iter_mut().map(|input| self.read_on(input, least)).collect_vec()).await.map(drop)
    }

    /// Reads files side by side, until the input has so many rows at hand or has ended.
    #[boxed]
    async fn read_on<R: Row>(&self, input: &mut Input<R>, least: u64) -> Outcome<()> {
        let files = &self.writer.files;
        loop {
            let (mut next_files, mut rows) = (Vec::new(), input.rows.len() as u64);
            while rows < least
                && let Some(open) = input.unread.iter().rposition(|segments| !segments.is_empty())
            {
                input.unread.truncate(open + 1);
                let next = input.unread[open].pop_front().expect("it is not empty");
                self.replaced.lock().push(next.name);
                if next.is_list() {
                    input.unread.push(self.entries::<R>(&next).await?.into());
                } else {
                    rows += next.rows;
                    next_files.push(next);
                }
            }
            // Not before, since damaged files may have given nothing.
            if next_files.is_empty() {
                return Ok(());
            }
            let read = |file| files.all_rows::<R>(file).map(|rows| files.forgive(rows));
            let read = try_join_all(next_files.iter().map(read).collect_vec()).await?;
            input.rows.reserve_exact(rows as usize - input.rows.len());
            input.rows.extend(read.into_iter().flatten());
        }
    }

    /// What is left of an input, as a run that is no deeper than it was.
    #[boxed]
    async fn close<R: Row>(&self, mut input: Input<R>, has_filters: bool) -> Outcome<Run<R::Key>> {
        // guard rows-read-ahead (units): `take(&mut input.rows)`
        //   -> `$.into_iter().skip(1).collect::<Vec<_>>()`
        let mut run = self.writer.files_of(take(&mut input.rows), has_filters).await?;
        while let Some(segments) = input.unread.pop() {
            run.extend(segments);
            if !input.unread.is_empty() {
                run = self.writer.lists::<R>(run).await?;
            }
        }
        Ok(run)
    }

    /// Rewrites the lists at the run's end.
    fn append<'a, R: Row>(
        &'a self,
        mut run: Run<R::Key>,
        mut files: Run<R::Key>,
    ) -> BoxFuture<'a, Outcome<Run<R::Key>>> {
        async move {
            if let Some(list) = run.pop_if(|last| last.is_list()) {
                self.replaced.lock().push(list.name);
                let entries = self.append::<R>(self.entries::<R>(&list).await?, files).await?;
                files = self.writer.lists::<R>(entries).await?;
            }
            run.extend(files);
            Ok(run)
        }
        .boxed()
    }

    async fn entries<R: Row>(&self, list: &Segment<R::Key>) -> Outcome<Run<R::Key>> {
        let files = &self.writer.files;
        files.forgive(files.list(list, &Trace::default()).await.map(|list| list.0.clone()))
    }

    /// Rewrites only the lists above the `damaged`.
    fn prune<'a, R: Row>(
        &'a self,
        run: Run<R::Key>,
        damaged: &'a [u64],
    ) -> BoxFuture<'a, Outcome<Run<R::Key>>> {
        async move {
            let mut kept = Vec::new();
            for segment in run {
                if damaged.contains(&segment.name) {
                    self.replaced.lock().push(segment.name);
                    continue;
                }
                let entries = if segment.is_list() { self.entries::<R>(&segment).await? } else { Vec::new() };
                let pruned = self.prune::<R>(entries.clone(), damaged).await?;
                if pruned == entries {
                    kept.push(segment);
                } else {
                    self.replaced.lock().push(segment.name);
                    kept.extend(self.writer.lists::<R>(pruned).await?);
                }
            }
            Ok(kept)
        }
        .boxed()
    }
}
