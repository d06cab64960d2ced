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
mod appended;
mod candidates;
mod fitting;
mod lineage;
mod lookup;
mod origins;
mod overlap;
mod pairing;
mod records;
mod refusals;
mod respelled;
mod roots;
mod side;
mod sources;
mod translation;
mod unseen;
mod upload;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

pub(super) use self::ancestors::recorded_paths;
pub use self::lookup::Lookup;
pub(super) use self::origins::DRAWN_IDS;
use self::origins::Origins;
use self::overlap::Overlap;
use self::records::{Record, Records, Sequel, file_source, runs_of_pairs, saved_nodes};
use self::roots::Likeness;
use super::options::SourceTree;
use super::{Options, Paths, Plan, Progress};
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
    File(&'a Plan, &'a Options),
    /// Its ids name its nodes.
    Tree(&'a Paths),
}

impl<'a> Source<'a> {
    fn plan(self) -> &'a Plan {
        match self {
            Source::File(plan, _) => plan,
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
        let (plan, mut origins) = (source.plan(), Origins::default());
        if turn.saved.is_some() && !plan.ids.is_empty() {
            origins = Origins::read(self.client, self.tree, records.read(0..turn.number).await?).await?;
        }
        let overlap = self.compare(source, &turn, &mut origins).await?;
        // Unless it writes a record, it must see that no later turn has been sending while it looked.
        let check_turn = async || {
            let taken = Code::Conflict.error("another process has taken this turn");
            ensure!(records.count().await? == turn.number, taken);
            Ok(())
        };
        if let Some(refusal) = self.refusal(source, &turn, &overlap).await? {
            check_turn().await?;
            bail!(refusal);
        }

        let nodes = plan.nodes - overlap.saved.len() as u32;
        // A closed tree opens no stream.
        let first_id = if nodes > 0 { self.client.open_stream(self.tree).await? } else { 0 };
        let ids = number(plan.nodes, overlap.saved, first_id);
        let mut record = Record::new((nodes > 0).then_some((first_id, nodes)));
        let pairs = || {
            let mut skipped = overlap.skip_record.iter().copied().peekable();
            let pairs = (0..).zip(ids.iter().copied().zip(plan.ids.iter().copied()));
            pairs.filter(move |(position, _)| skipped.next_if_eq(position).is_none()).map(|(_, pair)| pair)
        };
        record.note_origins(overlap.source.unwrap_or(file_source(turn.number)), pairs());
        let begins_copy = turn.number == 0 && turn.saved.is_none() && !plan.ids.is_empty();
        let copies_original = origins.source_is_original();
        let sent = first_id..first_id + u64::from(nodes);
        let appended = runs_of_pairs(
            pairs().filter(|(id, own)| sent.contains(id) && origins.was_appended_to_copy(*own)),
        );
        record.sequel =
            Sequel { begins_copy, copies_original, appended, inherited: origins.inherit(pairs()) };
        drop(origins);
        if !record.is_empty() {
            records.write(turn.number, &record).await?;
        } else if !plan.ids.is_empty() {
            check_turn().await?;
        }
        let events = self.send(plan, &ids, sent).await?;
        Ok(Added { ids, nodes, events, shared_key: overlap.clash.map(|clash| clash.key) })
    }

    async fn compare(&self, source: Source<'_>, turn: &Turn, origins: &mut Origins) -> Result<Overlap> {
        let paths = if let Source::Tree(paths) = source { Some(paths) } else { None };
        let (plan, copied) = (source.plan(), paths.map(|paths| paths.source));
        if let Some(paths) = paths {
            origins.relate_to(self.client, self.tree, paths).await?;
        }
        let Some(tree) = &turn.saved else { return Ok(Overlap { source: copied, ..Overlap::default() }) };
        match source {
            Source::File(_, options) => self.compare_file(tree, plan, origins, options.source).await,
            Source::Tree(paths) => {
                let mut overlap = self.overlap(tree, plan, origins, copied).await?;
                if overlap.is_unrelated {
                    overlap.record_foreign_guesses();
                }
                if overlap.twins.is_none() {
                    overlap.twins = unseen::find(self.client, paths, &overlap.by_look, self.progress).await?;
                }
                Ok(overlap)
            }
        }
    }

