//! What nodes ask of each other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rootline_protocol::{Error, NodeId, Received};
use serde::{Deserialize, Serialize};

use super::load::{Load, Pace};
use super::turns::{Question, Turn};
use crate::format::file::Extent;
use crate::format::names::{LogId, PartitionKey};
use crate::format::placement::Placement;
use crate::format::record::Record;
use crate::format::roster::{Member, MemberId, StoredRoster};
use crate::format::slot::Mark;
use crate::format::ties::{Tie, Ties};
use crate::store::Stall;

#[derive(Serialize, Deserialize)]
pub struct Call {
    pub address: Address,
    pub request: Request,
}

/// Who calls whom. The `gate` says why.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Address {
    /// The id of the caller's witness.
    pub from: MemberId,
    /// `None` if any life may answer: in a request that names a command by its digest, and in a poll, whose caller checks who did.
    pub to: Option<MemberId>,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// To a partition's owner.
    Command {
        tree: String,
        command: Command,
    },
    /// The same, by the digest of one that has arrived before.
    Again(u128),
    /// To an owner: the ancestries of these committed nodes.
    Ancestries {
        tree: String,
        incarnation: u64,
        ids: Vec<NodeId>,
        lookup: Lookup,
        /// Whether an old node's depth is not enough.
        needs_links: bool,
    },
    /// To the owner of the partitions that the question is about.
    Ties {
        tree: String,
        incarnation: u64,
        question: AboutTies,
    },
    /// To a log's writer: does the store have all that you have acknowledged?
    ConfirmLog(LogId),
    /// Several small questions among owners, each with the members through which it goes on, the last one first.
    Bundle(Vec<(Vec<MemberId>, Request)>),
    /// To a compact node.
    Nudges(Vec<Nudge>),
    Liveness(Liveness),
    /// To any node: pass this encoded call on to a member that the sender cannot reach.
    Relay {
        url: String,
        call: Bytes,
    },
    /// To an owner: the indexes of its epoch's pieces from this one on. If `heads` are wanted, the indexes come
    /// only if one of those lies in such a piece.
    Tail {
        partition: PartitionKey,
        epoch: u64,
        from: u64,
        heads: Vec<WantedHead>,
    },
    /// From a compact node that the job would make so busy, in percent, to another. With no load, it is a reminder of a claim.
    Offer {
        nudge: Nudge,
        load: Option<usize>,
    },
    /// From a compact node to any member: hand these trees on when I am gone.
    AtWork(std::collections::BTreeSet<String>),
    /// From an owner that merges its own log, to the keeper.
    Runs {
        tree: String,
        partition: PartitionKey,
    },
    /// From the coordinator, which cannot call this node: can you?
    Reach(Member),
    /// To an ingest node: does the store have all that your newest log has acknowledged?
    ConfirmNewestLog,
    /// To an owner: add no more pieces to this epoch of this log, or to any of the partition.
    Release {
        partition: PartitionKey,
        epoch: Option<(LogId, u64)>,
    },
    /// From the leader of a pruning, to a compact node.
    PruningTask(Bytes),
    /// From the keeper of a policy: read this tree's descriptor, and say how you have served it of late.
    Attendance {
        tree: String,
        within: Duration,
    },
    /// To the ingest node that places a tree's first streams: which partition gets the next?
    PlaceStream {
        tree: String,
    },
    /// From the keeper of a policy: which trees' batches have you had since your last such reply?
    RecentBatches {
        after: Duration,
    },
    /// To a suspended owner: are you collecting this log of yours?
    CollectsLog(LogId),
    /// Between a node that leads a scan and a query node that helps with it.
    Scan(Bytes),
    /// To a compact node: I cannot read this file of the tree's levels.
    Unreadable {
        tree: String,
        incarnation: u64,
        file: u64,
    },
    /// To a compact node: is this job of the tree's levels making progress?
    Progress {
        incarnation: u64,
        job: u64,
    },
}

