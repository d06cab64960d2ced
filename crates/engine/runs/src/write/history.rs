//! What a tree of formats 3 to 10 needs besides, whose levels were spans.
//!
//! The slots that the spans cover are the tree's **history**. Queries read the spans for those, and windows take only the later ones.
//! So it stays, unless the spans are damaged or were far behind. Then the history is sorted too, while what is left of them serves.
//!
//! ```text
//! slots   [ history: sorted ->     still to sort ][ new appends: sorted ->   ]
//! ```
//!
//! The history's windows give way to all other jobs, and a node sorts only one at a time, however many trees it has. Once the runs
//! have it all, one more job deletes the spans.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::RemoteHandle;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::sleep;

use super::strikes;
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::cell_runs::{RunsManifest, Slots, Work};
use crate::format::names::Folder;
use crate::jobs::{Gate, Requests};
use crate::span::usable;
use crate::store::PAGE_OBJECTS;

/// A tree that waits for its turn is woken. This only keeps it at rest until then.
pub const LONGEST_REST: Duration = Duration::from_secs(3600);

/// A busy partition writes so many in about a minute. A path reads blocks from its last span down to its marked anchor.
const MOST_SLOTS_WITHOUT_SPANS: u64 = 1000;

/// For a manifest that has not begun. `None` if the tree never had spans.
pub async fn find(tree: &Tree) -> Result<Option<Slots>> {
    if !tree.is_old {
        return Ok(None);
    }
    let spans = usable(tree, tree.levels_manifest.reload(&Trace::default()).await.map_err(Fault::from))?;
    let covered = |number: u16| {
        // Spans that cannot be read just now may cover anything.
        let end = spans.as_ref().map_or(u64::MAX, |spans| spans.end(number));
        0..end.min(tree.partition(number).known().manifest.floor)
    };
    Ok(Some(Slots::of(&(0..tree.partition_count()).map(covered).collect_vec())))
}

/// Whether the spans were far behind when their release stopped.
pub fn is_short(tree: &Tree, history: &Slots) -> bool {
    let lacking =
        |number| tree.partition(number).known().manifest.floor.saturating_sub(history.cursor(number));
    (0..tree.partition_count()).any(|number| lacking(number) > MOST_SLOTS_WITHOUT_SPANS)
}

/// Whether a history that is left to its spans should be sorted after all.
pub async fn needs_sorting(tree: &Tree, manifest: &RunsManifest) -> Result<bool> {
    if manifest.history.is_none() || manifest.sorts_history {
        return Ok(false);
    }
    let spans = usable(tree, tree.levels_manifest.recent(&Trace::default()).await.map_err(Fault::from))?;
    Ok(tree.storage.settings.replaces_spans || !spans.is_some_and(|spans| spans.has_begun()))
}

/// The first slots of a partition's history that are neither taken nor claimed.
pub fn free_slots(manifest: &RunsManifest, partition: usize) -> Range<u64> {
    let end = manifest.history.as_ref().map_or(0, |history| history.cursor(partition as u16));
    let mut busy = manifest.taken.0.get(partition).cloned().unwrap_or_default();
    let claimed = manifest.jobs.claims.iter().filter_map(|claim| match &claim.work {
        Work::History(slots) => slots.get(partition),
        _ => None,
    });
    busy.extend(claimed.filter(|slots| !slots.is_empty()).cloned());
    busy.gaps(&(0..end)).next().unwrap_or_default()
}

/// Whether a member that has no other job could sort some of it now.
pub fn has_work(manifest: &RunsManifest) -> bool {
    let partitions = manifest.history.as_ref().map_or(0, |history| history.0.len());
    manifest.sorts_history
        && manifest.merges.is_empty()
        && (0..partitions).any(|partition| !free_slots(manifest, partition).is_empty())
}

pub fn is_window_due(manifest: &RunsManifest, member: u64) -> bool {
    has_work(manifest) && manifest.jobs.claims.iter().all(|claim| claim.holder != member)
}

/// The spans go once the runs are as good: with no merge and no row left to make.
pub fn deletion(manifest: &RunsManifest) -> Option<Work> {
    let is_free = manifest.jobs.claims.iter().all(|claim| claim.work != Work::DeleteSpans);
    let is_done = manifest.merges.is_empty() && manifest.tops.is_empty();
    Some(Work::DeleteSpans).filter(|work| {
        replaces_spans(manifest) && is_done && is_free && !strikes::is_given_up(manifest, work)
    })
}

/// Where a window has found blocks damaged, the spans may have the only sound copy.
fn replaces_spans(manifest: &RunsManifest) -> bool {
    let has_all = |history: &Slots| manifest.taken.covers(history) && !manifest.left_out.overlaps(history);
    manifest.sorts_history && manifest.history.as_ref().is_some_and(has_all)
}

/// Their manifest goes first, and queries have time to notice that. Says whether all are gone.
#[boxed]
pub async fn delete_spans(tree: &Tree, version: u64) -> Result<bool> {
    let (storage, folder) = (&tree.storage, Folder::Levels(tree.id));
    let gate = Gate::<RunsManifest>::new(storage.clone(), Folder::Runs(tree.id), version);
    let mut has_waited = false;
    loop {
        let page = storage.store.list_page(&folder.path(), &folder.path(), PAGE_OBJECTS).await?;
        let doomed = match has_waited {
            _ if page.is_empty() => return Ok(true),
            false => vec![folder.manifest()],
            true => page.into_iter().map(|object| object.location).collect(),
        };
        if gate.delete(doomed, |manifest, _| replaces_spans(manifest)).await? == 0 {
            return Ok(false);
        } else if !std::mem::replace(&mut has_waited, true) {
            sleep(storage.grace(folder)).await;
        }
    }
}

/// One tree's place in the queue for a node's one window of history. Waiting takes no request to the store.
pub struct Place {
    turns: Arc<Semaphore>,
    requests: Arc<Requests>,
    waiting: Option<(oneshot::Receiver<OwnedSemaphorePermit>, RemoteHandle<()>)>,
}

impl Place {
    pub fn new(turns: Arc<Semaphore>, requests: Arc<Requests>) -> Self {
        Place { turns, requests, waiting: None }
    }

    /// The turn, if it has come. Otherwise the tree's chore is requested when it does.
    pub fn take_turn(&mut self, tree: &Tree) -> Option<OwnedSemaphorePermit> {
        if let Some((turn, _)) = &mut self.waiting {
            return turn.try_recv().ok().inspect(|_| self.waiting = None);
        }
        let turn = self.turns.clone().try_acquire_owned().ok();
        if turn.is_none() {
            let (turns, requests, (give, turn)) =
                (self.turns.clone(), self.requests.clone(), oneshot::channel());
            let wait = async move {
                let _unless_it_has_left = give.send(turns.acquire_owned().await.expect("it is never closed"));
                requests.make();
            };
            self.waiting = Some((turn, tree.storage.runtime.spawn_child(wait)));
        }
        turn
    }

    /// It keeps its place, but passes on a turn that has come.
    pub fn pass(&mut self) {
        self.waiting.take_if(|(turn, _)| turn.try_recv().is_ok());
    }
}
