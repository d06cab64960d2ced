//! One node of a cluster: the engine's public face. Any role takes any call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use prometheus_client::registry::Registry;
use rootline_macros::boxed;
use rootline_protocol::held::Held;
use rootline_protocol::identity::{Incarnation, TreeIncarnation};
use rootline_protocol::{
    ChildrenQuery, Counts, CountsQuery, ExportPlan, ExportQuery, Outcomes, OutcomesQuery, PathsQuery,
};
use rootline_protocol::{
    ClusterStatus, CommonAncestor, Error, Format, MemberStatus, NodeId, PathQuery, Result, Role,
};
use rootline_protocol::{
    Received, SearchPage, SearchQuery, StoreCost, TreeDescription, TreeStatus, validate_tree_name,
};
use tokio::time::sleep;

use crate::base::Trace;
use crate::base::{Environment, Settings};
use crate::catalog::{Catalog, Freshness, Tree, incarnation_if_damaged};
use crate::cluster::{Address, Call, Command, Lookup, Membership, Reply, Request};
use crate::compact::Compactor;
use crate::format::names::Folder;
use crate::format::record::Record;
use crate::format::roster::Member;
use crate::ingest::Ingest;
use crate::ingest::Routed;
use crate::jobs::Outbox;
use crate::lsm::Storage;
use crate::query::across::Chunks;
use crate::query::path::homes;
use crate::query::{Fold, PathReply};
use crate::query::{Queries, across, ancestor, describe, keys, kinds, path};
use crate::retention::Retention;
use crate::store::{Ballast, Cache, FULL};
use crate::triage::Triage;

mod drops;
mod entry;
mod retention;
mod triage;

/// A cheap handle. Every call is safe to cancel, and ends by itself.
///
/// Calls are boxed and not generic, so that no other crate compiles the engine again.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

struct Parts {
    role: Role,
    storage: Arc<Storage>,
    catalog: Arc<Catalog>,
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    ingest: Arc<Ingest>,
    compactor: Arc<Compactor>,
    queries: Arc<Queries>,
    triage: Arc<Triage>,
    retention: Arc<Retention>,
    ballast: Arc<Ballast>,
    /// Held during automatic recoveries.
    recovering: Arc<tokio::sync::Mutex<()>>,
}

impl Node {
    /// Checks that the store has conditional writes, and joins the cluster as the node at `url`.
    #[boxed]
    pub async fn start(
        role: Role,
        url: String,
        environment: Environment,
        settings: Settings,
    ) -> Result<Node> {
        let shares = settings.shares(role);
        let storage = Storage::new(&environment, settings, role);
        let membership = entry::enter(&storage, &environment, role, url).await?;
        storage.membership.get_or_init(|| Arc::downgrade(&membership));
        storage.repairs.get_or_init(|| Box::new(crate::repair::NodeRepairs));
        let recovering = Arc::default();
        if storage.settings.auto_recover {
            storage.runtime.spawn(crate::repair::keep_recovering(
                storage.clone(),
                environment,
                Arc::clone(&recovering),
            ));
        }
        let (catalog, outbox) =
            (Catalog::new(storage.clone()), Outbox::new(storage.runtime.clone(), membership.clone()));
        let queries = Queries::new(&storage, &shares);
        let triage = Triage::new(
            queries.clone(),
            outbox.clone(),
            Cache::new(shares.queries / 20, storage.runtime.clone()),
        );
        let compactor =
            Compactor::new(storage.clone(), catalog.clone(), membership.clone(), outbox.clone(), &shares);
        let node = Node(Arc::new(Parts {
            ingest: Ingest::new(
                storage.clone(),
                catalog.clone(),
                membership.clone(),
                outbox.clone(),
                shares.appends,
            ),
            retention: Retention::new(
                storage.clone(),
                catalog.clone(),
                membership.clone(),
                outbox.clone(),
                triage.clone(),
                compactor.memory_of_levels(),
            ),
            ballast: Ballast::new(storage.store.clone(), storage.settings.ballast_pieces),
            triage,
            queries,
            role,
            compactor,
            storage,
            catalog,
            membership,
            outbox,
            recovering,
        }));
        node.0.storage.runtime.spawn(node.clone().keep_house());
        if node.0.storage.settings.has_punch_card {
            // So that its first queries need not.
            node.0.storage.store.card_if_in_doubt().await;
            node.0.storage.runtime.spawn(node.clone().keep_card());
        }
        Ok(node)
    }

