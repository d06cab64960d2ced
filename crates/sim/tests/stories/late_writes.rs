//! A write lands in a dropped tree after that was emptied.

use std::time::Duration;

use rootline_engine::Settings;
use rootline_protocol::Role;
use rootline_sim::layout::Object;
use rootline_sim::workload::assert_no_garbage;
use rootline_sim::world::Verb;

use crate::kit::*;

/// Its nodes wait for a write until the tree is empty.
fn patient() -> Settings {
    Settings { store_deadline: Duration::from_secs(30), ..Settings::tiny() }
}

#[test]
fn a_merges_late_file_is_collected_although_its_node_is_killed() {
    for is_still_retired in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene_with(&world, [1, 1, 1], patient()).await;
            let upload = hold(&world, "compact-0", |request| request.writes(Object::Data));
            Pen::start(&tree, 5).await;
            let file = upload.sprung().await.key;
            // The collector's last step before it forgets the incarnation.
            let listing = hold(&world, "compact-0", move |request| {
                is_still_retired && request.verb == Verb::List && is_tree(&request.key)
            });
            tree.drop_tree().await;
            wait(10.0).await;
            assert!(world.commits().is_empty() && (listing.catches() > 0) == is_still_retired);

            upload.release();
            wait(2.0).await;
            listing.release();
            wait(0.5).await;
            cluster.restart("compact-0").await;
            wait(70.0).await;
            assert!(!exists(&world, &file));
            assert_no_garbage(&cluster, &[]).await;
        });
    }
}

fn is_tree(folder: impl AsRef<str>) -> bool {
    matches!(Vec::from_iter(folder.as_ref().split_terminator('/'))[..], ["trees", _])
}

#[test]
fn a_late_record_of_a_logs_end_is_collected() {
    story(|world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 0], patient()).await;
        *cluster.settings.lock() = Settings::tiny();
        let write = hold(&world, "ingest-0", |request| request.writes(Object::LogEnd));
        let opener = tree.clone();
        world.spawn(async move { opener.open_stream("query-0").await });
        let record = write.sprung().await.key;
        tree.drop_tree().await;
        cluster.add(Role::Compact).await;
        // By then all earlier nudges have had their effect.
        wait(25.0).await;
        write.release();
        wait(0.5).await;
        assert!(exists(&world, &record));
        wait(100.0).await;
        assert!(!exists(&world, &record));
    });
}
