//! Passes the news of a rollback on to the nodes that start after it.
//!
//! To those, an older copy of the store looks like one that has lost nothing. Only a node that has run through the rollback can
//! tell, and it must exit. So it first leaves a **note** in the store, which stays until `rootline recover --failover`.
//!
//! A node also stops for the loss of one object, and for a recovery's cut. Those show in the store, and get no note.

use std::time::SystemTime;

use futures::future::{OptionFuture, join_all};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};
use tokio::time::Instant;

use super::Storage;
use super::continuity::TRUSTED_FOR;
use crate::base::Trace;
use crate::format::names::{Place, ROLLBACK, ROLLBACKS};
use crate::format::record::Count;
use crate::log::KEYS;

impl Storage {
    /// For a node that has stopped.
    #[boxed]
    pub async fn note_if_gone_back(&self) -> Result<()> {
        let Some(lost) = self.store.lost_object() else { return Ok(()) };
        let marks = self.logs.writers().into_iter().map(|writer| writer.mark());
        let own = marks.filter_map(|mark| Some(mark.log.at(mark.end().checked_sub(1)?)));
        let own = join_all(own.map(|place| self.lacks_with_its_record(place)).collect_vec());
        // That slot is known to be lost, although a late copy or a fence may have taken its place since.
        let named = OptionFuture::from(Place::of_key(lost).map(|place| self.lacks_record_of(place)));
        let (witnessed, named, mut findings) = futures::join!(self.witness.shows_a_rollback(), named, own);
        findings.extend(named);
        findings.extend([witnessed, Ok(self.store.has_shown_an_older_record())]);
        if findings.contains(&Ok(true)) {
            // One write serves all the nodes that stop together.
            let mut seen = None;
            let renew = |note: &mut Count| {
                note.count = note.count.max(*seen.get_or_insert(note.count) + 1);
                Ok(())
            };
            return self.store.swap(&ROLLBACK.into(), renew).await.map(drop);
        }
        findings.into_iter().try_for_each(|finding| finding.map(drop))
    }

    async fn lacks_record_of(&self, place: Place) -> Result<bool> {
        Ok(self.logs.keys.recorded_from(place, &Trace::default()).await?.end <= place.slot)
    }

    /// For a slot that was saved. A log that another node has collected keeps its fence.
    async fn lacks_with_its_record(&self, place: Place) -> Result<bool> {
        let (keys, trace) = (&self.logs.keys, &Trace::default());
        if !self.lacks_record_of(place).await? || keys.has(place, trace).await? {
            return Ok(false);
        }
        Ok(!keys
            .list(place.log, KEYS - 1, place.slot, usize::MAX, trace)
            .await?
            .iter()
            .any(|key| key.is_fence))
    }

    /// When the note was last written, by the store's clock. All callers share one read a second.
    pub async fn last_rollback(&self) -> Result<Option<SystemTime>> {
        let known = self.known_rollback.lock().filter(|(read, _)| read.elapsed() < TRUSTED_FOR);
        if let Some((_, rollback)) = known {
            return Ok(rollback);
        }
        let (began, rollback) = (Instant::now(), self.read_note().await?);
        *self.known_rollback.lock() = Some((began, rollback));
        Ok(rollback)
    }

    #[boxed]
    async fn read_note(&self) -> Result<Option<SystemTime>> {
        match self.store.glance::<Count>(&ROLLBACK.into(), &Trace::default()).await {
            Ok(note) if note.count == 0 => Ok(None),
            Err(error) if error.code != Code::Corrupt => Err(error),
            _ => Ok(self.store.list(&ROLLBACKS.into()).await?.first().map(|note| note.last_modified.into())),
        }
    }
}
