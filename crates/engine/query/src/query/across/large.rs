//! Sends a part that is too large for its stream's place.
//!
//! Such a part is made only when its client is ready for it, in memory that all streams share, and is handed over in
//! small copies. The stream keeps the next [`OWN_BYTES`] and gives the shared memory back: at once if that is all of the
//! rest, and otherwise when another stream needs it. Then the part is made again once the client has taken those.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use rootline_protocol::{Error, Result};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_128;

use super::reply::Chunks;
use super::survey::Survey;
use crate::admission::Need;

const CHUNK_BYTES: usize = 64 << 10;
/// The most of one part that a stream keeps in its own place.
pub const OWN_BYTES: usize = 8 << 20;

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
        let (admission, runtime) = (&self.survey.admission, &self.survey.queries.runtime);
        let (mut sent, mut first_hash) = (0, None);
        while client.reserve().await.is_ok() {
            let (mut memory, began) = (admission.take(Need::LargePart, self.bytes).await, Instant::now());
            let part = (self.make)().await?;
            let (hash, part) = runtime.compute(part.len(), move || (xxh3_128(&part), part)).await;
            if *first_hash.get_or_insert(hash) != hash {
                return Err(Error::unavailable("the reply's files changed while its client was not reading"));
            }
            memory.iter_mut().for_each(|memory| memory.shrink(part.len() as u64));
            let length = part.len();
            if length - sent > OWN_BYTES {
                let turn = async {
                    // Two fast clients would otherwise make their parts again for every few MiB.
                    sleep(began.elapsed()).await;
                    admission.queue(Need::LargePart).wanted().await;
                };
                tokio::select! {
                    biased;
                    () = hand_over(&part[sent..], &client, &mut sent) => break,
                    () = turn => {}
                }
            }
            let own = part[sent..length.min(sent + OWN_BYTES)].to_vec();
            drop((part, memory));
            hand_over(&own, &client, &mut sent).await;
            if sent == length {
                break;
            }
        }
        Ok(())
    }
}

/// Ends early if the client has gone.
async fn hand_over(bytes: &[u8], client: &mpsc::Sender<Bytes>, sent: &mut usize) {
    for chunk in bytes.chunks(CHUNK_BYTES) {
        let Ok(room) = client.reserve().await else { break };
        room.send(Bytes::copy_from_slice(chunk));
        *sent += chunk.len();
    }
}
