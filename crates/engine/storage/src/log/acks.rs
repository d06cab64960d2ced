//! Reads the record of how far a log is acknowledged. Nothing else vouches for the last slots of a log that is not fenced.
//!
//! A section's record has several keys, and the furthest one counts. So no acknowledgement waits
//! for an earlier write of the record, for one slow key, or for a store that takes one write a second to a name.
//! Nothing is acknowledged until the records of all earlier sections are full, so a reader needs only that of the slot in doubt.
//! A write may land in an older copy of the store that has its key unchanged. The other keys and missing slots show that,
//! and it counts as a blank.

use std::ops::Range;

use futures::future::{ready, try_join, try_join_all};
use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Code, Result};

use super::Keys;
use crate::base::Trace;
use crate::format::acks::{Acks, SECTION_SLOTS, section_of};
use crate::format::names::{LogId, Place};

pub const USUAL_ACK_KEYS: u8 = 3;
/// Where the store is slow, or limits the writes to a name.
pub const MOST_ACK_KEYS: u8 = 16;

/// What the records say of a log from some place on.
#[derive(Clone, Copy)]
pub(crate) struct Recorded {
    /// The first slot that they do not vouch for.
    pub end: u64,
    /// No key is lost, so this copy of the store has acknowledged nothing from there on. With several stores that never
    /// follows, since the keys may have gone back without the slots.
    pub is_whole: bool,
}

struct Section {
    furthest: Option<Acks>,
    is_whole: bool,
}

impl Keys {
    /// The furthest of all. `None` if the log has acknowledged no piece, is of format 8, or has lost its record.
    #[boxed]
    pub async fn acks(&self, log: LogId, trace: &Trace) -> Result<Option<Acks>> {
        let sections = self.list_acks(log).await?.into_iter().map(|(first, _)| first);
        for first in sections.sorted_unstable().rev().dedup().collect_vec() {
            let furthest = self.read_section(log.at(first), trace).await?.furthest;
            if let Some(acks) = furthest.filter(|acks| acks.end > 0) {
                return Ok(Some(acks));
            }
        }
        Ok(None)
    }

    /// The furthest in this place's section.
    #[boxed]
    pub(super) async fn acks_at(&self, place: Place, trace: &Trace) -> Result<Option<Acks>> {
        Ok(self.section_at(place, trace).await?.furthest)
    }

    #[boxed]
    pub(crate) async fn recorded_from(&self, Place { log, slot }: Place, trace: &Trace) -> Result<Recorded> {
        let sections = async {
            let (mut first, mut end, trace) = (section_of(slot), 0, &trace.fork());
            loop {
                let Section { furthest, is_whole } = self.section_at(log.at(first), trace).await?;
                // guard records-vouch: `acks.end` -> `$ * 0`
                end = end.max(furthest.map_or(0, |acks| acks.end));
                if end < first + SECTION_SLOTS {
                    // guard records-of-several-stores: `self.witness.stores() == 1` -> `true`
                    return Ok(Recorded { end, is_whole: is_whole && self.witness.stores() == 1 });
                }
                first = section_of(end);
            }
        };
        let (recorded, witnessed) = try_join(sections, self.witness.end_of(log, &trace.fork())).await?;
        Ok(Recorded { end: recorded.end.max(witnessed), ..recorded })
    }

    /// For a slot that is lost: the first from there on that may hold a piece of this epoch.
    #[boxed]
    pub(crate) async fn next_possible_piece(&self, lost: Place, epoch: u64, trace: &Trace) -> Result<u64> {
        let mut slot = lost.slot;
        while let Some(Acks { end, last_pieces: Some(pieces), .. }) =
            self.acks_at(lost.log.at(slot), trace).await?
            && end > slot
            // guard records-name-their-epochs: `pieces.may_follow(epoch, slot)` -> `($ && false)`
            && !pieces.may_follow(epoch, slot)
        {
            slot = end;
        }
        Ok(slot)
    }

