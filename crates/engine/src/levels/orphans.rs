//! Tells the orphans among the levels' files from the live ones.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;
use tokio::time::sleep;

use super::read::files;
use super::usable;
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::levels::{Level, LevelsManifest};
use crate::format::names::{self, FileKey, FileName};
use crate::jobs::{collect, list_for_orphans};
use crate::lsm::table::Files;

const CHECKS_IN_FLIGHT: usize = 32;

/// Goes on while it finds any, since a lost manifest leaves every file an orphan.
pub async fn search(tree: Arc<Tree>, mut after: String) -> Result<()> {
    let is_short = |searched_to: &String, after: &String| searched_to.is_empty() && after.is_empty();
    while let Some(next) = search_page(&tree, &after).await?.filter(|next| !is_short(next, &after)) {
        after = next;
    }
    Ok(())
}

/// Says where it stopped, if it found orphans.
async fn search_page(tree: &Tree, after: &str) -> Result<Option<String>> {
    let (storage, files) = (&tree.storage, files(tree));
    let (listed, searched_to) = list_for_orphans::<LevelsManifest>(storage, files.folder, after).await?;
    let manifest = tree.levels_manifest.reload(&Trace::default()).await?;
    let check = async |file: FileKey| {
        let is_orphan = usable(tree, is_orphan(&files, &manifest, file.name).await)?;
        Result::<_>::Ok((is_orphan == Some(true)).then(|| file.path()))
    };
    let checks =
        listed.iter().filter_map(|object| files.folder.file_at(&object.location)).map(check).collect_vec();
    let orphans: Vec<_> = stream::iter(checks).buffered(CHECKS_IN_FLIGHT).try_collect().await?;
    let has_found = orphans.iter().any(Option::is_some);
    if has_found {
        sleep(storage.settings.collection_grace).await;
        collect::delete(storage, orphans.into_iter().flatten()).await?;
    }
    if searched_to != after {
        let note = |manifest: &mut LevelsManifest| {
            manifest.searched_to.clone_from(&searched_to);
            Ok(())
        };
        tree.levels_manifest.install(storage.store.swap(&files.folder.manifest(), note).await?);
    }
    Ok(has_found.then_some(searched_to))
}

async fn is_orphan(files: &Files, manifest: &LevelsManifest, file: FileName) -> Outcome<bool> {
    let FileName::Data(name) = file else { return Ok(false) };
    if names::job_of(name) < manifest.first_job {
        return Ok(true);
    } else if names::is_value_file(name) {
        return Ok(manifest.jobs.unpublished.contains(&names::job_of(name)));
    }
    let names_it = |level: &Level| {
        level.table.segments().any(|segment| segment.name == name)
            || level.waiting.iter().any(|list| list.file == name)
    };
    if manifest.jobs.accounts_for(file) || manifest.levels.iter().any(names_it) {
        return Ok(false);
    }
    if let Some(label) = files.label(name).await? {
        for level in &manifest.levels {
            if level.table.holds(files, name, &label).await? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
