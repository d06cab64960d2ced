use rootline_protocol::Role;

use super::{Partition, Storage};
use crate::base::races::{check, on_two_threads, until};
use crate::base::{Settings, Trace};
use crate::format::manifest::Manifest;
use crate::format::names::PartitionKey;

/// The renewal may join a read that has already installed its manifest.
#[test]
fn a_manifest_is_renewed_again_after_a_renewal_that_met_another_read() {
    check(async |environment| {
        let (storage, key) =
            (Storage::new(&environment, Settings::tiny(), Role::Query), PartitionKey { tree: 1, number: 0 });
        let partition = Partition::new(storage.clone(), key);
        on_two_threads(|| {
            let partition = partition.clone();
            async move {
                partition.view(&Trace::default()).await.unwrap();
                partition.renew_manifest_now(&Trace::default());
            }
        })
        .await;

        let change = |manifest: &mut Manifest| {
            manifest.floor = 1;
            Ok(())
        };
        storage.store.swap(&key.manifest(), change).await.unwrap();
        until(|| {
            partition.renew_manifest_now(&Trace::default());
            partition.known().manifest.floor == 1
        })
        .await;
    });
}
