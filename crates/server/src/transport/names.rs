//! Looks up other nodes' host names, which may take longer than any call waits: a resolver whose first server is
//! down takes 5 s. So a look-up outlives its callers, and its answer stands in for later ones that are slow.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, vec};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tower_service::Service;

/// A probe that waits so long is still prompt.
const SLOW: Duration = Duration::from_millis(250);
const KEPT_FOR: Duration = Duration::from_secs(60);

type Addresses = vec::IntoIter<SocketAddr>;

#[derive(Clone, Default)]
pub struct Names {
    found: Arc<Mutex<HashMap<String, (Instant, Addresses)>>>,
}

impl Names {
    async fn resolve(
        self,
        host: String,
        look_up: impl Future<Output = io::Result<Addresses>> + Send + 'static,
    ) -> io::Result<Addresses> {
        let last = {
            let mut found = self.found.lock();
            found.retain(|_, (at, _)| at.elapsed() < KEPT_FOR);
            found.get(&host).cloned()
        };
        let running = tokio::spawn(look_up.inspect_ok(move |addresses| {
            self.found.lock().insert(host, (Instant::now(), addresses.clone()));
        }));
        match last {
            Some((_, last)) => timeout(SLOW, running).await.unwrap_or(Ok(Ok(last)))?,
            None => running.await?,
        }
    }
}

impl Service<Name> for Names {
    type Response = Addresses;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Addresses>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        // The connector puts the port in.
        let found = tokio::net::lookup_host((name.to_string(), 0));
        let look_up = async { Ok(Vec::from_iter(found.await?).into_iter()) };
        self.clone().resolve(name.to_string(), look_up).boxed()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::transport::lines::CONNECT_TIMEOUT;

    #[tokio::test(start_paused = true)]
    async fn a_slow_look_up_serves_later_calls_and_a_quick_one_is_always_believed() {
        let names = Names::default();
        // Each address is told by its last byte.
        let ask = async |seconds, now_at: Option<u8>| {
            let look_up = async move {
                sleep(Duration::from_secs(seconds)).await;
                Ok(vec![([10, 0, 0, now_at.ok_or(io::ErrorKind::NotFound)?], 0).into()].into_iter())
            };
            let answer = timeout(CONNECT_TIMEOUT, names.clone().resolve("node".into(), look_up)).await;
            Some(answer.ok()?.ok()?.next()?.ip().to_string())
        };
        assert_eq!(ask(5, Some(1)).await, None);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(ask(5, Some(2)).await.unwrap(), "10.0.0.1");
        sleep(Duration::from_secs(5)).await;
        assert_eq!(ask(5, Some(2)).await.unwrap(), "10.0.0.2");
        sleep(Duration::from_secs(5)).await;
        assert_eq!(ask(0, Some(3)).await.unwrap(), "10.0.0.3");
        assert_eq!(ask(0, None).await, None);
        sleep(KEPT_FOR).await;
        assert_eq!(ask(5, Some(3)).await, None);
    }
}
