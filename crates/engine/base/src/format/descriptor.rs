//! What a tree's name stands for. It outlives a drop, so that ids are never reused under the name.

use std::collections::BTreeSet;

use bytes::Bytes;
use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::life::{Life, Phase, Policy, Pruning, Step};
use super::names::PartitionKey;
use super::old::life::OldLife;
use super::record::{Record, Versioned, framed};
use super::{after_header, old};
use crate::base::id::{self, BANKS};
use crate::base::wire::unframe;

/// A new series takes new banks only up to so many in all, which leaves the tree room to grow.
const BANKS_FOR_SERIES: usize = BANKS as usize / 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Descriptor {
    pub version: u64,
    pub state: State,
    pub current: Incarnation,
    /// Streams that formats 1 and 2 numbered below this belong to earlier incarnations.
    pub first_stream: u32,
    /// Dropped incarnations whose files are still to be collected.
    pub retired: Vec<Incarnation>,
    pub banks: Banks,
    /// Of the levels and the index rows. It is the id of the current incarnation, or of the one that it was restored from.
    pub salt: u64,
    /// Where each partition's log ended, at each restore that the tree has come through. These five follow the rest.
    #[serde(skip)]
    pub restores: Vec<Vec<u64>>,
    #[serde(skip)]
    pub life: Life,
    /// An incarnation's id, and partitions of it that have had a commit.
    #[serde(skip)]
    pub written: (u64, BTreeSet<u16>),
    /// Only streams of this **series** take more nodes. It is 0 until a restore or a recovery ends them and draws another.
    #[serde(skip)]
    pub series: u64,
    /// False for a tree that an earlier format created, whose levels were spans.
    #[serde(skip)]
    pub never_had_spans: bool,
    /// Format 12 has created it, and no stream has been given a name. It shares a byte with the field before.
    #[serde(skip)]
    pub never_had_names: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum State {
    #[default]
    Absent,
    Live,
    /// The logs are being closed. Anyone may finish that.
    Dropping,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnation {
    /// Random. It is in every object name and cache key.
    pub id: u64,
    pub partitions: u16,
}

/// The banks of the current incarnation. They are consecutive, wrapping around, and are only ever added to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Banks {
    pub first: u16,
    /// The partition of each bank, from the first on.
    pub partitions: Vec<u16>,
}

impl Banks {
    pub fn partition_of(&self, id: NodeId) -> Option<u16> {
        let bank = Some(id::bank(id)).filter(|&bank| bank < BANKS)?;
        self.partitions.get(usize::from((bank + BANKS - self.first) % BANKS)).copied()
    }

    /// Each bank with its partition, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u16, u16)> {
        (self.first..).map(|bank| bank % BANKS).zip(self.partitions.iter().copied())
    }

    /// None yet, for the name's next tree. It goes on after these, so that it gives out other ids.
    pub fn successor(&self) -> Banks {
        // guard banks-of-the-next-tree: `(self.first + self.partitions.len() as u16) % BANKS` -> `self.first`
        Banks { first: (self.first + self.partitions.len() as u16) % BANKS, partitions: Vec::new() }
    }

    /// Counts those of a `lost` history as used, if that leaves `spare` ones for a series. Says whether so many are left.
    pub fn pass_over(&mut self, lost: &Banks, spare: u16) -> bool {
        let of_lost = (lost.successor().first + BANKS - self.first) % BANKS;
        let (own, of_lost) =
            (self.partitions.len(), if lost.partitions.is_empty() { 0 } else { of_lost.into() });
        let fits = |used: &usize| used + usize::from(spare) <= BANKS_FOR_SERIES;
        let used = [own.max(of_lost), own].into_iter().find(fits);
        used.map(|used| self.partitions.resize(used, 0)).is_some()
    }

    /// The one that the partition opens its streams in.
    pub fn newest_of(&self, partition: u16) -> Option<u16> {
        self.iter().filter(|&(_, owner)| owner == partition).map(|(bank, _)| bank).last()
    }

    pub fn unused(&self) -> u16 {
        BANKS - self.partitions.len() as u16
    }
}

impl Descriptor {
    /// Whether this is the current incarnation, or one that it was pruned from.
    pub fn is_or_was(&self, id: u64) -> bool {
        let mut own = self.life.pruned.iter().skip(self.life.inherited_prunings);
        self.current.id == id || own.any(|pruned| pruned.replaced == id)
    }

    pub fn note_written(&mut self, partitions: &BTreeSet<u16>) {
        if self.written.0 != self.current.id {
            self.written = (self.current.id, BTreeSet::new());
        }
        self.written.1.extend(partitions);
    }

    pub fn is_written(&self, PartitionKey { tree, number }: PartitionKey) -> bool {
        self.written.0 == tree && self.written.1.contains(&number)
    }

