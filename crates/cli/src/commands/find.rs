//! `rootline search` and `rootline key`

use anyhow::Result;
use rootline_client::Client;
use rootline_protocol::json::{Id, KeyMatches};
use rootline_protocol::{SearchPage, SearchQuery, limits};

use crate::filter::{FilterArgs, warn_of_kinds};
use crate::nodes::with_key;
use crate::output::{NodeFormat, OutputArgs, ReportFormat, note, print, print_json};

#[derive(clap::Args)]
pub struct SearchArgs {
    tree: String,
    #[command(flatten)]
    events: FilterArgs,
    /// Stop after this many nodes
    #[arg(short = 'n', long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Go on where an earlier search stopped
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    #[command(flatten)]
    output: OutputArgs,
}

pub async fn search(client: Client, args: SearchArgs) -> Result<()> {
    let mut found = SearchPage { cursor: args.cursor, ..SearchPage::default() };
    loop {
        let limit = limits::SEARCH_PAGE_NODES.min(args.limit as usize - found.rows.len());
        let query = SearchQuery {
            filter: args.events.filter(),
            limit,
            cursor: found.cursor,
            ..SearchQuery::default()
        };
        let SearchPage { rows, cursor, unknown_kinds, .. } = client.search(&args.tree, &query).await?;
        found.rows.extend_from(&rows, 0..rows.len());
        (found.cursor, found.unknown_kinds) = (cursor, unknown_kinds);
        if found.cursor.is_none() || found.rows.len() >= args.limit as usize {
            break;
        }
    }
    warn_of_kinds(&args.tree, &found.unknown_kinds);
    if args.output.format() == NodeFormat::Json {
        return args.output.write(|out| Ok(out.write_all(&found.to_json()).and_then(|()| writeln!(out))?));
    }
    args.output.write_nodes(&found.rows, true)?;
    match found.cursor {
        Some(cursor) => note(format!("There may be more: raise --limit, or go on with --cursor {cursor}")),
        None if found.rows.is_empty() => note("No event matches."),
        None => {}
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct KeyArgs {
    tree: String,
    key: String,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn key(client: Client, KeyArgs { tree, key, format }: KeyArgs) -> Result<()> {
    match format {
        ReportFormat::Text => with_key(&client, &tree, &key).await?.into_iter().try_for_each(print),
        ReportFormat::Json => {
            print_json(&KeyMatches { ids: client.find_key(&tree, &key).await?.into_iter().map(Id).collect() })
        }
    }
}