    /// Begins to leave the cluster. The last ingest node keeps its partitions until [`Self::drain`].
    pub fn offer_to_leave(&self) {
        self.0.membership.offer_to_leave();
    }

    /// Leaves the cluster. Returns once the others have had time to take this node's partitions.
    #[boxed]
    pub async fn drain(&self) {
        self.0.membership.leave().await;
    }

    /// Ends when the node has found that it must not go on, and gives the cause. It first leaves a note of a rollback,
    /// puts back what its last requests have taken from a restored store, and gives its recoveries a moment to finish their cuts.
    #[boxed]
    pub async fn stopped(&self) -> Error {
        let Storage { runtime, settings, spares, .. } = &*self.0.storage;
        let cause = runtime.stopped().await;
        // guard stops-end-the-uptime: `self.0.membership.end_uptime()` -> `async {}`
        let uptime = self.0.membership.end_uptime();
        if let ((), Err(error)) = futures::join!(uptime, self.0.storage.note_if_gone_back()) {
            tracing::warn!(%error, "could not leave a note of a rollback; run `rootline recover --failover` if there was one");
        }
        let settled = futures::future::join(spares.reserve(u64::MAX), self.0.recovering.lock());
        let _or_not_in_time = tokio::time::timeout(settings.store_deadline, settled).await;
        cause
    }

    /// Whether it is an ingest node that can own no partition, since the roster cannot be written.
    pub fn is_left_standing(&self) -> bool {
        self.0.role == Role::Ingest && self.0.membership.is_left_standing()
    }

    pub fn has_stopped(&self) -> bool {
        self.0.storage.runtime.unless_stopped().is_err()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.0.storage.metrics.register(registry);
    }

    /// Changes whenever a request to the store fails, other than by throttling.
    pub fn store_failures(&self) -> u64 {
        let metrics = &self.0.storage.metrics;
        metrics.store_errors.get().saturating_sub(metrics.store_throttled.get())
            + metrics.store_timeouts.get()
    }

    pub fn cluster_status(&self) -> ClusterStatus {
        let status = |member: &Member| MemberStatus { role: member.role, url: member.url.clone() };
        ClusterStatus { members: self.0.membership.roster().serving().iter().map(status).collect() }
    }

    /// Creates a tree unless it exists. With `partitions`, it then has at least that many.
    #[boxed]
    pub async fn create_tree(&self, tree: &str, partitions: Option<u16>) -> Result<()> {
        validate_tree_name(tree)?;
        if let Some(card) = self.0.storage.store.card_if_in_doubt().await {
            self.carry_on_punched(&card, &[tree.to_owned()]).await?;
        }
        self.0.catalog.create(tree, partitions).await?;
        let (descriptor, created) = self.0.catalog.read(tree, &Trace::default()).await?;
        if created.is_none() && self.0.storage.store.doubts_card() {
            return Err(Error::unavailable(format!("{FULL}, or {tree} has just been dropped")));
        }
        // This call may have finished a drop of which no compact node has heard.
        if let Some(created) = created.filter(|_| !descriptor.retired.is_empty()) {
            self.0.outbox.nudge(&created, None);
        }
        Ok(())
    }

