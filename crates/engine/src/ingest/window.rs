//! Keeps heavy appends from making the log's line long, since a light one is acknowledged only after all that is before it.
//!
//! A batch is **light** if its tree or its caller has little in the line. The heavy ones there may hold only what the log has
//! saved in the last period, which is shorter while others send light batches. So that **window** grows while commits are
//! quick, and shrinks once they queue, with no need to know the link's rate.

use std::collections::VecDeque;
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
/// Keeps heavy appends going where commits are slow for another reason.
const LEAST_WINDOW: u64 = 4 << 20;
/// A commit that waits for no other takes half as long as so many slow reads.
const READS_IN_A_PERIOD: u32 = 8;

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
    /// Of heavy batches, oldest first, and their sum.
    saved: (VecDeque<(Instant, u64)>, u64),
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
            saved: Default::default(),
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

    pub async fn enter(&self, sender: Sender, bytes: u64, storage: &Storage) -> Place<'_> {
        let period = self.state.lock().period(sender, bytes, storage.settings.idle_after);
        // guard window-of-heavy-appends: `= period` -> `$.filter(|_| false)`
        let Some(period) = period else { return self.place(sender, bytes, false) };
        let period = period.max(READS_IN_A_PERIOD * storage.store.slow_look());
        let fits = || self.state.lock().fits(bytes, period);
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

    /// `None` for a light batch, whose sender is `remembered` for so long.
    fn period(&mut self, sender: Sender, bytes: u64, remembered: Duration) -> Option<Duration> {
        let other = self.light.into_iter().flatten().find(|(light, _)| *light != sender);
        if self.is_light(sender, bytes) {
            self.light = [Some((sender, Instant::now())), other];
            return None;
        }
        Some(if other.is_some_and(|(_, seen)| seen.elapsed() < remembered) {
            PROMPT
        } else {
            REFUSAL_DEADLINE
        })
    }

    fn fits(&mut self, bytes: u64, period: Duration) -> bool {
        let (batches, saved) = &mut self.saved;
        while let Some((_, old)) = batches.pop_front_if(|(at, _)| at.elapsed() > period) {
            *saved -= old;
        }
        self.heavy_bytes == 0 || self.heavy_bytes + bytes <= LEAST_WINDOW.max(*saved)
    }
}

impl Place<'_> {
    pub fn note_saved(self) {
        if self.is_heavy {
            let (batches, saved) = &mut self.window.state.lock().saved;
            batches.push_back((Instant::now(), self.bytes));
            *saved += self.bytes;
        }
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
