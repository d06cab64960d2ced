//! Tells a descriptor that was lost from one that was never written.
//!
//! A descriptor is never deleted, and a second object is written after it. So that object, and *then* no
//! descriptor, means that something else has deleted it. The name is `corrupt` until it is put back.
//! That object also names the incarnation, whose files a damaged descriptor could not lead to.

use futures::TryFutureExt;
use futures::future::try_join;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::backup::RestoreClaim;
use crate::format::descriptor::Descriptor;
use crate::format::names;
use crate::format::record::Count;
use crate::lsm::Storage;
use crate::store::{Store, denied};

/// Notes the descriptor's incarnation, unless that is done for the `expected` one. Mends a damaged note.
///
/// Each attempt looks for the descriptor first, since the store may have gone back to before there was one.
///
/// It ends the claim of restores on that incarnation, which must never be published again: nodes remember its growth.
pub async fn note_name(storage: &Storage, name: &str, expected: u64) -> Result<()> {
    let (store, path, used) = (&storage.store, names::descriptor(name), names::used_name(name));
    let read_descriptor = move |store: Store| {
        let path = path.clone();
        async move {
            let descriptor: Descriptor = store.load(&path, &Trace::default()).await?;
            let lost = || Error::unavailable(format!("{path} has been lost"));
            (descriptor.version > 0).then_some(descriptor).ok_or_else(lost)
        }
    };
    loop {
        let mut note = store.hold::<Count>(&used).await?;
        if note.record.count == expected.max(1) {
            return Ok(());
        }
        let id = read_descriptor(store.clone()).await?.current.id.max(1);
        if std::mem::replace(&mut note.record.count, id) == id {
            return Ok(());
        }
        let end_claim = |claim: &mut RestoreClaim| {
            claim.snapshot = None;
            Ok(())
        };
        let claim = names::restore_claim(id);
        match store.swap(&claim, end_claim).await {
            Err(error) if error.code == Code::Corrupt => {
                store.mend(&claim, &RestoreClaim::ENDED).await?;
                store.swap(&claim, end_claim).await?
            }
            ended => ended?,
        };
        let check = || read_descriptor(store.clone()).map_ok(drop);
        if store.offer_record(&used, note, check).await? {
            return Ok(());
        }
    }
}

/// The incarnation that the name was last noted to have.
pub async fn noted_incarnation(store: &Store, name: &str) -> Result<Option<u64>> {
    Ok(Some(store.hold::<Count>(&names::used_name(name)).await?.record.count).filter(|&id| id > 1))
}

#[boxed]
pub async fn load_descriptor(store: &Store, name: &str, trace: &Trace) -> Result<Descriptor> {
    let (path, used) = (names::descriptor(name), names::used_name(name));
    let descriptor: Descriptor = store.glance(&path, trace).await?;
    if descriptor.version > 0 {
        return Ok(descriptor);
    }
    let (note, is_listed) = try_join(store.glance::<Count>(&used, trace), store.lists(&path)).await?;
    if note.count == 0 && !is_listed {
        return Ok(descriptor);
    }
    let descriptor: Descriptor = store.glance(&path, trace).await?;
    if descriptor.version == 0 && is_listed {
        return Err(denied(&path));
    } else if descriptor.version == 0 {
        let lost = Fault::Missing(path.into());
        return Err(Code::Corrupt.error(format!("{lost}. Put it back, restore the tree, or drop it")));
    }
    Ok(descriptor)
}
