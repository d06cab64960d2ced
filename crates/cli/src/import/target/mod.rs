//! Adds the nodes of a plan that a tree lacks.
//!
//! Imports and copies into one tree take turns, and each [records](Records) its stream before it sends any node:
//!
//! 1. Read the last record. Wait until its stream is whole, or seal it if it stands still.
//! 2. [Compare](comparison) the plan with the tree, to which no earlier turn can add now.
//! 3. Open a stream, and then confirm that the tree and its records are those of 1 and 2.
//! 4. Write the next record. If another process has written it first, go to 1.
//! 5. Send what is missing. If another process has sealed the stream, go to 1.
//!
//! So no node is chosen from a view that lacks an earlier turn's nodes, wherever that turn was stopped. A drop, a restore
//! or a failover shows in 3 if it came before the stream was opened, and otherwise ends that stream.

mod born_here;
mod by_key;
mod by_name;
mod comparison;
mod doubts;
mod lookup;
mod refusals;
mod respelled;
mod saved;
mod tops;
mod upload;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rootline_client::Client;
use rootline_protocol::{COPIED_IDS, Code, CopiedIds, NodeId};
use tokio::time::{Instant, sleep};

use self::by_name::Changed;
use self::comparison::Comparison;
pub use self::lookup::Lookup;
use self::refusals::{Refusal, Why};
use self::saved::count_saved;
pub use self::tops::add_recorded_tops;
use super::{Options, Paths, Plan, Progress, SourceArgs};
use crate::births::{DRAWN_IDS, Last, Name, Pinned, Provenance, Record, Records, TreeName};
use crate::exit::has_code;
use crate::output::note;

/// How long another turn may save nothing before it is taken for stopped. It doubles with each turn that is lost, so
/// that slow processes do not stop one another for ever.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);
const LONGEST_PATIENCE: Duration = Duration::from_secs(128);
const POLL: Duration = Duration::from_millis(200);

pub struct Target<'a> {
    pub client: &'a Client,
    pub tree: &'a str,
    pub stated: SourceArgs,
    pub progress: &'a Progress,
}

#[derive(Clone, Copy)]
pub enum Source<'a> {
    File(&'a Plan, &'a Options),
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
    shared_key: Option<String>,
}

impl Added {
    pub fn warn_of_shared_key(&self, tree: &str) {
        if let Some(key) = &self.shared_key {
            note(format!(
                "warning: {tree} also has other nodes with these nodes' keys, such as {key:?}; name such nodes by id"
            ));
        }
    }
}

struct Turn<'a> {
    pinned: Pinned,
    /// Of the earlier turns.
    records: Records<'a>,
    last: Option<Last>,
    /// The tree, once those have ended.
    saved: Option<Lookup>,
}

/// What the tree has of a plan.
struct Found {
    /// By position.
    partners: Vec<Option<NodeId>>,
    /// See [`Comparison::source`].
    source: Option<TreeName>,
    shared_key: Option<String>,
}

impl<'a> Target<'a> {
    /// Creates the tree if need be, unless the plan was made by looking at it as `seen`.
    pub async fn add(&self, source: Source<'_>, seen: Option<Pinned>) -> Result<Added> {
        let Target { client, tree, .. } = *self;
        let records_tree = Records::tree_of(tree)?;
        let pinned = match seen {
            Some(seen) => seen.confirm(client, []).await.map(|()| seen)?,
            None => {
                client.create_tree(tree, None).await?;
                Pinned::new(client, tree).await?
            }
        };
        client.create_tree(&records_tree, None).await?;
        let (mut turn, mut patience) = (self.await_turn(&pinned, FIRST_PATIENCE).await?, FIRST_PATIENCE);
        loop {
            let lost = turn.records.count();
            match self.take_turn(source, turn).await {
                Err(error) if has_code(&error, Code::Conflict) => {}
                added => return added,
            }
            pinned.confirm(client, []).await?;
            turn = self.await_turn(&pinned, patience).await?;
            ensure!(
                turn.records.count() > lost,
                "the tree {records_tree} has lost records of earlier turns, as after a failover; run the same command again"
            );
            patience = LONGEST_PATIENCE.min(patience * 2);
        }
    }

