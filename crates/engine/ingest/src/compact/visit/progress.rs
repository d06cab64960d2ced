//! What a node remembers of a partition's log from turn to turn: how far it has come, and who has merged it.

use rootline_protocol::Role;
use tokio::time::Instant;

use super::Visit;
use crate::compact::jobs::PartitionJobs;
use crate::compact::{log_merges, policy};
use crate::format::manifest::Manifest;
use crate::jobs::Driver;
use crate::lsm::View;

impl Visit<'_> {
    pub(super) fn note_progress(&mut self, driver: &mut Driver<PartitionJobs>, view: &View) {
        if driver.standing.note(&view.manifest) {
            self.taken_over_to = 0;
        }
        if self.end.0 != view.end() {
            self.end = (view.end(), Instant::now());
        }
        self.note_floor(driver, &view.manifest);
        let (manifest, membership) = (&view.manifest, &self.compactor.membership);
        self.own_merges.retain(|&(start, _)| {
            log_merges::claims(manifest)
                .any(|(slots, claim)| slots.start == start && claim.holder == membership.me.id)
        });
        let first = log_merges::first(manifest).map(|(slots, claim)| (slots.start, claim.holder));
        if first != self.first_merge.map(|(before, _)| before) {
            self.first_merge = first.map(|first| (first, Instant::now()));
        }
        if let Some((slots, last)) = log_merges::claims(manifest).next_back() {
            self.is_with_compact_nodes = !self.is_an_owners(last);
            self.shared_from = self.shared_from.max(Some(slots.start)).filter(|_| self.is_with_compact_nodes);
        }
    }

    pub(super) fn note_floor(&mut self, driver: &mut Driver<PartitionJobs>, manifest: &Manifest) {
        let before = std::mem::replace(&mut self.floor.0, manifest.floor);
        if before == self.floor.0 {
            return;
        }
        let own = self.own_merges.extract_if(.., |(start, _)| *start < manifest.floor).last();
        let own = own.map(|(_, claimed)| claimed);
        self.has_merged = own.is_some();
        self.is_with_compact_nodes = self.has_merged || self.shared_from >= Some(before);
        // Whoever took over a log that is still in this node's memory would add to the load of a slow store.
        let known = self.partition.known();
        // guard slow-owners-keep-their-logs: `.is_none())` -> `$ || true`
        let must_read =
            known.tail.iter().any(|slot| slot.whole.is_none()) || self.tree.storage.whole_slots.is_none();
        // A compact node's speed is in its load.
        let must_read = must_read && self.compactor.membership.me.role != Role::Compact;
        match own {
            Some(claimed) => {
                driver.standing.note_own_job(must_read && claimed.elapsed() > policy::last_fill(manifest))
            }
            None if before > 0 => self.floor.1 = Instant::now(),
            None => {}
        }
        self.owes_levels = true;
    }
}
