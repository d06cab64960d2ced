//! `rootline chaos`: clients work while processes fail, every call is recorded, and the record is checked
//! against each promise. It is written from the documents, and knows a cluster only through HTTP.
//!
//! ```text
//! workload ──► http ──► cluster ◄── faults
//!               │                     │
//!               └─────► history ◄─────┘
//!                          │
//!                    check, figures
//! ```

mod audit;
mod bucket;
mod campaign;
mod check;
mod content;
mod deadlines;
mod faults;
mod figures;
mod history;
mod http;
mod questions;
mod rows;
mod run;
mod tokens;
mod workload;

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures::future::LocalBoxFuture;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    run: run::RunArgs,
}

#[derive(clap::Subcommand, Debug)]
enum Command {
    /// Check a saved history
    Check { file: PathBuf },
}

/// Fails if any promise is broken. The nodes that it starts are this program, which may lack SQL.
pub fn run(mut args: Args, has_sql: bool) -> LocalBoxFuture<'static, anyhow::Result<()>> {
    args.run.load.no_sql |= !has_sql && args.run.url.is_empty();
    Box::pin(async move {
        let run = match args.command {
            Some(Command::Check { file }) => return check_file(&file),
            None => args.run,
        };
        let seed = run.seed.unwrap_or_else(|| rand::random::<u32>().into());
        if !run.url.is_empty() {
            run.against_urls(seed).await?;
            return check_file(&run.history);
        }
        let scratch = tempfile::Builder::new().prefix("rootline-chaos-").tempdir()?;
        let dir = run.local.dir.as_deref().unwrap_or(scratch.path());
        let mut terminate = signal(SignalKind::terminate())?;
        // Dropping the run kills its processes, which a signal's default action would leave behind, frozen.
        let recorded = tokio::select! {
            recorded = run.against_local_cluster(seed, dir) => recorded,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        };
        recorded.and_then(|()| check_file(&run.history)).with_context(|| {
            let dir = run.local.dir.unwrap_or_else(|| scratch.keep());
            format!("seed {seed} failed, with its data and logs in {}", dir.display())
        })
    })
}

fn check_file(path: &Path) -> anyhow::Result<()> {
    let history = history::load(path)?;
    let findings = check::check(&history);
    println!("{}\n{findings}", figures::Figures::new(&history));
    let broken: Vec<_> = findings.broken().into_iter().map(check::Promise::name).collect();
    ensure!(
        broken.is_empty(),
        "broken promises: {}; the lines named are in {}",
        broken.join(", "),
        path.display()
    );
    Ok(())
}
