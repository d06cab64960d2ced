//! One node's address, and whether it is alive.
//!
//! A timeout short enough to leave a frozen node quickly would also cut off a slow, honest query. So a
//! call that waits asks another question: has this node said anything, to any call, lately?
//! If not, one probe of `/healthz` decides for all who wait. Both waits grow with the time that the node's
//! replies take, so a node that is busy or far away is not left, and sent everything twice, for being so.
//!
//! A query that another node could answer need not wait that long. It moves as soon as that [`Rival`] answers a probe and its
//! own node does not. An overload that slows both alike moves nothing.

use std::sync::Arc;
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use rootline_protocol::{Code, Result};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connections::Pool;
use super::paths_in_flight::PathsInFlight;
use super::proof::{Challenge, ProvingConnector, Standing};

/// The least silence before a query probes its node, and then before it probes a rival.
const BRIEF: Duration = Duration::from_millis(100);
const QUIET: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node whose replies take this long gets all of both. A quick one gets less, down to `LEAST_PATIENCE`.
const SLOW_REPLY: Duration = Duration::from_millis(600);
const LEAST_PATIENCE: f64 = 0.35;
/// How long a balancer that has lost a question is expected to lose more.
const DISTRUST: Duration = Duration::from_secs(300);

pub(super) struct Node {
    /// Without a slash at the end.
    pub url: String,
    pub health_url: Uri,
    probes: Pool,
    /// Held while a probe runs.
    probing: tokio::sync::Mutex<()>,
    health: Mutex<Health>,
    pub standing: Mutex<Standing>,
    pub paths: PathsInFlight,
    /// Connections that have answered `/healthz` first, and until when questions take them.
    checked: Mutex<Option<(Pool<ProvingConnector>, Instant)>>,
}

/// Another node for a query that was sent `since` then.
pub(super) struct Rival {
    pub node: Arc<Node>,
    pub since: Instant,
}

struct Health {
    last_heard: Instant,
    /// Smoothed.
    reply_time: Duration,
    last_failed_probe: Option<Instant>,
    /// Its certificate was refused.
    is_untrusted: bool,
    /// Set while the node is thought down: when to ask it again.
    next_recheck: Option<Instant>,
}

impl Node {
    pub fn new(url: &str, probes: Pool, standing: Standing) -> Result<Arc<Node>> {
        let url = url.trim_end_matches('/').to_owned();
        let usable = |uri: &Uri| {
            matches!(uri.scheme_str(), Some("http" | "https"))
                && uri.host().is_some_and(|host| !host.is_empty())
                && !url.contains(['?', '#', '@'])
        };
        let health_url = format!("{url}/healthz").parse().ok().filter(usable).ok_or_else(|| {
            Code::BadRequest.error(format!("{url:?} is not a URL like http://127.0.0.1:7401"))
        })?;
        let health = Health {
            last_heard: Instant::now(),
            reply_time: SLOW_REPLY,
            last_failed_probe: None,
            is_untrusted: false,
            next_recheck: None,
        };
        let (probing, health, standing) = (Default::default(), health.into(), standing.into());
        let (paths, checked) = Default::default();
        Ok(Arc::new(Node { url, health_url, probes, probing, health, standing, paths, checked }))
    }

    pub fn is_given(&self) -> bool {
        matches!(*self.standing.lock(), Standing::Given)
    }

    /// What a new connection must answer, if this is a hinted node that is proven.
    pub fn challenge(&self) -> Option<Arc<Challenge>> {
        match &*self.standing.lock() {
            Standing::Proven(challenge) => Some(challenge.clone()),
            _ => None,
        }
    }

    pub fn takes_appends(self: &Arc<Self>) -> bool {
        if self.is_given() { self.is_up() } else { self.challenge().is_some() }
    }

    /// For the pool on which a [copy](super::copy) was answered.
    pub fn use_checked_pool(&self, pool: Pool<ProvingConnector>) {
        *self.checked.lock() = Some((pool, Instant::now() + DISTRUST));
    }

    pub fn checked_pool(&self) -> Option<Pool<ProvingConnector>> {
        self.checked
            .lock()
            .as_ref()
            .filter(|(_, until)| Instant::now() < *until)
            .map(|(pool, _)| pool.clone())
    }

