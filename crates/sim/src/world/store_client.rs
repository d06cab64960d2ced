//! One process's [`ObjectStore`]: each call becomes the requests that the S3 client would send.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult};
use object_store::{MultipartUpload, ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions};
use object_store::{PutPayload, PutResult, Result};

use super::deletes::assert_unneeded;
use super::links::Direction;
use super::store::{failure, send};
use super::{Request, Verb, World};

#[derive(Clone)]
pub(super) struct StoreClient {
    pub world: Arc<World>,
    pub caller: Arc<str>,
}

impl StoreClient {
    fn request(&self, verb: Verb, key: &Path) -> Request {
        Request { caller: self.caller.clone(), verb, key: key.clone(), range: None, uploaded_bytes: 0 }
    }

    /// A body, at the pace of the link.
    fn download(self, bytes: Bytes) -> BoxStream<'static, Result<Bytes>> {
        let chunks = stream::unfold((self, bytes), async |(client, mut rest)| {
            let (links, wanted) = (&client.world.network.links, Some(rest.len()).filter(|&rest| rest > 0)?);
            let chunk = rest.split_to(links.carry_some(&client.caller, Direction::In, wanted).await);
            Some((Ok(chunk), (client, rest)))
        });
        chunks.fuse().boxed()
    }

    /// Each page is a request of its own, so writes come between pages.
    fn pages(&self, prefix: Option<&Path>, after: String) -> BoxStream<'static, Result<ObjectMeta>> {
        let (world, request) = (self.world.clone(), self.request(Verb::List, prefix.unwrap_or(&Path::ROOT)));
        let prefix = prefix.filter(|prefix| !prefix.is_root()).map(|prefix| format!("{prefix}/"));
        let pages = stream::try_unfold(Some(after), move |after| {
            let (world, request, prefix) =
                (world.clone(), request.clone(), prefix.clone().unwrap_or_default());
            async move {
                let Some(after) = after else { return Ok(None) };
                let page = send(world, request, move |world, corrupt| {
                    let size =
                        world.store.faults.lock().short_pages.map_or(1000, |most| world.dice.roll(1..=most));
                    let bucket = world.store.bucket.lock();
                    let mut objects = bucket.list(&prefix, &after);
                    let mut page: Vec<ObjectMeta> = objects.by_ref().take(size).cloned().collect();
                    let next = objects.next().and(page.last()).map(|last| last.location.to_string());
                    if let Some(first) = page.first_mut().filter(|_| corrupt) {
                        let mut key = first.location.to_string().into_bytes();
                        *key.last_mut().expect("no key is empty") ^= 0x40;
                        first.location = String::from_utf8_lossy(&key).as_ref().into();
                    }
                    Ok(Some((stream::iter(page).map(Ok), next)))
                });
                page.await
            }
        });
        pages.try_flatten().boxed()
    }
}

#[async_trait]
impl ObjectStore for StoreClient {
    async fn put_opts(&self, key: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let verb = match options.mode {
            PutMode::Overwrite => Verb::Put,
            PutMode::Create => Verb::Create,
            PutMode::Update(_) => Verb::Swap,
        };
        let request = Request { uploaded_bytes: payload.content_length(), ..self.request(verb, key) };
        let key = key.clone();
        self.world.network.links.carry(&self.caller, Direction::Out, payload.content_length()).await;
        self.world.store.imitate_s3(Some(payload.content_length()), &self.world.dice).await;
        let e_tag = send(self.world.clone(), request, move |world, _| {
            let unix_ms = world.unix_ms() + *world.store.clock_error_ms.lock();
            // A store does not keep the sender's buffer, which may have much room to spare.
            let bytes = Bytes::copy_from_slice(&Bytes::from(payload));
            world.store.bucket.lock().put(&key, bytes, &options.mode, unix_ms)
        });
        Ok(PutResult { e_tag: Some(e_tag.await?), version: None, extensions: Default::default() })
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let mut request = self.request(Verb::Get, key);
        if let Some(GetRange::Bounded(range)) = &options.range {
            request.range = Some(range.clone());
        }
        let (key, client) = (key.clone(), self.clone());
        self.world.store.imitate_s3(None, &self.world.dice).await;
        let read = send(self.world.clone(), request, move |world, corrupt| {
            let (meta, object) = world.store.bucket.lock().get(key.as_ref())?;
            options.check_preconditions(&meta)?;
            let range = match &options.range {
                Some(range) => range.as_range(meta.size).map_err(|_| failure("416 Range Not Satisfiable"))?,
                None => 0..meta.size,
            };
            let mut bytes = object.slice(range.start as usize..range.end as usize);
            if corrupt && !bytes.is_empty() {
                let mut flipped = bytes.to_vec();
                flipped[world.dice.roll(0..bytes.len())] ^= 1 << world.dice.roll(0..8);
                bytes = Bytes::from(flipped);
            }
            let payload = GetResultPayload::Stream(client.download(bytes));
            Ok(GetResult {
                payload,
                meta,
                range,
                attributes: Default::default(),
                extensions: Default::default(),
            })
        });
        read.await
    }

    fn delete_stream(&self, keys: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let deletions = keys.map_ok(move |key| {
            send(client.world.clone(), client.request(Verb::Delete, &key), move |world, _| {
                if *world.store.checks_deletes.lock() {
                    assert_unneeded(&world.store.bucket.lock(), key.as_ref());
                }
                world.store.bucket.lock().delete(key.as_ref());
                Ok(key)
            })
        });
        deletions.try_buffered(20).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.pages(prefix, String::new())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.pages(prefix, offset.to_string())
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (listed, prefix) = (self.list(prefix), &prefix.cloned().unwrap_or_default());
        let (mut folders, mut objects) = (BTreeSet::new(), Vec::new());
        for object in listed.try_collect::<Vec<_>>().await? {
            match &Vec::from_iter(object.location.prefix_match(prefix).into_iter().flatten())[..] {
                [folder, _, ..] => _ = folders.insert(prefix.clone().join(folder.clone())),
                _ => objects.push(object.clone()),
            }
        }
        Ok(ListResult { common_prefixes: Vec::from_iter(folders), objects, extensions: Default::default() })
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(unused("put_multipart"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unused("copy"))
    }
}

/// For the calls that the engine does not make.
fn unused(operation: &str) -> Error {
    Error::NotImplemented { operation: operation.to_owned(), implementer: "simulated S3".to_owned() }
}

impl fmt::Display for StoreClient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "simulated S3, from {}", self.caller)
    }
}

impl fmt::Debug for StoreClient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
