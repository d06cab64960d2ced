//! Finds the ids of a path: descends the skiptree from the leaf until a pack takes over.
//!
//! Each block names the nearest marked anchor above it. The descent asks the pack index for that anchor
//! and meanwhile keeps below it. If there is no pack yet it goes several times further up and asks for the
//! anchors that it meets, so that a path with no packs at all still takes a logarithmic number of rounds.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, pending, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result};

use super::allowance::Allowance;
use super::piece::{Nodes, Piece, check_gap_free};
use crate::fault::{Outcome, broken_links};
use crate::format::block::Head;
use crate::format::names::PACKS;
use crate::format::pack::Address;
use crate::id;
use crate::packs::read::{self, Leg};
use crate::skiptree::{Descent, Link};
use crate::store::Trace;
use crate::tree::Tree;

/// After an anchor with no pack, the descent goes this many times as far from the leaf.
const REACH_GROWTH: u32 = 3;

/// A node that is known to exist.
#[derive(Clone)]
pub struct Found {
    pub link: Link,
    pub head: Arc<Head>,
}

/// Finds a path's leaf. If that takes reads, the way to the packs is opened meanwhile, which saves a round.
pub async fn find(tree: &Tree, id: NodeId, trace: &Trace) -> Result<Found> {
    let read = async {
        if id::partition(id) < tree.partition_count() { tree.head(id, trace).await } else { Ok(None) }
    };
    let ahead = async {
        // A failure here is met again by the lookup that needs the file, if one does.
        let _ = read_pack_index_ahead(tree, trace.shared()).await;
        pending().await
    };
    let head = tokio::select! {
        biased;
        head = read => head?,
        never = ahead => never,
    };
    let head =
        head.ok_or_else(|| Code::UnknownNode.error(format!("the tree {} has no node {id}", tree.name)))?;
    let depth = head.topology.depth(id).ok_or_else(|| broken_links(id))?;
    Ok(Found { link: Link { depth, id }, head })
}

/// Reads the file indexes that a lookup of any anchor starts with: those of the runs that are one file.
async fn read_pack_index_ahead(tree: &Tree, trace: Trace) -> Outcome<()> {
    let view = tree.partition(PACKS).view(&trace).await?;
    let lone_files = view.manifest.runs.iter().filter_map(|run| run.files.iter().exactly_one().ok());
    let sources = lone_files.map(|file| view.run_source(file)).collect_vec();
    try_join_all(sources.iter().map(|source| source.index(&tree.context, &trace))).await.map(drop)
}

/// The path to one leaf.
#[derive(Clone, Copy)]
pub struct Path<'a> {
    pub tree: &'a Arc<Tree>,
    pub leaf: &'a Found,
    pub allowance: &'a Allowance,
}

impl<'a> Path<'a> {
    /// The pieces at these depths, of which there must be some, in order and verified to have no gap.
    pub async fn resolve(self, depths: Range<u32>, trace: &Trace) -> Result<Vec<Piece>> {
        Resolver::new(self, depths, true, trace.clone()).run().await
    }

    /// The same from blocks alone, for a stretch whose pack cannot be used.
    pub fn resolve_without_packs(
        self,
        depths: Range<u32>,
        trace: Trace,
    ) -> BoxFuture<'a, Result<Vec<Piece>>> {
        Resolver::new(self, depths, false, trace).run().boxed()
    }
}

enum News {
    Block(Found),
    NoPack(Link),
    /// The pack that ends at this anchor exists.
    Pack(Link, Address),
    /// The pieces from the first wanted depth down to this anchor; `None` if its pack is damaged.
    Packed(Link, Option<Vec<Piece>>),
}

struct Resolver<'a> {
    path: Path<'a>,
    depths: Range<u32>,
    trace: Trace,
    /// Each with the rounds that led up to it.
    lookups: FuturesUnordered<BoxFuture<'a, (Result<News>, u32)>>,
    descent: Descent,
    /// The descent keeps to this depth and below.
    floor: u32,
    stays: Vec<Piece>,
    /// The anchors that the pack index was asked for; `None` if it is not to be asked.
    asked: Option<BTreeSet<u32>>,
    /// The deepest anchor that has a pack, and the pieces down to it once they are read.
    packed: Option<(Link, Option<Vec<Piece>>)>,
}

impl<'a> Resolver<'a> {
    fn new(path: Path<'a>, depths: Range<u32>, use_packs: bool, trace: Trace) -> Self {
        let (descent, asked) = (Descent::new(depths.clone()), use_packs.then(BTreeSet::new));
        Resolver {
            path,
            depths,
            trace,
            lookups: FuturesUnordered::new(),
            descent,
            floor: 0,
            stays: Vec::new(),
            asked,
            packed: None,
        }
    }

