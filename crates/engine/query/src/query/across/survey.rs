//! What the work for one question shares, and the memory that all such questions share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, EventFilter, NodeId, Result, Selection};
use tokio::sync::Semaphore;
use tokio::task::unconstrained;

use crate::admission::{Admission, Class, Need, Permit, ReadAhead, Room};
use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::lsm::View;
use crate::query::Queries;
use crate::query::kinds::{self, unknown_in};
use crate::query::recall::Recall;

/// What a question keeps is reserved in steps of this size, and the first is free.
const KEPT_STEP_BYTES: usize = 128 << 10;
const HEADS_IN_FLIGHT: usize = 1024;
/// Paths are resolved side by side, each in this much of the question's place.
const PATH_BYTES: usize = 24 << 10;
const MOST_PATHS: usize = 256;

pub struct Survey {
    pub queries: Arc<Queries>,
    pub tree: Arc<Tree>,
    pub admission: Arc<Admission>,
    read_ahead: Arc<ReadAhead>,
    light_reads: Arc<ReadAhead>,
    /// Its reply is sent as it is made.
    pub is_stream: bool,
    /// Unless its paths must come from blocks.
    pub has_levels: AtomicBool,
    pub paths_at_once: usize,
    pub path_turns: Semaphore,
    /// For a path that takes the whole place.
    pub long_path_turn: Semaphore,
    head_turns: Semaphore,
    spare: OnceLock<Option<Permit>>,
    recall: OnceLock<Option<Recall>>,
    kept: Mutex<(usize, Vec<Permit>)>,
}

impl Survey {
    /// For a question with this filter whose reply is made whole before it is sent.
    pub fn new(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter) -> Arc<Self> {
        Survey::begin(queries, tree, filter, false)
    }

    /// For one whose reply is sent as it is made. It takes a place now, since it cannot be refused once it has begun.
    pub async fn stream(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter) -> Arc<Self> {
        let survey = Survey::begin(queries, tree, filter, true);
        survey.admission.enter().await;
        survey
    }

    /// The same for one that may be light. It must call [`Self::begin_to_send`].
    pub fn small_stream(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter) -> Arc<Self> {
        Survey::begin(queries, tree, filter, true)
    }

    /// The last moment to refuse a reply of so many bytes.
    pub async fn begin_to_send(&self, bytes: usize) {
        self.admission.hold(bytes).await;
        self.admission.admit();
    }

    fn begin(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter, is_stream: bool) -> Arc<Self> {
        let admission =
            Arc::new(queries.admission(if is_stream { Class::Stream } else { Class::Scan }, filter));
        if !is_stream {
            let store = tree.storage.store.clone();
            admission.standing.share_link(move || store.is_link_behind());
        }
        Survey::within(admission, queries, tree, is_stream)
    }

    /// One of several streams of an admitted query. Each reads ahead by itself, so one that pauses stops no other.
    pub fn stream_within(admission: &Arc<Admission>, queries: &Arc<Queries>, tree: Arc<Tree>) -> Arc<Self> {
        Survey::within(admission.clone(), queries, tree, true)
    }

    fn within(
        admission: Arc<Admission>,
        queries: &Arc<Queries>,
        tree: Arc<Tree>,
        is_stream: bool,
    ) -> Arc<Self> {
        let paths_at_once = (admission.most_bytes() / PATH_BYTES).min(MOST_PATHS);
        Arc::new(Survey {
            read_ahead: admission.read_ahead(Need::Read),
            light_reads: admission.read_ahead(Need::Spare),
            queries: queries.clone(),
            tree,
            admission,
            is_stream,
            has_levels: true.into(),
            paths_at_once,
            path_turns: Semaphore::new(paths_at_once),
            long_path_turn: Semaphore::new(1),
            head_turns: Semaphore::new(HEADS_IN_FLIGHT),
            spare: OnceLock::new(),
            recall: OnceLock::new(),
            kept: Mutex::default(),
        })
    }

    /// Only a question with a place holds memory that others wait for. One without may yet wait for their place.
    pub async fn room_to_read(&self, bytes: usize) -> Room {
        if !self.admission.is_admitted()
            && let Some(room) = unconstrained(self.light_reads.room(bytes)).now_or_never()
        {
            return room;
        }
        self.admission.enter().await;
        self.read_ahead.room(bytes).await
    }

    /// The same holds here.
    pub async fn room_to_decode(&self, bytes: usize) -> Option<Permit> {
        self.admission.work(bytes).await;
        if !self.admission.is_admitted() && !Admission::is_little(bytes) {
            match self.admission.try_take(Need::Spare, bytes) {
                None => self.admission.enter().await,
                spare => return spare,
            }
        }
        self.admission.take(Need::Decode, bytes).await
    }

    /// How much of this the question has beside its place, to its end. It takes memory once, and only what leaves plenty.
    pub fn spare_up_to(&self, bytes: usize) -> usize {
        let plenty = || self.admission.queue(Need::Spare).plenty() as usize;
        let take = || self.admission.try_take(Need::Spare, bytes.min(plenty()));
        let spare = if bytes > 0 { self.spare.get_or_init(take).as_ref() } else { None };
        spare.map_or(0, |spare| bytes.min(spare.bytes() as usize))
    }

