//! Chooses the node for each attempt.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rootline_protocol::{Code, Error, Result};
use tokio::time::Instant;

use super::connections::{self, Connector, Pool};
use super::node::Node;
use super::proof::{Challenge, Standing};
use crate::Options;

/// How long a client stays away from its own URL after a failure. Coming back spreads the load again.
const DETOUR: Duration = Duration::from_secs(10);
/// Past this many nodes, those that no client uses are forgotten.
const REMEMBERED_NODES: usize = 1024;

/// What all forks of a client share.
pub(super) struct Cluster {
    pub connector: Connector,
    probes: Pool,
    pub given: Vec<Arc<Node>>,
    /// The given nodes, and those named by `Rootline-Route`.
    known: Mutex<HashMap<String, Arc<Node>>>,
    routers: AtomicUsize,
    has_answered: AtomicBool,
}

impl Cluster {
    pub fn new(urls: &str, options: &Options) -> Result<Arc<Cluster>> {
        let uses_tls = urls.to_ascii_lowercase().contains("https://");
        let connector = connections::connector(uses_tls, options.ca_file.as_deref())?;
        Cluster::of(urls.split(',').map(str::trim).filter(|url| !url.is_empty()), connector, 0)
    }

    /// The same URLs, with no connection and nothing known of their health.
    pub fn detach(&self) -> Result<Arc<Cluster>> {
        let urls = self.given.iter().map(|node| node.url.as_str());
        let detached =
            Cluster::of(urls, self.connector.clone(), self.routers.fetch_add(1, Ordering::Relaxed))?;
        detached.has_answered.store(self.has_answered(), Ordering::Relaxed);
        Ok(detached)
    }

    fn of<'a>(
        urls: impl Iterator<Item = &'a str>,
        connector: Connector,
        routers: usize,
    ) -> Result<Arc<Cluster>> {
        let probes = connections::pool(&connector);
        let given =
            urls.map(|url| Node::new(url, probes.clone(), Standing::Given)).collect::<Result<Vec<_>>>()?;
        if given.is_empty() {
            return Err(Code::BadRequest.error("no URL was given"));
        }
        let known = Mutex::new(given.iter().map(|node| (node.url.clone(), node.clone())).collect());
        Ok(Arc::new(Cluster {
            connector,
            probes,
            given,
            known,
            routers: routers.into(),
            has_answered: false.into(),
        }))
    }

    pub fn note_answer(&self) {
        self.has_answered.store(true, Ordering::Relaxed);
    }

    /// Whether any call has succeeded, which shows that the URLs are a cluster's.
    pub fn has_answered(&self) -> bool {
        self.has_answered.load(Ordering::Relaxed)
    }

    /// A refused certificate fails a call only if no given node is left.
    pub fn unless_another_is_trusted(&self, node: &Node, error: Error) -> Error {
        if error.code != Code::Unauthorized {
            return error;
        }
        node.distrust();
        if self.given.iter().all(|node| node.is_untrusted()) {
            error
        } else {
            Code::Unavailable.error(error.message)
        }
    }

    pub fn challenge_for(&self, origin: &Uri) -> Option<Arc<Challenge>> {
        self.known
            .lock()
            .values()
            .filter_map(|node| node.challenge())
            .find(|challenge| challenge.is_for(origin))
    }

    fn node(&self, url: &str) -> Option<Arc<Node>> {
        let mut known = self.known.lock();
        if let Some(node) = known.get(url) {
            return Some(node.clone());
        }
        if known.len() >= REMEMBERED_NODES {
            known.retain(|_, node| Arc::strong_count(node) > 1);
        }
        let node = Node::new(url, self.probes.clone(), Standing::unproven()).ok()?;
        known.insert(url.to_owned(), node.clone());
        Some(node)
    }
}

/// One client's preferences. Each new router starts at the next of the given URLs.
pub(super) struct Router {
    pub cluster: Arc<Cluster>,
    home: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The URL to start from in place of `home`, and until when.
    detour: Option<(usize, Instant)>,
    /// The owner of the stream that was last written.
    hint: Option<Arc<Node>>,
}

impl Router {
    pub fn new(cluster: Arc<Cluster>) -> Router {
        Router { home: cluster.routers.fetch_add(1, Ordering::Relaxed), cluster, state: Mutex::default() }
    }

    pub fn choose(&self, follows_hint: bool) -> Arc<Node> {
        let state = self.state.lock();
        if let Some(owner) = state.hint.as_ref().filter(|owner| follows_hint && owner.takes_appends()) {
            return owner.clone();
        }
        let detour = state.detour.filter(|&(_, until)| Instant::now() < until);
        let start = detour.map_or(self.home, |(start, _)| start);
        let given = &self.cluster.given;
        let in_turn = |step: usize| &given[(start + step) % given.len()];
        (0..given.len()).map(in_turn).find(|node| node.is_up()).unwrap_or(in_turn(0)).clone()
    }

