//! How a client knows who answered it: which tree a reply is about, and that an address leads to a member.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{bad_request, quoted};
use crate::{Error, NodeId, Result, rules};

/// A number that is written as 16 hexadecimal digits.
macro_rules! hexadecimal {
    ($(#[$doc:meta])* $name:ident, $noun:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(into = "String", try_from = "String")]
        #[schema(value_type = String, example = "9f3c01d27be4a586")]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self> {
                let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
                number.map($name).ok_or_else(|| bad_request(format!("{} is not {}", quoted(text), $noun)))
            }
        }

        impl From<$name> for String {
            fn from(number: $name) -> String {
                number.to_string()
            }
        }

        impl TryFrom<String> for $name {
            type Error = Error;

            fn try_from(text: String) -> Result<Self> {
                text.parse()
            }
        }
    };
}

hexadecimal! {
    /// Tells a tree from the earlier and later ones of its name, and from those of other clusters.
    Incarnation, "an incarnation"
}

hexadecimal! {
    /// Stands for the last change by an administrator. A call that names it undoes no later change, and takes effect once.
    Revision, "a revision"
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TreeIncarnation {
    pub incarnation: Incarnation,
    /// The one that it was created with, which every restore keeps. Null if the tree's descriptor is damaged.
    pub origin: Option<Incarnation>,
    /// Of its policy, close and prunings. Null if the tree's descriptor is damaged.
    pub revision: Option<Revision>,
    /// A release before 0.10.0 has created it, so it may have imported nodes whose births were not recorded.
    #[serde(default)]
    pub predates_births: bool,
}

/// The tree as the caller of a close, pruning, policy or drop saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub incarnation: Incarnation,
    pub revision: Option<Revision>,
}

impl From<Incarnation> for Seen {
    fn from(incarnation: Incarnation) -> Seen {
        Seen { incarnation, revision: None }
    }
}

/// Says that these ids are saved in this tree: a batch, all of a sealed stream, or none yet of a new one.
/// It is written `TREE INCARNATION FIRST_ID NEXT_ID`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub tree: String,
    pub incarnation: Incarnation,
    pub ids: Range<NodeId>,
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {} {}", self.tree, self.incarnation, self.ids.start, self.ids.end)
    }
}

impl FromStr for Receipt {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let [tree, incarnation, first_id, next_id] = text.split(' ').collect::<Vec<_>>()[..] else {
            return Err(bad_request(format!("{} is not a receipt", quoted(text))));
        };
        let ids = rules::decimal_id(first_id)?..rules::decimal_id(next_id)?;
        Ok(Receipt { tree: tree.to_owned(), incarnation: incarnation.parse()?, ids })
    }
}

/// A question that needs no token, and the answer that only one running process gives to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// Of the tree, as that process sees it.
    pub incarnation: Incarnation,
    pub challenge: String,
    pub answer: String,
}

impl Proof {
    /// Where a node answers this challenge, below its URL.
    pub fn target(&self) -> String {
        format!("/v1/proof/{}", self.challenge)
    }
}