    async fn await_turn(&self, pinned: &Pinned, patience: Duration) -> Result<Turn<'a>> {
        let records = Records::list(self.client, self.tree, pinned.origin).await?;
        let last = records.last().await?;
        if let Some((first_id, nodes)) = last.and_then(|last| last.stream) {
            self.settle(first_id, nodes as usize, patience).await?;
        }
        let saved = Lookup::open(self.client, self.tree).await?;
        Ok(Turn { pinned: pinned.clone(), records, last, saved })
    }

    /// Returns once an earlier turn's stream can take no more nodes.
    async fn settle(&self, first_id: NodeId, nodes: usize, patience: Duration) -> Result<()> {
        self.progress.begin("Waiting", nodes as u64);
        let (mut saved, mut since) = (0, Instant::now());
        while since.elapsed() < patience {
            match count_saved(self.client, self.tree, nodes, |place| first_id + place as u64).await? {
                all if all == nodes => return Ok(()),
                more if more > saved => (saved, since) = (more, Instant::now()),
                _ => {}
            }
            self.progress.bar.set_position(saved as u64);
            sleep(POLL).await;
        }
        match self.client.seal(self.tree, first_id).await {
            // The tree was restored to a time before the stream was opened.
            Err(error) if error.code == Code::BadRequest => Ok(()),
            sealed => Ok(sealed.map(drop)?),
        }
    }

    /// Fails with a conflict if another process has taken this turn, or has ended it.
    async fn take_turn(&self, source: Source<'_>, turn: Turn<'_>) -> Result<Added> {
        let (plan, number) = (source.plan(), turn.records.count());
        let needs_records = turn.saved.is_some() && !plan.ids.is_empty();
        let records = if needs_records { turn.records.read_all().await? } else { Vec::new() };
        let provenance = Provenance::new(turn.pinned.origin, &records);
        drop(records);
        let found = match &turn.saved {
            Some(tree) => self.compare(tree, &turn.records, &provenance, source).await,
            None => Ok(Found { partners: vec![None; plan.nodes as usize], source: None, shared_key: None }),
        };
        if found.as_ref().is_err_and(|error| error.is::<Refusal>()) {
            turn.pinned.confirm(self.client, []).await?;
            self.confirm_records(&turn).await?;
        }
        let is_of_a_tree = matches!(source, Source::Tree(_));
        let Found { partners, source, shared_key } = found?;

        let nodes = partners.iter().filter(|partner| partner.is_none()).count() as u32;
        // A closed tree opens no stream.
        let first_id = if nodes > 0 { self.client.open_stream(self.tree).await? } else { 0 };
        turn.pinned.confirm(self.client, partners.iter().flatten().copied()).await?;
        // An edge list that adds nothing writes no record, and relies on none.
        if nodes > 0 || !plan.ids.is_empty() {
            self.confirm_records(&turn).await?;
        }
        let (mut new_ids, sent) = (first_id.., first_id..first_id + u64::from(nodes));
        let ids =
            Vec::from_iter(partners.into_iter().filter_map(|partner| partner.or_else(|| new_ids.next())));
        let copied = match is_of_a_tree {
            true => Vec::from_iter((nodes > 0).then(|| (COPIED_IDS, CopiedIds(sent.clone())))),
            false => born_here::among(self.client, plan, &ids, &sent).await,
        };
        let source = Some(plan.tree).filter(|tree| tree.is_real()).or(source);
        let source = source.unwrap_or_else(|| provenance.tree().of_file_in(number.into()));
        let record = Record {
            turn: number,
            tops: plan.tops.iter().map(|&top| ids[top as usize]).filter(|id| sent.contains(id)).collect(),
            copied,
            stream: (nodes > 0).then_some((first_id, nodes)),
            ..new_names(plan, source, &ids, &sent, &provenance)
        };
        if !record.is_empty() {
            turn.records.write(&record, turn.last.map(|last| last.id)).await?;
        }
        drop((record, provenance));
        let events = self.send(plan, &ids, sent).await?;
        Ok(Added { ids, nodes, events, shared_key })
    }

    /// Fails with a conflict unless the records are still those that the turn began with.
    async fn confirm_records(&self, turn: &Turn<'_>) -> Result<()> {
        let now = Records::list(self.client, self.tree, turn.pinned.origin).await?;
        let are_same = now.count() == turn.records.count() && now.last().await? == turn.last;
        ensure!(are_same, Code::Conflict.error("another process has taken this turn"));
        Ok(())
    }

    async fn compare(
        &self,
        tree: &Lookup,
        records: &Records<'_>,
        provenance: &Provenance,
        source: Source<'_>,
    ) -> Result<Found> {
        let plan = source.plan();
        let mut comparison = Comparison::new(tree, provenance, plan, self.progress)?;
        let changed = comparison.pair_by_name().await?;
        comparison.pair_by_key().await?;
        // An edge list goes by its keys, and needs no record.
        if !plan.ids.is_empty()
            && comparison.partners.contains(&None)
            && !self.stated.is_unrelated()
            && records.may_lack_some().await?
        {
            let unrecorded = tree.count_outside(provenance.births.streams()).await?;
            ensure!(unrecorded == 0, Refusal::lost_records(self.tree, &records.tree, unrecorded));
        }
        if !self.stated.settles_doubts() {
            let copied = if let Source::Tree(paths) = source { Some(&paths.tree[..]) } else { None };
            comparison.refuse_doubts(copied).await?;
        }
        // This comes after the doubts, since a node whose parent is in doubt seems to have another.
        if let Some(Changed { position, id, difference }) = changed {
            return comparison.refuse(position, id, Why::SameNode(difference));
        }
        if let Source::File(_, options) = source
            && plan.births.is_empty()
            && let Some(respelled) =
                respelled::find(tree, plan, &comparison.partners, options, self.progress).await?
        {
            bail!(Refusal::respelled(self.tree, &respelled));
        }
        let shared_key = if plan.ids.is_empty() { None } else { comparison.shared_key().await? };
        Ok(Found { partners: comparison.partners, source: comparison.source, shared_key })
    }
}

