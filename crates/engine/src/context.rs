//! What every part of a node shares.

use std::sync::Arc;

use rootline_protocol::Role;

use crate::metrics::Metrics;
use crate::runtime::Runtime;
use crate::store::{Budget, Cache, Store};
use crate::tree::HeadCache;
use crate::{Environment, Settings};

pub struct Context {
    pub role: Role,
    pub settings: Settings,
    pub runtime: Runtime,
    pub store: Store,
    pub metrics: Metrics,
    pub heads: HeadCache,
    /// File indexes, row pages and the heads of packs: small, and needed before anything else can be read.
    pub indexes: Cache,
    /// Events, as stored or ready to send.
    pub data: Cache,
    pub reply_budget: Budget,
    pub huge_node_budget: Budget,
    pub append_budget: Budget,
    /// Two budgets, so that long merges of runs never hold up the log's. Those mostly wait for the store, so how
    /// many fit at once bounds the rate of appends.
    pub log_merge_budget: Budget,
    pub run_merge_budget: Budget,
    pub pack_budget: Budget,
    /// Held by a merge of gigabytes. A tree's partitions all come to one at once, and each needs its size
    /// again in the store, and keeps its memory from the small merges for minutes.
    pub long_merge: tokio::sync::Mutex<()>,
}

impl Context {
    pub fn new(role: Role, environment: &Environment, settings: Settings) -> Arc<Self> {
        let (runtime, metrics, shares) =
            (Runtime::new(environment), Metrics::default(), settings.shares(role));
        Arc::new(Context {
            role,
            store: Store::new(environment.store.clone(), runtime.clone(), metrics.clone(), &settings),
            heads: HeadCache::new(shares.heads),
            indexes: Cache::new(shares.indexes, runtime.clone()),
            data: Cache::new(shares.data, runtime.clone()),
            reply_budget: Budget::new(shares.replies),
            huge_node_budget: Budget::new(shares.replies / 4),
            append_budget: Budget::new(shares.appends),
            log_merge_budget: Budget::new(shares.merges / 3 * 2),
            run_merge_budget: Budget::new(shares.merges / 3),
            pack_budget: Budget::new(shares.packer),
            long_merge: tokio::sync::Mutex::default(),
            settings,
            runtime,
            metrics,
        })
    }
}
