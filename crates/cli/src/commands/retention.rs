//! `rootline close`, `rootline prune` and `rootline retain`

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use futures::{StreamExt, stream};
use indicatif::{HumanBytes, HumanCount};
use rootline_client::Client;
use rootline_protocol::{Code, Error, Keep, Policy, PruneRequest, PruneResult};

use super::trees::DESCRIPTIONS_AT_ONCE;
use crate::output::{ReportFormat, note, print, print_json, print_table};

#[derive(clap::Args)]
pub struct CloseArgs {
    tree: String,
}

pub async fn close(client: Client, CloseArgs { tree }: CloseArgs) -> Result<()> {
    client.close_tree(&tree).await?;
    print(format!("Closed {tree}."))
}

#[derive(clap::Args)]
struct KeepArgs {
    /// Keep the path to every event of these kinds
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    keep: Vec<String>,
    /// Also keep the paths to a share of a kind's events, such as pass=1%
    #[arg(long, value_name = "KIND=N%", value_delimiter = ',', value_parser = parse_sample)]
    sample: Vec<(String, f64)>,
}

impl TryFrom<KeepArgs> for Keep {
    type Error = anyhow::Error;

    fn try_from(KeepArgs { keep, sample }: KeepArgs) -> Result<Keep> {
        let mut shares = BTreeMap::new();
        for (kind, share) in sample {
            ensure!(!shares.contains_key(&kind), "--sample names the kind {kind:?} twice");
            shares.insert(kind, share);
        }
        Ok(Keep { kinds: keep.into_iter().collect(), sample: shares })
    }
}

fn parse_sample(text: &str) -> Result<(String, f64)> {
    let (kind, percent) =
        text.strip_suffix('%').and_then(|text| text.rsplit_once('=')).context("write it like pass=1%")?;
    let percent: f64 = percent.parse()?;
    ensure!(percent > 0.0 && percent <= 100.0, "a share is over 0% and at most 100%");
    Ok((kind.to_owned(), percent / 100.0))
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("kept").args(["keep", "sample"]).required(true).multiple(true))]
pub struct PruneArgs {
    tree: String,
    #[command(flatten)]
    kinds: KeepArgs,
    /// Only say what would be removed
    #[arg(long)]
    dry_run: bool,
    /// Do not ask first
    #[arg(short, long)]
    yes: bool,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn prune(client: Client, PruneArgs { tree, kinds, dry_run, yes, format }: PruneArgs) -> Result<()> {
    let (seen, keep) = (client.look_at(&tree).await?, Keep::try_from(kinds)?);
    let run = async |dry_run| {
        client.prune_incarnation(&tree, seen, &PruneRequest { keep: keep.clone(), dry_run }).await
    };
    if !yes && !dry_run {
        note(report(run(true).await?, true));
        let question =
            format!("Remove the other nodes from {tree} for good? Its next backup will lack them too.");
        ensure!(is_confirmed(&question)?, "{tree} was not pruned; --yes skips the question");
    }
    let result = run(dry_run).await?;
    match format {
        ReportFormat::Text => print(report(result, dry_run)),
        ReportFormat::Json => print_json(&result),
    }
}

fn report(
    PruneResult { nodes_before, nodes_kept, bytes_before, bytes_kept }: PruneResult,
    is_dry_run: bool,
) -> String {
    let nodes = format!("{} of {} nodes", HumanCount(nodes_kept), HumanCount(nodes_before));
    let bytes =
        format!("{} of {}", HumanBytes(bytes_before.saturating_sub(bytes_kept)), HumanBytes(bytes_before));
    match is_dry_run {
        true => format!("This would keep {nodes}, and free up to {bytes}."),
        false => format!("Kept {nodes}, which frees {bytes}."),
    }
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("end").args(["drop", "keep", "sample", "forever", "resume"]).required(true).multiple(true))]
pub struct RetainArgs {
    #[arg(required_unless_present = "all")]
    tree: Option<String>,
    /// The time without an append, counted from now, such as 36h or 7d. The tree is then due for as long again, or for a
    /// day if that is less, before anything is removed
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, required_unless_present_any = ["forever", "resume"])]
    after: Option<Duration>,
    /// Drop the tree then
    #[arg(long, conflicts_with_all = ["keep", "sample"])]
    drop: bool,
    #[command(flatten)]
    kinds: KeepArgs,
    /// Remove the tree's policy
    #[arg(long, conflicts_with_all = ["after", "drop", "keep", "sample"])]
    forever: bool,
    /// Set a policy again that is held since a restart of all nodes, a failover or a restore
    #[arg(long, conflicts_with_all = ["after", "drop", "keep", "sample", "forever"])]
    resume: bool,
    /// With --resume: for every tree
    #[arg(long, conflicts_with_all = ["tree", "after", "drop", "keep", "sample", "forever"])]
    all: bool,
    /// Do not ask first, as it does on a terminal
    #[arg(short, long)]
    yes: bool,
}

