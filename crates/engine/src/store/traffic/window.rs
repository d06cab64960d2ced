//! How many of a lane's requests may be at the store at once, so that throttling slows them down.
//!
//! The window is wide open until the store says to slow down. From then on it is set each second to the
//! number of requests that the store really served at once, and a little more to find out if the quota has
//! grown. A refused request keeps its place while it backs off: no other is sent into the same refusal.
//!
//! Most quotas are for one object or prefix, and must not slow other trees. So a refusal narrows a window for its
//! **scope** alone: the first two parts of its key, which name a tree's folder or a single record. Only refusals in many
//! scopes show that the whole store is short, and narrow the lane's own window.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The first refusal narrows the window to this: a little over what a new bucket's 5,500 reads a second keep in flight.
const WIDEST_THROTTLED: f64 = 160.0;
/// Others may be what uses up the quota, and this lane must go on.
pub const NARROWEST: usize = 16;
const HEADROOM: f64 = 1.1;
/// A period that straddles two of the store's seconds can see far less than the quota.
const DEEPEST_CUT: f64 = 0.6;
/// After a period with no refusal.
const GROWTH: f64 = 1.25;
/// Quotas are counted by the second.
const PERIOD: Duration = Duration::from_secs(1);
/// The window opens again after this long with no refusal.
const CALM: Duration = Duration::from_secs(3);
/// So many scopes can be throttled before the whole lane is.
const MOST_SCOPES: usize = 8;

pub struct Windows {
    lane: Arc<Window>,
    /// Those that the store has lately throttled.
    scopes: Mutex<BTreeMap<String, Arc<Window>>>,
}

/// One request's places.
pub struct Places {
    _in_scope: Option<Place>,
    in_lane: Option<Place>,
}

struct Window {
    places: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    /// The width while nothing is throttled.
    open: usize,
    width: f64,
    /// Free and taken. Above `width` while places that must go are still taken.
    places: usize,
    /// `None` while the window is open.
    period: Option<Period>,
}

struct Period {
    began: Instant,
    /// The time that its successful requests took, added up.
    served: Duration,
    /// In this period or an earlier one.
    last_refusal: Instant,
}

struct Place {
    window: Arc<Window>,
    permit: Option<OwnedSemaphorePermit>,
}

fn scope_of(path: &Path) -> &str {
    let key = path.as_ref();
    key.match_indices('/').nth(1).map_or(key, |(end, _)| &key[..end])
}

impl Windows {
    pub fn new(open: usize) -> Self {
        Windows { lane: Window::new(open), scopes: Mutex::default() }
    }

    pub fn open_to(&self, open: usize) {
        self.lane.open_to(open);
    }

    /// Waits until no request is queueing for the lane.
    pub async fn until_it_has_room(&self) {
        drop(self.lane.enter().await);
    }

    /// Callers are served in order, but those of a throttled scope queue apart.
    pub async fn enter(&self, path: &Path) -> Places {
        loop {
            let in_scope = match self.of_scope(path) {
                Some(window) => Some(window.enter().await),
                None => None,
            };
            let in_lane = Some(self.lane.enter().await);
            // The scope may have been throttled meanwhile.
            if in_scope.is_some() || self.of_scope(path).is_none() {
                return Places { _in_scope: in_scope, in_lane };
            }
        }
    }

    pub fn is_throttled(&self, path: &Path) -> bool {
        self.lane.is_throttled() || self.of_scope(path).is_some()
    }

    /// The refused request gives up its place in the lane, unless all of that is throttled.
    pub fn note_refusal(&self, path: &Path, places: &mut Places) {
        let (mut scopes, scope) = (self.scopes.lock(), scope_of(path));
        scopes.retain(|_, window| window.is_throttled());
        if scopes.len() < MOST_SCOPES || scopes.contains_key(scope) {
            let open = self.lane.state.lock().open;
            scopes.entry(scope.to_owned()).or_insert_with(|| Window::new(open)).note_refusal();
        } else {
            self.lane.note_refusal();
        }
        places.in_lane.take_if(|_| !self.lane.is_throttled());
    }

    pub fn note_success(&self, path: &Path, took: Duration) {
        self.lane.note_success(took);
        let mut scopes = self.scopes.lock();
        if let Some(window) = scopes.get(scope_of(path)) {
            window.note_success(took);
            if !window.is_throttled() {
                scopes.remove(scope_of(path));
            }
        }
    }

    fn of_scope(&self, path: &Path) -> Option<Arc<Window>> {
        self.scopes.lock().get(scope_of(path)).filter(|window| window.is_throttled()).cloned()
    }
}

impl Window {
    fn new(open: usize) -> Arc<Self> {
        let state = State { open, width: open as f64, places: open, period: None };
        Arc::new(Window { places: Arc::new(Semaphore::new(open)), state: Mutex::new(state) })
    }

    fn open_to(&self, open: usize) {
        let state = &mut *self.state.lock();
        if std::mem::replace(&mut state.open, open) != open {
            self.resize(state, if state.period.is_some() { state.width } else { f64::MAX });
        }
    }

    async fn enter(self: &Arc<Self>) -> Place {
        Place { window: self.clone(), permit: self.places.clone().acquire_owned().await.ok() }
    }

    fn is_throttled(&self) -> bool {
        self.state.lock().period.as_ref().is_some_and(|period| period.last_refusal.elapsed() < CALM)
    }

    fn note_refusal(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        match &mut state.period {
            Some(period) if period.last_refusal.elapsed() < CALM => period.last_refusal = now,
            period => {
                *period = Some(Period { began: now, served: Duration::ZERO, last_refusal: now });
                self.resize(&mut state, WIDEST_THROTTLED);
            }
        }
    }

    fn note_success(&self, took: Duration) {
        let state = &mut *self.state.lock();
        let Some(period) = &mut state.period else { return };
        period.served += took;
        if period.last_refusal.elapsed() >= CALM {
            state.period = None;
            self.resize(state, f64::MAX);
        } else if period.began.elapsed() >= PERIOD {
            let served_at_once = period.served.div_duration_f64(period.began.elapsed());
            let width = match period.last_refusal >= period.began {
                true => (HEADROOM * served_at_once).max(DEEPEST_CUT * state.width),
                false => GROWTH * state.width,
            };
            (period.began, period.served) = (Instant::now(), Duration::ZERO);
            self.resize(state, width.max(NARROWEST as f64));
        }
    }

    fn resize(&self, state: &mut State, width: f64) {
        state.width = width.min(state.open as f64);
        let wanted = state.width as usize;
        if wanted > state.places {
            self.places.add_permits(wanted - state.places);
            state.places = wanted;
        } else {
            state.places -= self.places.forget_permits(state.places - wanted);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        if let Some(permit) = self.permit.take_if(|_| state.places > state.width as usize) {
            permit.forget();
            state.places -= 1;
        }
    }
}
