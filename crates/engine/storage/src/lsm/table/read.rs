//! Finds a table's rows. Lists, indexes and pages are cached decoded.
//!
//! A file that a merge has replaced gives [`Fault::Missing`]: read the root again, and ask the new table.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use rootline_macros::boxed;
use serde::de::DeserializeOwned;

use super::{Files, Row, Run, Segment, Table, in_order, owner};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::format::file::Extent;
use crate::format::table::{
    Body, FileIndex, LABEL_BYTES, Label, decode_file, decode_list, decode_page, is_sound,
};
use crate::store::{Cached, Fetched, Stored};

/// Of each run, in one step of a long scan.
const MOST_PAGES: usize = 32;
/// Of a run with more, a few lookups would leave most unused.
const FEW_SEGMENTS: usize = 4;

pub struct Scanned<R: Row> {
    /// Every row of the range before `rest`, in order. With a hash, rows that lack it may be left out.
    pub rows: Vec<R>,
    /// Where to go on, if the pages ran out before the range did.
    pub rest: Option<R::Key>,
}

/// A key with its hash for the filters, and its place in the caller's list.
type Sought<'a, K> = (usize, &'a (K, Option<u64>));

/// Lookups in a table, whose files are at the store.
#[async_trait]
pub trait ReadTable<R: Row> {
    /// The row with each key. A hash must be one that the row would have.
    async fn get(
        &self,
        files: &Files,
        keys: &[(R::Key, Option<u64>)],
        trace: &Trace,
    ) -> Outcome<Vec<Option<R>>>;

    /// Reads what every lookup asks: the index or the list of each run that is only one.
    async fn open_lone(&self, files: &Files, trace: &Trace) -> Outcome<()>;

    /// The same for each run that is a few files or lists, the smallest first, while that reads at most so many bytes.
    async fn open_up_to(&self, files: &Files, bytes: u64, trace: &Trace) -> Outcome<()>;

    /// The rows in `range`, from up to `most_pages` pages of each run. Runs whose filters lack `hash` are skipped.
    async fn scan(
        &self,
        files: &Files,
        range: &RangeInclusive<R::Key>,
        hash: Option<u64>,
        most_pages: usize,
        trace: &Trace,
    ) -> Outcome<Scanned<R>>;

    /// The first `limit` rows in `range`.
    async fn first(
        &self,
        files: &Files,
        range: RangeInclusive<R::Key>,
        hash: Option<u64>,
        limit: usize,
        trace: &Trace,
    ) -> Outcome<Vec<R>>;

    /// Whether the file or list with this name and [`Files::label`] is part of the table.
    async fn holds(&self, files: &Files, name: u64, label: &[u8]) -> Outcome<bool>;

    /// The segment in the root that is or lists the object with this name and first key.
    async fn top_of(&self, files: &Files, name: u64, key: &R::Key) -> Outcome<Option<u64>>;

    /// Every file and list. It reads all the lists, so it is for checks and rare sweeps.
    async fn all_segments(&self, files: &Files) -> Outcome<Vec<Segment<R::Key>>>;
}

#[async_trait]
impl<R: Row> ReadTable<R> for Table<R> {
    async fn get(
        &self,
        files: &Files,
        keys: &[(R::Key, Option<u64>)],
        trace: &Trace,
    ) -> Outcome<Vec<Option<R>>> {
        let sought = keys.iter().enumerate().sorted_by(|a, b| a.1.0.cmp(&b.1.0)).collect_vec();
        let lookups = self.all_runs().map(|run| files.get_in::<R>(run, &sought, trace.fork())).collect_vec();
        let mut rows = vec![None::<R>; keys.len()];
        for (place, row) in try_join_all(lookups).await?.into_iter().flatten() {
            match &mut rows[place] {
                Some(first) => first.absorb(&row),
                none => *none = Some(row),
            }
        }
        Ok(rows)
    }

    async fn open_lone(&self, files: &Files, trace: &Trace) -> Outcome<()> {
        let lone = self.all_runs().filter_map(|run| run.iter().exactly_one().ok());
        try_join_all(lone.map(|lone| files.read_front(lone, trace.fork())).collect_vec()).await.map(drop)
    }

