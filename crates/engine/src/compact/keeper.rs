//! Looks after one partition until it has nothing left to do.

use std::sync::Arc;

use rootline_protocol::Result;
use tokio::time::Instant;

use super::{Chore, Compactor, jobs, policy};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::manifest::Manifest;
use crate::jobs::{Search, Worker, holder};
use crate::levels;
use crate::lsm::View;

/// A partition that wakes up has this many merges before a light log has to wait longer.
const PROMPT_MERGES: u32 = 3;

pub async fn keep(compactor: &Arc<Compactor>, tree: &Arc<Tree>, number: u16) -> Result<()> {
    let (storage, partition) = (&tree.storage, tree.partition(number));
    let mut worker =
        Worker::new(storage.clone(), partition.key.folder(), holder(&compactor.membership.me.url));
    let (mut search, mut log_merged) = (Search::new(storage.clone(), partition.key.folder()), Instant::now());
    let (mut floor, mut log_merges) = (0, 0);

    while compactor.keeps(tree, number).await? {
        let view = match partition.prove(&Trace::default()).await {
            // Long merges outlive a short outage.
            Err(error) if error.is_retryable() && !worker.is_idle() => continue,
            view => view?,
        };
        compactor.note_waiting(tree, view.key, view.unmerged_since_ms());
        let (settings, is_light) = (&storage.settings, policy::is_light(&view, &storage.settings));
        let interval = match is_light && log_merges >= PROMPT_MERGES {
            true => settings.light_merge_interval.max(settings.merge_interval),
            false => settings.merge_interval,
        };
        let log_merge = policy::log_merge(&view, log_merged.elapsed() >= interval, settings);
        if log_merge.is_some() {
            (log_merged, log_merges) = (Instant::now(), log_merges + 1);
        }
        let held_from = levels::cursor(tree, number).await;
        let next =
            |manifest: &Manifest| policy::next_work(manifest, &log_merge, held_from, &storage.settings);
        let start = |manifest: &Manifest, claim| {
            let view = View { manifest: Arc::new(manifest.clone()), ..View::clone(&view) };
            jobs::run(partition.files(), compactor.budgets.clone(), view, tree.levels(), claim)
        };
        // A partition has one keeper, so any other member's claim is lost.
        if let Some(manifest) = worker.update(&*view.manifest, |_, _| true, next, start).await? {
            partition.install_manifest(manifest);
        }
        let known = partition.known();
        if std::mem::replace(&mut floor, known.manifest.floor) != floor {
            compactor.request(Chore::Levels { tree: tree.name.clone() });
        }
        if known.manifest.may_have_packs {
            compactor.request(Chore::Packs(partition.key));
        }
        let is_held = policy::run_merge(&known.manifest, u64::MAX, &storage.settings).is_some();
        let is_settled =
            worker.collect(&known.manifest) && known.tail.is_empty() && worker.is_idle() && !is_held;
        if search.is_over(&*known.manifest, is_settled) {
            break;
        }
        let longest = settings.merge_interval / if is_light { 1 } else { 2 };
        let until_due = interval.saturating_sub(log_merged.elapsed());
        worker.wait(if until_due.is_zero() { longest } else { until_due.min(longest) }).await;
    }
    Ok(())
}
