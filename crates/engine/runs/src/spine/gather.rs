//! Reads the nodes of a stretch of a path for a job: from the runs, and from blocks where those lack a few.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Keys, NodeId, Payloads, Result};

use crate::base::fault::{Outcome, broken_links};
use crate::base::{Budget, Reservation, Trace};
use crate::catalog::Tree;
use crate::cells::label::Cell;
use crate::climber::{Climbed, Climber, PagePiece, Purpose, Wishes};
use crate::format::cell_runs::RunsManifest;
use crate::format::spine::Exit;
use crate::labels;
use crate::lsm::BodyPart;
use crate::read::{Reader, RunPart};
use crate::skiptree::Link;
use crate::span::{FrameName, usable};
use crate::store::Cache;

/// For one exit. With more, a window is probably still to come.
const MOST_BLOCKS: usize = 16;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Frame(FrameName),
    Part(RunPart),
}

pub struct Gatherer<'a> {
    tree: &'a Tree,
    manifest: Arc<RunsManifest>,
    frames: Arc<Cache<Key>>,
    reader: Reader<Key>,
    /// Of one stretch's payloads.
    most_bytes: usize,
    /// For the pages and blocks that are being decoded.
    decoding: Budget,
}

/// Each is the parent of the next.
struct Nodes {
    parent: Option<NodeId>,
    ids: Vec<NodeId>,
    payloads: Payloads,
}

impl<'a> Gatherer<'a> {
    pub fn new(tree: &'a Tree, manifest: &RunsManifest, most_bytes: usize) -> Self {
        let (runtime, bytes) = (&tree.storage.runtime, most_bytes as u64);
        let frames = Arc::new(Cache::new(bytes, runtime.clone()));
        let reader = Reader::new(frames.clone(), Cache::new(bytes, runtime.clone()), 2 * bytes);
        Gatherer {
            tree,
            manifest: manifest.clone().into(),
            frames,
            reader,
            most_bytes,
            decoding: Budget::new(bytes),
        }
    }

    /// The path from below `above` down to the first exit, proven to join up. `None` if it is damaged, scattered or too large.
    pub async fn gather(
        &self,
        exits: &[Exit],
        above: Option<&Exit>,
    ) -> Result<Option<(Vec<NodeId>, Payloads)>> {
        let (bytes, aboves) = (&AtomicUsize::new(0), exits[1..].iter().map(Some).chain([above]));
        let reads =
            exits.iter().zip(aboves).map(|(exit, above)| self.up_to(exit, above, bytes)).collect_vec();
        let read = usable(self.tree, try_join_all(reads).await)?;
        let Some(read) = read.and_then(|read| read.into_iter().collect::<Option<Vec<_>>>()) else {
            return Ok(None);
        };
        let (mut ids, mut payloads, mut last) =
            (Vec::new(), Payloads::default(), above.map(|above| above.node.id));
        for nodes in read.into_iter().flatten().rev() {
            if std::mem::replace(&mut last, nodes.ids.last().copied()) != nodes.parent {
                return Ok(None);
            }
            payloads.extend_from(&nodes.payloads, 0..nodes.ids.len());
            ids.extend(nodes.ids);
        }
        Ok((last == Some(exits[0].node.id)).then_some((ids, payloads)))
    }

    /// From the exit upwards. It adds their size to `bytes`.
    async fn up_to(
        &self,
        exit: &Exit,
        above: Option<&Exit>,
        bytes: &AtomicUsize,
    ) -> Outcome<Option<Vec<Nodes>>> {
        let (tree, least) = (self.tree, above.map_or(0, |above| above.node.depth + 1));
        let seconds = above.map_or(0, |above| above.second.min(exit.second))..=exit.second;
        let (mut climber, rules) =
            (Climber::new(self.manifest.clone(), self.reader.hold(tree)), labels::rules(tree));
        let (mut all, mut next, mut blocks) = (Vec::new(), Some(exit.node), 0);
        let fits = |nodes: &Nodes| bytes.fetch_add(nodes.payloads.byte_len(), Relaxed) < self.most_bytes;
        while let Some(node) = next.filter(|node| node.depth >= least) {
            let climb = |cell| {
                let cached = |at| self.reader.cached(tree, at);
                climber.climb(Cell(cell), (node, least), &seconds, Purpose::ALL, &rules, &cached)
            };
            let pieces = match exit.cell.map(climb) {
                Some(Ok(Climbed::Wants(Wishes { wanted, .. }))) => {
                    climber.take(self.reader.open(tree, &wanted, Keys::All, &Trace::default()).await?, None);
                    continue;
                }
                Some(Ok(Climbed::Done { pieces, .. })) => pieces,
                Some(Err(_)) => return Ok(None),
                None => Vec::new(),
            };
            blocks += usize::from(pieces.is_empty());
            let mut end = node.depth + 1;
            for piece in pieces.iter().map(Some).pad_using(1, |_| None) {
                let nodes = match piece {
                    Some(piece) => self.in_page(piece, bytes).await?,
                    None => self.in_block(node, bytes).await?,
                };
                let Some(mut nodes) = nodes.filter(|nodes| blocks <= MOST_BLOCKS && fits(nodes)) else {
                    return Ok(None);
                };
                nodes.keep_last((end - least) as usize);
                end -= nodes.ids.len() as u32;
                next = nodes.parent.zip(end.checked_sub(1)).map(|(id, depth)| Link { depth, id });
                all.push(nodes);
            }
        }
        Ok(Some(all))
    }

