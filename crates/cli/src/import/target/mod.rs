//! Adds the nodes of a plan that a tree lacks.
//!
//! Imports and copies into one tree take turns, and each [records](records) its stream before it sends any node:
//!
//! 1. Read the last record. Wait until its stream is whole, or seal it if it stands still.
//! 2. [Compare](overlap) the plan with the tree, to which no earlier turn can add now.
//! 3. Write the next record. If another process has written it first, go to 1.
//! 4. Send what is missing. If another process has sealed the stream, go to 1.
//!
//! So no node is chosen from a view that lacks an earlier turn's nodes, wherever that turn was stopped.

mod ancestors;
mod candidates;
mod fitting;
mod lookup;
mod origins;
mod overlap;
mod pairing;
mod records;
mod side;
mod translation;
mod unseen;
mod upload;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rootline_client::Client;
use rootline_protocol::{Code, NodeId};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

pub(super) use self::ancestors::recorded_paths;
pub use self::lookup::Lookup;
pub(super) use self::origins::DRAWN_IDS;
use self::origins::Origins;
use self::overlap::{Clash, Overlap, Twins};
use self::records::{Record, Records, file_source, saved_nodes};
use super::{Paths, Plan, Progress};
use crate::exit::has_code;

/// How long another turn may save nothing before it is taken for stopped. It doubles with each turn that is lost, so
/// that slow processes do not stop one another for ever.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);
const LONGEST_PATIENCE: Duration = Duration::from_secs(128);
const TWINS_NAMED: usize = 5;
const POLL: Duration = Duration::from_millis(200);

pub struct Target<'a> {
    pub client: &'a Client,
    pub tree: &'a str,
    pub progress: &'a Progress,
}

#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// Its keys name its nodes, so one that the tree has with other content is refused.
    File(&'a Plan),
    /// Its ids name its nodes.
    Tree(&'a Paths),
}

impl<'a> Source<'a> {
    fn plan(self) -> &'a Plan {
        match self {
            Source::File(plan) => plan,
            Source::Tree(paths) => &paths.plan,
        }
    }
}

pub struct Added {
    /// The tree's id for each position of the plan.
    pub ids: Vec<NodeId>,
    pub nodes: u32,
    pub events: u64,
    /// An added key that also names another node.
    pub shared_key: Option<String>,
}

#[derive(Default)]
struct Turn {
    number: u32,
    /// The tree, once all earlier turns have ended.
    saved: Option<Lookup>,
}

