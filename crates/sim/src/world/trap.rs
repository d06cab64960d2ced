//! Mishaps for chosen store requests, with which a scenario sets up one exact race.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::Request;

/// What can go wrong with a store request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// Nothing happens, and the caller gets a 500.
    Error,
    /// Nothing happens, and the caller gets a 503 SlowDown.
    Throttle,
    /// Nothing happens, and the caller is told that the object has too many versions.
    OutOfVersions,
    /// Nothing happens, and a conditional write gets a 409.
    Clash,
    /// The request takes effect, and the caller gets an error.
    LostReply,
    /// The caller gets an error, and the request takes effect after a hold.
    LandsLate,
    /// The request is held before it takes effect.
    SlowRequest,
    /// The request takes effect, and its reply is held.
    SlowReply,
    /// A read has one bit flipped.
    CorruptRead,
    /// A listing has one bit flipped in the last character of its first key.
    CorruptListing,
    /// A read is told that the object is absent.
    Denial,
}

/// Holds last until [`Trap::release`].
#[derive(Clone)]
pub struct Trap(Arc<State>);

struct State {
    mishap: Mishap,
    chooses: Box<dyn Fn(&Request) -> bool + Send + Sync>,
    most_catches: usize,
    caught: Mutex<Vec<Request>>,
    sprung: Notify,
    /// Closed on release.
    gate: Semaphore,
}

impl Trap {
    pub(super) fn new(
        mishap: Mishap,
        most_catches: usize,
        chooses: impl Fn(&Request) -> bool + Send + Sync + 'static,
    ) -> Self {
        let (caught, sprung, gate) = (Mutex::default(), Notify::new(), Semaphore::new(0));
        Trap(Arc::new(State { mishap, chooses: Box::new(chooses), most_catches, caught, sprung, gate }))
    }

    /// Waits for the first catch. A scenario whose race never comes about proves nothing, so it fails.
    pub async fn sprung(&self) -> Request {
        if self.catches() == 0 {
            let waited = tokio::time::timeout(Duration::from_secs(120), self.0.sprung.notified()).await;
            waited.expect("no request fell into the trap");
        }
        self.0.caught.lock()[0].clone()
    }

    pub fn catches(&self) -> usize {
        self.0.caught.lock().len()
    }

    /// Lets the held requests go on, and catches no more.
    pub fn release(&self) {
        self.0.gate.close();
    }

    pub(super) fn is_released(&self) -> bool {
        self.0.gate.is_closed()
    }

    pub(super) fn try_catch(&self, request: &Request) -> Option<Mishap> {
        let armed = !self.is_released() && self.catches() < self.0.most_catches;
        (armed && (self.0.chooses)(request)).then(|| {
            self.0.caught.lock().push(request.clone());
            self.0.sprung.notify_waiters();
            self.0.mishap
        })
    }

    pub(super) async fn released(&self) {
        let _closed = self.0.gate.acquire().await;
    }
}
