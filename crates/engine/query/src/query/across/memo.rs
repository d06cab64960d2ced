//! Remembers what many hits would work out alike. It forgets all at once when it is full.

use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rootline_protocol::Result;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

const ENTRY_BYTES: usize = 112;

pub struct Memo<K, V> {
    state: Mutex<State<K, V>>,
    most_bytes: usize,
    value_bytes: fn(&V) -> usize,
}

struct State<K, V> {
    values: FxHashMap<K, Arc<OnceCell<V>>>,
    bytes: usize,
}

impl<K: Hash + Eq, V: Clone> Memo<K, V> {
    pub fn new(most_bytes: usize, value_bytes: fn(&V) -> usize) -> Self {
        Memo { state: Mutex::new(State { values: FxHashMap::default(), bytes: 0 }), most_bytes, value_bytes }
    }

    /// Callers that ask at the same time share one `work`.
    pub async fn get<F: Future<Output = Result<V>>>(&self, key: K, work: impl FnOnce() -> F) -> Result<V> {
        let cell = self.state.lock().values.entry(key).or_default().clone();
        let work = || Box::pin(async { work().await.inspect(|value| self.count(value)) });
        cell.get_or_try_init(work).await.cloned()
    }

    fn count(&self, value: &V) {
        let mut state = self.state.lock();
        state.bytes += ENTRY_BYTES + (self.value_bytes)(value);
        if state.bytes > self.most_bytes {
            state.values.retain(|_, cell| !cell.initialized());
            state.bytes = 0;
        }
    }
}
