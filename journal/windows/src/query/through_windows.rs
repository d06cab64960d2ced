//! Finds the ids of a path in the windows, and in blocks where no window has them.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::{FxHashMap, FxHashSet};

use super::piece::{Nodes, Piece, check_gap_free};
use super::resolve::Path;
use crate::base::Trace;
use crate::base::fault::{Outcome, broken_links};
use crate::format::block::Head;
use crate::skiptree::{Descent, Link};
use crate::windows::read::{Block, Contents, List, Opened};

enum Landed {
    Head(Link, Arc<Head>),
    /// What a window's locator says of an ancestor, and the block that it names.
    Located(Arc<Opened>, Link, Option<(Arc<Block>, u32)>),
    Exit(Arc<Opened>, Arc<Block>, u32),
    Piece(Piece),
}

struct Walk<'a> {
    path: Path<'a>,
    list: Arc<List>,
    descent: Descent,
    first: u32,
    pieces: Vec<Piece>,
    reads: FuturesUnordered<BoxFuture<'a, (Outcome<Landed>, u32)>>,
    /// For each window whose locator is being asked, the other ancestors that it may have. The answer mostly covers them.
    waiting: FxHashMap<u64, Vec<Link>>,
    /// Windows that lack a part of this path, which is then also sought in what lies under them.
    missed: FxHashSet<u64>,
    /// By depth.
    exits_taken: FxHashSet<u32>,
    trace: Trace,
    rounds: u32,
}

pub async fn resolve(path: Path<'_>, depths: Range<u32>, trace: &Trace) -> Outcome<Vec<Piece>> {
    let mut walk = Walk {
        path,
        list: path.queries.windows.list(path.tree, trace).await?,
        descent: Descent::new(depths.clone()),
        first: depths.start,
        pieces: Vec::new(),
        reads: FuturesUnordered::new(),
        waiting: FxHashMap::default(),
        missed: FxHashSet::default(),
        exits_taken: FxHashSet::default(),
        trace: trace.clone(),
        rounds: trace.rounds(),
    };
    let leaf = path.leaf.link;
    if walk.list.0.iter().any(|window| window.header.page_of(leaf.id).is_some()) && depths.len() > 1 {
        walk.seek(leaf, None);
    }
    walk.land(Landed::Head(leaf, path.leaf.head.clone()))?;
    let mut placed = 0;
    let mut missing = depths.len();
    loop {
        missing -= walk.pieces[placed..].iter().map(|piece| piece.depths.len()).sum::<usize>();
        placed = walk.pieces.len();
        if missing == 0 {
            walk.pieces.sort_unstable_by_key(|piece| piece.depths.start);
            // A tower's link may have landed in the middle of a span, and only a whole one is cached as sent.
            walk.pieces.dedup_by(|lower, upper| {
                let is_same = matches!((&lower.nodes, &upper.nodes), (Nodes::Span(a), Nodes::Span(b)) if a.name == b.name);
                let joins = is_same && upper.depths.end == lower.depths.start;
                upper.depths.end = if joins { lower.depths.end } else { upper.depths.end };
                joins
            });
            check_gap_free(&walk.pieces, &depths, leaf)?;
            return Ok(walk.pieces);
        }
        while walk.reads.len() < path.tree.storage.settings.lookups_in_flight
            && let Some(link) = walk.descent.next(0)
        {
            walk.seek(link, None);
        }
        tokio::task::coop::consume_budget().await;
        let (landed, rounds) = walk.reads.next().await.ok_or_else(|| broken_links(leaf.id))?;
        walk.rounds = rounds;
        walk.land(landed?)?;
    }
}

