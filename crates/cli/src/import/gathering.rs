//! Gathers sorted rows into nodes, a span of names on each thread.

use anyhow::{Context, Result};
use rootline_protocol::{NodeId, limits};

use super::forest::{FROM_LIST, id_of, numbered, unnumbered};
use super::gathered::Gathered;
use super::order::NONE;
use super::sorter::Sorter;
use super::source::{Row, SortedRows};
use super::spill::{Records, Span, Spool};
use super::{Memory, Options, Progress};
use crate::births::Name;
use crate::output::Threads;

/// The buffers have room for a node up to this size. A larger one is copied this often on its way.
const SMALL_NODE_BYTES: usize = 4 << 20;
const NODE_COPIES: u64 = 6;
/// A node's number is not known until all spans are counted. Until then it has its span's number above these bits.
pub const SPAN_SHIFT: u32 = 48;

pub struct Gathering<'a> {
    pub rows: &'a SortedRows,
    /// What [`Row::place`] counts.
    pub place: &'static str,
    pub options: &'a Options,
    pub memory: Memory,
    pub progress: &'a Progress,
}

/// Of one span's nodes.
#[derive(Default)]
pub struct Tally {
    pub count: u64,
    pub events: u64,
    pub largest: usize,
    pub begins_with_export: bool,
    /// Empty unless the file has an export.
    pub ids: Vec<NodeId>,
    /// Beside the ids. [`NONE`] if the file gives none.
    pub depths: Vec<u32>,
    /// It ends with the last node that has one.
    pub births: Vec<Option<Name>>,
}

pub struct GatheredSpan {
    pub tally: Tally,
    /// From name to payload.
    pub payloads: Records,
    /// From parent's name and child to the child's place in the file.
    pub children: Records,
}

impl Gathering<'_> {
    pub fn gather(&self, span_number: u64, span: &Span) -> Result<GatheredSpan> {
        let Gathering { place, options, memory, progress, .. } = *self;
        let (mut rows, mut payloads) = (self.rows.records.read_span(span)?, Spool::new()?);
        let (mut children, mut tally) = (Sorter::with(Threads(1)), Tally::default());
        let (mut current, mut checked_bytes) = (None::<Gathered>, SMALL_NODE_BYTES);
        loop {
            let next = rows.take()?.map(|(key, row)| (unnumbered(key), row));
            if let Some(mut node) =
                current.take_if(|node| next.is_none_or(|((key, _), _)| key[2..] != *node.name.as_bytes()))
            {
                let payload = node.payload().with_context(|| format!("{place} {}", node.place))?;
                tally.events += payload.get(0).raw_events().count() as u64;
                tally.largest = tally.largest.max(payload.bytes_of(0..1).len());
                payloads.push(unnumbered(&numbered(&node.name, 0)).0, payload.bytes_of(0..1))?;
                if !node.parent.is_empty() {
                    let origin = if node.has_parent_list { FROM_LIST } else { "" };
                    children.push(
                        &numbered(&node.parent, span_number << SPAN_SHIFT | tally.count),
                        &[&node.place.to_be_bytes(), origin.as_bytes()].concat(),
                    )?;
                }
                tally.ids.extend(self.rows.has_export.then(|| id_of(&node.name)));
                tally.depths.extend(self.rows.has_export.then(|| node.depth.unwrap_or(NONE)));
                if node.birth.is_some() {
                    tally.births.resize(tally.count as usize, None);
                    tally.births.push(node.birth);
                }
                tally.count += 1;
            }
            let Some(((_, number), encoded)) = next else { break };
            let row = postcard::from_bytes::<Row<'_>>(encoded)?;
            tally.begins_with_export |= row.is_export && tally.count == 0;
            let node = current.get_or_insert_with(|| Gathered::new(&row));
            node.add(&row, number, encoded, place, options)
                .with_context(|| format!("{place} {}", row.place))?;
            if node.event_bytes > checked_bytes {
                checked_bytes = 2 * node.event_bytes.min(limits::BATCH_BYTES / 2);
                let fits = memory.check(NODE_COPIES * checked_bytes as u64, "a node of this size");
                fits.with_context(|| format!("{place} {}", row.place))?;
            }
            progress.step();
        }
        Ok(GatheredSpan { tally, payloads: payloads.finish()?, children: children.finish()? })
    }
}
