//! What the steps of format 11 change in the texts of format 10.
//!
//! A crash is read anew only if its old text has a certain look, and its new text has that too. So any other text is
//! known to stand for the same crashes under both steps, even where a pruning has left nothing but the text.

use std::borrow::Cow;

use regex::Captures;

use super::{json, pattern, property, report};

/// Takes the place of `/usr/include/` before a library's header, so that its frames count.
pub const INSTALLED_HEADERS: &str = "/usr/include+/";
const HEADERS: &str = "/usr/include/";

/// Whether the crashes with this text, by either steps, may have another by the other steps.
pub fn may_change(text: &str) -> bool {
    is_of_a_property(text) || is_native(text)
}

/// Masked. These are the steps of format 10.
pub fn read(body: &str) -> String {
    json::summary(body).unwrap_or_else(|| report::summary(body))
}

/// The same, but the frames in a library's headers count.
pub fn with_headers(body: &str) -> String {
    read(&with_installed_headers(body)).replace(INSTALLED_HEADERS, HEADERS)
}

/// `finish` makes a text of what the steps give.
pub fn text(body: &str, finish: impl Fn(String) -> String) -> String {
    let failure = read(body);
    let old = finish(failure.clone());
    let new = match is_of_a_property(&old).then(|| property::summary(body, &failure)).flatten() {
        None if body.contains(HEADERS) && is_native(&old) => Some(with_headers(body)),
        named => named,
    };
    new.map(finish).filter(|new| may_change(new)).unwrap_or(old)
}

/// A long text may have lost the field with its middle.
fn is_of_a_property(text: &str) -> bool {
    pattern!(r"(property(_name|_id)?|assert_type|display_type)=|antithesis_assert| …[0-9a-f]{16}… ")
        .is_match(text)
}

/// It names a tool, or a function of C or C++.
fn is_native(text: &str) -> bool {
    let place = pattern!(r"\.(c|cc|cpp|cxx|c\+\+|h|hh|hpp|hxx|inl|ipp|tcc)\)|( in |=)[^ ]*::");
    pattern!(r"Sanitizer|libFuzzer|N: runtime error: ").is_match(text)
        || place.is_match(text) && !text.starts_with("panicked at ")
}

fn with_installed_headers(body: &str) -> Cow<'_, str> {
    pattern!(r"/usr/include/([A-Za-z0-9_+./-]*)").replace_all(body, |found: &Captures| {
        [if is_a_header_of_the_system(&found[0]) { HEADERS } else { INSTALLED_HEADERS }, &found[1]].concat()
    })
}

pub fn is_a_header_of_the_system(path: &str) -> bool {
    let of_the_system = pattern!(
        r"^/usr/include/([a-z0-9_]+-linux-[a-z]+/)?((c\+\+|bits|sys|asm|asm-generic|linux|gnu|fortify)/|"
        r"(std(lib|io)|strings?|unistd|w?ctype|wchar|math|inttypes|pthread|fcntl|assert|signal|time|arg[pz])\.h$)"
    );
    of_the_system.is_match(path)
}
