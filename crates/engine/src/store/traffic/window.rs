//! How many of a lane's requests may be at the store at once, so that throttling slows them down.
//!
//! The window is wide open until the store says to slow down. From then on it is set each second to the
//! number of requests that the store really served at once, and a little more to find out if the quota has
//! grown. A refused request keeps its place while it backs off: no other is sent into the same refusal.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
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

pub struct Window {
    places: Semaphore,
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

pub struct Place<'a> {
    window: &'a Window,
    permit: Option<SemaphorePermit<'a>>,
}

impl Window {
    pub fn new(open: usize) -> Self {
        let state = State { open, width: open as f64, places: open, period: None };
        Window { places: Semaphore::new(open), state: Mutex::new(state) }
    }

    pub fn open_to(&self, open: usize) {
        let state = &mut *self.state.lock();
        if std::mem::replace(&mut state.open, open) != open {
            self.resize(state, if state.period.is_some() { state.width } else { f64::MAX });
        }
    }

    /// Callers are served in order.
    pub async fn enter(&self) -> Place<'_> {
        Place { window: self, permit: self.places.acquire().await.ok() }
    }

    pub fn is_throttled(&self) -> bool {
        self.state.lock().period.as_ref().is_some_and(|period| period.last_refusal.elapsed() < CALM)
    }

    pub fn note_refusal(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        match &mut state.period {
            Some(period) if period.last_refusal.elapsed() < CALM => period.last_refusal = now,
            period => {
                *period = Some(Period { began: now, served: Duration::ZERO, last_refusal: now });
                self.resize(&mut state, WIDEST_THROTTLED);
            }
        }
    }

    pub fn note_success(&self, took: Duration) {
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

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        if let Some(permit) = self.permit.take_if(|_| state.places > state.width as usize) {
            permit.forget();
            state.places -= 1;
        }
    }
}
