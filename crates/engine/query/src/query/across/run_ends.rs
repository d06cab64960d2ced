//! Finds where a run ends, by following its writer's next nodes.

use std::collections::BTreeSet;

use rootline_protocol::{Keys, NodeId, Result};

use super::survey::Survey;
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::query::block::Wants;
use crate::skiptree::IdRuns;

/// A run is followed through so many ids.
const LONGEST_RUN: u64 = 1024;
/// A writer may take turns among runs, so a run goes on in any of the next so many ids.
const LONGEST_TURN: u64 = 64;

impl Survey {
    /// The last node of the run that goes through `node`. `None` if that is far, or if the run ends in an event of
    /// these kinds. It goes by ids and parents alone, so merges change nothing.
    pub async fn end_of_run(&self, node: NodeId, unless: &BTreeSet<String>) -> Result<Option<NodeId>> {
        let (mut before, mut end, mut next) = (node, node, node + 1);
        while next <= end + LONGEST_TURN {
            let Some(head) = Box::pin(self.tree.head(next, &Trace::default())).await? else { break };
            self.admission.work(head.memory_bytes()).await;
            let parents = head.topology.parents().ok_or_else(|| broken_links(next))?;
            for (id, parent) in head.ids().zip(parents).filter(|(id, _)| *id >= next) {
                if parent == Some(end) && id <= end + LONGEST_TURN {
                    (before, end) = (end, id);
                }
            }
            if end > node + LONGEST_RUN {
                return Ok(None);
            }
            next = head.ids().end;
        }
        // A verdict may have been appended below a crash.
        for id in [before, end] {
            let alone = IdRuns(std::iter::once(id..id + 1).collect());
            let own = self.payloads(&alone, Wants { kinds: Some(unless), keys: Keys::None }).await?;
            if own.get(0).events().any(|event| unless.contains(event.kind)) {
                return Ok(None);
            }
        }
        Ok(Some(end))
    }
}
