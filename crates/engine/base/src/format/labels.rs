//! The labels that a head stores: those of its entries, by position. Its other nodes inherit theirs.
//!
//! ```text
//! labels = count, (distance from the position before * 2 + differs from the label before, [state, cell: u32])*
//! ```

use crate::base::wire::{Reader, Writer};
use crate::skiptree::RawLabel;

pub fn encode(labels: impl ExactSizeIterator<Item = (u32, RawLabel)>, out: &mut Vec<u8>) {
    out.number(labels.len());
    let mut before = (0, RawLabel::default());
    for (position, label) in labels {
        out.number(u64::from(position - before.0) << 1 | u64::from(label != before.1));
        if label != before.1 {
            out.number(label.state);
            out.extend(label.cell.to_le_bytes());
        }
        before = (position, label);
    }
}

pub fn decode(reader: &mut Reader) -> Option<Vec<(u32, RawLabel)>> {
    let (mut position, mut label) = (0u32, RawLabel::default());
    let labels = (0..reader.count()?).map(|_| {
        let step: u32 = reader.number()?;
        position = position.checked_add(step >> 1)?;
        if step & 1 == 1 {
            label = RawLabel {
                state: reader.number()?,
                cell: u32::from_le_bytes(reader.bytes(4)?.try_into().ok()?),
            };
        }
        Some((position, label))
    });
    labels.collect()
}
