//! Turns rows in any order into the nodes to send, or names what keeps them from being a forest.
//!
//! Keys and events pass through three sorts on disk: rows by key, which gathers each node; children by their
//! parent's key, which finds the parents; and nodes by position. Each thread takes a span of the names.
//! Only node numbers stay in memory.

use std::path::Path;

use anyhow::{Context, Result, bail};
use rootline_protocol::{NodeId, Payload, limits};

use super::forest::{Links, Nodes};
use super::gathering::Gathering;
use super::order::{self, NONE};
use super::source::{self, Rows};
use super::spill::{Cursor, DAMAGED, Records};
use super::{Lookup, Memory, Options, Progress};
use crate::births::{DRAWN_IDS, Name, TreeName};

/// Nodes by position, each after its parent.
pub struct Plan {
    pub nodes: u32,
    pub events: u64,
    /// The bytes of its payload.
    pub largest_node: usize,
    /// The source's id for each position. An edge list has none.
    pub(super) ids: Vec<NodeId>,
    /// The tree of those ids, which a file shows only if one of its nodes was born there.
    pub(super) tree: TreeName,
    /// For each position, unless no node has one.
    pub(super) births: Vec<Option<Name>>,
    /// The parents that a later export only names: each one's id in the source, and in the target.
    pub(super) outside: Vec<(NodeId, NodeId)>,
    /// In order, the positions of the roots that had a parent in the source, as the top of a subtree had.
    pub(super) tops: Vec<u32>,
    /// See [`Rows::has_exponents`].
    pub(super) has_exponents: bool,
    /// From position and parent to payload.
    placed: Records,
}

#[derive(Clone, Copy)]
pub enum Parent {
    None,
    /// A position in the plan.
    Planned(u32),
    /// A node of the tree that the file only names.
    Saved(NodeId),
}

pub struct Planned<'a> {
    pub position: u32,
    pub parent: Parent,
    pub payload: Payload<'a>,
}

impl Plan {
    /// A parent that has no row is looked for in the `tree`.
    pub fn new(
        file: &Path,
        options: &Options,
        tree: Option<&Lookup>,
        memory: Memory,
        progress: &Progress,
    ) -> Result<Plan> {
        memory.check(0, "an import")?;
        progress.begin("Reading", 0);
        let mut reader = Rows::new(options, memory, memory.threads());
        let place = source::read(file, &progress.bar, &mut reader)?;
        let (has_exponents, rows) = (reader.has_exponents, reader.finish()?);
        rows.apostrophes.check(place)?;

        // An edge list's nodes take no memory until they are counted.
        memory.check_nodes(rows.exported_nodes, true)?;
        let check_memory = |nodes: &Nodes| memory.check_nodes(nodes.count.into(), !nodes.ids.is_empty());
        progress.begin("Gathering", rows.count);
        let (mut nodes, children) =
            Nodes::gather(Gathering { rows: &rows, place, options, memory, progress })?;
        drop(rows);
        check_memory(&nodes)?;
        nodes.refuse_shared_births()?;
        progress.begin("Linking", nodes.count.into());
        let (listed, links) = (nodes.count, nodes.link(children, tree, options, progress)?);
        if nodes.count > listed {
            check_memory(&nodes)?;
        }
        nodes.refuse_gaps(&links.parents)?;
        match order::positions(&links.parents, limits::PATH_NODES) {
            Ok(positions) => {
                Ok(Plan { has_exponents, ..Plan::of_nodes(&nodes, links, &positions, progress)? })
            }
            Err(fault) => bail!(nodes.explain(fault)?),
        }
    }

    pub(super) fn of_nodes(
        nodes: &Nodes,
        links: Links,
        positions: &[u32],
        progress: &Progress,
    ) -> Result<Plan> {
        progress.begin("Ordering", nodes.count.into());
        let Links { parents, mut saved_parents, outside } = links;
        saved_parents.sort_unstable();
        let placed = nodes.sort_by(|node, link| {
            link.extend(positions[node as usize].to_be_bytes());
            if parents[node as usize] != NONE {
                link.extend(positions[parents[node as usize] as usize].to_be_bytes());
            } else if let Ok(at) = saved_parents.binary_search_by_key(&node, |&(child, _)| child) {
                link.extend(saved_parents[at].1.to_be_bytes());
            }
            progress.step();
        })?;
        let mut ids = vec![0; nodes.ids.len()];
        nodes.ids.iter().zip(positions).for_each(|(&id, &position)| ids[position as usize] = id);
        let mut births = vec![None; if nodes.births.is_empty() { 0 } else { positions.len() }];
        nodes.births.iter().zip(positions).for_each(|(&birth, &position)| births[position as usize] = birth);
        let has_saved_parent =
            |node| saved_parents.binary_search_by_key(&node, |&(child, _)| child as usize).is_ok();
        let mut tops = Vec::from_iter(
            nodes.tops(&parents).filter(|&node| !has_saved_parent(node)).map(|node| positions[node]),
        );
        tops.sort_unstable();
        Ok(Plan {
            ids,
            tops,
            tree: nodes.tree(),
            births,
            outside,
            nodes: nodes.count,
            events: nodes.events,
            largest_node: nodes.largest,
            has_exponents: false,
            placed,
        })
    }

    /// It may be a [placeholder](TreeName).
    pub(super) fn birth(&self, position: usize) -> Option<Name> {
        *self.births.get(position)?
    }

