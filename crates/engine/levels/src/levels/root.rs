//! What the levels' manifest takes in from a job, and which files it needs.

use std::time::Duration;

use super::build::Built;
use super::{put_off, repair};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Settings, Stage};
use crate::format::jobs::Garbage;
use crate::format::levels::{Level, LevelsManifest, Work};
use crate::format::names::{self, FileName};
use crate::format::span_row::SpanRow;
use crate::jobs::Root;
use crate::lsm::table::{Files, MergeTable, Merged, ReadTable};

pub enum Output {
    Built(Box<Built>),
    Merged(Merged<SpanRow>),
    /// With the count and the bytes of the span files that turned out to be gone.
    Repaired(Box<Built>, [u64; 2]),
}

/// The jobs that build a tree's levels.
pub struct LevelJobs;

impl Root for LevelJobs {
    type Record = LevelsManifest;
    type Work = Work;
    type Output = Output;

    fn stage(work: &Work, _: &LevelsManifest) -> Stage {
        match work.built_level() {
            Some(0) => Stage::LowLevel,
            Some(_) => Stage::HighLevel,
            None => Stage::LevelMerge,
        }
    }

    fn publish(root: &mut LevelsManifest, work: &Work, output: &Output, _: &Settings) {
        let built = match (work, output) {
            (Work::Merge { level, merge }, Output::Merged(merged)) => {
                root.levels[*level].table.publish(merge, merged);
                return root.jobs.discard_files(merged.replaced.iter().copied());
            }
            (_, Output::Built(built) | Output::Repaired(built, _)) => built,
            _ => unreachable!("a job's output is of its work's kind"),
        };
        let mut left = Vec::new();
        match work {
            Work::Window(window) => {
                let mut read = window.clone();
                let partitions = read.iter_mut().zip(&built.unread_slots);
                partitions.filter(|(_, unread)| !unread.is_empty()).for_each(|(slots, _)| *slots = 0..0);
                root.take(&read);
                left.extend(
                    (!built.unread_slots.is_empty()).then(|| Work::Window(built.unread_slots.clone())),
                );
            }
            &Work::Lists { level, ref files } => {
                let (unread, read): (Vec<_>, Vec<_>) =
                    files.iter().partition(|file| built.unread_lists.contains(file));
                root.levels[level].waiting.retain(|list| !read.contains(&list.file));
                root.jobs.discard_files(read);
                left.extend(unread.into_iter().map(|file| Work::Lists { level, files: vec![file] }));
            }
            Work::Merge { .. } => unreachable!("a merge builds no span"),
        }
        if let (Work::Lists { level, .. }, Output::Repaired(_, [files, bytes])) = (work, output) {
            let level = &mut root.levels[*level];
            level.span_files = level.span_files.saturating_sub(*files);
            level.span_bytes = level.span_bytes.saturating_sub(*bytes);
        }
        for (number, (level, added)) in root.levels.iter_mut().zip(&built.levels).enumerate() {
            added.runs.iter().for_each(|run| level.table.add_run(run.clone()));
            level.waiting.extend(added.waiting.iter().chain(&added.put_off).cloned());
            level.waiting.sort_by_key(|list| list.file);
            level.span_files += added.span_files;
            level.span_bytes += added.span_bytes;
            left.extend(
                added.put_off.iter().map(|list| Work::Lists { level: number, files: vec![list.file] }),
            );
        }
        root.jobs.discard_files(built.parcel_files.clone());
        built.lost_attempts.iter().for_each(|&first| root.jobs.discard(Garbage::Attempt(first)));
        put_off::note(root, work, left);
    }

    fn lease(holder: u64, settings: &Settings) -> Duration {
        match holder {
            put_off::NOBODY => Duration::MAX,
            // guard dead-repairs: `repair::LONGEST_JOB` -> `Duration::MAX`
            // guard repairs-claims: `repair::HOLDER` -> `$ if false`
            repair::HOLDER => repair::LONGEST_JOB,
            _ => settings.housekeeping_interval,
        }
    }

    fn searched_to(root: &mut LevelsManifest) -> &mut String {
        &mut root.searched_to
    }

    fn names(root: &LevelsManifest, file: FileName) -> bool {
        let names_it = |level: &Level| {
            level.table.segments().any(|segment| FileName::Data(segment.name) == file)
                || level.waiting.iter().any(|list| FileName::Data(list.file) == file)
        };
        root.levels.iter().any(names_it)
    }

    async fn needs(root: &LevelsManifest, files: &Files, file: FileName, _: u64) -> Outcome<bool> {
        let FileName::Data(name) = file else { return Ok(true) };
        // guard files-of-lost-levels: if false
        if names::job_of(name) < root.first_job {
            return Ok(false);
        } else if names::is_value_file(name) {
            let is_its_writer = |lost| [names::job_of(name), names::attempt_of(name)].contains(lost);
            // guard published-spans-stay: `.any(is_its_writer)` -> `$ && false`
            return Ok(!root.jobs.unpublished.iter().any(is_its_writer));
        }
        if Self::names(root, file) {
            return Ok(true);
        }
        let label = match files.label(name).await {
            Ok(None) => return Ok(false),
            Err(Fault::Damaged(_)) => None,
            label => label?,
        };
        for Level { table, .. } in &root.levels {
            let is_held = match &label {
                Some(label) => table.holds(files, name, label).await?,
                None => table.all_segments(files).await?.iter().any(|segment| segment.name == name),
            };
            if is_held {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
