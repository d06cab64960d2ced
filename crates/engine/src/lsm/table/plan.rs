//! Picks a table's next merge. Does no I/O.

use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::{Merge, Row, Segment, Table, owner, rows_of};
use crate::base::TableSettings;

/// A merge that has fallen behind takes up to this many young runs.
const MOST_YOUNG_INPUTS: usize = 32;
/// A run of this many full files is ripe. One merge moves up to as many down, unless the table is behind.
pub const RIPE_FILES: usize = 4;
/// A table is behind once so many files wait to move down. A merge may then move all their rows...
const WAITING_FILES: u64 = 16;
/// ...as far as they fit in this much memory.
const MOST_MOVED_BYTES: usize = 48 << 20;
/// The segments that become one list.
const GROUPED: usize = 4;
/// Bounds a merge whose rows are spread thinly over the level below. Rows that are left stay where they were.
pub const MOST_REWRITES: usize = 64;
/// Of the files that a merge rewrites at once: two full ones, or more that are smaller.
pub const REWRITTEN_ROWS: usize = 1 << 18;

pub fn ripe_rows(settings: &TableSettings) -> u64 {
    (RIPE_FILES * settings.file_rows) as u64
}

/// The rows that a level may keep.
fn room_in(level: usize, settings: &TableSettings) -> u64 {
    ripe_rows(settings).saturating_mul(settings.level_growth.saturating_pow(level as u32 + 1))
}

/// How many of the first segments have no more than `rows` together.
pub fn fitting<'a, K: 'a>(segments: impl IntoIterator<Item = &'a Segment<K>>, rows: u64) -> usize {
    let mut sum = 0;
    let fits = |segment: &&Segment<K>| {
        sum += segment.rows;
        rows > 0 && sum <= rows
    };
    segments.into_iter().take_while(fits).count()
}

struct Planner<'a, R: Row> {
    table: &'a Table<R>,
    claimed: Vec<&'a Merge>,
    busy: FxHashSet<u64>,
    settings: &'a TableSettings,
}

impl<R: Row> Table<R> {
    /// A merge that is due, and that shares no input with the `claimed` ones.
    pub fn next_merge<'a>(
        &'a self,
        claimed: impl IntoIterator<Item = &'a Merge>,
        settings: &'a TableSettings,
    ) -> Option<Merge> {
        let claimed = claimed.into_iter().collect_vec();
        let busy = claimed.iter().flat_map(|merge| merge.inputs()).collect();
        let planner = Planner { table: self, claimed, busy, settings };
        // Deep levels go first, so that a backlog gathers at the top, where it shows and makes merges cheaper.
        (planner.young())
            .or_else(|| (0..self.levels.len()).find_map(|level| planner.group(level)))
            .or_else(|| (0..self.levels.len()).rev().find_map(|level| planner.out_of(level)))
            .or_else(|| planner.ripe())
    }

    /// How many rows one merge may move down in whole segments, which is none unless the table is behind. Merges
    /// into the same segments go one after another, so only larger ones catch up.
    pub(super) fn catch_up_rows(&self, settings: &TableSettings) -> u64 {
        let excess = |(level, run)| rows_of(run).saturating_sub(room_in(level, settings));
        let excess: u64 = self.levels.iter().enumerate().map(excess).sum();
        let ripe: u64 = self.ripe.iter().map(|segment| segment.files).sum();
        let waiting = ripe + excess / settings.file_rows as u64;
        if waiting < WAITING_FILES {
            return 0;
        }
        (waiting * settings.file_rows as u64).min((MOST_MOVED_BYTES / size_of::<R>()) as u64)
    }

    /// About the most that the merge holds at once.
    pub fn merge_memory_bytes(&self, merge: &Merge, settings: &TableSettings) -> u64 {
        let rows = match merge {
            Merge::Young { files } => 2 * rows_of(self.segments().filter(|file| files.contains(&file.name))),
            Merge::Down { .. } => {
                2 * ripe_rows(settings).max(self.catch_up_rows(settings))
                    + 2 * REWRITTEN_ROWS.min(MOST_REWRITES * settings.file_rows) as u64
            }
            Merge::Group { .. } | Merge::Prune { .. } => (GROUPED * settings.list_entries) as u64,
        };
        rows * size_of::<R>() as u64
    }
}

