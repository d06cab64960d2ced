//! Does a table's merges, and publishes them.
//!
//! Moving rows down is a batched insert into a B-tree: each file that owns some of them is rewritten, and
//! so is each list above it. Files that get no row are left alone.

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::plan::{MOST_REWRITES, REWRITTEN_ROWS, RIPE_FILES, fitting};
use super::{Merge, Row, Segment, Table, Writer, in_order, owner};
use crate::base::fault::Outcome;
use crate::base::{TableSettings, Trace};
use crate::format::table::Body;

type Segments<R> = Vec<Segment<<R as Row>::Key>>;

/// What a merge wrote.
pub struct Merged<R: Row> {
    /// Takes the place of the sources of a move down.
    left: Segments<R>,
    /// Takes the place of the other inputs.
    output: Segments<R>,
    /// The files that are garbage once this is published.
    pub replaced: Vec<u64>,
}

impl<R: Row> Table<R> {
    /// Does a merge that was claimed in this state of the table.
    pub async fn merge(&self, merge: &Merge, writer: &Writer) -> Outcome<Merged<R>> {
        let named = |names: &[u64]| -> Segments<R> {
            self.segments().filter(|segment| names.contains(&segment.name)).cloned().collect()
        };
        let catch_up_rows = self.catch_up_rows(&writer.files.storage.settings.table);
        let job = Job {
            writer,
            catch_up_rows,
            replaced: Mutex::default(),
            rewrites: Semaphore::new(REWRITTEN_ROWS),
        };
        let (left, output) = match merge {
            Merge::Young { files } => {
                (Vec::new(), writer.run(job.take_rows::<R>(&named(files)).await?).await?)
            }
            Merge::Group { segments, .. } => (Vec::new(), job.group::<R>(named(segments)).await?),
            Merge::Down { sources, targets, .. } => {
                job.move_down::<R>(named(sources), &named(targets)).await?
            }
            Merge::Prune { segment, damaged } => {
                (Vec::new(), job.prune::<R>(named(&[*segment]), damaged).await?)
            }
        };
        Ok(Merged { left, output, replaced: job.replaced.into_inner() })
    }

    /// The merge's claim must have stood since it was planned.
    pub fn publish(&mut self, merge: &Merge, merged: &Merged<R>, settings: &TableSettings) {
        match merge {
            Merge::Young { files } => {
                self.young.retain(|run| !files.contains(&run[0].name));
                self.add_run(merged.output.clone(), settings);
            }
            Merge::Group { level, segments } => replace(&mut self.levels[*level], segments, &merged.output),
            Merge::Down { level, sources, targets } => {
                self.levels.resize(self.levels.len().max(level + 1), Vec::new());
                replace(&mut self.levels[*level], targets, &merged.output);
                let above = level.checked_sub(1).map_or(&mut self.ripe, |above| &mut self.levels[above]);
                replace(above, sources, &merged.left);
            }
            Merge::Prune { segment, .. } => {
                let runs = self.young.iter_mut().chain([&mut self.ripe]).chain(&mut self.levels);
                let holding = runs.filter(|run| run.iter().any(|held| held.name == *segment));
                holding.for_each(|run| replace(run, &[*segment], &merged.output));
                self.young.retain(|run| !run.is_empty());
            }
        }
    }
}

fn replace<K: Clone>(run: &mut Vec<Segment<K>>, old: &[u64], new: &[Segment<K>]) {
    let at = run.iter().position(|segment| old.contains(&segment.name)).unwrap_or(0);
    run.retain(|segment| !old.contains(&segment.name));
    run.splice(at..at, new.iter().cloned());
}

struct Job<'a> {
    writer: &'a Writer,
    catch_up_rows: u64,
    replaced: Mutex<Vec<u64>>,
    rewrites: Semaphore,
}

