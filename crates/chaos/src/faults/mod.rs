//! Carries out a plan of faults on a local cluster, and notices processes that die by themselves.

mod flood;
mod links;
mod losses;
mod network;
mod plan;
mod proxy;
mod rollback;
mod senders;
mod stripes;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rootline_local::{Cluster, Process, Role, Signal};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::audit::Operator;
use crate::bucket::Objects;
use crate::check::LOSS_ECHO;
use crate::history::{Entry, Fault, Harm, Recorder, Victim};
use crate::http::plain_client;
pub use links::Rule;
pub use losses::Loss;
pub use network::Network;
pub use plan::Family;
use plan::{Aim, Planned};
use proxy::Cut;
pub use stripes::Stripe;

const POLL: Duration = Duration::from_millis(20);
/// The processes have hundreds of threads, so only one look in so many reads their waits.
const LOOKS_FOR_A_WAIT: u64 = 5;
const SLOW_PERIOD: Duration = Duration::from_millis(50);
/// How long a process may take to obey SIGTERM, as docs/operating/deploying.md says.
const GRACE: Duration = Duration::from_secs(20);
/// How long the store may take to start again.
const STORE_PATIENCE: Duration = Duration::from_secs(45);

pub struct Injector {
    cluster: Mutex<Cluster>,
    processes: Vec<Process>,
    /// Held while a process is meant to be down, frozen or faulty.
    suffering: Vec<tokio::sync::Mutex<()>>,
    network: Network,
    store_profile: String,
    recorder: Arc<Recorder>,
    operator: Arc<Operator>,
    /// The most memory that each process has had.
    peaks: Mutex<Vec<u64>>,
}

impl Injector {
    pub fn new(cluster: Cluster, network: Network, store_profile: String, operator: Arc<Operator>) -> Self {
        let processes = cluster.processes().to_vec();
        network.senders.set_pids(processes.iter().map(|process| process.pid).collect());
        let suffering = processes.iter().map(|_| Default::default()).collect();
        let (recorder, peaks) = (operator.recorder.clone(), Mutex::new(vec![0; processes.len()]));
        Self {
            cluster: Mutex::new(cluster),
            processes,
            suffering,
            network,
            store_profile,
            recorder,
            operator,
            peaks,
        }
    }

    /// Returns once the last fault is undone.
    pub async fn inject(
        &self,
        seed: u64,
        families: &[Family],
        run: Duration,
        lanes: usize,
    ) -> anyhow::Result<()> {
        let roles: Vec<_> = self.processes.iter().map(|process| process.role).collect();
        let began = Instant::now();
        let plan = plan::draw(&roles, families, run, lanes, &mut StdRng::seed_from_u64(seed));
        try_join_all(plan.into_iter().map(|fault| self.strike(began, fault))).await?;
        sleep_until(began + run).await;
        Ok(())
    }

    pub async fn lose_copies(&self, run: Duration) -> anyhow::Result<()> {
        let objects = Objects::at(&self.operator.bucket.endpoint)?;
        let lost = losses::lose_copies(&objects, Instant::now() + run).await;
        self.operator.report(!lost.is_empty(), format!("{} copies were deleted: {lost:?}", lost.len()));
        Ok(())
    }

    /// From the healing on.
    pub async fn give_nodes_time_to_serve(&self) {
        let all_serve = join_all((0..self.processes.len()).map(|index| self.until_serving(index)));
        if self.recorder.deadlines.timeout(GRACE, all_serve).await.is_none() {
            let what = "not all nodes serve after the healing".into();
            self.recorder.record(&Entry::GaveUp { at: self.recorder.now(), what });
        }
    }

    /// Each node's peak of memory, and the panics in its log. One in a request or a job ends no process.
    pub async fn record_health(&self) -> anyhow::Result<()> {
        let peaks = self.peaks.lock().clone();
        for (index, (process, peak)) in self.processes.iter().zip(peaks).enumerate().skip(1) {
            let node = format!("{} {}", process.role.name(), process.url);
            let budget = async {
                process.is_serving().await.then_some(())?;
                self.operator.metric(&process.url, &["rootline_memory_budget_bytes"]).await
            };
            self.recorder.record(&match self.recorder.deadlines.timeout(GRACE, budget).await {
                Some(Some(budget)) => Entry::Memory { node, peak, budget },
                _ => Entry::GaveUp { at: self.recorder.now(), what: format!("{node} does not serve") },
            });
            let log = std::fs::read(self.cluster.lock().log(index))?;
            for line in String::from_utf8_lossy(&log).lines().filter(|line| line.contains("ends_the_node")) {
                self.report(index, &format!("has logged {line:.300}"), None);
            }
        }
        Ok(())
    }

    /// Returns once any query node has sent another a whole path.
    pub async fn until_a_path_is_relayed(&self) {
        let name = ["rootline_http_requests_total", "/v1/peer/path", "\"200\""];
        for process in self.processes.iter().filter(|process| process.role == Role::Query).cycle() {
            sleep(Duration::from_secs(1)).await;
            if self.operator.metric(&process.url, &name).await > Some(0) {
                return;
            }
        }
        std::future::pending().await
    }

