//! Known issues of the levels. Each story asks for the right behaviour, and is expected to fail.

use itertools::Itertools;
use rootline_engine::{RunSettings, Settings};
use rootline_engine_base::format::cell_runs::Work;
use rootline_engine_base::format::record::Record;
use rootline_protocol::{EventFilter, PathQuery};
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;

use crate::cell_jobs::{key_of, manifest, spread, zigzag};
use crate::kit::*;
use crate::repairs::spoil;

pub fn with_jobs_of(merge_bytes: u64) -> Settings {
    Settings { runs: RunSettings { merge_bytes, ..Settings::tiny().runs }, ..Settings::tiny() }
}

/// The number and the input of each job that is claimed for a merge of runs.
pub fn merge_jobs(tree: &Tree) -> Vec<(u64, Vec<u64>)> {
    let manifests = tree.world().stored(Object::RunsManifest);
    let claims = manifests.iter().flat_map(|_| manifest(tree).jobs.claims);
    let of_merges = claims.filter_map(|claim| match claim.work {
        Work::Merge { inputs, .. } => Some((claim.job, inputs)),
        _ => None,
    });
    of_merges.collect()
}

#[test]
#[should_panic(expected = "the spine still names its lost file")]
fn a_spine_that_a_query_finds_lost_is_made_again() {
    story(|world| async move {
        let settings = Settings { table: Settings::for_memory(0).table, ..Settings::tiny() };
        let (tree, mut pens) = spread(&world, settings, [1, 1, 1]).await;
        zigzag(&tree, &mut pens, 60).await;
        fall_silent(&tree.cluster).await;
        let files =
            || manifest(&tree).spine.segments().map(|segment| key_of(&tree, segment.name)).collect_vec();
        let lost = files();
        lost.iter().for_each(|key| spoil(&world, key, true));
        let requests = cold_path(&tree, pens[0].leaf()).await;
        assert!(requests.iter().any(|request| lost.contains(&request.key.to_string())));
        wait(300.0).await;
        assert!(!files().iter().any(|key| lost.contains(key)), "the spine still names its lost file");
    });
}

#[test]
#[should_panic(expected = "it has read the events")]
fn a_path_of_short_stretches_reads_no_events_that_its_filter_drops() {
    story(|world| async move {
        let runs = RunSettings { has_tiny_cells: false, ..Settings::tiny().runs };
        let settings = Settings { runs, stored_levels: [2, 4, 5, 7], ..Settings::tiny() };
        let (cluster, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let mut pen = Pen::open(&tree, "query-0").await;
        for _ in 0..300 {
            pen.write_alike(1, None, &Vec::from_iter((0..1000).map(|_| world.dice.roll(0..256) as u8))).await;
        }
        fall_silent(&cluster).await;
        cluster.restart("query-0").await;
        let query = PathQuery { filter: EventFilter::of_kinds(["crash"]), ..PathQuery::default() };
        let ask = async {
            drop(tree.narrowed_path("query-0", pen.leaf(), &query, Default::default()).await.unwrap())
        };
        let requests = world.store.requests_during(ask).await;
        let of_levels = requests.iter().filter(|request| request.reads(Object::Cells));
        let bytes: u64 =
            of_levels.flat_map(|request| request.range.clone()).map(|it| it.end - it.start).sum();
        assert!(bytes < 30_000, "it has read the events: {bytes} bytes");
    });
}

#[test]
#[should_panic(expected = "the merge has one job")]
fn a_merge_of_one_large_cell_is_shared() {
    story(|world| async move {
        let settings = Settings { stored_levels: [2, 4, 30, 31], ..with_jobs_of(1 << 10) };
        let (tree, mut pens) = spread(&world, settings, [1, 1, 3]).await;
        let reads = world.store.trap_all(Mishap::SlowRequest, |request| request.reads(Object::Cells));
        while merge_jobs(&tree).is_empty() {
            assert!(world.now().as_secs() < 100, "no merge begins");
            zigzag(&tree, &mut pens, 1).await;
        }
        let manifest = manifest(&tree);
        let merge = &manifest.merges[0];
        let bytes: u64 = merge.inputs.iter().map(|&id| manifest.run(id).unwrap().bytes()).sum();
        assert!(bytes > 3 << 10, "{bytes}");
        assert!(merge.left.len() > 1, "the merge has one job for {bytes} bytes");
        reads.release();
    });
}

#[test]
#[should_panic(expected = "the manifest has grown")]
fn the_manifest_of_the_levels_grows_slower_than_its_tree() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let (mut pen, mut sizes) = (Pen::open(&tree, "query-0").await, Vec::new());
        for batches in [20, 300] {
            for _ in 0..batches {
                pen.write(50).await;
                wait(0.2).await;
            }
            fall_silent(&cluster).await;
            sizes.push(manifest(&tree).encode().len());
        }
        assert!(sizes[1] < 3 * sizes[0], "the manifest has grown with 16 times the nodes: {sizes:?}");
    });
}
