//! A node's key and events: none, one or two lines of text with random digits. In `hubs`, a few nodes also
//! have a dump of many lines. With `--large-nodes`, all have one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

use rootline_protocol::{Event, EventFilter, Keys, PathQuery, Payloads};

use super::{Node, Shape, Stage, Tree, below, mix};

const CRASH: &str = "crash";
const FAULT: &str = "fault";
const LOG: &str = "log";
/// Primes, so that these nodes fall on every lane and offset.
const KEY_EVERY: u64 = 10_007;
const DUMP_EVERY: u64 = 5003;
/// A dump has 2 to one of these powers of bytes.
const DUMP_DOUBLINGS: Range<u64> = 8..21;
/// The bytes of a large node's dump.
pub const LARGE_DUMP: Range<u64> = 4000..20_000;
/// The form whose lines fill a dump.
const DUMP_FORM: usize = 3;

/// Kind, share of events in thousandths, and body, where `#` is a random digit.
#[rustfmt::skip]
const FORMS: [(&str, u64, &str); 8] = [
    (CRASH, 0, "assertion failed: replica ## lost committed entry ######### after view change ####"),
    (FAULT, 5, "drop link between hosts ## and ## lasting ##### ms, dice ##########"),
    (FAULT, 5, "torn write on host ##, sector ###########, dice ##########"),
    (LOG, 134, "info  quorum: replica ## accepted op ######### in view #### from primary ## within #### us, span ################"),
    (LOG, 133, "warn  journal: syncing extent ######### of replica ## stalled #### ms with ### waiting, span ################"),
    (LOG, 133, "debug gateway: call ############ of session ##### finished with code ### in #### us, span ################"),
    ("coverage", 295, "branch ############ unit #### count ####"),
    ("coverage", 295, "block ############ file #### visits #####"),
];
const WORDS: usize = 16;

/// Which events a query asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kinds {
    All,
    /// Faults and crashes.
    Rare,
    /// The same, and no other node's key.
    RareWithTheirKeys,
    /// Logs, which are over half of the events' bytes.
    Common,
    /// Logs and faults, which a node must pick out of the others and merge.
    Several,
    Crashes,
}

impl Kinds {
    pub fn filter(self) -> EventFilter {
        let kept = FORMS.iter().map(|form| form.0).filter(|kind| self.keeps(kind));
        let kinds: BTreeSet<_> = kept.map(String::from).collect();
        EventFilter { kinds: (self != Kinds::All).then_some(kinds), ..EventFilter::default() }
    }

    pub fn path_query(self) -> PathQuery {
        let keys = if self == Kinds::RareWithTheirKeys { Keys::Matching } else { Keys::All };
        PathQuery { filter: self.filter(), keys, ..PathQuery::default() }
    }

    fn keeps(self, kind: &str) -> bool {
        match self {
            Kinds::All => true,
            Kinds::Rare | Kinds::RareWithTheirKeys => kind == FAULT || kind == CRASH,
            Kinds::Common => kind == LOG,
            Kinds::Several => kind == LOG || kind == FAULT,
            Kinds::Crashes => kind == CRASH,
        }
    }
}

impl Shape {
    /// A node has one event on average.
    pub fn mean_body_bytes(self) -> f64 {
        let lines =
            FORMS.iter().map(|(_, share, text)| share * text.len() as u64).sum::<u64>() as f64 / 1000.0;
        let dump = DUMP_DOUBLINGS.map(|power| 1 << power).sum::<u64>() / DUMP_DOUBLINGS.count() as u64;
        lines + if self == Shape::Hubs { dump as f64 / DUMP_EVERY as f64 } else { 0.0 }
    }
}

/// A form, ready to be filled in eight bytes at a time.
struct Template {
    kind: &'static str,
    length: usize,
    /// The text with `0` for each digit, and a mask of those bytes.
    words: Vec<(u64, u64)>,
}

struct Templates {
    all: Vec<Template>,
    /// An index into `all` for each thousandth.
    by_share: Vec<u8>,
}

static TEMPLATES: LazyLock<Templates> = LazyLock::new(|| {
    let word =
        |text: &[u8], map: fn(u8) -> u8| text.iter().rev().fold(0, |word, &c| word << 8 | u64::from(map(c)));
    let all = FORMS.iter().map(|&(kind, _, text)| {
        let words = text.as_bytes().chunks(8).map(|text| {
            (
                word(text, |c| if c == b'#' { b'0' } else { c }),
                word(text, |c| if c == b'#' { 0xff } else { 0 }),
            )
        });
        Template { kind, length: text.len(), words: words.collect() }
    });
    let by_share = (0..).zip(FORMS).flat_map(|(index, form)| std::iter::repeat_n(index, form.1 as usize));
    Templates { all: all.collect(), by_share: by_share.collect() }
});

