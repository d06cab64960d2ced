//! Replies other than a path's nodes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{NodeId, Policy, PruneStatus, Rows, TreeState};

/// What a query cost at the object store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreCost {
    pub reads: u64,
    pub bytes: u64,
    /// The longest chain of reads that waited for one another.
    pub rounds: u32,
}

/// The headers of a path reply.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathSummary {
    /// The whole path's length.
    pub nodes: u64,
    /// The nodes in this reply.
    pub rows: u64,
    pub snapshot: String,
    pub cost: StoreCost,
}

/// Of a search, or of a node's children. A page may be short, even empty, and still have a cursor; only `None` ends the search.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SearchPage {
    pub rows: Rows,
    pub cursor: Option<String>,
    /// On a search's last page: asks for what is committed after this search.
    pub since: Option<String>,
    /// Each kind that was asked for but that the tree has never seen, with the nearest ones it has.
    pub unknown_kinds: BTreeMap<String, Vec<String>>,
    /// A pruning may have removed nodes that would be here.
    pub thinned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommonAncestor {
    pub id: NodeId,
    pub depth: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TreeDescription {
    pub nodes: u64,
    pub max_depth: u32,
    /// Entry k counts the nodes of skiptree level k or more.
    pub nodes_by_level: Vec<u64>,
    pub events_by_kind: BTreeMap<String, u64>,
    /// The tree has more kinds than are counted, so `events_by_kind` is partial.
    pub kinds_truncated: bool,
    pub partitions: u16,
    /// Live files: runs, levels and the log that is not merged yet.
    pub files: u64,
    pub bytes: u64,
    #[serde(default)]
    pub state: TreeState,
    pub policy: Option<Policy>,
    /// The policy does nothing until it is set again, since the store may have gone back to an older copy.
    #[serde(default)]
    pub policy_held: bool,
    /// The policy's time has passed. Only an append or a change of the policy keeps the tree as it is.
    #[serde(default)]
    pub policy_due: bool,
    /// About how many more seconds the tree is due. Null if it is not.
    #[serde(default)]
    pub policy_due_s: Option<u64>,
    /// The last pruning that has removed nodes.
    pub pruned: Option<PruneStatus>,
    /// Why the last pruning has left the tree as it was.
    pub prune_failure: Option<String>,
    /// In milliseconds since 1970. Null for a tree that was created by 0.7.0 or earlier.
    #[serde(default)]
    pub created_ms: Option<u64>,
    /// When a writer last opened, appended to or sealed a stream, in milliseconds since 1970. Null if none has.
    #[serde(default)]
    pub last_write_ms: Option<u64>,
    /// The age of the oldest append that is not merged.
    pub merge_lag_s: f64,
    /// The age of the oldest append that the levels have not taken in.
    pub pack_lag_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Ingest,
    Query,
    Compact,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub members: Vec<MemberStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    pub role: Role,
    pub url: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TreeStatus {
    pub partitions: Vec<PartitionStatus>,
    /// From the lowest up.
    #[serde(default)]
    pub levels: Vec<LevelStatus>,
    /// The compact node that has the oldest job in the levels, or that would take one. All compact nodes build.
    pub packer: Option<String>,
    pub pack_lag_s: f64,
    /// The last one of each partition that has lost appends.
    #[serde(default)]
    pub recoveries: Vec<RecoveryStatus>,
}

/// What `rootline recover` has given up in one partition. Times are in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryStatus {
    pub partition: u16,
    pub at_ms: u64,
    /// The partition has lost appends from after then. Null if the loss begins at its start.
    pub kept_until_ms: Option<u64>,
    /// How many of their nodes could still be read. How many more were lost is not known.
    pub readable_nodes: u64,
}

impl std::fmt::Display for RecoveryStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let time = |ms| chrono::DateTime::from_timestamp_millis(ms as i64).unwrap_or_default();
        let RecoveryStatus { partition, at_ms, kept_until_ms, readable_nodes } = *self;
        let appends =
            kept_until_ms.map_or("the appends".into(), |ms| format!("the appends after {}", time(ms)));
        write!(formatter, "a recovery at {} gave up {appends} in partition {partition}", time(at_ms))?;
        write!(
            formatter,
            " that were lost or depended on those, of which {readable_nodes} nodes were readable"
        )
    }
}

/// One stored level of the skiptree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LevelStatus {
    pub level: u32,
    /// One that was built twice may count twice.
    pub spans: u64,
    pub files: u64,
    pub bytes: u64,
    /// The compact node of each job that is running.
    pub builders: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PartitionStatus {
    pub partition: u16,
    /// The ingest node that takes its appends.
    pub owner: Option<String>,
    /// The compact node that merges and collects its files.
    pub compactor: Option<String>,
    pub nodes: u64,
    pub runs: u64,
    pub log_slots: u64,
    pub merge_lag_s: f64,
}