    #[boxed]
    pub async fn list_trees(&self) -> Result<Vec<String>> {
        let card = self.0.storage.store.card_if_in_doubt().await;
        let mut names = self.0.catalog.live_names().await?;
        if let Some(card) = card {
            let punched = self.punched_among(&card, &names).await?;
            names.retain(|name| punched.iter().all(|(dropped, _)| dropped != name));
        }
        Ok(names)
    }

    /// The number that tells this tree from all others that have had its name, or have it elsewhere.
    #[boxed]
    pub async fn incarnation(&self, tree: &str) -> Result<u64> {
        Ok(self.identify(tree).await?.incarnation.0)
    }

    /// As of now, so that a change can name what its caller saw.
    #[boxed]
    pub async fn identify(&self, tree: &str) -> Result<TreeIncarnation> {
        validate_tree_name(tree)?;
        let tree = self.0.catalog.reopen(tree, &Trace::default()).await?;
        let (origin, revision) = (Some(Incarnation(tree.salt)), Some(tree.life().changes.revision()));
        Ok(TreeIncarnation {
            incarnation: Incarnation(tree.id),
            origin,
            revision,
            predates_births: tree.is_old,
        })
    }

    /// The one that a drop has to name, if the tree's descriptor is damaged.
    #[boxed]
    pub async fn incarnation_if_damaged(&self, tree: &str) -> Result<Option<u64>> {
        validate_tree_name(tree)?;
        incarnation_if_damaged(&self.0.storage.store, tree).await
    }

    #[boxed]
    pub async fn open_stream(&self, tree: &str) -> Result<Routed<NodeId>> {
        let open = |tree| self.0.ingest.open_stream(tree);
        self.0.catalog.with_tree(tree, Freshness::Refusals, &Trace::default(), open).await
    }

    /// Every call with this `name`, which is spelled like a tree's, gets the same stream.
    #[boxed]
    pub async fn open_named_stream(&self, tree: &str, name: &str) -> Result<Routed<NodeId>> {
        validate_tree_name(name).map_err(|error| error.at("name"))?;
        let open = |tree| self.0.ingest.open_named(tree, name);
        // guard fresh-stream-names: `Freshness::All` -> `Freshness::Refusals`
        self.0.catalog.with_tree(tree, Freshness::All, &Trace::default(), open).await
    }

    /// Gives the id after the batch, once that is durable.
    #[boxed]
    pub async fn append(&self, tree: &str, batch: impl Into<Received> + Send) -> Result<Routed<NodeId>> {
        let batch = batch.into();
        debug_assert_eq!(batch.validate(), Ok(()), "decoding has checked the batch");
        self.command(tree, Command::Append(Arc::new(batch))).await
    }

    /// The same for a batch that may `wait` so long for its parents in other streams.
    #[boxed]
    pub async fn append_after_parents(
        &self,
        tree: &str,
        batch: Received,
        wait: Duration,
    ) -> Result<Routed<NodeId>> {
        let batch = Arc::new(batch);
        let append = |tree| self.0.ingest.append_after_parents(tree, &batch, wait);
        self.0.catalog.with_tree(tree, Freshness::Commits, &Trace::default(), append).await
    }

    /// Says that an append was refused before it got here, so that those behind it do not wait for it.
    pub fn note_refusal(&self, error: &Error) {
        if error.code == rootline_protocol::Code::Overloaded {
            self.0.ingest.room.note_refusal();
        }
    }

    /// Ends a stream for good, and returns the id after its last saved node.
    #[boxed]
    pub async fn seal(&self, tree: &str, first_id: NodeId) -> Result<Routed<NodeId>> {
        self.command(tree, Command::Seal { first_id }).await
    }

    #[boxed]
    pub async fn is_sealed(&self, tree: &str, first_id: NodeId) -> Result<bool> {
        let trace = Trace::default();
        self.query(tree, Freshness::All, &trace, |tree| Ingest::is_sealed(tree, first_id, &trace)).await
    }

