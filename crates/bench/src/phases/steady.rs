//! Phases with steady traffic: a warm-up, then a measured window, perhaps with a fault in it.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use super::Bench;
use super::faults::Fault;
use crate::report::{PhaseReport, QueryTally};
use crate::traffic::{Pace, Queriers};

impl Bench<'_> {
    pub(super) async fn steady(
        &self,
        pace: Option<Pace>,
        queriers: Option<Arc<Queriers>>,
        fault: Option<Fault>,
    ) -> Result<PhaseReport> {
        let clients = self.target.queriers(self.args.queriers, self.args.shard)?;
        let (warmup, seconds) = (f64::from(self.args.warmup), f64::from(self.args.seconds));
        let window = warmup..warmup + seconds;
        let trouble = warmup + seconds / 3.0..warmup + seconds * 2.0 / 3.0;
        let answers = Arc::new(Mutex::new(QueryTally::new(window.clone(), trouble.clone())));
        let live = self.live(pace, window.clone()).await?;
        live.acks.lock().trouble_s = trouble.start;
        let ask = async {
            let Some(queriers) = &queriers else { return Ok(()) };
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
        let link = self.target.link.as_ref().map(|link| &link.from_nodes);
        let carried_before = link.map_or(0, |link| link.carried_bytes());
        tokio::try_join!(live.write(), ask, direct)?;
        let own_answers = answers.lock().answered;

        let (answers, acks) = (self.of_all(&answers).await?, self.of_all(&live.acks).await?);
        let mut report = PhaseReport::default();
        report.times(live.start, &window);
        if queriers.is_some() {
            report.queries(&answers);
        }
        if let Some(link) = link.filter(|_| own_answers > 0.0) {
            let bytes = (link.carried_bytes() - carried_before) as f64 / own_answers;
            let in_order_s = self.args.shard.share(self.args.queriers) as f64 * bytes / link.bytes_per_s;
            report.row("link", [("mb_per_query", bytes / 1e6), ("all_in_order_ms", in_order_s * 1e3)]);
        }
        if pace.is_some() {
            report.appends(&acks);
            report.course_of_appends(&acks);
        }
        if let Some(Pace::Steady(_)) = pace {
            report.unsent_batches(&acks, self.args.batch_interval_s());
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
