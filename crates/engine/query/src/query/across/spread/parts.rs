//! Divides regions into parts of about equal size, for the nodes of a scan and the calls of an export.

use std::ops::Range;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::catalog::Tree;
use crate::lsm::{Region, RegionFile};

const PARTITIONS_IN_FLIGHT: usize = 16;

/// A region that can be sent. An export's tokens hold this form.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub partition: u16,
    pub slots: Range<u64>,
    ids: Range<NodeId>,
}

impl Part {
    pub fn region(self, tree: &Tree) -> Region {
        Region { partition: tree.partition(self.partition), slots: self.slots, ids: self.ids }
    }

    /// Takes in the part that follows it in a region with these `ids`, if together they are a region.
    fn absorb(&mut self, next: &Part, ids: &Range<NodeId>) -> bool {
        if self.slots == next.slots && self.ids.end == next.ids.start {
            self.ids.end = next.ids.end;
        } else if self.ids == *ids && next.ids == *ids {
            self.slots.end = next.slots.end;
        } else {
            return false;
        }
        true
    }
}

/// Each node of the regions is in exactly one part. A part grows until its files have `part_bytes`.
pub async fn divide(regions: Vec<Region>, part_bytes: u64) -> Result<Vec<Part>> {
    let of_region = |whole: Region| {
        let ids = whole.ids.clone();
        let add = move |mut parts: Vec<(Part, u64)>, RegionFile { region, bytes, .. }: RegionFile| {
            let partition = region.partition.key.number;
            parts.push((Part { partition, slots: region.slots, ids: region.ids }, bytes));
            while let [.., before, last] = &mut parts[..]
                && before.1 < part_bytes
                && before.0.absorb(&last.0, &ids)
            {
                before.1 += last.1;
                parts.pop();
            }
            ready(Ok(parts))
        };
        whole.files().try_fold(Vec::new(), add)
    };
    let parts = stream::iter(regions).map(of_region).buffered(PARTITIONS_IN_FLIGHT).try_concat().await?;
    Ok(parts.into_iter().map(|(part, _)| part).collect())
}
