//! `rootline import`

use std::path::PathBuf;

use anyhow::{Context, Result};
use rootline_client::Client;
use rootline_protocol::validate_tree_name;
use tokio::task::block_in_place;

use crate::exit::is_retryable;
use crate::import::{
    Lookup, Memory, Options, Plan, Progress, Source, SourceArgs, Target, add_recorded_tops,
    refuse_requoted_keys,
};
use crate::output::{count, print};

#[derive(clap::Args)]
pub struct Args {
    /// The tree, which is created if need be
    tree: String,
    /// CSV, JSON Lines or Parquet with the columns key, parent_key, kind, time and body; plain, gzip or zstd.
    /// - reads standard input
    file: PathBuf,
    #[command(flatten)]
    stated: SourceArgs,
    #[command(flatten)]
    options: Options,
}

pub async fn run(client: Client, Args { tree, file, stated, options }: Args) -> Result<()> {
    validate_tree_name(&tree)?;
    // A large file takes a while to prepare; a wrong URL or token should not wait for that.
    let saved = Lookup::open(&client, &tree).await?;
    let (progress, name) = (Progress::new(), file.display());
    let prepare = async {
        let mut plan =
            block_in_place(|| Plan::new(&file, &options, saved.as_ref(), Memory::of_machine(), &progress))?;
        if let Some(saved) = saved.as_ref().filter(|_| options.quoting.is_some()) {
            refuse_requoted_keys(&plan, saved, &progress).await?;
        }
        add_recorded_tops(&client, &mut plan).await?;
        anyhow::Ok(plan)
    };
    let plan = prepare.await.with_context(|| format!("nothing was imported from {name}"))?;
    let target = Target { client: &client, tree: &tree, stated, progress: &progress };
    let added = target.add(Source::File(&plan, &options), saved.map(|saved| saved.pinned)).await.map_err(
        |error| {
            let stopped = "the import stopped; the same command continues it";
            let outcome = if is_retryable(&error) { stopped } else { "the import failed" };
            error.context(outcome)
        },
    )?;
    drop(progress);
    options.guesses.warn();
    added.warn_of_shared_key(&tree);

    let content =
        |nodes: u32, events| format!("{} and {}", count(nodes.into(), "node"), count(events, "event"));
    let new = content(added.nodes, added.events);
    print(match plan.nodes - added.nodes {
        0 => format!("Imported {new} into {tree}."),
        all if all == plan.nodes => {
            format!("Nothing to add: {tree} already has these {}.", content(all, plan.events))
        }
        some => {
            format!("Imported {new} into {tree}, which already had the other {}.", count(some.into(), "node"))
        }
    })
}
