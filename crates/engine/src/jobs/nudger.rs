//! Tells a partition's compact node that there is work, about once a second while there is.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::Role;
use tokio::time::sleep;

use crate::catalog::Tree;
use crate::cluster::{Membership, Messenger, Request};

const INTERVAL: Duration = Duration::from_secs(1);

pub struct Nudger {
    membership: Arc<Membership>,
    messenger: Messenger,
    pub tree: Arc<Tree>,
    /// `None` for work on the tree as a whole.
    partition: Option<u16>,
    /// `None` while no task is sending; else whether there is news since the last message.
    news: Mutex<Option<bool>>,
}

impl Nudger {
    pub fn new(
        membership: Arc<Membership>,
        messenger: Messenger,
        tree: Arc<Tree>,
        partition: Option<u16>,
    ) -> Arc<Self> {
        Arc::new(Nudger { membership, messenger, tree, partition, news: Mutex::default() })
    }

    pub fn nudge(self: &Arc<Self>) {
        if self.news.lock().replace(true).is_none() {
            self.tree.storage.runtime.spawn(self.clone().send_news());
        }
    }

    async fn send_news(self: Arc<Self>) {
        while self.take_news() {
            while !self.send_to(&self.keeper().await).await {
                // Growth moves partitions between compact nodes.
                let _only_to_learn_of_growth = self.tree.is_still_live().await;
                sleep(INTERVAL).await;
            }
            sleep(INTERVAL).await;
        }
    }

    fn take_news(&self) -> bool {
        let mut news = self.news.lock();
        *news = (*news == Some(true)).then_some(false);
        news.is_some()
    }

    /// Waits while there seems to be none: it may only be slow, and then no sweep will make up for the nudge.
    async fn keeper(&self) -> String {
        loop {
            let roster = self.membership.roster();
            let keeper = match self.partition {
                Some(number) => self.tree.keeper(&roster, Role::Compact, number),
                None => roster.tree_keeper(&self.tree.name),
            };
            match keeper {
                Some(url) => return url.to_owned(),
                None => sleep(INTERVAL).await,
            }
        }
    }

    /// False if it must be sent again.
    async fn send_to(&self, keeper: &str) -> bool {
        let request = Request::Nudge {
            tree: self.tree.name.clone(),
            incarnation: self.tree.id,
            partition: self.partition,
        };
        self.messenger.ask(keeper, &request, INTERVAL).await.is_ok()
    }
}
