//! `rootline copy-paths`

use anyhow::{Result, ensure};
use rootline_client::Client;
use rootline_protocol::{NodeId, validate_tree_name};

use crate::exit::is_retryable;
use crate::import::{Progress, plan_copy, upload};
use crate::nodes::{ManyNodes, with_ids};
use crate::output::{count, note, print};

#[derive(clap::Args)]
pub struct Args {
    from: String,
    /// The tree to copy into, which is created if need be
    to: String,
    #[command(flatten)]
    leaves: ManyNodes,
}

pub async fn run(client: Client, Args { from, to, leaves }: Args) -> Result<()> {
    validate_tree_name(&to)?;
    ensure!(from != to, "{from} has these paths already; name another tree to copy them into");
    let progress = Progress::new();
    let read = async |ids: &[NodeId]| plan_copy(&client, &from, ids, &progress).await;
    let (plan, positions) = with_ids(&client, &from, &leaves.names()?, leaves.numbers(), read).await?;
    let uploaded = upload(&client, &to, &plan, &progress).await.map_err(|error| {
        let stopped = "the copy stopped; the same command continues it";
        let outcome = if is_retryable(&error) { stopped } else { "the copy failed" };
        error.context(outcome)
    })?;
    drop(progress);

    if uploaded.shares_keys {
        note(format!("warning: {to} also has other nodes with keys from these paths; name such nodes by id"));
    }
    let content =
        format!("{} with {}", count(positions.len() as u64, "path"), count(plan.nodes.into(), "node"));
    note(match uploaded.saved_before == plan.nodes {
        true => format!("Nothing to add: {to} already has these {content}."),
        false => format!("Copied {content} into {to}."),
    });
    positions.into_iter().try_for_each(|position| print(uploaded.first_id + u64::from(position)))
}
