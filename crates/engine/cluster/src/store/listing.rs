//! Lists objects. Among a bucket's delete markers, the store may send any number of pages with no key. So a
//! deadline is for one page of the store's, and not for the objects that are wanted.
//!
//! Callers take a key that a listing has passed for absent. So every listing is checked here: its keys must lie in the
//! folder that was asked for, and come in order.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::task::{Context, Poll};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Store;
use super::replies::{BAD_LISTING, given_up, is_bad_listing};
use super::traffic::{Attempt, Class, Request};
use crate::base::Trace;
use crate::base::metrics::Verb;

/// S3's limit for one page of a listing.
pub const PAGE_OBJECTS: usize = 1000;
/// A page of a listing is slow without being stuck, so it is copied as late as a large read.
const PAGE_BYTES: usize = 4 << 20;

type Listing = BoxStream<'static, object_store::Result<ObjectMeta>>;

tokio::task_local! {
    static PAGES_TURNED: Cell<usize>;
}

/// For a store's client, when it asks for a listing's next page.
pub fn note_next_page() {
    let _is_no_listing_of_ours = PAGES_TURNED.try_with(|pages| pages.set(pages.get() + 1));
}

/// A name that sorts before this one, with few others between.
fn just_before(name: &str) -> String {
    let (stem, last) = name.split_at(name.floor_char_boundary(name.len() - 1));
    let lower = "-_".chars().chain('0'..='9').chain('A'..='Z').chain('a'..='z');
    match lower.filter(|&lower| Some(lower) < last.chars().next()).max() {
        Some(lower) => format!("{stem}{lower}zzzz"),
        None => stem.to_owned(),
    }
}

/// For a listing that begins with this folder's first key. After the folder's own name, SeaweedFS skips all its keys.
pub fn start_of(folder: &Path) -> Path {
    folder.clone().join("!")
}

struct Walk {
    listing: Listing,
    prefix: Path,
    /// Some stores ignore where a listing is to start, so the keys up to this one are passed over.
    after: Path,
    last: Option<Path>,
    found: Vec<ObjectMeta>,
    pages: usize,
}

impl Walk {
    fn new(listing: Listing, prefix: &Path, after: &Path) -> Walk {
        Walk {
            listing,
            prefix: prefix.clone(),
            after: after.clone(),
            last: None,
            found: Vec::new(),
            pages: 0,
        }
    }

    /// True once it has found `most` or all, and false once it is past the `furthest` page of any attempt.
    ///
    /// It also reads the rest of the page that has come, since only that shows whether the first keys are the least.
    fn poll(&mut self, context: &mut Context, most: usize, furthest: usize) -> Poll<Attempt<bool>> {
        while self.found.len() < most.max(PAGE_OBJECTS) {
            let poll = || (self.listing.poll_next_unpin(context), PAGES_TURNED.with(Cell::get));
            let (next, turned) = PAGES_TURNED.sync_scope(Cell::new(0), poll);
            self.pages += turned;
            match next {
                Poll::Ready(Some(object)) => self.take(object?)?,
                Poll::Ready(None) => break,
                Poll::Pending if self.found.len() >= most => break,
                Poll::Pending if self.pages > furthest => return Poll::Ready(Ok(false)),
                Poll::Pending => return Poll::Pending,
            }
        }
        self.found.truncate(most);
        Poll::Ready(Ok(true))
    }

    fn take(&mut self, object: ObjectMeta) -> Attempt<()> {
        let key = &object.location;
        // guard listings-keep-to-their-prefix (units): if false && $
        if !key.prefix_matches(&self.prefix) {
            return Err(format!("{BAD_LISTING}: it gives keys outside the prefix that is asked for").into());
        }
        // An empty object may stand for a folder. Its key has then lost the slash by which it was sorted.
        // guard listings-keep-their-order (units): `object.size > 0` -> `$ && false`
        if object.size > 0 && self.last.replace(key.clone()).is_some_and(|last| last >= *key) {
            return Err(format!("{BAD_LISTING}: it gives keys out of order").into());
        }
        if *key > self.after {
            self.found.push(object);
        }
        Ok(())
    }
}

