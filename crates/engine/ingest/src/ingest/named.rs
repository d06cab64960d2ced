//! Streams that are opened by name, so that writers on several machines can agree on one.
//!
//! Whoever finds the name free opens a stream, and offers it with a conditional write. One offer wins. The
//! others' streams stay empty, since nobody learns their ids. Nobody learns the winner's before the name has a copy,
//! from which it is put back if it is lost or damaged. Where the two differ, the copy decides.
//!
//! An offer may land in a store that has gone back to before its stream was opened. It is **void**, and the name free.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{join, ready};
use object_store::path::Path;
use rootline_protocol::{Code, NodeId, Result, Role};

use super::numbering::Numbering;
use super::{Ingest, Routed};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::cluster::Command;
use crate::format::names;
use crate::format::stream_name::StreamName;
use crate::lsm::View;
use crate::store::{Store, denied};

/// Returns the offer that has won. One of the `void` ones gives way.
async fn claim(store: &Store, path: &Path, offer: NodeId, void: &[NodeId]) -> Result<NodeId> {
    let claim = |named: &mut StreamName| {
        named.first_id.take_if(|first_id| void.contains(first_id));
        // guard first-offer-wins: `.get_or_insert(offer)` -> `= Some(offer)`
        named.first_id.get_or_insert(offer);
        Ok(())
    };
    Ok(store.swap(path, claim).await?.first_id.expect("the swap has set it"))
}

/// False proves that the tree had no such stream when the call began.
async fn was_opened(tree: &Arc<Tree>, first_id: NodeId, trace: &Trace) -> Result<bool> {
    let Some(partition) = tree.find_partition(first_id, trace).await? else { return Ok(false) };
    let is_in = async |view: Arc<View>| {
        let numbering = Numbering::new(tree.clone(), partition.clone(), view.streams());
        Result::<_>::Ok(numbering.first_id(first_id).await? == Some(first_id))
    };
    Ok(is_in(partition.view(trace).await?).await? || is_in(partition.prove(trace).await?).await?)
}

impl Ingest {
    pub async fn open_named(self: &Arc<Self>, tree: Arc<Tree>, name: &str) -> Result<Routed<NodeId>> {
        let (store, path, trace) = (&self.storage.store, names::stream_name(tree.id, name), Trace::default());
        let copy = names::stream_name_copies(tree.id).join(name);
        let (named, copied) =
            join(store.load::<StreamName>(&path, &trace), store.hold::<StreamName>(&copy)).await;
        let mut copied = copied?;
        let mut named = match named {
            Err(error) if error.code == Code::Corrupt && copied.record.first_id.is_some() => {
                store.mend(&path, &copied.record).await?;
                store.load(&path, &trace).await?
            }
            named => named?,
        };
        let mut void = Vec::new();
        for first_id in BTreeSet::from_iter(named.first_id.into_iter().chain(copied.record.first_id)) {
            if !was_opened(&tree, first_id, &trace).await? {
                void.push(first_id);
            }
        }
        named.first_id.take_if(|first_id| void.contains(first_id));
        copied.record.first_id.take_if(|first_id| void.contains(first_id));
        let mut value = match (named.first_id, copied.record.first_id) {
            (Some(first_id), copied) => copied.unwrap_or(first_id),
            (None, Some(lost)) => claim(store, &path, lost, &void).await?,
            (None, None) if !tree.life().pruned.is_empty() => {
                let message =
                    format!("{} is closed, and its pruning has removed the names of its streams", tree.name);
                return Err(Code::Removed.error(message));
            }
            (None, None) => {
                if store.lists(&path).await? && store.load::<StreamName>(&path, &trace).await?.version == 0 {
                    return Err(denied(&path));
                }
                let offer = self.open_stream(tree.clone()).await?.value;
                // guard names-are-announced: drop
                tree.allow_names().await?;
                claim(store, &path, offer, &void).await?
            }
        };
        // This also mends a damaged copy.
        if copied.record.first_id.replace(value).is_none()
            && !store.offer_record(&copy, copied, || ready(Ok(()))).await?
        {
            value = claim(store, &copy, value, &void).await?;
        }
        // Its owner may have taken it up before the rollback was noted.
        // guard late-notes-seal-named-streams: if $ && false
        if tree.has_ended_by_name(value).await? {
            self.route(tree.clone(), Command::Seal { first_id: value }).await?;
        }
        let partition = tree.partition_of(value, &trace).await?.key.number;
        let roster = self.membership.roster();
        let owner = tree.keeper(&roster, Role::Ingest, partition).unwrap_or(&self.membership.me).url.clone();
        Ok(Routed { value, owner, tree: tree.id })
    }
}
