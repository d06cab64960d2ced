//! The store loses one object for a while. Calls may get `corrupt`, but no answer is wrong, and all
//! is well once the object is put back. A slot may lose both copies, if a later slot vouches for it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use object_store::PutMode;
use rootline_engine::Node;
use rootline_protocol::{NodeId, Result};
use tokio::time::sleep;

use super::Stage;
use crate::Cluster;
use crate::layout::{Object, SlotKey, partition_folder};
use crate::world::{Mishap, Request, Verb};

/// A node that is paused, or whose replies are slow, may act on a loss for so long after its end.
const ECHO: Duration = Duration::from_secs(20);

/// The files of the levels have an incident of their own.
const KINDS: [Object; 15] = {
    use Object::*;
    [
        Roster,
        Witness,
        Birth,
        Acks,
        Descriptor,
        UsedName,
        StreamName,
        StreamNameCopy,
        FolderSlot,
        Manifest,
        Watermark,
        Slot,
        Slot,
        Data,
        LevelsManifest,
    ]
};

pub(super) async fn lose_an_object(stage: &Stage, over: impl Future<Output = ()>) {
    let (cluster, world) = (&stage.cluster, &stage.cluster.world);
    // The loss of an object together with its second record need not show.
    let Ok(mut earlier_losses) = stage.loss.try_lock() else { return };
    let named = open_named(cluster).await;
    let stored =
        world.stored(if stage.plan.loses_only_copies { Object::Slot } else { world.dice.pick(&KINDS) });
    if stored.is_empty() {
        return;
    }
    let key = world.dice.pick(&stored);
    let may_lose_both =
        !stage.plan.loses_only_copies && SlotKey::parse(&key).is_some_and(|slot| world.is_vouched(&slot));
    let keys =
        if may_lose_both && world.dice.chance(0.5) { world.copies_of(&key) } else { vec![key.clone()] };
    world.note(format_args!("== {keys:?} are lost"));
    let sound = world.store.bucket.lock().clone();
    keys.iter().for_each(|key| world.store.bucket.lock().delete(key));
    let grounds = allow_stops(cluster, &key, &earlier_losses);
    earlier_losses.push(key.clone());
    let earlier_requests = world.store.history.lock().len();
    let put_back = async {
        over.await;
        // Levels that are begun afresh take the old files for orphans.
        for key in keys.iter().filter(|key| !Object::LevelsManifest.includes(key)) {
            world.note(format_args!("== {key} is put back"));
            // A request from before the loss may have landed in its place. What nodes have written since must stay.
            let writes_it = |request: &Request| request.is_write() && request.key.as_ref() == key;
            let is_rewritten = world.store.history.lock()[earlier_requests..].iter().any(writes_it);
            let mode = if is_rewritten { PutMode::Create } else { PutMode::Overwrite };
            let (mut bucket, (_, bytes)) =
                (world.store.bucket.lock(), sound.get(key).expect("it was listed"));
            let _or_written_again = bucket.put(&key.as_str().into(), bytes, &mode, world.unix_ms());
            // It may have become garbage meanwhile.
            world.store.stragglers.lock().insert(key.clone());
        }
        world.spawn(sleep(ECHO).map(move |()| drop(grounds)));
    };
    if let (Ok(before), (Ok(after), ())) = (named, tokio::join!(biased; open_named(cluster), put_back)) {
        assert_eq!(before, after, "the loss of {key} gives a name another stream");
    }
}

/// For the losses that a node takes for a rollback, while the result is held. It must name the object.
fn allow_stops(cluster: &Cluster, lost: &str, earlier: &[String]) -> Arc<Vec<String>> {
    let mut grounds = Vec::new();
    let is_beside = |key: &String| partition_folder(key) == partition_folder(lost);
    let has_lost = |sort| earlier.iter().any(|key| Object::at(key) == Some(sort));
    // A node that has lost both of its own objects takes the store for one that is being emptied.
    if let Some(("witnesses" | "births", node)) = lost.split_once('/') {
        let own = [format!("witnesses/{node}"), format!("births/{node}")];
        if own.iter().all(|key| key == lost || earlier.contains(key)) {
            grounds.push(own[0].clone());
        }
    }
    match Object::at(lost) {
        Some(Object::Slot) if cluster.world.copies_of(lost).is_empty() => {
            grounds.extend(lost.split('/').nth(1).map(|log| format!("/{log}/")));
        }
        // Each vouches for the other.
        Some(Object::Roster) if !has_lost(Object::Witness) => {}
        Some(Object::Witness) if !has_lost(Object::Roster) => {}
        Some(Object::Roster | Object::Witness) => grounds.extend(["witnesses/", "roster"].map(String::from)),
        // Until its first receipt, the partition is then as in a copy from before its first owner.
        Some(Object::Manifest) if !cluster.world.stored(Object::FolderSlot).iter().any(is_beside) => {
            grounds.push(lost.to_owned())
        }
        _ => {}
    }
    let grounds = Arc::new(grounds);
    cluster.grounds_to_stop.lock().push(Arc::downgrade(&grounds));
    grounds
}

/// Nothing is lost, so nothing may be `corrupt`, and no node may stop.
pub(super) async fn spoil_reads(stage: &Stage, over: impl Future<Output = ()>) {
    let (world, dice) = (&stage.cluster.world, &stage.cluster.world.dice);
    let (mut keys, share) = (world.stored(dice.pick(&KINDS)), dice.pick(&[0.3, 1.0]));
    keys.retain(|_| dice.chance(share));
    let spoils = move |request: &Request| {
        request.verb == Verb::Get && keys.iter().any(|key| key == request.key.as_ref())
    };
    let trap = world.store.trap_all(dice.pick(&[Mishap::Denial, Mishap::CorruptRead]), spoils);
    over.await;
    trap.release();
}

async fn open_named(cluster: &Cluster) -> Result<NodeId> {
    let open = |node: Node| async move { Ok(node.open_named_stream("main", "named").await?.value) };
    cluster.call(&cluster.any(), open).await
}
