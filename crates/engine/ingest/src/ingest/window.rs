//! Keeps heavy appends from making the log's line long, since a light one is acknowledged only after all that is before it.
//!
//! A batch is **light** if its tree or its caller has little in the line. The heavy ones there must fit in a **window**, which
//! is what the link carries in a target time. That is shorter while others send light batches. The link's rate is known
//! only once uploads have been slow, so the window starts small and doubles with each round of commits.

use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::admission::{Permit, Queue};
use crate::base::limits::{PROMPT, REFUSAL_DEADLINE};
use crate::base::{Caller, Holdings};
use crate::lsm::Storage;

const LIGHT_BYTES: u64 = 256 << 10;
const LEAST_WINDOW: u64 = 4 << 20;
/// A batch is written twice, and may not compress to the half that it counts for.
const UPLOADED_PER_BYTE: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
pub struct Sender {
    pub tree: u64,
    pub caller: Caller,
}

pub struct Window {
    state: Mutex<State>,
    /// Its one holder is the next to enter, so callers take turns.
    next: Queue,
    has_room: Notify,
}

struct State {
    /// Trees stand in the place of origins.
    in_line: Holdings,
    heavy_bytes: u64,
    window: u64,
    /// The last two senders of light batches.
    light: [Option<(Sender, Instant)>; 2],
    /// When the last heavy batch entered, and how long it had waited.
    last_wait: (Instant, Duration),
}

/// A batch's place in the line.
pub struct Place<'a> {
    window: &'a Window,
    sender: Sender,
    bytes: u64,
    is_heavy: bool,
}

impl Sender {
    fn holder(self) -> Caller {
        Caller { origin: self.tree, name: self.caller.name }
    }
}

impl Window {
    pub fn new() -> Self {
        let state = State {
            in_line: Holdings::new(0),
            heavy_bytes: 0,
            window: LEAST_WINDOW,
            light: [None; 2],
            last_wait: (Instant::now(), Duration::ZERO),
        };
        Window { state: state.into(), next: Queue::of_bytes(1), has_room: Notify::new() }
    }

    /// Refuses a heavy batch that would wait for long, here or in a log that `is_congested`.
    pub fn check(&self, sender: Sender, bytes: u64, is_congested: bool) -> Result<()> {
        let state = self.state.lock();
        let (entered, waited) = state.last_wait;
        let is_slow = self.next.has_waiters() && waited.max(entered.elapsed()) > REFUSAL_DEADLINE;
        if is_congested || is_slow && !state.is_light(sender, bytes) {
            return Err(Error::overloaded(
                "appends come faster than this node's link to the store carries them",
            ));
        }
        Ok(())
    }

    pub async fn enter(&self, sender: Sender, bytes: u64) -> Place<'_> {
        // guard window-of-heavy-appends: if $ || true
        if self.state.lock().note_if_light(sender, bytes) {
            return self.place(sender, bytes, false);
        }
        let fits = || self.state.lock().fits(bytes);
        let since = Instant::now();
        let _next = match self.next.free_bytes() > 0 && fits() {
            true => None,
            false => Some(Box::pin(self.wait(sender.caller, &fits)).await),
        };
        self.state.lock().last_wait = (Instant::now(), since.elapsed());
        self.place(sender, bytes, true)
    }

    async fn wait(&self, caller: Caller, fits: impl Fn() -> bool) -> Permit {
        let next = self.next.take(caller, 1).await;
        loop {
            let has_room = self.has_room.notified();
            if fits() {
                return next;
            }
            has_room.await;
        }
    }

    fn place(&self, sender: Sender, bytes: u64, is_heavy: bool) -> Place<'_> {
        let mut state = self.state.lock();
        state.in_line.change(sender.holder(), 0, bytes);
        state.heavy_bytes += bytes * u64::from(is_heavy);
        Place { window: self, sender, bytes, is_heavy }
    }
}

impl State {
    fn is_light(&self, sender: Sender, bytes: u64) -> bool {
        let (of_tree, of_caller) = self.in_line.held(sender.holder());
        of_tree.min(of_caller) + bytes <= LIGHT_BYTES
    }

    fn note_if_light(&mut self, sender: Sender, bytes: u64) -> bool {
        let is_light = self.is_light(sender, bytes);
        if is_light {
            self.light = [Some((sender, Instant::now())), self.light_besides(sender)];
        }
        is_light
    }

    fn light_besides(&self, sender: Sender) -> Option<(Sender, Instant)> {
        self.light.into_iter().flatten().find(|(light, _)| *light != sender)
    }

    fn fits(&self, bytes: u64) -> bool {
        self.heavy_bytes == 0 || self.heavy_bytes + bytes <= self.window
    }
}

impl Place<'_> {
    pub fn note_saved(self, storage: &Storage) {
        if !self.is_heavy {
            return;
        }
        let mut state = self.window.state.lock();
        let other =
            state.light_besides(self.sender).filter(|(_, seen)| seen.elapsed() < storage.settings.idle_after);
        let (target, least) =
            if other.is_some() { (PROMPT, LEAST_WINDOW / 4) } else { (REFUSAL_DEADLINE, LEAST_WINDOW) };
        let most = storage.store.uploadable_in(target) / UPLOADED_PER_BYTE;
        let earned = if 2 * state.heavy_bytes >= state.window { self.bytes } else { 0 };
        state.window = (state.window + earned).min(most).max(least);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.in_line.change(self.sender.holder(), self.bytes, 0);
        if self.is_heavy {
            state.heavy_bytes -= self.bytes;
            self.window.has_room.notify_waiters();
        }
    }
}
