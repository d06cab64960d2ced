//! Counts by kind stay exact, and headers and manifests small, however many kinds a tree has.

use std::collections::BTreeSet;

use rootline_engine::Settings;
use rootline_protocol::{Event, Payloads};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;

use crate::kit::*;

/// One node with a crash and these edges.
async fn cover(tree: &Tree, pen: &mut Pen, edges: std::ops::Range<usize>) {
    let kinds: Vec<_> = edges.map(|edge| format!("edge{edge}")).chain(["crash".to_owned()]).collect();
    let mut payload = Payloads::default();
    payload.push(None, kinds.iter().map(|kind| Event { kind, time: None, body: b"" }));
    let id = tree.model.lock().add(pen.stream, None, payload);
    pen.send(id..id + 1).await;
}

async fn assert_exact(tree: &Tree) {
    let found = tree.describe("query-0").await.unwrap();
    let expected = {
        let model = tree.model.lock();
        model.describe(model.saved().iter().copied())
    };
    assert!(!found.kinds_truncated && found.events_by_kind == expected.events_by_kind);
    let asked = BTreeSet::from(["edge4999", "crash", "crush"].map(String::from));
    assert_eq!(tree.unknown_kinds("query-0", &asked).await.unwrap(), ["crush"]);
}

#[test]
fn thousands_of_kinds_have_the_same_counts_before_and_after_compaction() {
    stories(0..1, |world| async move {
        let (cluster, tree) = scene_with(&world, [1, 1, 1], Settings::for_memory(256 << 20)).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        cover(&tree, &mut pen, 0..3).await;
        fall_silent(&cluster).await;

        cluster.kill("compact-0");
        for edges in [0..5000, 0..0, 2000..7000] {
            cover(&tree, &mut pen, edges).await;
        }
        assert_exact(&tree).await;
        assert!(
            world.commits().iter().all(|slot| !world.inspect(slot).lines().nth(1).unwrap().contains("edge"))
        );

        cluster.restart("compact-0").await;
        for round in 0..12 {
            wait(3.0).await;
            assert_exact(&tree).await;
            cover(&tree, &mut pen, 500 * round..500 * round + [2, 900][round % 2]).await;
        }
        fall_silent(&cluster).await;
        assert_exact(&tree).await;
        let key = world.stored(Object::Manifest).remove(0);
        let (_, manifest) = world.store.bucket.lock().get(&key).unwrap();
        assert!(manifest.len() < 2000, "{} bytes", manifest.len());
        assert_intact(&tree).await;
    });
}
