use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rootline_protocol::{Result, Role};
use shuttle::future::yield_now;
use tokio::time::sleep;

use super::{Chores, Outbox};
use crate::base::races::{check, on_two_threads, until};
use crate::base::{Peers, Settings};
use crate::catalog::Tree;
use crate::cluster::{Call, Membership, Reply, Request};
use crate::format::descriptor::Descriptor;
use crate::format::record::Record;
use crate::lsm::Storage;

/// How much work has been announced, and how much of it the other side has looked at.
#[derive(Default)]
struct Work {
    announced: AtomicU32,
    seen: AtomicU32,
    is_running: AtomicBool,
}

impl Work {
    async fn look(&self) {
        assert!(!self.is_running.swap(true, SeqCst), "two at once");
        self.seen.fetch_max(self.announced.load(SeqCst), SeqCst);
        yield_now().await;
        self.is_running.store(false, SeqCst);
    }

    /// Each announcement comes `pause` after the last was seen, which is when the other side is about to rest.
    async fn announce_by(self: Arc<Self>, pause: Duration, announce: impl Fn()) {
        for _ in 0..2 {
            let announced = self.announced.fetch_add(1, SeqCst) + 1;
            announce();
            until(|| self.seen.load(SeqCst) >= announced).await;
            sleep(pause).await;
        }
    }
}

#[async_trait]
impl Peers for Work {
    async fn call(&self, _: &str, request: Bytes) -> Result<Bytes> {
        let Some(Call { request: Request::Nudges(nudges), .. }) = Call::decode(&request) else {
            return Ok(Reply::Done.encode());
        };
        self.look().await;
        Ok(Reply::Accepted(vec![true; nudges.len()]).encode())
    }
}

#[test]
fn a_chore_runs_after_each_request_and_never_twice_at_once() {
    check(async |environment| {
        let storage = Storage::new(&environment, Settings::tiny(), Role::Compact);
        let (chores, work) = (Chores::new(storage.store.clone()), Arc::new(Work::default()));
        on_two_threads(|| {
            let (chores, work) = (chores.clone(), work.clone());
            work.clone().announce_by(Duration::ZERO, move || {
                let work = work.clone();
                chores.request((), move |(), _| {
                    let work = work.clone();
                    async move {
                        work.look().await;
                        Ok(())
                    }
                });
            })
        })
        .await;
    });
}

#[test]
fn a_message_follows_each_nudge() {
    check(async |environment| {
        let (storage, work) =
            (Storage::new(&environment, Settings::tiny(), Role::Compact), Arc::new(Work::default()));
        let membership = Membership::new(storage.witness.clone(), work.clone(), Role::Compact, "here".into())
            .await
            .unwrap();
        membership.join().await.unwrap();
        let outbox = Outbox::new(storage.runtime.clone(), membership);
        let tree = Tree::new(storage, "t", &Descriptor::default());
        on_two_threads(|| {
            let (outbox, tree) = (outbox.clone(), tree.clone());
            work.clone().announce_by(Duration::from_millis(900), move || outbox.nudge(&tree, None))
        })
        .await;
    });
}
