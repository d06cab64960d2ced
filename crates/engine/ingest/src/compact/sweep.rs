//! Finds the work that a node has left undone, after a change of members.
//!
//! Each compact node keeps a few other members told of the trees that it works on. When it is gone, they nudge those
//! trees' keepers at once. A **sweep** finds the rest. It begins with the trees that were lately closed or dropped, since
//! no writer will tell of those again. The others are not urgent, so it goes through them slowly.
//!
//! A change of owners starts no sweep of the partitions, since a departed owner's log names all that it has written to.
//! But any node may have begun a drop, so the logs and the descriptors are swept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rootline_protocol::{Result, Role};
use tokio::time::sleep;

use super::{Chore, Compactor};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::cluster::{Request, Roster};
use crate::format::descriptor::{Descriptor, State};
use crate::format::roster::MemberId;
use crate::jobs::Requests;

/// The pause between two trees of a sweep, so that its requests a second do not grow with the number of trees.
pub const SWEEP_PACE: Duration = Duration::from_secs(1);
/// Trees that have changed in this time are swept so many times as fast.
const LATELY: Duration = Duration::from_secs(300);
const HASTE: u32 = 10;
/// One of so many is likely to outlive a zone.
const MEMBERS_TOLD: usize = 3;

#[derive(Default)]
pub struct Sweeps {
    /// At the last change of members.
    roster: Option<Arc<Roster>>,
    /// The query nodes. Overloaded ones may go and return again and again, so only a new one starts a sweep.
    seen: BTreeSet<MemberId>,
    /// While one of all trees is under way, the trees that it has come to.
    swept: Option<BTreeSet<String>>,
    /// Those that interrupted ones came to, in order. They go last, so that every tree has its turn.
    swept_before: Vec<String>,
    /// What this node last said that it works on, and in which epoch of the roster.
    told: (u64, BTreeSet<String>),
    of_others: BTreeMap<MemberId, BTreeSet<String>>,
}

/// What changes of members call for.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    /// And the descriptors that have changed lately.
    Logs,
    Descriptors,
    Partitions,
}

impl Depth {
    fn between(before: &Roster, after: &Roster) -> Depth {
        let differ = |role| before.of_epoch(role) != after.of_epoch(role);
        // A command asks for a sweep by raising the epoch alone, and an epoch that was missed may have been of any sort.
        let expected =
            before.epoch + u64::from([Role::Ingest, Role::Query, Role::Compact].into_iter().any(differ));
        // The last owner keeps its log while it is suspended, so no collector comes to that.
        let has_no_owner = differ(Role::Ingest) && after.of_epoch(Role::Ingest).is_empty();
        if after.epoch != expected || differ(Role::Compact) || has_no_owner {
            Depth::Partitions
        } else if differ(Role::Ingest) {
            Depth::Descriptors
        } else {
            Depth::Logs
        }
    }
}

impl Sweeps {
    /// Judges all changes up to `now`. The `recent` rosters, newest first, show the steps.
    fn note_changes(&mut self, now: &Arc<Roster>, recent: &[Arc<Roster>]) -> Depth {
        let known = self.seen.len();
        self.seen.extend(now.of_epoch(Role::Query));
        let Some(last) = self.roster.replace(now.clone()).filter(|_| self.seen.len() == known) else {
            return Depth::Partitions;
        };
        let between = recent.iter().filter(|roster| (last.epoch + 1..now.epoch).contains(&roster.epoch));
        let steps = [now].into_iter().chain(between).chain([&last]).tuple_windows();
        steps.map(|(after, before)| Depth::between(before, after)).fold(Depth::Logs, Depth::max)
    }
}

impl Compactor {
    /// For a change of members.
    pub fn sweep(self: &Arc<Self>) {
        let (roster, mut sweeps) = (self.membership.roster(), self.sweeps.lock());
        let left = sweeps.of_others.extract_if(.., |&member, _| !roster.serves(member));
        // guard work-of-departed-nodes: `.for_each(` -> `.take(0).for_each(`
        left.flat_map(|(_, trees)| trees).for_each(|tree| self.request(Chore::HandOn { tree }));
        if self.membership.me.role == Role::Compact {
            match sweeps.note_changes(&roster, &self.membership.rosters()) {
                Depth::Logs => {}
                Depth::Descriptors => self.request(Chore::SweepDescriptors),
                Depth::Partitions => sweeps.swept = Some(BTreeSet::new()),
            }
            self.request(Chore::Sweep);
        } else if self.storage.logs.has_forgotten_any() {
            self.request(Chore::SweepOwnLogs);
        }
    }

