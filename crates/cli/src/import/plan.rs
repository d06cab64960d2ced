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
use crate::births::{DRAWN_IDS, Name, TreeName};
use crate::output::count;

/// Ordering takes five numbers for each node.
const MEMORY_PER_NODE: u64 = 20;
/// A node's birth and its ids in both trees, what the target has for it, and its part of the record.
pub(super) const MEMORY_PER_ID: u64 = 112;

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
        let has_exponents = reader.has_exponents;

        let check_memory = |nodes: &Nodes| {
            let doing = format!("ordering its {}", count(nodes.count.into(), "node"));
            let each = if nodes.ids.is_empty() { MEMORY_PER_NODE } else { MEMORY_PER_ID };
            memory.check(each * u64::from(nodes.count), &doing)
        };
        progress.begin("Gathering", row_count);
        let (mut nodes, children) = Nodes::gather(rows.finish()?, place, options, memory, progress)?;
        check_memory(&nodes)?;
        nodes.refuse_shared_births()?;
        progress.begin("Linking", nodes.count.into());
        let (listed, links) = (nodes.count, nodes.link(children, tree, options, progress)?);
        if nodes.count > listed {
            check_memory(&nodes)?;
        }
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
        let mut births = vec![None; if nodes.births.is_empty() { 0 } else { positions.len() }];
        nodes.births.iter().zip(positions).for_each(|(&birth, &position)| births[position as usize] = birth);
        Ok(Plan {
            ids,
            tree: nodes.tree(),
            births,
            outside,
            nodes: nodes.count,
            events: nodes.events,
            largest_node: nodes.largest,
            has_exponents: false,
            placed: placed.finish()?,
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
