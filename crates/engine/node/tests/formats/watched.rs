//! A bucket in memory that notes what is read, and keeps a copy of itself after each change to the levels.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

#[derive(Clone, Debug, Default)]
pub struct Watched {
    pub objects: Arc<InMemory>,
    pub reads: Arc<Mutex<Vec<String>>>,
    /// They are kept once this is `Some`.
    pub steps: Arc<Mutex<Option<Vec<InMemory>>>>,
    /// A read of one of these never ends.
    pub stuck: Arc<Mutex<Vec<String>>>,
}

impl Watched {
    fn note_change(&self, key: &Path) {
        let is_of_levels = key.as_ref().contains("/runs/") || key.as_ref().contains("/levels/");
        if let Some(steps) = self.steps.lock().as_mut().filter(|_| is_of_levels) {
            steps.push(self.objects.fork());
        }
    }
}

#[async_trait]
impl ObjectStore for Watched {
    async fn put_opts(&self, key: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.objects.put_opts(key, payload, options).await.inspect(|_| self.note_change(key))
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        self.reads.lock().push(key.to_string());
        if self.stuck.lock().contains(&key.to_string()) {
            std::future::pending::<()>().await;
        }
        self.objects.get_opts(key, options).await
    }

    fn delete_stream(&self, keys: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = move |key: Path| {
            let this = this.clone();
            async move { this.objects.delete(&key).await.map(|()| (this.note_change(&key), key).1) }
        };
        keys.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(key, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

impl std::fmt::Display for Watched {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(f)
    }
}
