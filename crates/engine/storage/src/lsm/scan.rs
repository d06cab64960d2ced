//! Reads whole files in order, a window at a time, verifying as it goes. Nothing is cached.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::base::Trace;
use crate::base::chunks;
use crate::base::fault::Outcome;
use crate::base::wire::unframe;
use crate::format::block::{Block, Head};
use crate::format::file::{BlockEntry, Extent, Index, Item, PageEntry};
use crate::format::rows::{Row, decode_page};
use crate::lsm::Source;
use crate::lsm::Storage;

/// About what one read takes. An input has [`WINDOWS_AHEAD`] in flight and one in use.
pub const WINDOW_BYTES: u32 = 2 << 20;
pub const WINDOWS_AHEAD: usize = 2;
/// What a block takes in memory besides its stored bytes: ten times as much, if it is one small node.
pub const BLOCK_OVERHEAD_BYTES: u32 = 600;

pub type Scan<T> = BoxStream<'static, Outcome<Vec<T>>>;

/// The blocks and seals of files that are sorted as one.
pub fn items(storage: &Arc<Storage>, files: Vec<Source>) -> Scan<Item> {
    scan(
        storage,
        files,
        |index| windows(&index.blocks, |block| block.head.len + block.body.len + BLOCK_OVERHEAD_BYTES),
        read_items,
    )
}

pub fn rows(storage: &Arc<Storage>, files: Vec<Source>) -> Scan<Row> {
    // Rows take several times the room once decoded.
    scan(storage, files, |index| windows(&index.pages, |page| page.extent.len.max(16 << 10)), read_rows)
}

fn scan<E: Send + 'static, T: Send + 'static, F: Future<Output = Outcome<Vec<T>>> + Send + 'static>(
    storage: &Arc<Storage>,
    files: Vec<Source>,
    windows: fn(&Index) -> Vec<Vec<E>>,
    read: fn(Arc<Storage>, Source, Vec<E>) -> F,
) -> Scan<T> {
    let (for_indexes, storage) = (storage.clone(), storage.clone());
    let plan = move |source: Source| {
        let storage = for_indexes.clone();
        async move {
            let index = source.index(&storage, &Trace::default()).await?;
            Outcome::Ok(
                stream::iter(windows(&index)).map(move |window| Outcome::Ok((source.clone(), window))),
            )
        }
    };
    let start = move |(file, window)| storage.runtime.spawn_child(read(storage.clone(), file, window));
    stream::iter(files).then(plan).try_flatten().map_ok(start).try_buffered(WINDOWS_AHEAD).boxed()
}

fn windows<E: Clone>(entries: &[E], bytes: fn(&E) -> u32) -> Vec<Vec<E>> {
    chunks::by_weight(entries, WINDOW_BYTES as usize, |entry| bytes(entry) as usize)
        .into_iter()
        .map(<[E]>::to_vec)
        .collect()
}

async fn read_frames<T>(
    storage: &Storage,
    file: &Source,
    extents: Vec<Extent>,
    decode: impl Fn(Bytes) -> Option<T>,
) -> Outcome<Vec<T>> {
    let at_hand = |(whole, offset): &(_, _)| {
        extents.iter().map(|extent| decode(extent.within(whole, *offset)?)).collect()
    };
    match file.whole.as_ref().and_then(at_hand) {
        Some(frames) => Ok(frames),
        None => storage.store.read_frames(file.file, extents, decode).await,
    }
}

async fn read_items(storage: Arc<Storage>, file: Source, entries: Vec<BlockEntry>) -> Outcome<Vec<Item>> {
    let blocks: Vec<_> = entries.iter().filter(|entry| !entry.is_seal()).collect();
    let heads = read_frames(&storage, &file, blocks.iter().map(|entry| entry.head).collect(), |frame| {
        Some((Head::decode(&frame)?, frame))
    });
    let bodies = read_frames(&storage, &file, blocks.iter().map(|entry| entry.body).collect(), |frame| {
        unframe(&frame).is_some().then_some(frame)
    });
    let (heads, bodies) = try_join(heads, bodies).await?;
    let mut blocks = heads.into_iter().zip(bodies).map(|((head, head_frame), body_frame)| Block {
        head: Arc::new(head),
        head_frame,
        body_frame,
    });
    let item = |entry: &BlockEntry| {
        if entry.is_seal() { Some(Item::Seal(entry.first_id)) } else { blocks.next().map(Item::Block) }
    };
    Ok(entries.iter().filter_map(item).collect())
}

async fn read_rows(storage: Arc<Storage>, file: Source, pages: Vec<PageEntry>) -> Outcome<Vec<Row>> {
    let extents = pages.iter().map(|page| page.extent).collect();
    Ok(read_frames(&storage, &file, extents, |frame| decode_page(&frame)).await?.concat())
}