    /// Turns a backup's into that of the tree which is restored from it.
    pub fn restore_as(&mut self, id: u64) {
        let life = &mut self.life;
        // An earlier incarnation may have been restored as a tree of its own.
        (self.current.id, life.inherited_prunings) = (id, life.pruned.len());
        life.pruning = None;
        life.policy.iter_mut().for_each(|policy| policy.phase = Phase::Counting);
        // guard restored-policies-are-held: drop
        life.policy_uptime = None;
        self.written = Default::default();
    }

    /// Ends every stream, and begins this `series`.
    ///
    /// Nothing is left of a stream that was opened in a lost history, so its number looks free. Each partition therefore gets
    /// a bank that neither this descriptor nor the `lost` one has had.
    pub fn end_streams(&mut self, series: u64, lost: &Banks) {
        let partitions = self.current.partitions;
        if self.banks.pass_over(lost, partitions) {
            self.banks.partitions.extend(0..partitions);
        }
        self.series = series.max(1);
    }

    /// A pruning that the last one has begun ends.
    pub fn set_policy(&mut self, policy: Option<Policy>) {
        if self.life.policy_is(Phase::Pruning) {
            self.set_pruning(None);
        }
        self.life.policy = policy;
    }

    /// An incarnation that is no longer staged is left to the collector. A policy is spent once its pruning has ended.
    pub fn set_pruning(&mut self, pruning: Option<Pruning>) {
        let staged = self.life.staged();
        self.life.pruning = pruning;
        if self.life.running().is_none() && self.life.policy_is(Phase::Pruning) {
            self.life.policy = None;
        }
        let abandoned = staged.filter(|_| staged != self.life.staged());
        self.retired.extend(abandoned.map(|id| Incarnation { id, ..self.current }));
    }

    /// Format 8 did not record whether a policy had begun it, and that policy would be held by now.
    fn give_up_old_pruning(&mut self) {
        if let Some(pruning) = self.life.running().filter(|pruning| !pruning.is_dry_run).cloned() {
            let message = "an upgrade has interrupted the pruning; ask for it again".to_owned();
            self.set_pruning(Some(Pruning { step: Step::Failed { is_damage: false, message }, ..pruning }));
        }
    }

    /// Adds partitions, each with a bank, until there are `wanted` or no bank is left.
    pub fn grow_to(&mut self, wanted: u16) {
        let added = self.current.partitions..wanted.min(self.current.partitions + self.banks.unused());
        self.current.partitions += added.len() as u16;
        self.banks.partitions.extend(added);
    }
}

impl Record for Descriptor {
    const MAGIC: [u8; 4] = *b"RLTR";
    const VERSION: u16 = 12;

    fn encode(&self) -> Bytes {
        let flags = u8::from(self.never_had_spans) | u8::from(self.never_had_names) << 1;
        framed(
            Self::MAGIC,
            Self::VERSION,
            &(self, &self.restores, &self.life, &self.written, self.series, flags),
        )
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let record = unframe(bytes)?;
        let fields = after_header(record, Self::MAGIC, Self::VERSION)?;
        let is_before = |version: u16| after_header(record, Self::MAGIC, version - 1).is_some();
        let mut descriptor: Descriptor = old::extended(fields, (Banks::default(), 0u64))?;
        if is_before(3) {
            descriptor.banks.partitions.extend(0..descriptor.current.partitions);
        }
        if is_before(4) {
            descriptor.salt = descriptor.current.id;
            return Some(descriptor);
        }
        let (_, rest) = postcard::take_from_bytes::<Descriptor>(fields).ok()?;
        if !is_before(9) {
            let flags: u8;
            (descriptor.restores, descriptor.life, descriptor.written, descriptor.series, flags) =
                old::extended(rest, (&descriptor.written, descriptor.series, 0u8))?;
            (descriptor.never_had_spans, descriptor.never_had_names) = (flags & 1 != 0, flags & 2 != 0);
        } else if !is_before(8) {
            let (restores, life): (_, OldLife) = old::extended(rest, None::<u64>)?;
            (descriptor.restores, descriptor.life) = (restores, life.into());
            descriptor.give_up_old_pruning();
        } else if !rest.is_empty() {
            descriptor.restores = postcard::from_bytes(rest).ok()?;
        }
        Some(descriptor)
    }
}

impl Versioned for Descriptor {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::wire::frame;
    use crate::format::changes::Change;
    use crate::format::life::{Appends, Idle, KeptKinds, Pruned, Sizes, Subject};

    #[test]
    fn a_new_series_has_banks_that_no_known_history_has_had_while_there_is_room() {
        let banks = |first, count| Banks { first, partitions: vec![0; count] };
        let cases = [
            (banks(0, 0), [511, 0]),
            (banks(509, 2), [511, 0]),
            (banks(509, 7), [4, 5]),
            // The name's next tree.
            (banks(511, 10), [9, 10]),
            (banks(300, 1), [511, 0]),
        ];
        for (lost, expected) in cases {
            let mut descriptor = Descriptor { banks: banks(509, 0), ..Descriptor::default() };
            descriptor.grow_to(2);
            descriptor.end_streams(7, &lost);
            assert_eq!([0, 1].map(|number| descriptor.banks.newest_of(number).unwrap()), expected);
            for series in 8..600 {
                descriptor.end_streams(series, &lost);
                assert!(descriptor.series == series && descriptor.banks.unused() >= BANKS / 2);
            }
        }
    }

