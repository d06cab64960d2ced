//! Offers more than the cluster can take for the middle third of a phase, whatever it answers.

use anyhow::Result;

use super::Bench;
use crate::report::PhaseReport;
use crate::traffic::{Crew, Pace};

/// What there is more of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SurgeIn {
    /// Larger batches
    Nodes,
    /// More frequent batches
    Batches,
    /// More writers, which all connect at once
    Writers,
}

impl Bench<'_> {
    /// Each third has writers of its own, and those of the surge leave with whatever they could not save. So
    /// the load really falls, and what follows is the cluster's recovery and not the writers' catching up.
    pub(super) async fn surge(&self) -> Result<PhaseReport> {
        let args = self.args;
        let (warmup, third) = (f64::from(args.warmup), f64::from(args.seconds) / 3.0);
        let (window, surge) = (warmup..warmup + 3.0 * third, warmup + third..warmup + 2.0 * third);
        let (count, rate) =
            (args.shard.share(args.writers) as usize, args.rate() as f64 / args.writers as f64);
        let calm = Crew::of(count, Pace::Steady(rate), args.batch_interval_s());
        let (pace, factor) = (Pace::Steady(rate * args.surge), args.surge);
        let crowd = match args.surge_in {
            SurgeIn::Nodes => Crew { pace, ..calm.clone() },
            SurgeIn::Batches => Crew { pace, interval_s: calm.interval_s / factor, ..calm.clone() },
            SurgeIn::Writers => {
                Crew { writers: 0..(count as f64 * factor).ceil() as usize, is_sudden: true, ..calm.clone() }
            }
        };
        let crews = vec![
            Crew { life_s: 0.0..surge.start, ..calm.clone() },
            Crew { life_s: surge.clone(), gives_up: true, ..crowd },
            Crew { life_s: surge.end..window.end, ..calm },
        ];
        let live = self.live_with(crews, window.clone()).await?;
        live.write().await?;

        let mut report = PhaseReport::default();
        report.surge(&self.of_all(&live.acks).await?, surge, args.rate() as f64, factor);
        Ok(report)
    }
}