/// How far a node goes to find parents for another.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Lookup {
    /// It gives all of them without waiting for anything, or replies [`Reply::Done`].
    AtOnce,
    /// It reads its partitions if need be. Those that it does not give are proven absent.
    Thorough,
    /// A former owner gives those that it has cached.
    Leftovers,
}

#[derive(Serialize, Deserialize)]
pub enum AboutTies {
    /// Does the store have their parents now? The reply has the further ties on which that rests.
    Confirm(Ties),
    /// Which fewer ties stand for these?
    Shorten(Ties),
    /// Which ties do the unmerged pieces of these partitions have?
    Unmerged(Vec<u16>),
}

/// What a child's commit checks after its write, to show that the store still has some parents.
#[derive(Default, Serialize, Deserialize)]
pub struct Proofs {
    /// Of the logs that their partitions are written in.
    pub marks: Vec<Mark>,
    /// Of the parents that no mark stands for. Their owners are asked again.
    pub unmarked: Vec<Tie>,
}

#[derive(Serialize, Deserialize)]
pub struct Attendance {
    /// For how much of the time in question the node was on duty.
    pub on_duty: Duration,
    pub since_last_batch: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
pub struct RecentBatches {
    /// By the node's own clock.
    pub until: Duration,
    /// Of each tree's last batch.
    pub ages: Vec<(String, Duration)>,
}

/// What an owner has committed lately.
#[derive(Serialize, Deserialize)]
pub struct Tail {
    /// Consecutive, from the slot that was asked for. None if the owner no longer has that one at hand.
    pub slots: Vec<SlotStart>,
    /// Those that were wanted and are at hand.
    pub heads: Vec<RecentHead>,
    /// The first piece that it has not committed.
    pub end: u64,
    /// The slots of its log before this one are saved, and hold no later piece.
    pub cursor: u64,
    /// The first piece that it has not sent to the store. Those from `end` on may count already.
    pub sent_end: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SlotStart {
    /// The piece up to the end of its index, as it is stored.
    pub index: Bytes,
    /// Where the piece lies in its log.
    pub slot: u64,
    pub extent: Extent,
}

/// That of the block which holds `id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WantedHead {
    pub id: NodeId,
    pub with_keys: bool,
    pub with_events: bool,
}

/// A block's frames as they are stored, and the number of its piece.
#[derive(Serialize, Deserialize)]
pub struct RecentHead {
    pub piece: u64,
    pub head: Bytes,
    pub keys: Option<Bytes>,
    pub events: Option<Bytes>,
}

/// A change to one partition's log.
#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    Open {
        partition: u16,
    },
    Append(Arc<Received>),
    Seal {
        first_id: NodeId,
    },
    /// Changes nothing. It fails with `sequence_gap` if a batch that begins there would.
    AwaitTurn {
        first_id: NodeId,
    },
    /// Changes nothing. It waits for these nodes of one partition to be saved.
    AwaitSaved {
        ids: Vec<NodeId>,
        wait: Duration,
        or_queued: bool,
    },
    /// An append whose parents in the same partition need only be queued.
    HandOver(Arc<Received>),
}

/// There is work in this partition, or (`None`) for the tree as a whole.
#[derive(Serialize, Deserialize)]
pub struct Nudge {
    pub tree: String,
    pub incarnation: u64,
    pub partition: Option<u16>,
}

#[derive(Serialize, Deserialize)]
pub enum Liveness {
    /// From a member that knows this `version` of the roster, and the cluster's `time` if it keeps one.
    Heartbeat { from: Member, version: u64, report: Box<Report>, time: Option<Duration> },
    /// Are you at this address?
    Probe,
    /// Comes on a new connection, and fills a packet.
    Connect(Bytes),
    /// Have you lost this coordinator too?
    Poll { coordinator: MemberId },
    /// These members are about to be suspended, so their work can move now. The sender knows this `version`.
    Failed { members: Vec<MemberId>, placement: Placement, version: u64 },
    /// One that moves work, or names a new coordinator.
    Roster(SentRoster),
    /// From a node that is about to lead: which time do you keep?
    Time,
    /// To an owner, whose link a batch may share with others': may I go on sending?
    Turn(Question),
    /// From a node that is about to lead: up to which version have you followed the roster without a break?
    Followed,
    /// From a member that no longer trusts the store, which ends this uptime.
    Stopped { up_since_ms: u64 },
}

