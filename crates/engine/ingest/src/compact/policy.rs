//! Picks a partition's next jobs from a view. Does no I/O.

use std::ops::Range;
use std::time::Duration;

use super::log_merges;
use crate::base::{Runtime, Settings, TableSettings};
use crate::format::manifest::{Manifest, Run, Work};
use crate::lsm::View;
use crate::lsm::table::{Merge, Row, Table};

/// Bounds a merge's memory: each input has reads in flight.
const MOST_RUNS_IN_A_MERGE: usize = 24;

/// Runs wait to be archived while one of the archive's tables has this many runs to merge.
const MOST_TABLE_BACKLOG: usize = 24;
/// Each claim takes room in the manifest. Merges of the log have a limit of their own.
const MOST_CLAIMS: usize = 12;
/// A full run with this many after it is archived, however small they are.
const RECENT_RUNS: usize = 8;
/// From this [`Manifest::backlog_percent`] on, runs would soon stop the appends.
const CROWDED: usize = 66;

/// An owner merges a log of this many slots, however small.
const MOST_SLOTS: usize = 512;

/// A job on the runs or the tables that is due and not claimed.
pub fn upkeep(manifest: &Manifest, settings: &Settings) -> Option<Work> {
    let after_a_full_run =
        manifest.runs.iter().position(|run| run.is_full(settings)).map(|at| &manifest.runs[at + 1..]);
    let has_old_run = after_a_full_run.is_some_and(|runs| {
        runs.iter().map(Run::bytes).sum::<u64>() >= settings.recent_run_bytes || runs.len() >= RECENT_RUNS
    });
    // With this, no mix of runs stops the appends for good.
    let is_stuck = || is_crowded(manifest, settings) && !manifest.is_claimed(&(0..manifest.floor));
    let has_room = manifest.jobs.claims.len() - log_merges::claims(manifest).count() < MOST_CLAIMS;
    if manifest.closed {
        return None;
    }
    (archive_oldest(manifest, settings).filter(|_| has_old_run))
        .or_else(|| run_merge(manifest, settings).map(Work::Merge))
        .or_else(|| archive_oldest(manifest, settings).filter(|_| is_stuck()))
        .or_else(|| table_merge(manifest, settings).filter(|_| has_room))
}

/// Whether no job is claimed, and none is due but perhaps a merge of the log.
pub fn has_no_jobs(manifest: &Manifest, settings: &Settings) -> bool {
    manifest.jobs.claims.is_empty() && upkeep(manifest, settings).is_none()
}

/// Whether the compact nodes are not keeping up with [`upkeep`].
pub fn is_behind(manifest: &Manifest, settings: &Settings) -> bool {
    manifest.backlog_percent(settings) >= CROWDED / 2
}

/// Whether appends will soon wait for this job.
pub fn holds_up_appends(view: &View, work: &Work, settings: &Settings) -> bool {
    if is_log_merge(&view.manifest, work) {
        is_filling(view, settings)
    } else {
        is_crowded(&view.manifest, settings)
    }
}

/// Whether they will soon wait for any.
pub fn needs_its_owner(view: &View, settings: &Settings) -> bool {
    is_filling(view, settings) || !view.is_closed() && is_crowded(&view.manifest, settings)
}

pub fn is_log_merge(manifest: &Manifest, work: &Work) -> bool {
    log_merges::slots_of(manifest, work).is_some()
}

fn is_crowded(manifest: &Manifest, settings: &Settings) -> bool {
    manifest.backlog_percent(settings) >= CROWDED
}

/// Whether the job is worth offering to a node with less to do. `view` has the log.
pub fn is_large(manifest: &Manifest, view: &View, work: &Work, settings: &Settings) -> bool {
    let bytes = match work {
        Work::Merge(slots) if slots.start >= manifest.floor => log_merges::bytes(view, slots),
        Work::Merge(slots) => manifest.runs_in(slots).map(Run::bytes).sum(),
        Work::Rows(merge) => manifest.archive.rows.merge_memory_bytes(merge, &settings.table),
        Work::Archive(_) | Work::Pointers(_) | Work::Kinds(_) => 0,
    };
    bytes >= settings.small_run_bytes()
}

/// Whether the log has enough in it for its owner to merge it.
pub fn is_filling(view: &View, settings: &Settings) -> bool {
    !view.is_closed() && (view.tail_bytes() >= settings.full_run_bytes || view.tail.len() >= MOST_SLOTS)
}

/// Whether the log is due, however young it is.
pub fn is_full(view: &View, settings: &Settings) -> bool {
    view.tail_bytes() >= settings.log_bytes || view.tail.len() >= MOST_SLOTS.min(settings.backlog_slots / 2)
}

/// Whether the log has been growing fast enough to make full runs.
pub fn is_fast(view: &View, settings: &Settings) -> bool {
    let Some((first, last)) = view.unmerged_since_ms().zip(view.tail.last()) else { return false };
    let time = Duration::from_millis(last.header.written_ms.saturating_sub(first));
    let intervals = time.max(settings.merge_interval / 2).div_duration_f64(settings.light_merge_interval);
    view.tail_bytes() as f64 >= settings.full_run_bytes as f64 * intervals
}

/// Whether the log has made a full run, and is still growing as far as the manifest shows.
pub fn is_busy(manifest: &Manifest, runtime: &Runtime, settings: &Settings) -> bool {
    since_full_run(manifest, runtime, settings)
        .is_some_and(|(age, fill)| age < fill * 3 / 2 + settings.merge_interval)
}

