//! `rootline status`: nodes, owners and lag.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::{HumanBytes, HumanCount};
use rootline_client::Client;
use rootline_protocol::{Code, LevelStatus, MemberStatus, PartitionStatus, TreeStatus};
use serde_json::json;

use crate::output::{ReportFormat, print, print_headed, print_json, seconds};

const TREES_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Show this tree's partitions, in place of a line for each tree
    tree: Option<String>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn run(client: Client, Args { tree, format }: Args) -> Result<()> {
    let members = client.cluster_status().await?.members;
    let (trees, damage) = match &tree {
        Some(tree) => (BTreeMap::from([(tree.clone(), client.tree_status(tree).await?)]), Vec::new()),
        None => all_trees(&client).await?,
    };
    if format == ReportFormat::Json {
        print_json(&json!({ "members": members, "trees": trees }))?;
    } else {
        print_members(&members, &trees)?;
        print("")?;
        match tree {
            Some(tree) => print_partitions(&trees[&tree])?,
            None => print_trees(&trees)?,
        }
        for (name, tree) in &trees {
            tree.recoveries.iter().try_for_each(|recovery| print(format!("{name}: {recovery}")))?;
        }
    }
    if damage.is_empty() { Ok(()) } else { Err(Code::Corrupt.error(damage.join("; ")).into()) }
}

/// Those that are sound, and what is wrong with each of the others.
async fn all_trees(client: &Client) -> Result<(BTreeMap<String, TreeStatus>, Vec<String>)> {
    let asked =
        stream::iter(client.list_trees().await?).map(async |tree| (client.tree_status(&tree).await, tree));
    let (mut replies, mut trees) = (std::pin::pin!(asked.buffered(TREES_AT_ONCE)), BTreeMap::new());
    let mut damage = Vec::new();
    while let Some((status, tree)) = replies.next().await {
        match status {
            // It may have been dropped since it was listed.
            Err(error) if error.code == Code::UnknownTree => {}
            Err(error) if error.code == Code::Corrupt => damage.push(format!("{tree}: {}", error.message)),
            status => _ = trees.insert(tree, status?),
        }
    }
    Ok((trees, damage))
}

fn print_members(members: &[MemberStatus], trees: &BTreeMap<String, TreeStatus>) -> Result<()> {
    let mut held = BTreeMap::<&str, u64>::new();
    for partition in trees.values().flat_map(|tree| &tree.partitions) {
        for url in partition.owner.iter().chain(&partition.compactor) {
            *held.entry(url).or_default() += 1;
        }
    }
    let rows = members.iter().map(|MemberStatus { role, url }| {
        [format!("{role:?}").to_lowercase(), url.clone(), or_dash(held.get(url.as_str()))]
    });
    print_headed(["role", "node", "partitions"], rows)
}

fn print_trees(trees: &BTreeMap<String, TreeStatus>) -> Result<()> {
    let rows = trees.iter().map(|(name, tree)| {
        let partitions = tree.partitions.iter();
        let owners: BTreeSet<_> =
            partitions.clone().filter_map(|partition| partition.owner.as_ref()).collect();
        [
            name.clone(),
            HumanCount(partitions.clone().map(|partition| partition.nodes).sum()).to_string(),
            tree.partitions.len().to_string(),
            owners.len().to_string(),
            seconds(partitions.map(|partition| partition.merge_lag_s).fold(0.0, f64::max)),
            seconds(tree.pack_lag_s),
        ]
    });
    print_headed(["tree", "nodes", "partitions", "owners", "merge lag", "pack lag"], rows)
}

fn print_partitions(tree: &TreeStatus) -> Result<()> {
    let row = |partition: &PartitionStatus| {
        [
            partition.partition.to_string(),
            or_dash(partition.owner.as_ref()),
            or_dash(partition.compactor.as_ref()),
            HumanCount(partition.nodes).to_string(),
            partition.runs.to_string(),
            partition.log_slots.to_string(),
            seconds(partition.merge_lag_s),
        ]
    };
    let heading = ["partition", "owner", "compactor", "nodes", "runs", "log slots", "merge lag"];
    print_headed(heading, tree.partitions.iter().map(row))?;
    print("")?;
    let row = |level: &LevelStatus| {
        let builders = Some(level.builders.join(" ")).filter(|builders| !builders.is_empty());
        let [spans, files] = [level.spans, level.files].map(|count| HumanCount(count).to_string());
        [
            level.level.to_string(),
            spans,
            files,
            HumanBytes(level.bytes).to_string(),
            or_dash(builders.as_ref()),
        ]
    };
    print_headed(["level", "runs or rows", "files", "size", "builders"], tree.levels.iter().map(row))?;
    print("")?;
    print_headed(["pack lag"], [[seconds(tree.pack_lag_s)]])
}

fn or_dash(value: Option<&impl ToString>) -> String {
    value.map_or("-".into(), ToString::to_string)
}