    async fn run(mut self) -> Result<Vec<Piece>> {
        let (mut news, mut rounds) = (News::Block(self.path.leaf.clone()), self.trace.rounds());
        loop {
            match news {
                News::Block(found) => self.place(&found, rounds).await?,
                News::NoPack(anchor) => self.reach_past(anchor),
                News::Pack(anchor, address) => self.follow_pack(anchor, address, rounds),
                News::Packed(_, None) => {
                    return self.path.resolve_without_packs(self.depths, self.trace).await;
                }
                News::Packed(anchor, pieces) => self
                    .packed
                    .iter_mut()
                    .filter(|packed| packed.0 == anchor)
                    .for_each(|packed| packed.1 = pieces.clone()),
            }
            if self.descent.is_done() && self.packed.as_ref().is_none_or(|(_, pieces)| pieces.is_some()) {
                return self.finish();
            }
            self.look_up_blocks(rounds);
            if self.lookups.is_empty() {
                self.floor = 0;
                self.look_up_blocks(rounds);
            }
            tokio::task::coop::consume_budget().await;
            let (next, after) =
                self.lookups.next().await.ok_or_else(|| broken_links(self.path.leaf.link.id))?;
            (news, rounds) = (next?, after);
        }
    }

    /// Notes the path's stay in a block, and the ancestors that its entry names.
    async fn place(&mut self, Found { link, head }: &Found, rounds: u32) -> Result<()> {
        let (entry, ids) = head.topology.follow(*link).ok_or_else(|| broken_links(link.id))?;
        let node_bytes = (head.contents.bytes / head.topology.len()) as u32;
        let nodes = Nodes::Stay { depth: entry.depth, parent: entry.parent(), ids, node_bytes };
        let fresh = self.descent.cover(entry.depth..link.depth + 1);
        self.stays.extend(fresh.into_iter().map(|depths| Piece { depths, nodes: nodes.clone() }));
        self.descent.learn(entry.links());

        if let (Some(anchor), Some(asked)) = (entry.marked_anchor(), &mut self.asked)
            && anchor.depth >= self.descent.first_wanted()
            && asked.insert(anchor.depth)
        {
            if asked.len() == 1 {
                self.floor = anchor.depth + 1;
            }
            let tree = self.path.tree;
            self.start(rounds, |trace| async move {
                let address = read::usable(tree, read::address(tree, anchor.id, &trace).await)?.flatten();
                Ok(address.map_or(News::NoPack(anchor), |address| News::Pack(anchor, address)))
            });
        }
        self.path.allowance.expect(2 * size_of_val(&self.stays[..])).await
    }

    fn look_up_blocks(&mut self, rounds: u32) {
        while self.lookups.len() < self.path.tree.context.settings.lookups_in_flight
            && let Some(link) = self.descent.next(self.floor)
        {
            let tree = self.path.tree;
            self.start(rounds, |trace| async move {
                Ok(News::Block(Found {
                    link,
                    head: tree.head(link.id, &trace).await?.ok_or_else(|| broken_links(link.id))?,
                }))
            });
        }
    }

    /// Lets the descent go on above an anchor that has no pack, at least to where the next may be.
    fn reach_past(&mut self, anchor: Link) {
        let (leaf, spacing) = (self.path.leaf.link.depth, self.path.tree.context.settings.anchor_spacing);
        let far = leaf.saturating_sub((leaf - anchor.depth).saturating_mul(REACH_GROWTH));
        self.floor = self.floor.min(far).min(anchor.depth.saturating_sub(spacing));
    }

    /// Leaves all down to `anchor` to its pack, unless a deeper one is known.
    fn follow_pack(&mut self, anchor: Link, address: Address, rounds: u32) {
        if anchor.depth < self.descent.first_wanted() {
            return;
        }
        self.descent.give_up_through(anchor.depth);
        self.floor = self.floor.min(anchor.depth + 1);
        self.packed = Some((anchor, None));
        let (path, depths) = (self.path, self.depths.clone());
        self.start(rounds, |trace| async move {
            let pack = read::usable(path.tree, read::head(path.tree, address, &trace).await)?;
            let Some(pack) = pack.filter(|pack| pack.last_id == anchor.id) else {
                return Ok(News::Packed(anchor, None));
            };
            let mut pieces = Vec::new();
            for Leg { depths, pack } in read::legs(path.tree, pack, &depths, &trace).await? {
                match pack {
                    Some(pack) => pieces.push(Piece { depths, nodes: Nodes::Pack(pack) }),
                    None => pieces.extend(path.resolve_without_packs(depths, trace.clone()).await?),
                }
            }
            Ok(News::Packed(anchor, Some(pieces)))
        });
    }

    fn start<F: Future<Output = Result<News>> + Send + 'a>(
        &self,
        rounds: u32,
        lookup: impl FnOnce(Trace) -> F,
    ) {
        let trace = self.trace.fork_at(rounds);
        self.lookups.push(lookup(trace.clone()).map(move |news| (news, trace.rounds())).boxed());
    }

    fn finish(self) -> Result<Vec<Piece>> {
        let (mut pieces, first) = (self.stays, self.descent.first_wanted());
        pieces.retain_mut(|piece| {
            piece.depths.start = piece.depths.start.max(first);
            !piece.depths.is_empty()
        });
        pieces.extend(self.packed.and_then(|(_, pieces)| pieces).unwrap_or_default());
        pieces.sort_unstable_by_key(|piece| piece.depths.start);
        check_gap_free(&pieces, &self.depths, self.path.leaf.link).map(|()| pieces)
    }
}
