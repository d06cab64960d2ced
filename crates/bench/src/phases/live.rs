//! The writers of one phase, if it has any, and the leaves that they feed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::Bench;
use crate::report::AppendTally;
use crate::traffic::{Crew, Leaves, Pace, Writers};

pub struct Live<'a> {
    bench: &'a Bench<'a>,
    /// Those that are not sudden have their streams already.
    crews: Mutex<Vec<(Crew, Option<Arc<Writers>>)>>,
    pub leaves: Arc<Leaves>,
    pub acks: Arc<Mutex<AppendTally>>,
    pub start: Instant,
    pub stop: CancellationToken,
}

impl Live<'_> {
    /// Writes until `stop`.
    pub async fn write(&self) -> Result<()> {
        let crews = std::mem::take(&mut *self.crews.lock());
        try_join_all(crews.into_iter().map(|(crew, writers)| self.work(crew, writers))).await.map(drop)
    }

    pub async fn until(&self, seconds: f64) {
        match Duration::try_from_secs_f64(seconds) {
            Ok(time) => sleep_until(self.start + time).await,
            Err(_infinite) => std::future::pending().await,
        }
    }

    async fn work(&self, crew: Crew, writers: Option<Arc<Writers>>) -> Result<()> {
        let (life_s, gives_up, stop) = (crew.life_s.clone(), crew.gives_up, self.stop.child_token());
        let write = async {
            if stop.run_until_cancelled(self.until(life_s.start)).await.is_none() {
                return Ok(());
            }
            let writers = match writers {
                Some(writers) => writers,
                None => {
                    let writers =
                        Writers::open(self.bench.target, &self.bench.tree, crew, &self.acks).await?;
                    self.acks.lock().opened_s = self.start.elapsed().as_secs_f64();
                    writers
                }
            };
            self.leaves.draw_from(&writers);
            writers.run(&self.leaves, &self.acks, self.start, &stop).await
        };
        let end = async {
            self.until(life_s.end).await;
            stop.cancel();
            if !gives_up {
                std::future::pending().await
            }
        };
        tokio::select! { written = write => written, () = end => Ok(()) }
    }
}

impl Bench<'_> {
    pub(super) async fn live(&self, pace: Option<Pace>, window: Range<f64>) -> Result<Live<'_>> {
        let count = self.args.shard.share(self.args.writers) as usize;
        let crews = |pace| self.crews(Crew::of(count, pace, self.args.batch_interval_s()));
        self.live_with(pace.map_or_else(Vec::new, crews), window).await
    }

    pub(super) async fn live_with(&self, planned: Vec<Crew>, window: Range<f64>) -> Result<Live<'_>> {
        let count = planned.iter().map(|crew| crew.writers.end).max().unwrap_or(0);
        let (acks, mut crews) = (Arc::new(Mutex::new(AppendTally::new(count, window))), Vec::new());
        for crew in planned {
            let writers = match crew.is_sudden {
                true => None,
                false => Some(Writers::open(self.target, &self.tree, crew.clone(), &acks).await?),
            };
            crews.push((crew, writers));
        }
        let (leaves, stop) = (Leaves::new(&self.tree), CancellationToken::new());
        self.target.board.meet().await?;
        Ok(Live { bench: self, crews: Mutex::new(crews), leaves, acks, start: Instant::now(), stop })
    }

    fn crews(&self, all: Crew) -> Vec<Crew> {
        let end_s = f64::from(self.args.warmup) + f64::from(self.args.seconds);
        let every_s = self.args.restart_every.map_or(end_s, f64::from);
        let crews = if self.args.uneven { all.uneven() } else { vec![all] };
        crews.into_iter().flat_map(|crew| crew.restarting(every_s, end_s)).collect()
    }
}
