use rootline_protocol::Role;

use super::bundles::Bundles;
use super::pieces::Pieces;
use crate::base::races::{check, on_two_threads};
use crate::base::{Settings, Trace};
use crate::catalog::{Catalog, lifecycle};
use crate::cluster::Membership;
use crate::jobs::{Nudger, Outbox};
use crate::lsm::Storage;

/// An entry that joined a piece after its slot was cut would never be committed.
#[test]
fn every_entry_gets_into_a_slot() {
    check(async |environment| {
        let storage = Storage::new(&environment, Settings::tiny(), Role::Ingest);
        let membership =
            Membership::new(storage.witness.clone(), environment.peers, Role::Ingest, "here".into())
                .await
                .unwrap();
        membership.join().await.unwrap();
        let outbox = Outbox::new(storage.runtime.clone(), membership.clone());
        lifecycle::create(&storage, "t", Some(1)).await.unwrap();
        let tree = Catalog::new(storage).reopen("t", &Trace::default()).await.unwrap();
        let tenure = tree.partition(0).take_over(|| tree.clone().confirm()).await.unwrap().unwrap();
        let bundles = Bundles::new(membership, tree.storage.runtime.clone());
        let log = Pieces::new(tree.partition(0), tenure, Nudger::new(outbox, tree, 0), bundles);
        on_two_threads(|| {
            let log = log.clone();
            async move {
                for _ in 0..2 {
                    log.barrier().await.unwrap();
                }
            }
        })
        .await;
    });
}
