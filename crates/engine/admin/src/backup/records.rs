//! Takes a tree's records of copies along. They are a tree of their own, with a backup of its own.
//!
//! A copy is recorded before it adds a node, and a record of nodes that are not there does no harm. So the records'
//! snapshot is taken after the tree's, and committed or published before it: wherever a run dies, the tree is covered.
//! Runs that overlap are decided at the tree's record before that, so that the loser's records are not committed.
//! Two may stop each other there, so one that was stopped tries again unless the tree has a new snapshot.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result, copies_target, copies_tree};
use tokio::time::sleep;

use super::checks::Rereading;
use super::claim::free_name;
use super::image::Image;
use super::project::{back_up_project, restore_project};
use super::restore::{RestoreOptions, restore, restore_after, snapshot};
use super::save::{overtaken, stage};
use super::unfinished::load_unless_lost;
use super::{Copied, no_backup, storages};
use crate::base::{Backoff, Environment, Trace};
use crate::catalog::lifecycle::{begin_drop, finish_drop};
use crate::catalog::{Tree, load_descriptor, unknown_tree};
use crate::format::descriptor::State;

const MOST_TRIES: usize = 6;
/// Leaves the other run the time to commit.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(16));

/// What has become of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Records {
    None,
    Copied(Copied),
    /// The store had all that the backup has.
    Kept,
}

/// Also takes the rules and marks of the tree's project.
#[boxed]
pub async fn back_up_with_records(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
    rereading: Rereading,
) -> Result<(Copied, Records)> {
    let ([_, backup], mut pauses) = (storages(&environment, backups.clone(), tree)?, PAUSES);
    let last_snapshot =
        async || Image::load(&backup).await.map(|(_, image)| image.map(|image| image.record(0)));
    let at_first = last_snapshot().await?;
    for tries in 1..=MOST_TRIES {
        match back_up_both(&environment, backups.clone(), tree, rereading).await {
            Err(error) if error.message.ends_with(&overtaken().message) => {}
            // The other run has committed the records of its own history.
            Err(error) if error.code == Code::Conflict && tries > 1 => break,
            done => return done,
        }
        sleep(pauses.pause(&backup.runtime)).await;
        if last_snapshot().await? != at_first {
            break;
        }
    }
    Err(overtaken())
}

async fn back_up_both(
    environment: &Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
    rereading: Rereading,
) -> Result<(Copied, Records)> {
    let (mut staged, mut records) =
        (stage(environment, backups.clone(), tree, rereading).await?, Records::None);
    if let Some(name) = copies_tree(tree) {
        let back_up = async {
            let records = stage(environment, backups.clone(), &name, rereading).await?;
            staged.shut_others_out().await?;
            records.commit().await
        };
        match back_up.await {
            Ok(copied) => records = Records::Copied(copied),
            Err(error) if error.code == Code::UnknownTree => {}
            Err(error) => return Err(error.at(&name)),
        }
        // A drop takes the tree first, so the records were its own, or it has none. A pruning leaves them.
        let now = load_descriptor(&staged.tree.storage.store, tree, &Trace::default()).await?;
        if now.state != State::Live || !now.is_or_was(staged.tree.id) {
            return Err(unknown_tree(tree));
        }
    }
    // Before the commit, so that no snapshot lacks them.
    back_up_project(environment.clone(), backups, tree).await?;
    Ok((staged.commit().await?, records))
}

/// Also adds the rules and marks of the tree's project. Given the records' own name, it restores no tree.
#[boxed]
pub async fn restore_with_records(
    environment: Environment,
    backups: Arc<dyn ObjectStore>,
    tree: &str,
    options: RestoreOptions,
) -> Result<(Option<Copied>, Records)> {
    if let Some(target) = copies_target(tree) {
        let records = restore_records(&environment, &backups, target).await?;
        return if records == Records::None { Err(no_backup(tree)) } else { Ok((None, records)) };
    }
    let records = Mutex::new(Records::None);
    let put_back = || async {
        let done = restore_records(&environment, &backups, tree).await?;
        *records.lock() = done;
        restore_project(environment.clone(), backups.clone(), tree).await
    };
    let copied = restore_after(&environment, backups.clone(), tree, options, put_back).await?;
    Ok((Some(copied), records.into_inner()))
}

async fn restore_records(
    environment: &Environment,
    backups: &Arc<dyn ObjectStore>,
    tree: &str,
) -> Result<Records> {
    let Some(name) = &copies_tree(tree) else { return Ok(Records::None) };
    let [target, backup] = storages(environment, backups.clone(), name)?;
    let (_, Some(saved)) = load_unless_lost(&backup, name).await? else { return Ok(Records::None) };
    let put_back = async || restore(environment.clone(), backups.clone(), name).await.map(Records::Copied);
    match put_back().await {
        Err(error) if error.code == Code::Conflict => {}
        done => return done,
    }
    // An earlier restore has published them, or a drop has left them.
    let mut stored = load_descriptor(&target.store, name, &Trace::default()).await?;
    if stored.state == State::Live {
        let found = snapshot(&Tree::new(target.clone(), name, &stored)).await?;
        if found.has_appends_of(&saved) {
            return Ok(Records::Kept);
        } else if !saved.has_appends_of(&found) {
            return Err(Code::Conflict.error(format!(
                "this store's {name} is of another history than the backup's; drop it, or restore into another prefix"
            )));
        }
        free_name(&target, tree).await?;
        stored = begin_drop(
            &target,
            name,
            Some(rootline_protocol::identity::Incarnation(stored.current.id).into()),
        )
        .await?;
    }
    finish_drop(&target, name, &stored).await?;
    put_back().await
}
