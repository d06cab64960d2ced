//! Finds the ids of a path, by descending the skiptree from the leaf.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{BoxFuture, RemoteHandle, join_all, poll_immediate};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rootline_protocol::{Code, Error, Keys, NodeId, Result};

use super::Queries;
use super::allowance::{Allowance, LIGHT_HEAD_BYTES};
use super::path::prefetch::Prefetch;
use super::piece::{Nodes, Piece, check_gap_free};
use super::recall::Recall;
use super::select::Selector;
use super::{by_cell, old_spans};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::file::BlockEntry;
use crate::format::span_row::{SpanCopy, SpanRow};
use crate::lsm::{BodyPart, WithHead};
use crate::runs::place;
use crate::runs::span::Span;
use crate::skiptree::{Ancestry, Coverage, Descent, IdRuns, Link, Lookup, STORED_LEVELS};

/// A node that is known to exist.
#[derive(Clone)]
pub struct Found {
    pub link: Link,
    pub head: Arc<Head>,
}

pub async fn find(tree: &Tree, id: NodeId, trace: &Trace) -> Result<Found> {
    find_for(tree, id, None, trace).await
}

/// The same for a question that is about to read the node through this selector.
pub async fn find_for(tree: &Tree, id: NodeId, selector: Option<&Selector>, trace: &Trace) -> Result<Found> {
    // A writer mostly extends its own nodes, so the path's next blocks are probably those before the leaf's.
    let earlier_heads = selector.map_or(0, |_| tree.storage.settings.heads_with_leaf);
    let with = WithHead { keys: &wants_keys(selector), earlier_heads, appended_by_ms: None };
    let head = match tree.recent_head(id, wants_any_keys(selector), trace).await? {
        None => tree.head_with(id, with, trace).await?,
        head => head,
    };
    let head = head.filter(|head| head.topology.holds(id));
    if head.is_none() {
        tree.refuse_if_removed(id, trace).await?;
    }
    let head = head.ok_or_else(|| unknown_node(tree, id))?;
    let depth = head.topology.depth(id).ok_or_else(|| broken_links(id))?;
    Ok(Found { link: Link { depth, id }, head })
}

pub fn unknown_node(tree: &Tree, id: NodeId) -> Error {
    Code::UnknownNode.error(format!("the tree {} has no node {id}", tree.name))
}

fn wants_any_keys(selector: Option<&Selector>) -> bool {
    selector.is_some_and(|selector| selector.keys != Keys::None)
}

fn wants_keys(selector: Option<&Selector>) -> impl Fn(&BlockEntry) -> bool {
    move |block| selector.is_some_and(|selector| selector.wants_keys_with_head(block))
}

/// The path to one leaf.
#[derive(Clone, Copy)]
pub struct Path<'a> {
    pub queries: &'a Arc<Queries>,
    pub tree: &'a Arc<Tree>,
    pub leaf: &'a Found,
    pub allowance: &'a Allowance,
    pub recall: Option<&'a Recall>,
    /// That will read the pieces. The keys that it wants are read meanwhile, so that they add no round.
    pub selector: Option<&'a Selector>,
    /// Does the same for the events.
    pub prefetch: Option<&'a Arc<Prefetch>>,
    /// Says of a high node whether the caller has its path already. The node is only a guess, so the caller must look at
    /// the first piece's parent.
    pub may_end_below: Option<&'a (dyn Fn(Link) -> bool + Sync)>,
}

impl<'a> Path<'a> {
    /// The pieces at these depths, of which there must be some, in order and verified to have no gap.
    ///
    /// For a single path with an admission they may be only the deepest ones, where their spans' heads are very large.
    /// They may also begin below a node that [`Self::may_end_below`] accepts.
    pub async fn resolve(self, depths: Range<u32>, trace: &Trace) -> Result<Vec<Piece>> {
        match self.tree.may_have_spans() {
            _ if !self.allowance.has_levels => self.resolve_without_spans(depths, trace.clone()).await,
            true => old_spans::resolve(self, depths, trace).await,
            false => by_cell::resolve(self, depths, trace).boxed().await,
        }
    }

