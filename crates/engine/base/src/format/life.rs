//! The part of a descriptor that says how far its tree has come: created, closed, pruned, and what is to follow.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rootline_protocol::{Keep, NodeId};
use serde::{Deserialize, Serialize};

use super::changes::Changes;
use crate::base::id::mix;

/// A tree is due for as long again as its policy's time, up to this.
const LONGEST_DUE_MS: u64 = 86_400_000;
/// A policy's time is counted in so many waits, each of which costs a write.
const WAITS: u64 = 64;
pub const POLICY_WAIT: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(3600);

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
    /// The cluster's uptime in which the policy was set. In any other it is held.
    pub policy_uptime: Option<u64>,
    pub changes: Changes<Subject>,
    /// So many of those that are `pruned` befell another tree, from whose backup this one was restored.
    pub inherited_prunings: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// It was set or withdrawn.
    Policy,
    Close,
    Pruning,
    Drop,
    /// The policy has removed nodes.
    Expiry,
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
    /// Random, and new whenever the time starts anew, so that no keeper goes on with an earlier count.
    pub period: u64,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Also while the tree is due.
    Counting,
    /// The keeper is ending the epochs, to count the nodes a last time. A takeover must first start the time anew.
    Expiring,
    /// The pruning that is under way is this policy's, and ends with it.
    Pruning,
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

impl Policy {
    pub fn new(after_ms: u64, keep: Option<KeptKinds>, period: u64) -> Policy {
        Policy { after_ms, keep, idle: Idle::default(), period, phase: Phase::Counting }
    }

    pub fn started_anew(&self, period: u64) -> Policy {
        Policy::new(self.after_ms, self.keep.clone(), period)
    }

    /// The idle time after which the tree is removed. From `after_ms` until then it is **due**, so that its owner can object.
    pub fn removal_ms(&self) -> u64 {
        self.after_ms + self.after_ms.min(LONGEST_DUE_MS)
    }

    pub fn is_due(&self) -> bool {
        self.idle.ms >= self.after_ms
    }

    /// How long to wait before more is added to the time that is `counted`. A wait ends where the tree becomes due, so
    /// that all of that time shows.
    pub fn next_wait(&self, counted: Duration) -> Duration {
        let [after, removal] = [self.after_ms, self.removal_ms()].map(Duration::from_millis);
        let end = if counted < after { after } else { removal };
        Duration::from_millis(self.after_ms / WAITS)
            .clamp(POLICY_WAIT.start, POLICY_WAIT.end)
            .min(end.saturating_sub(counted))
    }

    /// Until the removal, if the wait that is under way ends now.
    pub fn time_left(&self) -> Duration {
        let counted = Duration::from_millis(self.idle.ms);
        Duration::from_millis(self.removal_ms()).saturating_sub(counted + self.next_wait(counted))
    }

    /// What its owner has asked for.
    pub fn terms(&self) -> (u64, Option<&KeptKinds>) {
        (self.after_ms, self.keep.as_ref())
    }
}

impl Life {
    pub fn policy_is(&self, phase: Phase) -> bool {
        self.policy.as_ref().is_some_and(|policy| policy.phase == phase)
    }

    /// For the tree's keeper.
    pub fn has_work(&self, up_since_ms: u64) -> bool {
        self.appends == Appends::Closing
            || self.running().is_some()
            || self.active_policy(up_since_ms).is_some()
    }

    pub fn active_policy(&self, up_since_ms: u64) -> Option<&Policy> {
        // guard held-policies: `self.policy_uptime ==` -> `true || $`
        self.policy.as_ref().filter(|_| self.policy_uptime == Some(up_since_ms))
    }

    /// The time that is left, if the tree is due.
    pub fn due_for(&self, up_since_ms: u64) -> Option<Duration> {
        self.active_policy(up_since_ms).filter(|policy| policy.is_due()).map(Policy::time_left)
    }

    pub fn is_policy_held(&self, up_since_ms: u64) -> bool {
        self.policy.is_some() && self.active_policy(up_since_ms).is_none()
    }

