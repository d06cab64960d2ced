//! What each import or copy set out to add to a tree, and which ids those nodes had in their source.
//!
//! A node has no room for that beside its key and events, so the records are nodes of a tree beside the target. They
//! are one named stream: the server takes one content for each id, so each turn has one winner.

use std::ops::Range;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Batch, Code, Event, NodeId, PathQuery, copies_tree};
use serde::{Deserialize, Serialize};

use crate::exit::has_code;
use crate::nodes::exists;

/// It names the encoding too: a [`Record`] and its [`Sequel`] in postcard, in zstd.
const KIND: &str = "copy-1";
/// A longer record begins in its node's ancestors.
const PIECE_BYTES: usize = 256 << 10;
const PIECES_IN_A_BATCH: usize = 8;
pub const READS_IN_FLIGHT: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// A tree's origin, since a restored tree has the same nodes under the same ids, or a [`file_source`].
    source: Incarnation,
    /// The first id and the length of the target's stream that the turn sends. It may have saved only a part.
    pub stream: Option<(NodeId, u32)>,
    /// For the nodes that it sends, and those that it took for the source's by their look.
    runs: Vec<Run>,
    #[serde(skip)]
    pub sequel: Sequel,
}

/// What follows a record. Releases before 0.9.0 neither write nor read it.
#[derive(Default, Serialize, Deserialize)]
pub struct Sequel {
    /// The turn was the first, found the target empty, and filled it from another tree.
    pub begins_copy: bool,
    /// No turn had sent the source any node, so writers have appended them all.
    pub copies_original: bool,
    /// The nodes that it sends and that writers have appended to the source, if that began as a copy.
    pub appended: Vec<Run>,
    /// The ids of the same nodes in the trees that the source has them from.
    pub inherited: Vec<SourceRuns>,
}

pub type SourceRuns = (Incarnation, Vec<Run>);

/// Consecutive ids of the target that stand for consecutive ids of the source.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub target: NodeId,
    pub source: NodeId,
    pub nodes: u64,
}

/// `pairs` has ids of the target, each with the source's id that it stands for.
pub fn runs_of_pairs(pairs: impl Iterator<Item = (NodeId, NodeId)>) -> Vec<Run> {
    let mut runs = Vec::<Run>::new();
    for (target, source) in pairs {
        match runs.last_mut() {
            Some(run)
                if (run.target + run.nodes, run.source.checked_add(run.nodes)) == (target, Some(source)) =>
            {
                run.nodes += 1
            }
            _ => runs.push(Run { target, source, nodes: 1 }),
        }
    }
    runs
}

/// Stands for the tree whose export this turn was the first to import. No origin is so small.
pub fn file_source(turn: u32) -> Incarnation {
    Incarnation(turn.into())
}

pub fn is_file(source: Incarnation) -> bool {
    u32::try_from(source.0).is_ok()
}

impl Record {
    pub fn new(stream: Option<(NodeId, u32)>) -> Record {
        Record { source: Incarnation(0), stream, runs: Vec::new(), sequel: Sequel::default() }
    }

    fn decode(bytes: &[u8]) -> Result<Record> {
        let (record, rest) = postcard::take_from_bytes(bytes)?;
        Ok(if rest.is_empty() { record } else { Record { sequel: postcard::from_bytes(rest)?, ..record } })
    }

    pub fn note_origins(&mut self, source: Incarnation, pairs: impl Iterator<Item = (NodeId, NodeId)>) {
        (self.source, self.runs) = (source, runs_of_pairs(pairs));
    }

    pub fn is_empty(&self) -> bool {
        self.stream.is_none() && self.runs.is_empty()
    }

    /// Each source's runs, without the nodes that the turn did not get to save in `tree`.
    pub async fn into_saved_runs(self, client: &Client, tree: &str) -> Result<Vec<SourceRuns>> {
        let stream = self.stream.filter(|_| !self.runs.is_empty());
        let mut sources = Vec::from_iter([(self.source, self.runs)].into_iter().chain(self.sequel.inherited));
        if let Some((first_id, nodes)) = stream {
            let end = first_id + u64::from(saved_nodes(client, tree, first_id, nodes).await?);
            for (_, runs) in &mut sources {
                for run in runs.iter_mut() {
                    if (first_id..first_id + u64::from(nodes)).contains(&run.target) {
                        run.nodes = run.nodes.min(end.saturating_sub(run.target));
                    }
                }
                runs.retain(|run| run.nodes > 0);
            }
        }
        Ok(sources)
    }
}

/// Those of one target.
pub struct Records<'a> {
    client: &'a Client,
    pub tree: String,
    /// The target's origin: the stream's name, and each record's key.
    name: String,
    first_id: NodeId,
}

