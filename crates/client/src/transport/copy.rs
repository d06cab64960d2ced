//! Asks a question again while the first is still waited for.
//!
//! Behind a balancer the probes may reach a sound node while the question waits at a frozen one. A copy goes on a new
//! connection that has just answered, so it reaches a node that runs. If that has the question already, it refuses.

use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::Full;
use hyper::body::Incoming;
use tokio::time::sleep;

use super::connections::{self, Connector};
use super::hang_up::ask;
use super::node::Node;
use super::proof::ProvingConnector;

/// Between connections that do not answer.
const PAUSE: Duration = Duration::from_millis(500);

/// Sends a copy after each `wait`, until one gets a reply that is worth more than waiting for the first.
pub(super) async fn answer(
    connector: &Connector,
    node: &Node,
    question: Request<Full<Bytes>>,
    wait: Duration,
) -> Response<Incoming> {
    sleep(wait).await;
    let connector = ProvingConnector::Healthy(connector.clone(), node.health_url.clone());
    loop {
        let pool = connections::pool(&connector);
        let pause = match ask(&pool, question.clone()).await {
            Ok(response) if matches!(response.status().as_u16(), 408 | 429 | 500..) => wait,
            Ok(response) => {
                node.use_checked_pool(pool);
                return response;
            }
            Err(_) => PAUSE,
        };
        sleep(pause).await;
    }
}