impl Store {
    /// Not a snapshot: it may miss what is written meanwhile.
    ///
    /// A retry starts after the last full page, so any length ends.
    #[boxed]
    pub async fn list(&self, prefix: &Path) -> Result<Vec<ObjectMeta>> {
        let (mut open, mut listed) = (None, Vec::<ObjectMeta>::new());
        loop {
            let begin = || self.begin_walk(prefix, listed.last().map_or(prefix, |last| &last.location));
            let mut walk = self.walk(prefix, open, begin, PAGE_OBJECTS).await.inspect_err(|error| {
                self.metrics().failed_listings.inc();
                tracing::warn!(%prefix, %error, "cannot list the object store");
            })?;
            let is_last = walk.found.len() < PAGE_OBJECTS;
            listed.append(&mut walk.found);
            if is_last {
                return Ok(listed);
            }
            open = Some(Walk { pages: 0, ..walk });
        }
    }

    /// The first objects under `prefix` whose keys follow `after`. Fewer than asked for are the last.
    ///
    /// To begin with the first of all, `after` is the prefix. To begin with a folder in it, it is [`start_of`] that.
    pub async fn list_page(&self, prefix: &Path, after: &Path, most: usize) -> Result<Vec<ObjectMeta>> {
        Ok(self.walk(prefix, None, || self.begin_walk(prefix, after), most).await?.found)
    }

    /// The folders right under `prefix`, however many objects they hold. Some stores also name those that hold none.
    pub async fn list_folders(&self, prefix: &Path) -> Result<BTreeSet<Path>> {
        let as_empty_object = |location| {
            Ok(ObjectMeta {
                location,
                last_modified: Default::default(),
                size: 0,
                e_tag: None,
                version: None,
            })
        };
        let begin = || {
            let (objects, parent) = (self.0.objects.clone(), prefix.clone());
            let folders = async move { objects.list_with_delimiter(Some(&parent)).await }
                .map_ok(move |listed| stream::iter(listed.common_prefixes).map(as_empty_object));
            Walk::new(folders.try_flatten_stream().boxed(), prefix, prefix)
        };
        let found = self.walk(prefix, None, begin, usize::MAX).await?.found;
        Ok(found.into_iter().map(|folder| folder.location).collect())
    }

    /// Whether a listing has the object. MinIO with too few drives says that an object is absent and ignores the
    /// conditions of a write to it, but lists it.
    pub async fn lists(&self, path: &Path) -> Result<bool> {
        let (store, key) = (self.clone(), path.clone());
        let list = |_| async move { Ok(store.find_in_listing(&key).await?) };
        self.0.listed.fresh(self.runtime(), path.clone(), &Trace::default(), list).await
    }

    async fn find_in_listing(&self, path: &Path) -> Result<bool> {
        let (folder, name) = path.as_ref().rsplit_once('/').unwrap_or(("", path.as_ref()));
        let folder = Path::from(folder);
        let mut after =
            Path::parse(format!("{folder}/{}", just_before(name))).unwrap_or_else(|_| folder.clone());
        loop {
            match self.list_page(&folder, &after, 1).await?.pop() {
                Some(next) if next.location < *path => after = next.location,
                next => return Ok(next.is_some_and(|next| next.location == *path)),
            }
        }
    }

    fn begin_walk(&self, prefix: &Path, after: &Path) -> Walk {
        // SeaweedFS lists nothing after a key that is outside the prefix.
        let listing = match after <= prefix {
            true => self.0.objects.list(Some(prefix)),
            false => self.0.objects.list_with_offset(Some(prefix), after),
        };
        Walk::new(listing, prefix, after)
    }

