//! Small questions about the keys of any log.

use std::sync::Arc;

use futures::future::try_join_all;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::names::Place;
use crate::format::slot::{Mark, PRELUDE_BYTES, Prelude, Replica};
use crate::store::{Fetched, Store, Witness};

/// A slot is saved in any two of its place's keys. The third stands in for one that is slow, or that a fence has taken.
pub const KEYS: usize = 3;

#[derive(Clone)]
pub struct Keys {
    pub store: Store,
    pub(super) witness: Arc<Witness>,
}

impl Keys {
    /// Whether any key holds the slot.
    #[boxed]
    pub async fn has(&self, place: Place, trace: &Trace) -> Result<bool> {
        for copy in 0..KEYS {
            if self.nonce(place, copy, trace).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the store has one copy of each of the mark's slots, as it was written.
    #[boxed]
    pub async fn has_mark(&self, mark: &Mark) -> Result<bool> {
        let slots = (mark.first..).zip(&mark.replicas);
        let finds = Vec::from_iter(slots.map(|(slot, replicas)| self.has_any(mark.log.at(slot), replicas)));
        Ok(try_join_all(finds).await?.into_iter().all(|has| has))
    }

    /// Reads them one after the other.
    #[boxed]
    pub(super) async fn has_any(&self, place: Place, replicas: &[Replica]) -> Result<bool> {
        for &Replica { key, nonce } in replicas {
            let found = self.nonce(place, key.into(), &Trace::default()).await?;
            // guard nonces-of-a-look: `found == Some(nonce)` -> `$ || found.is_some()`
            if found == Some(nonce) {
                return Ok(true);
            }
            self.confirm_witness(place).await?;
        }
        Ok(false)
    }

    /// In the stores that hold this place.
    #[boxed]
    pub(super) async fn confirm_witness(&self, place: Place) -> Result<()> {
        let paths = Vec::from_iter((0..self.witness.stores().min(2)).map(|copy| place.path(copy)));
        try_join_all(paths.iter().map(|path| self.witness.confirm_store_of(path))).await.map(drop)
    }

    #[boxed]
    async fn nonce(&self, place: Place, copy: usize, trace: &Trace) -> Result<Option<u64>> {
        let decode = |read: Fetched| Prelude::decode(&read.bytes);
        match self.store.read_start(&place.path(copy), PRELUDE_BYTES, trace, decode).await {
            Err(Fault::Other(error)) => Err(error),
            // Garbled reads say nothing of what is stored.
            Err(_)
                if self
                    .store
                    .examine(&place.path(copy), |bytes| Prelude::decode(&bytes))
                    .await?
                    .content
                    .is_ok() =>
            {
                Err(Error::unavailable(format!("the object store garbles the reads of {}", place.path(copy))))
            }
            read => Ok(read.ok().flatten().and_then(Prelude::nonce)),
        }
    }
}
