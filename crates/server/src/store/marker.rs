//! Guards against a node that is given other stores, or the same in another order. It would look for
//! each object in the wrong place, and take what it missed for absent.
//!
//! Each store, even a lone one, holds a `stripe` object that names its set and its place in it. Stores
//! are known by these and not by their URLs, which may change. Each also gets a copy, `stripe-complete`. The first
//! store is marked first, and gets its copy last. So a set that is still being marked differs from one that lost a store.
//! Either of a store's two stands in for the other, if that is lost or damaged.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{ready, try_join_all};
use futures::stream::select_all;
use object_store::{Error as StoreError, ObjectMeta, ObjectStoreExt, PutMode};
use rootline_engine::{BIRTHS, REWRITE_INTERVAL, Throttling, WITNESSES, fits_stripe};
use rootline_protocol::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::Striped;
use super::diagnosis::{diagnose, lacks_conditional_writes};

const STRIPE: &str = "stripe";
const COMPLETE: &str = "stripe-complete";
const MAGIC_AND_VERSION: &str = "rootline-stripe 1";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Nothing writes this key. A reply with content comes from something in front of the store.
const ABSENT: &str = "stripe-absent";
/// A marker is damaged once so many reads give the same wrong bytes.
const READS_BEFORE_DAMAGED: usize = 10;
/// The others each follow a read of `ABSENT`. These do not, since a sound gateway may take turns with one that is down.
const READS_IN_A_ROW: usize = 3;

/// Stored as one line: `rootline-stripe 1 SET INDEX COUNT CHECKSUM`.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Marker {
    set: u64,
    index: usize,
    count: usize,
}

