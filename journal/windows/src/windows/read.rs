//! Finds nodes in windows, and a path's way through one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use tokio::time::Instant;

use super::FAN_IN;
use super::format::{Above, BlockHead, BlockPlace, Header, Origin, Page, Place, Root, Way, open};
use super::input::HEAVY;
use super::roll::{self, Roll, Window};
use crate::base::fault::{Fault, Outcome};
use crate::base::wire::{Reader, unframe};
use crate::base::{Refresher, Runtime, Trace};
use crate::catalog::Tree;
use crate::format::contents;
use crate::format::span::SpanHead;
use crate::levels::{Span, SpanName};
use crate::lsm::Storage;
use crate::skiptree::Link;
use crate::store::{Cache, Cached, Fetched};

/// A list of windows is renewed in the background after the first, and not used after the second.
const LIST_AGES: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(8);

/// A window with its header.
pub struct Opened {
    pub storage: Arc<Storage>,
    tree: u64,
    pub window: Window,
    pub header: Header,
}

pub struct Block {
    pub nonce: u64,
    pub place: BlockPlace,
    way: Way,
    pub chains: Vec<OpenChain>,
    pub contents: Contents,
}

pub struct OpenChain {
    pub positions: Range<u32>,
    pub parent: Option<Link>,
    pub origin: Origin,
}

pub enum Contents {
    Span(Arc<Span>),
    Mixed { ids: Vec<NodeId>, events: contents::Contents, file: Path },
}

/// A path's stay in a window, from its root down.
pub struct Stay {
    pub positions: Vec<Range<u32>>,
    pub depth: u32,
    pub above: Above,
}

impl Opened {
    pub async fn open(storage: Arc<Storage>, tree: u64, window: Window) -> Result<Arc<Opened>> {
        let path = roll::file(tree, window.nonce, 0);
        let header = open(&storage.store.read_whole(&path).await?).ok_or(Fault::Damaged(path.into()))?;
        Ok(Arc::new(Opened { storage, tree, window, header }))
    }

    pub fn file(&self, number: u32) -> Path {
        roll::file(self.tree, self.window.nonce, number)
    }

    pub async fn roots(&self) -> Result<Vec<Root>> {
        let path = self.file(self.header.roots.file);
        let bytes = self.storage.store.read_whole(&path).await?;
        Ok(self
            .storage
            .runtime
            .compute(bytes.len(), move || open(&bytes))
            .await
            .ok_or(Fault::Damaged(path.into()))?)
    }

    /// The positions of those of the sorted `ids` that are here.
    pub async fn locate_all(self: &Arc<Self>, ids: Arc<Vec<NodeId>>) -> Result<Vec<(NodeId, u32)>> {
        let (this, runtime) = (self.clone(), &self.storage.runtime);
        let page = move || ids.iter().filter_map(|&id| Some((this.header.page_of(id)?, id))).collect_vec();
        let wanted = runtime.compute(HEAVY, page).await;
        let file_of = |page: usize| self.header.pages[page].1.file;
        let search = |wanted: &[(usize, NodeId)]| {
            let (this, wanted, path) = (self.clone(), wanted.to_vec(), self.file(file_of(wanted[0].0)));
            async move {
                let bytes = this.storage.store.read_whole(&path).await?;
                let search = move || {
                    let mut found = Vec::new();
                    for ids in wanted.chunk_by(|a, b| a.0 == b.0) {
                        let page = Page::decode(&this.header.pages[ids[0].0].1.extent.within(&bytes, 0)?)?;
                        found.extend(ids.iter().filter_map(|&(_, id)| Some((id, page.position(id)?))));
                    }
                    Some(found)
                };
                runtime.compute(HEAVY, search).await.ok_or(Fault::Damaged(path.into()))
            }
        };
        let files = wanted.chunk_by(|a, b| file_of(a.0) == file_of(b.0)).map(search).collect_vec();
        Ok(try_join_all(files).await?.concat())
    }
}

