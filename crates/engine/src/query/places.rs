//! The places of a lane. One that falls free goes to the waiting caller that has the fewest.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::base::{Caller, Holdings};

pub struct Places(Mutex<State>);

struct State {
    holdings: Holdings,
    /// In the order of their coming.
    waiting: Vec<(Caller, oneshot::Sender<Place>)>,
}

/// Given back on drop.
pub struct Place {
    places: Arc<Places>,
    caller: Caller,
}

impl Places {
    /// One caller gets `share` of them.
    pub fn new(share: u64) -> Arc<Self> {
        Arc::new(Places(Mutex::new(State { holdings: Holdings::new(share), waiting: Vec::new() })))
    }

    pub async fn take(self: &Arc<Self>, caller: Caller) -> Place {
        let (sender, place) = oneshot::channel();
        self.0.lock().waiting.push((caller, sender));
        self.give_out();
        place.await.expect("one that waits keeps its turn")
    }

    pub fn try_take(self: &Arc<Self>, caller: Caller) -> Option<Place> {
        let holdings = &mut self.0.lock().holdings;
        holdings.has_room(caller, 0, 1).then(|| {
            holdings.change(caller, 0, 1);
            Place { places: self.clone(), caller }
        })
    }

    pub fn has_queue(&self) -> bool {
        self.0.lock().waiting.iter().any(|(_, sender)| !sender.is_closed())
    }

    fn give_out(self: &Arc<Self>) {
        while let Some((caller, sender)) = self.next() {
            _ = sender.send(Place { places: self.clone(), caller });
        }
    }

    fn next(&self) -> Option<(Caller, oneshot::Sender<Place>)> {
        let State { holdings, waiting } = &mut *self.0.lock();
        waiting.retain(|(_, sender)| !sender.is_closed());
        let with_room = (0..waiting.len()).filter(|&at| holdings.has_room(waiting[at].0, 0, 1));
        let at = with_room.min_by_key(|&at| holdings.held(waiting[at].0))?;
        holdings.change(waiting[at].0, 0, 1);
        Some(waiting.remove(at))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.0.lock().holdings.change(self.caller, 1, 0);
        self.places.give_out();
    }
}
