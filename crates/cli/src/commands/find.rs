//! `rootline search`, `rootline children` and `rootline key`

use anyhow::{Context, Result, bail};
use futures::future::OptionFuture;
use rootline_client::Client;
use rootline_protocol::{ChildrenQuery, Format, NodeId, Rows, SearchPage, SearchQuery, limits, reply};

use super::follow::follow;
use crate::filter::{FilterArgs, SelectionArgs, warn_if_thinned, warn_of_kinds};
use crate::nodes::{NumberArgs, at_least_one, with_ids};
use crate::output::{NodeFormat, NodeWriter, OutputArgs, ReportFormat, Shape, note, print, print_json};

/// What a terminal gets unless the user says. A file or a pipe gets every node.
const SCREEN_NODES: usize = 100;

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
    /// Stop after this many nodes [default: 100 on a terminal, unless following; all in a file or a pipe]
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

impl PageArgs {
    /// Writes the pages that `ask` gets by their limit and cursor. Returns the last one, without its rows.
    async fn write(
        &self,
        tree: &str,
        if_none: &str,
        ask: impl AsyncFn(usize, Option<String>) -> rootline_protocol::Result<SearchPage>,
    ) -> Result<SearchPage> {
        let interrupted = OptionFuture::from(self.output.catch_signals()?);
        let mut writer = self.output.open(Shape::FOREST, true)?;
        let (nodes, last) = tokio::select! {
            Some(()) = interrupted => bail!("interrupted; the file was not written"),
            written = self.write_pages(&mut writer, ask) => written?,
        };
        let without_nodes = last.to_json();
        let json_end = &without_nodes[reply::opening(Format::Json).len()..];
        writer.finish_with(json_end).with_context(|| self.output.failure())?;
        warn_of_kinds(tree, &last.unknown_kinds);
        warn_if_thinned(tree, last.thinned);
        match &last.cursor {
            _ if self.output.format() == NodeFormat::Json && self.limit.is_some() => {}
            Some(cursor) => note(format!("There may be more: say --all, or go on with --cursor {cursor}")),
            None if nodes == 0 && self.output.format() != NodeFormat::Json => note(if_none),
            None => {}
        }
        Ok(last)
    }

    async fn write_pages(
        &self,
        writer: &mut NodeWriter,
        ask: impl AsyncFn(usize, Option<String>) -> rootline_protocol::Result<SearchPage>,
    ) -> Result<(usize, SearchPage)> {
        let unless_said = if self.output.is_terminal() && !self.all { SCREEN_NODES } else { usize::MAX };
        let limit = self.limit.map_or(unless_said, |limit| limit as usize);
        let (mut pages, mut cursor, mut nodes, mut written) = (Vec::<Rows>::new(), self.cursor.clone(), 0, 0);
        loop {
            // The first pages are small, for a reader such as `head`.
            let wanted = (SCREEN_NODES + 10 * nodes).min(limits::SEARCH_PAGE_NODES).min(limit - nodes);
            let mut last = ask(wanted, cursor).await?;
            nodes = limit.min(nodes + last.rows.len());
            pages.push(std::mem::take(&mut last.rows));
            let is_last = last.cursor.is_none() || nodes == limit;
            // Short pages wait, so that their text lines up.
            let bytes: usize = pages.iter().map(Rows::memory_bytes).sum();
            if is_last || nodes - written >= SCREEN_NODES || bytes > limits::BATCH_BYTES {
                writer.write(std::mem::take(&mut pages)).with_context(|| self.output.failure())?;
                written = nodes;
            }
            if is_last {
                return Ok((nodes, last));
            }
            cursor = last.cursor;
        }
    }
}

pub async fn search(client: Client, args: SearchArgs) -> Result<()> {
    let SearchArgs { tree, pages, since, .. } = args;
    let filter = args.events.filter()?;
    let selection = args.selection.with(&client, &tree, &[], async |_, selection| Ok(selection)).await?;
    let query = SearchQuery { filter, selection, since, ..SearchQuery::default() };
    if args.follow {
        let query = SearchQuery { cursor: pages.cursor, ..query };
        return follow(&client, &tree, query, pages.limit, &pages.output).await;
    }
    let ask =
        async |limit, cursor| client.search(&tree, &SearchQuery { limit, cursor, ..query.clone() }).await;
    let last = pages.write(&tree, "No event matches.", ask).await?;
    if let Some(since) = query.since.and(last.since).filter(|_| pages.output.format() != NodeFormat::Json) {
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
    let only = async |ids: &[NodeId]| Ok(ids[0]);
    let parent = with_ids(&client, tree, std::slice::from_ref(node), numbers.numbers(), only).await?;
    let query = |limit, cursor| ChildrenQuery { filter: filter.clone(), limit, cursor };
    let ask = async |limit, cursor| client.children(tree, parent, &query(limit, cursor)).await;
    pages.write(tree, "The node has no children.", ask).await.map(drop)
}

#[derive(clap::Args)]
pub struct KeyArgs {
    tree: String,
    key: String,
    #[arg(short, long, default_value = "text")]
    format: ReportFormat,
}

pub async fn key(client: Client, KeyArgs { tree, key, format }: KeyArgs) -> Result<()> {
    let found = client.key_matches(&tree, &key).await?;
    warn_if_thinned(&tree, found.thinned);
    match format {
        ReportFormat::Text => at_least_one(&tree, &key, found.ids.iter().map(|id| id.0).collect())?
            .into_iter()
            .try_for_each(print),
        ReportFormat::Json => print_json(&found),
    }
}