    /// The same from blocks alone, for depths whose span cannot be used.
    pub fn resolve_without_spans(
        self,
        depths: Range<u32>,
        trace: Trace,
    ) -> BoxFuture<'a, Result<Vec<Piece>>> {
        self.descend(depths, None, trace)
    }

    /// From spans down to the end of the trunk, and otherwise from blocks.
    pub(super) fn descend(
        self,
        depths: Range<u32>,
        trunk_end: Option<Link>,
        trace: Trace,
    ) -> BoxFuture<'a, Result<Vec<Piece>>> {
        Resolver::new(self, depths, trunk_end, trace).run().boxed()
    }
}

/// Whether the ancestor is in a block that the entry's trail names by a deeper node. To look it up would give only a part of that stay.
pub(super) fn is_within_trail(entry: &Ancestry, link: Link) -> bool {
    entry.trail.first().is_some_and(|first| *first < link) && !entry.trail.contains(&link)
}

/// The pieces that a resolver has taken from blocks.
pub(super) struct Stays<'a> {
    path: Path<'a>,
    trace: Trace,
    pub pieces: Vec<Piece>,
    /// Reads of blocks' keys into the cache.
    keys: Vec<RemoteHandle<()>>,
    /// The blocks that `prefetch` has not been told of, each with one of its nodes and the round that found it.
    found: Vec<(NodeId, Arc<Head>, u32)>,
    /// The largest contents of a head so far. They list every kind, so they may be as large as the block.
    head_bytes: usize,
}

impl<'a> Stays<'a> {
    pub fn new(path: Path<'a>, trace: Trace) -> Self {
        let head_bytes = path.leaf.head.contents.byte_len();
        Stays { path, trace, pieces: Vec::new(), keys: Vec::new(), found: Vec::new(), head_bytes }
    }

    /// How many lookups may be in flight. Each may hold a head.
    pub fn most_lookups(&self) -> usize {
        self.path.allowance.most_heads(self.head_bytes).min(self.path.tree.storage.settings.lookups_in_flight)
    }

    /// To be called before so many lookups are in flight.
    pub async fn expect_lookups(&self, lookups: usize) {
        self.path.allowance.expect_heads(lookups * self.head_bytes).await;
    }

    /// Keeps the stay that ends at this node if its depths are wanted, and gives its entry's ancestry.
    pub fn take(
        &mut self,
        Found { link, head }: &Found,
        rounds: u32,
        is_wanted: impl FnOnce(Range<u32>) -> bool,
    ) -> Result<Ancestry> {
        let (entry, ids) = head.topology.follow(*link).ok_or_else(|| broken_links(link.id))?;
        let depths = entry.depth..link.depth + 1;
        self.head_bytes = self.head_bytes.max(head.contents.byte_len());
        if is_wanted(depths.clone()) {
            self.read_keys(link.id, head, &ids, rounds);
            let node_bytes = (head.contents.bytes / head.topology.nodes()) as u32;
            let nodes = Nodes::Stay { depth: entry.depth, parent: entry.parent(), ids, node_bytes };
            self.pieces.push(Piece { depths, nodes });
            if let Some(prefetch) = self.path.prefetch {
                prefetch.learn_from(head);
                if self.found.len() * self.head_bytes < LIGHT_HEAD_BYTES {
                    self.found.push((link.id, head.clone(), rounds));
                }
            }
        }
        Ok(entry)
    }

    /// For a head that was cached without them. Only for the first blocks, since the cache must keep them.
    fn read_keys(&mut self, id: NodeId, head: &Head, ids: &IdRuns, rounds: u32) {
        let Path { tree, selector, .. } = self.path;
        if head.keys.is_none()
            && self.keys.len() < tree.storage.settings.lookups_in_flight
            && selector.is_some_and(|selector| {
                selector.wants().of_nodes(head, ids).beside(Some(head)) == Some(BodyPart::Keys)
            })
        {
            let (known, trace) = (tree.clone(), self.trace.fork_at(rounds));
            let read =
                async move { known.partition_of(id, &trace).await?.body(id, BodyPart::Keys, &trace).await };
            // Whoever needs them meets any failure again.
            self.keys.push(tree.storage.runtime.spawn_child(read.map(drop)));
        }
    }