    /// Accounts for more memory that the question keeps to its end. `cure` says how to ask for less.
    pub fn keep(&self, bytes: usize, cure: &str) -> Result<()> {
        let (most, standing) = (self.queries.limits.largest_answer, &self.admission.standing);
        let (kept, permits) = &mut *self.kept.lock();
        if (*kept + bytes) as u64 > most {
            let most = most >> 20;
            return Err(Code::TooLarge.error(format!("the answer needs over this node's {most} MiB; {cure}")));
        }
        let steps = (*kept + bytes) / KEPT_STEP_BYTES - *kept / KEPT_STEP_BYTES;
        if steps > 0 && !standing.has_memory_for_answer() {
            let more = self.admission.try_take(Need::Answer, steps * KEPT_STEP_BYTES);
            permits.push(more.ok_or_else(|| standing.start_again_with(most))?);
        }
        *kept += bytes;
        Ok(())
    }

    /// Gives back some of that, once the answer grows no more.
    pub fn release(&self, bytes: usize) {
        let (kept, permits) = &mut *self.kept.lock();
        *kept -= bytes;
        permits.extend(self.admission.standing.take_memory_for_answer());
        let mut left = *kept as u64;
        for permit in permits {
            permit.shrink(left);
            left -= permit.bytes();
        }
    }

    /// For a question that is about to resolve many paths.
    pub fn begin_to_recall(&self) -> Option<&Recall> {
        self.recall.get_or_init(|| Recall::new(&self.admission, &self.tree)).as_ref()
    }

    pub fn recall(&self) -> Option<&Recall> {
        self.recall.get()?.as_ref()
    }

    pub fn keep_head(&self, head: &Arc<Head>) {
        if let Some(recall) = self.recall() {
            recall.keep_head(&self.tree, head);
        }
    }

    /// Of a node that is known to exist.
    #[boxed]
    pub async fn head(&self, id: NodeId) -> Result<Arc<Head>> {
        let cached = match self.recall() {
            Some(recall) => recall.cached_head(&self.tree, id),
            None => self.tree.storage.cached_head(self.tree.id, id),
        };
        if let Some(head) = cached {
            return Ok(head);
        }
        let _turn = self.head_turns.acquire().await;
        let head = Box::pin(self.tree.head(id, &Trace::default())).await?.ok_or_else(|| broken_links(id))?;
        self.keep_head(&head);
        self.admission.work(head.memory_bytes()).await;
        Ok(head)
    }

    /// Refuses one in `not_preceded_by`, where it would keep every event.
    pub async fn unknown_kinds(
        &self,
        views: &[Arc<View>],
        filter: &EventFilter,
        selection: &Selection,
    ) -> Result<BTreeMap<String, Vec<String>>> {
        let (Survey { queries, admission, tree, .. }, trace) = (self, &Trace::default());
        let conditions = selection.conditions();
        let named = conditions.iter().map(|condition| &condition.kinds).chain(&filter.kinds);
        let kinds: BTreeSet<_> = named.flatten().cloned().collect();
        let unknown = unknown_in(queries, admission, tree, views, &kinds, trace).await?;
        let negated =
            conditions.iter().filter(|condition| !condition.is_wanted).map(|condition| &condition.kinds);
        let mistyped = negated.clone().flatten().find(|kind| unknown.contains_key(*kind));
        if mistyped.is_none() && !negated.clone().any(BTreeSet::is_empty) {
            return Ok(unknown);
        }
        let (_, known) = kinds::count(admission, tree, views, trace).await?;
        let (kind, nearest) = mistyped.map_or(("", &[][..]), |kind| (kind, &unknown[kind]));
        Err(kinds::refusal(kind, nearest, &known).at("parameter not_preceded_by"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::memory::InMemory;
    use rootline_protocol::Role;
    use tokio::time::sleep;

    use super::*;
    use crate::base::{Settings, testing};
    use crate::catalog::{Catalog, lifecycle};
    use crate::lsm::Storage;

    #[tokio::test(start_paused = true)]
    async fn large_streams_that_wait_for_their_clients_keep_no_other_answer_from_its_memory() {
        let (environment, settings) = (testing::environment(Arc::new(InMemory::new()), 1), Settings::tiny());
        let (shares, storage) =
            (settings.shares(Role::Query), Storage::new(&environment, settings, Role::Query));
        lifecycle::create(&storage, "t", None).await.unwrap();
        let queries = Queries::new(&storage, &shares);
        let tree = Catalog::new(storage).reopen("t", &Trace::default()).await.unwrap();
        let largest_answer = async |is_stream, seconds| {
            let query = || async {
                let survey = Survey::begin(&queries, tree.clone(), &EventFilter::default(), is_stream);
                sleep(Duration::from_secs(seconds)).await;
                survey.keep(queries.limits.largest_answer as usize, "").map(|()| survey)
            };
            queries.run(|| query().boxed()).await
        };
        let mut held = Vec::new();
        while let Ok(stream) = largest_answer(true, 0).await {
            held.push(stream);
        }
        assert!(held.len() >= 2);
        for seconds in [0, 2] {
            held.push(largest_answer(false, seconds).await.unwrap());
        }
    }
}
