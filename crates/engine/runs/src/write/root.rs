//! What the manifest takes in from a job, and which files it needs.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use itertools::{Either, Itertools};

use super::pace::is_urgent;
use super::ranges::Weights;
use super::strikes::{self, Cause};
use super::window::MOST_TOPS;
use super::{Stored, repair, retry, schedule};
use crate::base::fault::Outcome;
use crate::base::{Settings, Stage};
use crate::format::cell_runs::{CellFile, CellRun, Merging, RunsManifest, Slots, Work};
use crate::format::jobs::{Claim, Garbage};
use crate::format::names::{FileName, is_value_file, job_of};
use crate::format::spine::SpineRow;
use crate::jobs::Root;
use crate::lsm::table::{self, Files, MergeTable, ReadTable};
use crate::skiptree::Link;

/// It bounds how long a member whose uploads hang can keep a job.
const LARGEST_SIZE: u64 = 8;

pub enum Output {
    Window(Sorted),
    Merged(Merged),
    /// All that this job has written is garbage.
    Failed {
        job: u64,
        setback: Setback,
    },
    Spine(table::Merged<SpineRow>),
    Rows(Rows),
    Tried(retry::Tried),
    /// Whether all are.
    SpansDeleted(bool),
}

pub enum Setback {
    /// A merge has found this file lost or damaged.
    Unreadable(u64),
    /// A merge has no room for one page of each run, or for the list of its pages.
    TooLarge,
    Panicked,
}

#[derive(Default)]
pub struct Rows {
    pub(super) run: table::Run<u32>,
    /// The waiting tops that they are for.
    pub(super) tops: Vec<Link>,
    /// Those of them that got none.
    pub(super) put_off: Vec<Link>,
    /// Of each trunk that the job has written.
    pub(super) trunk_bytes: Vec<u64>,
}

pub struct Sorted {
    /// The first of the slots that it had claimed, as far as its memory went.
    pub(super) slots: Vec<Range<u64>>,
    pub(super) left_out: Slots,
    pub(super) began_ms: u64,
    pub(super) seconds: RangeInclusive<u64>,
    pub(super) appended: u64,
    pub(super) stored: Stored,
    pub(super) tops: Vec<Link>,
}

#[derive(Default)]
pub struct Merged {
    pub(super) stored: Stored,
    /// The spine's rows for the cells that begin in it.
    pub(super) rows: table::Run<u32>,
    /// The tops that got none.
    pub(super) put_off: Vec<Link>,
}

/// The jobs that make a tree's runs.
pub struct RunJobs;

impl Root for RunJobs {
    type Record = RunsManifest;
    type Work = Work;
    type Output = Output;

    fn stage(work: &Work, _: &RunsManifest) -> Stage {
        match work {
            Work::Window(_) | Work::History(_) => Stage::LowLevel,
            Work::DeleteSpans => Stage::Collection,
            Work::Merge { .. } => Stage::HighLevel,
            Work::Spine(_) | Work::Rows | Work::Retry => Stage::LevelMerge,
        }
    }

    fn publish(root: &mut RunsManifest, work: &Work, output: &Output, settings: &Settings) {
        match (work, output) {
            // A node of an earlier release has won the race, and left this claim.
            (Work::Window(claimed), Output::Window(sorted)) if root.taken.overlaps(&Slots::of(claimed)) => {
                discard(root, &sorted.stored.files)
            }
            (Work::Window(claimed), Output::Window(sorted)) => {
                let is_whole = Slots::of(&sorted.slots) == Slots::of(claimed);
                root.last_window_ms = if is_whole { root.last_window_ms.max(sorted.began_ms) } else { 0 };
                add_window(root, sorted)
            }
            (Work::History(_), Output::Window(sorted)) => add_window(root, sorted),
            (Work::DeleteSpans, Output::SpansDeleted(all)) => drop(root.history.take_if(|_| *all)),
            (Work::Merge { inputs, cells }, Output::Merged(merged)) => {
                root.spine.add_run(merged.rows.clone());
                retry::put_off_tops(root, &merged.put_off);
                add_merged(root, inputs, cells, &merged.stored)
            }
            (_, Output::Failed { job, setback }) => {
                root.jobs.discard(Garbage::Job(*job));
                match (work, setback) {
                    (_, Setback::Unreadable(file)) => forget_run(root, *file),
                    (Work::Merge { inputs, .. }, Setback::TooLarge) => {
                        root.failing.given_up_ms = *job;
                        make_final(root, inputs)
                    }
                    (_, Setback::Panicked) => strikes::strike(root, (*job, work), Cause::Panicked, settings),
                    (_, Setback::TooLarge) => unreachable!("only a merge is too large"),
                }
            }
            (Work::Spine(merge), Output::Spine(merged)) => {
                root.spine.publish(merge, merged);
                root.jobs.discard_files(merged.replaced.iter().copied());
            }
            (Work::Rows, Output::Rows(Rows { run, tops, put_off, trunk_bytes })) => {
                retry::put_off_tops(root, put_off);
                root.spine.add_run(run.clone());
                root.trunks.files += trunk_bytes.len() as u64;
                root.trunks.bytes += trunk_bytes.iter().sum::<u64>();
                root.tops.retain(|top| !tops.contains(top));
            }
            (Work::Retry, Output::Tried(tried)) => retry::publish(root, tried),
            _ => unreachable!("a job's output is of its work's kind"),
        }
        if !matches!(output, Output::Failed { .. }) {
            strikes::note_success(root, work);
            // It has won any race. A repair makes rows for tops of its own, and runs in none.
            let has_won = is_urgent(work) && !matches!(output, Output::Rows(rows) if rows.tops.is_empty());
            root.jobs.revoke(|claim| has_won && claim.work == *work && claim.holder != repair::HOLDER);
        }
        follow_up(root, settings);
    }