    /// Only when there is something to wait for. Otherwise the path's parts are probably cached.
    pub fn prefetch(&mut self) {
        for ((id, head, rounds), prefetch) in self.found.drain(..).cartesian_product(self.path.prefetch) {
            prefetch.after_head(id, &head, &self.trace.fork_at(rounds));
        }
    }

    /// A stay comes before any part of it that was found earlier. So a path is cut alike in whatever order its blocks have come,
    /// and finds its encoded steps in the cache.
    pub async fn finish(mut self) -> Vec<Piece> {
        join_all(self.keys).await;
        self.pieces.sort_unstable_by_key(|piece| (piece.depths.start, Reverse(piece.depths.end)));
        self.pieces
    }
}

enum Answer {
    Block(Found),
    Span(Link, Option<Arc<SpanRow>>),
}

/// For each copy its span, unless that is damaged.
type Opened = Vec<Option<Arc<Span>>>;

struct Resolver<'a> {
    path: Path<'a>,
    depths: Range<u32>,
    trace: Trace,
    descent: Descent,
    /// The deepest ancestor that should have a span.
    trunk_end: Option<Link>,
    /// The anchors that blocks have named without their cells.
    anchors: BTreeSet<Link>,
    stays: Stays<'a>,
    spans: Vec<SpanCopy>,
    /// The lookups of spans that are in flight, and the round of the last answer.
    spans_asked: usize,
    spans_found_in: u32,
    /// The opening of all the `spans`, begun while blocks were still being read.
    opening: Option<RemoteHandle<Result<Opened>>>,
}

impl<'a> Resolver<'a> {
    fn new(path: Path<'a>, depths: Range<u32>, trunk_end: Option<Link>, trace: Trace) -> Self {
        let (descent, anchors) = (Descent::new(depths.clone()), BTreeSet::new());
        let (spans, spans_asked, spans_found_in, opening) = Default::default();
        let stays = Stays::new(path, trace.clone());
        Resolver {
            path,
            depths,
            trace,
            descent,
            trunk_end,
            anchors,
            stays,
            spans,
            spans_asked,
            spans_found_in,
            opening,
        }
    }

    async fn run(mut self) -> Result<Vec<Piece>> {
        let old_below = &AtomicU32::new(0);
        let (path, mut lookups) = (self.path, FuturesUnordered::new());
        let (mut answer, mut rounds) = (Answer::Block(path.leaf.clone()), self.trace.rounds());
        let mut found_in = rounds;
        loop {
            match answer {
                Answer::Block(found) => self.take_block(&found, rounds)?,
                Answer::Span(node, span) => self.take_span(node, span, rounds),
            }
            path.allowance.expect(2 * size_of_val(&self.stays.pieces[..])).await?;
            if self.descent.is_done() {
                drop(lookups);
                return self.finish(found_in).await;
            }
            while lookups.len() < self.stays.most_lookups()
                && let Some(lookup) = self.descent.next_lookup()
            {
                let trace = self.trace.fork_at(rounds);
                self.spans_asked += usize::from(matches!(lookup, Lookup::Span(_)));
                let prefetch = path.prefetch.filter(|_| self.depths.contains(&lookup.depth()));
                lookups.push(async move {
                    (look_up(Path { prefetch, ..path }, lookup, old_below, &trace).await, trace.rounds())
                });
            }
            self.stays.expect_lookups(lookups.len()).await;
            tokio::task::coop::consume_budget().await;
            let next = match poll_immediate(lookups.next()).await {
                Some(next) => next,
                None => {
                    self.stays.prefetch();
                    self.open_spans_meanwhile();
                    lookups.next().await
                }
            };
            let (next, after) = next.ok_or_else(|| broken_links(path.leaf.link.id))?;
            (answer, rounds) = (next?, after);
            found_in = found_in.max(rounds);
        }
    }

