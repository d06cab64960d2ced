//! Lets scans take turns while the node's link is behind. Side by side they would share it evenly, and all might
//! outlast their clients.
//!
//! No scan waits for a turn, since it may hold what the one with the turn needs. It is refused, or goes on if it is too old for that.

use std::sync::Arc;

use parking_lot::Mutex;

use super::places::{Place, Places};
use crate::base::Caller;
use crate::store::Store;

/// A scan that reads no more than this need not ask before it does.
const FREE_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub struct LinkTurns {
    store: Store,
    turns: Arc<Places>,
}

/// One scan's part in them.
pub struct LinkUse {
    link: LinkTurns,
    caller: Caller,
    /// What it has asked to read, and its turn.
    state: Mutex<(usize, Option<Place>)>,
}

impl LinkTurns {
    pub fn new(store: Store) -> Self {
        LinkTurns { store, turns: Places::new(1) }
    }

    pub fn join(&self, caller: Caller) -> LinkUse {
        LinkUse { link: self.clone(), caller, state: Mutex::default() }
    }
}

impl LinkUse {
    pub fn may_read(&self, bytes: usize) -> bool {
        let mut state = self.state.lock();
        state.0 += bytes;
        let is_light = state.0 <= FREE_BYTES;
        drop(state);
        is_light || self.may_go_on()
    }

    /// Takes a turn if it needs one, and keeps that to its end.
    pub fn may_go_on(&self) -> bool {
        let turn = &mut self.state.lock().1;
        if turn.is_none() && self.link.store.is_link_behind() {
            *turn = self.link.turns.try_take(self.caller);
            return turn.is_some();
        }
        true
    }
}
