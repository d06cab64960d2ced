//! Gives a restore an incarnation that nothing else has written to, but restores that it can go on from.
//!
//! Nodes may remember later appends of an incarnation that this store has served, and its fences are there for good.
//! Each attempt tries the same ids in the same order, and so keeps what the last has copied. It may have a later
//! snapshot by then. That takes the claim over, and the earlier one can no longer publish. The claim ends when the
//! name's second record gets the incarnation, which is before any append.

use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Code, Error, Result};

use super::files::PARTITIONS_IN_FLIGHT;
use super::image::{Image, PartitionImage};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::base::id::mix;
use crate::catalog::{load_descriptor, noted_incarnation};
use crate::format::backup::{BackupRecord, RestoreClaim};
use crate::format::descriptor::{Descriptor, State};
use crate::format::manifest::Manifest;
use crate::format::names;
use crate::format::record::Record;
use crate::lsm::Storage;

pub async fn claim_an_incarnation(target: &Storage, name: &str, image: &Image) -> Result<u64> {
    let mut id = image.descriptor.current.id;
    // guard restores-need-a-new-incarnation: `!claim(target, name, image, id).await?` -> `$ && false`
    while !claim(target, name, image, id).await? {
        id = mix(!id);
    }
    Ok(id)
}

async fn claim(target: &Storage, name: &str, image: &Image, id: u64) -> Result<bool> {
    let (store, folder, path) = (&target.store, names::tree_folder(id), names::restore_claim(id));
    // A tree with no appends leaves no other trace, and the note goes when the name has its next tree.
    if noted_incarnation(store, name).await? == Some(id) {
        let end = |claim: &mut RestoreClaim| {
            *claim = RestoreClaim { version: claim.version.max(1), snapshot: None };
            Ok(())
        };
        store.mend(&path, &RestoreClaim::ENDED).await?;
        return store.swap(&path, end).await.map(|_| false);
    }
    let claimed = loop {
        let stored = free_name(target, name).await?;
        let is_empty = store.list_page(&folder, &folder, 1).await?.is_empty();
        // A damaged claim counts as ended.
        let found: RestoreClaim = store.hold(&path).await?.record;
        let is_free = match found.snapshot.as_ref().and_then(Image::decode) {
            // guard restores-claim-their-incarnation: `&& !was_used(target, &stored, &earlier, id)`
            //   -> `|| !was_used(target, &stored, image, id)`
            Some(earlier) => image.continues(&earlier) && !was_used(target, &stored, &earlier, id).await?,
            None => is_empty,
        };
        if !is_free {
            return Ok(false);
        }
        let take = |claim: &mut RestoreClaim| {
            if *claim == found {
                claim.snapshot = Some(image.record(0));
            }
            Ok(())
        };
        let claimed = store.swap(&path, take).await?;
        if claimed.snapshot == Some(image.record(0)) {
            break claimed;
        }
    };
    // guard claims-are-taken-over: if claimed.version == 0
    if claimed.version > 1 {
        void_earlier_publishing(target, name, image).await?;
    }
    Ok(!was_used(target, &free_name(target, name).await?, image, id).await?)
}

/// A restore publishes by a swap of the descriptor that it read before it last looked at its claim.
async fn void_earlier_publishing(target: &Storage, name: &str, image: &Image) -> Result<()> {
    let seen = free_name(target, name).await?.version;
    let least = least_version(target, name).await?;
    let touch = |stored: &mut Descriptor| {
        if stored.version == 0 {
            stored.banks.clone_from(&image.descriptor.banks);
        }
        if stored.version == seen {
            stored.version = least.max(seen + 1);
        }
        Ok(())
    };
    target.store.swap(&names::descriptor(name), touch).await.map(drop)
}

/// Of the name's next descriptor. Nodes may have seen one that is lost, and versions rise more slowly than the clock.
pub async fn least_version(target: &Storage, name: &str) -> Result<u64> {
    match load_descriptor(&target.store, name, &Trace::default()).await {
        Err(error) if error.code == Code::Corrupt => Ok(target.runtime.unix_ms()),
        loaded => loaded.map(|_| 0),
    }
}

/// The snapshot of a restore that has published this tree and not ended.
pub async fn unfinished(target: &Storage, stored: &Descriptor) -> Result<Option<BackupRecord>> {
    if stored.state != State::Live {
        return Ok(None);
    }
    let path = names::restore_claim(stored.current.id);
    Ok(target.store.hold::<RestoreClaim>(&path).await?.record.snapshot)
}

/// Fails unless the incarnation may still be published in the place of the `stored` descriptor.
pub async fn confirm_claim(target: &Storage, stored: &Descriptor, image: &Image, id: u64) -> Result<()> {
    let claim: RestoreClaim = target.store.load(&names::restore_claim(id), &Trace::default()).await?;
    if claim.snapshot != Some(image.record(0)) || was_used(target, stored, image, id).await? {
        return Err(Error::unavailable("another restore of this tree has overtaken this one; restore again"));
    }
    Ok(())
}

/// Whether the incarnation has been a tree that has changed since `image`, or was dropped.
async fn was_used(target: &Storage, stored: &Descriptor, image: &Image, id: u64) -> Result<bool> {
    let was_used = async |part: PartitionImage| {
        let found = target.store.examine(&part.key.manifest(), |bytes| Manifest::decode(&bytes)).await?;
        let restored = Manifest { version: part.manifest.version + 1, ..Manifest::clone(&part.manifest) };
        let has_changed = match found.content {
            Ok(manifest) => manifest.closed || manifest.version >= restored.version && manifest != restored,
            Err(fault) => !matches!(fault, Fault::Missing(_)),
        };
        let last = part.end().checked_sub(1).map_or(part.key.log(), |last| part.key.slot(last).path());
        Result::<_>::Ok(has_changed || !target.store.list_page(&part.key.log(), &last, 1).await?.is_empty())
    };
    let looks = Vec::from_iter(image.partitions.iter().map(|part| was_used(part.under(id))));
    let used: Vec<_> = stream::iter(looks).buffered(PARTITIONS_IN_FLIGHT).try_collect().await?;
    Ok(used.contains(&true) || stored.retired.iter().any(|old| old.id == id))
}

/// The descriptor, unless it has a tree.
pub async fn free_name(target: &Storage, name: &str) -> Result<Descriptor> {
    let stored: Descriptor = target.store.load(&names::descriptor(name), &Trace::default()).await?;
    if stored.state == State::Absent { Ok(stored) } else { Err(name_is_taken(name)) }
}

pub fn name_is_taken(name: &str) -> Error {
    Code::Conflict
        .error(format!("this store has a tree named {name}; drop it, or restore into another prefix"))
}
