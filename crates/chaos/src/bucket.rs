//! The stand-in store's objects, as something other than Rootline would read and delete them.

use bytes::Bytes;
use reqwest::{Client, RequestBuilder};

/// A slot is longer than this, and a fence is not.
const FENCE_BYTES: u64 = 40;

pub struct Object {
    pub key: String,
    bytes: u64,
    url: String,
}

impl Object {
    /// The log and the number of a slot or a fence, whichever of its keys this is.
    pub fn place(&self) -> Option<(&str, &str)> {
        self.key.strip_prefix("log-")?.split_once('/')?.1.split_once('/')
    }

    pub fn is_slot(&self) -> bool {
        self.place().is_some() && self.bytes > FENCE_BYTES
    }
}

/// Each call gives `None` if it failed, as it may under the store's faults.
pub struct Objects {
    client: Client,
    /// One for each store.
    buckets: Vec<String>,
}

impl Objects {
    pub fn at(endpoints: &str) -> anyhow::Result<Self> {
        let buckets = endpoints.split(',').map(|endpoint| format!("{endpoint}/rootline")).collect();
        Ok(Self { client: crate::http::plain_client()?, buckets })
    }

    pub async fn list(&self, prefix: &str) -> Option<Vec<Object>> {
        let mut objects = Vec::new();
        for bucket in &self.buckets {
            objects.extend(self.list_in(bucket, prefix).await?);
        }
        Some(objects)
    }

    async fn list_in(&self, bucket: &str, prefix: &str) -> Option<Vec<Object>> {
        let mut objects: Vec<Object> = Vec::new();
        loop {
            let after = objects.last().map(|last| format!("&start-after={}", last.key)).unwrap_or_default();
            let page = send(self.client.get(format!("{bucket}?list-type=2&prefix={prefix}{after}"))).await?;
            let page = str::from_utf8(&page).ok()?;
            for entry in page.split("<Contents>").skip(1) {
                let field = |tag| Some(entry.split_once(tag)?.1.split_once('<')?.0);
                let (key, bytes) = (field("<Key>")?, field("<Size>")?.parse().ok()?);
                objects.push(Object { key: key.into(), bytes, url: format!("{bucket}/{key}") });
            }
            if !page.contains("<IsTruncated>true") {
                return Some(objects);
            }
        }
    }

    /// Deletes an object, and gives the bytes that it had then.
    pub async fn take(&self, Object { url, .. }: &Object) -> Option<Bytes> {
        let reply = self.client.get(url).send().await.ok()?.error_for_status().ok()?;
        let delete = self.client.delete(url).header("if-match", reply.headers().get("etag")?);
        let bytes = reply.bytes().await.ok()?;
        send(delete).await.and(Some(bytes))
    }

    /// Spares whatever has been written there since.
    pub async fn put_back(&self, object: &Object, bytes: Bytes) {
        send(self.client.put(&object.url).header("if-none-match", "*").body(bytes)).await;
    }
}

async fn send(request: RequestBuilder) -> Option<Bytes> {
    request.send().await.ok()?.error_for_status().ok()?.bytes().await.ok()
}
