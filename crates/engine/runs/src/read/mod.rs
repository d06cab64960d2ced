//! Reads the parts of sorted files for queries. Each is cached under its address, and read and decoded once for all who
//! want it at that time. A request waits until there is room for its bytes.

pub mod held;

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Keys, Payloads, Result};

use self::held::{HeldParts, Hold};
use crate::admission::Queue;
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::detached;
use crate::base::{Caller, Trace};
use crate::catalog::Tree;
use crate::cells::format::{Address, CopyFrames, Expanded, Index, Page, Routes};
use crate::format::cell_runs::RunsManifest;
use crate::format::file::Extent;
use crate::format::names::{FileKey, Folder};
use crate::format::span::KeyFrames;
use crate::format::span_row::{Place, SpanCopy};
use crate::span::{Frame, FrameName, Span, usable};
use crate::store::{self, Cache, Cached, Fetched, JOB_GAP_BYTES};

/// A tree with more has only the indexes read that a climb asks for, since a path seldom needs most of them.
const FEW_FILES: usize = 16;

/// What a climb reads. Each sort is in the order of its addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    Index(Address),
    Page(Address, Option<CopyFrames>),
    Routes(Address),
    /// Several pages of routes, of which few will be needed.
    PackedRoutes(Address),
}

#[derive(Clone)]
pub enum Opened {
    Index(Arc<Index>),
    Page(Arc<StoredPage>),
    Routes(Arc<Routes>),
    /// As they are stored, since they decode to dozens of times as much. A page is verified when it is opened.
    PackedRoutes(Bytes),
}

/// A page without its keys and events, which are cached apart.
pub struct StoredPage {
    pub place: PagePlace,
    pub page: Arc<Page>,
    /// If it is a copy. Then only this has its ids.
    pub span: Option<Arc<Span>>,
}

/// All that it takes to get a page's nodes.
#[derive(Clone, Copy)]
pub struct PagePlace {
    pub address: Address,
    /// About the memory that it takes to make a [`DecodedPage`].
    pub bytes: usize,
}

/// It does not keep its frame, which is freed once the cache of frames has evicted it.
pub struct DecodedPage {
    ids: Vec<u64>,
    expanded: Expanded,
    /// For the fault, if its nodes prove damaged.
    file: FileKey,
    bytes: usize,
}

/// Each is of a tree.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum RunPart {
    Opened(u64, Address),
    Decoded(u64, Address),
}

pub struct Reader<K> {
    cache: Arc<Cache<K>>,
    /// They are several times larger than their frames, and needed only until their nodes are encoded.
    decoded: Cache<RunPart>,
    /// For the requests in flight. Its holders wait for nothing but the store, so anyone may wait for it.
    reading: Queue,
    held: Arc<HeldParts>,
}

impl Wanted {
    pub fn address(self) -> Address {
        let (Wanted::Index(address)
        | Wanted::Page(address, _)
        | Wanted::Routes(address)
        | Wanted::PackedRoutes(address)) = self;
        address
    }

    /// With a copy's head, and these keys of it.
    pub(crate) fn extent(self, keys: Keys) -> Extent {
        let Wanted::Page(address, Some(copy)) = self else { return self.address().extent };
        address.extent.through(key_frames(copy).holding(keys).unwrap_or(copy.head))
    }

    /// From bytes that begin at `offset` in its file. Also gives the frame that its reply will be made from.
    fn open(
        self,
        tree: u64,
        keys: Keys,
        bytes: &Bytes,
        offset: u32,
    ) -> Option<(Opened, Option<(Place, Frame)>)> {
        let address = self.address();
        let frame = address.extent.within(bytes, offset)?;
        let copy = match self {
            Wanted::Index(_) => return Some((Opened::Index(Index::decode(&frame)?.into()), None)),
            Wanted::Routes(_) => return Some((Opened::Routes(Routes::open(&frame)?.into()), None)),
            Wanted::PackedRoutes(_) => return Some((Opened::PackedRoutes(detached(frame)), None)),
            Wanted::Page(_, copy) => copy,
        };
        let page = Page::open(&frame)?;
        let (span, kept) = match copy {
            Some(copy) => {
                let (head, stored) = (copy.head.within(bytes, offset)?, as_span(&page, address.file, copy)?);
                let span = Span::open(tree, Folder::Runs(tree), &stored, &head)?;
                (Some(Arc::new(span)), key_frames(copy).holding(keys))
            }
            None => (None, Some(address.extent)),
        };
        let kept = match kept {
            Some(extent) => {
                Some((Place { file: address.file, extent }, Frame::new(extent.within(bytes, offset)?)?))
            }
            None => None,
        };
        let place = PagePlace { address, bytes: frame.len() + page.decoded_bytes()? };
        let page = if span.is_some() { page.without_ids() } else { page.without_body() };
        Some((Opened::Page(StoredPage { place, page: page.into(), span }.into()), kept))
    }
}

