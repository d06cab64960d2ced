//! Keeps other clusters out. Addresses are used again, and a copy of the store has every id that is stored, so
//! neither tells who belongs here. Two rules do:
//!
//! 1. A call names the life that it is meant for, and any other refuses it.
//! 2. A node answers only callers whose witness is in its own store.
//!
//! A node on a copy may know the original's members, but it wrote its witness after the copy was made, so they
//! refuse it. They never learn its id, so they never call it. That is also why a seat in the roster stands for
//! the witness, and members that have one cost no read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::Result;
use tokio::time::Instant;

use crate::base::{Flights, Runtime, Trace};
use crate::format::roster::MemberId;
use crate::store::Witness;

const FOUND_FOR: Duration = Duration::from_hours(1);
/// Spares the store a stranger's every call.
const MISSED_FOR: Duration = Duration::from_secs(2);

/// Finds out which callers use this node's store.
pub struct Gate {
    witness: Arc<Witness>,
    runtime: Runtime,
    searches: Flights<MemberId, bool>,
    /// Each holds until its time.
    verdicts: Mutex<BTreeMap<MemberId, (bool, Instant)>>,
}

impl Gate {
    pub fn new(witness: Arc<Witness>, runtime: Runtime) -> Arc<Self> {
        Arc::new(Gate { witness, runtime, searches: Flights::default(), verdicts: Mutex::default() })
    }

    /// The search outlasts a caller that gives up, so its next call is answered however slow the store is.
    pub async fn finds_witness_of(self: &Arc<Self>, id: MemberId) -> Result<bool> {
        if let Some(&(is_found, _)) = self.verdicts.lock().get(&id).filter(|(_, end)| Instant::now() < *end) {
            return Ok(is_found);
        }
        let gate = self.clone();
        let search = |trace| async move {
            let is_found = gate.witness.finds(id, &trace).await?;
            let (mut verdicts, now) = (gate.verdicts.lock(), Instant::now());
            verdicts.retain(|_, (_, end)| now < *end);
            verdicts.insert(id, (is_found, now + if is_found { FOUND_FOR } else { MISSED_FOR }));
            Ok(is_found)
        };
        Ok(self.searches.run(&self.runtime, id, &Trace::default(), search).await?)
    }
}
