//! Picks a partition's next jobs from a view. Does no I/O.

use std::ops::Range;
use std::sync::Arc;

use crate::base::{Settings, TableSettings};
use crate::format::manifest::{Manifest, Run, Work};
use crate::lsm::{Slot, View};

/// Bounds a merge's memory: each input has reads in flight.
const MOST_RUNS_IN_A_MERGE: usize = 24;
/// A merge of the log holds its input in memory, up to this many files' worth.
const MOST_FILES_IN_A_LOG_MERGE: u64 = 4;
/// A reader that the owner does not answer has to read each slot.
const LIGHT_SLOTS: usize = 64;

/// Runs wait to be archived while one of the archive's tables has this many runs to merge.
const MOST_TABLE_BACKLOG: usize = 24;
/// Each claim takes room in the manifest.
const MOST_CLAIMS: usize = 12;
/// From this [`Manifest::backlog_percent`] on, runs would soon stop the appends.
const CROWDED: usize = 66;

/// A job that is due and not claimed. `log_merge` is what [`log_merge`] has picked from a recent view.
pub fn next_work(
    manifest: &Manifest,
    log_merge: &Option<Range<u64>>,
    held_from: u64,
    settings: &Settings,
) -> Option<Work> {
    let is_open = |slots: &Range<u64>| slots.start == manifest.floor && !manifest.is_claimed(slots);
    let has_full_run = || manifest.runs.iter().any(|run| run.is_full(settings));
    // With this, no mix of runs stops the appends for good.
    let is_stuck =
        || manifest.backlog_percent(settings) >= CROWDED && !manifest.is_claimed(&(0..manifest.floor));
    if manifest.closed {
        return None;
    }
    (log_merge.clone().filter(is_open).map(Work::Merge))
        .or_else(|| archive_oldest(manifest).filter(|_| has_full_run()))
        .or_else(|| run_merge(manifest, held_from, settings).map(Work::Merge))
        .or_else(|| archive_oldest(manifest).filter(|_| is_stuck()))
        .or_else(|| table_merge(manifest, settings).filter(|_| manifest.jobs.claims.len() < MOST_CLAIMS))
}

/// Runs are archived in order, so a small one goes if a full one is behind it.
fn archive_oldest(manifest: &Manifest) -> Option<Work> {
    let (oldest, archive) = (manifest.runs.first()?, &manifest.archive);
    let has_room = archive.pointers.backlog().max(archive.rows.backlog()) < MOST_TABLE_BACKLOG;
    (has_room && !manifest.is_claimed(&oldest.slots)).then(|| Work::Archive(oldest.slots.clone()))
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
    // The archive gains a run every few minutes at most, so it can afford to leave lookups very few.
    let eager = TableSettings { tier_runs: 2, tier_growth: 8, ..settings.table };
    // Pointers are few, and every path needs them.
    let flat = TableSettings { tier_growth: 64, level_growth: 64, ..eager };
    (manifest.kinds.next_merge(of_kinds, &settings.table).map(Work::Kinds))
        .or_else(|| manifest.archive.pointers.next_merge(of_pointers, &flat).map(Work::Pointers))
        .or_else(|| manifest.archive.rows.next_merge(of_rows, &eager).map(Work::Rows))
}

/// Whether the log would make only a small run.
pub fn is_light(view: &View, settings: &Settings) -> bool {
    view.tail_bytes() < settings.file_bytes as u64 / 4
        && view.tail.len() < LIGHT_SLOTS.min(settings.backlog_slots / 4)
}

/// The slots at the start of the log that are due to become a run.
pub fn log_merge(view: &View, has_waited: bool, settings: &Settings) -> Option<Range<u64>> {
    let floor = view.manifest.floor;
    let is_due = has_waited
        || view.tail_bytes() >= settings.file_bytes as u64
        || view.tail.len() >= settings.backlog_slots / 2;
    if view.tail.is_empty() || !is_due || view.manifest.is_claimed(&(floor..u64::MAX)) {
        return None;
    }
    let mut bytes = 0;
    let fits = |slot: &&Arc<Slot>| {
        let had_room = bytes < MOST_FILES_IN_A_LOG_MERGE * settings.file_bytes as u64;
        bytes += slot.bytes;
        had_room
    };
    Some(floor..floor + view.tail.iter().take_while(fits).count() as u64)
}

/// The slots of neighbouring runs that are due to become one.
///
/// Runs are tiered by size. Only neighbours merge, so each run stays one window of time, and a stream's
/// ids rise from run to run. Smaller runs that lie between those of a tier are taken along.
///
/// Runs that end after slot `held_from` wait for the levels, which take small ones in the order of time.
/// They wait no longer once they would soon stop the appends, and even then are kept apart from the earlier ones.
pub fn run_merge(manifest: &Manifest, held_from: u64, settings: &Settings) -> Option<Range<u64>> {
    let tier = |run: &Run| match run.bytes() / settings.smallest_tier_bytes {
        0 => 0,
        multiple => 1 + multiple.ilog(settings.merge_fan_in as u64),
    };
    let is_crowded = manifest.backlog_percent(settings) >= CROWDED;
    let is_free = |run: &Run| {
        !run.is_full(settings)
            && (run.slots.end <= held_from || is_crowded && run.slots.start > held_from)
            && !manifest.is_claimed(&run.slots)
    };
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
            while let Some(slots) = run_merge(&manifest, u64::MAX, &settings) {
                let bytes = manifest.runs_in(&slots).map(Run::bytes).sum();
                rewritten += bytes;
                manifest.replace_runs(run(slots, bytes));
            }
            assert!(manifest.runs.len() < settings.backlog_runs * 3 / 4, "{} runs", manifest.runs.len());
        }
        assert!(rewritten < 6 * appended, "{rewritten} bytes rewritten for {appended}");
    }
}
