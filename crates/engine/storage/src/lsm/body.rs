//! Reads a block's events, its keys, or both with one request. Each is cached by itself.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{NodeId, Payloads, Result};

use super::blocks::{Location, in_tail};
use super::{Partition, Storage};
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome, broken_links};
use crate::base::wire::unframe;
use crate::cluster::WantedHead;
use crate::format::block::Head;
use crate::format::contents::decode_body;
use crate::format::file::{BlockEntry, Extent};
use crate::format::keys::KeyList;
use crate::format::names::FileKey;
use crate::store::{Fetched, Stored};

#[derive(Clone, Copy, PartialEq)]
pub enum BodyPart {
    /// Those that lie apart.
    Keys,
    Events,
    Whole,
}

impl BodyPart {
    /// The frames of keys and of events that it takes.
    pub fn frames(self, entry: &BlockEntry) -> [Option<Extent>; 2] {
        [entry.keys().filter(|_| self != BodyPart::Events), (self != BodyPart::Keys).then(|| entry.events())]
    }
}

/// The frames that were read of one block, verified and as they are stored.
pub struct Body {
    pub ids: Range<NodeId>,
    pub file: FileKey,
    pub keys: Option<Bytes>,
    pub events: Option<Bytes>,
}

impl Body {
    pub fn byte_len(&self) -> usize {
        [&self.keys, &self.events].into_iter().flatten().map(Bytes::len).sum()
    }

    /// The events must have been read.
    pub fn decode(&self) -> Outcome<Payloads> {
        let payloads = self.events.as_deref().and_then(decode_body);
        let payloads = payloads.filter(|payloads| payloads.len() == self.nodes());
        let payloads = payloads.ok_or_else(|| self.damaged())?;
        let Some(keys) = &self.keys else { return Ok(payloads) };
        Ok(KeyList::decode(keys, self.nodes()).ok_or_else(|| self.damaged())?.add_to(&payloads, 0..))
    }

    fn nodes(&self) -> usize {
        (self.ids.end - self.ids.start) as usize
    }

    fn damaged(&self) -> Fault {
        Fault::Damaged(self.file.path().into())
    }
}

impl Partition {
    /// Of the block that holds `id`, which must exist. Keys that are read alone join their head, if that is cached.
    pub async fn body(self: &Arc<Self>, id: NodeId, part: BodyPart, trace: &Trace) -> Result<Body> {
        // All trees' newest blocks lie in a few slots, whose reads the store would throttle.
        if let Some(Location { file, entry }) = in_tail(&self.known(), id).filter(|_| part != BodyPart::Keys)
            && entry.body.len as usize <= self.storage.settings.block_bytes
            && self.storage.bodies.get::<Bytes>(&Stored(file, entry.events().start)).is_none()
        {
            // guard events-from-owners: `with_events: true` -> `with_events: false`
            let wanted = WantedHead { id, with_keys: part == BodyPart::Whole, with_events: true };
            self.head_from_owner(wanted, trace).await?;
        }
        self.stored_body(id, part, trace).await
    }

    /// The same without asking the owner.
    pub(super) async fn stored_body(
        self: &Arc<Self>,
        id: NodeId,
        part: BodyPart,
        trace: &Trace,
    ) -> Result<Body> {
        let read = || async {
            let at = self.locate(id, trace).await?.ok_or_else(|| broken_links(id))?;
            self.storage.body(at, part, trace).await
        };
        let body = self.despite_compaction(trace, read).await?;
        if let (BodyPart::Keys, Some(keys)) = (part, &body.keys)
            && let Some(head) = self.storage.heads.get(self.key.tree, id)
            && head.keys.is_none()
            && head.ids() == body.ids
        {
            self.storage.heads.insert(self.key.tree, Arc::new(Head::clone(&head).with_keys(Some(keys))));
        }
        Ok(body)
    }
}

impl Storage {
    /// Takes a block's keys and events, unless they are damaged.
    pub fn cache_body(&self, file: FileKey, block: &BlockEntry, frames: [Option<Bytes>; 2]) {
        let frames =
            BodyPart::Whole.frames(block).into_iter().zip(frames).filter_map(|(at, frame)| at.zip(frame));
        for (at, frame) in
            frames.filter(|(at, frame)| frame.len() == at.len as usize && unframe(frame).is_some())
        {
            // Copied, so that whatever it was cut from is freed.
            self.bodies.insert(Stored(file, at.start), Bytes::copy_from_slice(&frame));
        }
    }

    async fn body(self: &Arc<Self>, at: Location, part: BodyPart, trace: &Trace) -> Outcome<Body> {
        let Location { file, entry } = at;
        let frame = async |extent: Option<Extent>| match extent {
            Some(extent) => self.bodies.frame(&self.store, file, extent, trace).await.map(Some),
            None => Ok(None),
        };
        let is_cached = |extent: Extent| self.bodies.get::<Bytes>(&Stored(file, extent.start)).is_some();
        let (keys, events) = match part.frames(&entry) {
            [Some(keys), Some(events)] if !is_cached(keys) => {
                let (storage, whole) = (self.clone(), keys.through(events));
                let read = |trace: Trace| async move {
                    // Copied, because what was read may be a slice of a much larger buffer.
                    let cut = |read: &Fetched, extent: Extent| {
                        let frame = extent.within(&read.bytes, whole.start)?;
                        unframe(&frame).is_some().then(|| Bytes::copy_from_slice(&frame))
                    };
                    let both = |read: Fetched| cut(&read, keys).zip(cut(&read, events));
                    let (frame, events) = storage.store.read(&file.path(), whole, &trace, both).await?;
                    storage.bodies.insert(Stored(file, keys.start), frame);
                    Ok(events)
                };
                let events = self.bodies.get_or_load(Stored(file, events.start), trace, read).await?;
                (frame(Some(keys)).await?, Some(Bytes::clone(&events)))
            }
            [keys, events] => (frame(keys).await?, frame(events).await?),
        };
        Ok(Body { ids: entry.ids(), file, keys, events })
    }
}
