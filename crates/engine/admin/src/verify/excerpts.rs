//! Checks a file's excerpts against its blocks.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::base::Trace;
use crate::base::fault::Outcome;
use crate::base::wire::unframe;
use crate::catalog::Tree;
use crate::format::block::Block;
use crate::format::excerpt::{Excerpt, extend_excerpts};
use crate::lsm::Source;
use crate::skiptree::Levels;

pub struct Check {
    levels: Levels,
    kinds: BTreeSet<String>,
    /// `None` for one that is too large for any query to read. It must only have a sound checksum.
    stored: Vec<Option<Excerpt>>,
    /// Made from the blocks so far. `None` once one of those is malformed.
    expected: Option<Vec<Option<Excerpt>>>,
}

impl Check {
    pub async fn read(tree: &Tree, source: &Source) -> Outcome<Check> {
        let index = source.index(&tree.storage, &Trace::default()).await?;
        let (kinds, extents) = index.excerpts.extents.iter().cloned().unzip();
        let decode = |frame: Bytes| {
            let bytes = unframe(&frame).and_then(|_| Excerpt::decoded_bytes(&frame))?;
            if bytes > tree.storage.settings.excerpt_bytes {
                Some(None)
            } else {
                Excerpt::decode(&frame).map(Some)
            }
        };
        let stored = tree.storage.store.read_frames(source.file, extents, decode).await?;
        let expected =
            Some(stored.iter().map(|stored| stored.as_ref().map(|_| Excerpt::default())).collect());
        Ok(Check { levels: tree.levels(), kinds, stored, expected })
    }

    /// Takes the file's next blocks.
    pub fn expect(&mut self, blocks: &[Block]) {
        let extend =
            |so_far: &mut Vec<_>| extend_excerpts(so_far, blocks, &self.kinds, usize::MAX, self.levels);
        self.expected.take_if(|so_far| extend(so_far).is_none());
    }

    pub fn are_right(self) -> bool {
        self.expected == Some(self.stored)
    }
}