    /// Tells of the trees in which it has chores, if they have changed.
    pub fn tell_of_work(&self) {
        let (roster, me) = (self.membership.roster(), self.membership.me.id);
        let trees = self.chores.open().into_iter().filter_map(|chore| match chore {
            Chore::Partition { tree, .. } | Chore::Levels { tree, .. } | Chore::Retire { tree } => Some(tree),
            _ => None,
        });
        let (now, told) = ((roster.epoch, trees.collect()), &mut self.sweeps.lock().told);
        let is_news = *told != now && !(told.1.is_empty() && now.1.is_empty());
        if is_news && roster.serves(me) {
            *told = now;
            let members = roster.serving().iter().filter(|member| member.id != me);
            for member in members.k_smallest_by_key(MEMBERS_TOLD, |member| member.id.wrapping_sub(me)) {
                self.outbox.send_once(member.clone(), Request::AtWork(told.1.clone()));
            }
        }
    }

    pub fn note_work(&self, member: MemberId, trees: BTreeSet<String>) {
        self.sweeps.lock().of_others.insert(member, trees);
    }

    pub(super) async fn hand_on(&self, name: &str) -> Result<()> {
        if let (_, Some(tree)) = self.catalog.read(name, &Trace::default()).await? {
            (0..tree.partition_count())
                .map(Some)
                .chain([None])
                .for_each(|part| self.outbox.nudge(&tree, part));
        }
        Ok(())
    }

    /// Each tree is a chore of its own, so that one failure does not start the sweep again. Another change of members does.
    pub(super) async fn sweep_trees(self: &Arc<Self>, requests: &Requests) -> Result<()> {
        self.sweep_logs(None).await?;
        let mut names = self.catalog.names().await?;
        let turns = BTreeMap::from_iter(self.sweeps.lock().swept_before.iter().cloned().zip(0..));
        let is_urgent = |changed: Option<Duration>| changed.is_some_and(|age| age < LATELY);
        names.sort_by_key(|(name, changed)| (!is_urgent(*changed), turns.get(name)));
        for (tree, changed) in names {
            if requests.are_waiting() {
                return Ok(());
            } else if self.comes_to(&tree) {
                self.sweeps.lock().swept_before.retain(|name| *name != tree);
                self.sweeps.lock().swept_before.push(tree.clone());
                self.request(Chore::SweepTree { tree });
                sleep(if is_urgent(changed) { SWEEP_PACE / HASTE } else { SWEEP_PACE }).await;
            } else if is_urgent(changed) && self.keeps_tree(&tree) {
                self.request(Chore::SweepDescriptor { tree });
                sleep(SWEEP_PACE / HASTE).await;
            }
        }
        let mut sweeps = self.sweeps.lock();
        sweeps.swept_before.clear();
        sweeps.swept.take_if(|_| !requests.are_waiting());
        Ok(())
    }

    /// Reads those of the trees that this node keeps, and starts no job in a partition.
    pub(super) async fn sweep_descriptors(self: &Arc<Self>) -> Result<()> {
        for (tree, _) in self.catalog.names().await? {
            if self.keeps_tree(&tree) {
                self.request(Chore::SweepDescriptor { tree });
                sleep(SWEEP_PACE).await;
            }
        }
        Ok(())
    }

    fn keeps_tree(&self, name: &str) -> bool {
        self.membership.is_me(self.membership.roster().tree_keeper(name))
    }

    pub(super) async fn sweep_logs(self: &Arc<Self>, writer: Option<u64>) -> Result<()> {
        let keys = &self.storage.logs.keys;
        let mut logs = keys.logs_with_slots(writer).await?;
        // guard records-without-slots-are-swept: `.await?` -> `$.into_iter().take(0)`
        logs.extend(keys.logs_with_records(writer).await?);
        logs.into_iter().filter(|&log| self.collects(log)).for_each(|log| self.request(Chore::Log(log)));
        Ok(())
    }

    /// Whether a sweep is under way that had yet to come to this tree.
    pub(super) fn comes_to(&self, tree: &str) -> bool {
        self.sweeps.lock().swept.as_mut().is_some_and(|swept| swept.insert(tree.to_owned()))
    }

    pub(super) fn sweep_tree(
        self: &Arc<Self>,
        name: &str,
        descriptor: &Descriptor,
        tree: Option<&Arc<Tree>>,
    ) {
        let roster = self.membership.roster();
        if self.keeps_tree(name) && (descriptor.state == State::Dropping || !descriptor.retired.is_empty()) {
            self.request(Chore::Retire { tree: name.to_owned() });
        }
        if let Some(tree) = tree {
            (0..tree.partition_count())
                .filter(|&number| self.membership.is_me(tree.keeper(&roster, Role::Compact, number)))
                .for_each(|number| self.request(Chore::partition(tree, number)));
        }
    }
}