    async fn open_up_to(&self, files: &Files, mut bytes: u64, trace: &Trace) -> Outcome<()> {
        let few = self.all_runs().filter(|run| run.len() <= FEW_SEGMENTS).flatten();
        let smallest_first = few.sorted_by_key(|segment| files.front(segment).len);
        let fitting = smallest_first.map_while(|segment| {
            bytes = bytes.checked_sub(files.front(segment).len.into())?;
            Some(files.read_front(segment, trace.fork()))
        });
        try_join_all(fitting.collect_vec()).await.map(drop)
    }

    async fn scan(
        &self,
        files: &Files,
        range: &RangeInclusive<R::Key>,
        hash: Option<u64>,
        most_pages: usize,
        trace: &Trace,
    ) -> Outcome<Scanned<R>> {
        let in_run = async |run, trace| {
            let mut scan = Scan { range, hash, room: most_pages.max(1), pages: Vec::new(), rest: None };
            files.plan_scan(run, &mut scan, &trace).await?;
            let read = |(file, page): (Arc<Opened<_>>, _)| files.page::<R>(file, page, trace.fork());
            Outcome::Ok((try_join_all(scan.pages.into_iter().map(read).collect_vec()).await?, scan.rest))
        };
        let runs = try_join_all(self.all_runs().map(|run| in_run(run, trace.fork())).collect_vec()).await?;
        let rest = runs.iter().filter_map(|(_, rest)| rest.clone()).min();
        let is_before_end =
            |row: &R| row.key() <= *range.end() && rest.as_ref().is_none_or(|rest| row.key() < *rest);
        let rows = runs.iter().map(|(pages, _)| {
            pages.iter().flat_map(|page| {
                let from_start = &page.0[page.0.partition_point(|row| row.key() < *range.start())..];
                &from_start[..from_start.partition_point(is_before_end)]
            })
        });
        Ok(Scanned { rows: in_order(rows.map(Iterator::cloned)).collect(), rest })
    }

    async fn first(
        &self,
        files: &Files,
        mut range: RangeInclusive<R::Key>,
        hash: Option<u64>,
        limit: usize,
        trace: &Trace,
    ) -> Outcome<Vec<R>> {
        let mut found = Vec::new();
        while found.len() < limit {
            let pages = (limit - found.len()).div_ceil(files.storage.settings.table.page_rows);
            let Scanned { rows, rest } = self.scan(files, &range, hash, pages.min(MOST_PAGES), trace).await?;
            found.extend(rows.into_iter().take(limit - found.len()));
            let Some(rest) = rest else { break };
            range = rest..=range.end().clone();
        }
        Ok(found)
    }

    async fn holds(&self, files: &Files, name: u64, label: &[u8]) -> Outcome<bool> {
        let Ok(key) = postcard::from_bytes::<R::Key>(label) else { return Ok(false) };
        Ok(self.top_of(files, name, &key).await?.is_some())
    }

    async fn top_of(&self, files: &Files, name: u64, key: &R::Key) -> Outcome<Option<u64>> {
        let around = |run: &Run<R::Key>| run.get(owner(run, key)).cloned();
        let mut segments = self.all_runs().filter_map(around).map(|top| (top.name, top)).collect_vec();
        while let Some((top, segment)) = segments.pop() {
            if segment.name == name {
                return Ok(Some(top));
            } else if segment.is_list() && segment.first <= *key && *key <= segment.last {
                let list = files.forgive(files.list(&segment, &Trace::default()).await.map(Some))?;
                segments.extend(list.and_then(|list| around(&list.0)).map(|entry| (top, entry)));
            }
        }
        Ok(None)
    }

    async fn all_segments(&self, files: &Files) -> Outcome<Vec<Segment<R::Key>>> {
        let (mut all, mut opened) = (self.segments().cloned().collect_vec(), 0);
        while let Some(segment) = all.get(opened) {
            if segment.is_list() {
                let list = files.list(segment, &Trace::default()).await?;
                all.extend_from_slice(&list.0);
            }
            opened += 1;
        }
        Ok(all)
    }
}

struct Scan<'a, K> {
    range: &'a RangeInclusive<K>,
    hash: Option<u64>,
    room: usize,
    pages: Vec<(Arc<Opened<K>>, usize)>,
    rest: Option<K>,
}

pub struct List<K>(pub Vec<Segment<K>>);

struct Page<R>(Vec<R>);

pub(super) struct Opened<K> {
    name: u64,
    pub index: FileIndex<K>,
    /// Of a small file.
    whole: Option<Bytes>,
}

