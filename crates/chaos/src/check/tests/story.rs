//! Writes small histories by hand. Calls follow one another, each taking 1 ms.

use std::ops::Range;

use crate::content::{Batch, Content, Id, KEPT_KIND, Twist};
use crate::history::{
    Call, Entry, Fault, Filter, Format, Harm, Micros, Op, Outcome, Page, PathQuery, PathReply, Problem,
    Refusal, Reply, Rollback, SECOND, Search, Setting, Totals,
};
use crate::questions::{Answer, Paging, Question};
use crate::rows::{Row, stretches};

pub const TREE: &str = "t";
pub const DONE: Outcome = Outcome::Ok(Reply::Done);

#[derive(Default)]
pub struct Story {
    pub entries: Vec<Entry>,
    pub now: Micros,
    /// Follows [`TREE`] in the name of the tree that the next calls are for.
    pub suffix: &'static str,
}

impl Story {
    /// Streams 100 and 200 are open. 100..110 is an acknowledged chain, and so is 200..205, below 103.
    pub fn opening() -> Self {
        let mut story = Self::default();
        story.call(Call::Create { partitions: 1 }, DONE);
        story.call(Call::Open, id(100)).call(Call::Open, id(200));
        story.call(chain(100..110, None), DONE).call(chain(200..205, Some(103)), DONE);
        story
    }

    pub fn call(&mut self, call: Call, outcome: Outcome) -> &mut Self {
        let (start, end) = (self.now + 1, self.now + 1000);
        let (url, tree) = ("http://node".into(), format!("{TREE}{}", self.suffix));
        self.now = end;
        let ids = match (&call, &outcome) {
            (Call::Append(batch), _) => batch.ids(),
            (&Call::Seal { stream }, &Outcome::Ok(Reply::Id(next_id))) => stream..next_id,
            (_, &Outcome::Ok(Reply::Id(first))) => first..first,
            _ => 0..0,
        };
        self.note(Entry::Op(Op {
            start,
            end,
            first_try: None,
            url,
            format: Format::Json,
            call,
            outcome,
            receipt: Some(format!("{tree} a1 {} {}", ids.start, ids.end)),
            tree,
        }))
    }

    /// Makes the last call start together with the one before it.
    pub fn concurrently(&mut self) -> &mut Self {
        let [.., Entry::Op(before), Entry::Op(last)] = self.entries.as_mut_slice() else {
            panic!("no two calls")
        };
        last.start = before.start;
        self
    }

    /// A batch is saved without a reply, as the acknowledgement of the next one shows. Its own reply comes after
    /// `meanwhile`, and says that its stream was never opened.
    pub fn late_denial(&mut self, meanwhile: fn(&mut Self) -> &mut Self) -> &mut Self {
        let start = self.now;
        meanwhile(self.call(chain(115..120, Some(114)), DONE));
        self.call(chain(110..115, Some(109)), refused(refusal(400, "bad_request")));
        let Some(Entry::Op(denied)) = self.entries.last_mut() else { panic!("no call") };
        denied.start = start;
        self
    }

    pub fn wait(&mut self, time: Micros) -> &mut Self {
        self.now += time;
        self
    }

    pub fn note(&mut self, entry: Entry) -> &mut Self {
        self.entries.push(entry);
        self
    }

    /// It begins now, lasts 8 s, and may hold an append up for 3 s.
    pub fn fault(&mut self, harm: Harm) -> &mut Self {
        let (start, end, bound) = (self.now, self.now + 8 * SECOND, Some(3 * SECOND));
        self.note(Entry::Fault(Fault {
            start,
            end,
            harm,
            victims: Vec::new(),
            tree: Some(TREE.into()),
            bound,
        }))
    }

    pub fn probe(&mut self, time: Micros) -> &mut Self {
        self.note(Entry::Probe { start: self.now, end: self.now + time })
    }

    pub fn exit(&mut self, status: i32) -> &mut Self {
        let what = "the object store has lost a write to trees/1/0/manifest: it was restored".into();
        self.note(Entry::Crashed { at: self.now, what, status: Some(status) })
    }

    /// A greedy caller is refused after this time.
    pub fn shed(&mut self, time: Micros, retry_after_header: bool) -> &mut Self {
        let problem =
            Problem::Refused(Refusal { retryable: true, retry_after_header, ..refusal(429, "overloaded") });
        self.note(Entry::Overloaded { at: 0 }).note(Entry::Shed {
            start: 0,
            end: time,
            call: "path".into(),
            problem,
        })
    }

    /// 110..115 is acknowledged, and the store goes back to before that.
    pub fn go_back(&mut self) -> &mut Self {
        let copied = self.wait(1).now;
        self.call(chain(110..115, Some(109)), DONE);
        self.lose_since(copied)
    }

    fn lose_since(&mut self, start: Micros) -> &mut Self {
        let (end, noticed_by) = (self.now, self.now + 9 * SECOND);
        self.note(Entry::WentBack(Rollback { start, end, noticed_by, recovered_by: None }))
    }

