//! Several stores as one. Each object lives whole in one of them, so conditional writes stay atomic.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::{ready, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta};
use object_store::{
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use rootline_engine::{is_in_one_stripe, stripe_of};

#[derive(Clone, Debug)]
pub struct Striped {
    pub(super) stores: Arc<[Arc<dyn ObjectStore>]>,
    /// Whether they are known to take only one write a second to a name.
    pub limit_rewrites: bool,
}

impl Striped {
    pub fn new(stores: Vec<Arc<dyn ObjectStore>>) -> Self {
        assert!(!stores.is_empty());
        Striped { stores: stores.into(), limit_rewrites: false }
    }

    pub fn count(&self) -> usize {
        self.stores.len()
    }

    fn holders(&self, folder: Option<&Path>) -> &[Arc<dyn ObjectStore>] {
        match folder.filter(|folder| is_in_one_stripe(folder)) {
            Some(folder) => std::slice::from_ref(&self.stores[stripe_of(folder, self.count())]),
            None => &self.stores,
        }
    }

    fn home(&self, key: &Path) -> &dyn ObjectStore {
        &*self.stores[stripe_of(key, self.count())]
    }
}

type Listing = BoxStream<'static, Result<ObjectMeta>>;

/// Merges listings that are each in order, so that the whole can be resumed after any key.
fn in_key_order(listings: Vec<Listing>) -> Listing {
    async fn advance(mut listing: Listing) -> Result<Option<(ObjectMeta, Listing)>> {
        Ok(listing.try_next().await?.map(|head| (head, listing)))
    }
    let take_least = |(mut heads, spent): (Vec<(ObjectMeta, Listing)>, Vec<Listing>)| async move {
        heads.extend(try_join_all(spent.into_iter().map(advance)).await?.into_iter().flatten());
        let least = (0..heads.len()).min_by_key(|&index| &heads[index].0.location);
        Ok(least.map(|index| heads.swap_remove(index)).map(|(head, listing)| (head, (heads, vec![listing]))))
    };
    stream::try_unfold((Vec::new(), listings), take_least).boxed()
}

impl fmt::Display for Striped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} striped stores", self.stores.len())
    }
}

#[async_trait]
impl ObjectStore for Striped {
    async fn put_opts(&self, key: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.home(key).put_opts(key, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.home(key).put_multipart_opts(key, options).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        self.home(key).get_opts(key, options).await
    }

    fn delete_stream(&self, keys: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let deletes = keys.and_then(move |key| {
            let this = this.clone();
            async move { this.home(&key).delete(&key).await.map(|()| key) }
        });
        deletes.boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        in_key_order(self.holders(prefix).iter().map(|store| store.list(prefix)).collect())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        // Some stores ignore the offset, and list from the start.
        let list = |store: &Arc<dyn ObjectStore>| {
            let (listing, offset) = (store.list_with_offset(prefix, offset), offset.clone());
            listing.try_filter(move |object| ready(object.location > offset)).boxed()
        };
        in_key_order(self.holders(prefix).iter().map(list).collect())
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut lists =
            try_join_all(self.stores.iter().map(|store| store.list_with_delimiter(prefix))).await?;
        let folders: BTreeSet<_> = lists.iter_mut().flat_map(|list| list.common_prefixes.drain(..)).collect();
        let mut merged = lists.swap_remove(0);
        merged.common_prefixes.extend(folders);
        merged.objects.extend(lists.into_iter().flat_map(|list| list.objects));
        Ok(merged)
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(object_store::Error::NotSupported { source: "objects are not copied between stripes".into() })
    }
}

#[cfg(test)]
mod tests {
    use object_store::PutMode;
    use object_store::memory::InMemory;

    use super::*;

    async fn count(store: &dyn ObjectStore) -> usize {
        store.list(None).count().await
    }

    #[tokio::test]
    async fn a_listing_starts_after_its_offset_although_the_store_ignores_that() {
        let page = "<ListBucketResult>".to_owned()
            + &["a", "b", "c"].map(|key| {
                format!("<Contents><Key>{key}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>")
            }).concat()
            + "</ListBucketResult>";
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = object_store::aws::AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_http_connector(super::super::Connector::new(crate::Limits::MOST_STORE_READS, 1))
            .with_bucket_name("bucket")
            .with_access_key_id("id")
            .with_secret_access_key("secret");
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async move || page)).into_future());
        let listing =
            Striped::new(vec![Arc::new(store.build().unwrap())]).list_with_offset(None, &"b".into());
        let listed: Vec<_> = listing.map_ok(|object| object.location).try_collect().await.unwrap();
        assert_eq!(listed, ["c".into()]);
    }

    #[tokio::test]
    async fn objects_spread_over_the_stores_and_behave_as_in_one() {
        let striped = Striped::new((0..3).map(|_| Arc::new(InMemory::new()) as _).collect());
        let keys: Vec<Path> = (0..90).map(|n| format!("{}/{n}", n % 2).into()).collect();
        for key in &keys {
            striped.put_opts(key, key.to_string().into(), PutMode::Create.into()).await.unwrap();
        }
        for store in striped.stores.iter() {
            assert!((15..45).contains(&count(&**store).await));
        }
        assert_eq!(striped.list(Some(&"1".into())).count().await, 45);
        assert_eq!(striped.list_with_offset(None, &"1".into()).count().await, 45);
        let listed: Vec<_> = striped.list(None).map_ok(|object| object.location).try_collect().await.unwrap();
        assert!(listed.len() == keys.len() && listed.is_sorted());
        let top = striped.list_with_delimiter(None).await.unwrap();
        assert_eq!(top.common_prefixes, ["0".into(), "1".into()]);
        assert_eq!(striped.list_with_delimiter(Some(&"0".into())).await.unwrap().objects.len(), 45);
        for key in &keys {
            assert!(striped.put_opts(key, "other".into(), PutMode::Create.into()).await.is_err());
            assert_eq!(striped.get(key).await.unwrap().bytes().await.unwrap(), key.as_ref());
            striped.delete(key).await.unwrap();
        }
        assert_eq!(count(&striped).await, 0);
    }
}
