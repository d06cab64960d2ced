//! For tests: stores that differ from S3 as real ones do.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload};
use object_store::{PutResult, Result};
use rootline_protocol::Role;

use super::Store;
use crate::base::{Runtime, Settings, testing};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quirk {
    None,
    ListsBackwards,
    ListsTheFirstLast,
    ListsNothing,
    IgnoresPrefix,
    /// As Azurite.
    IgnoresStart,
    /// As SeaweedFS.
    SkipsTheStartsFolder,
    RefusesSwaps,
}

pub async fn store_with(quirk: Quirk, keys: &[&str]) -> Store {
    let objects = Arc::new(Quirky(InMemory::new(), quirk));
    for &key in keys {
        objects.put(&key.into(), "content".into()).await.unwrap();
    }
    let runtime = Runtime::new(&testing::environment(objects.clone(), 1));
    Store::new(objects, 1, runtime, &Settings::for_memory(4 << 30), Role::Query)
}

#[derive(Debug)]
struct Quirky(InMemory, Quirk);

impl fmt::Display for Quirky {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.1, f)
    }
}

impl Quirky {
    fn listing(&self, prefix: Option<&Path>, start: Option<Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let quirk = self.1;
        let rearrange = move |mut listed: Vec<ObjectMeta>| {
            if let Some(start) = start.filter(|_| quirk != Quirk::IgnoresStart) {
                let is_skipped =
                    |key: &Path| quirk == Quirk::SkipsTheStartsFolder && key.prefix_matches(&start);
                listed.retain(|object| object.location > start && !is_skipped(&object.location));
            }
            match quirk {
                Quirk::ListsBackwards => listed.reverse(),
                Quirk::ListsTheFirstLast if !listed.is_empty() => listed.rotate_left(1),
                Quirk::ListsNothing => listed.clear(),
                _ => {}
            }
            stream::iter(listed).map(Ok)
        };
        let listing = self.0.list(prefix.filter(|_| quirk != Quirk::IgnoresPrefix));
        listing.try_collect().map_ok(rearrange).try_flatten_stream().boxed()
    }
}

#[async_trait]
impl ObjectStore for Quirky {
    async fn put_opts(&self, key: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if self.1 == Quirk::RefusesSwaps && matches!(options.mode, PutMode::Update(_)) {
            return Err(Error::Precondition { path: key.to_string(), source: "412".into() });
        }
        self.0.put_opts(key, payload, options).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        self.0.get_opts(key, options).await
    }

    fn delete_stream(&self, keys: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(keys)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.listing(prefix, None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        start: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.listing(prefix, Some(start.clone()))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(key, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}
