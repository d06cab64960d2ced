//! Records how far the log is saved, before any of those slots is acknowledged. All slots that wait share one write.
//!
//! Each key is created as a blank before it is needed. So a write that vouches for slots always replaces one, and fails in a copy
//! of the store from before that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootline_protocol::{Error, Result};
use tokio::time::Instant;

use super::requests::SECOND_COPY_PATIENCE;
use super::{Sent, State, Writer};
use crate::format::acks::{Acks, LastPieces, SECTION_SLOTS, section_of};
use crate::format::slot::Directory;
use crate::log::acks::{MOST_ACK_KEYS, USUAL_ACK_KEYS};
use crate::store::{Held, SLOW_KEY};

/// No key takes the writes of more slots in a row, so that its loss leaves no more without a record.
const TURN_SLOTS: u64 = SECTION_SLOTS / 8;

pub(super) struct Recorder {
    /// Slots that are saved, and whose looks have passed.
    pub waiting: VecDeque<(Directory, Sent)>,
    /// No epoch needs an earlier slot.
    start: u64,
    /// The start in the last write.
    requested_start: u64,
    /// The log rests, so no acknowledgement takes the start along.
    is_start_due: bool,
    /// After the last saved slot that has a piece.
    needed: u64,
    /// A write that takes longer is repeated under the next key.
    patience: Duration,
    /// The store has refused a write, so the log is about to end.
    is_refused: bool,
    /// From that of the last recorded slot on.
    sections: VecDeque<Section>,
    /// Each section should have so many.
    keys: u8,
}

struct Section {
    first: u64,
    last_pieces: LastPieces,
    recorded: u64,
    /// The same for each key that is no blank.
    ends: BTreeMap<u8, u64>,
    /// The end in the last write, and when that began.
    requested: (u64, Instant),
    /// Since when a write has been due with no key free.
    starved_since: Option<Instant>,
    /// With no write on its way, least lately written first.
    free: VecDeque<(u8, Held<Acks>)>,
    /// So many keys have been sent a blank, and so many do readers know of.
    begun_keys: u8,
    known_keys: u8,
}

impl Section {
    fn new(first: u64) -> Self {
        Section {
            first,
            last_pieces: LastPieces::default(),
            recorded: first,
            ends: BTreeMap::new(),
            requested: (first, Instant::now()),
            starved_since: None,
            free: VecDeque::new(),
            begun_keys: 0,
            known_keys: USUAL_ACK_KEYS,
        }
    }

    fn end(&self) -> u64 {
        self.first + SECTION_SLOTS
    }
}

impl Recorder {
    pub fn new() -> Self {
        Recorder {
            waiting: VecDeque::new(),
            start: 0,
            requested_start: 0,
            is_start_due: false,
            needed: 0,
            patience: SECOND_COPY_PATIENCE,
            is_refused: false,
            sections: [Section::new(0)].into(),
            keys: USUAL_ACK_KEYS,
        }
    }

    /// For each slot in turn, whose write `took` this long.
    pub fn note_saved(&mut self, Directory { place, entries, .. }: &Directory, took: Duration) {
        let soon = section_of(place.slot + SECTION_SLOTS / 2);
        if self.section(soon).is_none() {
            self.sections.push_back(Section::new(soon));
        }
        for entry in entries.iter().filter(|entry| entry.extent.len > 0) {
            self.section(place.slot).expect("it is not full").last_pieces.note(entry.epoch.id, place.slot);
            (self.needed, self.patience) = (place.slot + 1, (2 * took).max(SECOND_COPY_PATIENCE));
        }
    }

    /// An opening needs no record, since its manifest will vouch for it.
    pub fn next_acknowledgement(&mut self) -> Option<(Directory, Sent)> {
        let recorded = self.sections[0].recorded;
        self.waiting.pop_front_if(|(Directory { place, entries, .. }, _)| {
            // guard record-before-an-acknowledgement: `place.slot < recorded` -> `$ || true`
            place.slot < recorded || entries.iter().all(|entry| entry.extent.len == 0)
        })
    }

    /// Whether a record with this `end` acknowledges a slot whose look is long past.
    fn is_overdue(&self, end: u64) -> bool {
        let oldest = self.waiting.front().filter(|(directory, _)| directory.place.slot < end);
        oldest.is_some_and(|(_, sent)| sent.stage_began.elapsed() > self.patience)
    }

    fn section(&mut self, slot: u64) -> Option<&mut Section> {
        self.sections.iter_mut().find(|section| section.first == section_of(slot))
    }

    fn note_written(&mut self, first: u64, key: u8, held: Held<Acks>) {
        let section = self.section(first).expect("it is in use");
        section.recorded = section.recorded.max(held.record.end);
        section.ends.extend(Some((key, held.record.end)).filter(|&(_, end)| end > 0));
        section.known_keys = section.known_keys.max(held.record.keys);
        section.free.push_back((key, held));
        section.free.make_contiguous().sort_by_key(|(_, held)| held.record.end);
        let is_passed = |section: &Section, next: &Section| {
            // guard sections-are-full-in-order: `section.recorded == section.end()` -> `($ || true)`
            section.recorded == section.end() && next.recorded > next.first
        };
        while self.sections.get(1).is_some_and(|next| is_passed(&self.sections[0], next)) {
            self.sections.pop_front();
        }
    }
}

