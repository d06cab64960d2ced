//! Finds a partition that has gone back without the others, which still hold children of its lost nodes.
//!
//! Each log is whole by itself then, so only its [`Ties`] show the loss. A tie names a true parent, and is broken
//! only if that node is proven absent. Most hold by the views at hand, with no read.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use rustc_hash::FxHashMap;

use super::{Cut, Tree, load_descriptor, unknown_tree};
use crate::base::{Trace, id};
use crate::cluster::AboutTies;
use crate::format::names;
use crate::format::ties::{Tie, Ties};
use crate::lsm::View;

pub(super) const LOOKUPS_IN_FLIGHT: usize = 128;

impl Tree {
    /// Succeeds unless a node of these `views` that is in the `cut` lacks its parent.
    #[boxed]
    pub async fn check_ties(&self, views: &[Arc<View>], cut: &Cut, trace: &Trace) -> Result<()> {
        let ends: FxHashMap<_, _> = views.iter().map(|view| (view.epoch().id, view.end())).collect();
        let holds = |tie: &Tie| tie.epoch != 0 && ends.get(&tie.epoch).is_some_and(|&end| tie.slot < end);
        let all = views.iter().flat_map(|view| view.ties_before(cut.end(view.key.number)));
        let stored = all.collect_vec();
        let missing = Box::pin(self.missing_ties(views, cut, trace)).await?;
        self.confirm_ties(stored.into_iter().chain(missing).filter(|tie| !holds(tie)).collect(), trace).await
    }

    pub(super) async fn confirm_ties(&self, open: Ties, trace: &Trace) -> Result<()> {
        let (known, unchecked): (Vec<_>, Vec<_>) = {
            let found = self.found_parents.lock();
            open.iter().partition(|tie| found.contains(&tie.parent))
        };
        let check = async |tie: Tie, trace: Trace| match self.has_parent(tie, &trace).await {
            Ok(true) => Ok(Some(tie)),
            // guard ties: `Err(self.broken(tie))` -> `Ok(Some(tie))`
            Ok(false) => Err(self.broken(tie)),
            // A damaged file is no absence, and fails only the questions that need it.
            Err(error) if error.code == Code::Corrupt => Ok(None),
            Err(error) => Err(error),
        };
        let checks = unchecked.into_iter().map(|tie| check(tie, trace.fork())).collect_vec();
        let found: Vec<_> = stream::iter(checks).buffer_unordered(LOOKUPS_IN_FLIGHT).try_collect().await?;
        *self.found_parents.lock() = found.into_iter().flatten().chain(known).map(|tie| tie.parent).collect();
        Ok(())
    }

    /// The same ties, with one for all of a bank's that hold. Any other stays, so that no later parent hides a lost one.
    pub async fn fewer_ties(&self, ties: &Ties) -> Ties {
        let banks = ties.as_slice().chunk_by(|a, b| id::bank(a.parent) == id::bank(b.parent));
        let (single, several): (Vec<_>, Vec<_>) = banks.partition(|ties| ties.len() == 1);
        let shorten = |ties| AboutTies::Shorten(Ties::from_iter(ties));
        match self.ask_about_ties(several.concat(), |tie| self.partition_of_tie(tie), shorten).await {
            Ok(fewer) => fewer.iter().chain(single.concat()).collect(),
            Err(_they_stay) => ties.clone(),
        }
    }

    pub(super) async fn fewer_ties_here(&self, ties: &Ties) -> Ties {
        let of_bank = async |ties: &[Tie]| {
            let (mut held, mut others) = (Vec::new(), Vec::new());
            for &tie in ties {
                let holds = self.has_parent(tie, &Trace::default()).await == Ok(true);
                if holds { &mut held } else { &mut others }.push(tie);
            }
            others.extend(held.into_iter().map(|tie| Tie { epoch: self.known_epoch_of(tie.parent), ..tie }));
            stream::iter(others)
        };
        let banks = ties.as_slice().chunk_by(|a, b| id::bank(a.parent) == id::bank(b.parent));
        let fewer = stream::iter(banks.map(of_bank).collect_vec()).buffered(LOOKUPS_IN_FLIGHT);
        fewer.flatten().collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Succeeds if the store has all the parents that these ties stand for, whatever this node remembers. Otherwise it stops.
    pub async fn confirm_parents(&self, ties: &Ties) -> Result<()> {
        let trace = &Trace::default();
        let descriptor = load_descriptor(&self.storage.store, &self.name, trace).await?;
        if !self.learn(&descriptor) {
            return Err(unknown_tree(&self.name));
        }
        let afresh = Tree::new(self.storage.clone(), &self.name, &descriptor);
        let confirm = async |tie: Tie| {
            if !afresh.has_parent(tie, trace).await? {
                return Err(self.storage.store.has_lost(&self.holder_of(tie)));
            }
            // Its owner may have passed on pieces that are lost.
            afresh.partition_of(tie.parent, trace).await?.confirm_view(trace).await
        };
        let confirmed = try_join_all(ties.iter().map(confirm).collect_vec()).await;
        // Their children are written already.
        confirmed.map(drop).inspect_err(|_| self.orphans.suspect())
    }

    pub(super) async fn has_parent(&self, tie: Tie, trace: &Trace) -> Result<bool> {
        let Some(partition) = self.find_partition(tie.parent, trace).await? else { return Ok(false) };
        let (view, is_in_epoch) =
            (partition.known(), |view: &View| tie.epoch != 0 && view.epoch().id == tie.epoch);
        let holds = |view: &View| is_in_epoch(view) && tie.slot < view.end();
        // Mostly the view is only older than the child's.
        if is_in_epoch(&view) && !holds(&view) {
            partition.ask_owner(trace).await?;
        }
        if holds(&view)
            || is_in_epoch(&view) && (holds(&partition.known()) || holds(&*partition.prove(trace).await?))
        {
            return Ok(true);
        }
        let found = partition.despite_compaction(trace, || partition.locate(tie.parent, trace)).await?;
        Ok(found.is_some() && !super::is_outdated(&partition, tie, trace).await?)
    }

    fn holder_of(&self, tie: Tie) -> Path {
        match self.known_partition_of(tie.parent) {
            Some(number) => self.key(number).folder().path(),
            None => names::descriptor(&self.name),
        }
    }

    pub(super) fn broken(&self, tie: Tie) -> Error {
        self.storage.logs.note_loss(&self.name);
        let (parent, holder) = (tie.parent, self.holder_of(tie));
        Code::Corrupt.error(format!(
            "node {parent} is lost, and other partitions still have its children: {holder} has gone back without \
             them. Put its newest objects back, or run `rootline recover`"
        ))
    }
}