    #[boxed]
    pub async fn path(
        &self,
        tree: &str,
        leaf: NodeId,
        query: PathQuery,
        format: Format,
    ) -> Result<PathReply> {
        self.rest_of_path(tree, leaf, &[], query, format).await
    }

    /// For a caller that holds these paths. It starts at the deepest node that is on one of those.
    #[boxed]
    pub async fn rest_of_path(
        &self,
        tree: &str,
        leaf: NodeId,
        held: &[Held],
        query: PathQuery,
        format: Format,
    ) -> Result<PathReply> {
        let (queries, trace) = (&self.0.queries, Trace::default());
        self.query(tree, Freshness::Refusals, &trace, |tree| async {
            let shared = path::held::deepest_held(queries, &tree, leaf, held, &trace).await?;
            let start = shared.as_ref().map(|shared| shared.depth.min(query.to_depth.unwrap_or(u32::MAX)));
            let rest = PathQuery { from_depth: query.from_depth.max(start), ..query.clone() };
            let mut reply = path::path(queries, tree, leaf, &rest, format, &trace).await?;
            reply.tags.continued = shared.and_then(|shared| shared.continued);
            Ok(reply)
        })
        .await
    }

    /// The URL of the query node that had better answer for this path, unless any will do, and what finding that has cost.
    #[boxed]
    pub async fn home_of_path(
        &self,
        tree: &str,
        leaf: NodeId,
        query: &PathQuery,
        format: Format,
    ) -> Result<(Option<String>, StoreCost)> {
        let Parts { queries, membership, .. } = &*self.0;
        let roster = membership.roster();
        let home = queries.light_trees.home(tree, &roster);
        if home.is_some() || !queries.homes.may_pass_on(query) {
            return Ok((home, StoreCost::default()));
        }
        let trace = Trace::default();
        let find = |tree| homes::home(queries, tree, (leaf, query, format), &roster, &trace);
        Ok((self.query(tree, Freshness::Refusals, &trace, find).await?, trace.cost()))
    }

    /// Tells [`Self::home_of_path`] of a path's length, whichever node has answered.
    pub fn note_path_length(&self, tree: &str, nodes: u64) {
        self.0.queries.light_trees.note_length(tree, nodes);
    }

    /// Folds a path's rows in order, without holding them all.
    #[boxed]
    pub async fn fold_path(
        &self,
        tree: &str,
        leaf: NodeId,
        query: PathQuery,
        start: path::StartFold<'_>,
    ) -> Result<Box<dyn Fold>> {
        let trace = Trace::default();
        self.query(tree, Freshness::Refusals, &trace, |tree| {
            path::fold(&self.0.queries, tree, leaf, &query, start, &trace)
        })
        .await
    }

    #[boxed]
    pub async fn common_ancestor(&self, tree: &str, ids: &[NodeId]) -> Result<Option<CommonAncestor>> {
        let trace = Trace::default();
        self.query(tree, Freshness::Refusals, &trace, |tree| {
            ancestor::common_ancestor(&self.0.queries, tree, ids, &trace)
        })
        .await
    }

    #[boxed]
    pub async fn find_key(&self, tree: &str, key: &str) -> Result<Vec<NodeId>> {
        let trace = Trace::default();
        self.query(tree, Freshness::All, &trace, |tree| keys::find_key(&self.0.queries, tree, key, &trace))
            .await
    }