impl<R: Row> Planner<'_, R> {
    fn are_free(&self, segments: &[Segment<R::Key>]) -> bool {
        segments.iter().all(|segment| !self.busy.contains(&segment.name))
    }

    /// The lowest tier that is full, with the smaller runs taken along.
    fn young(&self) -> Option<Merge> {
        let &TableSettings { file_rows, tier_runs, tier_growth, .. } = self.settings;
        let smallest = (file_rows as u64 / 16).max(1);
        let tier = |rows: u64| (rows / smallest).checked_ilog(tier_growth);
        let free = self.table.young.iter().filter(|run| self.are_free(run));
        let runs = free.map(|run| (rows_of(run), run)).sorted_by_key(|(rows, _)| *rows).collect_vec();
        let full = runs.windows(tier_runs).find(|some| tier(some[0].0) == tier(some[tier_runs - 1].0))?;
        let mut rows = 0;
        let inputs = runs.iter().take(MOST_YOUNG_INPUTS).take_while(|(more, _)| {
            let had_room = rows < ripe_rows(self.settings);
            rows += more;
            had_room && tier(*more) <= tier(full[0].0)
        });
        Some(Merge::Young { files: inputs.flat_map(|(_, run)| names(run)).collect() })
    }

    /// The neighbours with the fewest files, if the level has too many segments for the root.
    fn group(&self, level: usize) -> Option<Merge> {
        let run = &self.table.levels[level];
        let is_grouping = |merge: &&&Merge| matches!(merge, Merge::Group { level: at, .. } if *at == level);
        let leaving = (GROUPED - 1) * self.claimed.iter().filter(is_grouping).count();
        if run.len() <= self.settings.root_segments + leaving {
            return None;
        }
        let free = run.windows(GROUPED).filter(|some| self.are_free(some));
        let fewest = free.min_by_key(|some| some.iter().map(|segment| segment.files).sum::<u64>())?;
        Some(Merge::Group { level, segments: names(fewest) })
    }

    /// Moves down the part of an overfull level that has gone longest without a merge.
    fn out_of(&self, level: usize) -> Option<Merge> {
        let (run, ripe_rows) = (&self.table.levels[level], ripe_rows(self.settings));
        let is_leaving = |merge: &&&Merge| matches!(merge, Merge::Down { level: to, .. } if *to == level + 1);
        let leaving = ripe_rows * self.claimed.iter().filter(is_leaving).count() as u64;
        if rows_of(run) <= room_in(level, self.settings).saturating_add(leaving) {
            return None;
        }
        (0..run.len()).sorted_by_key(|&at| run[at].name).find_map(|at| {
            let is_free_file = |next: &&Segment<_>| !next.is_list() && !self.busy.contains(&next.name);
            let files = run[at..].iter().take(RIPE_FILES).take_while(is_free_file).count();
            let free = run[at..].iter().take_while(|next| !self.busy.contains(&next.name));
            let down = |count: usize| self.down(level + 1, run[at..at + count.max(1)].iter().collect());
            down(files.max(fitting(free, self.table.catch_up_rows(self.settings)))).or_else(|| down(files))
        })
    }

    /// The oldest ripe segment that can move. A file takes others along whose rows go to much the same place.
    fn ripe(&self) -> Option<Merge> {
        let free = self.table.ripe.iter().filter(|file| !self.busy.contains(&file.name)).collect_vec();
        free.iter().enumerate().find_map(|(at, &oldest)| {
            let is_beside = |other: &&Segment<R::Key>| {
                !oldest.is_list()
                    && !other.is_list()
                    && other.first <= oldest.last
                    && oldest.first <= other.last
            };
            let together = free[at..].iter().copied().filter(is_beside).take(RIPE_FILES).collect();
            (self.catch_up(&free[at..]))
                .or_else(|| self.down(0, together))
                .or_else(|| self.down(0, vec![oldest]))
        })
    }

    /// The first of these ripe segments, with the others that it would keep waiting, as far as they fit.
    fn catch_up(&self, ripe: &[&Segment<R::Key>]) -> Option<Merge> {
        let run = self.table.levels.first()?;
        let targets = |segment: &Segment<R::Key>| (owner(run, &segment.first), owner(run, &segment.last));
        let (first, last) = targets(ripe[0]);
        let waiting = ripe.iter().copied().filter(|other| {
            let theirs = targets(other);
            first <= theirs.0 && theirs.1 <= last
        });
        let count = fitting(waiting.clone(), self.table.catch_up_rows(self.settings));
        self.down(0, waiting.take(count).collect())
    }

    fn down(&self, level: usize, sources: Vec<&Segment<R::Key>>) -> Option<Merge> {
        let first = sources.iter().map(|source| &source.first).min()?;
        let last = sources.iter().map(|source| &source.last).max()?;
        let run = self.table.levels.get(level).map_or(&[][..], Vec::as_slice);
        let targets = run.get(owner(run, first)..=owner(run, last)).unwrap_or_default();
        // An empty level has no segment to claim, so it takes one merge at a time.
        let is_filling = |merge: &&Merge| matches!(merge, Merge::Down { level: to, .. } if *to == level);
        let is_free = self.are_free(targets)
            && sources.iter().all(|source| !self.busy.contains(&source.name))
            && !(run.is_empty() && self.claimed.iter().any(is_filling));
        let sources = sources.iter().map(|source| source.name).collect();
        is_free.then(|| Merge::Down { level, sources, targets: names(targets) })
    }
}

fn names<K>(segments: &[Segment<K>]) -> Vec<u64> {
    segments.iter().map(|segment| segment.name).collect()
}
