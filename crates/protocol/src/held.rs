//! How a caller names the paths that it holds, and how a reply says which of them it continues.

use std::fmt;
use std::str::FromStr;

use http::{HeaderMap, HeaderName};
use serde::{Deserialize, Serialize};

use crate::error::{bad_request, quoted};
use crate::headers::{CONTINUES, HELD, HELD_TAGS, PATH_TAG};
use crate::{Error, NodeId, Result, limits, rules};

/// Stands for the nodes of one path, whatever the filter. Only a server reads its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathTag {
    pub leaf: NodeId,
    /// A hash of the tree's incarnation and of the slot that committed the leaf.
    pub commit: u64,
    /// A place in the leaf's log, after that slot, and the id of the epoch there.
    pub end: u64,
    pub epoch: u64,
}

impl fmt::Display for PathTag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}.{:x}.{:x}.{:x}", self.leaf, self.commit, self.end, self.epoch)
    }
}

impl FromStr for PathTag {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match Vec::from_iter(text.split('.').map(|field| u64::from_str_radix(field, 16)))[..] {
            [Ok(leaf), Ok(commit), Ok(end), Ok(epoch)] => Ok(PathTag { leaf, commit, end, epoch }),
            _ => Err(bad_request(format!("{} is not the tag of a path", quoted(text)))),
        }
    }
}

/// A path that a caller holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Held {
    Tagged(PathTag),
    /// The caller vouches that this id still names the same node.
    Leaf(NodeId),
}

impl Held {
    pub fn leaf(self) -> NodeId {
        match self {
            Held::Tagged(PathTag { leaf, .. }) | Held::Leaf(leaf) => leaf,
        }
    }

    /// A tag that cannot be read is ignored like a stale one, since another release may have made it.
    pub fn from_headers(headers: &HeaderMap) -> Result<Vec<Held>> {
        let (ids, tags) = (|| entries(headers, HELD), || entries(headers, HELD_TAGS));
        rules::at_most(ids().count(), limits::HELD_PATHS, "Rootline-Held", "ids")?;
        rules::at_most(tags().count(), limits::HELD_PATHS, "Rootline-Held-Tags", "tags")?;
        let tagged = tags().filter_map(|tag| tag.parse().ok()).map(|tag| Ok(Held::Tagged(tag)));
        tagged.chain(ids().map(|id| rules::parse_id("Rootline-Held", &id).map(Held::Leaf))).collect()
    }
}

fn entries(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = String> {
    let lists = headers.get_all(name).into_iter();
    let entries = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
    entries.map(|entry| String::from_utf8_lossy(entry).trim().to_owned())
}

/// The server has confirmed that the path with this `tag` is the new one's down to `depth`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Continued {
    pub tag: PathTag,
    pub depth: u32,
    /// To be shown for the held path from now on. An old tag may cost the server reads.
    pub renewed: PathTag,
}

/// What a reply says for a caller that holds paths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tags {
    /// Of the new path. Without one it must not be held.
    pub own: Option<PathTag>,
    pub continued: Option<Continued>,
}

impl Tags {
    pub fn to_headers(&self) -> HeaderMap {
        let own = self.own.map(|tag| (PATH_TAG, tag.to_string()));
        let continued = self
            .continued
            .map(|Continued { tag, depth, renewed }| (CONTINUES, format!("{tag} {depth} {renewed}")));
        let fields = own.into_iter().chain(continued);
        fields.map(|(name, text)| (name, text.try_into().expect("tags are printable"))).collect()
    }

    /// What cannot be read counts as absent.
    pub fn from_headers(headers: &HeaderMap) -> Tags {
        let text = |name| headers.get(name)?.to_str().ok();
        let continued = |text: &str| {
            let [tag, depth, renewed] = Vec::from_iter(text.split(' '))[..] else { return None };
            Some(Continued {
                tag: tag.parse().ok()?,
                depth: depth.parse().ok()?,
                renewed: renewed.parse().ok()?,
            })
        };
        Tags {
            own: text(PATH_TAG).and_then(|tag| tag.parse().ok()),
            continued: text(CONTINUES).and_then(continued),
        }
    }
}
