//! A **portion** of a window: the slots that one of a partition's runs holds. Its heads say how much memory its nodes will take.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{BugsQuery, Code, Payload, Result};

use super::most_job_bytes;
use crate::base::fault::{Outcome, broken_links};
use crate::base::{Budget, Trace};
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::build::Window;
use crate::cells::label::Labels;
use crate::labels;
use crate::lsm::{FileBlocks, Region, StampedHead};

/// What a window holds for a node and for a chain, besides their payloads.
const NODE_BYTES: usize = 8;
const CHAIN_BYTES: usize = 64;
/// One read of heads or of bodies takes at most one part in so many of a job's memory.
const READS_IN_A_JOB: u64 = 16;
/// Heads take at most about so many times their stored bytes, with their labels.
const HEAD_GROWTH: u64 = 4;
/// People ask for the paths to crashes, and to other rare events. Those of the rarest kinds are kept, up to one in so many nodes.
const NODES_FOR_A_RARE_EVENT: u64 = 4096;

/// The memory that a portion may take.
#[derive(Clone, Copy)]
pub struct Limits {
    slots: u64,
    /// If it has only one.
    slot: u64,
    read: u64,
}

pub struct Portion {
    /// It ends early if its later slots do not fit.
    pub region: Region,
    blocks: Vec<Labelled>,
    /// For reading from their files.
    reader: Option<FileBlocks>,
    limits: Limits,
    is_damaged: bool,
}

struct Labelled {
    stamped: StampedHead,
    labels: Labels,
}

impl Limits {
    pub fn of(memory: &Budget) -> Limits {
        let slots = most_job_bytes(memory);
        Limits { slots, slot: memory.bytes(), read: slots / READS_IN_A_JOB }
    }
}

impl Labelled {
    /// For each of its nodes. A quarter is added for the room in which vectors grow, and for what is read and written.
    fn node_bytes(&self) -> u64 {
        let (topology, contents) = (&self.stamped.head.topology, &self.stamped.head.contents);
        let bytes = contents.bytes + NODE_BYTES * topology.len() + CHAIN_BYTES * topology.chains().len();
        // Of a loose block it holds only pins, and the head for a while.
        let bytes =
            if self.labels.are_all_loose() { self.stamped.head.memory_bytes() } else { bytes * 5 / 4 };
        bytes.div_ceil(topology.nodes().max(1)) as u64
    }

    fn bytes_of_slots(&self) -> impl Iterator<Item = (u64, u64)> {
        let each = self.node_bytes();
        self.stamped.nodes.iter().map(move |(nodes, stamp)| (stamp.slot, nodes.len() as u64 * each))
    }

    fn memory_bytes(&self) -> u64 {
        self.bytes_of_slots().map(|(_, bytes)| bytes).sum()
    }

    fn body_bytes(&self) -> u64 {
        if self.labels.are_all_loose() { 0 } else { self.stamped.entry.body.len.into() }
    }
}

impl Portion {
    /// The first of these slots, as far as they fit.
    pub async fn read(tree: &Tree, region: Region, limits: Limits) -> Result<Portion> {
        let files: Vec<_> = region.files().and_then(|file| file.open()).try_concat().await?;
        let reader = files.first().cloned();
        let mut portion = Portion { region, blocks: Vec::new(), reader, limits, is_damaged: false };
        let bytes = HEAD_GROWTH * files.iter().map(|file| file.head_bytes() as u64).sum::<u64>();
        let reads = match bytes <= limits.read {
            true => vec![files],
            false => {
                let blocks = |file: &FileBlocks| {
                    let bytes = HEAD_GROWTH * file.head_bytes().max(1) as u64;
                    (file.wanted.len() as u64 * limits.read / bytes).max(1) as usize
                };
                files.iter().flat_map(|file| file.chunks(blocks(file))).map(|chunk| vec![chunk]).collect()
            }
        };
        let mut left_to_blocks = 0;
        for mut files in reads {
            files.iter_mut().for_each(|file| file.slots = portion.region.slots.clone());
            let heads = try_join_all(files.into_iter().map(FileBlocks::heads))
                .await?
                .into_iter()
                .flatten()
                .collect_vec();
            let bytes = heads.iter().map(|head| head.entry.head.len as usize).sum();
            let labels =
                labels::of_blocks(tree, heads.iter().map(|own| own.head.clone()).collect(), bytes).await?;
            portion
                .blocks
                .extend(heads.into_iter().zip(labels).map(|(stamped, labels)| Labelled { stamped, labels }));
            portion.keep_first_slots();
            left_to_blocks += portion.keep_first_blocks();
        }
        if left_to_blocks > 0 {
            let (partition, slots) = (portion.region.partition.key.number, &portion.region.slots);
            tracing::warn!(
                tree = tree.name,
                partition,
                ?slots,
                blocks = left_to_blocks,
                "the levels leave out blocks, since --memory is too small for their commit"
            );
        }
        Ok(portion)
    }

