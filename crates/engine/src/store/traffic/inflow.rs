//! Whether the node's link is behind with the replies that have begun. A store that is slow to begin them plays no part.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The link is behind if the bodies that are arriving need this long for their rest...
const BACKLOG: Duration = Duration::from_secs(2);
/// ...at the pace of this much time...
const MEASURED_FOR: Duration = Duration::from_secs(1);
/// ...and still counts as such in a pause between reads.
const BEHIND_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Inflow(Arc<Mutex<Flow>>);

#[derive(Default)]
struct Flow {
    /// The rest of the bodies that have begun.
    due: usize,
    /// Since when it has counted the bytes that came, and those.
    measured: Option<(Instant, usize)>,
    behind_until: Option<Instant>,
}

impl Inflow {
    pub fn is_behind(&self) -> bool {
        self.0.lock().behind_until.is_some_and(|until| Instant::now() < until)
    }

    /// Takes `bytes` off what is due, of which so many have `come`.
    pub(super) fn settle(&self, bytes: usize, come: usize) {
        let (flow, now) = (&mut *self.0.lock(), Instant::now());
        flow.due -= bytes;
        let Some((since, counted)) = flow.measured.take().filter(|_| flow.due > 0) else { return };
        let (time, counted) = (now - since, counted + come);
        if time >= MEASURED_FOR && flow.due as f64 > counted as f64 * BACKLOG.div_duration_f64(time) {
            flow.behind_until = Some(now + BEHIND_FOR);
        }
        flow.measured = Some(if time >= MEASURED_FOR { (now, 0) } else { (since, counted) });
    }

    pub(super) fn expect(&self, bytes: usize) {
        let flow = &mut *self.0.lock();
        flow.due += bytes;
        flow.measured.get_or_insert((Instant::now(), 0));
    }
}
