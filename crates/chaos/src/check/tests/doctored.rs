//! One lie at a time, each with the promise that must catch it.

use super::story::*;
use super::{across, findings, triage};
use crate::check::Promise::{self, *};
use crate::check::check;
use crate::content::UNUSED_KIND;
use crate::faults::Loss;
use crate::history::{
    Call, Entry, Filter, Harm, Keys, Outcome, PathQuery, Problem, Refusal, Reply, SECOND, Setting, Totals,
};
use crate::questions::Question;
use crate::rows::Row;
use crate::tokens::Right;

type Plot = fn(&mut Story) -> &mut Story;

fn ok(reply: Reply) -> Outcome {
    Outcome::Ok(reply)
}

fn path_with(s: &mut Story, change: fn(&mut Vec<Row>)) -> &mut Story {
    let mut rows = rows(100..110);
    change(&mut rows);
    s.call(path(109), ok(Reply::Path(path_reply(10, &rows))))
}

fn page_with(s: &mut Story, change: fn(&mut Vec<u64>)) -> &mut Story {
    let mut ids = ids_with_events();
    change(&mut ids);
    s.call(s.search(Filter::default(), None), page(&ids, false))
}

fn key_gives(s: &mut Story, ids: fn(u64) -> Vec<u64>) -> &mut Story {
    let (keyed, key) = keyed_node();
    s.call(Call::Key { key }, ok(Reply::Ids(ids(keyed))))
}

fn totals_with(s: &mut Story, change: fn(&mut Totals)) -> &mut Story {
    let mut totals = opening_totals();
    change(&mut totals);
    s.call(Call::Describe, ok(Reply::Totals(totals)))
}

/// Changes that of the last call.
fn receipt_says<'a>(s: &'a mut Story, receipt: &str) -> &'a mut Story {
    let Some(Entry::Op(last)) = s.entries.last_mut() else { panic!("no call") };
    last.receipt = Some(receipt.into());
    s
}