    fn note_vanished(root: &mut RunsManifest, claim: &Claim<Work>, settings: &Settings) {
        if claim.holder != repair::HOLDER {
            // guard deadly-jobs: drop
            strikes::strike(root, (claim.job, &claim.work), Cause::Vanished, settings);
            follow_up(root, settings);
        }
    }

    /// A large cell makes a large job, which would take another member as long.
    fn size(root: &RunsManifest, work: &Work, settings: &Settings) -> u32 {
        let Work::Merge { inputs, cells } = work else { return 1 };
        let bytes = Weights::of(inputs.iter().filter_map(|&id| root.run(id))).bytes_in(cells);
        (bytes / settings.runs.merge_bytes).clamp(1, LARGEST_SIZE) as u32
    }

    fn lease(holder: u64, settings: &Settings) -> Duration {
        // guard dead-repairs: `repair::LONGEST_JOB` -> `Duration::MAX`
        if holder == repair::HOLDER { repair::LONGEST_JOB } else { settings.housekeeping_interval }
    }

    fn searched_to(root: &mut RunsManifest) -> &mut String {
        &mut root.searched_to
    }

    fn names(root: &RunsManifest, file: FileName) -> bool {
        let of_spine = root.spine.segments().map(|segment| segment.name);
        root.files().map(|own| own.number).chain(of_spine).any(|number| FileName::Data(number) == file)
    }

    async fn needs(root: &RunsManifest, files: &Files, file: FileName, _: u64) -> Outcome<bool> {
        let Some(number) = file.data().filter(|_| !Self::names(root, file)) else { return Ok(true) };
        // A trunk stays as long as the spine in which its job was published.
        if is_value_file(number) {
            let (job, first_job) = (job_of(number), root.first_job.max(root.trunks.first_job));
            // guard published-trunks-stay: `job >= first_job` -> `$ && false`
            return Ok(job >= first_job && !root.jobs.unpublished.contains(&job));
        }
        Ok(root.spine.all_segments(files).await?.iter().any(|segment| segment.name == number))
    }
}

fn follow_up(root: &mut RunsManifest, settings: &Settings) {
    while let Some(at) = root.merges.iter().position(|merging| may_end(root, merging)) {
        end_merge(root, at);
    }
    strikes::tidy(root);
    while let Some(merging) = schedule::due_merge(root, settings) {
        root.merges.push(merging);
    }
}

fn add_window(root: &mut RunsManifest, sorted: &Sorted) {
    let (slots, Stored { files, largest_cell }) = (Slots::of(&sorted.slots), &sorted.stored);
    let is_taken =
        |(taken, own): (&rangemap::RangeSet<u64>, &Range<u64>)| !own.is_empty() && taken.overlaps(own);
    assert!(!root.taken.0.iter().zip(&sorted.slots).any(is_taken), "a slot is taken once");
    root.taken.add(&slots);
    // guard putting-off: drop
    root.left_out.add(&sorted.left_out);
    // A row's job makes those above it too, so the oldest tops are needed least.
    root.tops.extend(&sorted.tops);
    root.tops.drain(..root.tops.len().saturating_sub(2 * MOST_TOPS));
    if !files.is_empty() {
        let Sorted { seconds, appended, .. } = sorted;
        let earlier = root.runs.iter().rposition(|run| run.seconds.end() <= seconds.end());
        let (seconds, files) = (seconds.clone(), files.clone());
        let run =
            CellRun { tier: 0, slots, seconds, appended: *appended, largest_cell: *largest_cell, files };
        root.runs.insert(earlier.map_or(0, |at| at + 1), run);
    }
}