impl Block {
    pub fn decode(window: &Opened, place: BlockPlace, bytes: &[u8]) -> Option<Block> {
        let mut reader = Reader(unframe(bytes)?);
        let head: BlockHead = open(reader.field()?)?;
        let (mut ids, mut end) =
            (Vec::with_capacity(if head.ids.is_empty() { 0 } else { place.nodes as usize }), 0u64);
        for (gap, nodes) in head.ids {
            let start = end.wrapping_add_signed(gap);
            end = start + u64::from(nodes);
            ids.extend(start..end);
        }
        let mut chains = Vec::<OpenChain>::with_capacity(head.chains.len());
        let (mut start, mut last_root) = (place.start, None);
        for chain in head.chains {
            let parent = match chain.origin {
                Origin::Root { parent, .. } => *last_root.insert(parent),
                Origin::Sibling => last_root?,
                Origin::Far { parent, .. } => Some(parent),
                Origin::Near(distance) => {
                    let parent = start - distance;
                    let theirs = &chains[chains.partition_point(|chain| chain.positions.end <= parent)];
                    let depth = theirs.depth() + parent - theirs.positions.start;
                    Some(Link { depth, id: ids[(parent - place.start) as usize] })
                }
            };
            chains.push(OpenChain { positions: start..start + chain.nodes, parent, origin: chain.origin });
            start += chain.nodes;
        }
        let file = window.file(place.head.file);
        let contents = if ids.is_empty() {
            let head = SpanHead::decode(reader.0)?;
            let id = head.id_at(head.depths().end - 1)?;
            let name = SpanName { tree: window.tree, level: window.window.name.0, id };
            Contents::Span(Arc::new(Span { name, head, file, body: place.body }))
        } else {
            Contents::Mixed { ids, events: contents::Contents::decode(&mut reader)?, file }
        };
        Some(Block { nonce: window.window.nonce, place, way: head.way, chains, contents })
    }

    pub fn chain_of(&self, position: u32) -> usize {
        self.chains.partition_point(|chain| chain.positions.end <= position)
    }

    pub fn climb(&self, mut position: u32) -> Stay {
        let mut positions = Vec::new();
        let (depth, above) = loop {
            let index = self.chain_of(position);
            let chain = &self.chains[index];
            positions.push(chain.positions.start..position + 1);
            match chain.origin {
                Origin::Near(distance) => position = chain.positions.start - distance,
                Origin::Far { position, .. } => {
                    let way = self.way.positions.iter().rev().filter(|stay| stay.start <= position);
                    positions.extend(way.map(|stay| stay.start..stay.end.min(position + 1)));
                    break (self.way.depth, self.way.above.clone());
                }
                Origin::Root { .. } | Origin::Sibling => {
                    let above = self.chains[..=index].iter().rev().find_map(|chain| match &chain.origin {
                        Origin::Root { above, .. } => Some(above.clone()),
                        _ => None,
                    });
                    break (chain.depth(), above.expect("a sibling follows a root"));
                }
            }
        };
        positions.reverse();
        Stay { positions, depth, above }
    }
}

impl OpenChain {
    pub fn depth(&self) -> u32 {
        self.parent.map_or(0, |parent| parent.depth + 1)
    }
}

impl Cached for Block {
    fn weight(&self) -> usize {
        let exits = |chain: &OpenChain| match &chain.origin {
            Origin::Root { above, .. } => size_of_val(&above.exits[..]),
            _ => 0,
        };
        let contents = match &self.contents {
            Contents::Span(span) => span.head.memory_bytes(),
            Contents::Mixed { ids, events, .. } => size_of_val(&ids[..]) + events.byte_len(),
        };
        size_of::<Self>()
            + size_of_val(&self.chains[..])
            + self.chains.iter().map(exits).sum::<usize>()
            + contents
    }
}

