//! Makes lists of every length look alike, in a line whose values are masked.

use super::mask::MASK;

const ELIDED: char = '…';
/// What may stand between two items. Operators are not among them, since `N < N` and `N > N` are two bugs.
const SEPARATORS: [&str; 15] =
    [", ", "; ", " -> ", " and ", "->", "::", ",", " ", ".", ":", "-", "/", "|", "+", "_"];
/// Of an item in a list without brackets.
const ITEM_BYTES: usize = 48;

pub fn shorten(line: &str) -> String {
    let (mut short, mut open) = (String::with_capacity(line.len()), Vec::new());
    let mut letters = line.chars().peekable();
    while let Some(letter) = letters.next() {
        if let Some(&(start, opening)) = open.last()
            && matches!((opening, letter), ('[', ']') | ('{', '}') | ('(', ')'))
        {
            open.pop();
            if opening != '(' && short.get(start..).is_some_and(|inside| is_list(inside, opening)) {
                short.truncate(start);
                short.push(ELIDED);
            }
        }
        short.push(letter);
        if matches!(letter, '[' | '{' | '(') {
            open.push((short.len(), letter));
        } else if !letters.peek().is_some_and(|next| next.is_alphanumeric()) && letter != ' ' {
            drop_repeat(&mut short, open.last().map_or(0, |&(start, _)| start));
        }
    }
    short
}

/// Brackets also hold tags, indexes, and the fields of a struct, which all say something of the bug.
fn is_list(inside: &str, opening: char) -> bool {
    let is_data = |item: &str| {
        let first_word = item.split([' ', '=']).next().unwrap_or(item);
        let is_named_field = opening == '{' && item.contains(':') && !first_word.contains(MASK);
        let is_struct = opening == '[' && item.ends_with(['}', ')']);
        item.is_empty()
            || is_struct
            || !is_named_field && (first_word.contains(MASK) || item.starts_with(['"', '\'', '[', '{', '(']))
    };
    let inside = inside.trim();
    let first = inside.split(',').next().unwrap_or(inside);
    let are_names =
        || inside.contains(',') && inside.split(',').all(|item| !item.trim().contains([' ', ':', '=']));
    is_data(first) || opening == '[' && inside.ends_with(['}', ')']) || are_names()
}

/// Takes the last item off if it has a masked value and is the same as the one before. Neither is before `floor`.
fn drop_repeat(text: &mut String, floor: usize) {
    let bytes = &text.as_bytes()[floor..];
    let Some(&last) = bytes.last() else { return };
    let mut has_value = false;
    for length in 1..=ITEM_BYTES.min(bytes.len() / 2) {
        let (before, item) = bytes.split_at(bytes.len() - length);
        has_value |= item[0] == MASK as u8;
        if !has_value || !before.ends_with(b" ") && !before.last().is_some_and(u8::is_ascii_punctuation) {
            continue;
        }
        for separator in SEPARATORS {
            let earlier =
                before.strip_suffix(separator.as_bytes()).filter(|earlier| earlier.last() == Some(&last));
            if earlier.is_some_and(|earlier| earlier.ends_with(item)) {
                return text.truncate(text.len() - length - separator.len());
            }
        }
    }
}
