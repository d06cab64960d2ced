//! Random nodes and queries, from vocabularies small enough that filters and keys often match.

use rootline_protocol::{Event, EventFilter, Format, Keys, NodeId, PathQuery, Payloads, Selection};

use crate::world::Dice;

const KINDS: [&str; 8] = ["log", "log", "log", "log", "metric", "fault", "crash", "naïve \"kind\""];
/// No node has this kind.
pub const TYPO: &str = "fualt";
const WORDS: [&[u8]; 7] = [b"", b"disk ", b"timeout ", b"ok\n", b"\xff\x00", "größe ".as_bytes(), b"\"q\"\\"];

pub fn key(dice: &Dice) -> String {
    format!("k{}", dice.skewed(40))
}

/// One node's key and events.
pub fn payload(dice: &Dice) -> Payloads {
    let body = || {
        let words = if dice.chance(0.01) { 200 } else { 3 };
        (0..dice.roll(0..=words)).flat_map(|_| dice.pick(&WORDS)).copied().collect::<Vec<u8>>()
    };
    let bodies: Vec<_> = (0..dice.pick(&[0, 0, 1, 1, 1, 2, 4])).map(|_| body()).collect();
    let time = || dice.maybe(0.5, || dice.pick(&[0, -1, 1_000_000, i64::MIN, i64::MAX]));
    let mut payload = Payloads::default();
    payload.push(
        dice.maybe(0.2, || key(dice)).as_deref(),
        bodies.iter().map(|body| Event { kind: dice.pick(&KINDS), time: time(), body }),
    );
    payload
}

/// The same as [`payload`], but some keys are so long that one or two give a block a frame of keys.
pub fn payload_with_long_keys(dice: &Dice) -> Payloads {
    let (short, mut payload) = (payload(dice), Payloads::default());
    let long = dice.maybe(0.15, || match dice.skewed(40) {
        number if number % 4 == 1 => format!("{number:é>70}"),
        number => format!("{number:0260x}"),
    });
    payload.push(short.get(0).key().or(long.as_deref()), short.get(0).events());
    payload
}

/// One event that is larger than a block, and often than a copy. Most compress to nothing.
pub fn large_payload(dice: &Dice) -> Payloads {
    let (bytes, mut payload) = (dice.pick(&[1500, 5000, 20_000]), Payloads::default());
    let body = match dice.chance(0.7) {
        true => dice.pick(&WORDS[1..]).iter().copied().cycle().take(bytes).collect::<Vec<u8>>(),
        false => (0..bytes / 16).flat_map(|_| dice.roll(0..u128::MAX).to_le_bytes()).collect(),
    };
    payload.push(None, [Event { kind: dice.pick(&KINDS), time: None, body: &body }]);
    payload
}

pub fn filter(dice: &Dice) -> EventFilter {
    let kind = |_| if dice.chance(0.1) { TYPO } else { dice.pick(&KINDS[3..]) }.to_owned();
    EventFilter {
        kinds: dice.maybe(0.6, || (0..dice.pick(&[0, 1, 1, 1, 2, 3])).map(kind).collect()),
        contains: dice.maybe(0.25, || dice.pick(&[&b"disk"[..], b"k t", b"\xff", b"absent"]).to_vec()),
        not_contains: None,
        regex: dice
            .maybe(0.1, || dice.pick(&["^(disk|ok)", "(?-u)\\xff.$", "ö|^$"]).parse().expect("a regex")),
        from_time: dice.maybe(0.1, || dice.pick(&[i64::MIN, -1, 0])),
        to_time: dice.maybe(0.1, || dice.pick(&[0, 1_000_000, i64::MAX])),
    }
}

/// `node` picks the top of a subtree.
pub fn selection(dice: &Dice, node: impl FnOnce() -> NodeId) -> Selection {
    let kinds = || (0..dice.pick(&[1, 1, 2])).map(|_| dice.pick(&KINDS[3..]).to_owned()).collect();
    let (preceded_by, not_preceded_by) = (dice.maybe(0.35, kinds), dice.maybe(0.25, kinds));
    let rate = if preceded_by.is_some() || not_preceded_by.is_some() { 0.6 } else { 0.0 };
    Selection {
        under: dice.maybe(0.3, node),
        preceded_by,
        not_preceded_by,
        also: Vec::new(),
        preceded_by_contains: dice.maybe(rate, || dice.pick(&[&b"disk"[..], b"k t", b"ok\nok\n"]).to_vec()),
        within: dice.maybe(rate, || dice.skewed(100) as u32),
        signature: None,
    }
}

/// For a leaf at this depth. The bounds may lie past it.
pub fn path_query(dice: &Dice, depth: u32) -> PathQuery {
    let from_depth = dice.maybe(0.25, || dice.roll(0..=depth + 1));
    PathQuery {
        kept_parents: false,
        filter: filter(dice),
        matching_only: dice.chance(0.3),
        from_depth,
        to_depth: dice.maybe(0.25, || dice.roll(from_depth.unwrap_or(0)..=depth + 2)),
        last: dice.maybe(0.25, || dice.skewed(u64::from(depth) + 3) as u32),
        keys: dice.pick(&[Keys::All, Keys::All, Keys::Matching, Keys::None]),
    }
}

pub fn format(dice: &Dice) -> Format {
    dice.pick(&[Format::Json, Format::Arrow, Format::Compact])
}
