//! A node forgets its `batches` when it ends. So the keeper of any policy keeps asking every member for them.
//! While there is no keeper, each node starts the time anew by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::Role;

use super::{LastBatches, Retention};
use crate::catalog::Tree;
use crate::cluster::{Reply, Request};
use crate::format::life::Policy;
use crate::format::roster::MemberId;

pub(super) struct Reports {
    batches: LastBatches,
    /// How far each member has reported. That is locked while it is asked.
    until: Mutex<BTreeMap<MemberId, Arc<tokio::sync::Mutex<Duration>>>>,
}

impl Reports {
    pub fn new() -> Self {
        Reports { batches: LastBatches::new(), until: Mutex::default() }
    }
}

impl Retention {
    pub(super) fn ask_for_reports(self: &Arc<Self>) {
        let mut all = self.reports.until.lock();
        let mut earlier = std::mem::take(&mut *all);
        for member in self.membership.seated_others() {
            let until = all.entry(member.id).or_insert(earlier.remove(&member.id).unwrap_or_default());
            let (Ok(mut until), retention) = (until.clone().try_lock_owned(), self.clone()) else { continue };
            self.storage.runtime.spawn(async move {
                let Retention { membership, storage, reports, .. } = &*retention;
                let request = Request::RecentBatches { after: *until };
                let reply = membership.messenger.ask(&member, request, storage.settings.store_deadline).await;
                if let Ok(Reply::RecentBatches(reported)) = reply {
                    reports.batches.add(&reported);
                    *until = reported.until;
                }
            });
        }
    }

    /// The tree's, if it has counted more time than has passed since a batch came, and no compact node will ask for that.
    pub(super) fn policy_that_misses_a_batch(&self, tree: &Tree) -> Option<Policy> {
        if self.membership.roster().count(Role::Compact) > 0 {
            return None;
        }
        let since = self.time_since_a_reported_batch(tree)?;
        let policy = tree.life().active_policy(self.membership.up_since_ms()).cloned();
        policy.filter(|policy| since < Duration::from_millis(policy.idle.ms))
    }

    /// A closed tree waits for no writer.
    pub(super) fn time_since_a_reported_batch(&self, tree: &Tree) -> Option<Duration> {
        let both = [&self.batches, &self.reports.batches].map(|batches| batches.since_last(&tree.name));
        both.into_iter().flatten().min().filter(|_| !tree.is_closed())
    }
}
