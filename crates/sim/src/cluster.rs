//! Engine nodes, each in a simulated process of its own. They are named `ingest-0`, `query-1` and so on.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rootline_engine::{Copied, Environment, Host, Node, Recovered, Settings, Verification, VerifyOptions};
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::{Instant, sleep, timeout};

use crate::layout::Object;
use crate::world::{Bucket, Process, World};

/// How long one call may take, with all its retries. A seed's faults last 18 s at most.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// A reply that takes longer counts as lost, unless the settings starve queries of cache and lookups alike.
const ONE_REPLY: Duration = Duration::from_secs(30);
/// With no incident, the first nodes have their seats by then.
const SEATED_BY: Duration = Duration::from_millis(1500);

pub struct Cluster {
    pub world: Arc<World>,
    /// For the nodes that start from now on.
    pub settings: Mutex<Settings>,
    /// Whether primary data has been damaged, so that `corrupt` is an honest answer.
    pub excuses_corrupt: Mutex<bool>,
    /// Whether the store has lost writes, so that a node may say so and stop.
    pub excuses_stops: Arc<AtomicBool>,
    /// Lost objects that a node may take for a rollback, if it names them.
    pub(crate) grounds_to_stop: Grounds,
    /// Whether objects are being lost and put back, which writers wait for.
    pub(crate) loses_objects: AtomicBool,
    /// Whether the store may go back under a node that starts.
    pub(crate) goes_back: AtomicBool,
    /// When a node was last killed, or joined the first ones.
    pub(crate) last_change: Mutex<Option<Instant>>,
    members: Mutex<BTreeMap<String, (Role, Process)>>,
}

impl Cluster {
    /// Starts this many ingest, query and compact nodes.
    pub async fn start(world: &Arc<World>, settings: Settings, counts: [usize; 3]) -> Arc<Self> {
        let cluster = Arc::new(Cluster {
            world: world.clone(),
            settings: Mutex::new(settings),
            excuses_corrupt: Mutex::new(false),
            excuses_stops: Arc::default(),
            grounds_to_stop: Arc::default(),
            loses_objects: AtomicBool::new(false),
            goes_back: AtomicBool::new(false),
            last_change: Mutex::default(),
            members: Mutex::default(),
        });
        for (role, count) in [Role::Ingest, Role::Query, Role::Compact].into_iter().zip(counts) {
            for _ in 0..count {
                cluster.add(role).await;
            }
        }
        *cluster.last_change.lock() = None;
        cluster
    }

    /// Starts one more node, and returns its name once it serves.
    pub async fn add(&self, role: Role) -> String {
        self.add_advertising(role, &self.next_name(role)).await
    }

    /// Even the first nodes join a cluster that is out of touch, if an early incident keeps them from their seats.
    pub(crate) fn note_incident(self: &Arc<Self>) {
        let Some(left) = SEATED_BY.checked_sub(self.world.now()) else { return };
        let cluster = self.clone();
        self.world.spawn(sleep(left).map(move |()| {
            let Some(roster) = cluster.world.stored(Object::Roster).pop() else { return };
            let roster = cluster.world.inspect(&roster);
            if cluster.named(|_| true).iter().any(|name| !roster.contains(name)) {
                *cluster.last_change.lock() = Some(Instant::now());
            }
        }));
    }

    /// Starts one more node, which says that it is at `url`.
    pub async fn add_advertising(&self, role: Role, url: &str) -> String {
        let name = self.next_name(role);
        *self.last_change.lock() = Some(Instant::now());
        self.boot(&name, role, url, 0).await;
        name
    }

    /// Starts a node of another cluster, whose store holds `bucket`, and which says that it is at `url`.
    /// It is on this network as `name`.
    pub async fn add_stranger(&self, name: &str, role: Role, url: &str, bucket: Bucket) -> Process {
        self.world.note(format_args!("== {name} starts on another store, as {url}"));
        let site = self.world.elsewhere(bucket);
        let (process, settings) = (Process::new(&site, name), self.settings.lock().clone());
        let peers = Process::new(&self.world, name).environment().peers;
        let start =
            Node::start(role, url.to_owned(), Environment { peers, ..process.environment() }, settings);
        self.world.network.plug_in(process.clone(), process.call(start).await.expect("its store is sound"));
        process
    }

    fn next_name(&self, role: Role) -> String {
        format!("{role:?}-{}", self.named(|other| other == role).len()).to_lowercase()
    }

    pub fn named(&self, has_role: impl Fn(Role) -> bool) -> Vec<String> {
        let members = self.members.lock();
        members.iter().filter(|(_, (role, _))| has_role(*role)).map(|(name, _)| name.clone()).collect()
    }

    /// A node that takes clients' requests, whether it is up or not.
    pub fn any(&self) -> String {
        self.world.dice.pick(&self.named(|role| role != Role::Compact))
    }

    pub fn takes_requests(&self, name: &str) -> bool {
        self.members.lock().get(name).is_some_and(|(role, _)| *role != Role::Compact)
    }

    pub fn process(&self, name: &str) -> Process {
        self.members.lock()[name].1.clone()
    }

    /// A real node then exits. This one stays, so that a story can see what it would still answer.
    pub fn has_stopped(&self, name: &str) -> bool {
        self.world.network.listener(name).is_ok_and(|(_, node)| node.has_stopped())
    }

    pub fn pause(&self, name: &str) {
        self.world.note(format_args!("== {name} is paused"));
        self.process(name).pause();
    }

    pub fn resume(&self, name: &str) {
        self.world.note(format_args!("== {name} resumes"));
        self.process(name).resume();
    }

    pub fn kill(&self, name: &str) {
        self.world.note(format_args!("== {name} is killed"));
        *self.last_change.lock() = Some(Instant::now());
        self.process(name).kill();
        self.world.network.unplug(name);
    }

