//! Checks a partition's tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::archive::Pointer;
use crate::format::manifest::Manifest;
use crate::format::rows::sum_row;
use crate::format::tally::Sum;
use crate::lsm::Partition;
use crate::lsm::table::{Files, ReadTable, Row, Segment, Table};

const FILES_IN_FLIGHT: usize = 16;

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
    let (mut sums, mut segments) = (sums.lock().await, table.all_segments(files).await?);
    segments.retain(|segment| !segment.is_list());
    let read = async |file: &Segment<R::Key>| {
        Outcome::Ok((file.name, files.all_rows::<R>(file).await?.iter().map(sum_of).sum()))
    };
    // The oldest first, since the young files are the first to be replaced.
    let unread =
        segments.iter().sorted_by_key(|file| file.name).filter(|file| !sums.contains_key(&file.name));
    let mut reads = stream::iter(unread.map(read).collect_vec()).buffer_unordered(FILES_IN_FLIGHT);
    while let Some((name, sum)) = reads.try_next().await? {
        sums.insert(name, sum);
    }
    Ok(segments.iter().map(|file| sums[&file.name]).sum())
}
