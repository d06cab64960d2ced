//! Masks what varies between two crashes of one bug: numbers, addresses, ids, times and paths.

use std::borrow::Cow;

use super::{lists, pattern};

/// Stands for a masked value until the text is done. A text's own control characters become spaces.
pub const MASK: char = '\x01';

/// Not hexadecimal numbers, though they have only its letters.
const WORDS: [&str; 8] = ["dead", "face", "feed", "added", "fade", "faded", "deaf", "facade"];
const DATES: [&str; 19] = [
    "Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec", "Mon", "Tue", "Wed",
    "Thu", "Fri", "Sat", "Sun",
];
const UNITS: [&str; 19] = [
    "ns", "us", "µs", "ms", "s", "sec", "min", "h", "B", "kB", "KB", "KiB", "MB", "MiB", "GB", "GiB", "TB",
    "AM", "PM",
];
/// The number after one of these says what happened, as a name would. Spaces and signs within them do not count.
const CODES: [&str; 20] = [
    "signal",
    "signo",
    "signum",
    "errno",
    "oserror",
    "winerror",
    "exit",
    "exited",
    "exitedwith",
    "exitcode",
    "exitstatus",
    "exitvalue",
    "withcode",
    "withstatus",
    "returncode",
    "retcode",
    "waitstatus",
    "exitedstatus",
    "killedstatus",
    "dumpedstatus",
];

/// Whether a word is kept as it is, given the masked text before it and the rest after it.
type IsCode = fn(&str, &str, &str) -> bool;

pub fn mask(line: &str) -> String {
    all_but(is_code, line)
}

/// Only their numbers tell the lambdas of one function apart in Java, Kotlin, Scala, C# and Go, and only their lines under GCC.
pub fn mask_place(place: &str) -> String {
    let is_kept = |before: &str, word: &str, after: &str| {
        let numbers_a_lambda = || {
            pattern!(r"(lambda|anonfun)(\$[^ .]+)?[$-]$|>b__([0-9]+_)?$|\.func[0-9.]+\.$").is_match(before)
        };
        // Two dollars are in the names of classes that are made while the program runs.
        let numbers_a_class = || pattern!(r"(^| )([^ $]+\$)+$").is_match(before);
        is_name(before, word, after)
            || word.parse::<u8>().is_ok() && (numbers_a_lambda() || numbers_a_class())
            || before.ends_with('.') && pattern!("^func[0-9]+$").is_match(word)
            || before.ends_with(" of line ")
    };
    all_but(is_kept, place)
}

/// A number in a function's name is a part of it, as in `read_u32`. Not so in a compiler's names, or in a script's.
fn is_name(before: &str, word: &str, after: &str) -> bool {
    let is_of_file = before.rfind('(') > before.rfind(')')
        || !before.rsplit(' ').next().unwrap_or_default().contains(['.', ':', '/'])
            && word.starts_with(|first: char| !first.is_uppercase())
            && pattern!(r"^[a-z0-9_-]*\.").is_match(after);
    let is_generated = pattern!(r"^(tmp|func|gowrap|deferwrap|Proxy|Generated)").is_match(word)
        || pattern!(r"__(\x01_)?$").is_match(before);
    let has_number = pattern!(r"^[A-Za-z]*[0-9]{1,3}[A-Za-z]*$").is_match(word);
    has_number
        && (word.starts_with(char::is_alphabetic) || before.ends_with('_'))
        && !is_of_file
        && !is_generated
}

pub fn all_but(is_code: IsCode, line: &str) -> String {
    let (line, mut masked) = (without_folders(line), String::with_capacity(line.len()));
    let mut rest = line.trim();
    while let Some(first) = rest.chars().next() {
        let length = rest.find(|next: char| !is_of_word(next)).unwrap_or(rest.len());
        let (word, after) = rest.split_at(length.max(first.len_utf8()));
        match first {
            _ if length > 0 && is_code(&masked, word, after) => masked.push_str(word),
            _ if length > 0 => push_word(&mut masked, word, after),
            _ if first.is_whitespace() || first.is_control() => {
                masked.extend((!masked.ends_with(' ')).then_some(' '))
            }
            _ => masked.push(first),
        }
        rest = after;
    }
    lists::shorten(masked.trim())
}

/// Bytes that are not UTF-8 count as digits.
fn is_of_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == char::REPLACEMENT_CHARACTER
}

fn push_word(masked: &mut String, word: &str, after: &str) {
    if is_value(word) || is_named_value(masked, word) || is_part_of_value(masked, word, after) {
        // Its sign.
        if masked
            .strip_suffix(['-', '+'])
            .is_some_and(|before| !before.ends_with(|last| is_of_word(last) || last == MASK))
        {
            masked.pop();
        }
        return masked.push(MASK);
    }
    for letter in word.chars() {
        match letter.is_ascii_digit() {
            true => masked.extend((!masked.ends_with(MASK)).then_some(MASK)),
            false => masked.push(letter),
        }
    }
}

