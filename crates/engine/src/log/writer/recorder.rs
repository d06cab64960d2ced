//! Records how far the log is saved, before any of those slots is acknowledged. All slots that wait share one write.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::requests::SECOND_COPY_PATIENCE;
use super::{Sent, Writer};
use crate::format::acks::Acks;
use crate::format::slot::Directory;
use crate::log::acks::{MOST_ACK_KEYS, USUAL_ACK_KEYS};
use crate::log::keys::SLOW_KEY;
use crate::store::Held;

pub(super) struct Recorder {
    /// Slots that are saved, and whose looks have passed.
    pub waiting: VecDeque<(Directory, Sent)>,
    /// No epoch needs an earlier slot.
    start: u64,
    /// The start in the last write.
    requested_start: u64,
    /// The log rests, so no acknowledgement takes the start along.
    is_start_due: bool,
    recorded: u64,
    /// The end in the last write, and when that began.
    requested: (u64, Instant),
    /// With no write on its way, least lately written first.
    free: VecDeque<(u8, Held<Acks>)>,
    /// So many keys do readers know of.
    keys: u8,
}

impl Recorder {
    pub fn new() -> Self {
        Recorder {
            waiting: VecDeque::new(),
            start: 0,
            requested_start: 0,
            is_start_due: false,
            recorded: 0,
            requested: (0, Instant::now()),
            free: (0..USUAL_ACK_KEYS).map(|key| (key, Held::absent())).collect(),
            keys: USUAL_ACK_KEYS,
        }
    }

    /// An opening needs no record, since its manifest will vouch for it.
    pub fn next_acknowledgement(&mut self) -> Option<(Directory, Sent)> {
        self.waiting.pop_front_if(|(Directory { place, entries, .. }, _)| {
            // guard record-before-an-acknowledgement: `place.slot < self.recorded` -> `$ || true`
            place.slot < self.recorded || entries.iter().all(|entry| entry.extent.len == 0)
        })
    }
}

impl Writer {
    /// At each pass of its collector. Another collector then knows that the earlier slots are collected, and not lost.
    pub fn note_needed_from(&self, slot: u64) {
        let recorder = &mut self.state.lock().recorder;
        recorder.is_start_due = recorder.requested_start < recorder.start && recorder.recorded > 0;
        recorder.start = slot;
        self.woken.notify_one();
    }

    /// Starts a write if one is due, and says when the next will be. A slow one is repeated under the next key.
    pub(super) fn record_waiting(
        self: &Arc<Self>,
        recorder: &mut Recorder,
        start: impl Fn(BoxFuture<'static, Result<()>>),
    ) -> Option<Instant> {
        let (end, patience) = match recorder.waiting.back() {
            Some((last, sent)) => {
                (last.place.slot + 1, (2 * (sent.stage_began - sent.cut)).max(SECOND_COPY_PATIENCE))
            }
            None if recorder.is_start_due => (recorder.recorded, SECOND_COPY_PATIENCE),
            None => return None,
        };
        let interval = self.keys.store.rewrite_interval();
        let unrequested = recorder.waiting.iter().find(|(slot, _)| slot.place.slot >= recorder.requested.0);
        let keys = match unrequested {
            _ if !interval.is_zero() => MOST_ACK_KEYS,
            // It has waited long for a free key.
            Some((_, sent)) if sent.stage_began.elapsed() > SLOW_KEY => MOST_ACK_KEYS.min(2 * recorder.keys),
            _ => recorder.keys,
        };
        loop {
            let (requested, at) = recorder.requested;
            let due =
                at + (interval / keys.into()).max(if requested < end { Duration::ZERO } else { patience });
            if due > Instant::now() {
                return Some(due);
            }
            let (key, held) = recorder.free.pop_front()?;
            let acks = Acks { version: held.record.version + 1, start: recorder.start, end, keys };
            recorder.requested = (end, Instant::now());
            (recorder.requested_start, recorder.is_start_due) = (acks.start, false);
            start(self.clone().record(key, held, acks).boxed());
        }
    }

    /// The write replaces this writer's last one, so it fails in a copy of the store from before that.
    async fn record(self: Arc<Self>, key: u8, held: Held<Acks>, acks: Acks) -> Result<()> {
        let (path, look) = (self.id.acks(key), || self.clone().look_before_repeat(acks.end - 1));
        let Some(held) = self.persist(|| self.keys.store.rewrite(&path, &held, &acks, look)).await? else {
            look().await?;
            return Err(Error::unavailable(format!("{path} is not as it was written")));
        };
        let recorder = &mut self.state.lock().recorder;
        recorder.free.extend((recorder.keys..acks.keys).map(|key| (key, Held::absent())));
        recorder.free.push_back((key, held));
        recorder.free.make_contiguous().sort_by_key(|(_, held)| held.record.end);
        (recorder.recorded, recorder.keys) = (recorder.recorded.max(acks.end), recorder.keys.max(acks.keys));
        Ok(())
    }
}
