//! Objects that only take up room. A full store takes no write, not even the record of a drop, and nothing of a tree may be
//! deleted before that. So the drop deletes ballast instead, and turns to the punch card only if that is not enough.
//!
//! A store can pass its limit by the writes that were on their way. So the ballast starts small, and grows with what a node
//! has written. All nodes share the pieces, and none reads them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use object_store::path::Path;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use rootline_macros::boxed;
use rootline_protocol::Result;
use tokio::time::sleep;

use super::Store;
use crate::format::ballast::HEADER;
use crate::format::names::BALLAST;

const FIRST_PIECE_BYTES: usize = 64 << 10;
const PIECE_BYTES: usize = 2 << 20;
/// A node adds a piece whenever it has written so much.
const WRITTEN_PER_PIECE: u64 = 3 * PIECE_BYTES as u64;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

pub struct Ballast {
    store: Store,
    most_pieces: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// So many pieces are there, as far as this node knows.
    filled: u64,
    /// There were so many before this node deleted some.
    owed: u64,
    is_filling: bool,
    releases: usize,
}

/// While it lasts, this node adds no ballast. Then it puts back what was deleted.
pub struct Release<'a>(&'a Ballast);

impl Ballast {
    pub fn new(store: Store, most_pieces: u64) -> Arc<Self> {
        Arc::new(Ballast { store, most_pieces, state: Mutex::default() })
    }

    /// Begins to write the pieces that are wanted by now. It asks the store nothing while there are none.
    pub fn keep_up(self: &Arc<Self>) {
        let earned = 1 + self.store.0.stored_bytes.load(Relaxed) / WRITTEN_PER_PIECE;
        let mut state = self.state.lock();
        let wanted = earned.max(state.owed).min(self.most_pieces);
        if state.filled >= wanted || state.is_filling || state.releases > 0 {
            return;
        }
        (state.filled, state.is_filling) = (wanted, true);
        let ballast = self.clone();
        self.store.runtime().spawn(async move {
            if ballast.fill(wanted).await.is_err() {
                ballast.state.lock().filled = 0;
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            ballast.state.lock().is_filling = false;
        });
    }

    #[boxed]
    async fn fill(&self, pieces: u64) -> Result<()> {
        let there = self.list().await?;
        for number in 0..pieces {
            let path = Path::from(format!("{BALLAST}/{number:02}"));
            if there.contains(&path) || self.state.lock().releases > 0 {
                continue;
            }
            // No store can compress them, and all nodes write the same.
            let mut bytes = vec![0; if number == 0 { FIRST_PIECE_BYTES } else { PIECE_BYTES }];
            StdRng::seed_from_u64(number).fill_bytes(&mut bytes);
            bytes[..HEADER.len()].copy_from_slice(HEADER);
            self.store.upload(&path, bytes.into()).await?;
        }
        Ok(())
    }

    pub fn release(&self) -> Release<'_> {
        self.state.lock().releases += 1;
        Release(self)
    }

    async fn list(&self) -> Result<Vec<Path>> {
        Ok(self.store.list(&BALLAST.into()).await?.into_iter().map(|object| object.location).collect_vec())
    }
}

impl Release<'_> {
    /// Deletes all the pieces, and says whether any were left.
    #[boxed]
    pub async fn make_room(&self) -> Result<bool> {
        let there = self.0.list().await?;
        if there.is_empty() {
            return Ok(false);
        }
        {
            let mut state = self.0.state.lock();
            state.owed = state.owed.max(there.len() as u64);
        }
        tracing::warn!("the object store is full, so a drop deletes ballast to make room for its record");
        self.0.store.delete(&there).await.map(|()| true)
    }
}

impl Drop for Release<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.releases, state.filled) = (state.releases - 1, 0);
    }
}
