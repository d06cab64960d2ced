//! Reads what a question wants of a block, and leaves decoding it to a compute thread.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use memchr::memmem::Finder;
use rootline_protocol::{Event, Keys, NodeId, Payloads, Result};

use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::format::contents;
use crate::format::keys::KeyList;
use crate::lsm::{Body, BodyPart};
use crate::skiptree::IdRuns;

/// What is wanted of nodes. More may come.
#[derive(Clone, Copy)]
pub struct Wants<'a> {
    pub kinds: Option<&'a BTreeSet<String>>,
    pub keys: Keys,
}

impl Wants<'_> {
    /// Most blocks have an event of a rare kind somewhere, but few have one among the `ids` that lie on a path.
    pub fn of_nodes(self, head: &Head, ids: &IdRuns) -> Self {
        let may_spare = self.keys == Keys::Matching
            && head.keys.is_none()
            && self.beside(Some(head)) == Some(BodyPart::Keys);
        let Some(digest) = may_spare.then(|| head.contents.digest(head.topology.len())).flatten() else {
            return self;
        };
        let held = head.ids();
        let nodes =
            ids.iter().filter(|id| held.contains(id)).map(|id| digest.get((id - held.start) as usize));
        let is_wanted = |event: Event| self.kinds.is_none_or(|kinds| kinds.contains(event.kind));
        if nodes.flat_map(|node| node.events()).any(is_wanted) {
            self
        } else {
            Wants { keys: Keys::None, ..self }
        }
    }

    /// What must be read beside this head. Without one, whatever always serves.
    pub fn beside(self, head: Option<&Head>) -> Option<BodyPart> {
        let contents = head.map(|head| &head.contents);
        let keys = match self.keys {
            Keys::All => true,
            Keys::Matching => contents.is_none_or(|contents| contents.has_any(self.kinds)),
            Keys::None => false,
        };
        match contents.filter(|contents| contents.digest_has(self.kinds)) {
            Some(contents) => (keys && contents.has_keys_apart()).then_some(BodyPart::Keys),
            None => Some(if keys { BodyPart::Whole } else { BodyPart::Events }),
        }
    }
}

pub enum StoredBlock {
    /// With keys for all its nodes, if they are wanted and lie apart.
    Digest(Arc<Head>, Option<Body>),
    /// The same, where the head has the keys.
    KeyedDigest(Arc<Head>),
    Body(Body),
}

impl StoredBlock {
    /// The block around `id`.
    pub async fn read(
        tree: &Tree,
        id: NodeId,
        head: Option<Arc<Head>>,
        wants: Wants<'_>,
        trace: &Trace,
    ) -> Result<Self> {
        // Boxed, or a query's hundreds of digests would each carry this large future.
        let read =
            |part| Box::pin(async move { tree.partition_of(id, trace).await?.body(id, part, trace).await });
        let part = match (wants.beside(head.as_deref()), head) {
            (None, Some(head)) => return Ok(StoredBlock::Digest(head, None)),
            (Some(BodyPart::Keys), Some(head)) if head.keys.is_some() => {
                return Ok(StoredBlock::KeyedDigest(head));
            }
            (Some(BodyPart::Keys), Some(head)) => {
                let body = read(BodyPart::Keys).await?;
                // The head may be from before or after a merge that joined its block to others.
                if body.keys.is_some() && body.ids.start <= head.ids().start && head.ids().end <= body.ids.end
                {
                    return Ok(StoredBlock::Digest(head, Some(body)));
                }
                None
            }
            (part, _) => part,
        };
        read(part.unwrap_or(BodyPart::Whole)).await.map(StoredBlock::Body)
    }

    /// About the size of what [`Self::decode`] will give for a block with this head.
    pub fn decoded_bytes(head: &Head, wants: Wants) -> usize {
        let contents = &head.contents;
        let payloads = match wants.beside(Some(head)) {
            None => contents.most_digest_bytes(),
            Some(BodyPart::Keys) => contents.most_digest_bytes() + contents.key_bytes,
            Some(BodyPart::Events | BodyPart::Whole) => contents.bytes,
        };
        payloads + size_of::<u32>() * head.topology.len()
    }

    pub fn ids(&self) -> Range<NodeId> {
        match self {
            StoredBlock::Digest(head, _) | StoredBlock::KeyedDigest(head) => head.ids(),
            StoredBlock::Body(body) => body.ids.clone(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            StoredBlock::Digest(head, keys) => head.memory_bytes() + keys.as_ref().map_or(0, Body::byte_len),
            StoredBlock::KeyedDigest(head) => head.memory_bytes(),
            StoredBlock::Body(body) => body.byte_len(),
        }
    }

    /// A payload for as many of these ids as it holds, from the first on. What is not wanted may be left out.
    pub fn decode_some(&self, ids: &IdRuns) -> Result<Payloads> {
        if let (StoredBlock::Body(body), [all]) = (self, &ids.0[..])
            && *all == body.ids
        {
            return Ok(body.decode()?);
        }
        let (held, broken) = (self.ids(), || broken_links(self.ids().start));
        let position = |id: NodeId| (id.min(held.end) - held.start) as usize;
        let runs = ids.0.iter().take_while(|run| held.contains(&run.start));
        let wanted = runs.map(|run| position(run.start)..position(run.end));
        let digest = |head: &Head| {
            let (all, mut some) = (head.contents.digest(head.topology.len())?, Payloads::default());
            wanted.clone().for_each(|nodes| some.extend_from(&all, nodes));
            Some(some)
        };
        let (events, keys) = match self {
            StoredBlock::Digest(head, keys) => {
                (digest(head), keys.as_ref().and_then(|body| Some((body.keys.as_ref()?, body.ids.clone()))))
            }
            StoredBlock::KeyedDigest(head) => (digest(head), head.keys.as_ref().zip(Some(head.ids()))),
            StoredBlock::Body(body) => {
                let decode = |events| contents::decode_some(events, position(held.end), wanted.clone());
                (body.events.as_deref().and_then(decode), body.keys.as_ref().zip(Some(held.clone())))
            }
        };
        let events = events.ok_or_else(broken)?;
        let Some((frame, keyed)) = keys else { return Ok(events) };
        let keys = KeyList::decode(frame, (keyed.end - keyed.start) as usize).ok_or_else(broken)?;
        // guard keys-of-a-joined-block: `as usize` -> `$ * 0`
        Ok(keys.add_to(&events, wanted.flatten().map(|node| node + (held.start - keyed.start) as usize)))
    }

    /// A payload for each of its ids, which may be empty if it lacks this `text`.
    pub fn decode_with(&self, text: Option<&Finder>) -> Result<Payloads> {
        if let (StoredBlock::Body(Body { ids, keys, events: Some(events), .. }), Some(text)) = (self, text)
            && let Some(found) = contents::decode_where(events, |bytes| text.find(bytes))
            && found.len() as u64 == ids.end - ids.start
        {
            let Some(keys) = keys.as_ref().filter(|_| found.byte_len() > 0) else { return Ok(found) };
            let keys = KeyList::decode(keys, found.len()).ok_or_else(|| broken_links(ids.start))?;
            return Ok(keys.add_to(&found, 0..));
        }
        self.decode()
    }

    /// A payload for each of its ids.
    pub fn decode(&self) -> Result<Payloads> {
        self.decode_some(&IdRuns([self.ids()].into_iter().collect()))
    }
}
