//! The trees on which a token has a right.

use serde::{Deserialize, Serialize};

use crate::copies_target;

/// Its serde form is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trees {
    All,
    /// Names, and prefixes that end in `*`.
    Only(Vec<String>),
}

impl Trees {
    pub fn is_all(&self) -> bool {
        *self == Trees::All
    }

    /// The records of copies into a tree go by its name, since `a-*` also begins the name of those of `a`.
    pub fn includes(&self, tree: &str) -> bool {
        let owner = copies_target(tree).unwrap_or(tree);
        let matches = |pattern: &String| {
            pattern == tree
                || pattern.strip_suffix('*').map_or(pattern == owner, |prefix| owner.starts_with(prefix))
        };
        match self {
            Trees::All => true,
            Trees::Only(patterns) => patterns.iter().any(matches),
        }
    }

    pub fn union(self, other: Trees) -> Trees {
        match (self, other) {
            (Trees::Only(these), Trees::Only(those)) => Trees::Only([these, those].concat()),
            _ => Trees::All,
        }
    }
}
