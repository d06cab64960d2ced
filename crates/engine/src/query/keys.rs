//! Finds the nodes that have a key, through the index rows.

use std::sync::Arc;

use futures::future::try_join_all;
use rootline_protocol::{Code, NodeId, Result, limits};

use super::Queries;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::rows::{Row, Term};

/// A key is light if no partition has this many nodes with it.
const FEW_ROWS: usize = 256;
/// A scan takes up to its limit from each of a partition's files, of which there are about this many.
const FILES: usize = 16;

pub async fn find_key(queries: &Queries, tree: Arc<Tree>, key: &str, trace: &Trace) -> Result<Vec<NodeId>> {
    let (term, admission) = (Term::key(tree.salt, key), queries.scans.admission());
    let range = &term.rows_from(0);
    let first_rows = |number| {
        let (partition, trace) = (tree.partition(number), trace.fork());
        async move {
            // The first scan only warms the cache while the proof is under way.
            let beside = trace.fork();
            let (proof, _) = tokio::join!(partition.prove(&trace), partition.rows(range, 1, &beside));
            proof?;
            Result::<_>::Ok((partition.rows(range, FEW_ROWS, &trace).await?, partition))
        }
    };
    let (mut ids, many_rows) = (Vec::new(), FEW_ROWS.max(admission.most_bytes() / FILES / size_of::<Row>()));
    for (mut rows, partition) in try_join_all((0..tree.partition_count()).map(first_rows)).await? {
        let mut limit = FEW_ROWS;
        loop {
            ids.extend(rows.iter().map(|&[_, _, id]| id));
            if ids.len() > limits::KEY_MATCHES {
                return Err(Code::TooLarge.error(format!("over {} nodes have this key", limits::KEY_MATCHES)));
            }
            let Some(&[_, _, last]) = rows.get(limit - 1) else { break };
            limit = many_rows.min(8 * limit);
            admission.hold(size_of_val(&ids[..]) + FILES * limit * size_of::<Row>()).await?;
            tokio::task::yield_now().await;
            rows = partition.rows(&term.rows_from(last + 1), limit, trace).await?;
        }
    }
    ids.sort();
    ids.shrink_to_fit();
    Ok(ids)
}
