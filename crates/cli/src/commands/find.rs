//! `rootline search`, `rootline children` and `rootline key`

use anyhow::Result;
use rootline_client::Client;
use rootline_protocol::json::{Id, KeyMatches};
use rootline_protocol::{ChildrenQuery, Format, NodeId, Rows, SearchPage, SearchQuery, limits, reply};

use super::follow::follow;
use crate::filter::{FilterArgs, SelectionArgs, warn_of_kinds};
use crate::nodes::{NumberArgs, with_ids, with_key};
use crate::output::export::write_json_items;
use crate::output::{NodeFormat, OutputArgs, ReportFormat, Shape, note, print, print_json};

const DEFAULT_LIMIT: u32 = 100;
/// Pages are joined up to this size, so that their text lines up. One table cannot pass 4 GiB.
const PIECE_BYTES: usize = 256 << 20;

#[derive(clap::Args)]
pub struct SearchArgs {
    tree: String,
    #[command(flatten)]
    events: FilterArgs,
    /// Only what was committed after an earlier search or export, which gave this token; or `now`
    #[arg(long, value_name = "TOKEN")]
    since: Option<String>,
    /// Go on printing matches as they are committed, each once, until interrupted
    #[arg(short = 'F', long)]
    follow: bool,
    #[command(flatten)]
    pages: PageArgs,
    #[command(flatten)]
    selection: SelectionArgs,
}

#[derive(clap::Args)]
struct PageArgs {
    /// Stop after this many nodes [default: 100, except when following]
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Stop only at the last node
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Go on where an earlier run stopped
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    #[command(flatten)]
    output: OutputArgs,
}

struct Found {
    pieces: Vec<Rows>,
    /// Without its rows.
    last: SearchPage,
}

impl PageArgs {
    /// Joins pages, which `ask` gets by their limit and cursor.
    async fn gather(
        &self,
        ask: impl AsyncFn(usize, Option<String>) -> rootline_protocol::Result<SearchPage>,
    ) -> Result<Found> {
        let mut left = if self.all { usize::MAX } else { self.limit.unwrap_or(DEFAULT_LIMIT) as usize };
        let (mut pieces, mut cursor) = (Vec::<Rows>::new(), self.cursor.clone());
        loop {
            let mut last = ask(limits::SEARCH_PAGE_NODES.min(left), cursor).await?;
            let rows = std::mem::take(&mut last.rows);
            left = left.saturating_sub(rows.len());
            match pieces.last_mut() {
                Some(piece) if piece.payloads.byte_len() + rows.payloads.byte_len() <= PIECE_BYTES => {
                    piece.extend_from(&rows, 0..rows.len());
                }
                _ if rows.is_empty() => {}
                _ => pieces.push(rows),
            }
            if last.cursor.is_none() || left == 0 {
                return Ok(Found { pieces, last });
            }
            cursor = last.cursor;
        }
    }

    fn write(&self, tree: &str, Found { pieces, last }: &Found, if_none: &str) -> Result<()> {
        warn_of_kinds(tree, &last.unknown_kinds);
        if self.output.format() == NodeFormat::Json {
            let without_nodes = last.to_json();
            let (opening, rest) = without_nodes.split_at(reply::opening(Format::Json).len());
            return self.output.write(|out| {
                out.write_all(opening)?;
                write_json_items(out, pieces)?;
                Ok(out.write_all(rest).and_then(|()| writeln!(out))?)
            });
        }
        self.output.write_nodes(pieces, Shape::Forest, true)?;
        match &last.cursor {
            Some(cursor) => note(format!("There may be more: say --all, or go on with --cursor {cursor}")),
            None if pieces.is_empty() => note(if_none),
            None => {}
        }
        Ok(())
    }
}

pub async fn search(client: Client, args: SearchArgs) -> Result<()> {
    let SearchArgs { tree, pages, since, .. } = args;
    let query = SearchQuery { filter: args.events.filter()?, since, ..SearchQuery::default() };
    if args.follow {
        let selection = args.selection.with(&client, &tree, &[], async |_, selection| Ok(selection)).await?;
        let query = SearchQuery { selection, cursor: pages.cursor, ..query };
        return follow(&client, &tree, query, pages.limit, &pages.output).await;
    }
    let gather = async |_: &[NodeId], selection| {
        let query = SearchQuery { selection, ..query.clone() };
        let ask =
            async |limit, cursor| client.search(&tree, &SearchQuery { limit, cursor, ..query.clone() }).await;
        pages.gather(ask).await
    };
    let found = args.selection.with(&client, &tree, &[], gather).await?;
    pages.write(&tree, &found, "No event matches.")?;
    if let Some(since) =
        query.since.and(found.last.since).filter(|_| pages.output.format() != NodeFormat::Json)
    {
        note(format!("Go on from here with --since {since}"));
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct ChildrenArgs {
    tree: String,
    /// The parent: an id or a key
    node: String,
    #[command(flatten)]
    numbers: NumberArgs,
    #[command(flatten)]
    events: FilterArgs,
    #[command(flatten)]
    pages: PageArgs,
}

pub async fn children(client: Client, args: ChildrenArgs) -> Result<()> {
    let (ChildrenArgs { tree, node, numbers, pages, .. }, filter) = (&args, args.events.filter()?);
    let gather = async |ids: &[NodeId]| {
        let query = |limit, cursor| ChildrenQuery { filter: filter.clone(), limit, cursor };
        pages.gather(async |limit, cursor| client.children(tree, ids[0], &query(limit, cursor)).await).await
    };
    let found = with_ids(&client, tree, std::slice::from_ref(node), numbers.numbers(), gather).await?;
    pages.write(tree, &found, "The node has no children.")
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
