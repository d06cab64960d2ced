//! A cache of verified, immutable values, bounded in bytes, that loads each missing value once.

use std::any::Any;
use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rootline_protocol::reply::Columns;
use rustc_hash::FxBuildHasher;

use super::{Fetched, Store};
use crate::base::fault::Outcome;
use crate::base::runtime::Runtime;
use crate::base::wire::{detached, unframe};
use crate::base::{Flights, Trace};
use crate::format::file::{Extent, Index};
use crate::format::names::FileKey;
use crate::format::rows::Row;
use crate::format::slot::Directory;
use crate::format::span_row::SpanRow;
use crate::format::spine::SpineRow;
use crate::format::table::Row as _;

/// What the cache spends on an entry besides its value. An entry takes 112 bytes of a table that is up to twice as long as it
/// must be, and its value has a header or two.
const ENTRY_BYTES: usize = 256;
/// The rest is for new values, which must last until the query that has prefetched them comes to use them.
const HOT_SHARE: f64 = 0.9;
const SHARDS: usize = 8;
/// A value must fit in one shard, so a small cache has fewer.
const SHARD_BYTES: usize = 8 << 20;

/// What is stored in a file from this offset on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stored(pub FileKey, pub u32);

pub trait Cached: Any + Send + Sync {
    fn weight(&self) -> usize;
}

impl Cached for Bytes {
    fn weight(&self) -> usize {
        self.len()
    }
}

impl Cached for Index {
    fn weight(&self) -> usize {
        self.memory_bytes()
    }
}

impl Cached for Vec<Row> {
    fn weight(&self) -> usize {
        size_of_val(&self[..])
    }
}

impl Cached for Directory {
    fn weight(&self) -> usize {
        size_of::<Directory>() + size_of_val(&self.entries[..])
    }
}

impl Cached for SpanRow {
    fn weight(&self) -> usize {
        self.memory_bytes()
    }
}

impl Cached for SpineRow {
    fn weight(&self) -> usize {
        self.memory_bytes()
    }
}

impl Cached for Columns {
    fn weight(&self) -> usize {
        self.memory_bytes()
    }
}

impl<T: Cached> Cached for Option<T> {
    fn weight(&self) -> usize {
        self.as_ref().map_or(0, T::weight)
    }
}

impl<T: Cached> Cached for Arc<T> {
    fn weight(&self) -> usize {
        T::weight(self)
    }
}

type Value = Arc<dyn Cached>;

#[derive(Clone)]
struct ByBytes;

impl<K> Weighter<K, Value> for ByBytes {
    fn weight(&self, _: &K, value: &Value) -> u64 {
        (ENTRY_BYTES + value.weight()) as u64
    }
}

/// Each key has one type of value.
pub struct Cache<K = Stored> {
    values: Arc<quick_cache::sync::Cache<K, Value, ByBytes, FxBuildHasher>>,
    loads: Flights<K, Value>,
    runtime: Runtime,
}

impl<K: Hash + Eq + Clone + Send + Sync + 'static> Cache<K> {
    pub fn new(bytes: u64, runtime: Runtime) -> Self {
        let items = (bytes as usize >> 15).max(32 * SHARDS);
        let options = OptionsBuilder::new()
            // guard small-caches: `(bytes as usize / SHARD_BYTES).clamp(1, SHARDS)` -> `SHARDS`
            .shards((bytes as usize / SHARD_BYTES).clamp(1, SHARDS))
            .hot_allocation(HOT_SHARE)
            .weight_capacity(bytes)
            .estimated_items_capacity(items)
            .build();
        let options = options.expect("the options are complete");
        let values = quick_cache::sync::Cache::with_options(
            options,
            ByBytes,
            FxBuildHasher,
            DefaultLifecycle::default(),
        );
        Cache { values: Arc::new(values), loads: Flights::default(), runtime }
    }

    pub fn get<T: Cached>(&self, key: &K) -> Option<Arc<T>> {
        self.values.get(key).map(downcast)
    }

    /// The same, but it does not count as a use.
    pub fn peek<T: Cached>(&self, key: &K) -> Option<Arc<T>> {
        self.values.peek(key).map(downcast)
    }

    pub fn insert<T: Cached>(&self, key: K, value: T) -> Arc<T> {
        let value = Arc::new(value);
        self.values.insert(key, value.clone());
        value
    }

    /// Whether new values push others out.
    pub fn is_full(&self) -> bool {
        self.values.weight() >= self.values.capacity() / 4 * 3
    }

    pub fn remove(&self, key: &K) {
        self.values.remove(key);
    }

    pub fn forget(&self, is_forgotten: impl Fn(&K) -> bool) {
        self.values.retain(|key, _| !is_forgotten(key));
    }

    pub async fn get_or_load<T: Cached, F>(
        &self,
        key: K,
        trace: &Trace,
        load: impl FnOnce(Trace) -> F,
    ) -> Outcome<Arc<T>>
    where
        F: Future<Output = Outcome<T>> + Send + 'static,
    {
        if let Some(value) = self.get(&key) {
            return Ok(value);
        }
        let work = |trace| {
            let (values, key, load) = (self.values.clone(), key.clone(), load(trace));
            async move {
                // Another flight may have landed since the miss.
                if let Some(value) = values.peek(&key) {
                    return Ok(value);
                }
                let value: Value = Arc::new(load.await?);
                values.insert(key, value.clone());
                Ok(value)
            }
        };
        self.loads.run(&self.runtime, key.clone(), trace, work).await.map(downcast)
    }
}

impl Cache {
    /// A frame of a file, verified but left as it is stored.
    pub async fn frame(&self, store: &Store, file: FileKey, extent: Extent, trace: &Trace) -> Outcome<Bytes> {
        let verify = |read: Fetched| unframe(&read.bytes).is_some().then(|| detached(read.bytes));
        Ok(Bytes::clone(&*self.read(store, file, extent, trace, verify).await?))
    }

    /// What `decode` makes of an extent of a file.
    pub async fn read<T: Cached>(
        &self,
        store: &Store,
        file: FileKey,
        extent: Extent,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T> + Send + Sync + 'static,
    ) -> Outcome<Arc<T>> {
        let load = |trace| {
            let store = store.clone();
            async move { store.read(&file.path(), extent, &trace, decode).await }
        };
        self.get_or_load(Stored(file, extent.start), trace, load).await
    }
}

fn downcast<T: Cached>(value: Value) -> Arc<T> {
    (value as Arc<dyn Any + Send + Sync>).downcast().expect("each cache key has one type of value")
}