/// What a member says of itself.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// `None` while it has no cause to probe the store.
    pub progress: Option<Progress>,
    pub has_failed_probes: bool,
    /// The partitions whose commands keep failing, each with the owner at which they do.
    pub stuck: Vec<(PartitionKey, MemberId)>,
    pub plan: Plan,
    pub load: Load,
    /// The same of the last second.
    pub recent: Load,
    pub pace: Pace,
    /// What most of its slots have lately taken at least, from their cut to their first copy.
    pub first_copy: Option<Duration>,
    /// The same of its appends, from their arrival to their answer.
    pub append: Option<Duration>,
    /// As an owner, since it started.
    pub has_had_work: bool,
}

/// All of a roster but its time.
#[derive(Serialize, Deserialize)]
pub struct SentRoster(StoredRoster, Placement);

impl From<&StoredRoster> for SentRoster {
    fn from(roster: &StoredRoster) -> Self {
        SentRoster(roster.clone(), roster.placement.clone())
    }
}

impl From<SentRoster> for StoredRoster {
    fn from(SentRoster(roster, placement): SentRoster) -> Self {
        StoredRoster { placement, ..roster }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    #[default]
    Stay,
    /// It will leave soon, and takes requests until then.
    Drain,
    Leave,
}

/// How a member gets on with its probes of the store.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    pub stall: Stall,
    /// False if it probes only since the coordinator has asked.
    pub is_own: bool,
    /// For how long none has passed.
    pub wait: Duration,
    /// How long ago one began that passed, and what its upload took. `None` if one has lately failed.
    pub passed: Option<(Duration, Duration)>,
    /// The large ones that share its link.
    pub uploads: usize,
    /// Its log has lately acknowledged a slot, however slowly.
    pub commits: bool,
    /// With its real work: its log has lately acknowledged a slot promptly, or very many of its requests succeed.
    pub gets_on: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// To a command. The owner may know a later incarnation of the tree than the sender does.
    Executed {
        value: NodeId,
        incarnation: u64,
    },
    Ancestries {
        /// A field for each id asked for: its packed ancestry, or nothing.
        packed: Bytes,
        /// Of each stream.
        youngest: Vec<Tie>,
        proofs: Proofs,
    },
    Ties(Ties),
    Failed(Error),
    /// Compressed, a reply for each request.
    Bundle(Bytes),
    /// One for each nudge.
    Accepted(Vec<bool>),
    /// To a heartbeat.
    Roster {
        newer: Option<Box<SentRoster>>,
        /// Its own, and the time since 1970, if it is the coordinator.
        report: Option<Box<Report>>,
        time: Option<Duration>,
        /// What the member should try, since a peer is failing at it.
        probe: Option<Stall>,
    },
    /// To a probe.
    Member(Member),
    /// To a poll.
    Vote {
        member: Member,
        agrees: bool,
    },
    Tail(Tail),
    Attendance(Attendance),
    Turn(Turn),
    /// To a request to call a node.
    Reached(bool),
    /// Since 1970, unless it is only a guess.
    Time(Option<Duration>),
    /// The slot before which all the epoch's pieces lie, unless one may still land.
    Released(Option<u64>),
    PruningTask(Bytes),
    /// It does, and the node has begun so many logs.
    LogsBegun(u32),
    Followed {
        version: Option<u64>,
        is_in_doubt: bool,
    },
    /// A stream's partition.
    Placed(u16),
    RecentBatches(RecentBatches),
    Scan(Bytes),
    /// The job is making progress.
    GetsOn(bool),
}

impl Record for Call {
    const MAGIC: [u8; 4] = *b"RLCA";
}

impl Record for Reply {
    const MAGIC: [u8; 4] = *b"RLRP";
}
