//! What each import or copy set out to add to a tree, and where those nodes come from.
//!
//! A node has no room for that beside its key and events, so the records are nodes of a tree beside the target. Each
//! takes the id after the one before. The server takes one content for each id, so each turn has one winner.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Batch, Code, CopiedIds, Event, NodeId, PathQuery, copies_tree};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Runs, old_records};
use crate::exit::has_code;
use crate::nodes::exists;

/// It names the encoding too: a [`Record`] in postcard, in zstd.
const KIND: &str = "copy-2";
/// A longer record begins in its node's ancestors.
const PIECE_BYTES: usize = 256 << 10;
const PIECES_IN_A_BATCH: usize = 8;
pub const READS_IN_FLIGHT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// How many came before it.
    pub turn: u32,
    /// The first id and the length of the target's stream that the turn sends. It may have saved only a part.
    pub stream: Option<(NodeId, u32)>,
    /// Of the nodes that it sends, and of saved ones whose births were not known before.
    pub births: Runs,
    /// Other ids of the nodes that it sends or finds. By these, a later export names their children's parents.
    pub aliases: Runs,
    /// The roots that it sends which had a parent in their source. They follow the rest, unless there are none.
    #[serde(skip)]
    pub tops: Vec<NodeId>,
    /// See [`old_records`].
    #[serde(skip)]
    pub is_old: bool,
    /// The nodes that it sends from other trees, by their kind. They are written beside the record, for triage.
    #[serde(skip)]
    pub copied: Vec<(&'static str, CopiedIds)>,
}

impl Record {
    fn encode(&self) -> Result<Vec<u8>> {
        Ok(if self.tops.is_empty() {
            postcard::to_stdvec(self)
        } else {
            postcard::to_stdvec(&(self, &self.tops))
        }?)
    }

    fn decode(bytes: &[u8]) -> Result<Record> {
        let (record, rest) = postcard::take_from_bytes(bytes)?;
        Ok(if rest.is_empty() { record } else { Record { tops: postcard::from_bytes(rest)?, ..record } })
    }

    pub fn is_empty(&self) -> bool {
        self.stream.is_none() && self.births.0.is_empty() && self.aliases.0.is_empty()
    }

    /// Whether it has the true birth of each node that it sends.
    pub(super) fn has_all_births(&self) -> bool {
        let Some((first, nodes)) = self.stream.map(|(first, nodes)| (first, u64::from(nodes))) else {
            return true;
        };
        let known = self
            .births
            .0
            .iter()
            .filter(|(tree, run)| tree.is_real() && run.target.wrapping_sub(first) < nodes);
        known.map(|(_, run)| run.nodes).sum::<u64>() == nodes
    }
}

/// The newest record. Its id alone does not name it, since a restore or a failover gives that id out again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Last {
    pub id: NodeId,
    /// See [`Record::stream`].
    pub stream: Option<(NodeId, u32)>,
    checksum: u64,
}

/// Those that one target had when they were listed.
pub struct Records<'a> {
    client: &'a Client,
    pub tree: String,
    /// The target's. It is each record's key, and begins the names of their streams.
    origin: Incarnation,
    /// In order, which across streams is not that of the turns.
    ids: Vec<NodeId>,
    has_tree: bool,
    /// A pruning may have removed some.
    is_thinned: bool,
}

impl<'a> Records<'a> {
    pub fn tree_of(target: &str) -> Result<String> {
        copies_tree(target).with_context(|| format!("{target} is kept for the records of copies"))
    }

