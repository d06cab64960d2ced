//! Cells that are too large for a job to hold.

use std::sync::Arc;

use itertools::Itertools;
use rootline_engine::{RunSettings, Settings};
use rootline_engine_base::format::cell_runs::CellRun;
use rootline_engine_base::format::record::Record;
use rootline_protocol::{Event, Payloads};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::World;

use crate::cell_jobs::{assert_sorted, folder, manifest, spread, zigzag};
use crate::kit::*;

/// A hundred windows make five tiers, each with up to three runs.
const FEW_RUNS: usize = 15;

/// One lineage of 2,000 nodes, each of which has an event of so many random bytes.
async fn lineage(world: &Arc<World>, event_bytes: usize) -> Pen {
    let runs = RunSettings { window_bytes: 1 << 20, merge_bytes: 1 << 20, ..Settings::tiny().runs };
    // The lineage is one cell, of which a merge can hold about 400 kB at a time.
    let settings = Settings {
        runs,
        memory_bytes: 16 << 20,
        stored_levels: [2, 4, 30, 31],
        ..crate::windows::settings()
    };
    let (cluster, tree) = scene_with(world, [1, 1, 1], settings).await;
    let mut pen = Pen::open(&tree, "query-0").await;
    for _ in 0..100 {
        let first = tree.model.lock().next_id(pen.stream);
        for _ in 0..20 {
            let body = (0..event_bytes / 16).flat_map(|_| world.dice.roll(0..u128::MAX).to_le_bytes());
            let mut payload = Payloads::default();
            payload.push(None, [Event { kind: "log", time: None, body: &body.collect_vec() }]);
            pen.tip = Some(tree.model.lock().add(pen.stream, pen.tip, payload));
        }
        pen.send(first..first + 20).await;
        wait(1.0).await;
    }
    fall_silent(&cluster).await;
    assert_intact(&tree).await;
    pen
}

#[test]
fn the_runs_of_a_lineage_of_large_events_stay_few() {
    for event_bytes in [2000, 12_000] {
        story(|world| async move {
            let pen = lineage(&world, event_bytes).await;
            let runs = manifest(&pen.tree).runs;
            assert!(runs.len() <= FEW_RUNS && !runs.iter().any(CellRun::is_final), "{} runs", runs.len());
            assert!(
                event_bytes == 2000
                    || runs.iter().any(|run| run.files.iter().any(|file| run.passes_on(file)))
            );
            assert_sorted(&pen.tree, pen.leaf());
            let requests = cold_path(&pen.tree, pen.leaf()).await;
            let of_blocks =
                requests.iter().filter(|read| read.reads(Object::Data)).flat_map(|read| &read.range);
            let bytes: u64 = of_blocks.map(|range| range.end - range.start).sum();
            assert!(bytes < 100 * event_bytes as u64, "{bytes} bytes of blocks");
        });
    }
}

#[test]
fn runs_that_format_11_has_left_final_are_merged() {
    story(|world| async move {
        let runs = RunSettings { fan_in: 1000, ..Settings::tiny().runs };
        let (tree, mut pens) = spread(&world, Settings { runs, ..Settings::tiny() }, [1, 1, 1]).await;
        zigzag(&tree, &mut pens, 120).await;
        let leaf = pens[0].leaf();
        fall_silent(&tree.cluster).await;
        tree.cluster.kill_all();
        let mut old = manifest(&tree);
        assert!(old.runs.len() > FEW_RUNS, "{} runs", old.runs.len());
        old.runs.iter_mut().for_each(CellRun::make_final);
        let key = folder(&tree).manifest();
        world.store.bucket.lock().damage(key.as_ref(), |bytes| *bytes = old.encode_as(1).into());
        *tree.cluster.settings.lock() = Settings::tiny();
        tree.cluster.restart_all().await;
        zigzag(&tree, &mut pens, 1).await;
        fall_silent(&tree.cluster).await;
        assert!(manifest(&tree).runs.len() < FEW_RUNS);
        assert_sorted(&tree, leaf);
        assert_intact(&tree).await;
    });
}
