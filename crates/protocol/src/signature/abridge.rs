//! Cuts a long body to about so many bytes. Both ends stay, since some formats have their message first, and others last.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::Value;
use serde_json::value::RawValue;

/// Of a longer body, the readers get only so much.
pub const READ_BYTES: usize = 64 << 10;
/// Of a long list or object.
const END_ITEMS: usize = 64;
/// A list or an object that gets less room than this is left out.
const LEAST_BYTES: usize = 256;

pub fn to(body: &[u8], bytes: usize) -> Cow<'_, str> {
    match body.len() <= bytes {
        true => String::from_utf8_lossy(body),
        false => json(body, bytes).unwrap_or_else(|| text(body, bytes)).into(),
    }
}

/// Without the two lines that are cut, where there are others.
pub fn text(body: &[u8], bytes: usize) -> String {
    let [start, end] = [&body[..bytes / 2], &body[body.len() - bytes / 2..]].map(String::from_utf8_lossy);
    let start = start.rsplit_once('\n').map_or(&*start, |(whole, _)| whole);
    [start, end.split_once('\n').map_or(&*end, |(_, whole)| whole)].join("\n")
}

/// It stays JSON, and keeps its short fields whole. `None` if it is neither an object nor a list.
fn json(body: &[u8], bytes: usize) -> Option<String> {
    let short = value(serde_json::from_slice(body).ok()?, bytes)?;
    (!short.is_string()).then(|| short.to_string())
}

fn value(raw: &RawValue, bytes: usize) -> Option<Value> {
    let raw = raw.get();
    match raw.as_bytes()[0] {
        _ if raw.len() <= bytes => serde_json::from_str(raw).ok(),
        b'"' => {
            let whole: String = serde_json::from_str(raw).ok()?;
            Some(if whole.len() > bytes { text(whole.as_bytes(), bytes) } else { whole }.into())
        }
        _ if bytes < LEAST_BYTES => None,
        b'[' => {
            let items: Vec<&RawValue> = serde_json::from_str(raw).ok()?;
            Some(share_out(items.into_iter().enumerate(), bytes).into_values().collect())
        }
        _ => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(raw).ok()?;
            Some(share_out(fields.into_iter(), bytes).into_iter().collect())
        }
    }
}

/// The long items share what the short ones leave. None gets all, which bounds the depth.
fn share_out<'a, K: Ord>(
    items: impl ExactSizeIterator<Item = (K, &'a RawValue)>,
    mut bytes: usize,
) -> BTreeMap<K, Value> {
    let middle = END_ITEMS..items.len().saturating_sub(END_ITEMS);
    let mut ends =
        Vec::from_iter(items.enumerate().filter(|(at, _)| !middle.contains(at)).map(|(_, item)| item));
    ends.sort_by_key(|(_, raw)| raw.get().len());
    let counts_left = (1..=ends.len()).rev();
    let cut = |((key, raw), left): ((K, &RawValue), usize)| {
        let share = raw.get().len().min(bytes / left.max(2));
        bytes -= share;
        Some((key, value(raw, share)?))
    };
    ends.into_iter().zip(counts_left).filter_map(cut).collect()
}
