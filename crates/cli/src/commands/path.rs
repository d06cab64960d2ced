//! `rootline path` and `rootline paths`

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rootline_client::Client;
use rootline_protocol::{Keys, Leaves, NodeId, PathQuery, PathsQuery};

use crate::births::{Births, Pinned};
use crate::filter::{FilterArgs, check_kinds, keeps_only_matching};
use crate::nodes::{ManyNodes, Numbers, with_ids};
use crate::output::{NodeFormat, OutputArgs, Shape, count, note};

#[derive(clap::Args)]
pub struct Args {
    tree: String,
    /// The path's last node: its id, or a key that is not a number
    #[arg(required_unless_present_any = ["key", "id"])]
    node: Option<String>,
    /// Name the last node by its key
    #[arg(long, conflicts_with = "node", allow_hyphen_values = true)]
    key: Option<String>,
    /// Name the last node by its id, even if that is also a key
    #[arg(long, conflicts_with_all = ["node", "key"])]
    id: Option<NodeId>,
    #[command(flatten)]
    narrowing: Narrowing,
    /// In text, also show each node's id and key
    #[arg(long)]
    ids: bool,
    #[command(flatten)]
    output: OutputArgs,
}

#[derive(clap::Args)]
pub struct UnionArgs {
    tree: String,
    #[command(flatten)]
    leaves: ManyNodes,
    /// Keep only the nodes that match, and give each its nearest kept ancestor as its parent
    #[arg(long, conflicts_with = "nodes")]
    kept_parents: bool,
    #[command(flatten)]
    narrowing: Narrowing,
    #[command(flatten)]
    output: OutputArgs,
}

#[derive(clap::Args)]
struct Narrowing {
    #[command(flatten)]
    events: FilterArgs,
    /// Which nodes to keep [default: matching if --last has a filter, or for text without --last]
    #[arg(long)]
    nodes: Option<Nodes>,
    /// Leave out the nodes above this depth; the root has depth 0
    #[arg(long, value_name = "DEPTH")]
    from_depth: Option<u32>,
    /// Leave out the nodes below this depth
    #[arg(long, value_name = "DEPTH")]
    to_depth: Option<u32>,
    /// Keep the last N nodes of what remains of a path
    #[arg(short = 'n', long, value_name = "N")]
    last: Option<u32>,
    /// Which nodes keep their key; matching are those with a matching event [default: all where keys are shown]
    #[arg(long, value_name = "WHICH", value_parser = keys_parser())]
    with_keys: Option<Keys>,
}

fn keys_parser() -> impl TypedValueParser<Value = Keys> {
    let named =
        |given: String| Keys::NAMES.into_iter().find(|(name, _)| *name == given).expect("it is listed").1;
    PossibleValuesParser::new(Keys::NAMES.map(|(name, _)| name)).map(named)
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Nodes {
    All,
    /// Those with a matching event
    Matching,
}

impl Narrowing {
    fn query(&self, format: NodeFormat) -> Result<PathQuery> {
        let Narrowing { from_depth, to_depth, last, .. } = *self;
        let filter = self.events.filter()?;
        ensure!(from_depth.unwrap_or(0) <= to_depth.unwrap_or(u32::MAX), "--from-depth is past --to-depth");
        let matching_only = match self.nodes {
            Some(nodes) => nodes == Nodes::Matching,
            None => keeps_only_matching(&filter, last, format == NodeFormat::Text),
        };
        Ok(PathQuery {
            filter,
            matching_only,
            from_depth,
            to_depth,
            last,
            kept_parents: false,
            keys: self.with_keys.unwrap_or_default(),
        })
    }
}

pub async fn run(client: Client, args: Args) -> Result<()> {
    let Args { tree, output, .. } = args;
    let (mut query, is_text) = (args.narrowing.query(output.format())?, output.format() == NodeFormat::Text);
    let shows_names = args.ids
        || args.narrowing.nodes == Some(Nodes::All)
        || (!query.matching_only && query.filter.kinds.as_ref().is_some_and(BTreeSet::is_empty))
        || args.narrowing.with_keys.is_some_and(|keys| keys != Keys::None);
    if is_text && !shows_names {
        query.keys = Keys::None;
    }
    let (leaf, numbers) = match (args.key, args.id) {
        (Some(key), _) => (key, Numbers::Keys),
        (_, Some(id)) => (id.to_string(), Numbers::Ids),
        _ => (args.node.unwrap_or_default(), Numbers::Unsaid { for_id: "--id", for_key: "--key" }),
    };
    let read = async |ids: &[NodeId]| Ok((ids[0], client.path_in_parts(&tree, ids[0], &query).await?));
    let pinned = pin_for_births(&client, &tree, &output).await?;
    let (leaf, (summary, parts)) = with_ids(&client, &tree, &[leaf], numbers, read).await?;
    let parts = Vec::from_iter(parts.into_iter().map(Arc::unwrap_or_clone));
    check_kinds(&client, &tree, &query.filter, &Vec::from_iter(&parts)).await?;
    let payloads = parts.iter().flat_map(|rows| rows.payloads.iter());
    let events = (is_text && (output.is_terminal() || summary.rows == 0))
        .then(|| payloads.flat_map(|payload| payload.raw_events()).count());
    output.write_nodes(parts, shape(&client, pinned, &[leaf], false).await?, shows_names)?;
    if let Some(events) = events {
        note(format!(
            "{} on a path of {}.",
            count(events as u64, "matching event"),
            count(summary.nodes, "node")
        ));
    }
    Ok(())
}

pub async fn union(client: Client, args: UnionArgs) -> Result<()> {
    let UnionArgs { tree, leaves, kept_parents, narrowing, output } = args;
    let (path, names) = (narrowing.query(output.format())?, leaves.names()?);
    let path = PathQuery { kept_parents, matching_only: path.matching_only || kept_parents, ..path };
    let read = async |ids: &[NodeId]| {
        let query = PathsQuery { leaves: Leaves::Ids(ids.into()), path: path.clone() };
        Ok((ids.to_vec(), client.paths_into(&tree, &query, Vec::new).await?))
    };
    let pinned = pin_for_births(&client, &tree, &output).await?;
    let (leaves, parts) = with_ids(&client, &tree, &names, leaves.numbers(), read).await?;
    check_kinds(&client, &tree, &path.filter, &Vec::from_iter(&parts)).await?;
    output.write_nodes(parts, shape(&client, pinned, &leaves, true).await?, true)
}

/// Text cannot be imported, so it has no births.
async fn pin_for_births(client: &Client, tree: &str, output: &OutputArgs) -> Result<Option<Pinned>> {
    Ok(if output.format() == NodeFormat::Text { None } else { Some(Pinned::new(client, tree).await?) })
}

async fn shape(
    client: &Client,
    pinned: Option<Pinned>,
    leaves: &[NodeId],
    has_parents: bool,
) -> Result<Shape> {
    let births = match pinned {
        Some(pinned) => Births::for_output(client, &pinned, leaves).await?,
        None => None,
    };
    Ok(Shape { has_parents, births })
}
