//! Gives an SQL query its snapshot, its memory and its time. The engine does not evaluate it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use rootline_protocol::sql::NARROW_IT;
use rootline_protocol::{Code, Result};
use tokio::time::{Instant, timeout};

use super::tables::Tables;
use crate::admission::{Class, Need};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::query::Queries;

/// What one attempt at a query may use.
pub struct Evaluator {
    pub tables: Arc<Tables>,
    /// In bytes.
    pub memory: u64,
    pub largest_answer: u64,
}

/// Gives the answer's bytes, or `None` if the memory is too little. It stops all its work when its future is dropped.
pub type Evaluate<'a> = &'a (dyn Fn(Evaluator) -> BoxFuture<'static, Result<Option<Vec<Bytes>>>> + Sync);

/// Most queries need little memory, so several run at once. One that needs more starts again, and runs alone.
pub async fn sql(queries: &Arc<Queries>, tree: Arc<Tree>, evaluate: Evaluate<'_>) -> Result<Vec<Bytes>> {
    let (limits, admission) = (&queries.limits, Arc::new(queries.limits.admission(Class::Sql)));
    let snapshot = tree.snapshot(&Trace::default()).await?;
    let tables = Arc::new(Tables::new(queries, tree, snapshot, &admission));
    // The rest of the deadline is for waiting, which is worth a retry.
    let time = queries.deadline * 5 / 6;
    let ([first, most], mut spent) = (limits.process_bytes, Duration::ZERO);
    for memory in [first].into_iter().chain((most > first).then_some(most)) {
        let turn = admission.queue(Need::Process).take(admission.standing.caller, memory);
        let _memory = admission.admit_after(turn).await;
        let evaluator = Evaluator { tables: tables.clone(), memory, largest_answer: limits.largest_answer };
        let late = |_| Code::TooLarge.error(format!("the query did not end within {time:?}. {NARROW_IT}"));
        let began = Instant::now();
        if let Some(answer) =
            timeout(time.saturating_sub(spent), evaluate(evaluator)).await.map_err(late)??
        {
            return Ok(answer);
        }
        spent += began.elapsed();
        // Those that this one now waits for may need its place.
        admission.leave();
    }
    Err(Code::TooLarge.error(format!(
        "the query needs more than the {} MiB that this node's --memory leaves it. {NARROW_IT}",
        most >> 20
    )))
}