fn is_code(before: &str, word: &str, after: &str) -> bool {
    let code = word.strip_prefix("0x").map_or_else(|| word.parse(), |digits| u32::from_str_radix(digits, 16));
    let Ok(code) = code else { return false };
    let name = before.trim_end_matches([' ', ':', '=', '-', '(', '"', '\'']);
    let is_a_measure = || {
        let unit = after.strip_prefix(' ').and_then(|rest| rest.split(|next| !is_of_word(next)).next());
        pattern!(r"^[.:-][0-9]").is_match(after)
            || unit.is_some_and(|unit| {
                UNITS.contains(&unit) || pattern!("^(time|minute|[a-z]*second)s$").is_match(unit)
            })
    };
    // These words also come before other numbers, which are mostly larger.
    let is_doubtful = || code > 255 && pattern!(r"(?i-u)(exit|exited|sig)$").is_match(name);
    names_code(name) && !is_a_measure() && !is_doubtful()
}

/// Whether the text ends with the name of a signal's number, an `errno` or an exit status.
pub fn names_code(text: &str) -> bool {
    let letters =
        || text.bytes().rev().filter(|byte| !b" _-,".contains(byte)).map(|byte| byte.to_ascii_lowercase());
    let ends_with = |name: &&str| letters().take(name.len()).eq(name.bytes().rev());
    let last_word = text.rsplit(|last| !is_of_word(last)).next().unwrap_or_default();
    !last_word.is_empty() && CODES.iter().any(ends_with) || ["rc", "sig"].contains(&last_word)
}

/// A number with any unit, a hexadecimal number, or a random id.
fn is_value(word: &str) -> bool {
    let bytes = word.as_bytes();
    if bytes[0].is_ascii_digit() || word.contains(char::REPLACEMENT_CHARACTER) {
        return true;
    }
    let has_digit = bytes.iter().any(u8::is_ascii_digit);
    if bytes.iter().all(u8::is_ascii_hexdigit) {
        return if has_digit {
            bytes.len() > 2
        } else {
            bytes.len() > 3 && !WORDS.iter().any(|known| known.eq_ignore_ascii_case(word))
        };
    }
    let changes =
        |class: fn(&u8) -> bool| bytes.windows(2).filter(|pair| class(&pair[0]) != class(&pair[1])).count();
    let has_syllables = || bytes.windows(4).any(|letters| letters.iter().all(u8::is_ascii_lowercase));
    // A name has one number at most, and words of several letters.
    match changes(u8::is_ascii_digit) {
        3.. => bytes.len() >= 5,
        2 if bytes.len() >= 8 && !has_syllables() => true,
        _ => bytes.len() >= 16 && 2 * changes(u8::is_ascii_lowercase) > bytes.len(),
    }
}

/// Told by the word before it: an id with a digit, a short hexadecimal number, or the letter of a machine.
fn is_named_value(before: &str, word: &str) -> bool {
    let name =
        before.trim_end_matches([' ', ':', '=', '"', '\'', '#']).rsplit(|last| !is_of_word(last)).next();
    let is_named =
        |names: &[&str]| name.is_some_and(|name| names.iter().any(|known| known.eq_ignore_ascii_case(name)));
    before.ends_with('=')
        && word.bytes().all(|byte| byte.is_ascii_hexdigit())
        && word.len() <= 3
        && word != "add"
        || word.len() == 1 && is_named(&["node", "replica", "peer", "server", "host", "shard", "client"])
        || word.contains(|letter: char| letter.is_ascii_digit())
            && is_named(&["id", "seed", "session", "request", "txn", "token"])
}

/// A unit, a month in a date, or a short hexadecimal number beside others, as in a dump, a UUID or a network address.
fn is_part_of_value(before: &str, word: &str, after: &str) -> bool {
    let follows_value =
        |separators: &[char]| before.strip_suffix(separators).is_some_and(|before| before.ends_with(MASK));
    let next = after.trim_start_matches([' ', ',', ':', '-']);
    let next = &next[..next.find(|next: char| !is_of_word(next)).unwrap_or(next.len())];
    if after.starts_with('=') {
        return false;
    } else if UNITS.contains(&word) {
        return follows_value(&[' ']);
    } else if DATES.contains(&word) {
        return follows_value(&[' ', '-', '/'])
            || DATES.contains(&next)
            || next.starts_with(|first: char| first.is_ascii_digit());
    }
    let is_hex = |word: &str| word.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_byte = |word: &str| word.len() == 2 && is_hex(word);
    match word.len() {
        2 => {
            is_hex(word)
                && (follows_value(&[' ', ':', '-'])
                    || is_byte(next)
                    || word.ends_with(|last: char| last.is_ascii_digit()))
        }
        4 => is_hex(word) && follows_value(&[':', '-']),
        _ => false,
    }
}

/// Leaves out where the source was built, and the random names of temporary files.
fn without_folders(line: &str) -> Cow<'_, str> {
    if !line.contains('/') {
        return line.into();
    }
    let source = pattern!(r#"(^|[ ("'=])/[^ "']*/([^ /"']+\.(c|cc|cpp|cxx|h|hpp|rs|go|py|js|ts|zig):[0-9])"#);
    let temporary = pattern!(r"/tmp/[A-Za-z0-9._-]+");
    temporary.replace_all(&source.replace_all(line, "$1$2"), "/tmp/0").into_owned().into()
}
