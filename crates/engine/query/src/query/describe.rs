//! A tree's totals, and the state of its partitions.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use rootline_protocol::{LevelStatus, PartitionStatus, Result, Role, TreeDescription, TreeState, TreeStatus};
use rootline_protocol::{Policy, PruneResult, PruneStatus};

use super::{Queries, kinds};
use crate::admission::Class;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::{Cut, Tree};
use crate::cluster::Roster;
use crate::format::cell_runs::{CellFile, RunsManifest, Work};
use crate::format::file::SlotKind;
use crate::format::levels::LevelsManifest;
use crate::format::life::{Appends, KeptKinds, Sizes, Step};
use crate::format::roster::Member;
use crate::format::tally::Tally;
use crate::lsm::View;
use crate::runs::span::usable;
use crate::runs::write::behind_since_ms;

pub async fn describe(queries: &Queries, tree: Arc<Tree>, trace: &Trace) -> Result<TreeDescription> {
    let admission = queries.limits.admission(Class::Scan);
    // First, so that the counts of a closed tree are final.
    let life = tree.life();
    let (policy_held, due_for) = match tree.storage.membership.get().and_then(Weak::upgrade) {
        Some(membership) if life.policy.is_some() => {
            let up_since_ms = membership.settled_up_since_ms().await;
            (life.is_policy_held(up_since_ms), life.due_for(up_since_ms))
        }
        _ => (false, None),
    };
    let asked_ms = tree.storage.runtime.unix_ms();
    let (views, runs, spans) = prove_with_levels(&tree, trace).await?;
    tree.check_ties(&views, &Cut::of(&views), trace).await?;
    let (views, kinds) = kinds::count(&admission, &tree, &views, trace).await?;
    let merge_lag_s = views.iter().map(|view| lag_s(view.unmerged_since_ms(), asked_ms)).fold(0.0, f64::max);
    let pack_lag_s = lag_s(behind_since_ms(&tree, &runs, &views, trace).await?, asked_ms);
    let tally = total(&views);
    // An append has started the time anew, even if the keeper has not noticed yet.
    let due_for =
        due_for.filter(|_| life.policy.as_ref().is_some_and(|policy| policy.idle.nodes == tally.nodes()));
    Ok(TreeDescription {
        nodes: tally.nodes(),
        max_depth: tally.max_depth,
        nodes_by_level: (0..tally.levels.len()).map(|level| tally.levels[level..].iter().sum()).collect(),
        partitions: tree.partition_count(),
        files: spans.files() + runs.file_count() + views.iter().map(|view| stored(view).0).sum::<u64>(),
        bytes: spans.bytes() + runs.bytes() + views.iter().map(|view| stored(view).1).sum::<u64>(),
        state: match life.appends {
            Appends::Open => TreeState::Open,
            Appends::Closing => TreeState::Closing,
            _ if life.running().is_some_and(|pruning| !pruning.is_dry_run) => TreeState::Pruning,
            _ if life.pruned.is_empty() => TreeState::Closed,
            _ => TreeState::Pruned,
        },
        policy: life.policy.as_ref().map(|policy| Policy {
            after_s: policy.after_ms / 1000,
            drop: policy.keep.is_none(),
            keep: policy.keep.as_ref().map(Into::into),
        }),
        policy_held,
        policy_due: due_for.is_some(),
        policy_due_s: due_for.map(|left| left.as_secs()),
        pruned: life.pruned.last().map(|pruned| prune_status(&pruned.keep, false, Some(pruned.sizes))),
        prune_failure: match life.pruning.as_ref().map(|pruning| &pruning.step) {
            Some(Step::Failed { message, .. }) => Some(message.clone()),
            _ => None,
        },
        created_ms: life.created_ms,
        last_write_ms: views.iter().map(|view| last_write_ms(view)).max().filter(|&ms| ms > 0),
        merge_lag_s,
        pack_lag_s,
        kinds_truncated: kinds.has_more,
        events_by_kind: kinds.events,
    })
}

pub fn prune_status(keep: &KeptKinds, dry_run: bool, sizes: Option<Sizes>) -> PruneStatus {
    let result = sizes.map(|Sizes { nodes_before, nodes_kept, bytes_before, bytes_kept }| PruneResult {
        nodes_before,
        nodes_kept,
        bytes_before,
        bytes_kept,
    });
    PruneStatus { keep: keep.into(), dry_run, result }
}

