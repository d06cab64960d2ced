//! Turns rows in any order into the nodes to send, or names what keeps them from being a forest.
//!
//! Keys and events pass through three sorts on disk: rows by key, which gathers each node; children by their
//! parent's key, which finds the parents; and nodes by position. Only node numbers stay in memory.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rootline_protocol::{Batch, NodeId, Payloads, limits};

use super::forest::{Nodes, by_former_names, numbered};
use super::former::Reading;
use super::order::{self, NONE};
use super::source::{self, Row, Rows};
use super::spill::{Cursor, DAMAGED, Records, Sorter, Spool};
use super::{Memory, Options, Progress, ranking};
use crate::output::count;

const BATCH_NODES: usize = 16_384;
const BATCH_BYTES: usize = 2 << 20;
/// Ordering takes five numbers for each node.
const MEMORY_PER_NODE: u64 = 20;
const MISREAD: &str = "the tree has these nodes as Rootline 0.4.0 misread them, or a later import: with NaN or a column left out, a cell \
    trimmed, --null or --quoting passed over, events doubled or a key respelled. Saved nodes cannot be mended, so import it into another tree";

/// The file's nodes by position: the same for the same forest, whatever the format and the order of its nodes.
pub struct Plan {
    pub nodes: u32,
    pub events: u64,
    /// The bytes of its payload.
    pub largest_node: usize,
    /// A hash of every node with its position and its parent's.
    pub digest: u128,
    /// From position and parent's position to payload.
    placed: Records,
    /// Parents that the tree has already. Their positions follow the plan's own.
    saved_parents: Vec<NodeId>,
}

impl Plan {
    /// `has_begun` tells whether the tree has nodes of the plan with a digest.
    pub fn new(
        file: &Path,
        options: &Options,
        memory: Memory,
        progress: &Progress,
        has_begun: impl Fn(u128) -> Result<bool>,
    ) -> Result<Plan> {
        memory.check(0, "an import")?;
        progress.begin("Reading", 0);
        let (mut rows, mut row_count, mut encoded) = (Sorter::new(), 0u64, Vec::new());
        let mut has_rows = false;
        // Each with whether it gives a row another name. Those of the releases also find parents differently.
        let mut readings = Vec::from(Reading::RELEASES.map(|reading| (reading, false)));
        let mut add = |row: Row<'_>| {
            row_count += 1;
            has_rows |= !row.is_blank();
            for (reading, renames) in row.other_readings() {
                match readings.iter_mut().find(|(known, _)| *known == reading) {
                    Some((_, known)) => *known |= renames,
                    None => readings.push((reading, renames)),
                }
            }
            encoded.clear();
            rows.push(&numbered(row.name, row_count), postcard::to_io(&row, &mut encoded)?)
        };
        let place = source::read(file, &progress.bar, &mut Rows::new(options, memory, &mut add))?;
        ensure!(has_rows, "it has no rows");

