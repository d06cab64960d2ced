//! Where each node of a tree comes from.
//!
//! A copy gives its nodes new ids, and many nodes look alike. So a node is known by its **birth**: the tree that a
//! writer appended it to, and its id there. Files carry births in a column, and each import or copy
//! [records](records) the births of the nodes that it adds. A node without such a record was born where it is,
//! unless a recovery has given records up. Its birth is then unknown.
//!
//! ```text
//! night: 7 ── copy ──> mine: 31 ── export, import ──> open: 90        all three have the birth night-7
//! ```

mod index;
mod name;
mod old_records;
mod pinned;
mod records;

use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use rootline_client::Client;
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId};

pub use self::index::Runs;
use self::index::{Entry, Index};
pub use self::name::{DRAWN_IDS, Name, TreeName};
pub use self::pinned::Pinned;
pub use self::records::{Last, READS_IN_FLIGHT, Record, Records};
use crate::exit::{has_code, is_retryable};
use crate::output::note;

/// Leads from a tree's ids to births.
pub struct Births {
    tree: TreeName,
    recorded: Index,
    /// Those that the records set out to send, in order.
    streams: Vec<Range<NodeId>>,
    /// Where the nodes outside those were born.
    home: TreeName,
}

impl Births {
    /// For nodes that have been read since the tree was pinned, since a record is written before its nodes. They lie on
    /// the paths to the `leaves`, or in a snapshot.
    pub async fn read(client: &Client, pinned: &Pinned, leaves: &[NodeId]) -> Result<Births> {
        let births = Births::of_records(client, pinned).await;
        // A drop takes the tree before its records. So if the tree is still there, none were missing for that reason.
        pinned.confirm(client, leaves.iter().copied()).await?;
        births
    }

    async fn of_records(client: &Client, &Pinned { ref tree, origin, .. }: &Pinned) -> Result<Births> {
        let records = Records::list(client, tree, origin).await?;
        let (all, may_lack_some) = tokio::try_join!(records.read_all(), records.may_lack_some())?;
        let births = Births::new(origin, &all);
        Ok(if may_lack_some { Births { home: births.tree.placeholder(), ..births } } else { births })
    }

    /// The same, or `None` if the records are damaged. That must not keep the nodes from being read.
    pub async fn for_output(
        client: &Client,
        pinned: &Pinned,
        leaves: &[NodeId],
    ) -> Result<Option<Arc<Births>>> {
        match Births::read(client, pinned, leaves).await {
            Ok(births) => Ok(Some(births.into())),
            Err(error) if is_retryable(&error) || has_code(&error, Code::UnknownTree) => Err(error),
            Err(error) => {
                note(format!(
                    "warning: the births are left out, since their records are unreadable: {error:#}"
                ));
                Ok(None)
            }
        }
    }

    fn new(origin: Incarnation, records: &[Record]) -> Births {
        let entries = records.iter().flat_map(|record| Entry::all(record, &record.births));
        let streams = records.iter().filter_map(|record| record.stream);
        let mut streams = Vec::from_iter(streams.map(|(first, nodes)| first..first + u64::from(nodes)));
        streams.sort_unstable_by_key(|ids| ids.start);
        Births { tree: origin.into(), recorded: Index::by_target(entries), streams, home: origin.into() }
    }

    /// If the true birth is unknown, this is the earliest known id, and [`TreeName::is_real`] says so.
    pub fn of(&self, id: NodeId) -> Name {
        let best = self.recorded.at(id).min_by_key(|entry| (!entry.tree.is_real(), entry.turn));
        let here = || Name { tree: if self.was_sent(id) { self.tree } else { self.home }, id };
        best.map_or_else(here, |entry| entry.name_of(id))
    }

    pub fn streams(&self) -> &[Range<NodeId>] {
        &self.streams
    }

    fn was_sent(&self, id: NodeId) -> bool {
        self.streams
            .get(self.streams.partition_point(|ids| ids.end <= id))
            .is_some_and(|ids| ids.contains(&id))
    }
}

/// All that a tree's records say of its nodes: their births, and their ids in the trees and files that they came from.
pub struct Provenance {
    pub births: Births,
    by_source: Index,
    aliases: Index,
    /// Each import or copy knew the births of all that it added.
    pub knows_all_births: bool,
    /// See [`Record::tops`].
    pub tops: Vec<NodeId>,
}

/// A node of the tree that had some id elsewhere. It is not saved if its import was interrupted.
#[derive(Clone, Copy)]
pub struct Bearer {
    pub id: NodeId,
    /// Where it had that id.
    pub source: TreeName,
    /// A release before 0.10.0 recorded this, and may have taken two nodes for one.
    pub is_old: bool,
}

impl Provenance {
    pub fn new(origin: Incarnation, records: &[Record]) -> Provenance {
        let aliases = || records.iter().flat_map(|record| Entry::all(record, &record.aliases));
        let births = records.iter().flat_map(|record| Entry::all(record, &record.births));
        Provenance {
            births: Births::new(origin, records),
            by_source: Index::by_source(births.chain(aliases())),
            aliases: Index::by_target(aliases()),
            tops: records.iter().flat_map(|record| &record.tops).copied().collect(),
            knows_all_births: records.iter().all(Record::has_all_births),
        }
    }

    pub fn tree(&self) -> TreeName {
        self.births.tree
    }

    /// The nodes that had this name's id in a tree that may be this name's.
    pub fn bearers_of(&self, name: Name) -> impl Iterator<Item = Bearer> {
        let entries = self.by_source.at(name.id).filter(move |entry| entry.tree.may_be(name.tree));
        entries.map(move |Entry { tree, run, is_old, .. }| Bearer {
            id: run.target + (name.id - run.source),
            source: *tree,
            is_old: *is_old,
        })
    }

    /// Also the one that it has here.
    pub fn names_of(&self, id: NodeId) -> impl Iterator<Item = Name> {
        let entries = self.births.recorded.at(id).chain(self.aliases.at(id));
        once(Name { tree: self.tree(), id }).chain(entries.map(move |entry| entry.name_of(id)))
    }

    pub fn has_record_of(&self, id: NodeId) -> bool {
        self.births.was_sent(id) || self.names_of(id).count() > 1
    }

    /// False for a node from a file without births, which may stand for a node of any tree.
    pub fn knows_birth_of(&self, id: NodeId) -> bool {
        let birth = self.births.of(id);
        let is_unnamed = birth.id == id && birth.tree == self.tree() && self.births.was_sent(id);
        birth.tree.is_real() && !is_unnamed
    }
}
