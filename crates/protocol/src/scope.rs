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

    /// Those of `other` that are among these.
    pub fn narrow(&self, other: &Trees) -> Trees {
        let (Trees::Only(these), Trees::Only(those)) = (self, other) else {
            return if self.is_all() { other } else { self }.clone();
        };
        let covers = |wide: &str, narrow: &str| {
            wide.strip_suffix('*').map_or(wide == narrow, |start| narrow.starts_with(start))
        };
        let within = |pattern: &String| match these.iter().any(|own| covers(own, pattern)) {
            true => vec![pattern.clone()],
            false => these.iter().filter(|own| covers(pattern, own)).cloned().collect(),
        };
        Trees::Only(those.iter().flat_map(within).collect())
    }

    pub fn covers(&self, other: &Trees) -> bool {
        self.narrow(other) == *other
    }

    pub fn union(self, other: Trees) -> Trees {
        match (self, other) {
            (Trees::Only(these), Trees::Only(those)) => Trees::Only([these, those].concat()),
            _ => Trees::All,
        }
    }
}

#[test]
fn two_scopes_share_the_narrower_of_each_pair_of_patterns() {
    let only = |patterns: &str| Trees::Only(patterns.split_terminator(',').map(String::from).collect());
    assert_eq!(only("a-*,b-1,c").narrow(&only("a-1*,b-*,d")), only("a-1*,b-1"));
    assert!(Trees::All.covers(&only("a")) && only("a*").covers(&only("a,ab*")));
    assert!(!only("a*").covers(&Trees::All) && !only("a").covers(&only("a*")));
}