impl<'a> Walk<'a> {
    fn start<F: Future<Output = Outcome<Landed>> + Send + 'a>(&mut self, read: impl FnOnce(Trace) -> F) {
        let trace = self.trace.fork_at(self.rounds);
        self.reads.push(read(trace.clone()).map(move |landed| (landed, trace.rounds())).boxed());
    }

    /// Looks for an ancestor in the highest window that may have it, of those after `after`.
    fn seek(&mut self, link: Link, after: Option<u64>) {
        let (path, list) = (self.path, self.list.clone());
        let skipped =
            list.0.iter().position(|window| Some(window.window.nonce) == after).map_or(0, |at| at + 1);
        for window in list.0[skipped..].iter().filter(|window| window.header.page_of(link.id).is_some()) {
            let (nonce, window) = (window.window.nonce, window.clone());
            if let Some(waiting) = self.waiting.get_mut(&nonce) {
                return waiting.push(link);
            }
            self.start(|trace| async move {
                let windows = &path.queries.windows;
                let Some(position) = windows.position(&window, link.id, &trace).await? else {
                    return Ok(Landed::Located(window, link, None));
                };
                let block = windows.block(&window, window.header.block_of(position), &trace).await?;
                Ok(Landed::Located(window, link, Some((block, position))))
            });
            if !self.missed.contains(&nonce) {
                self.waiting.insert(nonce, Vec::new());
                return;
            }
        }
        self.start(|trace| async move {
            Ok(Landed::Head(
                link,
                path.tree.head(link.id, &trace).await?.ok_or_else(|| broken_links(link.id))?,
            ))
        });
    }

    fn land(&mut self, landed: Landed) -> Outcome<()> {
        match landed {
            Landed::Piece(piece) => self.pieces.push(piece),
            Landed::Head(link, head) => {
                let (entry, ids) = head.topology.follow(link).ok_or_else(|| broken_links(link.id))?;
                let node_bytes = (head.contents.bytes / head.topology.len()) as u32;
                let nodes = Nodes::Stay { depth: entry.depth, parent: entry.parent(), ids, node_bytes };
                let fresh = self.descent.cover(entry.depth..link.depth + 1);
                self.pieces.extend(fresh.into_iter().map(|depths| Piece { depths, nodes: nodes.clone() }));
                self.descent.learn(entry.links());
            }
            Landed::Exit(window, block, position) => self.climb(&window, &block, position),
            Landed::Located(window, link, found) => {
                let nonce = window.window.nonce;
                let waiting = self.waiting.remove(&nonce);
                match found {
                    Some((block, position)) => self.climb(&window, &block, position),
                    None if self.missed.insert(nonce) => self.seek(link, Some(nonce)),
                    None => {}
                }
                for link in waiting.into_iter().flatten() {
                    if !self.descent.is_covered(link.depth) {
                        self.seek(link, None);
                    }
                }
            }
        }
        Ok(())
    }

    fn climb(&mut self, window: &Arc<Opened>, block: &Block, position: u32) {
        let (stay, path) = (block.climb(position), self.path);
        let mut depth = stay.depth;
        for positions in stay.positions {
            for number in window.header.block_of(positions.start)..=window.header.block_of(positions.end - 1)
            {
                let place = window.header.blocks[number];
                let start = positions.start.max(place.start);
                let end = depth + positions.end.min(place.start + place.nodes) - start;
                for depths in self.descent.cover(depth..end) {
                    let window = window.clone();
                    self.start(|trace| async move {
                        let block = path.queries.windows.block(&window, number, &trace).await?;
                        let nodes = match &block.contents {
                            Contents::Span(span) => Nodes::Span(span.clone()),
                            Contents::Mixed { .. } => Nodes::Chain { chain: block.chain_of(start), block },
                        };
                        Ok(Landed::Piece(Piece { depths, nodes }))
                    });
                }
                depth = end;
            }
        }
        for exit in stay.above.exits {
            let depth = stay.depth - exit.distance;
            if depth >= self.first && !self.descent.is_covered(depth) && self.exits_taken.insert(depth) {
                let Some(sibling) = self.list.sibling(window, exit.sibling).cloned() else { continue };
                self.start(|trace| async move {
                    let block =
                        path.queries.windows.block(&sibling, sibling.header.block_of(exit.position), &trace);
                    Ok(Landed::Exit(sibling.clone(), block.await?, exit.position))
                });
            }
        }
        self.descent.learn(stay.above.beyond.into_iter());
    }
}
