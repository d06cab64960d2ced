//! Checks the keys of many nodes with a scan, which reads neighbouring blocks together.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::ready;
use rootline_protocol::{EventFilter, NodeId, Result};

use super::hits::Hits;
use super::scan::{Scan, Wanted};
use super::sources::Candidates;
use super::survey::Survey;
use crate::lsm::Region;
use crate::query::select::Selector;

const READS_IN_FLIGHT: usize = 256;

impl Survey {
    /// Those of `ids`, which are in order, that have the key. They come in no order.
    pub async fn those_with_key(self: &Arc<Self>, key: &str, ids: Vec<NodeId>) -> Result<Vec<NodeId>> {
        let everywhere = (0..self.tree.partition_count())
            .map(|number| Region::new(self.tree.partition(number), 0..u64::MAX));
        let sources = Candidates::new(self, everywhere.collect(), None).with(Some(ids.clone())).all();
        let no_events = EventFilter { kinds: Some(BTreeSet::new()), ..EventFilter::default() };
        let (key, ids) = (Arc::<str>::from(key), Arc::new(ids));
        let keep = move |found: Vec<Hits>| {
            let nodes = found.iter().flat_map(|hits| hits.rows.ids.iter().zip(hits.rows.payloads.iter()));
            let kept =
                nodes.filter(|(id, payload)| payload.key() == Some(&key) && ids.binary_search(id).is_ok());
            ready(Ok(Vec::from_iter(kept.map(|(&id, _)| id))))
        };
        Scan::new(self, Selector::new(no_events, false), Wanted::All)
            .run(sources, READS_IN_FLIGHT, keep)
            .try_concat()
            .await
    }
}
