//! Checks that the store has kept the other logs in which a slot's nodes have parents.
//!
//! The whole slot waits for this, so it must not wait for a late owner. A mark can also be read, which takes a few requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::bundles::Bundles;
use crate::cluster::Request;
use crate::format::names::LogId;
use crate::format::slot::Mark;
use crate::log::{Keys, Marks, Writer};

/// Marks with more slots than this are not read. Their writers are asked to look, since all who ask share the reads.
const MOST_READS: usize = 24;
/// Writers that have not looked by then are not awaited, once their marks are few enough to be read.
const PATIENCE: Duration = Duration::from_millis(200);

/// All pieces of the slot share the outcome. It may be false only because a slot was collected.
pub async fn are_kept(marks: &Marks, writer: &Writer, keys: &Keys, bundles: &Arc<Bundles>) -> bool {
    let look = || async {
        let unconfirmed = unconfirmed_by_writers(marks, bundles).await;
        try_join_all(Vec::from_iter(unconfirmed.into_iter().map(|mark| keys.has_mark(mark)))).await
    };
    // guard look-at-parents: `!kept.contains(&false)` -> `$ || true`
    let check = async || writer.outlast_stalls(look).boxed().await.is_ok_and(|kept| !kept.contains(&false));
    *marks.are_kept.get_or_init(check).await
}

async fn unconfirmed_by_writers<'a>(marks: &'a Marks, bundles: &Arc<Bundles>) -> Vec<&'a Mark> {
    let (mut left, due) = (BTreeMap::from_iter(&marks.by_log), Instant::now() + PATIENCE);
    let mut reads: usize = left.values().map(|mark| mark.replicas.len()).sum();
    let ask = |&log: &LogId| async move { (log, bundles.ask(log.writer, || Request::ConfirmLog(log)).await) };
    let mut replies =
        FuturesUnordered::from_iter(marks.by_log.keys().filter(|_| reads > MOST_READS).map(ask));
    while let Some((log, reply)) = match reads > MOST_READS {
        true => replies.next().await,
        // guard late-marks-are-read: `due` -> `$ + 100 * PATIENCE`
        false => timeout_at(due, replies.next()).await.ok().flatten(),
    } {
        reads -= reply.ok().and_then(|_| left.remove(&log)).map_or(0, |mark| mark.replicas.len());
    }
    left.into_values().collect()
}
