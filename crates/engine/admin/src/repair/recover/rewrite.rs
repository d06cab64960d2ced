//! Makes the survivors the pieces of a new epoch, which follows the cut. They keep their ids, links and times.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};

use super::give_up::{epoch_after_cut, write_epoch};
use super::plan::Ending;
use super::stranded::{Stranded, StrandedPiece, blocks_of_stranded};
use super::survivors::Survivors;
use super::thinning::{self, Thinned};
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::epoch::{Epoch, LoggedEpoch};
use crate::format::file::{File, FileWriter, Item, SlotHeader};
use crate::format::rows::{Children, Row, Term, cut_epoch};
use crate::format::ties::Tie;
use crate::partition::PIECES_IN_FLIGHT;
use crate::retention::{Indexed, thin_unstamped};

/// What follows one partition's cut.
pub struct Sequel<'a> {
    pub ending: &'a Ending,
    epoch: Epoch,
    /// Those of which anything survives.
    pieces: Vec<&'a StrandedPiece>,
    /// The ids of the epochs that had pieces from the cut on.
    cut_epochs: BTreeSet<u64>,
    /// The rows of earlier recoveries in those pieces.
    earlier_cuts: BTreeSet<Row>,
    /// Otherwise only its manifest or a receipt was lost.
    lacks_pieces: bool,
    pub kept_nodes: u64,
    pub given_up_nodes: u64,
}

pub struct Rewriter<'a> {
    tree: &'a Tree,
    survivors: Survivors,
    pub sequels: Vec<Sequel<'a>>,
    /// The new piece and epoch of each surviving block, by its first id.
    places: BTreeMap<NodeId, (u64, u64)>,
}

impl<'a> Sequel<'a> {
    pub fn loses_anything(&self) -> bool {
        self.given_up_nodes > 0 || self.lacks_pieces
    }

    fn numbered_pieces(&self) -> Vec<(u64, &'a StrandedPiece)> {
        (self.epoch.start + 1..).zip(self.pieces.iter().copied()).collect()
    }
}

impl<'a> Rewriter<'a> {
    pub fn new(tree: &'a Tree, survivors: Survivors, cut: &'a [(&'a Ending, Stranded)]) -> Self {
        let (mut sequels, mut places) = (Vec::new(), BTreeMap::new());
        for (ending @ Ending { view, end, .. }, stranded @ Stranded { pieces, .. }) in cut {
            let survives = |piece: &&StrandedPiece| {
                survivors.entries_of(piece).next().is_some() || survivors.openings_of(piece).next().is_some()
            };
            let known = view.manifest.log.unmerged.iter().map(|logged| logged.epoch);
            let epochs = known.chain(pieces.iter().map(|piece| piece.header.epoch));
            let mut sequel = Sequel {
                ending,
                epoch: epoch_after_cut(&tree.partition(view.key.number), view, *end),
                earlier_cuts: pieces.iter().flat_map(|piece| &piece.cut_epochs).copied().collect(),
                pieces: pieces.iter().filter(survives).collect(),
                cut_epochs: epochs.map(|epoch| epoch.id).collect(),
                lacks_pieces: ending.lost.is_some()
                    && !(view.manifest.version == 0 && stranded.has_all_from(*end)),
                kept_nodes: 0,
                given_up_nodes: pieces.iter().map(|piece| piece.header.tally.nodes()).sum(),
            };
            for (number, piece) in sequel.numbered_pieces() {
                for ids in survivors.entries_of(piece) {
                    sequel.kept_nodes += ids.end - ids.start;
                    places.insert(ids.start, (number, sequel.epoch.id));
                }
            }
            sequel.given_up_nodes -= sequel.kept_nodes;
            if let Some(loss) = &ending.merged {
                sequel.epoch.follows = loss.epoch.id;
                sequel.kept_nodes += loss.kept_nodes;
                sequel.given_up_nodes += loss.given_up_nodes;
            }
            sequels.push(sequel);
        }
        Rewriter { tree, survivors, sequels, places }
    }

    /// The outer `None` says that the partition has changed, and the inner one that its runs stay.
    pub async fn thin(&self, sequel: &Sequel<'a>) -> Result<Option<Option<Thinned>>> {
        let Ending { view, merged: Some(loss), .. } = sequel.ending else { return Ok(Some(None)) };
        Ok(thinning::write(self.tree, view, loss, &sequel.cut_epochs).await?.map(Some))
    }

    /// `None` if nothing survives.
    #[boxed]
    pub async fn write(&self, sequel: &Sequel<'a>) -> Result<Option<LoggedEpoch>> {
        let Some(first) = sequel.pieces.first() else { return Ok(None) };
        let make = |(number, piece)| self.make(sequel, number, piece);
        let pieces = stream::iter(sequel.numbered_pieces().into_iter().map(make).collect_vec())
            .buffered(PIECES_IN_FLIGHT);
        let partition = self.tree.partition(sequel.ending.view.key.number);
        write_epoch(&partition, sequel.epoch, first.header.written_ms, pieces.boxed()).await.map(Some)
    }

    #[boxed]
    async fn make(&self, sequel: &Sequel<'a>, number: u64, old: &StrandedPiece) -> Result<File> {
        let (tree, own, epoch) = (self.tree, sequel.ending.view.key.number, sequel.epoch);
        let mut blocks = blocks_of_stranded(&tree.partition(own), old).await?.into_iter();
        let mut index = Indexed::of(self.survivors.openings_of(old).map(|id| Term::STREAM.row(id)).collect());
        let (mut file, mut ties) = (FileWriter::default(), Vec::new());
        for ids in self.survivors.entries_of(old) {
            if ids.is_empty() {
                file.push_item(Item::Seal(ids.start));
                continue;
            }
            let whole = blocks.find(|block| block.head.ids().start == ids.start);
            let block = whole.and_then(|block| match block.head.ids() == ids {
                true => Some(block),
                false => thin_unstamped(&block, std::slice::from_ref(&ids)),
            });
            let block = block.filter(|block| index.add(block, tree.levels()).is_some());
            let block = block.ok_or_else(|| broken_links(ids.start))?;
            let topology = &block.head.topology;
            let parents = topology.entry_parents().filter_map(|entry| entry?.1);
            ties.extend(
                parents.filter(|&id| tree.known_partition_of(id) != Some(own)).map(|id| self.tie_to(id)),
            );
            file.push_item(Item::Block(block));
        }
        let Indexed { mut rows, mut tally, kinds } = index;
        kinds.events.iter().for_each(|(kind, &events)| tally.count_events(kind, events));
        // The merge makes those.
        rows.retain(|row| Children::of(row).is_none());
        if number == epoch.start + 1 {
            let cut = sequel.cut_epochs.iter().filter(|_| sequel.loses_anything());
            rows.extend(
                &cut.map(|&id| cut_epoch(id, epoch.start)).collect::<BTreeSet<_>>() | &sequel.earlier_cuts,
            );
        }
        rows.sort_unstable();
        rows.chunks(tree.storage.settings.page_rows).for_each(|page| file.push_page(page));
        let ties = ties.into_iter().collect();
        let header = SlotHeader { number, tally, epoch, voucher: None, ties, ..old.header };
        Ok(file.finish(Some(header), tree.storage.runtime.random()))
    }

    fn tie_to(&self, parent: NodeId) -> Tie {
        self.survivors.tie_to_kept(parent).unwrap_or_else(|| {
            let (_, &(slot, epoch)) =
                self.places.range(..=parent).next_back().expect("a survivor has its parent");
            Tie { parent, slot, epoch }
        })
    }
}
