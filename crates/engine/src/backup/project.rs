//! Takes the rules and marks of a tree's project along. They change apart from the tree, so they are no part of its
//! snapshot. Both directions only add, so neither a backup nor a restore loses a mark.

use std::sync::Arc;

use object_store::ObjectStore;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::storages;
use crate::base::{Environment, Trace};
use crate::format::names;
use crate::format::project::ProjectRecord;
use crate::project::{self, name_of};

#[boxed]
pub async fn back_up_project(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<()> {
    let ([source, backup], path) = (storages(&environment, backups, tree)?, names::project(name_of(tree)));
    let live = project::load(&source.store, tree).await?;
    let add = |saved: &mut ProjectRecord| {
        saved.add_marks(&live.marks);
        if !live.rules.is_empty() {
            saved.rules.clone_from(&live.rules);
        }
        Ok(())
    };
    backup.store.swap(&path, add).await.map(drop)
}

/// A project that has rules keeps them.
#[boxed]
pub async fn restore_project(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<()> {
    let ([target, backup], path) = (storages(&environment, backups, tree)?, names::project(name_of(tree)));
    let saved: ProjectRecord = backup.store.load(&path, &Trace::default()).await?;
    let add = |live: &mut ProjectRecord| {
        live.add_marks(&saved.marks);
        if live.rules.is_empty() {
            live.rules.clone_from(&saved.rules);
        }
        Ok(())
    };
    project::swap(&target.store, tree, add).await
}