impl Job<'_> {
    /// The rows of files that this job replaces, in order.
    async fn take_rows<R: Row>(&self, files: &[Segment<R::Key>]) -> Outcome<Vec<R>> {
        self.replaced.lock().extend(files.iter().map(|file| file.name));
        let read = |file| self.writer.files.all_rows::<R>(file).map(|rows| self.writer.files.forgive(rows));
        self.join(try_join_all(files.iter().map(read)).await?).await
    }

    async fn join<R: Row>(&self, runs: Vec<Vec<R>>) -> Outcome<Vec<R>> {
        if runs.len() == 1 {
            return Ok(runs.into_iter().next().unwrap_or_default());
        }
        let count = runs.iter().map(Vec::len).sum();
        let join = move || {
            let mut rows = Vec::with_capacity(count);
            rows.extend(in_order(runs.into_iter().map(Vec::into_iter)));
            rows
        };
        Ok(self.writer.files.storage.runtime.compute(count * size_of::<R>(), join).await)
    }

    /// The entries of a list that this job replaces.
    async fn take_list<R: Row>(&self, list: &Segment<R::Key>) -> Outcome<Segments<R>> {
        self.replaced.lock().push(list.name);
        self.entries::<R>(list).await
    }

    /// The files of rows under segments that this job replaces.
    async fn take_lists<R: Row>(&self, mut segments: Segments<R>) -> Outcome<Segments<R>> {
        while segments.iter().any(Segment::is_list) {
            segments = self.open_lists::<R>(segments).await?;
        }
        Ok(segments)
    }

    /// Puts each list's entries in its place.
    async fn open_lists<R: Row>(&self, segments: Segments<R>) -> Outcome<Segments<R>> {
        let open = async |segment: Segment<R::Key>| {
            if segment.is_list() { self.take_list::<R>(&segment).await } else { Ok(vec![segment]) }
        };
        Ok(try_join_all(segments.into_iter().map(open)).await?.concat())
    }

    async fn entries<R: Row>(&self, list: &Segment<R::Key>) -> Outcome<Segments<R>> {
        let files = &self.writer.files;
        files.forgive(files.list(list, &Trace::default()).await.map(|list| list.0.clone()))
    }

    /// One list of the segments' own entries if they fit, and otherwise of the segments.
    async fn group<R: Row>(&self, segments: Segments<R>) -> Outcome<Segments<R>> {
        let entries = |segment: &Segment<_>| match segment.body {
            Body::List { entries, .. } => entries as usize,
            Body::Rows { .. } => 1,
        };
        let fit = segments.iter().map(entries).sum::<usize>()
            <= self.writer.files.storage.settings.table.list_entries;
        let entries = if fit { self.open_lists::<R>(segments).await? } else { segments };
        Ok(self.writer.lists(entries).await?)
    }

    /// Rewrites only the lists above the `damaged`.
    fn prune<'a, R: Row>(
        &'a self,
        run: Segments<R>,
        damaged: &'a [u64],
    ) -> BoxFuture<'a, Outcome<Segments<R>>> {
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
                    kept.extend(self.writer.lists(pruned).await?);
                }
            }
            Ok(kept)
        }
        .boxed()
    }

    /// What is left of the sources, and what the targets become.
    fn move_down<'a, R: Row>(
        &'a self,
        sources: Segments<R>,
        targets: &'a [Segment<R::Key>],
    ) -> BoxFuture<'a, Outcome<(Segments<R>, Segments<R>)>> {
        async move {
            if let [list] = &sources[..]
                && list.is_list()
                && fitting([list], self.catch_up_rows) == 0
            {
                let mut entries = self.take_list::<R>(list).await?;
                let Some(oldest) = entries.iter().position_min_by_key(|entry| entry.name) else {
                    return Ok((Vec::new(), targets.to_vec()));
                };
                // Near the list's end, those before it fill the merge up.
                let last_that_fit = fitting(entries.iter().rev(), self.catch_up_rows);
                let oldest = oldest.min(entries.len() - last_that_fit);
                let files = entries[oldest..].iter().take(RIPE_FILES).take_while(|entry| !entry.is_list());
                let moving = oldest
                    ..oldest + files.count().max(fitting(&entries[oldest..], self.catch_up_rows)).max(1);
                let (left, output) = self.move_down::<R>(entries[moving.clone()].to_vec(), targets).await?;
                entries.splice(moving, left);
                return Ok((self.writer.lists(entries).await?, output));
            }
            let mut rows = self.take_rows::<R>(&self.take_lists::<R>(sources).await?).await?;
            if targets.is_empty() {
                return Ok((Vec::new(), self.writer.run(rows).await?));
            }
            let left = rows.split_off(self.rows_within(targets, &rows, &mut { MOST_REWRITES }).await?);
            let output = self.insert(targets, &rows).await?;
            Ok((self.writer.run(left).await?, output))
        }
        .boxed()
    }

    /// How many of the first `rows` go to no more than `files` files of `run`.
    fn rows_within<'a, R: Row>(
        &'a self,
        run: &'a [Segment<R::Key>],
        rows: &'a [R],
        files: &'a mut usize,
    ) -> BoxFuture<'a, Outcome<usize>> {
        async move {
            let mut taken = 0;
            for (segment, owned) in by_owner(run, rows).filter(|(_, owned)| !owned.is_empty()) {
                if *files == 0 {
                    break;
                } else if segment.is_list() {
                    let entries = self.entries::<R>(segment).await?;
                    taken += if entries.is_empty() {
                        owned.len()
                    } else {
                        self.rows_within(&entries, owned, files).await?
                    };
                } else {
                    *files -= 1;
                    taken += owned.len();
                }
            }
            Ok(taken)
        }
        .boxed()
    }

    fn insert<'a, R: Row>(
        &'a self,
        run: &'a [Segment<R::Key>],
        rows: &'a [R],
    ) -> BoxFuture<'a, Outcome<Segments<R>>> {
        if run.is_empty() {
            return self.writer.run(rows.to_vec()).map(|run| Ok(run?)).boxed();
        }
        let into = move |(segment, owned): (&'a Segment<R::Key>, &'a [R])| async move {
            if owned.is_empty() {
                Ok(vec![segment.clone()])
            } else if segment.is_list() {
                let entries = self.insert(&self.take_list::<R>(segment).await?, owned).await?;
                Ok(self.writer.lists(entries).await?)
            } else {
                let _turn = self.rewrites.acquire_many(segment.rows.min(REWRITTEN_ROWS as u64) as u32).await;
                let old = self.take_rows(std::slice::from_ref(segment)).await?;
                Outcome::Ok(self.writer.run(self.join(vec![old, owned.to_vec()]).await?).await?)
            }
        };
        let parts = try_join_all(by_owner(run, rows).map(into).collect_vec());
        async move { Ok(parts.await?.concat()) }.boxed()
    }
}

/// Each segment with the rows that it owns.
fn by_owner<'a, R: Row>(
    run: &'a [Segment<R::Key>],
    mut rows: &'a [R],
) -> impl Iterator<Item = (&'a Segment<R::Key>, &'a [R])> {
    run.iter().enumerate().map(move |(at, segment)| {
        let is_owned = |row: &R| run.get(at + 1).is_none_or(|next| row.key() < next.first);
        let owned;
        (owned, rows) = rows.split_at(rows.partition_point(is_owned));
        debug_assert!(owned.iter().all(|row| owner(run, &row.key()) == at));
        (segment, owned)
    })
}
