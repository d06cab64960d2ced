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

mod candidates;
mod lookup;
mod overlap;
mod pairing;
mod records;
mod upload;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rootline_client::Client;
use rootline_protocol::{Code, NodeId};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

pub use self::lookup::Lookup;
use self::overlap::{Clash, Overlap};
use self::records::{Origins, Record, Records, saved_nodes};
use super::{Paths, Plan, Progress};
use crate::exit::has_code;

/// How long another turn may save nothing before it is taken for stopped. It doubles with each turn that is lost, so
/// that slow processes do not stop one another for ever.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);
const LONGEST_PATIENCE: Duration = Duration::from_secs(128);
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
        let open_stream = async || anyhow::Ok(client.open_stream(tree).await?);
        let (records, mut first_id, saved) =
            tokio::try_join!(Records::open(client, tree), open_stream(), Lookup::open(client, tree))?;
        // An empty tree has most likely had no turn. If it has, the first record is taken.
        let mut turn =
            if saved.is_none() { Turn::default() } else { self.await_turn(&records, FIRST_PATIENCE).await? };
        let mut patience = FIRST_PATIENCE;
        loop {
            let lost = turn.number;
            match self.take_turn(source, turn, &records, first_id).await {
                Err(error) if has_code(&error, Code::Conflict) => {}
                added => return added,
            }
            (turn, first_id) = tokio::try_join!(self.await_turn(&records, patience), open_stream())?;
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
    async fn take_turn(
        &self,
        source: Source<'_>,
        turn: Turn,
        records: &Records<'_>,
        first_id: NodeId,
    ) -> Result<Added> {
        let (plan, mut copy) = (source.plan(), None);
        if let Source::Tree(paths) = source {
            copy = Some((paths, Origins::of(paths.source, records.read(0..turn.number).await?)));
        }
        let Overlap { saved, clash } = match turn.saved {
            Some(tree) => {
                let candidates = candidates::find(&tree, plan, self.progress).await?;
                let copied = copy.as_ref().map(|(paths, origins)| (&paths.ids[..], origins));
                block_in_place(|| overlap::find(plan, candidates, copied))?
            }
            None => Overlap::default(),
        };
        if let (Source::File(_), Some(clash)) = (source, &clash) {
            // While a later turn sends, one lookup may miss a parent and the next find its child.
            ensure!(
                records.count().await? == turn.number,
                Code::Conflict.error("another process has taken this turn")
            );
            bail!(self.refusal(clash));
        }

        let nodes = plan.nodes - saved.len() as u32;
        let ids = number(plan.nodes, saved, first_id);
        let mut record = Record::new((nodes > 0).then_some((first_id, nodes)));
        if let Some((paths, origins)) = &copy {
            let pairs = ids.iter().copied().zip(paths.ids.iter().copied());
            record.note_origins(paths.source, pairs.filter(|&(id, _)| origins.get(id).is_none()));
        }
        if !record.is_empty() {
            records.write(turn.number, &record).await?;
        }
        let events = self.send(plan, &ids, first_id..first_id + u64::from(nodes)).await?;
        Ok(Added { ids, nodes, events, shared_key: clash.map(|clash| clash.key) })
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
