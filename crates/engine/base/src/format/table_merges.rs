//! Picks a table's next merge.

use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::table::{Merge, Row, Run, Table, rows_of};
use crate::base::TableSettings;

/// A tier that has fallen behind merges up to so many runs at once, which saves their rows a later merge.
const MOST_SMALL_INPUTS: usize = 32;
const MOST_LARGE_INPUTS: usize = 16;

/// Runs of about one size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tier {
    /// They do not fill a file. The least of these is `None`.
    Small(Option<u32>),
    Large(u32),
}

impl Tier {
    fn of<K>(run: &Run<K>, settings: &TableSettings) -> Tier {
        let (rows, file_rows) = (rows_of(run), settings.file_rows as u64);
        match (rows / file_rows).checked_ilog(settings.large.growth) {
            Some(tier) => Tier::Large(tier),
            None => Tier::Small((rows / (file_rows / 16).max(1)).checked_ilog(settings.small.growth)),
        }
    }
}

impl<R: Row> Table<R> {
    /// A merge that is due, and that shares no input with the `claimed` ones. Small runs go first, as they come
    /// fastest, and a merge that has begun goes before a new one.
    pub fn next_merge<'a>(
        &self,
        claimed: impl IntoIterator<Item = &'a Merge>,
        settings: &TableSettings,
    ) -> Option<Merge> {
        let settings = &R::settings(settings);
        let busy: FxHashSet<u64> = claimed.into_iter().flat_map(Merge::inputs).collect();
        let is_free = |run: &&Run<R::Key>| run.iter().all(|segment| !busy.contains(&segment.name));
        let free = self.runs.iter().filter(is_free).sorted_by_key(|run| rows_of(*run)).collect_vec();
        let tier = |run: &Run<R::Key>| Tier::of(run, settings);
        let (small, large) = free.split_at(free.partition_point(|run| tier(run) < Tier::Large(0)));

        let of_small = || {
            let full =
                small.chunk_by(|a, b| tier(a) == tier(b)).find(|runs| runs.len() >= settings.small.runs)?;
            let with_smaller = small.iter().copied().take_while(|run| tier(run) <= tier(full[0]));
            Some(with_smaller.take(MOST_SMALL_INPUTS).collect_vec())
        };
        let begun = || {
            self.merging
                .iter()
                .map(|merging| merging.runs().collect_vec())
                .find(|runs| runs.iter().all(is_free))
        };
        let of_large = || {
            let full =
                large.chunk_by(|a, b| tier(a) == tier(b)).find(|runs| runs.len() >= settings.large.runs)?;
            Some(full[..full.len().min(MOST_LARGE_INPUTS)].to_vec())
        };
        let runs = of_small().or_else(begun).or_else(of_large)?;
        Some(Merge::Runs { segments: runs.into_iter().flatten().map(|segment| segment.name).collect() })
    }

    /// The small runs, and those of the fullest tier above them. They stay under 24 while merges keep up. Each costs
    /// every lookup a read and the root some bytes, so whoever adds runs should wait when they are far more.
    pub fn backlog(&self, settings: &TableSettings) -> usize {
        let tiers = self.runs.iter().map(|run| Tier::of(run, &R::settings(settings)));
        let (small, large): (Vec<_>, Vec<_>) = tiers.partition(|tier| *tier < Tier::Large(0));
        small.len() + large.into_iter().counts().into_values().max().unwrap_or(0)
    }

    /// Whether the merge takes several jobs.
    pub fn is_long(&self, merge: &Merge, settings: &TableSettings) -> bool {
        let segments = self.all_runs().filter(|run| merge.takes(run)).flatten();
        segments.map(|segment| segment.bytes).sum::<u64>() > settings.merge_bytes
    }

    /// About the most that the merge holds at once: what it has read of each run, and those rows once more in order.
    pub fn merge_memory_bytes(&self, merge: &Merge, settings: &TableSettings) -> u64 {
        let runs = self.all_runs().filter(|run| merge.takes(run)).collect_vec();
        let most = rows_ahead::<R>(runs.len(), settings) + settings.file_rows as u64;
        2 * runs.into_iter().map(|run| rows_of(run).min(most)).sum::<u64>() * size_of::<R>() as u64
    }
}

/// How far a merge reads ahead in each of its inputs. A job may have to store that much again, so it is a small
/// part of what the job writes.
pub fn rows_ahead<R>(inputs: usize, settings: &TableSettings) -> u64 {
    ((settings.merge_bytes / 16 / size_of::<R>() as u64).min(settings.ahead_rows) / inputs.max(1) as u64)
        .max(1)
}
