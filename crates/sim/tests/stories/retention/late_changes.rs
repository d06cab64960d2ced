//! An administrator's request or write that comes late, or twice, undoes nothing newer.

use rootline_engine::Settings;
use rootline_protocol::identity::Seen;
use rootline_protocol::{Code, Keep, Policy, PruneRequest, TreeState};
use rootline_sim::Cluster;
use rootline_sim::layout::Object;
use rootline_sim::world::Mishap;

use crate::held_policies::{describe, drop_after};
use crate::kit::*;
use crate::pruning::campaign;

#[derive(Clone, Copy, Debug)]
enum Call {
    DropAfter(u64),
    Withdraw,
    Close,
    Prune,
    Drop,
}

async fn look(cluster: &Cluster) -> Seen {
    let found = cluster.call("query-0", |node| async move { node.identify("main").await }).await.unwrap();
    Seen { incarnation: found.incarnation, revision: found.revision }
}

async fn send(cluster: &Cluster, call: Call, seen: Seen) -> Result<(), Code> {
    let seen = Some(seen);
    let sent = cluster.call("query-0", move |node| async move {
        match call {
            Call::DropAfter(seconds) => node.set_policy("main", seen, drop_after(seconds).as_ref()).await,
            Call::Withdraw => node.set_policy("main", seen, None).await,
            Call::Close => node.close_tree("main", seen).await,
            Call::Prune => node
                .begin_pruning("main", seen, &PruneRequest { keep: keep("crash"), dry_run: false })
                .await
                .map(drop),
            Call::Drop => node.drop_tree("main", seen).await,
        }
    });
    sent.await.map_err(|error| error.code)
}

#[test]
fn no_request_from_before_a_withdrawal_takes_effect_after_it() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 200).await;
        let seen = look(&cluster).await;
        send(&cluster, Call::DropAfter(5), seen).await.unwrap();
        send(&cluster, Call::Withdraw, look(&cluster).await).await.unwrap();
        assert_eq!(send(&cluster, Call::DropAfter(5), seen).await, Ok(()), "a repeat");
        for call in [Call::DropAfter(6), Call::Close, Call::Drop] {
            assert_eq!(send(&cluster, call, seen).await, Err(Code::Conflict), "{call:?}");
        }
        assert_eq!(describe(&cluster).await.unwrap().state, TreeState::Open);
        tree.close().await;
        assert_eq!(send(&cluster, Call::Prune, seen).await, Err(Code::Conflict));
        wait(30.0).await;
        assert_eq!(describe(&cluster).await.unwrap().policy, None);
        assert_intact(&tree).await;
    });
}

#[test]
fn nor_does_a_write_that_reaches_the_store_late() {
    for call in [Call::DropAfter(1), Call::Close, Call::Drop] {
        story(|world| async move {
            let (cluster, _) = scene(&world, [1, 1, 1]).await;
            let late = world.store.trap_all(Mishap::LandsLate, |request| {
                request.is_from("query-0") && request.writes(Object::Descriptor)
            });
            assert_eq!(send(&cluster, call, look(&cluster).await).await, Err(Code::Unavailable));
            cluster
                .call("ingest-0", |node| async move { node.set_policy("main", None, None).await })
                .await
                .unwrap();
            late.release();
            wait(30.0).await;
            let found = describe(&cluster).await.unwrap();
            assert_eq!((found.state, found.policy), (TreeState::Open, None));
        });
    }
}

#[test]
fn changes_that_are_made_at_once_and_agree_all_succeed() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        Pen::start(&tree, 200).await;
        let mut seen = vec![look(&cluster).await];
        for call in [Call::Close, Call::Prune, Call::DropAfter(3600)] {
            for earlier in seen.clone() {
                assert_eq!(send(&cluster, call, earlier).await, Ok(()), "{call:?}");
                seen.push(look(&cluster).await);
            }
        }
        wait(40.0).await;
        let found = describe(&cluster).await.unwrap();
        assert_eq!((found.state, found.policy), (TreeState::Pruned, drop_after(3600)));
    });
}

#[test]
fn a_withdrawal_that_the_policys_pruning_overtakes_fails() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        tree.set_policy(Some(Policy { after_s: 2, drop: false, keep: Some(keep("crash")) })).await;
        let seen = look(&cluster).await;
        wait(40.0).await;
        assert_eq!(send(&cluster, Call::Withdraw, seen).await, Err(Code::Conflict));
    });
}

#[test]
fn so_does_the_first_one_that_is_asked_for_after_that_pruning() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        tree.set_policy(Some(Policy { after_s: 2, drop: false, keep: Some(keep("crash")) })).await;
        wait(40.0).await;
        let seen = look(&cluster).await;
        for _repeat in 0..2 {
            assert_eq!(send(&cluster, Call::Withdraw, seen).await, Err(Code::Conflict));
        }
        assert_eq!(send(&cluster, Call::DropAfter(1), seen).await, Err(Code::Conflict));
        assert_eq!(send(&cluster, Call::Withdraw, look(&cluster).await).await, Ok(()));
    });
}

#[test]
fn a_repeated_drop_spares_a_pruned_tree_that_was_restored() {
    stories(0..2, |world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        let seen = Seen::from(look(&cluster).await.incarnation);
        tree.prune("crash").await;
        cluster.back_up("backup", "main").await.unwrap();
        send(&cluster, Call::Drop, seen).await.unwrap();
        cluster.restore("main").await.unwrap();
        assert_eq!(send(&cluster, Call::Drop, seen).await, Err(Code::UnknownTree));
        assert_intact(&tree).await;
    });
}

#[test]
fn a_pruning_whose_sample_kept_nothing_and_a_drop_can_be_repeated() {
    story(|world| async move {
        let (cluster, tree) = campaign(&world, Settings::tiny()).await;
        let keep = Keep { sample: [("log".to_owned(), 1e-9)].into(), ..keep("crash") };
        let seen = Some(look(&cluster).await);
        let prune = || {
            let request = PruneRequest { keep: keep.clone(), dry_run: false };
            cluster
                .call("query-0", move |node| async move { node.begin_pruning("main", seen, &request).await })
        };
        tree.model.lock().to_be_kept = Some(Default::default());
        prune().await.unwrap();
        wait(120.0).await;
        assert_eq!(describe(&cluster).await.unwrap().state, TreeState::Pruned);
        prune().await.unwrap();

        let seen = look(&cluster).await;
        for _ in 0..2 {
            assert_eq!(send(&cluster, Call::Drop, seen).await, Ok(()));
        }
        let unseen = Seen { revision: None, ..seen };
        assert_eq!(send(&cluster, Call::Drop, unseen).await, Err(Code::UnknownTree));
    });
}

#[test]
fn a_withdrawal_is_not_confirmed_until_the_roster_has_been_written() {
    story(|world| async move {
        let (cluster, _) = scene(&world, [1, 1, 1]).await;
        send(&cluster, Call::DropAfter(600), look(&cluster).await).await.unwrap();
        let (seen, held) =
            (look(&cluster).await, world.store.trap_all(Mishap::Error, |it| it.writes(Object::Roster)));
        assert_eq!(send(&cluster, Call::Withdraw, seen).await, Err(Code::Unavailable));
        held.release();
        wait(10.0).await;
        assert_eq!(send(&cluster, Call::Withdraw, seen).await, Ok(()));
    });
}