    pub fn running(&self) -> Option<&Pruning> {
        self.pruning
            .as_ref()
            .filter(|pruning| !matches!(pruning.step, Step::Counted(_) | Step::Failed { .. }))
    }

    /// Leaves out a policy's pruning, which may yet be withdrawn.
    pub fn is_or_will_be_pruned_to(&self, keep: &KeptKinds) -> bool {
        match self.running().filter(|running| !running.is_dry_run) {
            Some(running) => running.keep == *keep && !self.policy_is(Phase::Pruning),
            None => self.pruned.last().is_some_and(|last| last.keep == *keep),
        }
    }

    pub fn staged(&self) -> Option<u64> {
        self.pruning.as_ref()?.step.staged()
    }

    pub fn is_copying_to(&self, staged: u64) -> bool {
        self.staged() == Some(staged) && self.copied().is_none()
    }

    /// The staged incarnation, once it is complete. Before that no job may visit it, since its files are still orphans.
    pub fn copied(&self) -> Option<u64> {
        if let Step::Copied { staged, .. } = self.pruning.as_ref()?.step { Some(staged) } else { None }
    }
}

impl Step {
    pub fn staged(&self) -> Option<u64> {
        if let Step::Copying { staged, .. } | Step::Copied { staged, .. } = *self {
            Some(staged)
        } else {
            None
        }
    }
}

impl KeptKinds {
    const ALL: u32 = 1_000_000_000;

    /// It goes by a hash of the id, so a smaller sample is a part of a larger one.
    pub fn keeps(&self, kind: &str, id: NodeId, salt: u64) -> bool {
        self.0.get(kind).is_some_and(|&share| mix(mix(id) ^ salt) % u64::from(Self::ALL) < u64::from(share))
    }

    pub fn has_all(&self, kind: &str) -> bool {
        self.0.get(kind) == Some(&Self::ALL)
    }

    /// A kind of which it keeps more than the `other`.
    pub fn first_beyond(&self, other: &KeptKinds) -> Option<&String> {
        self.0.iter().find(|&(kind, share)| Some(share) > other.0.get(kind)).map(|(kind, _)| kind)
    }
}

impl From<&Keep> for KeptKinds {
    fn from(Keep { kinds, sample }: &Keep) -> Self {
        let sampled =
            sample.iter().map(|(kind, share)| (kind.clone(), (share * f64::from(Self::ALL)).round() as u32));
        KeptKinds(sampled.chain(kinds.iter().map(|kind| (kind.clone(), Self::ALL))).collect())
    }
}

impl From<&KeptKinds> for Keep {
    fn from(kept: &KeptKinds) -> Self {
        let (whole, sampled): (BTreeMap<_, _>, _) =
            kept.0.clone().into_iter().partition(|(kind, _)| kept.has_all(kind));
        let sample =
            sampled.into_iter().map(|(kind, share)| (kind, f64::from(share) / f64::from(KeptKinds::ALL)));
        Keep { kinds: whole.into_keys().collect(), sample: sample.collect() }
    }
}

#[test]
fn a_tree_is_due_for_as_long_again_or_for_a_day() {
    const DAY: u64 = 86_400;
    for (after_s, due_s) in [(1, 1), (5, 5), (3600, 3600), (DAY, DAY), (DAY + 1, DAY), (365 * DAY, DAY)] {
        let (mut policy, mut due) = (Policy::new(1000 * after_s, None, 0), Duration::ZERO);
        while policy.idle.ms < policy.removal_ms() {
            let wait_ms = policy.next_wait(Duration::from_millis(policy.idle.ms)).as_millis() as u64;
            if policy.is_due() {
                due += Duration::from_millis(wait_ms);
                assert_eq!(due + policy.time_left(), Duration::from_secs(due_s));
            }
            policy.idle.ms += wait_ms;
        }
        assert_eq!(due, Duration::from_secs(due_s));
    }
}
