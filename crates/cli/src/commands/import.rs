//! `rootline import`

use std::path::PathBuf;

use anyhow::{Context, Result};
use rootline_client::Client;
use rootline_protocol::validate_tree_name;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::exit::is_retryable;
use crate::import::{
    Memory, Options, Paths, Plan, Progress, Uploaded, copy_into, has_begun, is_conflict, upload,
};
use crate::output::{count, note, print};

#[derive(clap::Args)]
pub struct Args {
    /// The tree, which is created if need be
    tree: String,
    /// CSV, JSON Lines or Parquet with the columns key, parent_key, kind, time and body; plain, gzip or zstd.
    /// - reads standard input
    file: PathBuf,
    #[command(flatten)]
    options: Options,
}

pub async fn run(client: Client, Args { tree, file, options }: Args) -> Result<()> {
    validate_tree_name(&tree)?;
    // A large file takes a while to prepare; a wrong URL should not wait for that.
    client.healthy().await?;
    let (progress, name) = (Progress::new(), file.display());
    let has_begun = |digest| Handle::current().block_on(has_begun(&client, &tree, digest));
    let plan = block_in_place(|| Plan::new(&file, &options, Memory::of_machine(), &progress, has_begun))
        .with_context(|| format!("nothing was imported from {name}"))?;
    let (nodes, events) = (plan.nodes, plan.events);
    let uploaded = send(&client, &tree, plan, &progress).await.map_err(|error| {
        let stopped = "the import stopped; the same command continues it";
        let outcome = if is_retryable(&error) { stopped } else { "the import failed" };
        error.context(outcome)
    })?;
    drop(progress);

    if uploaded.shares_keys {
        note(format!("warning: {tree} also has other nodes with keys from {name}; name such nodes by id"));
    }
    let content = format!("{} and {}", count(nodes.into(), "node"), count(events, "event"));
    print(match uploaded.saved_before {
        0 => format!("Imported {content} into {tree}."),
        all if all == nodes => format!("Nothing to add: {tree} already has these {content}."),
        some => format!(
            "Imported {content} into {tree}; an earlier run had saved {}.",
            count(some.into(), "node")
        ),
    })
}

async fn send(client: &Client, tree: &str, plan: Plan, progress: &Progress) -> Result<Uploaded> {
    match upload(client, tree, &plan, progress).await {
        Err(error) if is_conflict(&error) => {
            let paths = Paths::of_file(plan);
            let added = copy_into(client, tree, &paths, progress).await?;
            Ok(Uploaded { saved_before: paths.plan.nodes - added.nodes, shares_keys: added.shares_keys })
        }
        uploaded => uploaded,
    }
}
