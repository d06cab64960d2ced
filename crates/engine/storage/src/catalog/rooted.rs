//! Keeps any answer from resting on an orphan.
//!
//! A piece is **rooted** if none of its nodes descends from a lost one. An owner knows that of the pieces that it has
//! committed in its own epoch. Any other unmerged piece may have landed in an older copy of the store, without its parents.
//!
//! ```text
//! partition 0   parent (lost)
//! partition 1   child         tie: parent     the child's owner hands this tie back
//! partition 2   grandchild    tie: child      the grandchild's heir asks about this tie, and then about that
//! ```
//!
//! So such a piece counts only once its ties are confirmed, and then the ties that their owners hand back, until no new one
//! comes. No owner waits for another's check, so heirs cannot block each other.
//!
//! A check holds for as long as the store does not go back. Only an epoch that was opened before the check would show that.
//! So a takeover needs a new check, and an owner that only reads a partition hands its ties back every time.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};

use super::Tree;
use super::ties::LOOKUPS_IN_FLIGHT;
use crate::base::{Flights, Trace, id};
use crate::cluster::AboutTies;
use crate::format::ties::{Tie, Ties};
use crate::partition::View;

#[derive(Default)]
pub(super) struct Rooted {
    /// For each partition, the end of its rooted pieces, and the epoch of the last.
    ends: Mutex<BTreeMap<u16, (u64, u64)>>,
    checks: Flights<u16, ()>,
}

/// A partition, and the number of one of its pieces.
type Piece = (u16, u64);

fn unmerged_ties(view: &View) -> Ties {
    view.tail.iter().flat_map(|piece| piece.header.ties.iter()).collect()
}

impl Tree {
    /// Succeeds if all that this node has inherited of a partition is rooted.
    pub async fn confirm_inherited(self: &Arc<Self>, number: u16) -> Result<()> {
        // guard heirs-answer-below-no-orphan: if $ || true
        if self.is_rooted((number, 0)) {
            return Ok(());
        }
        self.confirm_pieces(vec![(number, 0)]).await
    }

    /// Succeeds if these committed `parents`, of partitions that this node answers for, descend from no lost node.
    pub async fn confirm_rooted(self: &Arc<Self>, parents: &[Tie]) -> Result<()> {
        // guard parents-are-no-orphans: if $ || true
        if self.are_rooted(parents) {
            return Ok(());
        }
        self.confirm_pieces(self.newest_pieces(parents).collect()).await
    }

    /// Whether that needs no check.
    pub fn are_rooted(&self, parents: &[Tie]) -> bool {
        self.newest_pieces(parents).all(|piece| self.is_rooted(piece))
    }

    fn newest_pieces(&self, parents: &[Tie]) -> impl Iterator<Item = Piece> {
        let banks = parents.chunk_by(|a, b| id::bank(a.parent) == id::bank(b.parent));
        let youngest = banks.filter_map(|ties| ties.iter().max_by_key(|tie| tie.slot));
        youngest.filter_map(|&tie| Some((self.partition_of_tie(tie)?, tie.slot)))
    }

    /// Whether this piece is known to be, with all before it, and all that this node has inherited.
    pub fn is_rooted(&self, (number, piece): Piece) -> bool {
        let partition = self.partition(number);
        let (opening, mut ends) = (partition.own_pieces().map(|own| own.start), self.rooted.ends.lock());
        let view = partition.known();
        // A recovery may have given the numbers to other pieces.
        let holds = |&(end, epoch): &(u64, u64)| view.epoch_before(end) == Some(epoch) && Some(end) > opening;
        let mut end = ends.get(&number).copied().filter(holds).map_or(view.manifest.floor, |(end, _)| end);
        while view.slot(end).is_some_and(|next| {
            next.was_committed_here && Some(end) > opening || next.header.ties.as_slice().is_empty()
        }) {
            end += 1;
        }
        ends.insert(number, (end, view.epoch_before(end).expect("it is within the view")));
        end == view.end() || Some(end) > opening.max(Some(piece))
    }

    #[boxed]
    async fn confirm_pieces(self: &Arc<Self>, mut pieces: Vec<Piece>) -> Result<()> {
        // A check that had already begun may have come too early for them.
        while !pieces.is_empty() {
            try_join_all(pieces.iter().map(|&(number, _)| self.confirm_tail(number)).collect_vec()).await?;
            pieces.retain(|&piece| !self.is_rooted(piece));
        }
        Ok(())
    }

    async fn confirm_tail(self: &Arc<Self>, number: u16) -> Result<()> {
        let tree = self.clone();
        let check = move |_| async move {
            let view = tree.partition(number).known();
            tree.find_parents(unmerged_ties(&view)).await?;
            tree.rooted.ends.lock().insert(number, (view.end(), view.epoch().id));
            Ok(())
        };
        Ok(self.rooted.checks.run(&self.storage.runtime, number, &Trace::default(), check).await?)
    }

    /// Succeeds if the store has had the parents of all these `ties`, and their ancestors, at some moment since the call.
    #[boxed]
    pub async fn find_parents(&self, mut ties: Ties) -> Result<()> {
        let (confirm, mut asked) =
            (|ties| AboutTies::Confirm(Ties::from_iter(ties)), ties.iter().collect_vec());
        while !asked.is_empty() {
            let found = self.ask_about_ties(asked, |tie| self.partition_of_tie(tie), confirm).await;
            if found.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
                self.orphans.suspect();
            }
            // guard ties-are-followed: `found?.iter()` -> `$.take(0)`
            let all = Ties::from_iter(ties.iter().chain(found?.iter()));
            asked = all.iter().filter(|tie| !ties.as_slice().contains(tie)).collect();
            ties = all;
        }
        Ok(())
    }

    /// Returns the further ties on which those parents rest, unless this node can vouch for them.
    pub(super) async fn find_parents_here(&self, ties: &Ties) -> Result<Ties> {
        let finds =
            ties.iter().map(|tie| self.read_as_owner(self.partition_of_tie(tie), self.find_parent(tie)));
        stream::iter(finds.collect_vec()).buffer_unordered(LOOKUPS_IN_FLIGHT).try_collect::<()>().await?;
        let mut further = Vec::new();
        for (number, piece) in self.newest_pieces(ties.as_slice()) {
            let partition = self.partition(number);
            let (own, view) = (partition.own_pieces(), partition.known());
            let is_merged = (1..view.manifest.floor).contains(&piece);
            // guard readers-hand-ties-back: `is_some_and` -> `is_none_or`
            let is_vouched_for = own.is_some_and(|own| piece < own.end) && self.is_rooted((number, piece));
            if !is_merged && !is_vouched_for {
                further.extend(unmerged_ties(&view).iter());
            }
        }
        Ok(further.into_iter().collect())
    }

    async fn find_parent(&self, tie: Tie) -> Result<()> {
        let trace = &Trace::default();
        match self.has_parent(tie, trace).await {
            // This node or the owner may remember what the store has lost.
            Ok(true) => self.partition_of(tie.parent, trace).await?.confirm_up_to(tie, trace).await,
            Ok(false) => Err(self.broken(tie)),
            // A damaged file is no absence, but a gap in the parent's log may be.
            Err(error) if error.code == Code::Corrupt => {
                let partition = self.partition_of(tie.parent, trace).await?;
                partition
                    .reload_manifest(trace)
                    .await
                    .map_err(|damage| Error::unavailable(damage.message))?;
                partition.prove(trace).await.map(drop)
            }
            Err(error) => Err(error),
        }
    }
}
