//! What the work for one question shares, and the memory that all such questions share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, EventFilter, NodeId, Result, Selection};
use tokio::sync::Semaphore;
use tokio::task::unconstrained;

use super::census::Census;
use crate::base::fault::broken_links;
use crate::base::{Budget, Reservation, Trace};
use crate::catalog::Tree;
use crate::format::block::Head;
use crate::lsm::View;
use crate::query::Queries;
use crate::query::admission::Admission;
use crate::query::kinds::{self, unknown_in};
use crate::query::pools::Pools;
use crate::query::read_ahead::{ReadAhead, Room};
use crate::query::recall::{RECALL_BYTES, Recall};

/// However small the node.
const LEAST_KEPT_BYTES: u64 = 4 << 20;
/// What a question keeps is reserved in steps of this size, and the first is free.
const KEPT_STEP_BYTES: usize = 128 << 10;
/// Less than this is not reserved, so that a small question never queues behind large ones.
const FREE_BYTES: usize = 256 << 10;
const HEADS_IN_FLIGHT: usize = 1024;
/// Paths are resolved side by side, each in this much of the question's place.
const PATH_BYTES: usize = 24 << 10;
const MOST_PATHS: usize = 256;

pub struct Surveys {
    whole: Answers,
    /// A stream holds these for as long as its client reads.
    streamed: Answers,
    /// For what questions have looked up. Those that find no room do without.
    recalled: Budget,
}

/// The memory for what grows with an answer.
struct Answers {
    /// Nobody waits for it.
    kept: Budget,
    /// With this, one more answer may be made outside it.
    turn: Arc<Semaphore>,
}

impl Surveys {
    pub fn new(bytes: u64) -> Self {
        let percent = |percent| bytes * percent / 100;
        let answers = || Answers {
            kept: Budget::new(percent(35).max(LEAST_KEPT_BYTES)),
            turn: Arc::new(Semaphore::new(1)),
        };
        Surveys {
            whole: answers(),
            streamed: answers(),
            recalled: Budget::new(percent(5).max(2 * RECALL_BYTES)),
        }
    }
}

pub struct Survey {
    pub queries: Arc<Queries>,
    pub pools: Arc<Pools>,
    pub tree: Arc<Tree>,
    pub admission: Arc<Admission>,
    read_ahead: Arc<ReadAhead>,
    light_reads: Arc<ReadAhead>,
    /// Its reply is sent as it is made.
    pub is_stream: bool,
    pub paths_at_once: usize,
    pub path_turns: Semaphore,
    /// For a path that takes the whole place.
    pub long_path_turn: Semaphore,
    head_turns: Semaphore,
    recall: OnceLock<Option<Recall>>,
    kept: Mutex<(usize, Vec<Reservation>)>,
    censuses: Mutex<Vec<(Arc<Census>, Vec<Reservation>)>>,
}

impl Survey {
    /// For a question with this filter whose reply is made whole before it is sent.
    pub fn new(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter) -> Arc<Self> {
        Survey::begin(queries, tree, filter, false)
    }

    /// For one whose reply is sent as it is made. It takes a place now, since it cannot be refused once it has begun.
    pub async fn stream(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter) -> Arc<Self> {
        let survey = Survey::begin(queries, tree, filter, true);
        survey.admission.hold(usize::MAX).await;
        survey
    }

    /// The same for one that may be light. It must call [`Self::begin_to_send`].
    pub fn small_stream(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter) -> Arc<Self> {
        Survey::begin(queries, tree, filter, true)
    }

    /// The last moment to refuse a reply of so many bytes.
    pub async fn begin_to_send(&self, bytes: usize) {
        self.admission.hold(bytes).await;
        self.admission.never_refuse();
    }

    fn begin(queries: &Arc<Queries>, tree: Arc<Tree>, filter: &EventFilter, is_stream: bool) -> Arc<Self> {
        let pools = queries.pools(filter).clone();
        let (lane, reads) =
            if is_stream { (&pools.streams, &pools.streaming) } else { (&pools.scans, &pools.loading) };
        let admission = Arc::new(lane.admission());
        if !is_stream {
            admission.standing.share_link(&queries.link_turns);
        }
        let paths_at_once = (admission.most_bytes() / PATH_BYTES).min(MOST_PATHS);
        Arc::new(Survey {
            read_ahead: ReadAhead::new(reads),
            light_reads: ReadAhead::new(&queries.lent),
            pools,
            queries: queries.clone(),
            tree,
            admission,
            is_stream,
            paths_at_once,
            path_turns: Semaphore::new(paths_at_once),
            long_path_turn: Semaphore::new(1),
            head_turns: Semaphore::new(HEADS_IN_FLIGHT),
            recall: OnceLock::new(),
            kept: Mutex::default(),
            censuses: Mutex::default(),
        })
    }

    /// Only a question with a place holds memory that others wait for. One without may yet wait for their place.
    pub async fn room_to_read(&self, bytes: usize) -> Room {
        if !self.admission.is_admitted()
            && let Some(room) = unconstrained(self.light_reads.room(bytes)).now_or_never()
        {
            return room;
        }
        self.admission.hold(usize::MAX).await;
        self.read_ahead.room(bytes).await
    }

