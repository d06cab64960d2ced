//! Tells a descriptor that was lost from one that was never written.
//!
//! A descriptor is never deleted, and a second object is written after it. So that object, and *then* no
//! descriptor, means that something else has deleted it. The name is `corrupt` until it is put back.

use rootline_protocol::{Code, Result};

use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::descriptor::Descriptor;
use crate::format::names;
use crate::format::record::Count;
use crate::lsm::Storage;
use crate::store::Store;

/// The name must have a descriptor.
pub async fn note_name(storage: &Storage, name: &str) -> Result<()> {
    let note = |uses: &mut Count| {
        uses.count = 1;
        Ok(())
    };
    storage.store.swap(&names::used_name(name), note).await.map(drop)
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
