//! Answers the writers of a closed tree. It has no owners, so any node does that from what is stored.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Code, NodeId, Result};

use super::numbering::Numbering;
use super::owner::unopened;
use super::{Ingest, Routed, partition_of, resend};
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::cluster::Command;

impl Ingest {
    /// A writer whose reply was lost must still learn what is saved, so `closed` always means that a batch is not.
    #[boxed]
    pub(super) async fn answer_if_saved(
        &self,
        tree: &Arc<Tree>,
        command: &Command,
    ) -> Result<Routed<NodeId>> {
        tree.finish_close().await?;
        let (partition, trace) = (tree.partition(partition_of(tree, command)?), &Trace::default());
        let routed = |value| Routed {
            value,
            owner: self.membership.me.url.clone(),
            tree: tree.incarnation_of_streams(),
        };
        let value = match *command {
            Command::Append(ref batch) | Command::HandOver(ref batch) => {
                // guard resends-to-closed-trees: if true || $
                if !resend::is_saved(&partition, batch, batch.first_id..batch.end_id()).await? {
                    // A stream is saved in order, so the last node tells whether the batch ever was.
                    let last = batch.end_id() - 1;
                    let was_saved =
                        tree.saved_from(last, 1, trace).await?.iter().any(|ids| ids.contains(&last));
                    let removed =
                        Code::Removed.error("these ids were saved, and pruning has removed some of them");
                    return Err(if was_saved { removed } else { tree.closed() });
                }
                batch.end_id()
            }
            Command::Seal { first_id } => {
                let view = partition.prove(trace).await?;
                let numbering = Numbering::new(tree.clone(), partition.clone(), view.streams());
                if numbering.first_id(first_id).await? != Some(first_id) {
                    return Err(unopened(first_id));
                }
                let last = || async {
                    partition.entry_up_to(&partition.known(), id::stream_end(first_id), trace).await
                };
                let end = partition
                    .despite_compaction(trace, last)
                    .await?
                    .map_or(first_id, |last| last.entry.ids().end);
                tree.saved_from(end, usize::MAX, trace).await?.last().map_or(end, |removed| removed.end)
            }
            // Nothing more will come, and the append that follows gets the answer.
            Command::AwaitTurn { .. } | Command::AwaitSaved { .. } => return Ok(routed(0)),
            Command::Open { .. } => return Err(tree.closed()),
        };
        // A stored node may have landed without its parent, and a snapshot checks that.
        // guard closed-trees-answer-below-no-orphan: drop
        tree.snapshot(trace).await?;
        Ok(routed(value))
    }
}
