//! The cluster under test: one that this run starts, or one that runs already.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use rootline_client::{Client, Options};
use rootline_local::{Cluster, Config, Role};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::sync::{Mutex, MutexGuard};

use crate::args::Shard;
use crate::board::Board;
use crate::link::Link;
use crate::{Args, scratch};

/// A request that has no answer after this long, retries included, fails the run.
const DEADLINE: Duration = Duration::from_secs(300);
/// Long enough for a cluster to drop its dead members.
const SETTLING: Duration = Duration::from_secs(10);

pub struct Target {
    pub tree: String,
    /// For the ingest nodes. It also takes the benchmark's own questions, which must not warm a query node.
    pub ingest: Client,
    /// For watching the tree's lags: the nodes that `--url` names, or a local cluster's ingest nodes.
    pub watcher: Client,
    pub compress: bool,
    pub in_flight: Option<u8>,
    ingest_urls: Vec<String>,
    /// Over the link, if there is one.
    pub query_urls: Vec<String>,
    pub link: Option<Arc<Link>>,
    pub stores: Stores,
    pub board: Board,
    pub local: Option<Local>,
    options: Options,
}

pub struct Local {
    cluster: Mutex<Cluster>,
    pub dir: PathBuf,
    /// After `cluster`, so that the processes end before their folder goes.
    _scratch: Option<TempDir>,
}

impl Target {
    pub async fn open(args: &Args) -> Result<Target> {
        let (token, ca_file) = (args.token.clone(), args.ca_file.clone());
        let options = Options { token, ca_file, deadline: DEADLINE, ..Options::default() };
        let (local, [ingest_urls, query_urls, store_urls]) = if args.url.is_empty() {
            let local = Local::start(args).await?;
            let cluster = local.cluster().await;
            let urls = [Role::Ingest, Role::Query, Role::Store].map(|role| cluster.urls(role));
            drop(cluster);
            (Some(local), urls)
        } else {
            let [ingest, query] = discover(&args.url, &options).await?;
            (None, [ingest, query, args.store_url.clone()])
        };
        let link = args.link_rate.map(|bits| Link::new(bits, Duration::from_millis(args.link_delay.into())));
        let query_urls = match &link {
            Some(link) => try_join_all(query_urls.iter().map(|url| link.to(url))).await?,
            None => query_urls,
        };
        let ingest = Client::with_options(&ingest_urls.join(","), options.clone())?.with_disk_cache(None);
        let watched = if args.url.is_empty() { &ingest_urls } else { &args.url };
        let watcher = Client::with_options(&watched.join(","), options.clone())?;
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(30));
        let mut usual = Value::Object(args.store_faults.clone());
        usual["profile"] = args.store_profile.as_str().into();
        let stores = Stores { http: http.build()?, urls: store_urls, usual };
        let tree = args.tree_name();
        let board = Board::open(ingest.fork(), &tree, args.shard, &args.run).await?;
        Ok(Target {
            tree,
            ingest,
            watcher,
            compress: args.compress,
            in_flight: args.in_flight,
            ingest_urls,
            query_urls,
            link,
            stores,
            board,
            local,
            options,
        })
    }

    /// The same cluster, for another tree that only this generator writes.
    pub fn for_tree(&self, tree: &str) -> Target {
        Target {
            tree: tree.into(),
            ingest: self.ingest.clone(),
            watcher: self.watcher.clone(),
            compress: self.compress,
            in_flight: self.in_flight,
            ingest_urls: self.ingest_urls.clone(),
            query_urls: self.query_urls.clone(),
            link: self.link.clone(),
            stores: self.stores.clone(),
            board: self.board.alone(),
            local: None,
            options: self.options.clone(),
        }
    }

    pub async fn ingest_and_compact_urls(&self) -> Result<Vec<String>> {
        let members = self.watcher.cluster_status().await?.members.into_iter();
        let writers = members.filter(|member| member.role != rootline_protocol::Role::Query);
        Ok(writers.map(|member| member.url).collect())
    }

    /// This machine's address on the network that the ingest nodes are on.
    pub async fn own_address(&self) -> Result<IpAddr> {
        let url = reqwest::Url::parse(&self.ingest_urls[0])?;
        let connection = tokio::net::TcpStream::connect(&*url.socket_addrs(|| None)?).await;
        Ok(connection.with_context(|| format!("cannot connect to {url}"))?.local_addr()?.ip())
    }

    /// The Prometheus text of each ingest node; empty for one that does not answer.
    pub async fn ingest_metrics(&self) -> Vec<String> {
        self.metrics_of(&self.ingest_urls).await
    }

    /// The same of the nodes at these `urls`.
    pub async fn metrics_of(&self, urls: &[String]) -> Vec<String> {
        let once = Options { deadline: Duration::ZERO, ..self.options.clone() };
        let read = async |url| Client::with_options(url, once.clone())?.metrics().await;
        let texts = join_all(urls.iter().map(|url| read(url))).await;
        texts.into_iter().map(Result::unwrap_or_default).collect()
    }

    /// One generator's share of `total` clients with connections of their own. All generators' together are spread evenly
    /// over the query nodes, since each goes on at the node where the one before has stopped.
    pub fn queriers(&self, total: u64, shard: Shard) -> Result<Vec<Client>> {
        let (mut urls, numbers) = (self.query_urls.clone(), shard.numbers(total));
        urls.rotate_left(numbers.start as usize % self.query_urls.len().max(1));
        let all = Client::with_options(&urls.join(","), self.options.clone())?.with_disk_cache(None);
        numbers.map(|number| Ok(all.fork().with_caller(&format!("querier-{number}"))?)).collect()
    }

    /// A client that asks only the first query node.
    pub fn lone_querier(&self) -> Result<Client> {
        Ok(Client::with_options(&self.query_urls[0], self.options.clone())?.with_disk_cache(None))
    }

    /// Replaces the first `count` query nodes of a local cluster with new processes that have cached nothing.
    pub async fn restart_queries(&self, count: usize) -> Result<()> {
        let Some(local) = &self.local else { return Ok(()) };
        let mut cluster = local.cluster().await;
        for index in cluster.indexes(Role::Query).into_iter().take(count) {
            cluster.kill(index).await?;
            if let Some(cache) = cluster.processes()[index].cache_dir.as_ref().filter(|cache| cache.exists())
            {
                std::fs::remove_dir_all(cache)?;
            }
        }
        cluster.restart_all().await
    }

    /// Fails if a process of a local cluster has ended, which clients would only see as retries.
    pub async fn expect_all_running(&self) -> Result<()> {
        let Some(local) = &self.local else { return Ok(()) };
        let mut cluster = local.cluster().await;
        for index in 0..cluster.processes().len() {
            let log = cluster.log(index);
            ensure!(
                cluster.is_running(index),
                "a process ended by itself; see {} (--dir keeps it)",
                log.display()
            );
        }
        Ok(())
    }
}

