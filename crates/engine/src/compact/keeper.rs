//! Looks after one partition until it has nothing left to do.

use std::sync::Arc;
use std::time::Duration;

use rootline_protocol::Result;
use tokio::time::Instant;

use super::jobs::Jobs;
use super::{Compactor, policy};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::jobs::collect::Collector;

pub async fn keep(compactor: &Compactor, tree: &Arc<Tree>, number: u16) -> Result<()> {
    let (storage, partition) = (&tree.storage, tree.partition(number));
    let mut jobs = Jobs::new(partition.clone(), compactor.budgets.clone());
    let (mut collector, mut log_merged) = (Collector::new(storage.clone(), partition.key), Instant::now());

    while compactor.keeps(tree, number).await? {
        let view = match partition.prove(&Trace::default()).await {
            // Long merges outlive a short outage.
            Err(error) if error.is_retryable() && !jobs.is_idle() => continue,
            view => view?,
        };
        compactor.note_waiting(view.key, view.unmerged_since_ms());
        let log_merge = policy::log_merge(&view, log_merged.elapsed(), &storage.settings);
        if log_merge.is_some() {
            log_merged = Instant::now();
        }
        let published = jobs.has_results();
        jobs.update_manifest(&view, log_merge, u64::MAX).await?;
        let is_clean = collector.is_clean_after(&partition.known().manifest);
        if view.tail.is_empty() && is_clean && jobs.is_idle() && !published {
            break;
        }
        // What was just published may have made more due.
        if !published {
            jobs.wait(until_next_survey(storage.settings.merge_interval, log_merged)).await;
        }
    }
    Ok(())
}

fn until_next_survey(interval: Duration, log_merged: Instant) -> Duration {
    let until_due = interval.saturating_sub(log_merged.elapsed());
    if until_due.is_zero() { interval / 2 } else { until_due.min(interval / 2) }
}
