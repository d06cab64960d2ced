//! Reads, punches and renews the [punch card](crate::format::card).
//!
//! No healthy node reads it again and again. A node is **in doubt** of the card from its start, from a write that a full
//! store has refused, and from a sign of damage, until it has seen a card with no drops.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::{DELETES_IN_FLIGHT, Store};
use crate::format::ballast::HEADER;
use crate::format::card::{Card, Pattern};
use crate::format::names::CARD;

/// Until a node has written so much, the ballast is as large as any tree.
const EARNED_BYTES: u64 = 128 << 10;

pub(super) struct Doubts {
    has_card: bool,
    raised: AtomicU64,
    /// So many had been raised, with the refusals, before the last card with no drops was read.
    laid: AtomicU64,
}

impl Doubts {
    pub fn new(has_card: bool) -> Self {
        Doubts { has_card, raised: 1.into(), laid: 0.into() }
    }
}

impl Store {
    pub fn doubt_card(&self) {
        self.0.card.raised.fetch_add(1, SeqCst);
    }

    pub fn doubts_card(&self) -> bool {
        self.0.card.has_card && self.doubts_so_far() > self.0.card.laid.load(SeqCst)
    }

    fn doubts_so_far(&self) -> u64 {
        self.0.card.raised.load(SeqCst) + self.0.traffic.refusals_for_room.load(SeqCst)
    }

    pub fn has_earned_card(&self) -> bool {
        self.0.stored_bytes.load(SeqCst) >= EARNED_BYTES
    }

    #[boxed]
    pub async fn read_card(&self) -> Result<Card> {
        let doubts = self.doubts_so_far();
        let listed = if self.0.card.has_card { self.list(&CARD.into()).await? } else { Vec::new() };
        let card = Card::from_listing(&listed.into_iter().map(|object| object.location).collect());
        if card.may_have_drops() {
            self.doubt_card();
        } else {
            self.0.card.laid.fetch_max(doubts, SeqCst);
        }
        Ok(card)
    }

    /// For a caller that only hides dropped trees by it. One that is missed still gives right answers, or an error.
    pub async fn card_if_in_doubt(&self) -> Option<Card> {
        if self.doubts_card() { self.read_card().await.ok().filter(Card::may_have_drops) } else { None }
    }

    /// False if there is no card, or it has no room.
    #[boxed]
    pub async fn punch_card(&self, pattern: &Pattern) -> Result<bool> {
        let card = self.read_card().await?;
        if card.has(pattern) || !card.has_room_for(pattern) {
            return Ok(card.has(pattern));
        }
        self.delete(&pattern.paths()).await?;
        Ok(self.read_card().await?.has(pattern))
    }

    /// Fills the holes of a card whose drops are all in their descriptors.
    #[boxed]
    pub async fn renew_card(&self, card: &Card) -> Result<()> {
        let write = async |path| self.upload(&path, Bytes::from_static(HEADER)).await;
        stream::iter(card.holes()).map(write).buffer_unordered(DELETES_IN_FLIGHT).try_collect::<()>().await?;
        if card.is_issued { Ok(()) } else { write(Card::issue_path()).await }
    }
}