/// Room for one node's bodies.
#[derive(Default)]
pub(super) struct Scratch([[[u8; 8]; WORDS]; 3]);

impl Template {
    fn fill<'a>(&self, mut random: u64, body: &'a mut [[u8; 8]; WORDS]) -> &'a [u8] {
        const EVEN_BYTES: u64 = 0x00ff_00ff_00ff_00ff;
        for (&(text, mask), out) in self.words.iter().zip(body.iter_mut()) {
            // One step of wyrand, then each of its bytes scaled to a digit.
            random = random.wrapping_add(0x2d35_8dcc_aa6c_78a5);
            let product = u128::from(random) * u128::from(random ^ 0x8bb8_4b93_962e_acc9);
            let bytes = (product >> 64) as u64 ^ product as u64;
            let even = ((bytes & EVEN_BYTES) * 10) >> 8 & EVEN_BYTES;
            let odd = ((bytes >> 8 & EVEN_BYTES) * 10) & !EVEN_BYTES;
            *out = (text | (even | odd) & mask).to_le_bytes();
        }
        &body.as_flattened()[..self.length]
    }

    fn dump(&self, random: u64, length: usize) -> Vec<u8> {
        let (mut dump, mut line) = (Vec::with_capacity(length + self.length), [[0; 8]; WORDS]);
        while dump.len() < length {
            dump.extend_from_slice(self.fill(mix(random, dump.len() as u64), &mut line));
        }
        dump.truncate(length);
        dump
    }
}

impl Tree {
    /// Every node with a crash. Only the history has them, so a search's whole answer is known.
    pub fn crashes(&self) -> impl Iterator<Item = Node> {
        self.every(self.spec.crash_every)
    }

    /// Nodes of the history that have a key, whatever `--keys` says.
    pub fn keyed(&self) -> impl Iterator<Item = Node> {
        self.every(KEY_EVERY)
    }

    /// No two nodes have the same key.
    pub fn key(&self, node: Node) -> Option<String> {
        let segment = &self.segments[node.segment];
        let index = segment.grid.index(node.place);
        let random = mix(segment.salt, index);
        if self.spec.keys {
            let hash = u128::from(mix(!random, 0)) << 64 | u128::from(random);
            return Some(format!("{hash:032x}"));
        }
        index.is_multiple_of(KEY_EVERY).then(|| format!("state-{random:016x}"))
    }

    pub(super) fn push_payload(&self, node: Node, kinds: Kinds, scratch: &mut Scratch, out: &mut Payloads) {
        let (segment, templates) = (&self.segments[node.segment], &*TEMPLATES);
        let index = segment.grid.index(node.place);
        let random = mix(segment.salt, index);
        let clock = (segment.stage as u64) << 44 | node.place.generation << 24;
        let crashes = segment.stage == Stage::History && index.is_multiple_of(self.spec.crash_every);
        let mut events = [None; 4];
        let count = (random & 3).count_ones() as usize;
        for (number, body) in scratch.0.iter_mut().enumerate().take(count + usize::from(crashes)) {
            let random = mix(random, number as u64);
            let form = if number < count { templates.by_share[below(random, 1000) as usize] } else { 0 };
            let template = &templates.all[usize::from(form)];
            if kinds.keeps(template.kind) {
                let time = clock + node.place.offset * 1024 + number as u64 * 256 + random % 256;
                let body = template.fill(random, body);
                events[number] = Some(Event { kind: template.kind, time: Some(time as i64), body });
            }
        }
        let any_of = |range: Range<u64>| range.start + below(random, range.end - range.start);
        let dump_bytes = match self.spec.shape {
            _ if kinds != Kinds::All => None,
            _ if self.spec.large_nodes => Some(any_of(LARGE_DUMP)),
            Shape::Hubs if index.is_multiple_of(DUMP_EVERY) => Some(1 << any_of(DUMP_DOUBLINGS)),
            _ => None,
        };
        let dump = dump_bytes.map(|bytes| templates.all[DUMP_FORM].dump(random, bytes as usize));
        events[3] = dump.as_deref().map(|body| Event { kind: "dump", time: None, body });
        let has_key = kinds != Kinds::RareWithTheirKeys || events.iter().any(Option::is_some);
        out.push(has_key.then(|| self.key(node)).flatten().as_deref(), events.iter().flatten().copied());
    }

    fn every(&self, step: u64) -> impl Iterator<Item = Node> {
        let nodes = self.segments[self.history()].grid.nodes();
        (0..nodes.div_ceil(step)).map(move |number| self.at_index(self.history(), number * step))
    }
}
