//! Small questions about the keys of any log.

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::names::Place;
use crate::format::slot::{Mark, PRELUDE_BYTES, Prelude};
use crate::store::{Fetched, Store, Witness};

/// A place has two keys for its slot, and a third that decides when those differ.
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

    /// A slot of the mark of which the store has neither copy as it was written.
    #[boxed]
    pub(super) async fn lacks(&self, mark: &Mark) -> Result<Option<Place>> {
        let lacks = async |(slot, nonces): (u64, &[u64; 2])| {
            // The slots take turns, so that both stores are looked at.
            let (place, first, trace) = (mark.log.at(slot), slot as usize % 2, &Trace::default());
            if self.nonce(place, first, trace).await? == Some(nonces[first]) {
                return Result::<_>::Ok(None);
            }
            let (other, ()) =
                try_join(self.nonce(place, 1 - first, trace), self.confirm_witness(place)).await?;
            // guard nonces-of-a-look: `other != Some(nonces[1 - first])` -> `other.is_none()`
            Ok((other != Some(nonces[1 - first])).then_some(place))
        };
        let lacking = try_join_all((mark.first..).zip(&mark.nonces).map(lacks)).await?;
        Ok(lacking.into_iter().flatten().next())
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