impl Target<'_> {
    /// Creates the tree if need be.
    pub async fn add(&self, source: Source<'_>) -> Result<Added> {
        let Target { client, tree, .. } = *self;
        Records::tree_of(tree)?;
        client.create_tree(tree, None).await?;
        let (records, saved) = tokio::try_join!(Records::open(client, tree), Lookup::open(client, tree))?;
        // An empty tree has most likely had no turn. If it has, the first record is taken.
        let mut turn =
            if saved.is_none() { Turn::default() } else { self.await_turn(&records, FIRST_PATIENCE).await? };
        let mut patience = FIRST_PATIENCE;
        loop {
            let lost = turn.number;
            match self.take_turn(source, turn, &records).await {
                Err(error) if has_code(&error, Code::Conflict) => {}
                added => return added,
            }
            turn = self.await_turn(&records, patience).await?;
            ensure!(
                turn.number > lost,
                "the tree {} has lost records of earlier turns, as after a failover; run the same command again",
                records.tree
            );
            patience = LONGEST_PATIENCE.min(patience * 2);
        }
    }

    async fn await_turn(&self, records: &Records<'_>, patience: Duration) -> Result<Turn> {
        let number = records.count().await?;
        let last = records.read(number.saturating_sub(1)..number).await?;
        if let Some((first_id, nodes)) = last.first().and_then(|last| last.stream) {
            self.settle(first_id, nodes, patience).await?;
        }
        Ok(Turn { number, saved: Lookup::open(self.client, self.tree).await? })
    }

    /// Returns once an earlier turn's stream can take no more nodes.
    async fn settle(&self, first_id: NodeId, nodes: u32, patience: Duration) -> Result<()> {
        self.progress.begin("Waiting", nodes.into());
        let (mut saved, mut since) = (0, Instant::now());
        while since.elapsed() < patience {
            match saved_nodes(self.client, self.tree, first_id, nodes).await? {
                all if all == nodes => return Ok(()),
                more if more > saved => (saved, since) = (more, Instant::now()),
                _ => {}
            }
            self.progress.bar.set_position(saved.into());
            sleep(POLL).await;
        }
        match self.client.seal(self.tree, first_id).await {
            // The tree was restored to a time before the stream was opened.
            Err(error) if error.code == Code::BadRequest => Ok(()),
            sealed => Ok(sealed.map(drop)?),
        }
    }

    /// Fails with a conflict if another process has taken this turn, or has ended it.
    async fn take_turn(&self, source: Source<'_>, turn: Turn, records: &Records<'_>) -> Result<Added> {
        let (plan, overlap) = (source.plan(), self.compare(source, &turn, records).await?);
        // Unless it writes a record, it must see that no later turn has been sending while it looked.
        let check_turn = async || {
            let taken = Code::Conflict.error("another process has taken this turn");
            ensure!(records.count().await? == turn.number, taken);
            Ok(())
        };
        let refusal = match (&overlap.twins, &overlap.clash, source) {
            (_, Some(clash), Source::File(_)) => Some(self.refusal(clash)),
            (Some(twins), ..) => Some(self.doubt(plan, twins)),
            _ => None,
        };
        if let Some(refusal) = refusal {
            check_turn().await?;
            bail!(refusal);
        }

        let nodes = plan.nodes - overlap.saved.len() as u32;
        // A closed tree opens no stream.
        let first_id = if nodes > 0 { self.client.open_stream(self.tree).await? } else { 0 };
        let ids = number(plan.nodes, overlap.saved, first_id);
        let mut record = Record::new((nodes > 0).then_some((first_id, nodes)));
        let mut skipped = overlap.skip_record.into_iter().peekable();
        let pairs = (0..).zip(ids.iter().copied().zip(plan.ids.iter().copied()));
        let pairs = pairs.filter(|(position, _)| skipped.next_if_eq(position).is_none());
        record.note_origins(overlap.source.unwrap_or(file_source(turn.number)), pairs.map(|(_, pair)| pair));
        if !record.is_empty() {
            records.write(turn.number, &record).await?;
        } else if !plan.ids.is_empty() {
            check_turn().await?;
        }
        let events = self.send(plan, &ids, first_id..first_id + u64::from(nodes)).await?;
        Ok(Added { ids, nodes, events, shared_key: overlap.clash.map(|clash| clash.key) })
    }

    async fn compare(&self, source: Source<'_>, turn: &Turn, records: &Records<'_>) -> Result<Overlap> {
        let paths = if let Source::Tree(paths) = source { Some(paths) } else { None };
        let (plan, copied) = (source.plan(), paths.map(|paths| paths.source));
        let Some(tree) = &turn.saved else { return Ok(Overlap { source: copied, ..Overlap::default() }) };
        let mut origins = Origins::default();
        if !plan.ids.is_empty() {
            origins =
                Origins::read(self.client, self.tree, records.read(0..turn.number).await?, paths).await?;
        }
        let find = |candidates| block_in_place(|| overlap::find(plan, candidates, &origins, copied));
        let candidates = candidates::find(tree, plan, self.progress).await?;
        let mut overlap = match (candidates.is_whole, find(candidates)?) {
            (false, Overlap { twins: Some(_), .. }) => {
                find(candidates::scan(tree, plan, true, self.progress).await?)?
            }
            (_, overlap) => overlap,
        };
        if let (Some(paths), None) = (paths, &overlap.twins) {
            overlap.twins = unseen::find(self.client, paths, &overlap.by_look, self.progress).await?;
        }
        Ok(overlap)
    }

    fn doubt(&self, plan: &Plan, Twins { positions, ids }: &Twins) -> String {
        let list = |ids: &[NodeId]| {
            let named = Vec::from_iter(ids.iter().take(TWINS_NAMED).map(NodeId::to_string)).join(", ");
            if ids.len() > TWINS_NAMED {
                format!("{named} and {} more", ids.len() - TWINS_NAMED)
            } else {
                named
            }
        };
        let ours =
            Vec::from_iter(positions.iter().filter_map(|&position| plan.ids.get(position as usize).copied()));
        format!(
            "siblings that look alike cannot be told apart: {} in {}, and {} in the source. No record says which is which, \
             and what lies below them does not settle it, or takes too long to compare. Use another target, or if only \
             some paths were given, first import a whole export of their tree",
            list(ids),
            self.tree,
            if ours.is_empty() { "the node with their key".into() } else { list(&ours) },
        )
    }

    fn refusal(&self, Clash { key, id, has_same_events }: &Clash) -> String {
        let (tree, difference) =
            (self.tree, if *has_same_events { "another parent" } else { "other events" });
        format!(
            "{tree} already has the key {key:?} with {difference}, as `rootline path {tree} --id {id} --last 2 --nodes all` \
             shows. Saved nodes never change: read the file with the options that it was imported with, give a changed \
             node a new key, or import into another tree"
        )
    }
}

/// The id for each position. Those that are not `saved` count up from `first_id`.
fn number(nodes: u32, saved: Vec<(u32, NodeId)>, first_id: NodeId) -> Vec<NodeId> {
    let (mut saved, mut new_ids) = (saved.into_iter().peekable(), first_id..);
    let id = |position| saved.next_if(|&(at, _)| at == position).map(|(_, id)| id).or_else(|| new_ids.next());
    (0..nodes).filter_map(id).collect()
}
