//! Checks a partition's tables.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use rootline_protocol::Result;

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::archive::Pointer;
use crate::format::manifest::Manifest;
use crate::format::rows::sum_row;
use crate::format::tally::Sum;
use crate::lsm::Partition;
use crate::lsm::table::{Files, Row, Table};

/// The sum of each file that has been read, so that a retry reads only what merges have written since.
type Sums = tokio::sync::Mutex<BTreeMap<u64, Sum>>;

/// Whether they can be read, and the archive's hold what was put into them.
pub async fn add_up(partition: &Arc<Partition>) -> Result<bool> {
    let (files, sums) = (&partition.files(), &Sums::default());
    let check = || async {
        let Manifest { archive, kinds, .. } = &*partition.known().manifest;
        sum_table(kinds, files, |_| Sum::default(), sums).await?;
        let mut sum = sum_table(&archive.pointers, files, Pointer::sum, sums).await?;
        sum += sum_table(&archive.rows, files, sum_row, sums).await?;
        Ok(sum == archive.totals.of_tables)
    };
    partition.despite_compaction(&Trace::default(), check).await
}

async fn sum_table<R: Row>(
    table: &Table<R>,
    files: &Files,
    sum_of: fn(&R) -> Sum,
    sums: &Sums,
) -> Outcome<Sum> {
    let (mut sums, mut total) = (sums.lock().await, Sum::default());
    // From the deepest level up, since the young files are the first to be replaced.
    for file in table.all_segments(files).await?.iter().rev().filter(|segment| !segment.is_list()) {
        total += match sums.entry(file.name) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(files.all_rows::<R>(file).await?.iter().map(sum_of).sum()),
        };
    }
    Ok(total)
}
