//! One job: orders its input, and stores it as a window.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result, Rows};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use super::format::{
    Above, BlockHead, BlockPlace, Chain, Exit, Header, Located, Origin, Page, Place, Root, Way, seal,
};
use super::input::{self, Body, HEAVY, Input};
use super::order::{Ordered, Placed};
use super::read::Opened;
use super::roll::{self, Job, Name, Roll, Window};
use super::{FAN_IN, NONE};
use crate::base::fault::broken_links;
use crate::base::wire::{Writer, frame};
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::format::contents::{Contents, encode_body};
use crate::format::file::Extent;
use crate::format::span;
use crate::skiptree::Link;

const FILE_NODES: usize = 1 << 18;
const PAGE_RUNS: usize = 1024;
const FILE_PAGES: usize = 1024;
/// A block of many chains, and one that is a piece of one path.
const BLOCK: (usize, usize) = (1024, 96 << 10);
const SPAN: (usize, usize) = (16 << 10, 1536 << 10);
/// A chain this long has blocks of its own, and a piece of the second length is stored as it is sent.
const SPAN_NODES: usize = 512;
const ARROW_NODES: usize = 4096;
/// A chain through this many blocks is a trunk in tier 2, whatever follows.
const LONG_CHAIN: u32 = 24;
const TASKS: usize = 8;
/// For the window before, whose roots give this one's exits. Without them it is only slower to read.
const PATIENCE: Duration = Duration::from_secs(3);

/// A window before it is encoded.
struct Draft {
    ids: Vec<NodeId>,
    ordered: Ordered,
    roots: Vec<Root>,
    /// Each with the number of its first node.
    payloads: Vec<(u32, Payloads)>,
    /// For each 256 nodes, the first one's place in `payloads`.
    shortcuts: Vec<u32>,
}

pub async fn build(tree: Arc<Tree>, job: Job) -> Result<Window> {
    let (runtime, name, began) = (&tree.storage.runtime, job.name(), Instant::now());
    let Input { forest, chunks, windows, seeds } = match &job {
        Job::Log(cut) => input::from_log(&tree, cut).await?,
        Job::Group { children, following, .. } => input::from_group(&tree, children, following).await?,
    };
    let (input_nodes, read) = (forest.ids.len(), began.elapsed());
    let order = move || {
        let sizes = forest.sizes();
        let long = LONG_CHAIN << (3 * name.0.saturating_sub(2)).min(12);
        let is_kept = (name.0 > 1).then(|| forest.trunks(&sizes, &seeds, &windows, long));
        // Keeping all of a group that is nearly all trunk lets its windows go.
        let is_kept = is_kept.filter(|kept| kept.iter().filter(|&&kept| kept).count() < kept.len() / 4 * 3);
        let Some(is_kept) = is_kept else { return (forest.order(sizes), forest, None) };
        drop(sizes);
        let forest = forest.retain(&is_kept);
        (forest.order(forest.sizes()), forest, Some(Arc::new(is_kept)))
    };
    let (ordered, forest, is_kept) = runtime.compute(HEAVY, order).await;
    let was_ordered = began.elapsed();

    let roots = forest.roots.iter().dedup_by(|a, b| a.1 == b.1).map(|&(node, parent)| Root {
        position: ordered.positions[node as usize],
        parent,
        above: Above { exits: Vec::new(), beyond: parent },
    });
    let roots = roots.collect();
    let (payloads, roots) = tokio::try_join!(expand(&tree, chunks, is_kept), add_exits(&tree, name, roots))?;
    let expanded = began.elapsed();
    let (ids, nonce) = (forest.ids, runtime.random());
    let chunk_of = |node| payloads.partition_point(|chunk| chunk.0 <= node) as u32 - 1;
    let shortcuts = (0..ids.len() as u32).step_by(256).map(chunk_of).collect();
    let draft = Arc::new(Draft { ids, ordered, roots, payloads, shortcuts });

    let (nodes, data_files) = (draft.ids.len(), draft.ids.len().div_ceil(FILE_NODES) as u32);
    let upload = async |number: u32, bytes: Vec<u8>| {
        let length = bytes.len() as u64;
        tree.storage.store.upload(&roll::file(tree.id, nonce, number), bytes.into()).await.map(|()| length)
    };
    let data_file = |number: u32| {
        let (draft, upload, start) = (draft.clone(), &upload, (number as usize - 1) * FILE_NODES);
        async move {
            let encode = move || draft.encode_file(number, start..nodes.min(start + FILE_NODES));
            let (bytes, blocks) = runtime.compute(HEAVY, encode).await;
            Result::<_>::Ok((upload(number, bytes).await?, blocks))
        }
    };
    let data = stream::iter(1..=data_files).map(data_file).buffered(2 * TASKS).try_collect::<Vec<_>>();
    let index = async {
        let draft = draft.clone();
        let (header, files) = runtime.compute(HEAVY, move || draft.encode_index(data_files + 1)).await;
        let sizes =
            try_join_all(files.into_iter().zip(data_files + 1..).map(|(bytes, n)| upload(n, bytes))).await?;
        Ok((header, sizes))
    };
    let (data, (mut header, sizes)) = tokio::try_join!(data, index)?;
    runtime.compute(HEAVY, move || drop(draft)).await;
    let (data_bytes, index_bytes) = (data.iter().map(|file| file.0).sum::<u64>(), sizes.iter().sum::<u64>());
    header.blocks = data.into_iter().flat_map(|file| file.1).collect();
    let bytes = data_bytes + index_bytes + upload(0, seal(&header)).await?;
    let took = [read, was_ordered, expanded, began.elapsed()].map(|time| time.as_millis());
    tracing::info!(tree = tree.name, ?name, input_nodes, nodes, bytes, index_bytes, ?took, "built a window");
    let files = 1 + data_files + sizes.len() as u32;
    Ok(Window {
        name,
        nonce,
        files,
        nodes: nodes as u64,
        bytes,
        built_ms: runtime.unix_ms(),
        is_merged: false,
    })
}