    fn note_memory(&self, index: usize) -> Option<()> {
        let pid = self.cluster.lock().processes()[index].pid;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let kib: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
        self.peaks.lock().get_mut(index).map(|peak| *peak = (kib << 10).max(*peak))
    }

    /// Records and restarts each process that ends unasked. Returns only on an error.
    pub async fn watch(&self) -> anyhow::Result<()> {
        for look in 0.. {
            sleep(Duration::from_millis(200)).await;
            if look % LOOKS_FOR_A_WAIT == 0 {
                let pids = Vec::from_iter(self.cluster.lock().processes().iter().map(|process| process.pid));
                self.recorder.deadlines.note_waits_of(pids.into_iter().chain([std::process::id()]));
            }
            for index in 0..self.processes.len() {
                self.note_memory(index);
                if let Ok(_unharmed) = self.suffering[index].try_lock() {
                    self.restart_if_crashed(index)?;
                }
            }
        }
        Ok(())
    }

    async fn strike(&self, began: Instant, fault: Planned) -> anyhow::Result<()> {
        let Planned { at, lasts, harm, mut victims, aim, family } = fault;
        sleep_until(began + at).await;
        let mut held = Vec::new();
        for &victim in &victims {
            held.push(self.suffering[victim].lock().await);
        }
        // A coordinator that suffers another fault is spared this one.
        if aim != Aim::Victims
            && let Some(coordinator) = self.coordinator()
            && let Some(lock) = self.suffering[coordinator].try_lock().ok()
        {
            victims.retain(|_| aim == Aim::CoordinatorToo);
            victims.push(coordinator);
            held.push(lock);
        }
        if matches!(harm, Harm::Links { .. }) {
            self.network.senders.look_ahead().await;
        }
        let start = self.recorder.now();
        let link_rules = if let Harm::Links { rules, .. } = &harm { &rules[..] } else { &[] };
        let links = self.network.links.apply(link_rules, &victims, self.processes.len());
        try_join_all(victims.iter().map(|&victim| self.harm(victim, &harm, lasts))).await?;
        drop((links, held));
        let mut end = self.recorder.now();
        if matches!(harm, Harm::Lose(_) | Harm::RollBack(_)) {
            // The load goes on for as long as nodes may act on the loss.
            self.recorder.deadlines.sleep(Duration::from_micros(LOSS_ECHO)).await;
            end = self.recorder.now() - LOSS_ECHO;
        }
        let name = |&index: &usize| Victim {
            role: self.processes[index].role.name().into(),
            url: self.processes[index].url.clone(),
        };
        let bound = family.bound(&harm, victims.len()).map(|bound| bound.as_micros() as u64);
        let victims = victims.iter().map(name).collect();
        let tree = matches!(harm, Harm::Lose(_)).then(|| self.operator.tree.clone());
        self.recorder.record(&Entry::Fault(Fault { start, end, harm, victims, tree, bound }));
        Ok(())
    }

    async fn harm(&self, victim: usize, harm: &Harm, lasts: Duration) -> anyhow::Result<()> {
        self.restart_if_crashed(victim)?;
        let over = Instant::now() + lasts;
        let signal = |signal| self.cluster.lock().signal(victim, signal);
        match harm {
            Harm::Store(faults) => {
                self.set_store_faults(victim, faults.clone()).await?;
                sleep_until(over).await;
                self.set_store_faults(victim, json!({})).await
            }
            Harm::Freeze => {
                signal(Signal::SIGSTOP)?;
                sleep_until(over).await;
                signal(Signal::SIGCONT)
            }
            Harm::Crawl => self.stutter(victim, Duration::from_secs(1), POLL, over).await,
            &Harm::Slow(percent) => {
                let running = SLOW_PERIOD * percent / 100;
                self.stutter(victim, SLOW_PERIOD - running, running, over).await
            }
            Harm::Unreachable | Harm::OneWayCut => {
                let proxy = self.network.front(victim).context("only a node can be cut off")?;
                proxy.set_cut(Some(if *harm == Harm::Unreachable { Cut::Requests } else { Cut::Replies }));
                sleep_until(over).await;
                proxy.set_cut(None);
                Ok(())
            }
            Harm::Links { .. } => {
                sleep_until(over).await;
                Ok(())
            }
            Harm::RestartLoop => {
                while Instant::now() < over {
                    signal(Signal::SIGKILL)?;
                    self.until_ended(victim).await;
                    self.restart(victim).await?;
                    sleep(Duration::from_millis(rand::random_range(200..2_500))).await;
                    self.restart_if_crashed(victim)?;
                }
                Ok(())
            }
            Harm::Lose(loss) => {
                let (objects, folder) = (
                    Objects::at(&self.operator.bucket.endpoint)?,
                    self.operator.folder_of(&self.operator.tree).await,
                );
                let lost =
                    loss.strike(&objects, (&self.operator.tree, &folder.unwrap_or_default()), over).await;
                eprintln!("Lost: {}", lost.unwrap_or_else(|| format!("nothing, for want of {loss:?}")));
                Ok(())
            }
            &Harm::RollBack(ms) => self.roll_back(Duration::from_millis(ms)).await,
            Harm::Overload => flood::flood(&self.processes[victim].url, &self.operator.tokens, over).await,
            Harm::Kill | Harm::Terminate | Harm::Skew(_) => {
                if let Harm::Skew(seconds) = harm {
                    self.cluster.lock().set_env(victim, "ROOTLINE_TEST_CLOCK_ERROR", &seconds.to_string());
                }
                let serving = timeout(Duration::from_secs(2), self.processes[victim].is_serving());
                let must_succeed =
                    *harm == Harm::Terminate && victim != links::STORE && serving.await == Ok(true);
                signal(if *harm == Harm::Terminate { Signal::SIGTERM } else { Signal::SIGKILL })?;
                if self.recorder.deadlines.timeout(GRACE, self.until_ended(victim)).await.is_none() {
                    self.report(victim, "ignored SIGTERM", None);
                    signal(Signal::SIGKILL)?;
                    self.until_ended(victim).await;
                } else if let status = self.exit_status(victim)
                    && must_succeed
                    && status != Some(0)
                {
                    self.report(victim, "failed on SIGTERM", status);
                }
                sleep_until(over).await;
                self.restart(victim).await
            }
        }
    }