    /// Writes the keys from this place's section on again, with nothing changed but their versions. The writer's next write to
    /// one of them then fails, and it gives the log up. It turns to a resting key every few slots, so it cannot outrun this.
    ///
    /// That proves nothing. It only lets a fence catch up.
    #[boxed]
    pub(super) async fn halt_writer(&self, Place { log, slot }: Place) -> Result<()> {
        let touch = async |(_, key): (u64, Path)| {
            let held = self.store.hold::<Acks>(&key).await?;
            // A key that is lost or damaged must not pass for a blank.
            if held.record.version > 0 {
                self.store.offer_record(&key, held, || ready(Ok(()))).await?;
            }
            Ok(())
        };
        let keys = self.list_acks(log).await?.into_iter().filter(|&(first, _)| first >= section_of(slot));
        try_join_all(keys.map(touch).collect_vec()).await.map(drop)
    }

    /// For a log whose slots before this one are collected. The first section goes last, since format 9 has no other.
    #[boxed]
    pub async fn delete_acks_before(&self, Place { log, slot }: Place) -> Result<()> {
        let mut keys = self.list_acks(log).await?;
        keys.retain(|&(first, _)| slot == u64::MAX || first > 0 && first < section_of(slot));
        self.store.delete(&keys.into_iter().map(|(_, key)| key).collect_vec()).await
    }

    /// Each key after the first slot of its section.
    async fn list_acks(&self, log: LogId) -> Result<Vec<(u64, Path)>> {
        let keys = self.store.list(&log.acks()).await?.into_iter().map(|object| object.location);
        Ok(keys.filter_map(|key| Some((Place::of_acks(&key)?.slot, key))).collect())
    }

    async fn section_at(&self, place: Place, trace: &Trace) -> Result<Section> {
        let section = self.read_section(place, trace).await?;
        if section.furthest.is_some() || place.slot < SECTION_SLOTS {
            return Ok(section);
        }
        let first = self.read_section(place.log.at(0), trace).await?.furthest;
        Ok(Section {
            furthest: first.filter(|of_format_9| of_format_9.last_pieces.is_none()),
            is_whole: false,
        })
    }

    #[boxed]
    async fn read_section(&self, place: Place, trace: &Trace) -> Result<Section> {
        let mut found = self.read_acks(place, 0..USUAL_ACK_KEYS, trace).await?;
        let keys = found.iter().map(|acks| acks.keys).max().unwrap_or(0);
        found.extend(self.read_acks(place, USUAL_ACK_KEYS..keys, trace).await?);
        let is_whole = found.iter().all(|acks| acks.version > 0);
        // guard late-records-vouch-for-nothing: if false && $
        if found.iter().any(|acks| acks.slots_if_late(&found).is_some()) {
            // Or another key was read too early.
            let afterwards = self.read_acks(place, 0..found.len() as u8, trace).await?;
            for acks in &mut found {
                let Some(slots) = acks.slots_if_late(&afterwards) else { continue };
                // A key can also go back alone. Only the loss of slots has kept the writer from acknowledging.
                // guard late-records-lack-a-slot: if $ || true
                if !self.lists_any(place.log, slots, trace).await? {
                    (acks.start, acks.end) = (0, 0);
                }
            }
        }
        found.retain(|acks| acks.version > 0);
        Ok(Section { furthest: found.into_iter().max_by_key(|acks| (acks.end, acks.start)), is_whole })
    }

    async fn read_acks(&self, place: Place, keys: Range<u8>, trace: &Trace) -> Result<Vec<Acks>> {
        let read = async |key| match self.store.load(&place.acks(key), &trace.fork()).await {
            Err(damage) if damage.code == Code::Corrupt => Ok(Acks::default()),
            read => read,
        };
        try_join_all(Vec::from_iter(keys.map(read))).await
    }
}