async fn expand(
    tree: &Tree,
    chunks: Vec<Vec<Body>>,
    is_kept: Option<Arc<Vec<bool>>>,
) -> Result<Vec<(u32, Payloads)>> {
    let mut next = 0;
    let decode = |bodies: Vec<Body>| {
        let (mut node, is_kept) = (next, is_kept.clone());
        next += bodies.iter().map(|body| body.nodes).sum::<usize>();
        tree.storage.runtime.start_computing(HEAVY, move || {
            let mut decoded = Vec::new();
            for body in bodies {
                let kept = is_kept.as_ref().map(|is_kept| &is_kept[node..node + body.nodes]);
                node += body.nodes;
                match kept {
                    None => decoded.push(body.decode()?),
                    Some(kept) if kept.contains(&true) => {
                        let (all, mut some) = (body.decode()?, Payloads::default());
                        all.iter()
                            .zip(kept)
                            .filter(|node| *node.1)
                            .for_each(|node| some.push_payload(node.0));
                        decoded.push(some);
                    }
                    Some(_) => {}
                }
            }
            Some(decoded)
        })
    };
    let decoded: Vec<_> = stream::iter(chunks).map(decode).buffered(TASKS).collect().await;
    let (decoded, mut first) = (decoded.into_iter().collect::<Option<Vec<_>>>(), 0);
    let number = |payloads: Payloads| {
        first += payloads.len() as u32;
        (first - payloads.len() as u32, payloads)
    };
    Ok(decoded.ok_or_else(|| broken_links(0))?.into_iter().flatten().map(number).collect())
}