    async fn stutter(
        &self,
        victim: usize,
        frozen: Duration,
        running: Duration,
        over: Instant,
    ) -> anyhow::Result<()> {
        while Instant::now() < over {
            self.cluster.lock().signal(victim, Signal::SIGSTOP)?;
            sleep_until(over.min(Instant::now() + frozen)).await;
            self.cluster.lock().signal(victim, Signal::SIGCONT)?;
            sleep(running).await;
        }
        Ok(())
    }

    async fn until_ended(&self, index: usize) {
        while self.cluster.lock().is_running(index) {
            sleep(POLL).await;
        }
    }

    /// Waits only for the store: a node may be unable to serve until another fault ends.
    async fn restart(&self, index: usize) -> anyhow::Result<()> {
        self.respawn(index)?;
        if index == links::STORE {
            self.recorder
                .deadlines
                .timeout(STORE_PATIENCE, self.until_serving(index))
                .await
                .context("the store did not start again")?;
        }
        Ok(())
    }

    async fn until_serving(&self, index: usize) {
        while !self.processes[index].is_serving().await {
            sleep(POLL).await;
        }
    }

    fn restart_if_crashed(&self, index: usize) -> anyhow::Result<()> {
        if self.cluster.lock().is_running(index) {
            return Ok(());
        }
        let log = std::fs::read(self.cluster.lock().log(index))?;
        let last_words = String::from_utf8_lossy(&log).lines().next_back().unwrap_or_default().to_owned();
        self.report(index, &format!("ended by itself, saying {last_words:.400}"), self.exit_status(index));
        self.respawn(index)
    }

    fn respawn(&self, index: usize) -> anyhow::Result<()> {
        let mut cluster = self.cluster.lock();
        cluster.respawn(index)?;
        self.network.senders.set_pids(cluster.processes().iter().map(|process| process.pid).collect());
        Ok(())
    }

    /// The one that any node's log has named last. Each line begins with its time.
    fn coordinator(&self) -> Option<usize> {
        let last_change = |index| {
            let log = std::fs::read_to_string(self.cluster.lock().log(index)).ok()?;
            log.lines().rfind(|line| line.contains("the coordinator changed")).map(str::to_owned)
        };
        let newest = (0..self.processes.len()).filter_map(last_change).max()?;
        self.processes.iter().position(|process| newest.contains(&format!("\"{}\"", process.url)))
    }

    /// Of a process that has ended. It is given only once.
    fn exit_status(&self, index: usize) -> Option<i32> {
        self.cluster.lock().wait(index).now_or_never()?.ok()??.code()
    }

    fn report(&self, index: usize, deed: &str, status: Option<i32>) {
        let what =
            format!("{} {deed}; see {}", self.processes[index].url, self.cluster.lock().log(index).display());
        self.recorder.record(&Entry::Crashed { at: self.recorder.now(), what, status });
    }

    async fn set_store_faults(&self, store: usize, mut faults: Value) -> anyhow::Result<()> {
        if faults["profile"].is_null() {
            faults["profile"] = self.store_profile.as_str().into();
        }
        let client = plain_client()?;
        let reply = client.put(format!("{}/_faults", self.processes[store].url)).json(&faults).send().await;
        reply.and_then(|reply| reply.error_for_status()).map(drop).context("cannot set the store's faults")
    }
}