    /// The store goes back and loses nothing. The recovery ends 10 s later, and the next call begins `early` before that.
    pub fn recover(&mut self, early: Micros) -> &mut Self {
        let end = self.wait(1).now;
        let (noticed_by, recovered_by) = (end + 9 * SECOND, Some(end + 10 * SECOND));
        self.note(Entry::WentBack(Rollback { start: end, end, noticed_by, recovered_by }))
            .wait(10 * SECOND - early)
    }

    /// Stream 300 is opened, and its first batch is refused since it has ended.
    pub fn open_an_ended_stream(&mut self, opening: Call) -> &mut Self {
        self.call(opening, id(300)).call(chain(300..301, None), stream_has_ended())
    }

    pub fn heal(&mut self) -> &mut Self {
        self.note(Entry::Healed { at: self.now + 1 }).wait(2)
    }

    /// Ends with a drop, so that nothing has to be read back.
    pub fn end(&mut self) {
        self.call(Call::Drop, DONE);
        if !self.entries.iter().any(|entry| matches!(entry, Entry::Healed { .. })) {
            self.heal();
        }
        self.note(Entry::Finished { at: self.now });
    }

    pub fn first_page(&mut self) -> &mut Self {
        self.call(self.search(Filter::default(), None), page(&ids_with_events()[..1], true))
    }

    pub fn refused_page(&mut self) -> &mut Self {
        self.call(
            self.search(Filter::default(), Some(ids_with_events()[0])),
            refused(refusal(400, "bad_request")),
        )
    }

    pub fn search(&self, filter: Filter, after: Option<Id>) -> Call {
        let cursor = after.map(|_| "more".into());
        Call::Search(Search { filter, limit: None, cursor, since: self.now + 1, after })
    }
}

/// Each node is the child of the one before. A stream starts at a multiple of 100.
pub fn batch(ids: Range<Id>, parent: Option<Id>) -> Batch {
    let parents = ids.clone().map(|id| if id == ids.start { parent } else { Some(id - 1) }).collect();
    Batch { stream: ids.start / 100 * 100, first: ids.start, parents, twist: None, wait_ms: None }
}

pub fn chain(ids: Range<Id>, parent: Option<Id>) -> Call {
    Call::Append(batch(ids, parent))
}

pub fn handed_over(ids: Range<Id>, parent: Id) -> Call {
    Call::Append(Batch { wait_ms: Some(100), ..batch(ids, Some(parent)) })
}

pub fn open_named() -> Call {
    Call::OpenNamed { name: "job".into() }
}

pub fn pending(parent: Id) -> Outcome {
    refused(Refusal { parent: Some(parent), retryable: true, ..refusal(409, "parent_pending") })
}

pub fn closed() -> Outcome {
    refused(refusal(409, "closed"))
}

/// 110..115 is sent, and gets no reply.
pub fn in_doubt(s: &mut Story) -> &mut Story {
    s.call(chain(110..115, Some(109)), timed_out())
}

/// Adds a chain below 109, to one node past the first with the kept kind. Closes the tree, and begins to prune it.
pub fn pruning(s: &mut Story) -> &mut Story {
    s.call(Call::Open, id(300))
        .call(chain(300..kept_leaf() + 2, Some(109)), DONE)
        .call(Call::Close, DONE)
        .call(Call::Prune, DONE)
}

pub fn pruned(s: &mut Story, too_many: usize) -> &mut Story {
    let kept = kept_leaf() as usize - 289;
    pruning(s).call(
        Call::PruneStatus,
        Outcome::Ok(Reply::Pruned { nodes_before: kept + 6, nodes_kept: kept + too_many }),
    )
}

pub fn kept_leaf() -> Id {
    (300..).find(|&id| Content::of(TREE, id).events.iter().any(|event| event.kind == KEPT_KIND)).unwrap()
}

pub fn removed() -> Outcome {
    refused(refusal(410, "removed"))
}

pub fn mark(version: u64) -> Call {
    Call::Mark { signature: "s".into(), version }
}

pub fn get_mark() -> Call {
    Call::Get(Setting::Mark { signature: "s".into() })
}

pub fn version(version: u64) -> Outcome {
    Outcome::Ok(Reply::Version(version))
}

/// The tree is to end after 6 s without appends, and has one after 4 s.
pub fn with_policy(s: &mut Story) -> &mut Story {
    s.call(Call::Retain { after_s: 3 }, DONE).wait(4 * SECOND).call(chain(110..111, Some(109)), DONE)
}

