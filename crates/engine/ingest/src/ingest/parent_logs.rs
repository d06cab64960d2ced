//! Checks that the store has kept the other logs in which a slot's nodes have parents.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use rootline_protocol::Result;

use super::bundles::Bundles;
use crate::cluster::Request;
use crate::format::slot::Mark;
use crate::log::{Keys, Marks, Writer};

/// Marks with more slots than this are not read. Their writers are asked to look. That takes a little longer, but all who ask share the reads.
const MOST_READS: usize = 24;

/// All pieces of the slot share the outcome. It may be false only because a slot was collected.
pub async fn are_kept(marks: &Marks, writer: &Writer, keys: &Keys, bundles: &Arc<Bundles>) -> bool {
    let reads: usize = marks.by_log.values().map(|mark| mark.replicas.len()).sum();
    let is_kept = async |mark: &Mark| {
        let is_confirmed = reads > MOST_READS
            && bundles.ask(mark.log.writer, || Request::ConfirmLog(mark.log)).await.is_ok();
        // guard look-at-parents: `keys.has_mark(mark).await?` -> `($ || true)`
        Result::Ok(is_confirmed || keys.has_mark(mark).await?)
    };
    let look = || try_join_all(Vec::from_iter(marks.by_log.values().map(is_kept)));
    let check = async || writer.outlast_stalls(look).boxed().await.is_ok_and(|kept| !kept.contains(&false));
    *marks.are_kept.get_or_init(check).await
}
