//! Where a project's record lies. It is stored twice, since a lost one would read as empty.

use futures::future::try_join;
use rootline_protocol::Result;

use crate::base::Trace;
use crate::format::names;
use crate::format::project::ProjectRecord;
use crate::store::Store;

/// A number of so many digits is a date or a count, and no part of a word such as `2pc`.
const DIGITS_OF_A_YEAR: usize = 4;

const WORDS_OF_DATES: &str = "utc gmt jan feb mar apr may jun jul aug sep oct nov dec";
/// These may also be names, as in `s3`.
const UNITS_OF_DATES: &str = "t z w q h m s am pm";

/// The first word after any date: `raft` for `raft-monday`, `raft17` and `20270108t0200-raft`, and `2pc` for `2pc-monday`.
pub fn name_of(tree: &str) -> &str {
    let is_of_a_date = |part: &&str| {
        let mut words = part.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
        let has_a_time = part.starts_with(char::is_numeric)
            || part.starts_with(['t', 'w']) && part.matches(char::is_numeric).count() > 1;
        let known = WORDS_OF_DATES.split(' ').chain(UNITS_OF_DATES.split(' ').filter(|_| has_a_time));
        words.all(|word| known.clone().any(|known| known == word))
    };
    let date = &tree[..tree.split_inclusive(['-', '_']).take_while(is_of_a_date).map(str::len).sum()];
    let has_a_year =
        date.split(|letter: char| !letter.is_numeric()).any(|number| number.len() >= DIGITS_OF_A_YEAR);
    match date.rfind(char::is_alphabetic).filter(|_| has_a_year && date.starts_with(char::is_numeric)) {
        Some(last) if date != tree => first_word(&tree[last + 1..]),
        _ => first_word(tree),
    }
}

/// Format 9 took a date's letters for the first word.
pub(super) fn name_within_a_date(tree: &str) -> Option<&str> {
    Some(first_word(tree)).filter(|&word| word != name_of(tree))
}

fn first_word(tree: &str) -> &str {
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
    [name_of(tree)].into_iter().chain(former_name_of(tree)).chain(name_within_a_date(tree)).collect()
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
    let dated = ["20270108t0200-raft", "2027-01-08t02-00-00z_raft", "2027w02-raft", "08jan2027-raft"];
    assert_eq!(dated.map(name_of), ["raft"; 4]);
    assert_eq!(
        ["5s-raft", "may-2027", "2027-01-08-s3-full", "20270108t0200-h2"].map(name_of),
        ["5s", "may", "s", "h"]
    );
    assert_eq!(["rafts", "2pc-monday", "9p7", "2027-01-08"].map(name_of), ["rafts", "2pc", "9p", "0-9"]);
}