    /// `None` if these bytes are too many to decode, or the stretch has `gathered` too many meanwhile.
    async fn room_for(&self, bytes: usize, gathered: &AtomicUsize) -> Option<Reservation> {
        let room = (bytes <= self.most_bytes).then(|| self.decoding.reserve(bytes as u64))?.await;
        (gathered.load(Relaxed) < self.most_bytes).then_some(room)
    }

    async fn in_page(&self, piece: &PagePiece, gathered: &AtomicUsize) -> Outcome<Option<Nodes>> {
        let PagePiece { page, depths, position, parent } = piece;
        let bytes = page.span.as_ref().map_or(page.place.bytes, |span| span.head.contents.bytes);
        let Some(_room) = self.room_for(bytes, gathered).await else { return Ok(None) };
        let (storage, trace, mut payloads) = (&self.tree.storage, &Trace::default(), Payloads::default());
        let positions = *position as usize..*position as usize + depths.len();
        let ids = if let Some(span) = page.span.clone() {
            let read = |place| FrameName(span.folder, place).read(&self.frames, &storage.store, trace);
            let body = read(span.body).await?;
            let keys = try_join_all(span.keys(Keys::All).map(read)).await?.pop();
            let damaged = span.damaged();
            let rows = storage.runtime.compute(bytes, move || span.head.all_rows(&body, keys.as_ref())).await;
            let rows = rows.filter(|rows| rows.ids.len() >= positions.end).ok_or(damaged)?;
            payloads.extend_from(&rows.payloads, positions.clone());
            rows.ids[positions].to_vec()
        } else {
            let decoded = self.reader.decode(self.tree, page.place, trace).await?;
            payloads = decoded.payloads(positions.clone())?;
            page.page.outline.ids[positions].to_vec()
        };
        Ok(Some(Nodes { parent: *parent, ids, payloads }))
    }

    /// The stay that ends at this node, as far as one body has it.
    async fn in_block(&self, node: Link, gathered: &AtomicUsize) -> Outcome<Option<Nodes>> {
        let (tree, trace, broken) = (self.tree, &Trace::default(), || broken_links(node.id));
        let head = tree.head(node.id, trace).await?.ok_or_else(broken)?;
        let (entry, stay) = head.topology.follow(node).ok_or_else(broken)?;
        let Some(_room) = self.room_for(head.contents.bytes, gathered).await else { return Ok(None) };
        let body = tree.partition_of(node.id, trace).await?.body(node.id, BodyPart::Whole, trace).await?;
        let (before, ids): (Vec<_>, Vec<_>) = stay.iter().partition(|&id| id < body.ids.start);
        let (first, mut payloads) = (body.ids.start, Payloads::default());
        let all = tree.storage.runtime.compute(head.contents.bytes, move || body.decode()).await?;
        ids.iter().for_each(|id| payloads.push_payload(all.get((id - first) as usize)));
        Ok(Some(Nodes { parent: before.last().copied().or(entry.parent()), ids, payloads }))
    }
}

impl Nodes {
    fn keep_last(&mut self, count: usize) {
        if let Some(dropped @ 1..) = self.ids.len().checked_sub(count) {
            let all = std::mem::take(&mut self.payloads);
            self.payloads.extend_from(&all, dropped..all.len());
            self.parent = self.ids.drain(..dropped).next_back();
        }
    }
}

impl From<FrameName> for Key {
    fn from(frame: FrameName) -> Self {
        Key::Frame(frame)
    }
}

impl From<RunPart> for Key {
    fn from(part: RunPart) -> Self {
        Key::Part(part)
    }
}