impl<K: Send + Sync + 'static> Cached for List<K> {
    fn weight(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

impl<R: Row> Cached for Page<R> {
    fn weight(&self) -> usize {
        self.0.iter().map(R::memory_bytes).sum()
    }
}

impl<K: DeserializeOwned + Send + Sync + 'static> Cached for Opened<K> {
    fn weight(&self) -> usize {
        self.index.memory_bytes() + self.whole.as_ref().map_or(0, Bytes::len)
    }
}

impl<K: Ord> Opened<K> {
    pub fn page_of(&self, key: &K) -> usize {
        self.index.first_keys.partition_point(|first| first <= key).saturating_sub(1)
    }
}

impl Files {
    /// The first key of a table's file or list, encoded. `None` if it is gone, or is no table's.
    pub async fn label(&self, name: u64) -> Outcome<Option<Vec<u8>>> {
        let (path, mut extent) = (self.folder.data(name).path(), Extent::first(LABEL_BYTES));
        loop {
            let decode = |read: Fetched| match Label::read(&read.bytes) {
                None if u64::from(extent.len) < read.meta.size => Some(Err(read.meta.size as u32)),
                label => label.map(Ok),
            };
            match self.storage.store.read(&path, extent, &Trace::default(), decode).await {
                Ok(Ok(Label::Table(first_key))) => return Ok(Some(first_key)),
                Ok(Ok(Label::Other)) | Err(Fault::Missing(_)) => return Ok(None),
                Ok(Err(size)) => extent = Extent::first(size),
                Err(fault) => return Err(fault),
            }
        }
    }

    /// All the rows of a file, checked and not cached.
    #[boxed]
    pub async fn all_rows<R: Row>(&self, file: &Segment<R::Key>) -> Outcome<Vec<R>> {
        let (key, rows) = (self.folder.data(file.name), file.rows);
        let Body::Rows { index_end } = file.body else { return Ok(Vec::new()) };
        let verify = |bytes: Bytes| is_sound(&bytes).then_some(bytes);
        let read =
            self.storage.store.read_frames(key, vec![Extent::first(file.bytes as u32)], verify).await?;
        let decode =
            move || decode_file::<R>(read.first()?, index_end).filter(|all| all.len() as u64 == rows);
        let decoded = self.storage.runtime.compute(rows as usize * size_of::<R>(), decode).await;
        decoded.ok_or_else(|| Fault::Damaged(key.path().into()))
    }

    pub async fn list<K>(&self, list: &Segment<K>, trace: &Trace) -> Outcome<Arc<List<K>>>
    where
        K: DeserializeOwned + Send + Sync + 'static,
    {
        let Body::List { bytes, .. } = list.body else { unreachable!("the caller has checked") };
        self.cached(list.name, Extent::first(bytes), trace, |read| decode_list(&read.bytes).map(List)).await
    }

    pub(super) async fn open<K>(&self, file: &Segment<K>, trace: &Trace) -> Outcome<Arc<Opened<K>>>
    where
        K: DeserializeOwned + Send + Sync + 'static,
    {
        let Body::Rows { index_end } = file.body else { unreachable!("the caller has checked") };
        let (name, front) = (file.name, self.front(file));
        let is_small = u64::from(front.len) == file.bytes;
        let decode = move |read: Fetched| {
            // Copied, because what was read may be a slice of a much larger buffer.
            let whole = is_small.then(|| Bytes::copy_from_slice(&read.bytes));
            Some(Opened { name, index: FileIndex::decode(&read.bytes, index_end)?, whole })
        };
        self.cached(name, front, trace, decode).await
    }

    /// What a lookup reads first: a list, all of a small file, or the index of another.
    fn front<K>(&self, segment: &Segment<K>) -> Extent {
        Extent::first(match segment.body {
            Body::List { bytes, .. } => bytes,
            _ if segment.bytes <= self.storage.settings.table.whole_file_bytes => segment.bytes as u32,
            Body::Rows { index_end } => index_end,
        })
    }

    async fn read_front<K>(&self, segment: &Segment<K>, trace: Trace) -> Outcome<()>
    where
        K: DeserializeOwned + Send + Sync + 'static,
    {
        match segment.is_list() {
            true => self.list(segment, &trace).await.map(drop),
            false => self.open(segment, &trace).await.map(drop),
        }
    }

