//! The running processes of one folder.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::select_all;
use nix::sys::signal::Signal;
use tokio::process::Child;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::session::Lifeline;
use crate::{Bucket, ClusterFile, Config, Port, Process, Role};

const START_TIME: Duration = Duration::from_secs(120);
/// From SIGTERM to SIGKILL.
const STOP_TIME: Duration = Duration::from_secs(20);
/// Processes that were just killed hold their locks and ports a moment longer.
const DYING_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

/// Processes are named by their index in [`Cluster::processes`]. Dropping the cluster kills them.
pub struct Cluster {
    config: Config,
    file: ClusterFile,
    /// One for each process; `None` once it is known to have ended.
    children: Vec<Option<Child>>,
    ports: Vec<Port>,
    lifeline: Lifeline,
    _lock: File,
}

impl Cluster {
    /// Returns once every process serves and `cluster.json` is written.
    pub async fn start(config: Config) -> Result<Self> {
        let lock = claim(&config.dir).await?;
        let (processes, ports) = config.processes()?;
        let children = processes.iter().map(|_| None).collect();
        let (file, lifeline) = (ClusterFile { processes }, Lifeline::new()?);
        let mut cluster = Cluster { config, file, children, ports, lifeline, _lock: lock };
        cluster.start_missing().await?;
        timeout(START_TIME, cluster.until_acquainted()).await.context("the nodes do not find each other")?;
        cluster.file.write(&cluster.config.dir)?;
        Ok(cluster)
    }

    pub fn processes(&self) -> &[Process] {
        &self.file.processes
    }

    pub fn indexes(&self, role: Role) -> Vec<usize> {
        (0..self.children.len()).filter(|&index| self.processes()[index].role == role).collect()
    }

    pub fn urls(&self, role: Role) -> Vec<String> {
        self.indexes(role).into_iter().map(|index| self.processes()[index].url.clone()).collect()
    }

    /// The first node that serves clients.
    pub fn url(&self) -> &str {
        let serves_clients = |process: &&Process| matches!(process.role, Role::Query | Role::Ingest);
        &self.processes().iter().find(serves_clients).expect("checked at the start").url
    }

    pub fn bucket(&self) -> Bucket {
        self.config.bucket(self.processes())
    }

    pub fn log(&self, index: usize) -> PathBuf {
        let name = self.processes()[index].role.next_name(&self.processes()[..index]);
        self.config.dir.join(format!("logs/{name}.log"))
    }

