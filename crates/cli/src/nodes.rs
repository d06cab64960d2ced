//! Nodes as the user names them: by id or by key.

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::{Code, EventFilter, Keys, NodeId, PathQuery, Rows};

use crate::filter::warn_if_thinned;

const IDS_LISTED: usize = 100;
const LOOKUPS_IN_FLIGHT: usize = 8;
/// So many of the longest keys fit in a body, however JSON spells them.
const KEYS_A_CALL: usize = 512;

/// What a name that is a number stands for. Any other name is a key.
#[derive(Clone, Copy)]
pub enum Numbers {
    Ids,
    Keys,
    /// Ids, but one that is also another node's key is refused. With the options that say which is meant.
    Unsaid {
        for_id: &'static str,
        for_key: &'static str,
    },
}

/// For any command but `path`, whose `--ids` means something else.
#[derive(clap::Args)]
pub struct NumberArgs {
    /// Take numbers as keys too
    #[arg(long)]
    keys: bool,
    /// Take numbers as ids, even those that are also keys
    #[arg(long, conflicts_with = "keys")]
    ids: bool,
}

impl NumberArgs {
    pub fn numbers(&self) -> Numbers {
        match (self.ids, self.keys) {
            (true, _) => Numbers::Ids,
            (_, true) => Numbers::Keys,
            _ => Numbers::Unsaid { for_id: "--ids", for_key: "--keys" },
        }
    }
}

/// More nodes than a command line may have room for.
#[derive(clap::Args)]
pub struct ManyNodes {
    /// The paths' last nodes: ids or keys. - reads them from standard input, one a line
    #[arg(required = true, value_name = "NODE")]
    leaves: Vec<String>,
    #[command(flatten)]
    numbers: NumberArgs,
}

impl ManyNodes {
    pub fn names(&self) -> Result<Vec<String>> {
        if self.leaves != ["-"] {
            return Ok(self.leaves.clone());
        }
        let text =
            std::io::read_to_string(std::io::stdin()).context("cannot read the nodes as UTF-8 text")?;
        let lines = text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty());
        let names: Vec<_> = lines.map(String::from).collect();
        ensure!(!names.is_empty(), "standard input names no node");
        Ok(names)
    }

    pub fn numbers(&self) -> Numbers {
        self.numbers.numbers()
    }
}

/// Runs `query` on the ids of the named nodes. Meanwhile it checks that no number was meant as a key.
pub async fn with_ids<T>(
    client: &Client,
    tree: &str,
    names: &[String],
    numbers: Numbers,
    query: impl AsyncFnOnce(&[NodeId]) -> Result<T>,
) -> Result<T> {
    let as_id = |name: &String| {
        rootline_protocol::parse_id("id", name).ok().filter(|_| !matches!(numbers, Numbers::Keys))
    };
    let (numerals, keys): (Vec<_>, Vec<_>) = names.iter().cloned().partition(|name| as_id(name).is_some());
    let found = find_keys(client, tree, &keys).await?;
    if let Some(absent) = found.iter().position(Vec::is_empty) {
        warn_if_thinned(tree, client.key_matches(tree, &keys[absent]).await?.thinned);
    }
    let mut found = found.into_iter();
    let resolve = |name| match as_id(name) {
        Some(id) => Ok(id),
        None => only_one(tree, name, found.next().unwrap_or_default()),
    };
    let ids = names.iter().map(resolve).collect::<Result<Vec<_>>>()?;
    let checks = async {
        let Numbers::Unsaid { for_id, for_key } = numbers else { return Ok(()) };
        for (name, others) in numerals.iter().zip(find_keys(client, tree, &numerals).await?) {
            let other = others.into_iter().find(|&other| Some(other) != as_id(name));
            let Some((id, other)) = as_id(name).zip(other) else { continue };
            ensure!(
                exists(client, tree, id).await?,
                "no node has the id {name}, but it is a key; say so with {for_key}"
            );
            bail!(
                "{name} is one node's id and the key of another, whose id is {other}; say which with {for_id} or {for_key}"
            )
        }
        Ok(())
    };
    // A failed check explains more than the query's `unknown_node`.
    let ((), answer) = tokio::try_join!(checks, async { Ok(query(&ids).await) })?;
    answer
}

/// A few are looked up one by one, which a busy node lets pass.
async fn find_keys(
    client: &Client,
    tree: &str,
    keys: &[String],
) -> rootline_protocol::Result<Vec<Vec<NodeId>>> {
    if keys.len() <= LOOKUPS_IN_FLIGHT {
        return try_join_all(keys.iter().map(|key| client.find_key(tree, key))).await;
    }
    let calls = stream::iter(keys.chunks(KEYS_A_CALL)).map(|keys| client.find_keys(tree, keys.to_vec()));
    calls.buffered(LOOKUPS_IN_FLIGHT).try_concat().await
}

fn only_one(tree: &str, key: &str, ids: Vec<NodeId>) -> Result<NodeId> {
    match at_least_one(tree, key, ids)?[..] {
        [id] => Ok(id),
        ref ids => {
            let mut listed: Vec<_> = ids.iter().take(IDS_LISTED).map(NodeId::to_string).collect();
            if ids.len() > IDS_LISTED {
                listed.push("... (`rootline key` lists them all)".into());
            }
            bail!("{} nodes have the key {key:?}; name one by its id:\n{}", ids.len(), listed.join("\n"))
        }
    }
}

/// Fails if there is none.
pub fn at_least_one(tree: &str, key: &str, ids: Vec<NodeId>) -> Result<Vec<NodeId>> {
    if ids.is_empty() {
        bail!(
            "no node of {tree} has the key {key:?}; keys match exactly, and `rootline search` finds events"
        );
    }
    Ok(ids)
}

/// The node's depth, and its key if asked, as one row without events.
pub async fn summary(client: &Client, tree: &str, id: NodeId, keys: Keys) -> rootline_protocol::Result<Rows> {
    let filter = EventFilter { kinds: Some([].into()), ..EventFilter::default() };
    Ok(client.path(tree, id, &PathQuery { filter, last: Some(1), keys, ..PathQuery::default() }).await?.rows)
}

pub async fn exists(client: &Client, tree: &str, id: NodeId) -> Result<bool> {
    match summary(client, tree, id, Keys::None).await {
        Err(error) if error.code == Code::UnknownNode => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}
