//! Who may do what. With no token set everything is open; with any, every call needs one.
//!
//! Nodes learn each other's URLs from the bucket, and whoever answers at one may be a stranger. So a node
//! never sends a token. It sends a **pass**: a keyed hash of the URL, which opens no other node and no other route.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use aws_lc_rs::hmac;
use axum::http::HeaderValue;
use rootline_protocol::{Code, Result};
use subtle::ConstantTimeEq;

/// Admin includes append, which includes read. The cluster's right stands apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Read,
    Append,
    Admin,
    Cluster,
}

impl Right {
    fn name(self) -> &'static str {
        match self {
            Right::Read => "read",
            Right::Append => "append",
            Right::Admin => "admin",
            Right::Cluster => "cluster",
        }
    }
}

/// Tokens are never flags, which anyone on the machine can read in the list of processes.
#[derive(Clone, Debug, clap::Args)]
pub struct TokenArgs {
    /// Tokens that may read, one a line [or the tokens in ROOTLINE_READ_TOKEN]
    #[arg(long, value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// Tokens that may also create trees and append [or ROOTLINE_APPEND_TOKEN]
    #[arg(long, value_name = "FILE")]
    append_token_file: Option<PathBuf>,
    /// Tokens that may also drop trees and set their partitions [or ROOTLINE_ADMIN_TOKEN]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// Secrets by which nodes know each other; calls use the first [or ROOTLINE_CLUSTER_TOKEN; default: the admin tokens]
    #[arg(long, value_name = "FILE")]
    cluster_token_file: Option<PathBuf>,
}

impl TokenArgs {
    pub fn load(&self) -> anyhow::Result<Tokens> {
        let load = |right: Right, file: &Option<PathBuf>| {
            let variable = format!("ROOTLINE_{}_TOKEN", right.name().to_uppercase());
            let (source, bytes) = match (file, std::env::var_os(&variable)) {
                (Some(path), _) => {
                    let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
                    (path.display().to_string(), bytes)
                }
                (None, Some(value)) => (variable, value.into_encoded_bytes()),
                (None, None) => return Ok(Vec::new()),
            };
            parse(&bytes).with_context(|| format!("the {} tokens in {source}", right.name()))
        };
        Ok(Tokens {
            read: load(Right::Read, &self.read_token_file)?,
            append: load(Right::Append, &self.append_token_file)?,
            admin: load(Right::Admin, &self.admin_token_file)?,
            cluster: load(Right::Cluster, &self.cluster_token_file)?,
        })
    }
}

fn parse(bytes: &[u8]) -> anyhow::Result<Vec<String>> {
    let text = String::from_utf8_lossy(bytes);
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
    let tokens: Vec<String> = lines.map(str::to_owned).collect();
    // An empty secret is a mistake, and must not leave the node open.
    ensure!(!tokens.is_empty(), "there are none");
    if !tokens.iter().all(|token| token.bytes().all(|byte| byte.is_ascii_graphic())) {
        bail!("each line is one token of printable ASCII without spaces; save a file as UTF-8, not UTF-16");
    }
    Ok(tokens)
}

/// Each right may have several tokens: one for each team, or an old and a new one.
#[derive(Clone, Default)]
pub struct Tokens {
    pub read: Vec<String>,
    pub append: Vec<String>,
    pub admin: Vec<String>,
    /// If empty, the admin tokens serve.
    pub cluster: Vec<String>,
}

impl Tokens {
    pub(crate) fn is_open(&self) -> bool {
        [&self.read, &self.append, &self.admin, &self.cluster].iter().all(|tokens| tokens.is_empty())
    }

    pub(crate) fn between_nodes(&self) -> &[String] {
        if self.cluster.is_empty() { &self.admin } else { &self.cluster }
    }

    /// What this node shows to the node at `url`.
    pub(crate) fn pass_for(&self, url: &str) -> Option<String> {
        self.between_nodes().first().map(|token| pass(token, url))
    }

    /// Checks the `Authorization` header of a request to the node at `url`.
    pub(crate) fn require(
        &self,
        needed: Right,
        url: &str,
        authorization: Option<&HeaderValue>,
    ) -> Result<()> {
        if self.is_open() {
            return Ok(());
        }
        let Some(offered) = authorization.and_then(bearer) else {
            return Err(
                Code::Unauthorized.error("this node needs a token: send `Authorization: Bearer TOKEN`")
            );
        };
        let passes: Vec<_> = self
            .between_nodes()
            .iter()
            .filter(|_| needed == Right::Cluster)
            .map(|token| pass(token, url))
            .collect();
        let rights = [
            (Right::Read, &self.read[..]),
            (Right::Append, &self.append),
            (Right::Admin, &self.admin),
            (Right::Cluster, &passes),
        ];
        let mut refusal = Code::Unauthorized;
        for (held, tokens) in rights {
            if tokens.iter().any(|token| token.as_bytes().ct_eq(offered.as_bytes()).into()) {
                if held == needed || (held > needed && held != Right::Cluster) {
                    return Ok(());
                }
                refusal = Code::Forbidden;
            }
        }
        Err(refusal.error(match refusal {
            Code::Forbidden => format!("this call needs a token with the {} right", needed.name()),
            _ => "this node does not know that token".to_owned(),
        }))
    }
}

fn pass(token: &str, url: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
    hex::encode(hmac::sign(&key, format!("rootline peer {url}").as_bytes()))
}

fn bearer(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_file_reads_the_same_however_it_was_saved() {
        for saved in ["a1\nb2", "a1\nb2\n", "\u{feff}a1\r\nb2\r\n", "\n a1 \n\n\tb2\n"] {
            assert_eq!(parse(saved.as_bytes()).unwrap(), ["a1", "b2"]);
        }
        assert!(parse(b" \n").is_err());
        assert!(parse(b"# read tokens\na1").is_err());
        assert!(parse(b"\xff\xfea\x001\x00").unwrap_err().to_string().contains("UTF-16"));
    }
}
