//! Takes the rules and marks of a tree's project along. They change apart from the tree, so they are no part of its
//! snapshot. Both directions only add, so neither a backup nor a restore undoes a later change.

use std::sync::Arc;

use object_store::ObjectStore;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::storages;
use crate::base::Environment;
use crate::format::project::ProjectRecord;
use crate::project::{load, names_of, swap};

#[boxed]
pub async fn back_up_project(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<()> {
    let [source, backup] = storages(&environment, backups, tree)?;
    for name in names_of(tree) {
        let live = load(&source.store, name).await?;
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
        let saved = load(&backup.store, name).await?;
        let add = |live: &mut ProjectRecord| {
            live.merge(&saved);
            Ok(())
        };
        swap(&target.store, name, add).await?;
    }
    Ok(())
}
