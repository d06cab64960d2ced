//! `rootline copy-paths`

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use rootline_client::Client;
use rootline_protocol::{NodeId, validate_tree_name};

use crate::exit::is_retryable;
use crate::import::{Paths, Progress, Source, SourceArgs, Target};
use crate::nodes::{ManyNodes, with_ids};
use crate::output::{count, note, print};

#[derive(clap::Args)]
pub struct Args {
    from: String,
    /// The tree to copy into, which is created if need be
    to: String,
    #[command(flatten)]
    leaves: ManyNodes,
    #[command(flatten)]
    stated: SourceArgs,
}

pub async fn run(client: Client, Args { from, to, leaves, stated }: Args) -> Result<()> {
    validate_tree_name(&to)?;
    ensure!(from != to, "{from} has these paths already; name another tree to copy them into");
    let progress = Progress::new();
    let read = async |ids: &[NodeId]| Paths::read(&client, &from, ids, &progress).await;
    let paths = with_ids(&client, &from, &leaves.names()?, leaves.numbers(), read).await?;
    let target = Target { client: &client, tree: &to, stated, progress: &progress };
    let added = target.add(Source::Tree(&paths), None).await.map_err(|error| {
        let stopped = "the copy stopped; the same command continues it";
        let outcome = if is_retryable(&error) { stopped } else { "the copy failed" };
        error.context(outcome)
    })?;
    drop(progress);

    added.warn_of_shared_key(&to);
    let plan = &paths.plan;
    let content =
        format!("{} with {}", count(paths.leaves.len() as u64, "path"), count(plan.nodes.into(), "node"));
    note(match plan.nodes - added.nodes {
        0 => format!("Copied {content} into {to}."),
        saved if saved == plan.nodes => format!("Nothing to add: {to} already has these {content}."),
        saved => format!("Copied {content} into {to}, which had {} of them.", HumanCount(saved.into())),
    });
    paths.leaves.iter().try_for_each(|&position| print(added.ids[position as usize]))
}