    /// The nodes of each key.
    #[boxed]
    pub async fn find_keys(&self, tree: &str, keys: Vec<String>) -> Result<Vec<Vec<NodeId>>> {
        let ask = |tree| keys::find_keys(&self.0.queries, tree, &keys);
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    #[boxed]
    pub async fn search(&self, tree: &str, query: SearchQuery) -> Result<SearchPage> {
        let trace = Trace::default();
        self.query(tree, Freshness::All, &trace, |tree| across::search(&self.0.queries, tree, &query, &trace))
            .await
    }

    #[boxed]
    pub async fn children(&self, tree: &str, parent: NodeId, query: ChildrenQuery) -> Result<SearchPage> {
        let ask = |tree| across::children(&self.0.queries, tree, parent, &query);
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    #[boxed]
    pub async fn counts(&self, tree: &str, query: CountsQuery) -> Result<Counts> {
        let ask = |tree| self.0.queries.scanning(across::counts(&self.0.queries, tree, &query));
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    #[boxed]
    pub async fn outcomes(&self, tree: &str, leaf: NodeId, query: OutcomesQuery) -> Result<Outcomes> {
        let ask = |tree| self.0.queries.scanning(across::outcomes(&self.0.queries, tree, leaf, &query));
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    /// The union of paths, as the chunks of a reply in JSON or Arrow.
    #[boxed]
    pub async fn paths(&self, tree: &str, query: PathsQuery, format: Format) -> Result<Chunks> {
        let ask = |tree| across::union(&self.0.queries, tree, &query, format);
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    #[boxed]
    pub async fn export_plan(&self, tree: &str, under: Option<NodeId>) -> Result<ExportPlan> {
        self.export_plan_since(tree, under, None).await
    }

    #[boxed]
    pub async fn export_plan_since(
        &self,
        tree: &str,
        under: Option<NodeId>,
        since: Option<String>,
    ) -> Result<ExportPlan> {
        let ask = |tree| across::export_plan(&self.0.queries, tree, under, since.as_deref());
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    #[boxed]
    pub async fn export(&self, tree: &str, query: ExportQuery, format: Format) -> Result<Chunks> {
        let ask = |tree| across::export(&self.0.queries, tree, &query, format);
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    /// Lets `evaluate` answer an SQL query from the tables of one snapshot.
    #[boxed]
    pub async fn sql(&self, tree: &str, evaluate: across::Evaluate<'_>) -> Result<Vec<Bytes>> {
        let ask = |tree| self.0.queries.scanning(across::sql(&self.0.queries, tree, evaluate));
        self.query(tree, Freshness::All, &Trace::default(), ask).await
    }

    /// Lets this node take the first steps of other nodes' SQL queries. The first call stands.
    pub fn reduce_with(&self, start: across::StartReducing) {
        self.0.queries.spreading.reducing.get_or_init(|| start);
    }

    /// Each of `kinds` that the tree has never seen, with the nearest ones that it has.
    #[boxed]
    pub async fn unknown_kinds(
        &self,
        tree: &str,
        kinds: &BTreeSet<String>,
    ) -> Result<BTreeMap<String, Vec<String>>> {
        let trace = Trace::default();
        self.query(tree, Freshness::All, &trace, |tree| {
            kinds::unknown_kinds(&self.0.queries, tree, kinds, &trace)
        })
        .await
    }

    #[boxed]
    pub async fn describe_tree(&self, tree: &str) -> Result<TreeDescription> {
        let trace = Trace::default();
        let describe = |tree: Arc<Tree>| async {
            let tree = tree;
            let found = describe::describe(&self.0.queries, tree.clone(), &trace).await?;
            // Nothing else tells the keeper of an idle tree that its levels were deleted.
            // guard deleted-levels-are-reported: if $ && false
            if found.pack_lag_s > 0.0 && found.merge_lag_s == 0.0 && tree.has_no_levels_manifest() {
                self.0.outbox.nudge(&tree, Some(0));
            }
            Ok(found)
        };
        self.query(tree, Freshness::All, &trace, describe).await
    }

    #[boxed]
    pub async fn tree_status(&self, tree: &str) -> Result<TreeStatus> {
        let (trace, roster) = (Trace::default(), self.0.membership.roster());
        self.query(tree, Freshness::All, &trace, |tree| describe::status(tree, &roster, &trace)).await
    }

    /// What a call must carry to the member that serves at `url`, if it does not go through [`crate::Peers`].
    pub fn address_of(&self, url: &str) -> Option<Address> {
        self.0.membership.address_of(url)
    }

    /// Refuses a call that is meant for another node, or comes from another cluster.
    #[boxed]
    pub async fn admit(&self, address: Address) -> Result<()> {
        self.0.membership.admit(address).await
    }

    /// Answers what another node sent through [`crate::Peers::call`].
    #[boxed]
    pub async fn answer_peer(&self, request: Bytes) -> Bytes {
        self.answer_peer_in_turn(request, Box::pin(async { Ok(()) })).await
    }

    /// The same, where a forwarded command must wait for its `turn` as a client's does.
    #[boxed]
    pub async fn answer_peer_in_turn(&self, request: Bytes, turn: BoxFuture<'_, Result<()>>) -> Bytes {
        let reply = match Call::decode(&request) {
            Some(call) => {
                drop(request);
                self.answer(call, turn).await
            }
            None => Err(Error::unavailable("a node sent a request that this version cannot read")),
        };
        reply.unwrap_or_else(Reply::Failed).encode()
    }

    /// What one owner asks another about parents.
    #[boxed]
    async fn answer_owner(&self, request: Request) -> Result<Reply> {
        match request {
            Request::Ancestries { tree, incarnation, ids, lookup, needs_links } => {
                let (parents, opened) =
                    (&self.0.ingest.parents, self.0.catalog.opened_as(&tree, incarnation));
                let tree = match (lookup, opened) {
                    (Lookup::Thorough, _) => self.0.catalog.open_incarnation(&tree, incarnation).await?,
                    (Lookup::Leftovers, Some(tree)) => tree,
                    (_, tree) => {
                        return Ok(tree
                            .and_then(|tree| parents.answer_at_once(&tree, &ids, needs_links))
                            .unwrap_or(Reply::Done));
                    }
                };
                parents.answer(&tree, &ids, lookup, needs_links).await
            }
            Request::Ties { tree, incarnation, question } => {
                self.0.catalog.open_incarnation(&tree, incarnation).await?.answer_about_ties(question).await
            }
            Request::ConfirmLog(log) => {
                let writer = self.0.storage.logs.writer(log).ok_or_else(crate::log::has_changed_hands)?;
                writer.confirm().await.map(|()| Reply::Done)
            }
            _ => Err(Error::unavailable("a node sent a bundle with a request that does not belong there")),
        }
    }

    async fn answer(
        &self,
        Call { address, request }: Call,
        turn: BoxFuture<'_, Result<()>>,
    ) -> Result<Reply> {
        self.admit(address).await?;
        let request = self.0.membership.messenger.receive(request);
        match request {
            Request::Again(_) => Err(Error::unavailable("the owner no longer has the forwarded batch")),
            Request::Command { tree, command } => {
                let _at_hand = self.note_batch(&tree);
                turn.await.inspect_err(|error| self.note_refusal(error))?;
                let execute = |tree: Arc<Tree>| {
                    let (incarnation, executed) = (tree.id, self.0.ingest.execute(tree, command.clone()));
                    async move { Ok(Reply::Executed { value: executed.await?, incarnation }) }
                };
                self.0.catalog.with_tree(&tree, Freshness::Commits, &Trace::default(), execute).await
            }
            Request::Bundle(bundle) => {
                Ok(self.0.ingest.bundles.answer(bundle, |request| self.answer_owner(request)).await)
            }
            Request::Ancestries { .. } | Request::Ties { .. } | Request::ConfirmLog(_) => {
                self.answer_owner(request).await
            }
            Request::Tail { partition, epoch, from, heads } => {
                Ok(self.0.ingest.tail(partition, epoch, from, &heads).map_or(Reply::Done, Reply::Tail))
            }
            Request::PlaceStream { tree } => {
                let place = async |tree| self.0.ingest.place_stream(&tree).await.map(Reply::Placed);
                Box::pin(self.0.catalog.with_tree(&tree, Freshness::Refusals, &Trace::default(), place)).await
            }
            Request::ConfirmNewestLog => self.0.storage.logs.confirm_newest().await.map(Reply::LogsBegun),
            Request::Release { partition, epoch } => {
                Ok(Reply::Released(self.0.storage.answer_release(partition, epoch).await))
            }
            Request::CollectsLog(log) => self.0.compactor.confirm_collection(log).map(|()| Reply::Done),
            Request::Nudges(nudges) => Ok(Reply::Accepted(self.0.compactor.accept_nudges(nudges).await)),
            Request::Offer { nudge, load } => {
                self.0.compactor.accept_offer(nudge, load);
                Ok(Reply::Done)
            }
            Request::AtWork(trees) => {
                self.0.compactor.note_work(address.from, trees);
                Ok(Reply::Done)
            }
            Request::Unreadable { tree, incarnation, file } => {
                self.0.compactor.accept_doubt(tree, incarnation, file);
                Ok(Reply::Done)
            }
            Request::Progress { incarnation, job } => {
                Ok(Reply::GetsOn(self.0.compactor.gets_on(incarnation, job)))
            }
            Request::Runs { tree, partition } => {
                self.0.compactor.accept_runs(tree, partition);
                Ok(Reply::Done)
            }
            Request::PruningTask(task) => self.0.retention.run_task(task).await.map(Reply::PruningTask),
            Request::Attendance { tree, within } => {
                self.0.retention.attendance(&tree, within).await.map(Reply::Attendance)
            }
            Request::RecentBatches { after } => {
                Ok(Reply::RecentBatches(self.0.retention.batches.report(after)))
            }
            Request::Scan(message) => {
                let Parts { queries, catalog, membership, .. } = &*self.0;
                across::answer(queries, catalog, membership, address.from, message).await.map(Reply::Scan)
            }
            Request::Liveness(message) => self.0.membership.answer(message),
            Request::Reach(member) => self.0.membership.reach(&member).await,
            Request::Relay { url, call } => self.0.membership.messenger.relay(&url, call).await,
        }
    }

    async fn command(&self, tree: &str, command: Command) -> Result<Routed<NodeId>> {
        let route = |tree| self.0.ingest.route(tree, command.clone());
        self.0.catalog.with_tree(tree, Freshness::Commits, &Trace::default(), route).await
    }

    async fn query<T: Send, F>(
        &self,
        tree: &str,
        freshness: Freshness,
        trace: &Trace,
        run: impl Fn(Arc<Tree>) -> F + Sync,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send,
    {
        self.0.queries.run(|| Box::pin(self.0.catalog.with_tree(tree, freshness, trace, &run))).await
    }

    async fn keep_house(self) {
        let Parts { storage, catalog, membership, outbox, ingest, compactor, .. } = &*self.0;
        let mut swept_for = None;
        loop {
            let epoch = membership.roster().epoch;
            if swept_for.replace(epoch) != Some(epoch) {
                compactor.sweep();
            }

            for folder in storage.store.take_written_late() {
                // A visit to a partition leads to one to the levels.
                let number = if let Folder::Partition(key) = folder { key.number } else { 0 };
                catalog.opened(folder.tree()).inspect(|tree| outbox.nudge(tree, Some(number)));
            }
            self.0.retention.keep_up();
            self.0.ballast.keep_up();
            if self.0.role == Role::Compact {
                compactor.tell_of_work();
                self.0.triage.keep_up(catalog.all_opened(), membership);
            }
            catalog.forget_idle();
            ingest.forget_idle();
            self.0.queries.forget_idle();
            compactor.look_at_own_logs(&ingest.owned());
            compactor.collect_own_logs();
            compactor.report_lag();
            sleep(storage.settings.housekeeping_interval).await;
        }
    }
}
