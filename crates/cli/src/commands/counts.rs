//! `rootline counts`

use anyhow::Result;
use chrono::DateTime;
use rootline_client::Client;
use rootline_protocol::{Counts, CountsQuery, Group, GroupBy, NodeId};

use crate::filter::{FilterArgs, SelectionArgs, warn_of_kinds};
use crate::output::{Escaped, ReportFormat, count, note, print_headed, print_json};

#[derive(clap::Args)]
pub struct Args {
    tree: String,
    #[command(flatten)]
    events: FilterArgs,
    /// What the events of a group have in common
    #[arg(long, default_value = "kind")]
    group_by: Grouping,
    /// Keep the N largest groups
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
    #[command(flatten)]
    selection: SelectionArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Grouping {
    Kind,
    /// Kind and body
    Body,
}

pub async fn run(client: Client, args: Args) -> Result<()> {
    let group_by = match args.group_by {
        Grouping::Kind => GroupBy::Kind,
        Grouping::Body => GroupBy::Body,
    };
    let (filter, limit) = (args.events.filter()?, args.limit.map(|limit| limit as usize));
    let ask = async |_: &[NodeId], selection| {
        Ok(client.counts(&args.tree, &CountsQuery { filter, selection, group_by, limit }).await?)
    };
    let counts = args.selection.with(&client, &args.tree, &[], ask).await?;
    warn_of_kinds(&args.tree, &counts.unknown_kinds);
    if args.format == ReportFormat::Json {
        return print_json(&counts);
    }
    print_groups(&counts)?;
    note(format!("{} in {}.", count(counts.total, "event"), count(counts.total_groups, "group")));
    Ok(())
}

pub fn print_groups(counts: &Counts) -> Result<()> {
    let row = |group: &Group| {
        let time = DateTime::from_timestamp((group.newest_ms / 1000) as i64, 0);
        [
            group.count.to_string(),
            group.shallowest.to_string(),
            group.shallowest_depth.to_string(),
            group.newest.to_string(),
            time.map(|time| format!("{time:?}")).unwrap_or_default(),
            group.kind.clone(),
            Escaped(&group.body_bytes().unwrap_or_default()).to_string(),
        ]
    };
    let body = if counts.groups.iter().any(|group| group.body_bytes().is_some()) { "body" } else { "" };
    print_headed(
        ["count", "shallowest", "depth", "newest", "committed", "kind", body],
        counts.groups.iter().map(row),
    )
}
