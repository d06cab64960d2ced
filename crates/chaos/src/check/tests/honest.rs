//! Histories that look suspicious and are allowed.

use super::story::*;
use super::{across, findings, triage};
use crate::content::Content;
use crate::faults::Loss;
use crate::history::{Call, Filter, Harm, Outcome, PathQuery, Reply, SECOND};
use crate::questions::Question;

#[track_caller]
fn allowed(plot: impl FnOnce(&mut Story) -> &mut Story) {
    let findings = findings(plot);
    assert_eq!(findings.broken(), [], "{findings}");
}

#[test]
fn right_answers_to_every_query() {
    let ((keyed, key), ids) = (keyed_node(), ids_with_events());
    allowed(|s| {
        s.call(path(204), whole((100..104).chain(200..205)))
            .call(Call::Key { key }, Outcome::Ok(Reply::Ids(vec![keyed])))
            .call(Call::Ancestor { ids: vec![109, 204] }, Outcome::Ok(Reply::Ancestor(Some((103, 3)))))
            .call(Call::Describe, Outcome::Ok(Reply::Totals(opening_totals())))
            .call(Call::List, Outcome::Ok(Reply::Trees(vec![TREE.into()])));
        s.call(s.search(Filter::default(), None), page(&ids[..3], true));
        s.call(s.search(Filter::default(), Some(ids[2])), page(&[], true));
        s.call(s.search(Filter::default(), Some(ids[2])), page(&ids[3..], false))
    });
}

#[test]
fn right_answers_across_the_tree() {
    allowed(|s| across::children(s, |_| {}));
    allowed(|s| across::union(s, |_| {}));
    allowed(|s| across::export(s, 15, |ids| ids.reverse()));
    allowed(|s| across::first_log(s, 0));
    allowed(|s| across::follow(s, |_| {}));
    allowed(|s| across::counts(s, |_| {}));
    allowed(|s| across::sql(s, Some(|all| all.groups[0].newest = None)));
    allowed(|s| across::outcomes(s, |_| {}));
    // A batch in doubt may be left out.
    allowed(|s| {
        across::outcomes(across::counts(s.call(chain(110..120, Some(105)), timed_out()), |_| {}), |_| {})
    });
}

#[test]
fn last_counts_what_the_other_narrowings_leave() {
    let has_log = |&id: &u64| Content::of(TREE, id).events.iter().any(|event| event.kind == "log");
    let rows: Vec<_> = (101..=107).filter(has_log).map(|id| row(id, Some("log"))).collect();
    let filter = Filter { kinds: Some(vec!["log".into()]), ..Filter::default() };
    let query = PathQuery {
        filter,
        matching_only: true,
        from_depth: Some(1),
        to_depth: Some(7),
        last: Some(2),
        ..PathQuery::default()
    };
    let reply = path_reply(10, &rows[rows.len() - 2..]);
    allowed(|s| s.call(Call::Path { leaf: 109, query }, Outcome::Ok(Reply::Path(reply))));
}

#[test]
fn a_batch_without_a_reply_may_land_late_or_never() {
    allowed(|s| s.call(chain(110..115, Some(109)), timed_out()).call(Call::Seal { stream: 100 }, id(110)));
    allowed(|s| {
        s.call(chain(110..115, Some(109)), timed_out())
            .call(path(114), unknown_node())
            .call(path(111), whole(100..112))
            .call(Call::Seal { stream: 100 }, id(115))
    });
}

#[test]
fn a_read_that_overlaps_an_append_may_miss_it() {
    allowed(|s| s.call(chain(110..115, Some(109)), DONE).call(path(110), unknown_node()).concurrently());
}

#[test]
fn a_shorter_copy_of_a_batch_may_be_saved_alone() {
    allowed(|s| {
        s.call(chain(110..115, Some(109)), timed_out())
            .call(chain(108..112, Some(107)), timed_out())
            .call(path(111), whole(100..112))
            .call(path(112), unknown_node())
    });
}

#[test]
fn refusals_with_a_cause() {
    let conflict = || refused(refusal(409, "conflict"));
    allowed(|s| {
        s.call(twisted(105..108), conflict())
            .call(chain(207..209, Some(206)), gap(205))
            .call(chain(205..207, Some(999)), unknown_parent(999))
            .call(chain(300..301, None), refused(refusal(400, "bad_request")))
            .call(Call::Seal { stream: 100 }, id(110))
            .call(chain(108..112, Some(107)), conflict())
    });
}

#[test]
fn a_hand_over_waits_until_its_parent_is_saved_or_sealed_out() {
    allowed(|s| {
        in_doubt(s).call(handed_over(205..206, 114), pending(114)).call(handed_over(205..206, 114), DONE)
    });
    allowed(|s| {
        in_doubt(s)
            .call(Call::Seal { stream: 100 }, id(110))
            .call(handed_over(205..206, 114), unknown_parent(114))
    });
}

#[test]
fn a_name_keeps_its_stream_while_its_tree_lives() {
    allowed(|s| {
        recreated(s.call(open_named(), id(300)).call(open_named(), id(300))).call(open_named(), id(400))
    });
}

#[test]
fn a_closed_tree_takes_only_what_it_has() {
    allowed(|s| {
        s.call(Call::Close, DONE)
            .call(chain(105..108, Some(104)), DONE)
            .call(chain(108..112, Some(107)), closed())
    });
}

