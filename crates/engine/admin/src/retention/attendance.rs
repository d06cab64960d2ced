//! Tells a tree that was idle from one that could not be appended to.
//!
//! Each node notes when it has been **on duty**: running, serving, and in touch with the roster and the store. After a wait,
//! a policy's keeper asks the tree's owners, and counts only as much of it as each of them and the keeper can vouch for.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result, Role};
use tokio::time::Instant;

use super::Retention;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::cluster::{Attendance, Reply, Request};
use crate::format::life::POLICY_WAIT;
use crate::format::roster::Member;

pub(super) struct Shifts {
    noted: Instant,
    /// Those of the longest wait, oldest first.
    on_duty: VecDeque<Range<Instant>>,
}

impl Shifts {
    pub fn new() -> Self {
        Shifts { noted: Instant::now(), on_duty: VecDeque::new() }
    }

    fn note(&mut self, was_on_duty_since: impl FnOnce(Instant) -> bool) {
        let now = Instant::now();
        let since = std::mem::replace(&mut self.noted, now);
        if was_on_duty_since(since) {
            let start = self.on_duty.pop_back_if(|last| last.end == since).map_or(since, |last| last.start);
            self.on_duty.push_back(start..now);
        }
        self.on_duty.pop_front_if(|first| now - first.end > POLICY_WAIT.end);
    }

    fn time_within(&self, last: Duration) -> Duration {
        let age = |moment: Instant| (self.noted - moment).min(last);
        self.on_duty.iter().map(|shift| age(shift.start) - age(shift.end)).sum()
    }
}

impl Retention {
    pub(super) fn note_duty(&self) {
        self.shifts.lock().note(|since| self.membership.is_on_duty_since(since));
    }

    /// Answers [`Request::Attendance`]. This node stops if it has seen a change that the tree's descriptor lacks.
    #[boxed]
    pub async fn attendance(&self, tree: &str, within: Duration) -> Result<Attendance> {
        self.note_duty();
        let on_duty = self.shifts.lock().time_within(within);
        // That needs no store, which a node that refuses batches may lack.
        if let Some(since) = self.batches.since_last(tree).filter(|&since| since < within) {
            return Ok(Attendance { on_duty: Duration::ZERO, since_last_batch: Some(since) });
        }
        let tree = self.catalog.reopen(tree, &Trace::default()).await?;
        // An idle owner would not notice that it cannot commit.
        if self.membership.me.role == Role::Ingest
            && !on_duty.is_zero()
            && !self.storage.store.takes_writes().await
        {
            return Err(Error::unavailable(format!("{} cannot write to the store", self.membership.me.url)));
        }
        self.storage.runtime.unless_stopped()?;
        let batch = self.batches.since_last(&tree.name).filter(|_| !tree.is_closed());
        Ok(Attendance {
            on_duty,
            since_last_batch: batch.into_iter().chain(self.settings.since_last(&tree.name)).min(),
        })
    }

    /// That of this node and the tree's owners together. A closed tree has none.
    pub(super) async fn attendance_of_owners(&self, tree: &Tree, within: Duration) -> Result<Attendance> {
        let (roster, owned) =
            (self.membership.roster(), if tree.is_closed() { 0 } else { tree.partition_count() });
        let owners: Option<Vec<_>> =
            (0..owned).map(|number| tree.keeper(&roster, Role::Ingest, number)).collect();
        let Some(mut members) = owners else {
            return Ok(Attendance { on_duty: Duration::ZERO, since_last_batch: None });
        };
        members.push(&self.membership.me);
        let all = self.ask_for_attendance(members, &tree.name, within).await?;
        Ok(Attendance {
            on_duty: all.iter().map(|each| each.on_duty).min().unwrap_or_default(),
            since_last_batch: all.iter().filter_map(|each| each.since_last_batch).min(),
        })
    }

    /// Any member may be refusing batches, or holding them, so that no owner sees them. Each also looks at the descriptor.
    pub(super) async fn time_since_any_batch(&self, tree: &Tree) -> Result<Option<Duration>> {
        let members = self.membership.members_that_may_run().await;
        let all = self.ask_for_attendance(Vec::from_iter(&members), &tree.name, Duration::ZERO).await?;
        Ok(all
            .iter()
            .filter_map(|each| each.since_last_batch)
            .chain(self.time_since_a_reported_batch(tree))
            .min())
    }

    async fn ask_for_attendance(
        &self,
        members: Vec<&Member>,
        tree: &str,
        within: Duration,
    ) -> Result<Vec<Attendance>> {
        let ask = async |member: &Member| {
            if self.membership.is_me(Some(member)) {
                return self.attendance(tree, within).await;
            }
            let request = Request::Attendance { tree: tree.to_owned(), within };
            match self.membership.messenger.ask(member, request, self.storage.settings.store_deadline).await?
            {
                Reply::Attendance(attendance) => Ok(attendance),
                _ => Err(Error::unavailable(format!("{} sent an unexpected reply", member.url))),
            }
        };
        let asked = members.into_iter().unique_by(|member| member.id).map(ask).collect_vec();
        try_join_all(asked).await
    }
}
