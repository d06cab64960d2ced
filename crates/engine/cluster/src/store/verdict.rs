//! Decides which of three outcomes a read has: the object, a confirmed loss, or unknown.
//!
//! | the store's replies | [`Outcome`] |
//! |---|---|
//! | any copy passes its checksum | the object |
//! | it is absent, and a later listing lacks it | [`Fault::Missing`] |
//! | the same bad bytes, however they are asked for, while other objects read well | [`Fault::Damaged`] |
//! | anything else | unknown: a retryable error |

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use object_store::path::Path;
use rootline_macros::boxed;
use rootline_protocol::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::{Class, Fetched, Request, Store};
use crate::base::Trace;
use crate::base::fault::{Fault, GARBLED, Outcome, is_garbled};
use crate::base::wire::unframe;
use crate::format::file::Extent;
use crate::format::names::{self, BIRTHS, ROSTER, WITNESSES};

/// An object is suspected once this many reads in a row fail their checksum.
pub(super) const READS_BEFORE_DAMAGED: usize = 10;
/// Listings have no checksum, and a garbled one can lack an object that is only denied. So a node stops after so many looks.
const LOOKS_BEFORE_STOPPING: usize = 3;
/// So many other objects must read badly too before the way to the store is blamed.
const CONTROLS: usize = 4;

/// For an object that the store lists, and then says is absent.
pub fn denied(path: &Path) -> Error {
    Error::unavailable(format!(
        "the object store lists {path} but does not give it; it may have too few drives"
    ))
}

impl Store {
    /// Reads any of the `keys` of one object. If all are lost, the fault is the first one's.
    pub(super) async fn read_any<T>(
        &self,
        class: Class,
        keys: &[Path],
        extent: Option<Extent>,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T>,
    ) -> Outcome<T> {
        // A fence may have taken the first key of a slot, and to judge that takes many reads.
        for key in if keys.len() > 1 { keys } else { &[] } {
            if let Some(value) = self.fetch(class, key, extent, trace).await?.and_then(&decode) {
                return Ok(value);
            }
        }
        let mut was_listed = false;
        loop {
            let (mut fault, mut absent) = (None, Vec::new());
            for key in keys {
                match self.read_key(class, key, extent, trace, &decode).await {
                    Ok(Some(value)) => return Ok(value),
                    Ok(None) => {
                        absent.push(key);
                        fault.get_or_insert_with(|| Fault::Missing(key.to_string()));
                    }
                    Err(Fault::Other(error)) if is_garbled(&error) => fault = Some(error.into()),
                    Err(outage @ Fault::Other(_)) => return Err(outage),
                    Err(damage) => _ = fault.get_or_insert(damage),
                }
            }
            // guard absence-needs-a-listing: `.await?` -> `$.filter(|_| false)`
            match self.first_listed(&absent).await? {
                None => return Err(fault.expect("an object has a key")),
                Some(key) if was_listed => return Err(denied(&key).into()),
                // Mostly it has just been written.
                Some(_) => was_listed = true,
            }
        }
    }

    /// For a key that a read has found absent.
    pub async fn confirm_absent(&self, key: &Path) -> Result<()> {
        if self.lists(key).await? { Err(denied(key)) } else { Ok(()) }
    }

