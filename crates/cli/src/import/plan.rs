//! Turns rows in any order into the nodes to send, or names what keeps them from being a forest.
//!
//! Keys and events pass through three sorts on disk: rows by key, which gathers each node; children by their
//! parent's key, which finds the parents; and nodes by position. Only node numbers stay in memory.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanBytes;
use rootline_protocol::{Batch, NodeId, Payloads, limits};

use super::order::{self, Fault, NONE};
use super::progress::Progress;
use super::source::{self, Row, Summary, is_null_word};
use super::spill::{Cursor, Records, Sorter, Spool};
use crate::output::count;

/// An earlier import is recognised by its first batch, so it goes unnoticed if these two have grown since.
const BATCH_NODES: usize = 16_384;
const BATCH_BYTES: usize = 2 << 20;
/// A node must fit a batch, in which each event also takes a time and offsets.
const NODE_BYTES: usize = limits::BATCH_BYTES - (2 << 20);

/// Ordering takes five numbers for each node, beside the buffers of the sorts.
const MEMORY_PER_NODE: u64 = 20;
const BUFFER_MEMORY: u64 = 128 << 20;

const DAMAGED: &str = "a temporary file is damaged";

/// The file's nodes by position: the same for the same forest, whatever the format and the order of its nodes.
pub struct Plan {
    pub nodes: u32,
    pub events: u64,
    /// What the file holds that is not imported.
    pub warnings: Vec<String>,
    /// From position and parent's position to payload.
    placed: Records,
}

impl Plan {
    pub fn new(file: &Path, memory_bytes: u64, progress: &Progress) -> Result<Plan> {
        progress.begin("Reading", 0);
        let (mut rows, mut row_count, mut events, mut stray_time) = (Sorter::new(), 0u64, 0, None);
        let mut encoded = Vec::new();
        let Summary { place, ignored_columns } = source::read(file, &progress.bar, &mut |row| {
            row_count += 1;
            events += u64::from(row.event().is_some());
            stray_time = stray_time.or(row.has_stray_time().then_some(row.place));
            encoded.clear();
            rows.push(&numbered(row.key, row_count), postcard::to_io(&row, &mut encoded)?)
        })?;
        ensure!(row_count > 0, "it has no rows");
        let mut warnings = Vec::from_iter(stray_time.map(|first| {
            format!("a row with a time but no kind is a node without an event; the first is {place} {first}")
        }));
        if !ignored_columns.is_empty() {
            warnings.push(format!("these columns are left out: {ignored_columns:?}"));
        }

        progress.begin("Gathering", row_count);
        let (nodes, children) = Nodes::gather(rows, place, progress)?;
        check_memory(nodes.count, memory_bytes)?;
        progress.begin("Linking", nodes.count.into());
        let parents = nodes.link(children, progress)?;
        let positions = match order::positions(&parents, limits::PATH_NODES) {
            Ok(positions) => positions,
            Err(fault) => bail!(nodes.explain(fault)?),
        };
        progress.begin("Ordering", nodes.count.into());
        let placed = nodes.place(&parents, &positions, progress)?;
        Ok(Plan { nodes: nodes.count, events, warnings, placed })
    }

    /// The nodes at `positions`, for a stream that begins at `first_id`.
    pub fn batches(&self, first_id: NodeId, positions: Range<u32>) -> Result<Batches> {
        let mut cursor = self.placed.read()?;
        cursor.skip(if positions.is_empty() { 0 } else { positions.start })?;
        Ok(Batches { cursor, first_id, positions })
    }
}

/// Refuses what would end with the process killed for its memory.
fn check_memory(nodes: u32, memory_bytes: u64) -> Result<()> {
    let needed = BUFFER_MEMORY + MEMORY_PER_NODE * u64::from(nodes);
    ensure!(
        needed <= memory_bytes,
        "ordering its {} takes {} of memory, and this machine has {}; use a larger one, or a client's writer",
        count(nodes.into(), "node"),
        HumanBytes(needed),
        HumanBytes(memory_bytes)
    );
    Ok(())
}

pub struct Batches {
    cursor: Cursor,
    first_id: NodeId,
    positions: Range<u32>,
}

