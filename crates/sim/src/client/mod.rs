//! A client of one tree that checks every reply against the model, and panics at a broken promise.
//!
//! Each method makes one request to the node `via`. An error that it returns is one that the contract
//! allows at that moment.

mod across;
mod bugs;
mod reads;
mod retention;
mod switch;
mod writes;

use std::cell::Cell;
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_engine::Node;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep};

pub use across::Follower;

use crate::cluster::{Cluster, PATIENCE};
use crate::model::{Model, Moment};
use crate::world::{Dice, World};

/// How long the contract lets reads of a dropped tree go on.
const DROPPED_READS: Duration = Duration::from_secs(10);

/// One life of a tree: creating its name again after a drop makes another `Tree`.
pub struct Tree {
    pub cluster: Arc<Cluster>,
    pub name: &'static str,
    pub model: Mutex<Model>,
    life: Mutex<Life>,
    /// The tree that had this name before.
    predecessor: Option<Arc<Tree>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Life {
    Live,
    Dropping,
    Dropped(Instant),
    /// The store has gone back. Its clients hear nothing more.
    Lost,
}

/// What was known when a request began.
#[derive(Clone, Copy)]
struct Began {
    moment: Moment,
    at: Instant,
    life: Life,
}

thread_local! {
    /// How long [`persist`] waits in this thread's simulation.
    pub static RESUMES_WITHIN: Cell<Duration> = const { Cell::new(PATIENCE) };
}

/// Tries again after each retryable error, as clients do. Fails if service does not resume.
pub async fn persist<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut() -> F) -> Result<T> {
    let (began, patience, mut pause) = (Instant::now(), RESUMES_WITHIN.get(), Duration::from_millis(50));
    loop {
        match attempt().await {
            Err(error) if error.is_retryable() => {
                assert!(began.elapsed() < patience, "service did not resume: {:?} {error}", error.code);
                sleep(pause).await;
                pause = (pause * 2).min(Duration::from_secs(1));
            }
            outcome => {
                assert!(began.elapsed() < patience, "service resumed only after {:?}", began.elapsed());
                return outcome;
            }
        }
    }
}

impl Tree {
    pub async fn create(cluster: &Arc<Cluster>, name: &'static str, partitions: u16) -> Arc<Tree> {
        Self::create_after(cluster, name, partitions, None).await
    }

    /// Uses a dropped tree's name again.
    pub async fn create_again(self: &Arc<Self>, partitions: u16) -> Arc<Tree> {
        Self::create_after(&self.cluster, self.name, partitions, Some(self.clone())).await
    }

    async fn create_after(
        cluster: &Arc<Cluster>,
        name: &'static str,
        partitions: u16,
        predecessor: Option<Arc<Tree>>,
    ) -> Arc<Tree> {
        let (model, life) = (Mutex::default(), Mutex::new(Life::Live));
        let tree = Arc::new(Tree { cluster: cluster.clone(), name, model, life, predecessor });
        tree.grow_to(partitions).await;
        tree
    }

    /// Persists until the tree has at least this many partitions.
    pub async fn grow_to(&self, partitions: u16) {
        let name = self.name;
        self.administer("create", |node| async move { node.create_tree(name, Some(partitions)).await })
            .await
            .expect("creating a tree");
    }

    /// From now on the tree may be gone.
    pub fn expect_drop(&self) {
        *self.life.lock() = Life::Dropping;
    }

    /// Persists until the tree is dropped.
    pub async fn drop_tree(&self) {
        self.expect_drop();
        let name = self.name;
        if let Err(error) =
            self.administer("drop", |node| async move { node.drop_tree(name, None).await }).await
        {
            assert_eq!(error.code, Code::UnknownTree, "dropping {name}: {error}");
        }
        *self.life.lock() = Life::Dropped(Instant::now());
    }

    /// Takes this one's place in a store that has gone back to when clients knew what `copied` does.
    pub fn gone_back_to(&self, copied: &Model) -> Arc<Tree> {
        let mut model = self.model.lock().clone();
        model.doubt_since(copied);
        let life = std::mem::replace(&mut *self.life.lock(), Life::Lost).into();
        let (cluster, name) = (self.cluster.clone(), self.name);
        Arc::new(Tree { cluster, name, model: model.into(), life, predecessor: None })
    }

    async fn hang_if_lost(&self) {
        if *self.life.lock() == Life::Lost {
            std::future::pending().await
        }
    }

    /// Nobody has asked to drop it.
    pub fn is_live(&self) -> bool {
        *self.life.lock() == Life::Live
    }

    pub fn world(&self) -> &Arc<World> {
        &self.cluster.world
    }

    pub fn dice(&self) -> &Dice {
        &self.cluster.world.dice
    }

    async fn administer<T, F>(&self, what: &str, request: impl Fn(Node) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        persist(|| async {
            self.request(&self.cluster.any(), what, &request)
                .await
                .1
                .map_err(|error| self.until_put_back(error))
        })
        .await
    }

    async fn request<T, F>(
        &self,
        via: &str,
        what: impl Debug,
        request: impl FnOnce(Node) -> F,
    ) -> (Began, Result<T>)
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.hang_if_lost().await;
        let began = Began { moment: self.model.lock().now(), at: Instant::now(), life: *self.life.lock() };
        self.world().note(format_args!("-> {via} {} {what:?}", self.name));
        let reply = self.cluster.call(via, request).await;
        self.hang_if_lost().await;
        let outcome = reply.as_ref().map(|_| ()).map_err(|error| (error.code, &error.message));
        self.world().note(format_args!("<- {via} {} {what:?}: {outcome:?}", self.name));
        (began, reply)
    }

    /// For a caller that waits until a lost object is put back.
    pub(crate) fn until_put_back(&self, error: Error) -> Error {
        let is_lost = error.code == Code::Corrupt && self.cluster.loses_objects.load(Relaxed);
        if is_lost { Error::unavailable(error.message) } else { error }
    }

    /// Passes on an error that is `deserved`, retryable, or due to damage or to a drop.
    fn excuse(&self, error: Error, deserved: bool, what: impl Debug) -> Error {
        use Code::{BadRequest, Corrupt, UnknownNode, UnknownParent, UnknownTree};
        let gone =
            !self.is_live() && matches!(error.code, UnknownTree | UnknownNode | UnknownParent | BadRequest);
        let excused = deserved || gone || error.is_retryable() || error.code == Corrupt;
        assert!(excused, "{} {what:?} was wrongly refused with {:?}: {error}", self.name, error.code);
        error
    }
}

impl Began {
    fn long_after_drop_of(&self, life: Life) -> bool {
        matches!(life, Life::Dropped(at) if self.at > at + DROPPED_READS)
    }
}
