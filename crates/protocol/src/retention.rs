//! How a campaign ends: it is closed, and then pruned or dropped, on request or by its policy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{bad_request, quoted};
use crate::{Code, Result, limits};

const MOST_KINDS: usize = 64;
const SHARES: std::ops::RangeInclusive<f64> = 1e-9..=1.0;
const IDLE_SECONDS: std::ops::RangeInclusive<u64> = 1..=100 * 366 * 86_400;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TreeState {
    #[default]
    Open,
    /// A close has begun, and the last appends may still be saved.
    Closing,
    Closed,
    /// It is closed, and still has the nodes that are to be removed.
    Pruning,
    Pruned,
}

impl TreeState {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Which nodes a pruning keeps, each with its whole path.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Keep {
    /// All that have an event of these kinds.
    pub kinds: BTreeSet<String>,
    /// For each of these kinds, that share of its nodes. 0.01 is one in a hundred.
    pub sample: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PruneRequest {
    pub keep: Keep,
    /// Only counts what would be kept.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PruneStatus {
    pub keep: Keep,
    pub dry_run: bool,
    /// Null until it is done.
    pub result: Option<PruneResult>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PruneResult {
    pub nodes_before: u64,
    pub nodes_kept: u64,
    pub bytes_before: u64,
    /// A dry run estimates it from the share of the nodes.
    pub bytes_kept: u64,
}

/// A tree that has had no append for `after_s` seconds is due. After as long again, or a day if that is less, it is closed
/// and then dropped or pruned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    pub after_s: u64,
    #[serde(default)]
    pub drop: bool,
    pub keep: Option<Keep>,
}

impl Keep {
    pub fn validate(&self) -> Result<()> {
        let mut kinds = self.kinds.iter().chain(self.sample.keys());
        let is_no_kind = |kind: &&String| kind.len() > limits::KIND_BYTES || kind.contains(',');
        if self.kinds.is_empty() && self.sample.is_empty() {
            Err(bad_request("keep: name at least one kind; to keep nothing, drop the tree"))
        } else if self.kinds.len() + self.sample.len() > MOST_KINDS {
            Err(Code::TooLarge.error(format!("keep: name at most {MOST_KINDS} kinds")))
        } else if let Some(kind) = kinds.find(is_no_kind) {
            Err(bad_request(format!("keep: {} cannot be a kind", quoted(kind))))
        } else if let Some(kind) = self.sample.keys().find(|&kind| self.kinds.contains(kind)) {
            Err(bad_request(format!("keep: the kind {} is both kept and sampled", quoted(kind))))
        } else if let Some((kind, _)) = self.sample.iter().find(|(_, share)| !SHARES.contains(share)) {
            Err(bad_request(format!("sample: the share of {} must be from a billionth to 1", quoted(kind))))
        } else {
            Ok(())
        }
    }
}

impl Policy {
    pub fn validate(&self) -> Result<()> {
        if !IDLE_SECONDS.contains(&self.after_s) {
            return Err(bad_request("a policy's time must be from a second to 100 years"));
        } else if self.drop == self.keep.is_some() {
            return Err(bad_request("a policy needs either drop or keep"));
        }
        self.keep.iter().try_for_each(Keep::validate)
    }
}
