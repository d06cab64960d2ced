//! Keeps what is [`Pending`] in the store until its runs come, so that the marking's memory is bounded.
//!
//! A spill sorts the ids by the run that holds them, and writes a page for each run. A page names that run's page of
//! the spill before, so only the newest is remembered.

use std::sync::Arc;

use futures::future::RemoteHandle;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use super::blocks;
use super::marking::{Pending, RunFacts, lost_parent};
use crate::base::Trace;
use crate::base::wire::{frame, unframe};
use crate::catalog::Tree;
use crate::format::file::Extent;
use crate::format::names;
use crate::format::scratch::SPILL;
use crate::lsm::FileBlocks;
use crate::store::Fetched;

const RUNS_IN_FLIGHT: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Location {
    file: u128,
    extent: Extent,
}

#[derive(Serialize, Deserialize)]
struct Page {
    earlier: Option<Location>,
    pending: Pending,
}

pub struct Spill {
    tree: Arc<Tree>,
    /// The incarnation that has the scratch files.
    scratch: u64,
    runs: Arc<[RunFacts]>,
    /// For each of the runs.
    newest: Vec<Option<Location>>,
}

impl Spill {
    pub fn new(tree: Arc<Tree>, scratch: u64, runs: Arc<[RunFacts]>) -> Self {
        Spill { tree, scratch, newest: vec![None; runs.len()], runs }
    }

    /// Returns the position of the first run that holds any of these nodes.
    #[boxed]
    pub async fn write(&mut self, mut rest: Pending) -> Result<Option<usize>> {
        let (tree, runs, storage) = (self.tree.clone(), self.runs.clone(), &self.tree.storage);
        let open = move |at: usize| {
            let files = blocks::files(&tree.partition(runs[at].partition), &runs[at].slots);
            tree.storage.runtime.spawn_child(async move { Result::<_>::Ok((at, files.try_collect().await?)) })
        };
        let mut opened = stream::iter(0..self.runs.len()).map(open).buffered(RUNS_IN_FLIGHT).fuse();
        let mut first = None;
        while let Some(unfound) = rest.any_id() {
            let (file, mut bytes) = (storage.runtime.random().into(), SPILL.to_vec());
            while bytes.len() < storage.settings.file_bytes
                && rest.len() > 0
                && let Some::<(usize, Vec<FileBlocks>)>((at, files)) = opened.try_next().await?
            {
                let mut page = Page { earlier: self.newest[at], pending: Pending::default() };
                files.iter().flat_map(blocks::streams).for_each(|ids| rest.move_to(&mut page.pending, ids));
                if page.pending.len() > 0 {
                    let page = frame(postcard::to_stdvec(&page).expect("a page is plain data"));
                    let extent = Extent { start: bytes.len() as u32, len: page.len() as u32 };
                    bytes.extend(page);
                    self.newest[at] = Some(Location { file, extent });
                    first.get_or_insert(at);
                }
            }
            if bytes == SPILL {
                return Err(lost_parent(unfound));
            }
            storage.store.upload(&names::scratch_file(self.scratch, file), bytes.into()).await?;
        }
        Ok(first)
    }

    /// All that have been written for the run at this position.
    pub fn read(&self, at: usize) -> RemoteHandle<Result<Pending>> {
        let (storage, scratch, mut next) = (self.tree.storage.clone(), self.scratch, self.newest[at]);
        self.tree.storage.runtime.spawn_child(async move {
            let mut pending = Pending::default();
            while let Some(Location { file, extent }) = next {
                let decode = |read: Fetched| postcard::from_bytes::<Page>(unframe(&read.bytes)?).ok();
                let path = names::scratch_file(scratch, file);
                let page = storage.store.read(&path, extent, &Trace::default(), decode).await;
                // Its loss is no damage to the tree, and only makes the sweep begin again.
                let page = page.map_err(|fault| Error::unavailable(fault.to_string()))?;
                pending.add(page.pending);
                // guard earlier-spills: `page.earlier` -> `$.filter(|_| false)`
                next = page.earlier;
            }
            Ok(pending)
        })
    }
}
