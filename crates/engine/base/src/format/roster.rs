//! The cluster's one shared record: who is in it, who coordinates it, and who owns which partitions.

use std::collections::BTreeMap;

use bytes::Bytes;
use rootline_protocol::Role;
use serde::{Deserialize, Serialize};

use super::after_header;
use super::names::PartitionKey;
use super::placement::Placement;
use super::record::{Record, Versioned, framed};
use crate::base::wire::unframe;

/// That of the node's witness: random, and new at each start.
pub type MemberId = u64;

/// One life of one node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub id: MemberId,
    pub role: Role,
    pub url: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredRoster {
    pub version: u64,
    /// Rises whenever a member starts or stops serving, and to have the compact nodes look at every tree.
    pub epoch: u64,
    /// Has a seat. `None` once the last member has left.
    pub coordinator: Option<MemberId>,
    /// Whether clients were sending it appends.
    pub coordinator_has_clients: bool,
    /// A member that is suspended moves to the end.
    pub seats: Vec<Seat>,
    /// Partitions that were moved, to even out the load, from the owner that the `placement` names.
    pub pins: BTreeMap<PartitionKey, MemberId>,
    /// Since then, some member would have noticed a store that went back.
    pub up_since_ms: u64,
    /// The cluster's time. Only the stored roster has it, after the other fields.
    #[serde(skip)]
    pub written_ms: Option<u64>,
    /// It follows the time. Until a coordinator has filled it, partitions are hashed over the ingest nodes that serve.
    #[serde(skip)]
    pub placement: Placement,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    pub member: Member,
    /// False while it is suspended.
    pub is_serving: bool,
    /// Its recent suspensions.
    pub strikes: u8,
}

impl StoredRoster {
    /// `None` if it fails its checksum.
    pub fn is_of_earlier_format(bytes: &[u8]) -> Option<bool> {
        Some(after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION - 1).is_some())
    }

    /// `None` if it fails its checksum.
    pub fn is_of_later_format(bytes: &[u8]) -> Option<bool> {
        let is_at_most = |version| Some(after_header(unframe(bytes)?, Self::MAGIC, version).is_some());
        Some(is_at_most(u16::MAX)? && !is_at_most(Self::VERSION)?)
    }

    pub fn seat(&self, id: MemberId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.member.id == id)
    }

    pub fn coordinator(&self) -> Option<&Member> {
        Some(&self.seat(self.coordinator?)?.member)
    }

    pub fn serving(&self) -> impl Iterator<Item = &Member> + Clone {
        self.seats.iter().filter(|seat| seat.is_serving).map(|seat| &seat.member)
    }
}

impl Record for StoredRoster {
    const MAGIC: [u8; 4] = *b"RLRO";
    const VERSION: u16 = 12;

    fn encode(&self) -> Bytes {
        framed(Self::MAGIC, Self::VERSION, &(self, self.written_ms, &self.placement))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let padded = [after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?, &[0]].concat();
        Some(match postcard::take_from_bytes::<StoredRoster>(&padded).ok()? {
            // Earlier rosters end before the uptime, or have their time in its place.
            (roster, []) => roster,
            (roster, [0]) => StoredRoster { written_ms: Some(roster.up_since_ms), ..roster },
            // Those with no placement find an empty one in the padding.
            (roster, rest) => {
                let (written_ms, placement) = postcard::from_bytes(rest).ok()?;
                StoredRoster { written_ms, placement, ..roster }
            }
        })
    }
}

impl Versioned for StoredRoster {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rosters_with_no_uptime_keep_their_time() {
        let plain = StoredRoster { version: 3, epoch: 2, ..StoredRoster::default() };
        let fields = [3u8, 2, 0, 0, 0, 0];
        assert_eq!(StoredRoster::decode(&framed(StoredRoster::MAGIC, 4, &fields)), Some(plain.clone()));
        let timed = StoredRoster::decode(&framed(StoredRoster::MAGIC, 8, &(fields, 900u64))).unwrap();
        assert_eq!(timed.written_ms, Some(900));
        for written_ms in [None, Some(900)] {
            let mut roster = StoredRoster { up_since_ms: 700, written_ms, ..plain.clone() };
            let unplaced = framed(StoredRoster::MAGIC, 10, &(&roster, written_ms));
            assert_eq!(StoredRoster::decode(&unplaced).as_ref(), Some(&roster));
            roster.placement.set(crate::format::placement::Share { bucket: 63, home: 5 }, Some(6));
            assert_eq!(StoredRoster::decode(&roster.encode()), Some(roster));
        }
    }
}
