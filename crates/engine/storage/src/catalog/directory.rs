//! From a tree's name to its current incarnation.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::Instant;

use super::{Tree, incarnation_if_damaged, lifecycle, load_descriptor};
use crate::base::{Refresher, Refreshers, Trace};
use crate::format::descriptor::{Descriptor, State};
use crate::format::names;
use crate::lsm::Storage;
use crate::store::{SHARED_READ_PATIENCE, Store};

const DESCRIPTOR_READS_IN_FLIGHT: usize = 64;
/// A descriptor counts only with a confirmation of the store that is at most this much older.
const WITNESSED_WITHIN: Duration = Duration::from_secs(1);

pub struct Catalog {
    storage: Arc<Storage>,
    open: Mutex<BTreeMap<String, Opened>>,
    /// By the name and the partitions that are asked for.
    creations: Refreshers<(String, Option<u16>), ()>,
    listings: Refresher<Vec<String>>,
    /// Whether the descriptor with this key and ETag is live, so that a listing reads only those that changed.
    liveness: Mutex<Arc<BTreeMap<(Path, String), bool>>>,
}

struct Opened {
    tree: Arc<Tree>,
    version: u64,
    /// When the read that last showed it live began.
    confirmed: Instant,
    /// When that read ended.
    answered: Instant,
    /// It has begun, and is in flight for as long as it can be upgraded.
    renewal: Option<Weak<()>>,
}

/// Which answers depend on the descriptor being the newest one.
#[derive(Clone, Copy, PartialEq)]
pub enum Freshness {
    /// Only refusals, and it waits for no slow renewal: a drop or a close stops the owners itself.
    Commits,
    /// Only refusals: a node that is found is found.
    Refusals,
    /// All: the answer also says what the tree does not hold.
    All,
}

pub fn unknown_tree(name: &str) -> Error {
    Code::UnknownTree.error(format!("there is no tree named {name}"))
}

async fn counts_as_live(store: &Store, name: &str) -> Result<bool> {
    match load_descriptor(store, name, &Trace::default()).await {
        Err(error) if error.code == Code::Corrupt => {
            incarnation_if_damaged(store, name).await?.map(|_| true).ok_or(error)
        }
        loaded => Ok(loaded?.state == State::Live),
    }
}

impl Catalog {
    pub fn new(storage: Arc<Storage>) -> Arc<Self> {
        Arc::new(Catalog {
            storage,
            open: Mutex::default(),
            creations: Refreshers::with_patience(SHARED_READ_PATIENCE),
            listings: Refresher::with_patience(SHARED_READ_PATIENCE),
            liveness: Mutex::default(),
        })
    }

    /// As [`lifecycle::create`]. Every worker of a campaign calls this as it starts, so they share the work.
    #[boxed]
    pub async fn create(&self, name: &str, wanted: Option<u16>) -> Result<()> {
        let create = |_| {
            let (storage, name) = (self.storage.clone(), name.to_owned());
            async move { Ok(lifecycle::create(&storage, &name, wanted).await?) }
        };
        self.creations
            .fresh(&self.storage.runtime, (name.to_owned(), wanted), &Trace::default(), create)
            .await
    }

