//! A resource that callers share by the rule of [`Holdings`], with no queue.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rootline_engine::{Caller, Holdings};
use rootline_protocol::{Code, Error, Result};
use tokio::time::Instant;

use crate::panics::run_contained;

/// Long enough for the larger holders to finish some work, and the smaller one to come back.
const SQUEEZE: Duration = Duration::from_secs(2);

/// The other nodes. What clients hold never keeps them out, while what they hold counts for clients.
pub const PEERS: Caller = Caller { origin: u64::MAX, name: u64::MAX };

type ByPool<M> = Family<[(&'static str, &'static str); 1], M>;

#[derive(Default)]
pub struct PoolMetrics {
    limit: ByPool<Gauge>,
    in_use: ByPool<Gauge>,
    refused: ByPool<Counter>,
}

impl PoolMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let this = Self::default();
        registry.register("admission_limit", "What one caller may hold of a pool", this.limit.clone());
        registry.register("admission_in_use", "What all callers hold of a pool", this.in_use.clone());
        registry.register("admission_refused", "Requests refused for want of room", this.refused.clone());
        this
    }
}

pub struct Pool {
    name: &'static str,
    /// What a lone caller may hold.
    share: u64,
    holdings: Mutex<Holdings>,
    /// Until then, nobody who holds this much gets more.
    squeeze: Mutex<Option<(Instant, u64)>>,
    in_use: Gauge,
    refused: Counter,
}

impl Pool {
    /// `name` labels the pool's metrics.
    pub fn new(name: &'static str, share: u64, metrics: &PoolMetrics) -> Arc<Self> {
        let label = [("pool", name)];
        metrics.limit.get_or_create(&label).set(share as i64);
        let in_use = metrics.in_use.get_or_create_owned(&label);
        let refused = metrics.refused.get_or_create_owned(&label);
        Arc::new(Pool {
            name,
            share,
            holdings: Holdings::new(share).into(),
            squeeze: Mutex::default(),
            in_use,
            refused,
        })
    }

    pub fn share(&self) -> u64 {
        self.share
    }

    pub fn admit(self: &Arc<Self>, caller: Caller, amount: u64) -> Result<Permit> {
        let mut permit = self.empty_permit(caller);
        permit.resize(amount)?;
        Ok(permit)
    }

    pub fn empty_permit(self: &Arc<Self>, caller: Caller) -> Permit {
        Permit { pool: self.clone(), caller, amount: 0, since: Instant::now() }
    }

    /// Whether a request that holds `from` may go on to hold `to`.
    fn has_room(&self, holdings: &Holdings, caller: Caller, from: u64, to: u64) -> bool {
        let held = holdings.held(caller).1 - from;
        if caller == PEERS {
            return held < self.share;
        }
        let squeezed =
            self.squeeze.lock().is_some_and(|(until, most)| held >= most && Instant::now() < until);
        holdings.has_room(caller, from, to) && !squeezed
    }
}

/// A part of a pool, given back on drop.
pub struct Permit {
    pool: Arc<Pool>,
    caller: Caller,
    amount: u64,
    since: Instant,
}

impl Permit {
    /// Shrinking never fails. A request that is larger than a caller's whole share counts as that share.
    pub fn resize(&mut self, amount: u64) -> Result<()> {
        self.resize_within(amount, 0)
    }

    /// For work that is done, and would be wasted: it may overdraw the pool by half, which keeps new work out.
    pub fn resize_to_finish(&mut self, amount: u64) -> Result<()> {
        self.resize_within(amount, self.pool.share + self.pool.share / 2)
    }

    /// Succeeds by the pool's own rule, or if all callers then hold no more than `total`.
    fn resize_within(&mut self, amount: u64, total: u64) -> Result<()> {
        let pool = &*self.pool;
        let (from, to) = (self.amount, amount.min(pool.share));
        if from == to {
            return Ok(());
        }
        let mut holdings = pool.holdings.lock();
        if to > from
            && holdings.total() - from + to > total
            && !pool.has_room(&holdings, self.caller, from, to)
        {
            drop(holdings);
            pool.refused.inc();
            return Err(Error::overloaded(format!(
                "this node has no room for more {} from this caller",
                pool.name
            )));
        }
        holdings.change(self.caller, from, to);
        pool.in_use.set(holdings.total() as i64);
        self.amount = to;
        Ok(())
    }

    /// Runs the query that this permit is for.
    pub async fn run<T>(self, query: impl Future<Output = Result<T>>) -> Result<(T, Self)> {
        let outcome = self.caller.asks(self.since, query).await;
        if outcome.as_ref().is_err_and(|error| error.code == Code::Overloaded) {
            self.report_overload();
        }
        Ok((outcome?, self))
    }

    /// Keeps the permit until the reply has left.
    pub fn hold_during(self, reply: Response) -> Response {
        reply.map(|body| {
            Body::new(body.map_err(move |error| {
                let _held = &self;
                error
            }))
        })
    }

