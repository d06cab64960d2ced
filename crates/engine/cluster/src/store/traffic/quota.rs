//! How many of a lane's requests may be at the store at once, so that throttling slows them down.
//!
//! Most of a store's quotas are for one object or prefix, and must not slow other trees. So a refusal limits only its
//! **scope**: the first two parts of its key, which name a tree's folder or a single record. A refused request keeps
//! its permit there while it backs off, so that no other is sent into the same refusal. Only refusals in many scopes
//! show that the whole store is short, and limit the lane itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::base::{Limit, Limiter, Load, Permit};

/// The first refusal sets this limit: a little over what a new bucket's 5,500 reads a second keep in flight.
const FIRST_LIMIT: f64 = 160.0;
/// Others may be what uses up the quota, and this lane must go on.
pub const LEAST_LIMIT: usize = 16;
/// Stores count their quotas by the second.
const PERIOD: Duration = Duration::from_secs(1);
/// After a period with refusals the limit is a little over what the store served at once. A period that straddles two
/// of the store's seconds can see far less than the quota, so it falls only so far.
const HEADROOM: f64 = 1.1;
const DEEPEST_CUT: f64 = 0.6;
const GROWTH: f64 = 1.25;
/// It is lifted after this long with no refusal.
const CALM: Duration = PERIOD.saturating_mul(3);
const MOST_SCOPES: usize = 8;

pub struct Quotas {
    lane: Arc<Limiter<Quota>>,
    /// Those that the store has lately throttled.
    scopes: Mutex<BTreeMap<String, Arc<Limiter<Quota>>>>,
}

/// One request's.
pub struct Permits {
    _in_scope: Option<Permit<Quota>>,
    in_lane: Option<Permit<Quota>>,
}

#[derive(Default)]
struct Quota {
    in_flight: usize,
    most: usize,
    throttled: Option<Throttled>,
}

#[derive(Clone, Copy)]
struct Throttled {
    limit: f64,
    refused: Instant,
    period_began: Instant,
    /// The time that the period's successful requests took, added up.
    served: Duration,
}

fn scope_of(path: &Path) -> &str {
    let key = path.as_ref();
    key.match_indices('/').nth(1).map_or(key, |(end, _)| &key[..end])
}

async fn enter(quota: &Arc<Limiter<Quota>>) -> Permit<Quota> {
    quota.enter(Load::default(), Instant::now()).await
}

fn is_throttled(quota: &Limiter<Quota>) -> bool {
    quota.read(Quota::limit).is_some()
}

impl Quotas {
    pub fn new(most: usize) -> Self {
        Quotas { lane: Limiter::new(Quota { most, ..Quota::default() }), scopes: Mutex::default() }
    }

    pub fn allow(&self, most: usize) {
        self.lane.update(|quota, _| quota.most = most);
    }

    /// Waits until no request is queueing for the lane.
    pub async fn until_it_has_room(&self) {
        drop(enter(&self.lane).await);
    }

    pub async fn enter(&self, path: &Path) -> Permits {
        loop {
            let in_scope = match self.of_scope(path) {
                Some(scope) => Some(enter(&scope).await),
                None => None,
            };
            let in_lane = Some(enter(&self.lane).await);
            // The scope may have been throttled meanwhile.
            if in_scope.is_some() || self.of_scope(path).is_none() {
                return Permits { _in_scope: in_scope, in_lane };
            }
        }
    }

    pub fn is_throttled(&self, path: &Path) -> bool {
        is_throttled(&self.lane) || self.of_scope(path).is_some()
    }

    /// The refused request gives up its permit for the lane, unless all of that is throttled.
    pub fn note_refusal(&self, path: &Path, permits: &mut Permits) {
        let (mut scopes, scope) = (self.scopes.lock(), scope_of(path));
        scopes.retain(|_, scope| is_throttled(scope));
        let unlimited = || Limiter::new(Quota { most: usize::MAX, ..Quota::default() });
        let quota = match scopes.len() < MOST_SCOPES || scopes.contains_key(scope) {
            true => &*scopes.entry(scope.to_owned()).or_insert_with(unlimited),
            false => &self.lane,
        };
        quota.update(|quota, _| quota.note_refusal());
        permits.in_lane.take_if(|_| !is_throttled(&self.lane));
    }

    pub fn note_success(&self, path: &Path, took: Duration) {
        for quota in self.of_scope(path).iter().chain([&self.lane]) {
            quota.update(|quota, _| quota.note_success(took));
        }
    }

    fn of_scope(&self, path: &Path) -> Option<Arc<Limiter<Quota>>> {
        self.scopes.lock().get(scope_of(path)).filter(|scope| is_throttled(scope)).cloned()
    }
}

impl Quota {
    fn limit(&self) -> Option<f64> {
        self.throttled.filter(|throttled| throttled.refused.elapsed() < CALM).map(|throttled| throttled.limit)
    }

    fn note_refusal(&mut self) {
        let refused = Instant::now();
        let first = Throttled { limit: FIRST_LIMIT, refused, period_began: refused, served: Duration::ZERO };
        self.throttled = Some(Throttled { refused, ..self.limit().and(self.throttled).unwrap_or(first) });
    }

    fn note_success(&mut self, took: Duration) {
        let Some(Throttled { limit, refused, period_began, served }) = &mut self.throttled else { return };
        *served += took;
        if period_began.elapsed() >= PERIOD {
            let at_once = served.div_duration_f64(period_began.elapsed());
            let next = match refused >= period_began {
                true => (HEADROOM * at_once).max(DEEPEST_CUT * *limit),
                false => GROWTH * *limit,
            };
            (*limit, *period_began, *served) = (next.max(LEAST_LIMIT as f64), Instant::now(), Duration::ZERO);
        }
    }
}

impl Limit for Quota {
    fn has_room(&self, _: Load) -> bool {
        self.in_flight < self.most && self.limit().is_none_or(|limit| self.in_flight < limit as usize)
    }

    fn take(&mut self, _: Load) {
        self.in_flight += 1;
    }

    fn give_back(&mut self, _: Load) {
        self.in_flight -= 1;
    }
}
