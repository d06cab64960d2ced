//! `rootline trees`, `rootline describe` and `rootline drop`

use std::cmp::Reverse;
use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use rootline_client::Client;
use rootline_protocol::json::TreeList;

use crate::output::{ReportFormat, note, print, print_headed, print_json, print_table, seconds};

#[derive(clap::Args)]
pub struct ListArgs {
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn list(client: Client, ListArgs { format }: ListArgs) -> Result<()> {
    let trees = client.list_trees().await?;
    match format {
        ReportFormat::Text => print_table(trees.into_iter().map(|tree| [tree])),
        ReportFormat::Json => print_json(&TreeList { trees }),
    }
}

#[derive(clap::Args)]
pub struct DescribeArgs {
    tree: String,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn describe(client: Client, DescribeArgs { tree, format }: DescribeArgs) -> Result<()> {
    let description = client.describe_tree(&tree).await?;
    if format == ReportFormat::Json {
        return print_json(&description);
    }
    let levels: Vec<_> = description.nodes_by_level.iter().map(u64::to_string).collect();
    let facts = [
        ("nodes", HumanCount(description.nodes).to_string()),
        ("max depth", HumanCount(description.max_depth.into()).to_string()),
        ("nodes by level", levels.join(" ")),
        ("partitions", description.partitions.to_string()),
        ("files", HumanCount(description.files).to_string()),
        ("size", HumanBytes(description.bytes).to_string()),
        ("merge lag", seconds(description.merge_lag_s)),
        ("pack lag", seconds(description.pack_lag_s)),
    ];
    print_table(facts.map(|(name, value)| [name.into(), value]))?;
    print("")?;
    let mut kinds = Vec::from_iter(description.events_by_kind);
    kinds.sort_by_key(|&(_, events)| Reverse(events));
    let kinds = kinds.into_iter().map(|(kind, events)| [kind, HumanCount(events).to_string()]);
    print_headed(["kind", "events"], kinds)?;
    if description.kinds_truncated {
        note("The tree has more kinds than are listed.");
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct DropArgs {
    tree: String,
    /// Do not ask first, as it does on a terminal
    #[arg(short, long)]
    yes: bool,
}

pub async fn drop(client: Client, DropArgs { tree, yes }: DropArgs) -> Result<()> {
    // Learned first, so that the answer cannot drop a tree that was created while the question stood.
    let incarnation = client.incarnation(&tree).await?;
    if !yes && io::stdin().is_terminal() && io::stderr().is_terminal() {
        note(format!("Drop {tree} and all its nodes for good? [y/N]"));
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
        ensure!(matches!(answer.trim(), "y" | "yes"), "{tree} was not dropped");
    }
    client.drop_incarnation(&tree, incarnation).await?;
    print(format!("Dropped {tree}."))
}
