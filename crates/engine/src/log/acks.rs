//! Reads the record of how far a log is acknowledged. Nothing else vouches for the last slots of a log that is not fenced.
//!
//! The record has several keys, which the writer replaces in turn, and the furthest one counts. So no acknowledgement waits for an
//! earlier write of the record, for one slow key, or for a store that takes one write a second to a name.

use std::ops::Range;

use futures::future::{try_join, try_join_all};
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use super::Keys;
use crate::base::Trace;
use crate::format::acks::Acks;
use crate::format::names::LogId;

pub const USUAL_ACK_KEYS: u8 = 3;
/// Where the store is slow, or limits the writes to a name.
pub const MOST_ACK_KEYS: u8 = 16;

impl Keys {
    /// `None` if the log has acknowledged no piece, is of format 8, or has lost its record.
    #[boxed]
    pub async fn acks(&self, log: LogId, trace: &Trace) -> Result<Option<Acks>> {
        let mut found = self.read_acks(log, 0..USUAL_ACK_KEYS, trace).await?;
        let keys = found.iter().map(|acks| acks.keys).max().unwrap_or(0);
        found.extend(self.read_acks(log, USUAL_ACK_KEYS..keys, trace).await?);
        Ok(found
            .into_iter()
            .filter(|acks| acks.version > 0)
            .max_by_key(|acks| (acks.end, acks.start))
            .map(|acks| Acks { keys, ..acks }))
    }

    /// The first slot that no record vouches for.
    #[boxed]
    pub(super) async fn recorded_end(&self, log: LogId, trace: &Trace) -> Result<u64> {
        let (acks, witnessed) =
            try_join(self.acks(log, &trace.fork()), self.witness.end_of(log, &trace.fork())).await?;
        // guard records-vouch: `acks.end` -> `$ * 0`
        Ok(witnessed.max(acks.map_or(0, |acks| acks.end)))
    }

    /// For a log that is collected.
    pub async fn delete_acks(&self, log: LogId) -> Result<()> {
        let keys = self.acks(log, &Trace::default()).await?.map_or(0, |acks| acks.keys);
        self.store.delete(&Vec::from_iter((0..keys).map(|key| log.acks(key)))).await
    }

    async fn read_acks(&self, log: LogId, keys: Range<u8>, trace: &Trace) -> Result<Vec<Acks>> {
        let read = async |key| match self.store.load(&log.acks(key), &trace.fork()).await {
            Err(damage) if damage.code == Code::Corrupt => Ok(Acks::default()),
            read => read,
        };
        try_join_all(Vec::from_iter(keys.map(read))).await
    }
}