impl Iterator for Batches {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        (!self.positions.is_empty()).then(|| self.cut())
    }
}

impl Batches {
    fn cut(&mut self) -> Result<Batch> {
        let (mut parents, mut ends, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
        while parents.len() < BATCH_NODES.min(self.positions.len()) {
            if !parents.is_empty()
                && self.cursor.peek().is_some_and(|(_, size)| bytes.len() + size > BATCH_BYTES)
            {
                break;
            }
            let (key, payload) = self.cursor.take()?.context(DAMAGED)?;
            let parent = u32::from_be_bytes(key[4..].try_into()?);
            parents.push((parent != NONE).then(|| self.first_id + u64::from(parent)));
            bytes.extend_from_slice(payload);
            ends.push(bytes.len() as u32);
        }
        let first_id = self.first_id + u64::from(self.positions.start);
        self.positions.start += parents.len() as u32;
        Ok(Batch { first_id, parents, payloads: Payloads::from_encoded(ends, bytes).context(DAMAGED)? })
    }
}

/// The nodes, numbered in the order of their keys.
struct Nodes {
    count: u32,
    /// From key to payload.
    payloads: Records,
    place: &'static str,
}

impl Nodes {
    /// Also gives the children: from parent key and child number to the child's place in the file.
    fn gather(rows: Sorter, place: &'static str, progress: &Progress) -> Result<(Nodes, Sorter)> {
        let (mut rows, mut payloads, mut children) = (rows.finish()?.read()?, Spool::new()?, Sorter::new());
        let (mut count, mut current) = (0u32, None::<Gathered>);
        loop {
            let next = rows.take()?.map(|(key, row)| (unnumbered(key).0, row));
            if let Some(node) = current.take_if(|node| next.is_none_or(|(key, _)| key != node.sort_key)) {
                ensure!(u64::from(count) < limits::STREAM_IDS, "it has over {} nodes", limits::STREAM_IDS);
                payloads.push(&node.sort_key, node.payload()?.bytes_of(0..1))?;
                if !node.parent.is_empty() {
                    children.push(&numbered(&node.parent, count.into()), &node.place.to_be_bytes())?;
                }
                count += 1;
            }
            let Some((key, encoded)) = next else { break };
            let row: Row<'_> = postcard::from_bytes(encoded)?;
            let node = current.get_or_insert_with(|| Gathered::new(key, &row));
            node.add(&row, encoded, place).with_context(|| format!("{place} {}", row.place))?;
            progress.step();
        }
        Ok((Nodes { count, payloads: payloads.finish()?, place }, children))
    }

    /// Each node's parent: a walk along the nodes and the children side by side.
    fn link(&self, children: Sorter, progress: &Progress) -> Result<Vec<u32>> {
        let (mut children, mut nodes) = (children.finish()?.read()?, self.payloads.read()?);
        let (mut parents, mut number) = (vec![NONE; self.count as usize], 0);
        while let Some((link, place)) = children.take()? {
            let (parent, child) = unnumbered(link);
            while nodes.peek().is_some_and(|(key, _)| key < parent) {
                nodes.skip(1)?;
                number += 1;
            }
            if nodes.peek().is_none_or(|(key, _)| key != parent) {
                let (parent, place) = (key_text(parent), u64::from_be_bytes(place.try_into()?));
                let advice =
                    if is_null_word(&parent) { "leave parent_key empty for a root" } else { "add one" };
                let child = self.key(child as u32)?;
                bail!(
                    "{} {place}: the parent {parent:?} of {child:?} is missing: it has no row; {advice}",
                    self.place
                );
            }
            parents[child as usize] = number;
            progress.step();
        }
        Ok(parents)
    }

    fn place(&self, parents: &[u32], positions: &[u32], progress: &Progress) -> Result<Records> {
        let (mut nodes, mut placed) = (self.payloads.read()?, Sorter::new());
        for (&parent, &position) in parents.iter().zip(positions) {
            let parent = if parent == NONE { NONE } else { positions[parent as usize] };
            let payload = nodes.take()?.context(DAMAGED)?.1;
            placed.push([position, parent].map(u32::to_be_bytes).as_flattened(), payload)?;
            progress.step();
        }
        placed.finish()
    }

