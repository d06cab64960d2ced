//! `rootline ancestor` and `rootline diff`

use std::io::{self, BufWriter, Write};

use anstyle::Style;
use anyhow::Result;
use futures::future::try_join_all;
use rootline_client::Client;
use rootline_protocol::json::Ancestor;
use rootline_protocol::{CommonAncestor, Keys, NodeId, PathQuery};

use crate::filter::{FilterArgs, check_kinds, keeps_only_matching};
use crate::nodes::{NumberArgs, summary, with_ids};
use crate::output::{Escaped, EventLines, ReportFormat, count, print, print_json, write_json_nodes};

#[derive(clap::Args)]
pub struct AncestorArgs {
    tree: String,
    /// Ids or keys
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    #[command(flatten)]
    numbers: NumberArgs,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn ancestor(
    client: Client,
    AncestorArgs { tree, nodes, numbers, format }: AncestorArgs,
) -> Result<()> {
    let find = async |ids: &[NodeId]| Ok(client.common_ancestor(&tree, ids).await?);
    match (format, with_ids(&client, &tree, &nodes, numbers.numbers(), find).await?) {
        (ReportFormat::Json, found) => print_json(&Ancestor::from(found)),
        (ReportFormat::Text, Some(found)) => print(describe(&client, &tree, found).await?),
        (ReportFormat::Text, None) => print("The nodes share no root."),
    }
}

#[derive(clap::Args)]
pub struct DiffArgs {
    tree: String,
    /// An id or a key
    a: String,
    /// An id or a key
    b: String,
    #[command(flatten)]
    numbers: NumberArgs,
    #[command(flatten)]
    events: FilterArgs,
    /// Keep the last N nodes of each side; with a filter, the last N that match
    #[arg(short = 'n', long, value_name = "N")]
    last: Option<u32>,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn diff(client: Client, args: DiffArgs) -> Result<()> {
    let (tree, names) = (&args.tree, [args.a, args.b]);
    let find = async |ids: &[NodeId]| Ok((ids.to_vec(), client.common_ancestor(tree, ids).await?));
    let (ids, fork) = with_ids(&client, tree, &names, args.numbers.numbers(), find).await?;
    let shared = fork.map_or(0, |fork| fork.depth + 1);
    let filter = args.events.filter()?;
    let query = PathQuery {
        kept_parents: false,
        matching_only: keeps_only_matching(&filter, args.last, args.format == ReportFormat::Text),
        filter,
        from_depth: Some(shared),
        to_depth: None,
        last: args.last,
        keys: if args.format == ReportFormat::Text { Keys::None } else { Keys::All },
    };
    let sides = try_join_all(ids.iter().map(|&id| client.path(tree, id, &query))).await?;
    check_kinds(&client, tree, &query.filter, &[&sides[0].rows, &sides[1].rows]).await?;

    let mut out = BufWriter::new(io::stdout());
    if args.format == ReportFormat::Json {
        write!(out, r#"{{"ancestor":{}"#, serde_json::to_string(&Ancestor::from(fork))?)?;
        for (label, side) in ["a", "b"].into_iter().zip(&sides) {
            write!(out, r#","{label}":"#)?;
            write_json_nodes(&mut out, std::slice::from_ref(&side.rows))?;
        }
        writeln!(out, "}}")?;
        return Ok(out.flush()?);
    }
    match fork {
        Some(fork) => writeln!(out, "The paths part after {}", describe(&client, tree, fork).await?)?,
        None => writeln!(out, "The paths share no root.")?,
    }
    let lines = EventLines::for_stdout();
    let bold = lines.style(Style::new().bold());
    for ((label, name), side) in ["A", "B"].into_iter().zip(&names).zip(&sides) {
        let own = count(side.summary.nodes - u64::from(shared), "node");
        let remark = if side.rows.is_empty() { ", with no matching event" } else { "" };
        writeln!(out, "\n{bold}Only in {label} ({}): {own}{remark}{bold:#}", Escaped(name.as_bytes()))?;
        lines.write(&mut out, std::slice::from_ref(&side.rows))?;
    }
    Ok(out.flush()?)
}

/// `7 at depth 3, key start`
async fn describe(client: &Client, tree: &str, node: CommonAncestor) -> Result<String> {
    let row = summary(client, tree, node.id, Keys::All).await?;
    let key = row.payloads.iter().find_map(|payload| payload.key());
    let key = key.map(|key| format!(", key {}", Escaped(key.as_bytes()))).unwrap_or_default();
    Ok(format!("{} at depth {}{key}", node.id, node.depth))
}
