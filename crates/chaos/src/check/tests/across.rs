//! Right answers to the questions across the opening's tree, each of which a lie can change.

use super::story::*;
use crate::content::{Content, Id};
use crate::history::{Call, Filter, Outcome, Refusal, Reply};
use crate::questions::{Answer, Counts, Fork, Group, Nodes, Paging, Question, Selection};

fn logs() -> Filter {
    Filter { kinds: Some(vec!["log".into()]), ..Filter::default() }
}

fn logs_of(id: Id) -> u64 {
    Content::of(TREE, id).events.iter().filter(|event| event.kind == "log").count() as u64
}

fn parent(id: Id) -> Option<Id> {
    match id {
        100 => None,
        200 => Some(103),
        _ => Some(id - 1),
    }
}

pub fn ok(answer: Answer) -> Outcome {
    Outcome::Ok(Reply::Across(answer))
}

pub fn ask(question: Question) -> Call {
    Call::Ask { question, paging: Paging::default() }
}

fn nodes(mut ids: Vec<Id>, kind: Option<&str>, change: fn(&mut Vec<Id>)) -> Nodes {
    change(&mut ids);
    Nodes { since: Some("s".into()), ..Nodes::of(ids.into_iter().map(|id| (row(id, kind), parent(id)))) }
}

fn gathered(s: &mut Story, question: Question, follower: Option<usize>, nodes: Nodes) -> &mut Story {
    s.call(Call::Gathered { question, follower, from_now: false }, ok(Answer::Nodes(nodes)))
}

pub fn children(s: &mut Story, change: fn(&mut Vec<Id>)) -> &mut Story {
    gathered(
        s,
        Question::Children { parent: 103, filter: Filter::default() },
        None,
        nodes(vec![104, 200], None, change),
    )
}

pub fn union(s: &mut Story, change: fn(&mut Vec<Id>)) -> &mut Story {
    let question = Question::Paths { leaves: vec![105, 201], by_keys: false, query: Default::default() };
    s.call(
        ask(question),
        ok(Answer::Nodes(nodes(vec![100, 101, 102, 103, 200, 201, 104, 105], None, change))),
    )
}

pub fn export(s: &mut Story, planned: u64, change: fn(&mut Vec<Id>)) -> &mut Story {
    let nodes = Nodes { planned: Some(planned), ..nodes(opening_ids().collect(), None, change) };
    gathered(s, Question::Export { under: None }, None, nodes)
}

/// Asks for the logs that have none before them, which is the first one, and gets one from the node with that rank.
pub fn first_log(s: &mut Story, rank: usize) -> &mut Story {
    let id = (100..110).filter(|&id| logs_of(id) > 0).nth(rank).unwrap();
    let Content { key, events } = Content::of(TREE, id);
    let row = crate::rows::Row::new(
        id as u32 - 100,
        id,
        key.as_deref(),
        events.iter().find(|event| event.kind == "log"),
    );
    let selection = Selection { not_preceded_by: logs().kinds, ..Selection::default() };
    gathered(
        s,
        Question::Search { filter: logs(), selection },
        None,
        Nodes { since: Some("s".into()), ..Nodes::of([(row, parent(id))]) },
    )
}

/// Two searches with an append between them. The change is to the second.
pub fn follow(s: &mut Story, change: fn(&mut Vec<Id>)) -> &mut Story {
    let question = || Question::Search { filter: logs(), selection: Selection::default() };
    let with_logs = |ids: &mut dyn Iterator<Item = Id>| ids.filter(|&id| logs_of(id) > 0).collect();
    gathered(s, question(), Some(0), nodes(with_logs(&mut opening_ids()), Some("log"), |_| {}));
    s.call(chain(110..120, Some(109)), DONE);
    gathered(s, question(), Some(0), nodes(with_logs(&mut (110..120)), Some("log"), change))
}

/// An export of the opening, and of these nodes of a batch in doubt.
pub fn export_in_doubt(s: &mut Story, more: impl IntoIterator<Item = Id>) -> &mut Story {
    s.call(chain(110..115, Some(109)), timed_out());
    gathered(
        s,
        Question::Export { under: None },
        None,
        nodes(opening_ids().chain(more).collect(), None, |_| {}),
    )
}

/// Counts the logs of the opening, and those of a batch in doubt up to this id.
pub fn counts_in_doubt<const END: Id>(s: &mut Story) -> &mut Story {
    counts(s.call(chain(110..130, Some(109)), timed_out()), |all| {
        all.total += (110..END).map(logs_of).sum::<u64>();
        all.groups[0].count = all.total;
    })
}

