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

impl Target<'_> {
    /// Creates the tree if need be.
    pub async fn add(&self, source: Source<'_>) -> Result<Added> {
        let records = Records::open(self.client, self.tree).await?;
        let (mut patience, mut known_turns) = (FIRST_PATIENCE, 0);
        loop {
            let turn = records.count().await?;
            ensure!(turn >= known_turns, "the tree {} has lost records of earlier turns", records.tree);
            let needed = if let Source::Tree(_) = source { turn } else { turn.min(1) };
            let earlier = records.read(turn - needed..turn).await?;
            if let Some((first_id, nodes)) = earlier.last().and_then(|last| last.stream) {
                self.settle(first_id, nodes, patience).await?;
            }
            match self.take_turn(source, earlier, (&records, turn)).await {
                Err(error) if has_code(&error, Code::Conflict) => {
                    (patience, known_turns) = (LONGEST_PATIENCE.min(patience * 2), turn + 1);
                }
                added => return added,
            }
        }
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
        earlier: Vec<Record>,
        (records, turn): (&Records<'_>, u32),
    ) -> Result<Added> {
        let (plan, paths) =
            (source.plan(), if let Source::Tree(paths) = source { Some(paths) } else { None });
        let copy = paths.map(|paths| (paths, Origins::of(paths.source, earlier)));
        let Overlap { saved, clash } = match Lookup::open(self.client, self.tree).await? {
            Some(tree) => {
                let candidates = candidates::find(&tree, plan, self.progress).await?;
                let copied = copy.as_ref().map(|(paths, origins)| (&paths.ids[..], origins));
                block_in_place(|| overlap::find(plan, candidates, copied))?
            }
            None => Overlap::default(),
        };
        if let (Source::File(_), Some(clash)) = (source, &clash) {
            bail!(self.refusal(clash));
        }

        let nodes = plan.nodes - saved.len() as u32;
        let first_id = if nodes > 0 { self.client.open_stream(self.tree).await? } else { 0 };
        let ids = number(plan.nodes, saved, first_id);
        let mut record = Record::new((nodes > 0).then_some((first_id, nodes)));
        if let Some((paths, origins)) = &copy {
            let pairs = ids.iter().copied().zip(paths.ids.iter().copied());
            record.note_origins(paths.source, pairs.filter(|&(id, _)| origins.get(id).is_none()));
        }
        if !record.is_empty() {
            records.write(turn, &record).await?;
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