    pub async fn read_unless_damaged(tree: Arc<Tree>, region: Region, limits: Limits) -> Result<Portion> {
        let read = unless_damaged(&tree, &region, Portion::read(&tree, region.clone(), limits).await)?;
        Ok(read.unwrap_or(Portion { region, blocks: Vec::new(), reader: None, limits, is_damaged: true }))
    }

    /// How many nodes it has with each stamp, and that stamp's time.
    pub fn stamps(&self) -> impl Iterator<Item = (u64, u64)> {
        self.blocks
            .iter()
            .flat_map(|block| &block.stamped.nodes)
            .map(|(nodes, stamp)| (nodes.len() as u64, stamp.ms))
    }

    pub fn memory_bytes(&self) -> u64 {
        self.blocks.iter().map(Labelled::memory_bytes).sum()
    }

    /// As many as fit, and at least one.
    fn keep_first_slots(&mut self) {
        let (most_bytes, mut bytes) = (self.limits.slots, 0);
        if self.memory_bytes() <= most_bytes {
            return;
        }
        let mut slots = self.blocks.iter().flat_map(Labelled::bytes_of_slots).sorted_unstable().skip_while(
            |(_, more)| {
                bytes += more;
                bytes <= most_bytes
            },
        );
        let Some((end, _)) = slots.next() else { return };
        let end = end.max(self.region.slots.start + 1);
        self.region.slots.end = end;
        self.blocks.retain_mut(|block| {
            block.stamped.nodes.retain(|(_, stamp)| stamp.slot < end);
            !block.stamped.nodes.is_empty()
        });
    }

    /// For one slot that is too large. The nodes of the others stay in their blocks, whose number it returns.
    fn keep_first_blocks(&mut self) -> usize {
        let mut room = self.limits.slot;
        let is_too_large = |block: &mut Labelled| {
            room.checked_sub(block.memory_bytes()).inspect(|&left| room = left).is_none()
        };
        self.blocks.extract_if(.., is_too_large).count()
    }

    /// Otherwise gives its slots.
    pub async fn sort_unless_damaged(self, tree: Arc<Tree>, rules: Rules) -> Result<Result<Window, Region>> {
        if self.is_damaged {
            return Ok(Err(self.region));
        }
        let (region, limits, first_try) = (self.region.clone(), self.limits, Mutex::new(Some(self)));
        let sort = || async {
            let at_hand = first_try.lock().take();
            match at_hand {
                Some(portion) => portion.sort(&tree, rules).await,
                // Its blocks may have been joined since, which must not cut off slots that the window has taken.
                None => {
                    Portion::read(&tree, region.clone(), Limits { slots: u64::MAX, ..limits })
                        .await?
                        .sort(&tree, rules)
                        .await
                }
            }
        };
        let sorted = region.partition.despite_compaction(&Trace::default(), sort).await;
        Ok(unless_damaged(&tree, &region, sorted)?.ok_or(region))
    }

