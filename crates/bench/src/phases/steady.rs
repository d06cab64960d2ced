//! Phases with steady traffic: a warm-up, then a measured window, perhaps with a fault in it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rootline_protocol::Format;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::Bench;
use super::faults::Fault;
use crate::report::{AppendTally, PhaseReport, QueryTally};
use crate::traffic::{Leaves, Pace, Writers};
use crate::tree::Kinds;

/// The writers of one phase, if it has any, and the leaves that they feed.
pub struct Live {
    writers: Option<Arc<Writers>>,
    pub leaves: Arc<Leaves>,
    pub acks: Arc<Mutex<AppendTally>>,
    pub start: Instant,
    pub stop: CancellationToken,
}

impl Live {
    /// Writes until `stop`.
    pub async fn write(&self) -> Result<()> {
        let Some(writers) = &self.writers else { return Ok(()) };
        writers.run(&self.leaves, &self.acks, self.start, &self.stop).await
    }

    pub async fn until(&self, seconds: f64) {
        sleep_until(self.start + Duration::from_secs_f64(seconds)).await;
    }
}

impl Bench<'_> {
    pub(super) async fn live(&self, pace: Option<Pace>, window: Range<f64>) -> Result<Live> {
        let count = self.args.shard.share(self.args.writers);
        let writers = match pace {
            Some(pace) => Some(Writers::open(self.target, &self.tree, count, pace).await?),
            None => None,
        };
        let leaves = Leaves::new(&self.tree, writers.clone());
        let acks = Arc::new(Mutex::new(AppendTally::new(count as usize, window)));
        Ok(Live { writers, leaves, acks, start: Instant::now(), stop: CancellationToken::new() })
    }

    pub(super) async fn steady(
        &self,
        pace: Option<Pace>,
        asks: Option<(Kinds, Format)>,
        fault: Option<Fault>,
    ) -> Result<PhaseReport> {
        let clients = self.target.queriers(self.args.shard.share(self.args.queriers))?;
        let (warmup, seconds) = (f64::from(self.args.warmup), f64::from(self.args.seconds));
        let window = warmup..warmup + seconds;
        let trouble = warmup + seconds / 3.0..warmup + seconds * 2.0 / 3.0;
        let answers = Arc::new(Mutex::new(QueryTally::new(window.clone(), trouble.clone())));
        let live = self.live(pace, window.clone()).await?;
        live.acks.lock().trouble_s = trouble.start;
        let ask = async {
            let Some((kinds, format)) = asks else { return Ok(()) };
            let queriers = self.queriers(&live.leaves.tree, kinds, format);
            queriers.run(clients, &live.leaves, &answers, live.start, &live.stop).await
        };
        let direct = async {
            if let Some(fault) = fault {
                live.until(trouble.start).await;
                fault.begin(self.target).await?;
                live.until(trouble.end).await;
                fault.end(self.target).await?;
            }
            live.until(window.end).await;
            live.stop.cancel();
            Ok(())
        };
        tokio::try_join!(live.write(), ask, direct)?;

        let (mut report, answers, acks) = (PhaseReport::default(), answers.lock(), live.acks.lock());
        if asks.is_some() {
            report.queries(&answers);
        }
        if pace.is_some() {
            report.appends(&acks);
        }
        if let Some(Pace::Steady(_)) = pace {
            report.unsent_batches(&acks);
        }
        if fault.is_some() {
            report.queries_in_fault(&answers);
        }
        if fault.is_some() && pace.is_some() {
            report.appends_in_fault(&acks);
        }
        Ok(report)
    }

    /// Writers alone.
    pub(super) async fn ingest(&self, pace: Option<Pace>) -> Result<PhaseReport> {
        let before = self.target.ingest_metrics().await;
        let mut report = self.steady(pace, None, None).await?;
        report.parents(&before, &self.target.ingest_metrics().await);
        Ok(report)
    }
}
