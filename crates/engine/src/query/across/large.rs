//! Sends a part that is too large for its stream's place.
//!
//! Such a part is made only when its client is ready for it, in memory that all streams share, and is handed over in
//! small copies. Streams take turns: once another waits, the part is dropped, and made again in the next turn.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use rootline_protocol::{Error, Result};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_128;

use super::reply::Chunks;
use super::survey::Survey;
use crate::base::Budget;

const CHUNK_BYTES: usize = 64 << 10;
/// A turn lasts this much longer than the part took to make.
const LEAST_TURN: Duration = Duration::from_millis(500);

pub struct LargePart {
    pub survey: Arc<Survey>,
    /// What it takes while it is made.
    pub bytes: usize,
    pub make: Box<dyn Fn() -> BoxFuture<'static, Result<Bytes>> + Send + Sync>,
}

impl LargePart {
    /// None of them is empty.
    pub fn chunks(self) -> Chunks {
        let (client, mut chunks) = mpsc::channel(1);
        // A task of its own, because a body is not polled while its client does not read.
        let sent = self.survey.queries.runtime.clone().spawn_child(self.send(client));
        let failure = stream::once(sent).filter_map(async |sent| sent.err().map(Err));
        stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok).chain(failure).boxed()
    }

    async fn send(self, client: mpsc::Sender<Bytes>) -> Result<()> {
        let (pools, runtime) = (&self.survey.pools, &self.survey.queries.runtime);
        let (mut sent, mut first_hash) = (0, None);
        while client.reserve().await.is_ok() {
            let waiting = pools.waiting_to_send.clone();
            let (mut memory, began) = (pools.sending.reserve(self.bytes as u64).await, Instant::now());
            drop(waiting);
            let part = (self.make)().await?;
            let (hash, part) = runtime.compute(part.len(), move || (xxh3_128(&part), part)).await;
            if *first_hash.get_or_insert(hash) != hash {
                return Err(Error::unavailable("the reply's files changed while its client was not reading"));
            }
            Budget::shrink(&mut memory, part.len() as u64);
            let hand_over = async {
                for chunk in part[sent..].chunks(CHUNK_BYTES) {
                    let Ok(room) = client.reserve().await else { break };
                    room.send(Bytes::copy_from_slice(chunk));
                    sent += chunk.len();
                }
            };
            let turn = async {
                sleep(LEAST_TURN + began.elapsed()).await;
                while Arc::strong_count(&pools.waiting_to_send) == 1 {
                    sleep(LEAST_TURN / 4).await;
                }
            };
            tokio::select! {
                biased;
                () = hand_over => break,
                () = turn => {}
            }
        }
        Ok(())
    }
}
