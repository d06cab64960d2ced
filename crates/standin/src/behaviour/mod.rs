//! Decides each request's [`Fate`] when it arrives: its delay, and what goes wrong with it.

mod faults;
mod links;
mod profile;
mod quotas;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::RwLock;
use rand::Rng;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

pub use faults::{Faults, Hold, HoldPoint};
pub use links::Direction;
use links::Links;
pub use profile::Profile;
use quotas::{Quotas, Rewrites};

const STALL: Duration = Duration::from_secs(5);
const MAX_LATENESS: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Get,
    Put,
    Delete,
    List,
}

impl Verb {
    fn writes(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Get => "GET",
            Self::Put => "PUT",
            Self::Delete => "DELETE",
            Self::List => "LIST",
        }
    }
}

/// Why a request has no effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    Outage,
    Throttled,
    RewrittenTooSoon,
    Error,
    Conflict,
}

/// What the client gets in place of a reply that is lost.
#[derive(Clone, Copy)]
pub enum Loss {
    ErrorReply,
    ClosedConnection,
}

#[derive(Clone)]
pub struct Fate {
    pub profile: Profile,
    pub refusal: Option<Refusal>,
    pub loss: Option<Loss>,
    /// The write takes effect this long after its client was told that it failed.
    pub lateness: Option<Duration>,
    pub corrupt: bool,
    pub is_denied: bool,
    pub ignore_conditions: bool,
    pub list_page: usize,
    /// When the reply's first byte is due, were there no body to move.
    pub due: Instant,
    pub latency: Duration,
    stall: Option<HoldPoint>,
    hold: Option<Arc<ActiveHold>>,
}

impl Fate {
    /// Waits out any stall or hold at this point of the request.
    pub async fn pause_at(&self, point: HoldPoint) {
        if self.stall == Some(point) {
            sleep(STALL).await;
        }
        if let Some(active) = self.hold.as_ref().filter(|active| active.hold.at == point) {
            active.caught.fetch_add(1, Relaxed);
            active.released.cancelled().await;
        }
    }
}

/// Unlike `sleep_until`, does not wait for the timer's next tick when the moment has passed.
pub async fn wait_until(moment: Instant) {
    if moment > Instant::now() {
        sleep_until(moment).await;
    }
}

struct ActiveHold {
    hold: Hold,
    matched: AtomicU64,
    caught: AtomicU64,
    released: CancellationToken,
}

impl ActiveHold {
    fn start(hold: Hold) -> (Arc<Self>, DropGuard) {
        let released = CancellationToken::new();
        let guard = released.clone().drop_guard();
        (Arc::new(Self { hold, matched: 0.into(), caught: 0.into(), released }), guard)
    }

    fn chooses(&self, verb: Verb, keys: &[String]) -> bool {
        let Hold { method, key_contains, skip, count, .. } = &self.hold;
        method.as_ref().is_none_or(|method| method == verb.name())
            && keys.iter().any(|key| key.contains(key_contains))
            && self.matched.fetch_add(1, Relaxed).checked_sub(*skip).is_some_and(|nth| nth < *count)
    }
}

#[derive(Default)]
struct Injected {
    faults: Faults,
    /// Dropping the guard releases the held requests.
    hold: Option<(Arc<ActiveHold>, DropGuard)>,
}

pub struct Behaviour {
    starting_profile: Profile,
    started: Instant,
    quotas: Quotas,
    rewrites: Rewrites,
    pub links: Links,
    injected: RwLock<Injected>,
}

impl Behaviour {
    pub fn new(starting_profile: Profile) -> Self {
        Self {
            starting_profile,
            started: Instant::now(),
            quotas: Quotas::new(),
            rewrites: Rewrites::default(),
            links: Links::default(),
            injected: RwLock::default(),
        }
    }

    pub fn faults(&self) -> Faults {
        let mut faults = self.injected.read().faults.clone();
        faults.profile.get_or_insert(self.starting_profile);
        faults
    }

    pub fn replace(&self, faults: Faults) -> anyhow::Result<()> {
        faults.validate()?;
        let mut injected = self.injected.write();
        if injected.faults.hold != faults.hold {
            injected.hold = faults.hold.clone().map(ActiveHold::start);
        }
        injected.faults = faults;
        Ok(())
    }

    /// In bytes a second.
    pub fn link_limit(&self, caller: &str) -> Option<f64> {
        links::limit(&self.injected.read().faults.links, caller)
    }

    pub fn held(&self) -> u64 {
        self.injected.read().hold.as_ref().map_or(0, |(active, _)| active.caught.load(Relaxed))
    }

    /// Draws the fate of a request for `keys`, and charges each key to its quota.
    pub fn decide(&self, verb: Verb, keys: &[String], conditional: bool) -> Fate {
        let Injected { faults, hold } = &*self.injected.read();
        let profile = faults.profile.unwrap_or(self.starting_profile);
        let now = Instant::now();
        let age = now - self.started;
        let in_quota = |key: &String| self.quotas.admit(profile, verb, key, age.as_secs());
        let paces = profile == Profile::OneWriteASecond && verb.writes();
        let mut rng = rand::rng();

        let refusal = if faults.outage {
            Some(Refusal::Outage)
        } else if profile != Profile::Instant && !keys.iter().all(in_quota) {
            Some(Refusal::Throttled)
        } else if paces && !keys.iter().all(|key| self.rewrites.admit(key, age)) {
            Some(Refusal::RewrittenTooSoon)
        } else if rng.random_bool(faults.error_rate) {
            Some(Refusal::Error)
        } else if conditional && rng.random_bool(faults.conflict_rate) {
            Some(Refusal::Conflict)
        } else {
            None
        };
        let latency = profile.latency(verb.writes(), &mut rng) + faults.slowness(keys);
        let is_late = verb.writes() && rng.random_bool(faults.late_write_rate);
        let has = |text: &Option<String>| text.iter().any(|text| keys.iter().any(|key| key.contains(text)));
        Fate {
            profile,
            refusal,
            loss: either(&mut rng, faults.lost_reply_rate, [Loss::ErrorReply, Loss::ClosedConnection]),
            lateness: is_late.then(|| MAX_LATENESS.mul_f64(rng.random())),
            corrupt: rng.random_bool(faults.corrupt_read_rate) || has(&faults.garbled_keys),
            is_denied: has(&faults.denied_keys),
            ignore_conditions: faults.ignore_conditions,
            list_page: faults.list_page,
            due: now + latency,
            latency,
            stall: either(&mut rng, faults.stall_rate, [HoldPoint::Request, HoldPoint::Reply]),
            hold: hold
                .as_ref()
                .filter(|(active, _)| refusal.is_none() && active.chooses(verb, keys))
                .map(|(active, _)| active.clone()),
        }
    }
}

/// With probability `rate`, one of two forms of a fault.
fn either<T: Copy>(rng: &mut impl Rng, rate: f64, forms: [T; 2]) -> Option<T> {
    rng.random_bool(rate).then(|| forms[rng.random_range(0..2)])
}
