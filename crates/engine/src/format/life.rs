//! The part of a descriptor that says how far its tree has come: created, closed, pruned, and what is to follow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Life {
    /// Formats 1 to 7 did not record it.
    pub created_ms: Option<u64>,
    pub appends: Appends,
    pub policy: Option<Policy>,
    /// The pruning that is under way, or the outcome of the last one if that changed nothing.
    pub pruning: Option<Pruning>,
    /// Oldest first.
    pub pruned: Vec<Pruned>,
    /// Whether it was created with a number of partitions.
    pub is_sized: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Appends {
    #[default]
    Open,
    /// No epoch opens, and the open ones are being ended. Anyone may finish that.
    Closing,
    Closed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub after_ms: u64,
    /// `None` drops the tree.
    pub keep: Option<KeptKinds>,
    pub idle: Idle,
}

/// The tree has had this many nodes for at least so long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Idle {
    pub nodes: u64,
    pub ms: u64,
}

/// For each kind, the paths to so many billionths of its nodes are kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptKinds(pub BTreeMap<String, u32>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pruning {
    pub keep: KeptKinds,
    pub is_dry_run: bool,
    pub step: Step,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Requested,
    /// The member `leader` has the kept nodes copied into the `staged` incarnation.
    Copying {
        leader: u64,
        staged: u64,
    },
    /// That has its manifests, and compact nodes build its levels. It becomes the tree only by a swap that finds this `seal`.
    Copied {
        staged: u64,
        sizes: Sizes,
        seal: u64,
    },
    /// The outcome of a dry run.
    Counted(Sizes),
    Failed {
        is_damage: bool,
        message: String,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sizes {
    pub nodes_before: u64,
    pub nodes_kept: u64,
    pub bytes_before: u64,
    pub bytes_kept: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pruned {
    /// The incarnation that had the removed nodes.
    pub replaced: u64,
    pub keep: KeptKinds,
    pub sizes: Sizes,
    pub unix_ms: u64,
}
