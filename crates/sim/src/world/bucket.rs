//! The objects, with S3's rules and the errors that `object_store` makes of S3's replies.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use chrono::DateTime;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, PutMode, Result};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Default)]
pub struct Bucket {
    objects: BTreeMap<String, (ObjectMeta, Bytes)>,
    /// As some S3-compatible stores do.
    pub ignores_conditions: bool,
    /// Only listings show these keys, as on MinIO with too few drives.
    pub denied: Vec<String>,
}

impl Bucket {
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.objects.keys().map(String::as_str)
    }

    pub fn get(&self, key: &str) -> Result<(ObjectMeta, Bytes)> {
        let absent = || Error::NotFound { path: key.to_owned(), source: "404".into() };
        self.visible(key).cloned().ok_or_else(absent)
    }

    fn visible(&self, key: &str) -> Option<&(ObjectMeta, Bytes)> {
        self.objects.get(key).filter(|_| !self.denied.iter().any(|denied| denied == key))
    }

    /// Returns the ETag, a hash of the content: equal bytes get equal ETags.
    pub fn put(&mut self, key: &Path, bytes: Bytes, mode: &PutMode, unix_ms: u64) -> Result<String> {
        let current = self.visible(key.as_ref()).and_then(|(meta, _)| meta.e_tag.as_ref());
        match mode {
            _ if self.ignores_conditions => {}
            PutMode::Create if current.is_some() => {
                return Err(Error::AlreadyExists { path: key.to_string(), source: "412".into() });
            }
            PutMode::Update(expected) if current.is_none() || current != expected.e_tag.as_ref() => {
                return Err(Error::Precondition { path: key.to_string(), source: "412".into() });
            }
            _ => {}
        }
        let e_tag = format!("\"{:016x}\"", xxh3_64(&bytes));
        let meta = ObjectMeta {
            location: key.clone(),
            // S3 keeps whole seconds.
            last_modified: DateTime::from_timestamp_secs(unix_ms as i64 / 1000).expect("a recent time"),
            size: bytes.len() as u64,
            e_tag: Some(e_tag.clone()),
            version: None,
        };
        self.objects.insert(key.to_string(), (meta, bytes));
        Ok(e_tag)
    }

    pub fn delete(&mut self, key: &str) {
        self.objects.remove(key);
    }

    /// Changes an object behind the store's back, as a failing disk would.
    pub fn damage(&mut self, key: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let (meta, bytes) = self.objects.get_mut(key).expect("the object to damage exists");
        let mut changed = bytes.to_vec();
        change(&mut changed);
        meta.size = changed.len() as u64;
        *bytes = changed.into();
    }

    /// The objects under `prefix` whose keys come after `after`.
    pub(super) fn list<'a>(&'a self, prefix: &'a str, after: &str) -> impl Iterator<Item = &'a ObjectMeta> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let objects = self.objects.range::<str, _>((start, Bound::Unbounded));
        objects.take_while(move |(key, _)| key.starts_with(prefix)).map(|(_, (meta, _))| meta)
    }
}