impl Cached for Page {
    fn weight(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// A tree's windows, the highest tier first.
#[derive(Default)]
pub struct List(pub Vec<Arc<Opened>>);

impl List {
    pub fn sibling(&self, of: &Opened, sibling: u8) -> Option<&Arc<Opened>> {
        let (tier, number) = of.window.name;
        let name = (tier, number - number % FAN_IN + u64::from(sibling));
        self.0.iter().find(|window| window.window.name == name)
    }
}

#[derive(Default)]
struct Lister {
    /// With when it was read, and when its renewal last began.
    list: Mutex<Option<(Arc<List>, Instant, Instant)>>,
    reads: Refresher<Arc<List>>,
}

/// What a query node knows of windows.
pub struct Windows {
    listers: Mutex<BTreeMap<u64, Arc<Lister>>>,
    cache: Cache<(u64, Place)>,
}

impl Windows {
    pub fn new(bytes: u64, runtime: Runtime) -> Self {
        Windows { listers: Mutex::default(), cache: Cache::new(bytes, runtime) }
    }

    pub async fn list(&self, tree: &Arc<Tree>, trace: &Trace) -> Result<Arc<List>> {
        let lister = self.listers.lock().entry(tree.id).or_default().clone();
        let renew = |trace: Trace| {
            let (lister, tree) = (lister.clone(), tree.clone());
            async move {
                let read = |trace| lister.clone().read(tree.clone(), trace);
                lister.reads.any(&tree.storage.runtime, &trace, read).await
            }
        };
        if let Some((list, read, renewed)) = &mut *lister.list.lock()
            && read.elapsed() < LIST_AGES.end
        {
            if renewed.elapsed() > LIST_AGES.start {
                *renewed = Instant::now();
                tree.storage.runtime.spawn(renew(trace.shared()));
            }
            return Ok(list.clone());
        }
        renew(trace.clone()).await
    }

    pub async fn position(&self, window: &Arc<Opened>, id: NodeId, trace: &Trace) -> Outcome<Option<u32>> {
        let Some(page) = window.header.page_of(id) else { return Ok(None) };
        let page = self.read(window, window.header.pages[page].1, trace, |_, bytes| Page::decode(bytes));
        Ok(page.await?.position(id))
    }

    pub async fn block(&self, window: &Arc<Opened>, number: usize, trace: &Trace) -> Outcome<Arc<Block>> {
        let place = window.header.blocks[number];
        self.read(window, place.head, trace, move |window, bytes| Block::decode(window, place, bytes)).await
    }

    /// The frame of a mixed block's body.
    pub async fn body(&self, tree: &Tree, block: &Block, file: &Path, trace: &Trace) -> Outcome<Arc<Bytes>> {
        let place = Place { file: block.place.head.file, extent: block.place.body };
        let load = |trace| {
            let (store, file) = (tree.storage.store.clone(), file.clone());
            let verify = |read: Fetched| unframe(&read.bytes).map(|_| Bytes::copy_from_slice(&read.bytes));
            async move { store.read(&file, place.extent, &trace, verify).await }
        };
        self.cache.get_or_load((block.nonce, place), trace, load).await
    }

    async fn read<T: Cached>(
        &self,
        window: &Arc<Opened>,
        place: Place,
        trace: &Trace,
        decode: impl Fn(&Opened, &[u8]) -> Option<T> + Send + Sync + 'static,
    ) -> Outcome<Arc<T>> {
        let load = |trace| {
            let window = window.clone();
            async move {
                let decode = |read: Fetched| decode(&window, &read.bytes);
                window.storage.store.read(&window.file(place.file), place.extent, &trace, decode).await
            }
        };
        self.cache.get_or_load((window.window.nonce, place), trace, load).await
    }
}

impl Lister {
    async fn read(self: Arc<Self>, tree: Arc<Tree>, trace: Trace) -> Outcome<Arc<List>> {
        let roll: Roll = tree.storage.store.load(&roll::path(tree.id), &trace).await?;
        let known = self.list.lock().as_ref().map(|known| known.0.clone()).unwrap_or_default();
        let open = |window: Window| {
            let (known, tree, trace) =
                (known.0.iter().find(|known| known.window.nonce == window.nonce), &tree, trace.fork());
            async move {
                if let Some(known) = known {
                    return Ok(known.clone());
                }
                trace.count_read();
                trace.add_rounds(1);
                Opened::open(tree.storage.clone(), tree.id, window).await
            }
        };
        let windows = roll.windows.into_iter().sorted_by_key(|window| std::cmp::Reverse(window.name));
        let list = Arc::new(List(try_join_all(windows.map(open).collect_vec()).await?));
        *self.list.lock() = Some((list.clone(), Instant::now(), Instant::now()));
        Ok(list)
    }
}
