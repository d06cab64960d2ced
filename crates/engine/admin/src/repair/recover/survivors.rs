//! Decides which stranded nodes **survive**: those that lack neither an ancestor nor an earlier node of their stream.
//!
//! A stream has no holes, since receipts and seals say that all before an id is saved. So each keeps one range of ids.
//! A batch that may not have been acknowledged must appear whole or never, and only the borders of pieces are known to lie
//! between batches.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};

use super::plan::{Ending, kept_entry_up_to, tie_to_kept};
use super::stranded::{Standing, Stranded, StrandedPiece};
use crate::base::fault::broken_links;
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::format::file::BlockEntry;
use crate::format::rows::Term;
use crate::format::ties::Tie;

pub const LOOKUPS_IN_FLIGHT: usize = 128;
/// The next id of a stream that nothing continues.
const ENDED: NodeId = NodeId::MAX;

#[derive(Default)]
pub struct Survivors {
    /// By [`id::stream_start`].
    streams: BTreeMap<NodeId, Range<NodeId>>,
    /// The stranded blocks, seals and openings that continue their streams, by their piece's number and their first id.
    in_turn: BTreeSet<(u64, NodeId)>,
    /// The first stored ids of the streams whose openings are lost.
    reopened: BTreeSet<NodeId>,
    /// The parents that stay where they are.
    kept: BTreeMap<NodeId, Tie>,
    /// Each is an id, and a parent without which its stream ends before it.
    pub needs: Vec<(NodeId, NodeId)>,
    /// Whether a merged batch may lose only a part of its nodes.
    pub divides_merged: bool,
}

fn committed(stranded: &Stranded) -> impl Iterator<Item = &StrandedPiece> + Clone {
    stranded.pieces.iter().filter(|piece| piece.standing > Standing::Uncommitted)
}

impl Survivors {
    /// Of the partitions that are `cut`.
    #[boxed]
    pub async fn find(tree: &Tree, endings: &[Ending], cut: &[(&Ending, Stranded)]) -> Result<Survivors> {
        let mut found = Survivors::default();
        for (ending, stranded) in cut {
            found.follow_streams(tree, ending, stranded).await?;
        }
        // After a failover, a batch may have been refused although its slot was recorded.
        let trusts_records = cut.iter().any(|(_, stranded)| stranded.lacks_acknowledged);
        // A merge looks for the parents first. So any copy of the store that has it had those too, and no failover has lost them.
        found.divides_merged = trusts_records
            || cut.iter().any(|(ending, stranded)| ending.lost.is_some() && stranded.lacks_record);
        let pieces = cut.iter().flat_map(|(_, stranded)| committed(stranded));
        let mut needs = Vec::new();
        for piece in pieces.sorted_by_key(|piece| piece.header.written_ms).collect_vec() {
            let is_divisible = trusts_records && piece.standing == Standing::Acknowledged;
            let heads =
                piece.heads.iter().filter(|head| found.is_in_turn(piece, head.ids().start)).collect_vec();
            for of_stream in heads.chunk_by(|a, b| id::same_stream(a.ids().start, b.ids().start)) {
                let first_id = of_stream[0].ids().start;
                for entry in of_stream.iter().flat_map(|head| head.topology.entry_parents()) {
                    let (id, parent) = entry.ok_or_else(|| broken_links(first_id))?;
                    needs.extend(parent.map(|parent| (if is_divisible { id } else { first_id }, parent)));
                }
            }
        }
        let sought =
            BTreeSet::from_iter(needs.iter().map(|&(_, parent)| parent).filter(|&id| !found.has(id)));
        let ties = stream::iter(sought).map(|id| tie_to_kept(tree, endings, id)).buffered(LOOKUPS_IN_FLIGHT);
        let ties: Vec<_> = ties.try_collect().await?;
        found.kept = ties.into_iter().flatten().map(|tie| (tie.parent, tie)).collect();
        found.drop_orphans(&needs);
        Ok(Survivors { needs, ..found })
    }