/// A token is taken before or after an append that the store then loses, and is tried much later.
pub fn token_across_a_rollback(s: &mut Story, covers_the_loss: bool, outcome: Outcome) -> &mut Story {
    let (before, copied) = (s.now, s.wait(10).now);
    let after = s.call(chain(110..115, Some(109)), DONE).wait(1).now;
    let taken = if covers_the_loss { after } else { before };
    let question = Question::Search { filter: Filter::default(), selection: Default::default() };
    let paging = Paging { given: Some(taken..taken + 1), ..Paging::default() };
    s.wait(10).lose_since(copied).wait(10 * SECOND).call(Call::Ask { question, paging }, outcome)
}

pub fn stream_has_ended() -> Outcome {
    refused(Refusal { message: "`rootline recover` has ended its stream".into(), ..refusal(409, "conflict") })
}

pub fn unknown_tree() -> Outcome {
    refused(refusal(404, "unknown_tree"))
}

pub fn no_nodes() -> Outcome {
    Outcome::Ok(Reply::Across(Answer::Nodes(Default::default())))
}

pub fn recreated(s: &mut Story) -> &mut Story {
    s.call(Call::Drop, DONE).call(Call::Create { partitions: 1 }, DONE)
}

pub fn twisted(ids: Range<Id>) -> Call {
    Call::Append(Batch { twist: Some((ids.start, Twist::Body)), ..batch(ids.clone(), Some(ids.start - 1)) })
}

pub fn path(leaf: Id) -> Call {
    Call::Path { leaf, query: PathQuery::default() }
}

pub fn id(id: Id) -> Outcome {
    Outcome::Ok(Reply::Id(id))
}

pub fn timed_out() -> Outcome {
    Outcome::Unknown(Problem::Transport("timed out".into()))
}

pub fn refusal(status: u16, code: &str) -> Refusal {
    Refusal { status, code: code.into(), message: "no".into(), ..Refusal::default() }
}

pub fn refused(refusal: Refusal) -> Outcome {
    let outcome = if refusal.retryable { Outcome::Unknown } else { Outcome::Failed };
    outcome(Problem::Refused(refusal))
}

pub fn unknown_node() -> Outcome {
    refused(refusal(404, "unknown_node"))
}

pub fn unknown_parent(parent: Id) -> Outcome {
    refused(Refusal { parent: Some(parent), ..refusal(422, "unknown_parent") })
}

pub fn gap(next_id: Id) -> Outcome {
    refused(Refusal { next_id: Some(next_id), retryable: true, ..refusal(409, "sequence_gap") })
}

/// A node of the opening's shape, with its events of one kind, or all.
pub fn row(id: Id, kind: Option<&str>) -> Row {
    let Content { key, events } = Content::of(TREE, id);
    let depth = if id < 200 { id - 100 } else { id - 196 };
    let events = events.iter().filter(|event| kind.is_none_or(|kind| kind == event.kind));
    Row::new(depth as u32, id, key.as_deref(), events)
}

pub fn rows(ids: impl IntoIterator<Item = Id>) -> Vec<Row> {
    ids.into_iter().map(|id| row(id, None)).collect()
}

pub fn path_reply(length: usize, rows: &[Row]) -> PathReply {
    let counts = [("nodes", length), ("rows", rows.len()), ("snapshot", 1)];
    let headers =
        counts.into_iter().chain(["store-reads", "store-bytes", "store-rounds"].map(|name| (name, 0)));
    let headers = headers.map(|(name, value)| (name.into(), value.to_string())).collect();
    PathReply { stretches: stretches(rows), headers }
}

pub fn whole(ids: impl IntoIterator<Item = Id>) -> Outcome {
    let rows = rows(ids);
    Outcome::Ok(Reply::Path(path_reply(rows.len(), &rows)))
}

pub fn page(ids: &[Id], more: bool) -> Outcome {
    let cursor = more.then(|| "more".into());
    Outcome::Ok(Reply::Page(Page { rows: rows(ids.iter().copied()), cursor, unknown_kinds: Vec::new() }))
}

pub fn opening_ids() -> impl Iterator<Item = Id> {
    (100..110).chain(200..205)
}

pub fn ids_with_events() -> Vec<Id> {
    opening_ids().filter(|&id| !Content::of(TREE, id).events.is_empty()).collect()
}

pub fn keyed_node() -> (Id, String) {
    opening_ids().find_map(|id| Some((id, Content::of(TREE, id).key?))).expect("one of them has a key")
}

pub fn opening_totals() -> Totals {
    let mut totals = Totals {
        nodes: 15,
        max_depth: Some(9),
        nodes_by_level: vec![15, 6, 6, 1],
        partitions: 1,
        ..Totals::default()
    };
    for event in opening_ids().flat_map(|id| Content::of(TREE, id).events) {
        *totals.events_by_kind.entry(event.kind).or_default() += 1;
    }
    totals
}

pub fn with_pruning_policy(s: &mut Story) -> &mut Story {
    s.call(Call::Close, DONE).call(Call::PruneAfter { after_s: 3 }, DONE)
}

pub fn too_late() -> Outcome {
    refused(refusal(409, "conflict"))
}
