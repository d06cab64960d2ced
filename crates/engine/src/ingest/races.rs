use rootline_protocol::Role;

use super::log::Log;
use crate::base::races::{check, on_two_threads};
use crate::base::{Settings, Trace};
use crate::catalog::{Catalog, fence, lifecycle};
use crate::cluster::Membership;
use crate::format::file::SlotKind;
use crate::jobs::{Nudger, Outbox};
use crate::lsm::Storage;

/// With no writer a commit would never end, and with two they would lose a slot to each other.
#[test]
fn a_log_with_entries_has_exactly_one_writer() {
    check(async |environment| {
        let storage = Storage::new(&environment, Settings::tiny(), Role::Ingest);
        let membership =
            Membership::join(storage.witness.clone(), environment.peers, Role::Ingest, "here".into()).await;
        let outbox = Outbox::new(storage.runtime.clone(), membership.unwrap());
        lifecycle::create(&storage, "t", Some(1)).await.unwrap();
        let tree = Catalog::new(storage).reopen("t", &Trace::default()).await.unwrap();
        let (_, epoch) = fence(&tree, 0, SlotKind::Fence).await.unwrap();
        let log = Log::after_fence(tree.partition(0), epoch, tree.bank_count(), Nudger::new(outbox, tree, 0));
        let log = log.await.unwrap();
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
