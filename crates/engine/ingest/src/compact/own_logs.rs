//! Which of its logs an owner merges next.
//!
//! An owner has its logs in memory, while a compact node would have to read each piece. A merge costs four writes
//! however little it merges, so an owner of many logs lets each grow for as long as its memory and the log's readers allow.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::Role;
use tokio::time::Instant;

use super::{Chore, Compactor, policy};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::names::PartitionKey;
use crate::jobs::is_light;
use crate::lsm::View;

/// Up to so many logs are merged as soon as they are not light, and their levels are built after each merge.
const FEW_LOGS: usize = 16;
/// Of many logs, so many at once are merged only for their age. Those that began together would all fall due together.
const OLD_LOGS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct OwnLogs {
    count: usize,
    /// Each with its floor, and since when it has been due.
    due: BTreeMap<PartitionKey, (u64, Instant)>,
}

impl OwnLogs {
    pub fn are_few(&self) -> bool {
        self.count <= FEW_LOGS
    }

    pub fn is_due(&self, key: PartitionKey, floor: u64) -> bool {
        self.due.get(&key).is_some_and(|due| due.0 == floor)
    }
}

/// The unmerged part of a log.
#[derive(Clone, Copy)]
struct Backlog {
    /// In bytes, or in pieces.
    size: u64,
    age: Duration,
    is_due: bool,
}

/// Makes more logs due, until the others fit in `room`. Going by size times age takes the fewest merges: a log that
/// grows four times as fast is merged twice as often.
fn make_room(logs: &mut [Backlog], room: u64) {
    let mut held: u64 = logs.iter().filter(|log| !log.is_due).map(|log| log.size).sum();
    let waiting = logs.iter_mut().filter(|log| !log.is_due);
    for log in waiting.sorted_by_key(|log| Reverse(u128::from(log.size) * log.age.as_millis())) {
        log.is_due = held > room;
        held -= log.size;
    }
}

impl Compactor {
    /// Starts the merges that are due in the partitions that this node has `owned`.
    pub fn look_at_own_logs(self: &Arc<Self>, owned: &[(Arc<Tree>, u16)]) {
        let (storage, settings) = (&self.storage, &self.storage.settings);
        self.load.watch_cpu(&storage.runtime, settings);
        let views = owned.iter().map(|(tree, number)| tree.partition(*number).known()).collect_vec();
        self.inherited.note_owned(owned.iter().map(|(tree, number)| tree.partition(*number)));
        let count = views.iter().filter(|view| !view.tail.is_empty()).count();
        let mut logs = OwnLogs { count, due: BTreeMap::new() };
        // With no compact node to merge them, small runs would only pile up.
        let has_keepers = self.membership.roster().count(Role::Compact) > 0;
        let age = |view: &View| view.unmerged_since_ms().map_or(Duration::ZERO, |ms| storage.runtime.age(ms));
        let pieces =
            |view: &Arc<View>| Backlog { size: view.tail.len() as u64, age: age(view), is_due: false };
        let mut backlogs = views.iter().map(pieces).collect_vec();
        make_room(&mut backlogs, settings.backlog_pieces as u64 / 2);
        if let Some(memory) = storage.whole_slots.as_ref().filter(|_| has_keepers) {
            // A takeover may have to read as much of the log for an idle epoch.
            let longest_wait = if logs.are_few() { settings.longest_merge_wait } else { settings.idle_after };
            let before = self.own_logs.lock();
            let under_way = |view: &&Arc<View>| {
                before.due.get(&view.key).is_some_and(|&(floor, since)| {
                    floor == view.manifest.floor && since.elapsed() < settings.store_deadline
                })
            };
            // guard old-logs-take-turns: `logs.are_few()` -> `true || $`
            let most = if logs.are_few() { usize::MAX } else { OLD_LOGS_AT_ONCE };
            let is_old = |view: &&Arc<View>| age(view) >= longest_wait;
            let mut turns = views.iter().filter(is_old).filter(under_way).count()..most;
            for (view, log) in views.iter().zip(&mut backlogs).sorted_by_key(|(_, log)| Reverse(log.age)) {
                let age = log.age;
                let has_turn = age >= longest_wait
                    && (before.is_due(view.key, view.manifest.floor) || turns.next().is_some());
                let is_long =
                    policy::is_filling(view, settings) || logs.are_few() && !is_light(&view.tail, settings);
                // The keeper will soon be asked to merge it.
                let silence = view.tail.last().map(|last| storage.runtime.age(last.header.written_ms));
                let is_ending = !logs.are_few()
                    && age >= settings.light_merge_interval
                    && self.outbox.time_until_nudge(view.key).is_some_and(|left| Some(3 * left) < silence);
                let is_due = log.is_due
                    || is_ending
                    || age >= settings.light_merge_interval && (is_long || has_turn)
                    || policy::is_full(view, settings);
                *log = Backlog { size: view.tail_bytes(), age, is_due };
            }
            // The rest is for the logs that are being merged.
            make_room(&mut backlogs, memory.bytes() / 4 * 3);
        }
        let mut before = self.own_logs.lock();
        for (view, _) in views.iter().zip(backlogs).filter(|(view, log)| log.is_due && !view.is_closed()) {
            let since = before.due.get(&view.key).filter(|due| due.0 == view.manifest.floor);
            logs.due.insert(view.key, since.copied().unwrap_or((view.manifest.floor, Instant::now())));
        }
        let due = logs.due.clone();
        *before = logs;
        drop(before);

        for ((tree, number), view) in owned.iter().zip(views) {
            let due_for = due.get(&view.key).map(|(_, since)| since.elapsed());
            let is_left = storage.whole_slots.is_none() && has_keepers;
            let is_late = due_for.is_some_and(|due_for| is_left || due_for > settings.store_deadline);
            if is_late {
                self.outbox.nudge(tree, Some(*number));
            }
            let needs_its_owner = policy::needs_its_owner(&view, settings);
            if is_late || needs_its_owner {
                // Another node may have merged it, or its tree may have been dropped.
                tree.partition(*number).renew_manifest(&Trace::default());
            }
            if due_for.is_some() && !is_left || needs_its_owner {
                self.request(Chore::partition(tree, *number));
            }
        }
    }
}

#[test]
fn a_log_that_grows_four_times_as_fast_is_merged_twice_as_often() {
    let empty = Backlog { size: 0, age: Duration::ZERO, is_due: false };
    let (mut logs, mut merges) = ([empty; 40], [0u32; 2]);
    for _ in 0..10_000 {
        for (log, rate) in logs.iter_mut().zip([1, 4].into_iter().cycle()) {
            (log.size, log.age) = (log.size + rate, log.age + Duration::from_secs(1));
        }
        make_room(&mut logs, 5000);
        for (number, log) in logs.iter_mut().enumerate().filter(|(_, log)| log.is_due) {
            (*log, merges[number % 2]) = (empty, merges[number % 2] + 1);
        }
        assert!(logs.iter().map(|log| log.size).sum::<u64>() <= 5000);
    }
    assert!((1.9..2.1).contains(&(f64::from(merges[1]) / f64::from(merges[0]))), "{merges:?}");
}
