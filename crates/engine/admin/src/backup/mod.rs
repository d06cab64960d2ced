//! Copies one committed snapshot of a tree to another bucket while appends go on, and puts it back.
//!
//! A backup is the tree's immutable files under their own names, and one record with its descriptor, its
//! manifests, its fences and where each log ends. That is an `image`. `files` says what one needs, and the `copier`
//! takes that to the backup's `shelf`. `inventory` sees that all is there, reads back what its `checks` leave, and `save` commits the record. `restore`
//! turns it into a tree again, in an incarnation that it has a `claim` on. The levels are left out. Files are kept
//! under the tree's salt, which every restored copy shares, or in one of the later `generations` of that folder.
//! A tree's `records` of copies are a second tree, which goes with it.
//!
//! What always holds:
//! - The tree's store is only read, and nothing in it is pinned. If compaction collects a file before it is
//!   copied, a later snapshot is taken, for which only what is new has to be copied.
//! - The record is swapped once all that it names is there, and only then is anything sound deleted or replaced.
//!   So a backup that dies, or loses a race, leaves the committed one whole.
//! - A snapshot of a pruned tree replaces none that has the removed nodes. That one stays in the record, with its folder.
//! - A restored tree appears with its descriptor, which is written last.

mod checks;
mod claim;
mod copier;
mod files;
mod generations;
mod image;
mod inventory;
mod project;
mod records;
mod restore;
mod save;
mod shelf;
mod unfinished;
mod unpruned;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

pub use checks::Rereading;
pub use copier::copy_fences;
pub use files::data_files;
use object_store::ObjectStore;
use object_store::prefix::PrefixStore;
pub use project::{back_up_project, restore_project};
pub use records::{Records, back_up_with_records, restore_with_records};
pub use restore::{RestoreOptions, restore};
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role, validate_tree_name};
pub use save::back_up;

use crate::base::{Environment, Settings, Trace};
use crate::catalog::Catalog;
use crate::format::names;
use crate::lsm::Storage;
use crate::project::name_of;
use crate::store::refuse_if_it_lists_badly;

const MEMORY_BYTES: u64 = 1 << 30;
/// Each needs only what was written during the one before, so they get shorter if copying is the faster.
const MOST_SNAPSHOTS: usize = 64;

/// What a backup or a restore has done.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Copied {
    /// In the snapshot.
    pub nodes: u64,
    pub unix_ms: u64,
    /// Only those that were not there yet.
    pub files: u64,
    pub bytes: u64,
    /// Of a backup: every file of the snapshot has been read back since then.
    pub oldest_check_ms: Option<u64>,
    /// Of a quick backup: so much of the snapshot has only been listed in this run.
    pub unread_bytes: u64,
}

/// As a node would list them.
#[boxed]
pub async fn list_trees(environment: Environment) -> Result<Vec<String>> {
    Catalog::new(Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest))
        .live_names()
        .await
}

/// Also if its descriptor is lost or damaged.
#[boxed]
pub async fn has_tree(environment: Environment, name: &str) -> Result<bool> {
    let catalog = Catalog::new(Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest));
    match catalog.open(name, &Trace::default()).await {
        Err(error) if error.code == Code::UnknownTree => Ok(false),
        Err(error) if error.code != Code::Corrupt => Err(error),
        _ => Ok(true),
    }
}

/// The projects with rules or marks that have none of these `trees`. Each name is that of a tree which the project could have.
#[boxed]
pub async fn list_other_projects(environment: Environment, trees: &[String]) -> Result<BTreeSet<String>> {
    let storage = Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
    let listed = storage.store.list(&names::PROJECTS.into()).await?;
    let without_suffix = listed.iter().filter_map(|object| object.location.filename()?.split('.').next());
    let mut others = BTreeSet::from_iter(without_suffix);
    trees.iter().for_each(|tree| _ = others.remove(name_of(tree)));
    Ok(others.into_iter().map(String::from).collect())
}

/// The trees that have a backup, finished or not. It lists one object of each.
#[boxed]
pub async fn list_backups(environment: Environment, backups: Arc<dyn ObjectStore>) -> Result<Vec<String>> {
    let environment = Environment { store: backups, stripes: 1, ..environment };
    let (storage, all) =
        (Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest), names::BACKUPS.into());
    let mut trees = Vec::new();
    for folder in storage.store.list_folders(&all).await? {
        if let Some(tree) = folder.filename().filter(|tree| validate_tree_name(tree).is_ok())
            && !storage
                .store
                .list_page(&folder, &folder, 1)
                .await
                .map_err(refuse_if_it_lists_badly)?
                .is_empty()
        {
            trees.push(tree.to_owned());
        }
    }
    Ok(trees)
}

/// Format 8's rules have no time, so of two backups the one that is restored first decides them.
#[boxed]
pub async fn newest_first(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    trees: Vec<String>,
) -> Result<Vec<String>> {
    let mut by_age = BTreeSet::new();
    for tree in trees {
        let [_, backup] = storages(&environment, backups.clone(), &tree)?;
        let unix_ms = match image::Image::load(&backup).await {
            // A project with no trees is saved with no snapshot, by each run.
            Ok((_, image)) => image.map_or(u64::MAX, |image| image.unix_ms),
            // Its own restore reports that.
            Err(_) => 0,
        };
        by_age.insert((Reverse(unix_ms), tree));
    }
    Ok(by_age.into_iter().map(|(_, tree)| tree).collect())
}

/// The tree's store, and the folder of its backup.
fn storages(
    environment: &Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<[Arc<Storage>; 2]> {
    validate_tree_name(tree)?;
    let store = Arc::new(PrefixStore::new(backups, names::backup_folder(tree)));
    let both = [environment, &Environment { store, stripes: 1, ..environment.clone() }];
    Ok(both.map(|environment| Storage::new(environment, Settings::for_command(MEMORY_BYTES), Role::Ingest)))
}

fn no_backup(tree: &str) -> Error {
    Code::UnknownTree.error(format!("there is no finished backup of {tree} there"))
}

fn outrun() -> Error {
    Code::Overloaded
        .error("files are replaced faster than they are copied; what was copied is kept for the next run")
}

fn another_history() -> Error {
    Code::Conflict.error(
        "the backup there holds another tree of this name, or appends that this tree has lost; \
         it is left as it is, so back up to another prefix",
    )
}