    /// This changes nothing, and so needs only the right to read.
    pub async fn list(client: &'a Client, target: &str, origin: Incarnation) -> Result<Records<'a>> {
        let Some(tree) = copies_tree(target) else {
            let (ids, has_tree, is_thinned) = Default::default();
            return Ok(Records { client, tree: target.into(), origin, ids, has_tree, is_thinned });
        };
        let found = match client.key_matches(&tree, &origin.to_string()).await {
            Err(error) if error.code == Code::UnknownTree => None,
            found => Some(found?),
        };
        let mut ids = Vec::from_iter(found.iter().flat_map(|found| &found.ids).map(|id| id.0));
        ids.sort_unstable();
        let (has_tree, is_thinned) = (found.is_some(), found.is_some_and(|found| found.thinned));
        Ok(Records { client, tree, origin, ids, has_tree, is_thinned })
    }

    pub fn count(&self) -> u32 {
        self.ids.len() as u32
    }

    /// Whether a recovery or a pruning has given up nodes of their tree. The target may have kept the nodes that those described.
    pub async fn may_lack_some(&self) -> Result<bool> {
        Ok(self.is_thinned
            || (self.has_tree && !self.client.tree_status(&self.tree).await?.recoveries.is_empty()))
    }

    pub async fn read_all(&self) -> Result<Vec<Record>> {
        let mut stored = stream::iter(&self.ids).map(|&id| self.read(id)).buffered(READS_IN_FLIGHT);
        let (mut old, mut new) = (Vec::new(), Vec::new());
        while let Some(stored) = stored.try_next().await? {
            let record = self.decode(&stored, &old)?;
            if record.is_old { old.push(record) } else { new.push(record) }
        }
        old.append(&mut new);
        Ok(old)
    }

    pub async fn last(&self) -> Result<Option<Last>> {
        let mut lasts = Vec::new();
        for &id in self.ids.chunk_by(|a, b| a + 1 == *b).filter_map(<[_]>::last) {
            let stored = self.read(id).await?;
            let Record { turn, stream, .. } = self.decode(&stored, &[])?;
            lasts.push((turn, Last { id, stream, checksum: xxh3_64(&stored.bytes) }));
        }
        Ok(lasts.into_iter().max_by_key(|&(turn, _)| turn).map(|(_, last)| last))
    }

    async fn read(&self, id: NodeId) -> Result<Stored> {
        let pieces = self.client.path(&self.tree, id, &PathQuery::default()).await?.rows.payloads;
        let events = pieces.iter().flat_map(|piece| piece.events());
        let events = Vec::from_iter(events.filter(|event| [KIND, old_records::KIND].contains(&event.kind)));
        let is_old = events.iter().any(|event| event.kind == old_records::KIND);
        Ok(Stored { id, is_old, bytes: Vec::from_iter(events.iter().map(|event| event.body)).concat() })
    }

    fn decode(&self, Stored { id, is_old, bytes }: &Stored, earlier: &[Record]) -> Result<Record> {
        let decode = || match zstd::decode_all(&bytes[..])? {
            bytes if *is_old => old_records::decode(&bytes, self.origin.into(), earlier),
            bytes => Record::decode(&bytes),
        };
        decode()
            .with_context(|| format!("node {id} of {} is not the record of an import or a copy", self.tree))
    }

    /// Puts the record after the one with the id `last`. Fails with a conflict if its turn has another record.
    pub async fn write(&self, record: &Record, last: Option<NodeId>) -> Result<()> {
        let (Records { client, tree, .. }, key) = (self, self.origin.to_string());
        let bytes = zstd::encode_all(&record.encode()?[..], 0)?;
        let (ancestors, own) = bytes.split_at(bytes.len().saturating_sub(PIECE_BYTES));
        let copied = Vec::from_iter(record.copied.iter().map(|(kind, ids)| (*kind, ids.to_string())));
        let mut parent = None;
        for pieces in ancestors.chunks(PIECES_IN_A_BATCH * PIECE_BYTES) {
            let id = match parent {
                Some(parent) => parent + 1,
                None => client.open_stream(tree).await?,
            };
            parent = self.append(id, parent, None, pieces, &[]).await?;
        }
        let mut id = match last {
            Some(last) => last + 1,
            None => client.open_named_stream(tree, &key).await?,
        };
        let mut sealed = 0;
        loop {
            let conflict = match self.append(id, parent, Some(&key), own, &copied).await {
                Err(error) if has_code(&error, Code::Conflict) => error,
                appended => return appended.map(drop),
            };
            // A restore seals the stream. All who want this turn then go on to the same next one.
            let first_id =
                self.ids.chunk_by(|a, b| a + 1 == *b).find(|ids| ids.last().map(|last| last + 1) == Some(id));
            if exists(client, tree, id).await?
                || client.seal(tree, first_id.map_or(id, |ids| ids[0])).await? != id
            {
                return Err(conflict);
            }
            sealed += 1;
            id = client.open_named_stream(tree, &format!("{key}-{}-{sealed}", record.turn)).await?;
        }
    }

    /// Appends a chain of pieces, and returns its last.
    async fn append(
        &self,
        first_id: NodeId,
        mut parent: Option<NodeId>,
        key: Option<&str>,
        pieces: &[u8],
        copied: &[(&str, String)],
    ) -> Result<Option<NodeId>> {
        let mut batch = Batch { first_id, ..Batch::default() };
        for (id, body) in (first_id..).zip(pieces.chunks(PIECE_BYTES)) {
            batch.parents.push(parent.replace(id));
            let events =
                [(KIND, body)].into_iter().chain(copied.iter().map(|(kind, ids)| (*kind, ids.as_bytes())));
            batch.payloads.push(key, events.map(|(kind, body)| Event { kind, time: None, body }));
        }
        self.client.append(&self.tree, &batch).await?;
        Ok(parent)
    }
}

struct Stored {
    id: NodeId,
    is_old: bool,
    bytes: Vec<u8>,
}
