//! Loads the history, or finds the one that an earlier run loaded.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep};

use crate::report::{Monitor, PhaseReport, short};
use crate::target::Target;
use crate::traffic::{OPENS_IN_FLIGHT, open_streams, write_history};
use crate::tree::Tree;
use crate::{Args, board};

/// The note that holds the tree's definition and its streams' ids.
const PLAN: &str = "plan";
const LOADED: &str = "loaded";
const SAMPLED_PATHS: usize = 10;
const SETTLED_LAG_S: f64 = 1.0;

/// Returns the history, and reports on it and on the load, if there was one. The store then behaves like S3.
pub async fn load(args: &Args, target: &Target) -> Result<(Tree, Vec<PhaseReport>)> {
    // Faults that a store refuses must not wait for the end of a long load.
    if args.shard.count == 1 {
        target.stores.behave_as_usual().await?;
    }
    let is_loaded = target.board.read(LOADED).await?.is_some();
    if !is_loaded {
        if args.shard.index == 0 {
            post_plan(args, target).await?;
        }
        target.board.wait(PLAN, 1).await?;
    }
    let plan = target.board.read(PLAN).await?.context("the tree's plan is gone")?;
    let tree: Arc<Tree> = serde_json::from_slice(&plan).context("the tree's plan is from another version")?;
    let (name, asked) = (&target.tree, args.spec(Some(tree.spec)));
    ensure!(asked == tree.spec, "{name} is {:?}, not {asked:?}; use another --dir or --tree", tree.spec);
    let mut reports = vec![describe_paths(&tree)];
    if !is_loaded {
        match args.load_rate {
            Some(_) => target.stores.behave_as_usual().await?,
            None => target.stores.answer_instantly().await?,
        }
        eprintln!("loading {} nodes into {name}", short(tree.loaded_nodes() as f64));
        let monitor = Monitor { target, shape: args.shape, phase: "load".into(), prices_nodes: true };
        reports.push(monitor.watch(write(args, target, &tree)).await?);
    }
    target.stores.behave_as_usual().await?;
    Ok((Arc::unwrap_or_clone(tree), reports))
}

async fn post_plan(args: &Args, target: &Target) -> Result<()> {
    let (name, notes) = (&target.tree, board::name(&target.tree));
    ensure!(
        !target.ingest.list_trees().await?.contains(name) && target.board.read(PLAN).await?.is_none(),
        "{name} exists, but no load of it has finished; drop it and {notes}, or use another --dir or --tree"
    );
    target.ingest.create_tree(name, args.partitions).await?;
    let mut tree = Tree::plan(args.spec(None));
    for segment in &mut tree.segments {
        segment.first_ids =
            open_streams(&target.ingest, name, segment.grid.streams, OPENS_IN_FLIGHT).await?.0;
    }
    target.board.post(PLAN, &serde_json::to_vec(&tree)?).await
}

async fn write(args: &Args, target: &Target, tree: &Arc<Tree>) -> Result<PhaseReport> {
    let start = Instant::now();
    let retries = write_history(target, tree, args.shard, args.load_rate).await?;
    let (seconds, nodes) = (start.elapsed().as_secs_f64(), tree.loaded_nodes());
    let counted = target.ingest.describe_tree(&target.tree).await?.nodes;
    ensure!(counted == nodes, "WRONG ANSWER: the tree has {counted} nodes after {nodes} were acknowledged");
    target.board.post(LOADED, &[]).await?;
    let mut report = settle(args, target).await?;
    report.times(start, &(0.0..seconds));
    let rate = nodes as f64 / seconds;
    report.row("appends", [("seconds", seconds), ("nodes_per_s", rate), ("retries", retries as f64)]);
    target.board.meet().await?;
    Ok(report)
}

pub async fn settle(args: &Args, target: &Target) -> Result<PhaseReport> {
    let (start, mut report) = (Instant::now(), PhaseReport::default());
    loop {
        let tree = target.ingest.describe_tree(&target.tree).await?;
        if tree.merge_lag_s.max(tree.pack_lag_s) <= SETTLED_LAG_S {
            break;
        }
        if start.elapsed().as_secs() >= args.settle.into() {
            report.notes.push(format!("merging or the levels had not caught up after {} s", args.settle));
            break;
        }
        sleep(Duration::from_millis(500)).await;
    }
    report.row("catching_up", [("seconds", start.elapsed().as_secs_f64())]);
    Ok(report)
}

fn describe_paths(tree: &Tree) -> PhaseReport {
    let mut rng = SmallRng::seed_from_u64(tree.spec.seed);
    let paths: Vec<_> = (0..SAMPLED_PATHS).map(|_| tree.spread(tree.deep_leaf(&mut rng))).collect();
    let mut report = PhaseReport { phase: "paths".into(), ..PhaseReport::default() };
    report.row("history", [("nodes", tree.loaded_nodes() as f64)]);
    report.spread("depth", paths.iter().map(|path| path.depth as f64));
    report.spread("writer_changes", paths.iter().map(|path| path.writer_changes as f64));
    report.spread("blocks_touched", paths.iter().map(|path| path.blocks as f64));
    report
}
