//! Reads the usual line faster than serde does.
//!
//! That is a node with its fields in the manual's order, and with no escapes. Serde reads all others, and gives all errors.

use std::borrow::Cow;

use memchr::memchr;

use super::{Line, LineEvent, Text};

/// `None` unless the line is a usual one.
pub fn read(text: &str) -> Option<Line<'_>> {
    if text.bytes().fold(false, |found, byte| found | (byte < b' ') | (byte == b'\\')) {
        return None;
    }
    let mut rest = Rest(text);
    rest.take("{\"key\":")?;
    let key = rest.text_or_null()?;
    let parent_key = if rest.has_field("\"parent_key\":") { rest.text_or_null()? } else { None };
    let events = if rest.has_field("\"events\":") { Some(rest.events()?) } else { None };
    (rest.0 == "}").then_some(Line { key, parent_key, events, wait: None })
}

/// What is not read yet.
#[derive(Clone, Copy)]
struct Rest<'a>(&'a str);

impl<'a> Rest<'a> {
    /// With one space after it, if there is one.
    #[inline(always)]
    fn take(&mut self, token: &str) -> Option<()> {
        let rest = self.0.strip_prefix(token)?;
        self.0 = rest.strip_prefix(' ').unwrap_or(rest);
        Some(())
    }

    /// Takes a comma and this name, or nothing.
    #[inline(always)]
    fn has_field(&mut self, name: &str) -> bool {
        let mut rest = *self;
        rest.take(",").and_then(|()| rest.take(name)).map(|()| *self = rest).is_some()
    }

    #[inline(always)]
    fn text(&mut self) -> Option<Text<'a>> {
        let rest = self.0.strip_prefix('"')?;
        let end = memchr(b'"', rest.as_bytes())?;
        self.0 = &rest[end + 1..];
        Some(Text(Cow::Borrowed(&rest[..end])))
    }

    #[inline(always)]
    fn text_or_null(&mut self) -> Option<Option<Text<'a>>> {
        if self.take("null").is_some() { Some(None) } else { self.text().map(Some) }
    }

    fn integer(&mut self) -> Option<i64> {
        let number;
        (number, self.0) = self.0.split_at(self.0.bytes().position(|byte| byte == b',')?);
        let is_json = matches!(number.as_bytes(), b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]);
        number.parse().ok().filter(|_| is_json)
    }

    fn events(&mut self) -> Option<Vec<LineEvent<'a>>> {
        self.take("[")?;
        let mut events = Vec::with_capacity(4);
        while self.take("]").is_none() {
            if !events.is_empty() {
                self.take(",")?;
            }
            self.take("{\"kind\":")?;
            let kind = self.text()?;
            let time = if self.has_field("\"time\":") { Some(self.integer()?) } else { None };
            let body = if self.has_field("\"body\":") { Some(self.text()?) } else { None };
            let body_base64 = if self.has_field("\"body_base64\":") { Some(self.text()?) } else { None };
            self.take("}")?;
            events.push(LineEvent { kind, time, body, body_base64, decoded: Vec::new() });
        }
        Some(events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: [&str; 5] = [
        r#"{"key":"a","parent_key":"b","events":[{"kind":"log","time":10,"body":"é, {}"}]}"#,
        r#"{"key": null, "parent_key": null, "events": [{"kind": "a", "time": 0, "body": ""}, {"kind": "b", "body_base64": "/w"}]}"#,
        r#"{"key": "a", "events": [{"kind": "a", "time": -9223372036854775808, "body": "x"}]}"#,
        r#"{"key":"a","events":[]}"#,
        r#"{"key":""}"#,
    ];

    /// Each line with any piece cut out, and with any ASCII character put in or in place of another.
    #[test]
    fn whatever_it_reads_is_what_serde_reads() {
        let check = |text: &str| {
            if let Some(line) = read(text) {
                assert_eq!(Some(line), serde_json::from_str(text).ok(), "{text}");
            }
        };
        for line in USUAL {
            assert!(read(line).is_some(), "{line}");
            let places = Vec::from_iter((0..=line.len()).filter(|&place| line.is_char_boundary(place)));
            for (index, &start) in places.iter().enumerate() {
                for (length, &end) in places[index..].iter().enumerate() {
                    let (before, after) = (&line[..start], &line[end..]);
                    check(&format!("{before}{after}"));
                    if length < 2 {
                        ('\0'..='\x7f').for_each(|other| check(&format!("{before}{other}{after}")));
                    }
                }
            }
        }
    }
}