/// A follower starts from now, and gets the logs of these nodes after an append.
pub fn follow_from_now(s: &mut Story, ids: std::ops::Range<Id>) -> &mut Story {
    let question = || Question::Search { filter: logs(), selection: Selection::default() };
    let start = Call::Gathered { question: question(), follower: Some(0), from_now: true };
    s.call(start, ok(Answer::Nodes(nodes(Vec::new(), None, |_| {})))).call(chain(110..120, Some(109)), DONE);
    gathered(s, question(), Some(0), nodes(ids.filter(|&id| logs_of(id) > 0).collect(), Some("log"), |_| {}))
}

/// A token from the opening's time is taken or refused.
pub fn old_token(s: &mut Story, is_taken: bool) -> &mut Story {
    let question = Question::Search { filter: logs(), selection: Selection::default() };
    let paging = Paging { since: Some("s".into()), given: Some(4000..4500), ..Paging::default() };
    let empty = ok(Answer::Nodes(nodes(Vec::new(), None, |_| {})));
    s.call(
        Call::Ask { question, paging },
        if is_taken { empty } else { refused(refusal(400, "bad_request")) },
    )
}

pub fn an_old_log() -> Id {
    (100..110).find(|&id| logs_of(id) > 0).unwrap()
}

pub fn counts(s: &mut Story, change: fn(&mut Counts)) -> &mut Story {
    let question =
        Question::Counts { filter: logs(), selection: Selection::default(), by_body: false, limit: None };
    s.call(ask(question), ok(Answer::Counts(logs_counted(change))))
}

/// Without a `change`, the answer says that it is thinned.
pub fn sql(s: &mut Story, change: Option<fn(&mut Counts)>) -> &mut Story {
    let answer = change.map_or(Answer::Thinned, |change| Answer::Counts(logs_counted(change)));
    s.call(ask(Question::Sql { filter: logs(), selection: Selection::default() }), ok(answer))
}

fn logs_counted(change: fn(&mut Counts)) -> Counts {
    let (total, first) = (opening_ids().map(logs_of).sum(), an_old_log());
    let group = Group {
        kind: "log".into(),
        body: None,
        count: total,
        shallowest: Some((first as u32 - 100, first)),
        newest: opening_ids().filter(|&id| logs_of(id) > 0).last(),
    };
    let mut counts = Counts { total, total_groups: 1, groups: vec![group] };
    change(&mut counts);
    counts
}

/// Counts all logs while the tree is being pruned.
pub fn logs_of_a_pruned_tree(s: &mut Story, with_the_removed: bool) -> &mut Story {
    let removed = (200..205).chain([kept_leaf() + 1]).filter(|_| with_the_removed);
    let ids =
        Vec::from_iter((100..110).chain(removed).chain(300..=kept_leaf()).filter(|&id| logs_of(id) > 0));
    let (count, newest) = (ids.iter().map(|&id| logs_of(id)).sum(), ids.last().copied());
    let group = Group {
        kind: "log".into(),
        body: None,
        count,
        shallowest: Some((ids[0] as u32 - 100, ids[0])),
        newest,
    };
    let question =
        Question::Counts { filter: logs(), selection: Selection::default(), by_body: false, limit: None };
    pruning(s).call(
        ask(question),
        ok(Answer::Counts(Counts { total: count, total_groups: 1, groups: vec![group] })),
    )
}

pub fn outcomes(s: &mut Story, change: fn(&mut Vec<Fork>)) -> &mut Story {
    let fork = |id: Id| {
        let below = (id..110).chain((200..205).filter(|_| id <= 103)).map(logs_of).sum();
        Fork { depth: id as u32 - 100, id, counts: [("log".into(), below)].into() }
    };
    let mut forks: Vec<_> = (100..110).map(fork).collect();
    forks.dedup_by(|fork, before| fork.counts == before.counts);
    change(&mut forks);
    s.call(
        ask(Question::Outcomes { leaf: 109, filter: logs(), selection: Selection::default() }),
        ok(Answer::Forks(forks)),
    )
}

/// A chain of so many more nodes, and then a refusal to count their bodies, or their outcomes along it.
pub fn too_large(s: &mut Story, nodes: u64, is_outcomes: bool, mib: u32) -> &mut Story {
    let (leaf, selection) = (299 + nodes, Selection::default());
    let question = match is_outcomes {
        true => Question::Outcomes { leaf, filter: logs(), selection },
        false => Question::Counts { filter: Filter::default(), selection, by_body: true, limit: None },
    };
    let message = format!("the answer needs over this node's {mib} MiB; narrow the filter");
    s.call(Call::Open, id(300)).call(chain(300..leaf + 1, Some(109)), DONE);
    s.call(ask(question), refused(Refusal { message, ..refusal(413, "too_large") }))
}