        let rows = rows.finish()?;
        let check_memory = |nodes: u32, memory_per_node: u64| {
            memory.check(
                memory_per_node * u64::from(nodes),
                &format!("ordering its {}", count(nodes.into(), "node")),
            )
        };
        let arrange = |rows: &Records, reading| {
            progress.begin("Gathering", row_count);
            let (mut nodes, children) = Nodes::gather(rows, reading, place, options, memory, progress)?;
            check_memory(nodes.count, MEMORY_PER_NODE)?;
            progress.begin("Linking", nodes.count.into());
            let (listed, parents) = (nodes.count, nodes.link(children, reading, options, progress)?);
            if nodes.count > listed {
                check_memory(nodes.count, MEMORY_PER_NODE)?;
            }
            match order::positions(&parents, limits::PATH_NODES) {
                Ok(positions) => Ok((nodes, parents, positions)),
                Err(fault) => bail!(nodes.explain(fault)?),
            }
        };
        let (mut nodes, mut parents, mut positions) = arrange(&rows, Reading::Present)?;
        if nodes.were_misread {
            let digest = |nodes: &Nodes, parents: &[u32], positions: &[u32]| {
                nodes.place(parents, positions, |_, _| Ok(()))
            };
            let present = digest(&nodes, &parents, &positions)?;
            // So that the disk holds the nodes of one reading at a time.
            drop((nodes, parents, positions));
            for (reading, renames) in readings {
                let renamed = renames.then(|| by_former_names(&rows, reading)).transpose()?;
                let (nodes, parents, positions) = match arrange(renamed.as_ref().unwrap_or(&rows), reading) {
                    Ok(former) => former,
                    Err(error) if error.chain().any(|cause| cause.is::<std::io::Error>()) => {
                        return Err(error);
                    }
                    // As that release read them, the rows are no forest, so it refused the file.
                    Err(_) => continue,
                };
                let former = digest(&nodes, &parents, &positions)?;
                if former == present {
                    continue;
                }
                ensure!(!has_begun(former)?, MISREAD);
                if reading != Reading::Former && !nodes.are_ranked {
                    drop(positions);
                    let (parents, positions) = ranking::positions(&nodes, parents)?;
                    ensure!(!has_begun(digest(&nodes, &parents, &positions)?)?, MISREAD);
                }
            }
            (nodes, parents, positions) = arrange(&rows, Reading::Present)?;
        }
        drop(rows);
        // Until 0.4.0 ties went by the file's names. Trees hold such imports, which a second run must find.
        if !nodes.are_ranked && !has_begun(nodes.place(&parents, &positions, |_, _| Ok(()))?)? {
            drop(positions);
            (parents, positions) = ranking::positions(&nodes, parents)?;
        }
        Plan::of_nodes(&nodes, &parents, &positions, progress)
    }

    pub(super) fn of_nodes(
        nodes: &Nodes,
        parents: &[u32],
        positions: &[u32],
        progress: &Progress,
    ) -> Result<Plan> {
        progress.begin("Ordering", nodes.count.into());
        let mut placed = Sorter::new();
        let digest = nodes.place(parents, positions, |link, payload| {
            progress.step();
            placed.push(link, payload)
        })?;
        Ok(Plan {
            nodes: nodes.count,
            events: nodes.events,
            largest_node: nodes.largest,
            digest,
            placed: placed.finish()?,
            saved_parents: Vec::new(),
        })
    }

    /// Gives `visit` each node's parent's position and its payload, in order.
    pub(super) fn for_each(&self, mut visit: impl FnMut(Option<u32>, &[u8]) -> Result<()>) -> Result<()> {
        let mut cursor = self.placed.read()?;
        while let Some((key, payload)) = cursor.take()? {
            visit(parent_in(key)?, payload)?;
        }
        Ok(())
    }

    /// The nodes for which `saved` has no id, in the same order. They hang from those for which it has one.
    pub(super) fn without(&self, mut saved: impl Iterator<Item = Option<NodeId>> + Clone) -> Result<Plan> {
        let (nodes, mut next) = (saved.clone().filter(Option::is_none).count() as u32, 0u32);
        let (mut placed, mut positions, mut saved_parents) = (Spool::new()?, Vec::new(), Vec::new());
        self.for_each(|parent, payload| {
            let position = match saved.next().flatten() {
                Some(id) => {
                    saved_parents.push(id);
                    nodes + saved_parents.len() as u32 - 1
                }
                None => {
                    let parent = parent.map_or(NONE, |parent| positions[parent as usize]);
                    placed.push([next, parent].map(u32::to_be_bytes).as_flattened(), payload)?;
                    next += 1;
                    next - 1
                }
            };
            positions.push(position);
            Ok(())
        })?;
        Ok(Plan { nodes, placed: placed.finish()?, saved_parents, ..*self })
    }

    /// The nodes at `positions`, for a stream that begins at `first_id`.
    pub fn batches(&self, first_id: NodeId, positions: Range<u32>) -> Result<Batches<'_>> {
        let mut cursor = self.placed.read()?;
        cursor.skip(if positions.is_empty() { 0 } else { positions.start })?;
        Ok(Batches { plan: self, cursor, first_id, positions })
    }
}

fn parent_in(key: &[u8]) -> Result<Option<u32>> {
    Ok(Some(u32::from_be_bytes(key[4..].try_into()?)).filter(|&parent| parent != NONE))
}

pub struct Batches<'a> {
    plan: &'a Plan,
    cursor: Cursor,
    first_id: NodeId,
    positions: Range<u32>,
}

impl Iterator for Batches<'_> {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        (!self.positions.is_empty()).then(|| self.cut())
    }
}