pub async fn status(tree: Arc<Tree>, roster: &Roster, trace: &Trace) -> Result<TreeStatus> {
    let asked_ms = tree.storage.runtime.unix_ms();
    let status = |view: &Arc<View>| PartitionStatus {
        partition: view.key.number,
        owner: tree.keeper(roster, Role::Ingest, view.key.number).map(|keeper| keeper.url.clone()),
        compactor: tree.keeper(roster, Role::Compact, view.key.number).map(|keeper| keeper.url.clone()),
        nodes: view.tally().nodes(),
        runs: view.manifest.runs.len() as u64,
        log_slots: view.tail.len() as u64,
        merge_lag_s: lag_s(view.unmerged_since_ms(), asked_ms),
    };
    let (views, runs, spans) = prove_with_levels(&tree, trace).await?;
    let partitions = views.iter().map(status).collect();
    let [lowest, _, top_level, _] = tree.storage.settings.stored_levels;
    // All the old spans show as the lowest of their levels.
    let old = spans.has_begun().then(|| LevelStatus {
        level: lowest,
        spans: spans.levels.iter().map(|level| level.table.rows()).sum(),
        files: spans.files(),
        bytes: spans.bytes(),
        builders: Vec::new(),
    });
    let pack_lag_s = lag_s(behind_since_ms(&tree, &runs, &views, trace).await?, asked_ms);
    let packer = builders(&runs, roster, |_| true).next().or(tree.keeper(roster, Role::Compact, 0));
    Ok(TreeStatus {
        partitions,
        recoveries: views.iter().filter_map(|view| view.last_recovery()).collect(),
        levels: tiers(&runs, top_level, roster).into_iter().chain(old).collect(),
        packer: packer.map(|member| member.url.clone()),
        pack_lag_s,
    })
}

fn builders<'a>(
    manifest: &RunsManifest,
    roster: &'a Roster,
    does: impl Fn(&Work) -> bool,
) -> impl Iterator<Item = &'a Member> {
    let claims = manifest.jobs.claims.iter().filter(move |claim| does(&claim.work));
    claims.filter_map(|claim| roster.serving().iter().find(|member| member.id == claim.holder))
}

/// Each tier of runs shows as a level, and then the spine as the skiptree's level of its tops.
fn tiers(manifest: &RunsManifest, top_level: u32, roster: &Roster) -> Vec<LevelStatus> {
    let tier_above = |inputs: &[u64]| inputs.iter().filter_map(|&id| Some(manifest.run(id)?.tier + 1)).max();
    let tier_made_by = |work: &Work| match work {
        Work::Window(_) | Work::History(_) => Some(0),
        Work::Merge { inputs, .. } => tier_above(inputs),
        _ => None,
    };
    let urls = |tier| {
        builders(manifest, roster, |work| tier_made_by(work) == tier)
            .map(|member| member.url.clone())
            .collect()
    };
    let of_tier = |tier: u8| {
        let runs = manifest.runs.iter().filter(|run| run.tier == tier);
        let merges = manifest.merges.iter().filter(|merge| tier_above(&merge.inputs) == Some(tier));
        let files = runs.clone().flat_map(|run| &run.files).chain(merges.flat_map(|merge| &merge.output));
        LevelStatus {
            level: tier.into(),
            spans: runs.count() as u64,
            files: files.clone().count() as u64,
            bytes: files.map(CellFile::bytes).sum(),
            builders: urls(Some(tier)),
        }
    };
    let spine = LevelStatus {
        level: top_level,
        spans: manifest.spine.rows(),
        files: manifest.spine.file_count() + manifest.trunks.files,
        bytes: manifest.spine.bytes() + manifest.trunks.bytes,
        builders: urls(None),
    };
    let begun = manifest.merges.iter().filter_map(|merge| tier_above(&merge.inputs));
    let tiers = BTreeSet::from_iter(manifest.runs.iter().map(|run| run.tier).chain(begun).chain([0]));
    tiers.into_iter().map(of_tier).chain([spine]).collect()
}

/// With the manifests of the runs and of the old spans. One that is damaged counts as empty.
async fn prove_with_levels(
    tree: &Tree,
    trace: &Trace,
) -> Result<(Vec<Arc<View>>, Arc<RunsManifest>, Arc<LevelsManifest>)> {
    let [of_partitions, of_runs, of_spans] = [(); 3].map(|()| trace.fork());
    let runs = async {
        let read = tree.runs_manifest.reload(&of_runs).await.map_err(Fault::from);
        Ok(usable(tree, read)?.unwrap_or_default())
    };
    let spans = async {
        if !tree.may_have_spans() {
            return Ok(Arc::default());
        }
        let read = tree.levels_manifest.reload(&of_spans).await.map_err(Fault::from);
        Ok(usable(tree, read)?.unwrap_or_default())
    };
    tokio::try_join!(tree.prove_all(&of_partitions), runs, spans)
}

/// A partition's files and their bytes. Fences hold nothing, so they count no more in the log than once merged.
fn stored(view: &View) -> (u64, u64) {
    // guard fences-are-no-files: `== SlotKind::Commit` -> `!= SlotKind::Close`
    let commits = view.tail.iter().filter(|slot| slot.header.kind == SlotKind::Commit);
    commits.fold(view.manifest.stored(), |(files, bytes), slot| (files + 1, bytes + slot.bytes))
}

fn last_write_ms(view: &View) -> u64 {
    view.tail.last().map_or(view.manifest.floor_ms(), |slot| slot.header.written_ms)
}

fn total(views: &[Arc<View>]) -> Tally {
    let mut total = Tally::default();
    views.iter().for_each(|view| total.add_nodes(&view.tally()));
    total
}

/// Zero only if nothing waits. It counts up to the call, since the manifests know nothing of the work that is done after it.
fn lag_s(since_ms: Option<u64>, asked_ms: u64) -> f64 {
    since_ms.map_or(0.0, |since| asked_ms.saturating_sub(since).max(1) as f64 / 1000.0)
}
