//! The URL that names a bucket.

use std::str::FromStr;

use anyhow::{bail, ensure};
use object_store::path::Path;

/// A key has at most 1,024 bytes, and the longest of our own under 650.
const PREFIX_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Service {
    S3,
    Google,
    Azure,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Bucket {
    pub(crate) service: Service,
    pub(super) name: String,
    pub(super) prefix: Path,
}

impl FromStr for Bucket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (service, rest) = match text.split_once("://") {
            Some(("s3", rest)) => (Service::S3, rest),
            Some(("gs", rest)) => (Service::Google, rest),
            Some(("az", rest)) => (Service::Azure, rest),
            _ => bail!("expected s3://BUCKET, gs://BUCKET or az://CONTAINER, and perhaps /PREFIX"),
        };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        ensure!(plain && !name.is_empty(), "{name:?} is not a bucket name; a server goes in --endpoint");
        ensure!(prefix.len() <= PREFIX_BYTES, "the prefix has over {PREFIX_BYTES} bytes");
        Ok(Bucket { service, name: name.to_owned(), prefix: Path::parse(prefix)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_has_a_service_a_name_and_perhaps_a_prefix() {
        let bucket = |service, prefix: &str| Bucket { service, name: "logs".into(), prefix: prefix.into() };
        assert_eq!("s3://logs".parse::<Bucket>().unwrap(), bucket(Service::S3, ""));
        assert_eq!("gs://logs/".parse::<Bucket>().unwrap(), bucket(Service::Google, ""));
        assert_eq!("az://logs/team/a/".parse::<Bucket>().unwrap(), bucket(Service::Azure, "team/a"));
        assert!(format!("s3://logs/{}", "a/".repeat(200)).parse::<Bucket>().is_err());
        for wrong in
            ["logs", "ftp://logs", "s3://", "s3://host:9000/logs", "s3://logs/a//b", "s3://logs/../b"]
        {
            assert!(wrong.parse::<Bucket>().is_err(), "{wrong}");
        }
    }
}