    /// Takes each stream up to its first hole.
    #[boxed]
    async fn follow_streams(&mut self, tree: &Tree, ending: &Ending, stranded: &Stranded) -> Result<()> {
        let (number, trace) = (ending.view.key.number, &Trace::default());
        let opened = BTreeMap::from_iter(
            committed(stranded).flat_map(|piece| &piece.openings).map(|&id| (id::stream_start(id), id)),
        );
        let entries = committed(stranded).flat_map(|piece| &piece.index.blocks);
        let mut streams = BTreeSet::from_iter(entries.map(|entry| id::stream_start(entry.first_id)));
        streams.extend(opened.keys());
        // The descriptor may have gone back to before a bank.
        streams.retain(|&stream| tree.known_partition_of(stream) == Some(number));
        let next_id = async |stream| {
            let next_id = match kept_entry_up_to(tree, ending, id::stream_end(stream)).await? {
                Some(last) if last.is_seal() || ending.thins_out(last.ids().end - 1) => Some(ENDED),
                Some(last) => Some(last.ids().end),
                None if opened.contains_key(&stream) => Some(opened[&stream]),
                None => {
                    let rows = Term::STREAM.row(stream)..=Term::STREAM.row(id::stream_end(stream));
                    let kept = tree.partition(number).up_to(ending.end);
                    kept.rows(&rows, 1, trace).await?.first().map(|&[_, _, first_id]| first_id)
                }
            };
            Result::<_>::Ok((stream, next_id))
        };
        let open: Vec<_> =
            stream::iter(streams).map(next_id).buffered(LOOKUPS_IN_FLIGHT).try_collect().await?;
        let acknowledged = committed(stranded)
            .filter(|piece| stranded.lacks_acknowledged && piece.standing == Standing::Acknowledged);
        let blocks = acknowledged.flat_map(|piece| &piece.heads).map(|head| head.ids().start);
        let first_stored = BTreeSet::from_iter(blocks);
        for (stream, next_id) in open {
            let reopened = first_stored
                .range(stream..=id::stream_end(stream))
                .next()
                .copied()
                .filter(|_| next_id.is_none());
            self.reopened.extend(reopened);
            self.streams.extend(next_id.or(reopened).map(|next_id| (stream, next_id..next_id)));
        }
        for piece in committed(stranded) {
            for ids in
                piece.openings.iter().map(|&id| id..id).chain(piece.index.blocks.iter().map(BlockEntry::ids))
            {
                let stream = self.streams.get_mut(&id::stream_start(ids.start));
                if let Some(stream) = stream.filter(|stream| stream.end == ids.start) {
                    stream.end = ids.end;
                    self.in_turn.insert((piece.header.number, ids.start));
                }
            }
        }
        Ok(())
    }

    fn drop_orphans(&mut self, needs: &[(NodeId, NodeId)]) {
        let mut has_dropped = true;
        while std::mem::take(&mut has_dropped) {
            for &(id, parent) in needs {
                if self.has(id) && !self.stays(parent) {
                    self.streams.entry(id::stream_start(id)).and_modify(|ids| ids.end = id);
                    has_dropped = true;
                }
            }
        }
    }

    fn is_in_turn(&self, piece: &StrandedPiece, first_id: NodeId) -> bool {
        piece.standing > Standing::Uncommitted && self.in_turn.contains(&(piece.header.number, first_id))
    }

    fn has(&self, id: NodeId) -> bool {
        self.streams.get(&id::stream_start(id)).is_some_and(|ids| ids.contains(&id))
    }

    fn stays(&self, id: NodeId) -> bool {
        self.has(id) || self.kept.contains_key(&id)
    }

    /// `None` unless stranded nodes may continue the stream.
    pub fn end_of(&self, stream: NodeId) -> Option<NodeId> {
        self.streams.get(&stream).map(|ids| ids.end).filter(|&end| end != ENDED)
    }

    /// Whether the id was lost with the opening of its stream, whose later nodes survive.
    pub fn begins_after(&self, id: NodeId) -> bool {
        self.reopened.range(id..=id::stream_end(id)).any(|&first| first > id)
    }

    pub fn tie_to_kept(&self, parent: NodeId) -> Option<Tie> {
        self.kept.get(&parent).copied()
    }

    /// What survives of each of the piece's blocks. A seal has no ids.
    pub fn entries_of<'a>(&'a self, piece: &'a StrandedPiece) -> impl Iterator<Item = Range<NodeId>> {
        let in_turn = piece.index.blocks.iter().filter(|entry| self.is_in_turn(piece, entry.first_id));
        in_turn.filter_map(|entry| {
            let end = self.streams[&id::stream_start(entry.first_id)].end;
            let ids = entry.first_id..entry.ids().end.min(end);
            (ids == entry.ids() || !ids.is_empty()).then_some(ids)
        })
    }

    pub fn openings_of<'a>(&'a self, piece: &'a StrandedPiece) -> impl Iterator<Item = NodeId> {
        let reopened =
            piece.heads.iter().map(|head| head.ids().start).filter(|id| self.reopened.contains(id));
        piece.openings.iter().copied().chain(reopened).filter(|&first_id| self.is_in_turn(piece, first_id))
    }
}
