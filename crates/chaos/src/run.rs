//! One run: load and faults, healing, then the reading back.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use rootline_local::{Cluster, Config, Role};
use tokio::time::sleep;

use crate::content::LARGE_EVENTS;
use crate::faults::{Injector, Proxy};
use crate::history::{Entry, Recorder};
use crate::http::Api;
use crate::workload::{Load, Workload};

/// From the healing until every pending call has an answer and every node has served.
const RESUME_TIME: Duration = Duration::from_secs(60);
const READ_BACK_TIME: Duration = Duration::from_secs(600);

#[derive(clap::Args, Debug)]
pub struct RunArgs {
    /// Picks the faults and the clients' choices [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How long load and faults go on
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Where the record goes
    #[arg(long, default_value = "chaos-history.jsonl", value_name = "FILE")]
    pub history: PathBuf,
    #[command(flatten)]
    load: Load,
    /// An ingest or query node of a running cluster, whose faults are up to you. Give several
    #[arg(long, value_delimiter = ',', conflicts_with = "LocalArgs")]
    pub url: Vec<String>,
    /// An admin token for that cluster
    #[arg(long, env = "ROOTLINE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten, next_help_heading = "Local cluster")]
    pub local: LocalArgs,
}

#[derive(clap::Args, Debug)]
pub struct LocalArgs {
    /// Holds the data and logs [default: a temporary folder, kept only if the run fails]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// How many faults may be going on at once
    #[arg(long, default_value_t = 2, value_name = "N")]
    overlap: usize,
    #[arg(long, default_value = "s3", value_parser = ["s3", "new-bucket", "one-write-a-second", "instant"])]
    store_profile: String,
    #[arg(long, default_value_t = 3, value_name = "N")]
    ingest: usize,
    #[arg(long, default_value_t = 2, value_name = "N")]
    query: usize,
    #[arg(long, default_value_t = 2, value_name = "N")]
    compact: usize,
    /// Each node's memory budget; a small one makes caches miss
    #[arg(long, default_value = "512MiB", value_name = "SIZE")]
    memory: String,
}

impl RunArgs {
    pub async fn against_local_cluster(&self, seed: u64, dir: &Path) -> anyhow::Result<()> {
        let LocalArgs { overlap, ingest, query, compact, ref store_profile, ref memory, .. } = self.local;
        let (store_profile, memory) = (store_profile.clone(), Some(memory.clone()));
        let proxies = try_join_all((0..ingest + query + compact).map(|_| Proxy::start())).await?;
        let config = Config {
            fronts: proxies.iter().map(|proxy| proxy.front.clone()).collect(),
            ingest,
            query,
            compact,
            store_profile,
            memory,
            ..Config::new(std::env::current_exe()?, dir)
        };
        let cluster = Cluster::start(config).await?;
        let urls = [cluster.urls(Role::Ingest), cluster.urls(Role::Query)].concat();
        let recorder = Arc::new(Recorder::create(&self.history)?);
        let injector = Injector::new(cluster, proxies, self.local.store_profile.clone(), recorder.clone());
        let faults = injector.inject(seed, Duration::from_secs(self.seconds), overlap);
        tokio::select! {
            result = self.record(seed, &urls, recorder, faults) => result,
            result = injector.watch() => result,
        }
    }

    pub async fn against_urls(&self, seed: u64) -> anyhow::Result<()> {
        let faults = async {
            sleep(Duration::from_secs(self.seconds)).await;
            Ok(())
        };
        self.record(seed, &self.url, Arc::new(Recorder::create(&self.history)?), faults).await
    }

    async fn record(
        &self,
        seed: u64,
        urls: &[String],
        recorder: Arc<Recorder>,
        faults: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
        recorder.record(&Entry::Began { seed, unix_ms });
        let api = Api::new(urls, self.token.clone(), recorder.clone())?;
        // The checker knows only this run's nodes, so the tree must be new even if the cluster is not.
        let tree =
            format!("chaos-{seed}-{unix_ms}{}", if self.load.large_events { LARGE_EVENTS } else { "" });
        eprintln!(
            "Seed {seed}: loading {tree} for {} s, recording to {}",
            self.seconds,
            self.history.display()
        );
        let mut workload = Workload::start(api.clone(), tree, &self.load, seed).await?;
        faults.await?;

        recorder.record(&Entry::Healed { at: recorder.now() });
        eprintln!("The faults are over; reading everything back");
        within(RESUME_TIME, &api, workload.resume()).await;
        if !api.give_up.is_cancelled() {
            within(READ_BACK_TIME, &api, workload.read_back()).await;
        }
        api.settle().await;
        recorder.finish()
    }
}

/// Once the time is up, the work's calls give up, and each says so in the history.
async fn within(time: Duration, api: &Api, work: impl Future<Output = ()>) {
    let mut work = std::pin::pin!(work);
    if tokio::time::timeout(time, &mut work).await.is_err() {
        api.give_up.cancel();
        work.await;
    }
}