    #[boxed]
    async fn page<R: Row>(
        &self,
        file: Arc<Opened<R::Key>>,
        page: usize,
        trace: Trace,
    ) -> Outcome<Arc<Page<R>>> {
        let extent = file.index.pages[page];
        let (indexes, key) = (&self.storage.indexes, Stored(self.folder.data(file.name), extent.start));
        if let Some(page) = indexes.get(&key) {
            return Ok(page);
        }
        let bytes = file.whole.as_ref().and_then(|whole| extent.within(whole, 0));
        match bytes.and_then(|bytes| decode_page(&bytes)) {
            Some(rows) => Ok(indexes.insert(key, Page(rows))),
            None => self.cached(file.name, extent, &trace, |read| decode_page(&read.bytes).map(Page)).await,
        }
    }

    async fn cached<T: Cached>(
        &self,
        name: u64,
        extent: Extent,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T> + Send + Sync + 'static,
    ) -> Outcome<Arc<T>> {
        self.storage.indexes.read(&self.storage.store, self.folder.data(name), extent, trace, decode).await
    }

    /// `sought` is in order.
    fn get_in<'a, R: Row>(
        &'a self,
        run: &'a [Segment<R::Key>],
        mut sought: &'a [Sought<'a, R::Key>],
        trace: Trace,
    ) -> BoxFuture<'a, Outcome<Vec<(usize, R)>>> {
        let mut lookups = Vec::new();
        while let Some((_, (key, _))) = sought.first()
            && let Some(segment) = run.get(run.partition_point(|segment| segment.last < *key))
        {
            let (up_to_last, rest) = sought.split_at(sought.partition_point(|at| at.1.0 <= segment.last));
            let inside = &up_to_last[up_to_last.partition_point(|at| at.1.0 < segment.first)..];
            if !inside.is_empty() {
                let found = self.get_in_segment(segment, inside, trace.fork());
                lookups.push(found.map(|found| self.forgive(found)));
            }
            sought = rest;
        }
        async move { Ok(try_join_all(lookups).await?.concat()) }.boxed()
    }

    async fn get_in_segment<R: Row>(
        &self,
        segment: &Segment<R::Key>,
        sought: &[Sought<'_, R::Key>],
        trace: Trace,
    ) -> Outcome<Vec<(usize, R)>> {
        if segment.is_list() {
            let list = self.list(segment, &trace).await?;
            return self.get_in(&list.0, sought, trace).await;
        }
        let file = self.open(segment, &trace).await?;
        let likely = sought.iter().filter(|(_, (_, hash))| file.index.may_hold(*hash));
        let likely = likely.map(|(place, (key, _))| (file.page_of(key), *place, key)).collect_vec();
        let pages = likely.chunk_by(|a, b| a.0 == b.0).collect_vec();
        let reads = pages.iter().map(|keys| self.page::<R>(file.clone(), keys[0].0, trace.fork()));
        let read = try_join_all(reads.collect_vec()).await?;
        let found = pages.iter().zip(&read).flat_map(|(keys, page)| {
            keys.iter().filter_map(|&(_, place, key)| {
                Some((place, page.0[page.0.binary_search_by(|row| row.key().cmp(key)).ok()?].clone()))
            })
        });
        Ok(found.collect())
    }

    /// Adds the pages of `run` that the scan must read.
    fn plan_scan<'a, K: Ord + Clone + DeserializeOwned + Send + Sync + 'static>(
        &'a self,
        run: &'a [Segment<K>],
        scan: &'a mut Scan<'_, K>,
        trace: &'a Trace,
    ) -> BoxFuture<'a, Outcome<()>> {
        let (start, end) = (scan.range.start().clone(), scan.range.end().clone());
        async move {
            let from_start = run[owner(run, &start)..].iter().skip_while(|segment| segment.last < start);
            for segment in from_start.take_while(|segment| segment.first <= end).collect_vec() {
                if scan.room == 0 {
                    scan.rest.get_or_insert_with(|| segment.first.clone());
                    break;
                } else if segment.is_list() {
                    self.plan_scan(&self.list(segment, trace).await?.0, scan, trace).await?;
                    continue;
                }
                let file = self.open(segment, trace).await?;
                if file.index.may_hold(scan.hash) {
                    let mut pages = file.page_of(&start)..file.page_of(&end) + 1;
                    let taken = pages.len().min(scan.room);
                    scan.pages.extend(pages.by_ref().take(taken).map(|page| (file.clone(), page)));
                    scan.room -= taken;
                    scan.rest = pages.next().map(|page| file.index.first_keys[page].clone());
                }
            }
            Ok(())
        }
        .boxed()
    }
}