impl Marker {
    fn encode(self) -> String {
        let line = format!("{MAGIC_AND_VERSION} {} {} {}", self.set, self.index, self.count);
        format!("{line} {:016x}\n", xxh3_64(line.as_bytes()))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let mut fields = text.strip_prefix(MAGIC_AND_VERSION)?.split_whitespace();
        let (set, index, count) = (fields.next()?, fields.next()?, fields.next()?);
        let marker =
            Marker { set: set.parse().ok()?, index: index.parse().ok()?, count: count.parse().ok()? };
        (marker.encode() == text).then_some(marker)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Found {
    Nothing,
    Damage,
    Sound(Marker),
}

impl Found {
    fn unless_damaged(self, index: usize) -> Result<Option<Marker>> {
        match self {
            Found::Nothing => Ok(None),
            Found::Sound(marker) => Ok(Some(marker)),
            Found::Damage => Err(Code::BadRequest.error(format!(
                "the marker {STRIPE:?} of store {} is damaged: if another client reads the same, delete every \
                 store's {COMPLETE:?} and {STRIPE:?}, then start a node with the same --endpoint list as before, which \
                 writes them again",
                index + 1
            ))),
        }
    }
}

/// Describes a `stripe` object for a person; `None` if these bytes are something else.
pub fn describe_marker(object: &[u8]) -> Option<String> {
    let Marker { set, index, count } = Marker::decode(object)?;
    Some(format!("stripe marker: store {} of {count} in set {set}\n", index + 1))
}

impl Striped {
    /// Checks the stores' markers, and says whether all are there. Errors that may pass are retryable.
    pub async fn check(&self) -> Result<bool> {
        Ok(self.first_if_complete().await?.is_some())
    }

    async fn first_if_complete(&self) -> Result<Option<Marker>> {
        // Read in the reverse of the order of writing, so that whatever is seen implies what came before.
        let copy = self.read(0, COMPLETE).await?;
        let (complete, count) = (copy != Found::Nothing, self.stores.len());
        let read = async |index| self.marker_of(index, self.read(index, COMPLETE).await?).await;
        let mut markers = try_join_all((1..count).map(read)).await?;
        markers.insert(0, self.marker_of(0, copy).await?);
        for (index, &marker) in markers.iter().enumerate() {
            let problem = match (marker, markers[0]) {
                (None, _) if complete => "is empty, but the first store belongs to a finished set".to_owned(),
                (Some(found), _) if (found.index, found.count) != (index, count) => {
                    format!("was set up as store {} of {}", found.index + 1, found.count)
                }
                (Some(_), None) => "is in use, but the first store is empty".to_owned(),
                (Some(found), Some(first)) if found.set != first.set => "belongs to another set".to_owned(),
                (None, _) if self.has_misplaced_witness(index).await? => {
                    "has lost its markers, and was used with other stores or in another order".to_owned()
                }
                _ => continue,
            };
            return Err(Code::BadRequest.error(format!(
                "store {} of {count} {problem}: give every node the same --endpoint list, in the same order",
                index + 1
            )));
        }
        Ok(markers[0].filter(|_| complete))
    }

    /// The names of the nodes' own objects depend on the number and the order of the stores.
    async fn has_misplaced_witness(&self, index: usize) -> Result<bool> {
        let listings = [WITNESSES, BIRTHS].map(|folder| self.stores[index].list(Some(&folder.into())));
        let is_misplaced =
            |object: ObjectMeta| ready(!fits_stripe(&object.location, index, self.stores.len()));
        let found = within_timeout(select_all(listings).try_any(is_misplaced)).await?;
        found.map_err(|error| diagnose(error).at("listing"))
    }

    /// Checks the stores' markers, and writes them if the set is new. Any number of nodes may race.
    pub async fn claim(&self) -> Result<()> {
        if let Some(first) = self.first_if_complete().await? {
            // Earlier releases gave only the first store a copy.
            return self.mark_further_stores(COMPLETE, first).await;
        }
        let proposal = Marker { set: rand::random(), index: 0, count: self.stores.len() };
        let first = self.create(0, STRIPE, proposal).await?;
        self.mark_further_stores(STRIPE, first).await?;
        // Whoever won each race may have been given other stores.
        self.check().await?;
        self.mark_further_stores(COMPLETE, first).await?;
        self.create(0, COMPLETE, first).await.map(drop)
    }

    async fn mark_further_stores(&self, key: &str, first: Marker) -> Result<()> {
        let mark = async |index| match self.read(index, key).await? {
            Found::Nothing => self.create(index, key, Marker { index, ..first }).await.map(drop),
            _ => Ok(()),
        };
        try_join_all((1..self.stores.len()).map(mark)).await.map(drop)
    }

    async fn marker_of(&self, index: usize, copy: Found) -> Result<Option<Marker>> {
        let (marker, sound, other) = match (self.read(index, STRIPE).await?, copy) {
            (Found::Nothing | Found::Damage, Found::Sound(marker)) => (marker, COMPLETE, STRIPE),
            (Found::Sound(marker), Found::Damage) => (marker, STRIPE, COMPLETE),
            (Found::Nothing, Found::Damage) => return copy.unless_damaged(index),
            (found, _) => return found.unless_damaged(index),
        };
        tracing::warn!(
            "the object {other:?} of store {} is lost or damaged; copy {sound:?} over it",
            index + 1
        );
        Ok(Some(marker))
    }

    async fn read(&self, index: usize, key: &str) -> Result<Found> {
        let mut refused = Vec::new();
        while refused.len() < READS_BEFORE_DAMAGED {
            let Some(bytes) = self.get(index, key).await? else { return Ok(Found::Nothing) };
            match Marker::decode(&bytes) {
                Some(marker) => return Ok(Found::Sound(marker)),
                None => refused.push(bytes),
            }
            if (READS_IN_A_ROW..READS_BEFORE_DAMAGED).contains(&refused.len())
                && self.get(index, ABSENT).await?.is_some()
            {
                let cause =
                    format!("something answers in the place of store {}, such as a gateway", index + 1);
                return Err(Error::unavailable(cause));
            }
        }
        if refused.iter().any(|bytes| *bytes != refused[0]) {
            return Err(Error::unavailable(format!("store {} garbles the reads of {key:?}", index + 1)));
        }
        Ok(Found::Damage)
    }

    async fn get(&self, index: usize, key: &str) -> Result<Option<Bytes>> {
        match within_timeout(async { self.stores[index].get(&key.into()).await?.bytes().await }).await? {
            Ok(bytes) => Ok(Some(bytes)),
            Err(StoreError::NotFound { .. }) => Ok(None),
            Err(error) => Err(diagnose(error)),
        }
    }

    /// Writes the marker unless one is there, and returns the one that stands.
    async fn create(&self, index: usize, key: &str, marker: Marker) -> Result<Marker> {
        let created = self.put_if_absent(index, key, marker).await?;
        let stored = self.read(index, key).await?.unless_damaged(index)?;
        let stored = stored.ok_or_else(|| Error::unavailable("the store refused a write for now"))?;
        if created && self.limit_rewrites {
            tokio::time::sleep(REWRITE_INTERVAL).await;
        }
        // The engine's own probe reaches only the stores that its keys hash to. A store that throttles this
        // second write is tested by the first write of the next attempt.
        if created && self.put_if_absent(index, key, stored).await? {
            return Err(lacks_conditional_writes(format!("store {} ignores If-None-Match", index + 1)));
        }
        Ok(stored)
    }

    async fn put_if_absent(&self, index: usize, key: &str, marker: Marker) -> Result<bool> {
        let key = key.into();
        let put = self.stores[index].put_opts(&key, marker.encode().into(), PutMode::Create.into());
        match within_timeout(put).await? {
            Ok(_) => Ok(true),
            Err(StoreError::AlreadyExists { .. } | StoreError::Precondition { .. }) => Ok(false),
            Err(error) => {
                // The store may take one write a second to a name, and would refuse an earlier attempt too.
                if Throttling::of(&error) == Some(Throttling::TooManyRequests) {
                    tokio::time::sleep(REWRITE_INTERVAL).await;
                }
                Err(diagnose(error))
            }
        }
    }
}

async fn within_timeout<T>(request: impl Future<Output = T>) -> Result<T> {
    let outcome = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    outcome.map_err(|_| Error::unavailable("the store does not answer"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::future::try_join_all;
    use object_store::ObjectStore;
    use object_store::memory::InMemory;

    use super::*;

    fn stores<const N: usize>() -> [Arc<dyn ObjectStore>; N] {
        std::array::from_fn(|_| Arc::new(InMemory::new()) as _)
    }

    async fn claim(stores: &[&Arc<dyn ObjectStore>]) -> Result<()> {
        Striped::new(stores.iter().map(|&store| store.clone()).collect()).claim().await
    }

    #[tokio::test]
    async fn only_the_same_stores_in_the_same_order_are_accepted() {
        let [a, b, c, x, y, z, lone, empty] = &stores();
        claim(&[a, b, c]).await.unwrap();
        claim(&[x, y, z]).await.unwrap();
        claim(&[lone]).await.unwrap();
        let wrong: [&[_]; 8] = [
            &[a],
            &[a, b],
            &[a, c, b],
            &[a, b, c, empty],
            &[a, y, c],
            &[a, empty, c],
            &[empty, b, c],
            &[lone, empty],
        ];
        for list in wrong {
            let error = claim(list).await.unwrap_err();
            assert!(!error.is_retryable() && error.message.contains("--endpoint"), "{error}");
        }
        claim(&[a, b, c]).await.unwrap();
        claim(&[empty]).await.expect("the refused starts left nothing behind");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn nodes_that_start_together_agree() {
        for _ in 0..50 {
            let striped = Striped::new(stores::<3>().into());
            let nodes = (0..8).map(|_| striped.clone()).map(|s| tokio::spawn(async move { s.claim().await }));
            try_join_all(nodes).await.unwrap().into_iter().for_each(Result::unwrap);
        }
    }

    #[tokio::test]
    async fn a_start_that_died_halfway_is_finished_by_the_next() {
        let striped = Striped::new(stores::<2>().into());
        striped.create(0, STRIPE, Marker { set: 7, index: 0, count: 2 }).await.unwrap();
        assert!(!striped.check().await.unwrap());
        striped.claim().await.unwrap();
        let second = Marker { set: 7, index: 1, count: 2 };
        assert_eq!(striped.read(1, STRIPE).await.unwrap(), Found::Sound(second));
    }

    #[tokio::test]
    async fn either_marker_of_the_first_store_stands_in_for_the_other() {
        for (key, is_lost) in [(STRIPE, false), (STRIPE, true), (COMPLETE, false), (COMPLETE, true)] {
            let [a, b, x, y, empty] = &stores();
            claim(&[a, b]).await.unwrap();
            claim(&[x, y]).await.unwrap();
            match is_lost {
                true => a.delete(&key.into()).await.unwrap(),
                false => drop(a.put(&key.into(), "damage".into()).await.unwrap()),
            }
            claim(&[a, b]).await.unwrap();
            let wrong: [&[_]; 4] = [&[a], &[b, a], &[a, y], &[a, empty]];
            for list in wrong {
                assert!(!claim(list).await.unwrap_err().is_retryable());
            }
        }
    }

    #[tokio::test]
    async fn other_damage_is_no_outage_and_its_remedy_works() {
        for damaged in [&[(1, STRIPE), (1, COMPLETE)], &[(0, STRIPE), (0, COMPLETE)]] {
            let striped = Striped::new(stores::<2>().into());
            striped.claim().await.unwrap();
            for &(index, key) in damaged {
                striped.stores[index].put(&key.into(), "damage".into()).await.unwrap();
            }
            let error = striped.claim().await.unwrap_err();
            assert!(!error.is_retryable() && error.message.contains("delete"), "{error}");
            for (index, key) in [(0, COMPLETE), (0, STRIPE), (1, STRIPE), (1, COMPLETE)] {
                striped.stores[index].delete(&key.into()).await.unwrap();
            }
            striped.claim().await.unwrap();
            assert!(striped.check().await.unwrap());
        }
    }

    #[tokio::test]
    async fn a_page_that_comes_for_any_key_is_an_outage() {
        for index in 0..2 {
            let striped = Striped::new(stores::<2>().into());
            striped.claim().await.unwrap();
            for key in [STRIPE, COMPLETE, ABSENT] {
                striped.stores[index].put(&key.into(), "<html>".into()).await.unwrap();
            }
            let error = striped.claim().await.unwrap_err();
            assert!(error.is_retryable() && !error.message.contains("delete"), "{error}");
        }
    }

    #[tokio::test]
    async fn a_damaged_marker_of_a_further_store_needs_no_operator() {
        let [a, b, x, y] = &stores();
        claim(&[x, y]).await.unwrap();
        claim(&[a, b]).await.unwrap();
        // As an earlier release has left it.
        b.delete(&COMPLETE.into()).await.unwrap();
        claim(&[a, b]).await.unwrap();
        b.put(&STRIPE.into(), "damage".into()).await.unwrap();
        claim(&[a, b]).await.expect("a damaged marker needs no operator");
        assert!(!claim(&[x, b]).await.unwrap_err().is_retryable());
    }

    #[test]
    fn a_marker_of_format_version_1_is_read() {
        let marker = Marker::decode(b"rootline-stripe 1 8065215178736392417 0 1 69986a7d02396277\n");
        assert_eq!(marker, Some(Marker { set: 8065215178736392417, index: 0, count: 1 }));
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let bytes = Marker { set: 12345, index: 1, count: 2 }.encode().into_bytes();
        assert!(Marker::decode(&bytes).is_some());
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Marker::decode(&damaged), None);
        }
    }
}
