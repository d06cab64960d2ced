//! Turns rows in any order into the nodes to send, or names what keeps them from being a forest.
//!
//! Keys and events pass through three sorts on disk: rows by key, which gathers each node; children by their
//! parent's key, which finds the parents; and nodes by position. Only node numbers stay in memory.

use std::path::Path;

use anyhow::{Context, Result, bail};
use rootline_protocol::{NodeId, Payload, limits};

use super::forest::{Links, Nodes, numbered};
use super::order::{self, NONE};
use super::source::{self, Row, Rows};
use super::spill::{Cursor, DAMAGED, Records, Sorter};
use super::{Lookup, Memory, Options, Progress};
use crate::output::count;

/// Ordering takes five numbers for each node.
const MEMORY_PER_NODE: u64 = 20;
/// A node's ids in both trees, what the target has for it, and its part of the record.
pub(super) const MEMORY_PER_ID: u64 = 64;

/// Nodes by position, each after its parent.
pub struct Plan {
    pub nodes: u32,
    /// Those of them that are not the file's, but their saved ancestors.
    pub ancestors: u32,
    pub events: u64,
    /// The bytes of its payload.
    pub largest_node: usize,
    /// The source's id for each position. An edge list has none.
    pub(super) ids: Vec<NodeId>,
    pub(super) is_a_path_file: bool,
    /// See [`Rows::is_a_later_export`].
    pub(super) is_a_later_export: bool,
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
        let (mut rows, mut row_count, mut encoded) = (Sorter::new(), 0u64, Vec::new());
        let mut add = |row: Row<'_>| {
            row_count += 1;
            encoded.clear();
            rows.push(&numbered(row.name, row_count), postcard::to_io(&row, &mut encoded)?)
        };
        let mut reader = Rows::new(options, memory, &mut add);
        let place = source::read(file, &progress.bar, &mut reader)?;
        let (is_a_path_file, has_exponents) = (reader.are_a_path(), reader.has_exponents);
        let is_a_later_export = reader.is_a_later_export;

        let check_memory = |nodes: &Nodes| {
            let doing = format!("ordering its {}", count(nodes.count.into(), "node"));
            let each = if nodes.ids.is_empty() { MEMORY_PER_NODE } else { MEMORY_PER_ID };
            memory.check(each * u64::from(nodes.count), &doing)
        };
        progress.begin("Gathering", row_count);
        let (mut nodes, children) = Nodes::gather(rows.finish()?, place, options, memory, progress)?;
        check_memory(&nodes)?;
        progress.begin("Linking", nodes.count.into());
        let (listed, links) = (nodes.count, nodes.link(children, tree, options, progress)?);
        if nodes.count > listed {
            check_memory(&nodes)?;
        }
        match order::positions(&links.parents, limits::PATH_NODES) {
            Ok(positions) => Ok(Plan {
                is_a_path_file,
                is_a_later_export,
                has_exponents,
                ..Plan::of_nodes(&nodes, links, &positions, progress)?
            }),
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
        let Links { parents, mut saved_parents } = links;
        saved_parents.sort_unstable();
        let mut saved_parents = saved_parents.into_iter().peekable();
        let (mut placed, mut node, mut link) = (Sorter::new(), 0, Vec::new());
        nodes.for_each(|payload| {
            link.clear();
            link.extend(positions[node].to_be_bytes());
            if parents[node] != NONE {
                link.extend(positions[parents[node] as usize].to_be_bytes());
            } else if let Some((_, id)) = saved_parents.next_if(|&(child, _)| child as usize == node) {
                link.extend(id.to_be_bytes());
            }
            node += 1;
            progress.step();
            placed.push(&link, payload)
        })?;
        let mut ids = vec![0; nodes.ids.len()];
        nodes.ids.iter().zip(positions).for_each(|(&id, &position)| ids[position as usize] = id);
        Ok(Plan {
            ids,
            nodes: nodes.count,
            ancestors: nodes.ancestors.as_ref().map_or(0, |plan| plan.nodes),
            events: nodes.events,
            largest_node: nodes.largest,
            is_a_path_file: false,
            is_a_later_export: false,
            has_exponents: false,
            placed: placed.finish()?,
        })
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