/// The births and aliases of the plan's nodes that the tree has yet to record. They have the `ids` there, and the
/// plan's own ids are those of the `source`.
fn new_names(
    plan: &Plan,
    source: TreeName,
    ids: &[NodeId],
    sent: &Range<NodeId>,
    known: &Provenance,
) -> Record {
    let mut record = Record::default();
    let is_new = |id, name| known.names_of(id).all(|other| other != name);
    for (position, (&own_id, &id)) in plan.ids.iter().zip(ids).enumerate() {
        let (own, is_sent) = (Name { tree: source, id: own_id }, sent.contains(&id));
        let earliest =
            (is_sent && DRAWN_IDS.contains(&own_id)).then(|| Name { tree: source.placeholder(), ..own });
        let birth = plan.birth(position).or(earliest);
        if let Some(birth) = birth {
            if is_sent || (birth.tree.is_real() && !known.births.of(id).tree.is_real()) {
                record.births.push(id, birth);
            } else if is_new(id, birth) {
                record.aliases.push(id, birth);
            }
        }
        if birth != Some(own) && is_new(id, own) {
            record.aliases.push(id, own);
        }
    }
    let parents = plan.outside.iter().map(|&(own_id, id)| (id, Name { tree: source, id: own_id }));
    parents.filter(|&(id, own)| is_new(id, own)).for_each(|(id, own)| record.aliases.push(id, own));
    record
}
