//! One key of a log's record of acknowledgements goes back alone. The other keys then look as if they had landed late.

use std::sync::Arc;

use rootline_engine::Settings;
use rootline_protocol::Code;
use rootline_sim::layout::Object;
use rootline_sim::world::World;
use rootline_sim::{Tree, persist};

use crate::kit::*;

/// A log of so many `slots`, whose writer is dead. The key that has recorded the first `end` of them has lost that write, and
/// any later ones. The keys take turns of 16 slots.
async fn log_with_an_older_key(world: &Arc<World>, end: usize, slots: usize) -> Arc<Tree> {
    let (cluster, tree) = scene_with(world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
    let mut pen = Pen::start(&tree, 1).await;
    let mut write_up_to = async |slots| {
        while world.slots().len() < slots {
            pen.write(1).await;
        }
        world.store.all_writes_landed().await;
        world.store.bucket.lock().clone()
    };
    let copy = write_up_to(end - 1).await;
    write_up_to(end).await;
    let has_end = |key: &String| world.inspect(key).contains(&format!("end: {end},"));
    let key = world.stored(Object::Acks).into_iter().find(has_end).unwrap();
    write_up_to(slots).await;
    cluster.kill_all();
    let (_, older) = copy.get(&key).unwrap();
    world.store.bucket.lock().put(&key.into(), older, &Default::default(), 0).unwrap();
    tree
}

async fn assert_loss_shows(tree: &Tree, lost: std::ops::Range<usize>) {
    let (cluster, world) = (&tree.cluster, tree.world());
    world.slots()[lost].iter().for_each(|slot| world.lose(slot));
    *cluster.excuses_corrupt.lock() = true;
    cluster.restart("query-0").await;
    let describe = || cluster.call("query-0", |node| async move { node.describe_tree("main").await });
    let found = persist(describe).await.map(|tree| tree.nodes).map_err(|error| error.code);
    assert_eq!(found, Err(Code::Corrupt), "the loss is hidden");
}

#[test]
fn the_later_keys_still_show_a_loss() {
    for (slots, lost) in [(16, 15..16), (22, 14..15), (22, 18..19), (22, 21..22), (22, 14..20), (40, 20..21)]
    {
        let lost = &lost;
        stories(0..2, |world| async move {
            assert_loss_shows(&*log_with_an_older_key(&world, 15, slots).await, lost.clone()).await;
        });
    }
}

#[test]
fn they_also_show_the_loss_of_the_slot_before_the_last() {
    for (slots, lost) in [(17, 15..16), (22, 20..21), (22, 15..22), (40, 38..39)] {
        let lost = &lost;
        stories(0..2, |world| async move {
            assert_loss_shows(&*log_with_an_older_key(&world, 15, slots).await, lost.clone()).await;
        });
    }
}

/// A limit: an older copy of the store in which the last slot has landed late has the same bytes.
#[test]
#[should_panic(expected = "the loss is hidden")]
fn a_slot_that_is_lost_with_its_only_record_shows() {
    stories(0..2, |world| async move {
        assert_loss_shows(&*log_with_an_older_key(&world, 21, 22).await, 20..21).await;
    });
}

#[test]
fn a_backup_holds_a_slot_with_one_copy_that_only_later_slots_vouch_for() {
    stories(0..2, |world| async move {
        let tree = log_with_an_older_key(&world, 20, 24).await;
        let (slot, saved) = (world.slots().remove(21), tree.model.lock().now());
        world.store.bucket.lock().delete(&slot);
        assert_eq!(tree.cluster.back_up("backup", "main").await.unwrap().nodes, saved.0 as u64);
    });
}

#[test]
fn a_recovery_says_that_a_damaged_record_may_hide_a_loss() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], Settings::for_memory(256 << 20)).await;
        Pen::start(&tree, 1).await.write(1).await;
        cluster.kill_all();
        wait(1.0).await;
        let key = world.stored(Object::Acks).remove(0);
        world.store.bucket.lock().damage(&key, |bytes| *bytes.last_mut().unwrap() ^= 1);
        let done = cluster.recover("main").await.unwrap();
        assert!(done.may_hide_a_loss && done.replaced.concat().contains("appends may be lost"), "{done:?}");
    });
}