/// Whether the log has made a full run, and the next that is not claimed is not overdue.
pub fn is_on_time(manifest: &Manifest, runtime: &Runtime, settings: &Settings) -> bool {
    let claimed = log_merges::claims(manifest).count() as u32;
    since_full_run(manifest, runtime, settings)
        .is_some_and(|(age, fill)| age < fill * (1 + 2 * claimed) + settings.merge_interval)
}

/// If the last run is full, its age and the time in which the next should fill.
fn since_full_run(
    manifest: &Manifest,
    runtime: &Runtime,
    settings: &Settings,
) -> Option<(Duration, Duration)> {
    manifest.runs.last().filter(|run| run.bytes() >= settings.full_run_bytes)?;
    // After the store's clock is set back, a time far ahead must not read as just now.
    let age = Duration::from_millis(runtime.unix_ms().abs_diff(manifest.floor_ms()));
    Some((age, last_fill(manifest).min(settings.light_merge_interval)))
}

/// How long the log took to gather the last run.
pub fn last_fill(manifest: &Manifest) -> Duration {
    manifest.runs.last().map_or(Duration::ZERO, Run::fill)
}

/// Runs are archived in order, so a small one goes if a full one is behind it.
fn archive_oldest(manifest: &Manifest, settings: &Settings) -> Option<Work> {
    let (oldest, archive) = (manifest.runs.first()?, &manifest.archive);
    let has_room = archive.pointers.backlog(&settings.table).max(archive.rows.backlog(&settings.table))
        < MOST_TABLE_BACKLOG;
    (has_room && !manifest.is_claimed(&oldest.slots)).then(|| Work::Archive(oldest.slots.clone()))
}

/// Whether the merge is long, and no run will have to wait for it soon.
pub fn can_wait<R: Row>(table: &Table<R>, merge: &Merge, settings: &TableSettings) -> bool {
    table.is_long(merge, settings) && 100 * table.backlog(settings) < CROWDED * MOST_TABLE_BACKLOG
}

fn table_merge(manifest: &Manifest, settings: &Settings) -> Option<Work> {
    let [mut of_pointers, mut of_rows, mut of_kinds] = [const { Vec::new() }; 3];
    for claim in &manifest.jobs.claims {
        match &claim.work {
            Work::Pointers(merge) => of_pointers.push(merge),
            Work::Rows(merge) => of_rows.push(merge),
            Work::Kinds(merge) => of_kinds.push(merge),
            Work::Merge(_) | Work::Archive(_) => {}
        }
    }
    (manifest.kinds.next_merge(of_kinds, &settings.table).map(Work::Kinds))
        .or_else(|| manifest.archive.pointers.next_merge(of_pointers, &settings.table).map(Work::Pointers))
        .or_else(|| manifest.archive.rows.next_merge(of_rows, &settings.table).map(Work::Rows))
}

/// The slots of neighbouring runs that are due to become one.
///
/// Runs are tiered by size. Only neighbours merge, so each run stays one window of time, and a stream's
/// ids rise from run to run. Smaller runs that lie between those of a tier are taken along.
pub fn run_merge(manifest: &Manifest, settings: &Settings) -> Option<Range<u64>> {
    let tier = |run: &Run| match run.bytes() / settings.smallest_tier_bytes {
        0 => 0,
        multiple => 1 + multiple.ilog(settings.merge_fan_in as u64),
    };
    let is_free = |run: &Run| !run.is_full(settings) && !manifest.is_claimed(&run.slots);
    let highest = manifest.runs.iter().map(tier).max()?;
    (0..=highest).find_map(|top| {
        manifest.runs.split(|run| !is_free(run) || tier(run) > top).find_map(|neighbours| {
            let mut of_tier = neighbours.iter().enumerate().filter(|(_, run)| tier(run) == top);
            let (last, _) = of_tier.nth(settings.merge_fan_in - 1)?;
            let inputs = &neighbours[..=last.min(MOST_RUNS_IN_A_MERGE - 1)];
            Some(inputs.first()?.slots.start..inputs.last()?.slots.end)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::manifest::RunFile;

    fn run(slots: Range<u64>, bytes: u64) -> Run {
        let file = |bytes| RunFile { name: 0, bytes, index_end: 0, ids: None, rows: None };
        let files =
            (0..bytes).step_by(1 << 30).map(|start| file((bytes - start).min(1 << 30) as u32)).collect();
        Run { slots, first_ms: 0, last_ms: 0, sum: Default::default(), files }
    }

    #[test]
    fn uneven_runs_stay_few_and_are_rewritten_few_times() {
        let settings = Settings { full_run_bytes: 8 << 30, ..Settings::for_memory(1 << 30) };
        let mut manifest = Manifest::default();
        let (mut appended, mut rewritten) = (0, 0);
        for slot in 0..5000 {
            let bytes = 1 + crate::base::id::mix(slot) % (1 << (10 + slot / 7 % 15));
            appended += bytes;
            manifest.runs.push(run(slot..slot + 1, bytes));
            while let Some(slots) = run_merge(&manifest, &settings) {
                let bytes = manifest.runs_in(&slots).map(Run::bytes).sum();
                rewritten += bytes;
                manifest.replace_runs(run(slots, bytes));
            }
            assert!(manifest.runs.len() < settings.backlog_runs * 3 / 4, "{} runs", manifest.runs.len());
        }
        assert!(rewritten < 6 * appended, "{rewritten} bytes rewritten for {appended}");
    }
}
