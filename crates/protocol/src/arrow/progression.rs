//! Writes evenly spaced 32-bit numbers as a Zstandard frame (RFC 8878).
//!
//! A path's depths are such numbers, and so are the offsets of keys that have one length. Zstandard's fast levels
//! leave 2.6 bytes of each, since they find no match shorter than four bytes. But each number differs from an earlier
//! one in a single byte, so it is one literal and a match of three bytes. A block whose sequences are all alike
//! spends no bits on them.

const MAGIC: u32 = 0xfd2f_b528;
/// One segment, whose length follows in four bytes.
const FRAME_DESCRIPTOR: u8 = 0xa0;
const RAW: u32 = 0;
const REPEATED: u32 = 1;
const COMPRESSED: u32 = 2;
/// The literal length, the offset and the match length each have one code for the whole block.
const SINGLE_CODES: u8 = 0x54;
const ONE_LITERAL: u8 = 1;
const MATCH_OF_THREE: u8 = 0;
/// Stands for the offset of the sequence before. Any other offset is given as 3 more than it is.
const SAME_OFFSET: u32 = 1;
const BLOCK_BYTES: usize = 64 << 10;
/// Fewer numbers than this gain less than a block's headers take.
const SHORTEST_RUN: usize = 16;

/// `None` unless these are the little-endian bytes of rising, evenly spaced numbers.
pub(super) fn compress(bytes: &[u8]) -> Option<Vec<u8>> {
    let step = step_of(bytes)?;
    // After so many numbers, the lowest 0, 1 and 2 bytes come round again.
    let periods = [0u32, 8, 16].map(|bits| 1usize << bits.saturating_sub(step.trailing_zeros()));
    let mut frame = Frame::of(bytes.len().try_into().ok()?);
    let (mut written, mut number) = (0, 1);
    while 4 * number < bytes.len() {
        let literal = periods.iter().rposition(|&period| period <= number).expect("the first is 1");
        let (start, offset) = (4 * number + literal, 4 * periods[literal]);
        // The last byte is left for the last block.
        let [sequences, earlier] =
            [start, start - offset].map(|from| bytes[from..bytes.len() - 1].as_chunks::<4>().0);
        let matching = sequences.iter().zip(earlier).take_while(|(own, earlier)| own[1..] == earlier[1..]);
        let literals = matching.map(|(own, _)| own[0]).take(BLOCK_BYTES / 4);
        let literals: Vec<u8> = match literals.clone().take_while(|&byte| byte == bytes[start]).count() {
            _ if frame.offset != Some(offset) => literals.take(1).collect(),
            equal @ SHORTEST_RUN.. => vec![bytes[start]; equal],
            _ => literals.take(periods.get(literal + 1).map_or(usize::MAX, |next| next - number)).collect(),
        };
        if !literals.is_empty() {
            frame.raw(&bytes[written..start], false);
            frame.sequences(&literals, offset);
            written = start + 4 * literals.len();
        }
        number += literals.len().max(1);
    }
    frame.raw(&bytes[written..], true);
    Some(frame.bytes)
}

fn step_of(bytes: &[u8]) -> Option<u32> {
    let (numbers, []) = bytes.as_chunks::<4>() else { return None };
    let mut steps =
        numbers.windows(2).map(|pair| u32::from_le_bytes(pair[1]).wrapping_sub(u32::from_le_bytes(pair[0])));
    let step = steps.next()?;
    (numbers.len() >= SHORTEST_RUN && step > 0 && steps.all(|other| other == step)).then_some(step)
}

struct Frame {
    bytes: Vec<u8>,
    /// Of the last sequence.
    offset: Option<usize>,
}

impl Frame {
    fn of(length: u32) -> Self {
        Frame {
            bytes: [&MAGIC.to_le_bytes()[..], &[FRAME_DESCRIPTOR], &length.to_le_bytes()].concat(),
            offset: None,
        }
    }

    fn raw(&mut self, bytes: &[u8], ends_frame: bool) {
        let mut blocks = bytes.chunks(BLOCK_BYTES);
        while let Some(block) = blocks.next() {
            self.block(RAW, block, ends_frame && blocks.len() == 0);
        }
    }

    /// Each literal is followed by the three bytes that lie `offset` further back. A new offset takes a block of one.
    fn sequences(&mut self, literals: &[u8], offset: usize) {
        let count = literals.len() as u32;
        let (form, stored) = match literals.iter().all(|&byte| byte == literals[0]) {
            true => (REPEATED, &literals[..1]),
            false => (RAW, literals),
        };
        let mut block = [&(form | 0b11 << 2 | count << 4).to_le_bytes()[..3], stored].concat();
        block.extend((count >= 0x80).then_some(0x80 | (count >> 8) as u8));
        block.push(count as u8);
        let offset =
            if self.offset.replace(offset) == Some(offset) { SAME_OFFSET } else { offset as u32 + 3 };
        assert!(offset == SAME_OFFSET || count == 1, "only one sequence's bits are written");
        block.extend([SINGLE_CODES, ONE_LITERAL, offset.ilog2() as u8, MATCH_OF_THREE]);
        // The bits below the offset's highest, and that one as the mark of their end.
        block.extend(&offset.to_le_bytes()[..=offset.ilog2() as usize / 8]);
        self.block(COMPRESSED, &block, false);
    }

    fn block(&mut self, form: u32, content: &[u8], is_last: bool) {
        self.bytes.extend(&(u32::from(is_last) | form << 1 | (content.len() as u32) << 3).to_le_bytes()[..3]);
        self.bytes.extend(content);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(first: u32, step: u32, count: u32) -> Vec<u8> {
        (0..count).flat_map(|n| first.wrapping_add(n.wrapping_mul(step)).to_le_bytes()).collect()
    }

    #[test]
    fn zstandard_restores_every_progression() {
        for first in [0, 1, 255, 65_000, 399_871, 0x00ff_ff00, u32::MAX - 700] {
            for step in (1..=70).chain([128, 255, 256, 257, 1024, 65_536, 70_001, 1 << 24, u32::MAX]) {
                for count in [16, 17, 129, 256, 257, 258, 2049, 5000, 70_000] {
                    let bytes = numbers(first, step, count);
                    let restored = zstd::decode_all(&compress(&bytes).unwrap()[..]).unwrap();
                    assert!(restored == bytes, "{count} numbers from {first}, {step} apart");
                }
            }
        }
    }

    #[test]
    fn depths_and_the_offsets_of_hashes_take_under_a_fifth_of_a_byte() {
        for (first, step) in [(123_456, 1), (0, 16), (0, 32), (0, 64)] {
            let length = compress(&numbers(first, step, 30_000)).unwrap().len();
            assert!(length < 6000, "{length} bytes for a step of {step}");
        }
    }

    #[test]
    fn other_bytes_are_left_to_the_library() {
        let mut uneven = numbers(0, 32, 100);
        uneven[200] += 1;
        for bytes in [&uneven[..], &numbers(7, 0, 100), &numbers(0, 1, 100)[1..], &numbers(0, 1, 3), &[]] {
            assert_eq!(compress(bytes), None);
        }
    }
}
