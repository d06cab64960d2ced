//! Admission by bytes.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Permits count KiB, so that a budget of terabytes fits the semaphore's 32 bits.
const UNIT: u64 = 1024;

/// Memory that work must reserve before it uses it. A request for more than all of it takes all of it.
pub struct Budget {
    free: Arc<Semaphore>,
    units: u32,
}

/// Gives its bytes back when dropped.
pub type Reservation = OwnedSemaphorePermit;

impl Budget {
    pub fn new(bytes: u64) -> Self {
        let units = (bytes / UNIT).clamp(1, u32::MAX.into()) as u32;
        Budget { free: Arc::new(Semaphore::new(units as usize)), units }
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.available_permits() as u64 * UNIT
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.units) * UNIT
    }

    /// Gives back all of a reservation but `bytes`.
    pub fn shrink(reservation: &mut Reservation, bytes: u64) {
        drop(reservation.split(reservation.num_permits().saturating_sub(bytes.div_ceil(UNIT) as usize)));
    }

    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        self.free.clone().try_acquire_many_owned(self.units_for(bytes)).ok()
    }

    /// Waits its turn.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        self.free.clone().acquire_many_owned(self.units_for(bytes)).await.expect("a budget is never closed")
    }

    fn units_for(&self, bytes: u64) -> u32 {
        bytes.div_ceil(UNIT).min(self.units.into()) as u32
    }
}