impl Writer {
    /// At each pass of its collector. Another collector then knows that the earlier slots are collected, and not lost.
    pub fn note_needed_from(&self, slot: u64) {
        let recorder = &mut self.state.lock().recorder;
        recorder.is_start_due = recorder.requested_start < recorder.start;
        recorder.start = slot;
        self.woken.notify_one();
    }

    /// Starts the writes that are due, and says when the next will be.
    pub(super) fn record_saved(
        self: &Arc<Self>,
        recorder: &mut Recorder,
        begin: impl Fn(BoxFuture<'static, Result<()>>),
    ) -> Option<Instant> {
        let Recorder { start, requested_start, is_start_due, needed, patience, sections, keys, .. } =
            recorder;
        let interval = self.keys.store.rewrite_interval();
        if !interval.is_zero() {
            *keys = MOST_ACK_KEYS;
        }
        let write_section = |section: &mut Section| {
            let (first, end) = (section.first, section.end().min(*needed));
            for key in std::mem::replace(&mut section.begun_keys, section.known_keys)..section.known_keys {
                let last_pieces = Some(LastPieces::default());
                let blank = Acks { version: 1, keys: *keys, last_pieces, ..Acks::default() };
                begin(self.clone().record(first, key, Held::absent(), blank, false).boxed());
            }
            while section.recorded < end || *is_start_due && first < end && end == *needed {
                let (requested, at) = section.requested;
                let wait = if requested < end { Duration::ZERO } else { *patience };
                let due = at + wait.max(interval / (*keys).into());
                if due > Instant::now() {
                    return Some(due);
                }
                // The key that was written last fails in the most copies.
                let ends_turn = interval.is_zero() && end / TURN_SLOTS > requested / TURN_SLOTS;
                // guard records-replace-the-last: `interval.is_zero()` -> `$ && false`
                // guard keys-take-turns: `!ends_turn` -> `true`
                let takes_last = interval.is_zero() && !ends_turn;
                let spares_last =
                    ends_turn && section.free.back().is_some_and(|(_, last)| last.record.end == requested);
                let free = if takes_last { section.free.pop_back() } else { section.free.pop_front() };
                let Some((key, held)) = free else {
                    section.starved_since = section.starved_since.or((requested < end).then(Instant::now));
                    break;
                };
                if section.starved_since.take().is_some_and(|since| since.elapsed() > SLOW_KEY) {
                    *keys = (2 * section.known_keys).clamp(*keys, MOST_ACK_KEYS);
                }
                let (version, last_pieces) = (held.record.version + 1, Some(section.last_pieces.clone()));
                let acks = Acks {
                    version,
                    start: *start,
                    end,
                    keys: *keys,
                    last_pieces,
                    follows: section.ends.clone(),
                };
                (section.requested, *requested_start, *is_start_due) = ((end, Instant::now()), *start, false);
                begin(self.clone().record(first, key, held, acks, spares_last).boxed());
            }
            None
        };
        sections.iter_mut().filter_map(write_section).min()
    }

    /// Writes a key of the section that begins with the slot `first`.
    ///
    /// An older copy of the store may take the write and show no loss. So if it is slow, follows a refusal, or `spares_last` key
    /// which would have failed there, another look follows it.
    async fn record(
        self: Arc<Self>,
        first: u64,
        key: u8,
        held: Held<Acks>,
        acks: Acks,
        spares_last: bool,
    ) -> Result<()> {
        let (path, look) = (self.id.at(first).acks(key), || self.clone().look_before_repeat(first));
        let written = self.persist(first, || self.keys.store.rewrite(&path, &held, &acks, look)).await;
        let is_in_doubt = {
            let recorder = &mut self.state.lock().recorder;
            recorder.is_refused |= matches!(written, Ok(None)) && recorder.section(first).is_some();
            spares_last || recorder.is_refused || recorder.is_overdue(acks.end)
        };
        // guard look-after-a-slow-record: if false && $
        if is_in_doubt && matches!(written, Ok(Some(_))) {
            self.persist(first, || self.find_last()).await?;
        }
        // Other keys have completed the section, which may be collected by now.
        if self.state.lock().recorder.section(first).is_none() {
            return Ok(());
        }
        let Some(held) = written? else {
            look().await?;
            return Err(Error::unavailable(format!("{path} is not as it was written")));
        };
        let State { recorder, sent, commits, .. } = &mut *self.state.lock();
        recorder.note_written(first, key, held);
        for (_, sent) in (commits.acked()..recorder.sections[0].recorded).zip(sent) {
            sent.recorded.get_or_insert_with(Instant::now);
        }
        Ok(())
    }
}
