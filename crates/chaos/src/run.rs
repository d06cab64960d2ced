//! One run: load and faults, healing, then the reading back.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rootline_local::{Cluster, Config, Role};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::audit::Operator;
use crate::content::LARGE_EVENTS;
use crate::faults::{Family, Injector, Network, Stripe};
use crate::history::{Entry, Recorder};
use crate::http::Api;
use crate::tokens::Tokens;
use crate::workload::{Load, Workload};

/// From the healing until every pending call has an answer and every node has served.
const RESUME_TIME: Duration = Duration::from_secs(60);
const EVERY_LEVEL_DEPTH: u32 = 70_000;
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
    pub load: Load,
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
    /// The families of faults to deal from
    #[arg(long, value_delimiter = ',', default_value = "basic,groups,links", value_name = "FAMILIES")]
    faults: Vec<Family>,
    /// Takes backups during the faults, and reads what they restore
    #[arg(long)]
    backups: bool,
    /// Keeps deleting one copy of new slots, which must cost nothing
    #[arg(long)]
    lose_copies: bool,
    /// Leaves the recovery after a rollback to the nodes
    #[arg(long)]
    auto_recover: bool,
    /// Gives the nodes a token for each right, and adds a client whose token is too weak
    #[arg(long)]
    tokens: bool,
    /// Stand-in stores to stripe over
    #[arg(long, default_value_t = 1, value_name = "N")]
    stores: usize,
    /// How many faults may be going on at once; 0 for none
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
        let LocalArgs { stores, auto_recover, .. } = self.local;
        ensure!(stores == 1 || !self.local.faults.contains(&Family::Rollbacks), "rollbacks need --stores 1");
        let stripe = |number| Stripe::start(&dir.join(format!("store-{number}")), &store_profile);
        let stripes: Vec<_> = (1..stores).map(stripe).collect::<anyhow::Result<_>>()?;
        let network = Network::start(ingest + query + compact, &stripes).await?;
        let tokens = if self.local.tokens { Tokens::random() } else { Tokens::default() };
        let config = Config {
            node_args: Vec::from_iter(auto_recover.then(|| "--auto-recover".into())),
            node_env: tokens.for_nodes(),
            fronts: network.fronts(),
            store_port: Some(network.store_port.number),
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
        let (tree, url) = (self.begin(seed, &recorder)?, urls[0].clone());
        let mut bucket = cluster.bucket();
        bucket.endpoint.extend(stripes.iter().map(|stripe| format!(",{}", stripe.url())));
        let operator = Arc::new(Operator {
            tree,
            url,
            bucket,
            tokens: tokens.clone(),
            is_away: auto_recover,
            dir: dir.into(),
            recorder: recorder.clone(),
        });
        let (families, run) = (&self.local.faults, Duration::from_secs(self.seconds));
        let injector = Injector::new(cluster, network, self.local.store_profile.clone(), operator.clone());
        let work = async {
            let api = Api::new(&urls, tokens, recorder.clone())?;
            let mut workload =
                Workload::start(api.clone(), operator.tree.clone(), &self.load, families, compact > 0, seed)
                    .await?;
            let (copy, healed) = (workload.copy_reader(), CancellationToken::new());
            let faults = async {
                let _until_healed = healed.drop_guard_ref();
                let copies =
                    async { if self.local.lose_copies { injector.lose_copies(run).await } else { Ok(()) } };
                tokio::try_join!(injector.inject(seed, families, run, overlap), copies)
            };
            let backups = async {
                if self.local.backups {
                    operator.back_up(copy, StdRng::seed_from_u64(seed), &healed).await
                } else {
                    Ok(())
                }
            };
            let load = async {
                faults.await?;
                tokio::join!(read_back(&api, workload), injector.give_nodes_time_to_serve());
                Ok(())
            };
            let relays = async {
                if self.load.trunks > 0 {
                    let is_relayed =
                        healed.run_until_cancelled(injector.until_a_path_is_relayed()).await.is_some();
                    operator.report(is_relayed, format!("whether any path was relayed: {is_relayed}"));
                }
                Ok(())
            };
            tokio::try_join!(load, backups, relays)?;
            // Nobody builds levels without a compact node, and greedy callers leave more than 90 s of work.
            if compact > 0 && !self.load.overload {
                operator
                    .check_trees(
                        self.local.lose_copies || families.iter().any(|family| family.loses_objects()),
                    )
                    .await?;
                if self.load.depth >= EVERY_LEVEL_DEPTH {
                    operator.check_levels().await;
                }
                if overlap == 0 || *families == [Family::Kills] {
                    operator.check_leftovers().await?;
                }
            }
            injector.record_health().await?;
            recorder.finish()
        };
        tokio::select! {
            result = work => result,
            result = injector.watch() => result,
        }
    }

    pub async fn against_urls(&self, seed: u64) -> anyhow::Result<()> {
        let recorder = Arc::new(Recorder::create(&self.history)?);
        let (tree, api) = (
            self.begin(seed, &recorder)?,
            Api::new(&self.url, Tokens::of_admin(self.token.as_ref()), recorder.clone())?,
        );
        let workload = Workload::start(api.clone(), tree, &self.load, &[], true, seed).await?;
        sleep(Duration::from_secs(self.seconds)).await;
        read_back(&api, workload).await;
        recorder.finish()
    }

    /// Gives the main tree's name.
    fn begin(&self, seed: u64, recorder: &Recorder) -> anyhow::Result<String> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
        recorder.record(&Entry::Began { seed, unix_ms });
        // The checker knows only this run's nodes, so the tree must be new even if the cluster is not.
        let tree =
            format!("chaos-{seed}-{unix_ms}{}", if self.load.large_events { LARGE_EVENTS } else { "" });
        eprintln!(
            "Seed {seed}: loading {tree} for {} s, recording to {}",
            self.seconds,
            self.history.display()
        );
        Ok(tree)
    }
}

async fn read_back(api: &Api, mut workload: Workload) {
    api.recorder.record(&Entry::Healed { at: api.recorder.now() });
    eprintln!("The faults are over; reading everything back");
    let healed = Instant::now();
    within(RESUME_TIME, api, workload.resume()).await;
    eprintln!("The pending calls took {:.0?}", healed.elapsed());
    if !api.give_up.is_cancelled() {
        within(READ_BACK_TIME, api, workload.read_back()).await;
    }
    api.settle().await;
}

/// Once the time is up, the work's calls give up, and each says so in the history.
async fn within(time: Duration, api: &Api, work: impl Future<Output = ()>) {
    let mut work = std::pin::pin!(work);
    if api.recorder.deadlines.timeout(time, &mut work).await.is_none() {
        api.give_up.cancel();
        work.await;
    }
}
