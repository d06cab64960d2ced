//! Tells slots that were merged and collected from lost ones, where the manifest no longer shows the merge.
//!
//! Mostly the watermark does that. But it may be lost too, and formats 8 and 9 raised it only to 1 for slots.

use bytes::Bytes;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use super::plan::Ending;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::epoch::Home;
use crate::format::file::Index;
use crate::format::names::{FileName, job_of};
use crate::format::soundness::if_sound;
use crate::format::watermark::Watermark;

/// Fails if a file that the manifest does not know has nodes that this `cut` takes for lost.
#[boxed]
pub async fn rule_out(tree: &Tree, cut: &Ending) -> Result<()> {
    let (store, key, manifest) = (&tree.storage.store, cut.view.key, &cut.view.manifest);
    let Some(lost) = cut.lost else { return Ok(()) };
    if !may_be_collected(tree, cut, lost).await? {
        return Ok(());
    }
    let is_later =
        |job| job >= manifest.jobs.next || manifest.jobs.claims.iter().any(|claim| claim.job == job);
    let listed = store.list(&key.folder().path().join("data")).await?;
    let files = listed.iter().filter_map(|object| key.folder().file_at(&object.location));
    for file in
        files.filter(|file| matches!(file.name, FileName::Data(name) if is_later(job_of(name)))).collect_vec()
    {
        match store.read_whole(file, |bytes| if_sound(bytes).map(|bytes| last_piece_in(&bytes))).await {
            Ok(last) if last >= Some(lost) => {
                return Err(Code::Corrupt.error(format!(
                    "{} is missing or has gone back, since {} has merged nodes that it lacks. Put its newest version \
                     back. To give those nodes up instead, delete that file",
                    key.manifest(),
                    file.path()
                )));
            }
            Err(Fault::Other(unknown)) => return Err(unknown),
            _ => {}
        }
    }
    Ok(())
}

/// Otherwise such a file is an upload that has landed in an older copy of the store. A log loses its slots in order.
async fn may_be_collected(tree: &Tree, Ending { view, .. }: &Ending, lost: u64) -> Result<bool> {
    let (storage, trace) = (&tree.storage, &Trace::default());
    Ok(match view.manifest.log.home_of(lost) {
        _ if view.manifest.version == 0 => true,
        Home::Log(logged) if !storage.logs.keys.has(logged.log.at(logged.anchor), trace).await? => true,
        _ => storage.store.load::<Watermark>(&view.key.watermark(), trace).await?.least == 1,
    })
}

/// `None` if it has no nodes.
fn last_piece_in(file: &Bytes) -> Option<u64> {
    let heads = Index::decode(file)?
        .blocks
        .into_iter()
        .filter_map(|entry| Head::decode(&entry.head.within(file, 0)?));
    heads.map(|head| head.slot_of(head.ids().end - 1)).max()
}
