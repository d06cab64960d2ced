//! The operators: one grows a live tree, and one drops and re-creates a tree under its writers.

use std::time::Duration;

use rand::Rng;

use super::Client;
use super::stream::Stream;
use crate::history::{Call, Filter, Outcome, Reply};
use crate::http::TIMEOUT;
use crate::questions::{Answer, Paging, Question};

pub const FIRST_PARTITIONS: u16 = 3;
const GROWTH: [u16; 8] = [4, 7, 10, 11, 14, 17, 20, 24];
/// Just past the time for which a dropped tree may still be read.
const READS_END: Duration = Duration::from_millis(10_100);

impl Client {
    pub async fn grow(self) {
        for partitions in GROWTH {
            if self.rest(Duration::from_secs(9)).await {
                self.api.insist(self.request(Call::Create { partitions })).await.ok();
            }
        }
    }

    /// A drop with an unknown outcome may strike at any later time, which excuses any loss under that
    /// name. So the name gets one more life, and then a new name takes over.
    pub async fn drop_and_recreate(mut self, label: char) {
        let prefix = self.board.tree.clone();
        for name in 0.. {
            self.turn_to(format!("{prefix}-{label}{name}"), Vec::new());
            let (mut stalled, mut token, mut incarnation) = (Vec::new(), None, None);
            let mut drops_were_sure = true;
            loop {
                if self.stop.is_cancelled() {
                    return;
                }
                let partitions = self.rng.random_range(1..=3);
                self.api.insist(self.request(Call::Create { partitions })).await.ok();
                incarnation = self.drop_again(incarnation).await;
                let sure = self.live_and_die(&mut stalled, &mut token).await;
                let ghosts = self.board.notes.lock().saved.clone();
                self.turn_to(self.board.tree.clone(), ghosts);
                if !drops_were_sure {
                    break;
                }
                drops_were_sure = sure;
            }
        }
    }

    /// Repeats the drop of the name's last tree, which must spare this one. Gives this one's incarnation.
    async fn drop_again(&self, earlier: Option<String>) -> Option<String> {
        if let Some(incarnation) = earlier {
            self.api.send(self.request(Call::DropEarlier { incarnation }), TIMEOUT);
        }
        match self.api.insist(self.request(Call::Incarnation)).await {
            Ok(Reply::Incarnation(incarnation)) => Some(incarnation),
            _ => None,
        }
    }

    /// Lets clients loose on the tree, and drops it. Says whether the first drop got through.
    async fn live_and_die(&mut self, stalled: &mut Vec<Stream>, token: &mut Option<Paging>) -> bool {
        self.wake(stalled).await;
        stalled.clear();
        *token = self.renew_token(token.take()).await;
        let stop = self.stop.child_token();
        let mut helper = || Client { stop: stop.clone(), ..self.fork() };
        let clients =
            [tokio::spawn(helper().write()), tokio::spawn(helper().write()), tokio::spawn(helper().read())];
        if let Some(mut stream) = self.open().await {
            self.burst(&mut stream).await;
            stalled.push(stream);
        }
        let life = Duration::from_millis(self.rng.random_range(1000..5000));
        self.rest(life).await;

        let first_try =
            tokio::time::timeout(Duration::from_secs(4), self.api.send(self.request(Call::Drop), TIMEOUT));
        let sure = matches!(first_try.await, Ok(Ok(Outcome::Ok(_))));
        if !sure {
            self.api.insist(self.request(Call::Drop)).await.ok();
        }
        self.wake(stalled).await;
        if self.rng.random_ratio(1, 3) && self.rest(READS_END).await {
            self.look_for_remains();
            self.pause().await;
        }
        stop.cancel();
        super::join(clients).await;
        sure
    }

    /// Tries an old token, and takes a new one.
    pub async fn renew_token(&mut self, old: Option<Paging>) -> Option<Paging> {
        let search = Question::Search { filter: Filter::default(), selection: Default::default() };
        if let Some(old) = old {
            self.answer(search.clone(), old).await;
        }
        let (start, now) = (self.api.start_time(), Paging { since: Some("now".into()), ..Paging::default() });
        let Answer::Nodes(nodes) = self.answer(search, now).await? else { return None };
        Some(Paging { since: nodes.since, given: Some(start..self.api.end_time()), ..Paging::default() })
    }

    /// Writers that slept through the drop send their saved nodes again, and new ones.
    async fn wake(&mut self, stalled: &mut [Stream]) {
        for stream in stalled {
            let new = self.draft(stream).batch;
            self.deliver(new).await;
            self.deliver(stream.cut(stream.first..stream.next_id())).await;
        }
    }

    fn look_for_remains(&mut self) {
        for _ in 0..self.api.node_count() {
            let node = self.board.notes.lock().any_saved(&mut self.rng);
            node.into_iter().for_each(|node| self.ask_about(node));
            for call in [Call::List, Call::Describe] {
                self.api.send(self.request(call), TIMEOUT);
            }
        }
    }
}