    /// For a `look` whose failure stops the node: whether any of a few finds its object.
    pub async fn ever_finds<F: Future<Output = Result<bool>>>(&self, look: impl Fn() -> F) -> Result<bool> {
        // guard looks-before-stopping: `LOOKS_BEFORE_STOPPING` -> `$.min(1)`
        for _ in 0..LOOKS_BEFORE_STOPPING {
            if look().await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `None` is only the store's word.
    pub(super) async fn read_key<T>(
        &self,
        class: Class,
        path: &Path,
        extent: Option<Extent>,
        trace: &Trace,
        decode: impl Fn(Fetched) -> Option<T>,
    ) -> Outcome<Option<T>> {
        let mut refused = Vec::new();
        while refused.len() < READS_BEFORE_DAMAGED {
            let Some(read) = self.fetch(class, path, extent, trace).await? else { return Ok(None) };
            let bytes = read.bytes.clone();
            if let Some(value) = decode(read) {
                return Ok(Some(value));
            }
            self.metrics().store_damaged_reads.inc();
            refused.push((bytes.len() as u32, xxh3_64(&bytes)));
        }
        let start = extent.map_or(0, |extent| extent.start);
        // guard damage-is-confirmed: if $ || true
        let verdict = if self.is_stored_so(class, path, start, refused).await? {
            Fault::Damaged(path.to_string())
        } else {
            // Another program may have repaired it meanwhile.
            let Some(read) = self.fetch(class, path, extent, trace).await? else { return Ok(None) };
            if let Some(value) = decode(read) {
                return Ok(Some(value));
            }
            Error::unavailable(format!("{GARBLED} {path}")).into()
        };
        Err(self.for_a_builder(path).unwrap_or(verdict))
    }

    #[boxed]
    async fn first_listed(&self, keys: &[&Path]) -> Result<Option<Path>> {
        let listed = try_join_all(keys.iter().map(|key| self.lists(key)).collect_vec()).await?;
        Ok(listed.into_iter().position(|is_listed| is_listed).map(|index| keys[index].clone()))
    }

    /// Whether the object holds what most `reads` from this `start` have given, each as its length and hash.
    #[boxed]
    async fn is_stored_so(
        &self,
        class: Class,
        path: &Path,
        start: u32,
        reads: Vec<(u32, u64)>,
    ) -> Result<bool> {
        let majority = reads.iter().counts().into_iter().find(|(_, alike)| 2 * alike > reads.len());
        let Some((&(len, hash), _)) = majority else { return Ok(false) };
        if !self.reads_others_well(class, path).await? {
            return Ok(false);
        }
        // A fault on the way may hit the same place of every reply. That is another byte of each half.
        let half = async |start, len| match len {
            0 => Ok(Bytes::new()),
            _ => {
                self.read_once(class, path, Some(Extent { start, len })).await.map(Option::unwrap_or_default)
            }
        };
        let (first, second) = try_join(half(start, len / 2), half(start + len / 2, len - len / 2)).await?;
        Ok(xxh3_64(&[first, second].concat()) == hash)
    }

    #[boxed]
    async fn reads_others_well(&self, class: Class, path: &Path) -> Result<bool> {
        let (absent, folder) = (names::absent_beside(path, self.0.stripes), Path::from(WITNESSES));
        let (page, listed) =
            try_join(self.read_once(class, &absent, None), self.list_page(&folder, &folder, CONTROLS))
                .await?;
        // A gateway that is down may answer with a page of its own, also for a key that nothing writes.
        if page.is_some() {
            return Err(Error::unavailable(format!(
                "something in front of the object store answers for {path}"
            )));
        }
        let controls =
            listed.into_iter().map(|control| control.location).filter(|key| key != path).collect_vec();
        // Whatever has damaged this witness may have damaged them all.
        let is_witness = [WITNESSES, BIRTHS].iter().any(|&folder| path.prefix_matches(&folder.into()));
        let roster = is_witness.then(|| Path::from(ROSTER));
        for control in controls.iter().chain(&roster) {
            let read = self.read_once(class, control, None).await?;
            if read.is_some_and(|bytes| unframe(&bytes).is_some()) {
                return Ok(true);
            }
        }
        Ok(controls.is_empty())
    }

    #[boxed]
    async fn read_once(&self, class: Class, path: &Path, extent: Option<Extent>) -> Result<Option<Bytes>> {
        let request = Request::read(class, path, extent.map_or(0, |extent| extent.len as usize));
        let read =
            self.transfer(request, move |store, path| store.get(path, extent, Trace::default())).await?;
        Ok(read.map(|read| read.bytes))
    }
}