    pub fn uses_tls(&self) -> bool {
        self.health_url.scheme_str() == Some("https")
    }

    pub fn heard(&self) {
        let mut health = self.health.lock();
        health.last_heard = Instant::now();
        (health.next_recheck, health.is_untrusted) = (None, false);
    }

    /// When it was last heard, if it has failed a probe since.
    pub fn silent_since(&self) -> Option<Instant> {
        let Health { last_heard, last_failed_probe, .. } = *self.health.lock();
        (last_failed_probe > Some(last_heard)).then_some(last_heard)
    }

    pub fn distrust(&self) {
        self.health.lock().is_untrusted = true;
    }

    pub fn is_untrusted(&self) -> bool {
        self.health.lock().is_untrusted
    }

    pub fn replied_in(&self, time: Duration) {
        let mut health = self.health.lock();
        health.reply_time = (7 * health.reply_time + time.min(2 * SLOW_REPLY)) / 8;
    }

    pub fn is_quick(&self) -> bool {
        self.health.lock().reply_time < SLOW_REPLY
    }

    /// This node's share of the `longest` wait.
    fn patience(&self, longest: Duration) -> Duration {
        longest.mul_f64(self.health.lock().reply_time.div_duration_f64(SLOW_REPLY).clamp(LEAST_PATIENCE, 1.0))
    }

    /// A hinted node must be proven again, since it may come back as another process.
    pub fn failed(&self) {
        if let standing @ Standing::Proven(_) = &mut *self.standing.lock() {
            *standing = Standing::unproven();
        }
        self.health.lock().next_recheck.get_or_insert(Instant::now() + QUIET);
    }

    /// A node that failed is avoided until it answers a probe, which runs behind the calls.
    pub fn is_up(self: &Arc<Self>) -> bool {
        let mut health = self.health.lock();
        let Some(recheck) = health.next_recheck else { return true };
        if recheck <= Instant::now() {
            health.next_recheck = Some(Instant::now() + PROBE_TIMEOUT);
            let node = self.clone();
            tokio::spawn(async move { node.probe().await });
        }
        false
    }

    /// Returns once the node has been quiet for a while and has not answered a probe.
    pub async fn found_dead(&self) {
        let mut quiet_since = Instant::now();
        loop {
            sleep_until(quiet_since + self.patience(QUIET)).await;
            if !self.is_heard_after(quiet_since).await {
                return;
            }
            quiet_since = self.health.lock().last_heard;
        }
    }

    /// Returns once the node has left a probe unanswered for several times as long as the rival took. An older query
    /// has more to lose, and waits longer.
    pub async fn found_behind(&self, rival: &Rival) {
        loop {
            let (quiet_since, patience) = (Instant::now(), BRIEF.max(rival.since.elapsed() / 4));
            sleep(patience).await;
            let rival_answers = async {
                sleep(patience).await;
                let asked = Instant::now();
                let is_heard = rival.node.is_heard_after(asked).await;
                sleep(3 * asked.elapsed()).await;
                is_heard
            };
            tokio::select! {
                biased;
                true = self.is_heard_after(quiet_since) => {}
                true = rival_answers => if self.health.lock().last_heard <= quiet_since { return },
                else => {}
            }
        }
    }

    /// Probes it, unless it has been heard or has failed a probe since then.
    async fn is_heard_after(&self, then: Instant) -> bool {
        let _one_probe_at_a_time = self.probing.lock().await;
        let Health { last_heard, last_failed_probe, .. } = *self.health.lock();
        if last_heard <= then && last_failed_probe <= Some(then) {
            self.probe().await;
        }
        // A reply to another call during the probe counts too.
        self.health.lock().last_heard > then
    }

    /// Any status shows that the process runs.
    async fn probe(&self) {
        match timeout(self.patience(PROBE_TIMEOUT), self.probes.get(self.health_url.clone())).await {
            Ok(Ok(_)) => self.heard(),
            _ => {
                let mut health = self.health.lock();
                (health.last_failed_probe, health.reply_time) = (Some(Instant::now()), SLOW_REPLY);
            }
        }
    }
}
