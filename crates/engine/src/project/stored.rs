//! Where a project's record lies. It is stored twice, since a lost one would read as empty.

use futures::future::try_join;
use rootline_protocol::Result;

use crate::base::Trace;
use crate::format::names;
use crate::format::project::ProjectRecord;
use crate::store::Store;

/// A number of so many digits is a date or a count, and no part of a word such as `2pc`.
const DIGITS_OF_A_YEAR: usize = 4;

/// The first word: `raft` for `raft-monday`, `raft17` and `2027-raft`, and `2pc` for `2pc-monday`.
pub fn name_of(tree: &str) -> &str {
    let Some(first) = tree.find(char::is_alphabetic) else { return "0-9" };
    let end =
        tree[first..].find(|letter: char| !letter.is_alphabetic()).map_or(tree.len(), |end| first + end);
    let has_its_digits = first < DIGITS_OF_A_YEAR && !tree[..first].contains(['-', '_']);
    &tree[if has_its_digits { 0 } else { first }..end]
}

/// Format 8 had one project for all names that begin with a digit. What it holds still counts for them.
pub(super) fn former_name_of(tree: &str) -> Option<&'static str> {
    tree.starts_with(char::is_numeric).then_some("0")
}

/// Of all the records that count for the tree.
pub fn names_of(tree: &str) -> Vec<&str> {
    [name_of(tree)].into_iter().chain(former_name_of(tree)).collect()
}

pub async fn load(store: &Store, name: &str) -> Result<ProjectRecord> {
    let read = async |path| store.load::<ProjectRecord>(&path, &Trace::default()).await;
    let (mut record, copy) = try_join(read(names::project(name)), read(names::project_copy(name))).await?;
    record.catch_up(&copy);
    Ok(record)
}

pub async fn swap(
    store: &Store,
    name: &str,
    change: impl Fn(&mut ProjectRecord) -> Result<()>,
) -> Result<()> {
    let latest = load(store, name).await?;
    let change = |record: &mut ProjectRecord| {
        record.catch_up(&latest);
        change(record)
    };
    let saved = store.swap(&names::project(name), change).await?;
    let follow = |copy: &mut ProjectRecord| {
        copy.follow(&saved);
        Ok(())
    };
    store.swap(&names::project_copy(name), follow).await.map(drop)
}

#[test]
fn a_project_is_a_names_first_word() {
    let names = ["raft", "raft-monday", "raft_2", "raft17", "7-raft", "20270108raft"];
    assert_eq!(names.map(name_of), ["raft"; 6]);
    assert_eq!(["rafts", "2pc-monday", "9p7", "2027-01-08"].map(name_of), ["rafts", "2pc", "9p", "0-9"]);
}
