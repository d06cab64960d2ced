//! Many trees, a wrong clock or a slow node must not bring a cluster to a standstill.

use rootline_engine::stripe_of;
use rootline_protocol::Role;
use rootline_sim::layout::Object;

use crate::kit::*;

const DAY_MS: u64 = 86_400_000;

#[test]
fn a_node_that_starts_after_a_leap_of_the_stores_clocks_ends_no_member() {
    stories(0..1, |world| async move {
        *world.store.stripes.lock() = Some(2);
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let witnesses = world.stored(Object::Witness);
        *world.store.clock_error_ms.lock() = 8 * DAY_MS;
        cluster.add(Role::Compact).await;
        wait(1.0).await;
        assert!(witnesses.iter().all(|key| exists(&world, key)));
        Pen::start(&tree, 1).await;
    });
}

#[test]
fn a_node_that_starts_compares_no_times_of_different_stores() {
    stories(0..1, |world| async move {
        *world.store.stripes.lock() = Some(2);
        let (cluster, tree) = scene(&world, [1, 1, 0]).await;
        let listing = hold(&world, "compact-0", |request| request.key.as_ref() == "witnesses");
        cluster.add(Role::Compact).await;
        listing.sprung().await;
        cluster.drain("ingest-0").await;
        let witnesses = world.stored(Object::Witness);
        for key in witnesses.iter().filter(|key| stripe_of(&key[..].into(), 2) == 1) {
            let (bucket, then) = (&mut *world.store.bucket.lock(), world.unix_ms() - 8 * DAY_MS);
            bucket.put(&key[..].into(), bucket.get(key).unwrap().1, &Default::default(), then).unwrap();
        }
        listing.release();
        wait(1.0).await;
        assert!(witnesses.iter().all(|key| exists(&world, key)));
        cluster.restart("ingest-0").await;
        Pen::start(&tree, 1).await;
    });
}
