//! Arranges a window's rows as trees, in which each row's parent is the row just before it on its path.
//!
//! A **row** is an index into the input. A **position** is an index into a `Forest`, which lists rows in preorder:
//! a node's rows by `seq`, and then all rows below it. So a pass forwards meets parents first, and nothing recurses.

use datafusion::arrow::array::{Array, ArrayRef, Int64Array};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{HashMap, Result, internal_err};
use datafusion::execution::memory_pool::MemoryReservation;

use crate::NodeId;

/// No row, position or node.
pub const NONE: u32 = u32::MAX;

/// The rows, grouped by node.
pub struct Nodes {
    pub ids: Vec<NodeId>,
    /// Where each node's rows begin, and where the last one's end.
    starts: Vec<u32>,
    /// Each with whether it has the same `seq` as the one before it in its node.
    rows: Vec<(u32, bool)>,
}

impl Nodes {
    pub fn of(ids: &[NodeId], seqs: Option<&Int64Array>) -> Nodes {
        let seq =
            |row: u32| seqs.filter(|seqs| seqs.is_valid(row as usize)).map(|seqs| seqs.value(row as usize));
        let mut sorted: Vec<(NodeId, u32)> = ids.iter().copied().zip(0..).collect();
        // A scan gives long ascending runs, which this sort only has to merge.
        sorted.sort_by_key(|&(id, _)| id);
        let mut nodes = Nodes { ids: Vec::new(), starts: vec![0], rows: Vec::with_capacity(ids.len()) };
        for node in sorted.chunk_by_mut(|a, b| a.0 == b.0) {
            node.sort_by_key(|&(_, row)| seq(row));
            for peers in node.chunk_by(|a, b| seq(a.1) == seq(b.1)) {
                nodes.rows.extend(peers.iter().enumerate().map(|(at, &(_, row))| (row, at > 0)));
            }
            nodes.ids.push(node[0].0);
            nodes.starts.push(nodes.rows.len() as u32);
        }
        nodes
    }
}

#[derive(Clone, Copy, Default)]
pub struct Entry {
    pub row: u32,
    /// The parent's position.
    pub above: u32,
    /// The rows before it on its path.
    pub level: u32,
    /// Equal for the rows of one node.
    pub node: u32,
    /// Equal for the rows that have the same `id` and `seq`.
    pub place: u32,
}

/// By position.
pub struct Forest(pub Vec<Entry>);

impl Forest {
    pub fn new(nodes: Nodes, ancestors: &[Option<u32>]) -> Result<Forest> {
        let count = nodes.ids.len();
        if ancestors.len() != count || ancestors.iter().flatten().any(|&node| node as usize >= count) {
            return internal_err!("the snapshot named ancestors that were not asked for");
        }
        let (mut first_child, mut next_sibling, mut first_root) =
            (vec![NONE; count], vec![NONE; count], NONE);
        for (node, ancestor) in ancestors.iter().enumerate().rev() {
            let first = ancestor.map_or(&mut first_root, |ancestor| &mut first_child[ancestor as usize]);
            next_sibling[node] = std::mem::replace(first, node as u32);
        }

        let mut forest = Forest(Vec::with_capacity(nodes.rows.len()));
        let (mut waiting, mut place) = (vec![(first_root, NONE)], 0);
        while let Some((node, mut above)) = waiting.pop() {
            if node == NONE {
                continue;
            }
            let at = node as usize;
            waiting.push((next_sibling[at], above));
            for &(row, is_tied) in &nodes.rows[nodes.starts[at] as usize..nodes.starts[at + 1] as usize] {
                place += u32::from(!is_tied);
                forest.0.push(Entry { row, above, level: forest.level_below(above), node, place });
                above = forest.0.len() as u32 - 1;
            }
            waiting.push((first_child[at], above));
        }
        if forest.0.len() != nodes.rows.len() {
            return internal_err!("the snapshot named ancestors that form a cycle");
        }
        Ok(forest)
    }

    /// The same rows, where a parent is the nearest row above that has the same `keys`.
    pub fn split(&self, keys: &[ArrayRef], memory: MemoryReservation) -> Result<Forest> {
        let (partitions, mut next_free) = partitions(keys, memory)?;
        let mut total = 0;
        for size in &mut next_free {
            total += std::mem::replace(size, total);
        }
        let mut split = Forest(vec![Entry::default(); self.0.len()]);
        // Each partition's deepest row on the current path, and for each row of that path what it has replaced.
        let (mut deepest, mut path) = (vec![NONE; next_free.len()], Vec::<(u32, u32)>::new());
        for entry in &self.0 {
            for (partition, replaced) in path.drain(entry.level as usize..).rev() {
                deepest[partition as usize] = replaced;
            }
            let partition = partitions[entry.row as usize];
            let position = next_free[partition as usize];
            next_free[partition as usize] += 1;
            let above = std::mem::replace(&mut deepest[partition as usize], position);
            path.push((partition, above));
            split.0[position as usize] = Entry { above, level: split.level_below(above), ..*entry };
        }
        Ok(split)
    }

    /// A row that has the same `id` and `seq` as another of its partition.
    pub fn tied_row(&self) -> Option<u32> {
        let is_tied =
            |entry: &&Entry| entry.above != NONE && self.0[entry.above as usize].place == entry.place;
        self.0.iter().find(is_tied).map(|entry| entry.row)
    }

    /// For each position, the one that is `rows` above it.
    pub fn rows_above(&self, rows: u32) -> impl Iterator<Item = u32> {
        let mut path = Vec::new();
        self.0.iter().zip(0..).map(move |(entry, position)| {
            path.truncate(entry.level as usize);
            path.push(position);
            entry.level.checked_sub(rows).map_or(NONE, |level| path[level as usize])
        })
    }

    fn level_below(&self, above: u32) -> u32 {
        if above == NONE { 0 } else { self.0[above as usize].level + 1 }
    }
}

/// Numbers the distinct keys. Gives each row's number, and each number's count of rows.
fn partitions(keys: &[ArrayRef], memory: MemoryReservation) -> Result<(Vec<u32>, Vec<u32>)> {
    /// An encoded key has padding, an offset, and perhaps an entry in the map.
    const BYTES_PER_KEY: usize = 64;
    memory.try_grow(keys.iter().map(|key| key.get_buffer_memory_size() + key.len() * BYTES_PER_KEY).sum())?;
    let converter =
        RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
    let (keys, mut numbers, mut sizes) = (converter.convert_columns(keys)?, HashMap::new(), Vec::new());
    let number = |key| {
        let number = *numbers.entry(key).or_insert_with(|| {
            sizes.push(0);
            sizes.len() as u32 - 1
        });
        sizes[number as usize] += 1;
        number
    };
    Ok((keys.iter().map(|key| key.data()).map(number).collect(), sizes))
}
