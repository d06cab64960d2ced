//! What cluster to start, and the command of each of its processes.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::{Port, Process, Role};

const LEAST_QUERY_THREADS: usize = 4;

#[derive(Clone, Debug)]
pub struct Config {
    /// The `rootline` executable.
    pub program: PathBuf,
    /// Holds `cluster.json`, `logs/` and the stand-in's `store/`.
    pub dir: PathBuf,
    pub ingest: usize,
    pub query: usize,
    pub compact: usize,
    /// The port of the first node that serves clients; the others follow it. 0 picks free ports.
    pub port: u16,
    /// The stand-in store's profile, such as `s3` or `instant`.
    pub store_profile: String,
    /// A bucket to use in place of the stand-in store, which is then not started.
    pub bucket: Option<Bucket>,
    /// Each node's memory budget, such as `4GiB`.
    pub memory: Option<String>,
    /// More arguments for every `rootline serve`.
    pub node_args: Vec<String>,
    /// More environment for every `rootline serve`.
    pub node_env: BTreeMap<String, String>,
    /// Proxies of the caller's, one for each of the first nodes.
    pub fronts: Vec<Front>,
    /// Where the stand-in store listens, if the caller has chosen that for its proxies.
    pub store_port: Option<u16>,
}

/// A node listens on `node_port`, and is known by a `url` that leads there.
#[derive(Clone, Debug)]
pub struct Front {
    pub url: String,
    pub node_port: u16,
    /// Its way to the stand-in store.
    pub store_endpoint: String,
}

#[derive(Clone, Debug)]
pub struct Bucket {
    /// `s3://BUCKET[/PREFIX]`
    pub store: String,
    pub endpoint: String,
    pub access_key: String,
    pub secret_key: String,
}

impl Bucket {
    /// The environment with which `rootline` uses this bucket's keys, and looks for no others.
    pub fn credentials(&self) -> BTreeMap<String, String> {
        BTreeMap::from([
            ("AWS_ACCESS_KEY_ID".into(), self.access_key.clone()),
            ("AWS_SECRET_ACCESS_KEY".into(), self.secret_key.clone()),
            ("AWS_REGION".into(), "us-east-1".into()),
            ("ROOTLINE_CREDENTIALS".into(), "static".into()),
        ])
    }
}

impl Config {
    /// Two nodes of each role on free ports, over a stand-in store with the `s3` profile.
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Config {
            program: program.into(),
            dir: dir.into(),
            ingest: 2,
            query: 2,
            compact: 2,
            port: 0,
            store_profile: "s3".into(),
            bucket: None,
            memory: None,
            node_args: Vec::new(),
            node_env: BTreeMap::new(),
            fronts: Vec::new(),
            store_port: None,
        }
    }

    /// Every process, the store first, with no pid yet; and their ports.
    pub(crate) fn processes(&self) -> Result<(Vec<Process>, Vec<Port>)> {
        ensure!(self.ingest + self.query > 0, "a cluster needs an ingest or a query node");
        let counts = [(Role::Query, self.query), (Role::Ingest, self.ingest), (Role::Compact, self.compact)];
        let nodes = self.query + self.ingest + self.compact;
        let ports = Port::several(self.port, nodes + usize::from(self.bucket.is_none()))?;
        let mut processes = Vec::new();
        if self.bucket.is_none() {
            processes.push(self.store(self.store_port.unwrap_or(ports[nodes].number))?);
        }
        let roles = counts.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
        for (number, (role, port)) in roles.zip(&ports).enumerate() {
            let front = self.fronts.get(number);
            let mut node = self.node(role, front.map_or(port.number, |front| front.node_port), &processes)?;
            if let Some(Front { url, store_endpoint, .. }) = front {
                let store = node.command.iter_mut().find(|word| **word == processes[0].url);
                *store.context("a proxy needs the stand-in store")? = store_endpoint.clone();
                node.command.extend(["--advertise".into(), url.clone()]);
                node.url = url.clone();
            }
            processes.push(node);
        }
        Ok((processes, ports))
    }

    /// The bucket that the nodes among `processes` use.
    pub(crate) fn bucket(&self, processes: &[Process]) -> Bucket {
        self.bucket.clone().unwrap_or_else(|| Bucket {
            store: "s3://rootline".into(),
            endpoint: processes[0].url.clone(),
            access_key: "local".into(),
            secret_key: "local".into(),
        })
    }

    /// The node that comes after the `earlier` processes.
    pub(crate) fn node(&self, role: Role, port: u16, earlier: &[Process]) -> Result<Process> {
        let mut bucket = self.bucket(earlier);
        if self.bucket.is_none() {
            // The stand-in store tells its callers apart by this.
            bucket.access_key = role.next_name(earlier);
        }
        let args = ["serve", "--role", role.name(), "--store", &bucket.store, "--endpoint", &bucket.endpoint];
        let mut node = self.process(role, port, &args)?;
        node.command.extend(self.memory.iter().flat_map(|memory| ["--memory".into(), memory.clone()]));
        node.command.extend(self.node_args.iter().cloned());
        node.env = bucket.credentials();
        // The nodes share one cgroup, so none may take its limit for its own.
        node.env.insert("ROOTLINE_MEMORY".into(), "4GiB".into());
        if self.bucket.is_none() {
            // The stand-in store shares a local disk, so garbage stays no longer than queries need it.
            node.env.insert("ROOTLINE_REPLICA_LAG".into(), "12".into());
        }
        if role == Role::Query {
            node.env.insert("TOKIO_WORKER_THREADS".into(), self.query_threads().to_string());
        }
        node.env.extend(self.node_env.clone());
        Ok(node)
    }

    /// A node takes a thread for every core, as if it had the machine to itself. Here the query nodes share
    /// half of the cores, so that fewer of their threads are stopped in mid-reply.
    fn query_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (cores / 2 / self.query.max(1)).max(LEAST_QUERY_THREADS).min(cores)
    }

    fn store(&self, port: u16) -> Result<Process> {
        let dir = absolute(self.dir.join("store"))?;
        self.process(Role::Store, port, &["store", "--dir", &dir, "--profile", &self.store_profile])
    }

    fn process(&self, role: Role, port: u16, args: &[&str]) -> Result<Process> {
        let address = format!("127.0.0.1:{port}");
        let mut command = vec![absolute(self.program.clone())?];
        command.extend(args.iter().chain(&["--listen", &address]).map(|arg| arg.to_string()));
        let url = format!("http://{address}");
        Ok(Process { role, pid: 0, url, command, env: BTreeMap::new(), cache_dir: None })
    }
}

/// A recorded command must work from any folder.
fn absolute(path: PathBuf) -> Result<String> {
    let path = std::path::absolute(path)?;
    Ok(path.to_str().with_context(|| format!("the path {} is not UTF-8", path.display()))?.into())
}