    /// Runs a job off the I/O threads. The permit goes with it, since it runs on if the client leaves.
    pub async fn run_aside<T: Send + 'static>(
        self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<(T, Self)> {
        let done = tokio::task::spawn_blocking(move || Ok((run_contained(job)?, self))).await;
        done.map_err(|_| Error::unavailable("the request failed inside the node"))?
    }

    /// Says that the work behind the door was refused, so the pool is in fact full. If this caller holds
    /// less than an equal part, those who hold more are kept to theirs for a while, to make room for it.
    fn report_overload(&self) {
        let holdings = self.pool.holdings.lock();
        let equal_part = holdings.total() / holdings.names().max(1) as u64;
        if holdings.held(self.caller).1 < equal_part {
            *self.pool.squeeze.lock() = Some((Instant::now() + SQUEEZE, equal_part));
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.resize(0).expect("shrinking never fails");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GREEDY: Caller = Caller::named(1);
    const OTHER: Caller = Caller::named(2);

    fn pool(share: u64) -> Arc<Pool> {
        Pool::new("queries", share, &PoolMetrics::default())
    }

    fn fill(pool: &Arc<Pool>, caller: Caller, amount: u64) -> Vec<Permit> {
        std::iter::from_fn(|| pool.admit(caller, amount).ok()).collect()
    }

    #[test]
    fn a_lone_caller_gets_its_whole_share_and_leaves_room_for_others() {
        let pool = pool(1024);
        let greedy = fill(&pool, GREEDY, 1);
        assert_eq!(greedy.len(), 1024);
        assert_eq!(fill(&pool, OTHER, 1).len(), 114);
        drop(greedy);
        assert_eq!(pool.holdings.lock().names(), 0);
        assert_eq!(pool.in_use.get(), 0);
        for share in 1..20 {
            let small = self::pool(share);
            let greedy = fill(&small, GREEDY, 1);
            assert_eq!(greedy.len() as u64, share);
            assert!(small.admit(OTHER, 1).is_ok());
        }
    }

    #[test]
    fn two_greedy_callers_converge_on_equal_parts() {
        let pool = pool(1024);
        let (mut first, mut second) = (fill(&pool, GREEDY, 1), Vec::new());
        for _ in 0..2000 {
            // The first is always quicker to ask again.
            first.pop();
            second.pop();
            first.extend(fill(&pool, GREEDY, 1));
            second.extend(fill(&pool, OTHER, 1));
        }
        assert!(first.len().abs_diff(second.len()) <= 20, "{} and {}", first.len(), second.len());
    }

    #[test]
    fn sixteen_full_batches_fit_the_default_budget() {
        let pool = pool(crate::Limits::for_memory(4 << 30).body_bytes);
        assert_eq!(fill(&pool, GREEDY, 65 << 20).len(), 16);
    }

    #[test]
    fn a_request_larger_than_the_pool_runs_alone() {
        let pool = pool(800);
        let large = fill(&pool, GREEDY, 5000);
        assert_eq!(large.len(), 1);
        assert!(pool.admit(OTHER, 5000).is_err());
        assert!(pool.admit(OTHER, 100).is_ok());
    }

    #[test]
    fn a_refused_growth_keeps_what_was_held() {
        let pool = pool(800);
        let (_other, mut permit) = (pool.admit(OTHER, 700).unwrap(), pool.admit(GREEDY, 10).unwrap());
        assert!(permit.resize(201).is_err());
        assert_eq!(pool.in_use.get(), 710);
        permit.resize(200).unwrap();
    }

    #[test]
    fn finished_work_may_overdraw_a_full_pool_but_not_without_bound() {
        let pool = pool(100);
        let mut permits = fill(&pool, GREEDY, 1);
        permits[0].resize_to_finish(40).unwrap();
        assert!(pool.admit(OTHER, 1).is_err());
        assert!(permits[1].resize_to_finish(40).is_err());
    }

    #[test]
    fn peers_get_in_when_clients_hold_everything_but_not_without_bound() {
        let pool = pool(800);
        let _clients: Vec<_> = (0..50).map(|n| fill(&pool, Caller::named(n), 1)).collect();
        assert_eq!(pool.in_use.get(), 900);
        assert_eq!(fill(&pool, PEERS, 100).len(), 8);
    }

    #[tokio::test(start_paused = true)]
    async fn overload_behind_the_door_holds_back_only_the_larger_holder_and_only_for_a_while() {
        let pool = pool(1024);
        let mut greedy: Vec<_> = (0..99).map(|_| pool.admit(GREEDY, 1).unwrap()).collect();
        let other = pool.admit(OTHER, 1).unwrap();
        greedy[0].report_overload();
        assert!(pool.admit(GREEDY, 1).is_ok());

        other.report_overload();
        assert!(pool.admit(GREEDY, 1).is_err());
        assert!(pool.admit(OTHER, 1).is_ok());
        greedy.clear();
        assert_eq!(fill(&pool, GREEDY, 1).len(), 50);

        tokio::time::advance(SQUEEZE).await;
        assert!(fill(&pool, GREEDY, 1).len() > 1000);
    }
}
