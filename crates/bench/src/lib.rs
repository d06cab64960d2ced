//! `rootline bench`: loads a seeded tree through the public API, then measures phases of traffic on it.
//!
//! `tree` says what every node is, `traffic` sends appends and queries, `check` holds each answer against
//! `tree`, `phases` are the measurements, and `report` prints them. `docs/internals/benchmark.md` has the method.

mod args;
mod board;
mod check;
mod link;
mod phases;
mod report;
mod scratch;
mod target;
mod traffic;
pub mod tree;

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::future::LocalBoxFuture;
use tokio::signal::unix::{SignalKind, signal};

pub use args::Args;

use crate::phases::{Bench, Phase};
use crate::report::{PhaseReport, Report};
use crate::target::Target;

pub fn run(args: Args) -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(async move {
        args.validate()?;
        // Every writer has connections of its own.
        rlimit::increase_nofile_limit(u64::MAX)?;
        let mut terminate = signal(SignalKind::terminate())?;
        // Returning drops a local cluster, which ends its processes.
        tokio::select! {
            result = measure(args) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}

async fn measure(args: Args) -> Result<()> {
    let target = Target::open(&args).await?;
    let (tree, loading) = phases::load(&args, &target).await.context("the load failed")?;
    let mut report = Report { tree: tree.spec, phases: Vec::new() };
    // The table appears as it is measured, so that a later failure does not take it away.
    let mut record = |phase: PhaseReport| {
        if args.json {
            eprintln!("{phase}");
        } else {
            println!("{phase}");
        }
        report.phases.push(phase);
    };
    loading.into_iter().for_each(&mut record);
    let bench = Bench { args: &args, target: &target, tree: Arc::new(tree), checker: Arc::default() };
    for &phase in args.phases.iter().filter(|&&phase| phase != Phase::Load) {
        record(bench.run(phase).await.with_context(|| format!("phase {phase} failed"))?);
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
        eprint!("{}", report.summary());
    } else {
        print!("{}", report.summary());
    }
    Ok(())
}
