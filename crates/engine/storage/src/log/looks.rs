//! Looks whether the store still has slots. Callers that ask about the same ones share a request.

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::Result;

use super::Logs;
use crate::base::Trace;
use crate::format::names::Place;

/// Up to so many slots are looked for one by one. A listing costs more than a read.
const MOST_LOOKS: u64 = 6;

impl Logs {
    /// Whether the store has the slot, as of the call or later. Hundreds of partitions end in the same few slots.
    pub(crate) async fn has_slot(&self, place: Place, trace: &Trace) -> Result<bool> {
        // guard shared-looks: add `if place.slot < u64::MAX { return self.keys.has(place, trace).await; }`
        let keys = self.keys.clone();
        let look = |trace| async move { Ok(keys.has(place, &trace).await?) };
        Box::pin(self.looks.fresh(self.keys.store.runtime(), place, trace, look)).await
    }

    /// The same for all from `first` up to a place. They are the more the slower their log was, and the requests must not be.
    pub(crate) async fn has_slots(
        &self,
        first: u64,
        end @ Place { log, .. }: Place,
        trace: &Trace,
    ) -> Result<bool> {
        let mut unseen = (first..end.slot).collect_vec();
        // guard long-looks-are-listings: `MOST_LOOKS` -> `$ + (1 << 40)`
        if end.slot > first + MOST_LOOKS {
            let (keys, count) = (self.keys.clone(), unseen.len());
            let list = |trace| async move { Ok(keys.list(log, 0, first, count, &trace).await?) };
            let listed = Box::pin(self.long_looks.fresh(self.keys.store.runtime(), end, trace, list)).await?;
            unseen.retain(|&slot| !listed.iter().any(|key| key.slot == slot && !key.is_fence));
        }
        let has = async |slot| self.has_slot(log.at(slot), &trace.fork()).await;
        Ok(!try_join_all(unseen.into_iter().map(has).collect_vec()).await?.contains(&false))
    }
}
