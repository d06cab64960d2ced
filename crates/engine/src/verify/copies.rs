//! Checks that each slot with unmerged pieces is stored twice. No reader misses one copy, so only this shows its loss.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Code, Result};

use super::records::Flaw;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::names::Place;
use crate::format::slot::{Prelude, is_sound};
use crate::log::KEYS;
use crate::store::Examined;

/// Each holds its copies in memory.
const SLOTS_IN_FLIGHT: usize = 16;

pub async fn flaws(tree: &Tree) -> Result<Vec<Flaw>> {
    let mut places = BTreeMap::new();
    for number in 0..tree.partition_count() {
        let view = match tree.partition(number).prove_for_merge(&Trace::default()).await {
            // The check of the partition names it.
            Err(error) if error.code == Code::Corrupt => continue,
            view => view?,
        };
        places.extend(
            view.tail.iter().filter_map(|piece| Some((piece.file.place()?, (number, piece.header.number)))),
        );
    }
    let check = async |(place, (number, piece)): (Place, (u16, u64))| {
        let (flaws, partition) = (of_place(tree, place).await?, tree.partition(number));
        if !flaws.is_empty() {
            partition.reload_manifest(&Trace::default()).await?;
        }
        // The copies of a merged piece are collected one after the other.
        Result::<_>::Ok(if partition.known().manifest.floor > piece { Vec::new() } else { flaws })
    };
    stream::iter(places).map(check).buffered(SLOTS_IN_FLIGHT).try_concat().await
}

async fn of_place(tree: &Tree, place: Place) -> Result<Vec<Flaw>> {
    let is_fence = |bytes: &Bytes| Prelude::decode(bytes) == Some(Prelude::Fence);
    let examine = async |copy| {
        let decode = |bytes: Bytes| (is_fence(&bytes) || is_sound(&bytes)).then_some(bytes);
        tree.storage.store.examine(&place.path(copy), decode).await
    };
    let keys = try_join_all((0..KEYS).map(examine)).await?;
    // Any two keys may have the slot. Where a fence has taken one, those are the other two.
    let is_missing = |key: &Examined<Bytes>| matches!(key.content, Err(Fault::Missing(_)));
    let has_fence = keys.iter().any(|key| key.content.as_ref().is_ok_and(is_fence));
    let spare = keys.iter().rposition(is_missing).filter(|_| !has_fence);
    let sound = keys.iter().filter_map(|key| key.content.clone().ok()).find(|bytes| !is_fence(bytes));
    let flaw = |(copy, key): (usize, _)| Flaw::of(place.path(copy), key, sound.clone());
    Ok(keys.into_iter().enumerate().filter(|&(copy, _)| Some(copy) != spare).filter_map(flaw).collect())
}
