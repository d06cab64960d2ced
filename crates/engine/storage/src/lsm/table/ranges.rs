//! Finds the rows of many small ranges at once. Each page is read once, with its neighbours, and is not cached.

use std::ops::RangeInclusive;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use super::{Files, Row, Segment, Table};
use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::format::file::Extent;
use crate::format::table::decode_page;

/// So many neighbouring pages make one read, of about 100 KB.
pub const PAGES_A_READ: usize = 12;
const FILES_IN_FLIGHT: usize = 64;

/// With the hash that its rows have in a file's filter.
pub type Sought<K> = (RangeInclusive<K>, u64);

/// A lookup of many ranges.
#[async_trait]
pub trait ReadRanges<R: Row> {
    /// The rows of the ranges, which are in order and do not overlap. They come in no order.
    async fn rows_in<'a>(
        &self,
        files: &'a Files,
        sought: &'a [Sought<R::Key>],
        reads_in_flight: usize,
    ) -> Outcome<BoxStream<'a, Outcome<Vec<R>>>>;
}

#[async_trait]
impl<R: Row> ReadRanges<R> for Table<R> {
    async fn rows_in<'a>(
        &self,
        files: &'a Files,
        sought: &'a [Sought<R::Key>],
        reads_in_flight: usize,
    ) -> Outcome<BoxStream<'a, Outcome<Vec<R>>>> {
        let is_touched = |segment: &&Segment<R::Key>| !inside(sought, segment).is_empty();
        let mut touched = self.segments().filter(is_touched).cloned().collect_vec();
        let trace = &Trace::default();
        while touched.iter().any(Segment::is_list) {
            let lists = touched.extract_if(.., |segment| segment.is_list()).collect_vec();
            for list in try_join_all(lists.iter().map(|list| files.list(list, trace)).collect_vec()).await? {
                touched.extend(list.0.iter().filter(is_touched).cloned());
            }
        }
        let wanted_rows = move |page: Bytes| {
            let mut rows = decode_page::<R>(&page)?;
            let sought = between(sought, &rows.first()?.key(), &rows.last()?.key());
            rows.retain(|row| !between(sought, &row.key(), &row.key()).is_empty());
            rows.shrink_to_fit();
            Some(rows)
        };
        let read = move |(name, extents)| async move {
            Ok(files.storage.store.read_frames(files.folder.data(name), extents, wanted_rows).await?.concat())
        };
        let reads = stream::iter(touched).map(move |file| files.reads_of(file, sought));
        let reads = reads.buffer_unordered(FILES_IN_FLIGHT).map_ok(|reads| stream::iter(reads).map(Ok));
        Ok(reads.try_flatten().map_ok(read).try_buffer_unordered(reads_in_flight).boxed())
    }
}

impl Files {
    /// The file's name and the pages of each read.
    async fn reads_of<K>(&self, file: Segment<K>, sought: &[Sought<K>]) -> Outcome<Vec<(u64, Vec<Extent>)>>
    where
        K: Ord + serde::de::DeserializeOwned + Send + Sync + 'static,
    {
        let opened = self.open(&file, &Trace::default()).await?;
        let likely = inside(sought, &file).iter().filter(|(_, hash)| opened.index.may_hold(Some(*hash)));
        let pages = likely.flat_map(|(keys, _)| opened.page_of(keys.start())..=opened.page_of(keys.end()));
        let pages = pages.dedup().collect_vec();
        let reads = pages.chunk_by(|a, b| a / PAGES_A_READ == b / PAGES_A_READ);
        Ok(reads
            .map(|pages| (file.name, pages.iter().map(|&page| opened.index.pages[page]).collect()))
            .collect())
    }
}

fn inside<'a, K: Ord>(sought: &'a [Sought<K>], segment: &Segment<K>) -> &'a [Sought<K>] {
    between(sought, &segment.first, &segment.last)
}

/// The ranges that have a key from `first` to `last`.
fn between<'a, K: Ord>(sought: &'a [Sought<K>], first: &K, last: &K) -> &'a [Sought<K>] {
    let sought = &sought[sought.partition_point(|(keys, _)| keys.end() < first)..];
    &sought[..sought.partition_point(|(keys, _)| keys.start() <= last)]
}
