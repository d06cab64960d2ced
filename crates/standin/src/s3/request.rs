//! Which S3 call a request is. Anything that would be misread as another call is refused.

use http_body_util::{BodyExt, Limited};
use hyper::Method;
use hyper::body::{Body, Incoming};
use hyper::header::{AUTHORIZATION, AsHeaderName, HeaderMap, IF_MATCH, IF_NONE_MATCH};
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use super::list::Listing;
use super::reply::S3Error;
use super::write::check_size;
use crate::disk::Condition;

const MAX_KEY_BYTES: usize = 1024;
const MAX_BULK_KEYS: usize = 1000;
/// Room for the most keys, each of the greatest length and escaped throughout.
const MAX_BULK_BODY_BYTES: usize = 8 << 20;

/// Keys here and below are `bucket/key`.
pub enum Call {
    /// Creating or checking a bucket. Every bucket exists.
    Bucket,
    Get {
        key: String,
    },
    List(Listing),
    Put {
        key: String,
        condition: Condition,
    },
    Delete {
        key: String,
        condition: Condition,
    },
    BulkDelete {
        keys: Vec<String>,
        quiet: bool,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BulkDelete {
    #[serde(default)]
    object: Vec<BulkObject>,
    #[serde(default)]
    quiet: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BulkObject {
    key: String,
    e_tag: Option<String>,
}

impl Call {
    /// Reads the body only for a bulk delete.
    pub async fn parse(head: &Parts, body: &mut Incoming) -> Result<Self, S3Error> {
        let path = percent_decode_str(head.uri.path().strip_prefix('/').unwrap_or_default())
            .decode_utf8()
            .map_err(|_| S3Error::bad_request("InvalidURI", "The path is not UTF-8."))?;
        let (bucket, name) = path.split_once('/').unwrap_or((&path, ""));
        if bucket.is_empty() {
            return Err(S3Error::not_implemented("a list of buckets; a path starts with any bucket's name"));
        }
        let query = head.uri.query().unwrap_or_default();
        let parameters = || query.split('&').map(|pair| pair.split('=').next().unwrap_or_default());
        let has = |name: &str| parameters().any(|parameter| parameter == name);
        // `?uploads`, `?acl` and the like select other calls; signatures and `x-id` do not.
        let is_plain = parameters().all(|name| name.is_empty() || name.to_lowercase().starts_with("x-"));

        match (&head.method, name.is_empty()) {
            (&Method::GET, true) if has("list-type") => Listing::parse(bucket, query).map(Self::List),
            (&Method::POST, true) if has("delete") => parse_bulk_delete(bucket, body).await,
            (&Method::PUT | &Method::HEAD, true) if is_plain => Ok(Self::Bucket),
            (&Method::GET | &Method::HEAD, false) if is_plain => {
                Ok(Self::Get { key: full_key(bucket, name)? })
            }
            (&Method::PUT, false) if is_plain => {
                check_plain_upload(&head.headers)?;
                check_size(body.size_hint().lower())?;
                Ok(Self::Put { key: full_key(bucket, name)?, condition: condition(&head.headers)? })
            }
            (&Method::DELETE, false) if is_plain => {
                Ok(Self::Delete { key: full_key(bucket, name)?, condition: condition(&head.headers)? })
            }
            _ => Err(S3Error::not_implemented(
                "this call; it has GetObject, HeadObject, PutObject, DeleteObject, DeleteObjects \
                 and ListObjectsV2 (?list-type=2)",
            )),
        }
    }
}

/// A header that is not ASCII reads as empty, which matches no ETag, date or range.
pub fn header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// The access key that a request is signed with.
pub fn access_key(headers: &HeaderMap) -> Option<&str> {
    header(headers, AUTHORIZATION)?.split_once("Credential=")?.1.split('/').next()
}

/// The key as its client knows it.
pub fn without_bucket(key: &str) -> &str {
    key.split_once('/').map_or(key, |(_, name)| name)
}

fn full_key(bucket: &str, name: &str) -> Result<String, S3Error> {
    if name.len() > MAX_KEY_BYTES {
        return Err(S3Error::bad_request("KeyTooLongError", "A key has at most 1,024 bytes."));
    }
    Ok(format!("{bucket}/{name}"))
}

fn condition(headers: &HeaderMap) -> Result<Condition, S3Error> {
    match (header(headers, IF_MATCH), header(headers, IF_NONE_MATCH)) {
        (None, None) => Ok(Condition::None),
        (Some(etags), None) => Ok(Condition::Matches(etags.to_owned())),
        (None, Some("*")) => Ok(Condition::Absent),
        _ => Err(S3Error::not_implemented("conditions on a write other than If-Match or If-None-Match: *")),
    }
}

fn check_plain_upload(headers: &HeaderMap) -> Result<(), S3Error> {
    if headers.contains_key("x-amz-copy-source") {
        Err(S3Error::not_implemented("CopyObject"))
    } else if header(headers, "x-amz-content-sha256").is_some_and(|value| value.starts_with("STREAMING-")) {
        Err(S3Error::not_implemented("aws-chunked uploads"))
    } else {
        Ok(())
    }
}

async fn parse_bulk_delete(bucket: &str, body: &mut Incoming) -> Result<Call, S3Error> {
    let malformed = |message: &dyn ToString| S3Error::bad_request("MalformedXML", message.to_string());
    let text = Limited::new(body, MAX_BULK_BODY_BYTES).collect().await.map_err(|error| malformed(&error))?;
    let BulkDelete { object: objects, quiet } =
        quick_xml::de::from_reader(&text.to_bytes()[..]).map_err(|error| malformed(&error))?;
    if !(1..=MAX_BULK_KEYS).contains(&objects.len()) {
        return Err(malformed(&"A bulk delete names 1 to 1,000 keys."));
    }
    if objects.iter().any(|object| object.e_tag.is_some()) {
        return Err(S3Error::not_implemented("conditions in a bulk delete"));
    }
    let keys = objects.iter().map(|object| full_key(bucket, &object.key)).collect::<Result<_, _>>()?;
    Ok(Call::BulkDelete { keys, quiet })
}
