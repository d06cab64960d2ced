//! A descriptor's life in format 8, which had no revisions, and no periods or phases of a policy.

use serde::Deserialize;

use crate::format::changes::Changes;
use crate::format::life::{Appends, Idle, KeptKinds, Life, Policy, Pruned, Pruning};

#[derive(Deserialize)]
pub struct OldLife {
    created_ms: Option<u64>,
    appends: Appends,
    policy: Option<(u64, Option<KeptKinds>, Idle)>,
    pruning: Option<Pruning>,
    pruned: Vec<Pruned>,
    is_sized: bool,
    policy_uptime: Option<u64>,
}

impl From<OldLife> for Life {
    fn from(old: OldLife) -> Life {
        let OldLife { created_ms, appends, policy, pruning, pruned, is_sized, policy_uptime } = old;
        let policy = policy.map(|(after_ms, keep, idle)| Policy { idle, ..Policy::new(after_ms, keep, 0) });
        let (changes, inherited_prunings) = (Changes::default(), 0);
        Life {
            created_ms,
            appends,
            policy,
            pruning,
            pruned,
            is_sized,
            policy_uptime,
            changes,
            inherited_prunings,
        }
    }
}
