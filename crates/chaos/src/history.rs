//! The record of a run: one JSON entry a line, written as things end. Times are microseconds on the
//! recorder's one monotonic clock, so "ended before the other started" needs no other clock.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::content::{Batch, Id};
use crate::deadlines::Deadlines;
use crate::faults::{Loss, Rule};
use crate::questions::{Answer, Paging, Question};
use crate::rows::{Row, Stretch};
use crate::tokens::Right;

pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "nearly every entry is an Op")]
pub enum Entry {
    Began {
        seed: u64,
        /// Time zero, for matching the record to logs and to faults injected by others.
        unix_ms: u128,
    },
    Op(Op),
    Fault(Fault),
    /// A process ended though nothing had signalled it, did not obey a signal, or logged a panic.
    Crashed {
        at: Micros,
        what: String,
        status: Option<i32>,
    },
    WentBack(Rollback),
    /// The greedy callers have begun.
    Overloaded {
        at: Micros,
    },
    /// One of them was refused. It had sent its whole request at `start`.
    Shed {
        start: Micros,
        end: Micros,
        call: String,
        problem: Problem,
    },
    /// A call with a token that lacks the right to it. No tree's model has it, since it must have no effect.
    Unentitled {
        call: String,
        right: Right,
        outcome: Outcome,
    },
    /// How long an append took, with attempts at every node.
    Probe {
        start: Micros,
        end: Micros,
    },
    /// In bytes, over all of the node's lives.
    Memory {
        node: String,
        peak: u64,
        budget: u64,
    },
    /// What an operator's command or a look at the lags has shown.
    Audit {
        at: Micros,
        held: bool,
        what: String,
    },
    /// No fault is injected after this.
    Healed {
        at: Micros,
    },
    /// A call was still failing when the time allowed after healing ran out.
    GaveUp {
        at: Micros,
        what: String,
    },
    Finished {
        at: Micros,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rollback {
    /// The store has lost what was written between these two times.
    pub start: Micros,
    pub end: Micros,
    /// Until then a node may still answer from its cache.
    pub noticed_by: Micros,
    /// When the operator's `recover` had ended. Nothing shows that of a recovery that the nodes run.
    pub recovered_by: Option<Micros>,
}

/// One HTTP request and what became of it. A retry is an `Op` of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Op {
    pub start: Micros,
    pub end: Micros,
    /// When the client began this call, if it retries until it has an answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_try: Option<Micros>,
    pub url: String,
    pub tree: String,
    pub format: Format,
    pub call: Call,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    Json,
    Arrow,
    /// Appends only: dictionary-encoded kinds, columns in another order, compressed buffers.
    ArrowLz4,
    ArrowZstd,
    /// Paths only.
    Compact,
    /// Not a request, but a call of the command line or the Python client.
    Command,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Create {
        partitions: u16,
    },
    Drop,
    Incarnation,
    /// Names an incarnation that has been dropped, and so must drop nothing.
    DropEarlier {
        incarnation: String,
    },
    Close,
    /// A policy that drops the tree.
    Retain {
        after_s: u64,
    },
    /// One whose caller saw the tree before any policy. It comes after the withdrawal, and must be refused.
    RetainLate {
        incarnation: String,
    },
    /// A policy that prunes a closed tree.
    PruneAfter {
        after_s: u64,
    },
    /// Removes the policy.
    Withdraw,
    /// The mark's link holds the version.
    Mark {
        signature: String,
        version: u64,
    },
    /// One rule holds the version. With an odd one, another masks a word of a planted bug.
    SetRules {
        version: u64,
    },
    Get(Setting),
    Prune,
    PruneStatus,
    List,
    Describe,
    Open,
    OpenNamed {
        name: String,
    },
    Append(Batch),
    Seal {
        stream: Id,
    },
    Path {
        leaf: Id,
        query: PathQuery,
    },
    Key {
        key: String,
    },
    Search(Search),
    Ancestor {
        ids: Vec<Id>,
    },
    Ask {
        question: Question,
        paging: Paging,
    },
    /// Not a request: the pages or parts that one client took as one answer. A follower's go on from one another.
    Gathered {
        question: Question,
        follower: Option<usize>,
        /// It leaves out all that was saved before.
        from_now: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    Mark {
        signature: String,
    },
    Rules,
    /// Whether the bugs are grouped by an odd version of the rules.
    Grouping,
}

impl Call {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Create { .. } => "create",
            Self::Drop | Self::DropEarlier { .. } => "drop",
            Self::Retain { .. } | Self::RetainLate { .. } | Self::PruneAfter { .. } | Self::Withdraw => {
                "retain"
            }
            Self::Mark { .. } => "mark",
            Self::SetRules { .. } => "rules",
            Self::Get(_) => "project",
            Self::Prune | Self::PruneStatus => "prune",
            Self::List => "list",
            Self::Describe | Self::Incarnation => "describe",
            Self::Close => "close",
            Self::Open | Self::OpenNamed { .. } => "open",
            Self::Append(_) => "append",
            Self::Seal { .. } => "seal",
            Self::Path { .. } => "path",
            Self::Key { .. } => "key",
            Self::Search(_) => "search",
            Self::Ancestor { .. } => "ancestor",
            Self::Ask { question, .. } | Self::Gathered { question, .. } => question.name(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    pub kinds: Option<Vec<String>>,
    pub contains: Option<Vec<u8>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub not_contains: Option<Vec<u8>>,
    /// The body starts with one of these. It is sent as a regular expression.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub starts: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_time: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_time: Option<i64>,
}

impl Filter {
    pub fn of_kind(kind: &str) -> Self {
        Self { kinds: Some(vec![kind.into()]), ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathQuery {
    pub filter: Filter,
    pub matching_only: bool,
    pub from_depth: Option<u32>,
    pub to_depth: Option<u32>,
    pub last: Option<usize>,
    #[serde(default)]
    pub keys: Option<Keys>,
    /// Acknowledged leaves, whose paths the caller has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub held: Vec<Id>,
}

/// Which rows carry their key. Where it is not sent, all do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Keys {
    All,
    Matching,
    None,
}

impl Keys {
    pub const CHOICES: [Option<Keys>; 5] =
        [None, None, Some(Keys::All), Some(Keys::Matching), Some(Keys::None)];

    pub fn name(self) -> &'static str {
        match self {
            Keys::All => "all",
            Keys::Matching => "matching",
            Keys::None => "none",
        }
    }

    pub fn shown(asked: Option<Keys>, key: Option<&str>, has_events: bool) -> Option<&str> {
        key.filter(|_| asked != Some(Keys::None) && (has_events || asked != Some(Keys::Matching)))
    }
}

/// One page of a search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub filter: Filter,
    pub limit: Option<usize>,
    pub cursor: Option<String>,
    /// Not sent: a time before the first page was asked for, and the last id of the earlier pages.
    pub since: Micros,
    pub after: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok(Reply),
    /// The call had no effect: it was refused for good, or never reached a node.
    Failed(Problem),
    /// The call may have had its effect, or may have it at any later time.
    Unknown(Problem),
}

impl Outcome {
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Ok(_) => None,
            Self::Failed(problem) | Self::Unknown(problem) => Some(problem),
        }
    }

    pub fn refusal(&self) -> Option<&Refusal> {
        match self.problem()? {
            Problem::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    pub fn is_refused_as(&self, code: &str) -> bool {
        self.refusal().is_some_and(|refusal| refusal.code == code)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    Refused(Refusal),
    /// No connection, no reply in time, or a broken transfer.
    Transport(String),
    /// A complete HTTP reply that is not what the contract describes.
    Malformed(String),
    /// What one of the project's clients has said of an error that it does not retry.
    Final(String),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refusal {
    pub status: u16,
    pub code: String,
    pub message: String,
    pub retryable: bool,
    /// Whether `Retry-After` has `retry_after_ms`, rounded up to seconds.
    pub retry_after_header: bool,
    pub retry_after_ms: Option<u64>,
    pub next_id: Option<Id>,
    pub parent: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Done,
    Trees(Vec<String>),
    Totals(Totals),
    Incarnation(String),
    /// Of a [`Setting`]. 0 if it was never set.
    Version(u64),
    Pruned {
        nodes_before: usize,
        nodes_kept: usize,
    },
    /// A new stream's first id, or a sealed stream's next.
    Id(Id),
    Path(PathReply),
    Ids(Vec<Id>),
    Page(Page),
    /// Id and depth.
    Ancestor(Option<(Id, u32)>),
    Across(Answer),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub nodes: u64,
    pub max_depth: Option<u64>,
    pub nodes_by_level: Vec<u64>,
    pub partitions: u16,
    pub events_by_kind: BTreeMap<String, u64>,
    #[serde(default)]
    pub policy_held: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathReply {
    pub stretches: Vec<Stretch>,
    /// Each `Rootline-` header, under the rest of its name in lower case.
    pub headers: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<Row>,
    pub cursor: Option<String>,
    pub unknown_kinds: Vec<String>,
}

/// From the moment of injection until the victims are running again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub start: Micros,
    pub end: Micros,
    pub harm: Harm,
    pub victims: Vec<Victim>,
    /// The only tree that it may make `corrupt`.
    pub tree: Option<String>,
    /// The longest that it may hold up an append.
    pub bound: Option<Micros>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    Kill,
    Freeze,
    Terminate,
    /// Frozen but for a moment in each second.
    Crawl,
    /// A slow machine: it runs for this many percent of every 50 ms.
    Slow(u32),
    /// Nothing that clients or other nodes send reaches it. Its own calls go on.
    Unreachable,
    /// It gets what they send, but they get no reply.
    OneWayCut,
    /// A flood of large appends.
    Overload,
    /// Killed, and started again with a clock that is wrong by this many seconds. It stays wrong.
    Skew(i64),
    /// Killed and started again every second or two.
    RestartLoop,
    Links {
        name: String,
        rules: Vec<Rule>,
    },
    Lose(Loss),
    /// The store goes back by so many milliseconds.
    RollBack(u64),
    /// The body of a `PUT /_faults`.
    Store(serde_json::Value),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Victim {
    pub role: String,
    pub url: String,
}

pub struct Recorder {
    pub deadlines: Deadlines,
    began: Instant,
    /// Turns into the first write error, which `finish` reports.
    file: Mutex<io::Result<BufWriter<File>>>,
}

impl Recorder {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            deadlines: Deadlines::default(),
            began: Instant::now(),
            file: Mutex::new(Ok(BufWriter::new(file))),
        })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn record(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("an entry is plain data");
        line.push(b'\n');
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&line)) {
            *file = Err(error);
        }
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        self.record(&Entry::Finished { at: self.now() });
        match &mut *self.file.lock() {
            Ok(file) => file.flush().context("cannot write the history"),
            Err(error) => anyhow::bail!("cannot write the history: {error}"),
        }
    }
}

/// Entry `i` is line `i + 1` of the file.
pub fn load(path: &Path) -> anyhow::Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse = |line: io::Result<String>| anyhow::Ok(serde_json::from_str(&line?)?);
    let place = |index: usize| format!("line {} of {} is not a history entry", index + 1, path.display());
    BufReader::new(file)
        .lines()
        .enumerate()
        .map(|(index, line)| parse(line).with_context(|| place(index)))
        .collect()
}
