//! Lists objects. Among a bucket's delete markers, the store may send any number of pages with no key. So a
//! deadline is for one page of the store's, and not for the objects that are wanted.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::Store;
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

struct Walk {
    listing: Listing,
    found: Vec<ObjectMeta>,
    pages: usize,
}

impl Walk {
    fn new(listing: Listing) -> Walk {
        Walk { listing, found: Vec::new(), pages: 0 }
    }

    /// True once it has found `most` or all, and false once it is past the `furthest` page of any attempt.
    fn poll(&mut self, context: &mut Context, most: usize, furthest: usize) -> Poll<Attempt<bool>> {
        while self.found.len() < most {
            let poll = || (self.listing.poll_next_unpin(context), PAGES_TURNED.with(Cell::get));
            let (next, turned) = PAGES_TURNED.sync_scope(Cell::new(0), poll);
            self.pages += turned;
            match next {
                Poll::Ready(Some(object)) => self.found.push(object?),
                Poll::Ready(None) => break,
                Poll::Pending if self.pages > furthest => return Poll::Ready(Ok(false)),
                Poll::Pending => return Poll::Pending,
            }
        }
        Poll::Ready(Ok(true))
    }
}

impl Store {
    /// Not a snapshot: it may miss what is written meanwhile.
    ///
    /// A retry starts after the last full page, so any length ends.
    #[boxed]
    pub async fn list(&self, prefix: &Path) -> Result<Vec<ObjectMeta>> {
        let (objects, mut open, mut listed) = (&self.0.objects, None, Vec::<ObjectMeta>::new());
        loop {
            let begin = || match listed.last() {
                Some(last) => objects.list_with_offset(Some(prefix), &last.location),
                None => objects.list(Some(prefix)),
            };
            let Walk { listing, found, .. } =
                self.walk(prefix, open, begin, PAGE_OBJECTS).await.inspect_err(|error| {
                    self.metrics().failed_listings.inc();
                    tracing::warn!(%prefix, %error, "cannot list the object store");
                })?;
            let is_last = found.len() < PAGE_OBJECTS;
            listed.extend(found);
            if is_last {
                return Ok(listed);
            }
            open = Some(listing);
        }
    }

    /// The first objects under `prefix` whose keys follow `after`. Fewer than asked for are the last.
    pub async fn list_page(&self, prefix: &Path, after: &Path, most: usize) -> Result<Vec<ObjectMeta>> {
        Ok(self
            .walk(prefix, None, || self.0.objects.list_with_offset(Some(prefix), after), most)
            .await?
            .found)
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

    /// The next objects of an `open` listing, or of one that `begin` gives in its place.
    async fn walk(
        &self,
        prefix: &Path,
        open: Option<Listing>,
        begin: impl Fn() -> Listing + Sync,
        most: usize,
    ) -> Result<Walk> {
        let (open, mut furthest) = (Mutex::new(open.map(Walk::new)), 0);
        loop {
            let attempt = || {
                let mut walk = open.lock().take().unwrap_or_else(|| Walk::new(begin()));
                if walk.pages == 0 {
                    self.metrics().count_request(Verb::List);
                }
                async move { Ok((poll_fn(|context| walk.poll(context, most, furthest)).await?, walk)) }
            };
            let (has_ended, walk) = self
                .0
                .traffic
                .run(
                    Request { is_listing: true, ..Request::read(Class::Record, prefix, PAGE_BYTES) },
                    attempt,
                )
                .await?;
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
    use std::sync::Arc;
    use std::time::Duration;

    use futures::stream;
    use object_store::memory::InMemory;
    use rootline_protocol::Role;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::base::{Runtime, Settings, testing};

    /// A listing of so many empty pages, of which the last may never come.
    async fn walk(pages: u32, last_page: Duration) -> Result<Walk> {
        let objects = Arc::new(InMemory::new());
        let runtime = Runtime::new(&testing::environment(objects.clone(), 1));
        let store = Store::new(objects, 1, runtime, &Settings::for_memory(4 << 30), Role::Query);
        let markers = move || async move {
            for _ in 0..pages {
                sleep(Duration::from_millis(100)).await;
                note_next_page();
            }
            sleep(last_page).await;
        };
        store
            .walk(&Path::ROOT, None, || stream::once(markers()).flat_map(|()| stream::empty()).boxed(), 1)
            .await
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_lasts_for_as_long_as_pages_come() {
        assert!(walk(3000, Duration::ZERO).await.unwrap().found.is_empty());
        let began = Instant::now();
        assert!(walk(5, Duration::from_secs(3600)).await.is_err_and(|error| error.is_retryable()));
        assert!(began.elapsed() < Duration::from_secs(10));
    }
}
