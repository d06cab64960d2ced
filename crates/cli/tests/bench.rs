//! `rootline bench` on small trees, against real processes.

use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rootline_local::{Cluster, Config, Role};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_rootline");
const TREE: &str = "--nodes 120k --depth 1500 --writer-changes 20";
const TRAFFIC: &str = "--writers 12 --rate 4000 --queriers 4 --warmup 0 --samples 1 --settle 0 --json";
const SMALL_CLUSTER: &str = "--ingest 1 --query 1 --compact 1";

fn start(dir: Option<&Path>, options: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command.arg("bench").args(options.split(' ')).args(TRAFFIC.split(' '));
    if let Some(dir) = dir {
        command.arg("--dir").arg(dir);
    }
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn bench(dir: Option<&Path>, options: &str) -> Output {
    start(dir, options).wait_with_output().unwrap()
}

/// Each phase's figures, by its name.
fn figures(output: Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let phases = report["phases"].as_array().unwrap().iter();
    phases.map(|phase| (phase["phase"].as_str().unwrap(), phase["figures"].clone())).collect()
}

fn number(figure: &Value) -> f64 {
    figure.as_f64().unwrap()
}

#[test]
fn every_regular_shape_loads_and_gives_right_answers() {
    right_answers(&["search", "comb", "islands", "scatter", "old-forks", "backtracking", "wide"]);
}

#[test]
fn every_irregular_shape_loads_and_gives_right_answers() {
    right_answers(&["rerun", "shuffle", "hubs", "sleepers", "trickle", "relay"]);
}

#[test]
fn every_shape_that_crowds_or_misleads_the_levels_gives_right_answers() {
    right_answers(&["late", "slow", "best", "beam"]);
}

fn right_answers(shapes: &[&str]) {
    for shape in shapes {
        let options = format!("--shape {shape} {TREE} {SMALL_CLUSTER} --seconds 2 --phases mixed");
        let figures = figures(bench(None, &options));
        let history = number(&figures["paths"]["history"]["nodes"]);
        assert_eq!(number(&figures["load"]["tree"]["nodes"]), history, "{shape}");
        assert!(number(&figures["mixed"]["tree"]["nodes"]) > history, "{shape}");
        assert!(number(&figures["mixed"]["query_mean"]["depth"]) > 1000.0, "{shape}");
    }
}

#[test]
fn trees_of_a_fleet_come_and_go_with_right_answers_and_a_bill() {
    let options = "--phases fleet --trees 5 --tree-life 6 --seconds 8";
    let fleet = &figures(bench(None, &format!("{SMALL_CLUSTER} {options}")))["fleet"];
    assert!(number(&fleet["trees"]["in_all"]) > 5.0, "{fleet}");
    assert!(number(&fleet["query_fresh_ms"]["count"]) > 0.0, "{fleet}");
    assert!(number(&fleet["bill"]["puts_per_s"]) > 0.0, "{fleet}");
}

#[test]
fn a_fleet_of_large_nodes_in_short_streams_has_right_answers_and_counts() {
    let options = "--phases fleet --trees 3 --large-nodes --restart-every 4 --seconds 6";
    let fleet = &figures(bench(None, &format!("{SMALL_CLUSTER} {options}")))["fleet"];
    assert!(number(&fleet["trees"]["in_all"]) == 3.0, "{fleet}");
    assert!(number(&fleet["query_fresh_ms"]["count"]) > 0.0, "{fleet}");
}

#[test]
fn unkeyed_writers_of_uneven_speed_restart_together_and_get_right_answers() {
    let options = "--keys false --uneven --restart-every 2 --seconds 5 --phases all,features";
    let figures = figures(bench(None, &format!("{TREE} {SMALL_CLUSTER} {options}")));
    assert!(number(&figures["all"]["query_fresh_ms"]["count"]) > 0.0);
    // One life has 96 batches.
    assert!(number(&figures["all"]["ack_ms"]["count"]) > 100.0);
    assert_eq!(figures["features"]["running_key_ms"]["count"], 1.0);
}

#[test]
fn a_link_holds_replies_to_its_rate_and_caches_spare_it_most_bytes() {
    let options = |cache| {
        let link = "--link-rate 100M --link-delay 30 --seconds 4 --phases all";
        format!("--nodes 120k --depth 20k --writer-changes 20 {SMALL_CLUSTER} {link} --client-cache {cache}")
    };
    let runs = ["off", "memory", "disk"].map(|cache| start(None, &options(cache)));
    let [off, memory, disk] = runs.map(|run| figures(run.wait_with_output().unwrap())["all"].take());
    let megabytes = |run: &Value| number(&run["link"]["mb_per_query"]);
    assert!(number(&off["queries"]["per_s"]) * megabytes(&off) < 13.0, "{off}");
    for (run, round_trips) in [(memory, 1.0), (disk, 2.0)] {
        assert!(number(&run["query_ms"]["p50"]) >= 30.0 * round_trips, "{run}");
        assert!(megabytes(&run) < megabytes(&off) / 2.0, "{run}");
    }
}

#[test]
fn a_surge_offers_more_in_each_way_and_then_ends() {
    let options =
        |more| format!("{TREE} {SMALL_CLUSTER} --phases surge --seconds 15 --surge 4 --surge-in {more}");
    for run in ["nodes", "batches", "writers"].map(|more| start(None, &options(more))) {
        let figures = &figures(run.wait_with_output().unwrap())["surge"];
        assert_eq!(figures["surge_nodes_per_s"]["offered"], 16_000.0);
        let [calm, surge] =
            [&figures["calm"]["nodes_per_s"], &figures["surge_nodes_per_s"]["taken"]].map(number);
        assert!(calm <= 4400.0 && surge > calm, "{figures}");
    }
}

#[test]
fn one_load_serves_later_runs_of_each_sort_of_phase() {
    let dir = tempfile::tempdir().unwrap();
    figures(bench(Some(dir.path()), &format!("{TREE} --phases load")));

    let phases = "ingest,json,burst-rare,cold,cold-live,features,kill-ingest,freeze-query";
    let figures = figures(bench(Some(dir.path()), &format!("--seconds 2 --phases {phases}")));
    assert!(figures["load"].is_null());
    assert!(number(&figures["ingest"]["per_billion_nodes"]["puts"]) > 0.0);
    assert!(number(&figures["ingest"]["pack_lag_max_by_quarter_s"]["fourth"]) >= 0.0);
    assert!(number(&figures["json"]["query_ms"]["count"]) > 0.0);
    assert_eq!(figures["burst-rare"]["query_ms"]["count"], 4.0);
    assert!(number(&figures["cold"]["started_rare_reads"]["max"]) > 0.0);
    assert!(number(&figures["cold-live"]["older_reads"]["max"]) > 0.0);
    assert_eq!(figures["features"]["running_search_ms"]["count"], 1.0);
    assert_eq!(figures["kill-ingest"]["appends_resume_s"]["count"], 12.0);

    let other = bench(Some(dir.path()), "--seed 2");
    assert!(!other.status.success());
    assert!(String::from_utf8_lossy(&other.stderr).contains("use another --dir or --tree"));
}

#[test]
fn lag_grows_while_no_compact_node_runs_and_the_summary_ends_the_report() {
    let output = bench(None, &format!("{TREE} {SMALL_CLUSTER} --seconds 6 --no-compact-for 5 --phases rare"));
    let progress = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(number(&figures(output)["rare"]["backlog"]["most_lag_s"]) > 2.0);
    let (_, summary) =
        progress.split_once("the compact nodes return").unwrap().1.split_once("summary of search").unwrap();
    assert!(
        summary.len() < 600 && summary.contains("rare: nodes/s ") && summary.contains("us/node"),
        "{summary}"
    );
}

#[tokio::test]
async fn generators_share_one_load_on_a_running_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(Config::new(PROGRAM, dir.path())).await.unwrap();
    let urls = format!("--url {} --store-url {}", cluster.url(), cluster.urls(Role::Store)[0]);
    let options = format!("{urls} --nodes 300k --depth 1000 --writer-changes 10 --seconds 2 --phases rare");
    let generators = [0, 1, 2].map(|index| start(None, &format!("{options} --shard {index}/3")));
    let [first, others @ ..] = generators.map(|generator| figures(generator.wait_with_output().unwrap()));
    assert!(number(&first["rare"]["query_ms"]["count"]) > 0.0);
    for figures in others.iter().chain([&first]) {
        assert!(number(&figures["load"]["tree"]["nodes"]) >= 300_000.0);
        for merged in ["query_ms", "ack_ms", "appends"] {
            assert_eq!(figures["rare"][merged], first["rare"][merged]);
        }
    }
}

/// Far more writers and lineages than such a node has room for.
#[test]
fn a_small_ingest_node_stays_within_its_memory_under_overload() {
    let options = "bench --shape scatter --nodes 120k --depth 100 --writer-changes 2 --phases ingest-max --json \
                   --writers 3000 --warmup 0 --seconds 4 --settle 0 --memory 256MiB";
    let options = options.split(' ').chain(SMALL_CLUSTER.split(' '));
    let phase = &figures(Command::new(PROGRAM).args(options).output().unwrap())["ingest-max"];
    assert!(number(&phase["appends"]["retries"]) > 0.0, "it was not overloaded: {phase}");
    assert!(number(&phase["process_ingest_0"]["peak_bytes"]) < f64::from(256 << 20), "{phase}");
}
