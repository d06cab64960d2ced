//! Keys that are hashes in lower-case hex. No loop branches on a digit, so the compiler takes many at once.

#[inline]
pub fn is_hex(text: &[u8]) -> bool {
    let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6);
    text.len().is_multiple_of(2) && text.iter().fold(true, |all, &byte| all & is_digit(byte))
}

/// Appends the bytes that `text` spells, which must pass [`is_hex`].
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, text: &[u8]) {
    out.extend(text.as_chunks().0.iter().map(|&pair| {
        let digits = u16::from_le_bytes(pair);
        let values = (digits & 0x0f0f) + 9 * (digits >> 6 & 0x0101);
        (values << 4 | values >> 8) as u8
    }));
}

#[inline]
pub fn put_digits(out: &mut Vec<[u8; 2]>, bytes: &[u8]) {
    out.extend(bytes.iter().map(|&byte| {
        let values = u16::from(byte >> 4) | u16::from(byte & 15) << 8;
        (values + 0x3030 + 39 * ((values + 0x0606) >> 4 & 0x0101)).to_le_bytes()
    }));
}
