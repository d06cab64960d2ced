//! Whether a node should be sent requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rootline_engine::Node;
use rootline_protocol::{Error, Result};
use tokio::time::sleep;

use crate::store::Checkup;
use crate::transport::peers::HttpPeers;

/// Between two checkups, and over a second, since both write to one name.
const CHECKUP_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Starting,
    Ready,
    StoreFailing,
    Refused,
    Unseated,
    Draining,
}

pub struct Health {
    state: Mutex<State>,
    ready: Gauge,
}

impl Health {
    pub fn new(role: String, registry: &mut Registry) -> Arc<Self> {
        let ready = Gauge::default();
        let by_role = registry.sub_registry_with_label(("role".into(), role.into()));
        by_role.register("ready", "1 while /healthz gives 200", ready.clone());
        Arc::new(Health { state: Mutex::new(State::Starting), ready })
    }

    /// Anyone may ask, so the store's own words are kept for the log.
    pub fn check(&self) -> Result<()> {
        Err(Error::unavailable(match *self.state.lock() {
            State::Ready => return Ok(()),
            State::Starting => "the node is starting",
            State::StoreFailing => "the node cannot use the object store; its log has the cause",
            State::Refused => "the other nodes refuse this node's cluster token",
            State::Unseated => "the node cannot join its cluster, since the roster is not being written",
            State::Draining => "the node is draining",
        }))
    }

    /// Draining is final.
    pub fn set(&self, next: State) {
        let mut state = self.state.lock();
        if *state != State::Draining {
            *state = next;
            self.ready.set((next == State::Ready).into());
        }
    }

    /// Examines the store after the engine has met a failure, and until it passes. Of nodes that refuse each other,
    /// the one that is not ready is the one that the roster leaves out.
    pub async fn follow(self: Arc<Self>, node: Node, url: String, checkup: Checkup, peers: HttpPeers) {
        node.until_seated().await;
        let in_cluster = || if node.is_left_standing() { State::Unseated } else { State::Ready };
        self.set(in_cluster());
        let (mut seen_failures, mut is_failing) = (0, false);
        loop {
            sleep(CHECKUP_PAUSE).await;
            let failures = node.store_failures();
            if std::mem::replace(&mut seen_failures, failures) != failures || is_failing {
                let verdict = checkup.run().await;
                match &verdict {
                    Err(error) => tracing::error!(%error, "not ready"),
                    Ok(()) if is_failing => tracing::info!("the object store works again"),
                    Ok(()) => {}
                }
                is_failing = verdict.is_err();
            }
            self.set(match is_failing {
                true => State::StoreFailing,
                false if peers.is_refused() && node.address_of(&url).is_none() => State::Refused,
                false => in_cluster(),
            });
        }
    }
}
