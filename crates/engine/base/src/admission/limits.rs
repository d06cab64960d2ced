//! The queues that a node's queries use, with limits that follow from its memory and cores.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::standing::Standing;
use super::{Admission, Pool, Queue, Share};

/// A small node has fewer places and not smaller ones, as long as two remain.
const PLACE_BYTES: u64 = 3 << 20;
/// So many heavy queries keep a node busy while they wait for the store, unless it has more than twice the cores.
const PLACES: u64 = 16;
const PLACES_PER_TURN: u64 = 8;
/// With less, a process could not even scan.
const LEAST_PROCESS_BYTES: u64 = 32 << 20;
/// A query may hold this much without asking, so that a small one never queues behind large ones.
pub(super) const FREE_BYTES: usize = 128 << 10;

/// Queries that hold memory for about as long. No query waits behind one of another class.
#[derive(Clone, Copy)]
pub enum Class {
    Path,
    Scan,
    /// It lasts as long as its client reads.
    Stream,
    /// A regular expression may take minutes on one event.
    Pattern,
    /// It may read the tree many times, for minutes.
    Sql,
}

/// What a query wants memory for. It may wait for one only while it holds none of a later one, so there is no deadlock.
#[derive(Clone, Copy)]
pub enum Need {
    /// A process that evaluates SQL.
    Process,
    /// What grows with the answer.
    Answer,
    /// What a heavy query works in, from its admission to its end.
    Place,
    /// A turn for work that has outgrown its place.
    LongWork,
    /// What is read and not used yet.
    Read,
    /// Decoded nodes, until they are used.
    Decode,
    /// A stream's part that is too large for its place.
    LargePart,
    /// A part, from its decoding until it is handed over.
    Encode,
    /// What only saves time, such as a part that is lent to a socket. Nobody waits for it.
    Spare,
    /// What the caches must keep until it is used. Nobody waits for it.
    Prefetch,
    /// A question's own cache of what it has looked up. Nobody waits for it.
    Recall,
    /// A scan's turn on a slow link. Nobody waits for it.
    SlowLink,
}

pub struct Limits {
    classes: [Arc<ClassLimits>; 5],
    pub largest_answer: u64,
    /// What the process of an SQL query gets at first, and what it gets if that is too little.
    pub process_bytes: [u64; 2],
}

pub(super) struct ClassLimits {
    /// For refusals.
    pub name: &'static str,
    pub places: u64,
    pub place_bytes: usize,
    /// By [`Need`].
    queues: [Queue; 12],
    /// The queries that have become too old for a refusal.
    pub old: Mutex<Vec<Weak<Standing>>>,
}

impl Limits {
    pub fn new(bytes: u64, cores: usize) -> Self {
        let (pool, most_places) = (Pool::new(bytes), PLACES.max(cores as u64 / 2));
        let class = |name, percent, percent_for_answers, percent_in_places: u64, most_places| {
            let in_places = bytes * percent_in_places / 100;
            let places = (in_places / PLACE_BYTES).clamp(2, most_places);
            let mut shares = [Share::Percent(percent); _];
            shares[Need::Process as usize] = Share::Percent(50);
            shares[Need::Answer as usize] = Share::Percent(percent_for_answers);
            shares[Need::Place as usize] = Share::Permits(places);
            shares[Need::LongWork as usize] = Share::Permits(places.div_ceil(PLACES_PER_TURN));
            shares[Need::Prefetch as usize] = Share::Percent(percent / 5);
            shares[Need::Recall as usize] = Share::Percent(percent / 2);
            shares[Need::SlowLink as usize] = Share::Permits(1);
            let (place_bytes, queues) =
                (FREE_BYTES.max((in_places / places) as usize), shares.map(|share| pool.queue(share)));
            Arc::new(ClassLimits { name, places, place_bytes, queues, old: Mutex::default() })
        };
        Limits {
            classes: [
                class("paths", 50, 50, 12, 2 * most_places),
                // Two of the largest answers fit, even while streams hold their whole share.
                class("scans", 33, 50, 10, most_places),
                class("exports and unions of paths", 33, 33, 10, most_places),
                class("queries with a regular expression", 12, 12, 4, most_places),
                class("SQL queries", 25, 33, 6, most_places),
            ],
            largest_answer: (bytes / 7).max(4 << 20),
            process_bytes: [bytes / 8, bytes / 2].map(|bytes| bytes.max(LEAST_PROCESS_BYTES)),
        }
    }

    /// For the query that this task runs.
    pub fn admission(&self, class: Class) -> Admission {
        Admission::new(&self.classes[class as usize])
    }
}

impl ClassLimits {
    pub fn queue(&self, need: Need) -> &Queue {
        &self.queues[need as usize]
    }
}