/// Like a tower, a root's exits follow from those of its parent's root.
async fn add_exits(tree: &Tree, (tier, number): Name, mut roots: Vec<Root>) -> Result<Vec<Root>> {
    let (storage, began) = (&tree.storage, Instant::now());
    if number % FAN_IN == 0 {
        return Ok(roots);
    }
    let roll = loop {
        let roll: Roll = storage.store.load(&roll::path(tree.id), &Trace::default()).await?;
        if roll.find((tier, number - 1)).is_some() || began.elapsed() > PATIENCE {
            break roll;
        }
        sleep(Duration::from_millis(200)).await;
    };
    let wanted = roots.iter().filter_map(|root| Some(root.parent?.id)).collect_vec();
    let sort = move || wanted.into_iter().sorted_unstable().dedup().collect_vec();
    let wanted = Arc::new(storage.runtime.compute(HEAVY, sort).await);
    let earlier = (number - number % FAN_IN..number).filter_map(|number| roll.find((tier, number)));
    let look = |window: &Window| {
        let (window, wanted) = (window.clone(), wanted.clone());
        async move {
            let sibling = Opened::open(storage.clone(), tree.id, window).await?;
            let found = sibling.locate_all(wanted).await?;
            let roots = if found.is_empty() { Vec::new() } else { sibling.roots().await? };
            Result::<_>::Ok(((sibling.window.name.1 % FAN_IN) as u8, found, roots))
        }
    };
    let siblings = try_join_all(earlier.map(look)).await?;
    let add = move || {
        let mut places = FxHashMap::default();
        for (sibling, found, roots) in &siblings {
            places.extend(found.iter().map(|&(id, position)| (id, (*sibling, position, roots))));
        }
        for root in &mut roots {
            let Some(parent) = root.parent else { continue };
            let Some(&(sibling, position, theirs)) = places.get(&parent.id) else { continue };
            let theirs = root_of(theirs, position);
            let further = parent.depth + 1 - depth_below(theirs.parent);
            let inherited =
                theirs.above.exits.iter().map(|exit| Exit { distance: exit.distance + further, ..*exit });
            let exits = [Exit { sibling, position, distance: 1 }].into_iter().chain(inherited).collect();
            root.above = Above { exits, beyond: theirs.above.beyond };
        }
        roots
    };
    Ok(storage.runtime.compute(HEAVY, add).await)
}

fn root_of(roots: &[Root], position: u32) -> &Root {
    &roots[roots.partition_point(|root| root.position <= position) - 1]
}

fn depth_below(parent: Option<Link>) -> u32 {
    parent.map_or(0, |parent| parent.depth + 1)
}

fn append(file: &mut Vec<u8>, bytes: &[u8]) -> Extent {
    file.extend_from_slice(bytes);
    Extent { start: (file.len() - bytes.len()) as u32, len: bytes.len() as u32 }
}