    /// Where the file alone leaves a doubt, its source is asked.
    async fn compare_file(
        &self,
        tree: &Lookup,
        plan: &Plan,
        origins: &mut Origins,
        stated: Option<SourceTree>,
    ) -> Result<Overlap> {
        if stated == Some(SourceTree::Same) {
            origins.take_all_for_ours();
        }
        let mut overlap = self.overlap(tree, plan, origins, None).await?;
        let mut roots_go_by_look = stated == Some(SourceTree::Other);
        // A key names a node, unless the file is known to leave out the roots that its tree had before.
        let mut roots_go_by_key = !plan.is_a_later_export;
        if stated.is_none() && overlap.is_in_doubt() {
            let sources = sources::find(self.client, plan).await?;
            if !sources.is_empty() && origins.identify(self.client, self.tree, &sources).await? {
                drop(overlap);
                overlap = self.overlap(tree, plan, origins, None).await?;
            }
            roots_go_by_look = sources::are_whole_in(self.client, &sources, plan).await?;
            // What tells the saved twins apart is then not the source's.
            if roots_go_by_look && origins.source_is_original() {
                overlap.record_foreign_guesses();
            }
            roots_go_by_key |= !sources.is_empty();
        }
        // Single paths of many trees are often gathered in one.
        roots_go_by_look |= plan.is_a_path_file;
        overlap
            .roots
            .take_if(|(likeness, _)| roots_go_by_look || (roots_go_by_key && *likeness == Likeness::SameKey));
        Ok(overlap)
    }

    async fn overlap(
        &self,
        tree: &Lookup,
        plan: &Plan,
        origins: &Origins,
        copied: Option<Incarnation>,
    ) -> Result<Overlap> {
        let find = |candidates| block_in_place(|| overlap::find(plan, candidates, origins, copied));
        let candidates = candidates::find(tree, plan, self.progress).await?;
        match (candidates.is_whole, find(candidates)?) {
            (
                false,
                Overlap { twins: Some(_), .. } | Overlap { roots: Some((Likeness::Unrecorded, _)), .. },
            ) => find(candidates::scan(tree, plan, true, self.progress).await?),
            (_, overlap) => Ok(overlap),
        }
    }

    async fn refusal(&self, source: Source<'_>, turn: &Turn, overlap: &Overlap) -> Result<Option<String>> {
        let (tree, plan) = (self.tree, source.plan());
        Ok(match (overlap, source, &turn.saved) {
            (Overlap { clash: Some(clash), .. }, Source::File(..), _) => {
                Some(refusals::clash(tree, plan, clash))
            }
            (Overlap { twins: Some(twins), .. }, ..) => Some(refusals::twins(tree, plan, twins)),
            (Overlap { roots: Some((_, roots)), .. }, ..) => Some(refusals::roots(tree, plan, roots)),
            (_, Source::File(_, options), Some(saved)) => {
                let found = respelled::find(saved, plan, &overlap.saved, options, self.progress).await?;
                found.map(|respelled| refusals::respelled(tree, &respelled))
            }
            _ => None,
        })
    }
}

/// The id for each position. Those that are not `saved` count up from `first_id`.
fn number(nodes: u32, saved: Vec<(u32, NodeId)>, first_id: NodeId) -> Vec<NodeId> {
    let (mut saved, mut new_ids) = (saved.into_iter().peekable(), first_id..);
    let id = |position| saved.next_if(|&(at, _)| at == position).map(|(_, id)| id).or_else(|| new_ids.next());
    (0..nodes).filter_map(id).collect()
}
