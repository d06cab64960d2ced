//! A writer: opens a stream, appends bursts of pipelined batches, resends some of them, and ends the
//! stream in one of several awkward ways.

use std::iter::successors;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio_util::sync::CancellationToken;

use super::Client;
use super::board::{Place, recent};
use super::stream::{Draft, Stream};
use crate::content::{Batch, Twist};
use crate::history::{Call, Format, Reply};
use crate::http::{Request, TIMEOUT};

const MOST_BURSTS: usize = 16;
const FORMATS: [Format; 5] = [Format::Json, Format::Json, Format::Arrow, Format::ArrowLz4, Format::ArrowZstd];

impl Client {
    pub async fn write(mut self) {
        while !self.stop.is_cancelled() {
            let opened =
                if self.rng.random_ratio(1, 6) { self.open_named().await } else { self.open().await };
            if let Some(mut stream) = opened {
                self.use_up(&mut stream).await;
            }
            self.pause().await;
        }
    }

    pub async fn open(&self) -> Option<Stream> {
        self.open_with(Call::Open).await
    }

    /// Three jobs ask for a new name at once, and a fourth for an old one.
    async fn open_named(&mut self) -> Option<Stream> {
        let new = Call::OpenNamed { name: format!("job-{:x}", self.rng.random::<u64>()) };
        let old = self.board.notes.lock().named_openings.choose(&mut self.rng).cloned();
        for call in [new.clone(), new.clone()].into_iter().chain(old) {
            self.api.send(self.request(call), TIMEOUT);
        }
        self.board.notes.lock().named_openings.push(new.clone());
        self.open_with(new).await
    }

    async fn open_with(&self, call: Call) -> Option<Stream> {
        let Ok(Reply::Id(first)) = self.api.insist(self.request(call)).await else { return None };
        self.board.notes.lock().streams.push(first);
        Some(Stream::new(first))
    }

    async fn use_up(&mut self, stream: &mut Stream) {
        for _ in 0..self.rng.random_range(1..=MOST_BURSTS) {
            if !self.burst(stream).await || self.stop.is_cancelled() {
                return;
            }
            match self.rng.random_range(0..8) {
                0 => self.resend(stream, false),
                1 => self.resend(stream, true),
                2 | 3 => self.ask_about(stream.place(stream.next_id() - 1)),
                _ => {}
            }
            self.pause().await;
        }
        match self.rng.random_range(0..8) {
            0 | 1 => self.abandon(stream).await,
            2 | 3 => self.race_seal(stream).await,
            4 | 5 => self.name_doubtful_parent(stream).await,
            6 => self.hide_new_nodes_behind_conflict(stream).await,
            _ => self.append_out_of_place(stream).await,
        }
    }

    pub fn append(&mut self, batch: Batch) -> Request {
        let format = FORMATS[self.rng.random_range(0..FORMATS.len())];
        Request { format, ..self.request(Call::Append(batch)) }
    }

    pub fn draft(&mut self, stream: &mut Stream) -> Draft {
        let mut notes = self.board.notes.lock();
        let draft = stream.draft(&notes, &mut self.rng);
        notes.sent.extend([stream.place(draft.batch.first), stream.place(stream.next_id() - 1)]);
        draft
    }

    /// Sends several batches at once, sometimes out of order, and sometimes beside a copy of the same
    /// nodes that is cut differently. Says whether all were acknowledged.
    pub async fn burst(&mut self, stream: &mut Stream) -> bool {
        let count = if self.rng.random_ratio(1, 30) { 12 } else { self.rng.random_range(1..=3) };
        // Behind a batch with an unknown parent, `sequence_gap` is the right answer for ever. So each batch
        // has a token whose cancelling ends the retries of those after it. (Only a drop can take a parent.)
        let tokens = successors(Some(CancellationToken::new()), |before| Some(before.child_token()));
        let mut drafts: Vec<_> = tokens.take(count).map(|token| (self.draft(stream), token)).collect();
        if self.rng.random_ratio(1, 4) {
            drafts.shuffle(&mut self.rng);
        }
        if self.rng.random_ratio(1, 5) {
            self.resend(stream, false);
        }
        let requests: Vec<_> = drafts.iter().map(|(draft, _)| self.append(draft.batch.clone())).collect();
        let this = &*self;
        let deliveries = drafts.into_iter().zip(requests).map(|((draft, doomed), request)| async move {
            let answer = doomed.run_until_cancelled(this.api.insist(request)).await;
            if matches!(&answer, Some(Err(outcome)) if outcome.is_refused_as("unknown_parent")) {
                doomed.cancel();
            }
            let acknowledged = matches!(answer, Some(Ok(_)));
            if acknowledged {
                let mut notes = this.board.notes.lock();
                notes.saved.extend(draft.samples);
                if let Some((trunk, tip)) = draft.trunk_tip {
                    notes.extend_trunk(trunk, tip);
                }
            }
            acknowledged
        });
        !join_all(deliveries).await.contains(&false)
    }