    fn take_block(&mut self, found: &Found, rounds: u32) -> Result<()> {
        let (Found { link, head }, entry) =
            (found, self.stays.take(found, rounds, |depths| self.descent.cover(depths))?);
        self.descent.learn_blocks(entry.links().filter(|&link| !is_within_trail(&entry, link)));

        let stored = self.path.tree.stored_levels();
        let is_on_trunk = |node: Link| Some(node) <= self.trunk_end;
        if self.trunk_end.is_some() && !entry.is_thin {
            let links = stored.links(0, &entry.tower, &entry.anchors);
            self.descent.learn_spans(stored.keys(&links).filter(|key| is_on_trunk(key.node)));
            if self.anchors.remove(link) {
                let own = head.topology.ancestry(link.id, stored.levels);
                let key = own.map(|own| stored.key(stored.highest(link.id), *link, &own.tower));
                self.descent.learn_spans(key.into_iter());
            }
        }
        self.anchors.extend(entry.anchors.iter().filter(|&&anchor| is_on_trunk(anchor)));
        Ok(())
    }

    fn take_span(&mut self, node: Link, span: Option<Arc<SpanRow>>, rounds: u32) {
        (self.spans_asked, self.spans_found_in) = (self.spans_asked - 1, self.spans_found_in.max(rounds));
        self.descent.answer_span(node, span.as_ref().map(|span| span.depths()));
        if let Some(span) = span {
            self.descent.learn_spans(self.path.tree.stored_levels().keys(&span.links));
            self.spans.extend(span.copies.iter().cloned());
            self.opening = None;
        }
    }

    /// The copies to read, in order, and the depths that they cover. Long ones get theirs first, since a whole
    /// copy is cached as it is sent.
    fn copies(&mut self) -> (Vec<SpanCopy>, Coverage) {
        let mut coverage = Coverage::new(self.depths.clone());
        self.spans.sort_by_key(|span| Reverse(span.held.len()));
        let parts = self.spans.iter().flat_map(|span| {
            // guard copies-follow-other-branches: `.used` -> `.held`
            coverage.add(span.used.clone()).into_iter().map(|used| SpanCopy { used, ..span.clone() })
        });
        let mut copies = parts.sorted_unstable_by_key(|span| span.used.start).collect_vec();
        copies.dedup_by(|next, span| span.absorb(next));
        (copies, coverage)
    }

    fn keys_with_spans(&self) -> Keys {
        self.path.selector.map_or(Keys::None, Selector::keys_with_span)
    }

    /// For the spans near the leaf whose heads must be read.
    fn prefetch_spans(&mut self, copies: &[SpanCopy]) {
        let Path { queries, tree, prefetch: Some(prefetch), .. } = self.path else { return };
        let is_high = |copy: &&SpanCopy| tree.stored_levels().reaches(STORED_LEVELS - 1, copy.last_id);
        let near = copies.iter().rev().take_while(|copy| !is_high(copy));
        for copy in near.filter(|copy| queries.spans.opened(tree, copy).is_none()) {
            self.stays.prefetch();
            prefetch.beside_span_head(copy, &self.trace.fork_at(self.spans_found_in));
        }
    }

    /// Saves a round when only blocks are left to wait for.
    fn open_spans_meanwhile(&mut self) {
        let Path { queries, tree, recall, .. } = self.path;
        if self.spans_asked == 0 && !self.spans.is_empty() && self.opening.is_none() && recall.is_none() {
            let (queries, tree, copies, keys) =
                (queries.clone(), tree.clone(), self.copies().0, self.keys_with_spans());
            if !queries.spans.can_share(&copies) {
                return;
            }
            self.prefetch_spans(&copies);
            for (copy, prefetch) in copies.iter().cartesian_product(self.path.prefetch) {
                if let Some(span) = queries.spans.opened(&tree, copy) {
                    prefetch.after_span_head(
                        span,
                        copy.used.clone(),
                        &self.trace.fork_at(self.spans_found_in),
                    );
                }
            }
            let (trace, prefetch) = (self.trace.fork_at(self.spans_found_in), self.path.prefetch.cloned());
            let open =
                async move { open_spans(&queries, &tree, &copies, keys, prefetch.as_ref(), &trace).await };
            self.opening = Some(self.path.tree.storage.runtime.spawn_child(open));
        }
    }

