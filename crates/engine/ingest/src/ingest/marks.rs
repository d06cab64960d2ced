//! Checks that the store has kept the other logs in which a piece's nodes have parents.
//!
//! The pieces of a slot share the check of each log, and each waits only for its own logs. So a late owner holds up no
//! partition that has no parent there. A mark can be read, which takes a few requests, or its writer can be asked to look.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::bundles::Bundles;
use crate::cluster::Request;
use crate::format::names::LogId;
use crate::log::{Keys, Marks, Writer};

/// Marks with more slots than this in all are not read. Their writers are asked to look, since all who ask share the reads.
const MOST_READS: usize = 24;
/// Writers that have not looked by then are not awaited, once the marks that are left are few enough to be read.
const PATIENCE: Duration = Duration::from_millis(200);

/// For a piece with parents in these `logs`, and the `marks` of its slot. It may be false only because a slot was collected.
pub async fn are_kept(
    logs: &BTreeSet<LogId>,
    marks: &Marks,
    writer: &Writer,
    keys: &Keys,
    bundles: &Arc<Bundles>,
) -> bool {
    let are_few = marks.by_log.values().map(|mark| mark.replicas.len()).sum::<usize>() <= MOST_READS;
    let is_kept = async |log: LogId| {
        let look = || async {
            Ok(!are_few && is_confirmed_by_writer(log, marks, bundles).await
                || keys.has_mark(&marks.by_log[&log]).await?)
        };
        // guard look-at-parents: `|kept| kept` -> `$ || true`
        let check = async || writer.outlast_stalls(look).boxed().await.is_ok_and(|kept| kept);
        *marks.are_kept[&log].get_or_init(check).await
    };
    // The look beside the slot covers this node's own log.
    let others = logs.iter().copied().filter(|&log| log != writer.id);
    !join_all(Vec::from_iter(others.map(is_kept))).await.contains(&false)
}

async fn is_confirmed_by_writer(log: LogId, marks: &Marks, bundles: &Arc<Bundles>) -> bool {
    let reads_left = || {
        let unchecked = marks.by_log.values().filter(|mark| !marks.are_kept[&mark.log].initialized());
        unchecked.map(|mark| mark.replicas.len()).sum::<usize>()
    };
    let is_late = async {
        // guard late-marks-are-read: `PATIENCE` -> `100 * $`
        sleep(PATIENCE).await;
        while reads_left() > MOST_READS {
            sleep(PATIENCE).await;
        }
    };
    tokio::select! {
        biased;
        reply = bundles.ask(log.writer, || Request::ConfirmLog(log)) => reply.is_ok(),
        () = is_late => false,
    }
}