impl<'a> Records<'a> {
    /// The target must exist. The records' tree is created if need be.
    pub async fn open(client: &'a Client, target: &str) -> Result<Records<'a>> {
        let tree = Records::tree_of(target)?;
        let (origin, ()) = tokio::try_join!(client.origin(target), client.create_tree(&tree, None))?;
        let name = origin.to_string();
        Ok(Records { client, first_id: client.open_named_stream(&tree, &name).await?, tree, name })
    }

    /// All that a tree has. This changes nothing, and so needs only the right to read.
    pub async fn read_all(client: &Client, target: &str, origin: Incarnation) -> Result<Vec<Record>> {
        let (Some(tree), name) = (copies_tree(target), origin.to_string()) else { return Ok(Vec::new()) };
        let ids = match client.find_key(&tree, &name).await {
            Err(error) if error.code == Code::UnknownTree => Vec::new(),
            ids => ids?,
        };
        let Some(&first_id) = ids.iter().min() else { return Ok(Vec::new()) };
        Records { client, tree, name, first_id }.read(0..ids.len() as u32).await
    }

    pub fn tree_of(target: &str) -> Result<String> {
        copies_tree(target).with_context(|| format!("{target} is kept for the records of copies"))
    }

    /// At least this many turns have been taken.
    pub async fn count(&self) -> Result<u32> {
        let nodes = self.client.describe_tree(&self.tree).await?.nodes;
        saved_nodes(self.client, &self.tree, self.first_id, nodes.try_into()?).await
    }

    /// Oldest first.
    pub async fn read(&self, turns: Range<u32>) -> Result<Vec<Record>> {
        let read = async |id: NodeId| {
            let pieces = self.client.path(&self.tree, id, &PathQuery::default()).await?.rows.payloads;
            let events = pieces.iter().flat_map(|piece| piece.events()).filter(|event| event.kind == KIND);
            let bytes = Vec::from_iter(events.map(|event| event.body)).concat();
            let decode = || Record::decode(&zstd::decode_all(&bytes[..])?);
            decode().with_context(|| {
                format!("node {id} of {} is not the record of an import or a copy", self.tree)
            })
        };
        stream::iter(turns)
            .map(|turn| read(self.first_id + u64::from(turn)))
            .buffered(READS_IN_FLIGHT)
            .try_collect()
            .await
    }

    /// Fails with a conflict if the turn has another record.
    pub async fn write(&self, turn: u32, record: &Record) -> Result<()> {
        let bytes = zstd::encode_all(&postcard::to_stdvec(&(record, &record.sequel))?[..], 0)?;
        let (ancestors, own) = bytes.split_at(bytes.len().saturating_sub(PIECE_BYTES));
        let mut parent = None;
        for pieces in ancestors.chunks(PIECES_IN_A_BATCH * PIECE_BYTES) {
            let id = match parent {
                Some(parent) => parent + 1,
                None => self.client.open_stream(&self.tree).await?,
            };
            parent = self.append(id, parent, None, pieces).await?;
        }
        self.append(self.first_id + u64::from(turn), parent, Some(&self.name), own).await.map(drop)
    }

    /// Appends a chain of pieces, and returns its last.
    async fn append(
        &self,
        first_id: NodeId,
        mut parent: Option<NodeId>,
        key: Option<&str>,
        pieces: &[u8],
    ) -> Result<Option<NodeId>> {
        let mut batch = Batch { first_id, ..Batch::default() };
        for (id, body) in (first_id..).zip(pieces.chunks(PIECE_BYTES)) {
            batch.parents.push(parent.replace(id));
            batch.payloads.push(key, [Event { kind: KIND, time: None, body }]);
        }
        self.client.append(&self.tree, &batch).await?;
        Ok(parent)
    }
}

/// At least this many of a stream's first `nodes` are saved; another process may be adding more.
pub async fn saved_nodes(client: &Client, tree: &str, first_id: NodeId, nodes: u32) -> Result<u32> {
    let holds = async |count: u32| match exists(client, tree, first_id + u64::from(count) - 1).await {
        Err(error) if has_code(&error, Code::Removed) => Ok(true),
        found => found,
    };
    if nodes == 0 || holds(nodes).await? {
        return Ok(nodes);
    } else if !holds(1).await? {
        return Ok(0);
    }
    let (mut saved, mut unsaved) = (1, nodes);
    while saved + 1 < unsaved {
        let middle = saved.midpoint(unsaved);
        *(if holds(middle).await? { &mut saved } else { &mut unsaved }) = middle;
    }
    Ok(saved)
}