    pub async fn sort(self, tree: &Tree, rules: Rules) -> Outcome<Window> {
        let asked_for = Arc::new(self.kinds_asked_for().into_iter().map(str::to_owned).collect_vec());
        let (portion, mut window, mut start) = (Arc::new(self), Window::new(rules), 0);
        while start < portion.blocks.len() {
            let mut bytes = 0;
            let fits = |block: &&Labelled| {
                bytes += block.body_bytes();
                bytes <= portion.limits.read
            };
            let blocks = start..start + portion.blocks[start..].iter().take_while(fits).count().max(1);
            start = blocks.end;
            let (bodies, portion, asked_for) =
                (portion.bodies(blocks.clone()).await?, portion.clone(), asked_for.clone());
            let bytes = portion.blocks[blocks.clone()].iter().map(Labelled::memory_bytes).sum::<u64>();
            let add = move || {
                add_blocks(&mut window, &portion.blocks[blocks], &bodies, &asked_for).map(|()| window)
            };
            window = tree.storage.runtime.compute(bytes as usize, add).await?;
        }
        Ok(window)
    }

    /// Of those of these blocks that are not all loose, in order.
    async fn bodies(&self, blocks: Range<usize>) -> Outcome<Vec<Bytes>> {
        let Some(reader) = &self.reader else { return Ok(Vec::new()) };
        let heads = self.blocks[blocks]
            .iter()
            .filter(|block| !block.labels.are_all_loose())
            .map(|block| &block.stamped);
        let (heads, mut reads) = (heads.collect_vec(), Vec::new());
        for heads in heads.chunk_by(|a, b| a.file == b.file) {
            let (mut reader, extents) = (reader.clone(), heads.iter().map(|head| head.entry.body).collect());
            reader.file = heads[0].file;
            reads.push(async move { reader.frames(extents).await });
        }
        Ok(try_join_all(reads).await?.concat())
    }

    fn kinds_asked_for(&self) -> Vec<&str> {
        let (mut events, mut nodes, crashes) = (BTreeMap::<&str, u64>::new(), 0, BugsQuery::default().kinds);
        for Labelled { stamped, .. } in &self.blocks {
            nodes += stamped.head.topology.nodes() as u64;
            stamped
                .head
                .contents
                .kinds()
                .for_each(|kind| *events.entry(kind.name).or_default() += kind.events);
        }
        let mut kept = 0;
        let is_asked_for = |&(kind, events): &(&str, u64)| {
            kept += events;
            kept <= nodes / NODES_FOR_A_RARE_EVENT || crashes.contains(kind)
        };
        events
            .into_iter()
            .sorted_by_key(|(_, events)| *events)
            .filter(is_asked_for)
            .map(|(kind, _)| kind)
            .collect()
    }
}

fn add_blocks(
    window: &mut Window,
    blocks: &[Labelled],
    bodies: &[Bytes],
    asked_for: &[String],
) -> Outcome<()> {
    let mut bodies = bodies.iter();
    for Labelled { stamped: StampedHead { head, nodes, .. }, labels } in blocks {
        let body = if labels.are_all_loose() { &[][..] } else { bodies.next().expect("it was read") };
        let kinds = head
            .contents
            .kinds()
            .map(|kind| kind.name)
            .filter(|kind| asked_for.iter().any(|own| own == kind));
        let kinds = kinds.map(str::as_bytes).collect_vec();
        let is_asked_for =
            |node: Payload| !kinds.is_empty() && node.raw_events().any(|event| kinds.contains(&event.kind));
        let positions = nodes[0].0.start..nodes[nodes.len() - 1].0.end;
        window
            .add((&head.topology, labels, body), positions, is_asked_for)
            .ok_or_else(|| broken_links(head.ids().start))?;
    }
    Ok(())
}

/// The runs go on without the nodes of a damaged portion, until it can be read. A query then reads their blocks, and finds out for itself.
fn unless_damaged<T>(tree: &Tree, region: &Region, read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.code == Code::Corrupt => {
            let (partition, slots) = (region.partition.key.number, &region.slots);
            tracing::warn!(tree = tree.name, partition, ?slots, %error, "the levels leave out damaged blocks");
            tree.storage.metrics.job_failures.inc();
            Ok(None)
        }
        read => read.map(Some),
    }
}
