//! One process as `cluster.json` records it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rootline_protocol::ClusterStatus;
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use crate::session::Lifeline;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Store,
    Ingest,
    Query,
    Compact,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Role::Store => "store",
            Role::Ingest => "ingest",
            Role::Query => "query",
            Role::Compact => "compact",
        }
    }

    /// Such as `ingest-2`, if two of the `earlier` processes are ingest nodes.
    pub fn next_name(self, earlier: &[Process]) -> String {
        format!("{}-{}", self.name(), earlier.iter().filter(|process| process.role == self).count())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub role: Role,
    pub pid: u32,
    pub url: String,
    /// With `env`, starts the process again at the same URL.
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub cache_dir: Option<PathBuf>,
}

impl Process {
    /// Runs the recorded command with its output appended to `log`, and records the new pid.
    /// Dropping the child kills it.
    pub(crate) fn spawn(&mut self, log: &Path, lifeline: &Lifeline) -> Result<Child> {
        let (program, args) = self.command.split_first().context("the recorded command is empty")?;
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(program);
        lifeline.attach(&mut command, self.role)?;
        let child = command
            .args(args)
            .envs(&self.env)
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run {program}"))?;
        self.pid = child.id().context("the process ended at once")?;
        Ok(child)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        kill(self.nix_pid()?, signal).with_context(|| format!("cannot send {signal} to pid {}", self.pid))
    }

    /// Whether it answers its health check now.
    pub async fn is_serving(&self) -> bool {
        let check = if self.role == Role::Store { "_stats" } else { "healthz" };
        self.get(check).await.is_ok()
    }

    /// Whether its roster has all of `nodes`. A node that shows its roster only for a token is taken on trust.
    pub(crate) async fn knows(&self, nodes: &[&Process]) -> bool {
        match async { self.get("v1/status").await?.json::<ClusterStatus>().await }.await {
            Ok(status) => nodes.iter().all(|node| status.members.iter().any(|member| member.url == node.url)),
            Err(error) => error.status().is_some_and(|status| status.is_client_error()),
        }
    }

    async fn get(&self, path: &str) -> reqwest::Result<reqwest::Response> {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        let request = client.get(format!("{}/{path}", self.url)).timeout(Duration::from_secs(2));
        request.send().await?.error_for_status()
    }

    /// A pid alone may have been reused since it was recorded, and so may a port alone.
    pub(crate) fn is_alive(&self) -> bool {
        self.nix_pid().is_ok_and(|pid| kill(pid, None).is_ok())
            && TcpStream::connect(self.url.trim_start_matches("http://")).is_ok()
    }

    /// Zero and negative numbers would name whole process groups.
    fn nix_pid(&self) -> Result<Pid> {
        let pid = i32::try_from(self.pid).ok().filter(|&pid| pid > 0);
        pid.map(Pid::from_raw).with_context(|| format!("{} is not a pid", self.pid))
    }
}

/// `DIR/cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub processes: Vec<Process>,
}

impl ClusterFile {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} is malformed", path.display()))
    }

    /// Scripts wait for this file, so it appears whole. If it holds tokens, only its owner may read it.
    pub(crate) fn write(&self, dir: &Path) -> Result<()> {
        let draft = dir.join("cluster.json.new");
        let has_tokens =
            self.processes.iter().flat_map(|process| process.env.keys()).any(|name| name.ends_with("_TOKEN"));
        std::fs::remove_file(&draft).ok();
        let mut file = File::options()
            .write(true)
            .create_new(true)
            .mode(if has_tokens { 0o600 } else { 0o666 })
            .open(&draft)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        Ok(std::fs::rename(draft, Self::path(dir))?)
    }
}
