//! What a pruned tree says about the nodes that it no longer has.

use std::collections::BTreeSet;
use std::ops::Range;

use rootline_macros::boxed;
use rootline_protocol::{Code, Keep, NodeId, Result};

use super::Tree;
use crate::base::{Trace, id};
use crate::format::findings::StoredFindings;
use crate::format::names;
use crate::format::record::Record;
use crate::format::rows::{saved_ids, saved_rows_ending_in};

impl Tree {
    /// The one that its writers know. Pruning does not change it.
    pub fn incarnation_of_streams(&self) -> u64 {
        self.life().pruned.first().map_or(self.id, |first| first.replaced)
    }

    /// Whether a pruning has made this incarnation, which need not be the tree yet.
    pub fn is_pruned_copy(&self) -> bool {
        !self.life().pruned.is_empty() || self.life().copied() == Some(self.id)
    }

    /// For a node that the tree lacks.
    #[boxed]
    pub async fn refuse_if_removed(&self, id: NodeId, trace: &Trace) -> Result<()> {
        if self.saved_from(id, 1, trace).await?.iter().any(|ids| ids.contains(&id)) {
            return Err(
                Code::Removed.error(format!("node {id} was removed when the tree {} was pruned", self.name))
            );
        }
        Ok(())
    }

    /// The first ranges of ids that the stream had before the tree was pruned, from the one with `id` on.
    pub async fn saved_from(&self, id: NodeId, limit: usize, trace: &Trace) -> Result<Vec<Range<NodeId>>> {
        let Some(number) = self.known_partition_of(id).filter(|_| !self.life().pruned.is_empty()) else {
            return Ok(Vec::new());
        };
        let rows =
            self.partition(number).rows(&saved_rows_ending_in(id..=id::stream_end(id)), limit, trace).await?;
        Ok(rows.iter().map(saved_ids).collect())
    }

    pub async fn stored_findings(&self) -> Result<StoredFindings> {
        let path = names::findings(self.id);
        Ok(self.storage.store.examine(&path, |bytes| StoredFindings::decode(&bytes)).await?.content?)
    }

    /// Whether a pruning may have removed events of this kind.
    #[boxed]
    pub async fn has_thinned(&self, kind: &str) -> Result<bool> {
        if self.life().pruned.last().is_none_or(|pruned| pruned.keep.has_all(kind)) {
            return Ok(false);
        }
        Ok(self.kinds_before_pruning().await?.is_none_or(|earlier| earlier.contains(kind)))
    }

    /// `None` if it was never pruned, or if they are not known.
    pub async fn kinds_before_pruning(&self) -> Result<Option<&BTreeSet<String>>> {
        if self.life().pruned.is_empty() {
            return Ok(None);
        }
        let read = || async { self.stored_findings().await.map(|findings| findings.kinds) };
        match self.earlier_kinds.get_or_try_init(read).await {
            Err(error) if error.code == Code::Corrupt => Ok(None),
            earlier => Ok(earlier?.as_ref()),
        }
    }

    /// The same for any of these kinds, or (`None`) of all.
    pub async fn is_thinned(&self, kinds: Option<&BTreeSet<String>>) -> Result<bool> {
        let Some(kinds) = kinds else { return Ok(!self.life().pruned.is_empty()) };
        for kind in kinds {
            if self.has_thinned(kind).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For a count of the events of these kinds, or (`None`) of all.
    pub async fn refuse_if_thinned(&self, kinds: Option<&BTreeSet<String>>) -> Result<()> {
        match self.life().pruned.last() {
            Some(pruned) if self.is_thinned(kinds).await? => Err(Code::Removed.error(format!(
                "{} was pruned, so this answer would be biased; it has all the events only of the kinds {:?}",
                self.name,
                Vec::from_iter(Keep::from(&pruned.keep).kinds)
            ))),
            _ => Ok(()),
        }
    }
}
