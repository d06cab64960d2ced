//! Finds the nodes that have a key, through the index rows.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Result, limits};

use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::rows::Term;

pub async fn find_key(tree: Arc<Tree>, key: &str, trace: &Trace) -> Result<Vec<NodeId>> {
    let range = &Term::key(tree.id, key).rows_from(0);
    let in_partition = |number| {
        let (partition, trace) = (tree.partition(number), trace.fork());
        async move {
            // The first scan only warms the cache while the proof is under way.
            let beside = trace.fork();
            let (proof, _) = tokio::join!(partition.prove(&trace), partition.rows(range, 1, &beside));
            proof?;
            partition.rows(range, limits::KEY_MATCHES + 1, &trace).await
        }
    };
    let rows = try_join_all((0..tree.partition_count()).map(in_partition)).await?.concat();
    if rows.len() > limits::KEY_MATCHES {
        return Err(Code::TooLarge.error(format!("over {} nodes have this key", limits::KEY_MATCHES)));
    }
    Ok(rows.into_iter().map(|[_, _, id]| id).sorted_unstable().collect())
}
