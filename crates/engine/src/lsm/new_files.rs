//! Notices that one of several stores has lost a file which a job has just published.
//!
//! With one store, a copy that lacks the file lacks the manifest too. With several, the manifest may lie in another,
//! and the witness misses a loss that is younger than its count. So whoever builds on a partition looks for its new
//! files, each until it was found after a raise of the witness that began after its upload:
//!
//! ```text
//! the file is seen in a manifest    count + 1    count + 2    a look finds the file
//! ```
//!
//! A store that goes back to before the upload earlier than that fails the look. One that does so later takes the count back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::Result;

use super::Partition;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::format::file::Extent;
use crate::format::manifest::Manifest;

/// The files that the manifest names. Each that is still looked for has the count from which the witness covers it.
#[derive(Default)]
pub(super) struct NewFiles(Mutex<BTreeMap<u64, Option<u64>>>);

impl NewFiles {
    /// The files of a node's first manifest are not looked for, or one that is lost would stop it after every start.
    pub(super) fn begin_with(&self, manifest: &Manifest) {
        *self.0.lock() = manifest.named_files().map(|name| (name, None)).collect();
    }
}

impl Partition {
    /// Succeeds if none of several stores has gone back to before a file of the manifest, as that is now.
    pub(super) async fn confirm_new_files(self: &Arc<Self>, trace: &Trace) -> Result<()> {
        let witness = &self.storage.witness;
        try_join(self.reload_manifest(&trace.fork()), witness.confirm(Duration::ZERO, &trace.fork())).await?;
        let (view, count) = (self.known(), witness.voucher().count);
        let new = {
            let mut files = self.continuity.new_files.0.lock();
            let covered_from = |name| (name, files.get(&name).copied().unwrap_or(Some(count + 2)));
            *files = view.manifest.named_files().map(covered_from).collect();
            files.iter().filter_map(|(&name, &from)| Some((name, from?))).collect_vec()
        };
        if new.iter().any(|&(_, from)| count < from) {
            witness.hurry();
        }
        try_join_all(new.iter().map(|&(name, _)| self.confirm_file(name, trace.fork())).collect_vec())
            .await?;
        let covered = new.into_iter().filter(|&(_, from)| from <= count);
        self.continuity.new_files.0.lock().extend(covered.map(|(name, _)| (name, None)));
        Ok(())
    }

    async fn confirm_file(self: &Arc<Self>, name: u64, trace: Trace) -> Result<()> {
        let (store, path) = (&self.storage.store, self.key.data(name).path());
        let found = store.read(&path, Extent::first(1), &trace, |_| Some(())).await;
        if !matches!(found, Err(Fault::Missing(_))) {
            return Ok(found?);
        }
        // It may have been replaced and collected.
        self.reload_manifest(&trace).await?;
        let manifest = &self.known().manifest;
        if !manifest.closed && manifest.named_files().contains(&name) {
            Err(store.has_lost(&path))
        } else {
            Ok(())
        }
    }
}
