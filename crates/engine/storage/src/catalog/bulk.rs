//! Visits the blocks of many nodes at once, in all the partitions that hold them.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{NodeId, Result};

use super::Tree;
use crate::base::{Trace, id};
use crate::lsm::{Visit, Visitor};

impl Tree {
    /// `wanted` gives committed nodes in any order. It runs away from the I/O threads, since they may be millions.
    pub async fn visit_blocks<N, F>(
        self: &Arc<Self>,
        wanted: impl FnOnce() -> Vec<(NodeId, N)> + Send + 'static,
        visitor: Visitor<F>,
    ) -> Result<()>
    where
        N: Send + Sync + 'static,
        F: Fn(&[Visit<N>]) -> Result<()> + Send + Sync + 'static,
    {
        let (runtime, visitor) = (&self.storage.runtime, Arc::new(visitor));
        let visit_bank = |mut wanted: Vec<(NodeId, N)>| {
            let (tree, visitor) = (self.clone(), visitor.clone());
            runtime.spawn_child(async move {
                let (partition, work) =
                    (tree.partition_of(wanted[0].0, &Trace::default()).await?, size_of_val(&wanted[..]));
                let sort = move || {
                    wanted.sort_unstable_by_key(|(id, _)| *id);
                    wanted
                };
                partition.visit_blocks(tree.storage.runtime.compute(work, sort).await, visitor).await
            })
        };
        let banks = runtime.compute(usize::MAX, || by_bank(wanted())).await;
        try_join_all(banks.into_iter().map(visit_bank).collect_vec()).await.map(drop)
    }
}

fn by_bank<N>(wanted: Vec<(NodeId, N)>) -> Vec<Vec<(NodeId, N)>> {
    let mut counts = vec![0; usize::from(id::bank(NodeId::MAX)) + 1];
    wanted.iter().for_each(|(id, _)| counts[usize::from(id::bank(*id))] += 1);
    let mut banks = counts.into_iter().map(Vec::with_capacity).collect_vec();
    wanted.into_iter().for_each(|node| banks[usize::from(id::bank(node.0))].push(node));
    banks.retain(|bank| !bank.is_empty());
    banks
}