    pub fn is_running(&mut self, index: usize) -> bool {
        self.children[index].as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Does nothing to a process that has ended. SIGSTOP pauses a process and SIGCONT resumes it.
    pub fn signal(&mut self, index: usize, signal: Signal) -> Result<()> {
        if self.is_running(index) { self.processes()[index].signal(signal) } else { Ok(()) }
    }

    /// Sends SIGKILL and waits for the end.
    pub async fn kill(&mut self, index: usize) -> Result<()> {
        self.signal(index, Signal::SIGKILL)?;
        self.wait(index).await.map(drop)
    }

    /// Sends SIGTERM and waits for the end. Kills the process if it takes too long.
    pub async fn stop(&mut self, index: usize) -> Result<()> {
        self.stop_together(&[index]).await
    }

    /// Waits for the process to end; `None` if its end was reported before.
    pub async fn wait(&mut self, index: usize) -> Result<Option<ExitStatus>> {
        let Some(child) = &mut self.children[index] else { return Ok(None) };
        let status = child.wait().await?;
        self.children[index] = None;
        Ok(Some(status))
    }

    /// Waits until any process ends, for ever if none runs.
    pub async fn next_exit(&mut self) -> Result<(usize, ExitStatus)> {
        let children = self.children.iter_mut().enumerate();
        let running = children.filter_map(|(index, child)| Some((index, child.as_mut()?)));
        let exits: Vec<_> =
            running.map(|(index, child)| Box::pin(async move { (index, child.wait().await) })).collect();
        if exits.is_empty() {
            return std::future::pending().await;
        }
        let (index, status) = select_all(exits).await.0;
        self.children[index] = None;
        Ok((index, status?))
    }

    /// Holds from the process's next start.
    pub fn set_env(&mut self, index: usize, name: &str, value: &str) {
        self.file.processes[index].env.insert(name.into(), value.into());
    }

    /// Runs an ended process's recorded command, without waiting for it to serve.
    pub fn respawn(&mut self, index: usize) -> Result<()> {
        self.spawn(index)?;
        self.file.write(&self.config.dir)
    }

    /// Runs an ended process's recorded command and waits until it serves.
    pub async fn restart(&mut self, index: usize) -> Result<()> {
        self.respawn(index)?;
        self.until_serving(index).await
    }

    /// Starts every process that is not running, the store first.
    pub async fn restart_all(&mut self) -> Result<()> {
        self.start_missing().await?;
        self.file.write(&self.config.dir)
    }

    /// Starts one more node on a free port, and returns its index once it serves.
    pub async fn add(&mut self, role: Role) -> Result<usize> {
        let port = Port::any()?;
        let node = self.config.node(role, port.number, self.processes())?;
        self.ports.push(port);
        self.file.processes.push(node);
        self.children.push(None);
        let index = self.children.len() - 1;
        self.restart(index).await?;
        Ok(index)
    }

    /// Fails with the end of the process's log if it ends or takes too long.
    pub async fn until_serving(&mut self, index: usize) -> Result<()> {
        let deadline = Instant::now() + START_TIME;
        while !self.processes()[index].is_serving().await {
            if !self.is_running(index) || Instant::now() > deadline {
                let (process, log) = (&self.processes()[index], self.log(index));
                let text = std::fs::read_to_string(&log).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                let end = lines[lines.len().saturating_sub(10)..].join("\n");
                let (role, url, log) = (process.role.name(), &process.url, log.display());
                bail!("the {role} process at {url} did not start; {log} ends:\n{end}");
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Stops the nodes, which still need the store for that, and then the store.
    pub async fn shutdown(mut self) -> Result<()> {
        self.stop_together(&self.nodes()).await?;
        self.stop_together(&self.indexes(Role::Store)).await
    }

    async fn start_missing(&mut self) -> Result<()> {
        for mut group in [self.indexes(Role::Store), self.nodes()] {
            group.retain(|&index| !self.is_running(index));
            group.iter().try_for_each(|&index| self.spawn(index))?;
            for index in group {
                self.until_serving(index).await?;
            }
        }
        Ok(())
    }

    /// A node serves before it has heard of those that started with it. Until it has, it would give
    /// partitions to the wrong nodes, or find no ingest node at all.
    async fn until_acquainted(&self) {
        let nodes: Vec<_> = self.nodes().into_iter().map(|index| &self.processes()[index]).collect();
        for node in &nodes {
            while !node.knows(&nodes).await {
                sleep(POLL).await;
            }
        }
    }

    fn nodes(&self) -> Vec<usize> {
        [Role::Ingest, Role::Query, Role::Compact].into_iter().flat_map(|role| self.indexes(role)).collect()
    }

    fn spawn(&mut self, index: usize) -> Result<()> {
        ensure!(!self.is_running(index), "{} is still running", self.processes()[index].url);
        let log = self.log(index);
        self.children[index] = Some(self.file.processes[index].spawn(&log, &self.lifeline)?);
        Ok(())
    }

    async fn stop_together(&mut self, indexes: &[usize]) -> Result<()> {
        for &index in indexes {
            self.signal(index, Signal::SIGTERM)?;
            self.signal(index, Signal::SIGCONT)?;
        }
        let deadline = Instant::now() + STOP_TIME;
        for &index in indexes {
            if timeout_at(deadline, self.wait(index)).await.is_err() {
                self.kill(index).await?;
            }
        }
        Ok(())
    }
}

impl Drop for Cluster {
    /// Waits for the processes to end, so that the folder can be removed or used again at once.
    fn drop(&mut self) {
        for child in self.children.iter_mut().flatten() {
            child.start_kill().ok();
        }
        while (0..self.children.len()).any(|index| self.is_running(index)) {
            std::thread::sleep(POLL);
        }
        std::fs::remove_file(ClusterFile::path(&self.config.dir)).ok();
    }
}

/// Locks a folder that no cluster is using, and clears what the last one left.
async fn claim(dir: &Path) -> Result<File> {
    std::fs::create_dir_all(dir.join("logs")).with_context(|| format!("cannot create {}", dir.display()))?;
    let lock = File::create(dir.join("cluster.lock"))?;
    let deadline = Instant::now() + DYING_TIME;
    while let Err(error) = lock.try_lock() {
        ensure!(matches!(error, TryLockError::WouldBlock), error);
        let dir = dir.display();
        ensure!(Instant::now() < deadline, "a cluster is running in {dir}; stop it, or use another --dir");
        sleep(POLL).await;
    }
    // The processes outlive a starter that was killed. The file goes at once, so that no script takes it
    // for the new cluster's, and returns if any of them turns out to be alive.
    let mut earlier = ClusterFile::read(dir).unwrap_or(ClusterFile { processes: Vec::new() });
    std::fs::remove_file(ClusterFile::path(dir)).ok();
    while earlier.processes.iter().any(Process::is_alive) {
        if Instant::now() > deadline {
            earlier.write(dir)?;
            earlier.processes.retain(Process::is_alive);
            let pids: Vec<_> = earlier.processes.iter().map(|process| process.pid.to_string()).collect();
            bail!("a cluster is still running in {}; stop it with: kill {}", dir.display(), pids.join(" "));
        }
        sleep(POLL).await;
    }
    Ok(lock)
}
