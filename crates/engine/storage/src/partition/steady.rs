//! Rules a rollback of the store out for all logs at once, by asking their writers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Result, Role};
use tokio::time::Instant;

use super::Storage;
use crate::base::{Refresher, Trace};
use crate::cluster::{Reply, Request};
use crate::format::roster::{Member, MemberId};
use crate::store::WITNESSED_AFTER;

/// Each ingest node, and how many logs it has begun.
type Writers = Vec<(MemberId, u32)>;

#[derive(Default)]
pub(super) struct Steadiness {
    polls: Refresher<Option<Instant>>,
    /// With the time of the first poll that found them.
    writers: Mutex<Option<(Writers, Instant)>>,
}

impl Storage {
    /// Between that time and the call, the store has lost no acknowledged append. `None` if a writer cannot confirm its log.
    #[boxed]
    pub async fn steady_since(self: &Arc<Self>) -> Result<Option<Instant>> {
        if let Some(membership) = self.membership.get().and_then(Weak::upgrade)
            && membership.roster().has_many_owners()
        {
            membership.until_takeovers_are_done().await;
        }
        let poll = |trace: Trace| {
            let storage = self.clone();
            async move {
                let witnessed = storage.witness.confirm(Duration::ZERO, &trace);
                let (writers, witnessed) = join(storage.confirmed_writers(), witnessed).await;
                let (writers, mut known) =
                    (writers.filter(|_| witnessed.is_ok()), storage.steadiness.writers.lock());
                known.take_if(|(known, _)| Some(&*known) != writers.as_ref());
                // Only the witness stands for the logs of earlier writers.
                Ok(writers.map(|writers| known.get_or_insert((writers, Instant::now())).1 + WITNESSED_AFTER))
            }
        };
        self.steadiness.polls.fresh(&self.runtime, &Trace::default(), poll).await
    }

    async fn confirmed_writers(&self) -> Option<Writers> {
        let membership = self.membership.get()?.upgrade()?;
        let ask = async |member: &Member| {
            if *member == membership.me {
                return Some((member.id, self.logs.confirm_newest().await.ok()?));
            }
            match membership
                .messenger
                .ask(member, Request::ConfirmNewestLog, self.settings.store_deadline)
                .await
            {
                Ok(Reply::LogsBegun(logs)) => Some((member.id, logs)),
                _ => None,
            }
        };
        let roster = membership.roster();
        let writers = roster.serving().iter().filter(|member| member.role == Role::Ingest);
        join_all(Vec::from_iter(writers.map(ask))).await.into_iter().collect()
    }
}
