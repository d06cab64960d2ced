//! `rootline trees`, `rootline describe` and `rootline drop`

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use chrono::DateTime;
use futures::{StreamExt, stream};
use indicatif::{HumanBytes, HumanCount};
use rootline_client::Client;
use rootline_protocol::json::TreeList;
use rootline_protocol::{Code, Policy, TreeDescription, TreeState};

use super::retention::{WHY_DUE, WHY_HELD, describe_policy_at_work, is_confirmed, is_interactive};
use crate::output::{ReportFormat, note, print, print_headed, print_json, print_table, seconds};

pub const DESCRIPTIONS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct ListArgs {
    /// Also show each tree's size, creation, last write, state and policy
    #[arg(short, long)]
    long: bool,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn list(client: Client, ListArgs { long, format }: ListArgs) -> Result<()> {
    let trees = client.list_trees().await?;
    if long {
        return list_with_sizes(&client, trees, format).await;
    }
    match format {
        ReportFormat::Text => print_table(trees.into_iter().map(|tree| [tree])),
        ReportFormat::Json => print_json(&TreeList { trees }),
    }
}

/// A tree that cannot be described fails the command, but only after the others have been shown.
async fn list_with_sizes(client: &Client, trees: Vec<String>, format: ReportFormat) -> Result<()> {
    let describe = async |name: String| (client.describe_tree(&name).await, name);
    let mut descriptions = stream::iter(trees).map(describe).buffered(DESCRIPTIONS_AT_ONCE);
    let (mut listed, mut failure) = (Vec::new(), None);
    while let Some((description, name)) = descriptions.next().await {
        match description {
            Ok(TreeDescription {
                nodes,
                bytes,
                created_ms,
                last_write_ms,
                state,
                policy,
                policy_held,
                policy_due,
                policy_due_s,
                prune_failure,
                ..
            }) => {
                prune_failure
                    .inspect(|cause| note(format!("warning: the pruning of {name} has failed: {cause}")));
                listed.push(Listed {
                    name,
                    nodes,
                    bytes,
                    created_ms,
                    last_write_ms,
                    state,
                    policy,
                    policy_held,
                    policy_due,
                    policy_due_s,
                })
            }
            Err(error) if error.code == Code::UnknownTree => {}
            Err(error) if error.is_retryable() => return Err(error.at(name).into()),
            Err(error) => {
                note(format!("warning: {name} is left out: {error}"));
                failure = Some(error.at(name));
            }
        }
    }
    let row = |tree: &Listed| {
        let (nodes, size) = (HumanCount(tree.nodes).to_string(), HumanBytes(tree.bytes).to_string());
        [
            tree.name.clone(),
            nodes,
            size,
            time(tree.created_ms),
            time(tree.last_write_ms),
            tree.state.name(),
            describe_policy_at_work(tree.policy.as_ref(), tree.policy_held, tree.policy_due_s),
        ]
    };
    let titles = ["tree", "nodes", "size", "created", "last write", "state", "policy"];
    match format {
        ReportFormat::Text => print_headed(titles, listed.iter().map(row))?,
        ReportFormat::Json => print_json(&serde_json::json!({"trees": listed}))?,
    }
    if listed.iter().any(|tree| tree.policy_held) {
        note(WHY_HELD);
    }
    if listed.iter().any(|tree| tree.policy_due) {
        note(WHY_DUE);
    }
    failure.map_or(Ok(()), |error| Err(error.into()))
}

fn time(unix_ms: Option<u64>) -> String {
    let time = unix_ms.and_then(|ms| DateTime::from_timestamp_secs((ms / 1000) as i64));
    time.map_or("-".to_owned(), |time| format!("{time:?}"))
}

#[derive(serde::Serialize)]
struct Listed {
    name: String,
    nodes: u64,
    bytes: u64,
    created_ms: Option<u64>,
    last_write_ms: Option<u64>,
    state: TreeState,
    policy: Option<Policy>,
    policy_held: bool,
    policy_due: bool,
    policy_due_s: Option<u64>,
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
        ("created", time(description.created_ms)),
        ("state", description.state.name()),
        (
            "policy",
            describe_policy_at_work(
                description.policy.as_ref(),
                description.policy_held,
                description.policy_due_s,
            ),
        ),
        ("merge lag", seconds(description.merge_lag_s)),
        ("pack lag", seconds(description.pack_lag_s)),
    ];
    print_table(facts.map(|(name, value)| [name.into(), value]))?;
    print("")?;
    let mut kinds = Vec::from_iter(description.events_by_kind);
    kinds.sort_by_key(|&(_, events)| Reverse(events));
    let kinds = kinds.into_iter().map(|(kind, events)| [kind, HumanCount(events).to_string()]);
    print_headed(["kind", "events"], kinds)?;
    if description.policy_held {
        note(WHY_HELD);
    }
    if description.policy_due {
        note(WHY_DUE);
    }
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
    // Learned first, so that the answer cannot drop a tree that was created or changed while the question stood.
    let seen = client.look_at(&tree).await?;
    let question = format!("Drop {tree} and all its nodes for good?");
    ensure!(yes || !is_interactive() || is_confirmed(&question)?, "{tree} was not dropped");
    client.drop_incarnation(&tree, seen).await?;
    print(format!("Dropped {tree}."))
}
