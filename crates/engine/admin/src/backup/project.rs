//! Takes the rules and marks of a tree's project along. They change apart from the tree, so they are no part of its
//! snapshot. Both directions only add, so neither a backup nor a restore undoes a later change.

use std::sync::Arc;

use object_store::ObjectStore;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::storages;
use crate::base::{Environment, Trace};
use crate::format::names;
use crate::format::project::ProjectRecord;
use crate::project::{load, names_of, swap};
use crate::store::Store;

#[boxed]
pub async fn back_up_project(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<()> {
    let [source, backup] = storages(&environment, backups, tree)?;
    for name in names_of(tree) {
        let live = load(&source.store, name).await?;
        for path in [names::project(name), names::project_copy(name)] {
            // It then counts as older than its twin.
            backup.store.mend(&path, &ProjectRecord::default()).await?;
        }
        let add = |saved: &mut ProjectRecord| {
            // Of rules without a time, the live ones win.
            let mut both = live.clone();
            both.merge(saved);
            (saved.rules, saved.marks, saved.namings) = (both.rules, both.marks, both.namings);
            saved.old_scopes = both.old_scopes;
            Ok(())
        };
        swap(&backup.store, name, add).await?;
    }
    Ok(())
}

#[boxed]
pub async fn restore_project(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<()> {
    let [target, backup] = storages(&environment, backups, tree)?;
    for name in names_of(tree) {
        let saved = load_sound(&backup.store, name)
            .await
            .map_err(|error| error.at(format!("the backup of {tree}")))?;
        let add = |live: &mut ProjectRecord| {
            live.merge(&saved);
            Ok(())
        };
        swap(&target.store, name, add).await?;
    }
    Ok(())
}

/// A restore does not write to the backup, so it goes by one twin if the other fails its checksum.
async fn load_sound(store: &Store, name: &str) -> Result<ProjectRecord> {
    let (original, copy) = (names::project(name), names::project_copy(name));
    for (one, other) in [(&original, &copy), (&copy, &original)] {
        if store.find_broken(one).await?.is_some() {
            let sound: ProjectRecord = store.load(other, &Trace::default()).await?;
            if sound != ProjectRecord::default() {
                return Ok(sound);
            }
        }
    }
    load(store, name).await
}
