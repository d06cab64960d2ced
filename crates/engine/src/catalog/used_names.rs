//! Tells a descriptor that was lost from one that was never written.
//!
//! A descriptor is never deleted, and a second object is written after it. So that object, and *then* no
//! descriptor, means that something else has deleted it. The name is `corrupt` until it is put back.

use rootline_protocol::{Code, Error, Result};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::descriptor::Descriptor;
use crate::format::names;
use crate::format::record::Count;
use crate::lsm::Storage;
use crate::store::Store;

/// Each attempt looks for the descriptor first, since the store may have gone back to before there was one.
pub async fn note_name(storage: &Storage, name: &str) -> Result<()> {
    let (store, used) = (&storage.store, names::used_name(name));
    let is_noted = async || Result::<_>::Ok(store.load::<Count>(&used, &Trace::default()).await?.count > 0);
    let check = || {
        let (store, path) = (store.clone(), names::descriptor(name));
        async move {
            let is_there = store.load::<Descriptor>(&path, &Trace::default()).await?.version > 0;
            is_there.then_some(()).ok_or_else(|| Error::unavailable(format!("{path} has been lost")))
        }
    };
    if is_noted().await? {
        return Ok(());
    }
    match store.offer_record(&used, |uses: &mut Count| uses.count = 1, check).await {
        Err(error) if !is_noted().await? => Err(error),
        _ => Ok(()),
    }
}

pub(super) async fn load_descriptor(store: &Store, name: &str, trace: &Trace) -> Result<Descriptor> {
    let (path, used) = (names::descriptor(name), names::used_name(name));
    let descriptor: Descriptor = store.load(&path, trace).await?;
    if descriptor.version > 0 || store.load::<Count>(&used, trace).await?.count == 0 {
        return Ok(descriptor);
    }
    let descriptor: Descriptor = store.load(&path, trace).await?;
    if descriptor.version == 0 {
        let lost = Fault::Missing(path.into());
        return Err(Code::Corrupt.error(format!("{lost}. Put it back, or delete {used} to give the tree up")));
    }
    Ok(descriptor)
}