    /// Runs `operation`, and again if the tree turns out to have been replaced, or its descriptor to have changed.
    pub async fn with_tree<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        name: &str,
        freshness: Freshness,
        trace: &Trace,
        operation: impl Fn(Arc<Tree>) -> F,
    ) -> Result<T> {
        let mut tree = self.open_for(name, freshness, trace).await?;
        loop {
            let seen = (tree.id, tree.bank_count(), tree.life());
            let (result, mut newest) = match freshness {
                Freshness::Commits | Freshness::Refusals => (operation(tree.clone()).await, None),
                Freshness::All => {
                    let beside = trace.fork();
                    let (result, newest) = join(operation(tree.clone()), self.reopen(name, &beside)).await;
                    (result, Some(newest?))
                }
            };
            if result.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
                self.storage.store.doubt_card();
            }
            // guard freshness-of-trees: `|error| !error.is_retryable()` -> `|_| false`
            if result.as_ref().is_err_and(|error| !error.is_retryable()) {
                newest = Some(self.reopen(name, trace).await?);
            }
            match newest {
                Some(newest) if (newest.id, newest.bank_count(), newest.life()) != seen => tree = newest,
                _ => {
                    if result.as_ref().is_err_and(|error| error.code == Code::UnknownTree) {
                        tree.refuse_if_half_dropped().await?;
                    }
                    return self.storage.runtime.unless_stopped().and(result);
                }
            }
        }
    }

    /// The tree as of a few seconds ago at most.
    pub async fn open(self: &Arc<Self>, name: &str, trace: &Trace) -> Result<Arc<Tree>> {
        self.open_for(name, Freshness::Refusals, trace).await
    }

    #[boxed]
    async fn open_for(
        self: &Arc<Self>,
        name: &str,
        freshness: Freshness,
        trace: &Trace,
    ) -> Result<Arc<Tree>> {
        self.storage.runtime.unless_stopped()?;
        if let Some(tree) = self.cached(name, freshness) {
            return Ok(tree);
        }
        rootline_protocol::validate_tree_name(name)?;
        self.reopen(name, trace).await
    }

    /// The incarnation that another ingest node has named. It waits for no slow renewal.
    pub async fn open_incarnation(self: &Arc<Self>, name: &str, id: u64) -> Result<Arc<Tree>> {
        let trace = &Trace::default();
        match self.open_for(name, Freshness::Commits, trace).await?.incarnation(id) {
            Some(tree) => Ok(tree),
            None => self.reopen(name, trace).await?.incarnation(id).ok_or_else(|| unknown_tree(name)),
        }
    }

    /// The tree as of now.
    pub async fn reopen(&self, name: &str, trace: &Trace) -> Result<Arc<Tree>> {
        self.read(name, trace).await?.1.ok_or_else(|| unknown_tree(name))
    }

    /// Reads the descriptor, and gives the tree if it is live.
    #[boxed]
    pub async fn read(&self, name: &str, trace: &Trace) -> Result<(Descriptor, Option<Arc<Tree>>)> {
        let (Storage { store, witness, .. }, path) = (&*self.storage, names::descriptor(name));
        let (began, seen) =
            (self.now(), self.open.lock().get(name).map_or(0, |opened| opened.tree.version()));
        let (own, beside, card) = (trace.fork(), trace.fork(), store.card_if_in_doubt().await);
        // Boxed, or every request that may come here would hold room for it.
        let reads = Box::pin(try_join(
            load_descriptor(store, name, &own),
            witness.confirm(WITNESSED_WITHIN, &beside),
        ));
        let (mut descriptor, ()): (Descriptor, _) = reads.await?;
        // guard descriptors-go-forward: if false && $
        if descriptor.version < seen {
            return Err(store.has_older(&path));
        }
        if card.is_some_and(|card| card.drops(&descriptor)) {
            descriptor.state = State::Dropping;
        }
        let tree = self.install(name, &descriptor, began);
        Ok((descriptor, tree))
    }

    /// Every name that has a descriptor, live or not, or has lost it. The last to be created or changed come first.
    /// Each comes with the time since it was closed, dropped or otherwise changed, if it ever was.
    pub async fn names(&self) -> Result<Vec<(String, Option<Duration>)>> {
        let (listed, used) = try_join(self.list(names::CATALOG), self.list(names::USED_NAMES)).await?;
        let newest_first = listed.iter().chain(&used).sorted_by_key(|object| Reverse(object.last_modified));
        let [written, created] = [&listed, &used].map(|objects| {
            let times =
                objects.iter().filter_map(|object| Some((object.location.filename()?, object.last_modified)));
            times.collect::<BTreeMap<_, _>>()
        });
        let with_age = |name: &str| {
            let changed = written.get(name).filter(|&written| Some(written) > created.get(name));
            (name.to_owned(), changed.map(|at| self.storage.runtime.age(at.timestamp_millis() as u64)))
        };
        Ok(newest_first.filter_map(|object| object.location.filename()).unique().map(with_age).collect())
    }

    /// A name whose descriptor is lost or damaged counts as live.
    pub async fn live_names(self: &Arc<Self>) -> Result<Vec<String>> {
        let catalog = self.clone();
        let list = |_| async move { Ok(catalog.list_live_names().await?) };
        self.listings.fresh(&self.storage.runtime, &Trace::default(), list).await
    }

    async fn list_live_names(&self) -> Result<Vec<String>> {
        let (store, known) = (&self.storage.store, &self.liveness.lock().clone());
        let look = |ObjectMeta { location, e_tag, .. }| async move {
            let cached = e_tag.clone().and_then(|e_tag| known.get(&(location.clone(), e_tag)));
            // What is read may be newer than the ETag, which then never comes back: versions rise.
            let is_live = match cached {
                Some(&is_live) => is_live,
                None => counts_as_live(store, location.filename().unwrap_or_default()).await?,
            };
            Result::<_>::Ok(((location, e_tag.unwrap_or_default()), is_live))
        };
        let (listed, used) = try_join(self.list(names::CATALOG), self.list(names::USED_NAMES)).await?;
        let mut lost: BTreeSet<_> = used.iter().filter_map(|used| used.location.filename()).collect();
        listed.iter().filter_map(|object| object.location.filename()).for_each(|name| _ = lost.remove(name));
        // A listing has no checksum.
        for name in lost.clone() {
            if !counts_as_live(store, name).await? {
                lost.remove(name);
            }
        }
        let listed = stream::iter(listed);
        let liveness: BTreeMap<_, _> =
            listed.map(look).buffered(DESCRIPTOR_READS_IN_FLIGHT).try_collect().await?;
        let live = liveness.iter().filter(|(_, is_live)| **is_live);
        let names = live
            .filter_map(|((path, _), _)| path.filename())
            .chain(lost)
            .sorted()
            .map(String::from)
            .collect();
        *self.liveness.lock() = Arc::new(liveness);
        Ok(names)
    }

    /// Leaves out what something else has put there under a key that no tree can have.
    async fn list(&self, folder: &str) -> Result<Vec<ObjectMeta>> {
        let mut listed = self.storage.store.list(&folder.into()).await?;
        listed.retain(|ObjectMeta { location, .. }| {
            let name = location.filename().unwrap_or_default();
            rootline_protocol::validate_tree_name(name).is_ok()
                && *location == Path::from_iter([folder, name])
        });
        Ok(listed)
    }

    /// Keeps a tree that anything still holds, since only the catalog's copy learns that it has grown.
    pub fn forget_idle(&self) {
        let is_idle = |_: &String, opened: &mut Opened| {
            self.now() - opened.confirmed >= self.storage.settings.idle_after
                && Arc::strong_count(&opened.tree) == 1
        };
        let mut open = self.open.lock();
        let idle: BTreeSet<_> = open.extract_if(.., is_idle).map(|(_, opened)| opened.tree.id).collect();
        if !idle.is_empty() {
            self.storage.forget_trees(&idle);
        }
    }

    /// Those that this node has used lately.
    pub fn all_opened(&self) -> Vec<Arc<Tree>> {
        self.open.lock().values().map(|opened| opened.tree.clone()).collect()
    }

    /// The incarnation `id`, if this node has it open.
    pub fn opened(&self, id: u64) -> Option<Arc<Tree>> {
        self.open.lock().values().find_map(|opened| opened.tree.incarnation(id))
    }

    /// The same without a search.
    pub fn opened_as(&self, name: &str, id: u64) -> Option<Arc<Tree>> {
        self.open.lock().get(name)?.tree.incarnation(id)
    }

    /// A tree may be dropped or pruned while this machine is suspended.
    fn now(&self) -> Instant {
        self.storage.runtime.now_counting_sleep()
    }

    fn install(&self, name: &str, descriptor: &Descriptor, began: Instant) -> Option<Arc<Tree>> {
        let mut open = self.open.lock();
        let known = open.get(name);
        if let Some(newer) = known.filter(|known| known.version > descriptor.version) {
            return Some(newer.tree.clone());
        }
        if descriptor.state != State::Live {
            open.remove(name);
            return None;
        }
        let tree = match known.and_then(|known| known.tree.incarnation(descriptor.current.id)) {
            Some(known) => known,
            None => Tree::new(self.storage.clone(), name, descriptor),
        };
        tree.learn(descriptor);
        let opened = Opened {
            tree: tree.clone(),
            version: descriptor.version,
            confirmed: began,
            answered: self.now(),
            renewal: None,
        };
        open.insert(name.to_owned(), opened);
        Some(tree)
    }

    /// Renews a tree in the background while it is in use, so that an idle tree costs no requests.
    fn cached(self: &Arc<Self>, name: &str, freshness: Freshness) -> Option<Arc<Tree>> {
        let (lifetime, now) = (self.storage.settings.descriptor_lifetime, self.now());
        let mut open = self.open.lock();
        let opened = open.get_mut(name)?;
        let is_renewing = opened.renewal.as_ref().is_some_and(|renewal| renewal.strong_count() > 0);
        let is_only_slow = is_renewing || now - opened.answered < lifetime;
        let may_be_stale = freshness == Freshness::Commits && !opened.tree.is_closed() && is_only_slow;
        if now - opened.confirmed >= lifetime && !may_be_stale {
            return None;
        } else if now - opened.confirmed > lifetime * 2 / 3 && opened.renewal.is_none() {
            let (catalog, name, renewal) = (self.clone(), name.to_owned(), Arc::new(()));
            opened.renewal = Some(Arc::downgrade(&renewal));
            self.storage
                .runtime
                .spawn(async move { (catalog.read(&name, &Trace::default()).await, renewal) });
        }
        Some(opened.tree.clone())
    }
}