#[test]
fn a_node_off_the_kept_paths_is_there_until_it_is_removed() {
    allowed(|s| pruning(s).call(path(200), whole((100..104).chain([200]))).call(path(200), removed()));
    allowed(|s| pruned(s, 0).call(path(109), whole(100..110)).call(path(205), unknown_node()));
}

#[test]
fn right_bugs_and_causes() {
    allowed(|s| triage::bugs(s, |_| {}));
    allowed(|s| triage::causes(s, |_| {}));
}

#[test]
fn a_snapshot_may_have_a_whole_batch_in_doubt() {
    allowed(|s| across::export_in_doubt(s, 110..115));
    allowed(across::counts_in_doubt::<130>);
}

#[test]
fn tokens_start_where_they_were_given_and_end_with_their_tree() {
    allowed(|s| across::follow_from_now(s, 110..120));
    allowed(|s| across::old_token(recreated(across::old_token(s, true)), false));
}

#[test]
fn refusals_and_takeovers_in_time() {
    allowed(|s| s.shed(SECOND, true));
    allowed(|s| s.fault(Harm::Kill).probe(2 * SECOND));
}

#[test]
fn a_loss_may_give_corrupt_and_stop_nodes() {
    allowed(|s| {
        s.fault(Harm::Lose(Loss::Manifest)).call(path(109), refused(refusal(500, "corrupt"))).exit(1)
    });
    allowed(|s| s.go_back().call(path(114), whole(100..115)).call(path(114), unknown_node()));
}

#[test]
fn a_dropped_tree_may_be_read_for_ten_seconds() {
    allowed(|s| s.call(Call::Drop, DONE).wait(9 * SECOND).call(path(109), whole(100..110)));
}

#[test]
fn a_cursor_may_be_refused_by_the_next_tree_of_its_name() {
    allowed(|s| {
        s.first_page().call(Call::Drop, DONE).call(Call::Create { partitions: 1 }, DONE).refused_page()
    });
}

#[test]
fn a_saved_batch_may_be_refused_by_the_next_tree_of_its_name() {
    allowed(|s| s.late_denial(|s| s.call(Call::Drop, DONE).call(Call::Create { partitions: 1 }, DONE)));
}

#[test]
fn a_drop_without_a_reply_may_strike_after_a_later_create() {
    allowed(|s| {
        s.call(Call::Drop, timed_out())
            .call(Call::Create { partitions: 1 }, DONE)
            .call(path(109), whole(100..110))
            .call(path(109), refused(refusal(404, "unknown_tree")))
    });
}

#[test]
fn counts_and_outcomes_past_the_limit_are_refused() {
    allowed(|s| across::too_large(s, 30_000, false, 4));
    allowed(|s| across::too_large(s, 30_000, true, 4));
}

#[test]
fn a_mark_in_doubt_may_be_set_at_any_later_time() {
    allowed(|s| {
        s.call(mark(1), timed_out())
            .call(mark(2), DONE)
            .call(get_mark(), version(2))
            .call(get_mark(), version(1))
    });
}

#[test]
fn a_policy_may_act_once_its_time_has_passed() {
    allowed(|s| {
        with_policy(s)
            .wait(6 * SECOND)
            .call(chain(111..112, Some(110)), closed())
            .call(Call::Describe, unknown_tree())
    });
}

#[test]
fn a_withdrawal_may_come_after_the_close_or_before_a_late_policy() {
    allowed(|s| with_policy(s).wait(9 * SECOND).call(Call::Withdraw, DONE).call(Call::Open, closed()));
    allowed(|s| {
        s.call(Call::Retain { after_s: 3 }, timed_out()).call(Call::Withdraw, DONE);
        s.wait(9 * SECOND).call(Call::Describe, unknown_tree())
    });
}

#[test]
fn the_first_withdrawal_after_a_policys_pruning_conflicts() {
    allowed(|s| {
        with_pruning_policy(s).wait(9 * SECOND).call(Call::Withdraw, too_late()).call(Call::Withdraw, DONE)
    });
}

#[test]
fn a_pruned_tree_counts_as_the_whole_one_did_or_refuses() {
    allowed(|s| across::logs_of_a_pruned_tree(s, true));
    allowed(|s| pruned(s, 0).call(across::ask(Question::Bugs { kind: "log".into() }), removed()));
}

#[test]
fn a_recovery_ends_streams_after_a_rollback() {
    allowed(|s| s.go_back().wait(10 * SECOND).call(chain(205..206, Some(204)), stream_has_ended()));
    allowed(|s| s.recover(0).call(chain(205..206, Some(204)), stream_has_ended()));
}

#[test]
fn a_recovery_ends_a_stream_whose_opening_began_before_its_end() {
    allowed(|s| s.recover(500).open_an_ended_stream(Call::Open));
    allowed(|s| s.recover(500).call(open_named(), timed_out()).open_an_ended_stream(open_named()));
    allowed(|s| {
        s.recover(0).call(Call::Open, id(300)).recover(0).call(chain(300..301, None), stream_has_ended())
    });
}

#[test]
fn only_a_token_that_covers_lost_appends_is_refused() {
    allowed(|s| token_across_a_rollback(s, true, refused(refusal(400, "bad_request"))));
    allowed(|s| token_across_a_rollback(s, false, no_nodes()));
}