impl Local {
    async fn start(args: &Args) -> Result<Local> {
        let (dir, scratch) = match &args.dir {
            Some(dir) => (dir.clone(), None),
            None => scratch::folder_for(args.most_nodes()).map(|dir| (dir.path().into(), Some(dir)))?,
        };
        let program = args.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let config = Config {
            ingest: args.ingest.into(),
            query: args.query.into(),
            compact: args.compact.into(),
            memory: args.memory.clone(),
            ..Config::new(program, &dir)
        };
        eprintln!("starting a cluster in {}", dir.display());
        Ok(Local { cluster: Mutex::new(Cluster::start(config).await?), dir, _scratch: scratch })
    }

    pub async fn cluster(&self) -> MutexGuard<'_, Cluster> {
        self.cluster.lock().await
    }
}

/// The URLs of the cluster's ingest nodes and of its query nodes; `urls` for a role that has none.
async fn discover(urls: &[String], options: &Options) -> Result<[Vec<String>; 2]> {
    use rootline_protocol::Role::{Ingest, Query};
    let impatient = Options { deadline: Duration::from_secs(15), ..options.clone() };
    let client = Client::with_options(&urls.join(","), impatient)?;
    let once = Options { deadline: Duration::ZERO, ..options.clone() };
    let is_up = async |url: &str| Client::with_options(url, once.clone())?.healthy().await;
    // Just after a restart, the roster still names the nodes from before.
    let began = Instant::now();
    let status = loop {
        let mut status = client.cluster_status().await?;
        status.members.retain(|member| [Ingest, Query].contains(&member.role));
        let are_up = join_all(Vec::from_iter(status.members.iter().map(|member| is_up(&member.url)))).await;
        match are_up.into_iter().find_map(Result::err) {
            None => break status,
            Some(error) if began.elapsed() > SETTLING => {
                eprintln!("a node that the cluster lists does not answer: {error}");
                break status;
            }
            Some(_) => tokio::time::sleep(SETTLING / 20).await,
        }
    };
    let found = [Ingest, Query].map(|role| {
        let members = status.members.iter().filter(|member| member.role == role);
        members.map(|member| member.url.clone()).collect::<Vec<_>>()
    });
    eprintln!("the cluster has {} ingest and {} query nodes", found[0].len(), found[1].len());
    Ok(found.map(|found| if found.is_empty() { urls.to_vec() } else { found }))
}

/// The stand-in stores; none if the cluster runs on another store.
#[derive(Clone)]
pub struct Stores {
    /// The profile and faults for all but the load.
    usual: Value,
    http: reqwest::Client,
    urls: Vec<String>,
}

#[derive(Default, Deserialize)]
pub struct StoreStats {
    pub gets: f64,
    pub puts: f64,
    pub lists: f64,
    pub deletes: f64,
    pub throttled: f64,
    pub bytes_read: f64,
    pub bytes_written: f64,
    /// The build that `--program` names may not count these.
    #[serde(default)]
    pub slow_disk_calls: f64,
    pub objects: f64,
    pub bytes_stored: f64,
}

impl Stores {
    pub async fn answer_instantly(&self) -> Result<()> {
        self.behave(&json!({"profile": "instant"})).await
    }

    pub async fn behave_as_usual(&self) -> Result<()> {
        self.behave(&self.usual).await
    }

    pub async fn stall(&self, rate: f64) -> Result<()> {
        let mut faults = self.usual.clone();
        faults["stall_rate"] = rate.into();
        self.behave(&faults).await
    }

    async fn behave(&self, faults: &Value) -> Result<()> {
        for url in &self.urls {
            let request =
                self.http.put(format!("{}/_faults", url.trim_end_matches('/'))).body(faults.to_string());
            let reply = request.header("content-type", "application/json").send().await;
            reply
                .and_then(|reply| reply.error_for_status())
                .with_context(|| format!("the store at {url}"))?;
        }
        Ok(())
    }

    /// Each store's running totals.
    pub async fn stats(&self) -> Result<Vec<StoreStats>> {
        try_join_all(self.urls.iter().map(async |url| {
            let reply = self.http.get(format!("{}/_stats", url.trim_end_matches('/'))).send().await?;
            Ok(serde_json::from_slice(&reply.error_for_status()?.bytes().await?)?)
        }))
        .await
    }
}
