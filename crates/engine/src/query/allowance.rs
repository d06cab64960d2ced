//! The memory that one query holds, taken from the node's budget as the query learns what it needs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::{Code, Error, Result};

use super::Queries;
use crate::base::Reservation;
use crate::format::block::Head;

/// Memory is reserved in steps of this. The first is free, so small queries never queue behind large ones;
/// the server's cap on concurrent queries bounds that.
const STEP_BYTES: u64 = 256 << 10;
/// A query waits this long for memory. Queries hold some while they wait for more, so one must give way.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Allowance {
    queries: Arc<Queries>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used: u64,
    reserved: u64,
    reservations: Vec<Reservation>,
}

impl Allowance {
    pub fn new(queries: Arc<Queries>) -> Self {
        Allowance { queries, state: Mutex::default() }
    }

    /// Takes memory for something that is held until the reply has been sent.
    pub async fn take(&self, bytes: usize) -> Result<()> {
        let budget = self.queries.reply_budget.bytes();
        let used = {
            let mut state = self.state.lock();
            state.used += bytes as u64;
            state.used
        };
        if used > budget {
            return Err(Code::TooLarge.error(format!(
                "the reply needs over {} MiB; narrow it with kinds, from_depth and to_depth, or last",
                budget >> 20
            )));
        }
        self.expect(0).await
    }

    /// Makes room for this much beyond what is taken. Being a guess, it never makes a reply too large.
    pub async fn expect(&self, bytes: usize) -> Result<()> {
        let budget = &self.queries.reply_budget;
        let more = {
            let mut state = self.state.lock();
            let wanted = (state.used + bytes as u64).saturating_sub(STEP_BYTES).next_multiple_of(STEP_BYTES);
            let more = wanted.min(budget.bytes()).saturating_sub(state.reserved);
            state.reserved += more;
            more
        };
        if more > 0 {
            let reservation = tokio::time::timeout(PATIENCE, budget.reserve(more)).await;
            let reservation =
                reservation.map_err(|_| Error::overloaded("this node's memory for replies is in use"))?;
            self.state.lock().reservations.push(reservation);
        }
        Ok(())
    }

    /// Memory for reading the events of `kinds` from a block, if it is one huge node.
    pub async fn borrow_for_block(
        &self,
        head: &Head,
        kinds: Option<&BTreeSet<String>>,
    ) -> Option<Reservation> {
        if head.contents.bytes <= self.queries.settings.block_bytes || head.contents.digest_has(kinds) {
            return None;
        }
        // Nothing waits for more of this budget while it holds some, so the wait is only for other reads.
        Some(self.queries.huge_node_budget.reserve(2 * head.contents.bytes as u64).await)
    }
}