    /// Stops a node as SIGTERM does.
    pub async fn drain(&self, name: &str) {
        self.world.note(format_args!("== {name} drains"));
        let drain = |node: Node| async move {
            node.drain().await;
            Ok(())
        };
        let _killed_either_way = self.call(name, drain).await;
        self.kill(name);
    }

    /// Kills a node if it lives, and starts it at the same address with nothing in its memory.
    pub async fn restart(&self, name: &str) {
        self.restart_with_clock_error(name, 0).await;
    }

    pub async fn restart_with_clock_error(&self, name: &str, ms: i64) {
        self.kill(name);
        let role = self.members.lock()[name].0;
        self.boot(name, role, name, ms).await;
    }

    pub fn kill_all(&self) {
        self.named(|_| true).iter().for_each(|name| self.kill(name));
    }

    pub async fn restart_all(&self) {
        let names = self.named(|_| true);
        names.iter().for_each(|name| self.kill(name));
        futures::future::join_all(names.iter().map(|name| self.restart(name))).await;
    }

    /// One request from a client to the node `via`.
    pub async fn call<T, F>(&self, via: &str, request: impl FnOnce(Node) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (process, node) = self.world.network.listener(via)?;
        let began = Instant::now();
        let reply = timeout(PATIENCE, process.call(request(node))).await;
        match reply.unwrap_or_else(|_| panic!("{via} never answers")) {
            Err(error) if error.code == Code::Corrupt => {
                assert!(*self.excuses_corrupt.lock(), "{via} reports damage where there is none: {error}");
                Err(error)
            }
            _ if began.elapsed() > ONE_REPLY && !self.starves_queries() => {
                Err(Error::unavailable(format!("{via} answered too late")))
            }
            reply => reply,
        }
    }

    fn starves_queries(&self) -> bool {
        let settings = self.settings.lock();
        settings.most_cache_bytes == 0 && settings.lookups_in_flight <= 2
    }

    /// Runs `rootline verify` as a process of its own.
    pub async fn verify(&self, tree: &str) -> Result<Verification> {
        self.run_verify(tree, false).await
    }

    /// The same with `--repair`.
    pub async fn repair(&self, tree: &str) -> Result<Verification> {
        self.run_verify(tree, true).await
    }

    async fn run_verify(&self, tree: &str, repair: bool) -> Result<Verification> {
        let Settings { stored_levels, table, file_bytes, runs, .. } = *self.settings.lock();
        let settings =
            Settings { stored_levels, table, file_bytes, runs, ..VerifyOptions::default().settings };
        let options = VerifyOptions { repair, levels_only: false, settings };
        let tree = tree.to_owned();
        self.command("verify", |environment| async move {
            rootline_engine::verify(environment, &tree, options).await
        })
        .await
    }

    /// Runs `rootline recover` as a process of its own.
    pub async fn recover(&self, tree: &'static str) -> Result<Recovered> {
        self.command("recover", |environment| rootline_engine::recover(environment, tree, false)).await
    }

    /// Runs `rootline backup` as a process of this name. Backups are kept in the cluster's own bucket.
    pub async fn back_up(&self, process: &str, tree: &'static str) -> Result<Copied> {
        self.command(process, |environment| {
            rootline_engine::back_up(environment.clone(), environment.store, tree)
        })
        .await
    }

    pub async fn restore(&self, tree: &'static str) -> Result<Copied> {
        self.restore_as("restore", tree).await
    }

    /// Runs `rootline restore` as a process of this name.
    pub async fn restore_as(&self, process: &str, tree: &'static str) -> Result<Copied> {
        self.command(process, |environment| {
            rootline_engine::restore(environment.clone(), environment.store, tree)
        })
        .await
    }

    /// Runs any command as a process of this name.
    pub async fn command<T, F>(&self, name: &str, run: impl FnOnce(Environment) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let process = Process::new(&self.world, name);
        let outcome = process.call(run(process.environment())).await;
        process.kill();
        outcome
    }

    /// Tries again while the store is unreachable, as a service manager would.
    async fn boot(&self, name: &str, role: Role, url: &str, clock_error_ms: i64) {
        loop {
            self.world.note(format_args!("== {name} starts"));
            let process = Process::new(&self.world, name);
            process.set_clock_error(clock_error_ms);
            self.members.lock().insert(name.to_owned(), (role, process.clone()));
            let settings = self.settings.lock().clone();
            match process.call(Node::start(role, url.to_owned(), process.environment(), settings)).await {
                Ok(node) => {
                    let (is_excused, grounds) = (self.excuses_stops.clone(), self.grounds_to_stop.clone());
                    process.spawn(assert_no_false_alarm(node.clone(), is_excused, grounds).boxed());
                    return self.world.network.plug_in(process, node);
                }
                // The store has gone back between two writes of its probe.
                Err(error)
                    if self.goes_back.load(Ordering::Relaxed) && error.message.contains("racing writes") => {}
                Err(error) => assert!(error.is_retryable(), "{name} refuses a sound store: {error}"),
            }
            process.kill();
            sleep(Duration::from_millis(500)).await;
        }
    }
}

type Grounds = Arc<Mutex<Vec<Weak<Vec<String>>>>>;

async fn assert_no_false_alarm(node: Node, is_excused: Arc<AtomicBool>, grounds: Grounds) {
    let cause = node.stopped().await;
    let has_grounds = grounds
        .lock()
        .iter()
        .filter_map(Weak::upgrade)
        .any(|keys| keys.iter().any(|key| cause.message.contains(key)));
    assert!(has_grounds || is_excused.load(Ordering::Relaxed), "{cause}");
}