impl Draft {
    fn payload(&self, node: u32) -> rootline_protocol::Payload<'_> {
        let mut chunk = self.shortcuts[node as usize / 256] as usize;
        while self.payloads.get(chunk + 1).is_some_and(|next| next.0 <= node) {
            chunk += 1;
        }
        self.payloads[chunk].1.get((node - self.payloads[chunk].0) as usize)
    }

    fn link(&self, position: u32) -> Link {
        let Placed { node, depth, .. } = self.ordered.places[position as usize];
        Link { depth, id: self.ids[node as usize] }
    }

    fn encode_file(&self, file: u32, positions: Range<usize>) -> (Vec<u8>, Vec<BlockPlace>) {
        let places = &self.ordered.places;
        let is_long = |start: usize| {
            start + SPAN_NODES <= positions.end && places[start + SPAN_NODES - 1].head == places[start].head
        };
        let (mut bytes, mut blocks, mut start) = (Vec::new(), Vec::new(), positions.start);
        while start < positions.end {
            let is_span = is_long(start);
            let (most_nodes, most_bytes) = if is_span { SPAN } else { BLOCK };
            let goes_on = |&next: &usize| match is_span {
                true => places[next].head == places[start].head,
                false => places[next].head != next as u32 || !is_long(next),
            };
            // Two passes, so that the cache misses of the first overlap.
            let nodes =
                &places[start..start + (start..positions.end).take(most_nodes).take_while(goes_on).count()];
            let found = nodes.iter().map(|place| self.payload(place.node)).collect_vec();
            let mut rows =
                Rows { payloads: Payloads::with_capacity(nodes.len(), most_bytes), ..Rows::default() };
            for payload in found {
                if !rows.payloads.is_empty()
                    && rows.payloads.byte_len() + payload.as_bytes().len() > most_bytes
                {
                    break;
                }
                rows.payloads.push_payload(payload);
            }
            let nodes = &nodes[..rows.payloads.len()];
            rows.ids.extend(nodes.iter().map(|place| self.ids[place.node as usize]));
            rows.depths.extend(nodes.iter().map(|place| place.depth));
            let [head, body] = self.encode_block(start as u32, &rows, is_span);
            let (head, body) = (Place { file, extent: append(&mut bytes, &head) }, append(&mut bytes, &body));
            blocks.push(BlockPlace { start: start as u32, nodes: rows.len() as u32, head, body });
            start += rows.len();
        }
        (bytes, blocks)
    }

    fn encode_block(&self, start: u32, rows: &Rows, is_span: bool) -> [Vec<u8>; 2] {
        let (mut chains, mut last_root) = (Vec::<Chain>::new(), None);
        for position in start..start + rows.len() as u32 {
            let origin = match self.ordered.places[position as usize].parent {
                NONE => {
                    let root = root_of(&self.roots, position);
                    match last_root.replace(root.position) == Some(root.position) {
                        true => Origin::Sibling,
                        false => Origin::Root { parent: root.parent, above: root.above.clone() },
                    }
                }
                parent if parent < start => Origin::Far { position: parent, parent: self.link(parent) },
                parent if parent + 1 < position => Origin::Near(position - parent),
                _ => {
                    chains.last_mut().expect("a block starts with a chain").nodes += 1;
                    continue;
                }
            };
            chains.push(Chain { nodes: 1, origin });
        }
        let (mut shape, mut head) = (BlockHead { way: self.way(start), chains, ids: Vec::new() }, Vec::new());
        if is_span {
            let parent = match shape.chains[0].origin {
                Origin::Root { parent, .. } => parent,
                _ => Some(self.link(self.ordered.places[start as usize].parent)),
            };
            let [span, body] = span::encode(parent.map(|parent| parent.id), rows, rows.len() >= ARROW_NODES);
            head.field(&seal(&shape));
            head.extend(span);
            return [frame(head), body];
        }
        let mut end = 0u64;
        for run in rows.ids.chunk_by(|id, next| id + 1 == *next) {
            shape.ids.push((run[0].wrapping_sub(end) as i64, run.len() as u32));
            end = run[0] + run.len() as u64;
        }
        head.field(&seal(&shape));
        Contents::of(&rows.payloads, 0..rows.len()).encode(&mut head);
        [frame(head), encode_body(&rows.payloads, 0..rows.len())]
    }

    fn way(&self, start: u32) -> Way {
        let places = &self.ordered.places;
        let parent = |position: u32| Some(places[position as usize].parent).filter(|&parent| parent != NONE);
        let stays = std::iter::successors(parent(start), |&last| parent(places[last as usize].head));
        let mut positions = stays.map(|last| places[last as usize].head..last + 1).collect_vec();
        positions.reverse();
        let Some(top) = positions.first() else { return Way::default() };
        let root = root_of(&self.roots, top.start);
        Way { positions, depth: depth_below(root.parent), above: root.above.clone() }
    }

    /// The locator and the table of roots, in files numbered from `first`.
    fn encode_index(&self, first: u32) -> (Header, Vec<Vec<u8>>) {
        let mut runs = Vec::<Located>::new();
        for (&id, &position) in self.ids.iter().zip(&self.ordered.positions) {
            match runs.last_mut() {
                Some(run) if run.id + u64::from(run.nodes) == id && run.position + run.nodes == position => {
                    run.nodes += 1;
                }
                _ => runs.push(Located { id, nodes: 1, position }),
            }
        }
        runs.sort_unstable_by_key(|run| run.id);
        let (mut header, mut files) = (Header::default(), Vec::new());
        for stream in runs.chunk_by(|a, b| id::same_stream(a.id, b.id)) {
            let last = stream[stream.len() - 1];
            header.streams.push(stream[0].id..last.id + u64::from(last.nodes));
        }
        for (runs, file) in runs.chunks(PAGE_RUNS * FILE_PAGES).zip(first..) {
            let mut bytes = Vec::new();
            for page in runs.chunks(PAGE_RUNS) {
                header
                    .pages
                    .push((page[0].id, Place { file, extent: append(&mut bytes, &Page::encode(page)) }));
            }
            files.push(bytes);
        }
        let roots = Bytes::from(seal(&self.roots));
        header.roots = Place { file: first + files.len() as u32, extent: Extent::first(roots.len() as u32) };
        files.push(roots.into());
        (header, files)
    }
}