    /// Sends some of the stream's nodes again. `twisted` needs all of them to be acknowledged.
    fn resend(&mut self, stream: &Stream, twisted: bool) {
        let reach = if self.rng.random() { 200 } else { u64::MAX };
        let start =
            self.rng.random_range(stream.next_id().saturating_sub(reach).max(stream.first)..stream.next_id());
        let end = self.rng.random_range(start + 1..=stream.next_id().min(start + 1500));
        let mut batch = stream.cut(start..end);
        if twisted {
            batch.twist = Some((self.rng.random_range(start..end), self.any_twist()));
        }
        let request = self.append(batch);
        self.api.send(request, TIMEOUT);
    }

    fn any_twist(&mut self) -> Twist {
        Twist::ALL[self.rng.random_range(0..Twist::ALL.len())]
    }

    /// Hangs up on two batches at about the time of their commit, then asks about both ends of each.
    async fn abandon(&mut self, stream: &mut Stream) {
        let mut ends = Vec::new();
        for _ in 0..2 {
            let batch = self.draft(stream).batch;
            ends.extend([stream.place(batch.first), stream.place(stream.next_id() - 1)]);
            let request = self.append(batch);
            self.api.send(request, Duration::from_micros(200 << self.rng.random_range(0..10)));
        }
        self.board.notes.lock().abandoned.extend(&ends);
        for place in ends {
            self.ask_about(place);
            self.pause().await;
        }
    }

    /// Two seals race a burst; then comes a batch that is surely too late.
    async fn race_seal(&mut self, stream: &mut Stream) {
        let (api, seal) = (self.api.clone(), self.request(Call::Seal { stream: stream.first }));
        let delay = Duration::from_millis(self.rng.random_range(0..20));
        let sealing = async {
            tokio::time::sleep(delay).await;
            api.send(seal.clone(), TIMEOUT);
            api.insist(seal).await
        };
        let (_, sealed) = tokio::join!(self.burst(stream), sealing);
        let Ok(Reply::Id(next_id)) = sealed else { return };
        self.draft(stream);
        if (stream.first..stream.next_id()).contains(&next_id) {
            self.deliver(stream.cut(next_id..stream.next_id())).await;
            self.board.notes.lock().abandoned.push(stream.place(next_id));
            self.resend(stream, false);
        }
    }

    /// Ends a good batch with a node whose parent may not exist: in flight, abandoned, dropped or made up.
    async fn name_doubtful_parent(&mut self, stream: &mut Stream) {
        let first = self.draft(stream).batch.first;
        let parent = {
            let (notes, rng) = (self.board.notes.lock(), &mut self.rng);
            match rng.random_range(0..5) {
                0 => recent(&notes.sent, rng),
                1 => recent(&notes.abandoned, rng),
                2 => notes.ghosts.choose(rng).copied(),
                3 => notes
                    .streams
                    .choose(rng)
                    .filter(|&&id| id != stream.first)
                    .map(|id| Place { id: id + (1 << 30), depth: 0 }),
                _ => None,
            }
        };
        let child = stream.push(Some(parent.unwrap_or_else(|| Place { id: self.rng.random(), depth: 0 })));
        self.deliver(stream.cut(first..stream.next_id())).await;
        self.board.notes.lock().abandoned.extend([stream.place(first), child]);
    }

    /// A batch that changes the last saved node and goes on with new ones, none of which may be saved.
    async fn hide_new_nodes_behind_conflict(&mut self, stream: &mut Stream) {
        let first = self.draft(stream).batch.first;
        let twist = Some((first - 1, self.any_twist()));
        self.deliver(Batch { twist, ..stream.cut(first - 1..stream.next_id()) }).await;
        self.board.notes.lock().abandoned.push(stream.place(first));
    }

    /// One batch that follows a batch never sent, and one for a stream never opened.
    async fn append_out_of_place(&mut self, stream: &mut Stream) {
        self.draft(stream);
        let early = self.draft(stream).batch;
        self.board.notes.lock().abandoned.push(stream.place(early.first));
        let request = self.append(early);
        self.api.send(request, TIMEOUT);
        let mut unopened = Stream::new(self.rng.random::<u64>() >> 32 << 32);
        unopened.push(None);
        self.deliver(unopened.cut(unopened.first..unopened.next_id())).await;
    }

    /// Sends a batch until it has an answer, which is for the checker to judge. Says whether it was acknowledged.
    pub async fn deliver(&mut self, batch: Batch) -> bool {
        let request = self.append(batch);
        self.api.insist(request).await.is_ok()
    }
}
