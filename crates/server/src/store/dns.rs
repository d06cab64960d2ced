//! Looks a store's name up once for a burst of connections, and spreads them over its addresses.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::time::Instant;

/// Short, since each answer names other servers of a large store, and connections should reach many.
const LIFETIME: Duration = Duration::from_secs(2);

type LookUp = dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync;
type Answer = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

pub struct Resolver {
    look_up: Box<LookUp>,
    /// A client meets only its store's name, its proxy's and that of its source of credentials.
    answers: Mutex<HashMap<String, (Instant, Answer)>>,
}

impl Resolver {
    pub fn system() -> Self {
        let look_up = |host| async { Ok(tokio::net::lookup_host((host, 0)).await?.collect()) }.boxed();
        Resolver { look_up: Box::new(look_up), answers: Mutex::default() }
    }

    fn answer(&self, host: &str) -> Answer {
        let mut answers = self.answers.lock();
        answers.retain(|_, (asked, answer)| {
            asked.elapsed() < LIFETIME && !matches!(answer.peek(), Some(Err(_)))
        });
        let ask = || (self.look_up)(host.to_owned()).map(|found| found.map_err(Arc::new)).boxed().shared();
        answers.entry(host.to_owned()).or_insert_with(|| (Instant::now(), ask())).1.clone()
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let answer = self.answer(name.as_str());
        Box::pin(async {
            let mut addresses = answer.await?;
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::atomic::AtomicU8;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_shares_one_look_up_and_uses_every_address_and_a_failure_is_not_kept() {
        static LOOK_UPS: AtomicU8 = AtomicU8::new(0);
        let look_up = |_| {
            async {
                tokio::time::sleep(Duration::from_millis(5)).await;
                match LOOK_UPS.fetch_add(1, Relaxed) {
                    0 => Err(io::ErrorKind::TimedOut.into()),
                    _ => Ok((1..=8).map(|last| ([127, 0, 0, last], 0).into()).collect()),
                }
            }
            .boxed()
        };
        let resolver = Resolver { look_up: Box::new(look_up), answers: Mutex::default() };
        let first_address = async || resolver.resolve("store".parse().unwrap()).await.ok()?.next();
        assert_eq!(first_address().await, None);
        let used: HashSet<_> = join_all((0..500).map(|_| first_address())).await.into_iter().collect();
        assert_eq!((used.len(), LOOK_UPS.load(Relaxed)), (8, 2));
        tokio::time::advance(LIFETIME).await;
        first_address().await.unwrap();
        assert_eq!(LOOK_UPS.load(Relaxed), 3);
    }
}