fn add_merged(root: &mut RunsManifest, inputs: &[u64], cells: &RangeInclusive<u32>, stored: &Stored) {
    let is_it = |merging: &Merging| merging.inputs == inputs && merging.left.contains(cells);
    let Some(at) = root.merges.iter().position(is_it) else { return discard(root, &stored.files) };
    let merging = &mut root.merges[at];
    let mut output =
        Stored { files: std::mem::take(&mut merging.output), largest_cell: merging.largest_cell };
    output.add(stored);
    merging.left.retain(|left| left != cells);
    (merging.output, merging.largest_cell) = (output.files, output.largest_cell);
}

/// The jobs of the merge before it look ahead at its runs. A slow one would have to begin again if those were deleted.
fn may_end(root: &RunsManifest, merging: &Merging) -> bool {
    let before = root.runs.iter().take_while(|run| !merging.inputs.contains(&run.id())).last();
    let looks_ahead = |other: &Merging| {
        !other.left.is_empty()
            && before.is_some_and(|run| other.inputs.contains(&run.id()))
            && schedule::tier_of(root, other) == schedule::tier_of(root, merging)
    };
    merging.left.is_empty() && !root.merges.iter().any(looks_ahead)
}

/// Replaces its inputs with its output.
fn end_merge(root: &mut RunsManifest, at: usize) {
    let Merging { inputs, output: files, largest_cell, .. } = root.merges.remove(at);
    let mut output = Stored { files, largest_cell };
    let last = root.runs.iter().rposition(|run| inputs.contains(&run.id())).expect("a merge has inputs");
    let replaced = root.runs.extract_if(.., |run| inputs.contains(&run.id())).collect_vec();
    assert_eq!(replaced.len(), inputs.len(), "a merge ends when one of its inputs is forgotten");
    let files =
        replaced.iter().flat_map(|run| run.files.iter().map(|file| (file.clone(), run.passes_on(file))));
    let (passed_on, merged): (Vec<_>, Vec<_>) = files
        .partition_map(|(file, passes_on)| if passes_on { Either::Left(file) } else { Either::Right(file) });
    discard(root, &merged);
    output.add(&Stored { files: passed_on, ..Stored::default() });
    let Stored { files, largest_cell } = output;
    let join = |mut all: CellRun, run: CellRun| {
        all.slots.add(&run.slots);
        all.seconds =
            *all.seconds.start().min(run.seconds.start())..=*all.seconds.end().max(run.seconds.end());
        CellRun { tier: all.tier.max(run.tier), appended: all.appended + run.appended, ..all }
    };
    if let Some(all) = replaced.into_iter().reduce(join).filter(|_| !files.is_empty()) {
        root.runs.insert(last + 1 - inputs.len(), CellRun { tier: all.tier + 1, largest_cell, files, ..all });
    }
}

/// Ends the merge of these runs, and keeps them from any other.
pub(super) fn make_final(root: &mut RunsManifest, inputs: &[u64]) {
    let Some(ended) = root.merges.extract_if(.., |merging| merging.inputs == inputs).next() else { return };
    discard(root, &ended.output);
    root.runs.iter_mut().filter(|run| inputs.contains(&run.id())).for_each(CellRun::make_final);
}

/// Leaves the slots of the run with this `file` to be taken again. It does nothing if a merge has replaced that run.
pub fn forget_run(root: &mut RunsManifest, file: u64) {
    let has_it = |run: &CellRun| run.files.iter().any(|own| own.number == file);
    let Some(run) = root.runs.iter().position(has_it).map(|at| root.runs.remove(at)) else { return };
    let ended = root.merges.extract_if(.., |merging| merging.inputs.contains(&run.id())).collect_vec();
    discard(root, ended.iter().flat_map(|merging| &merging.output).chain(&run.files));
    root.taken.remove(&run.slots);
    root.left_out.remove(&run.slots);
}

fn discard<'a>(root: &mut RunsManifest, files: impl IntoIterator<Item = &'a CellFile>) {
    root.jobs.discard_files(files.into_iter().map(|file| file.number));
}