    fn explain(&self, fault: Fault) -> Result<String> {
        const KEYS_SHOWN: usize = 8;
        Ok(match fault {
            Fault::TooDeep(node) => {
                format!(
                    "the path to {:?} has over {} nodes, which is the limit",
                    self.key(node)?,
                    limits::PATH_NODES
                )
            }
            Fault::Cycle(cycle) => {
                let keys = cycle.iter().take(KEYS_SHOWN).map(|&node| Ok(format!("{:?}", self.key(node)?)));
                let mut keys = keys.collect::<Result<Vec<_>>>()?;
                if cycle.len() > KEYS_SHOWN {
                    keys.push(format!("({} more)", cycle.len() - KEYS_SHOWN));
                }
                format!("the parents form a cycle: {} -> {}", keys.join(" -> "), keys[0])
            }
        })
    }

    /// Slow; for messages.
    fn key(&self, number: u32) -> Result<String> {
        let mut nodes = self.payloads.read()?;
        nodes.skip(number)?;
        Ok(key_text(nodes.peek().context(DAMAGED)?.0))
    }
}

/// One node, while its rows come in.
struct Gathered {
    sort_key: Vec<u8>,
    parent: String,
    /// Of its first row.
    place: u64,
    /// The encoded rows that have an event.
    rows: Vec<Vec<u8>>,
    event_bytes: usize,
}

impl Gathered {
    fn new(sort_key: &[u8], row: &Row<'_>) -> Self {
        let parent = row.parent.into();
        Gathered { sort_key: sort_key.into(), parent, place: row.place, rows: Vec::new(), event_bytes: 0 }
    }

    fn add(&mut self, row: &Row<'_>, encoded: &[u8], place: &str) -> Result<()> {
        let key = row.key;
        if row.parent != self.parent {
            let name = |parent: &str| if parent.is_empty() { "none".into() } else { format!("{parent:?}") };
            let (first, second) = (name(&self.parent), name(row.parent));
            bail!("the key {key:?} has two parents: {first} on {place} {}, and {second} here", self.place);
        }
        let Some(event) = row.event() else { return Ok(()) };
        self.rows.push(encoded.into());
        self.event_bytes += event.kind.len() + event.body.len();
        let limit = limits::NODE_EVENTS;
        ensure!(self.rows.len() <= limit, "the node {key:?} has over {limit} events, which is the limit");
        ensure!(
            self.event_bytes <= NODE_BYTES,
            "the events of {key:?} have over {NODE_BYTES} bytes, which is the limit"
        );
        Ok(())
    }

    fn payload(&self) -> Result<Payloads> {
        let rows =
            self.rows.iter().map(|row| postcard::from_bytes(row)).collect::<Result<Vec<Row<'_>>, _>>()?;
        let mut payloads =
            Payloads::with_capacity(1, self.sort_key.len() + self.event_bytes + 16 * rows.len());
        payloads.push(Some(&key_text(&self.sort_key)), rows.iter().filter_map(Row::event));
        Ok(payloads)
    }
}

/// A sort key: `key`, then `number`. The length in front keeps the records of one key together.
fn numbered(key: &str, number: u64) -> Vec<u8> {
    [&(key.len() as u16).to_be_bytes(), key.as_bytes(), &number.to_be_bytes()].concat()
}

fn unnumbered(record_key: &[u8]) -> (&[u8], u64) {
    let (key, number) = record_key.split_last_chunk().expect("made by `numbered`");
    (key, u64::from_be_bytes(*number))
}

fn key_text(key: &[u8]) -> String {
    String::from_utf8_lossy(&key[2..]).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_whose_nodes_do_not_fit_in_memory_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "key,parent_key\na,\nb,a\n").unwrap();
        let plan =
            |memory_bytes| Plan::new(file.path(), memory_bytes, &Progress::new()).map(|plan| plan.nodes);
        let enough = BUFFER_MEMORY + 2 * MEMORY_PER_NODE;
        assert_eq!(plan(enough).unwrap(), 2);
        assert!(plan(enough - 1).unwrap_err().to_string().contains("2 nodes takes 128.00 MiB of memory"));
    }
}