const LIES: &[(Promise, &str, Plot)] = &[
    (Durable, "lost in the faults", |s| s.heal().call(path(109), unknown_node())),
    (Durable, "cut off by a seal", |s| {
        s.call(chain(110..115, Some(109)), DONE).heal().call(Call::Seal { stream: 100 }, id(110))
    }),
    (Fresh, "stale path", |s| s.call(path(204), unknown_node())),
    (Fresh, "stale key", |s| key_gives(s, |_| vec![])),
    (Fresh, "search skips a node", |s| page_with(s, |ids| ids.retain(|&id| id != ids_with_events()[4]))),
    (Fresh, "search ends early", |s| page_with(s, |ids| ids.truncate(5))),
    (Fresh, "stale ancestor", |s| s.call(Call::Ancestor { ids: vec![101, 202] }, unknown_node())),
    (Fresh, "saved parent refused", |s| s.call(chain(205..206, Some(109)), unknown_parent(109))),
    (Fresh, "stale gap", |s| s.call(chain(112..113, Some(109)), gap(105))),
    (OnceSeen, "vanishes", |s| in_doubt(s).call(path(114), whole(100..115)).call(path(112), unknown_node())),
    (OnceSeen, "accepted parent vanishes", |s| {
        in_doubt(s).call(chain(205..206, Some(114)), DONE).call(path(114), unknown_node())
    }),
    (WholeBatches, "half is read", |s| {
        in_doubt(s).call(path(111), whole(100..112)).call(path(114), unknown_node())
    }),
    (WholeBatches, "half is sealed", |s| in_doubt(s).call(Call::Seal { stream: 100 }, id(112))),
    (Paths, "a key that was not asked for", |s| {
        let (leaf, _) = keyed_node();
        let query = PathQuery { keys: Some(Keys::None), last: Some(1), ..PathQuery::default() };
        let row = row(leaf, None);
        s.call(Call::Path { leaf, query }, ok(Reply::Path(path_reply(row.depth as usize + 1, &[row]))))
    }),
    (NoPhantoms, "never sent", |s| s.call(path(110), whole(100..111))),
    (NoPhantoms, "read before it is sent", |s| in_doubt(s.call(path(110), whole(100..111)))),
    (NoPhantoms, "refused", |s| {
        s.call(twisted(109..112), refused(refusal(409, "conflict"))).call(path(111), whole(100..112))
    }),
    (StreamOrder, "saved after a gap", |s| s.call(chain(112..115, Some(109)), DONE)),
    (StreamOrder, "saved, and denied by the same tree", |s| s.late_denial(|s| s)),
    (Sound, "verify finds damage", |s| s.note(Entry::Audit { at: 0, held: false, what: "damaged".into() })),
    (StreamOrder, "unopened stream", |s| s.call(chain(300..301, None), DONE)),
    (StreamOrder, "gap names a later id", |s| s.call(chain(110..112, Some(109)), gap(110))),
    (KnownParents, "made-up parent", |s| s.call(chain(110..112, Some(999)), DONE)),
    (KnownParents, "own pending parent", |s| {
        in_doubt(s).call(chain(115..116, Some(114)), unknown_parent(114))
    }),
    (NeverRefused, "follows a batch in doubt", |s| {
        in_doubt(s).call(chain(115..116, Some(114)), unknown_parent(114))
    }),
    (NeverRefused, "forks from a saved node", |s| s.call(chain(205..206, Some(109)), unknown_parent(109))),
    (NeverRefused, "ended with no rollback", |s| s.call(chain(205..206, Some(204)), stream_has_ended())),
    (NeverRefused, "ended, but opened after the recovery", |s| s.recover(0).open_an_ended_stream(Call::Open)),
    (Resends, "ended, but named after the recovery", |s| s.recover(0).open_an_ended_stream(open_named())),
    (NeverRefused, "ended before the next rollback", |s| {
        s.recover(0).open_an_ended_stream(Call::Open).recover(0)
    }),
    (NeverRefused, "ended, and only another opening is older", |s| {
        s.recover(500)
            .call(Call::OpenNamed { name: "other".into() }, timed_out())
            .open_an_ended_stream(open_named())
    }),
    (NeverRefused, "too large", |s| s.call(chain(110..111, Some(109)), refused(refusal(413, "too_large")))),
    (Immutable, "changed resend", |s| s.call(twisted(105..108), DONE)),
    (Resends, "recut resend", |s| s.call(chain(105..108, Some(104)), refused(refusal(409, "conflict")))),
    (Seals, "append after it", |s| {
        s.call(Call::Seal { stream: 100 }, id(110)).call(chain(110..111, Some(109)), DONE)
    }),
    (Seals, "two answers", |s| {
        in_doubt(s).call(Call::Seal { stream: 100 }, id(110)).call(Call::Seal { stream: 100 }, id(115))
    }),
    (UniqueIds, "stream given again", |s| recreated(s).call(Call::Open, id(100))),
    (UniqueIds, "stream inside another", |s| s.call(Call::Open, id(105))),
    (Paths, "gap", |s| path_with(s, |rows| rows.retain(|row| row.id != 104))),
    (Paths, "short", |s| path_with(s, |rows| rows.truncate(9))),
    (Paths, "order", |s| path_with(s, |rows| rows.swap(4, 5))),
    (Paths, "depth", |s| path_with(s, |rows| rows[4].depth += 1)),
    (Paths, "events", |s| path_with(s, |rows| rows[4].hash += 1)),
    (PathHeaders, "length", |s| s.call(path(109), ok(Reply::Path(path_reply(9, &rows(100..110)))))),
    (PathHeaders, "missing", |s| {
        let mut reply = path_reply(10, &rows(100..110));
        reply.headers.remove("store-rounds");
        s.call(path(109), ok(Reply::Path(reply)))
    }),
    (Keys, "twice", |s| key_gives(s, |id| vec![id, id])),
    (Keys, "another's key", |s| key_gives(s, |id| vec![id, if id == 100 { 101 } else { 100 }])),
    (Search, "order", |s| page_with(s, |ids| ids.swap(1, 2))),
    (Search, "repeats a page", |s| {
        s.call(s.search(Filter::default(), Some(105)), page(&ids_with_events(), false))
    }),
    (Search, "no match", |s| {
        let filter = Filter { contains: Some(b"nowhere".into()), ..Filter::default() };
        s.call(s.search(filter, None), page(&ids_with_events(), false))
    }),
    (Search, "typo passes", |s| {
        let filter = Filter { kinds: Some(vec![UNUSED_KIND.into()]), ..Filter::default() };
        s.call(s.search(filter, None), page(&[], false))
    }),
    (CommonAncestor, "too shallow", |s| {
        s.call(Call::Ancestor { ids: vec![109, 204] }, ok(Reply::Ancestor(Some((102, 2)))))
    }),
    (CommonAncestor, "none", |s| s.call(Call::Ancestor { ids: vec![109, 204] }, ok(Reply::Ancestor(None)))),
    (Describe, "a part of a batch", |s| {
        totals_with(in_doubt(s), |all| (all.nodes, all.nodes_by_level[0]) = (16, 16))
    }),
    (Describe, "too few", |s| totals_with(s, |totals| totals.nodes -= 1)),
    (Describe, "levels grow", |s| totals_with(s, |totals| totals.nodes_by_level.push(2))),
    (Describe, "growth is lost", |s| totals_with(s.call(Call::Create { partitions: 2 }, DONE), |_| {})),
    (Describe, "too deep", |s| totals_with(s, |totals| totals.max_depth = Some(10))),
    (Describe, "counted twice", |s| {
        totals_with(s, |totals| totals.events_by_kind.values_mut().for_each(|n| *n *= 2))
    }),
    (Children, "a grandchild", |s| across::children(s, |ids| ids.push(201))),
    (Children, "out of order", |s| across::children(s, |ids| ids.reverse())),
    (Fresh, "a child is missing", |s| across::children(s, |ids| ids.truncate(1))),
    (Selections, "a preceded event", |s| across::first_log(s, 1)),
    (Follows, "repeated", |s| across::follow(s, |ids| ids.insert(0, across::an_old_log()))),
    (Fresh, "a follower misses one", |s| across::follow(s, |ids| ids.truncate(ids.len() - 1))),
    (Unions, "child before parent", |s| across::union(s, |ids| ids.swap(4, 5))),
    (Unions, "shared node twice", |s| across::union(s, |ids| ids.insert(6, 103))),
    (Unions, "off the paths", |s| across::union(s, |ids| ids.push(106))),
    (Unions, "no leaf", |s| across::union(s, |ids| ids.truncate(7))),
    (Exports, "in two parts", |s| across::export(s, 16, |ids| ids.push(100))),
    (Exports, "against its plan", |s| across::export(s, 14, |_| {})),
    (Exports, "an orphan", |s| across::export(s, 14, |ids| ids.retain(|&id| id != 105))),
    (Counts, "one too many", |s| {
        across::counts(s, |all| (all.total, all.groups[0].count) = (all.total + 1, all.total + 1))
    }),
    (Counts, "one too few", |s| {
        across::counts(s, |all| (all.total, all.groups[0].count) = (all.total - 1, all.total - 1))
    }),
    (Counts, "not the shallowest", |s| across::counts(s, |all| all.groups[0].shallowest = Some((9, 109)))),
    (Counts, "not the newest", |s| {
        across::counts(s, |all| all.groups[0].newest = Some(across::an_old_log()))
    }),
    (Sql, "one row twice", |s| {
        across::sql(s, Some(|all| (all.total, all.groups[0].count) = (all.total + 1, all.total + 1)))
    }),
    (Prunes, "thinned without a pruning", |s| across::sql(s, None)),
    (Outcomes, "a fork is skipped", |s| across::outcomes(s, |forks| drop(forks.remove(1)))),
    (Outcomes, "one too many", |s| {
        across::outcomes(s, |forks| forks[0].counts.values_mut().for_each(|n| *n += 1))
    }),
    (Outcomes, "off the path", |s| across::outcomes(s, |forks| forks[1].id = 200)),
    (Trees, "unknown", |s| recreated(s).call(Call::Open, refused(refusal(404, "unknown_tree")))),
    (Trees, "unlisted", |s| s.call(Call::List, ok(Reply::Trees(vec![])))),
    (Drops, "append", |s| s.call(Call::Drop, DONE).call(chain(110..111, Some(109)), DONE)),
    (Drops, "open", |s| s.call(Call::Drop, DONE).call(Call::Open, id(300))),
    (Drops, "stalled writer", |s| recreated(s).call(chain(110..111, Some(109)), DONE)),
    (Drops, "dropped parent", |s| {
        recreated(s).call(Call::Open, id(300)).call(chain(300..301, Some(109)), DONE)
    }),
    (Drops, "late read", |s| recreated(s).wait(11 * SECOND).call(path(109), whole(100..110))),
    (Drops, "late listing", |s| {
        s.call(Call::Drop, DONE).wait(11 * SECOND).call(Call::List, ok(Reply::Trees(vec![TREE.into()])))
    }),
    (Errors, "foreign code", |s| s.call(path(109), refused(refusal(500, "internal")))),
    (Errors, "no path is too large", |s| s.call(path(109), refused(refusal(413, "too_large")))),
    (Errors, "few groups", |s| across::too_large(s, 50, false, 4)),
    (Errors, "few forks", |s| across::too_large(s, 50, true, 4)),
    (Errors, "within a larger node's limit", |s| across::too_large(s, 30_000, true, 64)),
    (Errors, "less than any node has", |s| across::too_large(s, 50, false, 0)),
    (Errors, "nothing is corrupt", |s| s.call(path(109), refused(refusal(500, "corrupt")))),
    (Errors, "wrong flag", |s| {
        s.call(path(999), refused(Refusal { retryable: true, ..refusal(404, "unknown_node") }))
    }),
    (Errors, "no Retry-After", |s| {
        s.call(path(109), refused(Refusal { retryable: true, ..refusal(503, "unavailable") }))
    }),
    (Errors, "open stream", |s| s.call(chain(110..111, Some(109)), refused(refusal(400, "bad_request")))),
    (Errors, "good cursor", |s| s.first_page().refused_page()),
    (Errors, "cursor, but no next tree", |s| s.first_page().call(Call::Drop, DONE).refused_page()),
    (Drops, "cursor, but the next tree is gone too", |s| {
        s.first_page().call(Call::Drop, DONE).call(Call::Create { partitions: 1 }, DONE);
        s.call(Call::Drop, DONE).wait(11 * SECOND).refused_page()
    }),
    (Errors, "the next tree's own cursor", |s| {
        s.call(Call::Drop, DONE).call(Call::Create { partitions: 1 }, DONE).first_page().refused_page()
    }),
    (Errors, "malformed", |s| s.call(path(109), Outcome::Unknown(Problem::Malformed("cut".into())))),
    (HandOvers, "refused while its stream is open", |s| {
        in_doubt(s).call(handed_over(205..206, 114), unknown_parent(114))
    }),
    (HandOvers, "pending for ever", |s| {
        in_doubt(s).call(Call::Seal { stream: 100 }, id(110)).call(handed_over(205..206, 114), pending(114))
    }),
    (HandOvers, "pending unasked", |s| in_doubt(s).call(chain(205..206, Some(114)), pending(114))),
    (Fresh, "a saved parent is pending", |s| s.call(handed_over(205..206, 109), pending(109))),
    (OnceSeen, "a child is saved before its parent", |s| {
        in_doubt(s).call(handed_over(205..206, 114), DONE).call(Call::Seal { stream: 100 }, id(110))
    }),
    (Names, "two streams", |s| s.call(open_named(), id(300)).call(open_named(), id(400))),
    (UniqueIds, "a name gets a writer's stream", |s| s.call(open_named(), id(200))),
    (Receipts, "other ids", |s| receipt_says(s, "t a1 200 204")),
    (Receipts, "another incarnation", |s| receipt_says(s, "t b2 200 205")),
    (Closes, "a later append", |s| s.call(Call::Close, DONE).call(chain(110..111, Some(109)), DONE)),
    (Closes, "a later stream", |s| s.call(Call::Close, DONE).call(Call::Open, id(300))),
    (Closes, "a batch lands late", |s| {
        totals_with(in_doubt(s).call(Call::Close, DONE), |_| {}).call(path(114), whole(100..115))
    }),
    (Closes, "an open tree", |s| s.call(chain(110..111, Some(109)), closed())),
    (Closes, "a saved batch", |s| s.call(Call::Close, DONE).call(chain(105..108, Some(104)), closed())),
    (Prunes, "unasked", |s| s.call(path(204), removed())),
    (Prunes, "a kept node", |s| pruning(s).call(path(109), removed())),
    (Prunes, "a removed node is unknown", |s| pruning(s).call(path(204), unknown_node())),
    (Prunes, "one too many", |s| pruned(s, 1)),
    (Prunes, "a removed node stays", |s| pruned(s, 0).call(path(200), whole((100..104).chain([200])))),
    (Prunes, "bugs are forgotten", |s| pruned(s, 0).call(across::ask(Question::Signatures), removed())),
    (Counts, "only of the kept nodes", |s| across::logs_of_a_pruned_tree(s, false)),
    (Prunes, "half done", |s| totals_with(pruning(s), |_| {})),
    (Bugs, "a crash of another bug", |s| {
        triage::bugs(s, |bugs| (bugs[0].count, bugs[2].count) = (bugs[0].count + 1, bugs[2].count - 1))
    }),
    (Bugs, "another text", |s| triage::bugs(s, |bugs| bugs[0].body = Some(7))),
    (Causes, "stale", |s| {
        triage::causes(s, |all| (all.total, all.sampled, all.causes[0].crashes) = (31, 31, 31))
    }),
    (Causes, "silent", |s| triage::causes(s, |all| (all.unexplained, all.causes) = (all.total, Vec::new()))),
    (Causes, "one fault of two", |s| triage::causes(s, |all| all.causes[0].events.truncate(1))),
    (Causes, "a fault off the path", |s| triage::causes(s, |all| all.causes[0].example_events[0].1 += 16)),
    (Exports, "half a batch", |s| across::export_in_doubt(s, 110..112)),
    (Exports, "a named node is left out", |s| {
        s.call(across::ask(Question::Nodes { ids: vec![105] }), no_nodes())
    }),
    (Counts, "half a batch", across::counts_in_doubt::<120>),
    (Follows, "from now, and an old node", |s| across::follow_from_now(s, 100..120)),
    (Fresh, "from now, and not a new node", |s| across::follow_from_now(s, 110..110)),
    (Follows, "a dropped tree's token", |s| across::old_token(recreated(s), true)),
    (Follows, "a good token", |s| across::old_token(s, false)),
    (Refusals, "late", |s| s.shed(3 * SECOND, true)),
    (Refusals, "none", |s| s.note(Entry::Overloaded { at: 0 })),
    (Errors, "no Retry-After for the greedy", |s| s.shed(SECOND, false)),
    (Memory, "half too much", |s| s.note(Entry::Memory { node: "query".into(), peak: 150, budget: 100 })),
    (Takeovers, "slow", |s| s.fault(Harm::Kill).probe(4 * SECOND)),
    (Errors, "a lost file of the levels", |s| {
        s.fault(Harm::Lose(Loss::Levels)).call(path(109), refused(refusal(500, "corrupt")))
    }),
    (Errors, "corrupt for good", |s| {
        s.fault(Harm::Lose(Loss::Data)).wait(20 * SECOND).call(path(109), refused(refusal(500, "corrupt")))
    }),
    (Fresh, "a lost file hides a node", |s| s.fault(Harm::Lose(Loss::Data)).call(path(109), unknown_node())),
    (NoCrashes, "a lost witness causes a panic", |s| s.fault(Harm::Lose(Loss::Witness)).exit(101)),
    (Fresh, "the copy's node is lost too", |s| s.go_back().call(path(109), unknown_node())),
    (OnceSeen, "a child of a lost node", |s| {
        s.go_back().call(chain(205..206, Some(114)), DONE).call(path(114), unknown_node())
    }),
    (OnceSeen, "a lost node stays in a cache", |s| {
        s.go_back().wait(10 * SECOND).call(path(114), whole(100..115)).call(path(114), unknown_node())
    }),
    (Marks, "a lost mark", |s| s.call(mark(1), DONE).call(get_mark(), version(0))),
    (Marks, "an earlier mark", |s| s.call(mark(1), DONE).call(mark(2), DONE).call(get_mark(), version(1))),
    (Marks, "a mark that nobody set", |s| s.call(mark(1), DONE).call(get_mark(), version(2))),
    (Marks, "grouped by earlier rules", |s| {
        s.call(Call::SetRules { version: 1 }, DONE).call(Call::Get(Setting::Grouping), version(0))
    }),
    (Policies, "closed at once", |s| with_policy(s).call(chain(111..112, Some(110)), closed())),
    (Policies, "the time counts from the policy", |s| {
        with_policy(s).wait(3 * SECOND).call(Call::Describe, unknown_tree())
    }),
    (Policies, "withdrawn, and closed", |s| {
        with_policy(s).call(Call::Withdraw, DONE).wait(9 * SECOND).call(Call::Open, closed())
    }),
    (Policies, "withdrawn late, and dropped", |s| {
        with_policy(s).wait(9 * SECOND).call(Call::Withdraw, DONE).call(Call::Describe, unknown_tree())
    }),
    (Policies, "a late request", |s| {
        with_policy(s).call(Call::Withdraw, DONE).call(Call::RetainLate { incarnation: "a".into() }, DONE)
    }),
    (Policies, "a withdrawal of nothing conflicts", |s| s.call(Call::Withdraw, too_late())),
    (Policies, "that of a drop conflicts", |s| {
        with_policy(s).wait(9 * SECOND).call(Call::Withdraw, too_late())
    }),
    (Policies, "a withdrawal in time conflicts", |s| {
        with_pruning_policy(s).wait(4 * SECOND).call(Call::Withdraw, too_late())
    }),
    (Policies, "a second withdrawal conflicts", |s| {
        with_pruning_policy(s)
            .wait(9 * SECOND)
            .call(Call::Withdraw, too_late())
            .call(Call::Withdraw, too_late())
    }),
    (Prunes, "a withdrawal conflicts, and the tree is whole", |s| {
        totals_with(with_pruning_policy(s).wait(9 * SECOND).call(Call::Withdraw, too_late()), |_| ())
    }),
    (Policies, "held for no reason", |s| totals_with(s, |totals| totals.policy_held = true)),
    (Prunes, "before its policy's time", |s| {
        s.call(Call::Close, DONE)
            .call(Call::PruneAfter { after_s: 3 }, DONE)
            .wait(4 * SECOND)
            .call(path(204), removed())
    }),
    (Rights, "a reader drops the tree", |s| {
        s.note(Entry::Unentitled { call: "drop".into(), right: Right::Read, outcome: DONE })
    }),
    (Errors, "a good token is refused", |s| s.call(path(109), refused(refusal(403, "forbidden")))),
    (Trees, "an old drop strikes the next tree", |s| {
        recreated(s).call(Call::DropEarlier { incarnation: "a1".into() }, DONE)
    }),
    (Errors, "another tree's loss", |s| {
        s.fault(Harm::Lose(Loss::Data)).suffix = "2";
        s.call(Call::Describe, refused(refusal(500, "corrupt")))
    }),
    (Errors, "a client prints rubbish during a loss", |s| {
        s.fault(Harm::Lose(Loss::Data)).call(path(109), Outcome::Unknown(Problem::Malformed("cut".into())))
    }),
    (NoCrashes, "a node misses another object than the lost one", |s| {
        s.fault(Harm::Lose(Loss::Descriptor)).exit(1)
    }),
    (NoCrashes, "a lost roster stops a node", |s| s.fault(Harm::Lose(Loss::Roster)).exit(1)),
    (Paths, "a lost node's path has a gap", |s| s.go_back().call(path(114), whole(101..115))),
    (NoPhantoms, "a node that was never sent, from a cache", |s| {
        s.go_back().call(path(115), whole(100..116))
    }),
    (Follows, "a token covers lost appends", |s| token_across_a_rollback(s, true, no_nodes())),
    (Follows, "a token from before the copy", |s| {
        token_across_a_rollback(s, false, refused(refusal(400, "bad_request")))
    }),
    (Resumes, "never answers", |s| s.note(Entry::GaveUp { at: 1, what: "append".into() })),
    (NoCrashes, "panic", |s| s.note(Entry::Crashed { at: 1, what: "ingest".into(), status: Some(1) })),
];

#[test]
fn each_lie_breaks_its_promise() {
    for &(promise, name, plot) in LIES {
        let findings = findings(plot);
        assert!(findings.broken().contains(&promise), "{promise:?} missed the lie `{name}`:\n{findings}");
    }
}

#[test]
fn each_promise_has_a_lie() {
    for promise in Promise::ALL {
        assert!(LIES.iter().any(|(caught_by, ..)| caught_by == promise), "{promise:?}");
    }
}

#[test]
fn a_run_must_finish_and_read_everything_back() {
    let mut story = Story::opening();
    story.heal().call(Call::Seal { stream: 100 }, id(110)).call(Call::Seal { stream: 200 }, id(205));
    story.call(story.search(Filter::default(), None), page(&ids_with_events(), false));
    story.note(Entry::Finished { at: story.now });
    assert_eq!(check(&story.entries).broken(), []);
    for from_end in 1..=5 {
        let mut cut = story.entries.clone();
        cut.remove(cut.len() - from_end);
        assert_eq!(check(&cut).broken(), [Resumes], "without entry {from_end} from the end");
    }
}
