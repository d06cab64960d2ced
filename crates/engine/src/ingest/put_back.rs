//! Puts slots back whose record has reached a copy of the store that lacks them.
//!
//! That copy looks like a store that has lost acknowledged slots, and it may be one, so the record cannot be taken back
//! instead. An owner keeps each slot until a look after its record has found it: that of a later commit, or this one.
//!
//! Slots that were sent after a lost one may have landed in the copy too, and join the log once the gap is closed. Their
//! [footing](super::footing) then proves nothing, so their parents are looked for first.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use rootline_protocol::Result;

use crate::base::{Reservation, Trace};
use crate::format::epoch::Epoch;
use crate::format::log_end::LogEnd;
use crate::format::manifest::Manifest;
use crate::format::ties::Ties;
use crate::lsm::{MOST_STRAYS, Partition};

/// A slot that may have landed.
pub struct Sent {
    pub number: u64,
    pub ties: Ties,
    /// If there was the memory.
    pub spare: Option<(Bytes, Reservation)>,
}

/// Those of the spare slots that the store lacks, although it has their writer's record of them.
pub async fn lost_among(partition: &Partition, epoch: Epoch, sent: &[Sent]) -> Result<Vec<(u64, Bytes)>> {
    let (store, key, trace) = (&partition.storage.store, partition.key, &Trace::default());
    let spares = sent.iter().filter_map(|slot| Some((slot.number, slot.spare.as_ref()?.0.clone())));
    let if_absent = async |(number, bytes): (u64, Bytes)| {
        let nonce = store.slot_nonce(&key.slot(number).path(), trace).await?;
        Result::<_>::Ok(nonce.is_none().then_some((number, bytes)))
    };
    let mut absent =
        try_join_all(spares.map(if_absent).collect_vec()).await?.into_iter().flatten().collect_vec();
    if !absent.is_empty() {
        let (record, manifest): (LogEnd, Manifest) =
            try_join(store.load(&key.log_end(), trace), store.load(&key.manifest(), trace)).await?;
        let is_recorded = |number| record.epoch == epoch && (manifest.floor..record.end).contains(&number);
        absent.retain(|(number, _)| is_recorded(*number) && !manifest.closed);
    }
    Ok(absent)
}

/// Those of the `lost` slots that would follow the store's log. Behind a gap they would hide it, since only a few strays
/// are looked past.
pub async fn without_a_gap(
    partition: &Partition,
    mut lost: Vec<(u64, Bytes)>,
    sent: &[Sent],
) -> Result<Vec<(u64, Bytes)>> {
    let (store, key, trace) = (&partition.storage.store, partition.key, &Trace::default());
    let Some(&(first, _)) = lost.first() else { return Ok(lost) };
    let manifest: Manifest = store.load(&key.manifest(), trace).await?;
    let before = first.saturating_sub(MOST_STRAYS + 1).max(manifest.floor)..first;
    let unkept = sent.iter().filter(|slot| slot.spare.is_none() && slot.number > first);
    for number in before.chain(unkept.map(|slot| slot.number)).collect_vec() {
        if store.slot_nonce(&key.slot(number).path(), trace).await?.is_none() {
            lost.retain(|&(earlier, _)| earlier < number);
            break;
        }
    }
    Ok(lost)
}