    /// The same holds here.
    pub async fn room_to_decode(&self, bytes: usize) -> Option<Reservation> {
        self.admission.work(bytes).await;
        if bytes <= FREE_BYTES {
            return None;
        } else if !self.admission.is_admitted()
            && let Some(memory) = self.queries.lent.try_reserve(bytes as u64)
        {
            return Some(memory);
        }
        self.admission.hold(usize::MAX).await;
        Some(self.pools.decoding.reserve(bytes as u64).await)
    }

    pub async fn reserve(&self, budget: &Budget, bytes: usize) -> Reservation {
        self.admission.queue_for("scans", budget.reserve(bytes as u64)).await
    }

    /// Accounts for more memory that the question keeps to its end. `cure` says how to ask for less.
    pub fn keep(&self, bytes: usize, cure: &str) -> Result<()> {
        let (Answers { kept: budget, turn }, mut kept) = (self.answers(), self.kept.lock());
        if (kept.0 + bytes) as u64 > budget.bytes() {
            let most = budget.bytes() >> 20;
            return Err(Code::TooLarge.error(format!("the answer needs over this node's {most} MiB; {cure}")));
        }
        let steps = (kept.0 + bytes) / KEPT_STEP_BYTES - kept.0 / KEPT_STEP_BYTES;
        if steps > 0 && !self.admission.standing.has_large_answer_turn() {
            let reserve = || budget.try_reserve((steps * KEPT_STEP_BYTES) as u64);
            let more = reserve().or_else(|| {
                self.censuses.lock().clear();
                reserve()
            });
            kept.1.push(more.ok_or_else(|| self.admission.standing.crowded_out(turn))?);
        }
        kept.0 += bytes;
        Ok(())
    }

    fn answers(&self) -> &Answers {
        if self.is_stream { &self.queries.surveys.streamed } else { &self.queries.surveys.whole }
    }

    /// Memory that no answer needs just now. It does not count towards this one's limit.
    pub fn spare_memory(&self, bytes: usize) -> Option<Reservation> {
        let budget = &self.answers().kept;
        budget.try_reserve(bytes as u64).filter(|_| bytes as u64 <= budget.bytes())
    }

    /// Until the answer needs the `spare` memory.
    pub fn keep_while_there_is_room(&self, census: Census, spare: Vec<Reservation>) -> Weak<Census> {
        let census = Arc::new(census);
        self.censuses.lock().push((census.clone(), spare));
        Arc::downgrade(&census)
    }

    /// For a question that is about to resolve many paths.
    pub fn begin_to_recall(&self) -> Option<&Recall> {
        self.recall.get_or_init(|| Recall::new(&self.queries.surveys.recalled, &self.tree)).as_ref()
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
        let (Survey { queries, pools, admission, tree, .. }, trace) = (self, &Trace::default());
        let conditions = selection.conditions();
        let named = conditions.iter().map(|condition| &condition.kinds).chain(&filter.kinds);
        let kinds: BTreeSet<_> = named.flatten().cloned().collect();
        let unknown = unknown_in(queries, pools, admission, tree, views, &kinds, trace).await?;
        let negated =
            conditions.iter().filter(|condition| !condition.is_wanted).map(|condition| &condition.kinds);
        let mistyped = negated.clone().flatten().find(|kind| unknown.contains_key(*kind));
        if mistyped.is_none() && !negated.clone().any(BTreeSet::is_empty) {
            return Ok(unknown);
        }
        let (_, known) = kinds::count(pools, admission, tree, views, trace).await?;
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

    /// Asks for the largest answers, as streams or whole, each of which takes so many seconds.
    async fn beside_two_large_streams(others: &[(bool, u64)]) -> Result<()> {
        let (environment, settings) = (testing::environment(Arc::new(InMemory::new()), 1), Settings::tiny());
        let (shares, storage) =
            (settings.shares(Role::Query), Storage::new(&environment, settings, Role::Query));
        lifecycle::create(&storage, "t", Some(1)).await.unwrap();
        let queries = Queries::new(&storage, &shares);
        let tree = Catalog::new(storage).reopen("t", &Trace::default()).await.unwrap();
        let largest_answer = async |is_stream, seconds| {
            let query = || async {
                let survey = Survey::begin(&queries, tree.clone(), &EventFilter::default(), is_stream);
                sleep(Duration::from_secs(seconds)).await;
                survey.keep(survey.answers().kept.bytes() as usize, "").map(|()| survey)
            };
            queries.run(|| query().boxed()).await
        };
        let streams = [largest_answer(true, 0).await.unwrap(), largest_answer(true, 2).await.unwrap()];
        assert!(streams[1].admission.standing.has_large_answer_turn());
        let mut held = Vec::new();
        for &(is_stream, seconds) in others {
            held.push(largest_answer(is_stream, seconds).await?);
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn large_streams_that_wait_for_their_clients_keep_no_other_answer_from_its_memory() {
        beside_two_large_streams(&[(false, 0), (false, 2)]).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a third stream is refused")] // A known issue.
    async fn large_streams_that_wait_for_their_clients_let_a_third_have_its_turn() {
        beside_two_large_streams(&[(true, 0)]).await.expect("a third stream is refused");
    }
}
