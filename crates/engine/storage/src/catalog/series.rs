//! Ends all of a tree's streams at once, so that ids which the tree has lost are not given out again.
//!
//! Suppose that a stream had saved its ids up to 9, and that the tree is put back to when it had reached 5. If it stayed
//! open, a job that finds it by its name would save other nodes as 6 to 9. Anyone who holds the old 7 would then mean the new one.
//!
//! So the descriptor names a **series**, and each stream belongs to the series in which it was opened. A restore or a
//! recovery draws a new series. An owner treats the streams of any other as sealed.
//!
//! Nodes may start after a failover before anyone has run a recovery. If the store has a note of that rollback, owners treat
//! the streams that were named before it in the same way. Any other stream has one writer, which knows what it has sent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use rootline_macros::boxed;
use rootline_protocol::{Code, NodeId, Result, copies_target};

use super::Tree;
use super::ties::LOOKUPS_IN_FLIGHT;
use crate::base::{Flights, Trace, id};
use crate::format::descriptor::{Banks, Descriptor};
use crate::format::life::Appends;
use crate::format::names;
use crate::format::stream_name::StreamName;

/// The streams that had a name at the time of a rollback's note, by [`id::stream_start`].
type Named = Arc<BTreeSet<NodeId>>;

#[derive(Default)]
pub(super) struct EarlierNames {
    known: parking_lot::Mutex<Option<(SystemTime, Named)>>,
    reads: Flights<SystemTime, Named>,
}

/// A tree's records of copies keep theirs. Their ids only count the turns of imports, which must go on, and nobody holds one.
pub fn has_streams_to_end(name: &str, descriptor: &Descriptor) -> bool {
    descriptor.life.appends != Appends::Closed && copies_target(name).is_none()
}

impl Tree {
    /// Begins a new series, unless another has begun since the `ended` one. An owner learns of it at the latest when it next
    /// takes a partition over.
    pub async fn end_series(&self, ended: u64) -> Result<()> {
        let next = self.storage.runtime.random();
        let end = |descriptor: &mut Descriptor| {
            if descriptor.series == ended && has_streams_to_end(&self.name, descriptor) {
                descriptor.end_streams(next, &Banks::default());
            }
            Ok(())
        };
        self.change_despite_races(&end).await
    }

    /// False spares an owner the look for a note. An owner that comes after a rollback has read the descriptor since.
    pub fn may_have_names(&self) -> bool {
        !self.never_had_names.load(SeqCst)
    }

    /// Before a stream is given a name.
    pub async fn allow_names(&self) -> Result<()> {
        let allow = |descriptor: &mut Descriptor| {
            descriptor.never_had_names = false;
            Ok(())
        };
        if self.may_have_names() { Ok(()) } else { self.change_despite_races(&allow).await }
    }

    /// Whether the stream with this `id` has ended, because it had a name when a rollback was noted.
    #[boxed]
    pub async fn has_ended_by_name(self: &Arc<Self>, id: NodeId) -> Result<bool> {
        let rollback = self.storage.last_rollback().await?;
        let Some(rollback) = rollback.filter(|_| has_streams_to_end(&self.name, &self.descriptor())) else {
            return Ok(false);
        };
        let (known, tree) = (self.earlier_names.known.lock().clone(), self.clone());
        let read = move |_| async move {
            let named = Arc::new(tree.streams_named_by(rollback).await?);
            *tree.earlier_names.known.lock() = Some((rollback, named.clone()));
            Ok(named)
        };
        let named = match known {
            Some((time, named)) if time == rollback => named,
            _ => {
                self.earlier_names.reads.run(&self.storage.runtime, rollback, &Trace::default(), read).await?
            }
        };
        Ok(named.contains(&id::stream_start(id)))
    }

    async fn streams_named_by(&self, time: SystemTime) -> Result<BTreeSet<NodeId>> {
        let store = &self.storage.store;
        let (names, copies) = try_join(
            store.list(&names::stream_names(self.id)),
            store.list(&names::stream_name_copies(self.id)),
        )
        .await?;
        let earlier =
            names.into_iter().chain(copies).filter(|name| SystemTime::from(name.last_modified) <= time);
        let read = async |name: ObjectMeta| match store
            .load::<StreamName>(&name.location, &Trace::default())
            .await
        {
            // Each name is stored twice.
            Err(damage) if damage.code == Code::Corrupt => Ok(None),
            named => named.map(|named| named.first_id.map(id::stream_start)),
        };
        let named: Vec<_> = stream::iter(earlier).map(read).buffered(LOOKUPS_IN_FLIGHT).try_collect().await?;
        Ok(named.into_iter().flatten().collect())
    }
}
