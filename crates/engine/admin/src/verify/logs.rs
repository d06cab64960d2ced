//! Checks what vouches for the end of each log in which the tree has an open epoch: its record of acknowledgements, and its
//! writer's witnesses and their births. A fence takes the place of them all.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::{Verification, as_problem};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::epoch::LoggedEpoch;
use crate::format::names::{self, LogId};
use crate::log::USUAL_ACK_KEYS;

/// One that is absent may never have been written, by a node that was killed or of an earlier release. So that is only a note.
pub async fn check(tree: &Tree, found: &mut Verification) -> Result<()> {
    for (_, open) in open_logs(tree) {
        for fault in faults(tree, open).await? {
            if matches!(fault, Fault::Missing(_)) {
                found.notes.push(format!("{fault}, or was never written; no answer depends on it alone"));
            } else {
                found.mendable.push(fault.to_string());
                found.problems.push(fault.to_string());
            }
        }
    }
    Ok(())
}

/// For each log, one of its epochs after that one's partition.
pub fn open_logs(tree: &Tree) -> Vec<(u16, LoggedEpoch)> {
    let open = |number| Some((number, *tree.partition(number).known().manifest.log.open()?));
    let by_log =
        (0..tree.partition_count()).filter_map(open).map(|(number, open)| (open.log, (number, open)));
    BTreeMap::from_iter(by_log).into_values().collect()
}

/// Of the log's writer, in each store: the birth, and the witness itself.
pub fn witnesses(tree: &Tree, log: LogId) -> Vec<[Path; 2]> {
    let stores = tree.storage.witness.stores();
    let witnesses = (0..stores).map(|stripe| names::witness_in(stripe, stores, log.writer));
    witnesses.map(|witness| [names::birth_of(&witness, stores), witness]).collect()
}

#[boxed]
pub async fn faults(tree: &Tree, LoggedEpoch { log, anchor, .. }: LoggedEpoch) -> Result<Vec<Fault>> {
    let (storage, reader, trace) = (&tree.storage, tree.storage.logs.reader(log), &Trace::default());
    reader.note_counted(anchor + 1);
    let end = match reader.find_end(trace).await {
        Ok(end) if !end.is_fenced => end.slot,
        // The check of the partition names a gap.
        ended => return ended.err().map(as_problem).transpose().map(|_| Vec::new()),
    };
    let mut paths = BTreeSet::from_iter((0..USUAL_ACK_KEYS).map(|key| log.at(end - 1).acks(key)));
    let listed = storage.store.list(&log.acks()).await?.into_iter().map(|object| object.location);
    paths.extend(listed);
    paths.extend(witnesses(tree, log).concat());
    let examine = async |path: Path| storage.store.examine(&path, |bytes| unframe(&bytes).map(drop)).await;
    let examined = try_join_all(paths.into_iter().map(examine).collect_vec()).await?;
    Ok(examined.into_iter().filter_map(|found| found.content.err()).collect())
}