impl Batches<'_> {
    fn cut(&mut self) -> Result<Batch> {
        let (mut parents, mut ends, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
        while parents.len() < BATCH_NODES.min(self.positions.len()) {
            if !parents.is_empty()
                && self.cursor.peek().is_some_and(|(_, size)| bytes.len() + size > BATCH_BYTES)
            {
                break;
            }
            let (key, payload) = self.cursor.take()?.context(DAMAGED)?;
            parents.push(parent_in(key)?.map(|parent| match parent.checked_sub(self.plan.nodes) {
                Some(saved) => self.plan.saved_parents[saved as usize],
                None => self.first_id + u64::from(parent),
            }));
            bytes.extend_from_slice(payload);
            ends.push(bytes.len() as u32);
        }
        let first_id = self.first_id + u64::from(self.positions.start);
        self.positions.start += parents.len() as u32;
        Ok(Batch { first_id, parents, payloads: Payloads::from_encoded(ends, bytes).context(DAMAGED)? })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::import::options::{Quoting, Roots};

    fn try_plan(text: &str, options: &Options, has_begun: impl Fn(u128) -> Result<bool>) -> Result<Plan> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        Plan::new(file.path(), options, Memory::of_machine(), &Progress::new(), has_begun)
    }

    fn plan_with(text: &str, has_begun: bool) -> Plan {
        try_plan(text, &Options::default(), |_| Ok(has_begun)).unwrap()
    }

    pub fn plan_of(text: &str) -> Plan {
        plan_with(text, false)
    }

    /// Each digest is the name of the stream that 0.5.0 opened for the file.
    #[test]
    fn a_file_that_0_5_0_misread_is_refused_where_it_was_imported() {
        let namesakes = Options {
            columns: ["skip=_time", "time=time"].map(|naming| naming.parse().unwrap()).into(),
            ..Options::default()
        };
        let unlisted = Options { roots: Some(Roots::Unlisted), first_parent: true, ..Options::default() };
        let cases = [
            ("key,parent_key,kind,_time,time\na,,log,1,2\n", &namesakes, 0x0d5a5979883f676c77c3dbc7c175edac),
            (
                r#"{"key":"a","events":[{"kind":"k","_time":1,"time":2,"body":NaN}]}"#,
                &namesakes,
                0xa01a0350831948f0e05ade864940d189,
            ),
            (
                r#"{"key":"a","parent_key":["seed 1"],"kind":"k","body":NaN}"#,
                &unlisted,
                0x4107409653106032074b0fc09bc8cc45,
            ),
        ];
        for (text, options, saved) in cases {
            assert!(try_plan(text, options, |_| Ok(false)).is_ok());
            let refusal = try_plan(text, options, |digest| Ok(digest == saved)).err();
            assert_eq!(refusal.map(|error| error.to_string()).as_deref(), Some(MISREAD), "{text}");
        }
    }

    #[test]
    fn a_file_that_was_imported_without_its_option_is_refused_with_it() {
        let quoting = |quoting| Options { quoting: Some(quoting), ..Options::default() };
        let null = |word: &str| Options { null: Some(word.into()), ..Options::default() };
        let both = || Options { quoting: Some(Quoting::Postgres), ..null("NA") };
        let escapes_and_quotes = "key,parent_key,kind,body\na,,\"log\",x\\ny\n";
        let escapes_and_nulls = "key,parent_key,kind,body\na,,log,x\\ny\nb,a,log,NA\n";
        let cases = [
            (
                "key,parent_key,kind,body\na,,log,\"x\\\\y\"\nb,a,log,x\\y\n",
                quoting(Quoting::Double),
                quoting(Quoting::Spark),
            ),
            (
                "key|parent_key|kind|body\na|\\N|log|x\\ny\n",
                quoting(Quoting::None),
                quoting(Quoting::Postgres),
            ),
            ("key,parent_key,kind,body\na,,NA,NA\n", null(""), null("NA")),
            ("key,parent_key,kind\n\"a\",,log\nb,,\"x\"\"\"\n", Options::default(), quoting(Quoting::None)),
            (escapes_and_quotes, Options::default(), quoting(Quoting::Postgres)),
            (escapes_and_quotes, quoting(Quoting::None), quoting(Quoting::Postgres)),
            (escapes_and_nulls, null("NA"), both()),
            (escapes_and_nulls, quoting(Quoting::Postgres), both()),
            (escapes_and_nulls, null(""), both()),
        ];
        for (text, as_text, advised) in cases {
            let saved = try_plan(text, &as_text, |_| Ok(false)).unwrap().digest;
            assert_ne!(try_plan(text, &advised, |_| Ok(false)).unwrap().digest, saved);
            let refusal = try_plan(text, &advised, |digest| Ok(digest == saved)).err();
            assert_eq!(refusal.map(|error| error.to_string()).as_deref(), Some(MISREAD), "{text}");
        }
    }

    /// Stores hold streams that are named after it, so another digest would import a file a second time.
    #[test]
    fn the_digest_never_changes() {
        let plan = plan_of("key,parent_key,kind,time,body\na,,log,-1,x\nb,a\nc,a,log,,y\nd,c\ne,a\nf,\n");
        assert_eq!(format!("{:032x}", plan.digest), "3b8c3453fca0bb38462cfc32df2cba8c");
        let export = "depth,id,parent,key\n0,1,,r\n1,2,1,b\n1,3,1,a\n1,4,1,\n1,5,1,\n2,6,5,a\n";
        let digests = [true, false].map(|has_begun| format!("{:032x}", plan_with(export, has_begun).digest));
        assert_eq!(digests, ["4c54a8f78da7791c07102f5e1318c80e", "2a73e1d15364b31e12a0e075632dc8ca"]);
    }
}