    #[test]
    fn restores_follow_the_fields_of_format_6() {
        let plain = Descriptor { version: 3, state: State::Live, salt: 7, ..Descriptor::default() };
        let restored = Descriptor { restores: vec![vec![5], vec![9, 300]], ..plain.clone() };
        let earlier = plain.encode_as(4);
        let later = framed(Descriptor::MAGIC, 4, &(&plain, [2u8, 1, 5, 2, 9, 0xac, 2]));
        assert_eq!([Descriptor::decode(&earlier), Descriptor::decode(&later)], [Some(plain), Some(restored)]);
    }

    #[test]
    fn the_bytes_of_formats_8_to_12_stay_readable() {
        let keep = KeptKinds([("a".to_owned(), 9)].into());
        let sizes = Sizes { nodes_before: 11, nodes_kept: 12, bytes_before: 13, bytes_kept: 14 };
        let steps: [(Step, &[u8]); 5] = [
            (Step::Requested, &[0]),
            (Step::Copying { leader: 21, staged: 22 }, &[1, 21, 22]),
            (Step::Copied { staged: 22, sizes, seal: 23 }, &[2, 22, 11, 12, 13, 14, 23]),
            (Step::Counted(sizes), &[3, 11, 12, 13, 14]),
            (Step::Failed { is_damage: true, message: "x".into() }, &[4, 1, 1, b'x']),
        ];
        for (step, of_step) in steps {
            let life = Life {
                created_ms: Some(5),
                appends: Appends::Closed,
                policy: Some(Policy { idle: Idle { nodes: 7, ms: 8 }, ..Policy::new(6, None, 0) }),
                pruning: Some(Pruning { keep: keep.clone(), is_dry_run: false, step }),
                pruned: vec![Pruned { replaced: 10, keep: keep.clone(), sizes, unix_ms: 15 }],
                is_sized: true,
                policy_uptime: Some(16),
                ..Life::default()
            };
            let mut descriptor =
                Descriptor { version: 3, restores: vec![vec![4]], life, ..Descriptor::default() };
            let parts: [&[u8]; 5] = [
                b"RLTR\x08\0",
                &[3, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 4],
                &[1, 5, 2, 1, 6, 0, 7, 8, 1, 1, 1, b'a', 9, 0],
                of_step,
                &[1, 10, 1, 1, b'a', 9, 11, 12, 13, 14, 15, 1, 1, 16],
            ];
            let mut upgraded = descriptor.clone();
            if descriptor.life.running().is_some() {
                let message = "an upgrade has interrupted the pruning; ask for it again".into();
                let step = Step::Failed { is_damage: false, message };
                upgraded.life.pruning = Some(Pruning { keep: keep.clone(), is_dry_run: false, step });
                upgraded
                    .retired
                    .extend(descriptor.life.staged().map(|id| Incarnation { id, ..descriptor.current }));
            }
            assert_eq!(Descriptor::decode(&frame(parts.concat())), Some(upgraded));

            let life = &mut descriptor.life;
            life.policy =
                life.policy.take().map(|policy| Policy { period: 17, phase: Phase::Pruning, ..policy });
            life.changes.admit(Change::new(None, &(), 18), Subject::Expiry, |_| false).unwrap();
            life.inherited_prunings = 1;
            let [_, start, _, _, end] = parts;
            let middle = [1, 5, 2, 1, 6, 0, 7, 8, 17, 2, 1, 1, 1, b'a', 9, 0];
            let parts = [b"RLTR\x09\0", start, &middle, of_step, end, &[1, 18, 4, 1]];
            assert_eq!(Descriptor::decode(&frame(parts.concat())).as_ref(), Some(&descriptor));

            descriptor.written = (19, [2].into());
            let parts = [b"RLTR\x0a\0", &parts[1..].concat()[..], &[19, 1, 2]];
            assert_eq!(Descriptor::decode(&frame(parts.concat())).as_ref(), Some(&descriptor));

            (descriptor.series, descriptor.never_had_spans) = (20, true);
            let parts = [b"RLTR\x0b\0", &parts[1..].concat()[..], &[20, 1]];
            assert_eq!(Descriptor::decode(&frame(parts.concat())).as_ref(), Some(&descriptor));

            descriptor.never_had_names = true;
            let parts = [b"RLTR\x0c\0", parts[1], &[20, 3]];
            assert_eq!(unframe(&descriptor.encode()).unwrap(), parts.concat());
            assert_eq!(Descriptor::decode(&descriptor.encode()), Some(descriptor));
        }
    }
}
