//! Planted bugs and made-up groups. journal/rivals/causes runs thousands more.

use itertools::{Itertools, iproduct};

use super::campaign::{BUGS, Bug, Campaign, MADE_UP, SEARCHES, Search};
use super::{Association, Evidence, History, rank};

fn names(cause: &Association) -> Vec<u32> {
    cause.names.iter().copied().sorted().collect()
}

fn evidence(campaign: &mut Campaign) -> Evidence {
    let crashes = campaign.crashes.iter().map(|&(node, _)| node).collect_vec();
    campaign.evidence(&crashes)
}

#[test]
fn planted_faults_are_found_and_no_others() {
    let (mut planted, mut missed, mut with_others) = (0, Vec::new(), Vec::new());
    for ((search, bug), seed) in iproduct!(SEARCHES, BUGS).zip(900_000..) {
        let mut campaign = Campaign::run(seed, search, bug, 60);
        let (truth, found) =
            (campaign.truth(), rank(&evidence(&mut campaign)).iter().map(names).collect_vec());
        for (faults, ..) in truth.iter().filter(|&&(_, crashes, unrelated)| crashes >= 30 && unrelated >= 10)
        {
            planted += 1;
            missed.extend((!found.contains(faults)).then_some((seed, search, bug)));
        }
        if found.iter().any(|faults| truth.iter().all(|(planted, ..)| planted != faults)) {
            with_others.push((seed, search, bug));
        }
    }
    assert!(planted >= 60 && 10 * missed.len() <= planted, "of {planted}: {missed:?}");
    assert!(10 * with_others.len() <= planted, "of {planted}: {with_others:?}");
}

#[test]
fn under_a_twentieth_of_made_up_groups_get_a_cause() {
    let (mut groups, mut named) = (0, Vec::new());
    for (search, seed) in SEARCHES.into_iter().zip(910_000..) {
        let mut campaign = Campaign::run(seed, search, Bug::Pair, 60);
        for (sort, size) in iproduct!(MADE_UP, [30, 300]) {
            let group = campaign.made_up(sort, size);
            groups += 1;
            named.extend(rank(&campaign.evidence(&group)).first().map(|cause| (search, sort, names(cause))));
        }
    }
    assert!(20 * named.len() < groups, "{named:?}");
}

#[test]
fn an_order_or_a_target_is_named_only_where_it_matters() {
    for (bug, expected) in
        [(Bug::Pair, (false, false)), (Bug::OrderedPair, (true, false)), (Bug::SameTarget, (false, true))]
    {
        let mut campaign = Campaign::run(920_000, Search::Deepest, bug, 150);
        let evidence = evidence(&mut campaign);
        let [cause] = &rank(&evidence)[..] else { panic!("{bug:?} has one cause") };
        assert_eq!((cause.is_ordered, cause.has_one_target), expected, "{bug:?}");
        for crash in &cause.crashes {
            let faults =
                crash.faults.iter().map(|&at| evidence.crashes[crash.position].faults[at]).collect_vec();
            assert_eq!(faults.iter().map(|fault| fault.name).sorted().collect_vec(), names(cause));
            assert!(
                faults[0].distance <= cause.within && faults[0].distance - faults[1].distance <= cause.span
            );
        }
    }
}

#[test]
fn faults_whose_targets_have_names_are_found_as_families() {
    for bug in [Bug::OneFault, Bug::Pair, Bug::SameTarget] {
        let mut campaign = Campaign::run(960_000, Search::Deepest, bug, 100);
        campaign.names_targets = true;
        let [cause] = &rank(&evidence(&mut campaign))[..] else { panic!("{bug:?} has one cause") };
        assert_eq!(
            (names(cause), cause.has_one_target),
            (campaign.truth().remove(0).0, bug == Bug::SameTarget)
        );
    }
}

