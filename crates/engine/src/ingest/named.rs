//! Streams that are opened by name, so that writers on several machines can agree on one.
//!
//! Whoever finds the name free opens a stream, and offers it with a conditional write. One offer wins. The
//! others' streams stay empty, since nobody learns their ids.

use std::sync::Arc;

use rootline_protocol::{NodeId, Result, Role};

use super::{Ingest, Routed};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::names;
use crate::format::stream_name::StreamName;

impl Ingest {
    pub async fn open_named(self: &Arc<Self>, tree: Arc<Tree>, name: &str) -> Result<Routed<NodeId>> {
        let (store, path, trace) = (&self.storage.store, names::stream_name(tree.id, name), Trace::default());
        let mut first_id = store.load::<StreamName>(&path, &trace).await?.first_id;
        if first_id.is_none() {
            let offer = self.open_stream(tree.clone()).await?.value;
            let claim = |named: &mut StreamName| {
                named.first_id.get_or_insert(offer);
                Ok(())
            };
            first_id = store.swap(&path, claim).await?.first_id;
        }
        let value = first_id.expect("the swap has set it");
        let partition = tree.partition_of(value, &trace).await?.key.number;
        let roster = self.membership.roster();
        let owner = tree.keeper(&roster, Role::Ingest, partition).unwrap_or(&self.membership.me).url.clone();
        Ok(Routed { value, owner, tree: tree.id })
    }
}
