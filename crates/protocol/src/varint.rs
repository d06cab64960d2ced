//! LEB128 numbers, after zigzag if signed. Written out here because these loops are the innermost of
//! ingest and compaction, where a library's calls, which were not inlined, took a tenth of the time.

pub trait Number: Sized {
    fn to_wire(self) -> u64;
    fn from_wire(wire: u64) -> Option<Self>;
}

macro_rules! unsigned {
    ($($type:ty),*) => {$(
        impl Number for $type {
            #[inline]
            fn to_wire(self) -> u64 {
                self as u64
            }

            #[inline]
            fn from_wire(wire: u64) -> Option<Self> {
                wire.try_into().ok()
            }
        }
    )*};
}

unsigned!(u16, u32, u64, usize);

impl Number for i64 {
    #[inline]
    fn to_wire(self) -> u64 {
        ((self << 1) ^ (self >> 63)) as u64
    }

    #[inline]
    fn from_wire(wire: u64) -> Option<Self> {
        Some((wire >> 1) as i64 ^ -((wire & 1) as i64))
    }
}

/// The bit of each byte that says that another follows.
const MORE: u64 = 0x8080_8080_8080_8080;

/// A longer number is written as one word, since a loop's end would be mispredicted.
#[inline(always)]
pub fn put_number(out: &mut Vec<u8>, number: impl Number) {
    let mut wire = number.to_wire();
    if wire < 0x80 {
        return out.push(wire as u8);
    }
    if wire >> 56 > 0 {
        out.extend([wire as u8 | 0x80, (wire >> 7) as u8 | 0x80]);
        wire >>= 14;
    }
    let word = wire & 0x0fff_ffff | (wire & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    let unused = word.leading_zeros() / 8;
    out.extend_from_slice(&(word | MORE >> (8 * unused + 8)).to_le_bytes());
    out.truncate(out.len() - unused as usize);
}

pub(crate) fn number_bytes(number: impl Number) -> usize {
    (number.to_wire() | 1).ilog2() as usize / 7 + 1
}

/// `None` if the number is cut, too long, or too large for its type.
#[inline(always)]
pub fn take_number<N: Number>(rest: &mut &[u8]) -> Option<N> {
    let word = rest.first_chunk().map_or(MORE, |&word| u64::from_le_bytes(word));
    if word & 0x80 == 0 {
        *rest = &rest[1..];
        return N::from_wire(word & 0x7f);
    }
    let ends = !word & MORE;
    if ends == 0 {
        return N::from_wire(take_bytewise(rest)?);
    }
    *rest = &rest[ends.trailing_zeros() as usize / 8 + 1..];
    let word = word & (ends ^ (ends - 1));
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    N::from_wire(word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4)
}

fn take_bytewise(rest: &mut &[u8]) -> Option<u64> {
    let (mut wire, mut shift) = (0, 0);
    while shift < u64::BITS {
        let byte = *rest.split_off_first()?;
        wire |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < 63 || byte <= 1).then_some(wire);
        }
        shift += 7;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_have_their_standard_bytes_and_come_back() {
        let mut bytes = Vec::new();
        put_number(&mut bytes, 300u32);
        put_number(&mut bytes, -2i64);
        assert_eq!(bytes, [0xac, 0x02, 0x03]);
        for number in (0..64).flat_map(|bit| [1i64 << bit, !(1i64 << bit)]) {
            bytes.clear();
            put_number(&mut bytes, number);
            assert_eq!(take_number(&mut &bytes[..]), Some(number));
            assert_eq!(take_number::<i64>(&mut &bytes[..bytes.len() - 1]), None);
            assert_eq!(bytes.len() as u32, (number.to_wire().ilog2() + 1).div_ceil(7));
            bytes.extend([0xff; 8]);
            let mut rest = &bytes[..];
            assert_eq!((take_number(&mut rest), rest.len()), (Some(number), 8));
        }
        assert_eq!(take_number::<u16>(&mut &[0x80, 0x80, 0x04][..]), None);
    }

    #[test]
    fn a_number_past_64_bits_is_refused() {
        let ending_in = |tenth: u8| take_number::<u64>(&mut &[&[0xff; 9][..], &[tenth, 0]].concat()[..]);
        assert_eq!(ending_in(1), Some(u64::MAX));
        assert!((2..=u8::MAX).all(|tenth| ending_in(tenth).is_none()));
    }
}