/// Cuts parts that are in order into those that one request reads, and gives the extent of each request.
pub(crate) fn requests(wanted: &[Wanted], keys: Keys) -> impl Iterator<Item = (&[Wanted], Extent)> {
    let near = store::neighbours(wanted, JOB_GAP_BYTES, move |one| (one.address().file, one.extent(keys)));
    near.map(move |near| (near, near[0].extent(keys).through(near[near.len() - 1].extent(keys))))
}

fn key_frames(copy: CopyFrames) -> KeyFrames<Extent> {
    KeyFrames { of_digest: copy.digest_keys, all: copy.keys }
}

/// The row that a copy would have as a span.
pub fn as_span(page: &Page, file: u64, copy: CopyFrames) -> Option<SpanCopy> {
    let only = page.outline.fragments.iter().exactly_one().ok()?;
    let held = only.depth..only.depth + only.nodes.len() as u32;
    let [head, body] = [copy.head, copy.body].map(|extent| Place { file, extent });
    let (last_id, keys) = (*page.outline.ids.last()?, key_frames(copy));
    Some(SpanCopy { used: held.clone(), held, last_id, head, keys, body, weight: 0 })
}

impl DecodedPage {
    pub fn ids(&self) -> &[u64] {
        &self.ids
    }

    /// Of the nodes at these positions.
    pub fn payloads(&self, nodes: Range<usize>) -> Outcome<Payloads> {
        self.expanded.payloads(nodes).ok_or_else(|| Fault::Damaged(self.file.path().into()))
    }
}