    /// The next objects of an `open` listing, or of one that `begin` gives in its place.
    async fn walk(
        &self,
        prefix: &Path,
        open: Option<Walk>,
        begin: impl Fn() -> Walk + Sync,
        most: usize,
    ) -> Result<Walk> {
        let (is_continued, open, mut furthest) = (open.is_some(), Mutex::new(open), 0);
        loop {
            let attempt = || {
                let mut walk = open.lock().take().unwrap_or_else(&begin);
                if walk.pages == 0 {
                    self.metrics().count_request(Verb::List);
                }
                async move {
                    match poll_fn(|context| walk.poll(context, most, furthest)).await {
                        // A retry would start after the last page, and so never see a key that belongs before it.
                        Err(fault) if is_continued && is_bad_listing(&fault) => Ok(Err(given_up(&*fault))),
                        polled => Ok(Ok((polled?, walk))),
                    }
                }
            };
            let (has_ended, walk) = self
                .0
                .traffic
                .run(
                    Request { is_listing: true, ..Request::read(Class::Record, prefix, PAGE_BYTES) },
                    attempt,
                )
                .await??;
            if has_ended {
                return Ok(walk);
            }
            furthest = walk.pages;
            *open.lock() = Some(walk);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::super::quirks::{Quirk, store_with};
    use super::*;

    const KEYS: [&str; 5] = ["e/a", "f/a", "f/b/a", "f/c", "f0/a"];

    async fn page(store: &Store, after: &Path, most: usize) -> Result<Vec<String>> {
        let found = store.list_page(&"f".into(), after, most).await?;
        Ok(found.iter().map(|object| object.location.to_string()).collect())
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_out_of_order_or_outside_its_prefix_fails_however_few_keys_are_wanted() {
        for (quirk, cause) in [(Quirk::ListsBackwards, "out of order"), (Quirk::IgnoresPrefix, "outside")] {
            let store = store_with(quirk, &KEYS).await;
            let errors = [
                store.list(&"f".into()).await.unwrap_err(),
                page(&store, &"f".into(), 1).await.unwrap_err(),
                page(&store, &"f/a".into(), 1).await.unwrap_err(),
                store.lists(&"f/a".into()).await.unwrap_err(),
            ];
            for error in errors {
                assert!(error.is_retryable() && error.message.contains(cause), "{error}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_is_the_same_however_the_store_takes_its_start() {
        for quirk in [Quirk::None, Quirk::IgnoresStart, Quirk::SkipsTheStartsFolder] {
            let store = store_with(quirk, &KEYS).await;
            assert_eq!(page(&store, &"f".into(), 2).await.unwrap(), KEYS[1..3]);
            assert_eq!(page(&store, &start_of(&"f/b".into()), 9).await.unwrap(), KEYS[2..4]);
            assert_eq!(page(&store, &"f/b/a".into(), 9).await.unwrap(), KEYS[3..4]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_order_is_checked_from_one_page_to_the_next() {
        let keys = Vec::from_iter((0..=PAGE_OBJECTS).map(|number| format!("f/{number:04}")));
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        assert_eq!(store_with(Quirk::None, &keys).await.list(&"f".into()).await.unwrap().len(), keys.len());
        let store = store_with(Quirk::ListsTheFirstLast, &keys).await;
        assert!(store.list(&"f".into()).await.unwrap_err().message.contains("out of order"));
    }

    #[test]
    fn a_folders_marker_may_follow_a_key_that_its_name_begins() {
        let mut walk = Walk::new(stream::empty().boxed(), &"f".into(), &"f".into());
        for (key, size) in [("f/", 0), ("f/a-b", 1), ("f/a/", 0), ("f/a/b", 1)] {
            let (location, last_modified) = (key.into(), Default::default());
            walk.take(ObjectMeta { location, last_modified, size, e_tag: None, version: None }).unwrap();
        }
        assert_eq!(walk.found.len(), 3);
    }

    /// A listing of so many empty pages, of which the last may never come.
    async fn walk(pages: u32, last_page: Duration) -> Result<Walk> {
        let markers = move || async move {
            for _ in 0..pages {
                sleep(Duration::from_millis(100)).await;
                note_next_page();
            }
            sleep(last_page).await;
        };
        let listing = || stream::once(markers()).flat_map(|()| stream::empty()).boxed();
        let begin = || Walk::new(listing(), &Path::ROOT, &Path::ROOT);
        store_with(Quirk::None, &[]).await.walk(&Path::ROOT, None, begin, 1).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_lasts_for_as_long_as_pages_come() {
        assert!(walk(3000, Duration::ZERO).await.unwrap().found.is_empty());
        let began = Instant::now();
        assert!(walk(5, Duration::from_secs(3600)).await.is_err_and(|error| error.is_retryable()));
        assert!(began.elapsed() < Duration::from_secs(10));
    }
}