#[test]
fn a_fault_that_finds_old_damage_is_named_with_those_that_did_it() {
    let (mut planted, mut missed) = (0, Vec::new());
    for seed in 970_000..970_024 {
        let mut campaign = Campaign::run(seed, Search::Deepest, Bug::LatentDamage, 150);
        let (faults, _, unrelated) = campaign.truth().remove(0);
        if unrelated >= 10 {
            planted += 1;
            let is_found = rank(&evidence(&mut campaign)).iter().map(names).contains(&faults);
            missed.extend((!is_found).then_some((seed, unrelated)));
        }
    }
    // In some campaigns half of all such faults have that damage above them too, which is too weak a sign.
    assert!(planted >= 10 && 2 * missed.len() < planted, "of {planted}: {missed:?}");
}

#[test]
fn copies_of_a_run_count_once() {
    let mut evidence = evidence(&mut Campaign::run(930_000, Search::Deepest, Bug::Triple, 60));
    evidence.crashes = evidence.crashes.iter().take(20).cycle().take(300).cloned().collect();
    let causes = rank(&evidence);
    assert!(causes[0].crashes.len() > 250 && (10..=20).contains(&causes[0].unrelated), "{causes:?}");
    evidence.crashes = evidence.crashes[..2].iter().cycle().take(300).cloned().collect();
    assert_eq!(rank(&evidence), []);
}

#[test]
fn a_cause_is_new_if_the_earlier_crashes_lack_it() {
    let mut campaign = Campaign::run(940_000, Search::Deepest, Bug::TwoBugsInOneMessage, 100);
    let of_first = campaign.crashes.iter().filter(|crash| crash.1 == 0).map(|crash| crash.0).collect_vec();
    let (earlier_crashes, first) = (campaign.evidence(&of_first).crashes, campaign.truth().remove(0).0);
    let causes = rank(&Evidence { earlier_crashes, ..evidence(&mut campaign) });
    assert_eq!(causes.len(), 2);
    causes.iter().for_each(|cause| assert_eq!(cause.is_in_earlier, names(cause) == first));
}

#[test]
fn a_cause_that_shares_a_fault_with_an_old_one_is_new() {
    let (mut told, mut wrong) = (0, Vec::new());
    for (search, seed) in
        iproduct!([Search::Root, Search::AnyNode, Search::Deepest], 0..4).map(|each| each.0).zip(980_000..)
    {
        let mut campaign = Campaign::run(seed, search, Bug::OneAndOneOfTwo, 150);
        let truth = campaign.truth();
        let [old, new] = [0, 1].map(|trigger| {
            campaign.crashes.iter().filter(|crash| crash.1 == trigger).map(|crash| crash.0).collect_vec()
        });
        let both = old.iter().interleave(&new).copied().collect_vec();
        // The old cause is still there, is gone, has shown few crashes, or had the other for company.
        for (case, (now, before)) in
            [(&both, &old[..]), (&new, &old), (&both, &old[..old.len().min(8)]), (&both, &both)]
                .into_iter()
                .enumerate()
        {
            let earlier_crashes = campaign.evidence(before).crashes;
            for cause in rank(&Evidence { earlier_crashes, ..campaign.evidence(now) }) {
                let Some(trigger) = truth.iter().position(|planted| planted.0 == names(&cause)) else {
                    continue;
                };
                told += 1;
                wrong.extend(
                    (cause.is_in_earlier != (trigger == 0 || case == 3)).then_some((seed, case, trigger)),
                );
            }
        }
    }
    assert!(told >= 60 && wrong.is_empty(), "of {told}: {wrong:?}");
}

#[test]
fn too_little_data_gives_no_cause() {
    let bare = || vec![History::default(); 40];
    let some = evidence(&mut Campaign::run(950_000, Search::Root, Bug::OneFault, 60));
    for evidence in [
        Evidence::default(),
        Evidence { crashes: bare(), nodes: bare(), ..Evidence::default() },
        Evidence { crashes: some.crashes[..1].to_vec(), ..some.clone() },
        Evidence { nodes: some.nodes[..2].to_vec(), ends: Vec::new(), ..some },
    ] {
        assert_eq!(rank(&evidence), []);
    }
}
