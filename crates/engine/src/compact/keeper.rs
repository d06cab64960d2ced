//! Looks after one partition, or a tree's pack index, until it has nothing left to do.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use rootline_protocol::Result;
use tokio::time::Instant;

use super::collect::Collector;
use super::jobs::{Intake, Jobs, Output};
use super::merge::merge;
use super::{Compactor, Nudger, policy};
use crate::format::manifest::{Claim, Manifest};
use crate::format::names::PACKS;
use crate::packs::{Crew, Packer, Window, has_unpacked_runs, unpacked_since_ms};
use crate::store::Trace;
use crate::tree::{Partition, Tree, View};

pub async fn keep(compactor: &Compactor, tree: &Arc<Tree>, number: u16) -> Result<()> {
    let (context, partition) = (&tree.context, tree.partition(number));
    let Compactor { membership, messenger, .. } = compactor;
    let mut keeper = Keeper {
        compactor,
        tree,
        partition: partition.clone(),
        last_intake: Instant::now(),
        packer: Arc::new(Packer::new(Crew::new(tree.clone(), membership.clone(), messenger.clone())).into()),
        to_packer: Nudger::new(membership.clone(), messenger.clone(), tree.clone(), Some(PACKS)),
    };
    let (mut jobs, mut collector) =
        (Jobs::new(partition.clone()), Collector::new(context.clone(), partition.key));

    while compactor.keeps(tree, number).await? {
        let survey = if number == PACKS { keeper.survey_packs().await } else { keeper.survey_log().await };
        let Survey { view, intake, packed_until, is_settled } = match survey {
            // Long merges outlive a short outage.
            Err(error) if error.is_retryable() && !jobs.is_idle() => continue,
            survey => survey?,
        };
        if intake.is_some() {
            keeper.last_intake = Instant::now();
        }
        let published = jobs.has_results();
        jobs.update_manifest(&view, intake, packed_until).await?;
        let is_clean = collector.is_clean_after(&partition.known().manifest);
        if is_settled && is_clean && jobs.is_idle() && !published {
            break;
        }
        // What was just published may have made more due.
        if !published {
            jobs.wait(keeper.until_next_survey()).await;
        }
    }
    Ok(())
}

struct Keeper<'a> {
    compactor: &'a Compactor,
    tree: &'a Arc<Tree>,
    partition: Arc<Partition>,
    last_intake: Instant,
    packer: Arc<tokio::sync::Mutex<Packer>>,
    to_packer: Arc<Nudger>,
}

struct Survey {
    view: Arc<View>,
    intake: Option<Intake>,
    /// Runs up to this slot may be merged.
    packed_until: u64,
    /// Nothing is waiting to be taken in, here or by the packer.
    is_settled: bool,
}

impl Keeper<'_> {
    async fn survey_log(&self) -> Result<Survey> {
        let (context, trace, packs) =
            (self.tree.context.clone(), Trace::default(), self.tree.partition(PACKS));
        let view = self.partition.prove(&trace).await?;
        self.compactor.note_waiting(view.key, view.unmerged_since_ms());

        // Merges are only put off for the packer's sake, so they go ahead if its manifest is damaged.
        let packs = crate::packs::read::usable(self.tree, packs.view(&trace).await.map_err(Into::into))?;
        let packing = packs.as_ref().map(|packs| &packs.manifest.packing);
        let is_packed = packing.is_none_or(|packing| !has_unpacked_runs(&view, packing));
        if !is_packed {
            self.to_packer.nudge();
        }
        let packed_until = packing
            .filter(|packing| !packing.rebuilding)
            .map_or(u64::MAX, |packing| packing.cursor(view.key.number));

        let intake = policy::log_merge(&view, self.last_intake.elapsed(), &context.settings).map(|slots| {
            let view = view.clone();
            let start = move |claim, _: &Manifest| {
                merge(context, view, Vec::new(), claim).map_ok(Output::Merged).boxed()
            };
            Intake { slots, start: Box::new(start) }
        });
        Ok(Survey { is_settled: is_packed && view.tail.is_empty(), view, intake, packed_until })
    }

    async fn survey_packs(&self) -> Result<Survey> {
        let trace = Trace::default();
        let (views, ()) = futures::try_join!(self.tree.manifests(), self.partition.reload_manifest(&trace))?;
        let view = self.partition.view(&trace).await?;
        let (packing, slots) = (&view.manifest.packing, view.manifest.floor..view.manifest.floor + 1);
        let is_settled = !packing.rebuilding && !views.iter().any(|view| has_unpacked_runs(view, packing));
        self.compactor
            .note_waiting(view.key, views.iter().filter_map(|view| unpacked_since_ms(view, packing)).min());
        let is_due = !view.manifest.is_claimed(&slots)
            && self.packer.try_lock().is_ok_and(|packer| packer.is_rested())
            && (packing.rebuilding || !Window::choose(self.tree, &views, packing).is_empty());

        let packer = self.packer.clone();
        let start = move |claim: Claim, manifest: &Manifest| {
            let packing = manifest.packing.clone();
            async move { packer.lock().await.run(&views, &packing, &claim).await.map(Output::Packed) }.boxed()
        };
        let intake = is_due.then(|| Intake { slots, start: Box::new(start) });
        Ok(Survey { view, intake, packed_until: u64::MAX, is_settled })
    }

    fn until_next_survey(&self) -> Duration {
        let interval = self.tree.context.settings.merge_interval;
        let until_due = interval.saturating_sub(self.last_intake.elapsed());
        if until_due.is_zero() { interval / 2 } else { until_due.min(interval / 2) }
    }
}
