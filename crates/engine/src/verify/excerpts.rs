//! Checks a file's excerpts against its blocks.

use std::collections::BTreeSet;

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::catalog::Tree;
use crate::format::block::Block;
use crate::format::excerpt::{Excerpt, extend_excerpts};
use crate::lsm::Source;
use crate::skiptree::Levels;

pub struct Check {
    levels: Levels,
    kinds: BTreeSet<String>,
    stored: Vec<Excerpt>,
    /// Made from the blocks so far. `None` once one of those is malformed.
    expected: Option<Vec<Excerpt>>,
}

impl Check {
    pub async fn read(tree: &Tree, source: &Source) -> Outcome<Check> {
        let index = source.index(&tree.storage, &Trace::default()).await?;
        let (kinds, extents) = index.excerpts.extents.iter().cloned().unzip();
        let stored =
            tree.storage.store.read_frames(source.file, extents, |frame| Excerpt::decode(&frame)).await?;
        let expected = Some(stored.iter().map(|_| Excerpt::default()).collect());
        Ok(Check { levels: tree.levels(), kinds, stored, expected })
    }

    /// Takes the file's next blocks.
    pub fn expect(&mut self, blocks: &[Block]) {
        self.expected =
            self.expected.take().and_then(|so_far| extend_excerpts(so_far, blocks, &self.kinds, self.levels));
    }

    pub fn are_right(self) -> bool {
        self.expected == Some(self.stored)
    }
}
