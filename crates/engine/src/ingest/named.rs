//! Streams that are opened by name, so that writers on several machines can agree on one.
//!
//! Whoever finds the name free opens a stream, and offers it with a conditional write. One offer wins. The
//! others' streams stay empty, since nobody learns their ids. Nobody learns the winner's before the name has a copy,
//! from which it is put back if it is lost.

use std::sync::Arc;

use futures::future::{ready, try_join};
use object_store::path::Path;
use rootline_protocol::{NodeId, Result, Role};

use super::{Ingest, Routed};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::names;
use crate::format::stream_name::StreamName;
use crate::store::{Store, denied};

/// Returns the offer that has won.
async fn claim(store: &Store, path: &Path, offer: NodeId) -> Result<NodeId> {
    let claim = |named: &mut StreamName| {
        named.first_id.get_or_insert(offer);
        Ok(())
    };
    Ok(store.swap(path, claim).await?.first_id.expect("the swap has set it"))
}

impl Ingest {
    pub async fn open_named(self: &Arc<Self>, tree: Arc<Tree>, name: &str) -> Result<Routed<NodeId>> {
        let (store, path, trace) = (&self.storage.store, names::stream_name(tree.id, name), Trace::default());
        let copy = names::stream_name_copies(tree.id).join(name);
        let (named, mut copied) =
            try_join(store.load::<StreamName>(&path, &trace), store.hold::<StreamName>(&copy)).await?;
        let value = match (named.first_id, copied.record.first_id) {
            (Some(first_id), _) => first_id,
            (None, Some(lost)) => claim(store, &path, lost).await?,
            (None, None) => {
                if store.lists(&path).await? && store.load::<StreamName>(&path, &trace).await?.version == 0 {
                    return Err(denied(&path));
                }
                claim(store, &path, self.open_stream(tree.clone()).await?.value).await?
            }
        };
        // This also mends a damaged copy.
        if copied.record.first_id.replace(value).is_none()
            && store.offer_record(&copy, copied, || ready(Ok(()))).await?.is_none()
        {
            claim(store, &copy, value).await?;
        }
        let partition = tree.partition_of(value, &trace).await?.key.number;
        let roster = self.membership.roster();
        let owner = tree.keeper(&roster, Role::Ingest, partition).unwrap_or(&self.membership.me).url.clone();
        Ok(Routed { value, owner, tree: tree.id })
    }
}
