//! Admits work by its cost.
//!
//! A query learns what it costs only as it runs. So it starts at once, and while it stays light it waits for
//! nothing: the server's cap on queries in flight bounds those. Once it proves heavy it needs a place in a
//! [`Lane`]. It gets one within [`PATIENCE`] of its start or is refused, having done little. With a place it
//! is never refused again, so a full node finishes as much as a busy one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use rootline_protocol::{Error, Result};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// With the way there and back, a refusal takes under 2 s.
const PATIENCE: Duration = Duration::from_millis(1500);
/// What a query still waits that has spent its patience on a slow store.
const LEAST_WAIT: Duration = Duration::from_millis(200);
/// A light query holds no more than this...
const LIGHT_MEMORY_BYTES: usize = 128 << 10;
/// ...and works through no more than this, which takes a few milliseconds.
const LIGHT_WORK_BYTES: usize = 1 << 20;
/// A small node has fewer places and not smaller ones, as long as two remain.
const PLACE_BYTES: u64 = 3 << 20;
const PLACES_PER_TURN: u64 = 8;

/// Places for one sort of heavy work, which are given in turn. Each comes with memory.
pub struct Lane {
    work: &'static str,
    places: Arc<Semaphore>,
    place_bytes: usize,
    /// For work that has outgrown its place.
    turns: Arc<Semaphore>,
}

impl Lane {
    pub fn new(work: &'static str, bytes: u64, most_places: u64) -> Arc<Self> {
        let places = (bytes / PLACE_BYTES).clamp(2, most_places);
        let place_bytes = LIGHT_MEMORY_BYTES.max((bytes / places) as usize);
        let [places, turns] =
            [places, places.div_ceil(PLACES_PER_TURN)].map(|n| Arc::new(Semaphore::new(n as usize)));
        Arc::new(Lane { work, places, place_bytes, turns })
    }

    pub fn admission(self: &Arc<Self>) -> Admission {
        Admission {
            lane: self.clone(),
            began: Instant::now(),
            worked: 0.into(),
            is_admitted: false.into(),
            place: Mutex::default(),
        }
    }
}

/// One query's standing in a lane. Dropping it frees the place.
pub struct Admission {
    lane: Arc<Lane>,
    began: Instant,
    worked: AtomicUsize,
    is_admitted: AtomicBool,
    /// Its place, and then perhaps its turn.
    place: Mutex<Vec<OwnedSemaphorePermit>>,
}

impl Admission {
    /// The most that the query may hold. It must cut larger work into pieces.
    pub fn most_bytes(&self) -> usize {
        self.lane.place_bytes
    }

    /// To be called before the query holds this much in all.
    pub async fn hold(&self, bytes: usize) -> Result<()> {
        if bytes > LIGHT_MEMORY_BYTES { self.enter().await } else { Ok(()) }
    }

    /// To be called before the query works through this many more bytes.
    pub async fn work(&self, bytes: usize) -> Result<()> {
        if self.worked.fetch_add(bytes, Relaxed) + bytes > LIGHT_WORK_BYTES {
            self.enter().await
        } else {
            Ok(())
        }
    }

    /// Waits for something else that a query needs. It may be refused only if it has been given nothing yet.
    pub async fn wait_for<T>(&self, what: &str, turn: impl Future<Output = T>) -> Result<T> {
        if self.is_admitted.load(Relaxed) { Ok(turn.await) } else { self.in_time(what, turn).await }
    }

    /// To be called once by work that proves larger than its place. It is not refused, but only a few run
    /// at once: more would finish no sooner, and would take every thread.
    pub async fn outgrow(&self) -> Result<()> {
        self.enter().await?;
        let turn = self.lane.turns.clone().acquire_owned().await;
        self.place.lock().await.push(turn.expect("a lane is never closed"));
        Ok(())
    }

    /// Frees the place early, and says whether there was one.
    pub async fn leave(&self) -> bool {
        self.place.lock().await.drain(..).count() > 0
    }

    async fn enter(&self) -> Result<()> {
        let mut place = self.place.lock().await;
        if place.is_empty() {
            let turn = self.in_time(self.lane.work, self.lane.places.clone().acquire_owned()).await?;
            place.push(turn.expect("a lane is never closed"));
        }
        Ok(())
    }

    async fn in_time<T>(&self, what: &str, turn: impl Future<Output = T>) -> Result<T> {
        let deadline = (self.began + PATIENCE).max(Instant::now() + LEAST_WAIT);
        let refusal = |_| Error::overloaded(format!("this node has no room for more {what}"));
        timeout_at(deadline, turn).await.map_err(refusal).inspect(|_| self.is_admitted.store(true, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Code;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_lane_refuses_only_new_heavy_work_and_does_so_in_time() {
        let lane = Lane::new("scans", 1 << 30, 2);
        let [first, second, light, late] = std::array::from_fn(|_| lane.admission());
        first.work(LIGHT_WORK_BYTES + 1).await.unwrap();
        second.hold(LIGHT_MEMORY_BYTES + 1).await.unwrap();

        let began = Instant::now();
        light.hold(LIGHT_MEMORY_BYTES).await.unwrap();
        light.work(LIGHT_WORK_BYTES).await.unwrap();
        first.work(1 << 40).await.unwrap();
        assert_eq!(began.elapsed(), Duration::ZERO);
        assert_eq!(light.work(1).await.unwrap_err().code, Code::Overloaded);
        assert_eq!(began.elapsed(), PATIENCE);

        let slow = || tokio::time::sleep(10 * PATIENCE);
        assert!(late.wait_for("replies", slow()).await.is_err());
        assert!(first.wait_for("replies", slow()).await.is_ok());
        drop(second);
        late.hold(1 << 20).await.unwrap();

        first.outgrow().await.unwrap();
        let leave_later = async {
            slow().await;
            (first.leave().await, Instant::now())
        };
        let ((had_place, left), turn) =
            tokio::join!(leave_later, async { late.outgrow().await.map(|()| Instant::now()) });
        assert!(had_place && turn == Ok(left));
    }
}