    async fn finish(mut self, rounds: u32) -> Result<Vec<Piece>> {
        let (Path { queries, tree, leaf, recall, .. }, (mut rows, mut coverage)) = (self.path, self.copies());
        if !queries.spans.can_share(&rows) {
            let (room, mut bytes) = (self.path.allowance.room_for_heads(rows.len()).await?, 0);
            let sums = rows.iter().rev().map(|row| {
                bytes += row.head.extent.len as usize;
                bytes
            });
            let left_out = rows.len() - sums.take_while(|&bytes| bytes <= room).count().max(1);
            if left_out > 0 {
                rows.drain(..left_out);
                self.depths.start = rows[0].used.start;
            }
        }
        if self.opening.is_none() {
            self.prefetch_spans(&rows);
        }
        let (mut pieces, mut damaged) = (Vec::new(), Vec::new());
        let (keys, trace) = (self.keys_with_spans(), &self.trace.fork_at(rounds));
        let spans = match (self.opening, recall) {
            (Some(opening), _) => opening.await?,
            (None, Some(recall)) => Box::pin(recall.open(&queries.spans, tree, &rows, keys, trace)).await?,
            (None, None) => open_spans(queries, tree, &rows, keys, self.path.prefetch, trace).await?,
        };
        let stays = self.stays.finish().await;
        for (depths, span) in rows.into_iter().map(|row| row.used).zip(spans) {
            match span {
                Some(span) => pieces.push(Piece { depths, nodes: Nodes::Span(span) }),
                None => damaged.push(depths),
            }
        }
        for Piece { depths, nodes } in stays {
            let wanted = coverage.add(depths).into_iter().filter(|depths| depths.start >= self.depths.start);
            pieces.extend(wanted.map(|depths| Piece { depths, nodes: nodes.clone() }));
        }
        let neighbours = damaged
            .into_iter()
            .coalesce(|a, b| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) });
        for depths in neighbours.collect_vec() {
            pieces.extend(self.path.resolve_without_spans(depths, self.trace.clone()).await?);
        }
        pieces.sort_unstable_by_key(|piece| piece.depths.start);
        check_gap_free(&pieces, &self.depths, leaf.link).map(|()| pieces)
    }
}

/// A span's events are read as soon as its own head has come.
async fn open_spans(
    queries: &Queries,
    tree: &Tree,
    copies: &[SpanCopy],
    keys: Keys,
    prefetch: Option<&Arc<Prefetch>>,
    trace: &Trace,
) -> Result<Opened> {
    let when_read = |copy: &SpanCopy, span: &Arc<Span>, trace: &Trace| {
        prefetch.inspect(|prefetch| prefetch.after_span_head(span.clone(), copy.used.clone(), trace));
    };
    queries.spans.open(tree, copies, keys, &when_read, trace).await
}

async fn look_up(path: Path<'_>, lookup: Lookup, old_below: &AtomicU32, trace: &Trace) -> Result<Answer> {
    let Path { queries, tree, recall, .. } = path;
    Ok(match lookup {
        Lookup::Span(key) => {
            let span = match recall {
                Some(recall) => recall.longest(&queries.spans, tree, key, trace).await?,
                None => queries.spans.longest(tree, key, trace).await?,
            };
            Answer::Span(key.node, span)
        }
        Lookup::Block(link) => Answer::Block(look_up_block(path, link, old_below, trace).await?),
    })
}

/// No owner is asked for a depth less than `old_below`, since one has already lacked a younger block.
pub(super) async fn look_up_block(
    path: Path<'_>,
    link: Link,
    old_below: &AtomicU32,
    trace: &Trace,
) -> Result<Found> {
    let Path { tree, recall, selector, prefetch, .. } = path;
    if link.depth >= old_below.load(Relaxed) && recall.is_none() {
        match tree.recent_head(link.id, wants_any_keys(selector), trace).await? {
            Some(head) => return Ok(Found { link, head }),
            None => old_below.fetch_max(link.depth, Relaxed),
        };
    }
    let with_keys = |block: &BlockEntry| {
        !prefetch.is_some_and(|prefetch| prefetch.beside_head(block, trace)) && wants_keys(selector)(block)
    };
    let head = match recall {
        Some(recall) => recall.head(tree, link.id, with_keys, trace).await?,
        None => {
            let appended_by_ms = place::latest_ms(&path.leaf.head);
            tree.head_with(link.id, WithHead { appended_by_ms, ..WithHead::keys(&with_keys) }, trace).await?
        }
    };
    Ok(Found { link, head: head.ok_or_else(|| broken_links(link.id))? })
}