impl<K: From<RunPart> + From<FrameName> + Hash + Eq + Clone + Send + Sync + 'static> Reader<K> {
    /// The frames in the `cache` are shared with the spans. Beside the caches it may take `bytes`, a third of them for requests.
    pub fn new(cache: Arc<Cache<K>>, decoded: Cache<RunPart>, bytes: u64) -> Self {
        let (reading, held) = (Queue::of_bytes(bytes / 3), HeldParts::new((bytes - bytes / 3) as usize));
        Reader { cache, decoded, reading, held }
    }

    pub fn forget_decoded(&self) {
        self.decoded.forget(|_| true);
    }

    /// For one query's climbs.
    pub fn hold(&self, tree: &Tree) -> Hold {
        self.held.hold(tree.id)
    }

    /// For routes that a climb has opened itself.
    pub fn cache(&self, tree: &Tree, address: Address, opened: Opened) {
        self.cache.insert(RunPart::Opened(tree.id, address).into(), opened);
    }

    pub fn cached(&self, tree: &Tree, address: Address) -> Option<Opened> {
        self.cache.get::<Opened>(&RunPart::Opened(tree.id, address).into()).as_deref().cloned()
    }

    /// Takes them in order, and gives each with its address, or `None` if it is missing or damaged. With a copy these
    /// `keys` of it are read into the cache.
    #[boxed]
    pub async fn open(
        &self,
        tree: &Tree,
        wanted: &[Wanted],
        keys: Keys,
        trace: &Trace,
    ) -> Result<Vec<(Address, Option<Opened>)>> {
        let round = trace.rounds();
        let reads = requests(wanted, keys)
            .map(|request| self.open_together(tree, request, keys, trace.fork_at(round)));
        // A request that has begun goes on even if its query has ended.
        stream::iter(reads.collect_vec()).buffered(tree.storage.settings.lookups_in_flight).try_concat().await
    }

    /// For a node that has just met the tree. A path would need many of these, a round or two later.
    pub async fn open_indexes(&self, tree: &Tree, manifest: &RunsManifest, trace: &Trace) -> Result<()> {
        let files = manifest.runs.iter().flat_map(|run| &run.files).take(FEW_FILES + 1);
        let wanted =
            files.map(|file| Address { file: file.number, extent: file.index_at }).map(Wanted::Index);
        match wanted.collect_vec() {
            wanted if wanted.len() <= FEW_FILES => {
                self.open(tree, &wanted, Keys::None, trace).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// With one request, or none if other queries are reading them all.
    async fn open_together(
        &self,
        tree: &Tree,
        (wanted, whole): (&[Wanted], Extent),
        keys: Keys,
        trace: Trace,
    ) -> Result<Vec<(Address, Option<Opened>)>> {
        let (id, folder, first) = (tree.id, Folder::Runs(tree.id), wanted[0]);
        let (store, cache, all, strand) =
            (tree.storage.store.clone(), self.cache.clone(), wanted.to_vec(), trace.shared());
        let (reading, (caller, _)) = (self.reading.clone(), Caller::asking());
        let read = async move {
            // Its frames are copied out of the reply.
            let _room = reading.take(caller, 2 * u64::from(whole.len)).await;
            let open = |read: Fetched| {
                all.iter().map(|one| one.open(id, keys, &read.bytes, whole.start)).collect::<Option<Vec<_>>>()
            };
            let opened = store.read(&folder.data(first.address().file).path(), whole, &strand, open).await?;
            let keep_frame = |(opened, frame): (Opened, Option<(Place, Frame)>)| {
                frame.map(|(place, frame)| cache.insert(FrameName(folder, place).into(), frame));
                opened
            };
            Outcome::Ok(Arc::<[_]>::from_iter(opened.into_iter().map(keep_frame)))
        };
        let read = read.boxed().shared();
        let open = async |(at, one): (usize, &Wanted), trace: Trace| {
            let load = |trace: Trace| {
                read.clone().map(move |opened| {
                    trace.add_rounds(1);
                    Outcome::Ok(opened?[at].clone())
                })
            };
            let opened =
                self.cache.get_or_load(RunPart::Opened(id, one.address()).into(), &trace, load).await;
            Ok((one.address(), usable(tree, opened)?.as_deref().cloned()))
        };
        try_join_all(wanted.iter().enumerate().map(|one| open(one, trace.fork())).collect_vec()).await
    }

    /// For a page that is no copy. The caller must have room for its [`PagePlace::bytes`].
    pub async fn decode(&self, tree: &Tree, place: PagePlace, trace: &Trace) -> Outcome<Arc<DecodedPage>> {
        let PagePlace { address: Address { file, extent }, bytes } = place;
        let decode = |trace: Trace| {
            let (storage, cache, folder) = (tree.storage.clone(), self.cache.clone(), Folder::Runs(tree.id));
            async move {
                // A climb has just put it there. If this counted as a second use, it would outlast the trunks.
                let name = FrameName(folder, Place { file, extent });
                let frame = match cache.peek::<Frame>(&name.into()) {
                    Some(frame) => frame.bytes.clone(),
                    None => name.read(&cache, &storage.store, &trace).await?,
                };
                let decode = move || {
                    let page = Page::open(&frame)?;
                    Some(DecodedPage {
                        expanded: page.expand()?,
                        ids: page.outline.ids,
                        file: folder.data(file),
                        bytes,
                    })
                };
                // It only decompresses, which takes under half as long as usual work on as many bytes.
                let page = storage.runtime.compute(bytes / 2, decode).await;
                page.ok_or_else(|| Fault::Damaged(folder.data(file).path().into()))
            }
        };
        self.decoded.get_or_load(RunPart::Decoded(tree.id, place.address), trace, decode).await
    }
}

impl Cached for Opened {
    fn weight(&self) -> usize {
        match self {
            Opened::Index(index) => index.memory_bytes(),
            Opened::Routes(routes) => routes.memory_bytes(),
            Opened::PackedRoutes(bytes) => bytes.len(),
            Opened::Page(stored) => {
                size_of::<StoredPage>() + stored.page.outline.memory_bytes() + stored.span.weight()
            }
        }
    }
}

impl Cached for DecodedPage {
    fn weight(&self) -> usize {
        self.bytes
    }
}
