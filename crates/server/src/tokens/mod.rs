//! Who may do what. With no token set everything is open; with any, every call needs one.
//!
//! Nodes learn each other's URLs from the bucket, and whoever answers at one may be a stranger. So a node
//! never sends a token. It sends a **pass**: a keyed hash of the URL, which opens no other node and no other route.

mod files;

use anyhow::Context;
use aws_lc_rs::hmac;
use axum::http::HeaderValue;
pub use files::TokenArgs;
pub use rootline_protocol::Trees;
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

#[derive(Clone)]
#[cfg_attr(test, derive(Debug, PartialEq))]
pub struct Token {
    secret: String,
    /// Stands for it in logs.
    name: Option<String>,
    trees: Trees,
}

impl Token {
    pub fn new(secret: &str, trees: Trees) -> Self {
        Token { secret: secret.into(), name: None, trees }
    }
}

/// A token for all trees.
impl From<&str> for Token {
    fn from(secret: &str) -> Self {
        Token::new(secret, Trees::All)
    }
}

/// Each right may have several tokens: one for each team, or an old and a new one.
#[derive(Clone, Default)]
pub struct Tokens {
    pub read: Vec<Token>,
    pub append: Vec<Token>,
    pub admin: Vec<Token>,
    /// If empty, the admin tokens that cover all trees serve.
    pub cluster: Vec<Token>,
}

impl Tokens {
    pub(crate) fn is_open(&self) -> bool {
        [&self.read, &self.append, &self.admin, &self.cluster].iter().all(|tokens| tokens.is_empty())
    }

    pub(crate) fn check_between_nodes(&self) -> anyhow::Result<()> {
        self.between_nodes().next().map(drop).context(
            "nodes need a token for each other too: set ROOTLINE_CLUSTER_TOKEN, or ROOTLINE_ADMIN_TOKEN for all trees",
        )
    }

    fn between_nodes(&self) -> impl Iterator<Item = &str> {
        let tokens = if self.cluster.is_empty() { &self.admin } else { &self.cluster };
        tokens.iter().filter(|token| token.trees.is_all()).map(|token| &*token.secret)
    }

    /// What this node shows to the node at `url`.
    pub(crate) fn pass_for(&self, url: &str) -> Option<String> {
        self.between_nodes().next().map(|token| pass(token, url))
    }

    /// Of the token in an `Authorization` header, if it has one.
    pub(crate) fn name(&self, authorization: Option<&HeaderValue>) -> Option<&str> {
        let (offered, all) =
            (bearer(authorization?)?, self.admin.iter().chain(&self.append).chain(&self.read));
        all.filter(|token| are_equal(&token.secret, offered)).find_map(|token| token.name.as_deref())
    }

    /// Checks the `Authorization` header of a request to the node at `url`, and says where it has the right.
    pub(crate) fn require(
        &self,
        needed: Right,
        url: &str,
        authorization: Option<&HeaderValue>,
    ) -> Result<Trees> {
        if self.is_open() {
            return Ok(Trees::All);
        }
        let Some(offered) = authorization.and_then(bearer) else {
            return Err(
                Code::Unauthorized.error("this node needs a token: send `Authorization: Bearer TOKEN`")
            );
        };
        let is_offered = |secret: &str| are_equal(secret, offered);
        if needed == Right::Cluster && self.between_nodes().any(|token| is_offered(&pass(token, url))) {
            return Ok(Trees::All);
        }
        let rights = [(Right::Read, &self.read), (Right::Append, &self.append), (Right::Admin, &self.admin)];
        let all =
            rights.into_iter().flat_map(|(right, tokens)| tokens.iter().map(move |token| (right, token)));
        let mut held = all.filter(|(_, token)| is_offered(&token.secret)).peekable();
        if held.peek().is_none() {
            return Err(Code::Unauthorized.error("this node does not know that token"));
        }
        let enough = held.filter(|&(right, _)| right >= needed).map(|(_, token)| token.trees.clone());
        enough.reduce(Trees::union).ok_or_else(|| {
            Code::Forbidden.error(format!("this call needs a token with the {} right", needed.name()))
        })
    }
}

/// In constant time.
fn are_equal(secret: &str, offered: &str) -> bool {
    secret.as_bytes().ct_eq(offered.as_bytes()).into()
}

fn pass(token: &str, url: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
    hex::encode(hmac::sign(&key, format!("rootline peer {url}").as_bytes()))
}

pub(crate) fn bearer(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