pub async fn retain(
    client: Client,
    RetainArgs { tree, after, drop, kinds, yes, resume, .. }: RetainArgs,
) -> Result<()> {
    let tree = match tree {
        Some(tree) if !resume => tree,
        only => return resume_policies(&client, only, yes).await,
    };
    let seen = client.look_at(&tree).await?;
    let keep = (!drop).then(|| kinds.try_into()).transpose()?;
    let policy = after.map(|after| Policy { after_s: after.as_secs_f64().ceil() as u64, drop, keep });
    let plan = describe_policy(policy.as_ref());
    if let Some(policy) = &policy {
        policy.validate()?;
        if let Some(Keep { kinds, sample }) = &policy.keep {
            for kind in client
                .unknown_kinds(&tree, &kinds.iter().chain(sample.keys()).cloned().collect())
                .await?
                .keys()
            {
                note(format!(
                    "warning: {tree} has no event of the kind {kind:?} yet, and is not pruned without one"
                ));
            }
        }
        let question = format!("Let the cluster delete nodes of {tree} for good ({plan})?");
        ensure!(yes || !is_interactive() || is_confirmed(&question)?, "the policy was not set");
    }
    client.retain_incarnation(&tree, seen, policy.as_ref()).await?;
    if policy.is_none() && client.describe_tree(&tree).await.is_ok_and(|found| found.pruned.is_some()) {
        note(format!("warning: {tree} has been pruned already, and this brings no node back"));
    }
    print(format!("The policy of {tree} is: {plan}."))
}

async fn resume_policies(client: &Client, only: Option<String>, yes: bool) -> Result<()> {
    let held_policy = async |tree: &str| {
        let find = async {
            rootline_protocol::Result::Ok((client.look_at(tree).await?, client.describe_tree(tree).await?))
        };
        match find.await {
            Ok((seen, found)) => Ok(found.policy.filter(|_| found.policy_held).map(|policy| (seen, policy))),
            Err(Error { code: Code::UnknownTree, .. }) if only.is_none() => Ok(None),
            Err(error) => Err(error.at(tree)),
        }
    };
    let trees = if let Some(tree) = &only { vec![tree.clone()] } else { client.list_trees().await? };
    let found = stream::iter(&trees).map(async |tree| (tree, held_policy(tree).await));
    let (mut found, mut held, mut outcome) = (found.buffered(DESCRIPTIONS_AT_ONCE), Vec::new(), Ok(()));
    while let Some((tree, policy)) = found.next().await {
        match policy {
            Ok(policy) => held.extend(policy.map(|policy| (tree, policy))),
            Err(error) => outcome = Err(error),
        }
    }
    // A reader such as `head` must not end the command before its work.
    let _fails_again_below =
        print_table(held.iter().map(|(tree, (_, policy))| [tree.to_string(), describe_policy(Some(policy))]));
    let question = "Let the cluster delete nodes of these trees for good?";
    ensure!(held.is_empty() || yes || !is_interactive() || is_confirmed(question)?, "no policy was resumed");
    let mut resumed = 0;
    for (tree, (seen, policy)) in held {
        match client.retain_incarnation(tree, seen, Some(&policy)).await {
            Ok(()) => resumed += 1,
            Err(Error { code: Code::Conflict | Code::UnknownTree, .. }) => {
                note(format!("{tree} has changed meanwhile, and is left as it is"))
            }
            Err(error) => return Err(error.at(tree).into()),
        }
    }
    print(format!("Policies resumed: {resumed}."))?;
    Ok(outcome?)
}

pub const WHY_HELD: &str = "warning: a held policy does nothing, since a failover or a restore may have undone a change to it. \
    If it is still right, run `rootline retain TREE --resume`, or use --all for TREE";

pub const WHY_DUE: &str = "warning: a due tree is about to lose nodes to its policy. \
    To keep it, run `rootline retain TREE --forever`";

/// With whether it is held, or for how long the tree is still due.
pub fn describe_policy_at_work(policy: Option<&Policy>, is_held: bool, due_s: Option<u64>) -> String {
    let plan = describe_policy(policy);
    match due_s {
        _ if is_held => format!("held: {plan}"),
        Some(due_s) => {
            format!("due: {plan}, {} left", humantime::format_duration(Duration::from_secs(due_s)))
        }
        None => plan,
    }
}

fn describe_policy(policy: Option<&Policy>) -> String {
    let Some(Policy { after_s, keep, .. }) = policy else { return "keep".to_owned() };
    let after = humantime::format_duration(Duration::from_secs(*after_s));
    let Some(Keep { kinds, sample }) = keep else { return format!("drop after {after}") };
    let sampled = sample.iter().map(|(kind, share)| format!("{kind}={}%", (share * 100.0) as f32));
    format!("prune to {} after {after}", Vec::from_iter(kinds.iter().cloned().chain(sampled)).join(","))
}

pub fn is_interactive() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

pub fn is_confirmed(question: &str) -> Result<bool> {
    note(format!("{question} [y/N]"));
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
    Ok(matches!(answer.trim(), "y" | "yes"))
}
