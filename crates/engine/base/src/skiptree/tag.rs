//! What a child's label is made from. Only the crate `cells` knows what a label means.

/// A label as it is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RawLabel {
    pub cell: u32,
    pub state: u32,
}

impl RawLabel {
    /// The label of an old node of which only this is remembered. A higher debt is never wrong.
    pub fn owing(debt: u32) -> RawLabel {
        RawLabel { cell: 0, state: debt.min(u32::MAX >> 2) << 2 }
    }

    pub fn debt(self) -> u32 {
        self.state >> 2
    }
}

/// A label that a block has for one of its nodes. The nodes below that one inherit from it, down to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    /// In a block, the labelled node's position. In an ancestry, how many steps above the ancestry's node that is.
    pub at: u32,
    pub label: RawLabel,
    /// When the labelled node was appended, as a Unix time. 0 stands for a moment ago.
    pub second: u32,
}

pub(super) const TAG_BYTES: usize = 16;

impl Tag {
    pub(super) fn pack(self) -> [u8; TAG_BYTES] {
        let words = [self.at, self.label.cell, self.label.state, self.second].map(u32::to_le_bytes);
        words.as_flattened().try_into().expect("there are four")
    }

    pub(super) fn unpack(bytes: &[u8; TAG_BYTES]) -> Tag {
        let [at, cell, state, second] =
            std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word]));
        Tag { at, label: RawLabel { cell, state }, second }
    }
}