    /// The `usual` node, unless paths pile up there while another would answer sooner.
    pub fn quickest_for_path(&self, usual: Arc<Node>) -> Arc<Node> {
        let better =
            self.cluster.given.iter().filter(|node| usual.paths.should_yield_to(&node.paths) && node.is_up());
        better.min_by_key(|node| node.paths.expected_time()).cloned().unwrap_or(usual)
    }

    /// The node that a query would go to if it left this one.
    pub fn next_after(&self, node: &Arc<Node>) -> Option<Arc<Node>> {
        let given = &self.cluster.given;
        let position = given.iter().position(|given| Arc::ptr_eq(given, node))?;
        given[position + 1..].iter().chain(&given[..position]).find(|other| other.is_up()).cloned()
    }

    /// Takes a reply's `Rootline-Route`, unless it would change between `http` and `https`.
    /// Returns the hinted node if it is time to try to prove it.
    pub fn follow(&self, hint: &str, sender: &Node) -> Option<Arc<Node>> {
        let mut state = self.state.lock();
        if state.hint.as_ref().is_none_or(|owner| owner.url != hint) {
            state.hint = self.cluster.node(hint).filter(|owner| owner.uses_tls() == sender.uses_tls());
        }
        state.hint.clone().filter(|owner| owner.standing.lock().begin_attempt())
    }

    /// Makes the next attempt go to the URL after this node's, and forgets the node as a hint. All of an owner's writers
    /// leave it together, and one node could not forward for them all, so each draws another.
    pub fn leave(&self, node: &Arc<Node>) {
        let mut state = self.state.lock();
        let was_owner = state.hint.take_if(|owner| Arc::ptr_eq(owner, node)).is_some();
        let given = &self.cluster.given;
        let Some(position) = given.iter().position(|given| Arc::ptr_eq(given, node)) else { return };
        let others = (0..given.len()).filter(|&other| was_owner && other != position && given[other].is_up());
        let start = others.choose(&mut rand::rng()).unwrap_or(position + 1);
        state.detour = Some((start, Instant::now() + DETOUR));
    }
}

#[tokio::test(start_paused = true)]
async fn the_writers_of_a_failed_owner_spread_over_the_nodes_that_are_up() {
    let urls = Vec::from_iter((0..6).map(|number| format!("http://node-{number}.invalid")));
    let cluster = Cluster::new(&urls.join(","), &Options::default()).unwrap();
    let (owner, mut writers) = (&cluster.given[1], HashMap::<String, usize>::new());
    [1, 4].into_iter().for_each(|down| cluster.given[down].failed());
    for _ in 0..2000 {
        let router = Router::new(cluster.clone());
        router.follow(&owner.url, owner);
        router.leave(owner);
        *writers.entry(router.choose(true).url.clone()).or_default() += 1;
    }
    assert!(writers.len() == 4 && writers.values().all(|count| (350..650).contains(count)), "{writers:?}");
}

/// Each node answers one path at a time, in so many milliseconds. Returns the mean time of a path at each, in seconds.
#[cfg(test)]
async fn times_of_paths(queriers: usize, milliseconds: [u64; 3]) -> [f64; 3] {
    let cluster =
        Cluster::new("http://0.invalid,http://1.invalid,http://2.invalid", &Options::default()).unwrap();
    let (cores, times) = ([(); 3].map(tokio::sync::Mutex::new), Mutex::new([(0.0, 0.0); 3]));
    let began = Instant::now();
    let ask = async |router: Router| {
        while began.elapsed() < Duration::from_secs(25) {
            let (node, asked) = (router.quickest_for_path(router.choose(false)), Instant::now());
            let at = cluster.given.iter().position(|given| Arc::ptr_eq(given, &node)).unwrap();
            let (flight, _core) = (node.paths.begin(), cores[at].lock().await);
            tokio::time::sleep(Duration::from_millis(milliseconds[at])).await;
            flight.note_answer();
            // Nothing is known of the nodes at first.
            if asked > began + Duration::from_secs(10) {
                let (sum, count) = &mut times.lock()[at];
                (*sum, *count) = (*sum + asked.elapsed().as_secs_f64(), *count + 1.0);
            }
        }
    };
    futures::future::join_all((0..queriers).map(|_| ask(Router::new(cluster.clone())))).await;
    times.into_inner().map(|(sum, count)| sum / count)
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_gets_so_few_paths_that_they_take_about_as_long_as_at_the_others() {
    for slow_ms in [10, 15, 40, 100] {
        let [first, slow, last] = times_of_paths(200, [10, slow_ms, 10]).await;
        assert!(slow < 1.35 * first.min(last), "{slow_ms} ms: {first}, {slow} and {last} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_querier_stays_with_the_node_that_has_its_paths_cached() {
    let [usual, second, third] = times_of_paths(1, [3000, 10, 10]).await;
    assert!(usual >= 3.0 && second.is_nan() && third.is_nan());
}