    pub(super) fn true_birth(&self, position: usize) -> Option<Name> {
        self.birth(position).filter(|birth| birth.tree.is_real())
    }

    /// Its birth, and its id in the source.
    pub(super) fn names(&self, position: usize) -> impl Iterator<Item = Name> + use<> {
        let (birth, own) = (self.birth(position), Name { tree: self.tree, id: self.ids[position] });
        birth.filter(|&birth| birth != own).into_iter().chain([own])
    }

    /// Whether it has no id that a tree gave it.
    pub(super) fn goes_by_key(&self, position: usize) -> bool {
        self.birth(position).is_none() && !self.ids.get(position).is_some_and(|id| DRAWN_IDS.contains(id))
    }

    pub fn read(&self) -> Result<PlanCursor> {
        Ok(PlanCursor(self.placed.read()?))
    }

    pub fn for_each(&self, mut visit: impl FnMut(Planned<'_>) -> Result<()>) -> Result<()> {
        let mut cursor = self.read()?;
        while let Some(node) = cursor.take()? {
            visit(node)?;
        }
        Ok(())
    }
}

/// Reads a plan in order.
pub struct PlanCursor(Cursor);

impl PlanCursor {
    /// The size of the next node's payload.
    pub fn next_bytes(&self) -> Option<usize> {
        self.0.peek().map(|(_, bytes)| bytes)
    }

    pub fn take(&mut self) -> Result<Option<Planned<'_>>> {
        let Some((link, payload)) = self.0.take()? else { return Ok(None) };
        let (position, parent) = link.split_first_chunk().context(DAMAGED)?;
        let parent = match parent.len() {
            0 => Parent::None,
            4 => Parent::Planned(u32::from_be_bytes(parent.try_into()?)),
            _ => Parent::Saved(NodeId::from_be_bytes(parent.try_into()?)),
        };
        let payload = Payload::from_bytes(payload).context(DAMAGED)?;
        Ok(Some(Planned { position: u32::from_be_bytes(*position), parent, payload }))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::{ArrayRef, RecordBatch, StringArray};
    use parquet::arrow::ArrowWriter;
    use parquet::file::properties::WriterProperties;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::import::options::Roots;

    const NODES: u64 = 40_000;

    /// Each node has two equal rows. The groups are odd, so that some end between those.
    fn write(columns: [&str; 2], first_id: u64, flaw: impl Fn(u64, u64) -> u64) -> tempfile::NamedTempFile {
        let (mut random, mut nodes) = (StdRng::seed_from_u64(1), Vec::from_iter(1..NODES));
        nodes.shuffle(&mut random);
        let parents =
            Vec::from_iter(nodes.iter().map(|&node| flaw(node, random.random_range(node / 2..node))));
        let column = |cell: &dyn Fn(usize) -> String| {
            Arc::new(StringArray::from_iter_values((0..2 * nodes.len()).map(|row| cell(row / 2)))) as ArrayRef
        };
        let mut all = vec![
            (columns[0], column(&|at| (first_id + nodes[at]).to_string())),
            (columns[1], column(&|at| (first_id + parents[at]).to_string())),
            ("kind", column(&|_| "log".into())),
            ("body", column(&|at| format!("{at:050}"))),
        ];
        all.extend((columns[0] == "id").then(|| ("depth", column(&|_| "1".into()))));
        all.extend((columns[0] == "id").then(|| ("key", column(&|at| format!("k{at}")))));
        let (batch, file) =
            (RecordBatch::try_from_iter(all).unwrap(), tempfile::NamedTempFile::new().unwrap());
        let groups = WriterProperties::builder().set_max_row_group_row_count(Some(3001)).build();
        let mut writer = ArrowWriter::try_new(file.as_file(), batch.schema(), Some(groups)).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();
        file
    }

    type Content = (Vec<NodeId>, u64, Vec<(Vec<u8>, Vec<u8>)>);

    fn plan(file: &Path, roots: Option<Roots>, gib: u64) -> Result<Content, String> {
        let options = Options { roots, ..Options::default() };
        let plan = Plan::new(file, &options, None, Memory(gib << 30), &Progress::new());
        let plan = plan.map_err(|error| format!("{error:#}"))?;
        let (mut cursor, mut nodes) = (plan.placed.read().unwrap(), Vec::new());
        while let Some((link, payload)) = cursor.take().unwrap() {
            nodes.push((link.to_vec(), payload.to_vec()));
        }
        Ok((plan.ids, plan.events, nodes))
    }

    #[test]
    fn many_threads_make_the_plan_or_the_refusal_that_one_makes() {
        for (columns, first_id) in [(["key", "parent_key"], 0), (["id", "parent"], DRAWN_IDS.start)] {
            let sound = write(columns, first_id, |_, parent| parent);
            let alone = plan(sound.path(), Some(Roots::Unlisted), 1).unwrap();
            assert_eq!((alone.2.len() as u64, alone.1), (NODES, 2 * (NODES - 1)));
            assert!(plan(sound.path(), Some(Roots::Unlisted), 16).unwrap() == alone);

            let orphans =
                write(columns, first_id, |node, parent| if node % 7001 == 0 { NODES + node } else { parent });
            let roots = || Some(Roots::Parent(first_id.to_string()));
            let refusal = plan(orphans.path(), roots(), 1).err().unwrap();
            assert!(refusal.contains("is missing"), "{refusal}");
            assert_eq!(plan(orphans.path(), roots(), 16).err(), Some(refusal));
        }
    }
}
